"""Finds the members that may not learn of a lift: release 0.4.0 saves an excluded record as done."""

from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.protocol.versions import UNREPORTED_RELEASE

_LAST_IDENTITY_VERSION_OF_0_4 = 2  # That release refuses a run with a later one.


async def list_possible_earlier_clients(cluster: ClusterDirectory) -> list[str]:
    """Return the names of the members that have had a session, and are not known to run a later release."""
    if cluster.read_config().plan.manifest.tags.identity_version > _LAST_IDENTITY_VERSION_OF_0_4:
        return []
    async with cluster.connect_as_operator() as router:
        roster = await fetch_merged_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)
        summary = await router.call_leader(GetLedgerSummary(), COMMAND_TIMEOUT_SECONDS)
    numbers = summary.members.keys() - {session.member_number for session in summary.sessions}
    numbers |= {s.member_number for s in summary.sessions if s.release in (None, UNREPORTED_RELEASE)}
    return sorted(member.name for member in roster.members if member.number in numbers and not member.revoked)
