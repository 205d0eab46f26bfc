"""Requests that a gateway answers by itself, and its subscription to each registry process."""

from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.limits import MAX_SHARD_COUNT
from bodega.protocol.request import GATEWAYS, MEMBERS, Count, Request, WaitSeconds
from bodega.protocol.shard_messages import FreedTags

QUIET_POLL_SECONDS = 8.0  # The longest wait of a gateway's WatchGroups.

# Shards with their distinct uint64 claim ids.
ClaimIds: TypeAlias = Annotated[list[tuple[Count, bytes]], msgspec.Meta(max_length=MAX_SHARD_COUNT)]


class RecordNotices(msgspec.Struct):
    topology_version: int
    ended_claim_ids: dict[int, list[int]] = {}  # By shard.
    freed_tags: dict[int, FreedTags] = {}  # By shard.
    is_incomplete: bool = False  # The gateway reaches no leader of some shard, so ask another one next.
    sharing_hints: bytes = b""  # SHARING_HINT_DTYPE: tags that are no longer unique. Hints may be lost.
    needs_all_claims: bool = False  # The gateway lacks the previous poll, and has ignored this one.
    # With `wake_on_done`, by shard and id: for each watched claim of which a part may be done, a ledger
    # position at or after the last such acceptance. An answer with a lower position is outdated.
    reduced_claims: dict[int, dict[int, int]] = {}
    has_demand: bool = False  # An idle client waits for a claim of `surplus_session_id`.
    # Those of `ended_claim_ids` that became done. It is a hint, which `force-recovery` can make wrong.
    done_claim_ids: dict[int, list[int]] = {}


class WatchRecords(Request[RecordNotices]):
    """Wait for hints to claim records again, on all shards at once. The reply may be empty.

    A claim ends when each of its tags is done, or when its session expires. An expiry ends the wait; a
    claim that became done does so only with `wake_on_done`. Claim ids survive a change of leader.
    An ended claim is reported in every reply until a poll removes it, so a reply may be lost.
    """

    roles = MEMBERS
    watcher_id: Count  # Random. A poll ends the earlier one of the same member and id.
    claims: ClaimIds
    wake_on_done: bool
    # Empty, or one uint64 per shard: the `position` of its last FreedTags, at first 0.
    freed_positions: bytes
    wait_seconds: WaitSeconds
    poll_number: Count = 0
    # Unless this is None, the poll is incremental: it watches what poll `poll_number - 1` did, without
    # these and with `claims`.
    removed_claims: ClaimIds | None = None
    surplus_session_id: Count = 0  # A session of the member that would give claims back on demand, or 0.
    # The client claims only its share of freed records, and gives a surplus back. Any other client would keep
    # all of them, so it signals no demand, and is notified of an expiry once the shares are taken.
    claims_shares: bool = False


class ShardCursor(msgspec.Struct, array_like=True):
    ledger_position: Count  # Of the last ShardEvents, as is the next.
    hint_position: Count
    claim_ids: list[int]  # Report these too if they have ended, whenever that was.
    demanded_claim_ids: list[int] = []  # Idle clients wait for these.


class ShardEvents(msgspec.Struct, array_like=True):
    ledger_position: int
    freed_position: int  # The end of the list of freed tags.
    start_position: int  # The next two have all claims that ended after it, up to `ledger_position`.
    expired_claim_ids: list[int]  # Also those whose outcome the leader does not know.
    done_claim_ids: list[int]
    sharing_hints: bytes = b""  # SHARING_HINT_DTYPE, for all members.
    hint_position: int = 0  # For the next poll.
    # The claims of the same range that were accepted in part, with a ledger position at or after that.
    reduced_positions: dict[int, int] = {}


class GroupEvents(msgspec.Struct):
    terms: dict[str, int]  # Of each group that the process leads.
    shards: dict[int, ShardEvents]
    # By id, the member numbers of those `surplus_session_ids` whose claims were demanded a moment ago.
    demanded_sessions: dict[int, int] = {}


class WatchGroups(Request[GroupEvents]):
    """Wait until the process leads other groups than `known_terms`, or a claim may have expired."""

    roles = GATEWAYS
    known_terms: dict[str, int]
    cursors: dict[Count, ShardCursor]  # By shard, in `known_terms`.
    wait_seconds: WaitSeconds
    surplus_session_ids: tuple[int, ...] = ()
