"""Which members a set of revocation ids refuses. The servers only ever add to that set.

A revocation id is a member's number, or the name id that all members with one name and generation share.
Revoking a name id therefore also covers certificates that the revoking operator has never seen, such as
those issued from another copy of the operator's directory. A name is used again in its next generation,
which is part of the member number, so no server needs to be told about the new member first.
"""

import functools
import hashlib
import unicodedata
from collections.abc import Collection

NUMBERS_PER_GENERATION = 10**12
MIN_NAME_ID = 2**52  # Member numbers are smaller, and name ids are below 2**53.
MAX_GENERATION_COUNT = MIN_NAME_ID // NUMBERS_PER_GENERATION


def normalize_member_name(name: str) -> str:
    return unicodedata.normalize("NFC", name)


@functools.lru_cache(maxsize=2**16)  # A server needs it for every forwarded request.
def compute_name_id(name: str, generation: int) -> int:
    statement = f"{generation} {normalize_member_name(name)}".encode()
    return MIN_NAME_ID + int.from_bytes(hashlib.blake2b(statement, digest_size=8).digest()) % MIN_NAME_ID


def is_member_revoked(number: int, name: str, revocation_ids: Collection[int]) -> bool:
    return (
        number in revocation_ids or compute_name_id(name, number // NUMBERS_PER_GENERATION) in revocation_ids
    )
