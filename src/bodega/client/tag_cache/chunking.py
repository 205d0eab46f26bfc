"""Content-defined chunking: a text's hash decides whether a chunk ends after it.

An inserted or deleted record therefore changes one or two chunks and leaves the later boundaries intact.
A record's weight, and with it the probability of a boundary, grows with its length, so that chunks of long
texts also end at such boundaries before they reach the size limit.
"""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.passages.splitting import split_documents
from bodega.client.sources.identity import STRUCTURE_PREFIX
from bodega.client.sources.records import IndexEntries, RecordBlock, compute_checksums, concatenate_blocks
from bodega.client.tag_cache.settings import TagCacheSettings
from bodega.protocol.run.manifest import Normalization

_BYTES_PER_WEIGHT = 512


class ChunkHasher(NamedTuple):
    hash_texts: Callable[[list[bytes]], bytes]
    normalization: Normalization


class Chunk(NamedTuple):
    """It has no texts: they are hashed and freed while they are still in the CPU's cache."""

    digest: bytes
    text_hashes: npt.NDArray[np.uint64]  # One row per tag: the input of the tagger.
    entries: IndexEntries
    spooled_payloads: list[bytes]
    invalid_record_count: int  # In the source, before the last record.
    is_complete: bool  # False if only the end of the source ended it.
    passage_counts: bytes  # One uint32 per record, or empty if each record has one tag.


def iter_chunks(
    blocks: Iterable[RecordBlock], hasher: ChunkHasher, settings: TagCacheSettings
) -> Iterator[Chunk]:
    parts: list[RecordBlock] = []
    weight = spooled_bytes = 0  # Of `parts`.
    for block in blocks:
        weights = _get_lengths(block.texts) // _BYTES_PER_WEIGHT + 1
        draws = (compute_checksums(block.texts) % settings.chunk_boundary_modulus).astype(np.int64)
        boundaries = np.append(np.flatnonzero(draws < weights), len(block)) + 1
        weight_ends = np.append(0, np.cumsum(weights))
        is_spooled = any(block.spooled_payloads)  # A block is spooled whole or not at all.
        spool_ends = np.append(0, np.cumsum(block.entries["length"] * is_spooled, dtype=np.int64))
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
                yield _create_chunk(parts, hasher, is_complete=True)
                parts, weight, spooled_bytes = [], 0, 0
            start = end
    if parts:
        yield _create_chunk(parts, hasher, is_complete=False)


def _get_lengths(values: list[bytes]) -> npt.NDArray[np.int64]:
    return np.fromiter(map(len, values), np.int64, len(values))


def _create_chunk(parts: list[RecordBlock], hasher: ChunkHasher, *, is_complete: bool) -> Chunk:
    records = parts[0] if len(parts) == 1 else concatenate_blocks(parts)
    identities, passage_counts = records.texts, b""
    if hasher.normalization == Normalization.PASSAGES:
        counts, _, identities = split_documents(records.texts)
        passage_counts = counts.astype("<u4").tobytes()
    text_hashes = hasher.hash_texts(identities)
    # Under `exact`, chunks of plain texts keep their digests of release 0.1.0, at the cost of hashing twice.
    if hasher.normalization == Normalization.EXACT and not max(records.texts).startswith(STRUCTURE_PREFIX):
        content = b"\xff".join(records.texts)  # That byte never occurs in UTF-8, and neither does 0xFE.
    else:
        content = b"\xfe" + text_hashes + passage_counts
    return Chunk(
        hashlib.sha256(content).digest()[:16],
        np.frombuffer(text_hashes, np.uint64).reshape(len(identities), -1),
        records.entries,
        records.spooled_payloads,
        int(records.invalid_counts[-1]),
        is_complete,
        passage_counts,
    )
