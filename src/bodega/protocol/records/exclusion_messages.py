"""The requests that exclude records from training, and that lift exclusions."""

from typing import Annotated

import msgspec

from bodega.protocol.ledger_messages import LedgerRequest, OrderedChange
from bodega.protocol.records.exclusions import MAX_EXCLUSION_QUOTA, ExclusionPolicies, ExclusionPolicy
from bodega.protocol.request import MEMBERS, OPERATORS, Count, WaitSeconds
from bodega.protocol.shard_messages import ShardRequest

# From a member


class StartExclusion(LedgerRequest[ExclusionPolicy]):
    """Return the caller's policy. Fails with AccessDeniedError, ConflictError or TagKeyMismatchError."""

    roles = MEMBERS
    test_tag: bytes
    waits_for_claims: bool = False  # Advances `Directive.exclusion_time_ms`.


class ExclusionUsage(msgspec.Struct):
    tag_count: int  # That the caller has excluded on this shard.
    new_tag_count: int  # The distinct tags of the request that are not among those.


class GetExclusionUsage(ShardRequest[ExclusionUsage]):
    """Lets a client compare a whole list with its quota before it excludes a part of it."""

    roles = MEMBERS
    is_bulk = True
    policy: ExclusionPolicy  # From StartExclusion.
    tags: bytes


class ExclusionStates(msgspec.Struct):
    states: bytes  # One TagState byte per tag: EXCLUDED, DONE, or CONTESTED while an earlier claim holds it.


class ExcludeTags(ShardRequest[ExclusionStates]):
    """Block all further grants of the tags. Repeat the request for the CONTESTED ones.

    Fails with QuotaExceededError, or with ConflictError if `policy.generation` has been lifted.
    """

    roles = MEMBERS
    is_bulk = True
    policy: ExclusionPolicy  # From StartExclusion.
    tags: bytes


class HasExcludedClaims(ShardRequest[bool]):
    """Whether the caller's session holds an excluded tag that is not done."""

    roles = MEMBERS
    session_id: Count


class FinishExclusion(LedgerRequest[ExclusionPolicy]):
    """Confirm that no lift or successor run has missed the caller's tags. Report them only afterwards."""

    roles = MEMBERS
    generation: Count
    record_count: Count  # All that the caller has excluded in this run.
    is_complete: bool = False  # The caller has repeated all of its lists, which ends the run's wait for it.


class WaitForLift(LedgerRequest[int]):
    """Return the ledger position of the last lift, waiting for one after `after_position`."""

    roles = MEMBERS
    after_position: Count = 0
    wait_seconds: WaitSeconds = 0.0


class CountAwaitedMembers(LedgerRequest[int]):
    """No session opens until this many members have repeated their exclusions."""

    roles = MEMBERS


# From an operator


class GetExclusionPolicies(LedgerRequest[ExclusionPolicies]):
    roles = OPERATORS


class SetExclusionQuota(OrderedChange[None]):
    """A sealed run refuses it, unless `is_initial`."""

    subject = "exclusions"
    member_number: Count
    quota: Annotated[int, msgspec.Meta(ge=0, le=MAX_EXCLUSION_QUOTA)]
    is_initial: bool = False  # It has no effect if the member has a policy.


class LiftExclusions(LedgerRequest[None]):
    """End the member's exclusions of `generation`, and the run's wait for them."""

    roles = OPERATORS
    member_number: Count
    generation: Count


class EndExclusionWait(LedgerRequest[None]):
    """End the run's wait for the member's lists of `generation`. Its exclusions stay."""

    roles = OPERATORS
    member_number: Count
    generation: Count


class SuspendExclusions(OrderedChange[None]):
    """Refuse exclusions and lifts, because a new run copies the existing ones; see cluster/handover/."""

    subject = "exclusions"
    is_suspended: bool = True


class ExclusionCount(msgspec.Struct):
    policy: ExclusionPolicy
    tag_count: int
    untrained_tag_count: int  # Those that were reported as EXCLUDED.
    violation_count: int = 0  # With `verifies_tags`: the reported ones that are claimed or done.


class CountExclusions(ShardRequest[list[ExclusionCount]]):
    """Answer for each member with a policy, once the shard has saved `ledger_position`."""

    roles = OPERATORS
    ledger_position: Count
    verifies_tags: bool = False


class ReadExcludedTags(ShardRequest[bytes]):
    """Return a page of a member's tags. It is empty after the last one, or if `policy` has been lifted."""

    roles = OPERATORS
    policy: ExclusionPolicy
    first_index: Count
