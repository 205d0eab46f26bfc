"""Reads one slice of many updates in batches, with no Python code per update and rotated tensor."""

import asyncio
import collections
import contextlib
import weakref
from collections.abc import AsyncGenerator, Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from bodega.aggregation.folding import RotatedLayout, RotatedSlice, SliceUpdate
from bodega.codec.rotation import BlockRange
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.blob_sizes import compute_batch_size, estimate_update_bytes
from bodega.protocol.model.quantization import BLOCK_DTYPES, QuantizedRange, get_block_size
from bodega.protocol.model.rotated_blocks import PLANE_BYTES, compute_tensor_start, is_rotated
from bodega.protocol.model.slices import ModelLayout, TensorRange
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.store_messages import BlobKey
from bodega.protocol.tensors import Header, HeaderEntry, get_dtype, parse_header
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import ByteRange
from bodega.transport.tensors import TensorReader

_BATCH_BYTES = 8 * 2**20  # A batch ends with the update that reaches this.
_PREFETCHED_HEADER_COUNT = 16  # Per concurrent batch.
_WINDOW_CHUNKS_PER_BATCH = 2  # So four batches are read at once, but only one on a slow link.
_LOST_UPDATE = SliceUpdate({}, ())


class _StoredArray(NamedTuple):
    part: TensorRange
    dtype: np.dtype[Any]
    item_count: int
    byte_offset: int


class _SlicePlan(NamedTuple):
    """Where a slice is in each update with these `entries`. Offsets are in the concatenated `spans`."""

    entries: dict[str, HeaderEntry]
    spans: list[tuple[int, int]]  # Start and stop, from the end of the header.
    byte_count: int
    rotated_layout: RotatedLayout | None
    other_arrays: list[_StoredArray]


class _PlannedRead(NamedTuple):
    update: AcceptedUpdate
    header: Header
    plan: _SlicePlan


class UpdateReader:
    def __init__(
        self, reader: TensorReader, layout: ModelLayout, aggregation: Aggregation, is_node: bool = True
    ) -> None:
        """Only a node may fetch several small updates with one ReadBlobs."""
        self._is_mean = aggregation == Aggregation.MEAN
        self._reader = reader
        self._layout = layout
        is_batched = is_node and len(layout.slices) == 1
        self._small_batch_size = compute_batch_size(estimate_update_bytes(layout.schema)) if is_batched else 1
        self._plans: dict[tuple[int, int], _SlicePlan] = {}  # The last one by slice index and sample divisor.
        self._header_locks = weakref.WeakValueDictionary[BlobKey, asyncio.Lock]()

    async def iter_batches(
        self, updates: Sequence[AcceptedUpdate], index: int, on_progress: Callable[[], None]
    ) -> AsyncGenerator[list[SliceUpdate], None]:
        """Yield slice `index` of each update, in order."""
        if (batch_size := self._small_batch_size) > 1:
            for start in range(0, len(updates), batch_size):
                on_progress()
                yield await self._read_small_updates(updates[start : start + batch_size])
            return
        # A batch ends with its slowest read, which may be from another zone. So later batches overlap it.
        tasks: collections.deque[asyncio.Task[list[SliceUpdate]]] = collections.deque()
        try:
            async with contextlib.aclosing(
                self._plan_batches(updates, index, on_progress)
            ) as planned_batches:
                async for reads in planned_batches:
                    tasks.append(asyncio.create_task(self._read_batch(reads, on_progress)))
                    while len(tasks) >= self._count_concurrent_batches():
                        yield await tasks.popleft()
            while tasks:
                yield await tasks.popleft()
        finally:
            cancel_futures(tasks)

    def _count_concurrent_batches(self) -> int:
        return max(1, self._reader.blob_reader.window.chunk_count // _WINDOW_CHUNKS_PER_BATCH)

    async def _plan_batches(
        self, updates: Sequence[AcceptedUpdate], index: int, on_progress: Callable[[], None]
    ) -> AsyncGenerator[list[_PlannedRead | None], None]:
        tasks: collections.deque[asyncio.Task[_PlannedRead | None]] = collections.deque()
        reads: list[_PlannedRead | None] = []
        byte_count = 0
        try:
            for position in range(len(updates)):
                on_progress()
                header_count = _PREFETCHED_HEADER_COUNT * self._count_concurrent_batches()
                for update in updates[position + len(tasks) : position + header_count]:
                    tasks.append(asyncio.create_task(self._plan_read(update, index)))
                reads.append(read := await tasks.popleft())
                byte_count += read.plan.byte_count if read else 0
                if byte_count >= _BATCH_BYTES or position == len(updates) - 1:
                    yield reads
                    reads, byte_count = [], 0
        finally:
            cancel_futures(tasks)

    async def _read_small_updates(self, updates: Sequence[AcceptedUpdate]) -> list[SliceUpdate]:
        contents = await self._reader.blob_reader.read_small_blobs([update.location for update in updates])
        batch = []
        for update in updates:
            if (data := contents.get(update.location.key)) and not update.is_lost:
                header = parse_header(data, len(data))
                plan = self._get_plan(header, 0)
                batch.append(_view_update(header, plan, np.frombuffer(data, np.uint8), header.data_start))
            else:
                batch += await self._read_batch([await self._plan_read(update, 0)], lambda: None)
        return batch

    async def _plan_read(self, update: AcceptedUpdate, index: int) -> _PlannedRead | None:
        if update.is_lost:
            return None
        # Concurrent slices need the same headers at the same time. Only the first reads one from a store.
        async with self._header_locks.setdefault(update.location.key, asyncio.Lock()):
            header = await self._reader.read_header(update.location)
        return _PlannedRead(update, header, self._get_plan(header, index))

    async def _read_batch(
        self, reads: Sequence[_PlannedRead | None], on_progress: Callable[[], None]
    ) -> list[SliceUpdate]:
        spans = [
            ByteRange(update.location, header.data_start + start, header.data_start + stop)
            for update, header, plan in filter(None, reads)
            for start, stop in plan.spans
        ]
        buffer, offset = np.empty(sum(span.stop - span.start for span in spans), np.uint8), 0
        async with contextlib.aclosing(self._reader.blob_reader.iter_chunks(spans)) as chunks:
            async for chunk in chunks:
                on_progress()
                buffer.data[offset : offset + len(chunk.data)] = chunk.data
                offset += len(chunk.data)
        batch, offset = [], 0
        for read in reads:
            batch.append(_view_update(read.header, read.plan, buffer, offset) if read else _LOST_UPDATE)
            offset += read.plan.byte_count if read else 0
        return batch

    def _get_plan(self, header: Header, index: int) -> _SlicePlan:
        divisor = header.sampling.divisor
        plan = self._plans.get((index, divisor))
        if plan is None or not (plan.entries is header.entries or plan.entries == header.entries):
            plan = self._plans[index, divisor] = _create_plan(header, self._layout, index, self._is_mean)
        return plan


def _create_plan(header: Header, layout: ModelLayout, index: int, is_mean: bool) -> _SlicePlan:
    entries, divisor = header.entries, header.sampling.divisor
    spans: list[tuple[int, int]] = []
    block_ranges, total_ranges, other_arrays = [], {}, []
    total_starts, element_count, byte_count = {}, 0, 0
    for name, start, stop in layout.slices[index]:
        total_starts[name] = element_count
        element_count += stop - start
    for part in sorted(layout.slices[index], key=lambda part: entries[part.name].data_offsets):
        name, start, stop = part
        entry, dtype = entries[name], get_dtype(entries[name].dtype)
        block_size = get_block_size(entry.dtype, divisor) if entry.dtype in BLOCK_DTYPES else 1
        item_count = -(-stop // block_size) - start // block_size
        if is_rotated(dtype) and is_mean and layout.schema[name].dtype != "F64":  # Other totals are F64.
            bit_count, tensor_start = dtype.itemsize // PLANE_BYTES, compute_tensor_start(name)
            block_ranges.append(
                BlockRange(
                    byte_count, bit_count, total_starts[name], stop - start, start, tensor_start, divisor
                )
            )
            total_ranges[name] = slice(total_starts[name], total_starts[name] + stop - start)
        else:
            other_arrays.append(_StoredArray(part, dtype, item_count, byte_count))
        span_start = entry.data_offsets[0] + start // block_size * dtype.itemsize
        span_stop = span_start + item_count * dtype.itemsize
        byte_count += span_stop - span_start
        spans.append((spans.pop()[0] if spans and spans[-1][1] == span_start else span_start, span_stop))
    rotated_layout = (
        RotatedLayout(np.array(block_ranges, np.int64), total_ranges, element_count) if block_ranges else None
    )
    return _SlicePlan(entries, spans, byte_count, rotated_layout, other_arrays)


def _view_update(header: Header, plan: _SlicePlan, buffer: NDArray[np.uint8], offset: int) -> SliceUpdate:
    tensors: dict[str, NDArray[Any] | QuantizedRange] = {}
    seed, sampling = header.rotation_seed, header.sampling
    for (name, start, stop), dtype, item_count, byte_offset in plan.other_arrays:
        array: NDArray[Any] = np.ndarray(item_count, dtype, buffer, offset + byte_offset)
        array = array if array.flags.aligned else array.copy()
        tensors[name] = QuantizedRange(array, start, stop - start, seed, sampling) if dtype.names else array
    rotated = plan.rotated_layout and RotatedSlice(plan.rotated_layout, buffer, offset, seed, sampling.offset)
    return SliceUpdate(tensors, header.buffer_names, rotated)
