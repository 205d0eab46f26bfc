"""Requests that reach the state machine after their session has ended."""

import asyncio
import contextlib

import msgspec
import pytest

from bodega.ledger.commands import CloseCommand, Opening, TickCommand, TimelineCommand
from bodega.ledger.weights.update_recorder import MAX_REFUSAL_COUNT
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import Rejection
from tests.ledger.mean_ledger import Ledger

OPENING_TICK = TickCommand(0, [Opening(99, "member", opening_id=7)], {})


def test_overlap_verdict_is_repeated_after_the_session_ends_and_a_restart(ledger, tmp_path):
    ledger.apply_command(first := ledger.create_acceptance(1))
    overlapping = [msgspec.structs.replace(first, update_id=f"u{index}") for index in range(20)]
    for command in [*overlapping, *[overlapping[-1]] * 20]:
        assert ledger.apply_command(command).rejection == Rejection.OFFSETS_ALREADY_ACCEPTED
    assert ledger.submit_update(1).accepted
    ledger.apply_command(CloseCommand(1, 1))
    asyncio.run(ledger.database.save_state(ledger.live))
    with contextlib.closing(Ledger(tmp_path)) as restarted:
        for command in overlapping:
            assert restarted.apply_command(command).rejection == Rejection.OFFSETS_ALREADY_ACCEPTED


def test_rejections_of_many_sessions_are_repeated_to_their_member_around_a_checkpoint(ledger, tmp_path):
    rejected_commands, expected_verdicts = [], []

    def reject_updates():
        ledger.advance_time(0, [Opening(1, "")])
        ledger.apply_command(first := ledger.create_acceptance(1, session_id=ledger.live.position))
        outlier = ledger.create_acceptance(1, norm=1e9, session_id=first.session_id)
        for command in (outlier, msgspec.structs.replace(first, update_id="overlap")):
            rejected_commands.append(command)
            expected_verdicts.append(ledger.apply_command(command))
        ledger.apply_command(CloseCommand(first.session_id, 1))

    async def reject_during_checkpoint():
        asyncio.get_running_loop().call_soon(reject_updates)
        await ledger.database.save_state(ledger.live)

    for _ in range(2 * MAX_REFUSAL_COUNT):
        reject_updates()
    asyncio.run(reject_during_checkpoint())
    assert list(map(ledger.apply_command, rejected_commands)) == expected_verdicts
    asyncio.run(ledger.database.save_state(ledger.live))
    (snapshot_directory := tmp_path / "snapshot").mkdir()
    asyncio.run(ledger.database.copy_to(snapshot_directory))
    with contextlib.closing(Ledger(snapshot_directory)) as replica:
        assert list(map(replica.apply_command, rejected_commands)) == expected_verdicts
        other_command = msgspec.structs.replace(rejected_commands[0], member_number=2)
        assert replica.apply_command(other_command).rejection == Rejection.SESSION_EXPIRED


@pytest.mark.parametrize(("rule_version", "expected_lost_count"), [(3, 1), (4, 0)])
def test_repeated_opening_of_a_closed_session_is_no_lost_lease(ledger, rule_version, expected_lost_count):
    ledger.apply_command(TimelineCommand(2, rule_version))
    [lease] = ledger.apply_command(OPENING_TICK)
    ledger.apply_command(CloseCommand(lease.session_id, 99))
    [result] = ledger.apply_command(OPENING_TICK)
    ledger.advance_time(1000)
    assert ledger.live.members[99].lost_lease_count == expected_lost_count
    assert isinstance(result, SessionExpiredError) == (rule_version == 4)


def test_opening_whose_reply_was_lost_for_a_whole_lease_gets_a_new_session(ledger):
    [first_lease] = ledger.apply_command(OPENING_TICK)
    ledger.advance_time(1000)
    [second_lease] = ledger.apply_command(OPENING_TICK)
    assert second_lease.session_id > first_lease.session_id
