"""Content-defined chunking: a text's hash decides whether a chunk ends after it.

An inserted or deleted record therefore changes one or two chunks and leaves the later boundaries intact.
A record's weight, and with it the probability of a boundary, grows with its length, so that chunks of long
texts also end at such boundaries before they reach the size limit.
"""

import hashlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.sources.records import RecordBlock, compute_checksums, concatenate_blocks
from bodega.client.tag_cache.settings import TagCacheSettings

_BYTES_PER_WEIGHT = 512
_TEXT_SEPARATOR = b"\xff"  # Never occurs in UTF-8.


class Chunk(NamedTuple):
    digest: bytes
    records: RecordBlock
    is_complete: bool  # False if only the end of the source ended it.


def iter_chunks(blocks: Iterable[RecordBlock], settings: TagCacheSettings) -> Iterator[Chunk]:
    parts: list[RecordBlock] = []
    weight = spooled_bytes = 0  # Of `parts`.
    for block in blocks:
        weights = _get_lengths(block.texts) // _BYTES_PER_WEIGHT + 1
        draws = (compute_checksums(block.texts) % settings.chunk_boundary_modulus).astype(np.int64)
        boundaries = np.append(np.flatnonzero(draws < weights), len(block)) + 1
        weight_ends = np.append(0, np.cumsum(weights))
        spool_ends = np.append(0, np.cumsum(_get_lengths(block.spooled_payloads)))
        start = 0
        while start < len(block):
            weight_origin, spool_origin = weight_ends[start] - weight, spool_ends[start] - spooled_bytes
            min_end = max(weight_ends.searchsorted(weight_origin + settings.min_chunk_weight), start + 1)
            end = min(
                int(boundaries[boundaries.searchsorted(min_end)]),
                int(weight_ends.searchsorted(weight_origin + settings.max_chunk_weight)),
                int(spool_ends.searchsorted(spool_origin + settings.max_window_bytes)),
            )
            parts.append(block[start:end])
            if end > len(block):
                weight, spooled_bytes = weight_ends[-1] - weight_origin, spool_ends[-1] - spool_origin
            else:
                yield _create_chunk(parts, is_complete=True)
                parts, weight, spooled_bytes = [], 0, 0
            start = end
    if parts:
        yield _create_chunk(parts, is_complete=False)


def _get_lengths(values: list[bytes]) -> npt.NDArray[np.int64]:
    return np.fromiter(map(len, values), np.int64, len(values))


def _create_chunk(parts: list[RecordBlock], *, is_complete: bool) -> Chunk:
    records = parts[0] if len(parts) == 1 else concatenate_blocks(parts)
    return Chunk(hashlib.sha256(_TEXT_SEPARATOR.join(records.texts)).digest()[:16], records, is_complete)
