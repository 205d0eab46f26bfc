"""The seal: the ledger's record of which run has replaced its own.

A sealed run refuses exclusions and lifts, and a revocation there is reported as incomplete.

The record is a set of entries that only grows, and the ledger returns the whole set with each addition.
That makes a compare-and-swap: of two commands that add a claim, at least one sees the other's, and yields.
It needs no log command or message beyond those of cluster version 5.
"""

import itertools
from collections.abc import Collection, Iterable
from typing import NamedTuple

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import ConflictError
from bodega.protocol.ledger_messages import GetAggregationState
from bodega.protocol.records.exclusion_messages import GetExclusionPolicies, SuspendExclusions
from bodega.protocol.run.backup_messages import BackupRecord, ChangeBackupRecord
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router

# A claim is `RUN_ID`, or `RUN_ID.N` after N releases. Release 0.6.0 wrote a next run's as `next_RUN_ID`.
_NEXT_RUN_PREFIX = "next_"
# An entry with this prefix is no claim. Release 0.6.0 wrote one for a command that had not finished.
_NON_CLAIM_PREFIX = "pending_"
_RELEASE_PREFIX = f"{_NON_CLAIM_PREFIX}released_"  # The released claim follows it.


class Seal(NamedTuple):
    is_suspended: bool = False  # See SuspendExclusions.
    entries: frozenset[str] = frozenset()

    @property
    def successor_ids(self) -> frozenset[str]:
        """The runs that have replaced this one. There are several only after an operator's confirmation."""
        claims = self._list_claims()
        return frozenset(_parse_run_id(c) for c in claims if _RELEASE_PREFIX + c not in self.entries)

    @property
    def abandoned_ids(self) -> frozenset[str]:
        return frozenset(map(_parse_run_id, self._list_claims())) - self.successor_ids

    @property
    def is_sealed(self) -> bool:
        return self.is_suspended or bool(self.successor_ids)

    def add_entries(self, entries: Iterable[str]) -> "Seal":
        return self._replace(entries=self.entries.union(entries))

    def create_claim(self, run_id: str) -> str:
        claims = itertools.chain([run_id], (f"{run_id}.{count}" for count in itertools.count(1)))
        return next(claim for claim in claims if _RELEASE_PREFIX + claim not in self.entries)

    def create_releases(self, run_ids: Collection[str]) -> list[str]:
        """Include the claims themselves, so that a marker or request that arrives later has no effect."""
        claims = {claim for claim in self._list_claims() if _parse_run_id(claim) in run_ids}
        return [prefix + claim for claim in sorted(claims.union(run_ids)) for prefix in ("", _RELEASE_PREFIX)]

    def _list_claims(self) -> list[str]:
        return [entry for entry in self.entries if not entry.startswith(_NON_CLAIM_PREFIX)]


def get_seal(state: LiveState) -> Seal:
    return Seal(state.exclusions.is_suspended, frozenset(state.backup_record.restored_run_ids))


async def fetch_seal(router: Router) -> Seal:
    policies = await router.call_leader(GetExclusionPolicies(), LEDGER_TIMEOUT_SECONDS)
    return Seal(policies.is_suspended, await _commit_entries(router, []))


async def set_seal(router: Router, claim: str, known_successor_ids: Collection[str]) -> Seal:
    """Return the seal at the moment of `claim`. The caller must release the claim after any error.

    Raise ConflictError if the run has another successor than `known_successor_ids`.
    """
    seal = Seal(True, await _commit_entries(router, [claim]))
    if rival_ids := seal.successor_ids.difference(known_successor_ids, [_parse_run_id(claim)]):
        raise ConflictError(
            f"a concurrent command is replacing the same run with run {', '.join(sorted(rival_ids))}; "
            "if that command fails too, repeat this one"
        )
    # It is sent even if the run is suspended, because that makes a concurrent `release_seal` start again.
    await send_change(router, SuspendExclusions(), LEDGER_TIMEOUT_SECONDS)
    return seal


async def release_seal(router: Router, releases: list[str]) -> Seal:
    """Commit the result of `Seal.create_releases`, and end the suspension unless a successor remains."""
    while True:
        seen_index = (await router.call_leader(GetAggregationState(), LEDGER_TIMEOUT_SECONDS)).mark.log_index
        seal = Seal(True, await _commit_entries(router, releases))
        if seal.successor_ids:
            return seal
        try:
            request = SuspendExclusions(is_suspended=False, seen_index=seen_index)
            await router.call_leader(request, LEDGER_TIMEOUT_SECONDS)
        except ConflictError:  # An election or another claim has followed `seen_index`.
            continue
        return seal._replace(is_suspended=False)


async def _commit_entries(router: Router, entries: list[str]) -> frozenset[str]:
    request = ChangeBackupRecord(BackupRecord(restored_run_ids=tuple(entries)))
    return frozenset((await router.call_leader(request, LEDGER_TIMEOUT_SECONDS)).restored_run_ids)


def _parse_run_id(claim: str) -> str:
    return claim.removeprefix(_NEXT_RUN_PREFIX).partition(".")[0]
