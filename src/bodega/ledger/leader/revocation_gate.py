"""Keeps the commands of a revoked key out of the ledger's log, also those of requests that are in progress.

The gate refuses a command once the revocation is applied. A request that revokes a key then waits for the
commands that were proposed earlier, so that the key changes nothing after the reply.
"""

import asyncio
import contextlib
import contextvars
from collections.abc import Iterator
from typing import Any

from bodega.ledger.leader.leadership_proxy import LeadershipProxy
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import Peer
from bodega.protocol.revocations import describe_revocation

_current_requester = contextvars.ContextVar[Peer | None]("current_requester", default=None)


def check_revocation(peer: Peer, live: LiveState) -> None:
    if live.control is not None and (message := describe_revocation(peer, live.control.revoked_ids)):
        raise AccessDeniedError(message)


@contextlib.contextmanager
def authorize_requester(peer: Peer, live: LiveState) -> Iterator[None]:
    """Raise AccessDeniedError if `peer` is revoked now, or when the block proposes a command."""
    check_revocation(peer, live)
    token = _current_requester.set(peer)
    try:
        yield
    finally:
        _current_requester.reset(token)


class RevocationGate(LeadershipProxy):
    """A `Leadership` that refuses the commands of a revoked requester."""

    def propose_command(self, command: bytes) -> asyncio.Future[Any]:
        if (peer := _current_requester.get()) is not None:
            check_revocation(peer, self._live)
        return self._leadership.propose_command(command)
