"""Lets a store or an aggregator learn from the gateways which stores to avoid.

Only gateways hear from every node all the time. By itself, a process would need a timeout for each store of a
lost zone, one after the other.
"""

import asyncio

from bodega.protocol.health_messages import Ping
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.transport.health import FAILURE_MEMORY_SECONDS
from bodega.transport.router import Router


async def follow_gateway_reports(router: Router, process: ProcessInfo) -> None:
    """Keep connections open on which the reports are pushed. The pings find those that are half open."""

    async def ping_gateway(name: str) -> None:
        (report,) = await asyncio.gather(router.call_process(name, Ping()), return_exceptions=True)
        router.health.record_gateway_suspects(
            name, () if isinstance(report, BaseException) else report.suspects
        )

    while True:
        await asyncio.gather(*map(ping_gateway, _choose_gateways(router, process)))
        await asyncio.sleep(FAILURE_MEMORY_SECONDS)


def _choose_gateways(router: Router, process: ProcessInfo) -> list[str]:
    """The node's own gateway has the same view of the network. Otherwise take two that fail separately."""
    gateways = [other for other in router.topology.processes.values() if other.role == ProcessRole.GATEWAY]
    if local_names := [gateway.name for gateway in gateways if gateway.node == process.node]:
        return local_names[:1]
    gateways[1:] = sorted(
        gateways[1:], key=lambda g: (g.zone == gateways[0].zone, g.node == gateways[0].node)
    )
    return [gateway.name for gateway in gateways[:2]]
