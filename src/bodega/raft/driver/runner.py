"""Everything that uses one open state machine: applying, leading, checkpoints and snapshot transfers."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from pathlib import Path
from typing import Any

from bodega.protocol.errors import RetryableError
from bodega.raft.consensus.core import RaftCore
from bodega.raft.driver.context import ReplicaContext
from bodega.raft.driver.leadership import TermLeadership
from bodega.raft.driver.snapshots import SnapshotReceiver, SnapshotSender
from bodega.raft.errors import is_damage_error
from bodega.raft.interface import StateMachine
from bodega.raft.messages import ChunkRequest, LogBase, SnapshotClose, SnapshotMessage, SnapshotRequest
from bodega.raft.storage import delete_directory
from bodega.runtime.tasks import list_leaf_errors, run_blocking, run_subtask

logger = logging.getLogger(__name__)

_MAX_UNSAVED_BYTES = 256 * 2**20  # Of commands applied during a checkpoint: eight times a shard's usual one.
_UNSAVED_MEMORY_DIVISOR = 4  # Of the replica's `memory_bytes`, if that allows fewer.


class StateMachineRunner:
    """`flush` and the `handle_` methods may be called only while `is_running`."""

    def __init__(
        self,
        context: ReplicaContext,
        core: RaftCore,
        state_machine: StateMachine,
        compact_log: Callable[[int], Awaitable[None]],
    ) -> None:
        self.state_machine = state_machine
        self.is_running = False
        self._context = context
        self._core = core
        self._compact_log = compact_log
        self._tasks = asyncio.TaskGroup()
        self._error: asyncio.Future[Exception] = asyncio.get_running_loop().create_future()
        self._received_base = LogBase()
        self._leadership: TermLeadership | None = None
        self._leader_task: asyncio.Task[None] | None = None
        self._preparation_task: asyncio.Task[None] | None = None
        core.is_prepared = False
        self._applied_byte_count = 0
        # An index past which nothing is applied, and the event that reports reaching it.
        self._apply_barrier: tuple[int, asyncio.Event] | None = None
        self._checkpoint_lock = asyncio.Lock()
        self._is_checkpoint_running = False
        self._senders: dict[str, SnapshotSender] = {}  # By peer.
        self._receiver: SnapshotReceiver | None = None

    async def run(self) -> LogBase:
        """Return once a received snapshot is ready to replace the state machine."""
        try:
            async with self._tasks:
                try:
                    self._core.is_state_machine_open = self.is_running = True
                    self._start_task(self.state_machine.run_maintenance())
                    self._context.request_flush()
                    raise await asyncio.shield(self._error)
                finally:
                    self.suspend()
        except* _SnapshotReadyError:
            pass
        return self._received_base

    def suspend(self) -> None:
        """Stop leading and applying at once, ahead of the cancellation of `run`."""
        self._core.is_state_machine_open = self.is_running = False
        if self._core.leader is not None:
            self._core.become_follower()
        self._update_leadership()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._tasks.create_task(coroutine)
        task.add_done_callback(self._suspend_after_failure)
        return task

    def _suspend_after_failure(self, task: asyncio.Task[None]) -> None:
        """The task group takes no more tasks from here on, one loop iteration before `run` notices."""
        if not task.cancelled() and task.exception() is not None:
            self.suspend()

    def _end_run(self, error: Exception) -> None:
        self.suspend()
        if not self._error.done():
            self._error.set_result(error)

    def flush(self) -> None:
        core = self._core
        try:
            self._update_leadership()
            if core.applied_index < core.commit_index:
                self._apply_entries()
        except Exception as error:
            self._end_run(error)
        if (leadership := self._leadership) is not None:
            leadership.resolve_reads()
            leadership.update_hedge_timer()
            if self._leader_task is None and core.applied_index >= leadership.leader.first_index:
                self._leader_task = self._start_task(self._lead_term(leadership))
                self._leader_task.add_done_callback(self._finish_leading)

    def handle_tick(self) -> None:
        self._start_checkpoint(is_urgent=self._core.is_compaction_urgent())
        source, context = self._core.snapshot_source, self._context
        if source is not None and self._receiver is None:
            self._receiver = SnapshotReceiver(context, source)
            self._start_task(self._receive_snapshot(self._receiver))
        elif self._receiver is not None and self._receiver.is_stalled and self._receiver.peer != source:
            self._receiver.abandon_transfer()

    def _apply_entries(self) -> None:
        core, leadership = self._core, self._leadership
        # Only durable entries, so that a checkpoint is never ahead of the log.
        last_index = min(core.commit_index, core.log.durable_index)
        if self._apply_barrier is not None:
            last_index = min(last_index, self._apply_barrier[0])
        # A write stall: what is applied stays in memory until it is saved. Meanwhile the entries wait in the
        # log, and a leader refuses proposals beyond `max_uncommitted_bytes`.
        max_bytes = min(_MAX_UNSAVED_BYTES, core.memory_bytes // _UNSAVED_MEMORY_DIVISOR)
        is_stalled = self._is_checkpoint_running and self._applied_byte_count >= max_bytes
        if is_stalled or core.applied_index >= last_index:
            return
        entries = core.log.get_entries(core.applied_index + 1, last_index, core.settings.max_apply_bytes)
        for index, entry in enumerate(entries, core.applied_index + 1):
            if entry.command is not None:
                result = self.state_machine.apply_command(index, entry.command)
                self._applied_byte_count += len(entry.command)
                if leadership is not None:
                    leadership.resolve_proposal(index, result)
            core.applied_index = index
        if self._apply_barrier is not None and core.applied_index == self._apply_barrier[0]:
            self._apply_barrier[1].set()
        self._start_checkpoint()
        if entries and core.applied_index < last_index:
            self._context.request_flush()

    async def wait_for_exact_index(self, index: int, timeout_seconds: float) -> None:
        """Return with exactly `index` applied, unless it has passed or does not come in time.

        Applying resumes when the caller next yields. So replicas can be compared under load.
        """
        if self._core.applied_index >= index or self._apply_barrier is not None:
            return
        _, reached = self._apply_barrier = index, asyncio.Event()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await reached.wait()
        finally:
            self._apply_barrier = None
            self._context.request_flush()

    # Leading

    @property
    def is_leading(self) -> bool:
        return self._leadership is not None and self._leader_task is not None

    @property
    def is_preparing(self) -> bool:
        return self._preparation_task is not None

    def start_preparation(self) -> None:
        self._preparation_task = self._start_task(self._prepare_leader())

    def stop_preparation(self) -> None:
        if self._preparation_task is not None:
            self._preparation_task.cancel()
        self._preparation_task, self._core.is_prepared = None, False

    async def _prepare_leader(self) -> None:
        async with self.state_machine.prepare_leader():
            self._core.is_prepared = True
            await asyncio.Event().wait()

    def _update_leadership(self) -> None:
        leader, context = self._core.leader, self._context
        if self._leadership is not None and self._leadership.leader is not leader:
            logger.info("group %s: stopped leading term %d", context.group, self._leadership.leader.term)
            self._leadership.end_term()
            self._leadership = None
            if self._leader_task is not None:
                self._leader_task.cancel()
        if self._leadership is None and leader is not None:
            logger.info("group %s: leading term %d", context.group, leader.term)
            self._leadership = TermLeadership(context.group, self._core, leader, context.request_flush)

    async def _lead_term(self, leadership: TermLeadership) -> None:
        try:
            await run_subtask(self.state_machine.run_leader(leadership))
            await asyncio.Event().wait()
        except* RetryableError as errors:
            if self._core.leader is leadership.leader:
                error = list_leaf_errors(errors)[0]
                logger.warning("group %s: stepping down after: %s", self._context.group, error)
                self._core.become_follower()

    def _finish_leading(self, _: asyncio.Task[None]) -> None:
        self._leader_task = None
        self._context.request_flush()

    # Checkpoints and snapshots

    def _start_checkpoint(self, is_urgent: bool = False) -> None:
        if self._is_checkpoint_running:
            return
        if is_urgent or self.state_machine.is_checkpoint_due(self._applied_byte_count):
            self._is_checkpoint_running = True
            self._start_task(self._save_checkpoint())

    async def _save_checkpoint(self) -> None:
        async with self._checkpoint_lock:
            self._applied_byte_count = 0
            await self._compact_log(await self.state_machine.save_checkpoint())
        self._is_checkpoint_running = False
        self._context.request_flush()  # Ends a write stall.

    def run_after_checkpoint(self, callback: Callable[[int], Awaitable[None]]) -> asyncio.Task[None]:
        """Save the state now, and pass the saved index to `callback`. An error stops the replica."""

        async def save_and_call() -> None:
            async with self._checkpoint_lock:
                await callback(await self.state_machine.save_checkpoint())

        return self._start_task(save_and_call())

    def handle_snapshot_message(self, peer: str, message: SnapshotMessage) -> None:
        sender = self._senders.get(peer)
        if self._receiver is not None and self._receiver.transfer_id == message.transfer_id:
            self._receiver.handle_message(message)
        elif sender is not None and sender.transfer_id == message.transfer_id:
            sender.handle_message(message)
        elif isinstance(message, SnapshotRequest) and sender is not None:
            sender.abandon_transfer()  # The peer repeats its request.
        elif isinstance(message, SnapshotRequest):
            self._senders[peer] = SnapshotSender(self._context, peer, message.transfer_id)
            self._start_task(self._send_snapshot(peer))
        elif isinstance(message, ChunkRequest):
            self._context.send_message(peer, SnapshotClose(message.transfer_id))

    async def _send_snapshot(self, peer: str) -> None:
        try:
            await self._senders[peer].run(self._export_snapshot, partial(self._has_all_voters, peer))
        except OSError as error:
            if is_damage_error(error) or isinstance(error, FileNotFoundError):
                raise
            # The peer repeats its request. A replica that cannot export can still lead.
            logger.warning("group %s: cannot send a snapshot to %s: %s", self._context.group, peer, error)
        del self._senders[peer]

    def _has_all_voters(self, receiver: str) -> bool:
        leader, voters = self._core.leader, self._core.log.membership.voters
        return leader is not None and all(name == receiver or leader.is_answering(name) for name in voters)

    async def _export_snapshot(self, directory: Path) -> LogBase:
        async with self._checkpoint_lock:
            return self._core.log.get_base_at(await self.state_machine.export_snapshot(directory))

    async def _receive_snapshot(self, receiver: SnapshotReceiver) -> None:
        group, is_installable = self._context.group, False
        logger.info("group %s: receiving a snapshot from %s", group, receiver.peer)
        try:
            self._received_base = await receiver.run()
            is_intact = await self._verify_snapshot(receiver.peer)
            if is_installable := is_intact and self._core.is_snapshot_needed(self._received_base):
                self._end_run(_SnapshotReadyError())
        except TimeoutError as error:
            logger.warning("group %s: abandoning the snapshot from %s: %s", group, receiver.peer, error)
        finally:
            if not is_installable:
                await run_blocking(delete_directory, self._context.directory.incoming_path)
            self._receiver = self._core.snapshot_source = None

    async def _verify_snapshot(self, peer: str) -> bool:
        """Return whether incoming/ is intact. Damage there is no evidence against this replica's own data."""
        context = self._context
        try:
            await self.state_machine.verify_snapshot(context.directory.incoming_path)
        except Exception as error:
            if not is_damage_error(error):
                raise
            logger.error("group %s: rejecting the damaged snapshot from %s: %s", context.group, peer, error)
            await asyncio.sleep(context.settings.retry_seconds)
            return False
        return True


class _SnapshotReadyError(Exception):
    """Cancels the runner's task group."""
