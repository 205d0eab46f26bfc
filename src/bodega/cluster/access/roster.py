"""The content of members.toml: what one copy of the operator's directory knows about the members.

Members and revocations are only ever added, so any two copies, and the ledger, merge without a conflict.
"""

import secrets
import unicodedata
from collections.abc import Container, Iterable, Mapping

import msgspec

from bodega.protocol.access.access_messages import AccessRecords, TokenRecord
from bodega.protocol.access.member_messages import MAX_NAMES_PER_MESSAGE
from bodega.protocol.config import CONFIG_FORMAT_VERSION
from bodega.protocol.errors import InputError, QuotaExceededError
from bodega.protocol.identity import Peer, Role, get_registrant_value
from bodega.protocol.limits import MAX_MEMBER_COUNT, MAX_MEMBER_NAME_LENGTH
from bodega.protocol.revocations import (
    MAX_GENERATION_COUNT,
    MIN_NAME_ID,
    NUMBERS_PER_GENERATION,
    compute_enrollment_id,
    compute_name_id,
    find_current_key,
    is_member_revoked,
    list_past_key_ids,
    normalize_member_name,
)


class Member(msgspec.Struct, frozen=True):
    number: int
    name: str
    revoked: bool = False

    @property
    def is_unnamed(self) -> bool:
        return self.name == _format_placeholder_name(self.number)


class PendingRevocation(msgspec.Struct, frozen=True):
    """It still needs the ledger's members: another copy of the directory may have added some of its name."""

    # A random name id, which is revoked with it. So no backup of this file can finish it a second time.
    marker_id: int
    later_numbers: list[int] = []  # Of the members that this copy has added under the name since.


class Roster(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = CONFIG_FORMAT_VERSION
    revoked_name_ids: list[int] = []  # See protocol/revocations.py.
    pending_revocations: dict[str, PendingRevocation] = {}  # By name.
    members: list[Member]
    access: AccessRecords = AccessRecords()

    def list_revocation_ids(self) -> list[int]:
        return [*self.revoked_name_ids, *(member.number for member in self.members if member.revoked)]

    def batch_member_names(self, skipped_numbers: Container[int] = ()) -> list[dict[int, str]]:
        """Return the known names by member number, in parts that each fit a message."""
        names = [
            (m.number, m.name) for m in self.members if not (m.number in skipped_numbers or m.is_unnamed)
        ]
        starts = range(0, len(names), MAX_NAMES_PER_MESSAGE)
        return [dict(names[start : start + MAX_NAMES_PER_MESSAGE]) for start in starts]

    def find_current_key(self, member: Member, role: Role) -> Peer:
        return find_current_key(Peer(role, member.name, member.number), self.revoked_name_ids)

    def merge_access(self, records: AccessRecords, enrollment_ids: Iterable[int] = ()) -> "Roster":
        """`enrollment_ids` are those of the tokens that have been used."""
        access, used_ids = self.access.merge_records(records), set(enrollment_ids)
        used_tokens = tuple(
            TokenRecord(token.member_number, token.key_version, is_used=True)
            for token in access.tokens
            if compute_enrollment_id(token.peer) in used_ids
        )
        return msgspec.structs.replace(self, access=access.merge_records(AccessRecords(tokens=used_tokens)))

    def revoke_past_keys(self, role: Role, name: str, unix_time: float) -> "Roster":
        """Revoke every key issued for `name` until `unix_time`, listed or not."""
        current_key = find_current_key(Peer(role, name), self.revoked_name_ids)
        return self.merge_members({}, list_past_key_ids(current_key, unix_time))

    def find_member(self, name: str) -> Member | None:
        """Return the last member with `name` that is not revoked, or else the last revoked one."""
        return min(reversed(self._list_members(name)), key=lambda member: member.revoked, default=None)

    def merge_members(self, names: Mapping[int, str], revocation_ids: Iterable[int] = ()) -> "Roster":
        """`names` maps member numbers to their names, or to "" where the name is unknown."""
        all_ids = {*self.list_revocation_ids(), *revocation_ids}
        all_names = {member.number: "" if member.is_unnamed else member.name for member in self.members}
        for number in (*names, *sorted(all_ids)):
            all_names[number] = all_names.get(number) or names.get(number, "")
        members = [
            Member(number, name or _format_placeholder_name(number), is_member_revoked(number, name, all_ids))
            for number, name in all_names.items()
            if number < MIN_NAME_ID
        ]
        return msgspec.structs.replace(
            self, members=members, revoked_name_ids=sorted(key for key in all_ids if key >= MIN_NAME_ID)
        )

    def merge_roster(self, other: "Roster") -> "Roster":
        """Only the `pending_revocations` of this roster are kept."""
        names = {member.number: "" if member.is_unnamed else member.name for member in other.members}
        return self.merge_members(names, other.list_revocation_ids()).merge_access(other.access)

    def add_members(self, names: list[str]) -> "Roster":
        """Append new members. The name of a revoked member may be used again."""
        if len(self.members) + len(names) > MAX_MEMBER_COUNT:
            raise QuotaExceededError(f"a run can have at most {MAX_MEMBER_COUNT} members")
        members, pending = list(self.members), dict(self.pending_revocations)
        used_names = {normalize_member_name(member.name) for member in members if not member.revoked}
        used_values = {get_registrant_value(member.number) for member in members}
        for name in names:
            _validate_member_name(name)
            if normalize_member_name(name) in used_names:
                raise InputError(
                    f"member {name!r} already exists; `bodega member renew` gives it new credentials"
                )
            used_names.add(normalize_member_name(name))
            revocation = pending.get(normalize_member_name(name))
            number = _choose_member_number(used_values, self._find_generation(name) + bool(revocation))
            members.append(Member(number, name))
            if revocation:
                pending[normalize_member_name(name)] = PendingRevocation(revocation.marker_id, [number])
        return msgspec.structs.replace(self, members=members, pending_revocations=pending)

    def add_unlisted_name(self, name: str) -> "Roster":
        """List a member without credentials if none has `name`, so that the name can be revoked."""
        return self if self.find_member(name) else self.add_members([name])

    def start_revocation(self, name: str) -> "Roster":
        """Revoke the listed members with `name`. An unknown name changes nothing."""
        if not (members := self._list_members(name)):
            return self
        revocation = PendingRevocation(MIN_NAME_ID + secrets.randbelow(MIN_NAME_ID))
        pending = self.pending_revocations | {normalize_member_name(name): revocation}
        roster = self.merge_members({}, [member.number for member in members])
        return (
            roster if members[0].is_unnamed else msgspec.structs.replace(roster, pending_revocations=pending)
        )

    def extend_pending_revocations(self, unix_time: float) -> "Roster":
        """Revoke each pending name's keys until the ledger's `unix_time`, unless it was added again."""
        roster = self
        for name, revocation in self.pending_revocations.items():
            if not (revocation.later_numbers or revocation.marker_id in self.revoked_name_ids):
                roster = roster.revoke_past_keys(Role.MEMBER, name, unix_time)
        return roster

    def finish_revocations(self) -> "Roster":
        """Revoke the pending names in full. The ledger's members and revocations must have been merged."""
        ids = []
        for name, revocation in self.pending_revocations.items():
            if revocation.marker_id in self.revoked_name_ids:
                continue
            later_numbers = revocation.later_numbers
            numbers = [member.number for member in self._list_members(name)]
            ids += [number for number in numbers if number not in later_numbers]
            last_generation = max(self._find_generation(name), max(numbers) // NUMBERS_PER_GENERATION)
            if later_numbers:
                last_generation = min(later_numbers) // NUMBERS_PER_GENERATION - 1
            ids.append(revocation.marker_id)
            ids += [compute_name_id(name, generation) for generation in range(last_generation + 1)]
        return msgspec.structs.replace(self.merge_members({}, ids), pending_revocations={})

    def _list_members(self, name: str) -> list[Member]:
        name = normalize_member_name(name)
        return [member for member in self.members if normalize_member_name(member.name) == name]

    def _find_generation(self, name: str) -> int:
        """Return the first generation of `name` that is not revoked."""
        for generation in range(MAX_GENERATION_COUNT):
            if compute_name_id(name, generation) not in self.revoked_name_ids:
                return generation
        raise QuotaExceededError(f"the name {name!r} has been revoked {MAX_GENERATION_COUNT} times")


def _format_placeholder_name(number: int) -> str:
    """A ledger of release 0.4.0 or earlier kept a member's name only while it had a session."""
    return f"member {number}"


def _choose_member_number(used_values: set[int], generation: int) -> int:
    """Numbers are random, because a members.toml from a backup lacks the numbers issued since."""
    while True:
        number = generation * NUMBERS_PER_GENERATION + 1 + secrets.randbelow(NUMBERS_PER_GENERATION - 1)
        if get_registrant_value(number) not in used_values:
            used_values.add(get_registrant_value(number))
            return number


def _validate_member_name(name: str) -> None:
    if not name.strip() or len(name) > MAX_MEMBER_NAME_LENGTH:
        raise InputError(f"a member's name must have 1 to {MAX_MEMBER_NAME_LENGTH} characters, not all blank")
    if any(unicodedata.category(character) in ("Cc", "Cs", "Zl", "Zp") for character in name):
        raise InputError(f"member name {name!r} has a control character or is not valid Unicode")
