"""The messages and the signed statement of an attestation (docs/attestations.md)."""

import enum
import hashlib
from typing import Annotated

import msgspec

from bodega.protocol.history import HistoryMark
from bodega.protocol.ledger_messages import LedgerRequest
from bodega.protocol.receipts import compute_mac
from bodega.protocol.request import MEMBERS, NODES, OPERATORS, Count
from bodega.protocol.run.manifest import TagManifest
from bodega.protocol.shard_messages import ShardRequest

# The ledger's issuer key also signs certificates. No DER structure starts with this prefix.
SIGNATURE_PREFIX = b"bodega attestation 1\n"
_MAX_BATCH_COUNT = 16_384


class Inclusion(enum.IntEnum):
    ABSENT = 0
    CONTAINED = 1
    UNKNOWN = 2  # The cluster has lost the tag's update, or may have lost the tag.


class AttestedModel(msgspec.Struct, frozen=True):
    version: int
    digest: bytes
    last_update_number: int


class AttestationScope(msgspec.Struct):
    """What a shard needs to know of a model version."""

    model: AttestedModel
    skipped_update_numbers: tuple[int, ...]
    ledger_position: int  # At or after the acceptance of each of the version's updates.
    mark: HistoryMark


class BatchReceipt(msgspec.Struct, array_like=True):
    shard: Count
    digest: bytes  # See `hash_batch`.
    has_lost_tags: bool
    marks: tuple[HistoryMark, HistoryMark]  # Of the scope, and of the shard's state.
    mac: bytes = b""

    def compute_mac(self, receipt_key: bytes, member_number: int, model: AttestedModel) -> bytes:
        fields = self.shard, self.digest, self.has_lost_tags, self.marks
        return compute_mac(receipt_key, ("attestation", member_number, model, *fields))


class AttestedBatch(msgspec.Struct):
    states: bytes  # One Inclusion byte per tag.
    receipt: BatchReceipt


class Statement(msgspec.Struct):
    run_id: str
    member_name: str
    member_number: int
    model: AttestedModel
    tag_manifest: TagManifest
    unix_time: int
    has_lost_tags: bool  # If true, every ABSENT of the batches means UNKNOWN.
    batch_digests: list[bytes]
    # Of version 0, about whose training the statement claims nothing. Empty up to release 0.6.0.
    initial_digest: bytes = b""


class SignedStatement(msgspec.Struct):
    statement: str  # A Statement as JSON.
    signature: bytes
    issuer_certificate: str


class PermitAttestation(LedgerRequest[str]):
    """Return the permit with which any member may attest `version`, even if it is not the newest."""

    roles = OPERATORS
    version: Count


class StartAttestation(LedgerRequest[int]):
    """Return the newest version, which members may then attest without a permit for a limited time."""

    roles = MEMBERS


class GetAttestationScope(LedgerRequest[AttestationScope]):
    roles = NODES
    version: Count
    permit: str


class AttestTags(ShardRequest[AttestedBatch]):
    """Fails with ConflictError if `version` needs a permit and the request has none."""

    roles = MEMBERS
    is_bulk = True
    tags: bytes
    version: Count
    permit: Annotated[str, msgspec.Meta(max_length=64)] = ""


class SignAttestation(LedgerRequest[SignedStatement]):
    """`receipts` must include one of shard 0, which counts the lost tags of a restored run."""

    roles = MEMBERS
    version: Count
    receipts: Annotated[list[BatchReceipt], msgspec.Meta(max_length=_MAX_BATCH_COUNT)]


def hash_batch(tags: bytes, states: bytes) -> bytes:
    return hashlib.sha256(hashlib.sha256(tags).digest() + states).digest()
