"""Behind a load balancer, some members stay with a cut-off gateway until the partition ends.

Trigger: three servers share one `member_address`, a TCP load balancer, as docs/operator-guide.md
describes. One server is cut off from the other servers. The balancer still reaches all three gateways.

Result: a member has only two links to the balancer's address. If a connection of each link ends at the
cut-off gateway, both report `no_route`, and the member never closes them to be balanced again. About a
quarter of the members get no update accepted, although two of three gateways serve. `--control` leaves
the load balancer out, and makes the same partition.
"""

import asyncio
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

import numpy as np
from harness import BODEGA, IS_CONTROL, add_member, get_status, run_bodega, run_case, wait_until, write_corpus
from safetensors.numpy import save_file

BALANCER_HOST, BALANCER_PORT = "10.77.1.1", 443
MEMBER_NAMES = [f"member-{index}" for index in range(20)]
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 50))
MEMBER_PROGRAM = """
import sys, time
import numpy as np
import bodega

name = sys.argv[1]
with bodega.Client(f"{name}.toml", [f"{name}.jsonl"], f"{name}-state", tagging_worker_count=0) as client:
    for task in client.iter_tasks(20):
        model = task.load_model()
        for batch in task.iter_batches(10):
            time.sleep(1)
        if task.submit({key: np.ones_like(values) for key, values in model.items()}).accepted:
            print(time.monotonic(), flush=True)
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


def set_firewall_rules(rules):
    """Replace the rules for the packets between hosts."""
    chain = "chain forward { type filter hook forward priority 0;\n" + "\n".join(rules) + "\n}"
    subprocess.run(
        ["nft", "-f", "-"], input=f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n", text=True, check=True
    )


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


def start_balancer(backend_addresses, connection_times):
    """Pass each TCP connection to a random backend."""

    async def copy_stream(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2**16):
                writer.write(data)
                await writer.drain()

    async def serve_connection(reader, writer):
        connection_times.append(time.monotonic())
        backend_reader, backend_writer = await asyncio.open_connection(
            *random.choice(backend_addresses).split(":")
        )
        await asyncio.gather(copy_stream(reader, backend_writer), copy_stream(backend_reader, writer))

    async def serve_connections():
        await (await asyncio.start_server(serve_connection, BALANCER_HOST, BALANCER_PORT)).serve_forever()

    threading.Thread(target=asyncio.run, args=(serve_connections(),), daemon=True).start()


def check_promise():
    options = {} if IS_CONTROL else {"member_address": f"{BALANCER_HOST}:{BALANCER_PORT}"}
    servers = [
        {"name": f"s{number}", "zone": zone, "process_count": 1, **options}
        for number, zone in enumerate("abc", 1)
    ]
    hosts = start_machines(servers, "--model", write_model(2**17), "--aggregation", "sum")
    for name in MEMBER_NAMES:
        add_member(name)
        write_corpus(f"{name}.jsonl", (f"{name} {index}" for index in range(5000)))
    processes = tomllib.loads(Path(f"{name}.toml").read_text())["topology"]["processes"].values()
    connection_times = []
    start_balancer(
        [process["address"] for process in processes if process["role"] == "gateway"], connection_times
    )
    members = [hosts["clients"].start_program(name, MEMBER_PROGRAM, name) for name in MEMBER_NAMES]
    assert wait_until(lambda: all(len(read_output(name)) >= 3 for name in MEMBER_NAMES), 90)
    others = "{ " + ", ".join(hosts[name].address for name in ("s1", "s2", "aggregator", "key")) + " }"
    address = hosts["s3"].address
    set_firewall_rules(
        [f"ip saddr {address} ip daddr {others} drop", f"ip saddr {others} ip daddr {address} drop"]
    )
    time.sleep(40)
    start_time = time.monotonic()
    time.sleep(OBSERVATION_SECONDS)
    assert all(member.poll() is None for member in members)
    counts = [sum(value > start_time for value in read_output(name)) for name in MEMBER_NAMES]
    print(f"accepted updates per member from 40 to {40 + OBSERVATION_SECONDS} s after the cut: {counts}")
    print(f"new connections in that time: {sum(value > start_time for value in connection_times)}")
    print(f"lost leases: {get_status()['timed_out_session_count']}")
    if stalled_count := counts.count(0):
        print(Path(f"{MEMBER_NAMES[counts.index(0)]}.log").read_text()[-400:])
        return f"{stalled_count} of {len(counts)} members had no update accepted in {OBSERVATION_SECONDS} s"
    return None


run_case(check_promise)
