"""Keeps each member's latest statement per source (journal/report-and-finish.md)."""

import struct

import msgspec

from bodega.protocol.records.contributions import MemberTotals
from bodega.protocol.records.statement_messages import SKETCH_VALUE_COUNT, MemberAccount, Statement

MAX_SOURCE_COUNT = 256  # Per member. Beyond it, the smallest source is dropped.
_MIN_COMPARED_VALUE_COUNT = 4
_MIN_COMMON_FRACTION = 0.75


class DatedStatement(msgspec.Struct, array_like=True, frozen=True):
    unix_time: int
    statement: Statement


class MemberStatements(msgspec.Struct, array_like=True, frozen=True):
    """Without `sources`, the member withholds its statements."""

    sources: tuple[DatedStatement, ...] = ()
    trained_record_count: int = 0  # The ledger's count for the member, at its latest statement.


def add_statement(previous: MemberStatements, new: DatedStatement, trained_count: int) -> MemberStatements:
    """Replace every statement of the same source."""
    sources = [old for old in previous.sources if not is_same_source(old.statement, new.statement)]
    sources.append(new)
    if len(sources) > MAX_SOURCE_COUNT:
        sources.remove(min(sources, key=lambda source: source.statement.offered_record_count))
    return MemberStatements(tuple(sources), trained_count)


def is_same_source(first: Statement, second: Statement) -> bool:
    """Return whether most records of the smaller source are in the other, as after a move or an append."""
    sketches = _decode_sketch(first.sketch), _decode_sketch(second.sketch)
    if sketches[0] == sketches[1]:
        return True
    # Both sketches list every value of their sources up to `limit`.
    limit = min((max(values) for values in sketches if len(values) == SKETCH_VALUE_COUNT), default=2**32)
    compared_count = min(sum(value <= limit for value in values) for values in sketches)
    common_count = len(sketches[0] & sketches[1])
    return common_count >= max(_MIN_COMPARED_VALUE_COUNT, _MIN_COMMON_FRACTION * compared_count)


def create_account(totals: MemberTotals | None, statements: MemberStatements | None) -> MemberAccount:
    account = MemberAccount(totals.record_count if totals else 0)
    if statements is None:
        return account
    parts = [source.statement for source in statements.sources]
    done_count = sum(part.done_record_count for part in parts)
    account.offered_record_count = sum(part.offered_record_count for part in parts)
    account.skipped_record_count = max(0, done_count - statements.trained_record_count)
    account.excluded_record_count = sum(part.excluded_record_count for part in parts)
    account.duplicate_record_count = sum(part.duplicate_record_count for part in parts)
    account.source_count, account.is_withheld = len(parts), not parts
    account.statement_time = min((source.unix_time for source in statements.sources), default=0)
    return account


def _decode_sketch(sketch: bytes) -> frozenset[int]:
    return frozenset(struct.unpack_from(f"<{len(sketch) // 4}I", sketch))
