"""Registers a member's excluded records again after the operator has lifted exclusions."""

from collections.abc import Callable

from bodega.client.pipeline.backlog import Backlog
from bodega.protocol.records.exclusion_messages import WaitForLift
from bodega.protocol.shard_messages import WaitUntilSaved
from bodega.transport.router import Router

_LIFT_POLL_SECONDS = 20.0
_SAVE_POLL_SECONDS = 5.0


async def wait_for_saved_position(router: Router, backlog: Backlog, shard: int, ledger_position: int) -> None:
    while backlog.saved_positions[shard] < ledger_position:
        saved = await router.call_leader(WaitUntilSaved(shard, ledger_position, _SAVE_POLL_SECONDS))
        backlog.record_saved_position(shard, saved.ledger_position)


class LiftWatcher:
    """It sends nothing while the member has no excluded record."""

    def __init__(self, router: Router, backlog: Backlog, is_settled: Callable[[], bool]) -> None:
        self._router = router
        self._backlog = backlog
        self._is_settled = is_settled

    async def run(self) -> None:
        """A client that has settled stays so, unless its trainer asks for another task."""
        backlog = self._backlog
        while True:
            await backlog.changed.wait_until(lambda: backlog.exclusion_positions and not self._is_settled())
            shards = await self._find_lifted_shards(_LIFT_POLL_SECONDS)
            if not self._is_settled():
                backlog.requeue_excluded_entries(shards)

    async def requeue_lifted_records(self) -> None:
        """Cover every lift that was committed before this call."""
        if self._backlog.exclusion_positions:
            self._backlog.requeue_excluded_entries(await self._find_lifted_shards(0.0))

    async def _find_lifted_shards(self, wait_seconds: float) -> list[int]:
        """Return the shards that have applied a lift since they answered EXCLUDED."""
        positions = self._backlog.exclusion_positions
        lift_position = await self._router.call_leader(WaitForLift(min(positions.values()), wait_seconds))
        shards = [shard for shard, position in positions.items() if position < lift_position]
        for shard in shards:
            await wait_for_saved_position(self._router, self._backlog, shard, lift_position)
        return shards
