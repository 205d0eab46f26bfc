"""Applies server, aggregator and network events to a local cluster, and tracks its outages."""

import itertools
import math
import os
import shutil
import signal
import time
from pathlib import Path

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import ClusterStatus
from bodega.cluster.launcher import start_process
from bodega.node import layout, supervisor
from bodega.simulation.processes.fault_table import FaultTable
from bodega.simulation.processes.hook import Participant
from bodega.simulation.workload import Event


class ServerProcesses:
    def __init__(
        self, cluster: ClusterDirectory, servers: list[str], table: FaultTable, directory: Path
    ) -> None:
        # Intervals in which the faults may have left a group without a majority of voters.
        self.outages: list[tuple[float, float]] = []
        self._cluster = cluster
        self._servers = servers
        self._table = table
        self._directory = directory
        self._processes = cluster.read_topology().processes
        self._pids: dict[str, dict[str, int]] = {}  # Running or paused node -> process name -> pid.
        self._paused_nodes: set[str] = set()
        self._restarted_nodes: set[str] = set()  # Not yet seen to vote again.
        self._partitioned_nodes: set[str] = set()

    @property
    def is_in_outage(self) -> bool:
        return bool(self.outages) and self.outages[-1][1] == math.inf

    def apply_event(self, event: Event, node: str) -> str | None:
        """Return the reason if the event is skipped."""
        if event.action == "partition":
            self._heal_network()
            self._partition_network(event.groups, event.one_way)
        elif event.action == "heal":
            self._heal_network()
        elif event.action == "restart":
            self._kill_node(node)
            self._start_node(node)
        elif event.action == "wipe":
            if node in self._pids:
                return "the server has not been killed"
            for name in self._get_process_names(node):
                data_directory = layout.get_data_directory(self._cluster.get_node_directory(node), name)
                shutil.rmtree(data_directory, ignore_errors=True)
        elif node not in self._pids:
            return "the server is not running"
        elif event.action == "kill":
            self._kill_node(node)
        else:
            self._set_paused(node, event.action == "pause")
        self._update_outages()
        return None

    def restore_all_nodes(self) -> None:
        """Heal the network, resume what is paused and start what is not running."""
        self._heal_network()
        for node in dict.fromkeys(process.node for process in self._processes.values()):
            if node in self._pids:
                self._set_paused(node, False)
            else:
                self._start_node(node)
        self._update_outages()

    def record_ready_nodes(self, status: ClusterStatus) -> None:
        """A restarted node counts toward a majority only once its new processes have caught up."""
        ready_pids = {process.pid for process in status.processes if process.is_ready}
        self._restarted_nodes -= {
            node for node, pids in self._pids.items() if ready_pids >= set(pids.values())
        }
        self._update_outages()

    def kill_all_nodes(self) -> None:
        for node in list(self._pids):
            self._kill_node(node)

    def collect_crashes(self) -> list[str]:
        """Describe each process that has exited without being killed."""
        crashes = []
        for pids in self._pids.values():
            for name, pid in list(pids.items()):
                if (exit_code := supervisor.poll_exit_code(pid)) is not None:
                    del pids[name]
                    crashes.append(
                        str(self._cluster.get_local_process(self._processes[name]).describe_exit(exit_code))
                    )
        return crashes

    def _get_process_names(self, node: str) -> list[str]:
        return [process.name for process in self._processes.values() if process.node == node]

    def _start_node(self, node: str) -> None:
        environment = Participant(str(self._directory), node).build_environment()
        self._pids[node] = {}
        for name in self._get_process_names(node):
            self._pids[node][name] = start_process(self._cluster, name, environment)
        self._restarted_nodes.add(node)

    def _kill_node(self, node: str) -> None:
        pids = self._pids.pop(node, {}).values()
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)
        self._paused_nodes.discard(node)

    def _set_paused(self, node: str, is_paused: bool) -> None:
        for pid in self._pids[node].values():
            os.kill(pid, signal.SIGSTOP if is_paused else signal.SIGCONT)
        (self._paused_nodes.add if is_paused else self._paused_nodes.discard)(node)

    def _partition_network(self, groups: list[list[str]], is_one_way: bool) -> None:
        pair_groups = itertools.combinations if is_one_way else itertools.permutations
        for sources, destinations in pair_groups(groups, 2):
            for source, destination in itertools.product(sources, destinations):
                self._table.set_blocked(source, destination, source != destination)
        smaller_groups = sorted(groups, key=len)[:-1]
        self._partitioned_nodes = {name for group in smaller_groups for name in group}

    def _heal_network(self) -> None:
        for source, destination in itertools.permutations(self._servers, 2):
            self._table.set_blocked(source, destination, False)
        self._partitioned_nodes = set()

    def _update_outages(self) -> None:
        servers = set(self._servers)
        unreachable = (servers - set(self._pids) | self._paused_nodes | self._partitioned_nodes) & servers
        tolerated_count = 1 if len(servers) >= 3 else 0  # A shard has three replicas.
        is_in_outage = len(unreachable | self._restarted_nodes & servers) > tolerated_count
        if is_in_outage and not self.is_in_outage:
            self.outages.append((time.monotonic(), math.inf))
        elif self.is_in_outage and not is_in_outage:
            self.outages[-1] = (self.outages[-1][0], time.monotonic())
