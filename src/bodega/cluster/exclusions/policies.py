"""Sets quotas, and lists and lifts exclusions."""

import logging
from collections.abc import Awaitable, Callable

import msgspec

from bodega.cluster.access.roster_exchange import fetch_merged_roster
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import (
    deliver_initial_quotas,
    has_undelivered_suspension,
    save_initial_quota,
    save_suspension,
)
from bodega.cluster.exclusions.snapshot import fetch_policies, fetch_shard_counts
from bodega.protocol.errors import InputError
from bodega.protocol.exclusion_messages import LiftExclusions, SetExclusionQuota, SuspendExclusions
from bodega.protocol.exclusions import DEFAULT_EXCLUSION_QUOTA
from bodega.protocol.revocations import normalize_member_name
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router

logger = logging.getLogger(__name__)


class MemberExclusionReport(msgspec.Struct):
    number: int
    name: str
    quota: int
    lift_count: int
    awaited_record_count: int  # Expected. Unless it is 0, the run waits for `bodega exclude --complete`.
    record_count: int = 0  # Distinct, with those that were already trained.
    excluded_record_count: int = 0  # Those that were reported as excluded.


async def set_member_quota(
    cluster: ClusterDirectory,
    name: str,
    quota: int | None,
    is_initial: bool = False,
    record_resumption: Callable[[], Awaitable[None]] | None = None,
) -> int:
    """Return the new quota. None keeps a positive one, and otherwise selects the default.

    `is_initial` is for a new member, whose quota must not end a suspension of exclusions.
    `record_resumption` runs after the checks and before any change. With it, a suspended run refuses a
    change of the quota, and is resumed by a call that changes none.
    """
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        member = (await fetch_merged_roster(cluster, router, COMMAND_TIMEOUT_SECONDS)).find_member(name)
        if member is None or member.revoked:
            raise InputError(f"the cluster has no member {name!r}, or has revoked it")
        is_suspended = False
        if record_resumption is not None:
            is_suspended = (await fetch_policies(router)).is_suspended or (
                cluster.is_directory and has_undelivered_suspension(cluster)
            )
            if is_suspended and (quota is not None or not await _fetch_quota(router, member.number)):
                raise InputError(
                    "`bodega restore` or `init --previous-run` has suspended this run; set the quota of "
                    f"{name!r} in the new run. If you have abandoned that one, first run "
                    "`bodega exclusions allow` without NAME"
                )
            await _prepare_resumption(cluster, record_resumption)
        if quota is None:
            quota = await _fetch_quota(router, member.number) or DEFAULT_EXCLUSION_QUOTA
        if cluster.is_directory:
            cluster.merge_roster({member.number: member.name}, ())
            save_initial_quota(cluster, [name], quota)
        await send_change(
            router, SetExclusionQuota(member.number, quota, is_initial), COMMAND_TIMEOUT_SECONDS
        )
    if is_suspended:
        logger.warning("the suspension has ended; a restored or next run lacks this run's later exclusions")
    return quota


async def resume_exclusions(
    cluster: ClusterDirectory, record_resumption: Callable[[], Awaitable[None]]
) -> None:
    cluster.check_started()
    async with cluster.connect_as_operator() as router:
        await _prepare_resumption(cluster, record_resumption)
        await send_change(router, SuspendExclusions(is_suspended=False), COMMAND_TIMEOUT_SECONDS)


async def _prepare_resumption(
    cluster: ClusterDirectory, record_resumption: Callable[[], Awaitable[None]]
) -> None:
    await record_resumption()
    if cluster.is_directory:
        save_suspension(cluster, is_suspended=False)  # Otherwise the delivery would suspend the run.
        await deliver_initial_quotas(cluster, COMMAND_TIMEOUT_SECONDS)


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
    async with cluster.connect_as_operator() as router:
        await router.call_leader(
            LiftExclusions(reports[0].number, reports[0].lift_count), COMMAND_TIMEOUT_SECONDS
        )
        await fetch_shard_counts(router, await fetch_policies(router))
    return reports[0]
