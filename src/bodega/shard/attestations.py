"""Looks up which tags a model version contains, and issues a receipt for the result."""

import itertools

import numpy as np

from bodega.index.kernel import WordArray
from bodega.index.memtable import Chunk
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.attestations import (
    AttestedBatch,
    AttestTags,
    BatchReceipt,
    GetAttestationScope,
    Inclusion,
    hash_batch,
)
from bodega.protocol.records.tags import TagArray, find_tag_indexes
from bodega.protocol.shard_messages import WaitUntilSaved
from bodega.protocol.timeouts import POSITION_WAIT_SECONDS
from bodega.runtime.tasks import run_blocking
from bodega.shard.leader import ShardLeader
from bodega.shard.storage import ShardStorage
from bodega.transport.service import ServiceContext

_FILTER_SLOT_COUNT = 2**22
_SCAN_TAG_COUNT = 2**18  # Bounds the part of the memtable that a request copies at a time.


async def attest_tags(
    context: ServiceContext, leader: ShardLeader, storage: ShardStorage, peer: Peer, request: AttestTags
) -> AttestedBatch:
    """The result is final once the shard has saved the scope's position, so it needs no confirmed term."""
    shard, tags = request.shard, leader.decode_own_tags(request.tags, MAX_CLAIM_TAGS)
    scope = await context.router.call_leader(
        GetAttestationScope(request.version, request.permit), POSITION_WAIT_SECONDS
    )
    ledger_position = scope.ledger_position
    saved = await leader.wait_until_saved(WaitUntilSaved(shard, ledger_position, POSITION_WAIT_SECONDS))
    if saved.ledger_position < ledger_position:
        raise RequestRefusedError(f"shard {shard} has not saved {ledger_position=} yet")
    # The chunks are listed before the runs are searched, so a concurrent flush cannot hide a tag.
    chunks = storage.done.list_unflushed_chunks()
    update_numbers = np.maximum(
        await storage.done.lookup_values(tags, is_bulk=True), await run_blocking(_search_chunks, chunks, tags)
    )
    is_in_version = (update_numbers > 0) & (update_numbers <= scope.model.last_update_number)
    state_array = np.where(is_in_version, Inclusion.CONTAINED.value, Inclusion.ABSENT.value)
    state_array[is_in_version & np.isin(update_numbers, scope.skipped_update_numbers)] = Inclusion.UNKNOWN
    states, progress = state_array.astype(np.uint8).tobytes(), storage.state.progress
    marks = scope.mark, progress.mark
    receipt = BatchReceipt(shard, hash_batch(request.tags, states), progress.lost_tag_count > 0, marks)
    receipt.mac = receipt.compute_mac(context.config.receipt_key, peer.member_number, scope.model)
    return AttestedBatch(states, receipt)


def _search_chunks(chunks: list[Chunk], tags: TagArray) -> WordArray:
    """Return each tag's update number in `chunks`, or 0.

    The leader's claim table stores no update numbers, so this scans the chunks through a filter of `tags`.
    """
    if not chunks:
        return np.zeros(len(tags), np.uint64)
    arrays, update_numbers = zip(*chunks, strict=True)
    is_requested, slot_mask = np.zeros(_FILTER_SLOT_COUNT, np.bool_), _FILTER_SLOT_COUNT - 1
    is_requested[tags[:, 0].view(np.int64) & slot_mask] = True
    first_rows = np.cumsum([0, *map(len, arrays[:-1])])
    _, group_starts = np.unique(first_rows // _SCAN_TAG_COUNT, return_index=True)
    candidate_tags, candidate_rows = [], []
    for start, stop in itertools.pairwise([*group_starts, len(arrays)]):
        group_tags = np.concatenate(arrays[start:stop])
        rows = np.flatnonzero(is_requested[group_tags[:, 0].view(np.int64) & slot_mask])
        candidate_tags.append(group_tags[rows])
        candidate_rows.append(first_rows[start] + rows)
    chunk_indexes = first_rows.searchsorted(np.concatenate(candidate_rows), side="right") - 1
    values = np.append(np.array(update_numbers)[chunk_indexes], 0)  # Index -1 selects the 0.
    return values.astype(np.uint64)[find_tag_indexes(np.concatenate(candidate_tags), tags)]
