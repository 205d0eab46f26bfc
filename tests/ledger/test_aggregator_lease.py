"""The ledger's leader names one active aggregator, and changes it rarely."""

import asyncio
from types import SimpleNamespace

from bodega.ledger.leader.aggregator_lease import AggregatorLease
from bodega.protocol.ledger_messages import AcquireAggregatorLease
from tests.client.simulated import simulate

ZONES = {"a1": "a", "a2": "a", "b1": "b", "b2": "b"}
LEASE_SECONDS = 3.0

simulate_clock = simulate(node_count=1, shard_count=1)


def create_lease():
    processes = {name: SimpleNamespace(zone=zone) for name, zone in ZONES.items()}
    return AggregatorLease(lambda: SimpleNamespace(processes=processes))


async def record_holders(lease, names, seconds, **flags):
    """Let `names` poll for `seconds`. Return each new holder, with the whole seconds since the start."""
    loop, changes = asyncio.get_running_loop(), []
    start_time = loop.time()

    async def poll_lease(name):
        holder = None
        while loop.time() < start_time + seconds:
            request = AcquireAggregatorLease(name, LEASE_SECONDS, holder == name, wait_seconds=0.7, **flags)
            if (holder := await lease.acquire(request)) == name and not request.is_incumbent:
                changes.append((name, round(loop.time() - start_time)))

    await asyncio.gather(*map(poll_lease, names))
    return changes


@simulate_clock
async def test_a_new_leader_confirms_a_late_incumbent_and_no_second_one(harness):
    lease = create_lease()
    standbys = asyncio.create_task(record_holders(lease, ["a1", "a2"], 4))
    await asyncio.sleep(2)
    for name in ("b2", "b1"):
        assert await lease.acquire(AcquireAggregatorLease(name, LEASE_SECONDS, is_incumbent=True)) == "b2"
    assert await standbys == []


@simulate_clock
async def test_an_expired_lease_goes_to_one_standby_in_another_zone(harness):
    lease = create_lease()
    await lease.acquire(AcquireAggregatorLease("a1", LEASE_SECONDS, is_incumbent=True))
    assert await record_holders(lease, ["a2", "b2", "b1"], 30) == [("b1", 3)]


@simulate_clock
async def test_stalled_aggregators_take_turns_at_doubling_intervals(harness):
    changes = await record_holders(create_lease(), ZONES, 60, is_stalled=True)
    assert [name for name, _ in changes] == ["a1", "b1", "a2", "b2", "a1", "b1"]
    times = [time for _, time in changes]
    assert times[5] - times[4] >= 8 * LEASE_SECONDS > times[4] - times[3] >= 4 * LEASE_SECONDS
