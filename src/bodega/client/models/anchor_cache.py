"""Downloads model versions as differences from the anchor that this member holds.

Each slice of the anchor advances by itself, so an interrupted download resumes at any later version. A slice
is compared with the digest in the version at each download, so no download mixes anchors.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
from collections.abc import AsyncGenerator, Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from bodega.client.models.anchor_file import AnchorFile
from bodega.client.models.anchor_slices import AnchorSlice, EncodedVersion, VersionSlice
from bodega.client.models.buffer_pool import BufferPool
from bodega.client.models.disk_space import has_room_for_download
from bodega.client.models.spool import Spool, StoredReader
from bodega.codec.differences import Difference, apply_step
from bodega.protocol.blobs import BlobKind
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.model.anchors import Anchor, StoredSlice
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.runtime.tasks import cancel_futures, run_blocking, wait_uninterrupted
from bodega.transport.blobs import ByteRange, copy_verified_blob, download_with_cache_fallback
from bodega.transport.router import Router
from bodega.transport.version_reader import VersionReader

logger = logging.getLogger(__name__)

_CONCURRENT_SLICE_COUNT = 3  # One arrives while worker threads decode the others.
_MIN_DIRECT_BYTES = 64 * 2**20  # A smaller anchor fits every store's cache, and is not worth connections.
_MIN_PARALLEL_WINDOW = 4  # In chunks. With a smaller window, one stream fills the member's link.
_MIN_POLL_SECONDS = 2.0
_MAX_POLL_SECONDS = 300.0
_POLL_GROWTH_FACTOR = 1.5


class SlicePlan(NamedTuple):
    slice_index: int
    file_offset: int
    whole: ByteRange  # The slice of the target anchor. No store has that of a logged one.
    sources: list[ByteRange]  # The last stored slice, and the steps from it to `whole`.
    steps: list[ByteRange] | None  # From the cached slice to it. None if no chain connects them.
    cached: AnchorSlice | None = None  # None if the cached slice is in a file that was not verified yet.
    sibling_path: Path | None = None  # Of that file. None for this client's own.
    must_check: bool = False  # Read the cached slice even if nothing is written, to find any damage.

    def list_ranges(self) -> list[ByteRange]:
        return self.sources if self.steps is None else self.steps


class _Spools(NamedTuple):
    """Of one download. Their contents have different lifetimes."""

    steps: Spool
    differences: Spool
    anchors: Spool  # For the slices that the anchor file cannot take or keep.


class AnchorCache:
    def __init__(self, router: Router, directory: Path | None) -> None:
        self.step_seconds = 0.0  # The duration of the last download by `follow_anchors`.
        self.weight_buffers = BufferPool(1)  # For the arrays that are decoded from the versions.
        self._slice_buffers = BufferPool(_CONCURRENT_SLICE_COUNT)
        self._router = router
        self._directory = directory
        self._file = AnchorFile(directory)
        self._slices: dict[int, AnchorSlice] = {}  # By offset in the file.
        self._lock = asyncio.Lock()
        self._poll_seconds = _MIN_POLL_SECONDS

    async def download_version(
        self, version: ModelVersion, anchor: Anchor, is_in_memory: bool = False
    ) -> EncodedVersion:
        """Raise NotFoundError if the stores have deleted a blob, and OSError if the disk is full.

        With `is_in_memory`, only the anchor file is written, and its errors are ignored.
        """
        ranges = [_create_range(part, version.version, BlobKind.DIFFERENCE) for part in version.differences]
        return EncodedVersion((await self._download_slices(anchor, ranges, is_in_memory))[1])

    async def follow_anchors(self) -> None:
        """Download each new anchor's step during a task, until that has cost as much as a whole anchor.

        Each poll also writes the pending steps that the task's version has into the anchor file.
        The interval between polls converges to between a third and a half of a round.
        """
        loop, byte_count = asyncio.get_running_loop(), 0
        while not self._file.has_write_failed:
            await asyncio.sleep(self._poll_seconds)
            with contextlib.suppress(BodegaError, OSError):  # The next task's download reports a final error.
                version = await self._router.call_leader(GetModelVersion())
                if version is None or version.anchor is None:
                    return
                if not has_room_for_download(version, self._directory):
                    continue
                start_time = loop.time()
                new_byte_count, _ = await self._download_slices(version.anchor, [], is_in_memory=False)
                if new_byte_count:
                    self.step_seconds = loop.time() - start_time
                seconds = self._poll_seconds * (0.5 if new_byte_count else _POLL_GROWTH_FACTOR)
                self._poll_seconds = min(max(seconds, _MIN_POLL_SECONDS), _MAX_POLL_SECONDS)
                byte_count += new_byte_count
                if byte_count >= sum(part.byte_count for part in version.anchor.slices):
                    return

    async def compact_slices(self) -> None:
        """Write the pending steps that every version in use has. A download would otherwise wait for that.

        A slice that fails stays as it is, and the next download replaces it.
        """

        async def compact_queued_slices() -> None:
            buffer = self._slice_buffers.acquire_buffer(max_byte_count)
            for offset, part in queued_slices:
                if part.has_unused_position and not self._file.has_write_failed:
                    store_bytes = functools.partial(self._store_slice, offset, Spool(None, is_in_memory=True))
                    await run_blocking(part.compact_slice, buffer[: part.byte_count], store_bytes)

        async with self._lock, asyncio.TaskGroup() as group:
            queued_slices = iter(list(self._slices.items()))
            max_byte_count = max((part.byte_count for part in self._slices.values()), default=0)
            for _ in range(_CONCURRENT_SLICE_COUNT):
                group.create_task(compact_queued_slices())

    async def _download_slices(
        self, anchor: Anchor, differences: list[ByteRange], is_in_memory: bool
    ) -> tuple[int, list[VersionSlice]]:
        """Advance each slice to `anchor`. Return the bytes downloaded, and a slice for each difference."""
        return await download_with_cache_fallback(
            self._router, lambda: self._download_slices_once(anchor, differences, is_in_memory)
        )

    async def _download_slices_once(
        self, anchor: Anchor, differences: list[ByteRange], is_in_memory: bool
    ) -> tuple[int, list[VersionSlice]]:
        spools = _Spools(*(Spool(self._directory, is_in_memory) for _ in _Spools._fields))
        version_slices: dict[int, VersionSlice] = {}
        locations = itertools.chain([part.location for part in differences], *anchor.list_location_groups())
        reader = VersionReader(self._router, locations, can_restart=True)
        max_byte_count = max(part.byte_count for part in anchor.slices)
        buffers = [self._slice_buffers.acquire_buffer(max_byte_count) for _ in range(_CONCURRENT_SLICE_COUNT)]

        def is_direct(plan: SlicePlan) -> bool:
            """Such a slice has its own stream of reads, since the next one is probably on another server."""
            return plan.sources[0].location.key in reader.direct_keys and plan.steps is None

        async def finish_slice(
            plan: SlicePlan, data: memoryview, steps: list[memoryview], difference: memoryview | None
        ) -> None:
            def keep_slice(is_downloaded: bool) -> bool:
                """Return False if the cached slice does not lead to the target anchor."""
                if is_downloaded:
                    for step in steps:
                        apply_step(data, step)
                    self._replace_slice(plan, data, spools)
                elif not self._advance_slice(plan, steps, data, spools):
                    return False
                if difference:
                    version_slices[plan.slice_index] = VersionSlice(
                        self._slices[plan.file_offset],
                        Difference(difference, spools.differences.add_bytes(difference)),
                    )
                return True

            if not is_direct(plan):
                if await run_blocking(keep_slice, plan.steps is None):
                    return
                logger.warning("slice %d of the cached anchor does not match its digest", plan.slice_index)
            async with contextlib.aclosing(reader.iter_stream(plan.sources[0])) as whole_chunks:
                await _take_blob(whole_chunks, plan.sources[0], data)
            async with contextlib.aclosing(reader.iter_chunks(plan.sources[1:])) as step_chunks:
                steps = [await _take_blob(step_chunks, step) for step in plan.sources[1:]]
            await run_blocking(keep_slice, True)

        async with reader, self._lock:
            plans = await run_blocking(self._plan_slices, anchor, buffers[0], reader.record_progress)
            # The caller decodes a version in memory at once, and does not repeat its download.
            must_check = is_in_memory or any(part.is_damaged for part in self._slices.values())
            plans = [
                plan._replace(must_check=must_check)
                for plan in plans
                if differences or plan.list_ranges() or (plan.cached and plan.cached.has_unused_position)
            ]
            wholes = [plan.sources[0] for plan in plans if plan.steps is None]
            if sum(whole.stop for whole in wholes) >= _MIN_DIRECT_BYTES:
                reader.direct_keys = {whole.location.key for whole in wholes}
            direct_ranges = [source for plan in plans if is_direct(plan) for source in plan.sources]
            ranges = [
                byte_range
                for index, plan in enumerate(plans)
                for byte_range in (
                    *([] if is_direct(plan) else plan.list_ranges()),
                    *differences[index : index + 1],
                )
            ]
            reader.set_held_blobs(byte_range.location for byte_range in (*direct_ranges, *ranges))
            tasks: dict[asyncio.Task[None], memoryview] = {}  # With the buffer of each.
            try:
                async with contextlib.aclosing(reader.iter_chunks(ranges)) as chunks:
                    for index, plan in enumerate(plans):
                        is_serial = is_direct(plan) and reader.window.chunk_count < _MIN_PARALLEL_WINDOW
                        while tasks and (is_serial or not buffers):
                            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                            for task in [task for task in tasks if task.done()]:
                                buffers.append(tasks.pop(task))
                                task.result()
                        data, steps = (buffer := buffers.pop())[: plan.whole.stop], []
                        if plan.steps is not None:
                            steps = await self._take_steps(chunks, plan)
                        elif not is_direct(plan):
                            await _take_blob(chunks, plan.sources[0], data)
                            steps = [await _take_blob(chunks, step) for step in plan.sources[1:]]
                        difference = await _take_blob(chunks, differences[index]) if differences else None
                        tasks[asyncio.create_task(finish_slice(plan, data, steps, difference))] = buffer
                await asyncio.gather(*tasks)
                byte_count = sum(byte_range.stop for byte_range in (*direct_ranges, *ranges))
                return byte_count, [version_slices.pop(index) for index in range(len(differences))]
            finally:  # No thread may still write when the lock is released.
                cancel_futures(tasks)
                try:
                    await wait_uninterrupted(asyncio.gather(*tasks, return_exceptions=True))
                finally:  # A traceback may retain the slices of an incomplete version.
                    version_slices.clear()

    def _plan_slices(
        self, anchor: Anchor, buffer: memoryview, record_progress: Callable[[], None]
    ) -> list[SlicePlan]:
        plans = []
        offsets = [0, *itertools.accumulate(part.byte_count for part in anchor.slices)]
        paths = [None, *self._file.list_sibling_paths()]
        for index, part in enumerate(anchor.slices):
            digests = [*(step.base_digests[index] for step in anchor.steps), part.digest]
            first_steps = {digest: position for position, digest in enumerate(digests)}
            cached, sibling_path = self._slices.get(offsets[index]), None
            digest = cached.digest if cached else b""
            for path in paths:
                data = buffer[: part.byte_count]
                if digest not in first_steps and self._file.read_slice(data, offsets[index], path):
                    cached, sibling_path, digest = None, path, hash_blob(data)
                    record_progress()
            steps = None
            if digest in first_steps:
                steps = [
                    _create_range(step.slices[index], step.version, BlobKind.STEP)
                    for step in anchor.steps[first_steps[digest] :]
                ]
            whole = _create_range(part, anchor.version, BlobKind.ANCHOR)
            sources = [ByteRange(location, 0, stop) for location, stop in anchor.list_slice_blobs(index)]
            plans.append(SlicePlan(index, offsets[index], whole, sources, steps, cached, sibling_path))
        return plans

    async def _take_steps(self, chunks: AsyncGenerator[BlobChunk, None], plan: SlicePlan) -> list[memoryview]:
        return [await _take_blob(chunks, step) for step in plan.list_ranges()]

    def _advance_slice(
        self, plan: SlicePlan, steps: list[memoryview], data: memoryview, spools: _Spools
    ) -> bool:
        """Apply or append `steps` to the cached slice, using `data`. Return False if it is not usable."""
        cached, step_type, digest = plan.cached, self._get_step_type(plan), plan.whole.location.digest
        # It is decided once, because a reader may be deleted at any time.
        is_kept = cached is not None and (not steps or cached.can_append_steps(len(steps)))
        if cached and is_kept and not self._file.has_write_failed:
            # A failed write may have torn the slice that a running task needs, so it then stays in memory.
            fallback = Spool(None, is_in_memory=True)
            store_bytes = functools.partial(self._store_slice, plan.file_offset, fallback)
            if (plan.must_check or cached.has_unused_position) and not cached.compact_slice(
                data, store_bytes
            ):
                return False
        else:
            if cached:
                is_read = cached.read_slice(data)
            else:
                is_read = self._file.read_slice(data, plan.file_offset, plan.sibling_path)
            for step in steps if is_read else ():
                step_type(step).advance_range(data, 0)
            if not is_read or hash_blob(data) != digest:
                return False
        if cached and is_kept:
            cached.append_steps([step_type(step, spools.steps.add_bytes(step)) for step in steps], digest)
        else:
            self._replace_slice(plan, data, spools, is_in_file=not (steps or plan.sibling_path))
        return True

    def _get_step_type(self, plan: SlicePlan) -> type[Difference]:
        return Difference

    def _replace_slice(
        self, plan: SlicePlan, data: memoryview, spools: _Spools, is_in_file: bool = False
    ) -> None:
        offset = plan.file_offset
        if (old_slice := self._slices.get(offset)) and old_slice.readers:
            old_slice.move_slice(spools.anchors.add_bytes)
        if is_in_file:
            read_stored = self._file.create_reader(offset)
        else:
            read_stored = self._store_slice(offset, spools.anchors, data)
        self._slices[offset] = AnchorSlice(data, plan.whole.location.digest, read_stored)

    def _store_slice(self, offset: int, fallback: Spool, data: memoryview) -> StoredReader:
        is_written = self._file.write_slice(data, offset)
        return self._file.create_reader(offset) if is_written else fallback.add_bytes(data)


def _create_range(part: StoredSlice, version: int, kind: BlobKind) -> ByteRange:
    return ByteRange(part.locate_blob(version, kind), 0, part.byte_count)


async def _take_blob(
    chunks: AsyncGenerator[BlobChunk, None], blob: ByteRange, buffer: memoryview | None = None
) -> memoryview:
    """Return the next blob of `chunks`, in `buffer` if there is one."""
    data = buffer or np.empty(blob.stop, np.uint8).data

    def write_chunk(offset: int, chunk: BlobChunk) -> None:
        data[offset : offset + len(chunk.data)] = chunk.data

    await copy_verified_blob(chunks, blob.location, write_chunk)
    return data
