"""The keys with which the ledger extends the validity of certificates. Neither can bind a key to a subject.

For a member or an operator the ledger signs a delegated certificate, which needs a proof (key_bindings.py).
Clients verify no proof, so the ledger signs nothing for a server. Instead the authority signs the server's
future certificates in advance, the server stores them encrypted, and the ledger decrypts each when it is due.
"""

import datetime
import hashlib
import secrets
import time

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.x509.oid import NameOID

from bodega.protocol.errors import AccessDeniedError, InputError, RequestRefusedError
from bodega.protocol.identity import (
    OPERATOR_ROLES,
    KeyBinding,
    LedgerKeys,
    Peer,
    Role,
    SealedCertificate,
    TlsIdentity,
)
from bodega.transport import certificates, key_bindings, member_issuer
from bodega.transport.certificates import CertificateAuthority

RECEIPT_KEY_PURPOSE = "receipt key"
ISSUER_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "Bodega ledger")])
_NONCE_BYTES = 12


def derive_sealing_key(authority: CertificateAuthority) -> bytes:
    """It outlives restores and next runs, as the certificates do."""
    scalar = authority.load_key().private_numbers().private_value.to_bytes(32)
    return hashlib.blake2b(b"sealing key", key=scalar, digest_size=32).digest()


def derive_issuer_key(sealing_key: bytes) -> ec.EllipticCurvePrivateKey:
    return member_issuer.derive_key(sealing_key, b"ledger issuer")


def create_ledger_keys(authority: CertificateAuthority) -> LedgerKeys:
    sealing_key = derive_sealing_key(authority)
    if not member_issuer.can_certify_issuers(authority):
        return LedgerKeys(sealing_key, "")
    key, subject_prefix = derive_issuer_key(sealing_key), x509.Name([certificates.DELEGATED_ATTRIBUTE])
    return LedgerKeys(sealing_key, member_issuer.sign_issuer(authority, ISSUER_NAME, key, subject_prefix))


def check_issuer(keys: LedgerKeys) -> None:
    if not keys.issuer_certificate:
        raise InputError(
            "with the authority of a version 0.1.0 cluster, only its directory issues the certificates of "
            "members and operators"
        )


def sign_delegated_certificate(
    keys: LedgerKeys, subject: Peer, certificate: str, binding: KeyBinding | None = None
) -> str:
    """Certify the key of `binding`, which the key of `certificate` has signed, or else that key itself."""
    check_issuer(keys)
    proof = key_bindings.read_proof(certificate)
    if binding is None:
        public_key = certificates.read_public_key(certificate)
    else:
        public_key = certificates.decode_public_key(binding.public_key)
        proof = msgspec.structs.replace(proof, bindings=(*proof.bindings, binding))
    if subject.role in OPERATOR_ROLES and len(proof.bindings) > key_bindings.MAX_OPERATOR_DEPTH:
        raise InputError(
            f"a chain of operators that added each other may have {key_bindings.MAX_OPERATOR_DEPTH} links; "
            "use the cluster directory or an earlier operator's file"
        )
    leaf = member_issuer.sign_leaf(
        ISSUER_NAME,
        derive_issuer_key(keys.sealing_key),
        certificates.build_subject(subject, is_delegated=True),
        public_key,
        [x509.UnrecognizedExtension(key_bindings.PROOF_OID, msgspec.msgpack.encode(proof))],
        member_issuer.TOKEN_VALIDITY if subject.role == Role.APPLICANT else None,
    )
    return leaf + keys.issuer_certificate


def issue_server_identity(authority: CertificateAuthority, server: Peer) -> TlsIdentity:
    """Also seal one certificate of the same key per half validity period, until the authority expires."""
    key, sealing_key = certificates.generate_key(), derive_sealing_key(authority)
    identity = certificates.issue_identity(authority, server, key=key)
    root = x509.load_pem_x509_certificate(authority.certificate.encode())
    step_seconds, renewals = certificates.get_validity_seconds() // 2, []
    expiry_time = int(certificates.read_expiry_time(identity).timestamp())
    while expiry_time < root.not_valid_after_utc.timestamp():
        expiry_time += step_seconds
        validity = datetime.timedelta(seconds=expiry_time - int(time.time()))
        certificate = certificates.issue_identity(authority, server, validity=validity, key=key).certificate
        ciphertext = seal_secret(sealing_key, certificate.encode(), (server, expiry_time))
        renewals.append(SealedCertificate(expiry_time, ciphertext))
    return msgspec.structs.replace(identity, renewals=tuple(renewals))


def open_server_certificate(keys: LedgerKeys, server: Peer, sealed: SealedCertificate) -> str:
    """A certificate that is not due stays sealed, so a removed server's last one expires."""
    max_validity_seconds = (
        certificates.get_validity_seconds() + certificates.CLOCK_SKEW_MARGIN.total_seconds()
    )
    if sealed.expiry_unix_time > time.time() + max_validity_seconds:
        raise RequestRefusedError(
            f"the certificate with {sealed.expiry_unix_time=} is not due; check the leader's clock"
        )
    return open_secret(keys.sealing_key, sealed.ciphertext, (server, sealed.expiry_unix_time)).decode()


def seal_secret(sealing_key: bytes, secret: bytes, purpose: object) -> bytes:
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return nonce + AESGCM(sealing_key).encrypt(nonce, secret, msgspec.msgpack.encode(purpose))


def open_secret(sealing_key: bytes, sealed_secret: bytes, purpose: object) -> bytes:
    nonce, ciphertext = sealed_secret[:_NONCE_BYTES], sealed_secret[_NONCE_BYTES:]
    try:
        return AESGCM(sealing_key).decrypt(nonce, ciphertext, msgspec.msgpack.encode(purpose))
    except (InvalidTag, ValueError) as error:
        raise AccessDeniedError("the ciphertext is damaged, or is for another holder or authority") from error
