"""Long polls for model versions."""

import asyncio

from bodega.ledger.leader import LedgerLeader
from bodega.protocol.ledger_messages import GetModelVersion, ListUpdates
from tests.simulation.test_consensus_scenarios import check_scenario

POLL_COUNT = 100


def test_distinct_polls_cost_linear_work(monkeypatch):
    is_model_awaited, scanned_counts = LedgerLeader._is_model_awaited, []

    def count_scanned_numbers(leader):
        scanned_counts.append(len(leader._awaited_update_numbers))
        return is_model_awaited(leader)

    async def send_polls(cluster):
        await cluster.router.call_leader(GetModelVersion(wait_seconds=10.0))
        async with asyncio.TaskGroup() as polls:
            polls.create_task(
                cluster.router.call_leader(ListUpdates(0, wait_seconds=3.0, ends_on_demand=True))
            )
            for number in range(1, POLL_COUNT):
                await asyncio.sleep(0.001)
                polls.create_task(cluster.router.call_leader(GetModelVersion(number, 2.0)))

    monkeypatch.setattr(LedgerLeader, "_is_model_awaited", count_scanned_numbers)
    check_scenario(send_polls, node_count=1, settings={})
    assert scanned_counts
    assert sum(scanned_counts) < 10 * POLL_COUNT
