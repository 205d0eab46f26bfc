"""Keeps the entries of a later cluster version out of the ledger's log."""

import asyncio
from collections.abc import Awaitable
from typing import Any

from bodega.ledger.live_state import LiveState
from bodega.protocol.versions import check_cluster_version
from bodega.raft.interface import Leadership


class VersionGate:
    """A `Leadership` that refuses an entry whose format version exceeds the applied cluster version."""

    def __init__(self, leadership: Leadership, live: LiveState) -> None:
        self._leadership = leadership
        self._live = live

    @property
    def next_index(self) -> int:
        return self._leadership.next_index

    def propose_command(self, command: bytes) -> asyncio.Future[Any]:
        check_cluster_version(self._live.cluster_version, command[0], "this request")
        return self._leadership.propose_command(command)

    def confirm_leadership(self) -> Awaitable[None]:
        return self._leadership.confirm_leadership()
