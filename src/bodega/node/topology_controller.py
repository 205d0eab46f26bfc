"""Replaces dead processes, activates new ones and finishes moves, while this process leads the ledger.

Its only state is how long each process has failed. Each poll passes that to the other registries, so the
next leader continues the timers. Each decision is a compare-and-swap on the topology's version, so a
deposed leader or a concurrent operator command cannot undo another change.
"""

import asyncio
import logging
from collections.abc import Callable

import msgspec

from bodega.node import topology_changes
from bodega.node.blob_copies import count_blob_copies, count_version_copies
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import SetTopology, WatchControlState
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.topology import Topology
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

logger = logging.getLogger(__name__)

# A timer runs at most this long after a poll, because the process may have recovered unobserved.
_MAX_UNOBSERVED_SECONDS = 3 * CALL_TIMEOUT_SECONDS


class TopologyControllerSettings(msgspec.Struct, frozen=True):
    # A registry or store that is silent, or has a failed disk, this long loses its data to a spare.
    # Longer than a reboot.
    failure_timeout_seconds: float = 300.0
    # An inactive process gets data after responding this long, so nodes started together share one plan.
    activation_delay_seconds: float = 3.0
    poll_seconds: float = 1.0  # While a change is in progress or a process is silent.
    idle_poll_seconds: float = 10.0


class TopologyController:
    def __init__(
        self, router: Router, settings: TopologyControllerSettings, is_ledger_leader: Callable[[], bool]
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._router = router
        self._settings = settings
        self._is_ledger_leader = is_ledger_leader
        self._failure_seconds: dict[str, float] = {}  # By process name, at `_observation_time`.
        self._observation_time = 0.0
        self._recovery_times: dict[str, float] = {}  # Since when each inactive process has responded.
        self.is_enabled = True

    def set_failure_seconds(self, failure_seconds: dict[str, float]) -> None:
        self._failure_seconds, self._observation_time = failure_seconds, self._loop.time()

    def compute_replacement_delays(self) -> dict[str, float]:
        """On the leader, return the seconds until each failed process that has a spare loses its data."""
        if not (self._failure_seconds and self._is_ledger_leader()):
            return {}
        topology, failure_seconds = self._router.topology, self._measure_failure_seconds()
        return {
            name: max(0.0, self._settings.failure_timeout_seconds - failure_seconds[name])
            for name in topology_changes.deactivate_processes(topology, failure_seconds).inactive_processes
            if name not in topology.inactive_processes
        }

    async def run(self) -> None:
        next_idle_poll_time = 0.0
        while True:
            await asyncio.sleep(self._settings.poll_seconds)
            if not (self.is_enabled and self._is_ledger_leader()):
                self._recovery_times, next_idle_poll_time = {}, 0.0
            elif self._has_pending_work() or self._loop.time() >= next_idle_poll_time:
                next_idle_poll_time = self._loop.time() + self._settings.idle_poll_seconds
                try:
                    await self._update_topology(self._router.topology)
                except BodegaError as error:
                    logger.warning("cannot update the topology: %s", error)

    def _has_pending_work(self) -> bool:
        topology = self._router.topology
        is_moving = topology.retiring_replicas or topology.retiring_processes
        return bool(is_moving or topology.inactive_processes or self._failure_seconds)

    def _measure_failure_seconds(self) -> dict[str, float]:
        elapsed_seconds = min(self._loop.time() - self._observation_time, _MAX_UNOBSERVED_SECONDS)
        return {name: seconds + elapsed_seconds for name, seconds in self._failure_seconds.items()}

    async def _update_topology(self, topology: Topology) -> None:
        names = [name for role in topology_changes.DATA_ROLES for name in topology.get_process_names(role)]
        poll, request = StatusPoll(), GetProcessStatus(failure_seconds=self._measure_failure_seconds())
        await poll.ask_processes(self._router, names, CALL_TIMEOUT_SECONDS, request)
        responding, dead = self._classify_processes(topology, names, poll)
        moved_groups = [group for group in topology.retiring_replicas if has_moved(topology, group, poll)]
        updated = topology_changes.finish_moves(
            topology, moved_groups, await self._are_blobs_copied(topology)
        )
        voters = {group: _get_voters_with_data(group, poll) for group in updated.retiring_replicas}
        updated = await asyncio.to_thread(topology_changes.update_activity, updated, responding, dead, voters)
        if updated != topology and await self._is_ledger_topology(topology):
            updated = msgspec.structs.replace(updated, version=topology.version + 1)
            await self._router.call_leader(SetTopology(updated), CALL_TIMEOUT_SECONDS)
            logger.info(
                "topology version %d: inactive %s, retiring %s, %d groups moving",
                updated.version,
                updated.inactive_processes,
                updated.retiring_processes,
                len(updated.retiring_replicas),
            )

    async def _is_ledger_topology(self, topology: Topology) -> bool:
        """After a restore, the ledger may have another topology with the same version."""
        control = await self._router.call_leader(WatchControlState(-1), CALL_TIMEOUT_SECONDS)
        return control is not None and control.topology == topology

    def _classify_processes(
        self, topology: Topology, names: list[str], poll: StatusPoll
    ) -> tuple[list[str], list[str]]:
        """Return the processes to activate, and those that count as dead."""
        now, settings, previous_seconds = self._loop.time(), self._settings, self._measure_failure_seconds()
        failure_seconds = {n: previous_seconds.get(n, 0.0) for n in names if not poll.has_working_disk(n)}
        self.set_failure_seconds(failure_seconds)
        responding = [name for name in topology.inactive_processes if poll.has_working_disk(name)]
        self._recovery_times = {name: self._recovery_times.get(name, now) for name in responding}
        responding_seconds = now - min(self._recovery_times.values(), default=now)
        return (
            responding if responding_seconds >= settings.activation_delay_seconds else [],
            [
                name
                for name, seconds in failure_seconds.items()
                if seconds >= settings.failure_timeout_seconds
            ],
        )

    async def _are_blobs_copied(self, topology: Topology) -> bool:
        if not set(topology.retiring_stores) & set(topology.retiring_processes):
            return False
        # A new blob has only two copies, but no retiring store has such a blob.
        return all(
            copies.copy_count == copies.store_count if copies.is_on_retiring_store else copies.has_quorum
            for copies in await count_blob_copies(self._router, topology)
        ) and not any(copies.is_moving for copies in await count_version_copies(self._router, topology))


def _get_voters_with_data(group: str, poll: StatusPoll) -> tuple[str, ...]:
    """Return the group's current voters, or none if one of them is silent or has an empty disk."""
    leader = poll.find_leader(group)
    names = {replica.process_name for replica in poll.get_replicas(group) if replica.status.last_index}
    return leader.status.voters if leader is not None and names.issuperset(leader.status.voters) else ()


def has_moved(topology: Topology, group: str, poll: StatusPoll) -> bool:
    """Tell whether the group has committed the planned voters, and none of them would still undo that."""
    voters = topology.replicas[group]
    leader = poll.find_leader(group)
    return (
        leader is not None
        and leader.status.is_membership_committed
        and sorted(leader.status.voters) == sorted(voters)
        and all(
            name in poll.statuses and poll.statuses[name].topology_version >= topology.version
            for name in {*voters, leader.process_name}
        )
    )
