"""Turns the answers of the processes into what is wrong and what the operator should do about it."""

import datetime
import math
import shlex
import statistics
from collections.abc import Collection, Iterator

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.forks import describe_forks, list_removed_peers
from bodega.cluster.planning.machines import list_ambiguous_zones
from bodega.node.start_refusals import read_refusal
from bodega.node.status_poll import StatusPoll
from bodega.node.topology_restore import is_topology_lost
from bodega.protocol.errors import AccessDeniedError, ConflictError, FormatVersionError, TagKeyMismatchError
from bodega.protocol.health_messages import SLOWDOWN_METRICS, Resource
from bodega.protocol.ledger_messages import LedgerSummary
from bodega.protocol.topology import LEDGER_GROUP, ControlState, ProcessInfo, ProcessRole, Topology
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.transport.certificates import read_expiry_time
from bodega.transport.peer_authentication import PeerAuthenticationError, PeerVersionError

_LOW_DISK_BYTES = 2**30
_MAX_AGGREGATION_LAG_SECONDS = 30
_RENEWAL_NOTICE = datetime.timedelta(days=60)
_MAX_LISTED_NAME_COUNT = 8
_STALLED_SYNC_SECONDS = 1.0
# Metric -> the least value that is a problem, its least ratio to the other nodes' median, and its texts.
# Load alone raises both metrics, and removing a node would add to the others' load.
_SLOW_NODE_METRICS = {
    "disk_sync_seconds": (
        0.08,
        4.0,
        "has a slow disk: a sync takes {:.2f} s",
        "Check what else writes to that disk. If it is also slow while idle, repair the machine, or take it "
        "out with `bodega node remove {path} {node}`.",
    ),
    "tcp_retransmitted_fraction": (
        0.05,
        2.0,
        "loses packets: it retransmits {:.0%} of its TCP segments",
        "Compare its traffic with its link's bandwidth: a saturated link also loses packets. "
        "If the link is not saturated, check its cable, interface and switch.",
    ),
}
_LINK_CAUSES = "its link's speed and packet loss, and what else uses its CPUs"
_SLOWDOWN_TEXTS = {  # What the node does, the format and the unit of a value, and what to check.
    Resource.CPU: ("gets", "{:.2f} cores", 1, "its CPU quota, its stolen time, and what else uses its CPUs"),
    Resource.LINK: ("sends", "{:,.1f} MiB/s", 2**20, _LINK_CAUSES),
    Resource.INBOUND_LINK: ("receives", "{:,.1f} MiB/s", 2**20, _LINK_CAUSES),
    Resource.DISK: (
        "writes to its disk at",
        "{:,.1f} MiB/s",
        2**20,
        "its disk's limits, and what else writes to that disk",
    ),
    Resource.DELAY: (
        "delays the average request by",
        "{:,.0f} ms",
        0.001,
        "its link's packet loss, and whether its processes are paused or swapped out",
    ),
}
_STATEFUL_ROLES = (ProcessRole.REGISTRY, ProcessRole.STORE)
_ROLE_OUTAGES = {
    ProcessRole.AGGREGATOR: "No aggregator responds, so accepted updates wait in the stores.",
    ProcessRole.KEY_SERVICE: "No key service responds, so members cannot tag records.",
    ProcessRole.GATEWAY: "No gateway responds, so members cannot connect.",
}


class Problem(msgspec.Struct):
    description: str
    action: str


MISSING_MODEL_PROBLEM = Problem(
    "No store that responds has the newest model version, so it cannot be restored and no task can start.",
    "Bring the stores back with their disks. If every copy is lost, start a new run from an export or from a "
    "retained version (`bodega model list`).",
)
UNREACHABLE_MODEL_PROBLEM = Problem(
    "No store that responds has the newest model version, so no task can start.",
    "Bring the other stores back with their disks. If those are lost, start them empty and ask again.",
)

_DISK_REMEDY = (
    "Read the kernel's log on those machines, and check the disk's load. If you replace the disk, keep "
    "data/: it may have the only copy of an update."
)
_SERVICE_PROBLEMS = {  # By the metric that is not 0 while the problem lasts.
    "is_disk_failing": Problem(
        "Unable to save data, because syncs to the disk fail or hang",
        _DISK_REMEDY,
    ),
    "awaits_run_parameters": Problem(
        "Waiting for the ledger's hosts to confirm the configuration",
        "Start all of those hosts, with the files that `bodega init` wrote. If one is lost, run "
        "`bodega node confirm-config NODE_DIR` on another.",
    ),
    "has_hung_reads": Problem(
        "Unable to serve its data, because reads from the disk hang",
        _DISK_REMEDY,
    ),
    "unreadable_file_count": Problem(
        "Unable to read a file that may hold a needed copy",
        "Repair the disk. If the file is lost, move it out of data/; the store's log names it.",
    ),
    "is_disk_full": Problem(
        "Unable to write new files", "Check the free space, the free inodes and the disk quota."
    ),
    "is_refusing_updates": Problem(
        "Refusing updates",
        "Add disk space, disk quota or a node, or give up retained versions with `bodega model forget`. "
        "If many updates are not aggregated, check the aggregators.",
    ),
    "paced_request_count": Problem(
        "Making members' transfers wait, because the run is overloaded and model versions were late",
        "No task is lost. For more throughput, add servers or bandwidth, or make the tasks longer.",
    ),
    "lost_version_count": Problem(
        "Unable to restore a retained model version, which no store that responds has",
        "`bodega model list` names it. Bring its stores back with their disks. Only if those are lost, run "
        "`bodega model forget`.",
    ),
    "is_blocked": Problem(
        "No store that responds has the next accepted update, so the model waits",
        "Bring the stores back with their disks. The operator's guide has the steps if every copy is lost.",
    ),
}


class Diagnosis:
    def __init__(
        self, cluster: ClusterDirectory, topology: Topology, poll: StatusPoll, running_names: Collection[str]
    ) -> None:
        self._cluster = cluster
        self._path = shlex.quote(str(cluster.path))
        self._topology = topology
        self._poll = poll
        self._running_names = running_names

    def list_problems(self, summary: LedgerSummary | None, control: ControlState | None) -> list[Problem]:
        if self._poll.has_audit_refusal():
            return [Problem("`bodega audit` is checking the stopped cluster.", "Wait until it ends.")]
        if not self._poll.statuses:
            return [*self._check_processes(), *self._check_certificate()]
        return [
            *(Problem(*texts) for texts in describe_forks(self._topology, self._poll)),
            *self._check_topology(control),
            *self._check_consistency(),
            *self._check_groups(),
            *self._check_roles(),
            *self._check_zones(),
            *self._check_gateways(),
            *self._check_links(),
            *self._check_processes(),
            *self._check_ledger(summary, control),
            *self._check_moves(),
            *self._check_drains(),
            *self._check_disks(),
            *(slowdowns := self._find_slowdowns()).values(),
            *self._check_slow_nodes(slowdowns),
            *self._check_certificate(),
        ]

    def _check_processes(self) -> Iterator[Problem]:
        names_by_cause: dict[tuple[str, str], list[str]] = {}
        for name, process in self._topology.processes.items():
            if name not in self._poll.statuses:
                names_by_cause.setdefault(self._explain_silence(process), []).append(name)
        for (cause, action), names in names_by_cause.items():
            yield Problem(f"{cause}: {_format_names(names)}.", action)

    def _explain_silence(self, process: ProcessInfo) -> tuple[str, str]:
        path = self._path
        if isinstance(self._poll.errors.get(process.name), ConflictError):
            return (
                "Not running, and another copy of this directory serves on their ports",
                "Use that copy, or stop it with `bodega down` first. Two copies must never run together.",
            )
        if refusal := self._find_refusal(process):
            return "Refusing to start", refusal
        if self._cluster.is_local(process) and process.name not in self._running_names:
            return "Not running", f"Run `bodega up {path} --detach`; logs are in {path}/nodes/*/logs."
        if isinstance(
            self._poll.errors.get(process.name),
            AccessDeniedError | TagKeyMismatchError | PeerAuthenticationError,
        ):
            return (
                "Failing authentication (an expired certificate, or another cluster or run on the port)",
                f"Check what listens there; `bodega node renew {path}` issues new certificates."
                if self._cluster.is_directory
                else f"After a restore or a next run, run `bodega operator refresh {path}`. Otherwise check "
                "what listens there.",
            )
        if isinstance(self._poll.errors.get(process.name), FormatVersionError | PeerVersionError):
            return (
                "Running a release with another protocol version than this command",
                "Install the newer of the two releases on both machines, and restart the upgraded processes.",
            )
        if self._cluster.is_local(process):
            return (
                "Running but not responding (starting, paused or overloaded)",
                f"If it lasts, read the log, then kill the process and run `bodega up {path} --detach`.",
            )
        return (
            f"Unreachable on {process.node}",
            "Check the machine, the network and `bodega serve`. If its disk is lost, run "
            f"`bodega node replace {path} {process.node}`.",
        )

    def _find_refusal(self, process: ProcessInfo) -> str:
        if self._cluster.is_local(process):
            return read_refusal(self._cluster.get_node_directory(process.node), process.name)
        return max((s.start_refusals.get(process.name, "") for s in self._poll.statuses.values()), default="")

    def _check_topology(self, control: ControlState | None) -> Iterator[Problem]:
        if control is not None and is_topology_lost(self._topology, control.topology):
            yield Problem(
                f"The ledger was restored from a copy that lacks topology version {self._topology.version}.",
                "To keep the restore, move data/ away on the servers added since the copy, start them, "
                f"and run `bodega up {self._path} --detach`. If they are gone and this remains, run "
                f"`bodega node force-recovery {self._path}`.",
            )

    def _check_consistency(self) -> Iterator[Problem]:
        def list_shards(metric_name: str) -> list[str]:
            return [g for g in self._topology.replicas if self._poll.get_highest_metric(g, metric_name)]

        ahead, behind = list_shards("is_ahead_of_ledger"), list_shards("is_behind_ledger")
        for shards, relation in ((ahead, "newer"), (behind, "older")):
            if shards:
                yield Problem(
                    f"Refusing to serve, with data {relation} than the ledger's: {_format_names(shards)}. "
                    "The data was restored from a copy of a running cluster, or recovered with data loss.",
                    "Put the original data back, or a copy that was taken while every process was stopped. "
                    "Otherwise export the model and start a new run from it.",
                )
        if shards := list_shards("lost_tag_count"):
            count = sum(self._poll.get_highest_metric(shard, "lost_tag_count") or 0 for shard in shards)
            yield Problem(
                f"{count:,} records of accepted updates may be trained twice: a restore or a forced recovery "
                f"lost their claims on {_format_names(shards)}.",
                "The run goes on. To rule out duplicates, start a new run from an earlier model version.",
            )
        checked = {*list_shards("has_read_ledger"), *ahead, *behind, LEDGER_GROUP}
        if shards := [g for g in self._topology.replicas if g not in checked and self._poll.find_leader(g)]:
            yield Problem(
                f"Waiting for the ledger's events: {_format_names(shards)}.",
                "If it lasts, check the ledger and the network between nodes.",
            )

    def _check_groups(self) -> Iterator[Problem]:
        blocked, failing, empty, electing, recovering, rolled_back = [], [], [], [], [], []
        failing_voters: dict[str, None] = {}
        missing_names: dict[str, None] = {}
        for group, voters in self._topology.replicas.items():
            silent = [n for n in self._topology.get_group_hosts(group) if n not in self._poll.statuses]
            if self._poll.find_leader_name(group, len(voters)) is not None:
                recovering += [
                    f"{group} on {name}"
                    for name in voters
                    if name not in silent
                    and (not self._poll.is_caught_up(group, name) or self._poll.is_lagging(group, name))
                ]
            elif damaged_names := self._list_unrepairable_voters(group):
                remedy = "Put back an intact copy of one of them, or accept"
                if any(s.may_be_intact and n in damaged_names for n, s, _ in self._poll.get_replicas(group)):
                    remedy = (
                        "The data may be intact, and is reopened every 32 s: repair the disk and wait. "
                        "Only if the error persists, put back an intact copy or accept"
                    )
                yield Problem(
                    f"No leader for {group}: {_format_names(damaged_names)} started empty or moved data to "
                    f"data/PROCESS/groups/{group}/damaged, and no other replica is known to have all of it.",
                    f"{remedy} the loss with `bodega node force-recovery {self._path}`.",
                )
            elif any(replica.status.is_rolled_back for replica in self._poll.get_replicas(group)):
                rolled_back.append(group)
            elif 2 * len(failing_names := self._list_failing_voters(group)) >= len(voters):
                failing.append(group)
                failing_voters |= dict.fromkeys(failing_names)
            elif absent_names := self._poll.list_absent_peers(group):
                blocked.append(group)
                missing_names |= dict.fromkeys([*silent, *absent_names])
            elif silent and self._is_quorum_missing(group):
                blocked.append(group)
                missing_names |= dict.fromkeys(silent)
            elif not any(replica.status.last_index for replica in self._poll.get_replicas(group)):
                empty.append(group)
            else:
                electing.append(group)
        if rolled_back:
            yield Problem(
                f"No leader for {_format_names(rolled_back)}: the disks were rolled back. Their machines "
                "have committed entries that no responding replica has.",
                "Start the servers with the newer data, or put that data back. To keep a restored copy and "
                f"lose the updates since, run `bodega node force-recovery {self._path} --accept-data-loss`.",
            )
        if failing:
            yield Problem(
                f"No leader for {_format_names(failing)}: {_format_names(list(failing_voters))} cannot use "
                "their disks.",
                "Read their logs, and repair the disks or free space. Keep data/: they resume from it.",
            )
        if blocked:
            yield Problem(
                f"No leader for {_format_names(blocked)}: waiting for {_format_names(list(missing_names))}. "
                "A restarted replica does not vote until it has heard from enough of its peers.",
                "This is normal while they start. If it lasts, bring them back with their disks; the "
                "operator's guide has the steps for a lost disk.",
            )
        if empty and not list_removed_peers(self._topology, self._poll):
            yield Problem(
                f"No leader for {_format_names(empty)}: no replica has opened any data.",
                "If it lasts, restore one node's data/, or start a new run. If only removed servers have a "
                "copy, put their directories back under nodes/ and run `bodega node force-recovery`.",
            )
        if electing:
            yield Problem(
                f"No leader for {_format_names(electing)} at the moment.",
                "An election takes seconds. If it lasts, check the logs and the network between nodes.",
            )
        if recovering:
            yield Problem(
                f"Catching up: {_format_names(recovering)}.",
                "Wait before you restart another node.",
            )
        for group in self._topology.replicas:
            for replica in self._poll.get_replicas(group):
                if replica.status.error:
                    yield Problem(
                        f"{group} on {replica.process_name} reports: {replica.status.error}",
                        "Damaged data is repaired from the peers. For any other cause, read the log.",
                    )

    def _list_failing_voters(self, group: str) -> list[str]:
        """Return those whose syncs fail, or whose replica has stopped with an error."""
        return [
            name
            for name, status, _ in self._poll.get_replicas(group)
            if name in self._topology.replicas[group]
            and (status.role == "stopped" or not self._poll.has_working_disk(name))
        ]

    def _list_unrepairable_voters(self, group: str) -> list[str]:
        """Peers remember that a voter was empty after it is restored, so its own report takes precedence."""
        replicas = self._poll.get_replicas(group)
        reports = {name: status.waiting_for for name, status, _ in replicas if status.is_unrepairable}
        names = sorted(set[str]().union(*reports.values()))
        return [name for name in names if name in reports.get(name, names)] or names

    def _is_quorum_missing(self, group: str) -> bool:
        voters = self._topology.replicas[group]
        return sum(self._poll.is_caught_up(group, name) for name in voters) <= len(voters) // 2

    def _check_roles(self) -> Iterator[Problem]:
        for role, description in _ROLE_OUTAGES.items():
            names = self._topology.get_process_names(role)
            if names and not any(name in self._poll.statuses for name in names):
                yield Problem(description, "Start one, or add one with `bodega node add`. Nothing is lost.")
        if not self._topology.is_blob_quorum(self._poll.statuses):
            yield Problem("Too few stores respond, so uploads of updates wait.", "Bring the stores back.")
        statuses = self._poll.statuses
        if names := [name for name, status in statuses.items() if status.metrics.get("has_caught_up") == 0]:
            yield Problem(
                f"Restoring copies of updates: {_format_names(names)}.",
                "Wait before you restart another node.",
            )

        for metric_name, problem in _SERVICE_PROBLEMS.items():
            if names := [name for name, status in statuses.items() if status.metrics.get(metric_name)]:
                yield Problem(f"{problem.description}: {_format_names(names)}.", problem.action)

    def _check_gateways(self) -> Iterator[Problem]:
        led_group_count = sum(self._poll.find_leader(group) is not None for group in self._topology.replicas)
        if names := [
            name
            for name, status in self._poll.statuses.items()
            if status.metrics.get("reachable_group_count", led_group_count) < led_group_count
        ]:
            yield Problem(
                f"Unable to reach the leaders of some groups: {_format_names(names)}.",
                "Their members move to other gateways. If it lasts, check the network between nodes.",
            )

    def _check_links(self) -> Iterator[Problem]:
        statuses, processes = self._poll.statuses, self._topology.processes
        if links := {
            f"{processes[name].node} to {processes[peer].node}"
            for name in statuses.keys() & processes
            for peer in processes.keys() & self._poll.list_cut_off_peers(name)
        }:
            yield Problem(
                f"No connection between nodes that respond: {_format_names(sorted(links))}.",
                "Check the network, the firewalls and the certificates of those nodes.",
            )
        names = [name for name, status in statuses.items() if status.metrics.get("has_lost_ledger_contact")]
        if names and self._poll.find_leader(LEDGER_GROUP):
            yield Problem(
                f"Refusing uploads without contact to the ledger's leader: {_format_names(names)}.",
                "Check their logs and their network route to the ledger.",
            )

    def _check_ledger(self, summary: LedgerSummary | None, control: ControlState | None) -> Iterator[Problem]:
        if summary is None and self._poll.find_leader(LEDGER_GROUP) is not None:
            yield Problem(
                "The ledger's leader did not confirm its state in time; counts may be slightly behind.",
                "If it lasts, check the load on the ledger's nodes and the network between them.",
            )
        missing_byte_counts = (s.metrics.get("missing_disk_bytes", 0) for s in self._poll.statuses.values())
        if missing_byte_count := max(missing_byte_counts, default=0):
            yield Problem(
                f"The run does not start, because its versions need {missing_byte_count / 1e9:,.1f} GB more "
                "than the stores' disks have.",
                "Add disk space or nodes. The aggregator's log has the figures.",
            )
        elif summary is not None and summary.model is None:
            yield Problem("No model version is published yet.", "If it lasts, read the aggregator's log.")
        lag_seconds = self._poll.get_current_metric(LEDGER_GROUP, "aggregation_lag_seconds") or 0
        if lag_seconds >= _MAX_AGGREGATION_LAG_SECONDS:
            yield Problem(
                f"An accepted update has waited {lag_seconds:,} s for the model.",
                "Check the aggregators' logs, load and network. More aggregators share a large model's work.",
            )
        if control is not None:
            if names := [
                name
                for name, status in self._poll.statuses.items()
                if status.max_cluster_version < control.cluster_version
            ]:
                yield Problem(
                    f"Refused by their peers, because their release lacks cluster version "
                    f"{control.cluster_version}: {_format_names(names)}.",
                    "Install this release on their machines, and restart them.",
                )
            roster = self._cluster.read_roster()
            names = [m.name for m in roster.members if m.revoked and m.number not in control.revoked_members]
            subjects = [f"member {name!r}" for name in dict.fromkeys([*names, *roster.pending_revocations])]
            if not subjects and set(roster.revoked_name_ids).difference(control.revoked_members):
                subjects = ["a named operator or a member's earlier key"]
            for subject in subjects:
                yield Problem(
                    f"The ledger does not yet have the revocation of {subject}.",
                    f"Run `bodega member revoke {self._path} --resend`.",
                )
            if names := [
                name
                for name, status in self._poll.statuses.items()
                if status.metrics.get("revoked_member_count", math.inf) < len(control.revoked_members)
            ]:
                yield Problem(
                    f"Lacking revocations that the ledger has: {_format_names(names)}.",
                    "If it lasts, check their logs and their network route to the ledger.",
                )

    def _check_moves(self) -> Iterator[Problem]:
        topology = self._topology
        if topology.retiring_replicas or topology.retiring_processes:
            yield Problem(
                f"Data is moving: {len(topology.retiring_replicas)} groups have replicas to hand over, and "
                f"{len(topology.retiring_processes)} processes are leaving.",
                "Keep the old nodes running until this ends.",
            )
        if topology.inactive_processes:
            yield Problem(
                f"Holding no data until they respond: {_format_names(topology.inactive_processes)}.",
                "Start them, or take their node out with `bodega node remove`.",
            )

    def _check_drains(self) -> Iterator[Problem]:
        statuses, processes = self._poll.statuses, self._topology.processes
        if nodes := sorted(
            {processes[n].node for n in statuses.keys() & processes if statuses[n].is_drained}
        ):
            yield Problem(
                f"Drained: {_format_names(nodes)}.",
                f"Restart them, or run `bodega node drain {self._path} {' '.join(nodes)} --cancel`.",
            )

    def _check_disks(self) -> Iterator[Problem]:
        free_bytes_by_node = {
            process.node: self._poll.statuses[name].free_disk_bytes
            for name, process in self._topology.processes.items()
            if name in self._poll.statuses
        }
        for node, free_bytes in free_bytes_by_node.items():
            if free_bytes < _LOW_DISK_BYTES:
                yield Problem(
                    f"{node} has {free_bytes // 2**20} MiB of disk space left, and will refuse new work.",
                    "Free or add space, or add a node. Never delete files under data/.",
                )

    def _find_slowdowns(self) -> dict[str, Problem]:
        """Return them by node. A node reports the values only if it stays slow after its load has left."""
        problems = {}
        for name, process in self._topology.processes.items():
            metrics = self._poll.statuses[name].metrics if name in self._poll.statuses else {}
            for resource, metric_names in SLOWDOWN_METRICS.items():
                if metric_names[0] in metrics:
                    verb, template, unit, causes = _SLOWDOWN_TEXTS[resource]
                    value, reference = (template.format(metrics[name] / unit) for name in metric_names)
                    problems[process.node] = Problem(
                        f"{process.node} is slow: it {verb} {value}, and its peers {reference} in the same "
                        "test.",
                        f"The other servers have taken over its work, and it gets that back once it is fast. "
                        f"Check {causes}.",
                    )
        return problems

    def _check_slow_nodes(self, named_nodes: Collection[str]) -> Iterator[Problem]:
        """Compare each node with the servers: the other nodes sync too rarely to be a baseline."""
        servers = {p.node for p in self._topology.processes.values() if p.role in _STATEFUL_ROLES}
        tried_nodes = {  # A trial of the disk tells a slow one from a busy one.
            node
            for node, stores in self._topology.node_stores.items()
            if (status := self._poll.statuses.get(stores[0])) and status.cluster_version >= CLUSTER_VERSION_6
        }
        # Busy links between sites retransmit a tenth of their segments at times, so the rate is not enough.
        # A release with trials names its own slowdown, and an earlier one only reports a defect.
        lossy_nodes = {
            process.node
            for name, process in self._topology.processes.items()
            if (status := self._poll.statuses.get(name))
            and status.metrics.get("defect_count")
            and status.max_cluster_version < CLUSTER_VERSION_6
        }
        for metric_name, (min_value, min_ratio, description, remedy) in _SLOW_NODE_METRICS.items():
            values: dict[str, float] = {}
            for name, process in self._topology.processes.items():
                if (status := self._poll.statuses.get(name)) and metric_name in status.metrics:
                    values[process.node] = max(values.get(process.node, 0.0), status.metrics[metric_name])
            slow_nodes = []
            for node, value in values.items():
                others = [values[server] for server in servers & values.keys() if server != node]
                # The peers of a node that loses packets retransmit too, at up to half of its rate.
                if others and value >= max(
                    min_value, min_ratio * statistics.median_low(others), max(values.values()) * 2 / 3
                ):
                    slow_nodes.append(node)
            for node in slow_nodes:
                if metric_name == "tcp_retransmitted_fraction":
                    is_confirmed = node in lossy_nodes
                else:
                    is_confirmed = node not in tried_nodes or values[node] >= _STALLED_SYNC_SECONDS
                if node in named_nodes or not is_confirmed:
                    continue
                action = remedy.format(path=self._path, node=node)
                if 2 * len(servers.intersection(slow_nodes)) >= len(servers):
                    action = "Half of the servers or more are affected: check their shared disk or network."
                yield Problem(f"{node} {description.format(values[node])}.", action)

    def _check_zones(self) -> Iterator[Problem]:
        if zones := list_ambiguous_zones({process.zone for process in self._topology.processes.values()}):
            yield Problem(
                f"The zones {zones} differ only in spelling, but count as separate sites, so the loss of one "
                "site can take a majority of the replicas.",
                "Replace the nodes of the misspelled zone with `bodega node add` and `bodega node remove`.",
            )

    def _check_certificate(self) -> Iterator[Problem]:
        notice_time = datetime.datetime.now(datetime.UTC) + _RENEWAL_NOTICE
        expiry_time = read_expiry_time(self._cluster.read_config().operator_tls)
        if expiry_time < notice_time:
            yield Problem(
                f"The operator's certificate expires on {expiry_time:%Y-%m-%d}.",
                f"Make {self._cluster.config_path} writable, so that it can be renewed.",
            )
        elif expiry_times := {
            name: unix_time
            for name, status in self._poll.statuses.items()
            if (unix_time := status.metrics.get("certificate_expiry_unix_time", math.inf))
            < notice_time.timestamp()
        }:
            expiry_time = datetime.datetime.fromtimestamp(min(expiry_times.values()), datetime.UTC)
            yield Problem(
                f"Certificates expire from {expiry_time:%Y-%m-%d}: {_format_names(list(expiry_times))}.",
                "They have not renewed themselves. Run `bodega node renew`, then "
                "`bodega node install-certificate` on their machines. Members whose credentials are from "
                "release 0.4.0 or earlier need `bodega member renew`.",
            )


def _format_names(names: list[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_NAME_COUNT
    return ", ".join(names[:_MAX_LISTED_NAME_COUNT]) + (
        f" and {omitted_count} more" if omitted_count > 0 else ""
    )
