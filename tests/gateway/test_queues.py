import asyncio

from bodega.gateway.leaders import LeaderTable
from bodega.gateway.wakeups import StagedWakeups
from bodega.protocol.gateway_messages import GroupEvents
from tests.virtual_time import run_in_virtual_time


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
    assert [sum(time < end for time in times.values()) for end in (0.05, 0.15, 0.25)] == [1, 9, 29]
    assert max(times.values()) < 5.15  # The first two stages are small.


def test_highest_term_leads_until_its_process_is_lost():
    async def check_leaders():
        table, changes = LeaderTable(lambda group: ["a", "b", "c"]), []
        table.on_change = lambda group: changes.append(table.get_leader(group))
        table.record_events("a", GroupEvents({"ledger": 2}, {}))
        table.record_events("b", GroupEvents({"ledger": 3}, {}))
        table.record_events("a", GroupEvents({}, {}))
        table.record_loss("b")
        assert changes == ["a", "b", None]
        await asyncio.sleep(4)
        assert not table.is_unreachable("ledger")
        await asyncio.sleep(0.5)
        assert table.is_unreachable("ledger")
        assert table.is_isolated()

    run_in_virtual_time(check_leaders())


def test_a_leader_counts_as_recent_through_an_election_but_not_before_the_first():
    async def check_leaders():
        table = LeaderTable(lambda group: ["a", "b", "c"])
        assert not table.has_recent_leader("ledger")
        table.record_events("a", GroupEvents({"ledger": 2}, {}))
        await asyncio.sleep(10)
        table.set_failed_processes({"a"})
        table.hidden_leaders["ledger"] = "a"
        await asyncio.sleep(4)
        assert table.has_recent_leader("ledger")
        await asyncio.sleep(0.5)
        assert not table.has_recent_leader("ledger")
        table.record_events("b", GroupEvents({"ledger": 3}, {}))
        assert table.has_recent_leader("ledger")

    run_in_virtual_time(check_leaders())


def test_group_is_unreachable_without_a_timeout_if_the_gateway_is_cut_off():
    async def check_leaders():
        table = LeaderTable(lambda group: ["a", "b", "c"])
        table.record_events("a", GroupEvents({"ledger": 2}, {}))
        table.set_failed_processes({"a", "b"})
        assert table.is_unreachable("ledger")
        assert table.is_isolated()
        table.set_failed_processes({"a"})
        assert not table.is_unreachable("ledger")
        table.hidden_leaders["ledger"] = "a"
        assert table.is_unreachable("ledger")

    run_in_virtual_time(check_leaders())


def test_leader_with_a_restored_term_replaces_a_failed_leader_with_a_higher_term():
    async def check_leaders():
        table = LeaderTable(lambda group: ["a", "b", "c"])
        table.record_events("a", GroupEvents({"ledger": 9}, {}))
        table.set_failed_processes({"a"})
        table.record_events("b", GroupEvents({"ledger": 3}, {}))
        assert table.get_leader("ledger") == "b"
        table.set_failed_processes(set())
        assert table.get_leader("ledger") == "a"

    run_in_virtual_time(check_leaders())
