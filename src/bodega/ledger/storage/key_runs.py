"""The index from an update's (session id, update id) to its number, for the updates in segments.

A *key run* covers consecutive updates. It is a block file whose blocks are buckets of (hash, number) pairs,
chosen by the hash's highest bits. Each segment starts with a run of its own, and MERGE_FAN_IN runs of one
size are merged. So a lookup reads one bucket in each of at most 15 runs per factor of 16 in the history.
"""

import contextlib
import hashlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeAlias

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.ledger.storage.block_file import BlockFile

MERGE_FAN_IN = 16
_BUCKET_BIT_COUNT = 8  # A bucket has about 256 pairs, or 4 KiB.

KeyPairs: TypeAlias = npt.NDArray[np.uint64]  # Of shape (n, 2).


class KeyRun(msgspec.Struct, array_like=True, frozen=True):
    first_number: int
    update_count: int
    max_session_id: int  # A later session needs no read.

    @property
    def file_name(self) -> str:
        return f"history-keys-{self.first_number:012d}-{self.update_count}"

    @property
    def byte_count(self) -> int:
        """Of its pairs."""
        return 16 * self.update_count

    @property
    def bucket_count(self) -> int:
        return 1 << max(0, self.update_count.bit_length() - 1 - _BUCKET_BIT_COUNT)


def hash_key(session_id: int, update_id: str) -> int:
    return int.from_bytes(hashlib.blake2b(f"{session_id} {update_id}".encode(), digest_size=8).digest())


def find_numbers(directory: Path, run: KeyRun, key_hash: int) -> list[int]:
    """Return the numbers of the run's updates whose keys have this hash."""
    bucket = key_hash * run.bucket_count >> 64
    with contextlib.closing(BlockFile(directory / run.file_name)) as file:
        pairs = _decode_pairs(file.read_blocks(range(bucket, bucket + 1)))
    return list(map(int, pairs[pairs[:, 0] == np.uint64(key_hash), 1]))


def split_buckets(run: KeyRun, pairs: KeyPairs, buckets: range) -> list[bytes]:
    """Return the payloads of these buckets of `run`."""
    pairs = pairs[np.argsort(pairs[:, 0])]
    limits = [((bucket + 1) << 64) // run.bucket_count - 1 for bucket in buckets]
    stops = np.searchsorted(pairs[:, 0], np.array(limits, np.uint64), "right").tolist()
    return [pairs[start:stop].tobytes() for start, stop in zip([0, *stops], stops, strict=False)]


def plan_merge(runs: Sequence[KeyRun]) -> KeyRun | None:
    """Return the run that replaces the last MERGE_FAN_IN ones, if they have one size."""
    inputs = runs[-MERGE_FAN_IN:]
    if len(inputs) < MERGE_FAN_IN or inputs[0].update_count != inputs[-1].update_count:
        return None
    max_session_id = max(run.max_session_id for run in inputs)
    return KeyRun(inputs[0].first_number, MERGE_FAN_IN * inputs[0].update_count, max_session_id)


def iter_merged_buckets(directory: Path, inputs: Sequence[KeyRun], output: KeyRun) -> Iterator[list[bytes]]:
    """Yield the payloads of `output`, about 1 MiB at a time."""
    input_buckets = range(inputs[0].bucket_count)
    ratio = output.bucket_count // len(input_buckets)
    with contextlib.ExitStack() as stack:
        files = [
            stack.enter_context(contextlib.closing(BlockFile(directory / run.file_name))) for run in inputs
        ]
        for start in input_buckets[::16]:
            buckets = input_buckets[start : start + 16]
            pairs = _decode_pairs([payload for file in files for payload in file.read_blocks(buckets)])
            yield split_buckets(output, pairs, range(buckets.start * ratio, buckets.stop * ratio))


def _decode_pairs(payloads: list[bytes]) -> KeyPairs:
    return np.frombuffer(b"".join(payloads), "<u8").reshape(-1, 2)
