"""Changes of the topology that would lower redundancy, or could not finish."""

import pytest

from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import plan_topology
from bodega.node import topology_changes as changes
from bodega.node.supervisor import stop_nodes
from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import InputError
from bodega.protocol.topology import ProcessRole
from tests.cluster.commands import get_status, run_command
from tests.cluster.test_placement import create_topology, describe_server, list_node_processes


def create_zoned_topology(zones):
    servers = [describe_server(f"{zone}{index}", zone) for index, zone in enumerate(zones)]
    return plan_topology([*servers, Machine("worker", "worker.test", roles=[ProcessRole.AGGREGATOR])], 1)


@pytest.mark.parametrize("role", [ProcessRole.KEY_SERVICE, ProcessRole.AGGREGATOR])
def test_last_responding_node_of_a_role_is_not_removed(role):
    topology = create_zoned_topology("abc")
    for node in ("old", "new"):
        topology = changes.add_processes(
            topology, Machine(node, f"{node}.test", roles=[role]).describe_processes()
        )
    with pytest.raises(InputError, match=f"role {role}. Start new"):
        changes.check_successors(topology, ["old"], list_node_processes(topology, "old"))
    changes.check_successors(topology, ["old"], list_node_processes(topology, "new"))


def test_dead_server_is_no_spare_but_can_be_removed():
    topology = create_topology(4)
    responding = topology.processes.keys() - list_node_processes(topology, "server-4")
    with pytest.raises(InputError, match="Start server-4"):
        changes.check_successors(topology, ["server-1"], responding)
    changes.check_successors(topology, ["server-4"], responding)


@pytest.mark.parametrize("dead_nodes", [["c4"], ["b3", "c4"]])
def test_healing_never_makes_one_zone_of_three_a_quorum(dead_nodes):
    topology = create_zoned_topology("aaabc")
    healed = changes.update_activity(topology, [], list_node_processes(topology, *dead_nodes))
    assert len(healed.active_stores) == 4
    assert not healed.is_blob_quorum(["a0-store", "a1-store", "a2-store"])
    assert healed.is_blob_quorum(healed.active_stores)


def test_removal_never_makes_one_zone_of_three_a_quorum():
    topology = create_zoned_topology("aaabcd")
    assert changes.retire_nodes(topology, ["d5"]).requires_two_zones
    healed = changes.update_activity(topology, [], list_node_processes(topology, "b3", "c4"))
    with pytest.raises(InputError, match="Start or remove b3, c4"):
        changes.retire_nodes(healed, ["d5"])
    assert changes.retire_nodes(healed, ["b3"]).requires_two_zones
    assert not changes.retire_nodes(healed, ["b3", "c4", "d5"]).requires_two_zones
    assert not changes.retire_nodes(create_zoned_topology("aaabc"), ["c4"]).requires_two_zones


def test_new_zones_are_required_once_they_respond():
    processes = [process for zone in "bc" for process in describe_server(zone, zone).describe_processes()]
    added = changes.add_processes(create_zoned_topology("aaa"), processes)
    location = BlobLocation("model", b"", ("a0-store", "a1-store"))
    assert added.is_blob_quorum(location.receipt_stores)
    assert not added.is_blob_quorum(["a0-store"])
    grown = changes.update_activity(added, added.inactive_processes, [])
    assert not grown.is_blob_quorum(location.receipt_stores)
    assert grown.is_blob_quorum(grown.get_retaining_stores(location))


def test_commands_on_a_cluster_with_stopped_nodes(start_new_cluster):
    cluster = start_new_cluster(tag_scheme="shared-key", node_count=4, shard_count=1)
    stop_nodes([cluster.get_node_directory("server-4")])
    result = run_command(
        "node", "remove", cluster.path, "server-1", "--timeout-seconds", "1", expected_exit_code=2
    )
    assert "Start server-4" in result.stderr
    stop_nodes([cluster.get_node_directory(f"server-{number}") for number in (1, 2, 3)])
    run_command("node", "replace", cluster.path, "server-4", "--timeout-seconds", "120")
    assert get_status(cluster).is_serving
