"""A temporary cluster on this machine, and what the operating system measures about it."""

import asyncio
import collections
import contextlib
import dataclasses
import logging
import re
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
import psutil

from bodega.bench.isolated_hosts import IsolatedHosts
from bodega.bench.options import BenchOptions
from bodega.bench.preload import preload_cluster
from bodega.cluster import launcher
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.planning import machines as machine_model
from bodega.cluster.planning.plan import plan_credentials
from bodega.cluster.planning.ports import reserve_port_range
from bodega.node.status_poll import StatusPoll
from bodega.protocol.config import Credentials
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from bodega.transport.certificates import issue_identity
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_DEFAULT_SERVER_COUNT = 3
_IDLE_CHECKPOINT_SECONDS = 1.0  # So that the memtables that a load leaves are flushed within its measurement.
_POLL_SECONDS = 0.2
_QUIESCENCE_TIMEOUT_SECONDS = 300.0
_PENDING_WORK_METRICS = [
    f"{index}_index_pending_{work}_count" for index in ("done", "registrants") for work in ("flush", "merge")
]


def create_member(config: ClusterConfig, number: int) -> Credentials:
    peer = Peer(Role.MEMBER, f"member-{number}", number)
    return plan_credentials(config.plan, peer.name, issue_identity(config.authority, peer))


class Testbed:
    def __init__(self, cluster: ClusterDirectory, router: Router, pids: dict[str, int]) -> None:
        self.cluster = cluster
        self.router = router  # The operator's.
        self.pids = pids  # By process name.
        self.shard_groups = [group for group in router.topology.replicas if group != LEDGER_GROUP]
        self._config = cluster.read_config()
        self._member_count = 0

    def skip_members(self, member_count: int) -> None:
        """Leave the next member numbers to the load of other machines."""
        self._member_count += member_count

    def create_members(self, member_count: int) -> list[Credentials]:
        numbers = range(self._member_count + 1, self._member_count + member_count + 1)
        self._member_count += member_count
        return [create_member(self._config, number) for number in numbers]

    def read_cpu_seconds(self) -> dict[ProcessRole, float]:
        """Return the user and system time of all threads of the server processes, by role."""
        cpu_seconds = dict.fromkeys(ProcessRole, 0.0)
        for name, pid in self.pids.items():
            times = psutil.Process(pid).cpu_times()
            cpu_seconds[self.router.topology.processes[name].role] += times.user + times.system
        return cpu_seconds

    async def sum_metrics(self) -> collections.Counter[str]:
        """Return each process metric's sum over the cluster."""
        totals: collections.Counter[str] = collections.Counter()
        for status in (await poll_cluster(self.router)).statuses.values():
            totals.update(status.metrics)
        return totals

    def get_filesystem_type(self) -> str:
        mounts = [
            m for m in psutil.disk_partitions(all=True) if self.cluster.path.is_relative_to(m.mountpoint)
        ]
        return str(max(mounts, key=lambda mount: len(mount.mountpoint)).fstype)

    def sum_shard_metrics(self, poll: StatusPoll) -> collections.Counter[str]:
        """Sum each metric over all replicas of all shards."""
        totals: collections.Counter[str] = collections.Counter()
        for group in self.shard_groups:
            for replica in poll.get_replicas(group):
                totals.update({name: round(value) for name, value in replica.metrics.items()})
        return totals

    async def wait_for_merges(self) -> None:
        """Wait until no merge is pending. The load may go on."""
        async with asyncio.timeout(_QUIESCENCE_TIMEOUT_SECONDS):
            while True:
                totals = self.sum_shard_metrics(await poll_cluster(self.router))
                if not any(totals[name] for name in _PENDING_WORK_METRICS if "merge" in name):
                    return
                await asyncio.sleep(_POLL_SECONDS)

    async def wait_until_quiescent(self) -> StatusPoll:
        """Wait until every replica has applied the load and finished the flushes and merges it caused."""
        deadline = time.monotonic() + _QUIESCENCE_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            poll = await poll_cluster(self.router)
            totals = self.sum_shard_metrics(poll)
            is_replicated = all(
                len({replica.metrics.get("done_tag_count") for replica in poll.get_replicas(group)}) == 1
                for group in self.shard_groups
            )
            if is_replicated and not poll.errors and not any(totals[name] for name in _PENDING_WORK_METRICS):
                return poll
            await asyncio.sleep(_POLL_SECONDS)
        raise OutcomeUnknownError(
            f"the servers are still busy {_QUIESCENCE_TIMEOUT_SECONDS:g} s after the load"
        )


@contextlib.asynccontextmanager
async def start_testbed(
    options: BenchOptions,
    flush_when_idle: bool = True,
    model_path: Path | None = None,
    hosts: IsolatedHosts | None = None,
) -> AsyncIterator[Testbed]:
    """Yield a serving cluster; afterwards stop it and delete its files."""
    shard_settings = {
        **({"idle_checkpoint_seconds": _IDLE_CHECKPOINT_SECONDS} if flush_when_idle else {}),
        **options.settings.get("shard", {}),
    }
    server_count = options.server_count or _DEFAULT_SERVER_COUNT
    cluster_options = ClusterOptions(
        node_count=server_count,
        shard_count=options.shard_count,
        registry_process_count=max(1, len(options.server_cpus) // server_count)
        if options.server_cpus
        else options.registry_process_count,
        key_process_count=1,
        lease_seconds=options.lease_seconds,
        model_path=model_path,
        aggregation=None if model_path else options.aggregation,
        settings={**options.settings, "shard": shard_settings},
    )
    if (zone_count := options.zone_count or 1) > 1:
        machines = _plan_zones(cluster_options, zone_count)
        cluster_options = dataclasses.replace(
            cluster_options, machines=hosts.assign_hosts(machines) if hosts else machines
        )
    with (
        tempfile.TemporaryDirectory(prefix="bodega-bench-", dir=options.directory) as directory,
        contextlib.ExitStack() as mounts,
    ):
        cluster = initialize_cluster(Path(directory), cluster_options)
        if hosts:
            mounts.enter_context(hosts.mount_disks(cluster))
        if options.preload_count:
            await preload_cluster(cluster, options)
        try:
            logger.info("starting a cluster in %s", directory)
            pids = await (hosts or launcher).launch_cluster(cluster, cpus=options.server_cpus)
            async with cluster.connect_as_operator() as router:
                testbed = Testbed(cluster, router, pids)
                if (filesystem_type := testbed.get_filesystem_type()) in ("tmpfs", "ramfs"):
                    logger.warning(
                        "%s is on %s, where fsync is free; see --directory", directory, filesystem_type
                    )
                yield testbed
        finally:
            _report_server_warnings(cluster)
            launcher.stop_cluster(cluster)


def _plan_zones(options: ClusterOptions, zone_count: int) -> list[machine_model.Machine]:
    """With a model, the aggregators run on the servers, as in a deployment whose links limit the folds."""
    process_count = options.registry_process_count or machine_model.choose_registry_process_count()
    machines = []
    for index, machine in enumerate(
        machine_model.create_local_machines(options.node_count, process_count, 1)
    ):
        roles = machine.roles
        if options.model_path and ProcessRole.AGGREGATOR in roles:
            continue
        if options.model_path and ProcessRole.STORE in roles:
            roles += (ProcessRole.AGGREGATOR,)
        machines.append(msgspec.structs.replace(machine, zone=f"zone-{index % zone_count + 1}", roles=roles))
    first_port = reserve_port_range(sum(machine.count_ports() for machine in machines))
    return machine_model.assign_consecutive_ports(machines, first_port)


def read_peak_mebibytes(pid: int) -> int:
    """Return the highest resident size since the process started, or 0 if it has just exited."""
    match = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(match[1]) >> 10 if match else 0


def _report_server_warnings(cluster: ClusterDirectory) -> None:
    """The logs are deleted with the cluster, and may explain an outlier or a failure."""
    for process in cluster.list_local_processes():
        with contextlib.suppress(OSError):
            lines = cluster.get_local_process(process).log_path.read_text(errors="replace").splitlines()
            if warnings := [line for line in lines if '"INFO"' not in line]:
                logger.warning(
                    "%s logged %d warning lines, ending: %s", process.name, len(warnings), warnings[-1]
                )
