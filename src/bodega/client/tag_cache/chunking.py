"""Content-defined chunking: a text's hash decides whether a chunk ends after it.

An inserted or deleted record therefore changes one or two chunks and leaves the later boundaries intact.
"""

import hashlib
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from bodega.client.sources.records import RecordBlock, compute_checksums, concatenate_blocks
from bodega.client.tag_cache.settings import TagCacheSettings

_TEXT_SEPARATOR = b"\xff"  # Never occurs in UTF-8.


class Chunk(NamedTuple):
    digest: bytes
    records: RecordBlock
    is_complete: bool  # False if only the end of the source ended it.


def iter_chunks(blocks: Iterable[RecordBlock], settings: TagCacheSettings) -> Iterator[Chunk]:
    parts: list[RecordBlock] = []
    record_count = byte_count = 0  # Of `parts`.
    for block in blocks:
        boundaries = np.flatnonzero(compute_checksums(block.texts) % settings.chunk_boundary_modulus == 0) + 1
        byte_ends = np.cumsum([0, *map(len, block.texts)])
        start = 0
        while start < len(block):
            min_end = start + max(settings.min_chunk_records - record_count, 1)
            end = min(
                start + settings.max_chunk_records - record_count,
                int(np.searchsorted(byte_ends, byte_ends[start] + settings.max_chunk_bytes - byte_count)),
                *boundaries[np.searchsorted(boundaries, min_end) :][:1].tolist(),
            )
            parts.append(block[start:end])
            if end > len(block):
                record_count += len(block) - start
                byte_count += int(byte_ends[-1] - byte_ends[start])
            else:
                yield _create_chunk(parts, is_complete=True)
                parts, record_count, byte_count = [], 0, 0
            start = end
    if parts:
        yield _create_chunk(parts, is_complete=False)


def _create_chunk(parts: list[RecordBlock], *, is_complete: bool) -> Chunk:
    records = parts[0] if len(parts) == 1 else concatenate_blocks(parts)
    return Chunk(hashlib.sha256(_TEXT_SEPARATOR.join(records.texts)).digest()[:16], records, is_complete)
