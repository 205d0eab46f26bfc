"""The operator's view of the accepted updates."""

from collections.abc import AsyncIterator

import msgspec

from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ListUpdates
from bodega.protocol.timeouts import QUERY_TIMEOUT_SECONDS
from bodega.transport.accepted_updates import LIST_PAGE_UPDATES


class UpdateReport(msgspec.Struct):
    update_number: int
    member: str
    record_count: int
    norm: float
    base_version: int
    share: float | None  # This and the next are None in a `sum` run.
    clip_factor: float | None  # Below 1 only if release 0.2.0 accepted the update.
    token_count: int | None  # As the member stated it, rounded.
    is_skipped: bool  # By `skip-lost-updates`, so no model version contains it.


async def iter_update_reports(
    cluster: ClusterDirectory, after_update_number: int, member_name: str | None
) -> AsyncIterator[UpdateReport]:
    async with cluster.connect_as_operator() as router:
        roster = await fetch_merged_roster(cluster, router, QUERY_TIMEOUT_SECONDS)
        names = {member.number: member.name for member in roster.members}
        if member_name is not None and member_name not in names.values():
            raise InputError(f"the cluster has no member named {member_name!r}")
        while True:
            request = ListUpdates(after_update_number, LIST_PAGE_UPDATES)
            updates = await router.call_leader(request, QUERY_TIMEOUT_SECONDS)
            for update in updates:
                name, weight = names.get(update.member_number, f"#{update.member_number}"), update.weight
                if member_name in (None, name):
                    yield UpdateReport(
                        update.update_number,
                        name,
                        update.record_count,
                        update.norm,
                        update.base_version,
                        weight.share if weight else None,
                        min(weight.clip_factor, weight.buffer_clip_factor) if weight else None,
                        update.work or None,
                        update.is_lost,
                    )
            if len(updates) < LIST_PAGE_UPDATES:
                return
            after_update_number += len(updates)
