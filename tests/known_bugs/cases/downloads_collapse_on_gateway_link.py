"""Concurrent model downloads never finish if a gateway's link to the stores cannot carry 32 MiB in 5 s.

Trigger: a gateway machine receives 40 Mbit/s from the servers. 32 members download a 32 MiB model through
it at the same time.

Result: the gateway has 16 MiB of reads in flight per store, and fails each read 5 s after it has sent it,
although replies keep arriving. The store still sends the chunk, the gateway discards it, and the member
asks again. So the queue grows without bound, every reply is late, and the saturated link delivers
nothing. `--control` has 3 members, whose reads fit in 5 s, on the same link.
"""

import itertools
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
from harness import BODEGA, IS_CONTROL, add_member, run_bodega, run_case, wait_until
from safetensors.numpy import save_file

LINK_MBIT = int(os.environ.get("LINK_MBIT", 40))
MEMBER_COUNT = 3 if IS_CONTROL else int(os.environ.get("MEMBER_COUNT", 32))
SERVER_COUNT = int(os.environ.get("SERVER_COUNT", 3))
MODEL_BYTES = 32 * 2**20
OBSERVATION_SECONDS = 55
MEMBER_PROGRAM = """
import asyncio, os, sys, time
import bodega

async def download_model(name):
    start_time = time.monotonic()
    await bodega.AsyncClient(f"{name}.toml", []).download_model(f"{name}.safetensors")
    print(time.monotonic() - start_time, flush=True)
    os.unlink(f"{name}.safetensors")

async def download_models():
    await asyncio.gather(*map(download_model, sys.argv[1:]))

asyncio.run(download_models())
"""


class Host:
    """A network and mount namespace with its own /dev/shm. The case's namespace routes between hosts."""

    def __init__(self, name, index):
        self.name, self.address, self.interface = name, f"10.77.{index}.2", f"h{index}"
        self.holder = subprocess.Popen(["unshare", "--net", "--mount", "sleep", "3600"])
        wait_until(lambda: Path(f"/proc/{self.holder.pid}/comm").read_text() == "sleep\n")
        run_shell(
            f"ip link add h{index} type veth peer name eth0 netns {self.holder.pid} && "
            f"ip address add 10.77.{index}.1/24 dev h{index} && ip link set h{index} up"
        )
        self.run_shell(
            f"ip link set lo up && ip address add {self.address}/24 dev eth0 && ip link set eth0 up && "
            f"ip route add default via 10.77.{index}.1 && mount -t tmpfs tmpfs /dev/shm"
        )

    def start_process(self, *command, **options):
        prefix = ["nsenter", "-t", str(self.holder.pid), "-n", "-m", f"--wd={os.getcwd()}"]
        return subprocess.Popen([*prefix, *map(str, command)], **options)

    def run_shell(self, script):
        process = self.start_process("sh", "-c", script, stdout=subprocess.PIPE, text=True)
        output = process.communicate()[0]
        assert process.returncode == 0, script
        return output

    def start_node(self):
        with open(f"{self.name}.log", "ab") as log:
            self.start_process(
                *BODEGA, "serve", Path("cluster/nodes", self.name).resolve(), stdout=log, stderr=log
            )

    def start_program(self, name, program, *arguments):
        with open(f"{name}.out", "w") as output, open(f"{name}.log", "w") as log:
            return self.start_process(sys.executable, "-c", program, *arguments, stdout=output, stderr=log)


def run_shell(script):
    subprocess.run(script, shell=True, check=True)


def start_machines(machines, *init_arguments, client_hosts=("clients",)):
    """Start `machines`, an aggregator and a key service on hosts of their own. Return all hosts by name."""
    run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    machines = [
        *machines,
        {"name": "aggregator", "roles": ["aggregator"]},
        {"name": "key", "roles": ["key-service"], "process_count": 1},
    ]
    names = [*(machine["name"] for machine in machines), *client_hosts]
    hosts = {name: Host(name, index) for index, name in enumerate(names, 1)}
    rows = [
        ", ".join(
            f"{key} = {json.dumps(value)}"
            for key, value in (machine | {"host": hosts[machine["name"]].address}).items()
        )
        for machine in machines
    ]
    Path("machines.toml").write_text("machines = [\n" + "".join(f"{{ {row} }},\n" for row in rows) + "]\n")
    run_bodega("init", "cluster", "--machines", "machines.toml", *init_arguments)
    for machine in machines:
        hosts[machine["name"]].start_node()
    if not wait_until(
        lambda: "healthy" in run_bodega("status", "cluster", check=False).stdout.split("\n")[0], 90
    ):
        raise RuntimeError(
            "the cluster is not healthy: " + run_bodega("status", "cluster", check=False).stdout
        )
    return hosts


def write_model(byte_count):
    save_file({"weights": np.random.default_rng(0).random(byte_count // 4, np.float32)}, "model.safetensors")
    return "model.safetensors"


def read_output(name):
    return [json.loads(line) for line in Path(f"{name}.out").read_text().splitlines()]


def count_received_mebibytes(host):
    """Return the totals of the link from the servers, and of the members' loopback interface."""
    links = {link["ifname"]: link for link in json.loads(host.run_shell("ip -json -stats link show"))}
    return np.array([links[name]["stats64"]["rx"]["bytes"] // 2**20 for name in ("eth0", "lo")])


def check_promise():
    servers = [
        {"name": f"s{number}", "zone": zone, "roles": ["registry", "store"], "process_count": 1}
        for number, zone in zip(range(1, SERVER_COUNT + 1), itertools.cycle("abc"))
    ]
    gateway_machine = {"name": "gateway", "roles": ["gateway"], "process_count": 1}
    gateway = start_machines(
        [*servers, gateway_machine], "--model", write_model(MODEL_BYTES), client_hosts=()
    )["gateway"]
    names = [f"member-{index}" for index in range(MEMBER_COUNT)]
    for name in names:
        add_member(name)
    run_shell(f"tc qdisc add dev {gateway.interface} root tbf rate {LINK_MBIT}mbit burst 128k latency 50ms")
    members = gateway.start_program("members", MEMBER_PROGRAM, *names)  # Their own links are not limited.
    wait_until(lambda: members.poll() is not None, OBSERVATION_SECONDS)
    start_counts = count_received_mebibytes(gateway)
    wait_until(lambda: members.poll() is not None, OBSERVATION_SECONDS)
    received_mebibytes, delivered_mebibytes = count_received_mebibytes(gateway) - start_counts
    assert not members.poll(), Path("members.log").read_text()
    durations = read_output("members")
    print(
        f"{len(durations)} of {MEMBER_COUNT} downloads finished, "
        f"the last after {max(durations, default=0):.0f} s"
    )
    print(run_bodega("status", "cluster", check=False).stdout.split("\n")[0])
    if members.poll() is None and delivered_mebibytes <= received_mebibytes / 4:
        return (
            f"in the last {OBSERVATION_SECONDS} s the gateway "
            f"received {received_mebibytes} MiB from the stores, "
            f"and exchanged {delivered_mebibytes} MiB with the members"
        )
    return None


run_case(check_promise)
