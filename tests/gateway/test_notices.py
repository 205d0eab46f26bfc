"""When a gateway answers a member's poll, with scripted events from one shard."""

import asyncio
import contextlib
import itertools
import random
import types

import numpy as np
import pytest

from bodega.gateway import notices
from bodega.gateway.leaders import LeaderTable
from bodega.gateway.notices import Notices
from bodega.protocol.gateway_messages import GroupEvents, ShardEvents, WatchRecords
from bodega.protocol.identity import Peer, Role
from bodega.protocol.records.tags import SHARING_HINT_DTYPE
from bodega.protocol.shard_messages import FreedTagPage
from bodega.runtime.tasks import cancel_tasks
from tests.gateway.test_queues import run_in_virtual_time

LEADER_EVENTS = GroupEvents({"ledger": 1, "shard-0": 1}, {})


class ScriptedGateway:
    def __init__(self):
        self.leaders = LeaderTable(lambda group: list("abc"))
        self.leaders.record_events("a", LEADER_EVENTS)
        router = types.SimpleNamespace(
            topology=types.SimpleNamespace(version=1),
            runtime=types.SimpleNamespace(random=random.Random(0)),
            start_background_task=asyncio.create_task,
            call_process=lambda name, request, timeout_seconds: asyncio.sleep(0, self.page),
        )
        self.page = FreedTagPage(b"abcd", 1)
        self.notices = Notices(router, self.leaders, 1)

    async def start_poll(
        self, claim_ids, watcher_id=1, wake_on_done=False, freed_positions=b"", member_number=1, **fields
    ):
        fields = {"claims_shares": True} | fields
        request = WatchRecords(
            watcher_id, encode_claims(claim_ids), wake_on_done, freed_positions, 25.0, **fields
        )
        poll = asyncio.create_task(self.notices.watch_records(Peer(Role.MEMBER, "", member_number), request))
        await asyncio.sleep(0.001)
        return poll

    def report_ended_claims(self, expired_ids=(), done_ids=()):
        """These ended before the cursor, so the shard reports only those that it is asked about."""
        cursor = self.notices.create_cursors([0])[0]
        ended_ids = [[n for n in ids if n in cursor.claim_ids] for ids in (expired_ids, done_ids)]
        self.notices.record_events(0, cursor, ShardEvents(0, 0, 0, *ended_ids))
        return cursor.claim_ids

    def stream_expiries(self, claim_ids):
        self.notices.record_events(0, None, ShardEvents(0, 0, 0, claim_ids, []))


def encode_claims(claim_ids):
    return [(0, np.array(claim_ids, "<u8").tobytes())] if claim_ids else []


def run_with_gateway(scenario):
    async def run_scenario():
        gateway = ScriptedGateway()
        running = asyncio.create_task(gateway.notices.run())
        await scenario(gateway)
        running.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await running

    run_in_virtual_time(run_scenario())


def test_done_claim_wakes_only_watchers_that_asked():
    async def run_scenario(gateway):
        done_poll = await gateway.start_poll([7], wake_on_done=True)
        other_poll = await gateway.start_poll([7, 8], watcher_id=2)
        gateway.report_ended_claims(done_ids=[7])
        await asyncio.sleep(1)
        assert done_poll.result().ended_claim_ids == {0: [7]}
        assert not other_poll.done()
        gateway.stream_expiries([8])
        assert (await asyncio.wait_for(other_poll, 1)).ended_claim_ids == {0: [7, 8]}
        assert other_poll.result().done_claim_ids == {0: [7]}

    run_with_gateway(run_scenario)


def test_first_watcher_of_an_expired_claim_passes_the_queue():
    async def run_scenario(gateway):
        hot_polls = [await gateway.start_poll([7], watcher_id) for watcher_id in range(200)]
        other_poll = await gateway.start_poll([8], watcher_id=200)
        gateway.report_ended_claims(expired_ids=[7, 8])
        assert (await other_poll).ended_claim_ids == {0: [8]}
        assert not hot_polls[-1].done()
        await asyncio.wait_for(asyncio.gather(*hot_polls), 5)

    run_with_gateway(run_scenario)


def test_expiry_is_reported_again_at_once_after_a_lost_reply():
    async def run_scenario(gateway):
        for _ in range(2):
            poll = await gateway.start_poll([7, 8])
            gateway.report_ended_claims(expired_ids=[7])
            assert (await asyncio.wait_for(poll, 1)).ended_claim_ids == {0: [7]}

    run_with_gateway(run_scenario)


def test_tags_that_were_freed_just_before_an_election_are_reported_just_after_it():
    async def poll_until_tags_are_freed(gateway):
        while not (await (await gateway.start_poll([], freed_positions=bytes(8)))).freed_tags:
            pass

    async def run_scenario(gateway):
        polling = asyncio.create_task(poll_until_tags_are_freed(gateway))
        await asyncio.sleep(1)
        gateway.notices.record_events(0, None, ShardEvents(0, 1, 0, [], []))
        gateway.leaders.record_loss("a")
        await asyncio.sleep(1.5)
        gateway.leaders.record_events("b", LEADER_EVENTS)
        await asyncio.wait_for(polling, 1)

    run_with_gateway(run_scenario)


def test_shard_is_asked_about_each_claim_once_and_again_after_a_gap_or_a_lost_reply():
    async def run_scenario(gateway):
        poll = await gateway.start_poll([7])
        assert gateway.notices.create_cursors([0])[0].claim_ids == [7]  # This request gets no reply.
        assert [gateway.report_ended_claims() for _ in range(2)] == [[7], []]
        gateway.notices.record_events(0, None, ShardEvents(5, 0, 5, [], []))
        assert gateway.report_ended_claims(expired_ids=[7]) == [7]
        assert (await asyncio.wait_for(poll, 1)).ended_claim_ids == {0: [7]}

    run_with_gateway(run_scenario)


def test_members_with_many_claims_neither_enlarge_a_request_nor_delay_another_member():
    async def run_scenario(gateway):
        polls = [
            await gateway.start_poll(range(number * 10**6, number * 10**6 + 20_000), member_number=number)
            for number in range(2, 10)
        ]
        poll = await gateway.start_poll([7])
        assert len(gateway.report_ended_claims(expired_ids=[7])) <= 16_384
        assert (await asyncio.wait_for(poll, 1)).ended_claim_ids == {0: [7]}
        await asyncio.gather(*polls)

    run_with_gateway(run_scenario)


def test_incremental_poll_needs_its_predecessor_and_may_be_repeated():
    async def run_scenario(gateway):
        assert (await (await gateway.start_poll([9], poll_number=2, removed_claims=[]))).needs_all_claims
        await gateway.start_poll([7, 8], poll_number=3)
        poll = await gateway.start_poll([9], poll_number=4, removed_claims=encode_claims([8]))
        gateway.stream_expiries([7, 8, 9])
        assert (await poll).ended_claim_ids == {0: [7, 9]}
        retry = await gateway.start_poll([9], poll_number=4, removed_claims=encode_claims([8]))
        assert retry.result().ended_claim_ids == {0: [7, 9]}
        assert (await (await gateway.start_poll([], poll_number=6, removed_claims=[]))).needs_all_claims
        poll = await gateway.start_poll([], poll_number=5, removed_claims=encode_claims([7, 9]))
        assert (await poll).ended_claim_ids == {}

    run_with_gateway(run_scenario)


def test_freed_tags_wake_only_their_holders():
    async def run_scenario(gateway):
        gateway.page = FreedTagPage(b"", 1, holder_fingerprints={2: b"abcd"})
        other, own = [await gateway.start_poll([], freed_positions=bytes(8), member_number=n) for n in (1, 2)]
        gateway.notices.record_events(0, None, ShardEvents(0, 1, 0, [], []))
        await asyncio.sleep(20)
        assert own.result().freed_tags[0].fingerprints == b"abcd"
        assert not other.done()
        assert not (await other).freed_tags

    run_with_gateway(run_scenario)


def test_full_gateway_still_watches_the_claims_of_a_member_that_has_few(monkeypatch):
    monkeypatch.setattr(notices, "_MAX_TOTAL_CLAIMS", 2000)

    async def run_scenario(gateway):
        first, second = [await gateway.start_poll(range(2000), member_number=number) for number in (2, 3)]
        poll = await gateway.start_poll([2001])
        assert len((await asyncio.wait_for(second, 9)).ended_claim_ids[0]) == 2000
        gateway.stream_expiries([7, 2001])
        assert [(await done).ended_claim_ids for done in (first, poll)] == [{0: [7]}, {0: [2001]}]

    run_with_gateway(run_scenario)


def test_member_that_becomes_idle_counts_as_idle_without_a_new_claim():
    async def run_scenario(gateway):
        await gateway.start_poll([7], poll_number=1)
        assert not gateway.notices.has_idle_watcher
        poll = await gateway.start_poll([], wake_on_done=True, poll_number=2, removed_claims=[])
        assert gateway.notices.has_idle_watcher
        await poll

    run_with_gateway(run_scenario)


@pytest.mark.parametrize("cause", ["another gateway", "unreadable page"])
def test_watcher_that_has_missed_its_turn_does_not_wait_behind_all_others(cause):
    async def run_scenario(gateway):
        async def free_tags_repeatedly():
            for position in itertools.count(1):
                gateway.notices.record_events(0, None, ShardEvents(0, position, 0, [], []))
                await asyncio.sleep(0.4)

        polls = [await gateway.start_poll([], number, freed_positions=bytes(8)) for number in range(120)]
        if cause == "unreadable page":
            gateway.page = FreedTagPage(b"", 0)
        freeing = asyncio.create_task(free_tags_repeatedly())
        await asyncio.sleep(0.1)
        gateway.page = FreedTagPage(b"abcd", 1)
        if cause == "another gateway":
            polls.insert(0, await gateway.start_poll([], 120, freed_positions=bytes(8), poll_number=9))
        assert (await asyncio.wait_for(polls[0], 6)).freed_tags[0].fingerprints == b"abcd"
        await cancel_tasks([freeing, *polls])

    run_with_gateway(run_scenario)


def test_a_shard_may_be_listed_twice():
    async def run_scenario(gateway):
        request = WatchRecords(
            1, encode_claims([7]) + encode_claims([8]), False, b"", 25.0, claims_shares=True
        )
        poll = asyncio.create_task(gateway.notices.watch_records(Peer(Role.MEMBER, "", 1), request))
        await asyncio.sleep(0.001)
        gateway.report_ended_claims(expired_ids=[7])
        assert (await poll).ended_claim_ids == {0: [7]}

    run_with_gateway(run_scenario)


def test_pending_hints_of_one_member_are_bounded():
    async def run_scenario(gateway):
        polls = [await gateway.start_poll([], watcher_id=index) for index in range(300)]
        other_poll = await gateway.start_poll([], member_number=2)
        hints = np.zeros(2**15, SHARING_HINT_DTYPE)
        hints["registrant"] = 1 + np.arange(len(hints)) % 2
        gateway.notices.record_events(0, None, ShardEvents(0, 0, 0, [], [], hints.tobytes()))
        byte_counts = [len(reply.sharing_hints) for reply in await asyncio.gather(*polls)]
        assert 0 < sum(byte_counts) <= 16 * 2**20
        assert not any(count % SHARING_HINT_DTYPE.itemsize for count in byte_counts)
        assert len((await other_poll).sharing_hints) == hints.nbytes // 2

    run_with_gateway(run_scenario)


def test_idle_watcher_demands_its_claims_and_only_the_sessions_member_is_told():
    async def run_scenario(gateway):
        polls = [await gateway.start_poll([7], wake_on_done=True), await gateway.start_poll([8], 2)]
        holder, other = [await gateway.start_poll([], member_number=n, surplus_session_id=5) for n in (2, 3)]
        await asyncio.sleep(1)
        assert gateway.notices.create_cursors([0])[0].demanded_claim_ids == [7]
        assert set(gateway.notices.list_surplus_sessions()) == {5}
        gateway.notices.record_demand({5: 2})
        assert (await asyncio.wait_for(holder, 1)).has_demand
        assert not any(reply.has_demand for reply in await asyncio.gather(other, *polls))
        await asyncio.sleep(30)
        assert not gateway.notices.list_surplus_sessions()

    run_with_gateway(run_scenario)


@pytest.mark.parametrize("is_contested", [True, False])
def test_client_that_would_keep_all_freed_records_is_notified_last(is_contested):
    async def scenario(gateway):
        arguments = {"claim_ids": [7]} if is_contested else {"claim_ids": [], "freed_positions": bytes(8)}
        greedy = await gateway.start_poll(**arguments, member_number=1, claims_shares=False)
        sharing = await gateway.start_poll(**arguments, member_number=2)
        gateway.notices.record_events(0, None, ShardEvents(0, 1, 0, [7], []))
        await asyncio.sleep(4.9)
        assert (greedy.done(), sharing.done()) == (False, True)
        reply = await asyncio.wait_for(greedy, 1)
        assert reply.ended_claim_ids if is_contested else reply.freed_tags

    run_with_gateway(scenario)


@pytest.mark.parametrize("claims_shares", [True, False])
def test_only_a_client_that_claims_shares_signals_demand(claims_shares):
    async def scenario(gateway):
        poll = await gateway.start_poll([7], wake_on_done=True, claims_shares=claims_shares)
        await asyncio.sleep(2)
        assert bool(gateway.notices.create_cursors([0])[0].demanded_claim_ids) == claims_shares
        await cancel_tasks([poll])

    run_with_gateway(scenario)
