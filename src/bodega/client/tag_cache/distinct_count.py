"""An exact count of distinct keys in bounded memory, by hash partitioning into temporary files."""

import tempfile
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import numpy as np

from bodega.protocol.records.tags import TAG_BYTES, TagArray, compute_shards, decode_tags

_MAX_PARTITION_COUNT = 64  # Each is an open file.


def count_distinct_keys(
    read_key_blocks: Callable[[], Iterable[bytes]], key_count: int, partition_size: int, directory: Path
) -> int:
    partition_count = min(key_count // partition_size + 1, _MAX_PARTITION_COUNT)
    try:
        return _count_in_files(read_key_blocks(), partition_count, partition_size, directory)
    except OSError:  # `directory` is gone or full. One pass per partition needs no disk.
        distinct_count = 0
        for partition in range(partition_count):
            blocks = map(decode_tags, read_key_blocks())
            parts = (keys[compute_shards(keys, partition_count) == partition].tobytes() for keys in blocks)
            distinct_count += _count_partition(parts, partition_size)
        return distinct_count


def _count_in_files(
    key_blocks: Iterable[bytes], partition_count: int, partition_size: int, directory: Path
) -> int:
    with ExitStack() as stack:
        files = [stack.enter_context(tempfile.TemporaryFile(dir=directory)) for _ in range(partition_count)]
        for keys in map(decode_tags, key_blocks):
            partitions = compute_shards(keys, partition_count).astype(np.uint8)
            grouped_keys = keys.take(np.argsort(partitions, kind="stable"), axis=0)
            ends = np.cumsum(np.bincount(partitions, minlength=partition_count))
            for file, partition_keys in zip(files, np.split(grouped_keys, ends[:-1]), strict=True):
                file.write(partition_keys.tobytes())
        distinct_count = 0
        for file in files:
            file.seek(0)
            parts = iter(partial(file.read, partition_size * TAG_BYTES), b"")
            distinct_count += _count_partition(parts, partition_size)
            file.close()
        return distinct_count


def _count_partition(parts: Iterable[bytes], partition_size: int) -> int:
    """Copies of one key can make a partition arbitrarily large, so it is reduced in slices."""
    arrays, pending_count = [decode_tags(b"")], 0
    for keys in map(decode_tags, parts):
        arrays.append(keys)
        pending_count += len(keys)
        if pending_count >= partition_size:
            arrays, pending_count = [_remove_duplicates(np.concatenate(arrays))], 0
    return len(_remove_duplicates(np.concatenate(arrays)) if pending_count else arrays[0])


def _remove_duplicates(keys: TagArray) -> TagArray:
    keys = keys.take(np.argsort(keys[:, 0]), axis=0)
    differs = keys[1:] != keys[:-1]
    if (differs[:, 1] & ~differs[:, 0]).any():  # Distinct keys share a first word, so copies may be apart.
        return np.unique(keys, axis=0)
    return keys.compress(np.append(True, differs[:, 0]), axis=0)
