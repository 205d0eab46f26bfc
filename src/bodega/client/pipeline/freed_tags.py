"""The unasked part of the cold queue: finds the queued records whose holder's session has expired."""

import asyncio

import numpy as np

from bodega.client.pipeline.backlog import Backlog, sort_by_tag
from bodega.client.pipeline.record_queue import ENTRY_DTYPE, Entries, EntryMatcher
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.shard_messages import LookUpTags
from bodega.protocol.tags import FINGERPRINT_DTYPE, compute_fingerprints
from bodega.transport.member_router import MemberRouter

_PREFIX_BITS = 21
_LOOKUP_TIMEOUT_SECONDS = 5.0  # The notices of the other shards wait meanwhile.


def create_fingerprint_matcher(data: bytes | bytearray) -> EntryMatcher:
    """Return a function that tells which entries have one of the fingerprints, of which there are some."""
    fingerprints = np.sort(np.frombuffer(data, FINGERPRINT_DTYPE))
    prefix_shift = 8 * FINGERPRINT_DTYPE.itemsize - _PREFIX_BITS
    has_prefix = np.zeros(2**_PREFIX_BITS, np.bool_)  # Spares most entries the binary search.
    has_prefix[fingerprints >> prefix_shift] = True

    def match_entries(entries: Entries) -> list[int]:
        values = entries["tag"].view(FINGERPRINT_DTYPE)[:, 0]
        indexes = np.flatnonzero(has_prefix[values >> prefix_shift])
        candidates = values[indexes]
        is_match = fingerprints.take(fingerprints.searchsorted(candidates), mode="clip") == candidates
        matching_indexes: list[int] = indexes[is_match].tolist()
        return matching_indexes

    return match_entries


async def fetch_overflowed_fingerprints(router: MemberRouter, backlog: Backlog, shard: int) -> bytes:
    """Return the fingerprints of the queued records that may have overflowed the list of freed tags."""

    async def look_up_entries(entries: Entries) -> bytes:
        tags = entries["tag"].take(sort_by_tag(entries), axis=0)
        result = await router.call_leader(LookUpTags(shard, tags.tobytes()), _LOOKUP_TIMEOUT_SECONDS)
        freed_indexes = np.flatnonzero(np.frombuffer(result.freed_flags, np.uint8))
        return compute_fingerprints(tags).take(freed_indexes).tobytes()

    parts, pending_entries = [], np.zeros(0, ENTRY_DTYPE)
    for entries in backlog.iter_unasked_entries(shard):
        pending_entries = np.concatenate([pending_entries, entries])
        while len(pending_entries) >= MAX_CLAIM_TAGS:
            parts.append(await look_up_entries(pending_entries[:MAX_CLAIM_TAGS]))
            pending_entries = pending_entries[MAX_CLAIM_TAGS:]
        await asyncio.sleep(0)
    if len(pending_entries):
        parts.append(await look_up_entries(pending_entries))
    return b"".join(parts)
