"""Reads the ledger's log of the operators' changes."""

from bodega.protocol.access.access_messages import Change, ListChanges
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.router import Router


async def fetch_changes(router: Router, after_number: int = 0) -> list[Change]:
    changes: list[Change] = []
    while page := await router.call_leader(ListChanges(after_number), COMMAND_TIMEOUT_SECONDS):
        changes += page
        after_number = page[-1].number
    return changes
