"""Merges members.toml and the ledger's members and revocations, in either direction."""

import bisect
from typing import NamedTuple

from bodega.cluster.access.roster import Roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.run_records import RecordFile, add_record
from bodega.protocol.access.access_messages import (
    MAX_REVOCATION_IDS_PER_MESSAGE,
    AccessRecords,
    GetAccessRecords,
    GetLedgerTime,
    MergeAccessRecords,
    MergeRevocationIds,
)
from bodega.protocol.access.member_messages import ListMemberNames, RecordMemberNames
from bodega.protocol.errors import AccessDeniedError, BodegaError, RetryableError
from bodega.protocol.ledger_messages import GetLedgerSummary, RevokeMember, WatchControlState
from bodega.protocol.revocations import MIN_NAME_ID
from bodega.transport.router import Router

LEDGER_TIMEOUT_SECONDS = 5.0
LEDGER_UNAVAILABLE_ERRORS = (RetryableError, AccessDeniedError)  # Another run may serve at its addresses.


class LedgerRoster(NamedTuple):
    revocation_ids: list[int]
    names: dict[int, str]  # By member number.
    access: AccessRecords
    cluster_version: int


def get_tolerated_errors(cluster: ClusterDirectory) -> tuple[type[BodegaError], ...]:
    """Return the errors after which members.toml stands in for the ledger. An operator's file has none."""
    return LEDGER_UNAVAILABLE_ERRORS if cluster.is_directory else ()


async def fetch_ledger_roster(
    router: Router, timeout_seconds: float = LEDGER_TIMEOUT_SECONDS
) -> LedgerRoster:
    control = await router.call_leader(WatchControlState(-1), timeout_seconds)
    assert control is not None
    router.update_topology(control.topology)
    names: dict[int, str] = {}
    while page := await router.call_leader(ListMemberNames(max(names, default=0)), timeout_seconds):
        names |= page
    access = await router.call_leader(GetAccessRecords(), timeout_seconds)
    return LedgerRoster(control.revoked_members, names, access, control.cluster_version)


async def fetch_merged_roster(
    cluster: ClusterDirectory, router: Router, timeout_seconds: float = LEDGER_TIMEOUT_SECONDS
) -> Roster:
    """Merge the ledger's names and revocations with members.toml in memory. Nothing is written."""
    ledger_roster = await fetch_ledger_roster(router, timeout_seconds)
    return cluster.read_roster().merge_members(ledger_roster.names, ledger_roster.revocation_ids)


async def pull_roster(
    cluster: ClusterDirectory, router: Router, timeout_seconds: float = LEDGER_TIMEOUT_SECONDS
) -> LedgerRoster:
    """Add to members.toml what only the ledger has."""
    ledger_roster = await fetch_ledger_roster(router, timeout_seconds)
    summary = await router.call_leader(GetLedgerSummary(), timeout_seconds)
    cluster.cache_cluster_version(ledger_roster.cluster_version)
    cluster.merge_roster(summary.get_member_names() | ledger_roster.names, ledger_roster.revocation_ids)
    cluster.update_roster(lambda roster: roster.merge_access(ledger_roster.access, summary.enrolled_members))
    if cluster.is_directory:
        add_record(cluster, RecordFile.SERVED_RUNS, cluster.read_config().plan.manifest.run_id)
    return ledger_roster


async def exchange_roster(cluster: ClusterDirectory, timeout_seconds: float = LEDGER_TIMEOUT_SECONDS) -> None:
    """Give members.toml and the ledger each what only the other has. Raises RetryableError in an outage."""
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        ledger_roster = await pull_roster(cluster, router, timeout_seconds)
        if cluster.read_roster().pending_revocations:
            unix_time = await router.call_leader(GetLedgerTime(), timeout_seconds)
            cluster.update_roster(lambda roster: roster.extend_pending_revocations(unix_time))
        cluster.update_roster(Roster.finish_revocations)
        roster = cluster.read_roster()
        new_ids = sorted(set(roster.list_revocation_ids()) - set(ledger_roster.revocation_ids))
        # A member number gets a request of its own, so that the change log names the member.
        first_batched = bisect.bisect_left(new_ids, MIN_NAME_ID)
        for revocation_id in new_ids[:first_batched]:
            await router.call_leader(RevokeMember(revocation_id), timeout_seconds)
        for start in range(first_batched, len(new_ids), MAX_REVOCATION_IDS_PER_MESSAGE):
            batch = new_ids[start : start + MAX_REVOCATION_IDS_PER_MESSAGE]
            await router.call_leader(MergeRevocationIds(batch), timeout_seconds)
        for names in roster.batch_member_names(ledger_roster.names):
            await router.call_leader(RecordMemberNames(names), timeout_seconds)
        known = {
            *ledger_roster.access.tokens,
            *(record.peer for record in ledger_roster.access.operators),
        }
        records = AccessRecords(
            tuple(record for record in roster.access.operators if record.peer not in known),
            tuple(token for token in roster.access.tokens if token not in known),
        )
        for record_batch in records.batch_records():
            await router.call_leader(MergeAccessRecords(record_batch), timeout_seconds)
