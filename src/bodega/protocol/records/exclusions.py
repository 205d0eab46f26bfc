"""The state of exclusions: the ledger holds each member's policy, and the shards hold the tags."""

import math

import msgspec

from bodega.protocol.request import Count

DEFAULT_EXCLUSION_QUOTA = 4_000_000
MAX_EXCLUSION_QUOTA = 100_000_000


class ExclusionPolicy(msgspec.Struct, frozen=True):
    """Every change reaches the shards as a ledger event."""

    member_number: Count
    quota: Count  # Of distinct records. With 0, the member may exclude no further record.
    generation: Count = 0  # The number of times that the member's exclusions were lifted.
    # The expected number of records. Unless it is 0, no session opens until a lift or a FinishExclusion
    # with `is_complete`.
    awaited_record_count: Count = 0
    ledger_position: Count = 0  # Of the last change.


class ExclusionPolicies(msgspec.Struct, frozen=True):
    by_member: dict[int, ExclusionPolicy] = {}  # Never mutated.
    lift_position: int = 0  # The ledger position of the last lift.
    is_suspended: bool = False  # See SuspendExclusions.

    @property
    def awaited_member_count(self) -> int:
        return sum(bool(policy.awaited_record_count) for policy in self.by_member.values())

    @property
    def ledger_position(self) -> int:
        return max((policy.ledger_position for policy in self.by_member.values()), default=0)


class MemberExclusions(msgspec.Struct, frozen=True):
    policy: ExclusionPolicy
    tags: bytes = b""  # Distinct.


def compute_shard_quota(quota: int, shard_count: int) -> int:
    """Return a shard's share plus eight standard deviations, so that a list within `quota` always fits."""
    share = quota / shard_count
    return min(quota, math.ceil(share + 8 * math.sqrt(share)) + 16)
