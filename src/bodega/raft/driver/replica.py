"""Drives one incarnation of a replica: the core, its log on disk, and each opening of its state machine."""

import asyncio
import logging
import sys
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

from bodega.protocol.errors import CorruptionError, OutcomeUnknownError
from bodega.raft.consensus.core import RaftCore
from bodega.raft.consensus.recovery import Phase, Recovery
from bodega.raft.driver.context import ReplicaContext
from bodega.raft.driver.log_writer import LogWriter
from bodega.raft.driver.mark_store import MarkStore
from bodega.raft.driver.runner import StateMachineRunner
from bodega.raft.errors import RepairImpossibleError, is_damage_error, is_resource_error
from bodega.raft.messages import AnyMessage, Heartbeat, LogBase, SnapshotMessage, WriteBatch
from bodega.raft.segments import SegmentStore
from bodega.raft.storage import count_directory_bytes, delete_directory
from bodega.runtime.tasks import list_leaf_errors, run_blocking, run_subtask, wait_uninterrupted
from bodega.runtime.waiting import ChangeSignal

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_IDLE_FLUSH_TICKS = 10  # An idle replica asks this often whether a checkpoint is due.


class RecoveryOverride(NamedTuple):
    ignored_peers: tuple[str, ...]
    accepts_data_loss: bool


class Replica:
    def __init__(
        self,
        context: ReplicaContext,
        store: SegmentStore,
        marks: MarkStore,
        core: RaftCore,
        may_be_intact: bool,
    ) -> None:
        self.core = core
        self._initial_last_index = core.log.last_index
        self._context = context
        self._store = store
        self._marks = marks
        self._may_be_intact = may_be_intact  # damaged/ holds data that was quarantined after an I/O error.
        self._store_lock = asyncio.Lock()  # For everything but the writer.
        self._writer = LogWriter(store, core, context.request_flush, self.stop)
        self._runner: StateMachineRunner | None = None
        self._failure: asyncio.Future[Exception] = asyncio.get_running_loop().create_future()
        self._resource_error: str | None = None
        self._is_installing = False
        self._is_repairing = False
        self._has_missing_entries = asyncio.Event()
        self._recovery_progress = ChangeSignal()

    @property
    def runner(self) -> StateMachineRunner | None:
        return self._runner if self._runner is not None and self._runner.is_running else None

    @property
    def has_replayed_log(self) -> bool:
        core = self.core
        if core.leader_name is None:
            return core.applied_index > self._initial_last_index
        return core.applied_index >= min(self._initial_last_index, core.log.last_index)

    @property
    def resource_error(self) -> str | None:
        """A shortage, such as a full disk, that the replica is waiting out."""
        return self._writer.resource_error or self._resource_error

    @property
    def _is_active(self) -> bool:
        return not self._is_installing and not self._failure.done()

    async def run(self, reopen_time: float) -> None:
        """Run until cancelled, or raise the error that stopped the replica.

        RepairImpossibleError is not raised before `reopen_time`.
        """
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._load_entries())
                tasks.create_task(self._run_state_machines())
                if (recovery := self.core.recovery) is not None and recovery.damage is not None:
                    self._is_repairing = True
                    tasks.create_task(self._finish_repair(recovery, reopen_time))
                self.core.start_recovery()
                self._context.request_flush()
                try:
                    raise await asyncio.shield(self._failure)
                finally:
                    self.stop(asyncio.InvalidStateError("the replica has stopped"))
        finally:
            await self._writer.close()

    def stop(self, error: Exception) -> None:
        """Make `run` raise `error`; from now on the replica takes no input and sends nothing."""
        if not self._failure.done():
            self._failure.set_result(error)
            if self._runner is not None:
                self._runner.suspend()

    def apply_override(self, override: RecoveryOverride) -> None:
        self.core.is_recovery_forced |= override.accepts_data_loss
        if self.core.recovery is not None:
            group, peers = self._context.group, override.ignored_peers
            logger.warning("group %s: recovering without %s by operator override", group, list(peers))
            self.core.recovery.ignored_peers += peers
            self.core.recovery.is_rollback_accepted |= override.accepts_data_loss

    def needs_quarantined_data(self, override: RecoveryOverride) -> bool:
        """Tell whether `override` may skip entries in damaged/, although it does not name this replica."""
        recovery = self.core.recovery
        return (
            self._may_be_intact
            and recovery is not None
            and self.core.name not in (*recovery.ignored_peers, *override.ignored_peers)
            and recovery.is_damaged_log_ahead(override.ignored_peers)
        )

    def handle_message(self, peer: str, message: AnyMessage) -> None:
        if not self._is_active:
            return
        try:
            if not isinstance(message, SnapshotMessage):
                self.core.handle_message(peer, message)
                self._context.request_flush()
            elif (runner := self.runner) is not None:
                runner.handle_snapshot_message(peer, message)
        except Exception as error:
            self.stop(error)

    def handle_tick(self, tick_count: int, heartbeats: dict[str, list[tuple[str, Heartbeat]]] | None) -> None:
        """At a heartbeat interval, add this group's to `heartbeats`, by peer."""
        if not self._is_active:
            return
        core = self.core
        try:
            if core.handle_tick(tick_count) or tick_count % _IDLE_FLUSH_TICKS == 0:
                self._context.request_flush()
                if (runner := self.runner) is not None:
                    runner.handle_tick()
            if heartbeats is not None and (peers := core.list_heartbeat_peers()):
                item = self._context.group, core.get_heartbeat()
                for peer in peers:
                    heartbeats.setdefault(peer, []).append(item)
        except Exception as error:
            self.stop(error)

    def handle_heartbeat(self, peer: str, heartbeat: Heartbeat) -> None:
        if self._is_active and self.core.handle_heartbeat(peer, heartbeat):
            self._context.request_flush()

    def flush(self) -> None:
        """Act on what the core has decided since the last call."""
        if not self._is_active:
            return
        core = self.core
        try:
            if (mark := core.take_mark()) is not None:
                self._marks.save_mark(mark)
            if (runner := self.runner) is not None:
                runner.flush()
            for peer, message in core.take_messages():
                # Until the repair file is deleted, another disk error discards the new log. So the messages
                # of a recovered replica are dropped, and its peers repeat their requests.
                if not self._is_repairing or core.recovery is not None:
                    self._context.send_message(peer, message)
            self._writer.start_write()
        except Exception as error:
            self.stop(error)
        if core.log.missing_index is not None:
            self._has_missing_entries.set()
        if self._is_repairing:
            self._recovery_progress.notify_waiters()

    async def _run_with_retries(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        """Repeat a blocking call for as long as it fails for lack of a resource."""
        has_failed = False
        while True:
            try:
                result = await run_blocking(function, *arguments)
            except OSError as error:
                if not is_resource_error(error):
                    raise
                has_failed = True
                await self._wait_for_resources(error)
            else:
                if has_failed:
                    self._resource_error = None
                return result

    async def _wait_for_resources(self, error: BaseException) -> None:
        if self._resource_error is None:
            logger.warning("group %s: waiting until this error clears: %s", self._context.group, error)
        self._resource_error = str(error)
        await asyncio.sleep(self._context.settings.retry_seconds)

    async def _load_entries(self) -> None:
        while True:
            await self._has_missing_entries.wait()
            async with self._store_lock:
                await self._load_missing_entries()
            self._has_missing_entries.clear()
            self._context.request_flush()

    async def _load_missing_entries(self) -> None:
        log, store = self.core.log, self._store
        if log.missing_index is not None and log.base.index < log.missing_index <= log.durable_index:
            locations = store.plan_read(log.missing_index)
            entries = await self._run_with_retries(store.read_entries, locations)
            log.add_loaded_entries(locations[0].first_index, entries)
        log.missing_index = None

    async def _compact_log(self, checkpoint_index: int) -> None:
        core, store = self.core, self._store
        core.snapshot_bytes = await run_blocking(count_directory_bytes, self._context.directory.state_path)
        async with self._store_lock:
            index = min(checkpoint_index, core.get_retained_index())
            if index > core.log.base.index and (
                metadata := store.plan_compaction(core.log, index, core.term)
            ):
                await run_blocking(store.write_metadata, metadata)

    async def verify_log(self) -> Exception | None:
        """Read the log's files again. If they are damaged, replace them from memory and return the damage.

        A repair from the peers would discard the memory, and their files may be damaged too.
        """
        try:
            async with self._store_lock:
                await run_blocking(self._store.verify_files)
        except (CorruptionError, OSError) as error:
            if (runner := self.runner) is None:
                raise OutcomeUnknownError(f"the replica of {self._context.group} has stopped") from error
            if not is_damage_error(error):
                raise
            logger.error("group %s: rewriting the log: %s", self._context.group, error)
            await asyncio.wait([runner.run_after_checkpoint(self._rewrite_log)])
            return error
        return None

    async def _rewrite_log(self, checkpoint_index: int) -> None:
        log, store = self.core.log, self._store
        async with self._store_lock:
            self._is_installing = True
            try:
                await self._writer.wait_until_idle()
                batch = WriteBatch(self.core.term, checkpoint_index + 1, [], log.committed_membership_index)
                while (index := batch.first_index + len(batch.entries)) <= log.durable_index:
                    batch.entries += log.get_entries(index, log.durable_index, sys.maxsize)
                    await self._load_missing_entries()
                log.compact(checkpoint_index)
                metadata, location = store.plan_rewrite(log.base, batch)
                await self._run_with_retries(self._context.directory.create_log_directory)
                await self._run_with_retries(store.write_frame)
                store.record_frame(location)
                await self._run_with_retries(store.write_metadata, metadata)
            except asyncio.CancelledError:
                self.stop(asyncio.InvalidStateError("the rewrite of the log was interrupted"))
                raise
            self._is_installing = False
        self._context.request_flush()

    async def _finish_repair(self, recovery: Recovery, reopen_time: float) -> None:
        group, directory = self._context.group, self._context.directory

        def has_recovered() -> bool:
            return self.core.recovery is None

        def is_blocked_by_damaged_data() -> bool:
            """The disk may be too small for both copies, and the peers are known to have every entry."""
            return (
                self.resource_error is not None
                and not recovery.ignored_peers
                and recovery.get_status().phase is Phase.COPYING
            )

        def needs_own_data() -> bool:
            phase, voters = recovery.get_status()
            return self._may_be_intact and phase is Phase.UNREPAIRABLE and self.core.name in voters

        if (delay_seconds := reopen_time - asyncio.get_running_loop().time()) > 0:
            await self._recovery_progress.wait_until(
                lambda: has_recovered() or is_blocked_by_damaged_data(), delay_seconds
            )
        await self._recovery_progress.wait_until(
            lambda: has_recovered() or is_blocked_by_damaged_data() or needs_own_data()
        )
        if not has_recovered() and needs_own_data():
            raise RepairImpossibleError(f"no peer has every entry, so {directory.damaged_path} is reopened")
        if not has_recovered() and is_blocked_by_damaged_data():
            logger.warning(
                "group %s: deleting %s to free space for the repair", group, directory.damaged_path
            )
            self._may_be_intact = False
            await self._run_with_retries(directory.release_quarantined_data)
        await self._recovery_progress.wait_until(has_recovered)
        await self._run_with_retries(lambda: directory.finish_repair(keeps_damaged_data=True))
        self._is_repairing = False
        if not recovery.ignored_peers:
            await self._run_with_retries(delete_directory, directory.damaged_path)
        logger.info("group %s: repaired from its peers", group)

    async def _run_state_machines(self) -> None:
        """Reopen the state machine after each received snapshot and each shortage."""
        while True:
            try:
                base = await run_subtask(self._run_state_machine())
            except Exception as error:
                errors = list_leaf_errors(error)
                if not all(map(is_resource_error, errors)):
                    raise
                await self._wait_for_resources(errors[0])
            else:
                await self._install_snapshot(base)

    async def _run_state_machine(self) -> LogBase:
        core, log, path = self.core, self.core.log, self._context.directory.state_path
        state_machine = await self._context.open_state_machine(path)
        try:
            core.snapshot_bytes = await run_blocking(count_directory_bytes, path)
            index = state_machine.applied_index
            if not log.base.index <= index <= log.durable_index:
                raise CorruptionError(
                    f"{path} is at {index=}, outside the log [{log.base.index}, {log.durable_index}]"
                )
            core.applied_index, core.commit_index = index, max(core.commit_index, index)
            self._resource_error = None
            self._runner = StateMachineRunner(self._context, core, state_machine, self._compact_log)
            return await self._runner.run()
        finally:
            self._runner = None
            await wait_uninterrupted(asyncio.create_task(state_machine.close()))

    async def _install_snapshot(self, base: LogBase) -> None:
        core, directory = self.core, self._context.directory
        async with self._store_lock:
            self._is_installing = True
            await self._writer.wait_until_idle()
            if core.is_snapshot_needed(base):
                metadata = self._store.plan_reset(base, max(core.term, base.term))
                await self._run_with_retries(directory.install_snapshot, self._store, metadata)
                core.restore_snapshot(base)
                logger.info("group %s: installed the snapshot at index %d", self._context.group, base.index)
            else:
                await run_blocking(delete_directory, directory.incoming_path)
            self._is_installing = False
