import base64
import concurrent.futures
import json
import os
import stat

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from bodega.cluster import initialize
from bodega.cluster.access.roster import Member, Roster
from bodega.cluster.access.tag_keys import TagKeyFile, TagManifestFile, find_tag_key
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.operations.nodes import describe_unused_capacity
from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.config import Credentials, NodeConfig
from bodega.protocol.identity import get_registrant_value
from bodega.protocol.limits import MAX_MEMBER_COUNT
from bodega.protocol.run.manifest import EXACT_IDENTITY_VERSION, Aggregation
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.tagging.keys import check_tag_key
from tests.cluster.commands import run_command

MACHINES = """
machines = [
  { name = "a", host = "a.test", zone = "x", process_count = 3 },
  { name = "b", host = "b.test", zone = "y", base_port = 8000, listen_host = "0.0.0.0" },
  { name = "c", host = "2001:db8::1", zone = "z", roles = ["registry", "store", "aggregator"] },
  { name = "keys", host = "keys.test", roles = ["key-service"] },
]
[settings.healing]
failure_timeout_seconds = 60
"""


def read_node_config(cluster, node):
    return read_config_file(cluster.get_node_directory(node) / "node.toml", NodeConfig)


def find_holders(cluster, secret):
    """Return the nodes in whose directories `secret` occurs, raw or as TOML encodes it."""
    return {
        directory.name
        for directory in cluster.list_node_directories()
        for path in directory.rglob("*")
        if path.is_file() and any(form in path.read_bytes() for form in (secret, base64.b64encode(secret)))
    }


def test_a_format_version_of_another_type_is_named(tmp_path):
    (path := tmp_path / "machines.toml").write_text('format_version = "1"')
    result = run_command("init", tmp_path / "cluster", "--machines", path, expected_exit_code=2)
    assert "format_version" in result.stderr


def test_each_node_gets_only_its_own_secrets(create_cluster):
    cluster = create_cluster()
    config = cluster.read_config()
    assert find_holders(cluster, find_tag_key(cluster).tag_key) == {"key-1", "key-2"}
    assert find_holders(cluster, config.plan.receipt_key) == {"server-1", "server-2", "server-3"}
    assert find_holders(cluster, config.plan.fake_trainer_seed) == set()
    private_keys = {
        config.authority.private_key: set(),
        config.operator_tls.private_key: set(),
        read_node_config(cluster, "server-2").tls.private_key: {"server-2"},
    }
    for private_key, expected_holders in private_keys.items():
        assert find_holders(cluster, private_key.splitlines()[2].encode()) == expected_holders
    for path in (cluster.path, *cluster.path.rglob("*")):
        assert stat.S_IMODE(path.stat().st_mode) == (0o700 if path.is_dir() else 0o600), path


def test_a_shared_key_is_only_in_credentials(create_cluster, tmp_path):
    cluster = create_cluster(tag_scheme="shared-key")
    credentials = cluster.add_member("library", tmp_path / "member.toml")
    assert len(credentials.shared_tag_key) == 32
    assert find_holders(cluster, credentials.shared_tag_key) == set()
    assert not cluster.get_node_directory("key-1").exists()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--nodes", 0], "node_count=0"),
        (["--shards", -1], "shard_count=-1"),
        (["--shards", 1200], "the limit is 512"),
        (["--lease-seconds", 0], "lease_seconds=0"),
        (["--lease-seconds", 0.001], "lease_seconds=0.001"),
        (["--progress-timeout-seconds", 1e300], "progress_timeout_seconds=1e+300"),
        (["--lease-seconds", "nan"], "lease_seconds=nan"),
        (["--tag-scheme", "md5"], "md5"),
        (["--model", "missing.safetensors"], "missing.safetensors"),
        (["--model", __file__], "not safetensors"),
        (["--tag-key", __file__], "TagKeyFile"),
        (["--machines", __file__, "--nodes", 3], "--machines replaces"),
    ],
)
def test_bad_options_leave_nothing_behind(tmp_path, arguments, message):
    assert message in run_command("init", tmp_path / "c", *arguments, expected_exit_code=2).stderr
    assert not any(tmp_path.iterdir())


def test_a_directory_with_content_is_left_alone(tmp_path):
    (tmp_path / "notes").write_text("keep")
    assert "not an empty directory" in run_command("init", tmp_path, expected_exit_code=2).stderr
    assert [path.name for path in tmp_path.iterdir()] == ["notes"]


def test_a_failed_write_is_rolled_back(tmp_path, monkeypatch):
    def fail_bootstrap(*arguments):
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(initialize, "bootstrap_replica", fail_bootstrap)
    assert "No space" in run_command("init", tmp_path, expected_exit_code=1).stderr
    run_command("init", tmp_path / "new", expected_exit_code=1)
    assert not any(tmp_path.iterdir())


def test_aggregation_follows_the_model(create_cluster, tmp_path):
    model_path = tmp_path / "model.safetensors"
    safetensors.numpy.save_file({"weight": np.ones((2, 3), np.float32)}, model_path)
    assert create_cluster().read_config().plan.manifest.aggregation == Aggregation.SUM
    plan = create_cluster(model_path=model_path).read_config().plan
    assert plan.manifest.aggregation == Aggregation.MEAN
    assert plan.model_schema["weight"].shape == [2, 3]


def test_clusters_that_have_not_started_get_disjoint_ports():
    first_ports = [reserve_port_range(10) for _ in range(30)]
    assert len(set(first_ports)) == 30


def test_machines_file(tmp_path):
    (tmp_path / "machines.toml").write_text(MACHINES)
    run_command("init", tmp_path / "c", "--machines", tmp_path / "machines.toml")
    cluster = ClusterDirectory(tmp_path / "c")
    config = read_node_config(cluster, "b")
    assert config.manifest.shard_count == 7
    assert (config.listen_host, config.settings) == ("0.0.0.0", {"healing": {"failure_timeout_seconds": 60}})
    assert config.topology.processes["b-store"].address == "b.test:8002"
    assert config.topology.processes["c-aggregator"].address == "[2001:db8::1]:7403"
    assert (cluster.get_node_directory("c") / "initial-model.safetensors").exists()
    assert "bodega serve" in run_command("up", cluster.path, expected_exit_code=2).stderr


@pytest.mark.parametrize(
    ("old_text", "new_text", "message"),
    [
        ('name = "b"', 'name = "a"', "machine name a is used 2 times"),
        ('name = "b"', 'name = "../b"', "$.machines[1].name"),
        ('host = "keys.test"', 'host = "a.test"', "address a.test:7400"),
        ('zone = "x"', 'region = "x"', "unknown field `region`"),
        ('["key-service"]', '["key-service", "store"]', "its only role"),
        ('["key-service"]', '["store"]', "needs a machine with the role key-service"),
        (', "aggregator"', "", "no machine has the role aggregator"),
        ("base_port = 8000", "base_port = 65535", "base_port=65535"),
        ("settings.healing", "settings.heal", "[settings.heal]"),
        ("failure_timeout_seconds", "timeout", "unknown keys ['timeout']"),
        ("= 60", '= "soon"', "Expected `float`"),
        ("= 60", "= -1", "failure_timeout_seconds=-1"),
        ("= 60", "= nan", "failure_timeout_seconds=nan"),
    ],
)
def test_bad_machines_file(tmp_path, old_text, new_text, message):
    (tmp_path / "machines.toml").write_text(MACHINES.replace(old_text, new_text))
    result = run_command(
        "init", tmp_path / "c", "--machines", tmp_path / "machines.toml", expected_exit_code=2
    )
    assert message in result.stderr
    assert not (tmp_path / "c").exists()


def test_a_second_epoch_reuses_the_key_with_other_tags(create_cluster, tmp_path):
    first = create_cluster()
    run_command("key", "export", first.path, "--output", tmp_path / "key.toml")
    second = create_cluster(tag_key_path=tmp_path / "key.toml")
    first_tags, second_tags = (cluster.read_config().plan.manifest.tags for cluster in (first, second))
    assert first_tags.public_key == second_tags.public_key
    assert first_tags.test_tag != second_tags.test_tag


def test_members(create_cluster, tmp_path):
    cluster = create_cluster()
    names = ["Bibliothèque nationale", "国立国会図書館", '<b a="1">,CN=x\\</b>', "x" * 256]
    for number, name in enumerate(names):
        run_command("member", "add", cluster.path, name, "--output", tmp_path / f"{number}.toml")
        assert read_config_file(tmp_path / f"{number}.toml", Credentials).name == name
    assert stat.S_IMODE((tmp_path / "0.toml").stat().st_mode) == 0o600

    first_file = (tmp_path / "0.toml").read_bytes()
    for name, file_name, message in [
        ("Bibliothe\u0300que nationale", "new.toml", "already exists"),
        ("other", "0.toml", "not overwritten"),
        ("other", "missing/new.toml", "No such file"),
        (" ", "new.toml", "1 to 256 characters"),
        ("x" * 257, "new.toml", "1 to 256 characters"),
        ("two\nlines", "new.toml", "control character"),
    ]:
        arguments = ["member", "add", cluster.path, name, "--output", tmp_path / file_name]
        assert message in run_command(*arguments, expected_exit_code=2).stderr
    assert (tmp_path / "0.toml").read_bytes() == first_file
    assert "no member" in run_command("member", "revoke", cluster.path, "other", expected_exit_code=2).stderr
    listed = json.loads(run_command("member", "list", cluster.path, "--json").stdout)
    assert [member["name"] for member in listed] == names


def test_concurrent_additions_get_distinct_numbers(create_cluster, tmp_path):
    cluster = create_cluster()
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda index: cluster.add_member(f"m{index}", tmp_path / f"{index}.toml"), range(32)))
    assert len({get_registrant_value(member.number) for member in cluster.list_members()}) == 32


def test_a_new_member_gets_an_unused_holder_value(create_cluster, tmp_path):
    cluster = create_cluster()
    cluster.write_roster(
        Roster(members=[Member(number, f"m{number}") for number in range(1, MAX_MEMBER_COUNT)])
    )
    cluster.add_member("last", tmp_path / "last.toml")
    assert get_registrant_value(cluster.get_member("last").number) == MAX_MEMBER_COUNT


def test_runs_from_one_tag_manifest_have_other_tags(create_cluster, tmp_path):
    key_path, manifest_path = tmp_path / "key.toml", tmp_path / "tags.toml"
    run_command("key", "generate", "--output", key_path)
    run_command("key", "manifest", key_path, "--output", manifest_path)

    def create_tag_manifest(normalization="lines"):
        cluster = create_cluster(tag_manifest_path=manifest_path, normalization=normalization)
        tags = cluster.read_config().plan.manifest.tags
        assert tags.normalization == normalization
        check_tag_key(tags, read_config_file(key_path, TagKeyFile).tag_key)
        return tags

    assert create_tag_manifest().run_salt != create_tag_manifest().run_salt
    assert create_tag_manifest("exact").public_key == create_tag_manifest("whitespace").public_key
    file = read_config_file(manifest_path, TagManifestFile)
    write_config_file(manifest_path, replace(file, test_record_key=bytes(16)))
    arguments = ["init", tmp_path / "damaged", "--tag-manifest", manifest_path]
    assert "is damaged" in run_command(*arguments, expected_exit_code=2).stderr
    manifest_path.write_bytes(msgspec.toml.encode({"format_version": 1, "tags": file.tags}))  # Release 0.1.0.
    assert "--normalization exact" in run_command(*arguments, expected_exit_code=2).stderr
    assert create_tag_manifest("exact") == file.tags.replace_identity_version(EXACT_IDENTITY_VERSION)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's files")
def test_a_node_configuration_keeps_its_owner(create_cluster):
    cluster = create_cluster()
    config_path = cluster.get_node_directory("server-1") / "node.toml"
    os.chown(config_path, 12345, 12346)
    run_command("node", "renew", cluster.path)
    assert (config_path.stat().st_uid, config_path.stat().st_gid) == (12345, 12346)


@pytest.mark.parametrize("command", [["up"], ["down"], ["status"], ["audit"], ["member", "list"]])
def test_commands_name_a_wrong_directory(tmp_path, command):
    assert "not a cluster directory" in run_command(*command, tmp_path, expected_exit_code=2).stderr


def test_commands_that_need_the_ledger_name_a_stopped_cluster(create_cluster, tmp_path):
    cluster = create_cluster()
    for arguments in (
        ["model", "export", cluster.path, "--output", tmp_path / "model.safetensors"],
        ["node", "add", cluster.path],
        ["node", "remove", cluster.path, "server-1"],
    ):
        assert "bodega up" in run_command(*arguments, expected_exit_code=1).stderr


def test_a_newer_format_is_refused(create_cluster):
    cluster = create_cluster()
    text = cluster.config_path.read_text().replace("format_version = 3", "format_version = 4")
    cluster.config_path.write_text(text)
    assert "format version 4" in run_command("up", cluster.path, expected_exit_code=1).stderr
    assert cluster.config_path.read_text() == text


def test_the_tag_key_is_exported_from_a_key_node_that_has_moved(tmp_path):
    run_command("init", path := tmp_path / "cluster", "--nodes", 1)
    run_command("key", "export", path, "--output", tmp_path / "expected")
    machines_path, output = (path / "nodes").rename(tmp_path / "machines"), ["--output", tmp_path / "key"]
    for directory, message in [(path, "export NODE_DIR"), (machines_path / "server-1", "does not hold")]:
        assert message in run_command("key", "export", directory, *output, expected_exit_code=1).stderr
    run_command("key", "export", machines_path / "key-1", *output)
    assert (tmp_path / "key").read_text() == (tmp_path / "expected").read_text()


def test_unused_capacity_is_reported_only_with_fewer_shards_than_registries(create_cluster):
    topology = create_cluster(node_count=3, registry_process_count=1, shard_count=3).read_topology()
    assert describe_unused_capacity(topology) is None
    del topology.replicas["shard-2"]
    assert describe_unused_capacity(topology).startswith("1 of 3 registry processes")
