"""Starts a peer's server processes on given cores, and measures their CPU time."""

import contextlib
import os
import subprocess
import time

import psutil


class ServerGroup(contextlib.ExitStack):
    def __init__(self, directory, cpus):
        super().__init__()
        self.directory = directory
        self._cpus = cpus
        self._processes = []

    def start_process(self, *command, user=None):
        with (self.directory / "servers.log").open("ab") as log_file:
            process = subprocess.Popen(
                [str(argument) for argument in command],
                stdout=log_file,
                stderr=log_file,
                user=user,
                cwd=self.directory,
                preexec_fn=lambda: os.sched_setaffinity(0, self._cpus),
            )
        self._processes.append(psutil.Process(process.pid))
        self.callback(process.wait)
        self.callback(_kill_tree, self._processes[-1])

    def read_cpu_seconds(self):
        """Include live descendants, and those that have exited."""
        total = 0.0
        for root in self._processes:
            for process in [root, *root.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    total += sum(process.cpu_times()[:4])
        return total


def wait_until(predicate, error_type, timeout_seconds=60):
    """Poll `predicate`, which may raise `error_type` while the server starts."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(error_type):
            if predicate():
                return
        time.sleep(0.2)
    raise TimeoutError(f"the server was not ready within {timeout_seconds} s")


def _kill_tree(root):
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()
