"""Streams the content of an index back as tags, and digests it."""

from collections.abc import Iterator

import numpy as np

from bodega.index.kernel import MIX_MULTIPLIER, WordArray
from bodega.index.manifest import IndexKind
from bodega.index.memtable import Chunk, PartitionedChunks
from bodega.index.registrant_values import LATER_FLAG, MAX_LATER_COUNT, SHARED_VALUE
from bodega.index.run_file import RunDirectory, RunReader
from bodega.index.run_format import PREFIX_COUNT
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.protocol.records.tags import TagArray


def split_prefixes(entry_count: int, step_entry_count: int) -> Iterator[tuple[int, int]]:
    """Cover all prefixes with ranges of about `step_entry_count` entries."""
    step_count = -(-entry_count // step_entry_count)
    for step in range(step_count):
        yield step * PREFIX_COUNT // step_count, (step + 1) * PREFIX_COUNT // step_count


def iter_entries(
    directory: RunDirectory, reader: RunReader, chunks: list[Chunk]
) -> Iterator[tuple[TagArray, WordArray]]:
    memtable = PartitionedChunks(directory.kind, directory.seed, chunks, ScratchBuffer())
    entry_count = reader.entry_count + memtable.entry_count
    for first_prefix, end_prefix in split_prefixes(entry_count, directory.settings.step_entry_count):
        entries = np.vstack([source.read_entries(first_prefix, end_prefix) for source in (reader, memtable)])
        prefixes = entries[:, 0] >> np.uint64(32)
        keys, second_words, values = entries[(first_prefix <= prefixes) & (prefixes < end_prefix)].T
        if directory.kind is IndexKind.REGISTRANTS:
            keys, values = _combine_registrants(keys, values)
            second_words = np.zeros_like(keys)
        first_words = recover_first_words(keys, second_words, directory.seed)
        yield np.column_stack([first_words, second_words]), np.ascontiguousarray(values)


def _combine_registrants(keys: WordArray, values: WordArray) -> tuple[WordArray, WordArray]:
    """Return the entries that a run would hold. See registrant_values.py."""
    distinct_keys, groups = np.unique(keys, return_inverse=True)
    groups, values = np.divmod(np.unique(groups * 2 * LATER_FLAG + values.view(np.int64)), 2 * LATER_FLAG)
    is_later = values >= LATER_FLAG
    is_unknown = np.bincount(groups, is_later) > MAX_LATER_COUNT
    is_unknown |= np.bincount(groups, ~is_later) > 1
    is_unknown[groups[values == SHARED_VALUE]] = True
    is_known = ~is_unknown[groups]
    return (
        np.concatenate([distinct_keys[groups[is_known]], distinct_keys[is_unknown]]),
        np.concatenate([values[is_known], np.full(is_unknown.sum(), SHARED_VALUE)]).astype(np.uint64),
    )


def compute_keys(first_words: WordArray, second_words: WordArray, seed: int) -> WordArray:
    """`run_format.compute_key` for arrays of a DONE index."""
    return _mix_words(first_words ^ _mix_words(second_words ^ np.uint64(seed)))


def recover_first_words(keys: WordArray, second_words: WordArray, seed: int) -> WordArray:
    """The inverse of `compute_keys`."""
    return _mix_words(keys, pow(MIX_MULTIPLIER, -1, 2**64)) ^ _mix_words(second_words ^ np.uint64(seed))


def compute_entry_digest(tags: TagArray, values: WordArray) -> int:
    """The digest of a union of entries is the sum of the digests of its parts, modulo 2**64."""
    return int(_mix_words(_mix_words(_mix_words(values) ^ tags[:, 1]) ^ tags[:, 0]).sum())


def _mix_words(words: WordArray, multiplier: int = MIX_MULTIPLIER) -> WordArray:
    """`kernel.mix_word` for arrays. With the inverse of the multiplier, it is the inverse function."""
    for _ in range(2):
        words = (words ^ (words >> np.uint64(32))) * np.uint64(multiplier)
    return words ^ (words >> np.uint64(32))
