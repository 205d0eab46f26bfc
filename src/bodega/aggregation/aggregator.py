"""Folds accepted updates into model versions, in ledger order.

One aggregator is *active*: it chooses each version's updates, sends each slice to its owner and
publishes the result. All durable state is in the ledger and the stores. A version is computed only from the
published version before it and from the updates that follow that version's `last_update_number`, and it
counts only if PublishModelVersion accepts it. So a crash or a second active aggregator cannot skip or
repeat an update. A publication carries the mark at which its inputs were read, so a restored ledger
refuses one that was computed from the lost history.

The ledger names the active aggregator (ledger/leader/aggregator_lease.py), and decides when a version is due
(ledger/version_schedule.py). In a run with LOGGED_VERSIONS, only checkpoints store their weights; see
`_may_log_version`.
"""

import asyncio
import contextlib
import itertools
import logging

import msgspec

from bodega.aggregation.initial_version import SHARE_SLICE_TIMEOUT_SECONDS, DiskSpaceCheck, ShareUploader
from bodega.aggregation.peer_election import PeerElection
from bodega.aggregation.receipt_check import select_confirmed_slices
from bodega.aggregation.replay import has_round_end
from bodega.aggregation.settings import AggregatorSettings
from bodega.aggregation.slice_scheduler import SliceScheduler
from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.errors import (
    BodegaError,
    ConflictError,
    CorruptionError,
    HistoryLostError,
    InputError,
    NotFoundError,
    OutcomeUnknownError,
)
from bodega.protocol.identity import Peer
from bodega.protocol.ledger_messages import (
    MAX_LOGGED_VERSION_COUNT,
    AcceptedUpdate,
    AcquireAggregatorLease,
    AggregationState,
    GetAggregationState,
    GetModelVersion,
    ListUpdates,
    ModelVersion,
)
from bodega.protocol.limits import MAX_WAIT_SECONDS
from bodega.protocol.model.aggregator_messages import (
    AnchorAction,
    CheckActivity,
    FoldedSlice,
    FoldSlice,
    GetOwnerState,
    ListCachedSlices,
    ListInitialSlices,
    OwnerState,
    PrepareSlices,
    ReadCachedSlice,
    VersionAttempt,
)
from bodega.protocol.model.anchors import MAX_STEP_COUNT
from bodega.protocol.model.blob_sizes import estimate_update_bytes, estimate_version_bytes
from bodega.protocol.model.encodings import get_upload_encoding
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS
from bodega.protocol.run.features import DIFFERENCE_DOWNLOADS, LOGGED_VERSIONS, SAMPLED_UPLOADS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.topology import ProcessRole
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.tasks import cancel_futures, cancel_tasks
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.accepted_updates import LIST_PAGE_UPDATES, call_ledger, list_updates
from bodega.transport.blobs import RECEIPT_TIMEOUT_SECONDS
from bodega.transport.server import Handlers
from bodega.transport.service import ServiceContext
from bodega.transport.tensors import create_publication

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.5
_POLL_SECONDS = 2.0
_MAX_PARTIAL_RETRY_COUNT = 4  # Of a publication. The next attempt then uploads every slice again.
# The updates of an early fold share their requests and one pass over the totals. So it waits for an eighth
# of a version's updates, but only for a bounded time.
_EARLY_FOLDS_PER_VERSION = 8
_MIN_EARLY_FOLD_SECONDS, _MAX_EARLY_FOLD_SECONDS = 0.5, 10.0
# Multiples of `takeover_seconds`. The holder renews with each reply to its long poll.
_LEASE_FACTOR, _LEASE_POLL_FACTOR = 1.5, 0.5
_MIN_BYTES_PER_SECOND = 10e6  # A slice that takes longer than this implies counts as stuck.
# Only a publication frees the stores' space, so a large backlog is divided among several versions. A version
# holds at most this many bytes of updates, but may always hold the minimum count.
_MAX_VERSION_BYTES = 32 * 2**30
_MIN_VERSION_CAPACITY = 32
# A replay reads one range per update and slice, however small. So a segment has at most this many updates for
# each 8 MiB of a slice (journal/model-checkpoints.md).
_MAX_LOGGED_UPDATE_COUNT = 1024
_MAX_LOG_SIZE_RATIO = 2  # Of a segment's updates to its checkpoint.
# An anchor has the bytes of eight updates, and a logged one costs each joining member its steps. So only
# a round of at most this many updates logs its anchor.
_MAX_SHORT_ROUND_UPDATE_COUNT = 48
_MAX_UPDATES_PER_BLOCK = 128  # In a round of sampled updates; see ledger/weights/sampling_rule.py.


class Aggregator:
    def __init__(self, context: ServiceContext) -> None:
        config = context.config
        self._context = context
        self._name = context.process_name
        self._router = context.router
        self._requires_feature = context.requires_feature
        self._settings = settings = config.get_settings("aggregator", AggregatorSettings)
        self._worker = SliceWorker(context)
        self._is_sliced = len(self._worker.layout.slices) > 1
        self._version_byte_count = estimate_version_bytes(config.model_schema, config.manifest)
        self._scheduler = SliceScheduler(
            self._name, self._router, self._worker, settings.takeover_seconds, self._version_byte_count
        )
        self._disk_check = DiskSpaceCheck(context)
        self._share_uploader = ShareUploader(context, len(self._worker.layout.slices))
        self._aggregation = config.manifest.aggregation
        self._update_byte_count = estimate_update_bytes(
            config.model_schema, get_upload_encoding(config.manifest)
        )
        self._newest_version: ModelVersion | None = None
        self._election = PeerElection(
            self._name, self._router, self._list_peers, settings.takeover_seconds, self._is_sliced
        )
        self._is_active = False
        self._has_adopted_owners = False  # Since it became active.
        self._role_changed = ChangeSignal()
        self._lease_end_time = 0.0  # While active: until then, the ledger names no other aggregator.
        self._leased_model_version = -1  # The newest one at the last reply to AcquireAggregatorLease.
        self._previous_attempt: VersionAttempt | None = None  # At the next version, by any aggregator.
        self._progress_deadline = 0.0  # While active: when the current step should have ended.
        self._is_link_slow = False  # To the ledger. A standby then competes although each step is in time.
        self._is_blocked = False
        self._is_model_cached = False  # By the owners, after the last version that this process has computed.
        self._published_version_count = 0
        self._logged_version_count = 0
        self._folded_update_count = 0
        self._version_seconds = 0.0  # From the start of each published version's slices to its publication.

    def get_handlers(self) -> Handlers:
        return {
            FoldSlice: self._fold_slice,
            PrepareSlices: self._prepare_slices,
            ListInitialSlices: self._list_initial_slices,
            ListCachedSlices: self._list_cached_slices,
            ReadCachedSlice: self._read_cached_slice,
            CheckActivity: self._check_activity,
            GetOwnerState: self._get_owner_state,
        }

    def get_metrics(self) -> dict[str, float]:
        version = self._newest_version
        return {
            "is_active": float(self._is_active),
            "is_blocked": float(self._is_blocked),  # No reachable store has a blob that is needed next.
            "missing_disk_bytes": 0 if version else self._disk_check.missing_byte_count,
            "model_version": version.version if version else -1,
            "aggregated_update_count": version.last_update_number if version else 0,
            "published_versions_total": self._published_version_count,
            "logged_versions_total": self._logged_version_count,
            "folded_updates_total": self._folded_update_count,
            "version_seconds_total": self._version_seconds,
            **self._worker.get_metrics(),
        }

    async def run(self) -> None:
        if self._is_first and not self._has_ledger_lease:
            self._set_active(not await self._election.has_active_peer())
        tasks = [asyncio.create_task(self._renew_lease()), asyncio.create_task(self._follow_role())]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()  # Both end only with an error.
        finally:
            await cancel_tasks(tasks)

    async def _renew_lease(self) -> None:
        if self._has_ledger_lease and self._is_first:  # So a new cluster waits for no expiry.
            await self._acquire_lease(claims_role=True)
        while not self._has_ledger_lease:
            await asyncio.sleep(self._settings.takeover_seconds / 2)
        while True:
            await self._acquire_lease(
                min(_LEASE_POLL_FACTOR * self._settings.takeover_seconds, _POLL_SECONDS)
            )

    async def _acquire_lease(
        self, wait_seconds: float = 0.0, claims_role: bool = False, is_resigning: bool = False
    ) -> None:
        start_time, was_active = asyncio.get_running_loop().time(), self._is_active
        # The fold of a single slice reports no progress, and the time of its reads shows a slow link.
        is_stalled = start_time > self._progress_deadline or (self._is_link_slow and not self._is_sliced)
        request = AcquireAggregatorLease(
            self._name,
            _LEASE_FACTOR * self._settings.takeover_seconds,
            was_active or claims_role,
            self._scheduler.is_reported(self._name),
            was_active and is_stalled,
            is_resigning,
            wait_seconds,
        )
        while True:
            try:
                state = await call_ledger(self._router, request)
                break
            except InputError as error:
                # A replica that has returned with release 0.6.0 cannot decode the request, and so does not
                # name the leader. The control state's polls find that meanwhile.
                logger.warning("cannot ask for the aggregators' lease: %s", error)
                await asyncio.sleep(_RETRY_SECONDS)
        self._leased_model_version = state.model_version
        if state.holder == self._name:
            self._lease_end_time = max(self._lease_end_time, start_time + request.lease_seconds)
        if was_active == self._is_active != (state.holder == self._name):
            logger.info("the ledger names %s as the active aggregator", state.holder)
            self._set_active(not was_active)
        self._role_changed.notify_waiters()

    async def _follow_role(self) -> None:
        """The successor continues a sliced version. A single slice is finished here, in competition."""

        def has_new_role_or_version() -> bool:
            version = self._newest_version.version if self._newest_version else -1
            return self._is_active or version != self._leased_model_version

        while True:
            tasks = [term := asyncio.create_task(self._run_term())]
            if self._is_active and self._is_sliced:
                tasks.append(asyncio.create_task(self._wait_until_deposed()))
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_tasks(tasks)
            if not term.cancelled():
                term.result()
            while self._has_ledger_lease and not self._is_active:
                await self._role_changed.wait_for_change()
                if has_new_role_or_version():
                    break

    async def _wait_until_deposed(self) -> None:
        await self._role_changed.wait_until(lambda: not self._is_active)

    async def _run_term(self) -> None:
        """Return after each error, each change of the role, and each version of another aggregator."""
        was_active = self._is_active
        self._expect_progress(_POLL_SECONDS)
        self._newest_version = version = await call_ledger(self._router, GetModelVersion())
        self._delete_initial_model()
        if not was_active:
            if not self._has_ledger_lease:
                self._set_active(await self._election.wait_as_standby(version))
            return
        try:
            await self._publish_versions()
        except (NotFoundError, CorruptionError) as error:
            # Stores delete what another aggregator has published. Otherwise wait: skipping is never safe.
            if await call_ledger(self._router, GetModelVersion()) != self._newest_version:
                self._handle_other_version()
                return
            if not self._is_blocked:
                logger.error("aggregation waits for a store to return: %s", error)
            self._is_blocked = True
            await asyncio.sleep(_RETRY_SECONDS)
        except (ConflictError, HistoryLostError, OutcomeUnknownError) as error:
            # The slices' copies may be gone by now, so they are computed and uploaded again.
            logger.warning("publishing the next version again: %s", error)
            await self._router.refresh_topology()
            await asyncio.sleep(_RETRY_SECONDS)

    @property
    def _has_ledger_lease(self) -> bool:
        return self._context.cluster_version >= CLUSTER_VERSION_6

    @property
    def _is_first(self) -> bool:
        return all(self._name < peer for peer in self._list_peers())

    def _set_active(self, is_active: bool) -> None:
        self._is_active, self._is_blocked, self._is_link_slow = is_active, False, False
        self._has_adopted_owners = False
        self._expect_progress(_POLL_SECONDS)

    async def _fold_slice(self, peer: Peer, request: FoldSlice) -> FoldedSlice:
        return await self._worker.fold_slice(request)

    async def _prepare_slices(self, peer: Peer, request: PrepareSlices) -> None:
        self._worker.prepare_slices(request)

    async def _list_initial_slices(self, peer: Peer, request: ListInitialSlices) -> list[int]:
        return self._worker.initial_model.list_indexes()

    async def _list_cached_slices(self, peer: Peer, request: ListCachedSlices) -> dict[int, bytes]:
        return self._worker.list_cached_digests()

    async def _read_cached_slice(self, peer: Peer, request: ReadCachedSlice) -> BlobChunk:
        return self._worker.read_cached_slice(request)

    def _delete_initial_model(self) -> None:
        if self._newest_version is not None and self._context.cluster_version >= CLUSTER_VERSION_6:
            self._worker.initial_model.delete_files()

    async def _check_activity(self, peer: Peer, request: CheckActivity) -> bool:
        is_in_time = asyncio.get_running_loop().time() < self._progress_deadline
        return self._is_active and is_in_time and not self._is_link_slow

    async def _get_owner_state(self, peer: Peer, request: GetOwnerState) -> OwnerState:
        return self._worker.get_owner_state(request.base_version)

    async def _confirm_lease(self) -> None:
        """Renew a lease that may have expired, and resign between two versions if this node is slow."""
        is_slow = self._scheduler.is_reported(self._name) and bool(self._list_peers())
        if self._has_ledger_lease and (is_slow or asyncio.get_running_loop().time() > self._lease_end_time):
            await self._acquire_lease(is_resigning=is_slow)

    async def _adopt_owners(self) -> None:
        if self._has_ledger_lease and not self._has_adopted_owners:
            base = self._newest_version
            self._previous_attempt = await self._scheduler.adopt_owners(base, self._list_peers())
            self._has_adopted_owners = True
            self._is_model_cached = base is not None  # The results of the next version correct this.

    async def _follow_owners(self) -> None:
        """Stay active while the owners make progress. Under overload, a second fold would only add work."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        while True:
            await asyncio.sleep(self._settings.takeover_seconds / 2)
            with contextlib.suppress(BodegaError):
                state = await self._router.call_leader(GetAggregationState())
                # A fold that has been slow for long may also pause for long.
                deadline = loop.time() + (loop.time() - start_time) / 2 - state.idle_seconds
                self._progress_deadline = max(
                    self._progress_deadline, deadline + self._settings.takeover_seconds
                )

    def _list_peers(self) -> list[str]:
        return [
            name
            for name in self._router.topology.get_process_names(ProcessRole.AGGREGATOR)
            if name != self._name
        ]

    @property
    def _folds_early(self) -> bool:
        return self._is_sliced and self._context.cluster_version >= CLUSTER_VERSION_6

    async def _publish_versions(self) -> None:
        """Publish versions until another aggregator publishes one, or the ledger is restored."""
        loop = asyncio.get_running_loop()
        prepared_state: AggregationState | None = None
        preparation_time, has_backlog = 0.0, False
        while self._is_active:
            self._expect_progress(_POLL_SECONDS)
            await self._adopt_owners()
            self._delete_initial_model()
            if folds_early := self._folds_early:
                state = await self._wait_for_updates(has_backlog or not prepared_state)
            else:
                state = await self._wait_for_due_version()
            await self._confirm_lease()
            if not self._is_active:
                return
            if state.model != self._newest_version:
                self._handle_other_version()
                return
            if state.model is None:
                await self._publish_initial_version(state)
                continue
            has_backlog = state.accepted_count > state.aggregated_count
            if not state.needs_version:
                self._is_blocked = False
                if folds_early and (
                    _is_early_fold_due(state, prepared_state, loop.time() - preparation_time)
                    or self._scheduler.has_silent_owner
                ):
                    updates = await self._list_version_updates(state)
                    self._scheduler.prepare_slices(self._trim_base(state.model), updates, self._list_peers())
                    prepared_state, preparation_time = state, loop.time()
                continue
            prepared_state = None
            updates = await self._list_version_updates(state)
            if not updates and not (state.is_checkpoint_due and state.model.log):
                continue
            start_time = loop.time()
            followers = [asyncio.create_task(self._follow_owners())] if self._is_sliced else []
            try:
                await self._publish_version(state, updates)
            finally:
                cancel_futures(followers)
            if self._is_active and self._aggregation == Aggregation.SUM:
                await self._limit_version_rate(updates[-1].update_number, loop.time() - start_time)

    async def _wait_for_due_version(self) -> AggregationState:
        return await call_ledger(self._router, GetAggregationState(_POLL_SECONDS, waits_until_due=True))

    async def _wait_for_updates(self, has_backlog: bool) -> AggregationState:
        """Return once a version is due, or the owners may have new updates to add."""
        if not has_backlog:
            return await call_ledger(self._router, GetAggregationState(_POLL_SECONDS))
        request = GetAggregationState(_MIN_EARLY_FOLD_SECONDS, waits_until_due=True)
        return await call_ledger(self._router, request)

    async def _list_version_updates(self, state: AggregationState) -> list[AcceptedUpdate]:
        """Return the updates of the next version. Those of a later `state` begin with the same ones."""
        loop = asyncio.get_running_loop()
        update_count = min(state.accepted_count - state.aggregated_count, self._count_version_capacity())
        # These updates exist, so each page takes one round trip.
        page_count = update_count // LIST_PAGE_UPDATES + 1
        read_deadline = loop.time() + page_count * self._settings.takeover_seconds / 2
        updates = await list_updates(self._router, state.aggregated_count, update_count, _POLL_SECONDS)
        self._is_link_slow = loop.time() > read_deadline
        byte_counts = itertools.accumulate(map(self._estimate_update_bytes, updates))
        fitting_count = sum(byte_count <= _MAX_VERSION_BYTES for byte_count in byte_counts)
        return updates[: max(_MIN_VERSION_CAPACITY, fitting_count)]

    def _count_version_capacity(self) -> int:
        """Return the most updates that a version can hold."""
        divisor = max(SAMPLE_DIVISORS) if self._requires_feature(SAMPLED_UPLOADS) else 1
        update_count = max(_MIN_VERSION_CAPACITY, _MAX_VERSION_BYTES * divisor // self._update_byte_count)
        return min(self._settings.max_version_update_count, update_count)

    def _estimate_update_bytes(self, update: AcceptedUpdate) -> float:
        if update.weight is None or not self._requires_feature(SAMPLED_UPLOADS):
            return self._update_byte_count
        fraction = max(1 / max(SAMPLE_DIVISORS), _MAX_UPDATES_PER_BLOCK * update.weight.nominal_share)
        return self._update_byte_count * min(1.0, fraction)

    async def _publish_initial_version(self, state: AggregationState) -> None:
        self._expect_progress(_POLL_SECONDS)
        checks_disks = self._is_sliced and self._context.cluster_version >= CLUSTER_VERSION_6
        if checks_disks and not await self._disk_check.check_stores():
            await asyncio.sleep(_RETRY_SECONDS)
        elif not self._worker.initial_model.is_share:
            await self._publish_version(state, [])
        else:
            start_time = asyncio.get_running_loop().time()
            self._expect_progress(SHARE_SLICE_TIMEOUT_SECONDS)
            fold = self._plan_fold(state, [])
            if slices := await self._share_uploader.upload_slices(
                fold, lambda: self._expect_progress(SHARE_SLICE_TIMEOUT_SECONDS)
            ):
                await self._publish_slices(state, fold, slices, start_time)
            else:
                await asyncio.sleep(_RETRY_SECONDS)

    async def _publish_version(self, state: AggregationState, updates: list[AcceptedUpdate]) -> None:
        base, start_time = state.model, asyncio.get_running_loop().time()
        byte_count = sum(map(self._estimate_update_bytes, updates))
        byte_count += (2 + _MAX_LOG_SIZE_RATIO * bool(base and base.is_logged)) * self._version_byte_count
        slice_seconds = byte_count / len(self._worker.layout.slices) / _MIN_BYTES_PER_SECOND
        self._expect_progress(slice_seconds)

        async def fold_slices(request: FoldSlice, results: dict[int, FoldedSlice]) -> list[FoldedSlice]:
            request = msgspec.structs.replace(request, base=base and self._trim_base(base))
            return await self._scheduler.fold_slices(
                request, self._list_peers(), lambda: self._expect_progress(slice_seconds), results
            )

        slices = await fold_slices(fold := self._plan_fold(state, updates), {})
        if fold.anchor_action and not all(part.differences for part in slices):  # The base's anchor is lost.
            fold = msgspec.structs.replace(fold, anchor_action=AnchorAction.CREATE, is_logged=False)
            slices = await fold_slices(fold, {})
        for _ in range(_MAX_PARTIAL_RETRY_COUNT if fold.attempt_id else 0):
            try:
                await self._publish_slices(state, fold, slices, start_time)
                return
            except (ConflictError, OutcomeUnknownError) as error:
                self._expect_progress(slice_seconds + _POLL_SECONDS)
                await asyncio.sleep(_RETRY_SECONDS)
                if await call_ledger(self._router, GetModelVersion()) != base:
                    raise
                if await self._list_version_updates(state) != updates:  # One of them has been skipped.
                    raise
                await self._router.refresh_topology()
                results = await select_confirmed_slices(
                    self._router, slices, ("model", slices[0].weights.digest)
                )
                logger.warning("uploading %d slices again: %s", len(slices) - len(results), error)
            fold = msgspec.structs.replace(fold, attempt_id=self._create_attempt_id())
            slices = await fold_slices(fold, results)
        await self._publish_slices(state, fold, slices, start_time)

    def _create_attempt_id(self) -> int:
        return self._router.runtime.random.randrange(1, 2**53)

    def _plan_fold(self, state: AggregationState, updates: list[AcceptedUpdate]) -> FoldSlice:
        """Keep the updates of an earlier attempt, since the owners have its results instead of its base."""
        attempt, attempt_id = self._previous_attempt, 0
        update_count = attempt.last_update_number - state.aggregated_count if attempt else 0
        if attempt and (0 < update_count <= len(updates) or update_count == len(updates)):
            updates, attempt_id = updates[:update_count], attempt.attempt_id
        is_logged = self._may_log_version(state, updates)
        if self._has_ledger_lease and self._is_sliced:
            attempt_id = attempt_id or self._create_attempt_id()
            # The next attempt has a new id, because the ledger may refuse the receipts of this one.
            self._previous_attempt = VersionAttempt(0, state.aggregated_count + len(updates))
        action = self._choose_anchor_action(state.model, updates, is_logged)
        return FoldSlice(state.model, updates, 0, action, is_logged, attempt_id)

    async def _publish_slices(
        self, state: AggregationState, fold: FoldSlice, slices: list[FoldedSlice], start_time: float
    ) -> None:
        base = state.model
        self._is_model_cached = all(part.is_cached for part in slices)
        request = create_publication(
            base.version + 1 if base else 0,
            fold.last_update_number,
            slices,
            base,
            fold.is_logged,
            fold.last_update_number if state.is_space_low else state.min_log_start_number,
        )
        request.mark = state.mark
        self._newest_version = await call_ledger(self._router, request, RECEIPT_TIMEOUT_SECONDS)
        if self._newest_version != request.model:
            self._handle_other_version()
            return
        self._is_blocked, self._previous_attempt = False, None
        self._published_version_count += 1
        self._logged_version_count += fold.is_logged
        self._folded_update_count += len(fold.updates)
        self._version_seconds += asyncio.get_running_loop().time() - start_time

    def _trim_base(self, base: ModelVersion) -> ModelVersion:
        """Each slice's request repeats the base, so omit the two thirds of it that no owner reads."""
        if self._context.cluster_version < CLUSTER_VERSION_6:  # Release 0.6.0 compares it with the ledger's.
            return base
        anchor = base.anchor and msgspec.structs.replace(base.anchor, steps=base.anchor.logged_steps)
        log = base.log[-1:] if base.is_logged else ()
        return msgspec.structs.replace(base, anchor=anchor, differences=(), log=log)

    def _may_log_version(self, state: AggregationState, updates: list[AcceptedUpdate]) -> bool:
        """A segment ends before its replay costs much more than the load of a checkpoint, if one fits."""
        base = state.model
        if base is None or base.anchor is None or not updates or state.is_checkpoint_due:
            return False
        update_count = updates[-1].update_number - base.checkpoint.last_update_number
        mean_byte_count = sum(map(self._estimate_update_bytes, updates)) / len(updates)
        is_replay_cheap = (
            self._is_model_cached
            and base.version - base.checkpoint.version < MAX_LOGGED_VERSION_COUNT
            and update_count < _MAX_LOGGED_UPDATE_COUNT * max(1, self._worker.layout.slice_byte_count >> 23)
            and update_count * mean_byte_count < _MAX_LOG_SIZE_RATIO * self._version_byte_count
        )
        return (
            self._requires_feature(LOGGED_VERSIONS)
            and (is_replay_cheap or state.lacks_checkpoint_space)
            and base.checkpoint.last_update_number >= state.min_log_start_number
            and all(update.weight and not update.is_lost for update in updates)
        )

    async def _limit_version_rate(self, aggregated_count: int, publication_seconds: float) -> None:
        """Pause unless somebody waits for a version.

        The weights of a `sum` run do not depend on staleness.
        """
        interval_seconds = self._settings.min_publication_interval_seconds
        wait_seconds = max(interval_seconds - publication_seconds, publication_seconds)
        last_number = aggregated_count + self._count_version_capacity()
        self._expect_progress(wait_seconds)
        request = ListUpdates(last_number - 1, 1, min(wait_seconds, MAX_WAIT_SECONDS), ends_on_demand=True)
        try:
            await call_ledger(self._router, request, request.wait_seconds + _RETRY_SECONDS)
        except OutcomeUnknownError:  # Find the new leader without a long poll, which would wait again.
            await call_ledger(self._router, GetModelVersion())

    def _choose_anchor_action(
        self, base: ModelVersion | None, updates: list[AcceptedUpdate], is_logged: bool = False
    ) -> AnchorAction | None:
        if base is None or base.anchor is None:
            return AnchorAction.CREATE if self._requires_feature(DIFFERENCE_DOWNLOADS) else None
        if not has_round_end(updates):
            return AnchorAction.KEEP
        share = sum(update.weight.nominal_share for update in updates if update.weight)
        is_short_round = len(updates) <= _MAX_SHORT_ROUND_UPDATE_COUNT * share
        may_log = is_logged and is_short_round and len(base.anchor.logged_steps) < MAX_STEP_COUNT
        return AnchorAction.LOG if may_log else AnchorAction.ADVANCE

    def _expect_progress(self, seconds: float) -> None:
        self._progress_deadline = (
            asyncio.get_running_loop().time() + seconds + self._settings.takeover_seconds
        )

    def _handle_other_version(self) -> None:
        """With a lease, this process stays active, and asks the owners again what they have."""
        logger.info("another aggregator has published, or the ledger was restored")
        self._set_active(self._is_active and self._has_ledger_lease)


def _is_early_fold_due(
    state: AggregationState, prepared_state: AggregationState | None, elapsed_seconds: float
) -> bool:
    """`prepared_state` is that of the version's last early fold, which was `elapsed_seconds` ago."""
    if prepared_state is None:
        return True
    min_count = (
        1 if elapsed_seconds >= _MAX_EARLY_FOLD_SECONDS else state.due_update_count / _EARLY_FOLDS_PER_VERSION
    )
    return state.accepted_count - prepared_state.accepted_count >= min_count
