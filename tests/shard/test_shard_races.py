"""Fixed scenarios for the races and refusals of the claim path."""

import asyncio
import itertools
import weakref
from unittest import mock

import numpy as np
import pytest

from bodega.protocol import limits
from bodega.protocol.errors import (
    AccessDeniedError,
    CorruptionError,
    FormatVersionError,
    HistoryLostError,
    InputError,
    InvariantError,
    NotLeaderError,
    OutcomeUnknownError,
    RequestRefusedError,
    SessionExpiredError,
)
from bodega.protocol.ledger_messages import EventBatch, SessionExpired, SessionOpened, UpdateAccepted
from bodega.protocol.receipts import sign_claims
from bodega.protocol.shard_messages import ClaimTags, Sharing, TagState
from bodega.runtime.checked_file import write_checked_file
from bodega.shard import claim_table
from bodega.shard.state import AddHolder, ApplyEvents, decode_command, encode_command
from bodega.shard.storage import CHECKPOINT_FILE_NAME, FORMAT_VERSION
from tests.shard.shard_harness import RECEIPT_KEY, create_tags, run_ready_tasks, run_scenario, wait_until

WON, CONTESTED, DONE, UNCLAIMED = TagState.WON, TagState.CONTESTED, TagState.DONE, TagState.UNCLAIMED


def test_no_reply_reflects_an_uncommitted_grant(tmp_path):
    async def scenario(harness):
        first, second = await harness.open_session(), await harness.open_session(2)
        harness.leadership.is_paused = True
        calls = [
            asyncio.create_task(harness.claim_tags(session, [1, 2])) for session in (first, first, second)
        ]
        await run_ready_tasks()
        lookup = asyncio.create_task(harness.lookup_tags([1, 3]))
        await run_ready_tasks()
        assert not any(call.done() for call in [*calls, lookup])
        log_length = len(harness.log)
        harness.leadership.resume_commits()
        winner, retry, loser = await asyncio.gather(*calls)
        assert len(harness.log) == log_length + 1
        assert winner == retry
        assert (winner.states, winner.offsets) == ([WON, WON], [0, 1])
        assert winner.receipt.mac == sign_claims(RECEIPT_KEY, first, 0, 2)
        assert (loser.states, loser.claim_ids) == ([CONTESTED, CONTESTED], [log_length + 1] * 2)
        assert await lookup == [CONTESTED, UNCLAIMED]

    run_scenario(tmp_path, scenario)


def test_grant_that_was_lost_with_the_term_is_forgotten(tmp_path):
    async def scenario(harness):
        first, second = await harness.open_session(), await harness.open_session(2)
        harness.leadership.is_paused = True
        call = asyncio.create_task(harness.claim_tags(first, [1]))
        await run_ready_tasks()
        await harness.end_term()
        with pytest.raises(OutcomeUnknownError):
            await call
        with pytest.raises(NotLeaderError):
            await harness.claim_tags(second, [1])
        await harness.start_term()
        assert (await harness.claim_tags(second, [1])).states == [WON]
        assert (await harness.claim_tags(first, [2])).offsets == [0]

    run_scenario(tmp_path, scenario)


def test_nothing_is_granted_behind_an_uncommitted_expiry(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        harness.leadership.is_paused = True
        harness.ledger.append_event(SessionExpired(session))
        await wait_until(lambda: harness.leadership.pending)
        call = asyncio.create_task(harness.claim_tags(session, [1]))
        await run_ready_tasks()
        assert not call.done()
        harness.leadership.resume_commits()
        with pytest.raises(SessionExpiredError):
            await call
        assert await harness.lookup_tags([1]) == [UNCLAIMED]

    run_scenario(tmp_path, scenario)


def test_compaction_keeps_takeovers_uncommitted_grants_and_unflushed_done_tags(tmp_path):
    async def scenario(harness):
        first, second = await harness.open_session(), await harness.open_session(2)
        await harness.claim_tags(first, range(200))
        await harness.claim_tags(second, [200])
        await harness.accept_update(first, (0, 1), (5, 6))
        await harness.leader.save_checkpoint()
        await harness.accept_update(first, (7, 8))
        await harness.expire_session(first)
        assert (await harness.claim_tags(second, [199, 7, 5])).states == [WON, DONE, DONE]
        harness.leadership.is_paused = True
        uncommitted = asyncio.create_task(harness.claim_tags(second, [198]))
        await wait_until(lambda: any(command for command, _ in harness.leadership.pending))
        await wait_until(lambda: harness.leader._leader.claim_table.row_count < 10)  # It compacts by itself.
        await harness.start_claim_table_rebuild()
        await wait_until(lambda: harness.leader._leader.claim_table._previous_table is None)
        harness.leadership.resume_commits()
        assert (await uncommitted).offsets == [2]
        assert await harness.lookup_tags([0, 1, 7, 198, 199, 200]) == [
            DONE,
            UNCLAIMED,
            DONE,
            *[CONTESTED] * 3,
        ]

    run_scenario(tmp_path, scenario, slice_tag_count=1)


def test_refused_claims_do_not_accumulate_in_the_claim_table(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        for start in range(0, 2000, 100):
            with pytest.raises(RequestRefusedError):
                await harness.claim_tags(session, range(start, start + 100))
            await wait_until(lambda: harness.leader._leader.claim_table.row_count <= 100)
        await harness.claim_tags(session, [])  # Any claim starts the rebuild that is due.
        await wait_until(lambda: harness.leader._leader.claim_table.row_count == 0)

    run_scenario(tmp_path, scenario, max_open_tags_per_member=0, slice_tag_count=1)


def test_claim_waits_for_a_session_that_the_feed_has_not_delivered(tmp_path):
    async def scenario(harness):
        call = asyncio.create_task(harness.claim_tags(1, [1]))
        await run_ready_tasks()
        harness.ledger.append_event(SessionOpened(1, 1))
        assert (await call).states == [WON]

    run_scenario(tmp_path, scenario)


def test_unknown_session_is_refused_and_not_reported_expired(tmp_path):
    async def scenario(harness):
        await wait_until(lambda: harness.leader._leader.is_ready)
        with pytest.raises(RequestRefusedError, match="before session 7 opened"):
            await harness.claim_tags(7, [1])

    run_scenario(tmp_path, scenario, readiness_timeout_seconds=0.01)


@pytest.mark.parametrize(
    ("tags", "member_number", "error_type", "message"),
    [
        (create_tags([1]), 2, AccessDeniedError, "another member"),
        (create_tags([1]) + b"\xff" * 16, 1, InputError, "index 1 does not belong to shard 0"),
        (create_tags([1]) + b"x", 1, InputError, "not a multiple of 16"),
        (create_tags(range(limits.MAX_CLAIM_TAGS + 1)), 1, InputError, "exceeds the limit"),
    ],
    ids=["foreign session", "foreign tag", "truncated tag", "too many tags"],
)
def test_invalid_claim_changes_nothing(tmp_path, tags, member_number, error_type, message):
    async def scenario(harness):
        session = await harness.open_session()
        with pytest.raises(error_type, match=message):
            await harness.send_request(ClaimTags(0, session, tags), member_number)
        assert await harness.lookup_tags([1]) == [UNCLAIMED]

    run_scenario(tmp_path, scenario)


def test_largest_claim_gets_distinct_offsets(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        for _ in range(2):
            result = await harness.claim_tags(session, range(limits.MAX_CLAIM_TAGS))
            assert result.offsets == list(range(limits.MAX_CLAIM_TAGS))
            await harness.change_leader()

    run_scenario(tmp_path, scenario)


def test_quota_refuses_only_new_grants_of_that_member(tmp_path):
    async def scenario(harness):
        session, other = await harness.open_session(), await harness.open_session(2)
        await harness.claim_tags(session, range(100))
        await harness.change_leader()
        with pytest.raises(RequestRefusedError, match="max_open_tags_per_member"):
            await harness.claim_tags(session, [100, 101])
        assert (await harness.claim_tags(session, [5])).offsets == [5]
        assert (await harness.claim_tags(other, [100])).states == [WON]
        await harness.accept_update(session, (0, 100))
        assert (await harness.claim_tags(session, [101])).offsets == [100]

    run_scenario(tmp_path, scenario, max_open_tags_per_member=100)


def test_low_disk_space_refuses_new_work_but_saves_updates(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        await harness.claim_tags(session, [1])
        harness.disk.free_bytes = 1000
        await harness.change_leader()
        with pytest.raises(RequestRefusedError, match="low on disk space: 1000 bytes"):
            await harness.claim_tags(session, [2])
        with pytest.raises(RequestRefusedError, match="low on disk space"):
            await harness.register_tags(1, [2])
        await harness.accept_update(session, (0, 1))
        assert await harness.lookup_tags([1, 2]) == [DONE, UNCLAIMED]

    run_scenario(tmp_path, scenario)


def test_registration_writes_only_changes(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        await harness.claim_tags(session, [3])
        await harness.accept_update(session, (0, 1))
        assert await harness.register_tags(1, [1, 2, 3]) == [Sharing.UNIQUE, Sharing.UNIQUE, Sharing.DONE]
        assert await harness.register_tags(2, [2]) == [Sharing.SHARED]
        await harness.replicas[1].save_checkpoint()
        await harness.change_leader()
        log_length = len(harness.log)
        assert await harness.register_tags(1, [1, 3]) == [Sharing.UNIQUE, Sharing.DONE]
        assert len(harness.log) == log_length
        assert await harness.register_tags(1, [2]) == [Sharing.SHARED]
        assert await harness.register_tags(3, [2, 3]) == [Sharing.SHARED, Sharing.DONE]
        assert decode_command(harness.log[-1]) == AddHolder(3, b"", create_tags([2]), 0)
        assert (
            await harness.replicas[0].compute_state_digest()
            == await harness.replicas[1].compute_state_digest()
        )

    run_scenario(tmp_path, scenario)


def test_long_session_keeps_only_its_open_claims(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        await harness.claim_tags(session, [0])
        for number in range(1, 50):
            await harness.claim_tags(session, [number])
            await harness.accept_update(session, (number, number + 1))
        assert harness.leader.get_metrics()["open_claim_count"] == 1
        assert len(harness.leader._leader.claim_table.get_session_tail(session).first_offsets) == 1

    run_scenario(tmp_path, scenario)


def test_update_of_offsets_that_are_not_open_stops_the_replica(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        await harness.claim_tags(session, range(4))
        await harness.accept_update(session, (0, 2))
        event = UpdateAccepted(session, 2, np.array([1, 3], "<u4").tobytes())
        with pytest.raises(InvariantError, match="only 1 of them are open"):
            harness.replicas[1].apply_command(100, encode_command(ApplyEvents(EventBatch(100, [event]))))

    run_scenario(tmp_path, scenario)


def test_update_of_offsets_whose_grant_was_lost_is_counted_and_the_shard_serves_on(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        await harness.claim_tags(session, range(4))
        await harness.accept_update(session, (2, 6))
        await harness.accept_update(session, (8, 9))
        assert await harness.lookup_tags(range(4)) == [CONTESTED, CONTESTED, DONE, DONE]
        assert [replica.get_metrics()["lost_tag_count"] for replica in harness.replicas] == [3, 3]
        with pytest.raises(HistoryLostError):
            await harness.send_request(ClaimTags(0, session, create_tags([7]), granted_count=9))
        assert await harness.lookup_tags([7]) == [UNCLAIMED]

    run_scenario(tmp_path, scenario)


def test_checkpoint_waits_for_the_size_of_the_open_claims(tmp_path):
    async def scenario(harness):
        await harness.claim_tags(await harness.open_session(), range(1000))
        assert [harness.leader.is_checkpoint_due(count) for count in (99, 100)] == [False, True]
        assert await harness.leader.save_checkpoint() == len(harness.log)
        assert [harness.leader.is_checkpoint_due(count) for count in (15_999, 16_000)] == [False, True]

    run_scenario(tmp_path, scenario, checkpoint_log_bytes=100, checkpoint_spread=0.0)


def test_damaged_or_newer_checkpoint_is_refused_and_left_untouched(tmp_path):
    async def scenario(harness):
        (tmp_path / "third").mkdir()
        path = tmp_path / "third" / CHECKPOINT_FILE_NAME
        write_checked_file(harness.disk, path, {}, FORMAT_VERSION + 1)
        content = path.read_bytes()
        with pytest.raises(FormatVersionError):
            await harness.open_replica("third")
        assert path.read_bytes() == content
        path.write_bytes(content[:-1])
        with pytest.raises(CorruptionError):
            await harness.open_replica("third")

    run_scenario(tmp_path, scenario)


def test_position_without_events_is_committed_once(tmp_path, monkeypatch):
    monkeypatch.setattr("bodega.shard.feed._MAX_DELAY_SECONDS", 0.01)
    monkeypatch.setattr("bodega.shard.feed_subscription.compute_batch_delay", lambda _: 0.005)

    async def scenario(harness):
        feed = harness.leader._leader.feed
        read_events = harness.ledger.call_leader = mock.Mock(wraps=harness.ledger.call_leader)

        async def wait_for_reads(read_count):
            read_events.reset_mock()
            await wait_until(lambda: read_events.call_count > read_count)

        await wait_for_reads(1)  # A term's first batch has no delay.
        harness.ledger.append_event(None)
        await wait_for_reads(20)
        assert len(harness.log) == 1, "the position must be committed although no request waits for it"
        await harness.wait_until_saved()
        with feed.suspend_delays():
            await wait_for_reads(2)
        assert len(harness.log) == 1

    run_scenario(tmp_path, scenario)


def test_claims_of_one_batch_fail_separately(tmp_path):
    async def scenario(harness):
        session, expired = await harness.open_session(), await harness.open_session()
        await harness.expire_session(expired)
        first, foreign, late, second = await asyncio.gather(
            harness.claim_tags(session, [1, 2]),
            harness.send_request(ClaimTags(0, session, create_tags([3]) + b"\xff" * 16)),
            harness.claim_tags(expired, [3]),
            harness.claim_tags(session, [3, 2]),
            return_exceptions=True,
        )
        assert (type(foreign), type(late)) == (InputError, SessionExpiredError)
        assert (first.offsets, second.offsets) == ([0, 1], [2, 1])

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("step_count", range(8))
def test_claim_that_arrives_while_the_term_ends_is_answered(tmp_path, step_count):
    async def scenario(harness):
        session = await harness.open_session()
        ending = asyncio.create_task(harness.end_term())
        for _ in range(step_count):
            await asyncio.sleep(0)
        with pytest.raises((NotLeaderError, OutcomeUnknownError)):
            await asyncio.wait_for(harness.claim_tags(session, [1]), 30)
        await ending
        await harness.start_term()

    run_scenario(tmp_path, scenario)


def test_claims_survive_the_growth_of_the_claim_table(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        batches = [range(start, start + 10_000) for start in range(0, 200_000, 10_000)]
        for _ in range(2):
            for numbers in batches:
                assert (await harness.claim_tags(session, numbers)).offsets == list(numbers)
            await wait_until(lambda: not harness.leader._leader.claim_table.needs_rebuild())
            await harness.change_leader()

    run_scenario(tmp_path, scenario, checkpoint_log_bytes=160)


@pytest.mark.parametrize("moved_claim_count", range(1, 6))
def test_claims_change_correctly_during_a_rebuild(tmp_path, monkeypatch, moved_claim_count):
    async def scenario(harness):
        first, second, third = [await harness.open_session(number) for number in (1, 2, 3)]
        for session, start in ((first, 0), (second, 4), (first, 8), (second, 12)):
            await harness.claim_tags(session, range(start, start + 4))
        await harness.accept_update(second, (0, 1))
        is_resumed = asyncio.Event()

        async def pause_rebuild(steps, _):
            list(itertools.islice(steps, moved_claim_count))
            await is_resumed.wait()
            list(steps)

        monkeypatch.setattr(claim_table, "_run_in_slices", pause_rebuild)
        await harness.start_claim_table_rebuild()
        await harness.accept_update(first, (0, 5))
        await harness.accept_update(second, (5, 6))
        await harness.expire_session(second)
        result = await harness.claim_tags(third, [0, 4, 5, 9, 12, 13])
        assert result.states == [DONE, DONE, WON, CONTESTED, WON, DONE]
        expected = [*[DONE] * 5, CONTESTED, *[UNCLAIMED] * 2, DONE, *[CONTESTED] * 4, DONE, *[UNCLAIMED] * 2]
        assert await harness.lookup_tags(range(16)) == expected
        is_resumed.set()
        await wait_until(lambda: harness.leader._leader.claim_table._previous_table is None)
        assert await harness.lookup_tags(range(16)) == expected
        assert (await harness.claim_tags(first, [11, 9])).offsets == [7, 5]

    run_scenario(tmp_path, scenario)


def test_checkpoint_of_many_parts_restores_the_same_state(tmp_path):
    async def scenario(harness):
        for start in range(0, 600_000, 60_000):
            session = await harness.open_session()
            for first_number in range(start, start + 60_000, 15_000):
                await harness.claim_tags(session, range(first_number, first_number + 15_000))
            await harness.accept_update(session, (0, 2), (5, 6))
        await harness.open_session()
        assert await harness.replicas[1].save_checkpoint() == len(harness.log)
        await harness.replicas[1].close()
        harness.replicas[1] = await harness.open_replica("second")
        assert await harness.replicas[1].compute_state_digest() == await harness.leader.compute_state_digest()

    run_scenario(tmp_path, scenario)


def test_claims_are_evaluated_while_earlier_batches_stay_uncommitted(tmp_path):
    async def scenario(harness):
        session = await harness.open_session()
        harness.leadership.is_paused = True
        calls = []
        for number in range(6):
            calls.append(asyncio.create_task(harness.claim_tags(session, [number])))
            await wait_until(lambda: len(harness.leadership.pending) == len(calls))
        calls[-1].cancel()
        calls.append(asyncio.create_task(harness.claim_tags(session, [6])))
        harness.leadership.resume_commits()
        del calls[5]
        assert [result.offsets for result in await asyncio.gather(*calls)] == [[0], [1], [2], [3], [4], [6]]

    run_scenario(tmp_path, scenario, batch_interval_seconds=0.005)


def test_the_end_of_a_term_frees_the_claim_table_without_a_garbage_collection(tmp_path):
    async def scenario(harness):
        await harness.claim_tags(await harness.open_session(), range(100))
        leader = harness.leader._leader  # Like the tracebacks of its cancelled tasks.
        row_table_reference = weakref.ref(leader.claim_table._table)
        await harness.change_leader()
        assert row_table_reference() is None

    run_scenario(tmp_path, scenario)
