"""The random scenario: a seeded workload under overlapping faults, which are then all cleared."""

import asyncio
import itertools
import logging
import random
import shutil

import msgspec

from bodega.protocol.ledger_messages import EnableFeature
from bodega.protocol.run.features import LOGGED_VERSIONS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.run.steering_messages import SetPaused
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.paths import is_regular_file, list_descendants
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.disk import DiskThrottle, damage_file
from bodega.simulation.deterministic.exclusions import run_random_exclusions
from bodega.simulation.deterministic.loads import start_members
from bodega.simulation.deterministic.network import NetworkConditions
from bodega.simulation.deterministic.outages import record_outages
from bodega.simulation.deterministic.processes import SimulatedServer
from bodega.transport.ordered_changes import send_change

logger = logging.getLogger(__name__)

_FAULT_PHASE_SECONDS = 30.0
_LONG_FAULT_PHASE_SECONDS = 75.0  # Long enough that a takeover can exceed the limit of P4 within it.
_CALLBACK_SECONDS_CHOICES = (0.0, 0.00002, 0.0002)  # The last is a core about 10 times slower than ours.
_SLOWED_CALLBACK_SECONDS = 0.005


def choose_shape(seed: int) -> ClusterShape:
    generator = random.Random(f"shape {seed}")
    shape = ClusterShape(
        node_count=generator.choice((3, 3, 3, 4, 5)),
        shard_count=generator.choice((1, 2, 2, 3)),
        aggregator_count=generator.choice((1, 2)),
        lease_seconds=generator.choice((2.0, 4.0, 8.0)),
        aggregation=Aggregation.MEAN if seed // 16 % 3 == 2 else Aggregation.SUM,
        varies_settings=seed % 3 == 2,
        has_encoded_model=seed % 2 == 0,
        has_exclusions=seed % 5 in (1, 3),
        has_run_pause=seed % 7 == 6,
        has_slow_servers=seed % 11 in (3, 7, 10),
    )
    if generator.random() < 0.5:
        return shape
    # With a spare node, each longer fault now moves replicas and blobs, in the midst of other faults.
    healing = {"failure_timeout_seconds": 2.0, "activation_delay_seconds": 1.0, "idle_poll_seconds": 1.0}
    return msgspec.structs.replace(shape, settings=shape.settings | {"healing": healing})


async def run_random_scenario(cluster: SimulatedCluster) -> None:
    generator = cluster.random
    cluster.scheduler.callback_seconds = generator.choice(_CALLBACK_SECONDS_CHOICES)
    is_long = generator.random() < 0.25
    phase_seconds = _LONG_FAULT_PHASE_SECONDS if is_long else _FAULT_PHASE_SECONDS
    start_members(cluster, phase_seconds)
    async with asyncio.TaskGroup() as tasks:
        if cluster.shape.has_exclusions:
            tasks.create_task(run_random_exclusions(cluster, phase_seconds))
        if cluster.shape.has_run_pause:
            tasks.create_task(_pause_run(cluster, phase_seconds))
        if cluster.has_difference_downloads and cluster.shape.cluster_version >= CLUSTER_VERSION_6:
            tasks.create_task(cluster.router.call_leader(EnableFeature(LOGGED_VERSIONS)))
        await _inject_faults(cluster, phase_seconds, is_long)
        cluster.clear_faults()  # The operator's calls may be waiting for a server that no fault restarts.


async def _pause_run(cluster: SimulatedCluster, phase_seconds: float) -> None:
    await asyncio.sleep(cluster.random.uniform(0, phase_seconds / 2))
    cluster.may_be_paused = True
    await send_change(cluster.router, SetPaused(True))
    await asyncio.sleep(cluster.random.uniform(0, 7))
    await send_change(cluster.router, SetPaused(False))
    cluster.may_be_paused = False
    cluster.counters["run paused and resumed"] += 1


async def _inject_faults(cluster: SimulatedCluster, phase_seconds: float, is_long: bool) -> None:
    generator, faults = cluster.random, RandomFaults(cluster)
    # Each seed draws from a subset, so that rare faults are not always crowded out by the others.
    chosen_faults = generator.sample(faults.kinds, generator.randint(2, len(faults.kinds)))
    mean_gap_seconds = generator.choice((4.0, 8.0) if is_long else (1.0, 2.0, 4.0))
    outage_recorder = asyncio.create_task(record_outages(cluster))
    async with asyncio.TaskGroup() as tasks:
        if is_long:
            tasks.create_task(faults.lose_clients_and_node())
        while cluster.scheduler.now < phase_seconds:
            await asyncio.sleep(generator.expovariate(1 / mean_gap_seconds))
            inject_fault = generator.choice(chosen_faults)
            logger.info(inject_fault.__name__)
            tasks.create_task(inject_fault())
    outage_recorder.cancel()


class RandomFaults:
    """Each method injects one fault and undoes it later.

    Only one node loses or damages synced data: the promises do not cover a majority of lost disks.
    """

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = cluster.random
        self._unreliable_node = self._random.choice(cluster.nodes)
        cluster.log_checker.unreliable_node = self._unreliable_node
        self.kinds = [
            self.crash_process,
            self.crash_inside_write,
            self.cut_node_power,
            self.cut_all_power,
            self.pause_process,
            self.slow_down_process,
            self.partition_nodes,
            self.block_random_links,
            self.degrade_network,
            self.stall_disk,
            self.fill_disk,
            self.fail_sync,
            self.wipe_disk,
            self.restore_old_disk,
            self.corrupt_file,
            self.kill_client,
            self.pause_client,
            self.disconnect_client,
        ]
        if cluster.shape.has_slow_servers:
            self.kinds += 2 * [self.throttle_disk, self.limit_link]

    async def crash_process(self) -> None:
        await self._restart_servers([self._choose_server()], loses_power=False)

    async def crash_inside_write(self) -> None:
        server = self._choose_server()
        path_part = self._random.choice(("", "state", "snapshot", "done"))
        remaining_counts = itertools.count(self._random.randrange(4), -1)

        def crash_at_operation(path: str) -> None:
            if path_part in path and next(remaining_counts) <= 0:
                self._cluster.counters[f"crash inside a write to *{path_part}*"] += 1
                server.kill(loses_power=self._random.random() < 0.7)
                self._cluster.loop.call_later(self._random.uniform(0, 2), server.start)

        server.disk.observe_operation = crash_at_operation

    async def cut_node_power(self) -> None:
        await self._restart_servers(
            self._cluster.get_node_servers(self._choose_server().peer.name), loses_power=True
        )

    async def cut_all_power(self) -> None:
        await self._restart_servers(list(self._cluster.servers.values()), loses_power=True)

    async def pause_process(self) -> None:
        server = self._choose_server()
        server.set_paused(True)
        await self._wait_fault_duration()
        server.set_paused(False)

    async def slow_down_process(self) -> None:
        if endpoint := self._choose_server().endpoint:
            endpoint.loop.callback_seconds = _SLOWED_CALLBACK_SECONDS
            await self._wait_fault_duration()
            endpoint.loop.callback_seconds = self._cluster.scheduler.callback_seconds

    async def lose_clients_and_node(self) -> None:
        """A third of the clients vanish with their claims, perhaps while one node stays down permanently."""
        await asyncio.sleep(self._random.uniform(2, 15))
        clients = self._cluster.clients
        for client in self._random.sample(clients, (len(clients) + 2) // 3):
            client.kill(loses_power=True)
        if self._random.random() < 0.5:
            for server in self._cluster.get_node_servers(self._unreliable_node):
                server.kill(loses_power=True)

    async def partition_nodes(self) -> None:
        """The minority often has a leader. Clients reach both sides."""
        isolated = self._choose_server().peer.name
        links = [(isolated, node) for node in self._cluster.nodes if node != isolated]
        reverse_links = [(destination, source) for source, destination in links]
        await self._block_links(self._random.choice((links, reverse_links, links + reverse_links)))

    async def block_random_links(self) -> None:
        names = list(dict.fromkeys(process.peer.name for process in self._cluster.processes))
        await self._block_links(
            [link for link in itertools.permutations(names, 2) if self._random.random() < 0.2]
        )

    async def degrade_network(self) -> None:
        self._cluster.network.conditions = NetworkConditions(
            mean_latency_seconds=self._random.choice((0.001, 0.04)),
            loss_probability=self._random.choice((0, 0.01, 0.1)),
            duplicate_probability=self._random.choice((0, 0.1)),
            reorder_probability=self._random.choice((0, 0.02, 0.2)),
            reset_probability=self._random.choice((0, 0.01)),
        )
        await self._wait_fault_duration()
        self._cluster.network.conditions = NetworkConditions()

    async def stall_disk(self) -> None:
        if endpoint := self._choose_server().endpoint:
            endpoint.loop.thread_stall_end = self._cluster.scheduler.now + 6.0
            await asyncio.sleep(6.0)

    async def throttle_disk(self) -> None:
        node = self._choose_server().peer.name
        limits = (DiskThrottle(30 * 2**20), DiskThrottle(2**20), DiskThrottle(operations_per_second=200))
        self._cluster.throttle_disk(node, self._random.choice(limits))
        await self._wait_fault_duration()
        self._cluster.throttle_disk(node, None)

    async def limit_link(self) -> None:
        node = self._choose_server().peer.name
        self._cluster.network.bytes_per_second[node] = self._random.choice((25e6, 1e6, 1e5))
        await self._wait_fault_duration()
        self._cluster.network.bytes_per_second.pop(node, None)

    async def fill_disk(self) -> None:
        server = self._choose_server()
        server.disk.is_full = True
        await self._wait_fault_duration()
        server.disk.is_full = False

    async def fail_sync(self) -> None:
        self._choose_unreliable_server().disk.fails_next_sync = True

    async def wipe_disk(self) -> None:
        servers = self._cluster.get_node_servers(self._unreliable_node)
        for server in servers:
            server.kill(loses_power=True)
            shutil.rmtree(server.data_directory, ignore_errors=True)
        await self._restart_servers(servers, loses_power=True)

    async def restore_old_disk(self) -> None:
        server = self._choose_unreliable_server()
        backup_directory = server.directory.with_name(f"backup.{self._random.getrandbits(64)}")
        server.disk.copy_after_crash(server.directory, backup_directory, self._random)
        await self._wait_fault_duration()
        server.kill(loses_power=True)
        shutil.rmtree(server.directory)
        backup_directory.rename(server.directory)
        await self._restart_servers([server], loses_power=True)

    async def corrupt_file(self) -> None:
        server = self._choose_unreliable_server()
        server.kill()
        if paths := sorted(
            path
            for path in list_descendants(server.data_directory)
            if is_regular_file(path) and path.stat().st_size
        ):
            damage_file(self._random.choice(paths), self._random)
        await self._restart_servers([server], loses_power=False)

    async def kill_client(self) -> None:
        client = self._random.choice(self._cluster.clients)
        client.kill(loses_power=self._random.random() < 0.5)
        if self._random.random() < 0.6:
            await self._wait_fault_duration()
            client.start()

    async def pause_client(self) -> None:
        client = self._random.choice(self._cluster.clients)
        client.set_paused(True)
        await asyncio.sleep(self._cluster.shape.lease_seconds * self._random.uniform(0.5, 1.5))
        client.set_paused(False)

    async def disconnect_client(self) -> None:
        name = self._random.choice(self._cluster.clients).name
        links = [(name, node) for node in self._cluster.nodes]
        reverse_links = [(node, name) for node in self._cluster.nodes]
        await self._block_links(self._random.choice((reverse_links, links + reverse_links)))

    def _choose_server(self) -> SimulatedServer:
        leader = self._cluster.find_leader(self._random.choice(list(self._cluster.router.topology.replicas)))
        return (
            leader
            if leader and self._random.random() < 0.5
            else self._random.choice(list(self._cluster.servers.values()))
        )

    def _choose_unreliable_server(self) -> SimulatedServer:
        return self._random.choice(self._cluster.get_node_servers(self._unreliable_node))

    async def _wait_fault_duration(self) -> None:
        await asyncio.sleep(self._random.uniform(0, self._random.choice((0.5, 3.0, 10.0))))

    async def _restart_servers(self, servers: list[SimulatedServer], loses_power: bool) -> None:
        for server in servers:
            server.kill(loses_power)
        await self._wait_fault_duration()
        for server in servers:
            server.start()

    async def _block_links(self, links: list[tuple[str, str]]) -> None:
        self._cluster.network.blocked_links.update(links)
        await self._wait_fault_duration()
        self._cluster.network.blocked_links.difference_update(links)
