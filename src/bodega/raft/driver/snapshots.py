"""Streams a state machine's exported files. The receiver pulls, so it owns retries and throttling."""

import asyncio
import contextlib
import errno
import os
import secrets
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path, PurePosixPath

import xxhash
from msgspec.structs import replace

from bodega.protocol.errors import CorruptionError, InvariantError
from bodega.raft.driver.context import ReplicaContext
from bodega.raft.errors import SnapshotSpaceError
from bodega.raft.messages import (
    ChunkRequest,
    ChunkResponse,
    LogBase,
    SnapshotClose,
    SnapshotManifest,
    SnapshotMessage,
    SnapshotRequest,
)
from bodega.raft.storage import count_directory_bytes, delete_directory
from bodega.runtime.paths import is_directory, is_regular_file, list_descendants
from bodega.runtime.tasks import run_blocking

_SNAPSHOT_WINDOW_CHUNKS = 8  # Divided among a process's transfers from one peer.
_SNAPSHOT_SYNC_BYTES = 32 * 2**20
# Retries without a chunk from the peer: until another source is preferred, and until the transfer ends.
_STALL_RETRY_COUNT = 4
_SNAPSHOT_RETRY_COUNT = 30
# A sender deletes its export if the receiver asks for nothing for this long.
_SNAPSHOT_EXPORT_TIMEOUT_SECONDS = 30.0


class SnapshotSender:
    """Serves one transfer from an exported directory, which it deletes at the end."""

    def __init__(self, context: ReplicaContext, peer: str, transfer_id: int) -> None:
        self.transfer_id = transfer_id
        self._directory = context.directory.exports_path / f"{transfer_id:016x}"
        self._settings = context.settings
        self._send = partial(context.send_message, peer)
        self._export_id = secrets.randbits(62)
        self._manifest = SnapshotManifest(transfer_id, None, [], self._export_id)
        self._requests: asyncio.Queue[SnapshotMessage] = asyncio.Queue(4 * _SNAPSHOT_WINDOW_CHUNKS)

    def handle_message(self, message: SnapshotMessage) -> None:
        if isinstance(message, SnapshotRequest):
            self._send(self._manifest)
        elif isinstance(message, ChunkRequest) and message.export_id != self._export_id:
            self._send(SnapshotClose(self.transfer_id))
        elif not self._requests.full():
            self._requests.put_nowait(message)

    def abandon_transfer(self) -> None:
        self.handle_message(SnapshotClose(self.transfer_id))

    async def run(
        self, export_snapshot: Callable[[Path], Awaitable[LogBase]], has_all_voters: Callable[[], bool]
    ) -> None:
        try:
            self._directory.mkdir(parents=True)
            base = await export_snapshot(self._directory)
            file_sizes = await run_blocking(self._list_files)
            self._manifest = SnapshotManifest(
                self.transfer_id, base, file_sizes, self._export_id, has_all_voters()
            )
            self._send(self._manifest)
            while isinstance(request := await self._wait_for_request(), ChunkRequest):
                self._send(await run_blocking(self._read_chunk, request))
        finally:
            await run_blocking(delete_directory, self._directory)

    async def _wait_for_request(self) -> SnapshotMessage | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SNAPSHOT_EXPORT_TIMEOUT_SECONDS):
                return await self._requests.get()
        return None

    def _list_files(self) -> list[tuple[str, int]]:
        paths = sorted(path for path in list_descendants(self._directory) if is_regular_file(path))
        return [(path.relative_to(self._directory).as_posix(), path.stat().st_size) for path in paths]

    def _read_chunk(self, request: ChunkRequest) -> ChunkResponse:
        with (self._directory / self._manifest.file_sizes[request.file_index][0]).open(
            "rb", buffering=0
        ) as file:
            data = os.pread(file.fileno(), request.byte_count, request.offset)
        if len(data) != request.byte_count:
            raise CorruptionError(f"exported file {file.name} shrank at offset={request.offset}")
        checksum = xxhash.xxh3_64_intdigest(data)
        return ChunkResponse(self.transfer_id, request.file_index, request.offset, checksum, data)


class SnapshotReceiver:
    """Copies one snapshot into `directory`, durably. Raises TimeoutError if the sender goes silent.

    A late chunk may be queued on a slow link, so the receiver first sends a *probe*: a request for none of
    its bytes. The sender answers in order, so only a probe that is answered before the chunk shows a loss.
    """

    def __init__(self, context: ReplicaContext, peer: str) -> None:
        self.peer = peer
        self.transfer_id = context.random.getrandbits(62)
        self._directory = context.directory.incoming_path
        self._state_path = context.directory.state_path
        self._disk = context.disk
        self._settings = context.settings
        self._send = partial(context.send_message, peer)
        self._loop = asyncio.get_running_loop()
        self._manifest: SnapshotManifest | None = None
        # Requested chunks by (file_index, offset); None until the chunk arrives.
        self._chunks: dict[tuple[int, int], bytes | None] = {}
        self._has_response = asyncio.Event()
        self._retry_count = 0
        self._probed_requests: dict[tuple[int, int], ChunkRequest] = {}
        self._link = context.snapshot_links[peer]
        self._is_abandoned = False

    @property
    def is_stalled(self) -> bool:
        return self._retry_count > _STALL_RETRY_COUNT

    def abandon_transfer(self) -> None:
        self._is_abandoned = True

    def handle_message(self, message: SnapshotMessage) -> None:
        if isinstance(message, SnapshotManifest):
            if message.base is not None:
                self._manifest = message
        elif isinstance(message, ChunkResponse):
            key = (message.file_index, message.offset)
            if key not in self._chunks or xxhash.xxh3_64_intdigest(message.data) != message.checksum:
                return
            request = self._probed_requests.pop(key, None)
            if message.data:
                self._chunks[key] = message.data
                self._link.chunk_count += 1
            elif request is not None:
                self._send(request)
        elif isinstance(message, SnapshotClose):
            self.abandon_transfer()
        self._retry_count = 0
        self._has_response.set()

    async def run(self) -> LogBase:
        self._link.transfer_count += 1
        try:
            await run_blocking(delete_directory, self._directory)
            self._send(SnapshotRequest(self.transfer_id))
            while self._manifest is None or self._manifest.base is None:
                if not await self._wait_for_response():
                    self._send(SnapshotRequest(self.transfer_id))
            base, file_sizes = self._manifest.base, self._manifest.file_sizes
            export_id, has_all_voters = self._manifest.export_id, self._manifest.has_all_voters
            paths = await run_blocking(self._create_files, [name for name, _ in file_sizes])
            sizes = [size for _, size in file_sizes]
            await run_blocking(self._check_free_space, sum(sizes), has_all_voters)
            await self._copy_chunks(paths, sizes, export_id)
            return base
        finally:
            self._link.transfer_count -= 1
            self._send(SnapshotClose(self.transfer_id))

    async def _wait_for_response(self) -> bool:
        if self._is_abandoned:
            raise TimeoutError("the sender has no such export, or another source has replaced it")
        self._has_response.clear()
        chunk_count = self._link.chunk_count
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._settings.snapshot_retry_seconds):
                return await self._has_response.wait()
        self._retry_count = self._retry_count + 1 if self._link.chunk_count == chunk_count else 0
        if self._retry_count > _SNAPSHOT_RETRY_COUNT:
            raise TimeoutError(f"no response after {_SNAPSHOT_RETRY_COUNT} retries")
        return False

    async def _copy_chunks(self, paths: list[Path], sizes: list[int], export_id: int) -> None:
        settings, chunk_bytes = self._settings, self._settings.snapshot_chunk_bytes
        requests = (
            ChunkRequest(self.transfer_id, file_index, offset, min(chunk_bytes, size - offset), export_id)
            for file_index, size in enumerate(sizes)
            for offset in range(0, size, chunk_bytes)
        )
        window: deque[ChunkRequest] = deque()
        send_time = self._loop.time()
        while True:
            window_size = _SNAPSHOT_WINDOW_CHUNKS / self._link.transfer_count
            while len(window) < window_size and (request := next(requests, None)):
                if (delay_seconds := send_time - self._loop.time()) > 0:
                    await asyncio.sleep(delay_seconds)
                interval_seconds = request.byte_count / settings.snapshot_bytes_per_second
                burst_seconds = interval_seconds * _SNAPSHOT_WINDOW_CHUNKS
                send_time = max(send_time, self._loop.time() - burst_seconds) + interval_seconds
                window.append(request)
                self._chunks[request.file_index, request.offset] = None
                self._send(request)
            if not window:
                return
            head = window[0]
            while (data := self._chunks[head.file_index, head.offset]) is None:
                if not await self._wait_for_response():
                    for request in window:
                        if self._chunks[key := (request.file_index, request.offset)] is None:
                            self._probed_requests[key] = request
                            self._send(replace(request, byte_count=0))
            if len(data) != head.byte_count:
                raise InvariantError(f"exported file {paths[head.file_index].name} shrank at {head.offset=}")
            await run_blocking(
                self._write_chunk, paths[head.file_index], sizes[head.file_index], head.offset, data
            )
            del self._chunks[head.file_index, head.offset]
            window.popleft()

    def _check_free_space(self, byte_count: int, has_all_voters: bool) -> None:
        """Wait for space unless a repair frees enough and can finish, which needs every voter's answer."""
        free_bytes = self._disk.get_free_bytes(self._directory)
        if 0 < free_bytes < byte_count:  # A repair begins with a write.
            own_bytes = count_directory_bytes(self._state_path)
            if byte_count <= free_bytes + own_bytes:
                message = (
                    f"a snapshot of {byte_count} bytes does not fit beside {self._state_path}; {free_bytes=}"
                )
                raise SnapshotSpaceError(message) if has_all_voters else OSError(errno.ENOSPC, message)

    def _create_files(self, names: list[str]) -> list[Path]:
        self._directory.mkdir()
        for name in names:
            if PurePosixPath(name).is_absolute() or ".." in PurePosixPath(name).parts:
                raise InvariantError(f"snapshot file {name=} is outside the snapshot directory")
            (self._directory / name).parent.mkdir(parents=True, exist_ok=True)
            (self._directory / name).touch(0o600)
        for directory in filter(is_directory, [self._directory, *list_descendants(self._directory)]):
            self._disk.sync_directory(directory)
        self._disk.sync_directory(self._directory.parent)
        return [self._directory / name for name in names]

    def _write_chunk(self, path: Path, file_size: int, offset: int, data: bytes) -> None:
        """Sync at intervals too: one large writeback would stall the logs on the same disk."""
        end, sync_bytes = offset + len(data), _SNAPSHOT_SYNC_BYTES
        with path.open("r+b", buffering=0) as file:
            self._disk.write_at(file.fileno(), data, offset)
            if end == file_size or end // sync_bytes > offset // sync_bytes:
                self._disk.sync_file(file.fileno())
