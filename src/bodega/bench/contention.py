"""Records that several clients contend for, what the clients were answered, and the check of that.

Records are numbered from 0. A set of them is logged as ranges, so 50 million take a few megabytes.
"""

import collections
import enum

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.bench.answers import AnswerLog
from bodega.bench.workload import compute_tags
from bodega.protocol.records.tags import TagArray
from bodega.simulation.history.tags import TAKEOVER_LIMIT_SECONDS

_FIRST_ROW = 2**63  # Divided by the shard count. Above the ids of the background load.
_RECORDS_PER_BLOCK = 1000  # Consecutive records of one shard.
_INDEX_MASK = np.uint64(2**32 - 1)


def compute_contended_tags(first_index: int, record_count: int, shard_count: int) -> TagArray:
    """Each tag carries its record's index in bits that do not select the shard."""
    indexes = np.arange(first_index, first_index + record_count, dtype=np.uint64)
    shards = indexes // np.uint64(_RECORDS_PER_BLOCK) % np.uint64(shard_count)
    rows = np.uint64(_FIRST_ROW // shard_count) + indexes
    tags = compute_tags(rows * np.uint64(shard_count) + shards, shard_count)
    tags[:, 1] = tags[:, 1] & ~_INDEX_MASK | indexes
    return tags


def get_record_indexes(tags: TagArray) -> npt.NDArray[np.uint64]:
    return tags[:, 1] & _INDEX_MASK


class Outcome(enum.IntEnum):
    """The values of TagState, and the ledger's acceptance."""

    WON = 1
    CONTESTED = 2
    DONE = 3
    ACCEPTED = 4


class Answer(msgspec.Struct, array_like=True, gc=False):
    outcome: Outcome
    session_id: int
    send_time: float  # CLOCK_MONOTONIC.
    reply_time: float
    ranges: bytes  # [start, stop) pairs of record indexes, as uint32.

    def list_slices(self) -> list[slice]:
        return [slice(*pair) for pair in np.frombuffer(self.ranges, "<u4").reshape(-1, 2).tolist()]


class LeaseRecord(msgspec.Struct, array_like=True):
    confirmed_deadline: float  # From the last confirmed renewal. Expiry before it is a violation.
    requested_deadline: float  # From the last renewal that was sent while the client held its claims.
    has_expired_while_healthy: bool


class ContentionLog(msgspec.Struct):
    answers: list[Answer] = []
    leases: dict[int, LeaseRecord] = {}  # By session id.


class ContentionResult(msgspec.Struct):
    violations: dict[str, int]
    totals: AnswerLog  # The accepted records, for the comparison with the shards and the model.
    takeovers: list[tuple[int, int, float]]  # First record index, record count, seconds after expiry.

    def compute_takeover_seconds(self, percentile: float, records: range) -> float:
        """Weighted by record count."""
        rows = [(delay, count) for index, count, delay in self.takeovers if index in records]
        delays, counts = zip(*rows or [(0.0, 1)], strict=True)
        return float(np.percentile(delays, percentile, weights=counts, method="inverted_cdf"))

    def count_takeovers(self, records: range) -> int:
        return sum(count for index, count, _ in self.takeovers if index in records)


def check_contention(logs: list[ContentionLog]) -> ContentionResult:
    leases = {session_id: lease for log in logs for session_id, lease in log.leases.items()}
    answers = sorted((a for log in logs for a in log.answers), key=lambda answer: answer.reply_time)
    spans = [(answer, span) for answer in answers for span in answer.list_slices()]
    record_count = max((span.stop for _, span in spans), default=0)
    result = ContentionResult({}, AnswerLog(), [])
    violations = _check_holders(spans, leases, record_count, result) + _check_order(spans, record_count)
    violations["healthy_session_expired"] = sum(lease.has_expired_while_healthy for lease in leases.values())
    result.violations = {kind: int(count) for kind, count in violations.items() if count}
    return result


def _check_holders(
    spans: list[tuple[Answer, slice]],
    leases: dict[int, LeaseRecord],
    record_count: int,
    result: ContentionResult,
) -> collections.Counter[str]:
    violations: collections.Counter[str] = collections.Counter()
    holders = np.zeros(record_count, np.uint32)
    for answer, span in spans:
        if answer.outcome == Outcome.WON:
            for holder, count in zip(*np.unique(holders[span], return_counts=True), strict=True):
                if holder in (0, answer.session_id):
                    continue
                if answer.reply_time < leases[holder].confirmed_deadline:
                    violations["granted_before_expiry"] += count
                delay_seconds = answer.reply_time - leases[holder].requested_deadline
                if delay_seconds > TAKEOVER_LIMIT_SECONDS:
                    violations["late_takeover"] += count
                result.takeovers.append((span.start, int(count), delay_seconds))
            holders[span] = answer.session_id
    is_accepted = np.zeros(record_count, np.bool_)
    totals = result.totals
    for answer, span in spans:
        if answer.outcome == Outcome.ACCEPTED:
            violations["accepted_twice"] += int(np.count_nonzero(is_accepted[span]))
            violations["accepted_after_takeover"] += int(np.count_nonzero(holders[span] != answer.session_id))
            is_accepted[span] = True
            totals.unique_accepted_count += span.stop - span.start
            totals.accepted_id_sum += (span.start + span.stop - 1) * (span.stop - span.start) // 2
    totals.unique_won_count = totals.unique_accepted_count
    return violations


def _check_order(spans: list[tuple[Answer, slice]], record_count: int) -> collections.Counter[str]:
    """Replay sends and replies in time order. A request may take effect at any time between the two."""
    events = [(answer.send_time, False, index) for index, (answer, _) in enumerate(spans)]
    events += [(answer.reply_time, True, index) for index, (answer, _) in enumerate(spans)]
    may_be_held, may_be_done, is_known_done = np.zeros((3, record_count), np.bool_)
    violations: collections.Counter[str] = collections.Counter()
    for _, is_reply, index in sorted(events):
        answer, span = spans[index]
        match answer.outcome, is_reply:
            case Outcome.WON | Outcome.CONTESTED, False:
                violations["done_reverted"] += int(np.count_nonzero(is_known_done[span]))
                may_be_held[span] |= answer.outcome == Outcome.WON
            case Outcome.CONTESTED, True:
                violations["contested_without_holder"] += int(np.count_nonzero(~may_be_held[span]))
            case Outcome.ACCEPTED, False:
                may_be_done[span] = True
            case Outcome.DONE, True:
                violations["done_before_accepted"] += int(np.count_nonzero(~may_be_done[span]))
                is_known_done[span] = True
    return violations
