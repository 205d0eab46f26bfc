"""Which peers a set of revocation ids refuses. The servers only ever add to that set.

A revocation id is a member's number, or the name id that all members with one name and generation share.
Revoking a name id therefore also covers certificates that the revoking operator has never seen, such as
those issued from another copy of the operator's directory. A name is used again in its next generation,
which is part of the member number, so no server needs to be told about the new member first.

Key ids revoke a key version of one member or named operator, or a whole epoch of key versions. A member can
raise its version only within its epoch, so an operator who revokes the epoch also covers every key that a
thief has obtained, or is about to obtain.

A restored ledger may lack ids, and then cannot know a name's last generation or key version. So epochs are
timestamps of a hybrid logical clock. Each revocation or reissue adds range ids for all epochs of the name up
to the present, and the name's next key has the first epoch after them. A serving ledger gives the time.
A member that repeats a lost reissue adds range ids for its number only, as a newer member may have its name.
"""

import functools
import hashlib
import unicodedata
from collections.abc import Collection

import msgspec

from bodega.protocol.identity import OPERATOR_ROLES, SERVER_ROLES, Peer

KEY_VERSIONS_PER_EPOCH = 16  # It also bounds the revocation ids that a member can add.
_EPOCHS_PER_SECOND = 10
_EPOCH_BITS = 40
NUMBERS_PER_GENERATION = 10**12
MIN_NAME_ID = 2**52  # Member numbers are smaller, and name ids are below 2**53.
MAX_GENERATION_COUNT = MIN_NAME_ID // NUMBERS_PER_GENERATION


def normalize_member_name(name: str) -> str:
    return unicodedata.normalize("NFC", name)


@functools.lru_cache(maxsize=2**16)  # A server needs it for every forwarded request.
def compute_name_id(name: str, generation: int) -> int:
    return _hash_statement(f"{generation} {normalize_member_name(name)}")


def _hash_statement(statement: str) -> int:
    digest = hashlib.blake2b(statement.encode(), digest_size=8).digest()
    return MIN_NAME_ID + int.from_bytes(digest) % MIN_NAME_ID


def is_member_revoked(number: int, name: str, revocation_ids: Collection[int]) -> bool:
    return (
        number in revocation_ids or compute_name_id(name, number // NUMBERS_PER_GENERATION) in revocation_ids
    )


def compute_key_id(peer: Peer) -> int:
    return _hash_statement(f"key {peer.key_version} of {_format_holder(peer)}")


def compute_epoch_id(peer: Peer) -> int:
    return _hash_statement(f"epoch {peer.key_version // KEY_VERSIONS_PER_EPOCH} of {_format_holder(peer)}")


def compute_reservation_id(member: Peer) -> int:
    """It refuses nobody. It tells restored and next runs that this key version has been certified."""
    return _hash_statement(f"reservation {member.key_version} of {_format_holder(member)}")


def compute_enrollment_id(member: Peer) -> int:
    """The ledger certifies one public key per enrolment id."""
    return compute_key_id(member) if member.key_version else member.member_number


def _format_holder(peer: Peer) -> str:
    return f"operator {peer.name}" if peer.role in OPERATOR_ROLES else f"member {peer.member_number}"


def list_past_key_ids(current_key: Peer, unix_time: float) -> list[int]:
    """Return the ids that revoke `current_key`, and every other key issued for its name until `unix_time`."""
    last_epoch = max(current_key.key_version // KEY_VERSIONS_PER_EPOCH, int(unix_time * _EPOCHS_PER_SECOND))
    return list_range_ids(current_key, last_epoch + 1)


def list_range_ids(holder: Peer, stop_epoch: int) -> list[int]:
    """Return the ids that revoke the epochs of `holder.name` below `stop_epoch`."""
    return _list_scope_range_ids(_format_name_scope(holder), stop_epoch)


def list_predecessor_ids(key: Peer) -> list[int]:
    """Return the ids that revoke the earlier epochs of `key`'s holder, and its name's earlier generations."""
    generations = range(key.member_number // NUMBERS_PER_GENERATION)
    return [
        *_list_scope_range_ids(_format_holder_scope(key), key.key_version // KEY_VERSIONS_PER_EPOCH),
        *(compute_name_id(key.name, generation) for generation in generations),
    ]


def _format_name_scope(peer: Peer) -> str:
    return f"{'operator' if peer.role in OPERATOR_ROLES else 'member'} {normalize_member_name(peer.name)}"


def _format_holder_scope(peer: Peer) -> str:
    return _format_name_scope(peer) if peer.role in OPERATOR_ROLES else f"number {peer.member_number}"


def _list_scope_range_ids(scope: str, stop_epoch: int) -> list[int]:
    """Each 1 bit of `stop_epoch` contributes one aligned range. Epoch 0 also gets a range of its own."""
    ranges = [(level, (stop_epoch >> level) - 1) for level in range(_EPOCH_BITS) if stop_epoch >> level & 1]
    return [_compute_range_id(scope, *item) for item in sorted({(0, 0), *ranges})] if stop_epoch else []


def _compute_range_id(scope: str, level: int, prefix: int) -> int:
    """The range consists of each `epoch` with `epoch >> level == prefix`."""
    return _hash_statement(f"range {prefix} at level {level} of {scope}")


def _compute_range_levels(peer: Peer) -> dict[int, int]:
    """Map the id of each enclosing range to its level. Most keys are in epoch 0, which needs only level 0."""
    epoch = peer.key_version // KEY_VERSIONS_PER_EPOCH
    return {
        _compute_range_id(scope, level, epoch >> level): level
        for scope in (_format_name_scope(peer), _format_holder_scope(peer))
        for level in range(_EPOCH_BITS if epoch else 1)
    }


@functools.lru_cache(maxsize=2**16)
def _collect_key_ids(peer: Peer) -> frozenset[int]:
    return frozenset([compute_key_id(peer), compute_epoch_id(peer), *_compute_range_levels(peer)])


def is_key_revoked(peer: Peer, revocation_ids: Collection[int]) -> bool:
    return not _collect_key_ids(peer).isdisjoint(revocation_ids)


def find_current_key(peer: Peer, revocation_ids: Collection[int]) -> Peer:
    """Return `peer` with its first key version that is not revoked."""
    version = 0
    while is_key_revoked(key := msgspec.structs.replace(peer, key_version=version), revocation_ids):
        range_levels = _compute_range_levels(key)
        levels = [range_levels[range_id] for range_id in range_levels.keys() & revocation_ids]
        range_size = KEY_VERSIONS_PER_EPOCH << max(levels) if levels else 1
        version += range_size - version % range_size
    return key


def describe_revocation(peer: Peer, revocation_ids: Collection[int]) -> str | None:
    """Return the message with which `peer` is refused, or None if it is not revoked."""
    if not revocation_ids or peer.role in SERVER_ROLES:
        return None
    if peer.role in OPERATOR_ROLES:
        return f"operator {peer.name!r} has been revoked" if is_key_revoked(peer, revocation_ids) else None
    if is_member_revoked(peer.member_number, peer.name, revocation_ids):
        return f"member {peer.name!r} has been revoked"
    if is_key_revoked(peer, revocation_ids):
        return (
            f"this key or token of member {peer.name!r} has been replaced or revoked; use the new one, or "
            "ask the operator for `bodega member reissue`"
        )
    return None
