"""Computes slices of model versions, with memory in proportion to a slice."""

import asyncio
import collections
import functools
import mmap
from collections.abc import Callable, Sequence
from typing import NamedTuple

from bodega.aggregation.anchor_writer import AnchorWriter
from bodega.aggregation.folding import SliceUpdate, UpdateAccumulator, list_weights
from bodega.aggregation.progress_reporter import ProgressReporter
from bodega.protocol.aggregator_messages import FoldedSlice, FoldSlice
from bodega.protocol.blob_sizes import compute_batch_size, estimate_update_bytes
from bodega.protocol.blobs import BlobKind, UploadedBlob, format_model_blob_name
from bodega.protocol.buffers import BlobData
from bodega.protocol.encodings import find_rounded_names, get_upload_encoding
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.manifest import Aggregation
from bodega.protocol.quantization import Deltas, QuantizedRange
from bodega.protocol.run_parameters import check_aggregation
from bodega.protocol.slices import ModelLayout
from bodega.protocol.tensors import (
    TensorBuffer,
    Tensors,
    parse_header,
    view_file,
    view_tensors,
)
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import compute_digest
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext
from bodega.transport.tensors import TensorReader
from bodega.transport.uploads import upload_blob

# Some slices are folded while others wait for the stores. At least two are in progress.
_MAX_CONCURRENT_SLICES = 4
_MAX_CONCURRENT_BYTES = 64 * 2**20
_PREFETCHED_BYTES = 16 * 2**20  # Of updates, per slice, but at least two batches.
_MAX_PREFETCHED_BATCHES = 16
_MAX_CACHE_BYTES = 256 * 2**20


class _CachedSlice(NamedTuple):
    digests: tuple[bytes, bytes | None]  # Of the weights and of the state.
    byte_count: int
    model: Tensors
    state: Tensors


class SliceWorker:
    def __init__(self, context: ServiceContext) -> None:
        self.layout = ModelLayout(context.config.model_schema)
        self._router = context.router
        self._reader = TensorReader(context.router)
        self._anchors = AnchorWriter(self._reader.blob_reader, self.layout, context.config.manifest)
        self._initial_model_path = context.node_directory / INITIAL_MODEL_FILE_NAME
        self._unverified_digest = context.config.manifest.initial_model_digest
        self._aggregation = context.config.manifest.aggregation
        self._rounded_names = find_rounded_names(self.layout.schema, context.config.manifest)
        update_byte_count = estimate_update_bytes(context.config.model_schema)
        self._batch_size = compute_batch_size(update_byte_count) if len(self.layout.slices) == 1 else 1
        upload_byte_count = estimate_update_bytes(
            self.layout.schema, get_upload_encoding(context.config.manifest)
        )
        batch_byte_count = self._batch_size * upload_byte_count // len(self.layout.slices)
        self._prefetch_count = min(max(2, _PREFETCHED_BYTES // batch_byte_count), _MAX_PREFETCHED_BATCHES)
        self._node = context.config.name
        self.slot_count = min(
            max(2, _MAX_CONCURRENT_BYTES // self.layout.slice_byte_count), _MAX_CONCURRENT_SLICES
        )
        self._slots = asyncio.Semaphore(self.slot_count)
        # The last results, by slice index. They are usually the base of the next version.
        self._cache: dict[int, _CachedSlice] = {}
        self._progress: ProgressReporter | None = None

    async def fold_slice(self, request: FoldSlice) -> FoldedSlice:
        base, index = request.base, request.slice_index
        if self._progress is None or self._progress.base != base:
            self._progress = ProgressReporter(self._router, base)
            self._reader.clear_headers()  # Each update belongs to one version.
        record_position = functools.partial(self._progress.record_position, index)

        async def upload_slice(kind: BlobKind, data: BlobData) -> UploadedBlob:
            digest = await compute_digest(data)
            name = format_model_blob_name(0 if base is None else base.version + 1, digest, kind)
            on_progress = functools.partial(record_position, kind)
            return await upload_blob(self._router, name, data, digest, self._node, on_progress)

        async with self._slots:
            if base is None:
                model, state = self.layout.select_slice(index, await self._map_initial_model()), Tensors()
            else:
                accumulator = await asyncio.to_thread(UpdateAccumulator, *await self._read_base(base, index))
                await self._add_updates(
                    accumulator, request.updates, index, functools.partial(record_position, "fold")
                )
                model, state = await asyncio.to_thread(accumulator.compute_version)
            rounded_blob = difference_blobs = None
            weights_blob = await upload_slice(BlobKind.MODEL, self.layout.encode_slice(index, model))
            state_blob = await upload_slice(BlobKind.STATE, view_file(state)) if state else None
            if request.anchor_action:
                difference_blobs = await self._anchors.write_blobs(request, model, upload_slice)
            elif self._rounded_names:
                data = await asyncio.to_thread(
                    self.layout.encode_rounded_slice, index, model, self._rounded_names
                )
                rounded_blob = await upload_slice(BlobKind.ROUNDED, data)
        byte_count = weights_blob.byte_count + (state_blob.byte_count if state_blob else 0)
        if byte_count + sum(cached.byte_count for cached in self._cache.values()) <= _MAX_CACHE_BYTES:
            digests = (weights_blob.digest, state_blob.digest if state_blob else None)
            self._cache[index] = _CachedSlice(digests, byte_count, model, state)
        return FoldedSlice(weights_blob, state_blob, rounded_blob, difference_blobs)

    async def _read_base(self, base: ModelVersion, index: int) -> tuple[Tensors, Tensors]:
        """Return the slice's weights and state."""
        cached = self._cache.pop(index, None)
        is_sliced = len(base.slices) == len(self.layout.slices)  # Format 1 stored a model as one blob.
        if (
            cached
            and is_sliced
            and cached.digests == (base.slices[index].digest, base.slices[index].state_digest)
        ):
            return cached.model, cached.state
        model = await self._reader.read_model_slice(self.layout, base, index)
        location = base.state_locations[index if is_sliced else 0]
        if location is None:
            return model, {}
        if is_sliced:
            return model, view_tensors(await self._reader.blob_reader.read_blob(location))
        entries = (await self._reader.read_header(location)).entries
        ranges = [part for part in self.layout.slices[index] if part.name in entries]
        return model, await self._reader.read_ranges(location, ranges)

    async def _add_updates(
        self,
        accumulator: UpdateAccumulator,
        updates: list[AcceptedUpdate],
        index: int,
        on_progress: Callable[[int], None],
    ) -> None:
        check_aggregation("node.toml", self._aggregation, updates)
        weights = list_weights(updates, self._aggregation)
        batches = [
            slice(start, start + self._batch_size) for start in range(0, len(updates), self._batch_size)
        ]
        reads: collections.deque[asyncio.Task[list[SliceUpdate]]] = collections.deque()
        try:
            for batch_index, batch in enumerate(batches):
                on_progress(batch_index)
                for next_batch in batches[batch_index + len(reads) : batch_index + 1 + self._prefetch_count]:
                    reads.append(asyncio.create_task(self._read_updates(updates[next_batch], index)))
                await asyncio.to_thread(accumulator.add_updates, await reads.popleft(), weights[batch])
        finally:
            cancel_futures(reads)

    async def _read_updates(self, updates: Sequence[AcceptedUpdate], index: int) -> list[SliceUpdate]:
        if self._batch_size == 1:
            return [await self._read_update(updates[0], index)]
        locations = [update.location for update in updates]
        contents = await self._reader.blob_reader.read_small_blobs(locations)
        return [
            self._view_update(data)
            if (data := contents.get(location.key)) and not update.is_lost
            else await self._read_update(update, index)
            for update, location in zip(updates, locations, strict=True)
        ]

    def _view_update(self, data: TensorBuffer) -> SliceUpdate:
        arrays, header = view_tensors(data), parse_header(data, len(data))
        tensors: Deltas = {
            name: QuantizedRange(arrays[name], 0, stop, header.rotation_seed)
            if arrays[name].dtype.names
            else arrays[name].reshape(-1)
            for name, _, stop in self.layout.slices[0]
        }
        return SliceUpdate(tensors, header.buffer_names if self._aggregation == Aggregation.MEAN else ())

    async def _read_update(self, update: AcceptedUpdate, index: int) -> SliceUpdate:
        if update.is_lost:
            return SliceUpdate({}, ())
        header = await self._reader.read_header(update.location)
        tensors = await self._reader.read_deltas(update.location, self.layout.slices[index])
        return SliceUpdate(tensors, header.buffer_names)

    async def _map_initial_model(self) -> Tensors:
        """The mapping ends with the last view, so its pages do not add up over the slices."""
        try:
            with self._initial_model_path.open("rb") as file:
                data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        except (OSError, ValueError) as error:  # The second is for an empty file.
            raise InputError(f"cannot read {self._initial_model_path}: {error}") from error
        if (expected_digest := self._unverified_digest) and await compute_digest(data) != expected_digest:
            raise InputError(
                f"{self._initial_model_path} does not match the run's initial_model_digest; copy "
                f"{INITIAL_MODEL_FILE_NAME} from the cluster directory again"
            )
        self._unverified_digest = b""
        return view_tensors(data)
