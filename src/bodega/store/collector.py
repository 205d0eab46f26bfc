"""Follows the ledger to learn which blobs are needed, and deletes the others.

Each deletion rests on facts that a committed ledger prefix shows and that never change back:
- an update, if a published checkpoint contains it and no log segment needs it;
- any other blob of a session, if the session has expired and no needed update names that blob;
- a slice of a model or its state, if it is not in the published version and its version is not higher. The
  weights of the versions that the ledger retains stay, however short the disk is.

Only a restore takes such facts back. So each request names the prefix that this store knows, and a ledger
that lacks it makes the store forget all that it has learned.
"""

import asyncio
import collections
import logging
import math

import msgspec

from bodega.protocol.blobs import BlobLocation, parse_blob_name
from bodega.protocol.errors import HistoryLostError
from bodega.protocol.history import START_MARK
from bodega.protocol.ledger_messages import AcceptedUpdate, GetBlobRetention, GetModelVersion, ModelVersion
from bodega.protocol.limits import DOWNLOAD_TIMEOUT_SECONDS
from bodega.protocol.process_messages import MIN_PARTITION_SECONDS
from bodega.protocol.stores.store_messages import BlobKey
from bodega.protocol.timeouts import FAILOVER_SECONDS
from bodega.protocol.topology import ProcessRole
from bodega.runtime.batch_interval import compute_batch_delay
from bodega.runtime.waiting import ChangeSignal
from bodega.store.blob_storage import BlobStorage
from bodega.store.partial_upload import PartialUpload
from bodega.store.settings import StoreSettings
from bodega.store.space_limits import SpaceLimits, StoreUsage
from bodega.transport.accepted_updates import LIST_PAGE_UPDATES, call_ledger, list_updates
from bodega.transport.blobs import locate_blobs
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

_MAX_COLLECTED_UPDATES_PER_PASS = 16 * LIST_PAGE_UPDATES
_LATE_UPLOAD_TIMEOUT_SECONDS = 10.0
_MAX_LATE_NAME_COUNT = 65_536
_PASSES_PER_OWNER_CHECK = 10  # Of the sessions that have no blob here.
_MIN_INTERVAL_SECONDS = 0.01
_CONTACT_TIMEOUT_SECONDS = FAILOVER_SECONDS  # During a failover, a refusal would send uploads to dead stores.


class Collector:
    def __init__(
        self,
        context: ServiceContext,
        storage: BlobStorage,
        settings: StoreSettings,
        limits: SpaceLimits,
    ) -> None:
        """Without room for an update, unretained old models are deleted even if they are in use."""
        self.download_names: set[str] = set()  # Of large models, from this store since the last pass.
        self.has_refused_update = False  # Since the last pass, for a limit that a version would relieve.
        self.has_lacked_space = False  # For such an update.
        self.has_blocked_publication = False  # Since the last pass.
        self.is_attempt_abandoned = False  # At the next version, by the ledger's last reply.
        self.is_version_limit_lifted = False  # By the same reply.
        self.pass_count = 0
        self.listed_topology_digest = 0  # Of the topology at the start of the last finished pass.
        self.deleted_blob_count = 0
        self.pass_finished = ChangeSignal()
        self._context = context
        self._challenge = b""
        self._listed_downloads: list[str] = []  # By the ledger's last reply.
        self._download_deadlines: dict[str, float] = {}  # Of those that an earlier leader has listed.
        self._router = context.router
        self._storage = storage
        self._index = storage.index
        self._settings = settings
        self._limits = limits
        self._contact_deadline = math.inf  # Of the request to the ledger that is in flight.
        self._reset_ledger_state()

    def _reset_ledger_state(self) -> None:
        self.model: ModelVersion | None = None
        self.retained_models: dict[int, ModelVersion] = {}  # By version. Only their weights are kept.
        self.pending_updates: dict[BlobKey, AcceptedUpdate] = {}  # Accepted, and not in `model`.
        self.needed_updates: dict[BlobKey, AcceptedUpdate] = {}  # Those, and the ones in its log.
        self._min_checkpoint_number = self._min_log_start_number = 0  # See GetBlobRetention.
        self.collected_update_number = 0
        self.session_owners: dict[int, int] = {}  # Expired sessions are removed.
        self._mark = START_MARK
        self._nonce = self._router.runtime.random.randbytes(8)
        self._reported_incarnation = b""
        self._supersession_times: dict[str, float] = {}  # By download name.
        self._retained_keys: set[BlobKey] = set()
        self._newest_keys: frozenset[BlobKey] = frozenset()  # Of `model`, without its closed segments.
        self._listed_update_number = 0
        self._selected_numbers = (-1, -1)  # After which `needed_updates` and `pending_updates` start.
        self._listed_session_id = 0
        # Recently aggregated updates. A retried upload or replication may still bring a copy, and a
        # refused sample has the same name with another digest.
        self._late_names: collections.OrderedDict[str, None] = collections.OrderedDict()

    @property
    def incarnation(self) -> bytes:
        """Differs after each start and each lost copy, so that the ledger distrusts earlier receipts."""
        return self._nonce + self._storage.withdrawn_blob_count.to_bytes(4, "little")

    @property
    def is_incarnation_reported(self) -> bool:
        """Whether `is_missing` covers every blob that the ledger takes on a receipt for a lost copy."""
        return self._reported_incarnation == self.incarnation

    @property
    def has_ledger_contact(self) -> bool:
        return bool(self._reported_incarnation) and asyncio.get_running_loop().time() < self._contact_deadline

    @property
    def has_lost_ledger_contact(self) -> bool:
        """Whether the missing answer of the ledger has made this store refuse for MIN_PARTITION_SECONDS."""
        return asyncio.get_running_loop().time() >= self._contact_deadline + MIN_PARTITION_SECONDS

    def is_retained(self, key: BlobKey) -> bool:
        return key in self._retained_keys

    def is_missing(self, key: BlobKey) -> bool:
        """Tell whether the ledger needs the blob and this store lacks it. It may belong on other stores."""
        return key not in self._index.blobs and (
            key in self.needed_updates
            or key in self._retained_keys
            or (self.model is not None and key in self.model.blob_keys)
        )

    def list_needed_locations(self) -> list[BlobLocation]:
        return [
            *(self.model.blob_locations if self.model else ()),
            *(location for model in self.retained_models.values() for location in model.weight_locations),
            *(update.location for update in self.needed_updates.values()),
        ]

    def count_logged_bytes(self, member_number: int | None = None) -> int:
        """Return the bytes of the updates here that only the log needs: of one member, or of all."""
        return sum(
            blob.info.byte_count
            for key, update in self.needed_updates.items()
            if member_number in (None, update.member_number)
            and key not in self.pending_updates
            and (blob := self._index.blobs.get(key))
        )

    async def report_unavailable_blob(self, key: BlobKey) -> None:
        """Ask for a checkpoint while owners have the blob's result. If it is lost, its segments also end."""
        if self.model is None or not self.model.log:
            return
        checkpoints = (segment.checkpoint for segment in self.model.log)
        numbers = [part.last_update_number + 1 for part in checkpoints if key in part.blob_keys]
        if update := self.needed_updates.get(key):
            numbers.append(update.update_number)
        if (number := max(numbers, default=0)) <= self._min_log_start_number:
            return
        self._min_checkpoint_number, nonce = max(self._min_checkpoint_number, number), self._nonce
        stores = self._router.topology.get_process_names(ProcessRole.STORE)
        # A read error may be transient on every store, so it does not confirm a loss.
        stores_by_key, silent_stores = await locate_blobs(
            self._router, stores, [key], includes_unreadable=True
        )
        if stores_by_key[key] or silent_stores:
            return
        newest = await call_ledger(self._router, GetModelVersion())  # Stores delete what has left its log.
        if newest and newest.log_start_number < number and nonce == self._nonce:
            logger.error("no store has %s, so the model versions that need it leave the log", key[0])
            self._min_log_start_number = max(self._min_log_start_number, number)

    async def wait_for_pass(self, pass_count: int) -> None:
        await self.pass_finished.wait_until(lambda: self.pass_count >= pass_count)

    async def run(self) -> None:
        while True:
            try:
                await self._run_pass()
            except HistoryLostError:
                logger.warning("the ledger was restored to before %s; reading its state again", self._mark)
                self._reset_ledger_state()
                continue
            except OSError as error:
                logger.warning("cannot reclaim disk space: %s", error)
            interval_seconds = max(self._settings.collection_interval_seconds, _MIN_INTERVAL_SECONDS)
            await asyncio.sleep(compute_batch_delay(self._router.runtime.get_unix_time(), interval_seconds))

    async def _run_pass(self) -> None:
        uploading_ids = filter(
            None, (upload.info.session_id for upload in self._storage.partial_uploads.values())
        )
        idle_ids = () if self.pass_count % _PASSES_PER_OWNER_CHECK else self.session_owners
        session_ids = list(dict.fromkeys([*self._index.session_blobs, *uploading_ids, *idle_ids]))
        download_names, self.download_names = sorted(self.download_names), set()
        has_refused_update, self.has_refused_update = self.has_refused_update, False
        has_lacked_space, self.has_lacked_space = self.has_lacked_space, False
        has_blocked_publication, self.has_blocked_publication = self.has_blocked_publication, False
        self._contact_deadline = asyncio.get_running_loop().time() + _CONTACT_TIMEOUT_SECONDS
        incarnation, topology_digest = self.incarnation, self._router.topology.digest
        usage = self._record_usage()
        is_low_on_space = (
            has_lacked_space
            or self._limits.is_undersized
            or self._storage.free_byte_count < self._limits.retention_bytes
        )
        retention = await call_ledger(
            self._router,
            GetBlobRetention(
                session_ids,
                self._listed_session_id,
                self._context.process_name,
                incarnation,
                download_names,
                max(self.retained_models, default=-1),
                self._mark,
                self._challenge,
                is_low_on_space,
                topology_version=self._router.topology.version,
                has_refused_update=has_refused_update,
                model_version=self.model.version if self.model else -1,
                min_checkpoint_number=self._min_checkpoint_number,
                min_log_start_number=self._min_log_start_number,
                is_undersized=self._limits.is_undersized,
                is_log_full=has_lacked_space or (is_low_on_space and self._is_log_full(usage)),
                version_free_byte_count=self._limits.count_version_free_bytes(usage),
                has_blocked_publication=has_blocked_publication,
            ),
        )
        self._contact_deadline = math.inf
        # The store admits no blob before its first pass, so none is validated without these names.
        self._storage.optional_buffer_names = retention.optional_buffer_names
        self._record_downloads(retention.downloaded_versions, retention.challenge != self._challenge)
        self._mark, self._challenge = retention.mark, retention.challenge
        self.is_attempt_abandoned = retention.is_attempt_abandoned
        self.is_version_limit_lifted = retention.lifts_version_limit
        self.session_owners.update(retention.session_owners)
        self._listed_session_id = max(retention.session_owners, default=self._listed_session_id)
        if retention.model and (self.model is None or retention.model.version > self.model.version):
            self.model, self._newest_keys = retention.model, _list_own_keys(retention.model)
        for model in retention.retained_models:
            self.retained_models[model.version] = model
            self._retained_keys.update(location.key for location in model.weight_locations)
        for version in self.retained_models.keys() - retention.retained_versions:
            locations = self.retained_models.pop(version).weight_locations
            self._retained_keys.difference_update(location.key for location in locations)
        released_number = self.model.log_start_number if self.model else 0
        await self._refresh_needed_updates(released_number, retention.last_update_number)
        if not self._reported_incarnation:
            infos = (blob.info for blob in self._index.blobs.values() if blob.info.member_number)
            self.collected_update_number = min(
                [released_number, *(info.collected_update_number for info in infos)]
            )
        self._reported_incarnation, self.listed_topology_digest = incarnation, topology_digest
        self.pass_count += 1
        self.pass_finished.notify_waiters()
        self._collect_expired_sessions(retention.expired_session_ids)
        self._record_usage()
        self._collect_models([*self._listed_downloads, *self._download_deadlines])
        await self._collect_released_updates(released_number)
        await self._discard_abandoned_uploads(frozenset(retention.expired_session_ids))
        await self._storage.reclaim_space(self.collected_update_number)

    def _record_usage(self) -> StoreUsage:
        """Superseded blobs and closed segments do not count as versions, so the reserve displaces them."""
        newest_version = self.model.version if self.model else -1
        partial_infos = [upload.info for upload in self._storage.partial_uploads.values()]
        retained_byte_count = unpublished_byte_count = 0
        for info in (*partial_infos, *(blob.info for blob in self._index.models.values())):
            if info.key in self._newest_keys or info.key in self._retained_keys:
                retained_byte_count += info.byte_count
            elif info.session_id is None and parse_blob_name(*info.key).model_version > newest_version:
                unpublished_byte_count += info.byte_count
        usage = StoreUsage(
            self._storage.free_byte_count,
            self._index.member_byte_counts.total() + sum(info.byte_count for info in partial_infos),
            retained_byte_count,
            unpublished_byte_count,
            len(self.retained_models),
        )
        self._limits.record_usage(usage)
        return usage

    def _is_log_full(self, usage: StoreUsage) -> bool:
        """The other half of the room for updates is for those that arrive during the checkpoint."""
        model_byte_count = sum(blob.info.byte_count for blob in self._index.models.values())
        superseded_byte_count = max(
            0, model_byte_count - usage.retained_byte_count - usage.unpublished_byte_count
        )
        return self._limits.lacks_space(usage, self.count_logged_bytes() - superseded_byte_count)

    def _record_downloads(self, download_names: list[str], has_new_challenge: bool) -> None:
        """Each leader sends a new challenge, and knows of no read before its election."""
        now = asyncio.get_running_loop().time()
        deadlines = {name: time for name, time in self._download_deadlines.items() if time > now}
        if has_new_challenge:
            deadlines |= dict.fromkeys(self._listed_downloads, now + DOWNLOAD_TIMEOUT_SECONDS)
        self._listed_downloads, self._download_deadlines = download_names, deadlines

    async def _refresh_needed_updates(self, released_number: int, last_update_number: int) -> None:
        """Every store lists every update, so the known ones are read again only after a new version."""
        self._listed_update_number = max(self._listed_update_number, released_number)
        aggregated_number = self.model.last_update_number if self.model else 0
        while (missing_count := last_update_number - self._listed_update_number) > 0:
            updates = await list_updates(
                self._router,
                self._listed_update_number,
                missing_count,
                self._settings.collection_interval_seconds,
                self._mark,
            )
            new_updates = {update.blob_key: update for update in updates}
            self.needed_updates |= new_updates
            self.pending_updates |= _select_later_updates(new_updates, aggregated_number)
            self._listed_update_number += len(updates)
        numbers = released_number, aggregated_number
        if numbers == self._selected_numbers:
            return
        self._selected_numbers = numbers
        for key, update in self.needed_updates.items():  # These need not be listed again.
            if (
                self._reported_incarnation
                and update.update_number == self.collected_update_number + 1 <= released_number
            ):
                self._late_names[key[0]] = None
                self.collected_update_number += 1
        self.needed_updates = _select_later_updates(self.needed_updates, released_number)
        self.pending_updates = _select_later_updates(self.needed_updates, aggregated_number)

    def _collect_expired_sessions(self, session_ids: list[int]) -> None:
        for session_id in session_ids:
            self.session_owners.pop(session_id, None)
            for key in list(self._index.session_blobs.get(session_id, ())):
                if key not in self.needed_updates:
                    self.delete_blob(key)

    async def _collect_released_updates(self, released_number: int) -> None:
        update_count = min(released_number - self.collected_update_number, _MAX_COLLECTED_UPDATES_PER_PASS)
        for update in await list_updates(
            self._router, self.collected_update_number, update_count, mark=self._mark
        ):
            self._late_names[update.blob_key[0]] = None
            self.collected_update_number = update.update_number
        for key in [key for key in self._index.blobs if key[0] in self._late_names]:
            self.delete_blob(key)
        while len(self._late_names) > _MAX_LATE_NAME_COUNT:
            self._late_names.popitem(last=False)

    async def _discard_abandoned_uploads(self, expired_session_ids: frozenset[int]) -> None:
        now = asyncio.get_running_loop().time()

        def is_abandoned(upload: PartialUpload) -> bool:
            idle_seconds = now - upload.last_activity_time
            key = upload.info.key
            return (
                idle_seconds > self._settings.partial_timeout_seconds
                or (idle_seconds > _LATE_UPLOAD_TIMEOUT_SECONDS and key[0] in self._late_names)
                or (upload.info.session_id in expired_session_ids and key not in self.needed_updates)
            )

        await self._storage.discard_partial_uploads(is_abandoned)

    def _collect_models(self, download_names: list[str]) -> None:
        """A version's slices are on many stores, so `download_names` covers all stores."""
        if self.model is None:
            return
        now = asyncio.get_running_loop().time()
        published_keys = self.model.blob_keys
        required_free_bytes = self._limits.update_bytes + self._limits.update_byte_count
        missing_byte_count = required_free_bytes - self._storage.free_byte_count
        supersession_times = {}
        for key, blob in list(self._index.models.items()):  # The oldest come first.
            if key in published_keys or key in self._retained_keys:
                continue
            name = parse_blob_name(*key)
            if name.model_version > self.model.version:
                continue
            time = self._supersession_times.get(name.download_name, now)
            supersession_times[name.download_name] = time
            is_due = (
                now - time >= self._settings.model_retention_seconds
                and name.download_name not in download_names
            )
            if is_due or missing_byte_count > 0:
                self.delete_blob(key)
                missing_byte_count -= blob.info.byte_count
        self._supersession_times = supersession_times

    def delete_blob(self, key: BlobKey) -> None:
        self.deleted_blob_count += self._index.remove_blob(key)


def _list_own_keys(model: ModelVersion) -> frozenset[BlobKey]:
    own_log = model.log[-1:] if model.is_logged else ()
    return (
        model if len(own_log) == len(model.log) else msgspec.structs.replace(model, log=own_log)
    ).blob_keys


def _select_later_updates(
    updates: dict[BlobKey, AcceptedUpdate], update_number: int
) -> dict[BlobKey, AcceptedUpdate]:
    return {key: update for key, update in updates.items() if update.update_number > update_number}
