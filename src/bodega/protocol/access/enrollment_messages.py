"""How a member gets its certificate, and the description of the run that the cluster now serves."""

from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.identity import KeyBinding, Peer, Role
from bodega.protocol.ledger_messages import CertificateChain, LedgerRequest
from bodega.protocol.request import GATEWAYS, MEMBERS, OPERATORS, Digest, Request
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.topology import Topology

PublicKey: TypeAlias = Annotated[bytes, msgspec.Meta(min_length=33, max_length=33)]  # P-256, compressed.

EARLIER_RUN_MESSAGE = (
    "the token was issued for an earlier run; ask the operator for `bodega member reissue --token`"
)
_APPLICANTS = frozenset({Role.APPLICANT})


class RunDescription(msgspec.Struct):
    manifest: RunManifest
    topology: Topology
    unix_time: float = 0.0  # Of the gateway's clock.


class DescribeRun(Request[RunDescription]):
    """Answered by a gateway."""

    roles = MEMBERS | _APPLICANTS | OPERATORS


class EnrollMember(Request[str]):
    """Answered by a gateway, with the PEM certificate of `public_key`.

    Fails with AccessDeniedError if the token has been used with another key.
    """

    roles = _APPLICANTS
    secret: Digest
    public_key: PublicKey
    certificate: CertificateChain = ""  # The token's, whose subject and expiry the ledger checks.
    binding: KeyBinding | None = None  # Of `public_key`. Replaces `secret` with a named operator's token.


class CertifyMember(LedgerRequest[str]):
    """A gateway's EnrollMember, with the applicant that it has authenticated."""

    roles = GATEWAYS
    applicant: Peer
    enrollment: EnrollMember
