"""Records what the registry answered, and checks the records of all workers against each other.

A unique record is checked on the spot: every claim of it must win. Answers about shared records are kept
with their times, which are CLOCK_MONOTONIC and so comparable between the processes of one machine.
"""

import collections
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.bench.workload import FIRST_PRELOADED_ID, FIRST_UNIQUE_ID, IdArray
from bodega.protocol.shard_messages import TagState


class TimedIds(msgspec.Struct, array_like=True, gc=False):
    time: float
    record_ids: bytes  # uint32 ids of shared records.


class AnswerLog(msgspec.Struct):
    accepted: list[TimedIds] = []  # At the time when the update was sent.
    done: list[TimedIds] = []  # At the time of the reply.
    won: list[TimedIds] = []  # At the time when the claim was sent.
    contested: list[TimedIds] = []  # Likewise.
    unique_won_count: int = 0
    unique_accepted_count: int = 0
    unique_rejected_count: int = 0
    accepted_id_sum: int = 0  # Modulo 2**64.
    violations: dict[str, int] = {}

    def add_violations(self, kind: str, count: int) -> None:
        if count:
            self.violations[kind] = self.violations.get(kind, 0) + count

    def record_claim(
        self, record_ids: IdArray, states: npt.NDArray[np.uint8], send_time: float, reply_time: float
    ) -> None:
        if (is_preloaded := record_ids >= FIRST_PRELOADED_ID).any():
            self.add_violations("done_reverted", int((states[is_preloaded] != TagState.DONE.value).sum()))
            record_ids, states = record_ids[~is_preloaded], states[~is_preloaded]
        is_shared = record_ids < FIRST_UNIQUE_ID
        shared_ids, shared_states = record_ids[is_shared].astype(np.uint32), states[is_shared]
        won_ids, contested_ids, done_ids = (
            shared_ids[shared_states == state.value]
            for state in (TagState.WON, TagState.CONTESTED, TagState.DONE)
        )
        _append_ids(self.won, send_time, won_ids)
        _append_ids(self.contested, send_time, contested_ids)
        _append_ids(self.done, reply_time, done_ids)
        unique_won_count = int(np.count_nonzero(states == TagState.WON.value)) - len(won_ids)
        self.unique_won_count += unique_won_count
        self.add_violations("unique_record_not_won", len(record_ids) - len(shared_ids) - unique_won_count)
        self.add_violations(
            "invalid_state", len(shared_ids) - len(won_ids) - len(contested_ids) - len(done_ids)
        )

    def record_done(self, record_ids: IdArray, reply_time: float) -> None:
        """Record DONE answers of a registration, which precedes the claim."""
        record_ids = record_ids[record_ids < FIRST_PRELOADED_ID]
        shared_ids = record_ids[record_ids < FIRST_UNIQUE_ID]
        _append_ids(self.done, reply_time, shared_ids.astype(np.uint32))
        self.add_violations("done_before_accepted", len(record_ids) - len(shared_ids))

    def record_acceptance(self, record_ids: IdArray, send_time: float) -> None:
        shared_ids = record_ids[record_ids < FIRST_UNIQUE_ID]
        _append_ids(self.accepted, send_time, shared_ids.astype(np.uint32))
        self.unique_accepted_count += len(record_ids) - len(shared_ids)
        self.accepted_id_sum = (self.accepted_id_sum + int(record_ids.sum())) % 2**64

    def record_rejection(self, record_ids: IdArray) -> None:
        """Record an update of an expired session. Its records may be won again."""
        self.unique_rejected_count += int(np.count_nonzero(record_ids >= FIRST_UNIQUE_ID))


class CheckResult(msgspec.Struct):
    distinct_record_count: int  # In accepted updates.
    accepted_id_sum: int
    violations: dict[str, int]  # Kind -> number of records or answers. Empty if all is well.


def check_answers(logs: list[AnswerLog]) -> CheckResult:
    """Check a finished run, in which every record that was asked about must have been accepted once."""
    accepted, done, won, contested = (
        [entry for log in logs for entry in getattr(log, name)]
        for name in ("accepted", "done", "won", "contested")
    )
    id_count = 1 + max((int(ids.max()) for _, ids in _iter_ids(accepted + done + won + contested)), default=0)
    accept_counts = np.bincount(
        np.frombuffer(b"".join(e.record_ids for e in accepted), np.uint32), minlength=id_count
    )
    accept_times = _compute_first_times(accepted, id_count)
    done_times = _compute_first_times(done, id_count)
    violations: collections.Counter[str] = collections.Counter()
    violations["accepted_twice"] = int(np.count_nonzero(accept_counts > 1))
    violations["done_before_accepted"] = int(np.count_nonzero(done_times < accept_times))
    for send_time, ids in _iter_ids(won + contested):
        violations["done_reverted"] += int(np.count_nonzero(done_times[ids] < send_time))
        violations["never_accepted"] += int(np.count_nonzero(accept_counts[ids] == 0))
    for log in logs:
        violations.update(log.violations)
        violations["never_accepted"] += abs(
            log.unique_won_count - log.unique_rejected_count - log.unique_accepted_count
        )
    return CheckResult(
        int(np.count_nonzero(accept_counts)) + sum(log.unique_accepted_count for log in logs),
        sum(log.accepted_id_sum for log in logs) % 2**64,
        dict(+violations),
    )


def _append_ids(entries: list[TimedIds], time: float, record_ids: npt.NDArray[np.uint32]) -> None:
    if len(record_ids):
        entries.append(TimedIds(time, record_ids.tobytes()))


def _iter_ids(entries: Iterable[TimedIds]) -> Iterator[tuple[float, npt.NDArray[np.uint32]]]:
    return ((entry.time, np.frombuffer(entry.record_ids, np.uint32)) for entry in entries)


def _compute_first_times(entries: list[TimedIds], id_count: int) -> npt.NDArray[np.float64]:
    times = np.full(id_count, np.inf)
    for time, ids in _iter_ids(sorted(entries, key=lambda entry: -entry.time)):
        times[ids] = time
    return times
