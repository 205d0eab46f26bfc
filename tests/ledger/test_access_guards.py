"""The ledger's refusals of operators, members and certificates, with real signatures."""

import asyncio

import pytest
from msgspec.structs import replace

from bodega.ledger.commands import EnrollCommand
from bodega.protocol import ledger_messages as messages
from bodega.protocol.access import access_messages as access
from bodega.protocol.access.enrollment_messages import CertifyMember, EnrollMember
from bodega.protocol.access.member_messages import RecordMemberNames
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import DIRECTORY_OPERATOR_NAME, Peer, Role, SealedCertificate
from bodega.protocol.limits import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.run.curves import ReportEvaluation
from bodega.transport.certificates import encode_public_key, generate_key, issue_identity
from bodega.transport.key_bindings import sign_binding
from bodega.transport.ledger_keys import sign_delegated_certificate
from bodega.transport.tls import TlsNetwork
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import CONFIG, NODE, OTHER, OWNER, run_ledger
from tests.ledger.test_ledger_guards import apply_command
from tests.security.test_key_bindings import ADMIN, ADMIN_TLS, LEDGER_KEYS, build_identity
from tests.transport.loopback import AUTHORITY

KEY = generate_key()
PUBLIC_KEY = encode_public_key(KEY)
APPLICANT = Peer(Role.APPLICANT, "new", 3)
REVOKED_MEMBER = OTHER
EXISTING_OPERATOR = Peer(Role.OPERATOR, "existing")


def create_certificate(peer):
    return issue_identity(AUTHORITY, peer).certificate


def build_addition(name, key_version=0, public_key=PUBLIC_KEY):
    return access.AddOperator(name, False, key_version, public_key, "", None)


def build_issuance(subject, signer=ADMIN_TLS):
    return access.IssueCertificate(subject, signer.certificate, sign_binding(signer, KEY, subject))


def build_enrollment(applicant=APPLICANT, run_id=CONFIG.manifest.run_id, **changes):
    """The token is a named operator's."""
    binding = sign_binding(ADMIN_TLS, token_key := generate_key(), applicant, run_id)
    certificate = sign_delegated_certificate(LEDGER_KEYS, applicant, ADMIN_TLS.certificate, binding)
    key_binding = sign_binding(build_identity(certificate, token_key), KEY)
    enrollment = EnrollMember(bytes(32), PUBLIC_KEY, certificate, key_binding)
    return CertifyMember(applicant, replace(enrollment, **changes))


async def call_ledger(directory, request, peer, ledger_keys=LEDGER_KEYS):
    network = TlsNetwork(replace(issue_identity(AUTHORITY, NODE), ledger_keys=ledger_keys), Role.NODE)
    async with run_ledger(directory, network=network) as ledger:
        for initial_request in (
            FINALIZATION,
            messages.SetTopology(CONFIG.topology),
            messages.RevokeMember(REVOKED_MEMBER.member_number),
            RecordMemberNames({OWNER.member_number: OWNER.name}),
            build_addition(EXISTING_OPERATOR.name),
        ):
            await ledger.call(initial_request, ADMIN)
        apply_command(ledger, EnrollCommand(OWNER.member_number, bytes(33)))
        return await ledger.call(request, peer)


VALID_CALLS = {
    "repeated addition": (build_addition(EXISTING_OPERATOR.name), ADMIN),
    "revocation": (access.RevokeOperator(EXISTING_OPERATOR.name), ADMIN),
    "issuance": (build_issuance(OWNER), ADMIN),
    "enrollment": (build_enrollment(), NODE),
    "renewal": (access.RenewCertificate(create_certificate(OWNER)), OWNER),
    "session": (messages.OpenSession(b"test tag", certificate=create_certificate(OWNER)), OWNER),
}
# The request, its caller, and a part of the message.
INVALID_CALLS = {
    "adding the directory": (build_addition(DIRECTORY_OPERATOR_NAME), ADMIN, "cluster directory"),
    "operator's later key version": (build_addition("new", key_version=1), ADMIN, "not current"),
    "operator's second key": (build_addition(EXISTING_OPERATOR.name, 0, bytes(33)), ADMIN, "already exists"),
    "revoking the directory": (access.RevokeOperator(DIRECTORY_OPERATOR_NAME), ADMIN, "cluster directory"),
    "revoking the caller": (access.RevokeOperator(ADMIN.name), ADMIN, "itself"),
    "revoking an unknown operator": (access.RevokeOperator("unknown"), ADMIN, "no operator"),
    "role of a node": (build_issuance(replace(OWNER, role=Role.NODE)), ADMIN, "not a member"),
    "member number 0": (build_issuance(replace(OWNER, member_number=0)), ADMIN, "not a member"),
    "long name": (
        build_issuance(replace(APPLICANT, name="n" * (MAX_MEMBER_NAME_LENGTH + 1))),
        ADMIN,
        "not a member",
    ),
    "another member's number": (build_issuance(replace(OWNER, name="new")), ADMIN, "not a member"),
    "member's later key version": (build_issuance(replace(OWNER, key_version=1)), ADMIN, "not a member"),
    "token of an earlier run": (build_enrollment(run_id="earlier"), NODE, "earlier run"),
    "token without a run": (build_enrollment(certificate=create_certificate(APPLICANT)), NODE, "earlier run"),
    "binding of another key": (build_enrollment(public_key=bytes(33)), NODE, "differs"),
    "neither binding nor secret": (build_enrollment(binding=None), NODE, "needs a `binding`"),
    "used token": (build_enrollment(replace(OWNER, role=Role.APPLICANT)), NODE, "already been used"),
    "revoked applicant": (build_enrollment(replace(REVOKED_MEMBER, role=Role.APPLICANT)), NODE, "revoked"),
    "revoked subject": (build_issuance(REVOKED_MEMBER), ADMIN, "revoked"),
    "node without a sealed certificate": (access.RenewCertificate(""), NODE, "no sealed"),
    "removed node": (access.RenewCertificate("", SealedCertificate(0, b"")), NODE, "not in the topology"),
}
UNAUTHENTICATED_CALLS = {
    "enrollment": build_enrollment(certificate=create_certificate(OWNER), binding=None, secret=b"s" * 32),
    "another operator's certificate": build_issuance(OWNER, issue_identity(AUTHORITY, EXISTING_OPERATOR)),
    "binding of another subject": replace(build_issuance(APPLICANT), subject=OWNER),
}


@pytest.mark.parametrize("name", VALID_CALLS)
def test_valid_request_succeeds(tmp_path, name):
    asyncio.run(call_ledger(tmp_path, *VALID_CALLS[name]))


@pytest.mark.parametrize("name", INVALID_CALLS)
def test_invalid_request_is_refused(tmp_path, name):
    request, peer, expected_message = INVALID_CALLS[name]
    with pytest.raises((InputError, AccessDeniedError), match=expected_message):
        asyncio.run(call_ledger(tmp_path, request, peer))


@pytest.mark.parametrize("name", UNAUTHENTICATED_CALLS)
def test_certificate_is_issued_only_with_a_matching_proof(tmp_path, name):
    with pytest.raises(AccessDeniedError):
        asyncio.run(call_ledger(tmp_path, UNAUTHENTICATED_CALLS[name], ADMIN))


@pytest.mark.parametrize("peer", [OWNER, REVOKED_MEMBER], ids=["another member", "its subject"])
@pytest.mark.parametrize(
    "request_message",
    [messages.OpenSession(b"test tag"), ReportEvaluation(0, 1.0), access.RevokeOldKeys("")],
    ids=lambda request: type(request).__name__,
)
def test_revoked_members_certificate_admits_no_caller(tmp_path, request_message, peer):
    request = replace(request_message, certificate=create_certificate(REVOKED_MEMBER))
    with pytest.raises(AccessDeniedError):
        asyncio.run(call_ledger(tmp_path, request, peer))


def test_node_without_ledger_keys_issues_no_certificate(tmp_path):
    with pytest.raises(InputError, match="node renew"):
        asyncio.run(call_ledger(tmp_path, build_issuance(OWNER), ADMIN, ledger_keys=None))


def test_named_operator_revokes_no_key_that_the_ledger_cannot_replace(tmp_path):
    ledger_keys = replace(LEDGER_KEYS, issuer_certificate="")
    with pytest.raises(InputError, match="only its directory"):
        asyncio.run(call_ledger(tmp_path, access.RevokeMemberKeys(OWNER, []), ADMIN, ledger_keys))


@pytest.mark.parametrize("run_id", ["earlier", CONFIG.manifest.run_id, ""])
def test_token_with_a_secret_is_refused_only_if_it_is_recorded_for_another_run(tmp_path, run_id):
    async def enroll_applicant():
        token = access.TokenRecord(APPLICANT.member_number, 0, is_used=False, run_id=run_id)
        async with run_ledger(tmp_path) as ledger:
            await ledger.call(FINALIZATION, ADMIN)
            await ledger.call(access.MergeAccessRecords(access.AccessRecords(tokens=(token,))), ADMIN)
            return await ledger.call(build_enrollment(binding=None, secret=b"s" * 32), NODE)

    if run_id == "earlier":
        with pytest.raises(AccessDeniedError, match="earlier run"):
            asyncio.run(enroll_applicant())
    else:
        assert "BEGIN CERTIFICATE" in asyncio.run(enroll_applicant())
