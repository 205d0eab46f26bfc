"""One round of status requests, and what it shows about each group."""

import asyncio
import collections
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from bodega.protocol.errors import BodegaError, RequestRefusedError
from bodega.protocol.process_messages import MIN_PARTITION_SECONDS, GetProcessStatus, ProcessStatus
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.status import ReplicaStatus
from bodega.transport.router import Router

# A store refuses uploads while one of these is not 0.
UPLOAD_REFUSAL_METRICS = ("has_lost_ledger_contact", "lacks_update_space", "is_disk_full", "has_hung_reads")
# The refusal with which an audit's temporary copy answers every other operator.
AUDIT_REFUSAL_MESSAGE = "`bodega audit` is checking the stopped cluster; wait until it ends"


class Replica(NamedTuple):
    process_name: str
    status: ReplicaStatus
    metrics: dict[str, float]


class StatusPoll:
    def __init__(self) -> None:
        self.statuses: dict[str, ProcessStatus] = {}
        self.errors: dict[str, BodegaError] = {}  # Why the other processes did not answer.
        self._replicas: dict[str, list[Replica]] = {}

    async def ask_processes(
        self,
        router: Router,
        names: Iterable[str],
        timeout_seconds: float,
        request: GetProcessStatus | None = None,
    ) -> None:
        async def ask_process(name: str) -> None:
            try:
                status = await router.call_process(name, request or GetProcessStatus(), timeout_seconds)
                self.add_status(name, status)
            except BodegaError as error:
                self.errors[name] = error

        await asyncio.gather(*map(ask_process, names))

    def add_status(self, name: str, status: ProcessStatus) -> None:
        self.statuses[name] = status
        for group, group_status in status.groups.items():
            replica = Replica(
                name, msgspec.convert(group_status.replica, ReplicaStatus), group_status.metrics
            )
            self._replicas.setdefault(group, []).append(replica)

    def get_replicas(self, group: str) -> list[Replica]:
        return self._replicas.get(group, [])

    def find_leader(self, group: str) -> Replica | None:
        leaders = [replica for replica in self.get_replicas(group) if replica.status.role == "leader"]
        return max(leaders, key=lambda replica: replica.status.term, default=None)

    def find_leader_name(self, group: str, voter_count: int) -> str | None:
        """A leader that answers too slowly still leads while a majority follows it."""
        if leader := self.find_leader(group):
            return leader.process_name
        names = collections.Counter(replica.status.leader for replica in self.get_replicas(group))
        return next((name for name, count in names.items() if name and count > voter_count // 2), None)

    def list_refusing_peers(self) -> list[str]:
        """Return those whose topology may have removed the caller's node. They still answer GetTopology."""
        return [
            name
            for name, error in self.errors.items()
            if isinstance(error, RequestRefusedError) and error.retry_after_seconds
        ]

    def has_audit_refusal(self) -> bool:
        return any(AUDIT_REFUSAL_MESSAGE in str(error) for error in self.errors.values())

    def check_no_audit(self) -> None:
        """Only the audited directory has the audit's lock, and a refusal must not pass for a lost node."""
        if self.has_audit_refusal():
            raise RequestRefusedError(AUDIT_REFUSAL_MESSAGE)

    def list_absent_peers(self, group: str) -> list[str]:
        """Return the processes that a replica waits for, and that have not reported a replica of `group`."""
        replicas = self.get_replicas(group)
        awaited_names = {name for replica in replicas for name in replica.status.waiting_for}
        return sorted(awaited_names - {replica.process_name for replica in replicas})

    def list_rolled_back_replicas(self) -> list[tuple[str, str]]:
        """Return the group and the process name of each."""
        return [
            (group, name)
            for group, replicas in self._replicas.items()
            for name, status, _ in replicas
            if status.is_rolled_back
        ]

    def is_group_empty(self, group: str, voters: Iterable[str]) -> bool:
        """Tell whether all `voters` report an empty log."""
        replicas = self.get_replicas(group)
        names = {name for name, status, _ in replicas if status.has_opened_log and not status.last_index}
        return names.issuperset(voters)

    def remove_status(self, name: str, error: BodegaError) -> None:
        self.errors[name] = error
        for group in self.statuses.pop(name).groups:
            self._replicas[group] = [r for r in self._replicas[group] if r.process_name != name]

    def is_caught_up(self, group: str, process_name: str) -> bool:
        """Tell whether the process has a replica of `group` that votes and has opened its state."""
        return any(
            replica.process_name == process_name
            and replica.status.role in ("leader", "follower", "candidate")
            and bool(replica.metrics)
            for replica in self.get_replicas(group)
        )

    def is_lagging(self, group: str, process_name: str) -> bool:
        """Tell whether commits would wait for this replica to catch up if another voter stopped."""
        leader = self.find_leader(group)
        return (leader is not None and process_name in leader.status.lagging_peers) or any(
            replica.process_name == process_name and replica.status.is_catching_up
            for replica in self.get_replicas(group)
        )

    def list_cut_off_peers(self, process_name: str) -> list[str]:
        """Return the peers that answer this poll but not the process, except those that have just started."""
        return [
            name
            for name in self.statuses[process_name].silent_peers
            if name in self.statuses and self.statuses[name].uptime_seconds >= MIN_PARTITION_SECONDS
        ]

    def has_working_disk(self, process_name: str) -> bool:
        """Return False too if the process did not answer."""
        status = self.statuses.get(process_name)
        return status is not None and not status.metrics.get("is_disk_failing")

    def find_refusing_processes(self, *metric_names: str) -> set[str]:
        """Return the processes that report a failing disk or one of `metric_names`."""
        return {
            name
            for name, status in self.statuses.items()
            if not self.has_working_disk(name) or any(map(status.metrics.get, metric_names))
        }

    def get_current_metric(self, group: str, name: str) -> int | None:
        """Return a value of the group's replicated state, or None if the replicas that answer may lag."""
        replicas = [r for r in self.get_replicas(group) if r.status.has_replayed_log]
        newest = max(
            (r for r in replicas if name in r.metrics), key=lambda r: r.status.applied_index, default=None
        )
        if newest is None:
            return None
        voter_count = sum(replica.process_name in newest.status.voters for replica in replicas)
        return int(newest.metrics[name]) if 2 * voter_count > len(newest.status.voters) else None

    def sum_current_metric(self, groups: Iterable[str], name: str) -> int | None:
        """Sum over the shards among `groups`. Return None if any value is unknown."""
        counts = [self.get_current_metric(group, name) for group in groups if group != LEDGER_GROUP]
        return None if None in counts else sum(filter(None, counts))

    def get_highest_metric(self, group: str, name: str) -> int | None:
        """Return the highest value among the group's replicas, or None if no replica reports it."""
        values = [replica.metrics[name] for replica in self.get_replicas(group) if name in replica.metrics]
        return int(max(values)) if values else None
