"""Who is at the other end of a connection, as stated by its certificate."""

import enum
from typing import Annotated

import msgspec

from bodega.protocol.limits import MAX_MEMBER_COUNT


class Role(enum.StrEnum):
    MEMBER = "member"
    APPLICANT = "applicant"  # The holder of an enrolment token, which can do nothing but enrol.
    NODE = "node"
    GATEWAY = "gateway"  # It may speak for members, and has no rights of its own over any state.
    KEY_SERVICE = "key-service"
    OPERATOR = "operator"
    READ_ONLY_OPERATOR = "read-only-operator"  # See operator_access.py.
    METRICS_OPERATOR = "metrics-operator"  # Likewise. It needs cluster version 6.


OPERATOR_ROLES = (Role.OPERATOR, Role.READ_ONLY_OPERATOR, Role.METRICS_OPERATOR)
DIRECTORY_OPERATOR_NAME = "operator"  # Of the identity in cluster.toml.
SERVER_ROLES = (Role.NODE, Role.GATEWAY, Role.KEY_SERVICE)
# The DNS names in the certificates of all gateways and of all key services, so that a load balancer may
# choose among them. No node can have such a name, since a node's name is one DNS label.
SHARED_SERVER_NAMES = {Role.GATEWAY: "gateway.bodega", Role.KEY_SERVICE: "key-service.bodega"}


class Peer(msgspec.Struct, frozen=True, omit_defaults=True):
    role: Role
    name: str  # A member's or an operator's name, or the node's name for a server.
    member_number: int = 0  # Positive for members and applicants. Never reused.
    key_version: int = 0  # Rises with each replacement of the holder's key; see revocations.py.


class KeyedPeer(Peer, frozen=True):
    """A member as a key service sees it."""

    # The key of the connection, followed by each key that has signed the previous one as its replacement.
    public_keys: tuple[bytes, ...] = ()


def get_registrant_value(member_number: int) -> int:
    """Return the member's value in the registrants index."""
    return (member_number - 1) % MAX_MEMBER_COUNT + 1


class KeyBinding(msgspec.Struct, frozen=True, array_like=True):
    """A signed statement that `public_key` belongs to `subject`; see transport/key_bindings.py."""

    public_key: Annotated[bytes, msgspec.Meta(min_length=33, max_length=33)]
    subject: Peer | None  # None if a member or its token signs for that same member.
    run_id: Annotated[str, msgspec.Meta(max_length=64)]  # For an applicant: the only run that may enrol it.
    signature: Annotated[bytes, msgspec.Meta(max_length=128)]


class SealedCertificate(msgspec.Struct, frozen=True):
    """A server's future certificate, which only the ledger can decrypt."""

    expiry_unix_time: int
    ciphertext: bytes


class LedgerKeys(msgspec.Struct, frozen=True):
    """See transport/ledger_keys.py."""

    sealing_key: bytes
    issuer_certificate: str  # Its key derives from `sealing_key`. Empty with an authority of release 0.1.0.

    def __repr__(self) -> str:
        return "LedgerKeys(...)"


class TlsIdentity(msgspec.Struct, frozen=True, omit_defaults=True):
    """PEM texts. `ca_certificate` may hold several certificates; `certificate` may end with its issuer."""

    ca_certificate: str
    certificate: str
    private_key: str
    # Follows a node's name in its DNS name. It keeps the nodes of runs that share an authority apart.
    node_name_suffix: str = ""
    run_id: str = ""  # Set by `bind_to_run`, and never stored.
    renewals: tuple[SealedCertificate, ...] = ()  # Only of servers, in the order of their expiry.
    ledger_keys: LedgerKeys | None = None  # Only on nodes with a registry.

    def __repr__(self) -> str:
        return "TlsIdentity(...)"
