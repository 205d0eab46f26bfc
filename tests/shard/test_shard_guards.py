"""A shard's refusals and invariants, and the answers that need a confirmed term."""

import asyncio

import numpy as np
import pytest

from bodega.index.registrant_table import RegistrantTable
from bodega.index.row_table import RowTable
from bodega.protocol import errors, limits
from bodega.protocol.history import START_MARK
from bodega.protocol.ledger_messages import EventBatch, FeedReply, UpdateAccepted
from bodega.protocol.records.tags import TAG_BYTES, decode_tags
from bodega.protocol.run.backup_messages import ReadDoneTags
from bodega.protocol.shard_messages import LookUpTags, RegisterTags, TagState, WaitUntilSaved
from bodega.shard import done_export, leader
from bodega.shard.claim_kernels import claim_tags
from bodega.shard.state import ApplyEvents, GrantTags, encode_command
from bodega.transport.call_times import CallTimes, current_call_times
from tests.index.index_harness import overwrite_bytes
from tests.shard.shard_harness import create_tags, run_ready_tasks, run_scenario, wait_until


@pytest.mark.parametrize("request_type", [LookUpTags, RegisterTags])
def test_foreign_tag_or_oversized_request_is_refused(tmp_path, request_type):
    async def scenario(harness):
        with pytest.raises(errors.InputError, match="does not belong"):
            await harness.send_request(request_type(0, b"\xff" * TAG_BYTES))
        tag_count = max(limits.MAX_CLAIM_TAGS, limits.MAX_REGISTER_TAGS) + 1
        with pytest.raises(errors.InputError, match="exceeds the limit"):
            await harness.send_request(request_type(0, bytes(TAG_BYTES * tag_count)))

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("operation", ["claim", "register"])
def test_request_whose_timeout_has_ended_has_no_effect(tmp_path, operation):
    async def scenario(harness):
        session_id = await harness.open_session()
        expected_sharing = await harness.register_tags(2, [2])
        expiry_time = asyncio.get_running_loop().time() - 1
        token = current_call_times.set(CallTimes(expiry_time, expiry_time))
        with pytest.raises(errors.RequestRefusedError, match="timeout ended"):
            await (
                harness.claim_tags(session_id, [1]) if operation == "claim" else harness.register_tags(1, [1])
            )
        current_call_times.reset(token)
        assert await harness.lookup_tags([1]) == [TagState.UNCLAIMED]
        assert await harness.register_tags(2, [1]) == expected_sharing

    run_scenario(tmp_path, scenario)


def test_registration_without_a_log_entry_waits_for_a_confirmed_term(tmp_path):
    async def scenario(harness):
        await harness.register_tags(1, [1])
        harness.leadership.is_paused = True
        call = asyncio.create_task(harness.register_tags(1, [1]))
        await wait_until(lambda: call.done() or harness.leadership.pending)
        assert not call.done()
        harness.leadership.resume_commits()
        await call

    run_scenario(tmp_path, scenario)


def test_leader_of_an_ended_term_answers_nothing(tmp_path):
    """Its claim table is closed, and its state may have been changed by the next leader."""

    async def scenario(harness):
        session_id = await harness.open_session()
        old_leader = harness.leader._leader
        poll = asyncio.create_task(harness.send_request(WaitUntilSaved(0, 99, 30.0)))
        await run_ready_tasks()
        await harness.end_term()
        await harness.start_term()
        for call in (poll, old_leader.wait_until_ready()):
            with pytest.raises(errors.NotLeaderError):
                await call
        await harness.wait_until_saved()
        new_leader, harness.leader._leader = harness.leader._leader, old_leader
        old_leader.is_ready = True  # As for a request that was admitted before the term ended.
        for call in (
            harness.claim_tags(session_id, [1]),
            harness.lookup_tags([1]),
            harness.register_tags(1, [1]),
        ):
            with pytest.raises(errors.NotLeaderError, match="no longer leads"):
                await asyncio.wait_for(call, 5)
        harness.leader._leader = new_leader

    run_scenario(tmp_path, scenario)


def test_leader_refuses_requests_until_it_has_loaded_its_claims(tmp_path):
    async def scenario(harness):
        with pytest.raises(errors.RequestRefusedError, match="loading"):
            await harness.lookup_tags([1])

    async def load_for_ever(_):
        await asyncio.Event().wait()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(leader.ClaimTable, "restore_claims", load_for_ever)
        run_scenario(tmp_path, scenario, readiness_timeout_seconds=0.0)


def test_shard_that_is_inconsistent_with_the_ledger_refuses_requests_once_its_term_is_confirmed(tmp_path):
    async def refuse_feed(*_):
        return FeedReply(0, START_MARK, {}, {0: errors.encode_error(errors.HistoryLostError("injected"))})

    async def scenario(harness):
        await harness.wait_until_saved()
        harness.leadership.is_paused, harness.ledger.call_leader = True, refuse_feed
        await wait_until(lambda: harness.leadership.pending or harness.leader._leader.feed.inconsistency)
        assert harness.leader._leader.feed.inconsistency is None
        harness.leadership.resume_commits()
        await wait_until(lambda: harness.leader._leader.feed.inconsistency)
        with pytest.raises(errors.RequestRefusedError, match="different times"):
            await harness.lookup_tags([1])

    run_scenario(tmp_path, scenario)


def test_session_cannot_overflow_its_offsets(tmp_path, monkeypatch):
    monkeypatch.setattr(leader, "_MAX_GRANTED_COUNT", 1)

    async def scenario(harness):
        session_id = await harness.open_session()
        await harness.claim_tags(session_id, [1, 2])
        with pytest.raises(errors.QuotaExceededError, match="offsets"):
            await harness.claim_tags(session_id, [3])

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize(
    "command", [GrantTags(9, create_tags([1])), ApplyEvents(EventBatch(0, []))], ids=type
)
def test_impossible_log_entry_is_an_invariant_error(tmp_path, command):
    async def scenario(harness):
        with pytest.raises(errors.InvariantError):
            harness.replicas[1].apply_command(1, encode_command(command))

    run_scenario(tmp_path, scenario)


def test_tag_that_is_accepted_twice_is_an_invariant_error(tmp_path):
    async def scenario(harness):
        session_id = await harness.open_session()
        await harness.claim_tags(session_id, range(4))
        await harness.accept_update(session_id, 1, 2)
        assert (await harness.lookup_tags([1])) == [TagState.DONE]
        for bounds in ([0, 4], [0, 2]):
            event = UpdateAccepted(session_id, 2, np.array(bounds, "<u4").tobytes())
            replica = await harness.open_replica(f"replica {bounds}")
            with pytest.raises(errors.InvariantError, match="are open"):
                replica.apply_command(99, encode_command(ApplyEvents(EventBatch(99, [event]))))
            await replica.close()

    run_scenario(tmp_path, scenario)


def test_claim_beyond_the_capacity_of_the_table_is_an_invariant_error():
    table = RowTable(0, 1)
    table.clear_rows()
    tags = decode_tags(create_tags(range(table.capacity + 1)))
    with pytest.raises(errors.InvariantError, match="capacity"):
        claim_tags(table, tags, np.zeros(len(tags), np.uint64), np.ones(2, np.uint64))


@pytest.mark.parametrize("pattern", ["checkpoint", "done-*"])
def test_damaged_file_is_not_exported(tmp_path, pattern):
    async def scenario(harness):
        session_id = await harness.open_session()
        await harness.claim_tags(session_id, range(500))
        await harness.accept_update(session_id, 0, 500)
        await harness.leader.save_checkpoint()
        (path,) = (tmp_path / "first").glob(pattern)
        overwrite_bytes(path, path.stat().st_size - 100, b"damage")
        (tmp_path / "export").mkdir()
        with pytest.raises(errors.CorruptionError):
            await harness.leader.export_snapshot(tmp_path / "export")

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("lookup_count", [1, 2])
def test_registration_stops_if_its_term_ends_during_a_lookup(tmp_path, monkeypatch, lookup_count):
    async def scenario(harness):
        finish_lookup, results = leader.finish_lookup, []

        async def end_term_after_lookup(*arguments):
            results.append(await finish_lookup(*arguments))
            harness.leader._leader._has_ended = len(results) >= lookup_count
            return results[-1]

        monkeypatch.setattr(leader, "finish_lookup", end_term_after_lookup)
        with pytest.raises(errors.NotLeaderError, match="no longer leads"):
            await harness.register_tags(1, [1])
        assert len(results) == lookup_count

    run_scenario(tmp_path, scenario)


def test_backup_gets_no_done_tags_before_its_ledger_position_is_saved(tmp_path, monkeypatch):
    monkeypatch.setattr(done_export, "POSITION_WAIT_SECONDS", 0.0)

    async def scenario(harness):
        with pytest.raises(errors.RequestRefusedError, match="has not saved"):
            await harness.send_request(
                ReadDoneTags(0, 99, after_update_number=0, last_update_number=1, first_prefix=0)
            )

    run_scenario(tmp_path, scenario)


def test_full_registrant_table_refuses_rows():
    table = RegistrantTable(0, 1)
    table.row_count = table.capacity
    with pytest.raises(errors.InvariantError, match="exceed"):
        table.add_rows(decode_tags(create_tags([1])), 1)
