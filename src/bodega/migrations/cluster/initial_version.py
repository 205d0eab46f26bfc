"""Checks and measures model version 0 of a run whose manifest lacks its digest or its norms."""

import contextlib
import filecmp
import itertools
import logging
from pathlib import Path

from bodega.client.models.model_files import map_file
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.initial_model import compute_model_norms
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ListModelVersions, ModelVersion
from bodega.protocol.model.outliers import ModelNorms
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import view_tensors
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessRole
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.runtime.paths import match_paths, path_exists
from bodega.runtime.tasks import run_blocking
from bodega.transport.router import Router
from bodega.transport.service import INITIAL_MODEL_FILE_NAME

logger = logging.getLogger(__name__)


def require_reference_copy(cluster: ClusterDirectory) -> None:
    """Raise InputError if the checks of version 0 would be skipped for lack of the cluster's copy."""
    if _lacks_digest(cluster) and not path_exists(path := cluster.path / INITIAL_MODEL_FILE_NAME):
        raise InputError(
            f"model version 0 cannot be checked, because {path} is missing. Put back the file that `init` "
            "wrote there, or add --without-initial-model to continue unchecked. Nothing was changed."
        )


def require_local_copies(cluster: ClusterDirectory) -> None:
    """For an unpublished version 0: raise InputError if an aggregator on another machine has its source."""
    processes = cluster.read_topology().processes.values()
    aggregators = [process for process in processes if process.role == ProcessRole.AGGREGATOR]
    if _lacks_digest(cluster) and not all(map(cluster.is_local, aggregators)):
        raise InputError(
            "model version 0 cannot be checked, because no aggregator has published it. The run has no "
            "updates, so start a new one, or add --without-initial-model to continue unchecked. Nothing was "
            "changed."
        )


def check_initial_copies(cluster: ClusterDirectory) -> None:
    """Before the first start, raise InputError if an aggregator's copy differs from the cluster's."""
    try:
        has_started = any(match_paths(cluster.nodes_path, "*/data/*/blobs"))
    except OSError:  # That node's processes report their disk, and the others must start.
        return
    if not has_started and (path := _find_reference_copy(cluster)):
        _compare_copies(cluster, path)


async def check_initial_version(cluster: ClusterDirectory, router: Router) -> None:
    """Raise InputError if version 0, or its source until it is published, differs from the cluster's copy."""
    if (path := _find_reference_copy(cluster)) is None:
        if _lacks_digest(cluster):
            logger.warning(
                "model version 0 is not checked: %s lacks %s", cluster.path, INITIAL_MODEL_FILE_NAME
            )
        return
    models = await router.call_leader(ListModelVersions(0, max_count=1), QUERY_TIMEOUT_SECONDS)
    if not models:
        await run_blocking(_compare_copies, cluster, path)
    for model in models:
        await run_blocking(check_published_version, cluster, model)


def check_published_version(cluster: ClusterDirectory, model: ModelVersion) -> None:
    """Raise InputError if the digests of `model`, which is version 0, differ from the cluster's copy."""
    if (path := _find_reference_copy(cluster)) and not _matches_digests(model, map_file(path)):
        raise InputError(
            f"model version 0 differs from {path}, so the run started from damaged weights, or that "
            "file is damaged. Compare it with the model given to `init`. If the file is intact, start a "
            "new run; to continue this run regardless, move the file away."
        )


def compute_initial_norms(cluster: ClusterDirectory) -> ModelNorms | None:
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
        "outlier limits. Copy it from an aggregator's node directory, and run "
        "`bodega upgrade DIR --finalize`",
        path,
    )
    return None


def _find_reference_copy(cluster: ClusterDirectory) -> Path | None:
    """Return the cluster's copy of the initial model, unless it is missing or the manifest has a digest."""
    path = cluster.path / INITIAL_MODEL_FILE_NAME
    return path if path_exists(path) and _lacks_digest(cluster) else None


def _lacks_digest(cluster: ClusterDirectory) -> bool:
    return not cluster.read_config().plan.manifest.initial_model_digest


def _compare_copies(cluster: ClusterDirectory, path: Path) -> None:
    for copy_path in match_paths(cluster.nodes_path, f"*/{INITIAL_MODEL_FILE_NAME}"):
        if not filecmp.cmp(path, copy_path, shallow=False):
            raise InputError(f"{copy_path} differs from {path}; replace the damaged file with the other")


def _matches_digests(model: ModelVersion, data: memoryview) -> bool:
    offsets = [0, *itertools.accumulate(part.byte_count for part in model.slices[:-1]), len(data)]
    return all(
        hash_blob(data[start:stop], location.digest) == location.digest
        for location, (start, stop) in zip(model.weight_locations, itertools.pairwise(offsets), strict=True)
    )
