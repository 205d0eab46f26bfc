"""Requests to the leader of a shard. Arrays are packed and little-endian; `tags` has 16 bytes per tag."""

import enum
from typing import Annotated

import msgspec

from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.request import GATEWAYS, MEMBERS, OPERATORS, Count, GroupRequest, ResponseT, WaitSeconds
from bodega.protocol.topology import format_shard_group

MAX_COUNTED_UPDATES = 2**21


class TagState(enum.IntEnum):
    UNCLAIMED = 0  # Only from LookUpTags.
    WON = 1  # Only from ClaimTags: held by the asking session.
    CONTESTED = 2  # Held by another session; from LookUpTags, by any session.
    DONE = 3
    UNREAD = (
        4  # Only with `skip_disk_reads`: probably done, but only the disk can tell. Claim it again without.
    )
    EXCLUDED = 5  # Unclaimed, and a member has excluded it. Without `report_exclusions`, the answer is DONE.


class Sharing(enum.IntEnum):
    UNIQUE = 0  # No other member has registered the tag so far.
    SHARED = 1
    DONE = 3
    EXCLUDED = 5  # See TagState.


class ShardRequest(GroupRequest[ResponseT]):
    shard: Count

    @property
    def group(self) -> str:
        return format_shard_group(self.shard)


class ClaimReceipt(msgspec.Struct, frozen=True):
    granted_count: Count  # The session has been granted offsets 0 to granted_count - 1 on this shard.
    mac: bytes


class ClaimResult(msgspec.Struct):
    states: bytes  # One TagState byte per tag.
    offsets: bytes  # One uint32 per WON tag, in order. A repeated tag repeats its offset.
    claim_ids: bytes  # One uint64 per CONTESTED tag, in order: the claim that holds it.
    receipt: ClaimReceipt
    ledger_position: int  # The shard has saved every ledger event up to here.
    mark: HistoryMark = START_MARK  # The answer holds while the ledger's history contains it.
    # With `report_takeovers`: those of `offsets` whose tags a recent expiry freed.
    takeover_offsets: bytes | None = None


class ClaimTags(ShardRequest[ClaimResult]):
    """Compare-and-swap each tag from unclaimed to claimed. Fails with SessionExpiredError."""

    roles = MEMBERS
    session_id: Count
    tags: bytes
    granted_count: Count = 0  # Of the caller's newest receipt. HistoryLostError if the shard has fewer.
    skip_disk_reads: bool = False  # Answer without waiting for the disk.
    report_takeovers: bool = False
    report_exclusions: bool = False


class LookupResult(msgspec.Struct):
    states: bytes  # One TagState byte per tag.


class LookUpTags(ShardRequest[LookupResult]):
    """Read each tag's state linearizably, without changing anything."""

    roles = MEMBERS
    is_bulk = True
    tags: bytes
    report_exclusions: bool = False


class RegisterResult(msgspec.Struct):
    sharing: bytes  # One Sharing byte per tag.
    mark: HistoryMark = START_MARK  # As in ClaimResult.
    ledger_position: int = 0  # EXCLUDED reflects every lift up to here.


class RegisterTags(ShardRequest[RegisterResult]):
    """Record that the calling member holds the tags. DONE is exact; UNIQUE and SHARED are hints."""

    roles = MEMBERS
    is_bulk = True
    tags: bytes
    report_exclusions: bool = False


class FreedTags(msgspec.Struct):
    fingerprints: bytes  # The first 4 bytes of each tag.
    position: int  # For the next request.
    has_gap: bool = False  # Only from a shard of 0.6.0: any unread tag may have been freed.
    age_seconds: float = 0.0  # From a gateway: the tags were freed at least this long ago.


class FreedTagPage(FreedTags):
    """`fingerprints` has the tags whose registrants are unknown, which go to every member."""

    # The other tags, by the value of each registrant.
    holder_fingerprints: dict[int, bytes] = msgspec.field(default={}, name="unshared_fingerprints")


class ListFreedTags(ShardRequest[FreedTagPage]):
    """List the tags that recent expiries freed after `position`, as a hint to claim them.

    Left out are those that have been claimed again, and those that no member has registered.
    Positions start at 0 and survive a change of leader. The position does not advance while the shard is
    still reading the registrants of the next tags.
    """

    roles = GATEWAYS
    position: Count
    registrants: bytes | None = None  # One uint16 per value that the page must cover. None means all.


class FilterPage(msgspec.Struct):
    data: bytes


class ReadOverflowFilter(ShardRequest[FilterPage]):
    """A member of 0.6.0 sends this after a `has_gap`, perhaps to the next leader, which has no filter."""

    roles = MEMBERS
    is_bulk = True
    page_index: Count


class SavedPosition(msgspec.Struct):
    ledger_position: int


class WaitUntilSaved(ShardRequest[SavedPosition]):
    """Wait until the shard has saved the ledger events up to `ledger_position`; return how far it has."""

    roles = MEMBERS
    ledger_position: Count
    wait_seconds: WaitSeconds


class DoneCounts(msgspec.Struct):
    ledger_position: int  # The counts cover exactly the updates accepted up to here.
    counts: bytes  # One uint32 per update number, from `first_update_number`, without trailing zeros.
    has_more: bool  # Whether some tag has an update number past this page.


class CountDoneTags(ShardRequest[DoneCounts]):
    """Count the done tags of each update. Every page scans the whole index, so use a long timeout."""

    roles = OPERATORS
    first_update_number: Count = 1
    max_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNTED_UPDATES)] = MAX_COUNTED_UPDATES
