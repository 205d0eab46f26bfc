"""Requests that reach the state machine after their session has ended."""

import asyncio
import contextlib

import msgspec
import pytest

from bodega.ledger.commands import CloseCommand, Opening, TickCommand, TimelineCommand
from bodega.ledger.update_recorder import MAX_REFUSAL_COUNT
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import Rejection
from tests.ledger.mean_ledger import Ledger

OPENING_TICK = TickCommand(0, [Opening(99, "member", opening_id=7)], {})


def test_overlap_verdict_is_repeated_after_the_session_ends_and_a_restart(ledger, tmp_path):
    ledger.apply_command(first := ledger.create_acceptance(1))
    overlapping = [msgspec.structs.replace(first, update_id=f"u{index}") for index in range(20)]
    for command in [*overlapping, *[overlapping[-1]] * 20]:
        assert ledger.apply_command(command).rejection == Rejection.OFFSETS_ALREADY_ACCEPTED
    assert len(ledger.live.overlaps[1]) == MAX_REFUSAL_COUNT
    assert ledger.submit_update(1).accepted
    ledger.apply_command(CloseCommand(1, 1))
    asyncio.run(ledger.database.save_state(ledger.live))
    with contextlib.closing(Ledger(tmp_path)) as restarted:
        for command in overlapping[-MAX_REFUSAL_COUNT:]:
            assert restarted.apply_command(command).rejection == Rejection.OFFSETS_ALREADY_ACCEPTED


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
