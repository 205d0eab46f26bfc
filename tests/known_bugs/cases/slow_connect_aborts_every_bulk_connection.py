"""If opening a connection takes 1.5 s, a member on a link below about 30 Mbit/s aborts each bulk connection.

Trigger: no fault. The member's HTTP proxy answers CONNECT after 1.5 s, which is within the client's own
timeout of 5 s, and passes 10 Mbit/s. The member runs `bodega model download` for a 4 MiB model.

Result: the first chunk marks the link as slow, so the next call waits for a bulk connection. After 1 s
that counts as the gateway's silence, a standby answers a ping, and the member moves there and closes the
unfinished connection. The same happens at that gateway, and so on for 120 s, until the link no longer
counts as slow. `--control` has the same proxy without the delay.
"""

import asyncio
import contextlib
import os
import threading
import time

import numpy as np
from harness import IS_CONTROL, add_member, run_bodega, run_case, start_cluster
from safetensors.numpy import save_file

PROXY_PORT = 3128
CONNECT_SECONDS = 0.0 if IS_CONTROL else float(os.environ.get("CONNECT_SECONDS", 1.5))
BYTES_PER_SECOND = 10e6 / 8


def start_proxy(requests):
    async def copy_stream(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(2**15):
                writer.write(data)
                await writer.drain()
                await asyncio.sleep(len(data) / BYTES_PER_SECOND)

    async def serve_connection(reader, writer):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            requests.append(request := await reader.readuntil(b"\r\n\r\n"))
            await asyncio.sleep(CONNECT_SECONDS)
            target_reader, target_writer = await asyncio.open_connection(
                *request.decode().split()[1].split(":")
            )
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(copy_stream(reader, target_writer), copy_stream(target_reader, writer))

    async def serve_connections():
        await (await asyncio.start_server(serve_connection, "127.0.0.1", PROXY_PORT)).serve_forever()

    threading.Thread(target=asyncio.run, args=(serve_connections(),), daemon=True).start()


def check_promise():
    save_file({"weights": np.ones(2**20, np.float32)}, "model.safetensors")
    start_cluster("--model", "model.safetensors", "--registry-processes", 1)
    requests = []
    start_proxy(requests)
    arguments = ["model", "download", "--credentials", add_member("member"), "--output", "copy.safetensors"]
    start_time = time.monotonic()
    result = run_bodega(
        *arguments, check=False, env=os.environ | {"HTTPS_PROXY": f"http://127.0.0.1:{PROXY_PORT}"}
    )
    seconds = time.monotonic() - start_time
    outcome = f"exit code {result.returncode} after {seconds:.0f} s and {len(requests)} connections"
    print(outcome, result.stderr[-300:])
    return f"the download of 4 MiB ended with {outcome}" if result.returncode or seconds > 45 else None


run_case(check_promise)
