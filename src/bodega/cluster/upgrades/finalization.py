"""Raises the cluster version once every process runs this release. Every step may be repeated.

Each process first records durably that no earlier release may start on its files. Only then does the ledger
log the new version, so no process of an earlier release is running when the first new format is written.
"""

import asyncio
import contextlib
import logging

from bodega.client.models.model_files import map_file
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.initial_model import compute_model_norms
from bodega.cluster.upgrades.initial_version import check_initial_version, require_reference_copy
from bodega.cluster.upgrades.optional_buffers import select_optional_buffers
from bodega.cluster.upgrades.releases import list_finalization_blockers
from bodega.node.status_poll import StatusPoll
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import BodegaError, ConflictError, InputError
from bodega.protocol.ledger_messages import RaiseClusterVersion, WatchControlState
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.manifest import Aggregation
from bodega.protocol.outliers import ModelNorms
from bodega.protocol.process_messages import PinClusterVersion
from bodega.protocol.tensors import view_tensors
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.protocol.versions import CLUSTER_VERSION_5, LATEST_CLUSTER_VERSION
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router
from bodega.transport.service import INITIAL_MODEL_FILE_NAME

logger = logging.getLogger(__name__)


async def finalize_upgrade(
    cluster: ClusterDirectory,
    router: Router,
    buffer_patterns: str | None = None,
    without_initial_model: bool = False,
) -> bool:
    """Raise the cluster version to LATEST_CLUSTER_VERSION. Return False if the cluster already had it.

    For a run of release 0.3.0 or earlier, first check version 0, and log its buffers in the same entry.
    For one of release 0.4.0, that entry has the initial model's norms.
    """
    control = await router.call_leader(WatchControlState(-1), COMMAND_TIMEOUT_SECONDS)
    assert control is not None
    is_finalized = control.cluster_version >= LATEST_CLUSTER_VERSION
    needs_buffers = control.cluster_version < CLUSTER_VERSION_5
    buffer_names = select_optional_buffers(cluster.read_config().plan, buffer_patterns, needs_buffers)
    model_norms = await run_blocking(_compute_initial_norms, cluster)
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
    if not without_initial_model:
        require_reference_copy(cluster)
    await check_initial_version(cluster, router, must_be_published=True)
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


def _compute_initial_norms(cluster: ClusterDirectory) -> ModelNorms | None:
    """Return None unless release 0.4.0 created this `mean` run, and its initial model is intact."""
    manifest, path = cluster.read_config().plan.manifest, cluster.path / INITIAL_MODEL_FILE_NAME
    digest, is_mean = manifest.initial_model_digest, manifest.aggregation == Aggregation.MEAN
    if not (digest and is_mean) or manifest.initial_cluster_version >= CLUSTER_VERSION_5:
        return None
    with contextlib.suppress(OSError, InputError):
        if hash_blob(data := map_file(path), digest) == digest:
            return compute_model_norms(view_tensors(data), manifest.model_metadata)
    logger.warning(
        "%s is unreadable or differs from initial_model_digest, so masks and huge values still count in the "
        "outlier limits. Copy it from an aggregator's node directory, and repeat the command",
        path,
    )
    return None


async def _pin_version(router: Router, process_name: str) -> str | None:
    """Return a description of the failure, if any."""
    try:
        await router.call_process(process_name, PinClusterVersion(LATEST_CLUSTER_VERSION))
    except BodegaError as error:
        return f"{process_name} did not confirm it ({error})"
    return None
