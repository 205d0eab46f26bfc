"""The file of an attestation, and its offline verification (docs/attestations.md)."""

import dataclasses
import mmap
import re
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import numpy.typing as npt
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from bodega.client.models.saved_layout import convert_to_loaded_layout
from bodega.client.opening import PathArgument
from bodega.protocol.config import Credentials
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.records.attestations import (
    SIGNATURE_PREFIX,
    Inclusion,
    SignedStatement,
    Statement,
    hash_batch,
)
from bodega.protocol.records.tags import TagArray, decode_tags, find_tag_indexes, select_distinct_tags
from bodega.protocol.tensors import Tensors, describe_tensors, read_metadata, view_file, view_tensors
from bodega.transport.certificates import PARSE_ERRORS, read_public_key
from bodega.transport.ledger_keys import ISSUER_NAME

_STATE_NAMES = np.array([*(state.name.lower() for state in Inclusion), "unlisted"], object)
_SAVED_LORA_NAME = re.compile(r"(.+\.lora_[AB])\.(weight|bias)")


class VerificationError(BodegaError):
    """An attestation is not signed by the expected cluster, was modified, or is about another model."""


class TagBatch(msgspec.Struct):
    tags: bytes
    states: bytes


class AttestationFile(msgspec.Struct):
    format_version: Literal[1]
    signed: SignedStatement
    authority_certificate: str  # A verifier trusts it only if it has the expected fingerprint.
    batches: list[TagBatch]


@dataclasses.dataclass(frozen=True, eq=False)
class Attestation:
    """A verified statement."""

    statement: Statement
    authority_fingerprint: str
    tags: TagArray = dataclasses.field(repr=False)  # Distinct.
    states: npt.NDArray[np.uint8] = dataclasses.field(repr=False)

    def get_states(self, tags: bytes) -> list[str]:
        """Return "contained", "absent", "unknown" or "unlisted" for each of the concatenated `tags`."""
        indexes = find_tag_indexes(self.tags, decode_tags(tags))
        return list(_STATE_NAMES[np.append(self.states, len(Inclusion))[indexes]])

    def describe_scope(self) -> str:
        """Return the limit that must accompany every state that is shown to a user."""
        digest = self.statement.initial_digest.hex()
        return (
            "The states cover only this run's updates. The run began with "
            + (f"the weights of digest {digest}" if digest else "weights that the statement does not name")
            + ". Those may have been trained on any record, even an absent one, as in an earlier run."
        )

    def get_summary(self) -> dict[str, int | str | None]:
        statement, counts = self.statement, np.bincount(self.states, minlength=len(Inclusion))
        return {
            "run_id": statement.run_id,
            "member": statement.member_name,
            "version": statement.model.version,
            "digest": statement.model.digest.hex(),
            "initial_digest": statement.initial_digest.hex() or None,
            "unix_time": statement.unix_time,
            "authority_fingerprint": self.authority_fingerprint,
            **{f"{state.name.lower()}_tag_count": int(counts[state]) for state in Inclusion},
        }


def verify_attestation(
    path: PathArgument, authority: PathArgument | Credentials, *, model: PathArgument | None = None
) -> Attestation:
    """Verify the file at `path` offline, or raise VerificationError.

    `authority` is its certificate's SHA-256 fingerprint or PEM file, or a member's loaded credentials.
    `model` is a safetensors file that must have the tensors of the attested version.
    """
    try:
        attestation = decode_attestation(Path(path).read_bytes(), authority)
        expected = attestation.statement.model
        if model is not None and not _has_model(Path(model), expected.digest):
            raise VerificationError(f"{model} does not have the tensors of model version {expected.version}")
    except OSError as error:
        raise InputError(f"cannot read {error.filename or model}: {error.strerror}") from error
    return attestation


def decode_attestation(data: bytes, authority: PathArgument | Credentials) -> Attestation:
    trusted_fingerprints = _read_fingerprints(authority)
    try:
        file = msgspec.json.decode(data, type=AttestationFile)
        fingerprint = _verify_signature(file, trusted_fingerprints)
        statement = msgspec.json.decode(file.signed.statement, type=Statement)
    except InvalidSignature:
        raise VerificationError("the signature of the statement or of its issuer is invalid") from None
    except (*PARSE_ERRORS, TypeError, UnsupportedAlgorithm, msgspec.DecodeError) as error:
        raise VerificationError(f"the attestation is malformed: {error}") from error
    if [hash_batch(batch.tags, batch.states) for batch in file.batches] != statement.batch_digests:
        raise VerificationError("the attestation's batches do not match the signed batch_digests")
    tags = decode_tags(b"".join(batch.tags for batch in file.batches))
    if len(select_distinct_tags(tags)) != len(tags):
        raise VerificationError("the attestation repeats a tag, which would inflate its counts")
    states = np.frombuffer(b"".join(batch.states for batch in file.batches), np.uint8).copy()
    if statement.has_lost_tags:
        states[states == Inclusion.ABSENT.value] = Inclusion.UNKNOWN.value
    return Attestation(statement, fingerprint, tags, states)


def _load_authorities(pem: bytes) -> dict[str, x509.Certificate]:
    """Return the certificates by fingerprint."""
    return {item.fingerprint(hashes.SHA256()).hex(): item for item in x509.load_pem_x509_certificates(pem)}


def _read_fingerprints(authority: PathArgument | Credentials) -> list[str]:
    if isinstance(authority, Credentials):
        return list(_load_authorities(authority.tls.ca_certificate.encode()))
    if re.fullmatch("[0-9a-f]{64}", fingerprint := str(authority).replace(":", "").lower()):
        return [fingerprint]
    try:
        return list(_load_authorities(Path(authority).read_bytes()))
    except (*PARSE_ERRORS, FileNotFoundError) as error:
        raise InputError(
            f"authority={authority} is no SHA-256 fingerprint or PEM certificate file"
        ) from error


def _verify_signature(file: AttestationFile, trusted_fingerprints: list[str]) -> str:
    """Return the authority's fingerprint."""
    signed = file.signed
    issuer = x509.load_pem_x509_certificate(signed.issuer_certificate.encode())
    if issuer.subject != ISSUER_NAME:  # The authority also certifies the keys of members and tokens.
        raise VerificationError(f"the signer is {issuer.subject.rfc4514_string()!r}, expected the ledger")
    for fingerprint, authority in _load_authorities(file.authority_certificate.encode()).items():
        if fingerprint in trusted_fingerprints and authority.subject == issuer.issuer:
            issuer.verify_directly_issued_by(authority)
            read_public_key(signed.issuer_certificate).verify(
                signed.signature, SIGNATURE_PREFIX + signed.statement.encode(), ec.ECDSA(hashes.SHA256())
            )
            return fingerprint
    raise VerificationError(f"the attestation is not from the authority {', '.join(trusted_fingerprints)}")


def _has_model(path: Path, digest: bytes) -> bool:
    if not path.stat().st_size:  # `mmap` refuses an empty file.
        return False
    with path.open("rb") as file:
        data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    tensors = convert_to_loaded_layout(view_tensors(data), read_metadata(data))
    # PEFT's file omits the adapter's name. Restoring it in all names or in none lets no two collide.
    adapter = {
        match.expand(r"\1.default.\2"): tensor
        for name, tensor in tensors.items()
        if (match := _SAVED_LORA_NAME.fullmatch(name))
    }
    return _has_digest(tensors, digest) or (len(adapter) == len(tensors) and _has_digest(adapter, digest))


def _has_digest(tensors: Tensors, digest: bytes) -> bool:
    """Hash the tensors as the servers store them, because an export adds metadata to the header."""
    layout = ModelLayout(describe_tensors(tensors))
    if len(layout.slices) > 1:
        slices = (layout.encode_slice(i, layout.select_slice(i, tensors)) for i in range(len(layout.slices)))
        if hash_blob(b"".join(hash_blob(part, digest) for part in slices), digest) == digest:
            return True
    return hash_blob(view_file(tensors), digest) == digest  # Format 1 stores any model as one slice.
