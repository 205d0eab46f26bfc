"""Who is at the other end of a connection, as stated by its certificate."""

import enum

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


OPERATOR_ROLES = (Role.OPERATOR, Role.READ_ONLY_OPERATOR)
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


def get_registrant_value(member_number: int) -> int:
    """Return the member's value in the registrants index. It only tells shared records from unique ones."""
    return (member_number - 1) % MAX_MEMBER_COUNT + 1


class SealedIssuer(msgspec.Struct, frozen=True):
    """An intermediate authority that only the ledger can use, for one holder (transport/sealed_issuer.py)."""

    certificate: str
    sealed_key: bytes
    validity_seconds: int  # Of the holder's certificates.

    def __repr__(self) -> str:
        return "SealedIssuer(...)"


class TlsIdentity(msgspec.Struct, frozen=True, omit_defaults=True):
    """PEM texts. `ca_certificate` may hold several certificates; `certificate` may end with its issuer."""

    ca_certificate: str
    certificate: str
    private_key: str
    # Follows a node's name in its DNS name. It keeps the nodes of runs that share an authority apart.
    node_name_suffix: str = ""
    run_id: str = ""  # Set by `bind_to_run`, and never stored.
    issuer: SealedIssuer | None = None  # Renews `certificate`. The files of release 0.4.0 have none.
    sealing_key: bytes = b""  # Opens every SealedIssuer. Only on nodes with a registry.

    def __repr__(self) -> str:
        return "TlsIdentity(...)"
