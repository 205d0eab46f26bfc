"""Checks whether this machine can take part in a run. No check opens a session or uses key quota.

A check returns what it has found, or raises a BodegaError. CheckFailedError carries its own remedy.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator

from bodega.protocol.access.enrollment_messages import DescribeRun, RunDescription
from bodega.protocol.access.key_messages import GetRemainingQuota
from bodega.protocol.config import Credentials
from bodega.protocol.errors import AccessDeniedError, BodegaError, RequestRefusedError, TagKeyMismatchError
from bodega.protocol.ledger_messages import GetModelVersion, ModelVersion
from bodega.protocol.records.exclusion_messages import CountAwaitedMembers
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.tagging.key_client import MIN_BATCH_SIZE
from bodega.transport.blobs import BlobReader
from bodega.transport.member_router import MemberRouter
from bodega.transport.proxy import connect_through_proxy, find_proxy_url
from bodega.transport.resolver import Resolver
from bodega.transport.tls import split_address

_MAX_CLOCK_OFFSET_SECONDS = 300.0
_MEASUREMENT_SECONDS = 3.0
_MIN_MEASURED_BYTES = 2**19  # The time of a smaller download consists of round trips.
_MIN_BITS_PER_SECOND = 0.8e6  # The payload rate that a link of 1 Mbit/s exceeds.

_CLOCK_REMEDY = "Synchronize this machine's clock, as with `timedatectl set-ntp true`."
_REFRESH_REMEDY = "Run `bodega refresh --credentials FILE`, because the cluster now serves another run."
_ADDRESS_REMEDY = (
    "Allow outgoing TCP connections to these addresses, or set HTTPS_PROXY. Ask the operator whether the "
    "servers run; if they have moved, run `bodega refresh --credentials FILE --address HOST:PORT`."
)


class CheckFailedError(BodegaError):
    code = "check_failed"

    def __init__(self, message: str, remedy: str) -> None:
        super().__init__(message)
        self.remedy = remedy


class CheckSkippedError(BodegaError):
    code = "check_skipped"


class _ClosingProtocol(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


class ConnectionChecks:
    """The checks after `check_connection` are skipped unless it has passed."""

    def __init__(self, credentials: Credentials, router: MemberRouter) -> None:
        self._manifest = credentials.manifest
        self._router = router
        self._is_connected = False

    async def check_proxy(self) -> str:
        async def open_tunnel(url: str, address: str) -> None:
            async with asyncio.timeout(QUERY_TIMEOUT_SECONDS):
                (await connect_through_proxy(url, *split_address(address), Resolver())).close()

        addresses = [gateway.address for gateway in self._router.topology.list_member_gateways()]
        urls = {address: url for address in addresses if (url := find_proxy_url(*split_address(address)))}
        if not urls:
            return "none is used"
        errors = await asyncio.gather(*map(open_tunnel, urls.values(), urls), return_exceptions=True)
        if all(errors):
            raise CheckFailedError(
                _describe_error(errors[0]),
                "Correct the address and password in HTTPS_PROXY or ALL_PROXY, have the proxy allow "
                f"connections to {', '.join(urls)}, or list these hosts in NO_PROXY.",
            )
        return f"it connects to {errors.count(None)} of {len(errors)} gateways"

    async def check_connection(self) -> str:
        with contextlib.suppress(TimeoutError):  # The credentials may list only gateways that were replaced.
            await asyncio.wait_for(self._router.refresh_topology(), QUERY_TIMEOUT_SECONDS)
        summary = await self._connect_to_any("gateways", self._router.topology.list_member_gateways())
        if (run_id := (await self._describe_run()).manifest.run_id) != self._manifest.run_id:
            raise CheckFailedError(f"the run is {run_id}, not {self._manifest.run_id}", _REFRESH_REMEDY)
        self._is_connected = True
        return f"run {run_id} serves; {summary}"

    async def check_clock(self) -> str:
        self._require_connection()
        start_time = time.time()
        server_time = (await self._describe_run()).unix_time
        offset_seconds = min(max(start_time, server_time), time.time()) - server_time
        summary = f"{offset_seconds:+.0f} s from the gateway's"
        if abs(offset_seconds) > _MAX_CLOCK_OFFSET_SECONDS:
            raise CheckFailedError(
                f"{summary}; leases do not depend on it, but deadlines and certificates do",
                f"{_CLOCK_REMEDY} If it is correct, tell the operator.",
            )
        return summary

    async def check_key_quota(self) -> str:
        self._require_connection()
        topology = self._router.topology
        if not (names := topology.get_process_names(ProcessRole.KEY_SERVICE)):
            return f"tag scheme {self._manifest.tags.scheme} needs none"
        processes = [topology.processes[name].describe_for_members() for name in names]
        summary = await self._connect_to_any("key services", processes)
        calls = (
            self._router.call_process(name, GetRemainingQuota(), QUERY_TIMEOUT_SECONDS) for name in names
        )
        results = await asyncio.gather(*calls, return_exceptions=True)
        counts = [result for result in results if isinstance(result, int)]
        if max(counts, default=0) >= MIN_BATCH_SIZE:
            return f"{sum(counts):,} evaluations are left, about one per record; {summary}"
        if not counts and isinstance(results[0], RequestRefusedError):
            raise CheckFailedError(_describe_error(results[0]), "Ask the key service's operator.")
        if not counts:
            raise BodegaError(_describe_error(results[0]))
        raise CheckFailedError(
            f"only {sum(counts):,} evaluations are left for records whose tags are not cached; {summary}",
            "Ask the key service's operator to raise max_evaluations_per_member or max_total_evaluations, "
            "and the cluster's operator whether `bodega settings` has a lower --max-evaluations-per-member.",
        )

    async def check_link_speed(self) -> str:
        self._require_connection()
        start_time = time.monotonic()
        if (version := await self.fetch_model_version()) is None:
            raise CheckSkippedError("there is no model to download")
        summary = f"a call takes {1000 * (time.monotonic() - start_time):.0f} ms"
        reader = BlobReader(self._router)
        await reader.read_prefix(version.weight_locations[0], 1)  # Opens the connection for bulk transfers.
        start_time, byte_count = time.monotonic(), 0
        async with contextlib.aclosing(_iter_chunk_sizes(reader, version)) as chunk_sizes:
            async for chunk_size in chunk_sizes:
                byte_count += chunk_size
                if time.monotonic() - start_time > _MEASUREMENT_SECONDS:
                    break
        seconds = time.monotonic() - start_time
        if byte_count < _MIN_MEASURED_BYTES:
            return f"{summary}, and the model's {byte_count:,} bytes take {seconds:.2f} s"
        summary += f", and the model downloads at {8e-6 * byte_count / seconds:,.1f} Mbit/s"
        if 8 * byte_count / seconds < _MIN_BITS_PER_SECOND:
            raise CheckFailedError(
                f"{summary}; the client needs 1 Mbit/s",
                "Use a faster link or proxy, and raise --records-per-update for fewer transfers.",
            )
        return summary

    async def check_exclusions(self) -> str:
        self._require_connection()
        member_count = await self._router.call_leader(CountAwaitedMembers(), QUERY_TIMEOUT_SECONDS)
        if member_count:
            raise CheckFailedError(
                f"training waits for {member_count} of the members to repeat `bodega exclude`",
                "Repeat your own exclusions, if any, the last list with --complete, and ask the operator for "
                "`bodega exclusions list`.",
            )
        return "the run waits for none"

    async def fetch_model_version(self) -> ModelVersion | None:
        self._require_connection()
        return await self._router.call_leader(GetModelVersion(is_checkpoint=True), QUERY_TIMEOUT_SECONDS)

    def _require_connection(self) -> None:
        if not self._is_connected:
            raise CheckSkippedError("it needs a connection")

    async def _describe_run(self) -> RunDescription:
        try:
            return await asyncio.wait_for(self._router.call_gateway(DescribeRun()), QUERY_TIMEOUT_SECONDS)
        except TimeoutError:
            raise BodegaError(f"the cluster does not serve: {self._router.last_error or 'timeout'}") from None

    async def _connect_to_any(self, description: str, processes: list[ProcessInfo]) -> str:
        """Make a TLS handshake with each process. One success is enough, since the client fails over."""
        network = self._router.runtime.network
        handshakes = (network.connect(process, _ClosingProtocol) for process in processes)
        results = await asyncio.gather(
            *(asyncio.wait_for(handshake, QUERY_TIMEOUT_SECONDS) for handshake in handshakes),
            return_exceptions=True,
        )
        errors = {process.address: error for process, error in zip(processes, results, strict=True) if error}
        parts = [f"{results.count(None)} of {len(results)} {description} are reachable"]
        summary = "; ".join(
            parts + [f"{address}: {_describe_error(error)}" for address, error in errors.items()]
        )
        if None in results:
            return summary
        if TagKeyMismatchError in map(type, results):
            raise CheckFailedError(summary, _REFRESH_REMEDY)
        if all(
            isinstance(error, AccessDeniedError) and error.__cause__ for error in results
        ):  # A certificate.
            raise CheckFailedError(
                summary,
                f"{_CLOCK_REMEDY} Exempt these addresses from TLS inspection. If neither helps, ask the "
                "operator for credentials of this cluster.",
            )
        raise CheckFailedError(summary, _ADDRESS_REMEDY)


async def _iter_chunk_sizes(reader: BlobReader, version: ModelVersion) -> AsyncGenerator[int, None]:
    for location in version.weight_locations:
        async with contextlib.aclosing(reader.iter_blob(location)) as chunks:
            async for chunk in chunks:
                yield len(chunk.data)


def _describe_error(error: object) -> str:
    return str(error) or type(error).__name__
