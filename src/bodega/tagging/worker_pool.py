"""Runs blinding and unblinding in worker subprocesses, or in a thread while the input is small."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess

import msgspec

from bodega.protocol.errors import BodegaError
from bodega.protocol.manifest import TagScheme
from bodega.runtime.subprocesses import start_module
from bodega.tagging.oprf import load_suite
from bodega.tagging.worker import LENGTH_HEADER, BlindJob, FinalizeJob, encode_message, run_job

logger = logging.getLogger(__name__)

_MAX_JOB_ATTEMPTS = 5
_JOB_TIMEOUT_SECONDS = 300.0  # A job needs about 0.1 s of CPU time.
_EXIT_TIMEOUT_SECONDS = 5.0


class WorkerPool:
    """Jobs start in arrival order. A worker starts when a job finds none idle."""

    def __init__(self, scheme: TagScheme) -> None:
        self.worker_limit = 0  # At 0, jobs run one at a time in a thread.
        self._scheme = scheme
        self._is_closed = False
        self._slots = asyncio.Semaphore(1)
        self._workers: list[_Worker] = []
        self._idle_workers: list[_Worker] = []

    def raise_worker_limit(self, worker_limit: int) -> None:
        for _ in range(max(1, self.worker_limit), worker_limit):
            self._slots.release()
        self.worker_limit = max(self.worker_limit, worker_limit)

    async def run_job(self, job: BlindJob | FinalizeJob) -> list[bytes]:
        async with self._slots:
            if not self.worker_limit:
                return await asyncio.to_thread(lambda: run_job(load_suite(self._scheme), job))
            failure_count = 0
            while not self._is_closed:
                is_new_worker = not self._idle_workers
                worker = self._start_worker() if is_new_worker else self._idle_workers.pop()
                try:
                    result = await worker.run_job(job)
                except (EOFError, OSError):
                    await self._stop_worker(worker)
                    reason = f"tagging worker {worker.process.pid} exited with {worker.process.returncode}"
                    failure_count += is_new_worker
                    if failure_count == _MAX_JOB_ATTEMPTS:
                        raise BodegaError(f"{reason}; {failure_count} new workers failed in a row") from None
                    logger.warning("%s; repeating its job", reason)
                except asyncio.CancelledError:
                    await self._stop_worker(worker)  # Its next message would answer the cancelled job.
                    raise
                else:
                    self._idle_workers.append(worker)
                    return result
        raise BodegaError("the tagger is closed")

    async def close(self) -> None:
        self._is_closed = True
        self._idle_workers.clear()
        await asyncio.gather(*map(self._stop_worker, list(self._workers)))

    def _start_worker(self) -> "_Worker":
        self._workers.append(_Worker(self._scheme))
        return self._workers[-1]

    async def _stop_worker(self, worker: "_Worker") -> None:
        await worker.stop_process()
        if worker in self._workers:
            self._workers.remove(worker)


class _Worker:
    def __init__(self, scheme: TagScheme) -> None:
        self._connection, child_connection = socket.socketpair()
        self._connection.setblocking(False)
        with child_connection:
            self.process = start_module(
                "bodega.tagging.worker", scheme, str(os.getpid()), stdin=child_connection.fileno()
            )

    async def run_job(self, job: BlindJob | FinalizeJob) -> list[bytes]:
        async with asyncio.timeout(_JOB_TIMEOUT_SECONDS):
            await asyncio.get_running_loop().sock_sendall(self._connection, encode_message(job))
            (body_length,) = LENGTH_HEADER.unpack(await self._read_exactly(LENGTH_HEADER.size))
            return msgspec.msgpack.decode(await self._read_exactly(body_length), type=list[bytes])

    async def stop_process(self) -> None:
        """Let the worker exit by itself first: SIGKILL while it imports rbcl would leave a temporary file."""
        with contextlib.suppress(OSError):  # Unlike close, this works while a forked child has a copy.
            self._connection.shutdown(socket.SHUT_RDWR)
        try:
            await asyncio.to_thread(self.process.wait, _EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self.process.kill()
            await asyncio.to_thread(self.process.wait)
        self._connection.close()

    async def _read_exactly(self, byte_count: int) -> bytearray:
        data = bytearray()
        while len(data) < byte_count:
            chunk = await asyncio.get_running_loop().sock_recv(self._connection, byte_count - len(data))
            if not chunk:
                raise EOFError
            data += chunk
        return data
