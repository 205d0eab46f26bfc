"""Revocation, certificate renewal and a key service that a separate operator holds."""

import asyncio
import base64
import datetime
import json
import time

import msgspec
from cryptography import x509

from bodega.cluster.access.tag_keys import TagKeyFile
from bodega.node.layout import get_config_path
from bodega.node.process_config import read_process_config
from bodega.node.supervisor import update_node_config
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import OpenSession
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.revocations import describe_revocation
from bodega.runtime.config_file import read_config_file
from bodega.transport import certificates
from bodega.transport.certificates import read_expiry_time
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime
from tests.cluster.commands import check_model, get_pids, get_status, run_command, train_texts, wait_until

TEXTS = [f"record {number}" for number in range(50)]


async def count_refusals(router):
    calls = [router.call_process(name, GetTopology(), 30) for name in router.topology.processes]
    results = await asyncio.gather(*calls, return_exceptions=True)
    return sum(isinstance(result, AccessDeniedError) for result in results)


def count_refusals_of(credentials):
    async def ask_processes():
        router = MemberRouter(create_runtime(credentials.tls), credentials.topology)
        try:
            return await count_refusals(router)
        finally:
            await router.close()

    return asyncio.run(ask_processes())


def describe_problems(cluster):
    return " ".join(problem.description for problem in get_status(cluster).problems)


def read_served_certificate(cluster, process):
    async def connect():
        transports = []

        class Recorder(asyncio.Protocol):
            def connection_made(self, transport):
                transports.append(transport)

        await create_runtime(cluster.read_operator_credentials().tls).network.connect(process, Recorder)
        certificate = transports[0].get_extra_info("ssl_object").getpeercert(binary_form=True)
        transports[0].abort()
        return x509.load_der_x509_certificate(certificate)

    return asyncio.run(connect())


def test_revocation_reaches_every_process_whether_or_not_it_is_running(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    process_count = len(cluster.read_topology().processes)
    roster = cluster.read_roster()
    unlisted = cluster.add_member("offline", tmp_path / "unlisted")  # As from another copy of the directory.
    unlisted_peer = Peer(Role.MEMBER, "offline", cluster.get_member("offline").number)
    cluster.write_roster(roster)
    offline, online, kept = (
        cluster.add_member(name, tmp_path / name) for name in ("offline", "online", "kept")
    )
    run_command("member", "revoke", cluster.path, "offline")
    assert cluster.get_member("offline").number != unlisted_peer.member_number
    for directory in cluster.list_node_directories():  # The refusal must not wait for the ledger's ids.
        config = read_config_file(get_config_path(directory), NodeConfig)
        assert describe_revocation(unlisted_peer, config.revoked_members)
    run_command("up", cluster.path, "--detach")
    assert count_refusals_of(unlisted) == count_refusals_of(offline) == process_count
    problems, deadline = describe_problems(cluster), time.monotonic() + 60
    assert "does not yet have the revocation" not in problems
    while "revocation" in problems:  # The processes learn the ids of the revoked name from the ledger.
        assert time.monotonic() < deadline, problems
        problems = describe_problems(cluster)

    async def revoke_connected_member():
        router = MemberRouter(create_runtime(online.tls), online.topology)
        assert await count_refusals(router) == 0
        await asyncio.to_thread(run_command, "member", "revoke", cluster.path, "online")
        async with asyncio.timeout(60):
            while await count_refusals(router) < process_count:
                await asyncio.sleep(0.1)
        await router.close()

    asyncio.run(revoke_connected_member())
    assert count_refusals_of(kept) == 0
    listed = json.loads(run_command("member", "list", cluster.path, "--json").stdout)
    assert [member["revoked"] for member in listed] == [True, True, False]
    run_command("member", "renew", cluster.path, "online", "--output", tmp_path / "x", expected_exit_code=2)
    assert count_refusals_of(cluster.add_member("online", tmp_path / "readmitted")) == 0


def test_an_old_members_file_reuses_no_number_and_can_revoke_a_missing_member(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
    backup = (cluster.path / "members.toml").read_bytes()
    cluster.add_member("revoked", tmp_path / "revoked.toml")
    missing = cluster.add_member("missing", tmp_path / "missing.toml")
    run_command("member", "revoke", cluster.path, "revoked")
    (cluster.path / "members.toml").write_bytes(backup)
    added = [cluster.add_member(name, tmp_path / f"{name}.toml") for name in ("first", "second")]

    async def open_session():
        router = MemberRouter(create_runtime(missing.tls), missing.topology)
        await router.call_leader(
            OpenSession(missing.manifest.tags.test_tag, certificate=missing.tls.certificate)
        )
        await router.close()

    asyncio.run(open_session())
    run_command("member", "revoke", cluster.path, "missing")
    wait_until(lambda: count_refusals_of(missing) == len(missing.topology.processes))
    assert [count_refusals_of(credentials) for credentials in added] == [0, 0]


def test_certificates_are_renewed_without_a_restart(start_new_cluster, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_CERTIFICATE_VALIDITY", datetime.timedelta(days=1))
        for module in (
            "initialize",
            "access.renewal",
        ):  # Like those of release 0.4.0, they do not self-renew.
            patch.setattr(f"bodega.cluster.{module}.issue_server_identity", certificates.issue_identity)
        cluster = start_new_cluster(node_count=1, tag_scheme="shared-key")
        old_credentials = cluster.add_member("library", tmp_path / "old.toml")
    assert "bodega node renew" in run_command("status", cluster.path).stdout
    pids = get_pids(cluster)

    run_command("node", "renew", cluster.path)
    for process in cluster.list_local_processes():
        config = read_process_config(cluster.get_node_directory(process.node), process.name)
        assert read_expiry_time(config.tls) > read_expiry_time(old_credentials.tls) + datetime.timedelta(
            days=1
        )
        expected = x509.load_pem_x509_certificate(config.tls.certificate.encode())
        wait_until(lambda: read_served_certificate(cluster, process) == expected)  # noqa: B023
    assert "bodega node renew" not in run_command("status", cluster.path).stdout

    run_command("member", "renew", cluster.path, "library", "--output", tmp_path / "new.toml")
    train_texts(cluster, "old", TEXTS[:30], tmp_path / "old.toml")
    train_texts(cluster, "new", TEXTS, tmp_path / "new.toml")
    check_model(cluster, TEXTS)
    assert get_pids(cluster) == pids


def test_a_separate_operator_holds_the_key(create_cluster, tmp_path):
    key_path, other_key_path, manifest_path = (tmp_path / name for name in ("key", "other", "manifest"))
    run_command("key", "generate", "--output", key_path)
    run_command("key", "generate", "--output", other_key_path)
    run_command("key", "manifest", key_path, "--output", manifest_path)
    cluster = create_cluster(node_count=1, tag_manifest_path=manifest_path)
    encoded_key = base64.b64encode(read_config_file(key_path, TagKeyFile).tag_key)
    files = [manifest_path, *(path for path in cluster.path.rglob("*") if path.is_file())]
    assert not any(encoded_key in path.read_bytes() for path in files)
    run_command("key", "export", cluster.path, "--output", tmp_path / "backup", expected_exit_code=1)

    key_node, server = cluster.get_node_directory("key-1"), cluster.get_node_directory("server-1")
    assert (
        "does not match"
        in run_command("key", "install", other_key_path, key_node, expected_exit_code=2).stderr
    )
    assert "must not hold" in run_command("key", "install", key_path, server, expected_exit_code=2).stderr
    for node in ("key-1", "key-2"):
        run_command("key", "install", key_path, cluster.get_node_directory(node), "--same-operator")
    run_command("up", cluster.path, "--detach")
    train_texts(cluster, "library", TEXTS)
    check_model(cluster, TEXTS)


def test_a_certificate_is_installed_only_on_its_own_node(create_cluster, tmp_path):
    node = "server-1"
    cluster = create_cluster(tag_scheme="shared-key")
    moved_directory = cluster.get_node_directory(node).rename(tmp_path / "elsewhere")
    certificate_path = cluster.path / "certificates" / f"{node}.toml"
    assert str(certificate_path) in run_command("node", "renew", cluster.path).stderr
    other_directory = cluster.get_node_directory("server-3")
    run_command("node", "install-certificate", certificate_path, other_directory, expected_exit_code=2)
    old_config = read_config_file(moved_directory / "node.toml", NodeConfig)
    run_command("node", "install-certificate", certificate_path, moved_directory)
    assert read_config_file(moved_directory / "node.toml", NodeConfig).tls != old_config.tls


def test_key_export_passes_over_a_damaged_key(create_cluster, tmp_path):
    cluster = create_cluster()
    expected_key = read_config_file(cluster.get_node_directory("key-1") / "node.toml", NodeConfig).tag_key

    def damage_key(config):
        return msgspec.structs.replace(config, tag_key=bytes([expected_key[0] ^ 8]) + expected_key[1:])

    update_node_config(cluster.get_node_directory("key-1"), damage_key)
    run_command("key", "export", cluster.path, "--output", tmp_path / "key.toml")
    assert read_config_file(tmp_path / "key.toml", TagKeyFile).tag_key == expected_key
    (cluster.get_node_directory("key-1") / "node.toml").write_text('tag_key = "?"')
    run_command("key", "export", cluster.path, "--output", tmp_path / "second.toml")
    update_node_config(cluster.get_node_directory("key-2"), damage_key)
    result = run_command("key", "export", cluster.path, "--output", tmp_path / "other", expected_exit_code=1)
    assert "is damaged" in result.stderr
