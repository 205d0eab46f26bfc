import asyncio

from bodega.protocol.health_messages import Defect
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.transport.health import FAILURE_MEMORY_SECONDS, HealthTable
from tests.virtual_time import run_in_virtual_time


def describe_process(name):
    """A name consists of the zone, the node's number in it and the process's number on the node."""
    return ProcessInfo(name, name[:2], ProcessRole.STORE, "", zone=name[0])


def test_failed_peers_rank_after_defective_ones_and_those_after_their_neighbours():
    async def check_ranking():
        table, names = HealthTable(describe_process), ["a11", "b12", "a12", "a21", "c11", "b21"]
        table.record_failure("a11")
        table.record_defects("b11", (Defect.SLOW_DISK,))
        assert table.rank_peers(names) == ["a21", "c11", "b21", "a12", "b12", "a11"]
        table.record_failure("a31")  # Only a second node makes zone "a" suspect.
        assert table.rank_peers(names) == ["c11", "b21", "a21", "a12", "b12", "a11"]
        table.record_defects("b11", ())
        await asyncio.sleep(FAILURE_MEMORY_SECONDS + 1)
        assert table.rank_peers(names) == names

    run_in_virtual_time(check_ranking())


def test_late_replies_raise_the_ping_timeout_for_a_while_and_an_outage_does_not():
    async def check_timeouts():
        table, timeouts = HealthTable(describe_process), []
        for latency_seconds in (60.0, 3.0, 0.0, 3.0, 3.0, 3.0):
            table.record_reply("a11", latency_seconds)
            timeouts.append(table.get_ping_timeout("a11"))
        assert timeouts == [0.5, 1.0, 1.0, 2.0, 4.0, 4.0]
        await asyncio.sleep(FAILURE_MEMORY_SECONDS + 1)
        assert table.get_ping_timeout("a11") == 0.5

    run_in_virtual_time(check_timeouts())


def test_old_refusal_is_not_forwarded_but_silence_and_defects_are():
    async def check_suspects():
        table, names = HealthTable(describe_process), ["a11", "b11", "c11", "a21"]
        for name in ("a11", "b11", "c11"):
            table.record_failure(name, is_refusal=True)
        assert list(filter(table.is_suspect_for_others, names)) == ["a11", "b11", "c11"]
        table.record_failure("b11")
        table.record_defects("c11", (Defect.SLOW_DISK,))
        await asyncio.sleep(FAILURE_MEMORY_SECONDS / 2)
        assert list(filter(table.is_suspect_for_others, names)) == ["b11", "c11"]
        assert table.is_suspect("a11")

    run_in_virtual_time(check_suspects())
