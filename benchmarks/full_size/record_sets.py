"""What a member has trained, as bitmaps over its corpus. The ids of a full run would take gigabytes."""

import zlib

import msgspec
import numpy as np

from bodega.bench.crowd_clients import CrowdLog
from bodega.bench.crowd_corpus import CorpusSpec, draw_record_ids
from bodega.bench.workload import FIRST_PRELOADED_ID, IdArray


class MemberRecords(msgspec.Struct):
    number: int
    corpus: CorpusSpec
    # By update id. The first of the accepted updates may also have the records of the others. A record that
    # is repeated or not in the corpus has no bit, so that the ledger then counts more records than the bits.
    bitmaps: dict[str, bytes]
    accepted_update_ids: list[str]
    is_complete: bool
    settled_count: int  # What its client counted as trained or skipped, with repetitions.
    lost_lease_count: int


def pack_bitmaps(log: CrowdLog, number: int, shard_count: int, merges_updates: bool) -> dict[str, bytes]:
    corpus_ids, parts = _list_distinct_ids(number, log.corpus, shard_count), dict(log.record_ids)
    if merges_updates and log.accepted_update_ids:
        parts[log.accepted_update_ids[0]] = b"".join([parts.pop(key) for key in log.accepted_update_ids])
    return {
        update_id: zlib.compress(np.packbits(find_ids(np.sort(np.frombuffer(data, np.uint64)), corpus_ids)))
        for update_id, data in parts.items()
    }


def unpack_log(records: MemberRecords, shard_count: int) -> CrowdLog:
    corpus_ids = _list_distinct_ids(records.number, records.corpus, shard_count)

    def unpack_ids(bitmap: bytes) -> bytes:
        bits = np.unpackbits(np.frombuffer(zlib.decompress(bitmap), np.uint8), count=len(corpus_ids))
        return corpus_ids[bits.view(bool)].tobytes()

    return CrowdLog(
        records.corpus,
        {update_id: unpack_ids(bitmap) for update_id, bitmap in records.bitmaps.items()},
        records.accepted_update_ids,
        [records.number] if records.is_complete else [],
        lost_lease_count=records.lost_lease_count,
    )


def count_unexplained_skips(records: MemberRecords, sorted_trained_ids: IdArray, shard_count: int) -> int:
    """Return how many more records a member has settled than anyone has trained. It need not be complete."""
    ids = np.sort(draw_record_ids(records.number, records.corpus, shard_count))
    is_explained = find_ids(sorted_trained_ids, ids) | (ids >= FIRST_PRELOADED_ID)
    is_explained[1:] |= ids[1:] == ids[:-1]  # A client skips its own duplicates.
    return max(0, records.settled_count - int(np.count_nonzero(is_explained)))


def find_ids(sorted_ids: IdArray, ids: IdArray) -> np.ndarray:
    """Return which of `ids` are in `sorted_ids`."""
    if not len(sorted_ids):
        return np.zeros(len(ids), bool)
    return sorted_ids.take(sorted_ids.searchsorted(ids), mode="clip") == ids


def _list_distinct_ids(number: int, corpus: CorpusSpec, shard_count: int) -> IdArray:
    ids = np.sort(draw_record_ids(number, corpus, shard_count))
    return ids[np.append(True, ids[1:] != ids[:-1])]
