"""The timer after which a spare gets a failed process's data."""

import asyncio

from bodega.protocol.topology import LEDGER_GROUP
from tests.simulation.scripting import fail_over, get_replicas
from tests.simulation.test_consensus_scenarios import check_scenario

SETTINGS = {"healing": {"failure_timeout_seconds": 60.0}}


def get_delays(cluster):
    return cluster.find_leader(LEDGER_GROUP).server.get_status().replacement_delays


def get_inactive_processes(cluster):
    return cluster.find_leader(LEDGER_GROUP).server.context.router.topology.inactive_processes


async def kill_store(cluster):
    name = next(name for name in cluster.servers if "store" in name)
    cluster.servers[name].kill()
    await asyncio.sleep(20)
    return name


def test_timer_continues_through_elections():
    async def run_faults(cluster):
        name = await kill_store(cluster)
        end_time = cluster.scheduler.now + get_delays(cluster)[name]
        for _ in range(3):
            await fail_over(cluster)
            await asyncio.sleep(8)
            assert abs(cluster.scheduler.now + get_delays(cluster)[name] - end_time) < 1
        await asyncio.sleep(end_time - 2 - cluster.scheduler.now)
        assert get_inactive_processes(cluster) == []
        await asyncio.sleep(10)
        assert (get_inactive_processes(cluster), get_delays(cluster)) == ([name], {})

    check_scenario(run_faults, node_count=4, settings=SETTINGS)


def test_timer_stops_while_the_ledger_has_no_leader():
    async def run_faults(cluster):
        name = await kill_store(cluster)
        voters = get_replicas(cluster, LEDGER_GROUP)
        cluster.network.blocked_links |= {
            (a.peer.name, b.peer.name) for a in voters for b in voters if a is not b
        }
        await asyncio.sleep(70)
        cluster.network.blocked_links.clear()
        await cluster.wait_until(lambda: cluster.find_leader(LEDGER_GROUP))
        await asyncio.sleep(3)
        assert 0 < get_delays(cluster)[name] < 40

    check_scenario(run_faults, node_count=4, settings=SETTINGS)


def test_no_delay_is_reported_without_a_spare():
    async def run_faults(cluster):
        await kill_store(cluster)
        assert get_delays(cluster) == {}

    check_scenario(run_faults, node_count=3, settings=SETTINGS)
