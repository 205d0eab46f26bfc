"""P1 and P2 across a restore: the new history starts with exactly the restore point's updates and tags."""

from typing import NamedTuple

from msgspec.structs import replace

from bodega.protocol.ledger_messages import AcceptedUpdate, ListUpdates
from bodega.simulation.history.calls import Call
from bodega.simulation.history.report import CheckReport, Promise
from bodega.simulation.history.sessions import get_listed_updates


class RestoredPrefix(NamedTuple):
    """What the replaced run had accepted at the cut, according to its history rather than to the backup."""

    updates: tuple[AcceptedUpdate, ...] = ()
    tags: bytes = b""
    exclusion_calls: tuple[Call, ...] = ()  # From `carry_exclusion_calls`. They include those after the cut.


def check_restored_updates(history: list[Call], prefix: RestoredPrefix, report: CheckReport) -> list[Call]:
    """Return `history` without the updates of `prefix`, which no call in it has submitted."""
    listed_updates = {update.update_number: update for update in get_listed_updates(history)}
    for expected in prefix.updates:
        listed = listed_updates.get(expected.update_number)
        report.require(Promise.P1, listed == expected, f"the restore has changed {expected} to {listed}")
    return [
        replace(call, response=[u for u in call.response if u.update_number > len(prefix.updates)])
        if isinstance(call.request, ListUpdates) and call.has_succeeded
        else call
        for call in history
    ]
