"""A shard's files: the runs of its two indexes, one checkpoint that names them, and recent expiries."""

import asyncio
import contextlib
import hashlib
import itertools
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
import xxhash

from bodega.index.kernel import WordArray
from bodega.index.resources import IndexResources
from bodega.index.tag_index import IndexKind, IndexManifest, IndexSettings, TagIndex
from bodega.protocol.errors import CorruptionError
from bodega.protocol.records.tags import TAG_BYTES, TagArray
from bodega.protocol.shard_messages import CountDoneTags, DoneCounts
from bodega.runtime.checked_file import (
    read_checked_file,
    verify_checked_file,
    write_checked_file,
    write_checked_parts,
)
from bodega.runtime.disk import Disk, link_or_copy_file
from bodega.runtime.paths import match_paths, path_exists
from bodega.runtime.tasks import run_blocking
from bodega.shard.exclusions import SavedExclusions, ShardExclusions
from bodega.shard.expiry_log import Expiry, ExpiryLog
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Progress, Session, ShardState

CHECKPOINT_FILE_NAME = "checkpoint"
FORMAT_VERSION = 1
EXPIRIES_FILE_NAME = "releases"  # Absent until an expiry is saved. It may be ahead of the checkpoint.
EXPIRIES_FORMAT_VERSION = 1

_PART_BYTES = 2**19
_MAX_PART_ITEM_COUNT = 256
_CONTAINER_HEADER = struct.Struct(">BI")  # MessagePack: the type, then the number of items.
_ARRAY_TYPE, _MAP_TYPE = 0xDD, 0xDF


class Checkpoint(msgspec.Struct):
    progress: Progress
    sessions: dict[int, Session]
    done: IndexManifest | None
    registrants: IndexManifest | None = msgspec.field(name="holders")
    exclusions: list[SavedExclusions] = []  # Omitted while it is empty.


class ShardStorage:
    def __init__(
        self,
        directory: Path,
        disk: Disk,
        settings: ShardSettings,
        checkpoint: Checkpoint,
        done: TagIndex,
        registrants: TagIndex,
        expiries: list[Expiry],
        seed: int,
    ) -> None:
        self._directory = directory
        self._disk = disk
        self._settings = settings
        self.done = done
        self.registrants = registrants
        exclusions = ShardExclusions(seed, checkpoint.exclusions)
        self.state = ShardState(done, registrants, checkpoint.progress, checkpoint.sessions, exclusions)
        self.expiry_log = ExpiryLog(settings, expiries)
        self._saved_expiry_positions = (self.expiry_log.start_position, self.expiry_log.stop_position)
        self._record_checkpoint(checkpoint, self.state.open_tag_count)
        self._memtable_bytes = 0
        self.max_buffered_bytes = settings.checkpoint_log_bytes  # Set by the process's MemoryBudget.
        self.checkpoint_factor = 1.0  # See `ShardSettings.checkpoint_spread`.
        self._write: asyncio.Future[None] | None = None

    @classmethod
    async def open(
        cls,
        directory: Path,
        disk: Disk,
        settings: ShardSettings,
        index_settings: IndexSettings,
        seed: int,
        resources: IndexResources | None = None,
    ) -> Self:
        checkpoint = await run_blocking(_load_checkpoint, directory, disk)
        expiries = await run_blocking(_load_expiries, directory)
        done = await TagIndex.open(
            directory, IndexKind.DONE, checkpoint.done, disk, index_settings, seed, resources
        )
        registrants = await TagIndex.open(
            directory, IndexKind.REGISTRANTS, checkpoint.registrants, disk, index_settings, seed, resources
        )
        return cls(directory, disk, settings, checkpoint, done, registrants, expiries, seed)

    def get_free_bytes(self) -> int:
        return self._disk.get_free_bytes(self._directory)

    @property
    def checkpoint_bytes(self) -> int:
        """The growth of the log or the memtables after which a checkpoint is due."""
        return round(
            self.checkpoint_factor * min(self._settings.checkpoint_log_bytes, self.max_buffered_bytes)
        )

    def is_checkpoint_due(self, log_byte_count: int) -> bool:
        """A checkpoint rewrites the open claims, so it waits for their size in new data, or for idleness."""
        now = asyncio.get_running_loop().time()
        memtable_bytes = TAG_BYTES * (self.done.memtable_tag_count + self.registrants.memtable_tag_count)
        if memtable_bytes != self._memtable_bytes:
            self._memtable_bytes, self._change_time = memtable_bytes, now
        idle_seconds = self._settings.idle_checkpoint_seconds
        has_merged = self.done.needs_checkpoint or self.registrants.needs_checkpoint
        return (
            max(log_byte_count, memtable_bytes) >= max(self.checkpoint_bytes, self._saved_claim_bytes)
            or (memtable_bytes > 0 and now - self._change_time >= idle_seconds)
            or (has_merged and now - self._save_time >= idle_seconds)  # Only a checkpoint deletes the inputs.
        )

    async def save_checkpoint(self) -> int:
        progress = msgspec.structs.replace(self.state.progress)
        sessions, open_tag_count = self.state.copy_sessions(), self.state.open_tag_count
        exclusions = self.state.exclusions.copy_members()
        with (
            contextlib.closing(self.done.flush_memtable()) as done_flush,
            contextlib.closing(self.registrants.flush_memtable()) as registrants_flush,
        ):
            done_manifest, registrants_manifest = await done_flush, await registrants_flush
        checkpoint = Checkpoint(progress, sessions, done_manifest, registrants_manifest, exclusions)
        await self._save_expiries()
        await self._write_file(CHECKPOINT_FILE_NAME, _iter_checkpoint_items(checkpoint), FORMAT_VERSION)
        self._record_checkpoint(checkpoint, open_tag_count)
        self.done.delete_retired_files(done_manifest)
        self.registrants.delete_retired_files(registrants_manifest)
        return progress.applied_index

    async def export_snapshot(self, directory: Path) -> int:
        """Verify every file first: damage that no read has found yet would spread to the receiver."""
        if self._saved_manifests[0] is None:
            await self.save_checkpoint()
        for name in (CHECKPOINT_FILE_NAME, EXPIRIES_FILE_NAME):
            if name == CHECKPOINT_FILE_NAME or path_exists(self._directory / name):
                await run_blocking(link_or_copy_file, self._directory / name, directory / name)
        for index, manifest in zip((self.done, self.registrants), self._saved_manifests, strict=True):
            if manifest is not None:
                await run_blocking(index.link_files, manifest, directory)
                await index.verify_files(manifest)
        await _verify_checkpoint(directory)
        return self._saved_index

    async def scrub_checkpoint(self, interval_seconds: float) -> None:
        """Run until cancelled. An idle shard never rewrites or reads its checkpoint otherwise."""
        while True:
            await asyncio.sleep(interval_seconds)
            await _verify_checkpoint(self._directory)

    async def compute_state_digest(self) -> tuple[int, bytes]:
        progress = msgspec.structs.replace(self.state.progress)
        sessions, exclusions = self.state.copy_sessions(), self.state.exclusions.copy_members()
        with (
            contextlib.closing(self.done.compute_digest()) as done_digest,
            contextlib.closing(self.registrants.compute_digest()) as registrants_digest,
        ):
            digest = xxhash.xxh3_128(
                msgspec.msgpack.encode((progress, await done_digest, await registrants_digest))
            )
        for item in (*sessions.items(), *exclusions):  # In ledger order on every replica.
            digest.update(msgspec.msgpack.encode(item))
            await asyncio.sleep(0)
        await _verify_checkpoint(self._directory)
        return progress.applied_index, digest.digest()

    async def count_done_tags(self, request: CountDoneTags) -> DoneCounts:
        ledger_position = self.state.progress.ledger_position
        entries = self.done.iter_entries()
        counts = np.zeros(request.max_count + 2, np.uint32)  # The two ends count tags outside the page.
        while await asyncio.to_thread(_count_next_chunk, entries, request.first_update_number, counts):
            pass
        return DoneCounts(ledger_position, np.trim_zeros(counts[1:-1], "b").tobytes(), bool(counts[-1]))

    async def close(self) -> None:
        if self._write is not None:
            await asyncio.wait([self._write])  # Its thread outlives a cancelled save.
        await self.done.close()
        await self.registrants.close()

    async def _save_expiries(self) -> None:
        log = self.expiry_log
        if (positions := (log.start_position, log.stop_position)) != self._saved_expiry_positions:
            expiries = log.expiries.copy()
            header = _CONTAINER_HEADER.pack(_ARRAY_TYPE, len(expiries))
            items = itertools.chain([header], map(msgspec.msgpack.encode, expiries))
            await self._write_file(EXPIRIES_FILE_NAME, items, EXPIRIES_FORMAT_VERSION)
            self._saved_expiry_positions = positions

    async def _write_file(self, name: str, items: Iterator[bytes], format_version: int) -> None:
        """`items` encodes the value piece by piece. One call would hold the GIL for tens of milliseconds."""
        self._write = asyncio.get_running_loop().run_in_executor(
            None, write_checked_parts, self._disk, self._directory / name, _join_items(items), format_version
        )
        await asyncio.shield(self._write)

    def _record_checkpoint(self, checkpoint: Checkpoint, open_tag_count: int) -> None:
        self._saved_index = checkpoint.progress.applied_index
        self._saved_manifests = (checkpoint.done, checkpoint.registrants)
        self._saved_claim_bytes = TAG_BYTES * open_tag_count + sum(len(m.tags) for m in checkpoint.exclusions)
        self._save_time = self._change_time = asyncio.get_running_loop().time()


def _iter_checkpoint_items(checkpoint: Checkpoint) -> Iterator[bytes]:
    """Yield the MessagePack encoding of `checkpoint` claim by claim, and remove its sessions meanwhile."""
    encode = msgspec.msgpack.Encoder().encode
    fields = {f.encode_name: getattr(checkpoint, f.name) for f in msgspec.structs.fields(checkpoint)}
    sessions = fields.pop("sessions")
    if not checkpoint.exclusions:
        del fields["exclusions"]
    # A container that is the last item of its parent can be encoded as its header, and continued later.
    yield encode(fields | {"sessions": msgspec.Raw(_CONTAINER_HEADER.pack(_MAP_TYPE, len(sessions)))})
    for session_id in list(sessions):
        *counts, claims = msgspec.structs.astuple(sessions.pop(session_id))
        claims_header = msgspec.Raw(_CONTAINER_HEADER.pack(_ARRAY_TYPE, len(claims)))
        yield encode(session_id) + encode([*counts, claims_header])
        yield from map(encode, claims)


def _join_items(items: Iterator[bytes]) -> Iterator[bytes]:
    part: list[bytes] = []
    byte_count = 0
    for item in items:
        part.append(item)
        byte_count += len(item)
        if byte_count >= _PART_BYTES or len(part) >= _MAX_PART_ITEM_COUNT:
            yield b"".join(part)
            part, byte_count = [], 0
    yield b"".join(part)


def derive_index_seed(receipt_key: bytes, shard: int) -> int:
    """It is unknown to members and equal on all replicas, whose fingerprints therefore agree."""
    return int.from_bytes(hashlib.blake2b(b"index seed %d" % shard, key=receipt_key, digest_size=8).digest())


def read_index_seed(directory: Path) -> int | None:
    """Return None if the shard has saved no index yet."""
    manifest = read_checked_file(directory / CHECKPOINT_FILE_NAME, Checkpoint, FORMAT_VERSION).done
    return None if manifest is None else manifest.seed


def _load_checkpoint(directory: Path, disk: Disk) -> Checkpoint:
    """A new shard saves an empty checkpoint first, so runs without one are never deleted as leftovers."""
    path = directory / CHECKPOINT_FILE_NAME
    if not path_exists(path):
        if any(match_paths(directory, "*.run")):
            raise CorruptionError(f"{directory} has runs but no {CHECKPOINT_FILE_NAME} file")
        directory.mkdir(parents=True, exist_ok=True)
        write_checked_file(disk, path, Checkpoint(Progress(), {}, None, None), FORMAT_VERSION)
    return read_checked_file(path, Checkpoint, FORMAT_VERSION)


async def _verify_checkpoint(directory: Path) -> None:
    """Read the files that a start reads besides the runs. Raises CorruptionError."""
    await asyncio.to_thread(verify_checked_file, directory / CHECKPOINT_FILE_NAME)
    await asyncio.to_thread(_load_expiries, directory)


def _load_expiries(directory: Path) -> list[Expiry]:
    try:
        return read_checked_file(directory / EXPIRIES_FILE_NAME, list[Expiry], EXPIRIES_FORMAT_VERSION)
    except FileNotFoundError:
        return []


def _count_next_chunk(
    entries: Iterator[tuple[TagArray, WordArray]],
    first_update_number: int,
    counts: np.typing.NDArray[np.uint32],
) -> bool:
    if (chunk := next(entries, None)) is None:
        return False
    rows = np.clip(chunk[1].view(np.int64) - (first_update_number - 1), 0, len(counts) - 1)
    np.add.at(counts, rows, np.uint32(1))
    return True
