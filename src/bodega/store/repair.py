"""Fetches the needed blobs that this store should hold but does not, from the other stores."""

import asyncio
import collections
import contextlib
import itertools
import logging
from collections.abc import Iterator

import msgspec

from bodega.protocol.blobs import BlobLocation, parse_blob_name
from bodega.protocol.errors import BodegaError, NotFoundError, RetryableError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model.blob_sizes import compute_batch_size
from bodega.protocol.stores.store_messages import BlobChunk, BlobKey, BlobRange
from bodega.protocol.topology import Topology
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.settings import StoreSettings
from bodega.store.space_limits import SpaceLimits
from bodega.store.version_share import MIN_COPY_COUNT
from bodega.transport.blobs import BlobReader, find_blobs
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

_WORKER_COUNT = 4
_STALL_TIMEOUT_SECONDS = 30.0
_CONFIRMATION_TIMEOUT_SECONDS = 2.0  # With the collection interval, it bounds the reaction to a silent store.
_MAX_RETAINED_BLOBS_PER_PASS = 64  # So that a lost copy of an update does not wait for the whole history.
_LOST_VERSION_RETRY_SECONDS = 30.0
_HEALING_TIME_FRACTION = 0.25  # One transfer runs for this part of the time, however slow the links are.


def is_third_copy(topology: Topology, store: str, location: BlobLocation) -> bool:
    return store not in location.receipt_stores and topology.is_blob_quorum(location.receipt_stores)


def choose_location(topology: Topology, store: str, locations: list[BlobLocation]) -> BlobLocation:
    """Of the locations of one blob, return one that assigns it to `store`, by a receipt if possible."""

    def rank_location(location: BlobLocation) -> tuple[bool, bool]:
        stores = topology.get_blob_stores(location.name, location.receipt_stores)
        return store in stores, store in location.receipt_stores

    return max(locations, key=rank_location) if len(locations) > 1 else locations[0]


def is_healing_copy(topology: Topology, store: str, location: BlobLocation) -> bool:
    """Tell whether the copy replaces that of a lost store, and two others remain. It is then not urgent."""
    if store in location.receipt_stores or topology.lost_stores.isdisjoint(location.receipt_stores):
        return False
    return sum(name in topology.active_stores for name in location.receipt_stores) >= MIN_COPY_COUNT


class Repairer:
    def __init__(
        self,
        context: ServiceContext,
        storage: BlobStorage,
        collector: Collector,
        settings: StoreSettings,
        update_byte_count: int,
        limits: SpaceLimits,
    ) -> None:
        self.missing_blob_count = 0
        self.repaired_blob_count = 0
        self.lost_versions: dict[int, float] = {}  # Retained versions that no store had, and when.
        self._name = context.process_name
        self._router = context.router
        self._storage = storage
        self._collector = collector
        self._is_missing = collector.is_missing
        self._repaired_state = (b"", 0)  # The incarnation and the topology's digest.
        self._deferred_blob_count = 0  # Of retained versions, for lack of space.
        self._healing_time = 0.0  # When the next healing copy may start.
        self._settings = settings
        self._limits = limits
        self._update_byte_count = update_byte_count
        self._batch_size = compute_batch_size(update_byte_count)
        self._reader = BlobReader(
            context.router, excluded_store=context.process_name, node=context.config.name, purpose=None
        )
        self._absence_times: dict[BlobKey, float] = {}  # When each needed blob was first found absent.
        self._foreign_keys: set[BlobKey] = set()  # Of needed blobs that belong on other stores.
        self._candidate_keys: dict[BlobKey, None] = {}  # Of all other needed blobs.
        self._assignment_updates: dict[BlobKey, AcceptedUpdate] = {}
        self._assigned_update_count = 0  # Of `_assignment_updates`, in the previous pass.
        self._assignment_model: ModelVersion | None = None
        self._assignment_topology: Topology | None = None
        # This store's slices, by version and digest. A restored ledger uses version numbers again.
        self._retained_assignments: dict[tuple[int, bytes], list[BlobLocation]] = {}

    @property
    def has_caught_up(self) -> bool:
        """Whether it has each blob that it lacked at its start, has lost or has been assigned since."""
        return self._repaired_state == (self._collector.incarnation, self._router.topology.digest)

    async def run(self) -> None:
        """Repair after each pass of the collector."""
        collector, pass_count = self._collector, 0
        while True:
            await collector.wait_for_pass(pass_count + 1)
            locations = self._find_missing_blobs(is_first_pass=not pass_count)
            pass_count = collector.pass_count
            incarnation = collector.incarnation if collector.is_incarnation_reported else b""
            state = incarnation, collector.listed_topology_digest
            locations = await self._remove_postponed_copies(locations)
            due_count = len(locations) + _MAX_RETAINED_BLOBS_PER_PASS
            locations += self._iter_missing_retained_blobs()
            self.missing_blob_count = len(locations) + self._deferred_blob_count
            urgent_locations = [part for part in locations[:due_count] if not self._is_healing_copy(part)]
            await self._repair_blobs(urgent_locations)
            await self._heal_blobs(list(filter(self._is_healing_copy, locations)))
            self.missing_blob_count = sum(self._is_missing(location.key) for location in locations)
            self.missing_blob_count += self._deferred_blob_count
            if not self.missing_blob_count:
                self._repaired_state = state

    def _find_missing_blobs(self, is_first_pass: bool) -> list[BlobLocation]:
        """A copy with a receipt is due at once. The third waits, as most blobs are needed only briefly."""
        now, topology = asyncio.get_running_loop().time(), self._router.topology
        model, updates = self._collector.model, self._collector.needed_updates
        model_locations = model.locations_by_key if model else {}
        self._update_candidate_keys()
        known_times, self._absence_times = self._absence_times, {}
        delay_seconds = self._settings.third_copy_delay_seconds
        has_spare_space = (
            self._storage.free_byte_count - self._update_byte_count >= self._limits.third_copy_bytes
        )
        blobs, locations = self._storage.index.blobs, []
        for key in [key for key in self._candidate_keys if key not in blobs]:
            location = choose_location(
                topology, self._name, model_locations.get(key) or [updates[key].location]
            )
            # After a start, the blob may have been waiting for any length of time.
            time = self._absence_times[key] = known_times.get(
                key, now - delay_seconds if is_first_pass else now
            )
            is_old = time <= now - delay_seconds
            is_due = (has_spare_space and is_old) or not is_third_copy(topology, self._name, location)
            if not (is_due or is_old):
                continue
            if self._name not in topology.get_blob_stores(location.name, location.receipt_stores):
                self._foreign_keys.add(key)
                del self._candidate_keys[key]
            elif is_due:
                locations.append(location)
        return locations

    def _update_candidate_keys(self) -> None:
        """Between two versions the collector only appends updates, so a pass skips other stores' blobs."""
        topology, model, updates = (
            self._router.topology,
            self._collector.model,
            self._collector.needed_updates,
        )
        if topology is not self._assignment_topology:
            self._foreign_keys, self._retained_assignments = set(), {}
        elif model is self._assignment_model and updates is self._assignment_updates:
            new_keys = list(itertools.islice(reversed(updates), len(updates) - self._assigned_update_count))
            self._candidate_keys |= dict.fromkeys(reversed(new_keys))
            self._assigned_update_count = len(updates)
            return
        keys = (*(model.locations_by_key if model else ()), *updates)
        self._foreign_keys.intersection_update(keys)
        self._candidate_keys = {key: None for key in keys if key not in self._foreign_keys}
        self._assignment_topology, self._assignment_model = topology, model
        self._assignment_updates, self._assigned_update_count = updates, len(updates)

    async def _remove_postponed_copies(self, locations: list[BlobLocation]) -> list[BlobLocation]:
        """Omit the third copies of recent large updates that a quorum of their receipt stores confirms now.

        Such an update is usually deleted with the next version, and a third copy adds half to its cost.
        """
        topology = self._router.topology
        min_time = asyncio.get_running_loop().time() - self._settings.confirmed_third_copy_delay_seconds
        keys_by_store = collections.defaultdict[str, list[BlobKey]](list)
        holders = collections.defaultdict[BlobKey, list[str]](list)
        for location in locations:
            if (
                self._update_byte_count > MAX_BLOB_CHUNK_BYTES
                and location.key in self._collector.pending_updates
                and self._absence_times[location.key] > min_time
                and is_third_copy(topology, self._name, location)
            ):
                for store in location.receipt_stores:
                    keys_by_store[store].append(location.key)

        async def confirm_copies(store: str) -> None:
            with contextlib.suppress(RetryableError, TimeoutError):
                async with asyncio.timeout(_CONFIRMATION_TIMEOUT_SECONDS):
                    for key in await find_blobs(self._router, store, keys_by_store[store]):
                        holders[key].append(store)

        if not keys_by_store:
            return locations
        await asyncio.gather(
            *(confirm_copies(store) for store in topology.active_stores if store in keys_by_store)
        )
        return [location for location in locations if not topology.is_blob_quorum(holders[location.key])]

    def _iter_missing_retained_blobs(self) -> Iterator[BlobLocation]:
        """The newest come first. Those that would take the room for the next version wait."""
        collector, topology = self._collector, self._router.topology
        min_time = asyncio.get_running_loop().time() - _LOST_VERSION_RETRY_SECONDS
        known_assignments, self._retained_assignments = self._retained_assignments, {}
        lost_versions, self.lost_versions = self.lost_versions, {}
        self._deferred_blob_count = 0
        spare_byte_count = self._storage.free_byte_count - self._limits.repair_bytes
        for version, model in reversed(collector.retained_models.items()):
            if collector.model is None or version >= collector.model.version:
                continue
            if (locations := known_assignments.get((version, model.digest))) is None:
                locations = [
                    location
                    for location in model.weight_locations
                    if self._name in topology.get_retaining_stores(location)
                ]
            self._retained_assignments[version, model.digest] = locations
            if locations := [location for location in locations if self._is_missing(location.key)]:
                if version in lost_versions:
                    self.lost_versions[version] = lost_versions[version]
                if lost_versions.get(version, min_time) <= min_time:
                    spare_byte_count -= len(locations) * max(
                        (part.byte_count for part in model.slices), default=0
                    )
                    if spare_byte_count > 0:
                        yield from locations
                    else:
                        self._deferred_blob_count += len(locations)

    def _is_healing_copy(self, location: BlobLocation) -> bool:
        return is_healing_copy(self._router.topology, self._name, location)

    async def _heal_blobs(self, locations: list[BlobLocation]) -> None:
        """Use only space and time that new updates and versions do not need. The next pass continues."""
        loop, size = asyncio.get_running_loop(), self._batch_size
        if (start_time := loop.time()) < self._healing_time:
            return
        end_time = start_time + _HEALING_TIME_FRACTION * self._settings.collection_interval_seconds
        slices = self._collector.model.slices if self._collector.model else ()
        byte_count = max([self._limits.update_byte_count, *(2 * part.byte_count for part in slices)])
        for start in range(0, len(locations), size):
            # A refusal would follow the read of the first chunk. A slice's state is twice its size.
            if self._storage.free_byte_count - byte_count < self._limits.healing_bytes:
                break
            await self._repair_batches(iter([locations[start : start + size]]))
            if loop.time() >= end_time:
                break
        self._healing_time = start_time + (loop.time() - start_time) / _HEALING_TIME_FRACTION

    async def _repair_blobs(self, locations: list[BlobLocation]) -> None:
        size = self._batch_size
        batches = (locations[start : start + size] for start in range(0, len(locations), size))
        async with asyncio.TaskGroup() as workers:
            for _ in range(min(len(locations), _WORKER_COUNT)):
                workers.create_task(self._repair_batches(batches))

    async def _repair_batches(self, batches: Iterator[list[BlobLocation]]) -> None:
        for batch in batches:
            locations = {location.key: location for location in batch if self._is_missing(location.key)}
            contents = (
                await self._reader.read_small_blobs([*locations.values()]) if len(locations) > 1 else {}
            )
            await asyncio.gather(*(self._repair_blob(locations[key], data) for key, data in contents.items()))
            for key, location in locations.items():
                if key not in contents:
                    await self._repair_blob(location, None)

    async def _repair_blob(self, location: BlobLocation, data: bytes | None) -> None:
        key = location.key
        if not self._is_missing(key):
            return
        try:
            if data is None:
                await self._copy_chunks(location)
            else:
                await self._write_chunk(location, 0, BlobChunk(len(data), data))
        except (BodegaError, TimeoutError) as error:
            if self._is_missing(key):
                logger.warning("cannot repair %s yet: %r", key[0], error)
                if isinstance(error, NotFoundError) and self._collector.is_retained(key):
                    self.lost_versions[parse_blob_name(*key).model_version] = (
                        asyncio.get_running_loop().time()
                    )
                if isinstance(error, NotFoundError):
                    await self._collector.report_unavailable_blob(key)
        if key in self._storage.index.blobs:
            self.repaired_blob_count += 1
            self.missing_blob_count -= 1

    async def _copy_chunks(self, location: BlobLocation) -> None:
        key, offset = location.key, 0
        async with contextlib.aclosing(self._reader.iter_blob(location)) as chunks:
            while self._is_missing(key):
                async with asyncio.timeout(_STALL_TIMEOUT_SECONDS):
                    chunk = await anext(chunks, None)
                if chunk is None or await self._write_chunk(location, offset, chunk) <= offset:
                    return
                offset += len(chunk.data)

    async def _write_chunk(self, location: BlobLocation, offset: int, chunk: BlobChunk) -> int:
        key = location.key
        if not self._is_missing(key):
            return 0
        update = self._collector.needed_updates.get(key)
        session_id, member_number = (update.session_id, update.member_number) if update else (None, 0)
        update_number = self._collector.collected_update_number
        info = BlobInfo(*key, chunk.byte_count, session_id, member_number, update_number)
        min_free_bytes = self._get_min_free_bytes(location)
        if isinstance(chunk, BlobRange) and len(chunk.norms) == len(info.norms):
            info = msgspec.structs.replace(info, norms=chunk.norms)
            return await self._storage.write_chunk(info, offset, chunk.data, min_free_bytes, rules=None)
        return await self._storage.write_chunk(info, offset, chunk.data, min_free_bytes)

    def _get_min_free_bytes(self, location: BlobLocation) -> int:
        if is_third_copy(self._router.topology, self._name, location):
            return self._limits.third_copy_bytes
        if self._is_healing_copy(location):
            return self._limits.healing_bytes
        model = self._collector.model
        return (
            self._limits.model_bytes
            if model and location.key in model.blob_keys
            else self._limits.repair_bytes
        )
