"""Named operators, the change log and the replacement of members' keys, on real processes."""

import asyncio
import datetime
import functools
import json
import shutil

import pytest
from cryptography import x509
from msgspec.structs import replace

from bodega.client import enrollment
from bodega.client.opening import load_credentials
from bodega.cluster.access.operator_file import OperatorFile
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.node.supervisor import update_node_config
from bodega.protocol.access.access_messages import CertifyNewKey, IssueCertificate, RenewCertificate
from bodega.protocol.errors import AccessDeniedError, BodegaError, InputError, OutcomeUnknownError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import GetProcessStatus, GetTopology
from bodega.protocol.revocations import is_key_revoked
from bodega.protocol.stores.bulk_messages import IssueBulkTicket
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.transport.certificates import (
    encode_private_key,
    generate_key,
    issue_identity,
    load_private_key,
    read_expiry_time,
    read_subject,
)
from bodega.transport.channel import Channel
from bodega.transport.key_bindings import sign_binding
from bodega.transport.ledger_keys import issue_server_identity
from bodega.transport.tls import create_runtime
from tests.cluster.commands import create_client, get_pids, get_status, run_command, train_texts, wait_until
from tests.cluster.test_enrollment import call_process

REGISTRY, GATEWAY = "server-1-registry-1", "server-1-gateway"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = ClusterOptions(node_count=1, shard_count=1, registry_process_count=1, key_process_count=1)
    cluster = initialize_cluster(tmp_path_factory.mktemp("operators") / "cluster", options)
    try:
        asyncio.run(launch_cluster(cluster))
        yield cluster
    finally:
        stop_cluster(cluster)


def read_json(*arguments):
    return json.loads(run_command(*arguments, "--json").stdout)


def read_refusal(*arguments):
    return run_command(*arguments, expected_exit_code=2).stderr


def read_member(path, name):
    return next(member for member in read_json("member", "list", path) if member["name"] == name)


def certify_new_key(cluster, tls):
    """Obtain a second key without revoking the first."""
    request = CertifyNewKey(tls.certificate, sign_binding(tls, key := generate_key()))
    certificate = call_process(cluster, tls, GATEWAY, request)
    return replace(tls, certificate=certificate, private_key=encode_private_key(key))


def wait_until_refused_everywhere(cluster, tls, message):
    def is_refused(name):
        try:
            call_process(cluster, tls, name, GetTopology())
        except BodegaError as error:
            return isinstance(error, AccessDeniedError) and message in str(error)
        return False

    wait_until(lambda: all(map(is_refused, cluster.read_topology().processes)), timeout_seconds=30)


def test_an_administrative_file_runs_the_online_commands_until_it_is_revoked(cluster, add_holder, tmp_path):
    path = add_holder("operator", cluster.path, "admin")
    config = OperatorFile(path).read_config()
    assert not any([config.authority.private_key, config.plan.receipt_key, config.operator_tls.ledger_keys])
    member_path = add_holder("member", path, "library")
    train_texts(cluster, "library", ["a", "b"], member_path)
    assert read_member(cluster.path, "library")["trained_record_count"] == 2
    assert read_json("status", path, "--wait-until-healthy", 30)["problems"] == []
    assert len(read_json("model", "updates", path, "--member", "library")) == 1
    run_command("settings", path, "--lease-seconds", 45)
    run_command("audit", path)
    add_holder("member", path, "temporary")
    run_command("member", "revoke", path, "temporary")
    assert "needs the cluster directory" in read_refusal(
        "key", "export-authority", path, "--output", tmp_path / "a"
    )
    assert "cannot revoke itself" in read_refusal("operator", "revoke", path, "admin")
    assert "has no operator 'typo'" in read_refusal("operator", "revoke", path, "typo")
    second_path = add_holder("operator", path, "second")
    for name, message in [
        ("second", "already exists"),
        ("operator", "that of the cluster"),
        ("a b", "ASCII"),
    ]:
        assert message in read_refusal("operator", "add", path, name, "--output", tmp_path / "a")
    for subject in (
        Peer(Role.OPERATOR, "second"),
        Peer(Role.NODE, "server-1", 1),
        Peer(Role.MEMBER, "a", 1, 16),
    ):
        binding = sign_binding(config.operator_tls, generate_key(), subject)
        request = IssueCertificate(subject, config.operator_tls.certificate, binding)
        with pytest.raises(InputError, match="is not a member"):
            call_process(cluster, config.operator_tls, REGISTRY, request)

    run_command("operator", "revoke", second_path, "admin")
    new_path = add_holder("operator", second_path, "admin")
    wait_until_refused_everywhere(cluster, config.operator_tls, "operator 'admin' has been revoked")
    subject = Peer(Role.MEMBER, "late", 1)
    request = IssueCertificate(
        subject, config.operator_tls.certificate, sign_binding(config.operator_tls, generate_key(), subject)
    )
    with pytest.raises(AccessDeniedError, match="has been revoked"):
        call_process(cluster, config.operator_tls, REGISTRY, request)
    with pytest.raises(AccessDeniedError, match="no certificate of member 'library'"):
        call_process(
            cluster,
            load_credentials(member_path).tls,
            GATEWAY,
            CertifyNewKey(request.certificate, request.binding),
        )
    for arguments in (["status", path], ["member", "list", path], ["member", "revoke", path, "library"]):
        assert "has been revoked" in read_refusal(*arguments)
    run_command("replace-key", "--credentials", member_path)
    changes = [
        (item["name"], item["action"], item["details"].split()[0])
        for item in read_json("operator", "log", new_path)
    ]
    assert {
        ("operator", "AddOperator", "name='admin'"),
        ("admin", "IssueCertificate", "member='library'"),
        ("admin", "ChangeRunSettings", "lease_seconds=45.0"),
        ("admin", "RevokeMember", "member='temporary'"),
        ("second", "RevokeOperator", "name='admin'"),
    } <= set(changes)


def test_a_metrics_file_reads_metrics_and_no_model(cluster, add_holder, tmp_path):
    for source_path in (cluster.path, add_holder("operator", cluster.path, "administrator")):
        path = add_holder("operator", source_path, "scraper", "--metrics-only")
        run_command("operator", "refresh", path)
        tls = OperatorFile(path).read_config().operator_tls
        assert call_process(cluster, tls, REGISTRY, GetProcessStatus()).metrics
        assert call_process(cluster, tls, REGISTRY, RenewCertificate(tls.certificate))
        for arguments in (
            ["model", "export", path, "--output", tmp_path / "model.safetensors"],
            ["member", "list", path],
            ["operator", "log", path],
        ):
            assert "role metrics-operator may not send" in read_refusal(*arguments)
        assert "metrics-only    scraper" in run_command("operator", "list", cluster.path).stdout
        run_command("operator", "revoke", cluster.path, "scraper")
        wait_until_refused_everywhere(cluster, tls, "revoked")


def test_a_metrics_file_needs_cluster_version_6(start_new_cluster, tmp_path):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key", cluster_version=5)
    arguments = [cluster.path, "scraper", "--metrics-only", "--output", tmp_path / "scraper.toml"]
    assert "finalize" in read_refusal("operator", "add", *arguments)


def test_a_read_only_file_reads_the_run_and_changes_nothing(cluster, add_holder, tmp_path):
    add_holder("member", cluster.path, "archive")
    path = add_holder("operator", cluster.path, "viewer", "--read-only")
    changes, output = read_json("operator", "log", path), ["--output", tmp_path / "output"]
    for command in (
        "status",
        "settings",
        "curves",
        "schedule",
        "member list",
        "model list",
        "model updates",
        "operator list",
    ):
        run_command(*command.split(), path)
    run_command("model", "export", path, "--output", tmp_path / "model.safetensors")
    for arguments in (
        ["settings", path, "--lease-seconds", 5],
        ["member", "add", path, "new", *output],
        ["member", "invite", path, "new", *output],
        ["member", "reissue", path, "archive", *output],
        ["member", "revoke", path, "archive"],
        ["operator", "add", path, "new", *output],
        ["feature", "enable", path, "rotated-uploads"],
        ["backup", path, "--output", tmp_path / "backup"],
    ):
        assert "role read-only-operator may not send" in read_refusal(*arguments)
    tls = OperatorFile(path).read_config().operator_tls
    with pytest.raises(AccessDeniedError, match="only models"):
        call_process(cluster, tls, "server-1-store", ReadChunk("update.1.a", bytes(32), 0))
    assert read_json("operator", "log", path) == changes
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("is_delegated", [False, True])
def test_a_reissued_token_replaces_the_unused_one(cluster, add_holder, tmp_path, is_delegated):
    name = f"invited-{is_delegated}"
    other_path, path = sorted(
        [add_holder("operator", cluster.path, name), cluster.path], key=lambda p: p.is_file() == is_delegated
    )
    run_command("member", "invite", path, name, "--output", tmp_path / "old.csv")
    invited = read_member(other_path, name)
    run_command("member", "reissue", path, name, "--token", "--output", tmp_path / "new.csv")
    assert invited["token"] == read_member(other_path, name)["token"] == "unused"
    assert "has been replaced" in read_refusal(
        "enroll", tmp_path / "old.csv", "--output", tmp_path / "a.toml"
    )
    run_command("enroll", tmp_path / "new.csv", "--output", tmp_path / "b.toml")
    assert "already been used" in read_refusal(
        "enroll", tmp_path / "new.csv", "--output", tmp_path / "c.toml"
    )
    assert read_member(other_path, name) == invited | {"token": "enrolled"}
    run_command("replace-key", "--credentials", tmp_path / "b.toml")


def test_a_member_replaces_its_key_after_an_interruption_and_keeps_its_totals(
    cluster, add_holder, monkeypatch
):
    path = add_holder("member", cluster.path, "leaky")
    old_tls = load_credentials(path).tls
    train_texts(cluster, "before", ["c"], path)

    def fail_for_new_key(path, credentials):
        if credentials.tls != old_tls:
            raise OSError("interrupted")

    with monkeypatch.context() as patch:
        patch.setattr(enrollment, "write_config_file", fail_for_new_key)
        run_command("replace-key", "--credentials", path, expected_exit_code=1)
    run_command("replace-key", "--credentials", path)
    assert list(path.parent.glob("*.key")) == []
    wait_until_refused_everywhere(cluster, old_tls, "has been replaced")
    for request in (IssueBulkTicket(), RenewCertificate(old_tls.certificate)):
        with pytest.raises(AccessDeniedError, match="has been replaced"):
            call_process(cluster, old_tls, GATEWAY, request)
    train_texts(cluster, "after", ["d"], path)
    assert read_member(cluster.path, "leaky")["trained_record_count"] == 2
    run_command(
        "member", "renew", cluster.path, "leaky", "--output", renewed_path := path.with_name("renewed")
    )
    run_command("refresh", "--credentials", renewed_path)
    run_command("member", "revoke", cluster.path, "--credentials", path)
    wait_until_refused_everywhere(cluster, load_credentials(path).tls, "has been revoked")


def test_a_reissue_locks_out_a_thief_who_replaced_the_key_first(cluster, add_holder, tmp_path):
    path, new_path = add_holder("member", cluster.path, "victim"), tmp_path / "new.toml"
    number, stolen_path = cluster.get_member("victim").number, shutil.copy(path, tmp_path / "stolen.toml")
    for _ in range(15):
        run_command("replace-key", "--credentials", stolen_path)
    assert "replaced 15 times" in read_refusal("replace-key", "--credentials", stolen_path)
    assert "bodega member reissue" in read_refusal("replace-key", "--credentials", path)
    run_command("member", "reissue", cluster.path, "victim", "--output", new_path)
    wait_until_refused_everywhere(cluster, load_credentials(stolen_path).tls, "has been replaced")
    run_command("replace-key", "--credentials", new_path)
    assert read_member(cluster.path, "victim")["number"] == number


def test_the_ledger_signs_only_for_the_holder_of_the_certificate_and_the_key(cluster, add_holder):
    own, other = (load_credentials(add_holder("member", cluster.path, name)).tls for name in ("own", "other"))
    key, other_peer = generate_key(), Peer(Role.MEMBER, "other", cluster.get_member("other").number)
    for request, message in [
        (RenewCertificate(other.certificate), "no certificate of member 'own'"),
        (RenewCertificate("damaged"), "no certificate of member 'own'"),
        (CertifyNewKey(other.certificate, sign_binding(other, key)), "no certificate of member 'own'"),
        (CertifyNewKey(own.certificate, sign_binding(other, key)), "not bound"),
        (CertifyNewKey(own.certificate, sign_binding(own, key, other_peer)), "not bound"),
    ]:
        with pytest.raises(AccessDeniedError, match=message):
            call_process(cluster, own, GATEWAY, request)


def test_a_revocation_covers_a_key_rotation_that_a_restore_has_lost(cluster, add_holder):
    add_holder("operator", cluster.path, "forgotten")
    run_command("operator", "revoke", cluster.path, "forgotten")
    rotated_key = Peer(Role.OPERATOR, "forgotten", key_version=1)
    assert is_key_revoked(rotated_key, cluster.read_roster().revoked_name_ids)


def test_a_node_outside_of_the_topology_does_not_renew(cluster):
    tls = issue_server_identity(cluster.read_config().authority, Peer(Role.KEY_SERVICE, "key-9"))
    with pytest.raises(AccessDeniedError, match="key-9 is not in the topology"):
        call_process(cluster, tls, REGISTRY, RenewCertificate(tls.certificate, tls.renewals[0]))


def fetch_server_expiry_times(cluster):
    """Return the expiry of the certificate that each process presents in a new handshake."""
    config = cluster.read_config()
    tls = issue_identity(config.authority, Peer(Role.OPERATOR, "operator"), datetime.timedelta(days=3000))

    async def fetch_expiry_time(process):
        channel = Channel(create_runtime(tls, Role.OPERATOR).network, process)
        try:
            await channel.start_call(GetTopology())
            return channel.expiry_unix_time
        finally:
            channel.close(OutcomeUnknownError("closed"))

    return [asyncio.run(fetch_expiry_time(process)) for process in config.plan.topology.processes.values()]


def test_every_due_certificate_is_renewed_without_a_restart_or_a_lost_lease(cluster, add_holder, monkeypatch):
    pids, authority = get_pids(cluster), cluster.read_config().authority
    initial_expiry_time = min(fetch_server_expiry_times(cluster))
    with monkeypatch.context() as patch:  # With one day left, a certificate is due at once.
        issue_due_identity = functools.partial(issue_identity, validity=datetime.timedelta(days=1))
        for module in ("bodega.transport.certificates", "bodega.cluster.files.members_file"):
            patch.setattr(f"{module}.issue_identity", issue_due_identity)
        run_command("node", "renew", cluster.path)
        operator = OperatorFile(add_holder("operator", cluster.path, "renewing", "--read-only"))
        member_path = add_holder("member", cluster.path, "renewing")
    expiry_time = read_expiry_time(load_credentials(member_path).tls)

    def are_all_renewed():
        get_status(OperatorFile(operator.path))
        identities = (load_credentials(member_path).tls, operator.read_config().operator_tls)
        return min(map(read_expiry_time, identities)) > expiry_time and all(
            expiry_time.timestamp() < server_time < initial_expiry_time
            for server_time in fetch_server_expiry_times(cluster)
        )

    async def hold_session():
        async with create_client(cluster, "renewing", ["e"], member_path):
            await asyncio.to_thread(wait_until, are_all_renewed)
            return await asyncio.to_thread(wait_until, lambda: (s := get_status(cluster)).session_count and s)

    status = asyncio.run(hold_session())
    assert (status.session_count, status.timed_out_session_count, get_pids(cluster)) == (1, 0, pids)

    def expire_certificate(config):
        peer = read_subject(x509.load_pem_x509_certificate(config.tls.certificate.encode()))
        key = load_private_key(config.tls.private_key, "the node's key")
        certificate = issue_identity(authority, peer, datetime.timedelta(days=-1), key).certificate
        return replace(config, tls=replace(config.tls, certificate=certificate))

    stop_cluster(cluster)
    for node_directory in cluster.list_node_directories():
        update_node_config(node_directory, expire_certificate)
    run_command("up", cluster.path, "--detach")
    train_texts(cluster, "renewed", ["f"], member_path)
    assert read_member(operator.path, "renewing")["trained_record_count"] == 1


def test_a_lost_directory_is_rebuilt_from_a_file_and_the_authority(cluster, add_holder, tmp_path):
    path, authority_path = add_holder("operator", cluster.path, "spare"), tmp_path / "authority.toml"
    run_command("key", "export-authority", cluster.path, "--output", authority_path)
    add_holder("member", cluster.path, "later")
    run_command("operator", "recover", path, tmp_path / "recovered", "--authority", authority_path)
    recovered, expected = ClusterDirectory(tmp_path / "recovered"), cluster.read_config()
    config = recovered.read_config()
    assert (config.authority, config.machines) == (expected.authority, expected.machines)
    assert config.plan.receipt_key == expected.plan.receipt_key
    assert recovered.get_member("later") == cluster.get_member("later")
    assert read_json("status", recovered.path, "--wait-until-healthy", 30)["problems"] == []


def test_operators_revocations_and_the_log_survive_the_restore_of_an_earlier_point(
    start_new_cluster, add_holder, tmp_path, monkeypatch
):
    cluster, backup_path = start_new_cluster(node_count=1, tag_scheme="shared-key"), tmp_path / "backup"
    run_command("key", "export", cluster.path, "--output", tmp_path / "key")
    run_command("key", "export-authority", cluster.path, "--output", tmp_path / "authority")
    paths = {name: add_holder("operator", cluster.path, name) for name in ("kept", "revoked", "revoked-late")}
    member_path = add_holder("member", paths["kept"], "library")
    run_command("backup", paths["kept"], "--output", backup_path)
    run_command("operator", "revoke", paths["kept"], "revoked")
    run_command("member", "invite", paths["kept"], "invited", "--output", tmp_path / "token.csv")
    victim_path = add_holder("member", cluster.path, "victim")
    stolen_tls = certify_new_key(cluster, load_credentials(victim_path).tls)
    run_command("backup", paths["kept"], "--output", backup_path)
    expected_changes = read_json("operator", "log", cluster.path)
    paths["late"] = add_holder("operator", cluster.path, "late", "--read-only")
    old_tls = load_credentials(member_path).tls
    run_command("replace-key", "--credentials", member_path)
    stop_cluster(cluster)
    # The stopped ledger cannot answer, so the length of this timeout does not affect the result.
    monkeypatch.setattr("bodega.cluster.handover.seal.LEDGER_TIMEOUT_SECONDS", 0.1)

    restored = ClusterDirectory(tmp_path / "restored")
    keys = ["--tag-key", tmp_path / "key", "--authority", tmp_path / "authority"]
    options = ["--restore-point", 1, "--trust-backup-members", "--revoke-operator", "revoked-late"]
    run_command("restore", backup_path, restored.path, *keys, *options)
    try:
        run_command("up", restored.path, "--detach")
        assert "bodega operator refresh" in read_refusal("status", paths["kept"])
        for name, path in paths.items():
            result = run_command("operator", "refresh", path, expected_exit_code=2 * ("revoked" in name))
            assert ("has been revoked" in result.stderr) == ("revoked" in name)
        reports = read_json("operator", "list", paths["kept"])
        assert {item["name"]: item["revoked"] for item in reports} == {
            name: "revoked" in name for name in paths
        }
        *changes, restoration, _ = read_json("operator", "log", paths["late"])
        assert (changes, restoration["action"]) == (expected_changes, "Restore")
        assert "earlier run" in read_refusal("enroll", tmp_path / "token.csv", "--output", tmp_path / "a")
        suffix = restored.read_config().authority.node_name_suffix
        for path, tls in [(member_path, old_tls), (victim_path, stolen_tls)]:
            run_command("replace-key", "--credentials", path)
            wait_until_refused_everywhere(
                restored, replace(tls, node_name_suffix=suffix), "has been replaced"
            )
        train_texts(restored, "new", ["a"], add_holder("member", paths["kept"], "new"))
    finally:
        stop_cluster(restored)


def test_the_next_run_lists_and_revokes_what_a_named_operator_added(start_new_cluster, add_holder, tmp_path):
    cluster, next_run = start_new_cluster(node_count=1), ClusterDirectory(tmp_path / "next")
    path = add_holder("operator", cluster.path, "admin")
    add_holder("operator", cluster.path, "rotated")
    stale_access = cluster.read_roster().access
    run_command("operator", "revoke", path, "rotated")
    rotated_path = add_holder("operator", path, "rotated")
    add_holder("member", path, "library")
    expected_number = read_member(path, "library")["number"]
    stop_cluster(cluster)
    run_command("init", next_run.path, "--previous-run", cluster.path)
    assert next_run.get_member("library").number == expected_number
    certificate = OperatorFile(rotated_path).read_config().operator_tls.certificate
    expected_peer = read_subject(x509.load_pem_x509_certificate(certificate.encode()))
    assert next_run.read_roster().access.find_operator("rotated").peer == expected_peer

    # If the ledger's data is lost, only the revocation ids reach the next run.
    next_run.update_roster(lambda roster: replace(roster, access=stale_access))
    try:
        run_command("up", next_run.path, "--detach")
        run_command("operator", "revoke", next_run.path, "rotated")
        assert "has been revoked" in read_refusal("operator", "refresh", rotated_path)
    finally:
        stop_cluster(next_run)


def test_status_names_an_expired_file_instead_of_lost_machines(cluster, add_holder):
    file = OperatorFile(add_holder("operator", cluster.path, "absent"))
    peer = Peer(Role.OPERATOR, "absent")
    tls = issue_identity(cluster.read_config().authority, peer, datetime.timedelta(seconds=-1))
    file.write_config(replace(file.read_config(), operator_tls=tls))
    result = run_command("status", file.path, expected_exit_code=2)
    assert "certificate expired on" in result.stderr
    assert "node replace" not in result.stdout + result.stderr
