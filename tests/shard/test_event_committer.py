"""Which ledger events wait for the shard's next round of replication."""

import asyncio

import numpy as np
import pytest

from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import SessionExpired, UpdateAccepted
from bodega.protocol.shard_messages import TagState
from bodega.shard import event_committer
from tests.shard.shard_harness import run_scenario, wait_until


@pytest.fixture(autouse=True)
def unbounded_delay(monkeypatch):
    monkeypatch.setattr(event_committer, "_MAX_DELAY_SECONDS", 3600.0)
    monkeypatch.setattr(event_committer, "_MAX_ROUND_AGE_SECONDS", 3600.0)


async def append_delayed_event(harness, event):
    harness.ledger.append_event(event)
    await wait_until(lambda: harness.leader._leader._events._delayed_batch is not None)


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
