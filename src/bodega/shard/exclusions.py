"""A shard's replicated sets of excluded tags, one per member. This module does no I/O.

The sets are independent of the tags' states, and include claimed and done tags. The leader grants no tag that
is in any of them (journal/exclusions.md).
"""

import enum
from collections.abc import Iterable

import numpy as np
import numpy.typing as npt

from bodega.index.kernel import view_read_only
from bodega.index.row_table import RowTable
from bodega.protocol.errors import AccessDeniedError, BodegaError, ConflictError, QuotaExceededError
from bodega.protocol.records.exclusions import ExclusionPolicy, MemberExclusions
from bodega.protocol.records.tags import TagArray, decode_tags


class ReportFlag(enum.IntEnum):
    """Whether a tag was found neither claimed nor done. An audit verifies that this still holds."""

    UNREPORTED = 0
    REPORTED = 1
    REGISTERED = 2  # Reported, and a member had registered it. No member can register it afterwards.


class SavedExclusions(MemberExclusions, frozen=True):
    reported_flags: bytes = b""  # One ReportFlag per tag.


class TagSet:
    """Distinct tags in the order of their insertion."""

    def __init__(self, seed: int) -> None:
        self._table = RowTable(seed, 0)
        self._table.clear_rows()

    @property
    def tags(self) -> TagArray:
        return self._table.tags[: self._table.row_count]

    def find_rows(self, tags: TagArray) -> npt.NDArray[np.int64]:
        """Return each tag's index in `self.tags`, or -1."""
        values = np.zeros(len(tags), np.uint64)
        self._table.lookup_values(view_read_only(tags), values)
        return values.view(np.int64) - 1

    def select_new_tags(self, tags: TagArray) -> TagArray:
        return tags.compress(self.find_rows(tags) < 0, axis=0)

    def add_tags(self, distinct_tags: TagArray) -> None:
        tags = self.select_new_tags(distinct_tags)
        if self._table.row_count + len(tags) > self._table.capacity:
            tags = np.concatenate([self.tags, tags])
            self._table = RowTable(int(self._table.seed), len(tags) * 3 // 2)
            self._table.clear_rows()
        start, stop = self._table.row_count, self._table.row_count + len(tags)
        self._table.append_rows(tags, np.arange(start + 1, stop + 1, dtype=np.uint64))
        self._table.index_rows(start, stop)


class MemberTagSet(TagSet):
    def __init__(self, seed: int, policy: ExclusionPolicy) -> None:
        super().__init__(seed)
        self.policy = policy
        self.reported_flags = bytearray()  # One ReportFlag per tag.

    def add_tags(self, distinct_tags: TagArray) -> None:
        super().add_tags(distinct_tags)
        self.reported_flags += bytes(len(self.tags) - len(self.reported_flags))

    def set_flags(self, tags: TagArray, flag: ReportFlag) -> None:
        rows = self.find_rows(tags)
        np.frombuffer(self.reported_flags, np.uint8)[rows[rows >= 0]] = flag.value

    def select_flagged_tags(self, min_flag: ReportFlag) -> TagArray:
        return self.tags.compress(np.frombuffer(self.reported_flags, np.uint8) >= min_flag.value, axis=0)

    def remove_flagged_tags(self, tags: TagArray, min_flag: ReportFlag) -> TagArray:
        """Return those of `tags` that this set lacks, or has with a lower flag than `min_flag`."""
        rows = self.find_rows(tags)
        is_flagged = rows >= 0
        is_flagged[is_flagged] = (
            np.frombuffer(self.reported_flags, np.uint8)[rows[is_flagged]] >= min_flag.value
        )
        return tags.compress(~is_flagged, axis=0)


class ShardExclusions:
    def __init__(self, seed: int, saved_members: Iterable[SavedExclusions] = ()) -> None:
        """`seed` must be unknown to members."""
        self._seed = seed
        self.members: dict[int, MemberTagSet] = {}  # By member number, in the same order on every replica.
        self.entry_count = 0  # A tag counts once for each member that excludes it.
        self._union: TagSet | None = None  # Built by the first lookup, so only on a leader.
        for saved in saved_members:
            self.load_member(saved)
        registered_tags = TagSet(seed)
        for member in self.members.values():
            if len(tags := member.select_flagged_tags(ReportFlag.REGISTERED)):
                registered_tags.add_tags(tags)
        self.registered_tag_count = len(registered_tags.tags)  # The distinct tags with ReportFlag.REGISTERED.

    def load_member(self, saved: SavedExclusions) -> None:
        """After construction, `saved` must have no tag with ReportFlag.REGISTERED: it is not counted."""
        member = self.members[saved.policy.member_number] = MemberTagSet(self._seed, saved.policy)
        self._add_tags(member, decode_tags(saved.tags))
        member.reported_flags = bytearray(saved.reported_flags)

    def copy_members(self) -> list[SavedExclusions]:
        return [
            SavedExclusions(member.policy, member.tags.tobytes(), bytes(member.reported_flags))
            for member in self.members.values()
        ]

    def set_policy(self, policy: ExclusionPolicy) -> None:
        member = self.members.setdefault(policy.member_number, MemberTagSet(self._seed, policy))
        if member.policy.generation == policy.generation:
            member.policy = policy
        else:
            self.members[policy.member_number] = MemberTagSet(self._seed, policy)
            self.entry_count -= len(member.tags)
            self.registered_tag_count -= self._count_unshared_tags(
                member, member.select_flagged_tags(ReportFlag.REGISTERED)
            )
            self._union = None

    def get_member(self, member_number: int, generation: int) -> MemberTagSet:
        if (member := self.members.get(member_number)) is None:
            raise AccessDeniedError(f"member {member_number} may not exclude records")
        if member.policy.generation != generation:
            raise ConflictError("the operator has lifted this member's exclusions during the request")
        return member

    def exclude_tags(
        self, member_number: int, generation: int, tags: TagArray, max_tag_count: int
    ) -> BodegaError | None:
        """A refused command returns its error, and changes nothing."""
        try:
            member = self.get_member(member_number, generation)
        except BodegaError as error:
            return error
        tags = member.select_new_tags(tags)
        if len(tags) and len(member.tags) + len(tags) > max_tag_count:
            return QuotaExceededError(f"the member has used its quota of {member.policy.quota} exclusions")
        self._add_tags(member, tags)
        return None

    def mark_reported_tags(
        self, member_number: int, generation: int, tags: TagArray, registered_tags: TagArray
    ) -> None:
        if (member := self.members[member_number]).policy.generation == generation:
            new_tags = member.remove_flagged_tags(registered_tags, ReportFlag.REGISTERED)
            self.registered_tag_count += self._count_unshared_tags(member, new_tags)
            member.set_flags(new_tags, ReportFlag.REGISTERED)
            member.set_flags(member.remove_flagged_tags(tags, ReportFlag.REPORTED), ReportFlag.REPORTED)

    def find_excluded_indexes(self, tags: TagArray) -> npt.NDArray[np.intp]:
        """Return the indexes of those of `tags` that any member excludes."""
        if self._union is None:
            self._union = self._build_union()
        return np.flatnonzero(self._union.find_rows(tags) >= 0)

    def _count_unshared_tags(self, member: MemberTagSet, registered_tags: TagArray) -> int:
        """Count those that no other member has with ReportFlag.REGISTERED."""
        for other in self.members.values():
            if other is not member and len(other.tags) and len(registered_tags):
                registered_tags = other.remove_flagged_tags(registered_tags, ReportFlag.REGISTERED)
        return len(registered_tags)

    def _build_union(self) -> TagSet:
        members = [member for member in self.members.values() if len(member.tags)]
        if len(members) == 1:
            return members[0]
        union = TagSet(self._seed)
        for member in members:
            union.add_tags(member.tags)
        return union

    def _add_tags(self, member: MemberTagSet, new_tags: TagArray) -> None:
        member.add_tags(new_tags)
        self.entry_count += len(new_tags)
        if isinstance(self._union, MemberTagSet):
            self._union = None
        elif self._union is not None:
            self._union.add_tags(new_tags)
