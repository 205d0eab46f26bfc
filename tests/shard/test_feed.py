"""Which ledger events wait for the shard's next round of replication."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from bodega.protocol.errors import RequestRefusedError, SessionExpiredError
from bodega.protocol.ledger_messages import SessionExpired, SessionOpened, UpdateAccepted
from bodega.protocol.shard_messages import TagState
from bodega.shard import feed, feed_subscription
from tests.shard.shard_harness import run_ready_tasks, run_scenario, wait_until


@pytest.fixture(autouse=True)
def unbounded_delay(monkeypatch):
    monkeypatch.setattr(feed, "_ACCEPTANCE_DELAY_SECONDS", 3600.0)
    monkeypatch.setattr(feed, "_MAX_DELAY_SECONDS", 3600.0)
    monkeypatch.setattr(feed, "_MAX_ROUND_AGE_SECONDS", 3600.0)


async def append_delayed_event(harness, event):
    harness.ledger.append_event(event)
    await wait_until(lambda: harness.leader._leader.feed.read_position == len(harness.ledger.events))


def test_acceptance_is_proposed_together_with_the_next_claim(tmp_path):
    async def scenario(harness):
        session_id = await harness.open_session()
        await harness.claim_tags(session_id, [1])
        await append_delayed_event(harness, UpdateAccepted(session_id, 1, np.array([0, 1], "<u4").tobytes()))
        harness.leadership.is_paused = True
        claim = asyncio.create_task(harness.claim_tags(session_id, [2]))
        await wait_until(lambda: harness.leadership.pending)
        assert len(harness.leadership.pending) == 2
        harness.leadership.resume_commits()
        await claim
        assert await harness.lookup_tags([1]) == [TagState.DONE]

    run_scenario(tmp_path, scenario)


def test_only_an_expiry_that_frees_tags_is_committed_at_once(tmp_path):
    async def scenario(harness):
        holder_id, idle_id = await harness.open_session(), await harness.open_session(2)
        await harness.claim_tags(holder_id, [1])
        await append_delayed_event(harness, SessionExpired(idle_id))
        with pytest.raises(SessionExpiredError):
            await harness.claim_tags(idle_id, [2])
        harness.ledger.append_event(SessionExpired(holder_id))
        await wait_until(lambda: harness.leader.get_metrics()["session_count"] == 0)

    run_scenario(tmp_path, scenario)


def test_sessions_that_never_claim_cost_no_log_entry_and_delay_no_takeover(tmp_path):
    async def scenario(harness):
        holder_id = await harness.open_session()
        await harness.claim_tags(holder_id, [1])
        log_length = len(harness.log)
        for session_id in range(2, 42, 2):
            await append_delayed_event(harness, SessionOpened(session_id, 7))
            await append_delayed_event(harness, SessionExpired(session_id))
        assert len(harness.log) == log_length
        harness.ledger.append_event(SessionExpired(holder_id))
        await wait_until(lambda: harness.leader.get_metrics()["released_tags_total"] == 1)
        assert len(harness.log) == log_length + 1

    run_scenario(tmp_path, scenario)


def test_next_leader_reads_the_buffered_events_again(tmp_path):
    async def scenario(harness):
        session_id = await harness.open_session()
        await harness.claim_tags(session_id, [1])
        await append_delayed_event(harness, UpdateAccepted(session_id, 1, np.array([0, 1], "<u4").tobytes()))
        cursor = harness.leader._leader.feed.get_cursor()
        assert (cursor.saved_position, cursor.read_position) == (1, 2)
        await harness.change_leader()
        await wait_until(lambda: harness.leader.get_metrics()["done_tag_count"] == 1)

    run_scenario(tmp_path, scenario)


def test_full_buffer_stops_reading_until_the_log_takes_it(tmp_path, monkeypatch):
    monkeypatch.setattr(feed, "_MAX_BUFFER_BYTES", 1)

    async def scenario(harness):
        await harness.open_session()
        with mock.patch.object(
            harness.leadership, "propose_command", side_effect=RequestRefusedError("full")
        ):
            await append_delayed_event(harness, SessionOpened(2, 2))
            assert harness.leader._leader.feed.get_cursor() is None
        harness.ledger.append_event(SessionOpened(3, 3))
        await wait_until(lambda: harness.leader.get_metrics()["session_count"] == 3)

    run_scenario(tmp_path, scenario)


def test_claims_with_slack_wait_for_the_next_read_and_urgent_ones_do_not(tmp_path, monkeypatch):
    monkeypatch.setattr(feed_subscription, "_MAX_CLAIM_DELAY_SECONDS", 3600.0)
    monkeypatch.setattr(feed_subscription, "compute_batch_delay", lambda _: 3600.0)

    async def scenario(harness):
        await harness.open_session()
        await run_ready_tasks()
        now = asyncio.get_running_loop().time()
        waits = [asyncio.create_task(harness.subscription.wait_for_batch(now + s)) for s in (0, 60, 600)]
        await run_ready_tasks()
        assert [wait.done() for wait in waits] == [True, False, False]
        await harness.open_session()
        await asyncio.gather(*waits)

    run_scenario(tmp_path, scenario)
