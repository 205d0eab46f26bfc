"""Plays a schedule against a local cluster and its clients until every live client has settled."""

import asyncio
import logging
import os
import time
from pathlib import Path

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import ClusterStatus, fetch_status
from bodega.cluster.launcher import wait_until_serving
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.processes.client_main import ClientJob
from bodega.simulation.processes.clients import ClientProcess
from bodega.simulation.processes.fault_table import PHASE_POLL_SECONDS, FaultTable
from bodega.simulation.processes.hook import Participant
from bodega.simulation.processes.servers import ServerProcesses
from bodega.simulation.workload import LEADER_NAME, Event, Phase, Schedule

logger = logging.getLogger(__name__)

_PHASE_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.1
_STATUS_INTERVAL_SECONDS = 0.5
_STALL_MARGIN_SECONDS = 90.0
_AGGREGATOR_NODE = "aggregator"


class SkippedEvent(msgspec.Struct):
    event: Event
    reason: str


class ScheduleRunner:
    def __init__(
        self, schedule: Schedule, workload_directory: Path, cluster: ClusterDirectory, directory: Path
    ) -> None:
        """`directory` receives the clients' credentials, state, logs and recordings."""
        self.schedule = schedule
        self.cluster = cluster
        self.directory = directory
        self.status: ClusterStatus | None = None
        self.event_log: list[str] = []
        self.skipped_events: list[SkippedEvent] = []
        self.failures: list[str] = []  # Crashes and stalls.
        self.elapsed_seconds = 0.0
        self._start_time = 0.0
        self._last_leader = "server-1"

        # Members are numbered, because a client's name may be any text, even a server's name.
        member_names = {name: f"client-{number:04}" for number, name in enumerate(schedule.clients, start=1)}
        node_names = [node_directory.name for node_directory in cluster.list_node_directories()]
        self._table = FaultTable.create(directory, [*node_names, *member_names.values()])
        self.servers = ServerProcesses(cluster, schedule.get_server_names(), self._table, directory)
        self.clients: dict[str, ClientProcess] = {}
        for name, member_name in member_names.items():
            path = directory / member_name
            cluster.add_member(member_name, path.with_suffix(".toml"))
            job = ClientJob(
                spec=schedule.clients[name],
                source_path=str(workload_directory / schedule.clients[name].file),
                credentials_path=str(path.with_suffix(".toml")),
                state_directory=str(path),
                tagging_worker_count=min(8, 2 * len(os.sched_getaffinity(0)) // len(member_names)),
            )
            participant = Participant(str(directory), member_name, is_client=True)
            self.clients[name] = ClientProcess(participant, job, self._table, path.with_suffix(".log"))

    async def run(self) -> None:
        """Afterwards no client runs and every server does. The caller must call `kill_processes`."""
        self.servers.restore_all_nodes()
        await wait_until_serving(self.cluster)
        self.servers.record_ready_nodes(await fetch_status(self.cluster))
        self._start_time = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            monitor = tasks.create_task(self._monitor_cluster())
            event_sequences: dict[str | None, list[Event]] = {}
            for event in sorted(self.schedule.events, key=lambda event: event.at_seconds):
                event_sequences.setdefault(event.name if event.target == "client" else None, []).append(event)
            await asyncio.gather(*map(self._play_events, event_sequences.values()))
            if self.servers.is_in_outage:
                self._log_event("the schedule ends without a majority, so all servers are restored")
                self.servers.restore_all_nodes()
            await self._wait_until_settled()
            monitor.cancel()
        self.elapsed_seconds = time.monotonic() - self._start_time
        for name, client in self.clients.items():
            if client.exit_code:
                last_line = client.log_path.read_text(errors="replace").rstrip().rpartition("\n")[2]
                self.failures.append(f"{name} exited with code {client.exit_code}: {last_line}")
            elif not client.is_live:
                client.kill()
        self.failures += self.servers.collect_crashes()
        self.servers.restore_all_nodes()

    def kill_processes(self) -> None:
        for client in self.clients.values():
            client.kill()
        self.servers.kill_all_nodes()

    async def _play_events(self, events: list[Event]) -> None:
        delay_seconds = 0.0
        for event in events:
            await asyncio.sleep(self._start_time + event.at_seconds + delay_seconds - time.monotonic())
            name = event.name or ""
            if event.target == "client":
                client = self.clients[name]
                if event.phase is not None:
                    delay_seconds += await self._wait_for_phase(client, event.phase)
                skip_reason = client.apply_event(event)
                self._table.request_phase(client.name, None)
            else:
                name = self._resolve_node(event)
                skip_reason = self.servers.apply_event(event, name)
            if skip_reason is None:
                self._log_event(f"{event.action} {name or event.groups or 'network'}")
            else:
                self.skipped_events.append(SkippedEvent(event, skip_reason))

    async def _wait_for_phase(self, client: ClientProcess, phase: Phase) -> float:
        """Return how long the wait took."""
        start = time.monotonic()
        self._table.request_phase(client.name, phase)
        while client.is_running and not self._table.has_reached_phase(client.name):
            if time.monotonic() - start > _PHASE_TIMEOUT_SECONDS:
                break
            await asyncio.sleep(PHASE_POLL_SECONDS)
        return time.monotonic() - start

    def _resolve_node(self, event: Event) -> str:
        if event.target != "server":
            return _AGGREGATOR_NODE if event.target == "aggregator" else ""
        if event.name != LEADER_NAME:
            return event.name or ""
        if event.action in ("kill", "pause") and self.status is not None:
            leaders = (process.node for process in self.status.processes if LEDGER_GROUP in process.leader_of)
            self._last_leader = next(leaders, self._last_leader)
        return self._last_leader

    async def _wait_until_settled(self) -> None:
        """Give up when no update has been accepted for much longer than any client needs for one."""
        slowest_update_seconds = max(
            (
                spec.training_delay_seconds_per_record * spec.records_per_update
                for spec in self.schedule.clients.values()
            ),
            default=0.0,
        )
        stall_seconds = _STALL_MARGIN_SECONDS + 2 * (self.schedule.lease_seconds + slowest_update_seconds)
        accepted_count, progress_time = 0, time.monotonic()
        while unsettled := [
            name for name, client in self.clients.items() if client.is_live and client.is_running
        ]:
            await asyncio.sleep(_POLL_SECONDS)
            if self.status is not None and (self.status.accepted_update_count or 0) > accepted_count:
                accepted_count, progress_time = self.status.accepted_update_count or 0, time.monotonic()
            if time.monotonic() - progress_time > stall_seconds:
                self.failures.append(
                    f"{unsettled} did not settle: no update was accepted for {stall_seconds:g} s"
                )
                return

    async def _monitor_cluster(self) -> None:
        while True:
            self.status = await fetch_status(self.cluster)
            self.servers.record_ready_nodes(self.status)
            self.failures += self.servers.collect_crashes()
            await asyncio.sleep(_STATUS_INTERVAL_SECONDS)

    def _log_event(self, description: str) -> None:
        self.event_log.append(f"{time.monotonic() - self._start_time:6.1f} s  {description}")
        logger.info("%s", self.event_log[-1])
