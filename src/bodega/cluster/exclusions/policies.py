"""Sets quotas, and lists and lifts exclusions."""

import msgspec

from bodega.cluster.access.roster import Member
from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import save_initial_quota
from bodega.cluster.exclusions.snapshot import fetch_policies, fetch_shard_counts
from bodega.protocol.errors import InputError
from bodega.protocol.records.exclusion_messages import (
    EndExclusionWait,
    LiftExclusions,
    SetExclusionQuota,
)
from bodega.protocol.records.exclusions import DEFAULT_EXCLUSION_QUOTA
from bodega.protocol.revocations import normalize_member_name
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router


class MemberExclusionReport(msgspec.Struct):
    number: int
    name: str
    quota: int
    lift_count: int
    awaited_record_count: int  # Expected. Unless it is 0, the run waits for `bodega exclude --complete`.
    record_count: int = 0  # Distinct, with those that were already trained.
    excluded_record_count: int = 0  # Those that were reported as excluded.


async def set_member_quota(
    cluster: ClusterDirectory, name: str, quota: int | None, is_initial: bool = False
) -> int:
    """Return the new quota. None keeps a positive one, and otherwise selects the default.

    A sealed run refuses a change, unless it `is_initial`: the first quota of a new member.
    """
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        member = await _fetch_member(cluster, router, name)
        current_quota = await _fetch_quota(router, member.number)
        if quota is None:
            quota = current_quota or DEFAULT_EXCLUSION_QUOTA
        if not quota or quota != current_quota:  # A repeated quota would release a ledger of release 0.6.0.
            await send_change(
                router, SetExclusionQuota(member.number, quota, is_initial), COMMAND_TIMEOUT_SECONDS
            )
    if cluster.is_directory:
        cluster.merge_roster({member.number: member.name}, ())
        save_initial_quota(cluster, [name], quota)
    return quota


async def check_member_admitted(cluster: ClusterDirectory, name: str) -> None:
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        await _fetch_member(cluster, router, name)


async def _fetch_member(cluster: ClusterDirectory, router: Router, name: str) -> Member:
    member = (await fetch_merged_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)).find_member(name)
    if member is None or member.revoked:
        raise InputError(f"the cluster has no member {name!r}, or has revoked it")
    return member


async def _fetch_quota(router: Router, member_number: int) -> int:
    policy = (await fetch_policies(router)).by_member.get(member_number)
    return policy.quota if policy else 0


async def fetch_exclusion_reports(cluster: ClusterDirectory) -> list[MemberExclusionReport]:
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        policies = await fetch_policies(router)
        roster = await fetch_merged_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)
        roster = roster.merge_members(dict.fromkeys(policies.by_member, ""))
        shard_counts = await fetch_shard_counts(router, policies)
    names = {member.number: member.name for member in roster.members}
    reports = {
        number: MemberExclusionReport(
            number, names[number], policy.quota, policy.generation, policy.awaited_record_count
        )
        for number, policy in policies.by_member.items()
    }
    for counts in shard_counts:
        for count in counts:
            if report := reports.get(count.policy.member_number):
                report.record_count += count.tag_count
                report.excluded_record_count += count.untrained_tag_count
    return list(reports.values())


async def lift_member_exclusions(
    cluster: ClusterDirectory, name: str, number: int | None = None
) -> MemberExclusionReport:
    """Return the member's report from before the lift, once every shard has applied the lift."""
    report = await _find_report(cluster, name, number)
    async with cluster.connect_as_operator() as router:
        await router.call_leader(LiftExclusions(report.number, report.lift_count), COMMAND_TIMEOUT_SECONDS)
        await fetch_shard_counts(router, await fetch_policies(router))
    return report


async def end_member_wait(
    cluster: ClusterDirectory, name: str, number: int | None = None
) -> MemberExclusionReport:
    """Stop waiting for the member's lists, and keep its exclusions. Return its earlier report."""
    report = await _find_report(cluster, name, number)
    async with cluster.connect_as_operator() as router:
        await router.call_leader(EndExclusionWait(report.number, report.lift_count), COMMAND_TIMEOUT_SECONDS)
    return report


async def _find_report(cluster: ClusterDirectory, name: str, number: int | None) -> MemberExclusionReport:
    reports = [
        report
        for report in await fetch_exclusion_reports(cluster)
        if normalize_member_name(report.name) == normalize_member_name(name)
        and number in (None, report.number)
    ]
    if not reports:
        raise InputError(
            f"`bodega exclusions list` has no member {name!r}" + (f" with {number=}" if number else "")
        )
    if len(reports) > 1:
        raise InputError(
            f"the members {[report.number for report in reports]} have had the name {name!r}; pass --number"
        )
    return reports[0]
