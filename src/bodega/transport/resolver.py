"""Host name lookups, for which a slow name server delays only the first connection to a host."""

import asyncio
import concurrent.futures
import contextlib
import socket
import threading
from collections.abc import Iterable, Sequence

import aiohappyeyeballs
from aiohappyeyeballs import AddrInfoType

from bodega.protocol.addresses import is_ip_address

_REFRESH_TIMEOUT_SECONDS = 0.25  # Afterwards a connection uses the host's previous addresses.
_NEXT_ADDRESS_DELAY_SECONDS = 0.25  # RFC 8305.


class Resolver:
    """Runs at most one lookup per host, which outlives the callers that time out.

    Each lookup has its own daemon thread: in a pool, those that time out would delay all others.
    """

    def __init__(self) -> None:
        self._lookups: dict[str, concurrent.futures.Future[Exception | None]] = {}
        self._addresses: dict[str, Sequence[AddrInfoType]] = {}  # Of the last successful lookup.

    async def resolve_host(self, host: str, port: int) -> Sequence[AddrInfoType]:
        if is_ip_address(host):
            return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        lookup = self._start_lookup(host)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(lookup, _REFRESH_TIMEOUT_SECONDS if host in self._addresses else None)
        if host not in self._addresses:
            raise OSError(f"cannot resolve {host}: {lookup.result()}")
        return [(*info[:4], (info[4][0], port, *info[4][2:])) for info in self._addresses[host]]

    async def wait_for_name_server(self, hosts: Iterable[str]) -> None:
        """Start the lookups of `hosts`, and wait for half of them: that of a dead machine may time out."""
        lookups = {self._start_lookup(host) for host in set(hosts) if not is_ip_address(host)}
        host_count = len(lookups)
        try:
            while 2 * len(lookups) > host_count:
                _, lookups = await asyncio.wait(lookups, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for lookup in lookups:
                lookup.cancel()

    def _start_lookup(self, host: str) -> asyncio.Future[Exception | None]:
        if host not in self._lookups or self._lookups[host].done():
            lookup: concurrent.futures.Future[Exception | None] = concurrent.futures.Future()
            lookup.set_running_or_notify_cancel()
            threading.Thread(target=self._run_lookup, args=(host, lookup), daemon=True).start()
            self._lookups[host] = lookup
        return asyncio.wrap_future(self._lookups[host])

    def _run_lookup(self, host: str, lookup: concurrent.futures.Future[Exception | None]) -> None:
        try:
            self._addresses[host] = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
        except (OSError, ValueError) as error:
            lookup.set_result(error)
        else:
            lookup.set_result(None)


async def connect_to_addresses(addresses: Sequence[AddrInfoType]) -> socket.socket:
    """Return the first TCP connection that succeeds. A silent address delays the next one only briefly."""
    return await aiohappyeyeballs.start_connection(
        addresses, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_SECONDS
    )
