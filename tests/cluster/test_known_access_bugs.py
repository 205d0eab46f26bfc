"""Open bugs of the next run and of named operators' files; see docs/known-bugs.md."""

import asyncio
import contextlib

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save_file

from bodega.cluster.access.operator_file import OperatorCredentials, OperatorFile
from bodega.node import layout
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.run_settings import check_member_quota, get_initial_settings
from bodega.runtime.config_file import read_config_file, write_config_file


def save_ledger_limits(cluster, **limits):
    cluster.save_run_settings(replace(get_initial_settings(cluster.read_config().plan.manifest), **limits))


def read_node_configs(cluster):
    paths = map(layout.get_config_path, cluster.list_node_directories())
    return {path: read_config_file(path, NodeConfig) for path in paths}


def write_operator_file(cluster, path):
    config = cluster.read_config()
    write_config_file(
        path, OperatorCredentials(config.format_version, config.operator_tls, config.plan, config.machines)
    )
    return OperatorFile(path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K463: a ledger limit becomes the node's own")
def test_next_run_keeps_the_quota_of_the_key_nodes(create_cluster):
    previous_run = create_cluster(node_count=1, settings={"key_service": {"max_evaluations_per_member": 70}})
    save_ledger_limits(previous_run, max_evaluations_per_member=9000)
    configs = read_node_configs(create_cluster(previous_run_path=previous_run.path)).values()
    quotas = {c.settings["key_service"]["max_evaluations_per_member"] for c in configs if c.tag_key}
    assert quotas == {70}


@pytest.mark.xfail(strict=True, raises=InputError, reason="K463: the inherited quota is not checked")
def test_member_quota_of_the_next_run_holds_updates_of_a_larger_model(create_cluster, tmp_path):
    save_file({"weight": np.ones(200_000, np.float32)}, model_path := tmp_path / "model.safetensors")
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    save_ledger_limits(previous_run, member_quota_bytes=300_000)
    next_run = create_cluster(previous_run_path=previous_run.path, model_path=model_path)
    for config in read_node_configs(next_run).values():
        check_member_quota(config, config.settings.get("store", {}).get("member_quota_bytes", 0))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K467: save_topology ignores the run id")
def test_connection_to_the_previous_run_leaves_a_refreshed_file_unchanged(
    create_cluster, monkeypatch, tmp_path
):
    async def skip_pull(*_):
        pass

    async def refresh_while_connected():
        async with operator_file.connect_as_operator() as router:
            router.update_topology(replace(router.topology, version=router.topology.version + 1))
            write_operator_file(next_run, operator_file.path)

    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    next_run = create_cluster(previous_run_path=previous_run.path)
    operator_file = write_operator_file(previous_run, tmp_path / "operator.toml")
    monkeypatch.setattr("bodega.cluster.access.operator_file.pull_roster", skip_pull)
    asyncio.run(refresh_while_connected())
    assert operator_file.read_topology() == next_run.read_topology()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K474: only cluster.toml is inherited")
def test_next_run_keeps_or_refuses_a_setting_edited_in_every_node_file(create_cluster):
    previous_run = create_cluster(node_count=1, tag_scheme="shared-key")
    for path, config in read_node_configs(previous_run).items():
        settings = config.settings | {"store": {"member_quota_bytes": 10**8}}
        write_config_file(path, replace(config, settings=settings))
    with contextlib.suppress(InputError):
        configs = read_node_configs(create_cluster(previous_run_path=previous_run.path)).values()
        assert {c.settings.get("store", {}).get("member_quota_bytes") for c in configs} == {10**8}
