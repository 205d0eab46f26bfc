"""Takeover when more tags are freed at once than a shard lists."""

import asyncio

import pytest

from bodega.client.pipeline import overflow_lookups
from bodega.protocol.shard_messages import LookUpTags, ReadOverflowFilter, TagState
from bodega.simulation.deterministic.processes import ClientProfile
from bodega.transport.member_router import MemberRouter
from tests.client.simulated import simulate
from tests.simulation.scripting import ScriptedMember, create_texts
from tests.simulation.test_consensus_scenarios import check_scenario


def get_states_after_overflow(wait_seconds, delay_seconds_per_record):
    states = set()

    async def run_faults(cluster):
        texts, own_texts = create_texts("shared", 20), create_texts("own", 300)
        holders = [await ScriptedMember(cluster).open_session() for _ in range(2)]
        await holders[0].register_texts(texts[:10])
        await holders[0].claim_texts(texts)
        await holders[1].claim_texts(other_texts := create_texts("other", 20))
        survivor = cluster.add_client(
            ClientProfile(own_texts + texts, delay_seconds_per_record=delay_seconds_per_record)
        )
        survivor.start()
        cluster.network.filter_frame = lambda source, destination, frame: b"ListFreedTags" not in frame
        while TagState.CONTESTED in await holders[0].look_up_texts(other_texts):
            await asyncio.sleep(0.1)
        cluster.clear_faults()
        await asyncio.sleep(wait_seconds)
        states.update(await holders[0].look_up_texts(texts))
        assert TagState.UNCLAIMED in await holders[0].look_up_texts(own_texts)
        survivor.kill()

    check_scenario(run_faults, lease_seconds=10.0, settings={"shard": {"max_retained_freed_tags": 5}})
    return states


def test_busy_client_takes_over_only_the_freed_records_that_dropped_off_the_list():
    assert TagState.UNCLAIMED not in get_states_after_overflow(10, 0.5)


def test_lookups_that_start_during_the_search_find_the_freed_records(monkeypatch):
    monkeypatch.setattr(overflow_lookups, "MAX_CLAIM_TAGS", 2)
    assert TagState.UNCLAIMED not in get_states_after_overflow(10, 0.5)


def test_takeover_after_an_overflow_meets_its_deadline_with_hundreds_of_lookups(monkeypatch):
    """One record stands for a full request, which takes 0.15 s."""
    call_leader = MemberRouter.call_leader

    async def call_slowly(router, request, *arguments, **options):
        await asyncio.sleep(0.15 * isinstance(request, LookUpTags | ReadOverflowFilter))
        return await call_leader(router, request, *arguments, **options)

    max_count = overflow_lookups._MAX_UNFILTERED_RECORD_COUNT // overflow_lookups.MAX_CLAIM_TAGS
    monkeypatch.setattr(overflow_lookups, "_MAX_UNFILTERED_RECORD_COUNT", max_count)
    monkeypatch.setattr(overflow_lookups, "MAX_CLAIM_TAGS", 1)
    monkeypatch.setattr(MemberRouter, "call_leader", call_slowly)
    assert TagState.UNCLAIMED not in get_states_after_overflow(30, 5.0)


@pytest.mark.parametrize(
    "shard_count",
    [
        2,
        pytest.param(
            8, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K83: a filter per shard")
        ),
    ],
)
def test_takeover_after_overflows_meets_its_deadline_beside_a_python_trainer(monkeypatch, shard_count):
    """Beside such a trainer, the event loop was measured to receive one filter in 5 s."""
    call_leader, receive_lock = MemberRouter.call_leader, asyncio.Lock()

    async def call_slowly(router, request, *arguments, **options):
        if isinstance(request, ReadOverflowFilter):
            async with receive_lock:
                await asyncio.sleep(5.0 / overflow_lookups.FILTER_PAGE_COUNT)
        return await call_leader(router, request, *arguments, **options)

    @simulate(node_count=1, shard_count=shard_count, settings={"shard": {"max_retained_freed_tags": 1}})
    async def run_scenario(harness):
        texts = create_texts("shared", 200)
        holders = [harness.create_client(texts), harness.create_client(create_texts("other", len(texts)))]
        for holder in holders:
            await harness.train_task(await anext(holder.iter_tasks(len(texts))))
        async with harness.create_client(create_texts("own", 5000) + texts) as survivor:
            await anext(survivor.iter_tasks(10))
            await harness.wait_until(lambda: survivor.get_statistics().shared_record_count == len(texts))
            harness.cluster.network.filter_frame = lambda source, destination, frame: (
                b"ListFreedTags" not in frame
            )
            await asyncio.sleep(10)  # The gateway's pending poll ends.
            for holder in holders:
                await holder.close()
                await asyncio.sleep(0.5)
            harness.reconnect_all()
            await asyncio.sleep(29)
            assert harness.list_requests(survivor, ReadOverflowFilter)
            assert survivor.get_statistics().shared_record_count == 0

    monkeypatch.setattr(overflow_lookups, "_MAX_UNFILTERED_RECORD_COUNT", 0)
    monkeypatch.setattr(MemberRouter, "call_leader", call_slowly)
    run_scenario()
