"""A repeated opening reports the lease that its session has."""

import pytest

from bodega.ledger import commands
from tests.ledger.mean_ledger import Ledger


@pytest.mark.parametrize("later_seconds", [5.0, 900.0])
def test_repeated_opening_reports_the_lease_of_the_first(tmp_path, later_seconds):
    ledger = Ledger(tmp_path)
    ledger.open_sessions(0)
    tick = commands.TickCommand(0, [commands.Opening(1, "member", 77)], {}, 1_000_000)
    ledger.apply_command(commands.SettingsCommand({"lease_seconds": 20.0}))
    [first] = ledger.apply_command(tick)
    ledger.apply_command(commands.SettingsCommand({"lease_seconds": later_seconds}))
    [repeated] = ledger.apply_command(tick)
    assert (repeated.session_id, repeated.lease_seconds) == (first.session_id, 20.0)
