"""A certificate made from all that a registry node has or sees is refused by a key service and a gateway."""

import asyncio
import datetime

import msgspec
import pytest
from cryptography import x509
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from bodega.gateway.service import GatewayService
from bodega.protocol.access.enrollment_messages import EnrollMember
from bodega.protocol.access.key_messages import GetRemainingQuota
from bodega.protocol.config import CONFIG_FORMAT_VERSION, NodeConfig
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    InputError,
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
)
from bodega.protocol.health_messages import Ping
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.limits import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.revocations import KEY_VERSIONS_PER_EPOCH
from bodega.transport import certificates, key_bindings, ledger_keys, member_issuer
from bodega.transport.certificates import build_subject, encode_private_key, generate_key, issue_identity
from bodega.transport.channel import Channel
from bodega.transport.key_bindings import KeyProof, read_proof, sign_binding
from bodega.transport.router import Router
from bodega.transport.service import ServiceContext
from bodega.transport.tls import create_runtime
from tests.tagging.key_cluster import KeyCluster
from tests.transport.loopback import AUTHORITY, MEMBER, create_peer_runtime, describe_process, serve_handlers

LEDGER_KEYS = ledger_keys.create_ledger_keys(AUTHORITY)
FORGER_KEY = generate_key()
ADMIN, NODE = Peer(Role.OPERATOR, "admin"), Peer(Role.NODE, "server-1")
NEW_MEMBER, ENROLLED_MEMBER = Peer(Role.MEMBER, "new", 2), Peer(Role.MEMBER, "enrolled", 3)


def build_identity(certificate, key=FORGER_KEY):
    return TlsIdentity(AUTHORITY.certificate, certificate, encode_private_key(key))


def issue_delegated_identity(signer, subject, is_own_binding=False):
    binding = sign_binding(signer, key := generate_key(), None if is_own_binding else subject)
    certificate = ledger_keys.sign_delegated_certificate(LEDGER_KEYS, subject, signer.certificate, binding)
    return build_identity(certificate, key)


def forge_identity(subject, proof=None, binding=None, extensions=()):
    """Sign a certificate of FORGER_KEY with the ledger's issuer."""
    if binding is not None:
        proof = replace(proof, bindings=(*proof.bindings, binding))
    if proof is not None:
        extensions = [x509.UnrecognizedExtension(key_bindings.PROOF_OID, msgspec.msgpack.encode(proof))]
    name = build_subject(subject, is_delegated=True) if isinstance(subject, Peer) else subject
    issuer_key = ledger_keys.derive_issuer_key(LEDGER_KEYS.sealing_key)
    leaf = member_issuer.sign_leaf(
        ledger_keys.ISSUER_NAME, issuer_key, name, FORGER_KEY.public_key(), extensions
    )
    return build_identity(leaf + LEDGER_KEYS.issuer_certificate)


def forge_with_signer(signer, subject, is_own_binding=False):
    binding = sign_binding(signer, FORGER_KEY, None if is_own_binding else subject)
    return forge_identity(subject, KeyProof(signer.certificate), binding)


def substitute_last_key(subject, certificate):
    proof = read_proof(certificate)
    binding = replace(proof.bindings[-1], public_key=certificates.encode_public_key(FORGER_KEY))
    return forge_identity(subject, replace(proof, bindings=proof.bindings[:-1]), binding)


def take_over_enrollment():
    """This is what docs/security.md concedes: the node has the receipt key, and sees the token's secret."""
    arguments = (ENROLLED_MEMBER, b"receipt key", b"secret")
    leaf = member_issuer.certify_member(*arguments, certificates.encode_public_key(FORGER_KEY))
    return build_identity(leaf + member_issuer.certify_issuer(AUTHORITY, *arguments))


# The ledger sees the certificates of these, with their proofs, but not their private keys.
ADMIN_TLS, MEMBER_TLS = issue_identity(AUTHORITY, ADMIN), issue_identity(AUTHORITY, MEMBER)
ADDED_TLS = issue_delegated_identity(ADMIN_TLS, NEW_MEMBER)
TOKEN_TLS = issue_delegated_identity(ADMIN_TLS, replace(NEW_MEMBER, role=Role.APPLICANT))
INVITED_TLS = issue_delegated_identity(TOKEN_TLS, NEW_MEMBER, is_own_binding=True)
REPLACED_TLS = issue_delegated_identity(MEMBER_TLS, replace(MEMBER, key_version=1), is_own_binding=True)

FORGED_IDENTITIES = {
    "no proof": forge_identity(NEW_MEMBER),
    "malformed proof": forge_identity(NEW_MEMBER, "text"),
    "a renewing member's proof": forge_identity(MEMBER, read_proof(MEMBER_TLS.certificate)),
    "a renewing operator's proof": forge_identity(ADMIN, read_proof(ADMIN_TLS.certificate)),
    "an added member's proof": forge_identity(NEW_MEMBER, read_proof(ADDED_TLS.certificate)),
    "another key in an operator's binding": substitute_last_key(NEW_MEMBER, ADDED_TLS.certificate),
    "another key in a token's binding": substitute_last_key(NEW_MEMBER, INVITED_TLS.certificate),
    "another key in a replacement": substitute_last_key(
        replace(MEMBER, key_version=1), REPLACED_TLS.certificate
    ),
    "the node's own proof": forge_identity(
        NODE, KeyProof(issue_identity(AUTHORITY, NODE, key=FORGER_KEY).certificate)
    ),
    "signed by the node": forge_with_signer(issue_identity(AUTHORITY, NODE), NEW_MEMBER),
    "the node's own binding": forge_with_signer(
        issue_identity(AUTHORITY, NODE), replace(NODE, role=Role.MEMBER), is_own_binding=True
    ),
    "signed by a forged delegated operator": forge_with_signer(forge_identity(ADMIN), NEW_MEMBER),
    "signed by an operator outside the name constraint": forge_with_signer(
        forge_identity(build_subject(ADMIN)), NEW_MEMBER
    ),
    "signed by another authority's operator": forge_with_signer(
        issue_identity(certificates.create_authority("test"), ADMIN), NEW_MEMBER
    ),
    "signed by an enrolled member": forge_with_signer(take_over_enrollment(), NEW_MEMBER),
    "an enrolled member's own binding": forge_with_signer(
        take_over_enrollment(), NEW_MEMBER, is_own_binding=True
    ),
    "signed by a read-only operator": forge_with_signer(
        issue_identity(AUTHORITY, replace(ADMIN, role=Role.READ_ONLY_OPERATOR)), NEW_MEMBER
    ),
    "signed by a leaked key from before a reissue": forge_with_signer(
        MEMBER_TLS, replace(MEMBER, key_version=KEY_VERSIONS_PER_EPOCH), is_own_binding=True
    ),
    "the marker in upper case": forge_identity(
        x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, "DELEGATED"), *build_subject(MEMBER)])
    ),
}


async def call_server(tls, process, request):
    channel = Channel(create_runtime(tls).network, process)
    try:
        return await channel.start_call(request)
    finally:
        channel.close(OutcomeUnknownError("closed"))


@pytest.fixture(params=["key service", "gateway"])
def send_request(request, tmp_path):
    cluster = KeyCluster(tmp_path, process_count=1)

    async def call_key_service(tls):
        async with cluster.run_service():
            assert await call_server(tls, cluster.topology.processes["key-1"], GetRemainingQuota()) > 0

    async def call_gateway(tls):
        own_tls = issue_identity(AUTHORITY, Peer(Role.GATEWAY, "gateway"))
        config = NodeConfig(CONFIG_FORMAT_VERSION, "gateway", cluster.manifest, cluster.topology, own_tls)
        runtime, process = create_runtime(own_tls), cluster.topology.processes["gateway"]
        router = Router(runtime, cluster.topology)
        gateway = GatewayService(ServiceContext("gateway", config, runtime, router, tmp_path, tmp_path))
        async with serve_handlers(process, gateway.get_handlers(), Role.GATEWAY) as server:
            server.forwarder = gateway.forwarder
            await call_server(tls, process, Ping())

    return lambda tls: asyncio.run(call_gateway(tls) if request.param == "gateway" else call_key_service(tls))


@pytest.mark.parametrize("case", FORGED_IDENTITIES)
def test_a_certificate_without_a_valid_proof_is_refused(send_request, case):
    with pytest.raises(AccessDeniedError, match="not bound to its subject"):
        send_request(FORGED_IDENTITIES[case])


def test_a_certificate_without_the_delegated_marker_fails_the_handshake(send_request):
    with pytest.raises(RetryableError):  # Under TLS 1.3, a refused certificate is a lost connection.
        send_request(forge_identity(build_subject(MEMBER)))


def test_bound_keys_are_accepted_and_each_proof_is_verified_once(send_request):
    expired_tls = issue_identity(AUTHORITY, MEMBER, datetime.timedelta(days=-1))
    renewed = ledger_keys.sign_delegated_certificate(LEDGER_KEYS, MEMBER, expired_tls.certificate)
    identities = [ADDED_TLS, INVITED_TLS, REPLACED_TLS, replace(expired_tls, certificate=renewed)]
    key_bindings.verify_handshake_proof.cache_clear()
    for tls in identities * 2:
        send_request(tls)
    assert key_bindings.verify_handshake_proof.cache_info().misses == len(identities)


def test_a_client_refuses_a_server_certificate_from_the_ledger():
    names = x509.SubjectAlternativeName([x509.DNSName("server")])
    forged_tls, process = (
        forge_identity(Peer(Role.NODE, "server"), extensions=[names]),
        describe_process("server"),
    )

    async def run_scenario():
        async with serve_handlers(process, {}) as server:
            await call_server(MEMBER_TLS, process, Ping())
            server.network.load_identity(forged_tls)
            with pytest.raises(BodegaError, match="is not server of the cluster"):
                await create_peer_runtime(MEMBER).network.connect(process, asyncio.Protocol)

    asyncio.run(run_scenario())


def test_the_longest_proof_fits_a_request_and_a_deeper_operator_is_refused():
    tls, operator = ADMIN_TLS, replace(ADMIN, name="a" * 64)
    for _ in range(key_bindings.MAX_OPERATOR_DEPTH):
        tls = issue_delegated_identity(tls, operator)
    with pytest.raises(InputError, match="chain of operators"):
        issue_delegated_identity(tls, operator)
    member = replace(MEMBER, name="\U0001f600" * MAX_MEMBER_NAME_LENGTH)
    tls = issue_delegated_identity(tls, replace(member, role=Role.APPLICANT))
    for version in range(KEY_VERSIONS_PER_EPOCH):
        member = replace(member, key_version=version)
        tls = issue_delegated_identity(tls, member, is_own_binding=True)
    encoded_request = msgspec.msgpack.encode(EnrollMember(bytes(32), bytes(33), tls.certificate))
    certificate = msgspec.msgpack.decode(encoded_request, type=EnrollMember).certificate
    key_bindings.check_certificate(AUTHORITY.certificate, certificate, member)


def test_a_sealed_certificate_opens_only_for_its_server_and_when_it_is_due(monkeypatch):
    tls = ledger_keys.issue_server_identity(AUTHORITY, NODE)
    for sealed in tls.renewals:
        with pytest.raises(RequestRefusedError, match="not due"):
            ledger_keys.open_server_certificate(LEDGER_KEYS, NODE, sealed)
        due_time = certificates.read_expiry_time(tls).timestamp() - certificates.get_validity_seconds() / 2
        monkeypatch.setattr("time.time", lambda due_time=due_time: due_time)
        for peer, candidate in [
            (replace(NODE, name="other"), sealed),
            (NODE, replace(sealed, expiry_unix_time=0)),
        ]:
            with pytest.raises(AccessDeniedError, match="damaged, or is for another holder"):
                ledger_keys.open_server_certificate(LEDGER_KEYS, peer, candidate)
        certificate = ledger_keys.open_server_certificate(LEDGER_KEYS, NODE, sealed)
        assert certificates.is_renewal(certificate, tls.certificate)
        tls = replace(tls, certificate=certificate)
    root = x509.load_pem_x509_certificate(AUTHORITY.certificate.encode())
    assert certificates.read_expiry_time(tls) >= root.not_valid_after_utc
