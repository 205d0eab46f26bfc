"""A subprocess that renews the lease while a training step holds the GIL or blocks the event loop.

It shares one unlinked file with its parent: the LeaseState, followed by its configuration. It does not
renew while the parent is stopped, and exits when the parent has. This module must not import NumPy.
"""

import asyncio
import contextlib
import logging
import mmap
import os
import signal
import sys
import tempfile
import time

import msgspec
import psutil

from bodega.client.lease import LEASE_STATE_BYTES, PROCESS_RENEWAL_FRACTION, LeaseState, renew_lease
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.topology import Topology
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

logger = logging.getLogger(__name__)

_START_TIMEOUT_SECONDS = 120.0
_RESTART_DELAY_SECONDS = 1.0
_SESSION_POLL_SECONDS = 0.05
_PARENT_POLL_SECONDS = 0.5


class _RenewalConfig(msgspec.Struct):
    parent_pid: int
    tls: TlsIdentity
    topology: Topology


class RenewalProcess:
    """The parent's handle on the process that renews one session's lease."""

    def __init__(self, tls: TlsIdentity, topology: Topology) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115 - closed by `close`.
        config = msgspec.msgpack.encode(_RenewalConfig(os.getpid(), tls, topology))
        self._file.write(bytes(LEASE_STATE_BYTES) + config)
        self._file.flush()
        self.lease = LeaseState(time.monotonic, mmap.mmap(self._file.fileno(), LEASE_STATE_BYTES))
        self._process: asyncio.subprocess.Process | None = None

    async def start(self) -> None:
        """Return once the process is able to renew."""
        await self._stop_process()
        self._process = process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", __name__),
            stdin=self._file,
            stdout=asyncio.subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path))},
            start_new_session=True,  # Keeps the terminal's SIGINT away even before `main` ignores it.
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_START_TIMEOUT_SECONDS):
                if process.stdout is not None and await process.stdout.readline():
                    return
                await process.wait()
        raise BodegaError(f"the lease renewal process ({sys.executable} -m {__name__}) did not start")

    async def supervise(self) -> None:
        """Restart the process whenever it exits. The event loop renews alone in the meantime."""
        while self._process is not None:
            exit_code = await self._process.wait()
            logger.warning("the lease renewal process exited with code %d; restarting it", exit_code)
            try:
                await self.start()
            except (BodegaError, OSError) as error:
                logger.warning("%s", error)
            await asyncio.sleep(_RESTART_DELAY_SECONDS)

    async def close(self) -> None:
        self._file.close()
        await self._stop_process()

    async def _stop_process(self) -> None:
        if self._process is not None:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
            await self._process.wait()


async def _renew_for_parent(config: _RenewalConfig, lease: LeaseState) -> None:
    parent = psutil.Process(config.parent_pid)
    router = Router(create_runtime(config.tls), config.topology)

    def is_parent_running() -> bool:
        return os.getppid() == config.parent_pid and parent.status() != psutil.STATUS_STOPPED

    async def renew_session() -> None:
        while not lease.session_id:
            await asyncio.sleep(_SESSION_POLL_SECONDS)
        await renew_lease(router, lease, PROCESS_RENEWAL_FRACTION, is_parent_running, lambda: None)

    print("ready", flush=True)
    async with asyncio.TaskGroup() as tasks:
        renewal = tasks.create_task(renew_session())
        while os.getppid() == config.parent_pid:
            await asyncio.sleep(_PARENT_POLL_SECONDS)
        renewal.cancel()
    await router.close()


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    shared_memory = mmap.mmap(sys.stdin.fileno(), 0)
    config = msgspec.msgpack.decode(shared_memory[LEASE_STATE_BYTES:], type=_RenewalConfig)
    lease = LeaseState(time.monotonic, mmap.mmap(sys.stdin.fileno(), LEASE_STATE_BYTES))
    try:
        asyncio.run(_renew_for_parent(config, lease))
    except* (psutil.NoSuchProcess, BrokenPipeError):
        pass  # The parent has exited.


if __name__ == "__main__":
    main()
