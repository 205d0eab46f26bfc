"""Runs an aiohttp application for the length of a `with` block."""

import contextlib
from collections.abc import AsyncIterator

from aiohttp import web

from bodega.protocol.errors import InputError
from bodega.transport.tls import split_address


@contextlib.asynccontextmanager
async def serve_application(application: web.Application, address: str) -> AsyncIterator[int]:
    """Yield the bound port."""
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, *split_address(address)).start()
        except OSError as error:
            raise InputError(f"cannot listen on {address}: {error.strerror}") from error
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()
