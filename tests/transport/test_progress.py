import asyncio

from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.transport.progress import ProgressTable
from tests.virtual_time import run_in_virtual_time

MEBIBYTE = 2**20


class Caller:
    """The first letter of a peer's name is its zone."""

    def __init__(self):
        self.table = ProgressTable(lambda name: ProcessInfo(name, name, ProcessRole.STORE, "", zone=name[0]))
        self.overdue_peers, self.lagging_peers = set(), []
        self.table.on_overdue = self.overdue_peers.add

    async def run_calls(self, byte_count=MEBIBYTE, **seconds_by_peer):
        calls = []
        for peer, seconds in seconds_by_peer.items():
            calls.append(call := asyncio.create_task(asyncio.sleep(seconds)))
            self.table.track_call(peer, "read", call, byte_count, lambda p=peer: self.lagging_peers.append(p))
        await asyncio.gather(*calls)


def test_peer_lags_beside_faster_ones_and_is_tried_again_later():
    async def check_lag():
        caller = Caller()
        await caller.run_calls(a1=0.1, a2=0.25, a3=2.0)
        assert caller.lagging_peers == ["a3"]
        assert caller.table.is_lagging("a3")
        await asyncio.sleep(4)
        assert not caller.table.is_lagging("a3")

    run_in_virtual_time(check_lag())


def test_load_that_slows_all_peers_makes_none_lag():
    async def check_lag():
        caller = Caller()
        await caller.run_calls(a1=0.01, a2=0.01, a3=0.01)
        await caller.run_calls(a1=5.0)  # Nothing shows that the others are still fast.
        assert caller.overdue_peers == {"a1"}
        await caller.run_calls(a1=5.0, a2=4.0, a3=6.0)
        assert caller.lagging_peers == []

    run_in_virtual_time(check_lag())


def test_distant_peer_is_compared_within_its_zone():
    async def check_lag():
        caller = Caller()
        await caller.run_calls(a1=0.01, a2=0.01, a3=0.01, b1=0.5, b2=0.6)
        assert not caller.overdue_peers

    run_in_virtual_time(check_lag())


def test_repeated_bytes_are_a_tenth_of_the_finished_ones_after_a_burst():
    async def check_budget():
        caller = Caller()
        for _ in range(1000):
            await caller.run_calls(a1=0.01)
            if caller.table.may_repeat:
                caller.table.record_repetition(MEBIBYTE)
        assert 130 <= caller.table.repeated_byte_count // MEBIBYTE <= 133

    run_in_virtual_time(check_budget())


def test_short_last_chunk_makes_no_whole_chunk_lag():
    async def check_lag():
        table, lagging_peers, calls = Caller().table, [], []
        for peer, seconds, byte_count in (("a1", 0.5, MEBIBYTE), ("a2", 0.01, 1)):
            calls.append(call := asyncio.create_task(asyncio.sleep(seconds, bytes(byte_count))))
            table.track_call(
                peer, "read", call, MEBIBYTE, lambda p=peer: lagging_peers.append(p), count_bytes=len
            )
        await asyncio.gather(*calls)
        assert lagging_peers == []

    run_in_virtual_time(check_lag())
