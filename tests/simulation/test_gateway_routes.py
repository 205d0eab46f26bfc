"""A gateway tells a dead leader from one that is cut off from it alone."""

import asyncio

import pytest

from bodega.protocol.topology import LEDGER_GROUP
from tests.simulation.test_consensus_scenarios import check_scenario


@pytest.mark.parametrize("delay_seconds", [5.0, 5.1])
def test_killed_leader_makes_no_gateway_report_a_defect(delay_seconds):
    async def run_faults(cluster):
        await asyncio.sleep(delay_seconds)
        gateways = [server.server for name, server in cluster.servers.items() if "gateway" in name]
        cluster.find_leader(LEDGER_GROUP).kill()
        for _ in range(60):
            await asyncio.sleep(0.05)
            assert not any(gateway.rpc_server.report.defects for gateway in gateways)

    check_scenario(run_faults)
