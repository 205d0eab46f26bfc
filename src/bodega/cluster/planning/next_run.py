"""The topology, the limits and the identity version that a run takes over from its predecessor."""

import logging
from typing import Any

from msgspec.structs import replace

from bodega.cluster.node_settings import NodeSettings, Settings
from bodega.cluster.planning.plan import ClusterPlan, place_groups
from bodega.ledger.live_state import LiveState
from bodega.node.topology_changes import add_processes
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import RECIPE_KEY
from bodega.protocol.model.outliers import LimitKind, NormLimits
from bodega.protocol.run.manifest import TEMPLATE_VARIABLES_IDENTITY_VERSION, Aggregation
from bodega.protocol.run.run_settings import (
    LIMIT_SECTIONS,
    RunSettings,
    check_member_quota,
    get_initial_settings,
)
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


def apply_ledger_settings(plan: ClusterPlan, ledger: LiveState | None) -> ClusterPlan:
    """cluster.toml lacks the changes of named operators, and those of `bodega model limit`."""
    if ledger is None:
        if plan.manifest.aggregation == Aggregation.MEAN:
            logger.warning("cannot read the previous run's changes with `bodega model limit`; repeat them")
        return plan
    return replace(
        plan,
        run_settings=ledger.settings or plan.run_settings,
        enabled_features=tuple(sorted({*plan.enabled_features, *ledger.enabled_features})),
        norm_limits=ledger.outliers.limits,
    )


def inherit_ledger_limits(
    store_config: NodeConfig, previous: ClusterPlan, given_settings: dict[str, dict[str, Any]]
) -> RunSettings | None:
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
    return replace(get_initial_settings(store_config.manifest), **limits) if limits else None


def inherit_norm_limits(limits: NormLimits, plan: ClusterPlan, previous: ClusterPlan) -> NormLimits | None:
    """The ratio suits any model. The RMS limits are absolute, so they need an equal `model_schema`."""
    kept = limits if plan.model_schema == previous.model_schema else NormLimits(max_ratio=limits.max_ratio)
    if kinds := [kind for kind in LimitKind if getattr(kept, kind) != getattr(limits, kind)]:
        logger.warning(
            "the model has other tensors, so this run does not inherit `bodega model limit DIR %s`",
            " ".join(f"{kind.option_name} {getattr(limits, kind):g}" for kind in kinds),
        )
    return None if kept == NormLimits() else kept


def drop_insufficient_quotas(store_config: NodeConfig, nodes: dict[str, NodeSettings]) -> None:
    """Remove from `nodes` each `member_quota_bytes` that cannot hold two updates of the new model."""
    for name, node in nodes.items():
        for settings in node.files.values():
            drop_insufficient_quota(store_config, settings, f"node {name}")


def drop_insufficient_quota(store_config: NodeConfig, settings: Settings, source: str) -> None:
    """The same for one table of inherited `settings`. The warning names `source`."""
    try:
        if isinstance(quota := settings.get("store", {}).get("member_quota_bytes"), int):
            check_member_quota(store_config, quota)
    except InputError as error:
        logger.warning("%s: %s, so this run does not inherit it", source, error)
        del settings["store"]["member_quota_bytes"]


def keep_chat_identities(plan: ClusterPlan, previous: ClusterPlan) -> ClusterPlan:
    """Leave template variables untagged if `previous` did, and `plan` inherits a permission to exclude.

    Otherwise a repeated list without these fields would no longer match the chats that it has excluded.
    """
    if (
        previous.manifest.tags.identity_version >= TEMPLATE_VARIABLES_IDENTITY_VERSION
        or RECIPE_KEY not in plan.manifest.model_metadata
        or not any(policy.quota or policy.awaited_record_count for policy in plan.exclusion_policies)
    ):
        return plan
    tags = plan.manifest.tags.replace_identity_version(TEMPLATE_VARIABLES_IDENTITY_VERSION - 1)
    logger.warning(
        "this run has identity version %d and does not tag the tools and chat_template_kwargs of a chat, so "
        "that the members' exclusion lists match the same chats as in the previous run",
        tags.identity_version,
    )
    return replace(plan, manifest=replace(plan.manifest, tags=tags))
