"""An edit of any configuration field is refused or harmless. The fields come from the structs."""

import asyncio
import enum
import functools
import pkgutil
import shutil
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from bodega.cluster.planning.settings import SETTINGS_TYPES
from bodega.ledger.commands import ClusterVersionCommand
from bodega.migrations.node.model_evidence import check_run_results
from bodega.node import layout
from bodega.node.parameter_record import RECORD_FILE_NAME
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import (
    CountAcceptedUpdates,
    ModelSlice,
    ModelVersion,
)
from bodega.protocol.model.anchors import StoredSlice
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest, TagManifest, TensorSpec
from bodega.protocol.run.run_parameters import CompareClusterFile, GetRunParameters, compute_run_parameters
from bodega.protocol.tensors import encode_header
from bodega.protocol.topology import LEDGER_GROUP
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.simulation.deterministic.cluster import SMALL_SETTINGS, ClusterShape
from bodega.simulation.deterministic.faults import choose_shape, run_random_scenario
from bodega.simulation.deterministic.runner import run_scenario
from tests.simulation.scripting import create_texts, get_replicas, start_client, start_load, start_servers

PINNED_FIELDS = ("manifest", "model_schema", "receipt_key")
NO_CHECKPOINTS = {}


def list_field_paths(struct_type):
    return [
        (field.name, *path)
        for field in msgspec.structs.fields(struct_type)
        for path in (list_field_paths(field.type) if hasattr(field.type, "__struct_fields__") else [()])
    ]


PINNED_PATHS = [path for path in list_field_paths(NodeConfig) if path[0] in PINNED_FIELDS]
LOCAL_PATHS = [path for path in list_field_paths(NodeConfig) if path[0] not in (*PINNED_FIELDS, "settings")]


def change_value(value, name):
    match value:
        case bool():
            return not value
        case enum.Enum():
            return next(other for other in type(value) if other != value)
        case int() | float() | None:
            return 2 * value if value else 2**30  # As a limit, 0 selects a default of some GiB.
        case str() | bytes():
            return value + ("x" if isinstance(value, str) else b"x")
        case dict():
            return dict(list(value.items())[1:]) if value else {"key": "value"}
        case tuple() if name == "exclusion_policies":
            return (ExclusionPolicy(999, 1, awaited_record_count=1),)
        case msgspec.Struct():
            return edit_field(value, value.__struct_fields__[-1:])
        case list() | tuple() | frozenset():
            return type(value)([*value, 999 if name == "revoked_members" else "server-1-store"])
    raise TypeError(f"no edit is defined for {name}={value!r}")


def edit_field(config, path, value=None):
    old_value = getattr(config, path[0])
    if path[1:]:
        return replace(config, **{path[0]: edit_field(old_value, path[1:], value)})
    return replace(config, **{path[0]: change_value(old_value, path[0]) if value is None else value})


def edit_section(config, section):
    values = msgspec.structs.asdict(
        config.get_settings(section, pkgutil.resolve_name(SETTINGS_TYPES[section]))
    )
    values.pop("direct_reads", None)  # The simulator's disk has no O_DIRECT; tests/index covers the setting.
    return replace(
        config,
        settings=config.settings | {section: {name: change_value(v, name) for name, v in values.items()}},
    )


async def restart_servers(cluster, servers, edit_config=lambda config: config, wait_seconds=1.0):
    """Start them once with the edit. Return the message of each one that refuses."""
    configs = [server.config for server in servers]
    failure_count = len(cluster.scheduler.failures)
    for server in servers:
        server.kill()
        server.config = edit_config(server.config)
        server.start()
    await asyncio.sleep(wait_seconds)
    for server, config in zip(servers, configs, strict=True):
        server.config = config
    errors = {server.name: server.main_task.exception() for server in servers if server.main_task.done()}
    errors = {name: getattr(error, "exceptions", [error])[0] for name, error in errors.items()}
    assert all(isinstance(error, InputError) for error in errors.values()), errors
    assert len(cluster.scheduler.failures) == failure_count + len(errors)
    del cluster.scheduler.failures[failure_count:]
    return {name: str(error) for name, error in errors.items()}


def remove_local_evidence(servers):
    """Leave the data as release 0.4.0 does, and no other configuration file to compare with."""
    for server in servers:
        server.kill()
        (server.data_directory / RECORD_FILE_NAME).unlink(missing_ok=True)
        layout.get_gateway_config_path(server.directory).unlink(missing_ok=True)


@pytest.fixture
def without_logged_settings(monkeypatch):
    """The ledger's log and checkpoints then lack the timeouts, as those of release 0.4.0 do."""
    monkeypatch.setattr(
        "bodega.ledger.service.ClusterVersionCommand",
        lambda version, settings: ClusterVersionCommand(version),
    )
    monkeypatch.setattr("bodega.node.parameter_check.CLUSTER_VERSION_4", LATEST_CLUSTER_VERSION)


def has_record(server):
    return (server.data_directory / RECORD_FILE_NAME).exists()


def edit_lease(lease_seconds):
    return functools.partial(edit_field, path=("manifest", "lease_seconds"), value=lease_seconds)


def check_scenario(scenario, **shape):
    async def run_on_started_cluster(cluster):
        await start_servers(cluster)
        await scenario(cluster)

    failures = run_scenario(run_on_started_cluster, 1, ClusterShape(**shape)).failures
    assert not failures, "\n".join(failures)


def expect_failure(reason, message):
    """`check_scenario` turns every error into an AssertionError, so match the assertion's `message` too."""
    error = pytest.RaisesExc(AssertionError, match=f"AssertionError: {message}")
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


def test_the_field_lists_include_nested_fields():
    assert len(PINNED_PATHS) == len(RunManifest.__struct_fields__) + len(TagManifest.__struct_fields__) + 1
    assert ("topology", "replicas") in LOCAL_PATHS


@pytest.mark.parametrize("scope", ["one node", "all nodes", "empty disk", "no record"])
def test_every_run_parameter_is_refused_by_name_until_it_is_reverted(scope):
    async def edit_each_field(cluster):
        start_load(cluster, seconds=5)
        await asyncio.sleep(2)
        nodes = cluster.nodes if scope == "all nodes" else cluster.nodes[:1]
        servers = [s for node in nodes for s in cluster.get_node_servers(node) if not s.config.is_gateway]
        if scope in ("empty disk", "no record"):
            remove_local_evidence(servers)
        for server in servers if scope == "empty disk" else ():
            shutil.rmtree(server.data_directory)
        for path in PINNED_PATHS:
            refusals = await restart_servers(cluster, servers, functools.partial(edit_field, path=path), 0.2)
            assert len(refusals) == len(servers), path
            assert all(".".join(path) in message for message in refusals.values()), refusals
            assert not any("simulation" in message for message in refusals.values())  # The receipt key.
        assert await restart_servers(cluster, servers) == {}
        assert all(map(has_record, servers))

    check_scenario(edit_each_field)


@pytest.mark.parametrize("node_count", [1, 4])
def test_every_other_field_and_every_setting_is_refused_or_harmless(node_count):
    async def edit_each_field(cluster):
        start_load(cluster, seconds=60)
        nodes = [*cluster.nodes, "aggregator-1"][:node_count]
        servers = [server for node in nodes for server in cluster.get_node_servers(node)]
        await asyncio.sleep(2)
        for path in LOCAL_PATHS:
            await restart_servers(cluster, servers, functools.partial(edit_field, path=path), 2)
        for section in SETTINGS_TYPES:
            assert not await restart_servers(
                cluster, servers, functools.partial(edit_section, section=section), 4
            )
        assert await restart_servers(cluster, servers) == {}

    check_scenario(edit_each_field)


@pytest.mark.parametrize(
    "settings", [{"ledger": SMALL_SETTINGS["ledger"]}, NO_CHECKPOINTS], ids=["checkpoints", "log"]
)
@pytest.mark.parametrize("lease_seconds", [3.0, 90.0])
@pytest.mark.usefixtures("without_logged_settings")
def test_the_stored_ledger_shows_a_lease_that_was_edited_in_every_file(settings, lease_seconds):
    async def edit_during_upgrade(cluster):
        client = start_client(
            cluster, create_texts("record", 100), records_per_update=8, delay_seconds_per_record=0.2
        )
        await asyncio.sleep(3)
        client.set_paused(True)
        await asyncio.sleep(5)
        client.set_paused(False)
        await asyncio.sleep(6)
        expected_count = await cluster.router.call_leader(CountAcceptedUpdates())
        remove_local_evidence(servers := list(cluster.servers.values()))
        refusals = await restart_servers(cluster, servers, edit_lease(lease_seconds), 5)
        assert refusals.keys() == set(cluster.router.topology.replicas[LEDGER_GROUP])
        assert all(f"manifest.lease_seconds={lease_seconds}" in message for message in refusals.values())
        assert await restart_servers(cluster, servers, wait_seconds=6) == {}
        assert all(map(has_record, servers))
        assert await cluster.router.call_leader(CountAcceptedUpdates()) >= expected_count > 0

    check_scenario(edit_during_upgrade, lease_seconds=10.0, settings=settings)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.usefixtures("without_logged_settings")
def test_unedited_files_are_accepted_after_random_faults(seed):
    async def upgrade_after_faults(cluster):
        await run_random_scenario(cluster)
        cluster.clear_faults()
        remove_local_evidence(servers := list(cluster.servers.values()))
        assert await restart_servers(cluster, servers, wait_seconds=5) == {}

    shape = choose_shape(seed)
    settings = shape.settings | {"ledger": NO_CHECKPOINTS} if seed % 2 else shape.settings
    assert run_scenario(upgrade_after_faults, seed, replace(shape, settings=settings)).failures == []


async def send_cluster_file(cluster, server, config):
    """Act as `bodega status`, with a cluster.toml that has the values of `config`."""
    await asyncio.sleep(1)  # The server's start takes simulated time.
    return await cluster.router.call_process(server.name, CompareClusterFile(compute_run_parameters(config)))


@pytest.mark.usefixtures("without_logged_settings")
def test_only_a_matching_cluster_file_confirms_a_host_and_that_survives_its_restart(monkeypatch):
    async def confirm_one_host(cluster):
        confirmed, edited, stopped = get_replicas(cluster, LEDGER_GROUP)
        remove_local_evidence(servers := list(cluster.servers.values()))
        assert await restart_servers(cluster, [confirmed]) == {}
        differences = await send_cluster_file(cluster, confirmed, edit_lease(8.0)(confirmed.config))
        assert differences == "manifest.lease_seconds=4.0, but cluster.toml has 8.0"
        assert not (await cluster.router.call_process(confirmed.name, GetRunParameters())).is_verified
        assert await send_cluster_file(cluster, confirmed, confirmed.config) == ""
        assert await restart_servers(cluster, [confirmed, stopped]) == {}
        assert (await cluster.router.call_process(confirmed.name, GetRunParameters())).is_verified

        [message] = (await restart_servers(cluster, [edited], edit_lease(4.1))).values()
        assert "manifest.lease_seconds=4.1, but " in message
        assert "has 4.0 (the edit may be on the node of " in message
        assert await restart_servers(cluster, servers, wait_seconds=5) == {}
        assert all(map(has_record, servers))

    monkeypatch.setattr(
        "bodega.migrations.node.stored_evidence.check_stored_state", mock.AsyncMock(return_value=False)
    )
    check_scenario(confirm_one_host)


def test_a_majority_of_empty_disks_waits_for_the_peer_with_the_record():
    async def edit_while_the_peer_is_down(cluster):
        start_load(cluster, seconds=5)
        await asyncio.sleep(2)
        intact, *emptied = get_replicas(cluster, LEDGER_GROUP)
        intact.kill()
        remove_local_evidence(emptied)
        for server in emptied:
            server.data_directory.rename(server.directory / "saved")
        assert await restart_servers(cluster, emptied, edit_lease(9.0), 5) == {}
        assert all(server.server.get_status().metrics["awaits_run_parameters"] for server in emptied)
        intact.start()
        await cluster.wait_until(lambda: all(server.main_task.done() for server in emptied), 10)
        for server in emptied:
            assert "manifest.lease_seconds=9.0" in cluster.scheduler.failures.pop()
            server.kill()
            shutil.rmtree(server.data_directory)
            (server.directory / "saved").rename(server.data_directory)

    check_scenario(edit_while_the_peer_is_down)


@pytest.mark.parametrize("aggregation", list(Aggregation))
@pytest.mark.usefixtures("without_logged_settings")
def test_the_results_of_the_run_show_an_edit_of_aggregation_or_schema(aggregation):
    async def edit_during_upgrade(cluster):
        start_load(cluster, seconds=2)
        await asyncio.sleep(4)
        remove_local_evidence(servers := get_replicas(cluster, LEDGER_GROUP))
        for path in (("manifest", "aggregation"), ("model_schema",)):
            refusals = await restart_servers(cluster, servers, functools.partial(edit_field, path=path))
            assert [".".join(path) in message for message in refusals.values()] == [True] * len(servers)
        assert await restart_servers(cluster, servers) == {}

    check_scenario(edit_during_upgrade, aggregation=aggregation)


def test_a_model_version_shows_the_download_encoding():
    schema = {"weight": TensorSpec("F32", [8192])}
    part = ModelSlice(bytes(32), len(encode_header(schema)) + 4 * 8192, ())
    manifest = RunManifest("run", 1, None, Aggregation.MEAN, download_encoding=Encoding.BF16)
    context = mock.Mock(config=mock.Mock(manifest=manifest, model_schema=schema), node_directory=Path())
    with pytest.raises(InputError, match="download_encoding='bf16', but version 3 has no BF16 copy"):
        check_run_results(context, ModelVersion(3, bytes(32), 1, slices=(part,)), [])
    part = replace(part, rounded=StoredSlice(bytes(32), 1, ()))
    check_run_results(context, ModelVersion(3, bytes(32), 1, slices=(part,)), [])


@pytest.mark.parametrize(
    ("pause_seconds", "has_shard_log"),
    [
        (0, True),
        (15, True),
        (15, False),
    ],
)
@pytest.mark.usefixtures("without_logged_settings")
def test_a_lease_that_was_edited_on_all_nodes_is_refused_if_it_changes_the_events(
    pause_seconds, has_shard_log, monkeypatch
):
    is_refused = pause_seconds > 0
    if not has_shard_log:
        monkeypatch.setattr("bodega.migrations.node.stored_evidence._read_batches", lambda *_: [])

    async def edit_during_upgrade(cluster):
        slow_client = start_client(cluster, create_texts("slow", 1), delay_seconds_per_record=60)
        start_client(cluster, create_texts("fast", 60), records_per_update=1, delay_seconds_per_record=0.5)
        await asyncio.sleep(3)
        slow_client.set_paused(True)
        await asyncio.sleep(pause_seconds)
        slow_client.set_paused(False)
        await asyncio.sleep(5)
        remove_local_evidence(servers := list(cluster.servers.values()))
        refusals = await restart_servers(cluster, servers, edit_lease(15.0), 5)
        if not has_shard_log:
            hosts = get_replicas(cluster, LEDGER_GROUP)
            assert not any(map(has_record, servers))
            assert not any(host.server.registry.get_ledger() for host in hosts)
            assert await restart_servers(cluster, servers) == {}
            assert await send_cluster_file(cluster, hosts[0], hosts[0].config) == ""
            await cluster.wait_until(lambda: all(map(has_record, servers)), 10)
            return
        assert ["a shard has received" in text for text in refusals.values()] == [True] * 3 * is_refused
        if is_refused:
            assert await restart_servers(cluster, servers) == {}
        else:
            for server in servers:
                server.config = edit_lease(15.0)(server.config)

    check_scenario(edit_during_upgrade, lease_seconds=30.0, settings=NO_CHECKPOINTS)


@pytest.mark.parametrize("evidence", ["checkpoint", "other host"])
@pytest.mark.usefixtures("without_logged_settings")
def test_an_edit_of_cluster_toml_too_is_refused_without_a_local_shard_log(evidence, monkeypatch):
    async def edit_during_upgrade(cluster):
        slow_client = start_client(cluster, create_texts("slow", 1), delay_seconds_per_record=60)
        start_client(cluster, create_texts("fast", 60), records_per_update=1, delay_seconds_per_record=0.5)
        await asyncio.sleep(3)
        slow_client.set_paused(True)
        await asyncio.sleep(15)
        slow_client.set_paused(False)
        await asyncio.sleep(5)
        remove_local_evidence(servers := list(cluster.servers.values()))
        refusals = await restart_servers(cluster, servers, edit_lease(15.0), 5)
        assert ["a shard has received" in text for text in refusals.values()] == [True] * len(
            get_replicas(cluster, LEDGER_GROUP)
        )
        assert await restart_servers(cluster, servers) == {}
        await cluster.wait_until(lambda: all(map(has_record, servers)), 10)

    monkeypatch.setattr("bodega.node.parameter_check.check_other_files", lambda *_: True)
    shape = {"settings": NO_CHECKPOINTS, "node_count": 8, "shard_count": 1}
    if evidence == "checkpoint":
        monkeypatch.setattr("bodega.migrations.node.stored_evidence._read_batches", lambda *_: [])
        shape = {"settings": {"shard": {"checkpoint_log_bytes": 1}}}
    check_scenario(edit_during_upgrade, lease_seconds=30.0, **shape)


@expect_failure("K268: the norm is not computed again from version 0", "no server refused the edit")
@pytest.mark.usefixtures("without_logged_settings")
def test_an_initial_model_norm_that_was_edited_on_all_nodes_at_once_is_refused():
    async def edit_during_upgrade(cluster):
        remove_local_evidence(servers := list(cluster.servers.values()))
        edit = functools.partial(edit_field, path=("manifest", "initial_model_norm"))
        assert await restart_servers(cluster, servers, edit, 2), "no server refused the edit"
        await restart_servers(cluster, servers)

    check_scenario(edit_during_upgrade)
