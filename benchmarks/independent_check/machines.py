"""Runs each node in a network namespace, as root: `machines.py PREFIX COMMAND ARGUMENT...`.

The commands are `describe`, `up CLUSTER`, `down CLUSTER`, and `faults` with the arguments of
server_faults.py. Each round of faults combines one of a machine with one of the network.
"""

import contextlib
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from server_faults import (
    corrupt_files,
    list_groups_without_majority,
    run_command,
    run_faults,
    send_signal,
    wait_for_health,
)

ZONES = {f"server-{number}": zone for number, zone in enumerate("abcab", 1)}
OTHER_ROLES = {"aggregator-1": "aggregator", "aggregator-2": "aggregator", "key-1": "key-service"}
ADDRESSES = {node: f"192.0.2.{number}" for number, node in enumerate(ZONES | OTHER_ROLES, 1)}
MEMBER_ADDRESS = "192.0.2.254"  # Of a bridge in the caller's namespace.
MACHINE_FAULTS = (
    "kill",
    "pause",
    "wipe",
    "corrupt",
    "old disk",
    "kill two",
    "kill all",
    "kill services",
    "none",
)
NETWORK_FAULTS = ("partition", "one-way partition", "link failure", "no members", "packet loss")


def run_ip(arguments: str) -> str:
    return subprocess.run(["ip", *arguments.split()], stdout=subprocess.PIPE, text=True, check=True).stdout


def describe_machines() -> None:
    for node, address in ADDRESSES.items():
        detail = f'zone = "{ZONES[node]}"' if node in ZONES else f'roles = ["{OTHER_ROLES[node]}"]'
        print(f'[[machines]]\nname = "{node}"\nhost = "{address}"\nprocess_count = 1\n{detail}')


class Machines:
    def __init__(self, prefix: str, cluster: str) -> None:
        self._cluster = cluster
        self._namespaces = {node: prefix + node for node in ADDRESSES}

    def start_cluster(self) -> None:
        run_ip("link add bridge0 up type bridge")
        run_ip(f"address add {MEMBER_ADDRESS}/24 dev bridge0")
        for node, namespace in self._namespaces.items():
            run_ip(f"netns add {namespace}")
            run_ip(f"link add {node} master bridge0 up type veth peer name eth0 netns {namespace}")
            for command in (
                f"address add {ADDRESSES[node]}/24 dev eth0",
                "link set eth0 up",
                "link set lo up",
            ):
                run_ip(f"-netns {namespace} {command}")
            self._start_node(node)
        wait_for_health(self._cluster, "the start", time.monotonic())

    def stop_cluster(self) -> None:
        for node, namespace in self._namespaces.items():
            self._signal_node(node, signal.SIGKILL)
            run_ip(f"link delete {node}")
            run_ip(f"netns delete {namespace}")
        run_ip("link delete bridge0")

    def _start_node(self, node: str) -> None:
        directory = Path(self._cluster, "nodes", node)
        command = [sys.executable, "-m", "bodega", "serve", directory]
        with (directory / "serve.log").open("ab") as log:
            subprocess.Popen(
                ["ip", "netns", "exec", self._namespaces[node], *command], stdout=log, stderr=log
            )

    def _signal_node(self, node: str, signal_number: int) -> None:
        for _ in range(2):  # The supervisor may start a process during the first pass.
            pids = run_ip(f"netns pids {self._namespaces[node]}").split()
            send_signal([{"pid": int(pid)} for pid in pids], signal_number)

    @contextlib.contextmanager
    def _inject_network_fault(self, fault: str, node: str, generator: random.Random):
        peers = [address for other, address in ADDRESSES.items() if other != node]
        rules = {
            "partition": [f"INPUT -s {','.join(peers)}", f"OUTPUT -d {','.join(peers)}"],
            "one-way partition": [f"INPUT -s {','.join(peers)}"],
            "link failure": [f"INPUT -s {generator.choice(peers[: len(ZONES) - 1])}"],
            "no members": [f"OUTPUT -d {MEMBER_ADDRESS}"],
            "packet loss": ["INPUT -m statistic --mode random --probability 0.2"],
        }[fault]
        for rule in rules:
            run_ip(f"netns exec {self._namespaces[node]} iptables -A {rule} -j DROP")
        yield
        run_ip(f"netns exec {self._namespaces[node]} iptables -F")

    def inject_faults(self, faults: tuple[str, str], generator: random.Random) -> list[str]:
        """Return the groups that may have lacked a majority. Leaders' servers are chosen more often."""
        machine_fault, network_fault = faults
        status = json.loads(run_command("status", self._cluster, "--json"))
        processes = status["processes"]
        candidates = [*ZONES, *(process["node"] for process in processes for _ in process["leader_of"] * 3)]
        node, network_node = generator.choices(candidates, k=2)
        nodes = {
            "kill two": generator.sample(list(ZONES), 2),
            "kill all": list(ADDRESSES),
            "kill services": generator.sample(list(OTHER_ROLES), 2),
            "none": [],
        }.get(machine_fault, [node])
        print(
            time.strftime("%H:%M:%S", time.gmtime()),
            network_fault,
            network_node,
            "+",
            machine_fault,
            *nodes,
            flush=True,
        )
        data_directory, old_directory = (Path(self._cluster, "nodes", node, name) for name in ("data", "old"))
        if machine_fault == "old disk":
            self._signal_node(node, signal.SIGSTOP)
            subprocess.run(["cp", "--archive", data_directory, old_directory], check=True)
            self._signal_node(node, signal.SIGCONT)
        with self._inject_network_fault(network_fault, network_node, generator):
            time.sleep(generator.uniform(0, 4))
            for name in nodes:
                self._signal_node(name, signal.SIGSTOP if machine_fault == "pause" else signal.SIGKILL)
            time.sleep(generator.uniform(2, 12))
        if machine_fault in ("wipe", "old disk"):
            shutil.rmtree(data_directory)
        if machine_fault == "old disk":
            old_directory.rename(data_directory)
        elif machine_fault == "corrupt":
            corrupt_files(data_directory, generator)
        for name in nodes:
            if machine_fault == "pause":
                self._signal_node(name, signal.SIGCONT)
            else:
                self._start_node(name)
        wait_for_health(self._cluster, f"{faults=}", time.monotonic())
        return list_groups_without_majority(status, {*nodes, network_node})


def main() -> None:
    prefix, command, *arguments = sys.argv[1:]
    if command == "describe":
        return describe_machines()
    machines = Machines(prefix, arguments[0])
    if command == "faults":
        generator = random.Random(arguments[1])
        cycles = [
            itertools.cycle(generator.sample(faults, len(faults)))
            for faults in (MACHINE_FAULTS, NETWORK_FAULTS)
        ]
        return run_faults(zip(*cycles, strict=True), machines.inject_faults, generator, arguments)
    return {"up": machines.start_cluster, "down": machines.stop_cluster}[command]()


if __name__ == "__main__":
    main()
