"""How far an upgrade has come: the cluster version, what blocks the next one, and the members' releases."""

import msgspec

from bodega.node.status_poll import StatusPoll
from bodega.protocol.ledger_messages import LedgerSummary, WatchControlState
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.topology import ControlState, Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION, check_cluster_version
from bodega.transport.router import Router


class UpgradeReport(msgspec.Struct):
    cluster_version: int
    is_finalized: bool  # The cluster has the latest version of this release.
    finalization_blockers: list[str]
    required_features: list[str]
    # Release -> the names of the members with an open session of it. "unknown" lasts until a session's first
    # renewal after an election.
    member_releases: dict[str, list[str]]


def build_upgrade_report(
    manifest: RunManifest, poll: StatusPoll, summary: LedgerSummary, control: ControlState
) -> UpgradeReport:
    member_releases: dict[str, list[str]] = {}
    for release, name in sorted({(s.release or "unknown", s.member_name) for s in summary.sessions}):
        member_releases.setdefault(release, []).append(name)
    is_finalized = control.cluster_version >= LATEST_CLUSTER_VERSION
    return UpgradeReport(
        control.cluster_version,
        is_finalized,
        [] if is_finalized else list_finalization_blockers(control.topology, poll),
        [*manifest.required_features, *control.enabled_features],
        member_releases,
    )


def list_finalization_blockers(topology: Topology, poll: StatusPoll) -> list[str]:
    """Name, by cause, the processes of `topology` that are not known to support LATEST_CLUSTER_VERSION."""
    names_by_cause: dict[str, list[str]] = {}
    for name in topology.processes:
        if (status := poll.statuses.get(name)) is None:
            names_by_cause.setdefault("no answer from", []).append(name)
        elif status.max_cluster_version < LATEST_CLUSTER_VERSION:
            names_by_cause.setdefault(f"release {status.release} runs on", []).append(name)
    return [f"{cause} {', '.join(names)}" for cause, names in names_by_cause.items()]


async def require_cluster_version(
    router: Router, version: int, operation: str, timeout_seconds: float
) -> None:
    """Raise UpgradeNotFinalizedError before a request that a leader of an earlier release cannot decode."""
    control = await router.call_leader(WatchControlState(-1), timeout_seconds)
    assert control is not None
    check_cluster_version(control.cluster_version, version, operation)
