"""A scenario with one slow server, and the rule that it costs no more than a dead one."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Awaitable, Callable, Hashable, Sequence
from typing import Any

from bodega.protocol.ledger_messages import AcceptUpdate, GetLedgerSummary, GetModelVersion
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.timeouts import FAILOVER_SECONDS
from bodega.simulation.deterministic.cluster import SimulatedCluster
from bodega.simulation.deterministic.disk import DiskThrottle
from bodega.simulation.deterministic.loads import start_members
from bodega.simulation.history.calls import Call

logger = logging.getLogger(__name__)

_PHASE_SECONDS = 50.0
_FLAP_SECONDS = 20.0
_CALLBACK_SECONDS = 0.0001
_MAX_SLACK_SECONDS = 2.0  # A gateway may hold a request this long for its batch.
_MAX_ELECTIONS_PER_GROUP = 3  # It leaves the slow server, returns, and leaves again.
_DISK_POLL_SECONDS = 0.01


async def _throttle_disk(
    cluster: SimulatedCluster, node: str, throttle: DiskThrottle, queued_seconds: float
) -> None:
    """A large model's writes keep `queued_seconds` of work in the disk's queue."""
    cluster.throttle_disk(node, throttle)
    try:
        while True:
            throttle.busy_end = max(throttle.busy_end, cluster.scheduler.now + queued_seconds)
            await asyncio.sleep(_DISK_POLL_SECONDS)
    finally:
        cluster.throttle_disk(node, None)


async def _set_values(table: dict[Any, float], keys: Sequence[Hashable], value: float) -> None:
    table.update(dict.fromkeys(keys, value))
    try:
        await asyncio.Event().wait()
    finally:
        for key in keys:
            table.pop(key, None)


async def _slow_down_cpu(cluster: SimulatedCluster, node: str) -> None:
    loops = [server.endpoint.loop for server in cluster.get_node_servers(node) if server.endpoint]
    try:
        for loop in loops:
            loop.callback_seconds, loop.core_fraction = 10 * cluster.scheduler.callback_seconds, 0.1
        await asyncio.Event().wait()
    finally:
        for loop in loops:
            loop.callback_seconds, loop.core_fraction = cluster.scheduler.callback_seconds, 1.0


async def _lose_packets(cluster: SimulatedCluster, links: list[tuple[str, str]]) -> None:
    await _set_values(cluster.network.link_packet_loss, links, 0.05)


async def _lose_packets_on_one_link(cluster: SimulatedCluster, node: str) -> None:
    """It is the link to the next voter of the last group that has a replica on `node`."""
    topology = cluster.router.topology
    groups = [[topology.processes[name].node for name in voters] for voters in topology.replicas.values()]
    nodes = max(reversed(groups), key=lambda nodes: (nodes[0] == node, node in nodes))
    peer = next(other for other in nodes if other != node)
    await _lose_packets(cluster, [(node, peer), (peer, node)])


# Each takes the node, and lasts until it is cancelled.
SLOWDOWNS: dict[str, Callable[[SimulatedCluster, str], Awaitable[None]]] = {
    "disk_rate": lambda cluster, node: _throttle_disk(cluster, node, DiskThrottle(30 * 2**20), 0.13),
    "disk_iops": lambda cluster, node: _throttle_disk(
        cluster, node, DiskThrottle(operations_per_second=200), 0.08
    ),
    "full_link": lambda cluster, node: _set_values(cluster.network.queueing_seconds, [node], 0.1),
    "outgoing_loss": lambda cluster, node: _lose_packets(cluster, [(node, n) for n in cluster.nodes]),
    "incoming_loss": lambda cluster, node: _lose_packets(cluster, [(n, node) for n in cluster.nodes]),
    "link_loss": _lose_packets_on_one_link,
    "cpu": _slow_down_cpu,
}


def sum_terms(cluster: SimulatedCluster) -> int:
    registries = [server.server.registry for server in cluster.servers.values() if server.server]
    statuses = [registry.host.get_status() for registry in registries if registry]
    return sum(
        max(status[group].term for status in statuses if group in status)
        for group in cluster.router.topology.replicas
    )


async def run_slow_server_scenario(cluster: SimulatedCluster) -> None:
    generator = cluster.random
    cluster.scheduler.callback_seconds = _CALLBACK_SECONDS
    start_members(cluster, _PHASE_SECONDS)
    await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
    await asyncio.sleep(FAILOVER_SECONDS)
    name, node = generator.choice(list(SLOWDOWNS)), generator.choice(cluster.nodes)
    durations = generator.choice(
        [[_PHASE_SECONDS], [_FLAP_SECONDS] * 2 + [_PHASE_SECONDS - 2 * _FLAP_SECONDS]]
    )
    logger.info("slowing down %s: %s, for and then without %s seconds in turn", node, name, durations)
    start_time, term_sum = cluster.scheduler.now, sum_terms(cluster)
    for is_slow, seconds in zip(itertools.cycle((True, False)), durations):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await (SLOWDOWNS[name](cluster, node) if is_slow else asyncio.Event().wait())
    failures, prefix = cluster.scheduler.failures, f"with {name} on {node},"
    max_election_count = _MAX_ELECTIONS_PER_GROUP * len(cluster.router.topology.replicas)
    if (election_count := sum_terms(cluster) - term_sum) > max_election_count:
        failures.append(f"{prefix} {election_count} elections exceed {max_election_count=}")
    if lost_count := (await cluster.router.call_leader(GetLedgerSummary())).timed_out_session_count:
        failures.append(f"{prefix} {lost_count} healthy members have lost their leases")
    stall_seconds = _find_longest_stall(cluster.recording.history, start_time, cluster.scheduler.now)
    if stall_seconds > FAILOVER_SECONDS + _MAX_SLACK_SECONDS:
        failures.append(f"{prefix} a claim or an update has waited {stall_seconds:.1f} s")


def _find_longest_stall(history: list[Call], start_time: float, end_time: float) -> float:
    """Time each claim and update from its first attempt until any attempt has a final answer."""
    first_times: dict[tuple[str, object], float] = {}
    longest_seconds = 0.0
    for call in history:
        if call.start >= start_time and isinstance(request := call.request, ClaimTags | AcceptUpdate):
            key = call.client, request.tags if isinstance(request, ClaimTags) else request.update_id
            first_time = first_times.setdefault(key, call.start)
            if call.has_succeeded:
                longest_seconds = max(longest_seconds, (call.end or end_time) - first_time)
                del first_times[key]
    return longest_seconds
