"""Seals the runs that a new one replaces, and reads their access state. It needs only a Router for each."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection, Iterable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    LEDGER_UNAVAILABLE_ERRORS,
    fetch_ledger_roster,
)
from bodega.cluster.backup.cut import fetch_ledger_state
from bodega.cluster.exclusions.snapshot import (
    fetch_shard_exclusions,
    list_excluding_shards,
    merge_exclusions,
    sort_newest_first,
)
from bodega.cluster.handover.seal import Seal, fetch_seal, get_seal, release_seal, set_seal
from bodega.cluster.health.history_check import describe_stale_ledger
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import ConflictError
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.records.exclusions import ExclusionPolicy, MemberExclusions
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

Connector = Callable[[], AbstractAsyncContextManager[Router]]


class RunState(NamedTuple):
    """What is known of an old run. Without `ledger`, that is only what a directory or a backup caches."""

    run_id: str
    predecessor_ids: frozenset[str] = frozenset()  # The runs that it has replaced, directly or not.
    roster: Roster = Roster(members=[])
    seal: Seal = Seal()
    cached_policies: tuple[ExclusionPolicy, ...] = ()  # Of members that were permitted at some time.
    ledger: LiveState | None = None
    problem: str = "does not answer"  # Why `ledger` is None.
    exclusions: tuple[MemberExclusions, ...] = ()
    has_all_exclusions: bool = False  # Every shard has answered.
    cache_errors: tuple[str, ...] = ()  # One for each damaged file that `roster` or `cached_policies` omits.


class OldRun(NamedTuple):
    cached_state: RunState
    connect: Connector | None  # None if its ledger is known not to serve.


class Handover:
    """Call `read_runs`, which changes nothing, and decide. Then call `seal_runs`, and decide again.

    The second result has every change that was confirmed in a sealed run, at any time.
    """

    def __init__(self, successor_id: str, old_runs: Iterable[OldRun]) -> None:
        self.successor_id = successor_id
        self._old_runs = {run.cached_state.run_id: run for run in old_runs}
        self._states: dict[str, RunState] = {}
        self._claims: list[tuple[Connector, Seal]] = []  # Each seal has this handover's claim.

    async def read_runs(self) -> list[RunState]:
        self._states = {run_id: await read_run(run) for run_id, run in self._old_runs.items()}
        return list(self._states.values())

    async def seal_runs(self, run_ids: Collection[str]) -> list[RunState]:
        """Return all old runs. One that cannot be sealed has no `ledger`, even if it can be read."""
        for run_id, (cached_state, connect) in self._old_runs.items():
            if run_id in run_ids and connect and (earlier := self._states[run_id]).ledger is not None:
                self._states[run_id] = earlier._replace(ledger=None, has_all_exclusions=False)
                with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
                    self._states[run_id] = await self._seal_run(connect, cached_state, earlier.seal)
        return list(self._states.values())

    async def release_runs(self) -> None:
        """Call it if the successor will not exist."""
        for connect, seal in self._claims:
            try:
                async with connect() as router:
                    await release_seal(router, seal.create_releases([self.successor_id]))
            except LEDGER_UNAVAILABLE_ERRORS:
                logger.warning(
                    "the old run may stay sealed for run %s, which this command has not created. Release it "
                    "with `bodega exclusions allow DIR --abandon %s`",
                    self.successor_id,
                    self.successor_id,
                )

    async def _seal_run(self, connect: Connector, cached_state: RunState, earlier: Seal) -> RunState:
        claim = earlier.create_claim(self.successor_id)
        self._claims.append((connect, earlier.add_entries([claim])))
        async with connect() as router:
            seal = await set_seal(router, claim, earlier.successor_ids)
            state = await _fetch_state(router, cached_state)
            current = await fetch_seal(router)
        if not (current.is_suspended and self.successor_id in current.successor_ids):
            raise ConflictError("`bodega exclusions allow` has released the old run meanwhile; repeat this")
        # The decision needs the seal from just before this claim: later claims have lost the comparison.
        entries = seal.entries - {claim} | cached_state.seal.entries
        return state._replace(seal=Seal(earlier.is_suspended, entries))


async def read_run(run: OldRun) -> RunState:
    if run.connect is not None:
        with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
            async with run.connect() as router:
                return await _fetch_state(router, run.cached_state)
    return run.cached_state


async def _fetch_state(router: Router, cached_state: RunState) -> RunState:
    revocation_ids, names, access, _ = await fetch_ledger_roster(router)
    summary = await router.call_leader(GetLedgerSummary(), LEDGER_TIMEOUT_SECONDS)
    ledger = await fetch_ledger_state(router, LEDGER_TIMEOUT_SECONDS)
    roster = cached_state.roster.merge_members(summary.get_member_names() | names, revocation_ids)
    state = cached_state._replace(
        roster=roster.merge_access(access, summary.enrolled_members),
        seal=get_seal(ledger).add_entries(cached_state.seal.entries),
        exclusions=tuple(map(MemberExclusions, ledger.exclusions.by_member.values())),
    )
    if await describe_stale_ledger(router):
        return state._replace(problem="may continue an old disk")
    parts, unread_shards = list(state.exclusions), set(list_excluding_shards(router, ledger.exclusions))

    async def read_shard(shard: int) -> None:
        with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):  # The other shards' tags are still inherited.
            parts.extend(await fetch_shard_exclusions(router, shard, ledger.exclusions))
            unread_shards.remove(shard)

    await asyncio.gather(*map(read_shard, sorted(unread_shards)))
    exclusions = tuple(merge_exclusions(sort_newest_first(parts)))
    return state._replace(ledger=ledger, exclusions=exclusions, has_all_exclusions=not unread_shards)
