"""Starts, signals and disconnects the process of one simulated client."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil

from bodega.simulation.processes import client_main
from bodega.simulation.processes.fault_table import FaultTable
from bodega.simulation.processes.hook import Participant
from bodega.simulation.workload import Event


class ClientProcess:
    def __init__(
        self, participant: Participant, job: client_main.ClientJob, table: FaultTable, log_path: Path
    ) -> None:
        self.name = participant.name
        self.job = job
        self.log_path = log_path
        self._participant = participant
        self._table = table
        self._process: subprocess.Popen[bytes] | None = None  # None before the join and after a kill.
        self._is_paused = False
        self._is_disconnected = False

    @property
    def is_running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def exit_code(self) -> int | None:
        """Set once the process has ended by itself."""
        return None if self._process is None else self._process.poll()

    @property
    def is_live(self) -> bool:
        """Tell whether the promises cover this client: it has settled, or nothing keeps it from settling."""
        return self._process is not None and not (
            self.is_running and (self._is_paused or self._is_disconnected)
        )

    def apply_event(self, event: Event) -> str | None:
        """Return the reason if the event is skipped."""
        if event.action in ("disconnect", "reconnect"):
            self._is_disconnected = event.action == "disconnect"
            self._table.set_isolated(self.name, self._is_disconnected)
        elif event.action in ("join", "restart"):
            if event.action == "join" and self.is_running:
                return "the client is already running"
            self.kill(event.keep_local_state)
            self._start()
        elif not self.is_running:
            return "the client has already settled" if self.exit_code == 0 else "the client is not running"
        elif event.action == "kill":
            self.kill(event.keep_local_state)
        else:
            self._is_paused = event.action == "pause"
            self._send_signal(signal.SIGSTOP if self._is_paused else signal.SIGCONT)
        return None

    def kill(self, keep_local_state: bool = True) -> None:
        if self._process is not None:
            self._send_signal(signal.SIGKILL)
            self._process.wait()
            self._process = None
        if not keep_local_state:
            shutil.rmtree(self.job.state_directory, ignore_errors=True)

    def _start(self) -> None:
        self._is_paused = False
        with self.log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", client_main.__name__, msgspec.json.encode(self.job).decode()],
                env={"OPENBLAS_NUM_THREADS": "1", **os.environ, **self._participant.build_environment()},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def _send_signal(self, signal_number: int) -> None:
        """Signal the client and its renewal and tagging processes, as if its machine had failed."""
        if self._process is not None and self.is_running:
            parent = psutil.Process(self._process.pid)
            for process in [parent, *parent.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(signal_number)
