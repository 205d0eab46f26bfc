"""Collects a run's exclusions for the restored or next run that follows it.

A run that serves refuses new exclusions first. Otherwise it could report one that its successor lacks.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple, Self

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.access.stored_ledger import is_ledger_complete, read_stored_ledgers
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import read_initial_policies, save_suspension
from bodega.cluster.exclusions.snapshot import fetch_exclusions, fetch_policies, merge_exclusions
from bodega.protocol.errors import InputError
from bodega.protocol.exclusion_messages import SuspendExclusions
from bodega.protocol.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.tags import TAG_BYTES
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

Connector = Callable[[], AbstractAsyncContextManager[Router]]


class CollectedExclusions(NamedTuple):
    members: list[MemberExclusions]
    is_complete: bool
    has_all_members: bool  # If False, a member that `members` lacks may have exclusions too.


class ExclusionCollector:
    """A context manager. If its block raises, the runs that it has suspended take exclusions again."""

    def __init__(self, suspends_runs: bool = True) -> None:
        self._suspends_runs = suspends_runs
        self._suspended_runs: list[Connector] = []
        self._stopped_clusters: list[ClusterDirectory] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        if error_type is not None:
            for connect in self._suspended_runs:
                asyncio.run(_resume_exclusions(connect))
            return
        for cluster in self._stopped_clusters:
            try:
                save_suspension(cluster, True)
            except (OSError, InputError) as error:  # The directory may be a read-only copy.
                logger.warning(
                    "if %s is started again, the new run lacks its later exclusions: %s", cluster.path, error
                )

    def collect_from_servers(self, connect: Connector) -> CollectedExclusions:
        return asyncio.run(self._fetch_exclusions(connect))

    def collect_from_directory(self, cluster: ClusterDirectory) -> CollectedExclusions:
        # It loads Numba, which a first run's `init` does not need.
        from bodega.cluster.exclusions.stopped_cluster import read_stored_exclusions

        if is_stopped := cluster.is_stopped():
            members, is_complete = read_stored_exclusions(cluster)
            has_all_members = is_complete
        else:
            members, is_complete, has_all_members = self.collect_from_servers(cluster.connect_as_operator)
            if not is_complete:  # The files that are on this host still name the members.
                members += read_stored_exclusions(cluster)[0]
        policies = [*cluster.read_config().plan.exclusion_policies, *read_initial_policies(cluster)]
        if not has_all_members:  # Only the ledger records whom a named operator has permitted.
            replicas = asyncio.run(read_stored_ledgers(cluster))
            policies += [policy for replica in replicas for policy in replica.exclusion_policies]
            has_all_members = is_ledger_complete(cluster, replicas)
        if is_stopped and (members or policies):
            self._stopped_clusters.append(cluster)
        return CollectedExclusions(
            merge_exclusions([*members, *map(MemberExclusions, policies)]), is_complete, has_all_members
        )

    async def _fetch_exclusions(self, connect: Connector) -> CollectedExclusions:
        members: list[MemberExclusions] = []
        has_all_members = False
        with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
            async with connect() as router:
                policies = await fetch_policies(router, LEDGER_TIMEOUT_SECONDS)
                members = list(map(MemberExclusions, policies.by_member.values()))
                has_all_members = True
                if members and self._suspends_runs and not policies.is_suspended:
                    self._suspended_runs.append(connect)
                    await router.call_leader(SuspendExclusions(), LEDGER_TIMEOUT_SECONDS)
                return CollectedExclusions(await fetch_exclusions(router), True, True)
        return CollectedExclusions(members, False, has_all_members)


async def _resume_exclusions(connect: Connector) -> None:
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):  # A member's refusal names the command for this.
        async with connect() as router:
            await router.call_leader(SuspendExclusions(is_suspended=False), LEDGER_TIMEOUT_SECONDS)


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
    if previous.members and not previous.is_complete:
        logger.warning(
            "cannot read all exclusions of the previous run, so this run waits until every member that may "
            "exclude records has run `bodega exclude --complete`"
        )
    policies = []
    for member in previous.members:
        policy, count = member.policy, len(member.tags) // TAG_BYTES
        count = max(count, policy.awaited_record_count)
        quota = max(policy.quota, count)  # A quota may have been lowered below the existing exclusions.
        awaited_count = count if previous.is_complete else max(quota, 1)
        policies.append(ExclusionPolicy(policy.member_number, quota, awaited_record_count=awaited_count))
    return tuple(policies)
