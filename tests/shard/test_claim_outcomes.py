import pytest

from bodega.protocol.gateway_messages import ShardCursor
from bodega.shard import claim_outcomes
from tests.shard.shard_harness import run_scenario


async def create_claim(harness, numbers):
    session = await harness.open_session()
    await harness.claim_tags(session, numbers)
    return session, len(harness.log)


def find_ended_claims(harness, claim_ids):
    position = harness.leader.collect_events(None).ledger_position
    events = harness.leader.collect_events(ShardCursor(position, 0, claim_ids))
    return events.expired_claim_ids, events.done_claim_ids


def test_claim_ends_when_all_of_its_tags_are_done_or_its_session_expires(tmp_path):
    async def scenario(harness):
        session, claim_id = await create_claim(harness, [1, 2])
        other_session, other_claim_id = await create_claim(harness, [3])
        claim_ids = [claim_id, other_claim_id, 10**6]  # The last is ahead of this replica's log.
        await harness.accept_update(session, (0, 1))
        assert find_ended_claims(harness, claim_ids) == ([], [])
        await harness.accept_update(session, (1, 2))
        assert find_ended_claims(harness, claim_ids) == ([], [claim_id])
        await harness.expire_session(other_session)
        assert find_ended_claims(harness, claim_ids) == ([other_claim_id], [claim_id])

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize(("changes_leader", "max_remembered_count"), [(True, 9), (False, 0)])
def test_forgotten_outcome_counts_as_an_expiry(tmp_path, monkeypatch, changes_leader, max_remembered_count):
    monkeypatch.setattr(claim_outcomes, "_MAX_REMEMBERED_EXPIRIES", max_remembered_count)

    async def scenario(harness):
        session, claim_id = await create_claim(harness, [1])
        await harness.expire_session(session)
        if changes_leader:
            await harness.change_leader()
            await harness.wait_until_saved()
        assert find_ended_claims(harness, [claim_id]) == ([claim_id], [])

    run_scenario(tmp_path, scenario)


def test_stream_has_each_ended_claim_after_the_cursor_or_shows_a_gap(tmp_path, monkeypatch):
    monkeypatch.setattr(claim_outcomes, "_MAX_STREAMED_CLAIMS", 4)

    async def scenario(harness):
        claims = [await create_claim(harness, [number]) for number in range(3)]
        cursor = ShardCursor(harness.leader.collect_events(None).ledger_position, 0, [])
        await harness.accept_update(claims[0][0], (0, 1))
        await harness.expire_session(claims[1][0])
        events = harness.leader.collect_events(cursor)
        assert (events.done_claim_ids, events.expired_claim_ids) == ([claims[0][1]], [claims[1][1]])
        assert events.start_position == cursor.ledger_position
        await harness.expire_session(claims[2][0])
        assert harness.leader.collect_events(cursor).start_position > cursor.ledger_position
        events = harness.leader.collect_events(ShardCursor(events.ledger_position, 0, []))
        assert (events.done_claim_ids, events.expired_claim_ids) == ([], [claims[2][1]])

    run_scenario(tmp_path, scenario)
