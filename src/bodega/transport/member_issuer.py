"""An intermediate authority per invited member, so that no server ever holds the cluster's authority.

The operator certifies the issuer's key, constrained to that one member's subject. The key derives from the
receipt key and a secret in the member's token. The member lacks the first, so it must ask the ledger, which
signs one public key per member. The ledger lacks the second until then.
"""

import datetime
import hashlib
from collections.abc import Iterable

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role
from bodega.transport import certificates
from bodega.transport.certificates import CertificateAuthority

TOKEN_VALIDITY = datetime.timedelta(days=30)
_CLIENT_USAGE = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
# The ledger's wall clock may be ahead. The issuer's certificate limits the start of the chain's validity.
_NOT_VALID_BEFORE = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
_SCALAR_BYTES = 31  # Always below the order of P-256.


def can_certify_issuers(authority: CertificateAuthority) -> bool:
    """False for an authority that release 0.1.0 created."""
    root = x509.load_pem_x509_certificate(authority.certificate.encode())
    return root.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length != 0


def check_token_support(authority: CertificateAuthority) -> None:
    if not can_certify_issuers(authority):
        raise InputError(
            "the certificate authority of a version 0.1.0 cluster cannot enrol; use `member add`, or "
            "`member reissue` without --token"
        )


def certify_issuer(authority: CertificateAuthority, member: Peer, receipt_key: bytes, secret: bytes) -> str:
    check_token_support(authority)
    key = _derive_issuer_key(member, receipt_key, secret)
    return sign_issuer(authority, _build_issuer_name(member), key, _build_subject(member))


def certify_member(member: Peer, receipt_key: bytes, secret: bytes, encoded_public_key: bytes) -> str:
    return sign_leaf(
        _build_issuer_name(member),
        _derive_issuer_key(member, receipt_key, secret),
        _build_subject(member),
        certificates.decode_public_key(encoded_public_key),
    )


def sign_issuer(
    authority: CertificateAuthority,
    name: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    subject_prefix: x509.Name,
) -> str:
    """The issuer's certificates are valid only for clients whose subject starts with `subject_prefix`."""
    root = x509.load_pem_x509_certificate(authority.certificate.encode())
    permitted_names: list[x509.GeneralName] = [x509.DirectoryName(subject_prefix), x509.DNSName("invalid")]
    validity = root.not_valid_after_utc - datetime.datetime.now(datetime.UTC)
    builder = (
        certificates.start_certificate(name, root.subject, key.public_key(), validity)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(x509.NameConstraints(permitted_names, None), critical=True)
        .add_extension(certificates.AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(_CLIENT_USAGE, critical=False)
    )
    return certificates.sign_certificate(builder, authority.load_key())


def sign_leaf(
    issuer_name: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
    subject: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    extensions: Iterable[x509.ExtensionType] = (),
    validity: datetime.timedelta | None = None,
) -> str:
    builder = certificates.start_certificate(subject, issuer_name, public_key, validity, _NOT_VALID_BEFORE)
    for extension in (_CLIENT_USAGE, *extensions):
        builder = builder.add_extension(extension, critical=False)
    return certificates.sign_certificate(builder, issuer_key)


def derive_key(parent_key: bytes, statement: bytes) -> ec.EllipticCurvePrivateKey:
    scalar = hashlib.blake2b(statement, key=parent_key, digest_size=_SCALAR_BYTES).digest()
    return ec.derive_private_key(int.from_bytes(scalar) + 1, ec.SECP256R1())


def _build_subject(member: Peer) -> x509.Name:
    return certificates.build_subject(msgspec.structs.replace(member, role=Role.MEMBER))


def _build_issuer_name(member: Peer) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Bodega issuer {member.member_number}")])


def _derive_issuer_key(member: Peer, receipt_key: bytes, secret: bytes) -> ec.EllipticCurvePrivateKey:
    return derive_key(receipt_key, b"member issuer %d " % member.member_number + secret)
