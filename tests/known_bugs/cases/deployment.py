"""Runs each node with `bodega serve` at its own address in the case's namespace."""

import json
import os
import subprocess
from pathlib import Path

from harness import BODEGA, get_status, wait_until


def describe_machine(name, number, roles=None):
    """Return a line of a machines file. The machine's address is added to the loopback device."""
    host = f"10.77.0.{number}"
    subprocess.run(["ip", "address", "replace", f"{host}/32", "dev", "lo"], check=True)
    roles = roles or ["registry", "store", "gateway"]
    fields = f'name = "{name}", host = "{host}", base_port = {7400 + 20 * number}, process_count = 1'
    return f"{{ {fields}, roles = {json.dumps(roles)} }},\n"


def write_machines_file(server_count=3, settings=""):
    """Describe machines with the roles of deploy/machines.toml."""
    lines = [describe_machine(f"db-{number}", number) for number in range(1, server_count + 1)]
    lines += [
        describe_machine("aggregator", 20, ["aggregator"]),
        describe_machine("key-1", 30, ["key-service"]),
    ]
    Path("machines.toml").write_text(f"machines = [\n{''.join(lines)}]\n{settings}")
    return "machines.toml"


SUPERVISORS = {}


def start_node(node, command=BODEGA):
    with open(f"{node}.serve.log", "ab") as log_file:
        SUPERVISORS[node] = subprocess.Popen(
            [*command, "serve", f"hosts/{node}"], stdout=log_file, stderr=log_file
        )


def stop_nodes(*nodes):
    for node in nodes:
        SUPERVISORS[node].terminate()
    for node in nodes:
        SUPERVISORS.pop(node).wait(60)


def deploy_nodes(directory="cluster", command=BODEGA):
    """Steps 3 and 4 of the operator's guide: move each node's directory away and serve it."""
    os.makedirs("hosts", exist_ok=True)
    for path in sorted(Path(directory, "nodes").iterdir()):
        path.rename(f"hosts/{path.name}")
        start_node(path.name, command)


def wait_until_healthy(directory="cluster", timeout_seconds=60):
    if not wait_until(lambda: get_status(directory)["is_healthy"], timeout_seconds):
        raise RuntimeError(f"{directory} is not healthy: {get_status(directory)['problems']}")
