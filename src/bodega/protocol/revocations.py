"""Which peers a set of revocation ids refuses. The servers only ever add to that set.

A revocation id is a member's number, or the name id that all members with one name and generation share.
Revoking a name id therefore also covers certificates that the revoking operator has never seen, such as
those issued from another copy of the operator's directory. A name is used again in its next generation,
which is part of the member number, so no server needs to be told about the new member first.

Key ids revoke a key version of one member or named operator, or a whole epoch of key versions. A member can
raise its version only within its epoch, so an operator who revokes the epoch also covers every key that a
thief has obtained, or is about to obtain.
"""

import functools
import hashlib
import itertools
import unicodedata
from collections.abc import Collection

import msgspec

from bodega.protocol.identity import OPERATOR_ROLES, SERVER_ROLES, Peer

KEY_VERSIONS_PER_EPOCH = 16  # It also bounds the revocation ids that a member can add.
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


@functools.lru_cache(maxsize=2**16)
def compute_key_id(peer: Peer) -> int:
    return _hash_statement(f"key {peer.key_version} of {_format_holder(peer)}")


@functools.lru_cache(maxsize=2**16)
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


def is_key_revoked(peer: Peer, revocation_ids: Collection[int]) -> bool:
    return compute_key_id(peer) in revocation_ids or compute_epoch_id(peer) in revocation_ids


def find_current_key(peer: Peer, revocation_ids: Collection[int]) -> Peer:
    """Return `peer` with its first key version that is not revoked."""
    candidates = (msgspec.structs.replace(peer, key_version=version) for version in itertools.count())
    return next(candidate for candidate in candidates if not is_key_revoked(candidate, revocation_ids))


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
            f"this key or token of member {peer.name!r} has been replaced; use the new one, or ask the "
            "operator for `bodega member reissue`"
        )
    return None
