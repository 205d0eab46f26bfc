"""Finds out whether a session holds records that were excluded after it had claimed them."""

import asyncio

from bodega.client.connection.directives import DirectiveFollower
from bodega.client.pipeline.claimer import Claimer
from bodega.protocol.records.exclusion_messages import HasExcludedClaims
from bodega.runtime.tasks import cancel_tasks
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.router import Router

_ANSWER_TIMEOUT_SECONDS = 3.0  # An unreachable shard delays the next task by this long.


class ExclusionCheck:
    """For one session. Only closing it releases such records (P5), and no later session wins them."""

    def __init__(
        self, router: Router, claimer: Claimer, directives: DirectiveFollower, changed: ChangeSignal
    ) -> None:
        self.has_excluded_claims = False
        self._router = router
        self._claimer = claimer
        self._directives = directives
        self._changed = changed
        # The shards refuse this session's claims of tags that were excluded before it opened.
        self._checked_time_ms = directives.current.exclusion_time_ms

    @property
    def allows_task(self) -> bool:
        return not (self.has_excluded_claims or self._is_due())

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            calls: list[asyncio.Task[None]] = []
            while True:
                await self._changed.wait_until(self._is_due)
                time_ms = self._directives.current.exclusion_time_ms
                await cancel_tasks(calls)
                calls = [tasks.create_task(self._ask_shard(s)) for s in self._claimer.list_held_shards()]
                if calls:
                    await asyncio.wait(calls, timeout=_ANSWER_TIMEOUT_SECONDS)
                self._checked_time_ms = time_ms
                self._changed.notify_waiters()

    def _is_due(self) -> bool:
        return self._directives.current.exclusion_time_ms > self._checked_time_ms

    async def _ask_shard(self, shard: int) -> None:
        if await self._router.call_leader(HasExcludedClaims(shard, self._claimer.session.session_id)):
            self.has_excluded_claims = True
            self._changed.notify_waiters()
