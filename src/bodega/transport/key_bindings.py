"""Proves that the key of a delegated certificate belongs to its subject, without trusting the ledger.

The ledger signs delegated certificates, but its signature states only their validity period. Each has a
proof in an extension: a certificate that is not delegated, and a chain of signatures from that certificate's
key to its own. Every server verifies the proof after the handshake. See journal/operator-credentials.md.
"""

import contextlib
import functools
from typing import Annotated

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace

from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import SERVER_ROLES, KeyBinding, Peer, Role, TlsIdentity
from bodega.protocol.revocations import KEY_VERSIONS_PER_EPOCH
from bodega.transport import certificates

# A random GUID below the arc for GUID-based identifiers. Not all X.509 parsers take the 128-bit arcs of 2.25.
PROOF_OID = x509.ObjectIdentifier("1.2.840.113556.1.8000.2554.17127.63582.9072.18913.36688.4085705.10272702")
MAX_OPERATOR_DEPTH = 16  # Of operators that were each added by the previous one.
_MAX_BINDING_COUNT = MAX_OPERATOR_DEPTH + 1 + KEY_VERSIONS_PER_EPOCH
_SIGNATURE_ALGORITHM = ec.ECDSA(hashes.SHA256())
_PROOF_ERRORS = (
    *certificates.PARSE_ERRORS,
    AccessDeniedError,
    InputError,
    InvalidSignature,
    UnsupportedAlgorithm,
    msgspec.DecodeError,
)


class KeyProof(msgspec.Struct, frozen=True, array_like=True):
    first_certificate: str  # From the authority, or followed by a token's issuer. It may have expired.
    bindings: Annotated[tuple[KeyBinding, ...], msgspec.Meta(max_length=_MAX_BINDING_COUNT)] = ()


def sign_binding(
    signer: TlsIdentity, key: ec.EllipticCurvePrivateKey, subject: Peer | None = None, run_id: str = ""
) -> KeyBinding:
    """It takes the private `key`, so that nobody signs a public key that a server has supplied."""
    binding = KeyBinding(certificates.encode_public_key(key), subject, run_id, b"")
    signer_key = certificates.load_private_key(signer.private_key, "the credentials' private_key")
    return replace(binding, signature=signer_key.sign(_encode_statement(binding), _SIGNATURE_ALGORITHM))


def read_proof(certificate: str) -> KeyProof:
    """Return the proof for the key of `certificate`, which the caller must have checked."""
    leaf = x509.load_pem_x509_certificate(certificate.encode())
    return _decode_proof(leaf) if certificates.is_delegated(leaf) else KeyProof(certificate)


def verify_proof(ca_certificate: str, leaf: x509.Certificate) -> Peer:
    """Return the subject of the delegated `leaf`, or raise AccessDeniedError. The caller checks its chain."""
    with contextlib.suppress(*_PROOF_ERRORS):
        peer, proof = certificates.read_subject(leaf), _decode_proof(leaf)
        first = x509.load_pem_x509_certificate(proof.first_certificate.encode())
        holder, key = certificates.read_subject(first), first.public_key()
        certificates.check_peer_certificate(
            ca_certificate, proof.first_certificate, holder, allow_expired=True, is_delegated=False
        )
        for binding in proof.bindings:
            if not isinstance(key, ec.EllipticCurvePublicKey):
                raise InvalidSignature
            key.verify(binding.signature, _encode_statement(binding), _SIGNATURE_ALGORITHM)
            holder = _get_bound_peer(holder, binding, peer.key_version)
            key = certificates.decode_public_key(binding.public_key)
        expected_subject = certificates.build_subject(holder, is_delegated=True)
        if leaf.subject == expected_subject and leaf.public_key() == key and holder.role not in SERVER_ROLES:
            return holder
    raise AccessDeniedError(
        "the certificate's key is not bound to its subject by the authority, an administrative operator, "
        "a token or the member's previous key"
    )


@functools.lru_cache(maxsize=2**14)
def verify_handshake_proof(ca_certificate: str, leaf_der: bytes) -> Peer:
    """TLS checks the signature and the validity period of `leaf_der` in every handshake."""
    return verify_proof(ca_certificate, x509.load_der_x509_certificate(leaf_der))


def list_member_keys(leaf_der: bytes) -> tuple[bytes, ...]:
    """Return `KeyedPeer.public_keys`. The caller has verified the proof of a delegated certificate."""
    if not certificates.is_delegated(leaf := x509.load_der_x509_certificate(leaf_der)):
        return _read_key(leaf)
    proof = _decode_proof(leaf)
    keys = _read_key(x509.load_pem_x509_certificate(proof.first_certificate.encode()))
    for binding in proof.bindings:
        keys = (binding.public_key, *(keys if binding.subject is None else ()))
    return keys


def is_key_from_member(certificate: str) -> bool:
    """Whether `enroll` or `replace-key` has generated the key, so that no operator has seen it."""
    proof = read_proof(certificate)
    if proof.bindings:
        return proof.bindings[-1].subject is None
    # Only an enrolled key's certificate is followed by an issuer's.
    return len(x509.load_pem_x509_certificates(proof.first_certificate.encode())) > 1


def _read_key(certificate: x509.Certificate) -> tuple[bytes, ...]:
    if not isinstance(key := certificate.public_key(), ec.EllipticCurvePublicKey):
        return ()
    return (key.public_bytes(Encoding.X962, PublicFormat.CompressedPoint),)


def check_certificate(ca_certificate: str, certificate: str, peer: Peer, allow_expired: bool = False) -> None:
    """Raise AccessDeniedError unless `certificate` belongs to `peer`. It may be delegated."""
    is_delegated = False
    with contextlib.suppress(*certificates.PARSE_ERRORS):  # `check_peer_certificate` reports them.
        leaf = x509.load_pem_x509_certificate(certificate.encode())
        is_delegated = certificates.is_delegated(leaf)
    certificates.check_peer_certificate(ca_certificate, certificate, peer, allow_expired, is_delegated)
    if is_delegated:
        verify_proof(ca_certificate, leaf)


def read_member_number(ca_certificate: str, certificate: str) -> int:
    """Raise InputError unless `certificate` is a member's, from that authority. It may have expired."""
    with contextlib.suppress(ValueError, AccessDeniedError):
        peer = certificates.read_subject(x509.load_pem_x509_certificate(certificate.encode()))
        check_certificate(ca_certificate, certificate, replace(peer, role=Role.MEMBER), allow_expired=True)
        return peer.member_number
    raise InputError("the credentials are not those of a member of this cluster")


def _get_bound_peer(signer: Peer, binding: KeyBinding, key_version: int) -> Peer:
    """The ledger chooses the `key_version` of a member's own binding, but only within the signer's epoch."""
    if binding.subject is not None and signer.role == Role.OPERATOR:
        return binding.subject
    is_same_epoch = key_version // KEY_VERSIONS_PER_EPOCH == signer.key_version // KEY_VERSIONS_PER_EPOCH
    if binding.subject is None and signer.role in (Role.MEMBER, Role.APPLICANT) and is_same_epoch:
        return replace(signer, role=Role.MEMBER, key_version=key_version)
    raise AccessDeniedError(f"{signer=} may not bind a key to {binding.subject=}")


def _decode_proof(leaf: x509.Certificate) -> KeyProof:
    extension = leaf.extensions.get_extension_for_oid(PROOF_OID)
    return msgspec.msgpack.decode(extension.value.public_bytes(), type=KeyProof)


def _encode_statement(binding: KeyBinding) -> bytes:
    return b"bodega new key " + binding.public_key + msgspec.msgpack.encode((binding.subject, binding.run_id))
