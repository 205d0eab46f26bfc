"""Which requests wait for the batch interval, and for how long."""

import asyncio
import itertools
import random

import pytest

from bodega.gateway.batching import RequestBatcher
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.shard_messages import ClaimTags
from bodega.runtime.batch_interval import LONG_BATCH_INTERVAL_SECONDS, compute_batch_delay
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from bodega.transport.framing import HEADER, FrameKind
from tests.simulation.scripting import SHARD_GROUP, ScriptedMember
from tests.simulation.test_consensus_scenarios import check_scenario


def test_calls_are_released_together_and_wait_for_at_most_half_of_their_slack():
    async def hold_calls():
        loop = asyncio.get_running_loop()
        start_time, release_times = loop.time(), {}
        batcher = RequestBatcher(
            lambda: 1000.1 + loop.time() - start_time,
            lambda call: release_times.update({call: loop.time() - start_time}),
        )
        assert batcher.hold_call("urgent", 0.0) is None
        assert batcher.hold_call("too little slack", 0.7) is None
        assert batcher.hold_call("first", 0.9) == pytest.approx(start_time + 0.4)
        await asyncio.sleep(0.3)
        assert batcher.hold_call("second", 0.25)
        await asyncio.sleep(0.2)
        assert batcher.hold_call("long interval", 10.0, is_claim=True)
        assert batcher.hold_call("next interval", 10.0)
        await asyncio.sleep(2)
        expected_times = {"first": 0.4, "second": 0.4, "next interval": 0.9, "long interval": 1.9}
        assert release_times == pytest.approx(expected_times, abs=0.01)
        assert list(release_times) == list(expected_times)

    scheduler = Scheduler(random.Random(0))
    task = ProcessLoop(scheduler, "test").create_task(hold_calls())
    scheduler.run_until_done(task)
    task.result()


def test_timer_that_fires_early_is_not_set_for_the_same_instant():
    assert compute_batch_delay(1000.4995) == pytest.approx(0.5005)


def test_gateway_answers_calls_with_slack_together_and_an_urgent_call_at_once():
    async def run_faults(cluster):
        member = await ScriptedMember(cluster).open_session()
        frame_kinds = set()
        cluster.network.filter_frame = lambda _, __, frame: not frame_kinds.add(HEADER.unpack_from(frame)[2])

        async def time_call(delay_seconds, slack_seconds):
            await asyncio.sleep(delay_seconds)
            start_time = cluster.scheduler.now
            await member.router.call_leader(GetModelVersion(), slack_seconds=slack_seconds)
            return cluster.scheduler.now, cluster.scheduler.now - start_time

        times = await asyncio.gather(*(time_call(n / 40, 10.0 * (n % 2)) for n in range(40)))
        assert max(seconds for _, seconds in times[::2]) < 0.1
        assert max(seconds for _, seconds in times[1::2]) < 0.6
        end_times = sorted(end_time for end_time, _ in times[1::2])
        assert 1 <= sum(later - earlier > 0.4 for earlier, later in itertools.pairwise(end_times)) <= 2
        assert FrameKind.PROGRESS not in frame_kinds

    check_scenario(run_faults)


def test_distant_member_keeps_its_gateway_when_a_claim_is_slow_after_the_long_interval():
    async def run_faults(cluster):
        member = await ScriptedMember(cluster).open_session()
        await asyncio.sleep(20)  # The standbys connect.
        cluster.network.conditions.member_delay_seconds = 0.1
        first_link = member.router.gateways.current
        runtime = cluster.servers[first_link.process.name].server.context.runtime
        shard = cluster.find_leader(SHARD_GROUP).server.registry.host.get_state_machine(SHARD_GROUP)
        handle_request = shard.handle_request

        async def handle_slowly(peer, request):
            await asyncio.sleep(1)
            return await handle_request(peer, request)

        shard.handle_request = handle_slowly
        for index in range(5):
            delay_seconds = compute_batch_delay(runtime.get_unix_time(), LONG_BATCH_INTERVAL_SECONDS)
            await asyncio.sleep(delay_seconds - 0.09 + 0.04 * index)
            request = ClaimTags(0, member.session_id, bytes([index] * 16))
            await member.router.call_leader(request, slack_seconds=2 * LONG_BATCH_INTERVAL_SECONDS)
            assert member.router.gateways.current is first_link
            assert member.router.gateways._search is None
        del shard.handle_request

    check_scenario(run_faults, lease_seconds=60.0)
