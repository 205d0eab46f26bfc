"""Drives one incarnation of a replica: the core, its log on disk and its state machine."""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from bodega.protocol.errors import CorruptionError, RetryableError
from bodega.raft.core import RaftCore
from bodega.raft.interface import StateMachine, StateMachineOpener
from bodega.raft.leadership import TermLeadership
from bodega.raft.log_writer import LogWriter
from bodega.raft.messages import AnyMessage, LogBase, SnapshotMessage, SnapshotRequest
from bodega.raft.segments import SegmentStore
from bodega.raft.settings import RaftSettings
from bodega.raft.snapshots import SnapshotReceiver, SnapshotSender
from bodega.raft.storage import ReplicaDirectory, delete_directory
from bodega.raft.tasks import is_resource_error, list_leaf_errors, run_blocking, run_subtask
from bodega.runtime.disk import Disk

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_MAX_SNAPSHOT_SENDERS = 4


@dataclass(frozen=True, slots=True)
class HostContext:
    name: str
    disk: Disk
    random: random.Random
    settings: RaftSettings
    # Takes the group, the peer and the message.
    send_message: Callable[[str, str, AnyMessage], None]
    request_flush: Callable[["Replica"], None]


class Replica:
    def __init__(
        self,
        context: HostContext,
        group: str,
        directory: ReplicaDirectory,
        store: SegmentStore,
        core: RaftCore,
        open_state_machine: StateMachineOpener,
    ) -> None:
        self.core = core
        self.state_machine: StateMachine | None = None
        # A shortage, such as a full disk, that the replica is waiting out.
        self._resource_error: str | None = None
        self._context = context
        self._settings = context.settings
        self._group = group
        self._directory = directory
        self._store = store
        self._open_state_machine = open_state_machine
        self._request_flush = partial(context.request_flush, self)
        loop = asyncio.get_running_loop()
        self._failure: asyncio.Future[Exception] = loop.create_future()
        # Ends the use of the open state machine: an error, or a snapshot that is ready to replace it.
        self._interruption: asyncio.Future[Exception | LogBase] = loop.create_future()
        self._leadership: TermLeadership | None = None
        self._is_installing = self._is_checkpoint_running = self._is_receiving = False
        self._checkpoint_index = 0
        self._applied_byte_count = 0
        # An index past which nothing is applied, and the event that reports reaching it.
        self._apply_barrier: tuple[int, asyncio.Event] | None = None
        self._checkpoint_lock = asyncio.Lock()
        self._store_lock = asyncio.Lock()
        self._writer = LogWriter(store, core, self._request_flush, self.stop)
        self._has_missing_entries = asyncio.Event()
        self._has_leadership = asyncio.Event()
        self._has_recovered = asyncio.Event()
        self._leader_task: asyncio.Task[None] | None = None
        self._state_machine_tasks: asyncio.TaskGroup | None = None
        self._senders: dict[int, SnapshotSender] = {}
        self._receiver: SnapshotReceiver | None = None

    async def run(self) -> None:
        """Run until cancelled, or raise the error that stopped the replica."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._load_entries())
                tasks.create_task(self._run_state_machines())
                if self.core.recovery is not None and self.core.recovery.damage is not None:
                    tasks.create_task(self._finish_repair())
                self.core.send_polls()
                self._request_flush()
                try:
                    raise await asyncio.shield(self._failure)
                finally:
                    self.stop(asyncio.InvalidStateError())
        finally:
            await self._writer.close()

    def stop(self, error: Exception) -> None:
        """Make `run` raise `error`; from now on the replica takes no input and sends nothing."""
        if not self._failure.done():
            self._failure.set_result(error)
            self._detach_state_machine()

    @property
    def resource_error(self) -> str | None:
        return self._writer.resource_error or self._resource_error

    @property
    def _is_active(self) -> bool:
        return not self._is_installing and not self._failure.done()

    def handle_message(self, peer: str, message: AnyMessage) -> None:
        if not self._is_active:
            return
        if isinstance(message, SnapshotMessage):
            self._handle_snapshot_message(peer, message)
            return
        try:
            self.core.handle_message(peer, message)
        except Exception as error:
            self.stop(error)
        self._request_flush()

    def handle_tick(self, tick_count: int) -> None:
        if not self._is_active:
            return
        try:
            self.core.handle_tick(tick_count)
            self._start_state_machine_tasks()
        except Exception as error:
            self.stop(error)
        self._request_flush()

    def flush(self) -> None:
        """Act on what the core has decided since the last call."""
        if not self._is_active:
            return
        core, log = self.core, self.core.log
        try:
            self._update_leadership()
            if core.applied_index < core.commit_index and self.state_machine is not None:
                self._apply_entries(self.state_machine)
            if self._leadership is not None:
                self._leadership.resolve_reads()
                if self._leader_task is None and core.applied_index >= self._leadership.leader.first_index:
                    self._has_leadership.set()
            for peer, message in core.take_messages():
                self._context.send_message(self._group, peer, message)
            self._writer.start_write()
        except Exception as error:
            self.stop(error)
        if log.missing_index is not None:
            self._has_missing_entries.set()
        if core.recovery is None:
            self._has_recovered.set()

    async def wait_for_exact_index(self, index: int, timeout_seconds: float) -> None:
        """Return with exactly `index` applied, unless it has passed or does not come in time.

        Applying resumes when the caller next yields. So replicas can be compared under load.
        """
        if self.core.applied_index >= index or self._apply_barrier is not None:
            return
        _, reached = self._apply_barrier = index, asyncio.Event()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await reached.wait()
        finally:
            self._apply_barrier = None
            self._request_flush()

    def _update_leadership(self) -> None:
        leader = self.core.leader
        if self._leadership is not None and self._leadership.leader is not leader:
            logger.info("group %s: stopped leading term %d", self._group, self._leadership.leader.term)
            self._leadership.end_term()
            self._leadership = None
            self._has_leadership.clear()
            if self._leader_task is not None and not self._leader_task.cancelling():
                self._leader_task.cancel()
        if self._leadership is None and leader is not None:
            logger.info("group %s: leading term %d", self._group, leader.term)
            self._leadership = TermLeadership(self._group, self.core, leader, self._request_flush)

    def _apply_entries(self, state_machine: StateMachine) -> None:
        core, leadership = self.core, self._leadership
        # Only durable entries, so that a checkpoint is never ahead of the log.
        last_index = min(core.commit_index, core.log.durable_index)
        if self._apply_barrier is not None:
            last_index = min(last_index, self._apply_barrier[0])
        if core.applied_index >= last_index:
            return
        entries = core.log.get_entries(core.applied_index + 1, last_index, self._settings.max_apply_bytes)
        try:
            for entry in entries:
                index = core.applied_index + 1
                if entry.command is not None:
                    result = state_machine.apply_command(index, entry.command)
                    self._applied_byte_count += len(entry.command)
                    if leadership is not None:
                        leadership.resolve_proposal(index, result)
                core.applied_index = index
        except Exception as error:
            self._interrupt_state_machine(error)
            return
        if self._apply_barrier is not None and core.applied_index == self._apply_barrier[0]:
            self._apply_barrier[1].set()
        self._start_checkpoint()
        if entries and core.applied_index < last_index:
            self._request_flush()

    # The log

    async def _run_until_resources_suffice(
        self, function: Callable[..., ResultT], *arguments: Any
    ) -> ResultT:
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
            logger.warning("group %s: waiting until this error clears: %s", self._group, error)
        self._resource_error = str(error)
        await asyncio.sleep(self._settings.retry_seconds)

    async def _load_entries(self) -> None:
        log, store = self.core.log, self._store
        while True:
            await self._has_missing_entries.wait()
            async with self._store_lock:
                if log.missing_index is not None and log.base.index < log.missing_index <= log.durable_index:
                    locations = store.plan_read(log.missing_index)
                    entries = await self._run_until_resources_suffice(store.read_entries, locations)
                    log.add_loaded_entries(locations[0].first_index, entries)
                log.missing_index = None
            self._has_missing_entries.clear()
            self._request_flush()

    async def _compact_log(self) -> None:
        core, log, settings = self.core, self.core.log, self._settings
        async with self._store_lock:
            index = min(self._checkpoint_index, log.find_suffix_start(settings.min_retained_log_bytes))
            if core.leader is not None:
                oldest_retained_index = log.find_suffix_start(settings.max_retained_log_bytes)
                index = min(index, max(core.leader.get_retained_index(), oldest_retained_index))
            if index > log.base.index and (metadata := self._store.plan_compaction(log, index, core.term)):
                await run_blocking(self._store.write_metadata, metadata)

    async def _finish_repair(self) -> None:
        recovery = self.core.recovery
        await self._has_recovered.wait()
        is_overridden = recovery is None or bool(recovery.ignored_peers)
        await self._run_until_resources_suffice(self._directory.finish_repair, is_overridden)
        logger.info("group %s: repaired from its peers", self._group)

    # The state machine

    async def _run_state_machines(self) -> None:
        """Reopen the state machine after each received snapshot and each shortage."""
        while True:
            try:
                base = await run_subtask(self._use_state_machine())
            except Exception as error:
                errors = list_leaf_errors(error)
                if not all(map(is_resource_error, errors)):
                    raise
                await self._wait_for_resources(errors[0])
            else:
                await self._install_snapshot(base)

    async def _use_state_machine(self) -> LogBase:
        core, log = self.core, self.core.log
        self._interruption = asyncio.get_running_loop().create_future()
        state_machine = await self._open_state_machine(self._directory.state_path)
        try:
            index = state_machine.applied_index
            if not log.base.index <= index <= log.durable_index:
                raise CorruptionError(
                    f"{self._directory.state_path} is at {index=}, outside the log "
                    f"[{log.base.index}, {log.durable_index}]"
                )
            core.applied_index = self._checkpoint_index = index
            core.commit_index = max(core.commit_index, index)
            self._applied_byte_count, self._resource_error = 0, None
            async with asyncio.TaskGroup() as tasks:
                owner = tasks.create_task(self._own_state_machine_tasks(state_machine))
                outcome = await asyncio.shield(self._interruption)
                owner.cancel()
        finally:
            self._detach_state_machine()
            await state_machine.close()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    async def _own_state_machine_tasks(self, state_machine: StateMachine) -> None:
        async with asyncio.TaskGroup() as tasks:
            try:
                if not self._failure.done():
                    self.state_machine, self._state_machine_tasks = state_machine, tasks
                    self.core.is_state_machine_open = True
                self._is_checkpoint_running = self._is_receiving = False
                tasks.create_task(state_machine.run_maintenance())
                self._request_flush()
                await self._lead_terms(state_machine, tasks)
            finally:
                self._detach_state_machine()

    def _detach_state_machine(self) -> None:
        self.state_machine = self._state_machine_tasks = None
        self.core.is_state_machine_open = False
        if self.core.leader is not None:
            self.core.become_follower()
        self._update_leadership()

    def _interrupt_state_machine(self, outcome: Exception | LogBase) -> None:
        self._detach_state_machine()
        if not self._interruption.done():
            self._interruption.set_result(outcome)

    async def _lead_terms(self, state_machine: StateMachine, tasks: asyncio.TaskGroup) -> None:
        while True:
            await self._has_leadership.wait()
            if self._has_leadership.is_set() and self._leadership is not None:
                self._has_leadership.clear()
                self._leader_task = tasks.create_task(self._lead_term(state_machine, self._leadership))
                try:
                    await asyncio.wait([self._leader_task])
                finally:
                    self._leader_task = None
                self._request_flush()

    async def _lead_term(self, state_machine: StateMachine, leadership: TermLeadership) -> None:
        try:
            await state_machine.run_leader(leadership)
            await asyncio.Event().wait()
        except* RetryableError as errors:
            if self.core.leader is leadership.leader:
                logger.warning("group %s: stepping down after: %s", self._group, list_leaf_errors(errors)[0])
                self.core.become_follower()
                self._request_flush()

    def _start_state_machine_tasks(self) -> None:
        self._start_checkpoint()
        source = self.core.snapshot_source
        if source is not None and self._state_machine_tasks is not None and not self._is_receiving:
            self._is_receiving = True
            self._state_machine_tasks.create_task(self._receive_snapshot(source))

    def _start_checkpoint(self) -> None:
        state_machine, tasks = self.state_machine, self._state_machine_tasks
        if state_machine is None or tasks is None or self._is_checkpoint_running:
            return
        if state_machine.is_checkpoint_due(self._applied_byte_count):
            self._is_checkpoint_running = True
            tasks.create_task(self._save_checkpoint(state_machine))

    async def _save_checkpoint(self, state_machine: StateMachine) -> None:
        async with self._checkpoint_lock:
            self._applied_byte_count = 0
            self._checkpoint_index = await state_machine.save_checkpoint()
            await self._compact_log()
        self._is_checkpoint_running = False

    # Snapshots

    def _handle_snapshot_message(self, peer: str, message: SnapshotMessage) -> None:
        transfer_id, state_machine, tasks = message.transfer_id, self.state_machine, self._state_machine_tasks
        if self._receiver is not None and self._receiver.transfer_id == transfer_id:
            self._receiver.handle_message(message)
        elif transfer_id in self._senders:
            self._senders[transfer_id].handle_message(message)
        elif (
            isinstance(message, SnapshotRequest)
            and state_machine is not None
            and tasks is not None
            and len(self._senders) < _MAX_SNAPSHOT_SENDERS
        ):
            send = partial(self._context.send_message, self._group, peer)
            directory = self._directory.exports_path / f"{transfer_id:016x}"
            sender = self._senders[transfer_id] = SnapshotSender(transfer_id, directory, self._settings, send)
            task = tasks.create_task(sender.run(partial(self._export_snapshot, state_machine)))
            task.add_done_callback(lambda _: self._senders.pop(transfer_id))

    async def _export_snapshot(self, state_machine: StateMachine, directory: Path) -> LogBase:
        async with self._checkpoint_lock:
            return self.core.log.get_base_at(await state_machine.export_snapshot(directory))

    async def _receive_snapshot(self, source: str) -> None:
        context, directory = self._context, self._directory.incoming_path
        logger.info("group %s: receiving a snapshot from %s", self._group, source)
        send = partial(context.send_message, self._group, source)
        self._receiver = SnapshotReceiver(
            context.random.getrandbits(62), directory, context.disk, self._settings, send
        )
        base = None
        try:
            base = await self._receiver.run()
        except TimeoutError as error:
            logger.warning("group %s: abandoning the snapshot from %s: %s", self._group, source, error)
        finally:
            self._receiver = self.core.snapshot_source = None
            if base is None:
                await run_blocking(delete_directory, directory)
        if base is not None and self.core.is_snapshot_needed(base):
            self._interrupt_state_machine(base)
        else:
            await run_blocking(delete_directory, directory)
            self._is_receiving = False

    async def _install_snapshot(self, base: LogBase) -> None:
        async with self._store_lock:
            self._is_installing = True
            await self._writer.wait_until_idle()
            if not self.core.is_snapshot_needed(base):
                self._is_installing = False
                await run_blocking(delete_directory, self._directory.incoming_path)
                return
            metadata = self._store.plan_reset(base, max(self.core.term, base.term))
            await self._run_until_resources_suffice(self._directory.install_snapshot, self._store, metadata)
            self.core.restore_snapshot(base)
            self._is_installing = False
        logger.info("group %s: installed the snapshot at index %d", self._group, base.index)
