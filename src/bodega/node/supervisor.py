"""Starts, stops and restarts server processes. Their pid files are the only shared state."""

import asyncio
import contextlib
import dataclasses
import logging
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Iterable, Mapping
from pathlib import Path

import msgspec
import psutil

from bodega.node import layout
from bodega.node.pid_file import lock_pid_file, read_local_pid, read_running_pid
from bodega.node.process_config import read_process_config
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import BodegaError, InputError
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import match_paths, path_exists
from bodega.runtime.waiting import ChangeSignal

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.1

_STOP_TIMEOUT_SECONDS = 10.0
_SUPERVISOR_STOP_TIMEOUT_SECONDS = 30.0
_SUPERVISOR_NAME = "supervisor"  # No process has this name: theirs end in a role or a number.
_INPUT_ERROR_EXIT_CODE = 2
_MIN_RESTART_DELAY_SECONDS = 0.25
_MAX_RESTART_DELAY_SECONDS = 30.0
_STABLE_SECONDS = 60.0  # A process that ran this long is restarted after the shortest delay.
_MAX_LOG_BYTES = 32 * 2**20
_ROTATION_INTERVAL_SECONDS = 2.0
_LOG_TAIL_BYTES = 4096
# -P keeps the working directory, and whatever modules it holds, off the import path.
_PYTHON_COMMAND = (sys.executable, "-P")
# Each server process uses one core; BLAS would start a thread for every core of the machine.
# A virtual machine may take 20 ms to back a huge page, which stalls elections (journal/scale-latency.md).
_DEFAULT_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "NUMPY_MADVISE_HUGEPAGE": "0",
    # Otherwise glibc returns the buffer of each blob chunk to the kernel, and faults it in for the next.
    "MALLOC_MMAP_THRESHOLD_": str(32 * 2**20),
    "MALLOC_TRIM_THRESHOLD_": str(64 * 2**20),
    # With an arena per thread, the free blocks in each add up to 300 MiB in an aggregator.
    "MALLOC_ARENA_MAX": "1",
}


class _LogRecord(msgspec.Struct):
    message: str


@dataclasses.dataclass(frozen=True)
class LocalProcess:
    """A process of a node on this host, running or not."""

    node_directory: Path
    name: str

    @property
    def log_path(self) -> Path:
        return layout.get_log_path(self.node_directory, self.name)

    def read_pid(self) -> int | None:
        return read_running_pid(layout.get_pid_path(self.node_directory, self.name))

    def read_local_pid(self) -> int | None:
        """Use this pid for a signal. Raises InputError if the process is in another pid namespace."""
        return read_local_pid(layout.get_pid_path(self.node_directory, self.name))

    def spawn(
        self,
        environment: Mapping[str, str] | None = None,
        cpus: Collection[int] | None = None,
        inherited_descriptors: Collection[int] = (),
        extra_arguments: Iterable[str] = (),
    ) -> int:
        """Start it in its own session, with `environment` added to this process's; return its pid."""
        self.log_path.parent.mkdir(mode=0o700, exist_ok=True)
        self.rotate_log()
        arguments = [str(self.node_directory), self.name, *extra_arguments]
        with open(os.open(self.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), "ab") as log_file:
            process = subprocess.Popen(
                [*_PYTHON_COMMAND, "-m", "bodega.node.process", *arguments],
                env={**_DEFAULT_ENVIRONMENT, **os.environ, **(environment or {})},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                pass_fds=inherited_descriptors,
            )
        # Detaches the handle. `subprocess` would otherwise reap the child before `poll_exit_code` does.
        pid, process.returncode = process.pid, 0
        if cpus is not None:
            os.sched_setaffinity(pid, cpus)
        return pid

    def send_signal(self, signal_number: int) -> None:
        if (pid := self.read_local_pid()) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def rotate_log(self) -> None:
        """Keep one earlier generation. The process appends, so it needs no notice."""
        with contextlib.suppress(FileNotFoundError):
            if self.log_path.stat().st_size > _MAX_LOG_BYTES:
                shutil.copy(self.log_path, self.log_path.with_suffix(".log.1"))
                os.truncate(self.log_path, 0)

    def describe_exit(self, exit_code: int) -> BodegaError:
        message = f"{self.name} exited with code {exit_code}"
        if exit_code > 0:
            with contextlib.suppress(OSError), self.log_path.open("rb") as log_file:
                log_file.seek(max(0, self.log_path.stat().st_size - _LOG_TAIL_BYTES))
                last_line = log_file.read().decode(errors="replace").rstrip().rpartition("\n")[2]
                with contextlib.suppress(msgspec.DecodeError):  # A traceback is not a structured record.
                    last_line = msgspec.json.decode(last_line, type=_LogRecord).message
                message += f": {last_line}"
        error_type = InputError if exit_code == _INPUT_ERROR_EXIT_CODE else BodegaError
        return error_type(f"{message} (see {self.log_path})")


def list_started_processes(node_directory: Path) -> list[LocalProcess]:
    """Return the server processes that have ever run here. It works even if node.toml is damaged."""
    pattern = layout.get_pid_path(node_directory, "*")
    names = sorted(path.stem for path in match_paths(pattern.parent, pattern.name))
    return [LocalProcess(node_directory, name) for name in names if name != _SUPERVISOR_NAME]


def update_node_config(node_directory: Path, update_config: Callable[[NodeConfig], NodeConfig]) -> None:
    """Rewrite node.toml and gateway.toml, and have the running processes reload them."""
    for config_path in layout.list_config_paths(node_directory):
        write_config_file(config_path, update_config(read_config_file(config_path, NodeConfig)))
    for process in list_started_processes(node_directory):
        try:
            process.send_signal(signal.SIGHUP)
        except InputError as error:
            logger.warning("%s, or send it SIGHUP; until then it uses its earlier configuration", error)


def stop_nodes(node_directories: Collection[Path]) -> None:
    """End the supervisors first, so that nothing is restarted."""
    pids = {LocalProcess(directory, _SUPERVISOR_NAME).read_local_pid() for directory in node_directories}
    terminate_pids(pids, _SUPERVISOR_STOP_TIMEOUT_SECONDS)
    terminate_node_processes(node_directories)


def terminate_node_processes(node_directories: Iterable[Path]) -> None:
    terminate_pids(
        process.read_local_pid()
        for directory in node_directories
        for process in list_started_processes(directory)
    )


def poll_exit_code(pid: int) -> int | None:
    """Reap the child `pid` if it has exited. A negative code is the signal that ended it."""
    reaped_pid, wait_status = os.waitpid(pid, os.WNOHANG)
    return os.waitstatus_to_exitcode(wait_status) if reaped_pid else None


def terminate_pids(pids: Iterable[int | None], timeout_seconds: float = _STOP_TIMEOUT_SECONDS) -> None:
    """End the processes, paused ones too, with SIGKILL after `timeout_seconds`; wait until they are gone."""
    processes = []
    for pid in {pid for pid in pids if pid is not None}:
        with contextlib.suppress(psutil.NoSuchProcess):
            processes.append(psutil.Process(pid))  # It compares start times, so it detects pid reuse.
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
                process.resume()
        deadline = time.monotonic() + timeout_seconds
        while (processes := list(filter(_is_alive, processes))) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS / 5)
    if processes:
        raise BodegaError(f"pids {[process.pid for process in processes]} did not exit after SIGKILL")


def _is_alive(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        # A zombie's other threads may still hold its locks and ports.
        if process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1):
            return True
        if process.ppid() == os.getpid():
            poll_exit_code(process.pid)
    return False


@dataclasses.dataclass
class _Child:
    process: LocalProcess
    pid: int | None = None  # None also while it runs as another parent's child.
    start_count: int = 0
    start_time: float = 0.0
    next_start_time: float = 0.0
    next_rotation_time: float = 0.0
    restart_delay_seconds: float = _MIN_RESTART_DELAY_SECONDS


class Supervisor:
    """Keeps every process of some nodes running until SIGTERM or SIGINT, and passes on SIGHUP.

    It adopts processes that are already running, and each further node of `list_candidates` once another
    command has started it.
    """

    def __init__(
        self, node_directories: Iterable[Path], list_candidates: Callable[[], Iterable[Path]] = list
    ) -> None:
        self._is_terminated = False
        self._signal_received = ChangeSignal()
        self._list_candidates = list_candidates
        self._children: list[_Child] = []
        for directory in node_directories:
            self._add_node(directory.resolve())

    def _add_node(self, directory: Path, start_count: int = 0) -> None:
        config = read_process_config(directory)
        lock_pid_file(layout.get_pid_path(directory, _SUPERVISOR_NAME))
        # A replaced node has its predecessor's path.
        known_processes = [child.process for child in self._children]
        for info in config.topology.processes.values():
            if info.node == config.name and LocalProcess(directory, info.name) not in known_processes:
                self._children.append(_Child(LocalProcess(directory, info.name), start_count=start_count))

    def _adopt_started_nodes(self) -> None:
        for directory in map(Path.resolve, self._list_candidates()):
            # The node may be removed, or get another supervisor, at this moment.
            with contextlib.suppress(InputError, OSError):
                if LocalProcess(directory, _SUPERVISOR_NAME).read_pid() is None and any(
                    process.read_pid() for process in list_started_processes(directory)
                ):
                    self._add_node(directory, start_count=1)  # Its bad input must not stop the other nodes.

    async def run(self) -> None:
        """Stop every process before returning. Raise InputError if a first start fails on bad input."""
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGHUP, self._reload_processes)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, self._request_termination)
        loop.add_signal_handler(signal.SIGCHLD, self._signal_received.notify_waiters)
        try:
            while not self._is_terminated:
                self._check_children()
                # SIGCHLD reports only the exits of this process's own children.
                needs_polling = any(child.pid is None for child in self._children)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(POLL_SECONDS if needs_polling else _ROTATION_INTERVAL_SECONDS):
                        await self._signal_received.wait_for_change()
                self._adopt_started_nodes()
        finally:
            terminate_pids(
                pid for child in self._children for pid in (child.pid, child.process.read_local_pid())
            )

    def _request_termination(self) -> None:
        self._is_terminated = True
        self._signal_received.notify_waiters()

    def _reload_processes(self) -> None:
        self._adopt_started_nodes()
        for child in self._children:
            child.process.send_signal(signal.SIGHUP)

    def _check_children(self) -> None:
        for child in self._children:
            try:
                self._check_child(child)
                if time.monotonic() >= child.next_rotation_time:
                    child.next_rotation_time = time.monotonic() + _ROTATION_INTERVAL_SECONDS
                    child.process.rotate_log()
            except OSError as error:  # A full disk must not stop the node's other processes.
                logger.warning("cannot supervise %s: %s", child.process.name, error)

    def _check_child(self, child: _Child) -> None:
        now, exit_code = time.monotonic(), None
        if child.pid is not None:
            if (exit_code := poll_exit_code(child.pid)) is None:
                return
            child.pid = None
        if not path_exists(layout.get_config_path(child.process.node_directory)):
            return  # The node has been removed.
        if exit_code is None:
            if now >= child.next_start_time and child.process.read_pid() is None:
                child.next_start_time = now + child.restart_delay_seconds  # In case the spawn fails.
                child.pid, child.start_time = child.process.spawn(), now
                child.start_count += 1
                logger.info("started %s with pid %d", child.process.name, child.pid)
        else:
            if child.process.read_pid() is not None:
                return  # Another command started it at the same moment.
            error = child.process.describe_exit(exit_code)
            if now - child.start_time >= _STABLE_SECONDS:
                child.restart_delay_seconds = _MIN_RESTART_DELAY_SECONDS
            elif child.start_count == 1 and isinstance(error, InputError):
                raise error
            logger.warning("%s; restarting it in %g s", error, child.restart_delay_seconds)
            child.next_start_time = now + child.restart_delay_seconds
            child.restart_delay_seconds = min(2 * child.restart_delay_seconds, _MAX_RESTART_DELAY_SECONDS)
