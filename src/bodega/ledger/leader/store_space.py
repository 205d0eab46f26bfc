"""What the stores have last reported about their disks, and what the ledger retains as a result."""

import asyncio
from collections.abc import Callable

from bodega.ledger.commands import PublishCommand
from bodega.ledger.live_state import LiveState
from bodega.ledger.retained_models import MAX_RETAINED_BYTES
from bodega.protocol.ledger_messages import GetBlobRetention, ModelVersion
from bodega.protocol.limits import MIN_RETAINED_COUNT, MIN_UNDERSIZED_RETAINED_COUNT
from bodega.protocol.topology import Topology
from bodega.protocol.versions import CLUSTER_VERSION_6

_REFUSAL_TIMEOUT_SECONDS = 5.0
_REPORT_TIMEOUT_SECONDS = 5.0  # A store reports every second.


class StoreSpace:
    """Uploads avoid a full store, so only a majority of the stores shortens the log or the history."""

    def __init__(
        self, live: LiveState, get_topology: Callable[[], Topology], version_byte_count: int
    ) -> None:
        self._live = live
        self._version_byte_count = version_byte_count
        self._free_bytes: dict[str, tuple[int, float]] = {}  # For a version, with the time of the report.
        self._get_topology = get_topology
        self._low_stores: dict[str, bool] = {}
        self._undersized_stores: dict[str, bool] = {}
        self._full_versions: dict[str, int] = {}  # At which each store's log was full, or -1.
        self._abandoned_bases: dict[str, int] = {}  # The version, by store that has not been told yet.
        self._blocked_base_version = -1  # Of the last attempt that found no room without an outage.
        self._first_refusal = -1, 0.0  # Since the last acceptance: the count of updates, and the time.

    @property
    def is_low(self) -> bool:
        return any(map(self._low_stores.get, self._get_topology().active_stores))

    @property
    def is_log_full(self) -> bool:
        """A report from before the last checkpoint is outdated."""
        version = self._live.model.checkpoint.version if self._live.model else 0
        flags = {store: number >= version for store, number in self._full_versions.items()}
        return self._has_majority(flags) and not self.lacks_checkpoint_space

    @property
    def lacks_checkpoint_space(self) -> bool:
        """Tell whether stores are missing, and a checkpoint may not fit on the others.

        Its attempt would take their space and stop the versions, so the log goes on until it blocks uploads.
        A new leader has no reports yet, which postpones a checkpoint by one version.
        """
        if self._live.cluster_version < CLUSTER_VERSION_6:
            return False
        required_bytes = self._get_topology().blob_quorum_size * self._version_byte_count
        return self._is_outage and sum(self._list_free_bytes()) < required_bytes

    @property
    def lifts_version_limit(self) -> bool:
        """That limit is for outages. It must not block a checkpoint for which all stores are available."""
        model = self._live.model
        return model is not None and model.version == self._blocked_base_version and not self._is_outage

    @property
    def _is_outage(self) -> bool:
        topology = self._get_topology()
        return bool(topology.lost_stores) or len(self._list_free_bytes()) < len(topology.active_stores)

    def _list_free_bytes(self) -> list[int]:
        min_time = asyncio.get_running_loop().time() - _REPORT_TIMEOUT_SECONDS
        reports = filter(None, map(self._free_bytes.get, self._get_topology().active_stores))
        return [byte_count for byte_count, time in reports if time >= min_time]

    def record_report(self, report: GetBlobRetention) -> None:
        self._free_bytes[report.store] = report.version_free_byte_count, asyncio.get_running_loop().time()
        self._low_stores[report.store] = report.is_low_on_space
        self._undersized_stores[report.store] = report.is_undersized
        self._full_versions[report.store] = report.model_version if report.is_log_full else -1
        if report.has_blocked_publication and report.is_undersized:
            self._abandoned_bases = dict.fromkeys(self._get_topology().active_stores, report.model_version)
            self._blocked_base_version = -1 if self._is_outage else report.model_version

    def pop_abandoned_attempt(self, store: str) -> bool:
        """Return True once per store after an attempt at the next version has found no room.

        All stores then withdraw its slices together. If each did so alone, the repeated uploads would leave
        surplus copies on the others, for which undersized disks have no room.
        """
        base_version = self._abandoned_bases.pop(store, None)
        return self._live.model is not None and base_version == self._live.model.version

    def is_refusal_blocking(self, report: GetBlobRetention) -> bool:
        """Some undersized stores are usually full. That blocks only if most are, or no update is accepted."""
        if not (report.is_undersized and report.is_log_full) or self.is_log_full:
            return True
        now, update_count = asyncio.get_running_loop().time(), self._live.update_count
        if self._first_refusal[0] != update_count:
            self._first_refusal = update_count, now
        return now - self._first_refusal[1] >= _REFUSAL_TIMEOUT_SECONDS

    def create_command(self, model: ModelVersion) -> PublishCommand:
        """A lack of space stops the number of retained versions from growing, and never lowers it."""
        retained_count = len(self._live.retained_models)
        command = PublishCommand(model, MAX_RETAINED_BYTES)
        if self.is_low:
            version_bytes = sum(part.byte_count for part in model.slices)
            command.max_retained_bytes = min(MAX_RETAINED_BYTES, max(1, retained_count * version_bytes))
        if self._live.cluster_version >= CLUSTER_VERSION_6 and self._has_majority(self._undersized_stores):
            command.min_retained_count = min(
                max(retained_count, MIN_UNDERSIZED_RETAINED_COUNT), MIN_RETAINED_COUNT
            )
        return command

    def _has_majority(self, flags: dict[str, bool]) -> bool:
        stores = self._get_topology().active_stores
        return 2 * sum(flags.get(store, False) for store in stores) > len(stores)
