"""A leader's wall clock that was ahead has no effect once it is corrected."""

import contextlib

from bodega.ledger import commands
from tests.ledger.mean_ledger import Ledger


def test_last_seen_time_in_the_future_is_replaced(tmp_path):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        ledger.open_sessions(1)
        ledger.apply_command(commands.TickCommand(0, [], {}, 3_000_000))
        ledger.apply_command(commands.CloseCommand(session_id=1, member_number=1))
        ledger.advance_time(0, [commands.Opening(1, "")])
        assert ledger.state.get_member_totals()[1].last_seen_time == 1_000_000
        ledger.apply_command(commands.CloseCommand(session_id=max(ledger.live.sessions), member_number=1))
        assert ledger.state.get_member_totals()[1].last_seen_time == 1_000_000
