"""The cluster's certificate authority. A certificate's subject states the holder's role and name."""

import contextlib
import datetime
import itertools
from typing import cast

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import SERVER_ROLES, SHARED_SERVER_NAMES, Peer, Role, TlsIdentity

_AUTHORITY_VALIDITY = datetime.timedelta(days=3650)
_CERTIFICATE_VALIDITY = datetime.timedelta(days=730)
CLOCK_SKEW_MARGIN = datetime.timedelta(days=7)
# It starts every subject that the ledger's issuer may sign; see key_bindings.py. It has the position of the
# role, so a program that verifies no proof refuses the certificate for its unknown role.
DELEGATED_ATTRIBUTE = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, "delegated")
PARSE_ERRORS = (ValueError, x509.ExtensionNotFound, x509.DuplicateExtension, x509.InvalidVersion)

AUTHORITY_KEY_USAGE = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


class CertificateAuthority(msgspec.Struct, frozen=True, omit_defaults=True):
    certificate: str
    private_key: str
    node_name_suffix: str = ""  # See TlsIdentity.

    def load_key(self) -> ec.EllipticCurvePrivateKey:
        return load_private_key(self.private_key, "the certificate authority's private key")

    def __repr__(self) -> str:
        return "CertificateAuthority(...)"


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_public_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.public_key().public_bytes(
        serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
    )


def decode_public_key(encoded_public_key: bytes) -> ec.EllipticCurvePublicKey:
    try:
        return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), encoded_public_key)
    except ValueError as error:
        raise InputError("public_key is not a point of P-256") from error


def find_node_name_suffix(ca_certificate: str, run_id: str) -> str:
    """Only the run that created the authority has no suffix."""
    subject = x509.load_pem_x509_certificate(ca_certificate.encode()).subject
    return "" if subject == _build_authority_name(run_id) else f".run-{run_id}"


def _build_authority_name(run_id: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Bodega {run_id}")])


def create_authority(run_id: str) -> CertificateAuthority:
    key = generate_key()
    name = _build_authority_name(run_id)
    builder = (
        start_certificate(name, name, key.public_key(), _AUTHORITY_VALIDITY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=1), critical=True)  # See member_issuer.py.
        .add_extension(AUTHORITY_KEY_USAGE, critical=True)
    )
    return CertificateAuthority(sign_certificate(builder, key), encode_private_key(key))


def issue_identity(
    authority: CertificateAuthority,
    peer: Peer,
    validity: datetime.timedelta | None = None,
    key: ec.EllipticCurvePrivateKey | None = None,
) -> TlsIdentity:
    """Only servers get certificates that are valid for a server. A gateway's does not name its node."""
    key = key or generate_key()
    issuer = x509.load_pem_x509_certificate(authority.certificate.encode()).subject
    subject = build_subject(peer)
    if authority.node_name_suffix and peer.role in SERVER_ROLES:  # See RpcServer.required_run_qualifier.
        subject = x509.Name([*subject, x509.NameAttribute(NameOID.DN_QUALIFIER, authority.node_name_suffix)])
    builder = start_certificate(subject, issuer, key.public_key(), validity)
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
    own_names = {Role.NODE: [peer.name + authority.node_name_suffix], Role.KEY_SERVICE: [peer.name]}
    server_names = own_names.get(peer.role, [])
    if peer.role in SHARED_SERVER_NAMES:
        server_names.append(SHARED_SERVER_NAMES[peer.role])
    if server_names:
        usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        names = x509.SubjectAlternativeName(list(map(x509.DNSName, server_names)))
        builder = builder.add_extension(names, critical=False)
    builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    return TlsIdentity(
        authority.certificate,
        sign_certificate(builder, authority.load_key()),
        encode_private_key(key),
        authority.node_name_suffix,
    )


def check_identity(identity: TlsIdentity) -> None:
    """Raise AccessDeniedError if the servers would refuse the certificate.

    Under TLS 1.3 that refusal reaches a client as a lost connection, which it would retry for ever.
    """
    _check_chain(identity.ca_certificate, x509.load_pem_x509_certificates(identity.certificate.encode()))


def check_peer_certificate(
    ca_certificate: str, certificate: str, peer: Peer, allow_expired: bool = False, is_delegated: bool = False
) -> None:
    """Raise AccessDeniedError unless `certificate` is from the authority, or an issuer that covers `peer`."""
    subject, is_own = build_subject(peer, is_delegated), False
    with contextlib.suppress(*PARSE_ERRORS):
        chain = x509.load_pem_x509_certificates(certificate.encode())
        constraints = [
            issuer.extensions.get_extension_for_class(x509.NameConstraints) for issuer in chain[1:]
        ]
        attributes = [attribute for attribute in chain[0].subject if attribute.oid != NameOID.DN_QUALIFIER]
        prefixes = {x509.DirectoryName(x509.Name(chain[0].subject.rdns[:length])) for length in range(1, 5)}
        is_own = attributes == list(subject) and all(
            prefixes.intersection(constraint.value.permitted_subtrees or ()) for constraint in constraints
        )
    if not is_own:
        raise AccessDeniedError(f"the request has no certificate of {peer.role} {peer.name!r}")
    _check_chain(ca_certificate, chain, allow_expired)


def _check_chain(ca_certificate: str, chain: list[x509.Certificate], allow_expired: bool = False) -> None:
    certificate = chain[0]
    if not allow_expired and certificate.not_valid_after_utc < datetime.datetime.now(datetime.UTC):
        raise AccessDeniedError(
            f"the credentials' certificate expired on {certificate.not_valid_after_utc:%Y-%m-%d}; "
            "ask the operator for new credentials"
        )
    for authority in x509.load_pem_x509_certificates(ca_certificate.encode()):
        with contextlib.suppress(ValueError, TypeError, InvalidSignature):
            for subject, issuer in itertools.pairwise([*chain, authority]):
                subject.verify_directly_issued_by(issuer)
            return
    raise AccessDeniedError("the credentials' certificate was not issued by their cluster's authority")


def is_delegated(certificate: x509.Certificate) -> bool:
    return list(certificate.subject)[:1] == [DELEGATED_ATTRIBUTE]


def read_subject(certificate: x509.Certificate) -> Peer:
    """Return the peer that `certificate` names, without any verification. Raises ValueError."""
    values = [str(item.value) for item in certificate.subject if item.oid != NameOID.DN_QUALIFIER]
    role, name, number, *versions = values[1:] if is_delegated(certificate) else values
    return Peer(Role(role), name, int(number), int(versions[0]) if versions else 0)


def read_peer(identity: TlsIdentity) -> Peer:
    return read_subject(x509.load_pem_x509_certificate(identity.certificate.encode()))


def read_public_key(certificate: str) -> ec.EllipticCurvePublicKey:
    return cast(ec.EllipticCurvePublicKey, x509.load_pem_x509_certificate(certificate.encode()).public_key())


def get_validity_seconds() -> int:
    return int(_CERTIFICATE_VALIDITY.total_seconds())


def has_replaced_key(identity: TlsIdentity) -> bool:
    subject = x509.load_pem_x509_certificate(identity.certificate.encode()).subject
    return bool(subject.get_attributes_for_oid(NameOID.GENERATION_QUALIFIER))


def read_expiry_time(identity: TlsIdentity) -> datetime.datetime:
    return x509.load_pem_x509_certificate(identity.certificate.encode()).not_valid_after_utc


def is_renewal(certificate: str, old_certificate: str) -> bool:
    """Tell whether `certificate` has the subject and key of `old_certificate`, and expires later."""
    try:
        new, old = (
            x509.load_pem_x509_certificates(text.encode())[0] for text in (certificate, old_certificate)
        )
    except ValueError:
        return False
    is_same_subject = list(new.subject) in (list(old.subject), [DELEGATED_ATTRIBUTE, *old.subject])
    is_same_holder = is_same_subject and new.public_key() == old.public_key()
    return is_same_holder and new.not_valid_after_utc > old.not_valid_after_utc


def build_subject(peer: Peer, is_delegated: bool = False) -> x509.Name:
    key_version = x509.NameAttribute(NameOID.GENERATION_QUALIFIER, str(peer.key_version))
    return x509.Name(
        [
            *([DELEGATED_ATTRIBUTE] if is_delegated else []),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, peer.role.value),
            x509.NameAttribute(NameOID.GIVEN_NAME, peer.name),  # A common name holds only 64 bytes.
            x509.NameAttribute(NameOID.SERIAL_NUMBER, str(peer.member_number)),
            *([key_version] if peer.key_version else []),
        ]
    )


def load_private_key(text: str, description: str) -> ec.EllipticCurvePrivateKey:
    with contextlib.suppress(ValueError, TypeError):
        key = serialization.load_pem_private_key(text.encode(), password=None)
        if isinstance(key, ec.EllipticCurvePrivateKey):
            return key
    raise InputError(f"{description} is not an elliptic curve key in PEM format")


def start_certificate(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    validity: datetime.timedelta | None = None,
    not_valid_before: datetime.datetime | None = None,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(not_valid_before or now - CLOCK_SKEW_MARGIN)
        .not_valid_after(now + (validity or _CERTIFICATE_VALIDITY))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def sign_certificate(builder: x509.CertificateBuilder, authority_key: ec.EllipticCurvePrivateKey) -> str:
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    certificate = builder.add_extension(key_identifier, critical=False).sign(authority_key, hashes.SHA256())
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def encode_private_key(key: ec.EllipticCurvePrivateKey) -> str:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()
