"""Prepares nodes for a planned stop: waits until it is safe, and moves leaders and uploads away.

A gateway only records its drain. Its members wait less if they move when the connection closes; see
journal/rolling-upgrades.md.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection

from bodega.cluster.health.status import poll_cluster
from bodega.cluster.health.stop_safety import list_stop_blockers
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import ConflictError, InputError, OutcomeUnknownError
from bodega.protocol.process_messages import GetProcessStatus, ProcessStatus, SetDrained
from bodega.protocol.topology import Topology
from bodega.transport.router import Router

_POLL_INTERVAL_SECONDS = 0.25


async def wait_until_safe_to_stop(router: Router, nodes: Collection[str], timeout_seconds: float) -> None:
    """Raise ConflictError, with the reasons, if stopping `nodes` is still unsafe after `timeout_seconds`."""

    def list_blockers(poll: StatusPoll) -> list[str]:
        _check_node_names(router.topology, nodes)
        return list_stop_blockers(router.topology, poll, nodes)

    if blockers := await _poll_until_empty(router, list_blockers, timeout_seconds):
        raise ConflictError(f"it is not safe to stop {', '.join(nodes)}: {'; '.join(blockers)}")


async def drain_nodes(router: Router, nodes: Collection[str], timeout_seconds: float) -> list[str]:
    """Return the drained processes once they lead no group and can stop safely. A failure ends the drain."""
    await wait_until_safe_to_stop(router, nodes, timeout_seconds)

    def list_blockers(poll: StatusPoll) -> list[str]:
        """Safety is checked again, because another node may have been drained at the same time."""
        leaders = {group: poll.find_leader(group) for group in router.topology.replicas}
        return list_stop_blockers(router.topology, poll, nodes) + [
            f"{leader.process_name} still leads {group}"
            for group, leader in leaders.items()
            if leader and leader.process_name in names
        ]

    try:
        names = await _set_drained(router, await poll_cluster(router), nodes, True)
        if blockers := await _poll_until_empty(router, list_blockers, timeout_seconds):
            raise ConflictError(f"cannot drain {', '.join(nodes)}: {'; '.join(blockers)}")
    except BaseException:
        await _set_drained(router, await poll_cluster(router), nodes, False)
        raise
    return names


async def cancel_drain(router: Router, nodes: Collection[str]) -> None:
    """End the drain of each process that answers. Raise OutcomeUnknownError if another one does not."""
    poll = await poll_cluster(router)
    await _set_drained(router, poll, nodes, False)
    processes = router.topology.processes.values()
    if names := [p.name for p in processes if p.node in nodes and p.name not in poll.statuses]:
        raise OutcomeUnknownError(
            f"{', '.join(names)} did not answer and may still be drained; repeat the command, or restart them"
        )


async def _set_drained(
    router: Router, poll: StatusPoll, nodes: Collection[str], is_drained: bool
) -> list[str]:
    """Return the processes that were told."""
    _check_node_names(router.topology, nodes)
    names = [
        name
        for name, process in router.topology.processes.items()
        if process.node in nodes and name in poll.statuses
    ]
    await asyncio.gather(
        *(_send_drain_state(router, name, poll.statuses[name], is_drained) for name in names)
    )
    return names


async def _send_drain_state(router: Router, name: str, status: ProcessStatus, is_drained: bool) -> None:
    """Each conflict means that the request of another command has applied since `status` was read."""
    while True:
        with contextlib.suppress(ConflictError):
            return await router.call_process(name, SetDrained(is_drained, status.drain_sequence + 1))
        status = await router.call_process(name, GetProcessStatus())


def _check_node_names(topology: Topology, nodes: Collection[str]) -> None:
    if unknown_nodes := sorted(set(nodes) - {process.node for process in topology.processes.values()}):
        raise InputError(f"the cluster has no node {', '.join(unknown_nodes)}")


async def _poll_until_empty(
    router: Router, list_items: Callable[[StatusPoll], list[str]], timeout_seconds: float
) -> list[str]:
    """Poll at least once, and return the last result of `list_items`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_seconds
    while (items := list_items(await poll_cluster(router))) and loop.time() < deadline:
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)
    return items
