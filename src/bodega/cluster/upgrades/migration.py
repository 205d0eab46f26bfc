"""The operator's side of `bodega migrate`: no server's data is converted until all of it is checked."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple, cast

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.plan import OPERATOR
from bodega.cluster.upgrades.initial_version import (
    check_initial_copies,
    check_published_version,
    require_reference_copy,
)
from bodega.cluster.upgrades.migration_checks import (
    get_position,
    list_history_problems,
    list_identity_problems,
)
from bodega.node import layout
from bodega.node.migration import NodeMigration, get_migration_endpoints
from bodega.node.process_config import read_process_config
from bodega.node.run_identity import check_stored_run
from bodega.node.topology_changes import DATA_ROLES
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.migration_messages import (
    ConvertNodeData,
    DescribeNodeData,
    FinishMigration,
    LogSummary,
    NodeData,
    SummarizeLog,
)
from bodega.protocol.request import Request, ResponseT
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo
from bodega.transport.router import Router

_READ_TIMEOUT_SECONDS = 600.0  # A leader's log may have 16 GiB.


class MigrationResult(NamedTuple):
    converted_nodes: list[str]
    groups_without_majority: list[str]  # They wait for `force-recovery` after the start.


def check_local_data(cluster: ClusterDirectory) -> None:
    """Raise InputError before any process starts, if one would refuse data of an earlier release's run."""
    if cluster.read_config().plan.requires_run_id:
        return
    for process in cluster.list_local_processes():
        if process.role in DATA_ROLES and cluster.get_local_process(process).read_pid() is None:
            directory = cluster.get_node_directory(process.node)
            check_stored_run(
                layout.get_data_directory(directory, process.name), read_process_config(directory)
            )


async def migrate_cluster(
    cluster: ClusterDirectory,
    lost_nodes: Collection[str] = (),
    confirmed_nodes: Collection[str] = (),
    preferred_nodes: Collection[str] = (),
    without_initial_model: bool = False,
) -> MigrationResult:
    """Check and convert all servers but `lost_nodes`. If a check fails, raise InputError with its remedy."""
    topology = cluster.read_topology()
    endpoints = get_migration_endpoints(topology)
    if unknown_nodes := sorted({*lost_nodes, *confirmed_nodes, *preferred_nodes} - {*endpoints}):
        raise InputError(f"{unknown_nodes[0]!r} is not one of the servers {', '.join(endpoints)}")
    endpoints = {node: process for node, process in endpoints.items() if node not in lost_nodes}
    async with cluster.connect_as_operator() as router:
        with contextlib.ExitStack() as locks:
            servers = _StoppedServers(cluster, router, endpoints)
            for migration in servers.local_migrations.values():
                locks.enter_context(migration.lock_data())
            nodes = await servers.describe_nodes(cluster.read_config().plan.manifest.run_id)
            logs = await servers.summarize_logs(nodes)
            if any(data.needs_migration or data.has_foreign_data for data in nodes.values()):
                _check_data(cluster, nodes, logs, confirmed_nodes, preferred_nodes)
                if not without_initial_model:
                    require_reference_copy(cluster)
            converted_nodes = [node for node, data in nodes.items() if data.needs_migration]
            await servers.convert_nodes(converted_nodes)
    return MigrationResult(converted_nodes, [group for group in logs if not _has_majority(logs[group])])


def _check_data(
    cluster: ClusterDirectory,
    nodes: dict[str, NodeData],
    logs: dict[str, dict[str, LogSummary]],
    confirmed_nodes: Collection[str],
    preferred_nodes: Collection[str],
) -> None:
    topology = cluster.read_topology()
    started_nodes = {
        topology.processes[name].node
        for group_logs in logs.values()
        for name, log in group_logs.items()
        if log.last_index > 1
    }
    problems = list_identity_problems(nodes, started_nodes, confirmed_nodes)
    if not any(data.has_foreign_data for data in nodes.values()):
        problems += list_history_problems(topology, logs, preferred_nodes)
    if problems:
        raise _create_refusal(problems)
    if model := max(logs[LEDGER_GROUP].values(), key=get_position).initial_version:
        check_published_version(cluster, model)
    check_initial_copies(cluster)


def _has_majority(logs: dict[str, LogSummary]) -> bool:
    voters = max(logs.values(), key=get_position).voters
    return 2 * len(logs.keys() & voters) > len(voters)


def _create_refusal(problems: list[str]) -> InputError:
    details = "".join(f"\n- {problem}" for problem in problems)
    return InputError(f"nothing was changed. Resolve the following, and repeat the command:{details}")


class _StoppedServers:
    """Calls local nodes in this process, and the others through their `bodega migrate NODE_DIR`."""

    def __init__(self, cluster: ClusterDirectory, router: Router, endpoints: dict[str, ProcessInfo]) -> None:
        self._router = router
        self._endpoints = endpoints
        self.local_migrations = {
            node: NodeMigration(cluster.get_node_directory(node))
            for node, process in endpoints.items()
            if cluster.is_local(process)
        }

    async def describe_nodes(self, run_id: str) -> dict[str, NodeData]:
        calls = (self._call_node(node, DescribeNodeData(run_id)) for node in self._endpoints)
        results = await asyncio.gather(*calls, return_exceptions=True)
        nodes, problems = {}, []
        for node, result in zip(self._endpoints, results, strict=True):
            if isinstance(result, NodeData):
                nodes[node] = result
            elif isinstance(result, BodegaError) and node not in self.local_migrations:
                problems.append(
                    f"{node} has not described its data ({result}). Stop `bodega serve` there, and start "
                    f"`bodega migrate NODE_DIR`. If that server is lost, add `--without {node}`."
                )
            else:
                raise result
        if problems:
            raise _create_refusal(problems)
        return nodes

    async def summarize_logs(self, nodes: dict[str, NodeData]) -> dict[str, dict[str, LogSummary]]:
        """Return the intact logs by group and process name."""
        logs: dict[str, dict[str, LogSummary]] = defaultdict(dict)
        for node, data in nodes.items():
            for name, group in data.replicas:
                if log := await self._call_node(node, SummarizeLog(name, group)):
                    logs[group][name] = log
        return dict(logs)

    async def convert_nodes(self, nodes: list[str]) -> None:
        """The remote nodes keep listening until all are converted, so that the command can be repeated."""
        for node in nodes:
            try:
                await self._call_node(node, ConvertNodeData())
            except (BodegaError, OSError) as error:
                raise BodegaError(
                    f"cannot convert the data of {node}: {error}. Nothing is lost; remove the cause, and "
                    "repeat the command."
                ) from error
        for node in self._endpoints.keys() - self.local_migrations.keys():
            with contextlib.suppress(BodegaError):
                await self._router.call_process(self._endpoints[node].name, FinishMigration())

    async def _call_node(self, node: str, request: Request[ResponseT]) -> ResponseT:
        if migration := self.local_migrations.get(node):
            return cast(ResponseT, await migration.handlers[type(request)](OPERATOR, request))
        return await self._router.call_process(self._endpoints[node].name, request, _READ_TIMEOUT_SECONDS)
