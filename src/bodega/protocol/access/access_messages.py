"""Named operators, tokens, the change log and the ledger's certificates."""

from typing import Annotated, Any, Self, TypeAlias

import msgspec

from bodega.protocol.access.enrollment_messages import PublicKey
from bodega.protocol.identity import KeyBinding, Peer, Role, SealedCertificate
from bodega.protocol.ledger_messages import CertificateChain, LedgerRequest, OrderedChange
from bodega.protocol.request import EVERYONE, MEMBERS, OPERATORS, Count, Request
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.run.run_settings import RunSettings

OPERATOR_NAME_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}\Z"
OperatorName: TypeAlias = Annotated[str, msgspec.Meta(pattern=OPERATOR_NAME_PATTERN)]
MAX_REVOCATION_IDS_PER_MESSAGE = 256
_RECORDS_PER_BATCH = 4096
RevocationIds: TypeAlias = Annotated[list[Count], msgspec.Meta(max_length=MAX_REVOCATION_IDS_PER_MESSAGE)]


def select_operator_role(is_read_only: bool, is_metrics_only: bool) -> Role:
    if is_metrics_only:
        return Role.METRICS_OPERATOR
    return Role.READ_ONLY_OPERATOR if is_read_only else Role.OPERATOR


class OperatorRecord(msgspec.Struct, frozen=True):
    """It only lists the operator. Access depends on the certificate and the revocation ids."""

    name: OperatorName
    is_read_only: bool
    key_version: Count  # Rises when the name is used again after a revocation.
    public_key: bytes = b""  # Identifies a repeated AddOperator.
    is_metrics_only: bool | msgspec.UnsetType = msgspec.UNSET  # Set only from cluster version 6.

    @classmethod
    def from_peer(cls, peer: Peer, public_key: bytes = b"") -> Self:
        is_metrics_only = peer.role == Role.METRICS_OPERATOR or msgspec.UNSET
        return cls(peer.name, peer.role != Role.OPERATOR, peer.key_version, public_key, is_metrics_only)

    @property
    def peer(self) -> Peer:
        role = select_operator_role(self.is_read_only, self.is_metrics_only is True)
        return Peer(role, self.name, key_version=self.key_version)


class TokenRecord(msgspec.Struct, frozen=True, order=True):
    """A member's enrolment token. Of two records of one member, the greater one is newer."""

    member_number: Count
    key_version: Count
    is_used: bool
    expiry_unix_time: Count = 0  # Like `run_id`, only of an unused token.
    run_id: str = ""

    @property
    def peer(self) -> Peer:
        """It lacks the name, on which no key id of a member depends."""
        return Peer(Role.APPLICANT, "", self.member_number, self.key_version)


class AccessRecords(msgspec.Struct, frozen=True, omit_defaults=True):
    """The newest record per operator and per member. Any two values merge without a conflict."""

    operators: tuple[OperatorRecord, ...] = ()
    tokens: tuple[TokenRecord, ...] = ()

    def find_operator(self, name: str) -> OperatorRecord | None:
        return next((record for record in self.operators if record.name == name), None)

    def batch_records(self) -> list["AccessRecords"]:
        """Split the records into parts that each fit a ledger command."""
        starts = range(0, max(len(self.operators), len(self.tokens)), _RECORDS_PER_BATCH)
        parts = (slice(start, start + _RECORDS_PER_BATCH) for start in starts)
        return [AccessRecords(self.operators[part], self.tokens[part]) for part in parts]

    def merge_records(self, other: "AccessRecords") -> "AccessRecords":
        operators = {record.name: record for record in self.operators}
        for record in other.operators:
            if record.key_version > operators.setdefault(record.name, record).key_version:
                operators[record.name] = record
        tokens = {token.member_number: token for token in self.tokens}
        for token in other.tokens:
            tokens[token.member_number] = max(token, tokens.get(token.member_number, token))
        return AccessRecords(tuple(operators.values()), tuple(tokens.values()))


class Change(msgspec.Struct, frozen=True, array_like=True, gc=False):
    number: int  # Consecutive from 1, so a reader can tell that older entries have been dropped.
    unix_time: int  # Of the leader's clock.
    role: Role
    name: str
    action: str  # Usually the type of the request.
    details: str


class ListChanges(LedgerRequest[list[Change]]):
    """Return the next page of the change log. It is empty at the log's end."""

    roles = OPERATORS
    after_number: Count = 0


class GetAccessRecords(LedgerRequest[AccessRecords]):
    roles = OPERATORS


class GetLedgerTime(LedgerRequest[float]):
    """Return the leader's Unix time, so that no key's epoch depends on an operator's clock."""

    roles = OPERATORS


class MergeAccessRecords(LedgerRequest[None]):
    roles = OPERATORS
    records: AccessRecords


class AddOperator(OrderedChange[str]):
    """Return its certificate. Without `binding` that is empty, and the caller signs with the authority."""

    subject = "operators"
    name: OperatorName
    is_read_only: bool
    key_version: Count
    public_key: PublicKey
    certificate: CertificateChain  # The caller's, whose key has signed `binding`.
    binding: KeyBinding | None
    is_metrics_only: bool = False  # Needs cluster version 6.


class RevokeOperator(OrderedChange[None]):
    subject = "operators"
    name: OperatorName
    is_unlisted: bool = False  # Accept a name that the ledger has no record of.


class RevokeMemberKeys(LedgerRequest[None]):
    """Revoke the epoch of `member.key_version`, and `range_ids`."""

    roles = OPERATORS
    member: Peer
    range_ids: RevocationIds  # The caller chooses them, so that a repeated request revokes no later key.


class MergeRevocationIds(LedgerRequest[None]):
    roles = OPERATORS
    revocation_ids: RevocationIds


class ApplyRevocationIds(Request[None]):
    """Sent to each process in an outage of the ledger. It answers when it has applied and saved them."""

    roles = OPERATORS
    revocation_ids: RevocationIds


class IssueCertificate(LedgerRequest[str]):
    """Certify a member or an applicant for a named operator, which lacks the authority's key."""

    roles = OPERATORS
    subject: Peer
    certificate: CertificateChain  # The caller's, whose key has signed `binding`.
    binding: KeyBinding


class RenewCertificate(LedgerRequest[str]):
    """Return the caller's certificate with a later expiry and the same key, followed by its issuer's."""

    roles = EVERYONE
    certificate: CertificateChain
    sealed: SealedCertificate | None = None  # Only from a server.


class CertifyNewKey(LedgerRequest[str]):
    """Return a certificate with the caller's next key version. Only one key gets each version."""

    roles = MEMBERS
    certificate: CertificateChain
    binding: KeyBinding  # Signed by the key of `certificate`.


class RevokeOldKeys(LedgerRequest[None]):
    """Revoke the key versions below the caller's."""

    roles = MEMBERS
    certificate: CertificateChain


class ClusterDescription(msgspec.Struct):
    model_schema: dict[str, TensorSpec]
    settings: dict[str, dict[str, Any]]  # Of the leader's node.
    run_settings: RunSettings
    enabled_features: tuple[str, ...]
    requires_run_id: bool
    sealed_receipt_key: bytes  # Only a holder of the authority's key can open it.
    # The entries of the machines file when the leader's node was created. Release 0.5.0 recorded none.
    machines: tuple[dict[str, Any], ...] = ()


class DescribeCluster(LedgerRequest[ClusterDescription]):
    """It also lists the calling operator, whom a ledger from an older backup lacks."""

    roles = OPERATORS
