"""CPU per entry and commit latency of three replica processes under an open-loop load.

The state machine does nothing and payloads travel over plain loopback TCP, so the figures are Raft,
its log and the sockets, kernel time included. The load generator's own CPU is part of the leader's.
With --fault, process c restarts as the measurement begins, and prints how long its recovery took.

Usage: python experiments/raft_replication.py DIRECTORY [--rate 1000] [--set heartbeat_ticks=1]
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import random
import shutil
import socket
import struct
import tempfile
import time
from pathlib import Path

import uvloop

from bodega.protocol.errors import RetryableError
from bodega.raft.host import ReplicaHost
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import bootstrap_replica
from bodega.runtime.disk import Disk
from bodega.runtime.loop_executor import LoopExecutor

NAMES = ["a", "b", "c"]
LENGTH = struct.Struct("<I")


class PayloadReader(asyncio.BufferedProtocol):
    def __init__(self, receive_payload):
        self.receive_payload, self.buffer, self.end = receive_payload, memoryview(bytearray(16 << 20)), 0

    def get_buffer(self, _):
        return self.buffer[self.end :]

    def buffer_updated(self, byte_count):
        self.end += byte_count
        start = 0
        while (
            self.end - start >= 4
            and (stop := start + 4 + LENGTH.unpack_from(self.buffer, start)[0]) <= self.end
        ):
            self.receive_payload(self.buffer[start + 4 : stop])
            start = stop
        if start:
            self.buffer[: self.end - start] = self.buffer[start : self.end]
            self.end -= start


class NullStateMachine:
    def __init__(self, directory, options, completions):
        self.directory, self.options, self.completions = directory, options, completions
        self.applied_index = int((directory / "index").read_text()) if (directory / "index").exists() else 0

    def apply_command(self, index, command):
        self.applied_index = index

    def is_checkpoint_due(self, log_byte_count):
        return log_byte_count > 32 << 20

    async def save_checkpoint(self):
        (self.directory / "index").write_text(str(self.applied_index))
        return self.applied_index

    async def export_snapshot(self, directory):
        (directory / "index").write_text(str(self.applied_index))
        (directory / "filler").hardlink_to(self.directory.parents[2] / "filler")
        return self.applied_index

    async def run_maintenance(self):
        await asyncio.Event().wait()

    def prepare_leader(self):
        return contextlib.nullcontext()

    async def run_leader(self, leadership):
        command = random.randbytes(self.options.command_bytes)
        due_time = time.monotonic()
        while self.options.rate:
            while due_time <= time.monotonic():
                try:
                    future = leadership.propose_command(command)
                except RetryableError:
                    break
                future.add_done_callback(
                    lambda _, start=due_time: self.completions.append(time.monotonic() - start)
                )
                due_time += random.expovariate(self.options.rate)
            await asyncio.sleep(max(0.001, due_time - time.monotonic()))

    async def close(self):
        pass


async def run_process(name, directory, listeners, options):
    loop, transports, latencies = asyncio.get_running_loop(), {}, []
    loop.set_default_executor(LoopExecutor(256))
    settings = RaftSettings(**{key: json.loads(value) for key, value in (s.split("=") for s in options.set)})

    def send_payload(peer, payload):
        if not transports[peer].is_closing():
            transports[peer].writelines([LENGTH.pack(len(payload)), payload])

    async def open_state_machine(state_directory):
        return NullStateMachine(state_directory, options, latencies)

    def start_host():
        host = ReplicaHost(name, directory / name, Disk(), random.Random(), settings, send_payload)
        for index in range(options.groups):
            host.set_group(f"group-{index}", NAMES[index % 3 :] + NAMES[: index % 3], open_state_machine)
        return host, asyncio.create_task(host.run())

    def receive_payload(payload):
        host.receive_payload(payload)

    for index in range(options.groups):
        bootstrap_replica(Disk(), directory / name / f"group-{index}", NAMES)
    for peer in NAMES:
        transports[peer], _ = await loop.create_connection(asyncio.Protocol, *listeners[peer].getsockname())
    host, task = start_host()
    server = await loop.create_server(lambda: PayloadReader(receive_payload), sock=listeners[name].dup())
    await asyncio.sleep(options.warmup_seconds)
    latencies.clear()
    start_cpu = time.process_time()
    end_time = time.monotonic() + options.seconds
    if options.fault and name == "c":
        task.cancel()
        await asyncio.wait([task])
        if options.fault == "wipe":
            shutil.rmtree(directory / name)
        start_time = time.monotonic()
        host, task = start_host()
        while time.monotonic() < end_time and not all(map(host.get_state_machine, host.get_status())):
            await asyncio.sleep(0.005)
        outcome = "recovered" if time.monotonic() < end_time else "still recovering"
        print(f"{outcome} after {time.monotonic() - start_time:.2f} s", flush=True)
    await asyncio.sleep(end_time - time.monotonic())
    result = time.process_time() - start_cpu, list(latencies), max(s.term for s in host.get_status().values())
    await asyncio.sleep(0.3)
    task.cancel()
    await asyncio.wait([task])
    server.close()
    return result


def report_process(results, name, *arguments):
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {cores[NAMES.index(name) % len(cores)]})
    results.put((name, uvloop.run(run_process(name, *arguments))))


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("directory")
    parser.add_argument("--groups", type=int, default=3)
    parser.add_argument("--rate", type=float, default=1000, help="commands per second and group")
    parser.add_argument("--command-bytes", type=int, default=14_000)
    parser.add_argument("--warmup-seconds", type=float, default=4)
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--set", action="append", default=[], help="a RaftSettings field=value")
    parser.add_argument("--fault", choices=["restart", "wipe"])
    parser.add_argument("--snapshot-mib", type=int, default=0)
    options = parser.parse_args()
    listeners = {name: socket.create_server(("127.0.0.1", 0)) for name in NAMES}
    context = multiprocessing.get_context("fork")
    results = context.Queue()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        with (Path(directory) / "filler").open("wb") as filler:
            filler.writelines([random.randbytes(1 << 20)] * options.snapshot_mib)
            filler.flush()
            os.fsync(filler.fileno())
        arguments = (Path(directory), listeners, options)
        processes = [
            context.Process(target=report_process, args=(results, name, *arguments)) for name in NAMES
        ]
        for process in processes:
            process.start()
        cpu_times, latency_lists, terms = zip(*(results.get(timeout=600)[1] for _ in NAMES), strict=True)
        for process in processes:
            process.join()
    latencies = sorted(latency for values in latency_lists for latency in values)
    print(
        f"{sum(cpu_times) / options.seconds / 3:.2%} of a core per process, highest term {max(terms)}", end=""
    )
    if count := len(latencies):
        print(
            f", {count / options.seconds:.0f} entries/s, {sum(cpu_times) / count * 1e6:.0f} us/entry, "
            f"p50 {latencies[count // 2] * 1e3:.1f} ms, p99 {latencies[count * 99 // 100] * 1e3:.1f} ms",
            end="",
        )
    print()


if __name__ == "__main__":
    main()
