"""Decides whether a store takes a new blob: ownership, quotas, the aggregator's backlog and disk space."""

import asyncio

from bodega.protocol.blobs import parse_blob_name
from bodega.protocol.errors import AccessDeniedError, QuotaExceededError, RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.ledger_messages import GetSessionOwner
from bodega.protocol.stores.store_messages import BlobKey
from bodega.store.blob_format import BlobInfo
from bodega.store.blob_storage import BlobStorage
from bodega.store.collector import Collector
from bodega.store.settings import StoreSettings
from bodega.store.space_limits import SpaceLimits
from bodega.transport.accepted_updates import call_ledger
from bodega.transport.service import ServiceContext

_OWNER_TIMEOUT_SECONDS = 1.0
_CONTACT_RETRY_SECONDS = 0.05
_BACKLOG_RETRY_SECONDS = 0.5
_VERSION_LIMIT_RETRY_SECONDS = 1.0
_MIN_QUOTA_BYTES = 8 * 2**30
_QUOTA_UPDATE_COUNT = 4
_MIN_BACKLOG_BYTES = 64 * 2**30  # Two of the largest versions: one gathers while the other is folded.
_BACKLOG_UPDATE_COUNT = 64
# An aggregator that offers one slice for this long, without a longer gap, has found no store with room.
_SLICE_TIMEOUT_SECONDS = 10.0
_MAX_SLICE_GAP_SECONDS = 5.0


class Admission:
    def __init__(
        self,
        context: ServiceContext,
        storage: BlobStorage,
        collector: Collector,
        settings: StoreSettings,
        update_byte_count: int,
        limits: SpaceLimits,
    ) -> None:
        self.slice_refusal_times: dict[BlobKey, tuple[float, float]] = {}  # The first and the last.
        # Why replicas were refused since SpaceRecovery last looked: a member's quota, or None for disk space.
        self.replica_refusals: set[int | None] = set()
        self._name = context.process_name
        self._router = context.router
        self._storage = storage
        self._collector = collector
        self._settings = settings
        self._update_byte_count = update_byte_count
        self._pending_update_bytes = 0
        self._pending_size_pass_count = 0  # Of the collector, when that size was computed.
        self._limits = limits
        self._get_limit = context.get_limit

    @property
    def _quota_bytes(self) -> int:
        return (
            self._get_limit("member_quota_bytes")
            or self._settings.member_quota_bytes
            or max(_MIN_QUOTA_BYTES, _QUOTA_UPDATE_COUNT * self._update_byte_count)
        )

    @property
    def _max_pending_count(self) -> int:
        backlog_bytes = (
            self._get_limit("max_pending_bytes")
            or self._settings.max_pending_bytes
            or max(_MIN_BACKLOG_BYTES, _BACKLOG_UPDATE_COUNT * self._update_byte_count)
        )
        max_count = self._get_limit("max_pending_update_count") or self._settings.max_pending_update_count
        return min(max_count, -(-backlog_bytes // self._estimate_pending_update_bytes()))

    def _estimate_pending_update_bytes(self) -> int:
        """Return the mean size of the pending updates here. Sampling and exact tensors change it.

        In a large cluster a store often holds none of them, and then takes the size of the last offered one.
        """
        collector, blobs = self._collector, self._storage.index.blobs
        if self._pending_size_pass_count != collector.pass_count:
            sizes = [blob.info.byte_count for key in collector.pending_updates if (blob := blobs.get(key))]
            self._pending_update_bytes = sum(sizes) // max(1, len(sizes))
            self._pending_size_pass_count = collector.pass_count
        return self._pending_update_bytes or self._limits.update_byte_count

    @property
    def spare_byte_count(self) -> int:
        """The free space beyond what the next update needs."""
        return self._storage.free_byte_count - self._limits.update_byte_count - self._limits.update_bytes

    @property
    def version_byte_count(self) -> int:
        """The free space for versions that stay, beside an update and the least reserve."""
        return self.spare_byte_count + self._limits.reserve_bytes - self._limits.healthy_reserve_bytes

    @property
    def lacks_update_space(self) -> bool:
        return self.spare_byte_count < 0

    @property
    def is_refusing_updates(self) -> bool:
        return self.lacks_update_space or len(self._collector.pending_updates) >= self._max_pending_count

    @property
    def is_blocking_publication(self) -> bool:
        return any(
            last - first >= _SLICE_TIMEOUT_SECONDS for first, last in self.slice_refusal_times.values()
        )

    def get_min_free_bytes(self, info: BlobInfo, is_replica: bool) -> int:
        if info.session_id is None:
            return self._limits.model_bytes
        return self._limits.repair_bytes if is_replica else self._limits.update_bytes

    async def check_owner(self, peer: Peer, session_id: int) -> None:
        owners = self._collector.session_owners
        if owners.get(session_id) != peer.member_number:  # A restored ledger uses session ids again.
            self._check_ledger_contact()
            owners[session_id] = await call_ledger(
                self._router, GetSessionOwner(session_id), _OWNER_TIMEOUT_SECONDS
            )
        if owners[session_id] != peer.member_number:
            raise AccessDeniedError(f"session {session_id} does not belong to member {peer.name!r}")

    def admit_blob(self, info: BlobInfo, is_replica: bool) -> None:
        """Raise unless the store can start on this blob now, or sign again for one that it has.

        `is_replica` means that another store has the first copy. Only an update with a quorum is aggregated
        and deleted, so a replica may use space and quota for one update that first copies may not use.
        """
        if self._name not in self._router.topology.active_stores:
            raise RequestRefusedError(f"{self._name} takes no new blobs")
        self._check_ledger_contact()
        if info.key not in self._storage.index.blobs:
            try:
                if info.session_id is not None:
                    self._limits.record_update_size(info.byte_count)
                    self._check_quotas(info, is_replica)
                elif self._limits.has_version_limit and not self._collector.is_version_limit_lifted:
                    self._check_version_limit(info)
                self._check_space(info, is_replica)
            except RequestRefusedError:
                if info.session_id is None:
                    self._record_slice_refusal(info.key)
                else:
                    self._collector.has_refused_update = True
                raise

    def _check_space(self, info: BlobInfo, is_replica: bool) -> None:
        try:
            self._storage.check_space(info, self.get_min_free_bytes(info, is_replica))
        except RequestRefusedError:
            self._collector.has_lacked_space |= info.session_id is not None
            if is_replica and info.session_id is not None:
                self.replica_refusals.add(None)
            raise

    def _check_version_limit(self, info: BlobInfo) -> None:
        storage, version = self._storage, parse_blob_name(*info.key).model_version
        infos = [blob.info for blob in storage.index.models.values()]
        infos += [
            upload.info for upload in storage.partial_uploads.values() if upload.info.session_id is None
        ]
        stored_byte_count = sum(
            other.byte_count for other in infos if parse_blob_name(*other.key).model_version == version
        )
        if self._limits.exceeds_version_limit(stored_byte_count, info.byte_count):
            raise RequestRefusedError(
                f"the update store is low on disk space: {self._name} has {stored_byte_count} bytes of "
                f"version {version}, and {info.byte_count} more would leave no reserve for the next one",
                retry_after_seconds=_VERSION_LIMIT_RETRY_SECONDS,
            )

    def _record_slice_refusal(self, key: BlobKey) -> None:
        now = asyncio.get_running_loop().time()
        self.slice_refusal_times = {
            other_key: times
            for other_key, times in self.slice_refusal_times.items()
            if now - times[1] <= _MAX_SLICE_GAP_SECONDS
        }
        self.slice_refusal_times[key] = self.slice_refusal_times.get(key, (now, now))[0], now

    def _check_ledger_contact(self) -> None:
        """The leader may be unable to confirm this store's receipts, so another store serves sooner."""
        if not self._collector.has_ledger_contact:
            raise RequestRefusedError(
                f"{self._name} does not reach the ledger's leader", retry_after_seconds=_CONTACT_RETRY_SECONDS
            )

    def _check_quotas(self, info: BlobInfo, is_replica: bool) -> None:
        member_quota_bytes = self._quota_bytes
        if info.byte_count > member_quota_bytes:
            raise QuotaExceededError(f"an update of {info.byte_count} bytes exceeds {member_quota_bytes=}")
        stored_byte_count = self._storage.index.member_byte_counts[info.member_number]
        max_byte_count = member_quota_bytes - (0 if is_replica else info.byte_count)
        if stored_byte_count > max_byte_count:
            stored_byte_count -= self._collector.count_logged_bytes(info.member_number)
        if stored_byte_count > max_byte_count:
            if is_replica:
                self.replica_refusals.add(info.member_number)
            raise RequestRefusedError(
                f"the member has {stored_byte_count} bytes on {self._name}, and {info.byte_count} more would "
                f"exceed its quota of {member_quota_bytes}; aggregation of its updates or the end of its "
                "session frees them",
                retry_after_seconds=_BACKLOG_RETRY_SECONDS,
            )
        if (pending_count := len(self._collector.pending_updates)) >= self._max_pending_count:
            raise RequestRefusedError(
                f"the aggregator is {pending_count} updates behind, so {self._name} takes no new ones",
                retry_after_seconds=_BACKLOG_RETRY_SECONDS,
            )
