import asyncio

from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario


def test_rounding_of_ticks_does_not_shorten_a_lease():
    async def kill_holder(cluster):
        cluster.clear_faults()
        holder = cluster.add_client(ClientProfile(["text"], delay_seconds_per_record=100.0))
        holder.start()
        await asyncio.sleep(5.0)
        cluster.add_client(ClientProfile(["text"])).start()
        holder.kill()

    settings = {"ledger": {"tick_seconds": 0.0106}}
    shape = ClusterShape(node_count=1, shard_count=1, lease_seconds=20.0, settings=settings)
    result = run_scenario(kill_holder, 0, shape)
    assert (result.failures, result.report.takeover_tag_count) == ([], 1)
