"""Which stores a gateway reports as suspects."""

import asyncio

from bodega.protocol.health_messages import Defect, Ping
from bodega.protocol.topology import ProcessRole
from tests.simulation.test_consensus_scenarios import check_scenario


def test_connected_gateways_do_not_keep_a_suspicion_alive():
    async def run_faults(cluster):
        topology = cluster.router.topology
        names = topology.get_process_names(ProcessRole.GATEWAY)
        store = topology.get_process_names(ProcessRole.STORE)[0]
        routers = [cluster.servers[name].server.service._router for name in names]

        async def dial_gateways(router):
            router.health.record_defects(store, (Defect.SLOW_DISK,))
            await asyncio.sleep(0.1)
            for name in names:
                reports.append(await router.call_process(name, Ping()))
            await asyncio.sleep(0.5)
            router.health.record_defects(store, ())

        reports = []
        for router in routers:
            router.list_channels()[0].loop.create_task(dial_gateways(router))
        await asyncio.sleep(20)
        assert len(reports) == len(names) ** 2
        assert reports[0].suspects == (store,)  # Later ones may follow a report of the healthy store itself.
        assert [router.health.own_report.suspects for router in routers] == [()] * len(names)

    check_scenario(run_faults)
