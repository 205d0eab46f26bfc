"""Reads the exclusions of a cluster that serves, and merges copies from different times."""

import collections
from collections.abc import Iterable

from bodega.protocol.records.exclusion_messages import (
    CountExclusions,
    ExclusionCount,
    GetExclusionPolicies,
    ReadExcludedTags,
)
from bodega.protocol.records.exclusions import ExclusionPolicies, ExclusionPolicy, MemberExclusions
from bodega.protocol.records.tags import TAG_BYTES, decode_tags, select_distinct_tags
from bodega.protocol.timeouts import COMMAND_TIMEOUT_SECONDS
from bodega.transport.router import Router

_VERIFICATION_TIMEOUT_SECONDS = 600.0


async def fetch_policies(
    router: Router, timeout_seconds: float = COMMAND_TIMEOUT_SECONDS
) -> ExclusionPolicies:
    return await router.call_leader(GetExclusionPolicies(), timeout_seconds)


async def fetch_shard_counts(
    router: Router, policies: ExclusionPolicies, verifies_tags: bool = False
) -> list[list[ExclusionCount]]:
    """Return each shard's counts, once it has applied `policies`. Without a policy, no shard is asked."""
    timeout_seconds = _VERIFICATION_TIMEOUT_SECONDS if verifies_tags else COMMAND_TIMEOUT_SECONDS
    return [
        await router.call_leader(
            CountExclusions(shard, policies.ledger_position, verifies_tags), timeout_seconds
        )
        for shard in list_excluding_shards(router, policies)
    ]


async def fetch_exclusions(router: Router) -> list[MemberExclusions]:
    """Return at least every exclusion that was reported before this call, unless it has been lifted."""
    policies = await fetch_policies(router)
    parts = list(map(MemberExclusions, policies.by_member.values()))
    for shard in list_excluding_shards(router, policies):
        parts += await fetch_shard_exclusions(router, shard, policies)
    return merge_exclusions(sort_newest_first(parts))


def list_excluding_shards(router: Router, policies: ExclusionPolicies) -> range:
    return range(len(router.topology.replicas) - 1 if policies.by_member else 0)


async def fetch_shard_exclusions(
    router: Router, shard: int, policies: ExclusionPolicies
) -> list[MemberExclusions]:
    """Return one part for each page of tags, once the shard has applied `policies`."""
    parts = []
    for count in await router.call_leader(
        CountExclusions(shard, policies.ledger_position), COMMAND_TIMEOUT_SECONDS
    ):
        index = 0
        while index < count.tag_count and (
            page := await router.call_leader(
                ReadExcludedTags(shard, count.policy, index), COMMAND_TIMEOUT_SECONDS
            )
        ):
            parts.append(MemberExclusions(count.policy, page))
            index += len(page) // TAG_BYTES
    return parts


def count_tags(members: Iterable[MemberExclusions]) -> int:
    return sum(len(member.tags) for member in members) // TAG_BYTES


def sort_newest_first(parts: Iterable[MemberExclusions]) -> list[MemberExclusions]:
    """`parts` must be from one run, because a restored run uses ledger positions again."""
    return sorted(parts, key=lambda part: -part.policy.ledger_position)


def merge_exclusions(parts: Iterable[MemberExclusions]) -> list[MemberExclusions]:
    """Give each member the policy of its first part, and the tags of all parts that this has not lifted."""
    policies: dict[int, ExclusionPolicy] = {}
    pages: dict[int, list[bytes]] = collections.defaultdict(list)
    for part in parts:
        if part.policy.generation >= policies.setdefault(part.policy.member_number, part.policy).generation:
            pages[part.policy.member_number].append(part.tags)
    return [
        MemberExclusions(policy, select_distinct_tags(decode_tags(b"".join(pages[number]))).tobytes())
        for number, policy in sorted(policies.items())
    ]
