"""The operator's side of `bodega migrate`: no server's data is converted until all of it is checked."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple, cast

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.plan import OPERATOR
from bodega.migrations.cluster.initial_version import (
    check_initial_copies,
    check_published_version,
    compute_initial_norms,
    require_local_copies,
    require_reference_copy,
)
from bodega.migrations.cluster.log_checks import (
    get_position,
    list_history_problems,
    list_identity_problems,
)
from bodega.migrations.cluster.optional_buffers import select_optional_buffers
from bodega.migrations.messages import (
    ConvertNodeData,
    DescribeNodeData,
    Finalization,
    FinishMigration,
    LogSummary,
    NodeData,
    SummarizeLog,
)
from bodega.migrations.node.conversion import NodeMigration, get_migration_endpoints
from bodega.node import layout
from bodega.node.control import load_control_state
from bodega.node.process_config import read_process_config
from bodega.node.run_identity import check_stored_run
from bodega.node.topology_changes import DATA_ROLES
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.request import Request, ResponseT
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo
from bodega.protocol.versions import CLUSTER_VERSION_5, LATEST_CLUSTER_VERSION, create_unfinalized_error
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router

_READ_TIMEOUT_SECONDS = 600.0  # A leader's log may have 16 GiB.


class MigrationResult(NamedTuple):
    converted_nodes: list[str]
    groups_without_majority: list[str]  # They wait for `force-recovery` after the start.


def check_local_data(cluster: ClusterDirectory) -> None:
    """Raise before any process starts, if one would refuse the data of an earlier release's run."""
    plan = cluster.read_config().plan
    processes = [process for process in cluster.list_local_processes() if process.role in DATA_ROLES]
    for process in () if plan.requires_run_id else processes:
        if cluster.get_local_process(process).read_pid() is None:
            directory = cluster.get_node_directory(process.node)
            check_stored_run(
                layout.get_data_directory(directory, process.name), read_process_config(directory)
            )
    if processes and plan.known_cluster_version < CLUSTER_VERSION_5:
        # Another copy of cluster.toml may have finalized the run.
        paths = (layout.get_control_path(cluster.get_node_directory(p.node), p.name) for p in processes)
        if all(load_control_state(path, plan.topology).pinned_version < CLUSTER_VERSION_5 for path in paths):
            raise create_unfinalized_error()


async def migrate_cluster(
    cluster: ClusterDirectory,
    lost_nodes: Collection[str] = (),
    confirmed_nodes: Collection[str] = (),
    preferred_nodes: Collection[str] = (),
    without_initial_model: bool = False,
    buffer_patterns: str | None = None,
) -> MigrationResult:
    """Check and convert all servers but `lost_nodes`. If a check fails, raise InputError with its remedy."""
    plan, topology = cluster.read_config().plan, cluster.read_topology()
    endpoints = get_migration_endpoints(topology)
    if unknown_nodes := sorted({*lost_nodes, *confirmed_nodes, *preferred_nodes} - {*endpoints}):
        raise InputError(f"{unknown_nodes[0]!r} is not one of the servers {', '.join(endpoints)}")
    endpoints = {node: process for node, process in endpoints.items() if node not in lost_nodes}
    async with cluster.connect_as_operator() as router:
        with contextlib.ExitStack() as locks:
            servers = _StoppedServers(cluster, router, endpoints)
            for migration in servers.local_migrations.values():
                locks.enter_context(migration.lock_data())
            nodes = await servers.describe_nodes(plan.manifest.run_id)
            logs = await servers.summarize_logs(nodes)
            if any(data.lacks_run_id or data.has_foreign_data for data in nodes.values()):
                _check_data(cluster, nodes, logs, confirmed_nodes, preferred_nodes)
            converted_nodes, finalization = [node for node, data in nodes.items() if data.lacks_run_id], None
            is_finalized = any(data.is_finalized for data in nodes.values())
            if is_finalized and buffer_patterns is not None:
                raise InputError("the run is finalized; pass --buffers to `bodega upgrade DIR --finalize`")
            has_finalization = all(data.has_finalization for data in nodes.values())
            if not is_finalized and (converted_nodes or buffer_patterns is not None or not has_finalization):
                _check_initial_version(cluster, logs.get(LEDGER_GROUP, {}), without_initial_model)
                buffer_names = select_optional_buffers(plan, buffer_patterns, is_required=True)
                model_norms = await run_blocking(compute_initial_norms, cluster)
                finalization = Finalization(LATEST_CLUSTER_VERSION, buffer_names, model_norms)
                converted_nodes = list(nodes)
            await servers.convert_nodes(converted_nodes, finalization)
            if not is_finalized:
                cluster.save_cluster_version(LATEST_CLUSTER_VERSION)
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


def _check_initial_version(
    cluster: ClusterDirectory, ledger_logs: dict[str, LogSummary], without_initial_model: bool
) -> None:
    if not without_initial_model:
        require_reference_copy(cluster)
    if ledger_logs and (model := max(ledger_logs.values(), key=get_position).initial_version):
        check_published_version(cluster, model)
    elif not without_initial_model:
        require_local_copies(cluster)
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

    async def convert_nodes(self, nodes: list[str], finalization: Finalization | None) -> None:
        """The remote nodes keep listening until all are converted, so that the command can be repeated."""
        for node in nodes:
            try:
                await self._call_node(node, ConvertNodeData(finalization))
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
