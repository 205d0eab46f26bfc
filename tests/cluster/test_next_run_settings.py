"""The next run keeps the ledger's limits and members, and each node's own settings."""

import asyncio
import contextlib
import shutil

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from bodega.cluster.access.key_usage import import_usage, read_limits
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.launcher import stop_cluster
from bodega.cluster.operations.nodes import add_nodes, replace_node
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import OPERATOR
from bodega.cluster.planning.ports import reserve_port_range
from bodega.node import layout
from bodega.node.supervisor import stop_nodes
from bodega.protocol.access.access_messages import (
    AccessRecords,
    GetAccessRecords,
    MergeAccessRecords,
    OperatorRecord,
    TokenRecord,
)
from bodega.protocol.access.enrollment_messages import CertifyMember, EnrollMember
from bodega.protocol.access.member_messages import ListMemberNames
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import AccessDeniedError, InputError, RequestRefusedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.model.encodings import get_download_option
from bodega.protocol.run.features import DIFFERENCE_DOWNLOADS
from bodega.protocol.run.run_settings import ChangeRunSettings, check_member_quota
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.transport.certificates import encode_public_key, generate_key
from tests.cluster.commands import run_command, save_ledger_limits
from tests.ledger.test_cluster_version import FINALIZATION
from tests.ledger.test_ledger import NODE, run_ledger


def read_node_configs(cluster):
    paths = map(layout.get_config_path, cluster.list_node_directories())
    return {path: read_config_file(path, NodeConfig) for path in paths}


def edit_settings(node_directory, settings):
    for path in layout.list_config_paths(node_directory):
        write_config_file(path, replace(read_config_file(path, NodeConfig), settings=settings))


def call_new_ledger(cluster, tmp_path, request):
    """Start a ledger with only the node.toml of `cluster`, as `bodega serve` does."""

    async def send_request():
        async with run_ledger(tmp_path, config=config) as ledger:
            return await ledger.call(request, OPERATOR)

    config = read_config_file(layout.get_config_path(cluster.get_node_directory("server-1")), NodeConfig)
    return asyncio.run(send_request())


def test_next_run_keeps_the_quota_of_the_key_nodes(create_cluster):
    previous_run = create_cluster(node_count=1, settings={"key_service": {"max_evaluations_per_member": 70}})
    save_ledger_limits(previous_run, max_evaluations_per_member=9000)
    configs = read_node_configs(create_cluster(previous_run_path=previous_run.path)).values()
    quotas = {c.settings["key_service"]["max_evaluations_per_member"] for c in configs if c.tag_key}
    assert quotas == {70}


def test_member_quota_of_the_next_run_holds_updates_of_a_larger_model(create_cluster, tmp_path):
    save_file({"weight": np.ones(200_000, np.float32)}, model_path := tmp_path / "model.safetensors")
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    save_ledger_limits(previous_run, member_quota_bytes=300_000)
    next_run = create_cluster(previous_run_path=previous_run.path, model_path=model_path)
    for config in read_node_configs(next_run).values():
        check_member_quota(config, config.settings.get("store", {}).get("member_quota_bytes", 0))
    assert call_new_ledger(next_run, tmp_path, ChangeRunSettings({})).member_quota_bytes == 0
    with pytest.raises(InputError, match="must hold two updates"):
        create_cluster(model_path=model_path, settings={"store": {"member_quota_bytes": 300_000}})


def test_ledger_limits_last_for_two_runs_unless_they_are_given_again(create_cluster, tmp_path):
    first_run = create_cluster(node_count=1, tag_scheme="shared-key")
    save_ledger_limits(first_run, max_sessions_per_member=7, max_pending_update_count=90)
    second_run = create_cluster(previous_run_path=first_run.path)
    settings = {"store": {"max_pending_update_count": 40}}
    third_run = create_cluster(previous_run_path=second_run.path, settings=settings)
    limits = call_new_ledger(third_run, tmp_path, ChangeRunSettings({})).get_limits()
    assert (limits, third_run.read_config().plan.settings) == ({"max_sessions_per_member": 7}, settings)


def test_import_restores_the_default_limits_of_the_old_key_node(create_cluster):
    old_node = create_cluster(node_count=1).get_node_directory("key-1")
    limits = {"max_evaluations_per_member": 10**12, "ledger_may_raise_quota": True}
    new_node = create_cluster(node_count=1, settings={"key_service": limits}).get_node_directory("key-1")
    import_usage([old_node], [new_node])
    assert read_limits(new_node) == {
        "max_evaluations_per_member": 120_000_000,
        "ledger_may_raise_quota": False,
    }


def test_next_run_keeps_the_edited_settings_of_each_node(create_cluster):
    previous_run = create_cluster(node_count=2, settings={"store": {"max_pending_bytes": 10**9}})
    edit_settings(previous_run.get_node_directory("key-2"), {"key_service": {"library": "libsodium"}})
    edit_settings(previous_run.get_node_directory("server-1"), {"ledger": {"tick_seconds": 0.3}})
    next_run = create_cluster(previous_run_path=previous_run.path, settings={"ledger": {"tick_seconds": 0.2}})
    settings = {c.name: c.settings for c in read_node_configs(next_run).values()}
    assert settings["key-2"] == {"key_service": {"library": "libsodium"}, "ledger": {"tick_seconds": 0.2}}
    assert settings["server-1"] == {"ledger": {"tick_seconds": 0.2}}
    assert settings["server-2"] == {"store": {"max_pending_bytes": 10**9}, "ledger": {"tick_seconds": 0.2}}


def test_replacement_of_a_lost_node_gets_the_settings_on_which_its_peers_agree(create_cluster):
    cluster = create_cluster(node_count=3, tag_scheme="shared-key")
    for number in (1, 2):
        settings = {"store": {"member_quota_bytes": 10**8, "max_pending_update_count": 100 * number}}
        edit_settings(cluster.get_node_directory(f"server-{number}"), settings)
    (path := layout.get_config_path(cluster.get_node_directory("server-3"))).unlink()
    asyncio.run(replace_node(cluster, "server-3"))
    assert read_config_file(path, NodeConfig).settings == {"store": {"member_quota_bytes": 10**8}}


def test_ledger_of_the_next_run_lists_members_and_operators_without_bodega_up(create_cluster, tmp_path):
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    previous_run.add_member("archive", tmp_path / "archive.toml")
    records = AccessRecords((OperatorRecord("admin", False, 0),))
    previous_run.update_roster(lambda roster: roster.merge_access(records))
    next_run = create_cluster(previous_run_path=previous_run.path)
    expected_names = {previous_run.get_member("archive").number: "archive"}
    assert call_new_ledger(next_run, tmp_path, ListMemberNames()) == expected_names
    assert call_new_ledger(next_run, tmp_path, GetAccessRecords()) == records


def test_token_of_the_previous_run_is_not_recorded_as_used(tmp_path):
    async def try_enrollment():
        async with run_ledger(tmp_path) as ledger:
            await ledger.call(FINALIZATION)
            token = TokenRecord(applicant.member_number, applicant.key_version, False, 2**40, "previous run")
            await ledger.call(MergeAccessRecords(AccessRecords(tokens=(token,))), OPERATOR)
            enrollment = EnrollMember(b"s" * 32, encode_public_key(generate_key()), "")
            with contextlib.suppress(AccessDeniedError):
                await ledger.call(CertifyMember(applicant, enrollment), NODE)
            return await ledger.call(GetAccessRecords(), OPERATOR)

    applicant = Peer(Role.APPLICANT, "archive", 9)
    assert [token.is_used for token in asyncio.run(try_enrollment()).tokens] == [False]


def test_next_run_keeps_the_settings_and_features_of_a_named_operator(
    start_new_cluster, create_cluster, add_holder, tmp_path
):
    save_file({"weight": np.ones(4096, np.float32)}, model_path := tmp_path / "model.safetensors")
    previous_run = start_new_cluster(
        node_count=1, shard_count=1, tag_scheme="shared-key", model_path=model_path, download_encoding="bf16"
    )
    operator_path = add_holder("operator", previous_run.path, "admin")
    run_command("settings", operator_path, "--lease-seconds", 47, "--max-sessions-per-member", 7)
    run_command("feature", "enable", operator_path, DIFFERENCE_DOWNLOADS)
    for _ in ("serving", "stopped"):
        plan = (
            create_cluster(
                previous_run_path=previous_run.path, model_path=model_path, ignores_successors=True
            )
            .read_config()
            .plan
        )
        assert plan.manifest.lease_seconds == 47
        assert plan.run_settings.get_limits() == {"max_sessions_per_member": 7}
        assert get_download_option(plan.manifest) == "differences"
        stop_cluster(previous_run)


def test_ledger_on_other_machines_starts_with_a_member_that_was_added_after_init(
    create_cluster, add_holder, monkeypatch, tmp_path
):
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    records = AccessRecords((OperatorRecord("admin", False, 0),))
    previous_run.update_roster(lambda roster: roster.merge_access(records))
    next_run = create_cluster(previous_run_path=previous_run.path)
    monkeypatch.setattr(ClusterDirectory, "is_local", lambda *_: False)
    monkeypatch.setattr("bodega.cli.member._ADMISSION_TIMEOUT_SECONDS", 0.01)
    add_holder("member", next_run.path, "archive")
    assert list(call_new_ledger(next_run, tmp_path, ListMemberNames()).values()) == ["archive"]


def test_next_run_drops_an_edited_member_quota_that_holds_no_two_updates(create_cluster, tmp_path, caplog):
    save_file({"weight": np.ones(200_000, np.float32)}, model_path := tmp_path / "model.safetensors")
    previous_run = create_cluster(node_count=2, tag_scheme="shared-key")
    for name, quota in {"server-1": 300_000, "server-2": 10**8}.items():
        settings = {"store": {"member_quota_bytes": quota, "max_pending_update_count": 90}}
        edit_settings(previous_run.get_node_directory(name), settings)
    next_run = create_cluster(previous_run_path=previous_run.path, model_path=model_path)
    configs = [config for config in read_node_configs(next_run).values() if config.name.startswith("server")]
    assert {config.name: config.settings["store"] for config in configs} == {
        "server-1": {"max_pending_update_count": 90},
        "server-2": {"max_pending_update_count": 90, "member_quota_bytes": 10**8},
    }
    assert "node server-1: member_quota_bytes=300000 must hold two updates" in caplog.text


def test_next_run_drops_an_insufficient_member_quota_of_cluster_toml(create_cluster, tmp_path, caplog):
    save_file({"weight": np.ones(200_000, np.float32)}, model_path := tmp_path / "model.safetensors")
    settings = {"store": {"member_quota_bytes": 300_000, "max_pending_update_count": 90}}
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key", settings=settings)
    next_run = create_cluster(previous_run_path=previous_run.path, model_path=model_path)
    for config in (next_run.read_config().plan, *read_node_configs(next_run).values()):
        assert "member_quota_bytes" not in config.settings.get("store", {})
    assert next_run.read_config().plan.settings == {"store": {"max_pending_update_count": 90}}
    assert "cluster.toml: member_quota_bytes=300000 must hold two updates" in caplog.text
    with pytest.raises(InputError, match="must hold two updates"):
        create_cluster(
            previous_run_path=previous_run.path,
            model_path=model_path,
            settings=settings,
            ignores_successors=True,
        )


@pytest.mark.parametrize(
    "operation",
    [
        "add",
        "replace",
        "replace while stopped",
        "replace a lost directory while stopped",
        "replace without a leader",
        "replace beside a running follower",
        "replace on another host without a leader",
    ],
)
def test_new_key_node_has_the_quota_and_revocations_of_a_named_operator(
    start_new_cluster, add_holder, monkeypatch, operation
):
    node_count = 2 if "follower" in operation else 1
    cluster = start_new_cluster(node_count=node_count, shard_count=1, registry_process_count=1)
    add_holder("member", cluster.path, "archive")
    operator_path = add_holder("operator", cluster.path, "admin")
    run_command("settings", operator_path, "--max-evaluations-per-member", 300)
    run_command("member", "revoke", operator_path, "archive")
    directory = cluster.get_node_directory("key-3" if operation == "add" else "key-1")
    if operation == "add":
        roles, port = [ProcessRole.KEY_SERVICE], reserve_port_range(2)
        machine = Machine("key-3", "127.0.0.1", roles=roles, process_count=1, base_port=port)
        asyncio.run(add_nodes(cluster, [machine]))
    else:
        stop_nodes(cluster.list_node_directories() if "stopped" in operation else [directory])
        if "lost" in operation:
            shutil.rmtree(directory)
        if "leader" in operation or "follower" in operation:
            stop_nodes([cluster.get_node_directory("server-1")])  # key-2 keeps running.
        if "another host" in operation:
            monkeypatch.setattr(ClusterDirectory, "is_local", lambda *_: False)
        if "leader" in operation or "follower" in operation:
            monkeypatch.setattr("bodega.cluster.operations.nodes._LEDGER_TIMEOUT_SECONDS", 0.5)
            with pytest.raises(RequestRefusedError, match="needs the ledger"):
                asyncio.run(replace_node(cluster, "key-1"))
            return
        asyncio.run(replace_node(cluster, "key-1"))
    config = read_config_file(layout.get_config_path(directory), NodeConfig)
    assert config.initial_limits == {"max_evaluations_per_member": 300}
    assert cluster.get_member("archive").number in config.revoked_members


def test_new_key_node_has_a_named_operators_quota_beside_a_lost_server(start_new_cluster, add_holder):
    cluster = start_new_cluster(shard_count=1)
    run_command(
        "settings", add_holder("operator", cluster.path, "admin"), "--max-evaluations-per-member", 300
    )
    stop_nodes(cluster.list_node_directories())
    for node in ("key-1", "server-1"):
        shutil.rmtree(cluster.get_node_directory(node))
    asyncio.run(replace_node(cluster, "key-1"))
    config = read_config_file(layout.get_config_path(cluster.get_node_directory("key-1")), NodeConfig)
    assert config.initial_limits == {"max_evaluations_per_member": 300}
