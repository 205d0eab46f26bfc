"""An old members.toml lacks later members and revocations."""

import asyncio
import json
import shutil
from unittest import mock

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.revocation import revoke_credentials
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.limits import MAX_MEMBER_COUNT
from bodega.transport import certificates
from tests.cluster.commands import run_command, train_texts
from tests.sources.corpus_support import write_json_lines


@pytest.fixture
def cluster(start_new_cluster):
    return start_new_cluster(node_count=1, tag_scheme="shared-key")


def back_up_members(cluster):
    """Return a function that restores the backup."""
    path = cluster.path / "members.toml"
    backup_path = shutil.copy2(path, cluster.path.parent / "backup.toml")
    return lambda: shutil.copy2(backup_path, path)


def initialize_without_nodes(cluster, name, *options, expected_exit_code=0):
    """Create the next run while the node directories are elsewhere, as on several machines."""
    stop_cluster(cluster)
    moved_path, path = cluster.nodes_path.rename(cluster.path.parent / "machines"), cluster.path.parent / name
    result = run_command(
        "init", path, "--previous-run", cluster.path, *options, expected_exit_code=expected_exit_code
    )
    moved_path.rename(cluster.nodes_path)
    return result.stderr if expected_exit_code else ClusterDirectory(path).list_revoked_numbers()


def test_the_next_run_is_refused_until_the_ledger_has_confirmed_the_file(cluster, tmp_path):
    cluster.add_member("library", tmp_path / "library.toml")
    restore_members = back_up_members(cluster)
    run_command("member", "revoke", cluster.path, "library")
    (number,) = initialize_without_nodes(cluster, "before-restore")
    restore_members()
    cluster.add_member("archive", tmp_path / "archive.toml")
    assert "may lack revocations" in initialize_without_nodes(cluster, "next", expected_exit_code=2)
    assert initialize_without_nodes(cluster, "trusted", "--trust-members-file") == []
    asyncio.run(launch_cluster(cluster))
    run_command("status", cluster.path)
    assert initialize_without_nodes(cluster, "next") == [number]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K63: only the stopped ledger has the revocation"
)
def test_the_next_run_keeps_a_revocation_from_a_second_copy_of_the_directory(cluster, tmp_path):
    cluster.add_member("library", tmp_path / "library.toml")
    copy_path = shutil.copytree(cluster.path, tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    run_command("member", "revoke", copy_path, "library")
    if (numbers := initialize_without_nodes(cluster, "next")) != [cluster.get_member("library").number]:
        pytest.fail(f"the next run has the revoked member numbers {numbers}")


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
    cluster.add_member("library", tmp_path / "listed.toml")
    names = [row["name"] for row in json.loads(run_command("member", "list", cluster.path, "--json").stdout)]
    run_command("member", "revoke", cluster.path, *([names[1]] if has_connected else ["--credentials", path]))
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
        asyncio.run(
            revoke_credentials(cluster, replace(credentials, tls=replace(credentials.tls, certificate=chain)))
        )
    run_command("member", "revoke", cluster.path, "--credentials", path)
    assert cluster.list_revoked_numbers() == [cluster.get_member("library").number]
