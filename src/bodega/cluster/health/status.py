"""The state of a cluster as far as its processes tell within a short timeout."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from typing import NamedTuple

import msgspec

from bodega.cluster.access.members import MemberReport, build_member_reports
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.diagnosis import (
    MISSING_MODEL_PROBLEM,
    UNREACHABLE_MODEL_PROBLEM,
    Diagnosis,
    Problem,
)
from bodega.cluster.health.forks import list_readmission_targets, list_removed_peers
from bodega.cluster.planning.run_parameters import compare_cluster_file
from bodega.cluster.upgrades.releases import UpgradeReport, build_upgrade_report
from bodega.node import layout
from bodega.node.status_poll import UPLOAD_REFUSAL_METRICS, StatusPoll
from bodega.node.topology_restore import is_topology_lost
from bodega.protocol.errors import ConflictError, InputError, RetryableError
from bodega.protocol.ledger_messages import (
    GetLedgerSummary,
    GetModelVersion,
    LedgerSummary,
    WatchControlState,
)
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.timeouts import ELECTION_TIMEOUT_SECONDS, PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP, ControlState, ProcessInfo, ProcessRole, Topology
from bodega.transport.blobs import find_blobs
from bodega.transport.router import Router

_HANDSHAKE_SECONDS = 0.01  # A first poll makes one TLS handshake per process, all on one core.
_SETTLE_ATTEMPT_COUNT = 3
_SETTLE_DELAY_SECONDS = 0.1
_HEALTH_POLL_SECONDS = 0.25
_CONFIRMATION_SECONDS = 5 * ELECTION_TIMEOUT_SECONDS


class ProcessReport(msgspec.Struct):
    name: str
    node: str
    role: ProcessRole
    pid: int | None  # None unless it runs on this host, perhaps paused, or answers from another.
    address: str
    http_address: str
    data_directory: str  # On another host, relative to the node's directory.
    is_responding: bool
    is_ready: bool  # It responds, and none of its replicas is recovering.
    cpu_seconds: float | None
    leader_of: list[str]
    release: str | None = None  # None unless it responds.
    is_drained: bool = False
    replacement_delay_seconds: int | None = None  # Until a spare gets its data, if it has failed.


class GroupReport(msgspec.Struct):
    name: str
    leader: str | None
    replicas: list[str]
    retiring_replicas: list[str]
    applied_indexes: dict[str, int]  # Of the replicas that answered.


class ClusterStatus(msgspec.Struct):
    """A count is None unless a majority of its group has answered, and one of them has replayed its log."""

    run_id: str
    # Every group has a leader, the shards match the ledger, a gateway responds, the model has a copy, and
    # neither failing disks nor cut-off stores block every upload.
    is_serving: bool
    is_healthy: bool  # There is no problem.
    done_tag_count: int | None
    accepted_update_count: int | None
    accepted_record_count: int | None
    aggregated_update_count: int | None
    skipped_update_count: int | None  # Accepted, then lost and left out of the model by the operator.
    model_version: int | None
    session_count: int | None
    timed_out_session_count: int | None
    topology_version: int
    outlier_members: list[MemberReport]  # They have a `norm_ratio`, or had an update refused.
    problems: list[Problem]
    processes: list[ProcessReport]
    groups: list[GroupReport]
    upgrade: UpgradeReport | None = None  # None unless the ledger's leader answers.
    restore_point_unix_time: int | None = None  # Of the last one. 0 if the run has no backup.
    awaited_excluder_count: int | None = None  # No session opens until they have repeated their exclusions.
    are_exclusions_suspended: bool = False  # A restored or next run has replaced this one.
    is_paused: bool | None = None  # None unless the ledger's leader answers.
    is_finished: bool | None = None  # A finished run is also paused.
    unit: str = "records"  # Or "passages": what the counts of records and tags count.


class Observation(NamedTuple):
    status: ClusterStatus
    poll: StatusPoll
    ledger: LedgerSummary | None
    is_topology_lost: bool = False


async def fetch_status(cluster: ClusterDirectory) -> ClusterStatus:
    return (await observe_cluster(cluster)).status


async def fetch_confirmed_status(cluster: ClusterDirectory) -> ClusterStatus:
    """Report an outage, a partition or an unknown count only if it lasts through further polls.

    One poll proves neither: on a busy host the TLS handshakes alone outlast its timeout, and it may fall into
    a handover of leadership. The further polls use the connections of the first.
    """
    loop = asyncio.get_running_loop()
    async with cluster.connect_as_operator() as router:
        observation = await _observe_with_upload_check(cluster, router)
        deadline = loop.time() + _CONFIRMATION_SECONDS
        while not _is_conclusive(observation) and not cluster.is_stopped() and loop.time() < deadline:
            await asyncio.sleep(_SETTLE_DELAY_SECONDS)
            observation = await _observe_with_upload_check(cluster, router)
    return observation.status


async def wait_until_healthy(cluster: ClusterDirectory, timeout_seconds: float) -> ClusterStatus:
    """Return the first status that serves without a problem, or the last one after `timeout_seconds`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_seconds
    async with cluster.connect_as_operator() as router:
        while True:
            observation = await _observe_with_upload_check(cluster, router)
            if (observation.status.is_healthy and _is_conclusive(observation)) or loop.time() >= deadline:
                return observation.status
            await asyncio.sleep(_HEALTH_POLL_SECONDS)


async def _observe_with_upload_check(cluster: ClusterDirectory, router: Router) -> Observation:
    """Not for `up` and `node add`: they wait for `is_serving`, and the remedies for full disks need both."""
    observation, topology = await _observe_through_router(cluster, router), router.topology
    names = observation.poll.find_refusing_processes(*UPLOAD_REFUSAL_METRICS)
    observation.status.is_serving &= topology.is_blob_quorum(observation.poll.statuses.keys() - names)
    return observation


def _is_conclusive(observation: Observation) -> bool:
    status, poll = observation.status, observation.poll
    has_counts = observation.ledger is not None and status.done_tag_count is not None
    return status.is_serving and has_counts and not any(map(poll.list_cut_off_peers, poll.statuses))


async def observe_cluster(cluster: ClusterDirectory) -> Observation:
    async with cluster.connect_as_operator() as router:
        return await _observe_through_router(cluster, router)


async def iter_observations(cluster: ClusterDirectory) -> AsyncGenerator[Observation, None]:
    """Poll over the same connections, since on a busy host the TLS handshakes alone outlast a poll."""
    while True:
        # Leaving this block saves a newer topology, and entering it loads one that another command saved.
        config = cluster.read_config()  # `node renew` changes its certificate.
        async with cluster.connect_as_operator() as router:
            observation = await _observe_through_router(cluster, router)
            while router.topology.version == config.plan.topology.version and cluster.read_config() == config:
                yield observation
                observation = await _observe_through_router(cluster, router)
        yield observation


async def _observe_through_router(cluster: ClusterDirectory, router: Router) -> Observation:
    poll = await _poll_own_processes(cluster, router)
    summary, control = await _ask_ledger(router, poll)
    # The shards save an accepted update a moment after the ledger.
    for _ in range(_SETTLE_ATTEMPT_COUNT):
        done_count = poll.sum_current_metric(router.topology.replicas, "done_tag_count")
        if poll.errors or summary is None or done_count == summary.accepted_record_count:
            break
        await asyncio.sleep(_SETTLE_DELAY_SECONDS)
        poll = await _poll_own_processes(cluster, router)
        summary, control = await _ask_ledger(router, poll)
    is_model_missing = await _is_model_missing(router, poll, summary)
    with contextlib.suppress(InputError):  # The directory may be a read-only copy.
        if control:
            cluster.merge_roster(summary.get_member_names() if summary else {}, control.revoked_members)
    status = _build_status(cluster, router.topology, poll, summary, control)
    if is_model_missing:
        status.is_serving = status.is_healthy = False
        is_model_lost = poll.statuses.keys() >= set(router.topology.get_process_names(ProcessRole.STORE))
        status.problems.insert(0, MISSING_MODEL_PROBLEM if is_model_lost else UNREACHABLE_MODEL_PROBLEM)
    if problem := await compare_cluster_file(cluster, router, poll):
        status.is_healthy = False
        status.problems.insert(0, problem)
    is_lost = control is not None and is_topology_lost(router.topology, control.topology)
    is_lost |= bool(
        list_removed_peers(router.topology, poll) or list_readmission_targets(router.topology, poll)
    )
    return Observation(status, poll, summary, is_lost)


async def poll_cluster(router: Router, timeout_seconds: float = PROBE_TIMEOUT_SECONDS) -> StatusPoll:
    """Ask every process for its status, and bring the router's topology up to date."""
    poll = StatusPoll()
    timeout_seconds += _HANDSHAKE_SECONDS * len(router.topology.processes)
    await poll.ask_processes(router, router.topology.processes, timeout_seconds)
    versions = {name: status.topology_version for name, status in poll.statuses.items()}
    newest = max(versions, key=versions.__getitem__, default=None)
    if newest is not None and versions[newest] > router.topology.version:
        with contextlib.suppress(RetryableError):
            router.update_topology(await router.call_process(newest, GetTopology(), timeout_seconds))
        asked = poll.statuses.keys() | poll.errors.keys()
        await poll.ask_processes(router, router.topology.processes.keys() - asked, timeout_seconds)
    return poll


async def _poll_own_processes(cluster: ClusterDirectory, router: Router) -> StatusPoll:
    """A copy of a local cluster has the original's ports and certificates, but not its pid files' locks."""
    poll = await poll_cluster(router)
    for name, status in list(poll.statuses.items()):
        process = router.topology.processes.get(name)
        if (
            process
            and cluster.is_local(process)
            and cluster.get_local_process(process).read_pid() != status.pid
        ):
            poll.remove_status(name, ConflictError(f"pid {status.pid} runs from another directory"))
    return poll


async def _ask_ledger(router: Router, poll: StatusPoll) -> tuple[LedgerSummary | None, ControlState | None]:
    if leader := poll.find_leader(LEDGER_GROUP):
        with contextlib.suppress(RetryableError, TimeoutError):
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                summary = await router.call_process(leader.process_name, GetLedgerSummary())
                return summary, await router.call_process(leader.process_name, WatchControlState(-1))
    return None, None


async def _is_model_missing(router: Router, poll: StatusPoll, summary: LedgerSummary | None) -> bool:
    """Tell whether the stores that respond are known to lack a part of the newest model version."""
    stores = [name for name in router.topology.get_process_names(ProcessRole.STORE) if name in poll.statuses]
    if summary is None or summary.model is None:
        return False
    own_segments = summary.model.log[-1:] if summary.model.is_logged else ()
    keys = msgspec.structs.replace(summary.model, log=own_segments).blob_keys
    with contextlib.suppress(RetryableError, TimeoutError):
        async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
            found = await asyncio.gather(*(find_blobs(router, store, list(keys)) for store in stores))
            # The stores delete a version that has been superseded meanwhile.
            return (
                bool(keys.difference(*found)) and await router.call_leader(GetModelVersion()) == summary.model
            )
    return False


def _build_status(
    cluster: ClusterDirectory,
    topology: Topology,
    poll: StatusPoll,
    summary: LedgerSummary | None,
    control: ControlState | None,
) -> ClusterStatus:
    groups = [
        GroupReport(
            group,
            poll.find_leader_name(group, len(voters)),
            voters,
            topology.retiring_replicas.get(group, []),
            {replica.process_name: replica.status.applied_index for replica in poll.get_replicas(group)},
        )
        for group, voters in topology.replicas.items()
    ]
    processes = [_report_process(cluster, process, poll, groups) for process in topology.processes.values()]
    running_names = {process.name for process in processes if process.pid is not None}
    problems = Diagnosis(cluster, topology, poll, running_names).list_problems(summary, control)
    model = summary.model if summary else None
    # A busy ledger may not answer in time. An aggregator then tells whether it has published a version.
    has_model = model is not None or any(
        s.metrics.get("model_version", -1) >= 0 for s in poll.statuses.values()
    )
    gateways = topology.get_process_names(ProcessRole.GATEWAY)  # A run of version 0.1.0 has none at first.
    stores = set(topology.active_stores)
    has_gateway = not gateways or any(
        stores.difference(poll.list_cut_off_peers(name)) for name in gateways if name in poll.statuses
    )
    refusing_names = poll.find_refusing_processes("has_lost_ledger_contact")
    can_upload = topology.is_blob_quorum(topology.processes.keys() - refusing_names)

    has_outlier = summary is not None and (
        summary.norm_ratios or any(totals.refused_update_count for totals in summary.members.values())
    )
    members = build_member_reports(cluster.read_roster(), summary) if has_outlier else []

    def get_ledger_count(metric_name: str, confirmed_count: int | None) -> int | None:
        return confirmed_count if summary else poll.get_current_metric(LEDGER_GROUP, metric_name)

    manifest = cluster.read_config().plan.manifest
    return ClusterStatus(
        run_id=manifest.run_id,
        unit=manifest.tags.unit_name,
        is_serving=has_model and has_gateway and can_upload and are_groups_serving(poll, groups),
        is_healthy=not problems,
        done_tag_count=poll.sum_current_metric(topology.replicas, "done_tag_count"),
        accepted_update_count=get_ledger_count(
            "accepted_updates_total", summary.accepted_update_count if summary else None
        ),
        accepted_record_count=get_ledger_count(
            "accepted_records_total", summary.accepted_record_count if summary else None
        ),
        aggregated_update_count=poll.get_current_metric(LEDGER_GROUP, "aggregated_updates_total"),
        skipped_update_count=poll.get_current_metric(LEDGER_GROUP, "skipped_updates_total"),
        model_version=model.version if model else None,
        session_count=poll.get_current_metric(LEDGER_GROUP, "session_count"),
        timed_out_session_count=poll.get_current_metric(LEDGER_GROUP, "timed_out_sessions_total"),
        topology_version=topology.version,
        awaited_excluder_count=poll.get_current_metric(LEDGER_GROUP, "awaited_excluder_count"),
        are_exclusions_suspended=bool(poll.get_current_metric(LEDGER_GROUP, "are_exclusions_suspended")),
        is_paused=control.is_paused if control else None,
        is_finished=control.is_finished if control else None,
        restore_point_unix_time=poll.get_current_metric(LEDGER_GROUP, "restore_point_timestamp_seconds"),
        outlier_members=[
            member
            for member in members
            if (member.norm_ratio or member.refused_update_count) and not member.revoked
        ],
        problems=problems,
        processes=processes,
        groups=groups,
        upgrade=build_upgrade_report(manifest, poll, summary, control) if summary and control else None,
    )


def are_groups_serving(poll: StatusPoll, groups: list[GroupReport]) -> bool:
    return all(group.leader and _is_consistent(poll, group.name) for group in groups)


def _is_consistent(poll: StatusPoll, group: str) -> bool:
    """Tell whether a shard's leader has found its state to match the ledger's, as far as is known."""
    leader = poll.find_leader(group)
    if leader is None or group == LEDGER_GROUP:
        return True
    is_refusing = leader.metrics.get("is_ahead_of_ledger") or leader.metrics.get("is_behind_ledger")
    return bool(leader.metrics.get("has_read_ledger")) and not is_refusing


def _report_process(
    cluster: ClusterDirectory, process: ProcessInfo, poll: StatusPoll, groups: list[GroupReport]
) -> ProcessReport:
    status = poll.statuses.get(process.name)
    node_directory = cluster.get_node_directory(process.node)
    data_directory = layout.get_data_directory(node_directory, process.name)
    if cluster.is_local(process):
        pid = cluster.get_local_process(process).read_pid()
    else:
        data_directory = data_directory.relative_to(node_directory)
        pid = status.pid if status else None
    hosted_groups = [group.name for group in groups if process.name in group.replicas]
    leader = poll.find_leader(LEDGER_GROUP)
    delays = poll.statuses[leader.process_name].replacement_delays if leader else {}
    is_failing = process.name in delays and not poll.has_working_disk(process.name)
    return ProcessReport(
        process.name,
        process.node,
        process.role,
        pid,
        process.address,
        process.http_address,
        str(data_directory),
        is_responding=status is not None,
        is_ready=status is not None
        and all(poll.is_caught_up(group, process.name) for group in hosted_groups),
        cpu_seconds=status.cpu_seconds if status else None,
        leader_of=[group.name for group in groups if group.leader == process.name],
        release=status.release if status else None,
        is_drained=status is not None and status.is_drained,
        replacement_delay_seconds=round(delays[process.name]) if is_failing else None,
    )
