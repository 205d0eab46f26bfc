"""Folds accepted updates into model versions, in ledger order.

All state is in the ledger and the stores. A version is computed only from the published version
before it and from the updates that follow that version's `last_update_number`, and it counts only if
PublishModelVersion accepts it. So a crash or a second aggregator cannot skip or repeat an update.
"""

import asyncio
import collections
import logging
from collections.abc import Sequence
from typing import NamedTuple

from bodega.aggregation.accepted_updates import (
    compute_batch_size,
    estimate_update_bytes,
    estimate_version_bytes,
    list_updates,
)
from bodega.aggregation.folding import UpdateAccumulator, list_weights, view_flat_tensors
from bodega.aggregation.settings import AggregatorSettings
from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.errors import (
    ConflictError,
    CorruptionError,
    InputError,
    NotFoundError,
    OutcomeUnknownError,
)
from bodega.protocol.ledger_messages import AcceptedUpdate, GetModelVersion, ModelVersion
from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.protocol.manifest import TensorSpec
from bodega.protocol.tensors import TensorBuffer, encode_tensors
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import (
    RECEIPT_TIMEOUT_SECONDS,
    BlobReader,
    compute_digest,
    upload_blob,
)
from bodega.transport.server import Handlers
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext
from bodega.transport.tensors import create_publication

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.5
_ROUND_TO_PUBLICATION_RATIO = 3.0
_MIN_BYTES_PER_SECOND = 50e6  # A standby assumes that the active aggregator moves at least this much.


class _Model(NamedTuple):
    version: ModelVersion
    blobs: Sequence[TensorBuffer]  # In the order of `version.blob_locations`.


class Aggregator:
    def __init__(self, context: ServiceContext) -> None:
        self._router = context.router
        self._random = context.runtime.random
        self._initial_model_path = context.node_directory / INITIAL_MODEL_FILE_NAME
        self._aggregation = context.config.manifest.aggregation
        self._schema = context.config.model_schema
        self._settings = settings = context.config.get_settings("aggregator", AggregatorSettings)
        self._reader = BlobReader(context.router)
        self._update_byte_count = estimate_update_bytes(context.config.model_schema)
        self._version_byte_count = estimate_version_bytes(context.config.model_schema)
        self._version_capacity = min(
            settings.max_version_update_count,
            max(settings.min_version_capacity, settings.max_version_bytes // self._update_byte_count),
        )
        self._newest_version: ModelVersion | None = None
        self._model: _Model | None = None
        # Of folded updates. Touching fresh memory can cost 4 ms per MB (journal/update-store.md).
        self._spare_buffers: list[TensorBuffer] = []
        self._is_active = True
        self._is_blocked = False
        self._published_version_count = 0
        self._folded_update_count = 0

    def get_handlers(self) -> Handlers:
        return {}

    def get_metrics(self) -> dict[str, float]:
        version = self._newest_version
        return {
            "is_active": float(self._is_active),
            "is_blocked": float(self._is_blocked),  # No reachable store has a blob that is needed next.
            "model_version": version.version if version else -1,
            "aggregated_update_count": version.last_update_number if version else 0,
            "published_versions_total": self._published_version_count,
            "folded_updates_total": self._folded_update_count,
        }

    async def run(self) -> None:
        while True:
            self._newest_version = version = await self._router.call_leader(GetModelVersion())
            try:
                if version is None:
                    await self._publish_model(0, [await asyncio.to_thread(self._read_initial_model)], 0)
                elif self._is_active or await self._wait_as_standby(version):
                    await self._publish_versions(version)
            except (NotFoundError, CorruptionError) as error:
                # Stores delete what another aggregator has published. Otherwise wait: skipping is never safe.
                if await self._router.call_leader(GetModelVersion()) != self._newest_version:
                    self._become_standby()
                    continue
                if not self._is_blocked:
                    logger.error("aggregation waits for a store to return: %s", error)
                self._is_blocked = True
                await asyncio.sleep(_RETRY_SECONDS)

    async def _wait_as_standby(self, version: ModelVersion) -> bool:
        """Return whether updates are pending after `version` and no other aggregator has published them."""
        settings = self._settings
        pending_updates = await list_updates(
            self._router,
            version.last_update_number,
            self._version_capacity,
            settings.poll_seconds,
            omit_deferred=True,
        )
        if not pending_updates:
            return False
        round_byte_count = len(pending_updates) * self._update_byte_count + 6 * self._version_byte_count
        await asyncio.sleep(
            (settings.takeover_seconds + round_byte_count / _MIN_BYTES_PER_SECOND)
            * self._random.uniform(1, 1.25)
        )
        self._is_active = await self._router.call_leader(GetModelVersion()) == version
        return self._is_active

    async def _publish_versions(self, version: ModelVersion) -> None:
        """Publish the successors of `version` until another aggregator publishes one."""
        loop = asyncio.get_running_loop()
        settings = self._settings
        if self._model is None or self._model.version != version:
            self._model = _Model(version, [await self._reader.read_blob(at) for at in version.blob_locations])
        while self._model is not None:
            version = self._model.version
            updates = await list_updates(
                self._router,
                version.last_update_number,
                self._version_capacity,
                settings.poll_seconds,
                omit_deferred=True,
            )
            if not updates:
                self._is_blocked = False
                self._spare_buffers.clear()
                continue
            start_time = loop.time()
            accumulator = await self._accumulate_updates(self._model, updates)
            publication_time = loop.time()
            blobs = await asyncio.to_thread(_encode_version, accumulator, self._schema)
            if await self._publish_model(version.version + 1, blobs, updates[-1].update_number):
                self._folded_update_count += len(updates)
            # Publishing costs three copies of the model, so let updates gather in proportion.
            round_seconds = min(
                _ROUND_TO_PUBLICATION_RATIO * (loop.time() - publication_time),
                3 * sum(map(len, blobs)) / _MIN_BYTES_PER_SECOND,
                MAX_WAIT_SECONDS,
            )
            round_seconds = max(round_seconds, settings.min_publication_interval_seconds)
            if (wait_seconds := start_time + round_seconds - loop.time()) > 0:
                # The wait ends early once the next version would be full.
                last_fitting_number = updates[-1].update_number + self._version_capacity
                await list_updates(self._router, last_fitting_number - 1, 1, wait_seconds)

    async def _accumulate_updates(self, model: _Model, updates: list[AcceptedUpdate]) -> UpdateAccumulator:
        state = view_flat_tensors(model.blobs[1]) if len(model.blobs) > 1 else {}
        accumulator = await asyncio.to_thread(UpdateAccumulator, view_flat_tensors(model.blobs[0]), state)
        weights = list_weights(updates, self._aggregation)
        batch_size = compute_batch_size(self._update_byte_count)
        batch_limit = self._settings.max_buffered_bytes // (batch_size * self._update_byte_count)
        download_limit = max(1, min(self._settings.download_concurrency, batch_limit - 1))
        unrequested_starts = collections.deque(range(0, len(updates), batch_size))
        downloads: collections.deque[asyncio.Task[list[TensorBuffer]]] = collections.deque()

        def start_downloads() -> None:
            while unrequested_starts and len(downloads) < download_limit:
                start = unrequested_starts.popleft()
                downloads.append(
                    asyncio.create_task(self._download_updates(updates[start : start + batch_size]))
                )

        try:
            start_downloads()
            for start in range(0, len(updates), batch_size):
                contents = await downloads.popleft()
                start_downloads()
                await asyncio.to_thread(
                    accumulator.add_updates, contents, weights[start : start + batch_size]
                )
                if batch_size == 1 and len(self._spare_buffers) < batch_limit:
                    self._spare_buffers += contents
                del contents
        finally:
            cancel_futures(downloads)
        return accumulator

    async def _download_updates(self, updates: list[AcceptedUpdate]) -> list[TensorBuffer]:
        locations = [update.location for update in updates]
        contents = await self._reader.read_small_blobs(locations) if len(locations) > 1 else {}
        return [contents.get(update.blob_key) or await self._download_update(update) for update in updates]

    async def _download_update(self, update: AcceptedUpdate) -> TensorBuffer:
        if update.is_lost:
            return bytearray(encode_tensors({}))
        spare_buffer = self._spare_buffers.pop() if self._spare_buffers else b""
        return await self._reader.read_blob(update.location, spare_buffer)

    async def _publish_model(self, version_number: int, blobs: list[bytes], last_update_number: int) -> bool:
        """Return whether `blobs` are the newest version. If not, this aggregator becomes a standby."""
        digests = [await compute_digest(data) for data in blobs]
        while True:
            uploads = [
                await upload_blob(self._router, format_model_blob_name(version_number, digest), data, digest)
                for digest, data in zip(digests, blobs, strict=True)
            ]
            request = create_publication(
                version_number, last_update_number, uploads[:1], [*uploads[1:]] or [None]
            )
            try:
                self._newest_version = version = await self._router.call_leader(
                    request, RECEIPT_TIMEOUT_SECONDS
                )
                break
            except OutcomeUnknownError:
                continue
            except ConflictError:
                await self._router.refresh_topology()
                await asyncio.sleep(_RETRY_SECONDS)
        if version != request.model:
            self._become_standby()
            return False
        self._model = _Model(version, blobs)
        self._is_blocked = False
        self._published_version_count += 1
        return True

    def _become_standby(self) -> None:
        logger.info("another aggregator has published; standing by")
        self._is_active = self._is_blocked = False
        self._model = None

    def _read_initial_model(self) -> bytes:
        try:
            return self._initial_model_path.read_bytes()
        except OSError as error:
            raise InputError(f"cannot read {self._initial_model_path}: {error.strerror}") from error


def _encode_version(accumulator: UpdateAccumulator, schema: dict[str, TensorSpec]) -> list[bytes]:
    model, state = accumulator.compute_version()
    model = {name: values.reshape(schema[name].shape) for name, values in model.items()}
    return [encode_tensors(model), *([encode_tensors(state)] if state else [])]
