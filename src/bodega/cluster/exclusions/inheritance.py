"""Collects a run's exclusions for the restored or next run that follows it. Suspend the run first."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from bodega.cluster.access.revocation import has_all_ledger_entries
from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.access.stored_ledger import read_stored_ledgers
from bodega.cluster.audit.rollback import list_rolled_back_groups
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import read_initial_policies
from bodega.cluster.exclusions.snapshot import fetch_exclusions, fetch_policies, merge_exclusions
from bodega.protocol.errors import InputError
from bodega.protocol.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.tags import TAG_BYTES
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

Connector = Callable[[], AbstractAsyncContextManager[Router]]


class CollectedExclusions(NamedTuple):
    members: list[MemberExclusions]
    is_complete: bool
    has_all_members: bool  # If False, a member that `members` lacks may have exclusions too.
    # Of members that were permitted at some time. Any other source has a later policy.
    initial_policies: tuple[ExclusionPolicy, ...] = ()


def collect_served_exclusions(connect: Connector) -> CollectedExclusions:
    return asyncio.run(_fetch_exclusions(connect))


def collect_directory_exclusions(cluster: ClusterDirectory) -> CollectedExclusions:
    # It loads Numba, which a first run's `init` does not need.
    from bodega.cluster.exclusions.stopped_cluster import read_stored_exclusions

    is_served = False
    if cluster.is_stopped_or_lost():
        members, is_complete = read_stored_exclusions(cluster)
        has_all_members = is_complete
    else:
        members, is_complete, has_all_members, _ = collect_served_exclusions(cluster.connect_as_operator)
        if not (is_served := is_complete):  # The files that are on this host still name the members.
            members += read_stored_exclusions(cluster)[0]
    policies = [*cluster.read_config().plan.exclusion_policies, *read_initial_policies(cluster)]
    if not has_all_members:  # Only the ledger records whom a named operator has permitted.
        replicas = asyncio.run(read_stored_ledgers(cluster))
        policies += [policy for replica in replicas for policy in replica.exclusion_policies]
        has_all_members = has_all_ledger_entries(cluster, replicas)
    if not is_served and (groups := list_rolled_back_groups(cluster)):
        logger.warning("the disks of %s in %s were rolled back", ", ".join(groups), cluster.path)
        is_complete, has_all_members = False, has_all_members and LEDGER_GROUP not in groups
    return CollectedExclusions(merge_exclusions(members), is_complete, has_all_members, tuple(policies))


async def _fetch_exclusions(connect: Connector) -> CollectedExclusions:
    members: list[MemberExclusions] = []
    has_all_members = False
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        async with connect() as router:
            policies = await fetch_policies(router, LEDGER_TIMEOUT_SECONDS)
            members = list(map(MemberExclusions, policies.by_member.values()))
            has_all_members = True
            return CollectedExclusions(await fetch_exclusions(router), True, True)
    return CollectedExclusions(members, False, has_all_members)


def plan_next_policies(
    previous: CollectedExclusions, trusts_members_file: bool
) -> tuple[ExclusionPolicy, ...]:
    """The next run has other tags, so it waits for each member that may have excluded a record."""
    if not previous.has_all_members:
        problem = (
            "the previous run's ledger did not report who may exclude records, so this run would not wait "
            "for a member that was permitted by a named operator or through another copy of the directory"
        )
        if not trusts_members_file:
            raise InputError(
                f"{problem}. Repeat this command while that run serves, or pass --trust-members-file to "
                "accept that"
            )
        logger.warning("%s", problem)
    members = merge_exclusions([*previous.members, *map(MemberExclusions, previous.initial_policies)])
    if members and not previous.is_complete:
        logger.warning(
            "cannot read all exclusions of the previous run, so this run waits until every member that may "
            "exclude records has run `bodega exclude --complete`"
        )
    policies = []
    for member in members:
        policy, count = member.policy, len(member.tags) // TAG_BYTES
        count = max(count, policy.awaited_record_count)
        quota = max(policy.quota, count)  # A quota may have been lowered below the existing exclusions.
        awaited_count = count if previous.is_complete else max(quota, 1)
        policies.append(ExclusionPolicy(policy.member_number, quota, awaited_record_count=awaited_count))
    return tuple(policies)
