"""Drives Debian's headless Chromium through the DevTools protocol."""

import asyncio
import contextlib
import itertools
import os
import re
import signal

import aiohttp

_DISABLED_FEATURES = ("gpu", "quic", "background-networking", "component-update", "sync", "dev-shm-usage")


class Page:
    def __init__(self, socket):
        self._socket = socket
        self._call_ids = itertools.count(1)

    async def call_method(self, method, **parameters):
        call_id = next(self._call_ids)
        await self._socket.send_json({"id": call_id, "method": method, "params": parameters})
        while (message := await self._socket.receive_json()).get("id") != call_id:
            pass
        return message.get("result", {})

    async def evaluate(self, expression):
        result = await self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)
        assert "exceptionDetails" not in result, result
        return result.get("result", {}).get("value")

    async def read_text(self, selector):
        return await self.evaluate(f"document.querySelector({selector!r})?.innerText") or ""

    async def wait_for_text(self, selector, pattern, timeout_seconds=120):
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while not re.search(pattern, text := await self.read_text(selector)):
            assert asyncio.get_running_loop().time() < deadline, f"{selector} lacks {pattern!r}: {text}"
            await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def open_page(url, profile_directory):
    options = [
        "--headless",
        "--no-first-run",
        "--remote-debugging-port=0",
        f"--user-data-dir={profile_directory}",
    ]
    options += [f"--disable-{name}" for name in _DISABLED_FEATURES] + ["--no-sandbox"] * (os.geteuid() == 0)
    process = await asyncio.create_subprocess_exec(
        "chromium", *options, url, stderr=asyncio.subprocess.PIPE, start_new_session=True
    )
    try:
        address = re.search(rb"ws://([^/]+)", await process.stderr.readuntil(b"/devtools/"))[1].decode()
        async with aiohttp.ClientSession() as session:
            targets = []
            while not targets:
                async with session.get(f"http://{address}/json") as response:
                    targets = [target for target in await response.json() if target["type"] == "page"]
            async with session.ws_connect(targets[0]["webSocketDebuggerUrl"], max_msg_size=0) as socket:
                yield Page(socket)
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        await process.wait()
