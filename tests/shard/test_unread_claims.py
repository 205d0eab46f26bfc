"""Claims on an index whose buckets are not in the page cache."""

import asyncio

import numpy as np
import pytest

from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.shard_messages import ClaimTags, TagState
from tests.index.test_tag_index import pause_disk_read
from tests.shard.shard_harness import create_tags, run_scenario

WON, CONTESTED, DONE, UNREAD = TagState.WON, TagState.CONTESTED, TagState.DONE, TagState.UNREAD


async def flush_done_tags(harness, numbers):
    session_id = await harness.open_session()
    await harness.claim_tags(session_id, numbers)
    await harness.accept_update(session_id, 0, len(numbers))
    await harness.leader.save_checkpoint()
    await harness.end_term()  # The next term's claim table no longer has them.
    await harness.start_term()


async def prepare_cold_index(harness):
    await flush_done_tags(harness, range(100))
    return await harness.open_session(), *pause_disk_read(harness.leader._storage.done)


async def claim_without_waiting(harness, session_id, numbers):
    request = ClaimTags(0, session_id, create_tags(numbers), skip_disk_reads=True)
    return list((await asyncio.wait_for(harness.send_request(request), 30)).states)


def test_new_tags_are_granted_while_another_claim_waits_for_the_disk(tmp_path):
    async def scenario(harness):
        session_id, is_waiting, may_continue = await prepare_cold_index(harness)
        other_id = await harness.open_session(2)
        waiting = asyncio.create_task(harness.claim_tags(other_id, [1, 200, 201]))
        await is_waiting.wait()
        assert await claim_without_waiting(harness, session_id, [200, 2, 202]) == [WON, UNREAD, WON]
        may_continue.set()
        assert (await waiting).states == [DONE, CONTESTED, WON]
        assert (await harness.claim_tags(session_id, [2, 200])).states == [DONE, WON]

    run_scenario(tmp_path, scenario)


def test_filter_error_is_unread_and_then_granted(tmp_path):
    async def scenario(harness):
        session_id, _, may_continue = await prepare_cold_index(harness)
        numbers = np.arange(1000, 17_000)
        errors = numbers[np.array(await claim_without_waiting(harness, session_id, numbers)) == UNREAD]
        assert 0 < len(errors) < 200
        may_continue.set()
        assert set((await harness.claim_tags(session_id, errors)).states) == {WON}
        # The claim table now answers for them, as it must for a repeated request.
        assert set(await claim_without_waiting(harness, session_id, numbers)) == {WON}

    run_scenario(tmp_path, scenario)


def test_claim_that_waited_for_the_disk_checks_its_session_again(tmp_path):
    async def scenario(harness):
        session_id, is_waiting, may_continue = await prepare_cold_index(harness)
        waiting = asyncio.create_task(harness.claim_tags(session_id, [1, 200]))
        await is_waiting.wait()
        await harness.expire_session(session_id)
        may_continue.set()
        with pytest.raises(SessionExpiredError):
            await waiting
        assert await harness.lookup_tags([200]) == [TagState.UNCLAIMED]

    run_scenario(tmp_path, scenario)


def test_lookup_is_repeated_if_a_flush_precedes_its_batch(tmp_path):
    async def scenario(harness):
        session_id, _, may_continue = await prepare_cold_index(harness)
        may_continue.set()
        other_id = await harness.open_session(2)
        batcher = harness.leader._leader._batcher
        submit_claim = batcher.submit_claim

        async def submit_after_flush(member_number, request, lookup):
            if lookup is not None:
                batcher.submit_claim = submit_claim
                await harness.claim_tags(other_id, [200])
                await harness.accept_update(other_id, 0, 1)
                await harness.leader.save_checkpoint()
                await harness.start_claim_table_rebuild()
                while harness.leader._leader.claim_table._previous_table is not None:
                    await asyncio.sleep(0)
            return await submit_claim(member_number, request, lookup)

        batcher.submit_claim = submit_after_flush
        assert (await harness.claim_tags(session_id, [1, 200])).states == [DONE, DONE]

    run_scenario(tmp_path, scenario)


def test_done_tag_is_read_from_the_disk_only_once(tmp_path):
    async def scenario(harness):
        session_id, _, may_continue = await prepare_cold_index(harness)
        may_continue.set()
        assert (await harness.claim_tags(session_id, [1])).states == [DONE]
        assert await claim_without_waiting(harness, session_id, [1]) == [DONE]
        assert await claim_without_waiting(harness, session_id, [1, 2, 200]) == [DONE, UNREAD, WON]

    run_scenario(tmp_path, scenario)
