"""Keeps one group's replica running: restarts it after an error, and repairs it after corruption."""

import asyncio
import logging

from msgspec.structs import replace

from bodega.protocol.errors import FormatVersionError
from bodega.raft.consensus.core import RaftCore
from bodega.raft.consensus.failure_domains import FailureDomains
from bodega.raft.consensus.log import Log
from bodega.raft.consensus.mark import HighWaterMark, select_mark
from bodega.raft.consensus.recovery import Phase
from bodega.raft.driver.context import ReplicaContext
from bodega.raft.driver.mark_store import MarkStore
from bodega.raft.driver.replica import RecoveryOverride, Replica
from bodega.raft.errors import RepairImpossibleError, SnapshotSpaceError, SupersededLogError, is_damage_error
from bodega.raft.messages import Damage
from bodega.raft.status import ReplicaStatus, Role
from bodega.runtime.read_errors import UnreadableDataError
from bodega.runtime.tasks import list_leaf_errors, run_blocking, run_subtask

logger = logging.getLogger(__name__)


_MAX_RETRY_FACTOR = 32


class ReplicaSupervisor:
    def __init__(self, context: ReplicaContext, desired_voters: tuple[str, ...]) -> None:
        self.replica: Replica | None = None
        self.desired_voters = desired_voters
        self.failure_domains: FailureDomains = {}
        self.awaited_witnesses: tuple[str, ...] = ()
        self.has_polled_witnesses = True
        self.is_retiring = False
        self.is_degraded = False
        self._context = context
        self._log: Log | None = None
        self._error: str | None = None
        self._damage_count = 0
        self._has_io_error = False  # Since the log was last opened.
        self._last_damage: str | None = None
        # It caused a reopening. It applies to the reopened data and, if that fails, to the next repair.
        self._deferred_override: RecoveryOverride | None = None

    async def run(self) -> None:
        """Run until cancelled. Only FormatVersionError escapes.

        If reopened data fails again, the replica spends the backoff in recovery. There it answers its peers
        and the operator.
        """
        loop, retry_seconds = asyncio.get_running_loop(), self._context.settings.retry_seconds
        retry_factor, retry_time, is_reopening = 0, loop.time(), False
        while True:
            start_time, was_reopened, is_reopening = loop.time(), is_reopening, False
            try:
                await run_subtask(self._run_replica(retry_time))
            except Exception as error:
                is_reopening = await self._handle_errors(list_leaf_errors(error))
            if is_reopening:
                continue
            if loop.time() - start_time > retry_seconds * _MAX_RETRY_FACTOR:
                retry_factor = 0
            retry_time = loop.time() + retry_seconds * retry_factor
            if not was_reopened:
                await asyncio.sleep(retry_seconds * retry_factor)
            retry_factor = min(2 * retry_factor or 1, _MAX_RETRY_FACTOR)

    async def _run_replica(self, reopen_time: float) -> None:
        context, directory = self._context, self._context.directory
        self._log = None
        store = await run_blocking(directory.open_store, context.settings)
        store.get_cluster_version = context.get_cluster_version
        if self._has_io_error:
            await run_blocking(store.rewrite_last_segment)
            self._has_io_error = False
        self._log, term = await run_blocking(store.load_log)
        damage = await run_blocking(directory.read_damage)
        is_io_error = damage is not None and damage.is_io_error
        may_be_intact = is_io_error and await run_blocking(directory.has_quarantined_data)
        marks = await run_blocking(MarkStore, context.disk, directory.path)
        mark = select_mark(marks.load_mark(), store.metadata.run_id, self._log.position)
        core = RaftCore(context.name, self._log, term, context.settings, context.random, mark, damage)
        core.is_log_adopted = store.metadata.is_adopted
        self.replica = Replica(context, store, marks, core, may_be_intact)
        self.configure_core()
        if self._deferred_override is not None:
            self.replica.apply_override(self._deferred_override)
        initial_position = self._log.position
        if damage is None:
            self._error = None
        try:
            await self.replica.run(reopen_time)
        except* SupersededLogError:
            marks.save_mark(HighWaterMark())  # Its position is on the other branch.
            path = await run_blocking(directory.archive_diverged_data)
            logger.error("group %s: moved the diverged data to %s", context.group, path)
        finally:
            self.replica = None
            commit_position = core.log.get_term(core.commit_index), core.commit_index
            if core.recovery is None and commit_position > initial_position:
                self._deferred_override = None  # The group has resumed.

    def force_recovery(self, override: RecoveryOverride) -> None:
        """Apply `override`, after one reopening of quarantined data that it would skip."""
        if self.replica is None:
            return
        if self._deferred_override is None and self.replica.needs_quarantined_data(override):
            self._deferred_override = override
            path = self._context.directory.damaged_path
            self.replica.stop(RepairImpossibleError(f"the override may skip entries, so {path} is reopened"))
        else:
            self.replica.apply_override(override)

    def configure_core(self) -> None:
        if self.replica is not None:
            self.replica.core.desired_voters = self.desired_voters
            self.replica.core.failure_domains = self.failure_domains
            self.replica.core.awaited_witnesses = self.awaited_witnesses
            self.replica.core.has_polled_witnesses = self.has_polled_witnesses
            self.replica.core.is_retiring = self.is_retiring
            self.replica.core.is_degraded = self.is_degraded

    async def verify_log(self) -> None:
        if self.replica is not None and (error := await self.replica.verify_log()) is not None:
            self._damage_count += 1
            self._last_damage = f"{type(error).__name__}: {error}"

    async def _handle_errors(self, errors: list[BaseException]) -> bool:
        """Return whether the quarantined data was moved back."""
        for error in errors:
            if isinstance(error, FormatVersionError):
                self._error = str(error)
                raise error
        damage_errors = [e for e in errors if is_damage_error(e) or isinstance(e, SnapshotSpaceError)]
        error = (damage_errors or errors)[0]
        self._error = f"{type(error).__name__}: {error}"
        logger.error("group %s: replica stopped: %s", self._context.group, self._error, exc_info=error)
        if not damage_errors:
            return isinstance(error, RepairImpossibleError) and await self._restore_quarantined_data()
        self._has_io_error = any(isinstance(error, OSError) for error in damage_errors)
        self._damage_count += 1
        self._last_damage = self._error
        log = self._log
        voters = log.membership.voters if log is not None and log.membership.voters else self.desired_voters
        if voters == (self._context.name,):
            self._error += "; no other voter has a copy, so the data stays in place"
            return False
        is_io_error = all(
            isinstance(error, OSError | UnreadableDataError | SnapshotSpaceError) for error in damage_errors
        )
        damage = Damage(None if log is None else log.durable_position, is_io_error)
        try:
            await run_blocking(self._context.directory.quarantine_data, damage)
        except OSError as quarantine_error:
            self._error += f"; moving the data aside failed: {quarantine_error}"
        return False

    async def _restore_quarantined_data(self) -> bool:
        self._has_io_error = True
        try:
            await run_blocking(self._context.directory.restore_quarantined_data)
        except OSError as error:
            self._error = f"{self._error}; moving the data back failed: {error}"
            return False
        return True

    def get_status(self) -> ReplicaStatus:
        return replace(
            self._get_replica_status(), damage_count=self._damage_count, last_damage=self._last_damage
        )

    def _get_replica_status(self) -> ReplicaStatus:
        if self.replica is None:
            return ReplicaStatus(role="stopped" if self._error else "recovering", error=self._error)
        core, log = self.replica.core, self.replica.core.log
        role: Role
        if core.recovery is not None:
            role = "recovering"
        elif core.leader is not None:
            role = "leader"
        elif core.campaign is not None:
            role = "candidate"
        else:
            role = "follower" if core.name in log.membership.voters else "learner"
        phase, awaited_peers = (None, ()) if core.recovery is None else core.recovery.get_status()
        damage = None if core.recovery is None else core.recovery.damage
        return ReplicaStatus(
            role=role,
            term=core.term,
            leader=core.leader_name,
            voters=log.membership.voters,
            learners=log.membership.learners,
            is_membership_committed=0 < log.membership_index <= core.commit_index,
            branch=core.branch,
            commit_index=core.commit_index,
            applied_index=core.applied_index,
            last_index=log.last_index,
            has_replayed_log=role not in ("recovering", "learner") and self.replica.has_replayed_log,
            is_catching_up=core.is_catching_up,
            lagging_peers=() if core.leader is None else core.leader.list_lagging_peers(),
            waiting_for=awaited_peers,
            is_unrepairable=phase is Phase.UNREPAIRABLE,
            is_rolled_back=phase is Phase.ROLLED_BACK,
            may_be_intact=damage is not None and damage.is_io_error,
            error=self.replica.resource_error or (self._error if core.recovery is not None else None),
        )
