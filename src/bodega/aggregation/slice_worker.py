"""Computes slices of model versions, with memory in proportion to a slice."""

import asyncio
import contextlib
import functools
import itertools
import mmap
from collections.abc import Callable
from typing import NamedTuple

from bodega.aggregation.anchor_writer import AnchorWriter
from bodega.aggregation.base_reader import BaseVersionReader, current_base
from bodega.aggregation.folding import UpdateAccumulator, list_weights
from bodega.aggregation.memory_budget import plan_memory
from bodega.aggregation.progress_reporter import ProgressReporter
from bodega.aggregation.round_state import StoredState, join_state, split_state
from bodega.aggregation.update_reader import UpdateReader
from bodega.protocol.aggregator_messages import AnchorAction, FoldedSlice, FoldSlice
from bodega.protocol.blobs import BlobKind, BlobLocation, UploadedBlob, format_model_blob_name
from bodega.protocol.buffers import BlobData
from bodega.protocol.encodings import find_rounded_names
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.run_parameters import check_aggregation
from bodega.protocol.slices import ModelLayout
from bodega.protocol.tensors import (
    Header,
    TensorBuffer,
    Tensors,
    decode_tensors,
    parse_header,
    view_file,
    view_tensors,
)
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import compute_digest
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext
from bodega.transport.tensors import TensorReader
from bodega.transport.uploads import upload_blob


class _CachedSlice(NamedTuple):
    digests: list[bytes | None]  # Of the weights, the state and the round state.
    byte_count: int
    model: Tensors
    state: StoredState


def _parse_state_header(data: TensorBuffer) -> Header:
    """A state has several entries per tensor, so its header may exceed the limit for models and updates."""
    return parse_header(data, len(data), max_header_bytes=len(data))


class SliceWorker:
    def __init__(self, context: ServiceContext) -> None:
        self.layout = ModelLayout(context.config.model_schema)
        self._router = context.router
        self._reader = TensorReader(context.router, context.config.name, BaseVersionReader)
        self._budget = plan_memory(self.layout)
        self._anchors = AnchorWriter(
            self._reader.blob_reader, self.layout, context.config.manifest, self._budget.anchor_cache_bytes
        )
        self._initial_model_path = context.node_directory / INITIAL_MODEL_FILE_NAME
        self._unverified_digest = context.config.manifest.initial_model_digest
        self._aggregation = context.config.manifest.aggregation
        self._rounded_names = find_rounded_names(self.layout.schema, context.config.manifest)
        self._updates = UpdateReader(self._reader, self.layout, self._aggregation)
        self._node = context.config.name
        self.slot_count = self._budget.slot_count
        self._slots = asyncio.Semaphore(self.slot_count)
        # The last results, by slice index. They are usually the base of the next version.
        self._cache: dict[int, _CachedSlice] = {}
        self._progress: ProgressReporter | None = None

    async def fold_slice(self, request: FoldSlice) -> FoldedSlice:
        base, index = request.base, request.slice_index
        current_base.set(base)
        if self._progress is None or self._progress.base != base:
            self._progress = ProgressReporter(self._router, base)
            self._reader.clear_headers()  # Each update belongs to one version.
        record_position = functools.partial(self._progress.record_position, index)

        async def upload_slice(kind: BlobKind, data: BlobData) -> UploadedBlob:
            digest = await compute_digest(data)
            name = format_model_blob_name(0 if base is None else base.version + 1, digest, kind)
            on_progress = functools.partial(record_position, kind)
            return await upload_blob(self._router, name, data, digest, self._node, on_progress)

        async def upload_state(tensors: Tensors) -> UploadedBlob | None:
            return await upload_slice(BlobKind.STATE, view_file(tensors)) if tensors else None

        async with self._slots:
            if base is None:
                model = self.layout.select_slice(index, await self._map_initial_model())
                state, kept_digest = StoredState({}, {}), None
            else:
                positions = itertools.count()
                model, state, kept_digest = await self._compute_slice(
                    request, base, lambda: record_position("fold", next(positions))
                )
            rounded_blob = difference_blobs = None
            uploads = (
                asyncio.create_task(upload_slice(BlobKind.MODEL, self.layout.encode_slice(index, model))),
                asyncio.create_task(upload_state(state.version_state)),
                asyncio.create_task(upload_state({} if kept_digest else state.round_state)),
            )
            try:
                if request.anchor_action:
                    difference_blobs = await self._anchors.write_blobs(request, model, upload_slice)
                elif self._rounded_names:
                    data = await asyncio.to_thread(
                        self.layout.encode_rounded_slice, index, model, self._rounded_names
                    )
                    rounded_blob = await upload_slice(BlobKind.ROUNDED, data)
                weights_blob, state_blob, round_blob = await asyncio.gather(*uploads)
            finally:
                cancel_futures(uploads)
        byte_count = sum(values.nbytes for tensors in (model, *state) for values in tensors.values())
        if (
            byte_count + sum(cached.byte_count for cached in self._cache.values())
            <= self._budget.slice_cache_bytes
        ):
            round_digest = round_blob.digest if round_blob else kept_digest
            digests = [weights_blob.digest, state_blob.digest if state_blob else None, round_digest]
            self._cache[index] = _CachedSlice(digests, byte_count, model, state)
        return FoldedSlice(
            weights_blob, state_blob, rounded_blob, difference_blobs, round_blob, bool(kept_digest)
        )

    async def _compute_slice(
        self, request: FoldSlice, base: ModelVersion, on_progress: Callable[[], None]
    ) -> tuple[Tensors, StoredState, bytes | None]:
        """Return the weights, the state, and the digest of the base's round state if that is kept."""
        index = request.slice_index
        round_location = next(
            (part.location for part in base.round_states if part.slice_index == index), None
        )
        model, base_state = await self._read_base(base, index, round_location)
        accumulator = await asyncio.to_thread(UpdateAccumulator, model, join_state(base_state))
        await self._add_updates(accumulator, request.updates, index, on_progress)

        def compute_version() -> tuple[Tensors, StoredState]:
            weights, state = accumulator.compute_version()
            if request.anchor_action is None:
                return weights, StoredState(state, {})
            reusable_state = base_state if request.anchor_action == AnchorAction.KEEP else None
            return weights, split_state(weights, state, accumulator.get_step_factors(), reusable_state)

        model, state = await asyncio.to_thread(compute_version)
        is_kept = state.round_state is base_state.round_state
        return model, state, round_location.digest if round_location and is_kept else None

    async def _read_base(
        self, base: ModelVersion, index: int, round_location: BlobLocation | None
    ) -> tuple[Tensors, StoredState]:
        """Return the slice's weights and state."""
        cached, read_blob = self._cache.pop(index, None), self._reader.blob_reader.read_blob
        is_sliced = len(base.slices) == len(self.layout.slices)  # Format 1 stored a model as one blob.
        if cached and is_sliced:
            part, round_digest = base.slices[index], round_location.digest if round_location else None
            if cached.digests == [part.digest, part.state_digest, round_digest]:
                return cached.model, cached.state
        model = await self._reader.read_model_slice(self.layout, base, index)
        if (location := base.state_locations[index if is_sliced else 0]) is None:
            state = {}
        elif is_sliced:  # The momentum lasts a round, and a view of it would keep the whole blob in memory.
            data = await read_blob(location)
            state = await asyncio.to_thread(lambda: decode_tensors(data, _parse_state_header(data)))
        else:
            entries = (await self._reader.read_header(location)).entries
            ranges = [part for part in self.layout.slices[index] if part.name in entries]
            state = await self._reader.read_ranges(location, ranges)
        if round_location is None:
            return model, StoredState(state, {})
        round_data = await read_blob(round_location)
        return model, StoredState(state, view_tensors(round_data, _parse_state_header(round_data)))

    async def _add_updates(
        self,
        accumulator: UpdateAccumulator,
        updates: list[AcceptedUpdate],
        index: int,
        on_progress: Callable[[], None],
    ) -> None:
        """Add each batch in a worker thread while the next one is read."""
        check_aggregation("node.toml", self._aggregation, updates)
        weights = iter(list_weights(updates, self._aggregation))
        additions: list[asyncio.Task[None]] = []
        try:
            async with contextlib.aclosing(
                self._updates.iter_batches(updates, index, on_progress)
            ) as batches:
                async for batch in batches:
                    await asyncio.gather(*additions)
                    batch_weights = list(itertools.islice(weights, len(batch)))
                    additions = [
                        asyncio.create_task(asyncio.to_thread(accumulator.add_updates, batch, batch_weights))
                    ]
            await asyncio.gather(*additions)
        finally:
            cancel_futures(additions)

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
