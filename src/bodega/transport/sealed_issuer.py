"""Intermediate authorities with which the ledger signs, although no server holds the cluster's authority.

The authority certifies an issuer that is constrained to its holder's subject. The holder stores the issuer's
key, encrypted under a sealing key that only registry nodes have. So the ledger can sign only while the
holder asks it to, and a revoked holder cannot sign at all. See journal/operator-credentials.md.
"""

import datetime
import hashlib
import secrets
from collections.abc import Iterable
from typing import NamedTuple, cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import OPERATOR_ROLES, Peer, Role, SealedIssuer, TlsIdentity
from bodega.transport import certificates
from bodega.transport.certificates import CertificateAuthority

CLIENT_USAGE = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
RECEIPT_KEY_PURPOSE = "receipt key"

_DELEGATED_ROLES = (Role.MEMBER, Role.APPLICANT, *OPERATOR_ROLES)  # Of an administrative operator's issuer.
# The ledger's wall clock may be ahead. The issuer's certificate limits the start of the chain's validity.
_NOT_VALID_BEFORE = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
_NONCE_BYTES = 12
_SCALAR_BYTES = 32
_NEW_KEY_PREFIX = b"bodega new key "


class Issuer(NamedTuple):
    certificate: str
    key: ec.EllipticCurvePrivateKey
    validity_seconds: int

    def seal_key(self, sealing_key: bytes, holder: Peer, run_id: str = "") -> SealedIssuer:
        """With `run_id`, only that run can open the result."""
        scalar = self.key.private_numbers().private_value.to_bytes(_SCALAR_BYTES)
        sealed_key = seal_secret(sealing_key, scalar, _describe_purpose(self, holder, run_id))
        return SealedIssuer(self.certificate, sealed_key, self.validity_seconds)

    def certify_client(self, peer: Peer, public_key: bytes, validity_seconds: int = 0) -> str:
        subject, key = certificates.build_subject(peer), certificates.decode_public_key(public_key)
        return self._sign_chain(subject, key, [CLIENT_USAGE], validity_seconds or self.validity_seconds)

    def renew_certificate(self, certificate: str) -> str:
        old = x509.load_pem_x509_certificate(certificate.encode())
        key = cast(ec.EllipticCurvePublicKey, old.public_key())
        return self._sign_chain(old.subject, key, _list_usage_extensions(old), self.validity_seconds)

    def _sign_chain(
        self,
        subject: x509.Name,
        public_key: ec.EllipticCurvePublicKey,
        extensions: Iterable[x509.ExtensionType],
        validity_seconds: int,
    ) -> str:
        name = x509.load_pem_x509_certificate(self.certificate.encode()).subject
        validity = datetime.timedelta(seconds=validity_seconds)
        return sign_leaf(name, self.key, subject, public_key, extensions, validity) + self.certificate


def sign_leaf(
    issuer_name: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    extensions: Iterable[x509.ExtensionType],
    validity: datetime.timedelta | None = None,
) -> str:
    builder = certificates.start_certificate(subject, issuer_name, public_key, validity, _NOT_VALID_BEFORE)
    for extension in extensions:
        builder = builder.add_extension(extension, critical=False)
    return certificates.sign_certificate(builder, issuer_key)


def open_issuer(sealing_key: bytes, sealed: SealedIssuer, holder: Peer, run_id: str = "") -> Issuer:
    scalar = open_secret(sealing_key, sealed.sealed_key, _describe_purpose(sealed, holder, run_id))
    key = ec.derive_private_key(int.from_bytes(scalar), ec.SECP256R1())
    return Issuer(sealed.certificate, key, sealed.validity_seconds)


def derive_sealing_key(authority: CertificateAuthority) -> bytes:
    """It outlives restores and next runs, as the certificates do."""
    scalar = authority.load_key().private_numbers().private_value.to_bytes(_SCALAR_BYTES)
    return hashlib.blake2b(b"sealing key", key=scalar, digest_size=32).digest()


def seal_secret(sealing_key: bytes, secret: bytes, purpose: object) -> bytes:
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return nonce + AESGCM(sealing_key).encrypt(nonce, secret, msgspec.msgpack.encode(purpose))


def open_secret(sealing_key: bytes, sealed_secret: bytes, purpose: object) -> bytes:
    nonce, ciphertext = sealed_secret[:_NONCE_BYTES], sealed_secret[_NONCE_BYTES:]
    try:
        return AESGCM(sealing_key).decrypt(nonce, ciphertext, msgspec.msgpack.encode(purpose))
    except (InvalidTag, ValueError) as error:
        raise AccessDeniedError(
            "sealed_key is damaged, or is for another holder, run or authority"
        ) from error


def can_certify_issuers(authority: CertificateAuthority) -> bool:
    """False for an authority that release 0.1.0 created."""
    root = x509.load_pem_x509_certificate(authority.certificate.encode())
    return root.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length != 0


def create_issuer(
    authority: CertificateAuthority,
    name: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    subjects: Iterable[x509.Name],
    extensions: Iterable[x509.ExtensionType] = (CLIENT_USAGE,),
) -> Issuer:
    """Its certificates are valid only if their subject starts with one of `subjects`, within `extensions`."""
    root = x509.load_pem_x509_certificate(authority.certificate.encode())
    validity = root.not_valid_after_utc - datetime.datetime.now(datetime.UTC)
    builder = certificates.start_certificate(name, root.subject, key.public_key(), validity)
    server_names: list[x509.GeneralName] = [x509.DNSName("invalid")]  # No DNS constraint would permit all.
    for extension in extensions:
        if isinstance(extension, x509.SubjectAlternativeName):
            server_names = list(extension)
        else:
            builder = builder.add_extension(extension, critical=False)
    constraints = x509.NameConstraints([*map(x509.DirectoryName, subjects), *server_names], None)
    builder = (
        builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(constraints, critical=True)
        .add_extension(certificates.AUTHORITY_KEY_USAGE, critical=True)
    )
    validity_seconds = certificates.get_validity_seconds()
    return Issuer(certificates.sign_certificate(builder, authority.load_key()), key, validity_seconds)


def issue_renewable_identity(
    authority: CertificateAuthority, peer: Peer, key: ec.EllipticCurvePrivateKey | None = None
) -> TlsIdentity:
    """The authority signs the first certificate itself, so release 0.4.0 can use it."""
    identity = certificates.issue_identity(authority, peer, key=key)
    if not can_certify_issuers(authority):
        return identity
    leaf = x509.load_pem_x509_certificate(identity.certificate.encode())
    if peer.role == Role.OPERATOR:
        subjects = [
            x509.Name(certificates.build_subject(Peer(role, "-")).rdns[:1]) for role in _DELEGATED_ROLES
        ]
    else:
        subjects = [x509.Name(item for item in leaf.subject if item.oid != NameOID.GENERATION_QUALIFIER)]
    name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Bodega issuer {secrets.token_hex(8)}")])
    issuer = create_issuer(
        authority, name, certificates.generate_key(), subjects, _list_usage_extensions(leaf)
    )
    return msgspec.structs.replace(identity, issuer=issuer.seal_key(derive_sealing_key(authority), peer))


def sign_new_key(old_key: ec.EllipticCurvePrivateKey, public_key: bytes) -> bytes:
    return old_key.sign(_NEW_KEY_PREFIX + public_key, ec.ECDSA(hashes.SHA256()))


def check_new_key(certificate: str, public_key: bytes, signature: bytes) -> None:
    """The signature keeps a gateway from substituting its own `public_key`."""
    old_key = cast(
        ec.EllipticCurvePublicKey, x509.load_pem_x509_certificate(certificate.encode()).public_key()
    )
    try:
        old_key.verify(signature, _NEW_KEY_PREFIX + public_key, ec.ECDSA(hashes.SHA256()))
    except InvalidSignature as error:
        raise AccessDeniedError("public_key is not signed by the key of the certificate") from error


def _list_usage_extensions(certificate: x509.Certificate) -> list[x509.ExtensionType]:
    values = (extension.value for extension in certificate.extensions)
    return [
        value for value in values if isinstance(value, x509.ExtendedKeyUsage | x509.SubjectAlternativeName)
    ]


def _describe_purpose(issuer: Issuer | SealedIssuer, holder: Peer, run_id: str) -> object:
    return issuer.certificate, issuer.validity_seconds, holder.role, holder.name, holder.member_number, run_id
