"""Chooses the active aggregator before cluster version 6, in which the aggregators probe each other."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import GetAggregationState, ModelVersion
from bodega.protocol.model.aggregator_messages import CheckActivity
from bodega.transport.accepted_updates import call_ledger
from bodega.transport.router import Router

_POLL_SECONDS = 2.0


class PeerElection:
    def __init__(
        self,
        name: str,
        router: Router,
        list_peers: Callable[[], list[str]],
        takeover_seconds: float,
        is_sliced: bool,
    ) -> None:
        self._name = name
        self._router = router
        self._list_peers = list_peers
        self._takeover_seconds = takeover_seconds
        self._is_sliced = is_sliced

    async def has_active_peer(self) -> bool:
        return any((await self._check_peers(self._list_peers())).values())

    async def wait_as_standby(self, version: ModelVersion | None) -> bool:
        """Return whether the version after `version` is due and no other aggregator is working on it."""
        state = await call_ledger(self._router, GetAggregationState(_POLL_SECONDS, waits_until_due=True))
        if not state.needs_version:
            return False
        await asyncio.sleep(self._takeover_seconds)
        state = await call_ledger(self._router, GetAggregationState())
        is_folding = self._is_sliced and state.idle_seconds < self._takeover_seconds
        if state.model != version or is_folding:
            return False
        if any((replies := await self._check_peers(self._list_peers())).values()):
            return False
        # All standbys get here together. They take turns by name, so that the others find the first active.
        await asyncio.sleep(sum(name < self._name for name in replies) * self._takeover_seconds / 4)
        return not any((await self._check_peers(replies)).values())

    async def _check_peers(self, names: Iterable[str]) -> dict[str, bool]:
        """Return whether each peer that answers is active."""
        replies = {}

        async def check_peer(name: str) -> None:
            with contextlib.suppress(BodegaError):
                replies[name] = await self._router.call_process(
                    name, CheckActivity(), self._takeover_seconds / 2
                )

        await asyncio.gather(*map(check_peer, names))
        return replies
