"""The older part of the history, in immutable files (journal/ledger-segments.md).

A *segment* is a block file of consecutive updates or model versions. The manifest says how many there are,
and their names follow from that. So opening reads no segment, and a snapshot only links them. A file counts
once the database has saved a manifest that names it; any other is a leftover.
"""

import asyncio
import contextlib
import errno
import math
import zlib
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np

from bodega.ledger.history import UpdateEntry, add_row_digests
from bodega.ledger.storage import key_runs
from bodega.ledger.storage.block_file import BlockFile, iter_write_steps
from bodega.ledger.storage.encoding import iter_slices
from bodega.ledger.storage.key_runs import MERGE_FAN_IN, KeyRun
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.runtime.disk import Disk, link_or_copy_file
from bodega.runtime.paths import match_paths, path_exists
from bodega.runtime.tasks import run_blocking

_FILE_PATTERN = "*history-*"  # Temporary files too.
_UNVERIFIED_FILE_NAME = "unverified"  # In a snapshot, until its receiver has read every file.
_BLOCK_ROW_COUNT = 32
_STEP_BLOCK_COUNT = 4  # On the event loop: about a millisecond.
_VERIFIED_BLOCK_COUNT = 256  # Per call into a worker thread.
_MAX_SEGMENT_MODEL_COUNT = 4096  # A version of a large model takes tens of kilobytes.

RowT = TypeVar("RowT", UpdateEntry, ModelVersion)


class Table(msgspec.Struct, Generic[RowT], frozen=True):
    name: str
    row_type: type[RowT]
    first_number: int


UPDATES = Table("updates", UpdateEntry, first_number=1)
MODELS = Table("models", ModelVersion, first_number=0)
TABLES: tuple[Table[Any], ...] = (UPDATES, MODELS)


class SegmentManifest(msgspec.Struct, frozen=True):
    segment_update_count: int
    segment_counts: dict[str, int] = {}  # By table name. Never mutated.
    key_runs: tuple[KeyRun, ...] = ()  # Oldest first.
    row_digest: bytes = b""  # Of every row in a segment.

    def get_segment_numbers(self, table: Table[Any], segment_index: int) -> range:
        row_count = self.segment_update_count
        if table is MODELS:
            row_count = min(row_count, _MAX_SEGMENT_MODEL_COUNT)
        start = table.first_number + segment_index * row_count
        return range(start, start + row_count)

    def get_next_numbers(self, table: Table[Any]) -> range:
        """Return the numbers of the rows that the next segment will have."""
        return self.get_segment_numbers(table, self.segment_counts.get(table.name, 0))

    def list_files(self) -> dict[str, int]:
        """Return the block count of each file, by name."""
        block_counts = {run.file_name: run.bucket_count for run in self.key_runs}
        for table in TABLES:
            names = (
                _format_file_name(table, index) for index in range(self.segment_counts.get(table.name, 0))
            )
            block_counts |= dict.fromkeys(names, _count_blocks(self.get_next_numbers(table)))
        return block_counts


class Segments:
    """The methods that write return a new manifest, which the caller assigns and saves."""

    def __init__(self, directory: Path, disk: Disk, manifest: SegmentManifest) -> None:
        self.manifest = manifest
        self._directory = directory
        self._disk = disk

    async def open_files(self) -> None:
        """Check that the manifest's files exist, delete leftovers, and verify a received snapshot."""
        await run_blocking(self.delete_leftovers)
        if path_exists(marker_path := self._directory / _UNVERIFIED_FILE_NAME):
            await self.verify_files()
            marker_path.unlink()

    def delete_leftovers(self) -> None:
        """Blocks. The manifest must be saved, and no file may be being written."""
        names, expected_names = (
            {path.name for path in match_paths(self._directory, _FILE_PATTERN)},
            self.manifest.list_files(),
        )
        if missing_names := expected_names.keys() - names:
            raise CorruptionError(f"{self._directory} lacks {min(missing_names)}")
        for name in sorted(names - expected_names.keys()):
            (self._directory / name).unlink()

    def delete_merged_runs(self, previous_manifest: SegmentManifest) -> None:
        """Blocks. The manifest must be saved."""
        for run in previous_manifest.key_runs:
            if run not in self.manifest.key_runs:
                (self._directory / run.file_name).unlink()

    def link_files(self, directory: Path) -> None:
        """Blocks. Verifying the files here would delay a repair, so the receiver does that."""
        for name in self.manifest.list_files():
            link_or_copy_file(self._directory / name, directory / name)
        (directory / _UNVERIFIED_FILE_NAME).touch()

    async def verify_files(self, bytes_per_second: float = math.inf) -> None:
        """Read every block. Raises CorruptionError."""
        manifest = self.manifest
        runs = {run.file_name: run for run in manifest.key_runs}
        for name, block_count in manifest.list_files().items():
            if name in runs and runs[name] not in self.manifest.key_runs:  # A merge has read it meanwhile.
                continue
            with contextlib.closing(BlockFile(self._directory / name)) as file:
                async for indexes in iter_slices(range(block_count), _VERIFIED_BLOCK_COUNT):
                    payloads = await run_blocking(file.read_blocks, indexes)
                    await asyncio.sleep(sum(map(len, payloads)) / bytes_per_second)
                await run_blocking(file.evict_pages)  # The shards' indexes need the page cache.

    def read_rows(self, table: Table[RowT], numbers: range) -> list[RowT]:
        rows: list[RowT] = []
        segment_row_count = len(self.manifest.get_next_numbers(table))
        while remaining_count := len(numbers) - len(rows):
            segment_index, start = divmod(numbers[len(rows)] - table.first_number, segment_row_count)
            stop = min(start + remaining_count, segment_row_count)
            with contextlib.closing(
                BlockFile(self._directory / _format_file_name(table, segment_index))
            ) as file:
                payloads = file.read_blocks(range(start // _BLOCK_ROW_COUNT, _count_blocks(range(stop))))
            values = [value for payload in payloads for value in _decode_block(payload)]
            for value in values[start % _BLOCK_ROW_COUNT :][: stop - start]:
                rows.append(msgspec.msgpack.decode(value, type=table.row_type))
        return rows

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        key_hash = key_runs.hash_key(session_id, update_id)
        for run in reversed(self.manifest.key_runs):
            if session_id <= run.max_session_id:
                for number in key_runs.find_numbers(self._directory, run, key_hash):
                    [entry] = self.read_rows(UPDATES, range(number, number + 1))
                    if (entry.update.session_id, entry.update.update_id) == (session_id, update_id):
                        return entry
        return None

    async def write_segment(
        self, table: Table[RowT], read_rows: Callable[[Table[RowT], range], list[RowT]]
    ) -> SegmentManifest:
        """Write the table's next segment. Rows are encoded on the event loop; see `save_state` for why."""
        manifest = self.manifest
        numbers, row_digest, runs = manifest.get_next_numbers(table), manifest.row_digest, manifest.key_runs
        batches, key_hashes, max_session_id = [], [], 0
        async for step_numbers in iter_slices(numbers, _STEP_BLOCK_COUNT * _BLOCK_ROW_COUNT):
            rows = read_rows(table, step_numbers)
            row_digest = add_row_digests(row_digest, rows)
            starts = range(0, len(rows), _BLOCK_ROW_COUNT)
            batches.append([_encode_block(rows[start : start + _BLOCK_ROW_COUNT]) for start in starts])
            for row in rows:
                if isinstance(row, UpdateEntry):
                    key_hashes.append(key_runs.hash_key(row.update.session_id, row.update.update_id))
                    max_session_id = max(max_session_id, row.update.session_id)
        segment_index = manifest.segment_counts.get(table.name, 0)
        await self._write_file(_format_file_name(table, segment_index), _count_blocks(numbers), batches)
        if key_hashes:
            run = KeyRun(numbers.start, len(numbers), max_session_id)
            pairs = np.stack(
                [np.array(key_hashes, "<u8"), np.arange(numbers.start, numbers.stop, dtype="<u8")], 1
            )
            payloads = await run_blocking(key_runs.split_buckets, run, pairs, range(run.bucket_count))
            await self._write_file(run.file_name, run.bucket_count, [payloads])
            runs += (run,)
        segment_counts = manifest.segment_counts | {table.name: segment_index + 1}
        return SegmentManifest(manifest.segment_update_count, segment_counts, runs, row_digest)

    async def merge_key_runs(self) -> SegmentManifest | None:
        """Return None if no merge is due."""
        runs = self.manifest.key_runs
        if (output := key_runs.plan_merge(runs)) is None:
            return None
        # The largest merges write gigabytes, and filling the disk would stop the other groups on it.
        if (free_bytes := self._disk.get_free_bytes(self._directory)) < 2 * output.byte_count:
            raise OSError(
                errno.ENOSPC, f"merging {output.byte_count} bytes of keys needs more than {free_bytes=}"
            )
        batches = key_runs.iter_merged_buckets(self._directory, runs[-MERGE_FAN_IN:], output)
        await self._write_file(output.file_name, output.bucket_count, batches)
        return msgspec.structs.replace(self.manifest, key_runs=(*runs[:-MERGE_FAN_IN], output))

    async def _write_file(self, name: str, block_count: int, batches: Iterable[Sequence[bytes]]) -> None:
        with contextlib.closing(
            iter_write_steps(self._disk, self._directory / name, block_count, batches)
        ) as steps:
            while await run_blocking(next, steps, False):
                pass


def _encode_block(rows: list[RowT]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(rows), level=1)


def _decode_block(payload: bytes) -> list[msgspec.Raw]:
    return msgspec.msgpack.decode(zlib.decompress(payload), type=list[msgspec.Raw])


def _format_file_name(table: Table[Any], segment_index: int) -> str:
    return f"history-{table.name}-{segment_index:08d}"


def _count_blocks(numbers: range) -> int:
    return math.ceil(len(numbers) / _BLOCK_ROW_COUNT)
