"""Spreads the newest topology without the ledger, whose recovery may depend on it.

An old disk holds an old topology too. So a registry asks other nodes, the *witnesses*, before its replicas
trust the voters that they find on the disk.
"""

import asyncio
import contextlib
from collections.abc import Callable

from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError
from bodega.protocol.process_messages import GetTopology, OfferTopology
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole
from bodega.raft.host import ReplicaHost
from bodega.transport.router import Router

_TIMEOUT_SECONDS = 2.0
_MIN_INTERVAL_SECONDS = 0.25
_MAX_INTERVAL_SECONDS = 4.0
_WITNESS_COUNT_PER_ROLE = 4
_SOLE_VOTER_WAIT_SECONDS = 30.0  # For nodes that start later. The run must resume even if none does.


class TopologyDiscovery:
    def __init__(
        self, router: Router, node: str, host: ReplicaHost, configure_groups: Callable[[], None]
    ) -> None:
        """`configure_groups` passes the desired voters of the router's topology to `host`."""
        self._router = router
        self._node = node
        self._host = host
        self._configure_groups = configure_groups
        host.set_awaited_witnesses([process.name for process in self._list_witnesses()], has_polled=False)

    async def run(self) -> None:
        """Ask once at the start, and then while a replica waits for another process than its leader."""
        has_answer, interval_seconds = False, _MIN_INTERVAL_SECONDS
        awaited_names: list[str] = []
        loop = asyncio.get_running_loop()
        deadline = loop.time() + _SOLE_VOTER_WAIT_SECONDS
        while True:
            has_answer |= await self._exchange_topologies(awaited_names)
            self._configure_groups()
            has_waited = has_answer or loop.time() >= deadline
            witnesses = [] if has_waited else self._list_required_witnesses()
            self._host.set_awaited_witnesses(witnesses, has_polled=True)
            await asyncio.sleep(interval_seconds)
            interval_seconds = min(2 * interval_seconds, _MAX_INTERVAL_SECONDS)
            while not (awaited_names := self._list_awaited_processes()):
                await asyncio.sleep(_MAX_INTERVAL_SECONDS / 4)

    def _list_witnesses(self) -> list[ProcessInfo]:
        """A gateway has no consensus rights."""
        processes = self._router.topology.processes.values()
        return [p for p in processes if p.node != self._node and p.role != ProcessRole.GATEWAY]

    def _list_required_witnesses(self) -> list[str]:
        """A sole voter waits for one witness. An inactive node may not be installed yet."""
        topology = self._router.topology
        if len(topology.replicas[LEDGER_GROUP]) > 1:
            return []
        inactive_nodes = {topology.processes[name].node for name in topology.inactive_processes}
        return [process.name for process in self._list_witnesses() if process.node not in inactive_nodes]

    def _list_awaited_processes(self) -> list[str]:
        statuses = self._host.get_status().values()
        return [name for status in statuses for name in status.waiting_for if name != status.leader]

    async def _exchange_topologies(self, awaited_names: list[str]) -> bool:
        """Return whether any witness answered."""
        router, names = self._router, list(awaited_names)
        for role in ProcessRole:
            candidates = list({p.node: p.name for p in self._list_witnesses() if p.role == role}.values())
            names += router.runtime.random.sample(candidates, min(_WITNESS_COUNT_PER_ROLE, len(candidates)))
        poll = StatusPoll()
        await poll.ask_processes(router, dict.fromkeys(names), _TIMEOUT_SECONDS)
        await adopt_newest_topology(router, poll)
        offer_topology(router, poll)
        versions = [status.topology_version for status in poll.statuses.values()]
        return bool(versions) and max(versions) <= router.topology.version


async def adopt_newest_topology(router: Router, poll: StatusPoll) -> None:
    gateways = router.topology.get_process_names(ProcessRole.GATEWAY)
    refusing = poll.list_refusing_peers()
    versions = {name: status.topology_version for name, status in poll.statuses.items()}
    for name in [*refusing, *versions]:
        if name not in gateways and (name in refusing or versions[name] > router.topology.version):
            with contextlib.suppress(BodegaError):
                router.update_topology(await router.call_process(name, GetTopology(), _TIMEOUT_SECONDS))


def offer_topology(router: Router, poll: StatusPoll) -> None:
    """Send the router's topology to each polled process with an older one, which may know no running peer."""

    async def send_offer(name: str) -> None:
        with contextlib.suppress(BodegaError):
            await router.call_process(name, OfferTopology(router.topology), _TIMEOUT_SECONDS)

    for name, status in poll.statuses.items():
        if status.topology_version < router.topology.version:
            router.start_background_task(send_offer(name))
