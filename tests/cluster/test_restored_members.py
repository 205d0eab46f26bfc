"""An old members.toml lacks later members and revocations."""

import json
import shutil
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from bodega.cluster.access.invitations import invite_members
from bodega.cluster.access.revocation import record_credentials_revocation
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.protocol.errors import AccessDeniedError, InputError, RequestRefusedError
from bodega.protocol.limits import MAX_MEMBER_COUNT
from bodega.transport import certificates
from tests.cluster.commands import check_model, get_status, run_command, train_texts
from tests.sources.corpus_support import write_json_lines


@pytest.fixture
def cluster(start_new_cluster):
    return start_new_cluster(node_count=1, tag_scheme="shared-key")


def back_up_members(cluster):
    """Return a function that restores the backup."""
    path = cluster.path / "members.toml"
    backup_path = shutil.copy2(path, cluster.path.parent / "backup.toml")
    return lambda: shutil.copy2(backup_path, path)


def copy_operator_files(cluster, name):
    """Return a directory without the nodes, as an operator of several machines has it."""
    path = shutil.copytree(cluster.path, cluster.path.parent / name, ignore=shutil.ignore_patterns("nodes"))
    return ClusterDirectory(path)


def list_member_states(cluster):
    rows = json.loads(run_command("member", "list", cluster.path, "--json").stdout)
    return sorted((row["name"], row["state"]) for row in rows)


def test_the_next_run_takes_its_revocations_from_the_ledger(cluster, tmp_path):
    cluster.add_member("library", tmp_path / "library.toml")
    first_copy, second_copy = (copy_operator_files(cluster, name) for name in ("first", "second"))
    run_command("member", "revoke", cluster.path, "library")
    run_command("init", tmp_path / "next", "--previous-run", first_copy.path)
    assert ClusterDirectory(tmp_path / "next").read_roster() == cluster.read_roster()
    stop_cluster(cluster)
    command = ["init", tmp_path / "trusted", "--previous-run", second_copy.path]
    assert "may lack revocations" in run_command(*command, expected_exit_code=2).stderr
    run_command(*command, "--trust-members-file")
    assert not ClusterDirectory(tmp_path / "trusted").get_member("library").revoked


def test_a_second_copy_of_the_directory_sees_the_members_of_the_first(cluster, tmp_path):
    copy = copy_operator_files(cluster, "copy")
    run_command("member", "add", cluster.path, "added", "--output", tmp_path / "added.toml")
    invite_members(cluster, ["enrolled"], tmp_path / "tokens.csv")  # Unlike the command, it tells no server.
    run_command("enroll", tmp_path / "tokens.csv", "--output", tmp_path / "enrolled.toml")
    result = run_command(
        "member", "add", copy.path, "added", "--output", tmp_path / "x", expected_exit_code=2
    )
    assert "already exists" in result.stderr
    assert list_member_states(copy) == [("added", "never trained"), ("enrolled", "never trained")]


def test_revoking_a_name_covers_a_certificate_that_no_server_has_seen(cluster, tmp_path):
    copy = copy_operator_files(cluster, "copy")
    cluster.add_member("library", tmp_path / "unseen.toml")
    copy.add_member("library", tmp_path / "listed.toml")
    run_command("member", "revoke", copy.path, "library")
    copy.add_member("library", tmp_path / "later.toml")
    with pytest.raises(AccessDeniedError, match="revoked"):
        train_texts(cluster, "unseen", ["first"], tmp_path / "unseen.toml")
    train_texts(cluster, "later", ["second"], tmp_path / "later.toml")
    check_model(cluster, ["second"])
    assert [state for _, state in list_member_states(cluster)] == ["disconnected", "revoked", "revoked"]


def test_the_next_run_keeps_a_revocation_of_the_stopped_run(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.add_member("library", tmp_path / "library.toml")
    restore_members = back_up_members(cluster)
    run_command("member", "revoke", cluster.path, "library")
    restore_members()
    run_command("init", tmp_path / "next", "--previous-run", cluster.path)
    assert ClusterDirectory(tmp_path / "next").get_member("library").revoked


@pytest.mark.parametrize("has_connected", [True, False])
def test_an_unlisted_member_without_a_session_can_be_revoked(cluster, tmp_path, has_connected):
    restore_members, path = back_up_members(cluster), tmp_path / "unlisted.toml"
    cluster.add_member("library", path)
    if has_connected:
        train_texts(cluster, "before", ["first"], path)
    restore_members()
    cluster.add_member("archive" if has_connected else "library", tmp_path / "listed.toml")
    run_command(
        "member", "revoke", cluster.path, *(["library"] if has_connected else ["--credentials", path])
    )
    with pytest.raises(AccessDeniedError, match="revoked"):
        train_texts(cluster, "after", ["second"], path)
    train_texts(cluster, "listed", ["third"], tmp_path / "listed.toml")


def test_a_new_member_sees_what_it_shares_with_an_unlisted_one(cluster, tmp_path):
    restore_members = back_up_members(cluster)
    source_path = write_json_lines(tmp_path / "records.jsonl", ["shared"])

    def count_shared_records(name):
        options = ["--credentials", tmp_path / f"{name}.toml", "--state-directory", tmp_path / name, "--json"]
        return json.loads(run_command("overlap", source_path, *options).stdout)["shared_record_count"]

    with mock.patch("secrets.randbelow", return_value=5):
        cluster.add_member("unlisted", tmp_path / "unlisted.toml")
    train_texts(cluster, "unlisted", ["trained"], tmp_path / "unlisted.toml")
    assert count_shared_records("unlisted") == 0
    restore_members()
    run_command("status", cluster.path)
    with mock.patch("secrets.randbelow", side_effect=[5 + MAX_MEMBER_COUNT, 6]):
        cluster.add_member("added", tmp_path / "added.toml")
    assert count_shared_records("added") == 1


@pytest.mark.parametrize("is_signed_by_member", [False, True])
def test_credentials_with_another_members_certificate_revoke_nobody(
    create_cluster, tmp_path, is_signed_by_member
):
    cluster, path = create_cluster(), tmp_path / "library.toml"
    credentials = cluster.add_member("library", path)
    own, other = (
        x509.load_pem_x509_certificate(identity.tls.certificate.encode())
        for identity in (credentials, cluster.add_member("archive", tmp_path / "archive.toml"))
    )
    key = certificates.load_private_key(credentials.tls.private_key, "the member's key")
    signing_key = key if is_signed_by_member else ec.generate_private_key(ec.SECP256R1())
    builder = certificates.start_certificate(other.subject, own.subject, key.public_key())
    chain = certificates.sign_certificate(builder, signing_key) + credentials.tls.certificate
    with pytest.raises(InputError, match="not those of a member"):
        record_credentials_revocation(
            cluster, replace(credentials, tls=replace(credentials.tls, certificate=chain))
        )
    run_command("member", "revoke", cluster.path, "--credentials", path)
    assert cluster.read_roster().list_revocation_ids() == [cluster.get_member("library").number]


def test_a_revocation_during_an_outage_covers_the_members_of_another_copy(cluster, tmp_path):
    cluster.add_member("library", tmp_path / "first.toml")
    copy = copy_operator_files(cluster, "copy")
    run_command("member", "revoke", cluster.path, "library")
    run_command("member", "add", cluster.path, "library", "--output", tmp_path / "second.toml")
    with mock.patch.object(ClusterDirectory, "check_started", side_effect=RequestRefusedError("no leader")):
        run_command("member", "revoke", copy.path, "library", expected_exit_code=1)
        run_command(
            "member", "add", copy.path, "library", "--output", tmp_path / "third.toml", "--trust-members-file"
        )
    assert any("--resend" in problem.action for problem in get_status(copy).problems)
    run_command("member", "revoke", copy.path, "--resend")
    with pytest.raises(AccessDeniedError, match="revoked"):
        train_texts(cluster, "second", ["refused"], tmp_path / "second.toml")
    train_texts(cluster, "third", ["accepted"], tmp_path / "third.toml")
