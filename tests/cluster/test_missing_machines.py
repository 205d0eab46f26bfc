"""A named operator's restore points lack the machines that were added after that operator."""

import pytest
from msgspec.structs import replace

from bodega.cluster.backup.missing_machines import find_missing_machines
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.machines import Machine
from bodega.protocol.topology import ProcessRole, Topology
from tests.cluster.backups import export_keys
from tests.cluster.commands import run_command


def test_named_operators_backup_is_restored_with_an_added_node(start_new_cluster, tmp_path, caplog):
    cluster = start_new_cluster(node_count=1, shard_count=1, tag_scheme="shared-key")
    run_command("operator", "add", cluster.path, "admin", "--output", tmp_path / "admin.toml")
    run_command("node", "add", cluster.path)
    run_command("backup", tmp_path / "admin.toml", "--output", tmp_path / "backup")
    keys = export_keys(cluster, tmp_path)
    run_command("down", cluster.path)
    for name, options in [("first", ["--previous-run", cluster.path]), ("second", [])]:
        arguments = [tmp_path / "backup", tmp_path / name, *keys, "--trust-backup-members", *options]
        run_command("restore", *arguments)
        assert ClusterDirectory(tmp_path / name).read_config().machines == cluster.read_config().machines
        assert ("only the addresses of node server-2" in caplog.text) == (not options)


def describe_topology(machine):
    return Topology(1, {process.name: process for process in machine.describe_processes()}, {})


@pytest.mark.parametrize(
    "machine",
    [
        Machine("server", "::1", "east", process_count=3, store_count=2, member_address="example.org:443"),
        Machine("edge", "example.org", roles=(ProcessRole.GATEWAY,), process_count=4, base_port=9999),
        Machine("key", "example.org", roles=(ProcessRole.KEY_SERVICE,), process_count=3),
        Machine("aggregator", "example.org", roles=(ProcessRole.AGGREGATOR,), process_count=1),
    ],
)
def test_machine_of_the_previous_run_counts_only_if_it_has_the_same_processes(machine):
    topology, name = describe_topology(machine), machine.name
    previous = replace(machine, listen_host="0.0.0.0")
    assert find_missing_machines(topology, {}, {name: previous}) == {name: previous}
    assert find_missing_machines(topology, {}, {name: replace(previous, base_port=1)}) == {name: machine}


def test_node_with_irregular_ports_is_not_described():
    topology = describe_topology(Machine("server", "example.org"))
    del topology.processes["server-registry-2"]
    assert find_missing_machines(topology, {}, {}) == {}
