"""Raises the cluster version once every process runs this release. Every step may be repeated.

Each process first records durably that no earlier release may start on its files. Only then does the ledger
log the new version, so no process of an earlier release is running when the first new format is written.
"""

import asyncio

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.upgrades.releases import list_finalization_blockers
from bodega.migrations.cluster.initial_version import compute_initial_norms
from bodega.migrations.cluster.optional_buffers import select_optional_buffers
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError, ConflictError
from bodega.protocol.ledger_messages import RaiseClusterVersion, WatchControlState
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.process_messages import PinClusterVersion
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.protocol.versions import CLUSTER_VERSION_5, LATEST_CLUSTER_VERSION, create_unfinalized_error
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router


async def finalize_upgrade(
    cluster: ClusterDirectory, router: Router, buffer_patterns: str | None = None
) -> bool:
    """Raise the cluster version to LATEST_CLUSTER_VERSION. Return False if the cluster already had it.

    For a run of release 0.4.0 or earlier, the same entry corrects the buffers and the initial model's norms.
    """
    control = await router.call_leader(WatchControlState(-1), COMMAND_TIMEOUT_SECONDS)
    assert control is not None
    if control.cluster_version < CLUSTER_VERSION_5:
        raise create_unfinalized_error()
    is_finalized = control.cluster_version >= LATEST_CLUSTER_VERSION
    buffer_names = select_optional_buffers(cluster.read_config().plan, buffer_patterns, is_required=False)
    model_norms = await run_blocking(compute_initial_norms, cluster)
    if is_finalized:
        cluster.cache_cluster_version(control.cluster_version)
        if buffer_names is not None or model_norms:
            request = RaiseClusterVersion(LATEST_CLUSTER_VERSION, [], buffer_names, model_norms)
            await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
        return False
    topology, poll = control.topology, StatusPoll()
    router.update_topology(topology)
    await poll.ask_processes(router, topology.processes, CALL_TIMEOUT_SECONDS)
    if blockers := list_finalization_blockers(topology, poll):
        raise ConflictError(
            f"cannot finalize the upgrade: {'; '.join(blockers)}. Start each of them with this release, or "
            "remove its node. Nothing was changed."
        )
    cluster.save_cluster_version(LATEST_CLUSTER_VERSION)
    results = await asyncio.gather(*(_pin_version(router, name) for name in topology.processes))
    if failures := list(filter(None, results)):
        raise ConflictError(
            f"the finalization was interrupted: {'; '.join(failures)}. The other processes can no longer go "
            "back. Start every process with this release, and repeat the command."
        )
    request = RaiseClusterVersion(
        LATEST_CLUSTER_VERSION, list(topology.processes.values()), buffer_names, model_norms
    )
    await router.call_leader(request, COMMAND_TIMEOUT_SECONDS)
    return True


async def _pin_version(router: Router, process_name: str) -> str | None:
    """Return a description of the failure, if any."""
    try:
        await router.call_process(process_name, PinClusterVersion(LATEST_CLUSTER_VERSION))
    except BodegaError as error:
        return f"{process_name} did not confirm it ({error})"
    return None
