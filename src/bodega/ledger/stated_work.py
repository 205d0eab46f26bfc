"""Bounds the work that a member states, which the ledger cannot verify (journal/k38-stated-work.md)."""

import math
import statistics
from typing import TypeAlias

from bodega.protocol.ledger_messages import AcceptedUpdate

# By member number, oldest first: the work and the record count of its last update that stated work.
WorkStatements: TypeAlias = dict[int, tuple[int, int]]

_MAX_WORK_RATIO = 64  # To the median of the other members' statements.
_MAX_STATEMENT_COUNT = 31
# These are tokens per record.
_MIN_LIMIT = 2**10  # Members with empty texts must not limit the others.
_MAX_UNCOMPARED = 2**13  # Applies until another member has stated work.
MAX_PLAUSIBLE_TOKENS = 2**18  # Applies to a statement above the limit.


def limit_stated_work(statements: WorkStatements, update: AcceptedUpdate) -> int:
    """Record the update's statement. Return the work that counts, or 0 to weight it by its records."""
    work, record_count = update.work, update.record_count
    if not work:
        return 0
    statements.pop(update.member_number, None)
    scaled_works = [other * max(1.0, record_count / count) for other, count in statements.values()]
    statements[update.member_number] = work, record_count
    if len(statements) > _MAX_STATEMENT_COUNT:
        del statements[next(iter(statements))]
    if not scaled_works:
        return work if work <= _MAX_UNCOMPARED * record_count else 0
    max_work = max(
        math.ceil(_MAX_WORK_RATIO * statistics.median_high(scaled_works)), _MIN_LIMIT * record_count
    )
    return 0 if work > max(max_work, MAX_PLAUSIBLE_TOKENS * record_count) else min(work, max_work)
