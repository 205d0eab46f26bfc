"""The failover scenario: a server and a site are killed, paused and cut off, then all clients reconnect."""

import asyncio
import contextlib
import itertools
import math
import os
import signal
import time
from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec
import numpy as np

from bodega.bench.contention import compute_contended_tags
from bodega.bench.options import BenchOptions
from bodega.bench.population import BackgroundLoad, Interval, get_session_count, start_population
from bodega.bench.testbed import Testbed, start_testbed
from bodega.client.session import Session
from bodega.cluster import launcher
from bodega.cluster.health.status import poll_cluster
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.shard_messages import TagState
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from bodega.simulation.processes.fault_table import FaultTable
from bodega.simulation.processes.hook import Participant
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_DEFAULT_SERVER_COUNT = 9
_ZONE_COUNT = 3
_MAX_LOAD_CPU_COUNT = 20
_WARMUP_DURATION_FRACTION = 4.0
_FAULT_DURATION_FRACTION = 0.7  # 8.4 s by default: a stall that lasts until the repair is far above 4 s.
_PEAK_LEAD_DURATION_FRACTION = 0.2
_RESTORE_LOAD_FRACTION = 0.05  # Between the faults, which is not measured.
_REBALANCE_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.25
_PROBE_INTERVAL_SECONDS = 0.05
_PROBE_TAG_COUNT = 10
_PROBE_BLOCK_RECORD_COUNT = 1000


class _Probe(NamedTuple):
    send_time: float
    latency_seconds: float
    is_won: bool


class StallProbe:
    """Claims new tags on every shard, one call at a time, in a process that the load does not occupy."""

    def __init__(self, session: Session, shard_count: int) -> None:
        self.probes: list[_Probe] = []
        self._session = session
        self._shard_count = shard_count
        self._send_times = [math.inf] * shard_count  # Of the calls in flight.

    def compute_stall_seconds(self, start_time: float) -> float:
        """Return the longest wait of a claim that was unanswered at `start_time` or sent later."""
        latencies = [p.latency_seconds for p in self.probes if p.send_time + p.latency_seconds >= start_time]
        return max(0.0, time.monotonic() - min(self._send_times), *latencies)

    async def run(self, shard: int) -> None:
        cycle_count = _PROBE_BLOCK_RECORD_COUNT * self._shard_count
        for first_index in itertools.count(0, cycle_count):
            tags = compute_contended_tags(first_index, cycle_count, self._shard_count)
            tags = tags[compute_shards(tags, self._shard_count) == shard]
            for batch in np.split(tags, len(tags) // _PROBE_TAG_COUNT):
                self._send_times[shard] = send_time = time.monotonic()
                is_won = bool(((await self._session.claim(shard, batch)).states == TagState.WON).all())
                self.probes.append(_Probe(send_time, time.monotonic() - send_time, is_won))
                self._send_times[shard] = math.inf
                await asyncio.sleep(_PROBE_INTERVAL_SECONDS)


@contextlib.asynccontextmanager
async def start_stall_probe(testbed: Testbed) -> AsyncIterator[StallProbe]:
    (credentials,) = testbed.create_members(1)
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    session = Session(router, credentials.manifest.tags.test_tag, is_waiting=lambda: True)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(router.close)
        await stack.enter_async_context(session)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        probe = StallProbe(session, len(testbed.shard_groups))
        probe_tasks = [tasks.create_task(probe.run(shard)) for shard in range(len(testbed.shard_groups))]
        yield probe
        for task in probe_tasks:
            task.cancel()


class _Nodes:
    """Injects faults into whole server nodes."""

    def __init__(self, testbed: Testbed, options: BenchOptions) -> None:
        self._testbed = testbed
        self._processes = testbed.router.topology.processes
        self._cpus = cpus = options.server_cpus
        self.servers = servers = list(
            dict.fromkeys(p.node for p in self._processes.values() if p.role == ProcessRole.REGISTRY)
        )
        # On shared cores, the others would get a failed server's CPU time.
        self.cpus_by_server = (
            {node: cpus[index :: len(servers)] for index, node in enumerate(servers)}
            if cpus and len(cpus) >= len(servers)
            else {}
        )
        self._directory = testbed.cluster.path / "faults"
        self._directory.mkdir()
        nodes = list(dict.fromkeys(process.node for process in self._processes.values()))
        members = [f"member-{number}" for number in range(1, get_session_count(options) + 2)]
        self._table = FaultTable.create(self._directory, nodes + members)

    async def restart_with_fault_hook(self) -> None:
        cluster = self._testbed.cluster
        launcher.stop_cluster(cluster)
        for node in dict.fromkeys(process.node for process in self._processes.values()):
            self._start_node(node)
        await launcher.wait_until_serving(cluster, process_names=list(self._processes))

    async def inject_fault(self, fault: str, nodes: list[str], duration_seconds: float) -> None:
        await asyncio.gather(*(self._inject_node_fault(fault, node, duration_seconds) for node in nodes))

    async def _inject_node_fault(self, fault: str, node: str, duration_seconds: float) -> None:
        try:
            if fault == "partition":
                self._table.set_isolated(node, True)
            else:
                self._signal_node(node, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            await asyncio.sleep(duration_seconds)
        finally:
            self._table.set_isolated(node, False)
            if fault == "pause":
                self._signal_node(node, signal.SIGCONT)
        if fault == "kill":
            for pid in self._list_pids(node):
                await asyncio.to_thread(os.waitpid, pid, 0)
            self._start_node(node)

    def _start_node(self, node: str) -> None:
        environment = Participant(str(self._directory), node).build_environment()
        for name, process in self._processes.items():
            if process.node == node:
                self._testbed.pids[name] = launcher.start_process(
                    self._testbed.cluster, name, environment, self.cpus_by_server.get(node, self._cpus)
                )

    def _list_pids(self, node: str) -> list[int]:
        return [pid for name, pid in self._testbed.pids.items() if self._processes[name].node == node]

    def _signal_node(self, node: str, signal_number: int) -> None:
        for pid in self._list_pids(node):
            os.kill(pid, signal_number)


async def run_failover(options: BenchOptions) -> dict[str, object]:
    """By default, each server gets one core, if that leaves at least as many for the load."""
    server_count, cpus = options.server_count or _DEFAULT_SERVER_COUNT, sorted(os.sched_getaffinity(0))
    can_pin = options.client_cpus is None and len(cpus) >= 2 * server_count
    server_cpus = options.server_cpus or (cpus[:server_count] if can_pin else None)
    options = msgspec.structs.replace(
        options,
        server_count=server_count,
        server_cpus=server_cpus,
        zone_count=options.zone_count or _ZONE_COUNT,
    )
    # Real members have a machine each, so the load processes must not be where requests or handshakes queue.
    if client_cpus := options.choose_client_cpus():
        options = msgspec.structs.replace(options, client_cpus=client_cpus[:_MAX_LOAD_CPU_COUNT])
    async with start_testbed(options) as testbed:
        return await _measure_failover(testbed, options)


async def _measure_failover(testbed: Testbed, options: BenchOptions) -> dict[str, object]:
    nodes = _Nodes(testbed, options)
    await nodes.restart_with_fault_hook()
    topology = testbed.router.topology
    leader = topology.processes[topology.replicas[LEDGER_GROUP][0]]  # Its node also leads a shard.
    zones = {process.node: process.zone for process in topology.processes.values()}
    site = [node for node in nodes.servers if zones[node] == leader.zone]
    # By target: its nodes, and the share of the peak rate to which `load_fraction` applies.
    targets = {"server": ([leader.node], 1.0), "site": (site, 1 - len(site) / len(nodes.servers))}
    lead_seconds = options.duration_seconds * _PEAK_LEAD_DURATION_FRACTION
    intervals, probe_stalls, rebalance_seconds = {}, {}, [await wait_until_balanced(testbed)]
    async with start_population(testbed, options, 1) as population:
        await population.start_load(options.duration_seconds * _WARMUP_DURATION_FRACTION)
        async with start_stall_probe(testbed) as probe:
            for target, fault in itertools.product(targets, ("kill", "pause", "partition")):
                target_nodes, peak_fraction = targets[target]
                load_fraction = options.load_fraction * peak_fraction
                await population.set_load(load_fraction)
                await asyncio.sleep(lead_seconds)
                phase = f"{fault}_{target}"
                start_time = time.monotonic()
                with population.measure_interval(phase):
                    await nodes.inject_fault(
                        fault, target_nodes, options.duration_seconds * _FAULT_DURATION_FRACTION
                    )
                    await population.set_load(min(0.5, load_fraction))
                    rebalance_seconds.append(await wait_until_balanced(testbed))
                    await asyncio.sleep(lead_seconds)
                intervals[phase] = Interval(start_time, time.monotonic())
                probe_stalls[phase] = probe.compute_stall_seconds(start_time)
                await population.set_load(_RESTORE_LOAD_FRACTION)
                await asyncio.gather(
                    *(worker.call_method(BackgroundLoad.restore_connections) for worker in population.workers)
                )
            await population.set_load(min(0.5, options.load_fraction))
            await asyncio.sleep(lead_seconds)
            reconnect_time = time.monotonic()
            with population.measure_interval("reconnect"):
                await asyncio.gather(
                    *(worker.call_method(BackgroundLoad.reconnect_sessions) for worker in population.workers)
                )
            rebalance_seconds.append(await wait_until_balanced(testbed))
            probe_stalls["reconnect"] = probe.compute_stall_seconds(reconnect_time)
        summary = await testbed.router.call_leader(GetLedgerSummary())
        mismatches = {
            "healthy_session_expired": max(
                summary.timed_out_session_count, get_session_count(options) - 1 - len(summary.sessions)
            ),
            "probe_not_won": sum(not sample.is_won for sample in probe.probes),
            "leaders_not_rebalanced": sum(s >= _REBALANCE_TIMEOUT_SECONDS for s in rebalance_seconds),
        }
        figures = await population.finish_load([], {kind: n for kind, n in mismatches.items() if n})
    # A fault's phase includes the return of the node and of its leaderships.
    stalls = {
        f"{phase}_stall_seconds": max(
            probe_stalls[phase], population.compute_stall_seconds(interval, reconnect_time)
        )
        for phase, interval in intervals.items()
    }
    # Only the probe stays connected. The other sessions' wait is `reconnect_seconds`.
    stalls["reconnect_stall_seconds"] = probe_stalls["reconnect"]
    return figures | {
        "stall_max_seconds": max(stalls.values()),
        "load_fraction_of_peak": options.load_fraction,
        "site_load_fraction_of_peak": options.load_fraction * targets["site"][1],
        "has_separate_server_cores": bool(nodes.cpus_by_server),
        "probe_stall_max_seconds": max(probe_stalls.values()),
        "rebalance_max_seconds": max(rebalance_seconds),
        **stalls,
    }


async def wait_until_balanced(testbed: Testbed) -> float:
    """Return how long it took until every replica votes and every group has its preferred leader."""
    start_time = time.monotonic()
    while time.monotonic() - start_time < _REBALANCE_TIMEOUT_SECONDS:
        poll = await poll_cluster(testbed.router)
        if not poll.errors and all(
            (leader := poll.find_leader(group))
            and leader.process_name == voters[0]
            and all(poll.is_caught_up(group, voter) for voter in voters)
            for group, voters in testbed.router.topology.replicas.items()
        ):
            break
        await asyncio.sleep(_POLL_SECONDS)
    return time.monotonic() - start_time
