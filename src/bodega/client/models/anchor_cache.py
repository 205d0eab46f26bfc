"""Downloads model versions as differences from the anchor that this member holds.

Each slice of the anchor advances by itself, so an interrupted download resumes at any later version. A slice
is compared with the digest in the version before each use, so no download mixes anchors.
"""

import asyncio
import collections
import contextlib
import itertools
import logging
from collections.abc import AsyncGenerator, Callable
from pathlib import Path
from typing import NamedTuple, TypeAlias

import numpy as np

from bodega.client.models.anchor_file import AnchorFile
from bodega.codec.differences import apply_step, decode_version
from bodega.protocol.anchors import Anchor, StoredSlice
from bodega.protocol.blobs import BlobKind
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.store_messages import BlobChunk
from bodega.runtime.tasks import cancel_futures, run_blocking, wait_uninterrupted
from bodega.transport.blobs import ByteRange, copy_verified_blob, download_with_cache_fallback
from bodega.transport.router import Router
from bodega.transport.version_reader import VersionReader

logger = logging.getLogger(__name__)

ByteWriter: TypeAlias = Callable[[memoryview, int], object]  # Gets bytes and their offset, in any thread.

_CONCURRENT_SLICE_COUNT = 3  # One arrives while worker threads decode the others.
_MIN_DIRECT_BYTES = 64 * 2**20  # A smaller anchor fits every store's cache, and is not worth connections.
_MIN_POLL_SECONDS = 2.0
_MAX_POLL_SECONDS = 300.0
_POLL_GROWTH_FACTOR = 1.5


class _CachedSlice(NamedTuple):
    digest: bytes
    sibling_path: Path | None = None  # None for this client's own file.


class SlicePlan(NamedTuple):
    slice_index: int
    file_offset: int
    whole: ByteRange  # The slice of the target anchor.
    steps: list[ByteRange] | None  # From the cached slice to it. None if no chain connects them.

    def list_ranges(self) -> list[ByteRange]:
        return [self.whole] if self.steps is None else self.steps


class AnchorCache:
    def __init__(self, router: Router, directory: Path | None) -> None:
        self.step_seconds = 0.0  # The duration of the last download by `follow_anchors`.
        self._router = router
        self._file = AnchorFile(directory)
        self._slices: dict[int, _CachedSlice] = {}  # By index. What the files held when last read or written.
        self._lock = asyncio.Lock()
        self._poll_seconds = _MIN_POLL_SECONDS

    async def copy_version(self, version: ModelVersion, anchor: Anchor, write_bytes: ByteWriter) -> None:
        """Write the safetensors file of `version`. Raise NotFoundError if the stores have deleted a blob."""
        offsets = [0, *itertools.accumulate(part.byte_count for part in version.slices)]

        def decode_slice(index: int, anchor_data: memoryview, difference: memoryview) -> None:
            offset = offsets[index]
            for piece in decode_version(anchor_data, difference):
                write_bytes(piece, offset)
                offset += len(piece)

        ranges = [_create_range(part, version.version, BlobKind.DIFFERENCE) for part in version.differences]
        await self._download_slices(anchor, ranges, decode_slice)

    async def follow_anchors(self) -> None:
        """Download each new anchor's step during a task, until that has cost as much as a whole anchor.

        The interval between polls converges to between a third and a half of a round.
        """
        loop, byte_count = asyncio.get_running_loop(), 0
        while not self._file.has_write_failed:
            await asyncio.sleep(self._poll_seconds)
            with contextlib.suppress(BodegaError):  # The next task's own download reports a final error.
                version = await self._router.call_leader(GetModelVersion())
                if version is None or version.anchor is None:
                    return
                start_time = loop.time()
                if new_byte_count := await self._download_slices(version.anchor, [], lambda *_: None):
                    self.step_seconds = loop.time() - start_time
                seconds = self._poll_seconds * (0.5 if new_byte_count else _POLL_GROWTH_FACTOR)
                self._poll_seconds = min(max(seconds, _MIN_POLL_SECONDS), _MAX_POLL_SECONDS)
                byte_count += new_byte_count
                if byte_count >= sum(part.byte_count for part in version.anchor.slices):
                    return

    async def _download_slices(
        self,
        anchor: Anchor,
        differences: list[ByteRange],
        decode_slice: Callable[[int, memoryview, memoryview], None],
    ) -> int:
        """Advance each slice to `anchor`, and decode its difference if any. Return the bytes downloaded."""
        return await download_with_cache_fallback(
            self._router, lambda: self._download_slices_once(anchor, differences, decode_slice)
        )

    async def _download_slices_once(
        self,
        anchor: Anchor,
        differences: list[ByteRange],
        decode_slice: Callable[[int, memoryview, memoryview], None],
    ) -> int:
        locations = itertools.chain([part.location for part in differences], *anchor.list_location_groups())
        reader = VersionReader(self._router, locations, can_restart=True)
        max_byte_count = max(part.byte_count for part in anchor.slices)
        buffers = [_allocate_buffer(max_byte_count) for _ in range(_CONCURRENT_SLICE_COUNT)]

        async def finish_slice(
            plan: SlicePlan, data: memoryview, steps: list[memoryview], difference: memoryview | None
        ) -> None:
            def decode_from_anchor(is_downloaded: bool) -> bool:
                """Return False if the cached slice does not lead to the target anchor."""
                if is_downloaded:
                    self._save_slice(plan, data)
                elif not self._advance_slice(plan, steps, data):
                    return False
                if difference:
                    decode_slice(plan.slice_index, data, difference)
                return True

            if not await run_blocking(decode_from_anchor, plan.steps is None):
                logger.warning("slice %d of the cached anchor does not match its digest", plan.slice_index)
                async with contextlib.aclosing(reader.iter_chunks([plan.whole])) as whole_chunks:
                    await _take_blob(whole_chunks, plan.whole, data)
                await run_blocking(decode_from_anchor, True)

        async with reader, self._lock:
            plans = await run_blocking(self._plan_slices, anchor, buffers[0], reader.record_progress)
            plans = [plan for plan in plans if differences or plan.list_ranges()]
            ranges = [
                byte_range
                for index, plan in enumerate(plans)
                for byte_range in (*plan.list_ranges(), *differences[index : index + 1])
            ]
            reader.set_held_blobs(byte_range.location for byte_range in ranges)
            wholes = [plan.whole for plan in plans if plan.steps is None]
            if sum(whole.stop for whole in wholes) >= _MIN_DIRECT_BYTES:
                reader.direct_keys = {whole.location.key for whole in wholes}
            tasks: collections.deque[asyncio.Task[None]] = collections.deque()
            try:
                async with contextlib.aclosing(reader.iter_chunks(ranges)) as chunks:
                    for index, plan in enumerate(plans):
                        if len(tasks) == len(buffers):
                            await tasks.popleft()
                        data, steps = buffers[index % len(buffers)][: plan.whole.stop], []
                        if plan.steps is None:
                            await _take_blob(chunks, plan.whole, data)
                        else:
                            steps = await self._take_steps(chunks, plan)
                        difference = await _take_blob(chunks, differences[index]) if differences else None
                        tasks.append(asyncio.create_task(finish_slice(plan, data, steps, difference)))
                await asyncio.gather(*tasks)
            finally:  # No thread may still write when the caller closes its file.
                cancel_futures(tasks)
                await wait_uninterrupted(asyncio.gather(*tasks, return_exceptions=True))
            return sum(byte_range.stop for byte_range in ranges)

    def _plan_slices(
        self, anchor: Anchor, buffer: memoryview, record_progress: Callable[[], None]
    ) -> list[SlicePlan]:
        plans = []
        offsets = [0, *itertools.accumulate(part.byte_count for part in anchor.slices)]
        paths = [None, *self._file.list_sibling_paths()]
        for index, part in enumerate(anchor.slices):
            digests = [*(step.base_digests[index] for step in anchor.steps), part.digest]
            first_steps = {digest: position for position, digest in enumerate(digests)}
            cached = self._slices.pop(index, _CachedSlice(b""))
            for path in paths:
                data = buffer[: part.byte_count]
                if cached.digest not in first_steps and self._file.read_slice(data, offsets[index], path):
                    cached = _CachedSlice(hash_blob(data), path)
                    record_progress()
            steps = None
            if cached.digest in first_steps:
                self._slices[index] = cached
                steps = [
                    _create_range(step.slices[index], step.version, BlobKind.STEP)
                    for step in anchor.steps[first_steps[cached.digest] :]
                ]
            whole = _create_range(part, anchor.version, BlobKind.ANCHOR)
            plans.append(SlicePlan(index, offsets[index], whole, steps))
        return plans

    async def _take_steps(self, chunks: AsyncGenerator[BlobChunk, None], plan: SlicePlan) -> list[memoryview]:
        return [await _take_blob(chunks, step) for step in plan.list_ranges()]

    def _advance_slice(self, plan: SlicePlan, steps: list[memoryview], data: memoryview) -> bool:
        """Apply `steps` to the cached slice in `data`. Return whether the result has the expected digest."""
        cached = self._slices.pop(plan.slice_index)
        if not self._file.read_slice(data, plan.file_offset, cached.sibling_path):
            return False
        for step in steps:
            apply_step(data, step)
        if hash_blob(data) != plan.whole.location.digest:
            return False
        if steps or cached.sibling_path:
            self._save_slice(plan, data)
        else:
            self._slices[plan.slice_index] = cached
        return True

    def _save_slice(self, plan: SlicePlan, data: memoryview) -> None:
        if self._file.write_slice(data, plan.file_offset):
            self._slices[plan.slice_index] = _CachedSlice(plan.whole.location.digest)


def _create_range(part: StoredSlice, version: int, kind: BlobKind) -> ByteRange:
    return ByteRange(part.locate_blob(version, kind), 0, part.byte_count)


def _allocate_buffer(byte_count: int) -> memoryview:
    return np.empty(byte_count, np.uint8).data


async def _take_blob(
    chunks: AsyncGenerator[BlobChunk, None], blob: ByteRange, buffer: memoryview | None = None
) -> memoryview:
    """Return the next blob of `chunks`, in `buffer` if there is one."""
    data = buffer or _allocate_buffer(blob.stop)

    def write_chunk(offset: int, chunk: BlobChunk) -> None:
        data[offset : offset + len(chunk.data)] = chunk.data

    await copy_verified_blob(chunks, blob.location, write_chunk)
    return data
