"""The records that other sessions hold, by the claim that holds them."""

import asyncio
import dataclasses
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.record_queue import Entries, decode_entries

# A shard that `force-recovery` has rolled back never reports the end of the claims that it has lost.
_MAX_ANSWER_AGE_SECONDS = 600.0
_MAX_OUTDATED_CLAIMS_PER_POLL = 128  # A takeover then queues behind few records.


class _Answer(NamedTuple):
    """The first answer that named a claim."""

    ledger_position: int
    time: float


@dataclasses.dataclass
class _ShardRecords:
    entries: bytearray = dataclasses.field(default_factory=bytearray)
    claim_ids: bytearray = dataclasses.field(default_factory=bytearray)  # One uint64 per entry.
    answers: dict[int, _Answer] = dataclasses.field(default_factory=dict)  # By claim id.


class ContestedRecords:
    """A record leaves for `Stage.FREED` when its answer may have changed, and is not claimed before that."""

    def __init__(self, backlog: Backlog) -> None:
        self.record_count = 0
        self._backlog = backlog
        self._shards: dict[int, _ShardRecords] = {}  # Only those that have records.

    def iter_claim_ids(self) -> Iterator[tuple[int, Collection[int]]]:
        """Yield each shard with its distinct claim ids. The caller may requeue claims meanwhile."""
        return ((shard, records.answers.keys()) for shard, records in list(self._shards.items()))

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
        records = self._shards.get(shard)
        if records is None or not (known_ids := [key for key in set(claim_ids) if key in records.answers]):
            return
        is_requeued = np.isin(np.frombuffer(records.claim_ids, "<u8"), np.array(known_ids, "<u8"))
        for claim_id in known_ids:
            del records.answers[claim_id]
        self._backlog.append_entries(Stage.FREED, shard, self._remove_selected_entries(shard, is_requeued))

    def remove_entries(self, select_entries: Callable[[Entries], npt.NDArray[np.bool_]]) -> Entries:
        """Remove and return the selected records, which the caller claims again."""
        removed = [decode_entries(b"")]
        for shard, records in list(self._shards.items()):
            if (is_selected := select_entries(decode_entries(records.entries))).any():
                removed.append(self._remove_selected_entries(shard, is_selected))
                claim_ids = np.unique(np.frombuffer(records.claim_ids, "<u8")).tolist()
                records.answers = {claim_id: records.answers[claim_id] for claim_id in claim_ids}
        return np.concatenate(removed)

    def _remove_selected_entries(self, shard: int, is_selected: npt.NDArray[np.bool_]) -> Entries:
        records = self._shards[shard]
        entries, entry_ids = decode_entries(records.entries), np.frombuffer(records.claim_ids, "<u8")
        records.entries = bytearray(entries.compress(~is_selected).tobytes())
        records.claim_ids = bytearray(entry_ids[~is_selected].tobytes())
        if not records.entries:
            del self._shards[shard]
        self.record_count -= int(np.count_nonzero(is_selected))
        return entries.compress(is_selected)

    def requeue_outdated_claims(self, reduced_claims: Mapping[int, Mapping[int, int]]) -> None:
        """See `RecordNotices.reduced_claims`. A record may be done long before the rest of its claim is."""
        min_time = asyncio.get_running_loop().time() - _MAX_ANSWER_AGE_SECONDS
        remaining_count = _MAX_OUTDATED_CLAIMS_PER_POLL
        for shard, records in list(self._shards.items()):
            positions = reduced_claims.get(shard, {})
            outdated_ids = [
                claim_id
                for claim_id, answer in records.answers.items()
                if answer.ledger_position < positions.get(claim_id, 0) or answer.time < min_time
            ][:remaining_count]
            remaining_count -= len(outdated_ids)
            self.requeue_claims(shard, outdated_ids)
