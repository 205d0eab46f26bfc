"""The topology and the ledger's limits that a run takes over from its predecessor."""

import logging
from typing import Any

from msgspec.structs import replace

from bodega.cluster.planning.plan import ClusterPlan, place_groups
from bodega.node.topology_changes import add_processes
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.run_settings import LIMIT_SECTIONS, RunSettings, check_member_quota, get_initial_settings
from bodega.protocol.topology import Topology

logger = logging.getLogger(__name__)


def plan_next_topology(previous: Topology, shard_count: int | None) -> Topology:
    """A new group starts only with all of its voters, so an inactive process gets data once it responds."""
    kept = [
        process for name, process in previous.processes.items() if name not in previous.retiring_processes
    ]
    active = [process for process in kept if process.name not in previous.inactive_processes]
    inactive = [process for process in kept if process.name in previous.inactive_processes]
    return add_processes(place_groups(active, shard_count), inactive)


def inherit_ledger_limits(
    store_config: NodeConfig, previous: ClusterPlan, given_settings: dict[str, dict[str, Any]]
) -> RunSettings:
    """Keep the limits of `bodega settings`, except those that `given_settings` replace."""
    limits = {
        name: limit
        for name, limit in (previous.run_settings.get_limits() if previous.run_settings else {}).items()
        if name not in given_settings.get(LIMIT_SECTIONS[name], {})
    }
    try:
        check_member_quota(store_config, limits.get("member_quota_bytes", 0))
    except InputError as error:
        logger.warning("%s, so the nodes' own quota applies; set another with `bodega settings`", error)
        del limits["member_quota_bytes"]
    return replace(get_initial_settings(store_config.manifest), **limits)
