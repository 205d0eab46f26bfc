"""An exact count of distinct keys in bounded memory, by hash partitioning into temporary files."""

import tempfile
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from bodega.protocol.tags import TAG_BYTES, TagArray, compute_shards, decode_tags

_MAX_PARTITION_COUNT = 64  # Each is an open file.


def count_distinct_keys(
    key_blocks: Iterable[bytes], key_count: int, partition_size: int, directory: Path
) -> int:
    partition_count = min(key_count // partition_size + 1, _MAX_PARTITION_COUNT)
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
            distinct_keys = decode_tags(b"")
            # Copies of one key can make a partition arbitrarily large, so it is read in slices.
            while data := file.read(partition_size * TAG_BYTES):
                distinct_keys = _remove_duplicates(np.concatenate([distinct_keys, decode_tags(data)]))
            distinct_count += len(distinct_keys)
            file.close()
        return distinct_count


def _remove_duplicates(keys: TagArray) -> TagArray:
    keys = keys.take(np.argsort(keys[:, 0]), axis=0)
    differs = keys[1:] != keys[:-1]
    if (differs[:, 1] & ~differs[:, 0]).any():  # Distinct keys share a first word, so copies may be apart.
        return np.unique(keys, axis=0)
    return keys.compress(np.append(True, differs[:, 0]), axis=0)
