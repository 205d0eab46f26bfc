"""A subprocess that renews the lease while a training step holds the GIL or blocks the event loop.

It shares one unlinked file with its parent: the LeaseState, a ready flag, its configuration, and a line of
JSON for each change of the certificate or the topology. It does not renew while the parent is stopped, and
exits when the parent has exited or called `exec`. This module must not import NumPy.
"""

import asyncio
import contextlib
import fcntl
import logging
import mmap
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

import msgspec
import psutil

from bodega.client.connection.lease import (
    LEASE_STATE_BYTES,
    PROCESS_RENEWAL_FRACTION,
    LeaseState,
    renew_lease,
)
from bodega.client.stopping import STOP_SIGNALS
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.topology import Topology
from bodega.runtime.subprocesses import start_module
from bodega.runtime.temporary_files import explain_temporary_file_errors
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime

logger = logging.getLogger(__name__)

_START_TIMEOUT_SECONDS = 120.0
_RESTART_DELAY_SECONDS = 5.0
_START_POLL_SECONDS = 0.02
_LIVENESS_POLL_SECONDS = 0.25

_READY_OFFSET = LEASE_STATE_BYTES
_LENGTH_OFFSET = _READY_OFFSET + 1
_LENGTH_BYTES = 4  # Of the configuration's length.
_CONFIG_OFFSET = _LENGTH_OFFSET + _LENGTH_BYTES


def _get_boot_time() -> float:
    """Unlike `time.monotonic`, this clock runs while the machine is suspended, as the ledger's does."""
    return time.clock_gettime(time.CLOCK_MONOTONIC if sys.platform == "darwin" else time.CLOCK_BOOTTIME)


class _RenewalConfig(msgspec.Struct):
    parent_pid: int
    tls: TlsIdentity
    topology: Topology


class _ConfigChange(msgspec.Struct):
    certificate: str
    topology: Topology


class RenewalProcess:
    """The parent's handle on the process that renews one session's lease.

    It polls and has no pipe: a pipe would be inherited by workers that the trainer forks, and would fill
    while the parent is blocked.
    """

    def __init__(
        self, tls: TlsIdentity, get_topology: Callable[[], Topology], get_certificate: Callable[[], str]
    ) -> None:
        self._get_certificate, self._certificate = get_certificate, get_certificate()
        self._get_topology, self._topology = get_topology, get_topology()
        tls = msgspec.structs.replace(tls, certificate=self._certificate)
        config = msgspec.msgpack.encode(_RenewalConfig(os.getpid(), tls, self._topology))
        with explain_temporary_file_errors():
            self._file = tempfile.TemporaryFile()  # noqa: SIM115 - closed by `close`.
            self._file.write(bytes(_LENGTH_OFFSET) + len(config).to_bytes(_LENGTH_BYTES) + config)
            self._file.flush()
            fcntl.lockf(self._file, fcntl.LOCK_EX)
        self._shared_memory = mmap.mmap(self._file.fileno(), 0)
        self.lease = LeaseState(_get_boot_time, self._shared_memory)
        self._process: subprocess.Popen[bytes] | None = None
        self._unwritten = bytearray()

    async def start(self) -> None:
        """Return once the process is able to renew."""
        self._shared_memory[_READY_OFFSET] = False
        # The new session keeps the terminal's SIGINT away even before `main` ignores it.
        self._process = start_module(__name__, stdin=self._file.fileno(), start_new_session=True)
        # Polls are counted instead of time, which also passes while both processes are paused.
        for _ in range(round(_START_TIMEOUT_SECONDS / _START_POLL_SECONDS)):
            if self._shared_memory[_READY_OFFSET]:
                return
            if self._process.poll() is not None:
                break
            await asyncio.sleep(_START_POLL_SECONDS)
        self._stop_process()
        raise BodegaError(f"the lease renewal process {self._process.args!r} did not start")

    async def supervise(self) -> None:
        """Restart the process whenever it exits. The event loop renews alone in the meantime."""
        while self._process is not None:
            await asyncio.sleep(_LIVENESS_POLL_SECONDS)
            certificate, topology = self._get_certificate(), self._get_topology()
            with contextlib.suppress(OSError):  # On a full disk, the next iteration writes the rest.
                if certificate != self._certificate or topology.version != self._topology.version:
                    self._certificate, self._topology = certificate, topology
                    self._unwritten += msgspec.json.encode(_ConfigChange(certificate, topology)) + b"\n"
                if self._unwritten:
                    del self._unwritten[: os.write(self._file.fileno(), self._unwritten)]
            if (exit_code := self._process.poll()) is not None:
                logger.warning("the lease renewal process exited with code %d; restarting it", exit_code)
                try:
                    await self.start()
                except (BodegaError, OSError) as error:
                    logger.warning("%s", error)
                    await asyncio.sleep(_RESTART_DELAY_SECONDS)

    def close(self) -> None:
        self._file.close()
        self._stop_process()

    def _stop_process(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()


def _is_client_alive() -> bool:
    """The parent's POSIX lock ends with its exit or `exec`, and its forks do not inherit it."""
    try:
        fcntl.lockf(sys.stdin, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        return True
    return False


async def _renew_for_parent(shared_memory: mmap.mmap) -> None:
    read_offset = _CONFIG_OFFSET + int.from_bytes(shared_memory[_LENGTH_OFFSET:_CONFIG_OFFSET])
    config = msgspec.msgpack.decode(shared_memory[_CONFIG_OFFSET:read_offset], type=_RenewalConfig)
    lease = LeaseState(_get_boot_time, shared_memory)
    parent = psutil.Process(config.parent_pid)
    router = MemberRouter(create_runtime(config.tls), config.topology)

    def is_parent_running() -> bool:
        return _is_client_alive() and parent.status() != psutil.STATUS_STOPPED

    async def renew_session() -> None:
        while not lease.session_id:
            await asyncio.sleep(_START_POLL_SECONDS)
        await renew_lease(router, lease, PROCESS_RENEWAL_FRACTION, is_parent_running, lambda: None)

    shared_memory[_READY_OFFSET] = True
    async with asyncio.TaskGroup() as tasks:
        renewal = tasks.create_task(renew_session())
        while _is_client_alive():
            appended = os.pread(sys.stdin.fileno(), shared_memory.size() - read_offset, read_offset)
            for line in appended.split(b"\n")[:-1]:
                change = msgspec.json.decode(line, type=_ConfigChange)
                if change.certificate != router.runtime.network.get_certificate():
                    router.runtime.network.load_certificate(change.certificate)
                router.update_topology(change.topology)
                read_offset += len(line) + 1
            await asyncio.sleep(_LIVENESS_POLL_SECONDS)
        renewal.cancel()
    await router.close()


def main() -> None:
    for signal_number in (signal.SIGINT, *STOP_SIGNALS):  # The parent still needs its lease to submit.
        signal.signal(signal_number, signal.SIG_IGN)
    shared_memory = mmap.mmap(sys.stdin.fileno(), 0)
    try:
        asyncio.run(_renew_for_parent(shared_memory))
    except* psutil.NoSuchProcess:
        pass  # The parent has exited.


if __name__ == "__main__":
    main()
