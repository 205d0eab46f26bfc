"""An intermediate authority per invited member, so that no server ever holds the cluster's authority.

The operator certifies the issuer's key, constrained to that one member's subject. The key derives from the
receipt key and a secret in the member's token. The member lacks the first, so it must ask the ledger, which
signs one public key per member. The ledger lacks the second until then.
"""

import datetime
import hashlib

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role
from bodega.transport import certificates, sealed_issuer
from bodega.transport.certificates import CertificateAuthority

TOKEN_VALIDITY = datetime.timedelta(days=30)
_SCALAR_BYTES = 31  # Always below the order of P-256.


def certify_issuer(
    authority: CertificateAuthority, member: Peer, receipt_key: bytes, secret: bytes
) -> sealed_issuer.Issuer:
    if not sealed_issuer.can_certify_issuers(authority):
        raise InputError(
            "the certificate authority of a version 0.1.0 cluster cannot enrol; use `member add`"
        )
    subject = certificates.build_subject(Peer(Role.MEMBER, member.name, member.member_number))
    key = _derive_issuer_key(member, receipt_key, secret)
    return sealed_issuer.create_issuer(authority, _build_issuer_name(member), key, [subject])


def certify_member(member: Peer, receipt_key: bytes, secret: bytes, encoded_public_key: bytes) -> str:
    return sealed_issuer.sign_leaf(
        _build_issuer_name(member),
        _derive_issuer_key(member, receipt_key, secret),
        certificates.build_subject(msgspec.structs.replace(member, role=Role.MEMBER)),
        certificates.decode_public_key(encoded_public_key),
        [sealed_issuer.CLIENT_USAGE],
    )


def _build_issuer_name(member: Peer) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Bodega issuer {member.member_number}")])


def _derive_issuer_key(member: Peer, receipt_key: bytes, secret: bytes) -> ec.EllipticCurvePrivateKey:
    statement = b"member issuer %d " % member.member_number + secret
    scalar = hashlib.blake2b(statement, key=receipt_key, digest_size=_SCALAR_BYTES).digest()
    return ec.derive_private_key(int.from_bytes(scalar) + 1, ec.SECP256R1())
