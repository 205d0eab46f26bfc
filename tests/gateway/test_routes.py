"""Which stores a gateway reports as suspects."""

import asyncio

import msgspec
import pytest

from bodega.protocol.access.enrollment_messages import DescribeRun
from bodega.protocol.errors import UnreachableError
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


def test_gateway_without_a_ledger_does_not_describe_its_run():
    async def run_faults(cluster):
        topology = cluster.router.topology
        gateway = cluster.servers[topology.get_process_names(ProcessRole.GATEWAY)[0]].server
        describe_run = gateway.service.get_handlers()[DescribeRun]
        await asyncio.sleep(5)
        assert (await describe_run(None, DescribeRun())).manifest
        for name in topology.get_process_names(ProcessRole.REGISTRY):
            cluster.servers[name].kill()
        await asyncio.sleep(10)
        with pytest.raises(UnreachableError):
            await describe_run(None, DescribeRun())

    check_scenario(run_faults)


def test_gateway_of_a_removed_node_reports_no_route():
    async def run_faults(cluster):
        gateway = cluster.servers[cluster.router.topology.get_process_names(ProcessRole.GATEWAY)[0]].server
        router = gateway.context.router
        await asyncio.sleep(5)
        for removed_nodes in ([gateway.info.node], []):
            topology = msgspec.structs.replace(
                router.topology, version=router.topology.version + 1, removed_nodes=removed_nodes
            )
            router.list_channels()[0].loop.call_soon(router.update_topology, topology)
            await asyncio.sleep(2)
            assert (Defect.NO_ROUTE in router.health.own_report.defects) == bool(removed_nodes)

    check_scenario(run_faults)
