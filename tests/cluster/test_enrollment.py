"""Enrolment with tokens, members' totals, and a second run with the same credentials files."""

import asyncio
import csv
import datetime
import json
import textwrap

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from bodega.client import enrollment
from bodega.client.fake_trainer import create_fake_model
from bodega.cluster.access import invitations
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.protocol.access.enrollment_messages import CertifyMember, DescribeRun, EnrollMember
from bodega.protocol.access.enrollment_token import decode_token, encode_token
from bodega.protocol.errors import AccessDeniedError, OutcomeUnknownError, TagKeyMismatchError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.ledger_messages import OpenSession
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.tensors import encode_tensors
from bodega.transport import certificates, member_issuer
from bodega.transport.channel import FutureCall
from bodega.transport.framing import FrameKind, encode_prefix
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime
from tests.cluster.commands import check_model, run_command, train_texts

TEXTS = [f"record {number}" for number in range(150)]


def invite_members(cluster, *names):
    path = cluster.path.parent / f"tokens-{names[0]}.csv"
    run_command("member", "invite", cluster.path, *names, "--output", path)
    with path.open(newline="") as file:
        return {row["name"]: row["token"] for row in csv.DictReader(file)}


def call_process(cluster, tls, name, request):
    async def call_once():
        router = Router(create_runtime(tls), cluster.read_topology())
        try:
            return await router.call_process(name, request, 30.0)
        finally:
            await router.close()

    return asyncio.run(call_once())


def test_a_token_enrols_once_and_the_credentials_serve_a_second_run(start_new_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr("bodega.client.opening.get_default_state_directory", lambda _: tmp_path / "state")
    cluster = start_new_cluster(node_count=1)
    tokens = invite_members(cluster, 'Bibliothèque "A", Nord', "revoked", "late")
    token, _, late_token = tokens.values()
    path = tmp_path / "member.toml"
    (tmp_path / "token.txt").write_text(textwrap.fill(token, 72), encoding="utf-8-sig")
    run_command("enroll", tmp_path / "token.txt", "--output", path)
    train_texts(cluster, "first", TEXTS, path)
    result = run_command("enroll", token, "--output", tmp_path / "again.toml", expected_exit_code=2)
    assert "already been used" in result.stderr

    arguments = ["enroll", *cluster.path.parent.glob("tokens-*.csv"), "--output", tmp_path / "revoked.toml"]
    assert "has 3 tokens, expected one; pass --name" in run_command(*arguments, expected_exit_code=2).stderr
    run_command(*arguments, "--name", "revoked")
    run_command("member", "revoke", cluster.path, "revoked")
    run_command("member", "revoke", cluster.path, "--credentials", tmp_path / "revoked.toml")
    members = json.loads(run_command("member", "list", cluster.path, "--json").stdout)
    assert [(member["state"], member["trained_record_count"]) for member in members] == [
        ("disconnected", len(TEXTS)),
        ("revoked", 0),
        ("never trained", 0),
    ]
    with pytest.raises(AccessDeniedError, match="role applicant may not"):
        call_process(cluster, decode_token(late_token).tls, "server-1-gateway", OpenSession(b""))
    other_key_token = encode_token(msgspec.structs.replace(decode_token(late_token), tag_public_key=b"other"))
    result = run_command("enroll", other_key_token, "--output", tmp_path / "late.toml", expected_exit_code=2)
    assert "another tag public key" in result.stderr

    run_command("down", cluster.path)
    assert json.loads(run_command("member", "list", cluster.path, "--json").stdout)[0]["state"] == "unknown"
    run_command("init", tmp_path / "second", "--previous-run", cluster.path, "--shards", 2)
    second = ClusterDirectory(tmp_path / "second")
    try:
        run_command("up", second.path, "--detach")
        with pytest.raises(TagKeyMismatchError, match="bodega refresh"):
            train_texts(second, "unrefreshed", TEXTS, path)
        (corpus_path := tmp_path / "corpus.txt").write_text(TEXTS[0])
        model_data = encode_tensors(create_fake_model())
        (model_path := tmp_path / "model.safetensors").write_bytes(model_data)
        for arguments in (
            ["lookup", TEXTS[0]],
            ["overlap", corpus_path],
            ["model", "download", "--output", model_path],
        ):
            assert (
                "bodega refresh"
                in run_command(*arguments, "--credentials", path, expected_exit_code=2).stderr
            )
        assert model_path.read_bytes() == model_data
        (tmp_path / "member.toml.tmp").write_text("unrelated")
        run_command("refresh", "--credentials", path)
        assert [file.read_text() for file in tmp_path.glob("*.tmp")] == ["unrelated"]
        assert path.stat().st_mode & 0o777 == 0o600
        train_texts(second, "refreshed", TEXTS, path)
        check_model(second, TEXTS)
        result = run_command("refresh", "--credentials", tmp_path / "revoked.toml", expected_exit_code=2)
        assert "revoked" in result.stderr
        result = run_command("enroll", late_token, "--output", tmp_path / "late.toml", expected_exit_code=2)
        assert "earlier run; ask the operator for `bodega member reissue --token`" in result.stderr
        run_command("member", "revoke", second.path, "late")
        run_command("enroll", invite_members(second, "late")["late"], "--output", tmp_path / "late.toml")
        with pytest.raises(AccessDeniedError, match="is not server-1"):
            call_process(cluster, cluster.read_config().operator_tls, "server-1-store", GetProcessStatus())
    finally:
        stop_cluster(second)


def test_an_interrupted_enrolment_resumes_and_an_issuer_certifies_only_its_member(
    start_new_cluster, tmp_path, monkeypatch
):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    token = invite_members(cluster, "library")["library"]

    (tmp_path / "member.toml.key").write_text("unrelated")

    def fail_to_write(path, credentials):
        raise OSError("interrupted")

    with monkeypatch.context() as patch:
        patch.setattr(enrollment, "create_config_file", fail_to_write)
        run_command("enroll", token, "--output", tmp_path / "member.toml", expected_exit_code=1)
    run_command("enroll", cluster.path.parent / "tokens-library.csv", "--output", tmp_path / "member.toml")
    assert [file.read_text() for file in tmp_path.glob("*.key")] == ["unrelated"]

    token, member = decode_token(token), Peer(Role.MEMBER, "library", cluster.get_member("library").number)
    issuer_key = member_issuer._derive_issuer_key(
        member, cluster.read_config().plan.receipt_key, token.secret
    )

    def issue_identity(*subject_attributes):
        key, issuer = ec.generate_private_key(ec.SECP256R1()), member_issuer._build_issuer_name(member)
        builder = certificates.start_certificate(x509.Name(subject_attributes), issuer, key.public_key())
        chain = certificates.sign_certificate(builder, issuer_key) + token.issuer_certificate
        return TlsIdentity(token.tls.ca_certificate, chain, certificates.encode_private_key(key))

    own, operator = certificates.build_subject(member), certificates.build_subject(Peer(Role.OPERATOR, "a"))
    assert call_process(cluster, issue_identity(*own), "server-1-gateway", DescribeRun()).manifest.run_id
    with pytest.raises(OutcomeUnknownError):  # Under TLS 1.3, a refused certificate is a lost connection.
        call_process(cluster, issue_identity(*operator), "server-1-gateway", GetProcessStatus())
    with pytest.raises(AccessDeniedError, match="role member may not"):
        call_process(cluster, issue_identity(*own, *operator), "server-1-gateway", GetProcessStatus())


def test_concatenated_names_file_gives_names_without_marks(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    names_path = tmp_path / "names.txt"
    arguments = ["invite", cluster.path, "--names-file", names_path, "--output", tmp_path / "tokens.csv"]
    names_path.write_bytes(b"".join(part.encode("utf-8-sig") for part in ("North", "South\n")))
    assert "names.txt:1: a byte-order mark" in run_command("member", *arguments, expected_exit_code=2).stderr
    names_path.write_bytes(b"".join(part.encode("utf-8-sig") for part in ("North\n", "", "South\n", "")))
    run_command("member", *arguments)
    assert [member.name for member in cluster.list_members()] == ["North", "South"]


def test_bad_invitations_and_tokens_change_nothing(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1, tag_scheme="shared-key")
    (tmp_path / "names.txt").write_bytes("\ufeffcafé\r\n\r\nb\r\ncafe\u0301\r\n".encode())
    arguments = ["--names-file", tmp_path / "names.txt", "--output", tmp_path / "tokens.csv"]
    assert (
        "already exists"
        in run_command("member", "invite", cluster.path, *arguments, expected_exit_code=2).stderr
    )
    assert cluster.list_members() == []
    token = invite_members(cluster, "a\u202eb")["a\u202eb"]
    assert "a<U+202E>b" in run_command("member", "list", cluster.path).stdout
    for bad_token, message in [(token[:-8], "incomplete or damaged"), ("missing", "nor is a readable file")]:
        assert (
            message
            in run_command("enroll", bad_token, "--output", tmp_path / "a", expected_exit_code=2).stderr
        )


def test_an_unusable_temporary_directory_is_named(create_cluster, tmp_path, monkeypatch):
    token = invite_members(create_cluster(node_count=1, tag_scheme="shared-key"), "a")["a"]
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "missing"))
    result = run_command("enroll", token, "--output", tmp_path / "a.toml", expected_exit_code=2)
    assert f"cannot write a temporary file in {tmp_path}/missing" in result.stderr


def test_the_ledger_admits_nobody_on_a_gateways_word(start_new_cluster, monkeypatch):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    monkeypatch.setattr(invitations, "TOKEN_VALIDITY", datetime.timedelta(days=-1))
    token = decode_token(invite_members(cluster, "late")["late"])
    config, stranger = cluster.read_config(), Peer(Role.MEMBER, "stranger", 77)
    gateway = certificates.issue_identity(config.authority, Peer(Role.GATEWAY, "server-1"))
    enrollment_request = EnrollMember(token.secret, bytes(33), token.tls.certificate)
    applicant = Peer(Role.APPLICANT, "late", cluster.get_member("late").number)
    with pytest.raises(AccessDeniedError, match="expired"):
        call_process(cluster, gateway, "server-1-registry-1", CertifyMember(applicant, enrollment_request))

    async def forward_opening(certificate):
        router = Router(create_runtime(gateway), cluster.read_topology())
        request = OpenSession(config.plan.manifest.tags.test_tag, certificate=certificate)
        call = FutureCall(asyncio.get_running_loop(), request)
        router.get_channel("server-1-registry-1").start_encoded_call(
            call, FrameKind.FORWARDED_REQUEST, encode_prefix(stranger), msgspec.msgpack.encode(request)
        )
        try:
            return await call.future
        finally:
            await router.close()

    gateway_authority = certificates.CertificateAuthority(gateway.certificate, gateway.private_key)
    for certificate in (
        "",
        certificates.issue_identity(config.authority, Peer(Role.MEMBER, "stranger", 78)).certificate,
        certificates.issue_identity(certificates.create_authority("other"), stranger).certificate,
        certificates.issue_identity(gateway_authority, stranger).certificate + gateway.certificate,
    ):
        with pytest.raises(AccessDeniedError, match="certificate"):
            asyncio.run(forward_opening(certificate))
    assert asyncio.run(forward_opening(certificates.issue_identity(config.authority, stranger).certificate))
