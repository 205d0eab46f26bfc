"""A middlebox that silently drops idle connections makes a member lose its lease during a blocking step.

Trigger: the run has `--lease-seconds 20`. The member's proxy stops passing a connection that was idle for
30 s, without a reset, as many NATs and firewalls do. New connections always work. Two long blocking steps
are 40 s apart.

Result: the first step opens the renewal process's main and standby connections, which then idle and are
dropped. In the second step the process pings only those dead connections. It opens a new one after 15 s
of silence, or when its maintenance timer fires, and by then the lease has expired. `--control` has a
proxy that drops nothing.
"""

import asyncio
import contextlib
import os
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, add_member, get_status, run_case, start_cluster, write_corpus

PROXY_PORT = 3128
IDLE_TIMEOUT_SECONDS = 30
LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 20))
CONNECT_SECONDS = float(os.environ.get("CONNECT_SECONDS", 0))
MEMBER_NAMES = [f"member-{index}" for index in range(12)]
MEMBER_PROGRAM = """
import asyncio, sys, time
import bodega

async def train_records(name, step_seconds):
    client = bodega.AsyncClient(f"{name}.toml", [f"{name}.jsonl"], f"{name}-state", tagging_worker_count=0)
    async with client:
        async for task in client.iter_tasks(10):
            async for batch in task.iter_batches(10):
                time.sleep(step_seconds)
                await asyncio.sleep(40)
                time.sleep(step_seconds)
                return

asyncio.run(train_records(sys.argv[1], float(sys.argv[2])))
"""


def start_proxy():
    async def serve_connection(reader, writer):
        async def copy_stream(source, target):
            nonlocal activity_time
            with contextlib.suppress(OSError), contextlib.closing(target):
                while data := await source.read(2**16):
                    if IS_CONTROL or time.monotonic() - activity_time < IDLE_TIMEOUT_SECONDS:
                        activity_time = time.monotonic()
                        target.write(data)

        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            request = await reader.readuntil(b"\r\n\r\n")
            await asyncio.sleep(CONNECT_SECONDS)
            target_reader, target_writer = await asyncio.open_connection(
                *request.decode().split()[1].split(":")
            )
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            activity_time = time.monotonic()
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    async def serve_connections():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)).serve_forever()

    threading.Thread(target=asyncio.run, args=(serve_connections(),), daemon=True).start()


def check_promise():
    start_cluster("--lease-seconds", LEASE_SECONDS, "--registry-processes", 1)
    start_proxy()
    environment = os.environ | {"HTTPS_PROXY": f"http://127.0.0.1:{PROXY_PORT}"}
    members = []
    for name in MEMBER_NAMES:
        add_member(name)
        write_corpus(f"{name}.jsonl", (f"{name} {index}" for index in range(10)))
        members.append(
            subprocess.Popen(
                [sys.executable, "-c", MEMBER_PROGRAM, name, str(LEASE_SECONDS + 8)], env=environment
            )
        )
    assert not any(member.wait(170) for member in members)
    lost_count = get_status()["timed_out_session_count"]
    return f"{lost_count} of {len(members)} members lost their leases" if lost_count else None


run_case(check_promise)
