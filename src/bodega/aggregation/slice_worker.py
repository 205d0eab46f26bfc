"""Computes slices of model versions, and keeps its own slices in memory (journal/slice-owners.md).

What is in memory only saves time. An *early fold* adds updates before their version is due, and counts only
if that version then begins with the same updates.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import logging
from collections.abc import Iterator, Sequence

from bodega.aggregation.anchor_writer import AnchorWriter
from bodega.aggregation.base_reader import BaseVersionReader, current_base
from bodega.aggregation.fold_metrics import FoldMetrics, Stage, StageTimer
from bodega.aggregation.folding import SliceUpdate, UpdateAccumulator, list_weights
from bodega.aggregation.initial_model import InitialModel
from bodega.aggregation.memory_budget import choose_default_bytes, plan_memory
from bodega.aggregation.progress_reporter import ProgressReporter
from bodega.aggregation.replay import SliceReplayer, compute_split_version
from bodega.aggregation.round_state import StoredState, join_state
from bodega.aggregation.settings import AggregatorSettings
from bodega.aggregation.slice_cache import (
    AnchorSlice,
    PartialFold,
    SliceCache,
    SliceDigests,
    SliceState,
    WeightedUpdate,
    is_prefix,
)
from bodega.aggregation.slice_loader import get_slice_digests, load_slice
from bodega.aggregation.update_reader import UpdateReader
from bodega.protocol.blobs import BlobKind, UploadedBlob, format_model_blob_name
from bodega.protocol.errors import BodegaError, NotFoundError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model.aggregator_messages import (
    AnchorAction,
    FoldedSlice,
    FoldSlice,
    OwnerState,
    PrepareSlices,
    ReadCachedSlice,
    VersionAttempt,
)
from bodega.protocol.model.encodings import find_rounded_names
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.run_parameters import check_aggregation
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.tensors import Tensors, view_file
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import compute_digest
from bodega.transport.service import ServiceContext
from bodega.transport.tensors import TensorReader
from bodega.transport.uploads import upload_blob

logger = logging.getLogger(__name__)

# Estimates of what an early fold adds to the cache: an F32 total, and for a slice that is not in the cache
# the weights, the origin, the momentum and the anchor.
_TOTAL_BYTES_PER_ELEMENT, _STATE_BYTES_PER_ELEMENT = 4, 14


class SliceWorker:
    def __init__(self, context: ServiceContext) -> None:
        config = context.config
        self.layout = ModelLayout(config.model_schema)
        self._router = context.router
        self._node = config.name
        self._aggregation = config.manifest.aggregation
        self._rounded_names = find_rounded_names(self.layout.schema, config.manifest)
        self._reader = TensorReader(context.router, config.name, BaseVersionReader)
        self._updates = UpdateReader(self._reader, self.layout, self._aggregation)
        self._replayer = SliceReplayer(context.router, self._reader, self.layout)
        self._anchors = AnchorWriter(self._reader.blob_reader, self.layout, config.manifest)
        self.initial_model = InitialModel(context, self.layout)
        settings = config.get_settings("aggregator", AggregatorSettings)
        self._memory_bytes = settings.memory_bytes or choose_default_bytes(
            config.topology, context.process_name
        )
        aggregator_count = max(1, len(config.topology.get_process_names(ProcessRole.AGGREGATOR)))
        self.slot_count, cache_bytes = plan_memory(self.layout, self._memory_bytes, aggregator_count)
        self._slots = asyncio.Semaphore(self.slot_count)
        self._cache = SliceCache(cache_bytes)
        self._metrics = FoldMetrics()
        self._base: ModelVersion | None = None  # Of the last request.
        self._progress: ProgressReporter | None = None  # Once the version after `_base` is due.
        self._may_fold_early = True  # Until that version is due, or an early fold of it has failed.
        self._folded_version = -1  # The base of the last FoldSlice.
        self._queued_folds: dict[int, PrepareSlices] = {}  # By slice index, the longest waiting first.
        self._early_folds: dict[int, tuple[PrepareSlices, asyncio.Task[None]]] = {}
        self._attempt: VersionAttempt | None = None  # Of the last FoldSlice after `_base`.
        # A fold replaces its base in the cache, so its repetition would need a load. By slice index.
        self._results: dict[int, tuple[FoldSlice, FoldedSlice]] = {}
        self._fold_locks = collections.defaultdict[tuple[int, int], asyncio.Lock](asyncio.Lock)

    def get_metrics(self) -> dict[str, float]:
        return {
            **self._metrics.get_metrics(),
            "memory_budget_bytes": self._memory_bytes,
            "cached_slice_count": len(self._cache),
            "cached_slice_bytes": self._cache.byte_count,
        }

    def list_cached_digests(self) -> dict[int, bytes]:
        states = map(self._cache.get_state, range(len(self.layout.slices)))
        return {index: state.digests.weights for index, state in enumerate(states) if state}

    def get_owner_state(self, base_version: int) -> OwnerState:
        states = enumerate(map(self._cache.get_state, range(len(self.layout.slices))))
        indexes = {index for index, state in states if state and state.version >= base_version}
        if (self._base.version if self._base else -1) != base_version:
            return OwnerState(sorted(indexes), None)
        indexes.update(self._early_folds, (key[1] for key, lock in self._fold_locks.items() if lock.locked()))
        return OwnerState(sorted(indexes), self._attempt)

    def read_cached_slice(self, request: ReadCachedSlice) -> BlobChunk:
        state = self._cache.get_state(index := request.slice_index)
        if state is None or state.digests.weights != request.digest:
            raise NotFoundError(f"slice {index} with digest {request.digest.hex()} is not in memory")
        data = self.layout.encode_slice(index, state.model)
        return BlobChunk(len(data), data.read_range(request.offset, MAX_BLOB_CHUNK_BYTES))

    def prepare_slices(self, request: PrepareSlices) -> None:
        if request.base.version <= self._folded_version:  # A FoldSlice has overtaken the request.
            return
        self._set_base(request.base)
        indexes = set(request.slice_indexes)
        self._cache.retain_states(lambda index, _: index in indexes)
        if self._may_fold_early:
            queued_indexes = itertools.chain(self._queued_folds, request.slice_indexes)
            self._queued_folds = {index: request for index in queued_indexes if index in indexes}
            self._start_early_folds()

    async def fold_slice(self, request: FoldSlice) -> FoldedSlice:
        if not request.attempt_id:
            with self._metrics.measure_due_slice():
                return await self._fold_due_slice(request)
        index = request.slice_index
        self._set_base(request.base)
        self._attempt = VersionAttempt(request.attempt_id, request.last_update_number)
        async with self._fold_locks[request.attempt_id, index]:
            if index in self._results and self._results[index][0] == request:
                return self._results[index][1]
            with self._metrics.measure_due_slice():
                result = await self._fold_due_slice(request)
            self._results[index] = request, result
            return result

    async def _fold_due_slice(self, request: FoldSlice) -> FoldedSlice:
        base, index = request.base, request.slice_index
        current_base.set(base)
        self._set_base(base)
        self._stop_early_folds()
        self._folded_version = base.version if base else -1
        self._progress = progress = self._progress or ProgressReporter(self._router)
        if index in self._early_folds:
            early_request, task = self._early_folds[index]
            if early_request.base != base or not is_prefix(early_request.updates, request.updates):
                task.cancel()  # It may wait for an update that has been skipped since.
            await asyncio.wait([task])
        timer = StageTimer(self._metrics)
        async with self._slots:
            base_anchor = kept_digest = None
            if base is None:
                with timer.measure_stage(Stage.LOADING):
                    model, stored = await self.initial_model.read_slice(index), StoredState({}, {})
            elif state := self._find_computed_state(request):
                model, stored = state.model, state.stored
                kept_digest = state.digests.round_state if self._results[index][1].keeps_round_state else None
                with timer.measure_stage(Stage.LOADING):
                    base_anchor = await self._anchors.read_anchor(base, index, state.anchor)
            else:
                state = await self._get_state(base, index, timer)
                model, stored = await self._compute_slice(request, state, timer)
                kept_digest = (
                    state.digests.round_state if stored.round_state is state.stored.round_state else None
                )
                base_anchor = state.anchor
            with timer.measure_stage(Stage.STORING):
                return await self._store_slice(
                    request, model, stored, base_anchor, kept_digest, timer, progress
                )

    def _find_computed_state(self, request: FoldSlice) -> SliceState | None:
        """Return the result of an earlier attempt with the same inputs, which then only needs an upload."""
        index = request.slice_index
        if index not in self._results or (state := self._cache.get_state(index)) is None:
            return None
        previous, result = self._results[index]
        inputs = previous.base, previous.updates, previous.anchor_action
        if inputs != (request.base, request.updates, request.anchor_action):
            return None
        is_result = state.digests[:2] == (request.last_update_number, result.weights.digest)
        return state if is_result and request.base and state.version == request.base.version + 1 else None

    def _set_base(self, base: ModelVersion | None) -> None:
        if base == self._base:
            self._base = base  # The next comparison with this object then checks only identities.
            return
        self._base, self._progress, self._may_fold_early = base, None, True
        self._attempt = None
        self._results.clear()
        self._fold_locks.clear()
        self._queued_folds.clear()
        for request, task in self._early_folds.values():
            if request.base != base:
                task.cancel()
        self._reader.clear_headers()  # Each update belongs to one version.
        self._cache.retain_states(lambda _, state: base is None or state.version >= base.version)

    def _stop_early_folds(self) -> None:
        """Those that have started continue."""
        self._may_fold_early = False
        self._queued_folds.clear()

    def _start_early_folds(self) -> None:
        for index in [index for index in self._queued_folds if index not in self._early_folds]:
            if len(self._early_folds) >= self.slot_count:
                return
            request = self._queued_folds.pop(index)
            if self._has_room_for_fold(index):
                task = self._router.start_background_task(self._fold_early(request, index))
                self._early_folds[index] = request, task
                task.add_done_callback(functools.partial(self._end_early_fold, index))

    def _end_early_fold(self, index: int, task: asyncio.Task[None]) -> None:
        del self._early_folds[index]
        if not task.cancelled():
            task.result()
            self._start_early_folds()

    def _has_room_for_fold(self, index: int) -> bool:
        if (state := self._cache.get_state(index)) and state.fold and state.fold.updates:
            return True
        element_count = sum(stop - start for _, start, stop in self.layout.slices[index])
        state_bytes = state.count_bytes() if state else _STATE_BYTES_PER_ELEMENT * element_count
        return self._cache.has_room(index, state_bytes + _TOTAL_BYTES_PER_ELEMENT * element_count)

    async def _fold_early(self, request: PrepareSlices, index: int) -> None:
        current_base.set(request.base)
        timer = StageTimer(self._metrics)
        try:
            async with self._slots:
                state = await self._get_state(request.base, index, timer)
                state.fold = await self._add_updates(state, request.updates, index, timer, is_early=True)
            is_anchor_lost = request.base.anchor is not None and state.anchor is None
            if not self._cache.store_state(index, state) or is_anchor_lost:
                self._stop_early_folds()
        except BodegaError as error:  # FoldSlice reports it if it lasts.
            logger.info("slice %d is not folded before its version is due: %s", index, error)
            self._stop_early_folds()

    async def _get_state(self, base: ModelVersion, index: int, timer: StageTimer) -> SliceState:
        state = self._cache.get_state(index)
        with timer.measure_stage(Stage.LOADING):
            if state is None or (state.version, state.digests) != (
                base.version,
                get_slice_digests(base, index),
            ):
                state = await self._load_slice(base, index)
                self._metrics.load_count += 1
            state.anchor = await self._anchors.read_anchor(base, index, state.anchor)
        return state

    async def _load_slice(self, base: ModelVersion, index: int) -> SliceState:
        if not base.is_logged:
            return await load_slice(self._reader, self.layout, base, index)
        record_progress = functools.partial(self._record_progress, index, "replay", itertools.count())
        return await self._replayer.replay_slice(base.log[-1], base, index, record_progress)

    def _record_progress(self, index: int, stage: str, positions: Iterator[int]) -> None:
        position = next(positions)
        if self._progress:
            self._progress.record_position(index, stage, position)

    async def _compute_slice(
        self, request: FoldSlice, base: SliceState, timer: StageTimer
    ) -> tuple[Tensors, StoredState]:
        if not request.updates:  # A checkpoint of the base version.
            return base.model, base.stored
        fold = await self._add_updates(base, request.updates, request.slice_index, timer, is_early=False)

        def compute_version() -> tuple[Tensors, StoredState]:
            if request.anchor_action is None:
                weights, state = fold.accumulator.compute_version()
                return weights, StoredState(state, {})
            reusable_state = base.stored if request.anchor_action == AnchorAction.KEEP else None
            return compute_split_version(fold.accumulator, reusable_state)

        with timer.measure_stage(Stage.ENCODING):
            return await asyncio.to_thread(compute_version)

    async def _add_updates(
        self, base: SliceState, updates: list[AcceptedUpdate], index: int, timer: StageTimer, is_early: bool
    ) -> PartialFold:
        """Add each batch that `base.fold` lacks in a worker thread, while the next one is read."""
        check_aggregation("node.toml", self._aggregation, updates)
        weighted_updates = list(map(WeightedUpdate, updates, list_weights(updates, self._aggregation)))
        fold = base.take_fold(weighted_updates) or PartialFold(
            await asyncio.to_thread(UpdateAccumulator, base.model, join_state(base.stored))
        )
        new_updates = updates[len(fold.updates) :]
        weights = (weight for _, weight in weighted_updates[len(fold.updates) :])
        record_progress = functools.partial(self._record_progress, index, "fold", fold.positions)

        async def add_batch(batch: Sequence[SliceUpdate]) -> None:
            with timer.measure_stage(Stage.ADDING):
                batch_weights = list(itertools.islice(weights, len(batch)))
                await asyncio.to_thread(fold.accumulator.add_updates, batch, batch_weights)

        additions: list[asyncio.Task[None]] = []
        try:
            with timer.measure_stage(Stage.WAITING):
                async with contextlib.aclosing(
                    self._updates.iter_batches(new_updates, index, record_progress)
                ) as batches:
                    async for batch in batches:
                        await asyncio.gather(*additions)
                        additions = [asyncio.create_task(add_batch(batch))]
                await asyncio.gather(*additions)
        finally:
            cancel_futures(additions)
        fold.updates = weighted_updates
        if is_early:
            self._metrics.early_addition_count += len(new_updates)
        else:
            self._metrics.late_addition_count += len(new_updates)
        return fold

    async def _store_slice(
        self,
        request: FoldSlice,
        model: Tensors,
        stored: StoredState,
        base_anchor: AnchorSlice | None,
        kept_digest: bytes | None,
        timer: StageTimer,
        progress: ProgressReporter,
    ) -> FoldedSlice:
        """`kept_digest` is that of the base version's round state, if `stored` still has that state."""
        index, version = request.slice_index, request.base.version + 1 if request.base else 0

        async def upload_slice(kind: BlobKind, data: BlobData) -> UploadedBlob:
            digest = await compute_digest(data)
            if kind == BlobKind.ANCHOR and request.anchor_action == AnchorAction.LOG:
                return UploadedBlob(digest, len(data), [])
            if request.is_logged and kind == BlobKind.MODEL:
                return UploadedBlob(digest, len(data), [])
            name = format_model_blob_name(version, digest, kind)
            on_progress = functools.partial(progress.record_position, index, kind)
            return await upload_blob(self._router, name, data, digest, self._node, on_progress)

        async def upload_state(tensors: Tensors) -> UploadedBlob | None:
            if request.is_logged or not tensors:
                return None
            return await upload_slice(BlobKind.STATE, view_file(tensors))

        rounded_blob = difference_blobs = anchor = None
        uploads = (
            asyncio.create_task(upload_slice(BlobKind.MODEL, self.layout.encode_slice(index, model))),
            asyncio.create_task(upload_state(stored.version_state)),
            asyncio.create_task(upload_state({} if kept_digest else stored.round_state)),
        )
        try:
            if request.anchor_action:
                difference_blobs, anchor = await self._anchors.write_blobs(
                    request, model, base_anchor, upload_slice, timer
                )
            elif self._rounded_names:
                with timer.measure_stage(Stage.ENCODING):
                    data = await asyncio.to_thread(
                        self.layout.encode_rounded_slice, index, model, self._rounded_names
                    )
                rounded_blob = await upload_slice(BlobKind.ROUNDED, data)
            weights_blob, state_blob, round_blob = await asyncio.gather(*uploads)
        finally:
            cancel_futures(uploads)
        digests = SliceDigests(
            request.last_update_number,
            weights_blob.digest,
            state_blob.digest if state_blob else None,
            round_blob.digest if round_blob else kept_digest,
        )
        is_cached = self._cache.store_state(index, SliceState(version, digests, model, stored, anchor))
        self._metrics.stored_slice_count += 1
        return FoldedSlice(
            weights_blob, state_blob, rounded_blob, difference_blobs, round_blob, bool(kept_digest), is_cached
        )
