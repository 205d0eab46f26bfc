import asyncio

import pytest

from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.simulation.deterministic.runner import run_scenario


@pytest.mark.parametrize(("lease_seconds", "tick_seconds"), [(20.0, 0.0106), (150.0, 0.1)])
def test_rounding_and_clock_drift_do_not_shorten_a_lease(lease_seconds, tick_seconds):
    async def kill_holder(cluster):
        cluster.clear_faults()
        holder = cluster.add_client(ClientProfile(["text"], delay_seconds_per_record=100.0))
        holder.start()
        await asyncio.sleep(5.0)
        cluster.add_client(ClientProfile(["text"])).start()
        holder.kill()

    settings = {"ledger": {"tick_seconds": tick_seconds}}
    shape = ClusterShape(node_count=1, shard_count=1, lease_seconds=lease_seconds, settings=settings)
    result = run_scenario(kill_holder, 2, shape)
    assert (result.failures, result.report.takeover_tag_count) == ([], 1)
