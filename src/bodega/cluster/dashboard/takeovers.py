"""Whose leases were lost, and how many of the freed records have been claimed again."""

import asyncio
import collections

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import Observation
from bodega.protocol.errors import RetryableError
from bodega.protocol.records.takeover_messages import CountTakeovers, TakeoverCounts
from bodega.protocol.topology import LEDGER_GROUP, parse_shard_group

_TIMEOUT_SECONDS = 1.0


class LostLeaseRow(msgspec.Struct):
    member_number: int
    time: int  # Unix time.
    counts: TakeoverCounts | None  # None if no shard knows of records that the session freed.
    is_current: bool  # Otherwise `counts` are the last that all shards knew.


class TakeoverTable:
    """A shard's replica forgets its samples at a restart, so this keeps the last figures of each session."""

    def __init__(self) -> None:
        self._counts: dict[int, TakeoverCounts] = {}

    async def list_lost_leases(
        self, cluster: ClusterDirectory, observation: Observation
    ) -> list[LostLeaseRow] | None:
        """Return one row per lost lease, the newest first, or None if the ledger did not answer."""
        if observation.ledger is None:
            return None
        leases = observation.ledger.lost_leases
        session_ids = [lease.session_id for lease in leases]
        totals = await _fetch_counts(cluster, observation, session_ids) if leases else {}
        previous_counts, self._counts, rows = self._counts, {}, []
        for lease in leases:
            key = lease.session_id
            candidates = filter(None, (totals.get(key), previous_counts.get(key)))
            # The shards forget at different times. A sum over only some of them has fewer freed records.
            if counts := max(candidates, key=lambda counts: counts.freed_count, default=None):
                self._counts[key] = counts
            rows.append(LostLeaseRow(lease.member_number, lease.time, counts, counts is totals.get(key)))
        return sorted(rows, key=lambda row: -row.time)


async def _fetch_counts(
    cluster: ClusterDirectory, observation: Observation, session_ids: list[int]
) -> dict[int, TakeoverCounts]:
    """Return nothing unless every shard answers."""
    groups = [group for group in observation.status.groups if group.name != LEDGER_GROUP]
    async with cluster.connect_as_operator() as router:
        calls = (
            router.call_process(
                group.leader or "",
                CountTakeovers(parse_shard_group(group.name), session_ids),
                _TIMEOUT_SECONDS,
            )
            for group in groups
        )
        answers = await asyncio.gather(*calls, return_exceptions=True)
    totals: dict[int, TakeoverCounts] = collections.defaultdict(TakeoverCounts)
    for answer in answers:
        if isinstance(answer, RetryableError):
            return {}
        if isinstance(answer, BaseException):
            raise answer
        for session_id, counts in answer.items():
            totals[session_id].freed_count += counts.freed_count
            totals[session_id].claimed_count += counts.claimed_count
    return totals
