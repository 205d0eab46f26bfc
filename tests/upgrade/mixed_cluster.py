"""A cluster on this host that the previous release creates, and whose nodes each run either release."""

import contextlib
import json
import signal
import subprocess
import sys

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.node.supervisor import list_started_processes
from tests.cluster.commands import run_command, wait_until

CURRENT_PYTHON = sys.executable


def build_command(python, *arguments):
    return [python, "-P", "-m", "bodega", *map(str, arguments)]


class MixedCluster(contextlib.ExitStack):
    """Each node has its own `bodega serve`, as on a machine of its own."""

    def __init__(self, directory, previous_python, *init_options):
        super().__init__()
        self.directory, self.path = directory, directory / "cluster"
        self.previous_python = previous_python
        self.run_previous_command("init", self.path, *init_options)
        self.cluster = ClusterDirectory(self.path)
        self.callback(stop_cluster, self.cluster)
        self.nodes = [path.name for path in self.cluster.list_node_directories()]
        self._supervisors = {}

    def run_previous_command(self, *arguments):
        subprocess.run(build_command(self.previous_python, *arguments), check=True)

    def start_process(self, command, **options):
        process = self.enter_context(subprocess.Popen(command, text=True, **options))
        self.callback(process.kill)
        return process

    def start_node(self, node, python):
        command = build_command(python, "serve", self.cluster.get_node_directory(node))
        self._supervisors[node] = self.start_process(command)

    def stop_node(self, node):
        self._supervisors[node].terminate()
        self._supervisors.pop(node).wait()

    def kill_node(self, node):
        self._supervisors[node].kill()
        self._supervisors.pop(node).wait()
        processes = list_started_processes(self.cluster.get_node_directory(node))
        for process in processes:
            process.send_signal(signal.SIGKILL)
        wait_until(lambda: not any(process.read_pid() for process in processes))

    def wait_until_healthy(self):
        return json.loads(run_command("status", self.path, "--wait-until-healthy", 120, "--json").stdout)

    def replace_release(self, node, python):
        """The steps of docs/upgrades.md for one node."""
        run_command("node", "drain", self.path, node)
        self.stop_node(node)
        self.start_node(node, python)
        return self.wait_until_healthy()

    def add_member(self, name, texts):
        self.run_previous_command(
            "member", "add", self.path, name, "--output", self.directory / f"{name}.toml"
        )
        lines = (json.dumps({"text": text}) + "\n" for text in texts)
        (self.directory / f"{name}.jsonl").write_text("".join(lines))

    def start_training(self, name, python, *options):
        stem = self.directory / name
        arguments = [f"{stem}.jsonl", "--credentials", f"{stem}.toml", "--state-directory", f"{stem}-state"]
        command = build_command(python, "train", *arguments, "--json", *options)
        return self.start_process(command, stdout=subprocess.PIPE)
