"""Load processes. Each holds one object, whose async methods the benchmark calls over a pipe.

A worker class is an async context manager, constructed from one argument. Its methods take at most one
argument. Arguments and results travel as length-prefixed MessagePack and are decoded by their annotations.
"""

import asyncio
import contextlib
import gc
import os
import pkgutil
import resource
import struct
import sys
import typing
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import Any, TypeVar

import msgspec
import uvloop

from bodega.protocol.errors import BodegaError

ResultT = TypeVar("ResultT")

_LENGTH = struct.Struct("<Q")
_EXIT_TIMEOUT_SECONDS = 10.0
_PIPE_BUFFER_BYTES = 2**24


class _Call(msgspec.Struct):
    name: str
    arguments: list[msgspec.Raw]


class Worker:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self.process = process
        self._read_lock = asyncio.Lock()  # A call may still be waiting when another worker has failed.

    async def call_method(
        self, method: Callable[..., Coroutine[Any, Any, ResultT]], *arguments: object
    ) -> ResultT:
        """Run `method` of the worker's object. Calls to one worker must not overlap."""
        result_type = typing.get_type_hints(method)["return"]
        result: ResultT = msgspec.msgpack.decode(
            await self.send_call(method.__name__, arguments), type=result_type
        )
        return result

    async def send_call(self, name: str, arguments: Sequence[object]) -> bytes:
        stdin = typing.cast(asyncio.StreamWriter, self.process.stdin)
        stdin.write(_encode_frame({"name": name, "arguments": arguments}))
        try:
            async with self._read_lock:
                return await _read_frame(typing.cast(asyncio.StreamReader, self.process.stdout))
        except asyncio.IncompleteReadError:
            exit_code = await self.process.wait()
            raise BodegaError(f"a load process exited with code {exit_code} during {name}") from None

    async def stop(self) -> None:
        typing.cast(asyncio.StreamWriter, self.process.stdin).close()
        try:
            async with asyncio.timeout(_EXIT_TIMEOUT_SECONDS), self._read_lock:
                await self.process.communicate()
        except TimeoutError:
            self.process.kill()
            await self.process.wait()


@contextlib.asynccontextmanager
async def start_workers(
    worker_class: type, configs: Sequence[object], cpus: Sequence[int] | None
) -> AsyncIterator[list[Worker]]:
    """Start one process per element of `configs`, and yield once each has entered its object."""
    workers = []
    try:
        for _ in configs:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", __name__),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                limit=_PIPE_BUFFER_BYTES,
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
                start_new_session=True,  # It exits when its standard input ends, not on Ctrl-C.
            )
            workers.append(Worker(process))
            if cpus is not None:
                os.sched_setaffinity(process.pid, cpus)
        class_name = f"{worker_class.__module__}:{worker_class.__qualname__}"
        await asyncio.gather(*(w.send_call(class_name, [c]) for w, c in zip(workers, configs, strict=True)))
        yield workers
    finally:
        await asyncio.gather(*(worker.stop() for worker in workers))


def _encode_frame(value: object) -> bytes:
    body = msgspec.msgpack.encode(value)
    return _LENGTH.pack(len(body)) + body


async def _read_frame(reader: asyncio.StreamReader) -> bytes:
    return await reader.readexactly(_LENGTH.unpack(await reader.readexactly(_LENGTH.size))[0])


def _decode_arguments(function: Callable[..., Any], call: _Call) -> list[Any]:
    argument_types = typing.get_type_hints(function).values()
    return [
        msgspec.msgpack.decode(raw, type=hint)
        for raw, hint in zip(call.arguments, argument_types, strict=False)
    ]


def _write_result(result: object) -> None:
    # With PYTHONUNBUFFERED, `sys.stdout.buffer` is a raw file, whose write may be partial.
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:
        output.write(_encode_frame(result))


async def _run_calls(calls: asyncio.Queue[_Call]) -> None:
    call = await calls.get()
    worker_class = pkgutil.resolve_name(call.name)
    async with worker_class(*_decode_arguments(worker_class.__init__, call)) as worker:
        gc.freeze()
        _write_result(None)
        while True:
            call = await calls.get()
            method = getattr(worker, call.name)
            _write_result(await method(*_decode_arguments(method, call)))


async def _serve_parent() -> None:
    reader = asyncio.StreamReader(_PIPE_BUFFER_BYTES)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    calls: asyncio.Queue[_Call] = asyncio.Queue()
    async with asyncio.TaskGroup() as tasks:
        runner = tasks.create_task(_run_calls(calls))
        with contextlib.suppress(asyncio.IncompleteReadError):
            while True:
                calls.put_nowait(msgspec.msgpack.decode(await _read_frame(reader), type=_Call))
        runner.cancel()


if __name__ == "__main__":
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    uvloop.run(_serve_parent())
