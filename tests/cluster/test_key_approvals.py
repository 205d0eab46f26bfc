"""A key service with its own operator evaluates only for the keys that this operator has approved."""

import asyncio
import json

import pytest
from msgspec.structs import replace

from bodega.client.fake_training import run_fake_training
from bodega.client.opening import load_credentials
from bodega.cluster.access.key_approvals import replace_key_settings
from bodega.cluster.access.key_usage import read_key_node_config, read_limits
from bodega.cluster.directory import ClusterDirectory
from bodega.protocol.access.access_messages import RenewCertificate
from bodega.protocol.access.key_messages import EvaluateElements, GetRemainingQuota
from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.runtime.config_file import write_config_file
from bodega.tagging.approvals import Approval, Approvals, parse_fingerprints, write_approvals
from bodega.transport import certificates
from tests.cluster.commands import check_model, create_client, run_command, train_texts, wait_until
from tests.security.test_key_bindings import call_server
from tests.waiting import wait_until as wait_until_async

TEXTS = [f"record {index}" for index in range(30)]
FINGERPRINTS = [f"bodega-key-{number}-{digit * 32}" for number, digit in [(1, "a"), (2, "b")]]


@pytest.fixture
def key_path(tmp_path):
    run_command("key", "generate", "--output", path := tmp_path / "key.toml")
    run_command("key", "manifest", path, "--output", tmp_path / "tags.toml")
    return path


@pytest.fixture
def cluster(create_cluster, key_path, tmp_path):
    """It is stopped, and lacks the tag key."""
    options = {"shard_count": 1, "registry_process_count": 1, "key_process_count": 1}
    cluster = create_cluster(node_count=1, tag_manifest_path=tmp_path / "tags.toml", **options)
    cluster.get_node_directory("key-2").rename(tmp_path / "unused-node")
    return cluster


@pytest.fixture
def node(cluster):
    return cluster.get_node_directory("key-1")


def get_fingerprint(path):
    return run_command("fingerprint", "--credentials", path).stdout.strip()


def list_approvals(node):
    return json.loads(run_command("key", "approvals", node, "--json").stdout)


def is_approved(cluster, tls):
    refusal_count = 0
    for request in (EvaluateElements(b""), GetRemainingQuota()):
        try:
            asyncio.run(call_server(tls, cluster.read_topology().processes["key-1-service-1"], request))
        except RequestRefusedError as error:
            refusal_count += "is not approved" in str(error)
    return refusal_count < 2


def test_a_member_waits_for_its_approval_which_follows_only_its_own_keys(
    cluster, node, key_path, add_holder, tmp_path
):
    async def train_after_approval():
        async with create_client(cluster, "library", TEXTS, path) as client:
            await wait_until_async(lambda: "keys@example.org" in (client.get_statistics().outage or ""))
            assert client.get_statistics().record_count == 0
            run_command("key", "approve", node, get_fingerprint(path))
            await run_fake_training(client)

    run_command("key", "install", key_path, node, "--contact", "keys@example.org")
    run_command("up", cluster.path, "--detach")
    run_command("member", "invite", cluster.path, "library", "--output", tmp_path / "tokens.csv")
    run_command("enroll", tmp_path / "tokens.csv", "--output", path := tmp_path / "library.toml")
    report = run_command("doctor", "--credentials", path, expected_exit_code=1).stdout
    assert "keys@example.org" in report
    assert "Remedy: Ask the key service's operator" in report
    asyncio.run(train_after_approval())
    check_model(cluster, TEXTS)

    tls, authority = load_credentials(path).tls, cluster.read_config().authority
    peer, key = certificates.read_peer(tls), certificates.load_private_key(tls.private_key, "key")
    assert not is_approved(cluster, load_credentials(add_holder("member", cluster.path, "own")).tls)
    assert not is_approved(cluster, certificates.issue_identity(authority, peer))
    other_peer = replace(peer, member_number=99)
    assert not is_approved(cluster, certificates.issue_identity(authority, other_peer, key=key))

    gateway = cluster.read_topology().processes["server-1-gateway"]
    certificate = asyncio.run(call_server(tls, gateway, RenewCertificate(tls.certificate)))
    assert is_approved(cluster, replace(tls, certificate=certificate))
    for _ in range(2):
        run_command("replace-key", "--credentials", path)
        assert is_approved(cluster, load_credentials(path).tls)

    administrator_path = add_holder("operator", cluster.path, "alice")
    for index, source_path in enumerate([cluster.path, administrator_path]):
        run_command(
            "member", "reissue", source_path, "library", "--output", path := tmp_path / f"{index}.toml"
        )
        assert not is_approved(cluster, load_credentials(path).tls)
        assert "replace-key" in run_command("fingerprint", "--credentials", path, expected_exit_code=2).stderr
    operators_tls = load_credentials(path).tls
    run_command("replace-key", "--credentials", path)
    run_command("key", "approve", node, get_fingerprint(path))
    wait_until(lambda: is_approved(cluster, load_credentials(path).tls))
    later_peer = certificates.read_peer(load_credentials(path).tls)
    operators_key = certificates.load_private_key(operators_tls.private_key, "key")
    assert not is_approved(cluster, certificates.issue_identity(authority, later_peer, key=operators_key))

    run_command("key", "withdraw", node, peer.member_number)
    wait_until(lambda: not is_approved(cluster, load_credentials(path).tls))


def test_an_existing_run_keeps_its_members_with_the_first_key_that_each_uses(
    cluster, node, key_path, add_holder
):
    run_command("key", "install", key_path, node, "--same-operator")  # As release 0.6.0 did.
    run_command("up", cluster.path, "--detach")
    train_texts(cluster, "library", TEXTS, path := add_holder("member", cluster.path, "library"))
    assert "is running" in run_command("key", "install", key_path, node, expected_exit_code=2).stderr
    run_command("down", cluster.path)
    run_command("key", "install", key_path, node)
    number = cluster.get_member("library").number
    assert list_approvals(node) == [
        {"number": number, "name": "library", "fingerprint": "", "is_verified": False}
    ]

    run_command("up", cluster.path, "--detach")
    tls = load_credentials(path).tls
    assert is_approved(cluster, tls)
    assert list_approvals(node)[0]["fingerprint"].startswith(f"bodega-key-{number}-")
    second_tls = certificates.issue_identity(cluster.read_config().authority, certificates.read_peer(tls))
    assert not is_approved(cluster, second_tls)
    assert not is_approved(cluster, load_credentials(add_holder("member", cluster.path, "own")).tls)


@pytest.mark.parametrize("is_import_first", [False, True])
def test_the_registrys_node_directory_loosens_nothing(cluster, node, key_path, tmp_path, is_import_first):
    run_command("key", "install", key_path, node)
    run_command("key", "approve", node, FINGERPRINTS[0])
    old_limits, old_node = read_limits(node), node.rename(tmp_path / "old-node")
    options = [
        "--previous-run",
        cluster.path,
        "--tag-manifest",
        tmp_path / "tags.toml",
        "--trust-members-file",
    ]
    run_command("init", tmp_path / "next", *options)
    new_node = ClusterDirectory(tmp_path / "next").get_node_directory("key-1")
    loose_settings = {"max_evaluations_per_member": 10**12, "ledger_may_raise_quota": True}
    config = replace_key_settings(read_key_node_config(new_node), requires_approval=False, **loose_settings)
    write_config_file(new_node / "node.toml", config)
    write_approvals(new_node, b"another key", Approvals(members={2: Approval(FINGERPRINTS[1])}))

    if not is_import_first:
        run_command("key", "install", key_path, new_node)
        assert (list_approvals(new_node), read_limits(new_node)) == ([], old_limits)
    run_command("key", "import-usage", old_node, new_node)
    run_command("key", "install", key_path, new_node)
    assert [member["fingerprint"] for member in list_approvals(new_node)] == FINGERPRINTS[:1]
    assert read_limits(new_node) == old_limits


def test_a_key_from_the_cluster_directory_needs_no_approvals(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1)
    run_command("key", "export", cluster.path, "--output", tmp_path / "key.toml")
    node = cluster.get_node_directory("key-1")
    write_config_file(node / "node.toml", replace(config := read_key_node_config(node), tag_key=b""))
    assert "requires no approvals" in run_command("key", "install", tmp_path / "key.toml", node).stderr
    assert read_key_node_config(node) == config


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_fingerprints_are_approved_in_bulk_from_a_table(node, key_path, tmp_path, encoding):
    rows = "".join(f'"Bücherei {index}";{text}\r\n' for index, text in enumerate(FINGERPRINTS))
    (path := tmp_path / "keys.csv").write_bytes(f"name;key\r\n{rows}".encode(encoding))
    run_command("key", "install", key_path, node)
    run_command("key", "approve", node, "--file", path)
    assert [member["fingerprint"] for member in list_approvals(node)] == FINGERPRINTS


@pytest.mark.parametrize("text", [FINGERPRINTS[0][:-1], f"{FINGERPRINTS[0]} bodega-key-1-{'c' * 32}"])
def test_a_truncated_or_ambiguous_fingerprint_is_refused(text):
    with pytest.raises(InputError, match="nothing was changed"):
        parse_fingerprints(text)
