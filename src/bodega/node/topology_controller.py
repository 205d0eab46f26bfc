"""Replaces dead processes, activates new ones and finishes moves, while this process leads the ledger.

It keeps no state but timers. Each decision is a compare-and-swap on the topology's version, so a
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
from bodega.protocol.topology import Topology
from bodega.transport.router import CALL_TIMEOUT_SECONDS, Router

logger = logging.getLogger(__name__)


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
        self._router = router
        self._settings = settings
        self._is_ledger_leader = is_ledger_leader
        # Process name -> whether it responds, and since when without exception.
        self._observations: dict[str, tuple[bool, float]] = {}

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        next_idle_poll_time = 0.0
        while True:
            await asyncio.sleep(self._settings.poll_seconds)
            if not self._is_ledger_leader():
                self._observations = {}
            elif self._has_pending_work() or loop.time() >= next_idle_poll_time:
                next_idle_poll_time = loop.time() + self._settings.idle_poll_seconds
                try:
                    await self._update_topology(self._router.topology)
                except BodegaError as error:
                    logger.warning("cannot update the topology: %s", error)

    def _has_pending_work(self) -> bool:
        topology = self._router.topology
        return bool(
            topology.retiring_replicas or topology.retiring_processes or topology.inactive_processes
        ) or (not all(is_responding for is_responding, _ in self._observations.values()))

    async def _update_topology(self, topology: Topology) -> None:
        names = [name for role in topology_changes.DATA_ROLES for name in topology.get_process_names(role)]
        poll = StatusPoll()
        await poll.ask_processes(self._router, names, CALL_TIMEOUT_SECONDS)
        responding, dead = self._classify_processes(topology, names, poll)
        moved_groups = [group for group in topology.retiring_replicas if has_moved(topology, group, poll)]
        updated = topology_changes.finish_moves(
            topology, moved_groups, await self._are_blobs_copied(topology)
        )
        updated = await asyncio.to_thread(topology_changes.update_activity, updated, responding, dead)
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
        now = asyncio.get_running_loop().time()
        previous, self._observations = self._observations, {}
        responding, dead = [], []
        is_activation_due = False
        for name in names:
            is_responding = poll.has_working_disk(name)
            was_responding, start_time = previous.get(name, (None, now))
            if was_responding != is_responding:
                start_time = now
            self._observations[name] = is_responding, start_time
            if is_responding and name in topology.inactive_processes:
                responding.append(name)
                is_activation_due |= now - start_time >= self._settings.activation_delay_seconds
            elif not is_responding and now - start_time >= self._settings.failure_timeout_seconds:
                dead.append(name)
        return responding if is_activation_due else [], dead

    async def _are_blobs_copied(self, topology: Topology) -> bool:
        if not set(topology.retiring_stores) & set(topology.retiring_processes):
            return False
        # A new blob has only two copies, but no retiring store has such a blob.
        return all(
            copies.copy_count == copies.store_count if copies.is_on_retiring_store else copies.has_quorum
            for copies in await count_blob_copies(self._router, topology)
        ) and not any(copies.is_moving for copies in await count_version_copies(self._router, topology))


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
