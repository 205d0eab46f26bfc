"""An intermediate authority per invited member, so that no server ever holds the cluster's authority.

The operator certifies the issuer's key, constrained to that one member's subject. The key derives from the
receipt key and a secret in the member's token. The member lacks the first, so it must ask the ledger, which
signs one public key per member. The ledger lacks the second until then.
"""

import datetime
import hashlib

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role
from bodega.transport import certificates
from bodega.transport.certificates import CertificateAuthority

_CLIENT_USAGE = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH])
# The ledger's wall clock may be ahead. The issuer's certificate limits the start of the chain's validity.
_MEMBER_NOT_VALID_BEFORE = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)
_SCALAR_BYTES = 31  # Always below the order of P-256.


def certify_issuer(authority: CertificateAuthority, member: Peer, receipt_key: bytes, secret: bytes) -> str:
    root = x509.load_pem_x509_certificate(authority.certificate.encode())
    if root.extensions.get_extension_for_class(x509.BasicConstraints).value.path_length == 0:
        raise InputError(
            "the certificate authority of a version 0.1.0 cluster cannot enrol; use `member add`"
        )
    public_key = _derive_issuer_key(member, receipt_key, secret).public_key()
    permitted_names: list[x509.GeneralName] = [
        x509.DirectoryName(_build_subject(member)),
        x509.DNSName("invalid"),
    ]
    validity = root.not_valid_after_utc - datetime.datetime.now(datetime.UTC)
    builder = (
        certificates.start_certificate(_build_issuer_name(member), root.subject, public_key, validity)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(x509.NameConstraints(permitted_names, None), critical=True)
        .add_extension(certificates.AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(_CLIENT_USAGE, critical=False)
    )
    return certificates.sign_certificate(builder, authority.load_key())


def certify_member(member: Peer, receipt_key: bytes, secret: bytes, encoded_public_key: bytes) -> str:
    try:
        public_key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), encoded_public_key)
    except ValueError as error:
        raise InputError("public_key is not a point of P-256") from error
    builder = certificates.start_certificate(
        _build_subject(member),
        _build_issuer_name(member),
        public_key,
        not_valid_before=_MEMBER_NOT_VALID_BEFORE,
    )
    issuer_key = _derive_issuer_key(member, receipt_key, secret)
    return certificates.sign_certificate(builder.add_extension(_CLIENT_USAGE, critical=False), issuer_key)


def _build_subject(member: Peer) -> x509.Name:
    return certificates.build_subject(Peer(Role.MEMBER, member.name, member.member_number))


def _build_issuer_name(member: Peer) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Bodega issuer {member.member_number}")])


def _derive_issuer_key(member: Peer, receipt_key: bytes, secret: bytes) -> ec.EllipticCurvePrivateKey:
    statement = b"member issuer %d " % member.member_number + secret
    scalar = hashlib.blake2b(statement, key=receipt_key, digest_size=_SCALAR_BYTES).digest()
    return ec.derive_private_key(int.from_bytes(scalar) + 1, ec.SECP256R1())
