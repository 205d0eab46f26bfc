"""Runs a stopped cluster's registries and stores for an audit, on a temporary copy of their state.

The directory may be a backup, which has the addresses and certificates of the real run. No member may reach
it, since the run would never get the updates that it accepts.
"""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator

from bodega.cluster.audit.rollback import list_rolled_back_groups
from bodega.cluster.audit.temporary_copy import AuditCopy, delete_audit_copies
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import are_groups_serving
from bodega.cluster.launcher import launch_processes, stop_cluster, wait_until_serving
from bodega.cluster.operations.recovery import ignore_stopped_witnesses
from bodega.cluster.start_lock import hold_start_lock
from bodega.cluster.temporary_ledger import reserve_address
from bodega.migrations.cluster.conversion import check_local_data
from bodega.migrations.cluster.initial_version import check_initial_copies
from bodega.node import layout
from bodega.node.topology_changes import DATA_ROLES
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.topology import ProcessRole
from bodega.runtime.paths import match_paths
from bodega.runtime.tasks import cancel_tasks

_START_TIMEOUT_SECONDS = 60.0


@contextlib.asynccontextmanager
async def run_for_audit(cluster: AuditCopy) -> AsyncIterator[list[str]]:
    """Yield the findings of the start."""
    check_local_data(cluster)
    check_initial_copies(cluster)
    with hold_start_lock(cluster, is_exclusive=True) as lock_descriptor, contextlib.ExitStack() as cleanup:
        for process in cluster.list_local_processes():  # Another copy may have only some of the ports.
            reserve_address(process.address).close()
        # A gateway that is started from another copy of the directory would forward to this one. The
        # processes inherit these sockets, so the ports stay taken even if the audit is killed.
        reservations = [
            cleanup.enter_context(reserve_address(process.address)).fileno()
            for process in cluster.list_local_processes()
            if process.role == ProcessRole.GATEWAY
        ]
        cleanup.callback(delete_audit_copies, cluster)
        findings = [  # The copy has no high-water marks.
            f"the disks of {group} were rolled back: every log ends before a committed entry"
            for group in list_rolled_back_groups(cluster)
        ]
        findings += await cluster.copy_state()
        # If the audit is killed, the processes exit at the pipe's EOF, and hold the start lock until then.
        read_descriptor, write_descriptor = os.pipe()
        cleanup.callback(os.close, read_descriptor)
        cleanup.callback(os.close, write_descriptor)
        cleanup.callback(stop_cluster, cluster)
        yield findings + await _start_for_audit(cluster, [*reservations, lock_descriptor], read_descriptor)


async def _start_for_audit(cluster: AuditCopy, descriptors: list[int], pipe_descriptor: int) -> list[str]:
    async def wait_for_groups(process_names: list[str]) -> None:
        await wait_until_serving(
            cluster,
            _START_TIMEOUT_SECONDS,
            process_names,
            lambda observation: are_groups_serving(observation.poll, observation.status.groups),
        )

    findings: list[str] = []
    blob_counts = _count_blob_files(cluster)
    stored_replicas = _list_stored_replicas(cluster)
    processes = [process for process in cluster.list_local_processes() if process.role in DATA_ROLES]
    override = asyncio.create_task(ignore_stopped_witnesses(cluster, DATA_ROLES))
    try:
        await launch_processes(
            cluster,
            processes,
            wait_for_groups,
            lambda process: process.spawn(
                inherited_descriptors=[*descriptors, pipe_descriptor],
                extra_arguments=[cluster.copy_id, str(pipe_descriptor)],
            ),
        )
        findings += [f"{name} had no data" for name in await _list_emptied_stores(cluster, blob_counts)]
    except OutcomeUnknownError as error:
        findings.append(str(error))
    finally:
        await cancel_tasks([override])
    topology = cluster.read_topology()  # The start has brought it up to date.
    return findings + [
        f"{group} on {name} had no data, and was copied from its peers"
        for group, voters in topology.replicas.items()
        for name in voters
        if group not in topology.retiring_replicas and (group, name) not in stored_replicas
    ]


def _count_blob_files(cluster: ClusterDirectory) -> dict[str, int]:
    """Return the counts by store. A store that has ever started has a blob directory, and so an item."""
    return {
        path.parent.name: len(match_paths(path, "*"))
        for path in match_paths(cluster.nodes_path, "*/data/*/blobs")
    }


async def _list_emptied_stores(cluster: ClusterDirectory, blob_counts: dict[str, int]) -> list[str]:
    """A store may be empty before the first model version, or if other stores signed for the newest."""
    async with cluster.connect_as_operator() as router:
        model = await router.call_leader(GetModelVersion(), _START_TIMEOUT_SECONDS)
    if model is None:
        return []
    holders = {name for location in model.blob_locations for name in location.receipt_stores}
    return [
        name
        for name in router.topology.active_stores
        if name not in blob_counts or (name in holders and not blob_counts[name])
    ]


def _list_stored_replicas(cluster: ClusterDirectory) -> set[tuple[str, str]]:
    """Return the group and process name of each replica that has files."""
    return {
        (directory.name, process.name)
        for process in cluster.list_local_processes()
        for directory in match_paths(
            layout.get_data_directory(cluster.get_node_directory(process.node), process.name),
            f"{layout.GROUPS_DIRECTORY_NAME}/*",
        )
        if any(match_paths(directory, "*/*"))
    }
