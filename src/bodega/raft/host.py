"""All the replicas of one process: one tick, and one payload per peer and event loop iteration.

A payload is MessagePack [format version, sender, [[group, message], ...], [[group, heartbeat], ...]], so
byte 1 is the version. Heartbeats wait up to one tick for a payload that is sent anyway.
"""

import asyncio
import contextlib
import logging
import random
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

import msgspec

from bodega.protocol.errors import InputError, NotFoundError, check_format_version
from bodega.protocol.versions import CLUSTER_VERSION_6, LATEST_CLUSTER_VERSION
from bodega.raft.consensus.failure_domains import FailureDomains
from bodega.raft.driver.context import ReplicaContext, SnapshotLink
from bodega.raft.driver.leadership_return import LeadershipReturn
from bodega.raft.driver.replica import RecoveryOverride, Replica
from bodega.raft.driver.supervisor import ReplicaSupervisor
from bodega.raft.follower_lag import FollowerTimer, LagVerdict
from bodega.raft.interface import StateMachine, StateMachineOpener
from bodega.raft.messages import (
    AnyMessage,
    AppendRequest,
    AppendResponse,
    Branch,
    BranchNotice,
    Heartbeat,
    LagNotice,
)
from bodega.raft.settings import MAX_PAYLOAD_BYTES, RaftSettings
from bodega.raft.status import ReplicaStatus
from bodega.raft.storage import DIVERGED_INFIX, ReplicaDirectory, delete_directory, validate_voters
from bodega.runtime.disk import Disk
from bodega.runtime.paths import match_paths, path_exists
from bodega.runtime.tasks import run_blocking, unwrap_exception_group, wait_uninterrupted

logger = logging.getLogger(__name__)

PAYLOAD_VERSION = 4
_MAX_TICKS_PER_WAKEUP = 3
_SPACE_CHECK_TICKS = 10
_LAG_INTERVAL_TICKS = 10
_HANDOVER_POLL_SECONDS = 0.01


class ReplicaHost:
    def __init__(
        self,
        name: str,
        directory: Path,
        disk: Disk,
        random: random.Random,
        settings: RaftSettings,
        send_payload: Callable[[str, bytes], None],
        min_free_disk_bytes: int = 0,
        reserved_disk_bytes: int = 0,
        run_id: str = "",
        memory_bytes: int = sys.maxsize,
    ) -> None:
        """Below `min_free_disk_bytes` or with a defect, a replica leads only if no other voter is ready.

        The replicas on a disk keep no more log for lagging peers than is free beyond `reserved_disk_bytes`.
        `memory_bytes` is the budget of the whole process, of which the logs take fixed fractions.
        """
        self.has_backlog: Callable[[], bool] = lambda: False
        self.on_follower_lag: Callable[[str], None] = lambda _: None
        self.get_cluster_version: Callable[[], int] = lambda: LATEST_CLUSTER_VERSION
        self.failure_domains: FailureDomains = {}  # Takes effect with `set_group`.
        self.disk_process_count = 1  # The processes whose replicas share the disk.
        self.has_defect = False  # Such as a slow disk.
        self.is_lagging = False  # As a follower, behind its peers.
        self._is_low_on_space = self._is_degraded = False
        self._follower_timer = FollowerTimer()
        self._lag_verdict = LagVerdict()
        self._name = name
        self._run_id = run_id
        self._disk = disk
        self._random = random
        self._settings = settings
        self._directory = directory
        self._send_payload = send_payload
        self._min_free_disk_bytes = min_free_disk_bytes
        self._reserved_disk_bytes = reserved_disk_bytes
        self._memory_bytes = memory_bytes
        self._supervisors: dict[str, ReplicaSupervisor] = {}
        self._supervisor_tasks: dict[str, asyncio.Task[None]] = {}
        self._removals: dict[str, asyncio.Task[None]] = {}
        self._tasks: asyncio.TaskGroup | None = None
        self._is_retiring = False
        self._awaited_witnesses: tuple[str, ...] = ()
        self._has_polled_witnesses = True
        self._leadership_return = LeadershipReturn(settings)
        self._is_flush_scheduled = False
        self._groups_to_flush: dict[str, None] = {}
        self._outboxes: dict[str, list[tuple[str, AnyMessage]]] = {}
        self._heartbeats: dict[str, list[tuple[str, Heartbeat]]] = {}  # Unsent, by peer.
        self._snapshot_links: defaultdict[str, SnapshotLink] = defaultdict(SnapshotLink)
        self._encoder = msgspec.msgpack.Encoder()
        self._decoder = msgspec.msgpack.Decoder(
            tuple[int, str, list[tuple[str, AnyMessage]], list[tuple[str, Heartbeat]]]
        )

    async def run(self, get_unix_time: Callable[[], float] = lambda: 0.0) -> None:
        """Run until cancelled. Raises FormatVersionError if a newer release wrote a group's data.

        Processes whose clocks agree tick together, so a heartbeat arrives while its receiver is awake.
        """
        loop, tick_seconds = asyncio.get_running_loop(), self._settings.tick_seconds
        with contextlib.suppress(OSError):  # Each replica reports that it cannot keep its mark.
            await run_blocking(self._disk.delete_orphaned_pages)
        with unwrap_exception_group():
            async with asyncio.TaskGroup() as self._tasks:
                try:
                    self._start_supervisors()
                    self._divide_budgets()
                    whole_ticks, phase_seconds = divmod(get_unix_time(), tick_seconds)
                    # The last tick, and when it was due.
                    tick_count, tick_time = int(whole_ticks), loop.time() - phase_seconds
                    while True:
                        await asyncio.sleep(max(0.0, tick_time + tick_seconds - loop.time()))
                        # A busy process makes up missed ticks, or its elections would be late. It makes
                        # up only a few, because a paused process must not time out its peers.
                        due_count = max(1, int((loop.time() - tick_time) / tick_seconds))
                        tick_time += due_count * tick_seconds
                        # Counting the others keeps the heartbeats in step with the other processes.
                        tick_count += max(0, due_count - _MAX_TICKS_PER_WAKEUP)
                        for _ in range(min(due_count, _MAX_TICKS_PER_WAKEUP)):
                            tick_count += 1
                            self._handle_tick(tick_count)
                finally:
                    self._tasks = None

    def _divide_budgets(self) -> None:
        with contextlib.suppress(OSError):  # The replicas report a directory that is missing or unreadable.
            free_bytes = self._disk.get_free_bytes(self._directory)
            self._is_low_on_space = free_bytes < self._min_free_disk_bytes
            disk_bytes = max(0, free_bytes - self._reserved_disk_bytes) // self.disk_process_count
            for supervisor in self._supervisors.values():
                if supervisor.replica is not None:
                    supervisor.replica.core.log_budget_bytes = disk_bytes // len(self._supervisors)
                    supervisor.replica.core.memory_bytes = self._memory_bytes // len(self._supervisors)

    def _handle_tick(self, tick_count: int) -> None:
        if tick_count % _SPACE_CHECK_TICKS == 1:
            self._divide_budgets()
        if tick_count % _LAG_INTERVAL_TICKS == 0 and self.get_cluster_version() >= CLUSTER_VERSION_6:
            for peer, group in self._follower_timer.finish_interval():
                self._send_message(group, peer, LagNotice())
                self.on_follower_lag(peer)
        self.is_lagging = self._lag_verdict.is_lagging(asyncio.get_running_loop().time())
        self._is_degraded = self._is_low_on_space or self.has_defect or self.is_lagging
        may_hand_over = True  # One group per tick, as each handover fails the group's queued requests.
        for supervisor in self._supervisors.values():
            if supervisor.is_degraded != self._is_degraded:
                is_leader = supervisor.replica is not None and supervisor.replica.core.leader is not None
                if may_hand_over or not is_leader:
                    may_hand_over &= not is_leader
                    supervisor.is_degraded = self._is_degraded
                    supervisor.configure_core()
        self._leadership_return.handle_tick(
            tick_count, (s.replica for s in self._supervisors.values() if s.replica)
        )
        for peer in list(self._heartbeats):
            self._send_messages(peer, [])
        heartbeats = self._heartbeats if tick_count % self._settings.heartbeat_ticks == 0 else None
        has_backlog = self.has_backlog()
        for supervisor in self._supervisors.values():
            if supervisor.replica is not None:
                supervisor.replica.core.has_backlog = has_backlog
                supervisor.replica.handle_tick(tick_count, heartbeats)

    def set_group(
        self, group: str, desired_voters: Sequence[str], open_state_machine: StateMachineOpener
    ) -> None:
        """Host `group`. Its leader moves the membership to `desired_voters`, led by the first one."""
        validate_voters(desired_voters)
        voters = tuple(desired_voters)
        if group not in self._supervisors:
            context = ReplicaContext(
                self._name,
                group,
                ReplicaDirectory(self._disk, self._directory / group, self._run_id),
                self._disk,
                self._random,
                self._settings,
                open_state_machine,
                partial(self._send_message, group),
                partial(self._request_flush, group),
                self._snapshot_links,
                self.get_cluster_version,
            )
            self._supervisors[group] = ReplicaSupervisor(context, voters)
        supervisor = self._supervisors[group]
        supervisor.desired_voters, supervisor.is_retiring = voters, self._is_retiring
        supervisor.failure_domains = self.failure_domains
        supervisor.is_degraded = self._is_degraded
        supervisor.awaited_witnesses = self._awaited_witnesses
        supervisor.has_polled_witnesses = self._has_polled_witnesses
        supervisor.configure_core()
        self._start_supervisors()

    def has_group(self, group: str) -> bool:
        """Tell whether `group` runs here, or has a readable directory that is not being deleted."""
        if group in self._supervisors or group in self._removals:
            return group in self._supervisors
        try:
            return path_exists(self._directory / group)
        except OSError as error:
            logger.warning("group %s: cannot look for a replica: %s", group, error)
            return False

    def set_awaited_witnesses(self, names: Sequence[str], has_polled: bool) -> None:
        """Recovery waits until `names` is empty; with a high-water mark, only until `has_polled`."""
        self._awaited_witnesses, self._has_polled_witnesses = tuple(names), has_polled
        for supervisor in self._supervisors.values():
            supervisor.awaited_witnesses = self._awaited_witnesses
            supervisor.has_polled_witnesses = has_polled
            supervisor.configure_core()

    def report_branch(self, group: str, peer: str, branch: Branch) -> None:
        """Show the replica a peer's branch. It moves its data aside if that supersedes its own."""
        if (replica := self._get_replica(group)) is not None:
            replica.handle_message(peer, BranchNotice(branch))

    def count_diverged_directories(self) -> int:
        try:
            return len(match_paths(self._directory, f"*{DIVERGED_INFIX}*"))
        except OSError:  # The process must still report its replicas' errors.
            return 0

    def _start_supervisors(self) -> None:
        for group, supervisor in self._supervisors.items():
            if (
                self._tasks is not None
                and group not in self._supervisor_tasks
                and group not in self._removals
            ):
                self._supervisor_tasks[group] = self._tasks.create_task(supervisor.run())

    async def remove_group(self, group: str) -> None:
        """Stop the replica, if any, and delete its data. The membership must no longer include it."""
        self._supervisors.pop(group, None)
        if group not in self._removals:
            self._removals[group] = asyncio.create_task(self._delete_group(group))
        await wait_uninterrupted(self._removals[group])

    async def _delete_group(self, group: str) -> None:
        try:
            if (task := self._supervisor_tasks.pop(group, None)) is not None:
                task.cancel()
                await asyncio.wait([task])
            await run_blocking(delete_directory, self._directory / group)
        except OSError as error:
            logger.error("group %s: cannot delete the removed replica's data: %s", group, error)
        finally:
            del self._removals[group]
        self._start_supervisors()

    def _get_replica(self, group: str) -> Replica | None:
        supervisor = self._supervisors.get(group)
        return None if supervisor is None else supervisor.replica

    def get_state_machine(self, group: str) -> StateMachine | None:
        """Return None while the state machine is closed or the replica is recovering."""
        replica = self._get_replica(group)
        if replica is None or replica.core.recovery is not None or replica.runner is None:
            return None
        return replica.runner.state_machine

    def get_leader(self, group: str) -> str | None:
        replica = self._get_replica(group)
        return None if replica is None else replica.core.leader_name

    def get_active_leader(self, group: str) -> str | None:
        """Like `get_leader`, but return None as soon as the leader's heartbeat is overdue."""
        replica = self._get_replica(group)
        return replica.core.leader_name if replica and replica.core.list_heartbeat_peers() else None

    def get_led_terms(self) -> dict[str, int]:
        """Return the term of each group that this process leads. It is much cheaper than `get_status`."""
        return {
            group: replica.core.term
            for group, supervisor in self._supervisors.items()
            if (replica := supervisor.replica) is not None and replica.core.leader is not None
        }

    def get_status(self) -> dict[str, ReplicaStatus]:
        return {group: supervisor.get_status() for group, supervisor in self._supervisors.items()}

    async def hand_over_leadership(self) -> None:
        """Stop leading permanently. Waits up to two election timeouts for other voters to take over."""
        settings, loop = self._settings, asyncio.get_running_loop()
        self._is_retiring = True
        for supervisor in self._supervisors.values():
            supervisor.is_retiring = True
            supervisor.configure_core()
        deadline = loop.time() + 2 * settings.election_ticks * settings.tick_seconds
        cores = []
        for group in self._supervisors:
            if (replica := self._get_replica(group)) is not None and replica.core.leader is not None:
                replica.core.leader.start_transfer()
                self._request_flush(group)
                cores.append(replica.core)
        while loop.time() < deadline and any(
            core.leader_name is None if core.leader is None else core.leader.has_successor() for core in cores
        ):
            await asyncio.sleep(_HANDOVER_POLL_SECONDS)

    async def wait_for_exact_index(self, group: str, index: int, timeout_seconds: float) -> None:
        if (replica := self._get_replica(group)) is not None and replica.runner is not None:
            await replica.runner.wait_for_exact_index(index, timeout_seconds)

    async def verify_log(self, group: str) -> None:
        """Read the replica's log from the disk. Damage is repaired, and counted in the replica's status."""
        if (supervisor := self._supervisors.get(group)) is not None:
            await supervisor.verify_log()

    def report_corruption(self, group: str, error: Exception) -> None:
        """Stop the replica after a CorruptionError from its state; it repairs from its peers."""
        if (replica := self._get_replica(group)) is not None:
            replica.stop(error)

    def force_recovery(
        self, group: str, ignored_peers: Sequence[str], accepts_data_loss: bool = False
    ) -> None:
        """Recover without `ignored_peers`. If this disk is old, entries that only they hold are lost."""
        if self._get_replica(group) is None:
            raise NotFoundError(f"{self._name} runs no replica of {group=}")
        override = RecoveryOverride(tuple(ignored_peers), accepts_data_loss)
        self._supervisors[group].force_recovery(override)

    def receive_payload(self, payload: bytes) -> None:
        """Raises FormatVersionError or InputError, with no effect, if `payload` cannot be read."""
        if len(payload) < 2:
            raise InputError(f"the Raft payload of {len(payload)} bytes has no format version")
        check_format_version("the Raft payload", payload[1], PAYLOAD_VERSION)
        try:
            _, sender, messages, heartbeats = self._decoder.decode(payload)
        except msgspec.DecodeError as error:
            raise InputError(f"the Raft payload of {len(payload)} bytes is malformed: {error}") from error
        for group, heartbeat in heartbeats:
            if (replica := self._get_replica(group)) is not None:
                replica.handle_heartbeat(sender, heartbeat)
        now = asyncio.get_running_loop().time()
        for group, message in messages:
            if type(message) is AppendResponse:
                self._follower_timer.record_response(group, sender, message, now)
            elif type(message) is AppendRequest and message.entries:
                self._lag_verdict.entry_times[sender] = now
            elif type(message) is LagNotice and not self._is_substituting():
                self._lag_verdict.record_notice(sender, now)
            if (replica := self._get_replica(group)) is not None:
                replica.handle_message(sender, message)

    def _is_substituting(self) -> bool:
        """Another process's groups may be the cause of a lag here, and would overload the next leader too."""
        return any(self._supervisors[group].desired_voters[0] != self._name for group in self.get_led_terms())

    def _send_message(self, group: str, peer: str, message: AnyMessage) -> None:
        if type(message) is AppendRequest and message.entries:
            self._follower_timer.record_request(group, peer, message, asyncio.get_running_loop().time())
        self._outboxes.setdefault(peer, []).append((group, message))
        self._schedule_flush()

    def _request_flush(self, group: str) -> None:
        self._groups_to_flush[group] = None
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            asyncio.get_running_loop().call_soon(self._flush)

    def _flush(self) -> None:
        groups, self._groups_to_flush = self._groups_to_flush, {}
        for group in groups:
            if (replica := self._get_replica(group)) is not None:
                replica.flush()
        outboxes, self._outboxes = self._outboxes, {}
        self._is_flush_scheduled = False
        if self._groups_to_flush:
            self._schedule_flush()
        for peer, messages in outboxes.items():
            self._send_messages(peer, messages)

    def _send_messages(self, peer: str, messages: list[tuple[str, AnyMessage]]) -> None:
        payload = self._encoder.encode(
            (PAYLOAD_VERSION, self._name, messages, self._heartbeats.get(peer, []))
        )
        if len(payload) <= MAX_PAYLOAD_BYTES or len(messages) <= 1:
            self._heartbeats.pop(peer, None)
            self._send_payload(peer, payload)
        else:
            self._send_messages(peer, messages[: len(messages) // 2])
            self._send_messages(peer, messages[len(messages) // 2 :])
