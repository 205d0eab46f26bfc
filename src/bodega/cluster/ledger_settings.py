"""Reads the ledger's settings, features and norm limits, since cluster.toml lacks some changes to them."""

import contextlib
import logging
from collections.abc import Iterable

from msgspec.structs import replace

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.access.stored_ledger import find_newest_replica, has_local_majority, read_stored_ledgers
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import SetNormLimits, WatchControlState
from bodega.protocol.outliers import NormLimits
from bodega.protocol.run_settings import ChangeRunSettings, RunSettings, apply_changes, get_initial_settings

logger = logging.getLogger(__name__)


async def pull_ledger_settings(cluster: ClusterDirectory) -> None:
    """Change nothing if neither the ledger nor a majority of its stopped replicas can be read."""
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            control = await router.call_leader(WatchControlState(-1), LEDGER_TIMEOUT_SECONDS)
            if control is not None:
                settings = await router.call_leader(ChangeRunSettings({}), LEDGER_TIMEOUT_SECONDS)
                _save_settings(cluster, settings, control.enabled_features)
        return
    await pull_stored_settings(cluster)


async def pull_stored_settings(cluster: ClusterDirectory) -> None:
    replicas = await read_stored_ledgers(cluster)
    if has_local_majority(cluster, replicas) and (replica := find_newest_replica(replicas)):
        plan = cluster.read_config().plan  # A ledger that has never started lacks the inherited limits.
        settings = plan.run_settings or get_initial_settings(plan.manifest)
        _save_settings(cluster, apply_changes(settings, replica.setting_changes), replica.enabled_features)


async def fetch_norm_limits(cluster: ClusterDirectory) -> NormLimits:
    """Ask the ledger, or else a majority of its stopped replicas, or else return the run's initial limits."""
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            return await router.call_leader(SetNormLimits({}), LEDGER_TIMEOUT_SECONDS)
    limits, replicas = (
        cluster.read_config().plan.norm_limits or NormLimits(),
        await read_stored_ledgers(cluster),
    )
    if has_local_majority(cluster, replicas) and (replica := find_newest_replica(replicas)):
        return replace(limits, **replica.norm_limit_changes)
    logger.warning(
        "cannot read the previous run's changes with `bodega model limit`; repeat them in this run"
    )
    return limits


def _save_settings(cluster: ClusterDirectory, settings: RunSettings, features: Iterable[str]) -> None:
    cluster.save_run_settings(settings)
    for name in features:
        cluster.save_enabled_feature(name)
