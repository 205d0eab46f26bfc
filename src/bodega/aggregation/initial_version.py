"""What precedes the publication of version 0: a check of the stores' disks, and the upload of the shares."""

import asyncio
import contextlib
import logging
import statistics
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from bodega.protocol.errors import BodegaError, RetryableError
from bodega.protocol.limits import MIN_UNDERSIZED_RETAINED_COUNT
from bodega.protocol.model.aggregator_messages import FoldedSlice, FoldSlice, ListInitialSlices
from bodega.protocol.model.blob_sizes import estimate_retained_bytes
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

SHARE_SLICE_TIMEOUT_SECONDS = 120.0
_STATUS_TIMEOUT_SECONDS = 1.0
_CONCURRENT_SLICE_COUNT = 2  # Per aggregator.


class _StoreSpace(NamedTuple):
    byte_count: float  # For the versions that stay.
    spare_byte_count: float
    is_undersized: bool
    missing_quota_bytes: float


class DiskSpaceCheck:
    """A run that cannot keep its versions would stall after a few of them, so it does not start."""

    def __init__(self, context: ServiceContext) -> None:
        self.missing_byte_count = 0
        self._log_level = logging.NOTSET  # Of the last report.
        self._router = context.router
        self._retained_bytes = estimate_retained_bytes(context.config.model_schema, context.config.manifest)

    async def check_stores(self) -> bool:
        """Return whether the run may start. A store that does not answer counts as an average one."""
        topology = self._router.topology
        replies = await asyncio.gather(*map(self._fetch_space, topology.active_stores))
        if not (spaces := [space for space in replies if space is not None]):
            return False
        scale = len(replies) / len(spaces)
        byte_count = scale * sum(max(0, space.byte_count) for space in spaces)
        max_bytes = topology.blob_quorum_size * self._retained_bytes.count_bytes(
            MIN_UNDERSIZED_RETAINED_COUNT
        )
        min_bytes = max_bytes - topology.blob_quorum_size * self._retained_bytes.state
        # Only on one host is the space independent of where an outage has put the copies.
        has_many_hosts = len({topology.processes[store].machine_host for store in topology.active_stores}) > 1
        required_bytes = max_bytes if has_many_hosts else min_bytes
        if byte_count < required_bytes:  # A store must first get its own reserve.
            byte_count = scale * sum(space.byte_count for space in spaces)
        quota_bytes = _count_missing_quota_bytes(topology, replies) if has_many_hosts else 0
        self.missing_byte_count = round(max(0, required_bytes - byte_count, quota_bytes))
        if not any(space.spare_byte_count >= 0 for space in spaces):  # No store would accept an update.
            missing_byte_count = -scale * sum(space.spare_byte_count for space in spaces)
            self.missing_byte_count = max(self.missing_byte_count, round(missing_byte_count))
        undersized_count = sum(space.is_undersized for space in spaces)
        log_level = logging.ERROR if self.missing_byte_count else logging.WARNING
        if (
            self.missing_byte_count or byte_count < max_bytes or undersized_count
        ) and log_level != self._log_level:
            self._log_level = log_level
            logger.log(
                log_level,
                "the %d stores have %.1f GB beyond their shares of the next version, and %d copies of two "
                "versions need %.1f GB with one member, or %.1f GB with many; %d stores lack up to %.1f GB "
                "each for their shares of those, and %d have no room for four versions and a reserve for an "
                "outage (docs/capacity.md#disk); add disk space or nodes",
                len(replies),
                byte_count / 1e9,
                topology.blob_quorum_size,
                min_bytes / 1e9,
                max_bytes / 1e9,
                sum(space.missing_quota_bytes > 0 for space in spaces),
                max(space.missing_quota_bytes for space in spaces) / 1e9,
                undersized_count,
            )
        return not self.missing_byte_count

    async def _fetch_space(self, store: str) -> _StoreSpace | None:
        """The stores of a host share its disk. What they hold is from an earlier attempt at version 0."""
        with contextlib.suppress(BodegaError):
            status = await self._router.call_process(store, GetProcessStatus(), _STATUS_TIMEOUT_SECONDS)
            if (metrics := status.metrics).get("is_synchronized") and "version_disk_bytes" in metrics:
                store_count = self._router.topology.count_host_processes(store, ProcessRole.STORE)
                return _StoreSpace(
                    metrics["version_disk_bytes"] / store_count + metrics["stored_bytes"],
                    metrics["spare_disk_bytes"] / store_count + metrics["stored_bytes"],
                    bool(metrics["is_undersized"]),
                    metrics["missing_quota_bytes"] / store_count,
                )
        return None


def _count_missing_quota_bytes(topology: Topology, spaces: list[_StoreSpace | None]) -> float:
    """Return the bytes to add until a quorum of stores can keep their shares, and so accept updates."""
    mean_bytes = statistics.fmean(space.missing_quota_bytes for space in spaces if space)
    byte_counts = [space.missing_quota_bytes if space else mean_bytes for space in spaces]
    stores, total_bytes = [], 0.0
    for byte_count, store in sorted(zip(byte_counts, topology.active_stores, strict=True)):
        stores.append(store)
        total_bytes += byte_count
        if topology.is_blob_quorum(stores):
            break
    return total_bytes


class ShareUploader:
    """Lets each aggregator upload slices of its node's share; see initial_model.py."""

    def __init__(self, context: ServiceContext, slice_count: int) -> None:
        self._router = context.router
        self._slice_count = slice_count
        self._results: dict[int, FoldedSlice] = {}  # Of the calls since the last complete one.
        self._failed_names: dict[int, str] = {}  # By slice. The next call leaves it to the other aggregator.
        self._missing_indexes: list[int] = []

    async def upload_slices(
        self, first_request: FoldSlice, on_progress: Callable[[], None]
    ) -> list[FoldedSlice] | None:
        """Return None if a slice is left, because its aggregators are down or have failed."""
        started_indexes = set(self._results)
        failed_names, self._failed_names = self._failed_names, {}

        async def upload_share(name: str) -> None:
            with contextlib.suppress(BodegaError):
                for index in await self._router.call_process(name, ListInitialSlices()):
                    if index not in started_indexes and failed_names.get(index) != name:
                        await upload_slice(name, index)

        async def upload_slice(name: str, index: int) -> None:
            started_indexes.add(index)
            request = msgspec.structs.replace(first_request, slice_index=index)
            try:
                self._results[index] = await self._router.call_process(
                    name, request, SHARE_SLICE_TIMEOUT_SECONDS
                )
            except BodegaError as error:
                logger.warning("aggregator %s cannot upload slice %d of version 0: %s", name, index, error)
                self._failed_names[index] = name
                if isinstance(error, RetryableError):
                    raise
            on_progress()

        names = self._router.topology.get_process_names(ProcessRole.AGGREGATOR)
        await asyncio.gather(*map(upload_share, _CONCURRENT_SLICE_COUNT * names))
        missing_indexes = [index for index in range(self._slice_count) if index not in self._results]
        if not missing_indexes:
            results, self._results = self._results, {}
            return [results[index] for index in range(self._slice_count)]
        if missing_indexes != self._missing_indexes:
            logger.warning("version 0 waits for aggregators with the initial slices %s", missing_indexes)
        self._missing_indexes = missing_indexes
        return None
