"""The records that other sessions hold, by the claim that holds them."""

import asyncio
import dataclasses
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.record_queue import Entries, decode_entries
from bodega.protocol.limits import MAX_CLAIM_TAGS

# A shard that `force-recovery` has rolled back never reports the end of the claims that it has lost.
_MAX_ANSWER_AGE_SECONDS = 600.0


class _Answer(NamedTuple):
    """The first answer that named a claim."""

    ledger_position: int
    time: float


@dataclasses.dataclass
class _ShardRecords:
    entries: bytearray = dataclasses.field(default_factory=bytearray)
    claim_ids: bytearray = dataclasses.field(default_factory=bytearray)  # One uint64 per entry.
    answers: dict[int, _Answer] = dataclasses.field(default_factory=dict)  # By claim id.
    outdated_ids: set[int] = dataclasses.field(default_factory=set)  # Some of their records may be done.
    done_ids: set[int] = dataclasses.field(default_factory=set)  # Outdated ones that are no longer watched.


class ContestedRecords:
    """A record leaves for `Stage.FREED` when its claim may have expired, and is not claimed before that.

    A record that may have become done is *outdated*. Its next claim only confirms that, so it can wait.
    """

    def __init__(self, backlog: Backlog) -> None:
        self.record_count = 0
        self._backlog = backlog
        self._shards: dict[int, _ShardRecords] = {}  # Only those that have records.
        self.outdated_shards: set[int] = set()

    @property
    def is_every_claim_outdated(self) -> bool:
        return all(len(records.outdated_ids) == len(records.answers) for records in self._shards.values())

    def iter_claim_ids(self) -> Iterator[tuple[int, Collection[int]]]:
        """Yield each shard with its watched claim ids. The caller may requeue claims meanwhile."""
        return ((shard, r.answers.keys() - r.done_ids) for shard, r in list(self._shards.items()))

    def add_entries(
        self, shard: int, entries: Entries, claim_ids: npt.NDArray[np.uint64], ledger_position: int
    ) -> bool:
        """Return whether one of `claim_ids` is new. `ledger_position` is that of the shard's answer."""
        records = self._shards.setdefault(shard, _ShardRecords())
        records.entries += entries.tobytes()
        records.claim_ids += claim_ids.tobytes()
        self.record_count += len(entries)
        answer, known_count = (
            _Answer(ledger_position, asyncio.get_running_loop().time()),
            len(records.answers),
        )
        for claim_id in set(claim_ids.tolist()):
            records.answers[claim_id] = min(records.answers.get(claim_id, answer), answer)
        return len(records.answers) > known_count

    def requeue_claims(self, shard: int, claim_ids: Collection[int]) -> None:
        if (records := self._shards.get(shard)) and (known_ids := records.answers.keys() & set(claim_ids)):
            self._backlog.append_entries(Stage.FREED, shard, self._remove_claims(shard, known_ids))

    def mark_done_claims(self, shard: int, claim_ids: Collection[int]) -> None:
        if records := self._shards.get(shard):
            records.done_ids |= records.answers.keys() & set(claim_ids)
            self._mark_outdated(shard, records.done_ids)

    def mark_reduced_claims(self, reduced_claims: Mapping[int, Mapping[int, int]]) -> None:
        """See `RecordNotices.reduced_claims`. A record may be done long before the rest of its claim is."""
        min_time = asyncio.get_running_loop().time() - _MAX_ANSWER_AGE_SECONDS
        for shard, records in self._shards.items():
            positions = reduced_claims.get(shard, {})
            outdated_ids = {
                claim_id
                for claim_id, answer in records.answers.items()
                if answer.ledger_position < positions.get(claim_id, 0) or answer.time < min_time
            }
            self._mark_outdated(shard, outdated_ids)

    def pop_outdated_entries(self, shard: int) -> Entries:
        """Remove the records of whole claims, at least one, and otherwise at most MAX_CLAIM_TAGS."""
        records = self._shards[shard]
        claim_ids, counts = np.unique(np.frombuffer(records.claim_ids, "<u8"), return_counts=True)
        is_outdated = np.isin(claim_ids, np.array(list(records.outdated_ids), "<u8"))
        claim_count = max(1, counts[is_outdated].cumsum().searchsorted(MAX_CLAIM_TAGS, "right"))
        return self._remove_claims(shard, set(claim_ids[is_outdated][:claim_count].tolist()))

    def remove_entries(self, select_entries: Callable[[Entries], npt.NDArray[np.bool_]]) -> Entries:
        """Remove and return the selected records, which the caller claims again."""
        removed = [decode_entries(b"")]
        for shard, records in list(self._shards.items()):
            if (is_selected := select_entries(decode_entries(records.entries))).any():
                removed.append(self._remove_selected_entries(shard, is_selected))
                claim_ids = np.unique(np.frombuffer(records.claim_ids, "<u8")).tolist()
                self._forget_claims(shard, records, records.answers.keys() - claim_ids)
        return np.concatenate(removed)

    def _mark_outdated(self, shard: int, claim_ids: set[int]) -> None:
        if not claim_ids <= (outdated_ids := self._shards[shard].outdated_ids):
            outdated_ids |= claim_ids
            self.outdated_shards.add(shard)
            self._backlog.changed.notify_waiters()

    def _remove_claims(self, shard: int, claim_ids: set[int]) -> Entries:
        self._forget_claims(shard, records := self._shards[shard], claim_ids)
        is_selected = np.isin(np.frombuffer(records.claim_ids, "<u8"), np.array(list(claim_ids), "<u8"))
        return self._remove_selected_entries(shard, is_selected)

    def _forget_claims(self, shard: int, records: _ShardRecords, claim_ids: set[int]) -> None:
        for claim_id in claim_ids:
            del records.answers[claim_id]
        records.outdated_ids -= claim_ids
        records.done_ids -= claim_ids
        if not records.outdated_ids:
            self.outdated_shards.discard(shard)

    def _remove_selected_entries(self, shard: int, is_selected: npt.NDArray[np.bool_]) -> Entries:
        records = self._shards[shard]
        entries, entry_ids = decode_entries(records.entries), np.frombuffer(records.claim_ids, "<u8")
        records.entries = bytearray(entries.compress(~is_selected).tobytes())
        records.claim_ids = bytearray(entry_ids[~is_selected].tobytes())
        if not records.entries:
            del self._shards[shard]
        self.record_count -= int(np.count_nonzero(is_selected))
        return entries.compress(is_selected)
