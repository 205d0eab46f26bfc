import asyncio
import random

import pytest

from bodega.gateway.fair_queue import FairQueue, PacedQueue
from bodega.gateway.leaders import LeaderTable
from bodega.gateway.wakeups import StagedWakeups
from bodega.node.claim_backoff import ClaimBackoff
from bodega.protocol.gateway_messages import GroupEvents
from bodega.protocol.shard_messages import ClaimReceipt, ClaimResult
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler


def run_in_virtual_time(coroutine):
    scheduler = Scheduler(random.Random(0))
    task = ProcessLoop(scheduler, "test").create_task(coroutine)
    scheduler.run_until_done(task)
    return task.result()


def test_new_member_passes_the_backlog_of_a_busy_one():
    started = []
    queue = FairQueue(started.append)
    queue.max_running_cost = 100
    for number in range(50):
        queue.add_item(1, 100, ("busy", number))
    queue.add_item(2, 100, ("new", 0))
    assert len(started) == 1
    while queue.running_cost:
        queue.finish_item(100)
    assert started.index(("new", 0)) <= 2
    assert [number for name, number in started if name == "busy"] == list(range(50))
    assert queue.queued_cost == 0


def test_members_get_equal_cost_whatever_the_size_of_their_requests():
    started = []
    queue = FairQueue(started.append)
    for _ in range(100):
        queue.add_item(1, 1000, 1000)
    for _ in range(1000):
        queue.add_item(2, 100, 100)
    while sum(started) < 50_000:
        queue.finish_item(started[-1])
    assert 1000 * started.count(1000) == pytest.approx(100 * started.count(100), abs=2000)


def test_stream_of_new_members_does_not_starve_a_second_request():
    started = []
    queue = FairQueue(started.append)
    for item in ("first", "second", "third"):
        queue.add_item(0, 100, item)
    for member_number in range(1, 20):
        queue.add_item(member_number, 100, "new")
        queue.finish_item(100)
    assert "third" in started


def test_items_that_finish_at_once_need_no_recursion():
    queue = FairQueue(lambda is_instant: is_instant and queue.finish_item(1))
    for index in range(5000):
        queue.add_item(index % 7, 1, index > 0)
    queue.finish_item(1)
    assert (queue.running_cost, queue.queued_cost) == (0, 0)


@pytest.mark.parametrize(("claim_cost", "expected_count"), [(None, 1000), (0, 100), (100, 200)])
def test_bulk_requests_are_paced_only_while_claims_run(claim_cost, expected_count):
    async def count_started_items():
        started = []
        queue = PacedQueue(lambda item: (started.append(item), queue.finish_item(100)))
        queue.cost_per_second = 1000
        for index in range(100):
            if claim_cost is not None:
                queue.record_claim(claim_cost)
            for _ in range(0 if index else 1000):
                queue.add_item(1, 100, None)
            await asyncio.sleep(0.1)
        return len(started)

    assert run_in_virtual_time(count_started_items()) == pytest.approx(expected_count, abs=5)


def test_wakeups_come_in_stages_within_the_spread():
    async def record_wakeups():
        loop, times = asyncio.get_running_loop(), {}
        wakeups = StagedWakeups(lambda item: times.setdefault(item, loop.time() - start_time), 0.1, 2, 5.0)
        start_time, task = loop.time(), asyncio.create_task(wakeups.run())
        for item in [*range(1000), 0]:
            wakeups.add_item(item)
        wakeups.add_item(999, is_first=True)
        await asyncio.sleep(10)
        task.cancel()
        return times

    times = run_in_virtual_time(record_wakeups())
    assert list(times) == [999, *range(999)]
    assert sum(time < 0.05 for time in times.values()) == 20
    assert max(times.values()) <= 5.0


def test_highest_term_leads_until_its_process_is_lost():
    async def check_leaders():
        table, changes = LeaderTable(lambda group: ["a", "b", "c"]), []
        table.on_change = lambda group: changes.append(table.get_leader(group))
        table.record_events("a", GroupEvents({"ledger": 2}, {}))
        table.record_events("b", GroupEvents({"ledger": 3}, {}))
        table.record_events("a", GroupEvents({}, {}))
        table.record_loss("b")
        assert changes == ["a", "b", None]
        await asyncio.sleep(2)
        assert not table.is_unreachable("ledger")
        await asyncio.sleep(0.5)
        assert table.is_unreachable("ledger")
        assert table.is_isolated()

    run_in_virtual_time(check_leaders())


@pytest.mark.parametrize("has_winner", [False, True])
def test_losing_claims_back_off_only_while_another_wins(has_winner):
    backoff, receipt = ClaimBackoff(), ClaimReceipt(0, b"")
    backoff.record_result(ClaimResult(b"\1", bytes(4 * has_winner), b"", receipt, 0), 0.0)
    results = [ClaimResult(b"\2" * 1000, b"", b"", receipt, 0) for _ in range(5000)]
    for result in results:
        backoff.record_result(result, 0.05)
    assert results[0].backoff_seconds == 0
    assert results[-1].backoff_seconds == (4.0 if has_winner else 0)
