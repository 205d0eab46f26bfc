"""Who is at the other end of a connection, as stated by its certificate."""

import enum

import msgspec

from bodega.protocol.limits import MAX_MEMBER_COUNT


class Role(enum.StrEnum):
    MEMBER = "member"
    NODE = "node"
    KEY_SERVICE = "key-service"
    OPERATOR = "operator"


class Peer(msgspec.Struct, frozen=True):
    role: Role
    name: str  # A member's name, or a node's name for NODE and KEY_SERVICE.
    member_number: int = 0  # Positive for members. Never reused.


def get_holder_value(member_number: int) -> int:
    """Return the member's value in the holders index. It only tells shared records from unique ones."""
    return (member_number - 1) % MAX_MEMBER_COUNT + 1


class TlsIdentity(msgspec.Struct, frozen=True):
    """PEM texts. `ca_certificate` may hold several certificates."""

    ca_certificate: str
    certificate: str
    private_key: str

    def __repr__(self) -> str:
        return "TlsIdentity(...)"
