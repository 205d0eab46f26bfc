"""A whole simulated cluster with its clients, the invariants that hold at each step, and the final check."""

import asyncio
import collections
import contextlib
import random
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from bodega.client.fake_trainer import TILED_TENSOR_NAME, create_fake_model
from bodega.cluster.audit.checks import AuditReport, check_exclusions
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.model import download_newest_model
from bodega.cluster.model_replay import replay_model
from bodega.cluster.planning.granularity import Granularity
from bodega.cluster.planning.machines import assign_consecutive_ports, create_local_machines
from bodega.cluster.planning.plan import OPERATOR
from bodega.node.layout import get_data_directory
from bodega.node.parameter_record import select_parameters, write_record
from bodega.node.process_config import read_process_config
from bodega.node.registry import RegistryService
from bodega.node.server import ServerProcess
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import (
    AcceptUpdate,
    GetLedgerSummary,
    GetModelVersion,
    ListModelVersions,
    ListUpdates,
    ModelVersion,
)
from bodega.protocol.model.encodings import DIFFERENCES
from bodega.protocol.process_messages import GetStateDigest
from bodega.protocol.run.manifest import Aggregation, Encoding, TagScheme
from bodega.protocol.run.run_parameters import compute_run_parameters
from bodega.protocol.shard_messages import ClaimTags, RegisterTags
from bodega.protocol.tensors import decode_tensors, encode_tensors
from bodega.protocol.topology import LEDGER_GROUP
from bodega.protocol.versions import CLUSTER_VERSION_6, LATEST_CLUSTER_VERSION
from bodega.raft.interface import StateMachine
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.simulation.deterministic.disk import DiskThrottle, FaultyDisk
from bodega.simulation.deterministic.log_durability import LogDurabilityChecker
from bodega.simulation.deterministic.network import Endpoint, NetworkConditions, VirtualNetwork
from bodega.simulation.deterministic.processes import (
    ClientProfile,
    Recording,
    SimulatedClient,
    SimulatedProber,
    SimulatedProcess,
    SimulatedServer,
    compute_simulated_tags,
)
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from bodega.simulation.history.calls import Call
from bodega.simulation.history.checker import check_history, check_training
from bodega.simulation.history.exclusions import list_excludable_tags
from bodega.simulation.history.mean_model import check_tiled_tensor, check_weights
from bodega.simulation.history.report import CheckReport
from bodega.simulation.history.restores import RestoredPrefix
from bodega.store.service import StoreService
from bodega.transport.router import Router

SETTLE_TIMEOUT_SECONDS = 180.0
_POLL_SECONDS = 0.1
_TILED_TENSOR_SHAPE = (65, 128)  # Its last rotated block is partial.
RECEIPT_KEY = b"simulation"
_FAKE_TRAINER_SEED = b"simulation"

# Sizes so small that a run of a few hundred records checkpoints, merges, compacts and sends snapshots.
SMALL_SETTINGS: dict[str, dict[str, Any]] = {
    "raft": {
        "segment_bytes": 8192,
        "min_retained_log_bytes": 0,
        "follower_retention_ticks": 20,
        "entry_cache_bytes": 2048,
        "max_append_bytes": 1024,
        "snapshot_chunk_bytes": 8192,
    },
    "ledger": {"checkpoint_log_bytes": 1024, "scrub_interval_seconds": 10.0, "segment_update_count": 4},
    "shard": {
        "checkpoint_log_bytes": 512,
        "slice_tag_count": 16,
        "memory_bytes": 2**20,
        "max_takeover_read_bytes": 256,
        "holder_read_interval_seconds": 1.0,
    },
    "index": {"merge_fan_in": 2, "tier_base_entry_count": 16, "step_entry_count": 64},
    "store": {"segment_bytes": 16384, "model_retention_seconds": 5.0, "scrub_interval_seconds": 5.0},
}


ClusterFactory = Callable[[Path, ClusterOptions], ClusterDirectory]


class ClusterShape(msgspec.Struct, frozen=True):
    node_count: int = 3
    shard_count: int = 2
    aggregator_count: int = 1
    lease_seconds: float = 4.0
    progress_timeout_seconds: float = 3600.0
    aggregation: Aggregation = Aggregation.SUM
    zone_count: int = 1  # Servers are assigned to zones in turn.
    settings: dict[str, dict[str, Any]] = msgspec.field(default_factory=lambda: SMALL_SETTINGS)
    cluster_version: int = LATEST_CLUSTER_VERSION
    varies_settings: bool = False  # Between processes, and between the starts of one process.
    has_encoded_model: bool = False  # A `mean` run then has rotated uploads and difference downloads.
    has_exclusions: bool = False  # In a random scenario.
    has_run_pause: bool = False  # The operator pauses and resumes the run in a random scenario.
    has_slow_servers: bool = False  # The random faults include throttled disks and links.
    has_passages: bool = False
    has_unequal_mirrors: bool = False  # In a random scenario, beside its other members.


class SimulatedCluster:
    """Its coroutines run on `loop`, which belongs to the operator and suffers no faults."""

    def __init__(
        self,
        seed: int,
        shape: ClusterShape,
        directory: Path,
        create_cluster: ClusterFactory = initialize_cluster,
    ) -> None:
        self.random = random.Random(seed)
        self.shape = shape
        self.scheduler = Scheduler(self.random)
        self.network = VirtualNetwork(self.scheduler)
        self.loop = ProcessLoop(self.scheduler, OPERATOR.name)
        self.recording = Recording()
        self.log_checker = LogDurabilityChecker(self.scheduler)
        self.network.observe_duplicate = lambda frame: self.recording.record_duplicate(
            frame, self.scheduler.now
        )
        self.restored_prefix: RestoredPrefix | None = None
        self.outages: list[tuple[float, float]] = []  # Excluded from takeover time.
        self.may_be_paused = False  # From the operator's request for a pause until its end is confirmed.
        self.counters: collections.Counter[str] = self.network.counters
        self.clients: list[SimulatedClient] = []
        self.excluders: list[SimulatedClient] = []
        self.servers: dict[str, SimulatedServer] = {}
        self._probers: list[SimulatedProber] = []
        self._applied_commands: dict[tuple[str, int], bytes] = {}

        *machines, aggregator = create_local_machines(shape.node_count, 1, 0)
        machines = [
            msgspec.structs.replace(machine, zone=f"zone-{index % shape.zone_count + 1}")
            for index, machine in enumerate(machines)
        ]
        self.nodes = [machine.name for machine in machines]
        for number in range(1, shape.aggregator_count + 1):
            machines.append(msgspec.structs.replace(aggregator, name=f"aggregator-{number}"))
        model_path = None
        is_encoded = shape.aggregation == Aggregation.MEAN and shape.has_encoded_model
        self.has_difference_downloads = is_encoded
        if shape.aggregation == Aggregation.MEAN:
            model = {name: tensor.astype(float) for name, tensor in create_fake_model().items()}
            if is_encoded:
                model[TILED_TENSOR_NAME] = np.zeros(_TILED_TENSOR_SHAPE, np.float32)
            (model_path := directory / "model.safetensors").write_bytes(encode_tensors(model))
        options = ClusterOptions(
            model_path=model_path,
            upload_encoding=Encoding.ROTATED2 if is_encoded else None,
            download_encoding=DIFFERENCES if is_encoded else None,
            machines=assign_consecutive_ports(machines, first_port=1),
            shard_count=shape.shard_count,
            tag_scheme=TagScheme.SHARED_KEY,
            lease_seconds=shape.lease_seconds,
            progress_timeout_seconds=shape.progress_timeout_seconds,
            settings=shape.settings,
            cluster_version=shape.cluster_version,
            granularity=Granularity.PASSAGE if shape.has_passages else None,
        )
        cluster = self.operator_directory = create_cluster(directory / "cluster", options)
        self.credentials = msgspec.structs.replace(
            cluster.read_operator_credentials(), fake_trainer_seed=_FAKE_TRAINER_SEED
        )
        for process in self.credentials.topology.processes.values():
            node_directory = cluster.get_node_directory(process.node)
            config = read_process_config(node_directory, process.name)
            config = msgspec.structs.replace(config, receipt_key=RECEIPT_KEY)  # It seeds the index's hashes.
            parameters = select_parameters(compute_run_parameters(config), process.role)
            write_record(Disk(), get_data_directory(node_directory, process.name), parameters)
            shutil.copytree(node_directory, directory / process.name)
            peer = Peer(Role.GATEWAY if config.is_gateway else Role.NODE, process.node)
            self.servers[process.name] = SimulatedServer(
                self.network, process.name, peer, config, directory / process.name, self._observe_server
            )
            if shape.varies_settings:
                self.servers[process.name].settings_generator = random.Random(f"{process.name} {seed}")
        runtime = Runtime(Endpoint(self.network, self.loop, OPERATOR), FaultyDisk(), self.random)
        self.router = Router(runtime, self.credentials.topology)

    @property
    def processes(self) -> list[SimulatedProcess]:
        return [*self.servers.values(), *self.clients, *self.excluders, *self._probers]

    def get_node_servers(self, node: str) -> list[SimulatedServer]:
        return [server for server in self.servers.values() if server.peer.name == node]

    def throttle_disk(self, node: str, throttle: DiskThrottle | None) -> None:
        """The processes of `node` share `throttle` until they restart."""
        for server in self.get_node_servers(node):
            server.disk.throttle = throttle

    def find_leader(self, group: str) -> SimulatedServer | None:
        """Return the running leader with the highest term."""
        terms = {}
        for name, server in self.servers.items():
            registry = server.server.registry if server.server else None
            if registry and (status := registry.host.get_status().get(group)) and status.role == "leader":
                terms[name] = status.term
        return self.servers[max(terms, key=terms.__getitem__)] if terms else None

    def add_client(self, profile: ClientProfile) -> SimulatedClient:
        """The client is not started."""
        self.clients.append(
            SimulatedClient(self.network, self.create_member(), self.credentials, profile, self.recording)
        )
        return self.clients[-1]

    def start_prober(self, texts: list[str]) -> None:
        profile = ClientProfile(texts)
        self._probers.append(
            SimulatedProber(self.network, self.create_member(), self.credentials, profile, self.recording)
        )
        self._probers[-1].start()

    def create_member(self) -> Peer:
        self.counters["member added"] += 1
        return Peer(Role.MEMBER, f"client-{self.counters['member added']}", self.counters["member added"])

    def clear_faults(self) -> None:
        """Heal the network and the disks, resume every process and start every server."""
        self.network.blocked_links.clear()
        self.network.packet_loss.clear()
        self.network.link_packet_loss.clear()
        self.network.queueing_seconds.clear()
        for node in self.nodes:
            self.network.bytes_per_second.pop(node, None)
        self.network.conditions = NetworkConditions()
        self.network.filter_frame = lambda source, destination, frame: True
        for server in self.servers.values():
            server.clear_disk_faults()
            server.start()
        for process in self.processes:
            process.set_paused(False)

    async def wait_until(
        self, predicate: Callable[[], object], timeout_seconds: float = SETTLE_TIMEOUT_SECONDS
    ) -> None:
        async with asyncio.timeout(timeout_seconds):
            while not predicate():
                await asyncio.sleep(_POLL_SECONDS)

    async def settle_and_check(self) -> CheckReport:
        """Liveness: every running client settles and the replicas converge. Then check the history."""
        live_clients = [client for client in self.clients if client.endpoint is not None]
        members = live_clients + self.excluders
        with contextlib.suppress(TimeoutError):
            await self.wait_until(lambda: all(member.has_settled for member in members))
        if unsettled_names := [member.name for member in members if not member.has_settled]:
            self.scheduler.failures.append(f"{unsettled_names} did not settle: {self.describe_replicas()}")
        for process in [*self.clients, *self.excluders, *self._probers]:
            process.kill()
        await asyncio.sleep(self.network.conditions.max_reorder_seconds)  # Frames that are still in flight.

        if self.shape.aggregation == Aggregation.MEAN:  # A deferred update's weight is not final.
            summary = await self.router.call_leader(GetLedgerSummary(), SETTLE_TIMEOUT_SECONDS)
            await self.router.call_leader(
                GetModelVersion(summary.accepted_update_count, wait_seconds=30.0), SETTLE_TIMEOUT_SECONDS
            )
        listing = Call(OPERATOR.name, request := ListUpdates(0, max_count=2**20), self.scheduler.now)
        updates = await self.router.call_leader(request, SETTLE_TIMEOUT_SECONDS)
        listing.set_outcome(self.scheduler.now, updates)
        report = check_history(
            [*self.recording.history, listing],
            self.outages,
            restored=self.restored_prefix,
            forbids_hoarding=self.shape.cluster_version >= CLUSTER_VERSION_6,
        )
        await self.router.call_leader(
            GetModelVersion(len(updates), wait_seconds=30.0, is_checkpoint=True), SETTLE_TIMEOUT_SECONDS
        )
        await self.router.refresh_topology()
        _, model_data = await download_newest_model(self.router, SETTLE_TIMEOUT_SECONDS)
        required_texts = {text for client in live_clients for text in self._list_required_texts(client)}
        model = decode_tensors(model_data)
        check_tiled_tensor(model)
        versions = []
        if self.shape.aggregation == Aggregation.MEAN:
            versions = await self.router.call_leader(ListModelVersions(0, 2**20), SETTLE_TIMEOUT_SECONDS)
            check_weights(report, updates, versions)
            await self._replay_log(versions)
        check_training(
            report, updates, self.recording.trained_texts, required_texts, model, _FAKE_TRAINER_SEED, versions
        )
        for group in self.router.topology.replicas:
            await self._check_replicas_agree(group)
        if self.shape.has_exclusions or self.excluders:
            await check_exclusions(self.router, audit := AuditReport())
            self.scheduler.failures += audit.findings
        return report

    async def _replay_log(self, versions: list[ModelVersion]) -> None:
        """The stores alone must reproduce the digests of each segment's last version."""
        newest = await self.router.call_leader(GetModelVersion(), SETTLE_TIMEOUT_SECONDS)
        schema = self.operator_directory.read_config().plan.model_schema
        for segment in newest.log if newest else ():
            await replay_model(schema, self.router, versions[segment.versions[-1]], lambda *_: None)
            self.counters["log segment replayed"] += 1

    def _list_required_texts(self, client: SimulatedClient) -> list[str]:
        """A client must train the records of every lift that had ended before its last claim or update."""
        history, texts = self.recording.history, client.profile.texts
        work_times = (
            call.start
            for call in history
            if call.client == client.name
            and isinstance(call.request, RegisterTags | ClaimTags | AcceptUpdate)
        )
        restored_calls = self.restored_prefix.exclusion_calls if self.restored_prefix else ()
        excluded_tags = list_excludable_tags([*restored_calls, *history], max(work_times, default=0.0))
        tags = compute_simulated_tags(texts)
        return [text for text, tag in zip(texts, tags, strict=True) if tag.tobytes() not in excluded_tags]

    def describe_replicas(self) -> str:
        registries = [
            (name, server.server.registry) for name, server in self.servers.items() if server.server
        ]
        return "".join(f"\n{name}: {registry.host.get_status()}" for name, registry in registries if registry)

    async def shut_down(self) -> None:
        for process in self.processes:
            process.kill()
        await self.router.close()
        loops = [loop for process in self.processes for loop in process.killed_loops]
        with contextlib.suppress(TimeoutError):
            await self.wait_until(lambda: not any(loop.tasks for loop in loops), timeout_seconds=60.0)
        if leaked_tasks := [task for loop in loops for task in loop.tasks]:
            self.scheduler.failures.append(f"tasks outlived their cancelled process: {leaked_tasks[:3]}")

    async def _check_replicas_agree(self, group: str) -> None:
        deadline = self.scheduler.now + SETTLE_TIMEOUT_SECONDS
        while self.scheduler.now < deadline:
            await self.router.refresh_topology()
            with contextlib.suppress(BodegaError):
                names = self.router.topology.replicas[group]
                digests = [await self.router.call_process(name, GetStateDigest(group)) for name in names]
                if len({digest.applied_index for digest in digests}) == 1:
                    if len({digest.digest for digest in digests}) > 1:
                        self.scheduler.failures.append(f"the replicas of {group} differ at the same index")
                    return
            await asyncio.sleep(1.0)
        self.scheduler.failures.append(
            f"the replicas of {group} did not converge: {self.describe_replicas()}"
        )

    def _observe_server(self, server: ServerProcess) -> None:
        if server.registry is not None:
            self._check_applied_commands(server.registry)
        if isinstance(server.service, StoreService):
            context = server.context
            self.log_checker.observe_store(context.config.name, context.process_name, server.service)

    def _check_applied_commands(self, registry: RegistryService) -> None:
        """State machine safety: no two replicas ever apply different commands at one index."""
        open_state_machine = registry.open_state_machine

        async def open_checked_state_machine(group: str, directory: Path) -> StateMachine:
            state_machine = await open_state_machine(group, directory)
            apply_command = state_machine.apply_command

            def apply_checked_command(index: int, command: bytes) -> Any:
                loop = asyncio.get_running_loop()
                is_live = isinstance(loop, ProcessLoop) and not loop.is_dead
                is_first = is_live and (group, index) not in self._applied_commands
                if is_live and self._applied_commands.setdefault((group, index), bytes(command)) != command:
                    self.scheduler.failures.append(
                        f"replicas of {group} applied different commands at {index=}"
                    )
                result = apply_command(index, command)
                if is_first and group == LEDGER_GROUP:
                    self.log_checker.observe_ledger_command(command, result)
                return result

            state_machine.apply_command = apply_checked_command  # type: ignore[method-assign]
            return state_machine

        registry.open_state_machine = open_checked_state_machine  # type: ignore[method-assign]
