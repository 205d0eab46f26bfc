import itertools
import random
from collections import Counter
from types import SimpleNamespace

import pytest

from bodega.cluster.planning.machines import Machine, assign_consecutive_ports, create_local_machines
from bodega.cluster.planning.plan import plan_topology
from bodega.node import topology_changes as changes
from bodega.node.topology_restore import merge_lost_topology
from bodega.protocol.errors import InputError
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole


def create_topology(node_count, process_count=2, shard_count=None):
    machines = assign_consecutive_ports(create_local_machines(node_count, process_count, 0), 10_000)
    return plan_topology(machines, shard_count)


def describe_server(name, zone="", process_count=2):
    return Machine(name, f"{name}.test", zone, process_count=process_count)


def list_node_processes(topology, *nodes):
    return [name for name, process in topology.processes.items() if process.node in nodes]


def add_active_servers(topology, *machines):
    processes = [process for machine in machines for process in machine.describe_processes()]
    added = changes.add_processes(topology, processes)
    return changes.update_activity(added, [process.name for process in processes], [])


def finish_all_moves(topology):
    return changes.finish_moves(topology, list(topology.retiring_replicas), are_blobs_copied=True)


def count_moves(before, after):
    return sum(len(set(after.replicas[group]) - set(voters)) for group, voters in before.replicas.items())


def check_placement(topology):
    registries = changes.list_active_processes(topology, ProcessRole.REGISTRY)
    node_count = len({process.node for process in registries})
    for group, voters in topology.replicas.items():
        expected_count = 5 if group == LEDGER_GROUP and node_count >= 5 else min(3, node_count)
        assert len({topology.processes[name].node for name in voters}) == len(voters) == expected_count
        assert set(voters) <= {process.name for process in registries}
    shards = [voters for group, voters in topology.replicas.items() if group != LEDGER_GROUP]
    for counts in (Counter(name for voters in shards for name in voters), Counter(v[0] for v in shards)):
        loads = [counts[process.name] for process in registries]
        assert max(loads) - min(loads) <= 1


@pytest.mark.parametrize("node_count", [1, 2, 3, 4, 5, 7, 12])
@pytest.mark.parametrize(("process_count", "shard_count"), [(1, None), (2, None), (2, 1), (3, 5), (2, 37)])
def test_first_placement_is_even(node_count, process_count, shard_count):
    check_placement(create_topology(node_count, process_count, shard_count))


@pytest.mark.parametrize("node_count", [3, 6, 24])
def test_leaderships_of_a_failed_node_go_to_several_nodes(node_count):
    topology = create_topology(node_count, 6)
    pair_counts = Counter(
        tuple(topology.processes[name].node for name in voters[:2])
        for group, voters in topology.replicas.items()
        if group != LEDGER_GROUP
    )
    assert max(pair_counts.values()) == 3


@pytest.mark.parametrize(
    ("zones", "process_count"), [("abc" * 3, 1), ("abc" * 2, 4), ("a" * 5, 2), ("aaa", 3)]
)
def test_shards_of_one_process_have_different_successors(zones, process_count):
    servers = [describe_server(f"server-{n}", zone, process_count) for n, zone in enumerate(zones)]
    shard_count = 4 * len(zones) * process_count
    aggregator = Machine("aggregator", "a.test", roles=(ProcessRole.AGGREGATOR,))
    check_placement(topology := plan_topology([*servers, aggregator], shard_count))
    shards = [voters for group, voters in topology.replicas.items() if group != LEDGER_GROUP]
    assert len({tuple(voters[:2]) for voters in shards}) == shard_count
    assert max(Counter(voters[1] for voters in shards).values()) <= 5
    assert all({topology.processes[name].zone for name in voters} == set(zones) for voters in shards)


@pytest.mark.parametrize("nodes", [["server-0"], ["server-0", "server-3", "server-6"]])
def test_node_that_returns_before_its_replicas_have_moved_keeps_them(nodes):
    servers = [describe_server(f"server-{number}", zone) for number, zone in enumerate("abc" * 3)]
    before = plan_topology([*servers, Machine("aggregator", "a.test", roles=(ProcessRole.AGGREGATOR,))], 72)
    names = list_node_processes(before, *nodes)
    healing = changes.update_activity(before, [], names)
    after = changes.update_activity(
        healing, names, [], {g: before.replicas[g] for g in healing.retiring_replicas}
    )
    assert after.replicas == before.replicas != healing.replicas
    for group, voters in healing.replicas.items():
        assert set(voters) <= set(after.get_group_hosts(group))


def test_replicas_span_all_zones_even_if_one_is_small():
    zones = "aaabbc"
    servers = [describe_server(f"server-{number}", zone) for number, zone in enumerate(zones)]
    topology = plan_topology([*servers, Machine("aggregator", "a.test", roles=(ProcessRole.AGGREGATOR,))])
    for group, voters in topology.replicas.items():
        counts = Counter(topology.processes[name].zone for name in voters)
        assert sorted(counts.values()) == ([1, 2, 2] if group == LEDGER_GROUP else [1, 1, 1])


@pytest.mark.parametrize("zones", ["abcaa", "aaaaabc", "aaabbc", "aaabbcc", "aaaabcd", "aabbc"])
def test_no_zone_of_three_or_more_holds_the_majority_of_a_group(zones):
    def check_zones(topology):
        active = changes.list_active_processes(topology, ProcessRole.REGISTRY)
        if len({process.zone for process in active}) >= 3:
            for voters in topology.replicas.values():
                assert 2 * max(Counter(topology.processes[n].zone for n in voters).values()) < len(voters)

    servers = [describe_server(f"server-{number}", zone) for number, zone in enumerate(zones)]
    aggregator = Machine("aggregator", "a.test", roles=(ProcessRole.AGGREGATOR,))
    check_zones(topology := plan_topology([*servers, aggregator]))
    if len(topology.replicas[LEDGER_GROUP]) == 3:
        topology.replicas[LEDGER_GROUP] = [f"{server.name}-registry-1" for server in servers[:5]]
        check_zones(changes.update_activity(topology, [], []))
    topology = plan_topology([*servers[:3], aggregator])
    for server in servers[3:]:
        check_zones(topology := finish_all_moves(add_active_servers(topology, server)))
    for names in itertools.combinations_with_replacement([server.name for server in servers], 2):
        check_zones(changes.update_activity(topology, [], list_node_processes(topology, *names)))


def test_a_new_zone_gets_one_replica_of_every_group():
    grown = add_active_servers(create_topology(3), describe_server("other", zone="b"))
    for voters in grown.replicas.values():
        assert [grown.processes[name].zone for name in voters].count("b") == 1


def test_growth_moves_only_the_share_of_the_new_nodes():
    before = create_topology(3, shard_count=12)
    grown = add_active_servers(before, *(describe_server(f"new-{number}") for number in range(3)))
    check_placement(grown)
    assert count_moves(before, grown) == 12 * 3 // 2 + 2
    for group, voters in before.replicas.items():
        assert set(grown.get_group_hosts(group)) >= set(voters)


def test_one_more_node_moves_only_its_share():
    before = create_topology(6, process_count=4, shard_count=96)
    grown = add_active_servers(before, describe_server("new", process_count=4))
    check_placement(grown)
    assert count_moves(before, grown) <= 96 * 3 // 7 + 1


def test_an_added_node_gets_no_data_until_it_responds():
    before = create_topology(3)
    added = changes.add_processes(before, describe_server("new").describe_processes())
    assert changes.update_activity(added, [], []) == added
    assert added.replicas == before.replicas
    assert all("new-store" not in added.get_blob_stores(f"blob-{number}") for number in range(20))


def test_a_dead_node_is_replaced_only_where_there_is_a_spare():
    three = create_topology(3)
    assert changes.update_activity(three, [], list_node_processes(three, "server-1")) == three

    four = create_topology(4)
    dead = list_node_processes(four, "server-1", "server-2")
    healed = changes.update_activity(four, [], dead)
    check_placement(healed)
    assert [*healed.inactive_processes, "server-1-gateway"] == list_node_processes(four, "server-1")
    assert healed.retiring_stores == ["server-1-store"]

    restored = changes.update_activity(finish_all_moves(healed), dead, [])
    check_placement(restored)
    assert restored.inactive_processes == restored.retiring_stores == []


def test_a_dead_process_is_replaced_by_its_sibling():
    healed = changes.update_activity(create_topology(3), [], ["server-1-registry-1"])
    assert all("server-1-registry-2" in voters for voters in healed.replicas.values())


def test_a_retiring_process_leaves_only_after_its_data():
    retiring = changes.retire_nodes(create_topology(4), ["server-1"])
    unmoved = changes.finish_moves(retiring, [], are_blobs_copied=False)
    assert retiring.processes.keys() - unmoved.processes.keys() == {"server-1-gateway"}  # It has no data.
    assert (unmoved.retiring_replicas, unmoved.retiring_stores) == (
        retiring.retiring_replicas,
        retiring.retiring_stores,
    )
    moved = changes.finish_moves(retiring, list(retiring.retiring_replicas), are_blobs_copied=False)
    assert list_node_processes(moved, "server-1") == ["server-1-store"]
    assert list_node_processes(finish_all_moves(moved), "server-1") == []


def test_a_node_is_listed_as_removed_from_its_last_process_until_it_is_added_again():
    topology = create_topology(4)
    retiring = changes.retire_nodes(topology, ["server-1"])
    moved = changes.finish_moves(retiring, list(retiring.retiring_replicas), are_blobs_copied=False)
    removed = finish_all_moves(moved)
    processes = [topology.processes[name] for name in list_node_processes(topology, "server-1")]
    assert (moved.removed_nodes, removed.removed_nodes) == ([], ["server-1"])
    assert changes.add_processes(removed, processes).removed_nodes == []


@pytest.mark.parametrize(("node", "role"), [("server-1", "registry"), ("aggregator", "aggregator")])
def test_removal_that_lowers_redundancy_is_refused(node, role):
    with pytest.raises(InputError, match=f"role {role}"):
        changes.retire_nodes(create_topology(3), [node])


@pytest.mark.parametrize("seed", range(20))
def test_placement_stays_even_through_random_changes(seed):
    generator = random.Random(seed)
    topology = create_topology(generator.randint(3, 6), shard_count=generator.randint(1, 40))
    for step in range(8):
        nodes = sorted({p.node for p in changes.list_active_processes(topology, ProcessRole.REGISTRY)})
        if len(nodes) > 3 and generator.random() < 0.5:
            changed = changes.retire_nodes(topology, [generator.choice(nodes)])
        else:
            changed = add_active_servers(topology, describe_server(f"new-{step}"))
        check_placement(changed)
        for group in topology.replicas:
            assert set(changed.get_group_hosts(group)) >= set(topology.get_group_hosts(group))
        topology = finish_all_moves(changed) if generator.random() < 0.7 else changed


def test_ledger_of_a_large_cluster_keeps_processes_of_its_own():
    topology = create_topology(10, process_count=6)
    for placed in (topology, add_active_servers(topology, describe_server("new", process_count=6))):
        shard_voters = [voters for group, voters in placed.replicas.items() if group != LEDGER_GROUP]
        assert placed.replicas[LEDGER_GROUP] == topology.replicas[LEDGER_GROUP]
        assert set(placed.replicas[LEDGER_GROUP]).isdisjoint(name for v in shard_voters for name in v)
        assert len({voters[0] for voters in shard_voters}) == len(shard_voters) == 55


@pytest.mark.parametrize(("shard_count", "is_dedicated"), [(None, True), (36, False)])
def test_ledger_of_six_machines_shares_processes_only_if_the_shards_need_them(shard_count, is_dedicated):
    topology = create_topology(6, 6, shard_count)
    shard_voters = [voters for group, voters in topology.replicas.items() if group != LEDGER_GROUP]
    shard_processes = {name for voters in shard_voters for name in voters}
    assert shard_processes.isdisjoint(topology.replicas[LEDGER_GROUP]) == is_dedicated
    assert len({voters[0] for voters in shard_voters}) == len(shard_voters) == (shard_count or 31)


def test_repeated_merge_of_a_lost_topology_keeps_no_gateway_of_an_added_server():
    restored = create_topology(3)
    grown = add_active_servers(restored, describe_server("added"))
    assert "added-gateway" in grown.processes
    merged = merge_lost_topology(restored, grown)
    assert merge_lost_topology(merged, grown) == merged


def test_restore_undoes_the_addition_of_a_server_but_not_the_replacement_of_an_aggregator():
    restored = create_topology(3)
    successor = Machine("successor", "successor.test", roles=(ProcessRole.AGGREGATOR,))
    grown = add_active_servers(restored, describe_server("added"), successor)
    merged = merge_lost_topology(restored, finish_all_moves(changes.retire_nodes(grown, ["aggregator"])))
    for group, voters in grown.replicas.items():  # They may have been promoted since the restore.
        assert set(voters) <= set(merged.get_group_hosts(group)) <= merged.processes.keys()
    assert merged.removed_nodes == ["aggregator"]
    merged = finish_all_moves(merged)
    assert {process.node for process in merged.processes.values()} == {
        "server-1",
        "server-2",
        "server-3",
        "successor",
    }
    assert (merged.replicas, merged.removed_nodes) == (restored.replicas, ["added", "aggregator"])


def test_blob_with_three_receipts_in_one_zone_gets_a_copy_in_an_added_zone():
    before = create_topology(5)
    grown = add_active_servers(before, *(describe_server(f"{z}{n}", z) for z in "bc" for n in range(2)))
    receipt_stores = tuple(before.active_stores[:3])
    location = SimpleNamespace(name="model", receipt_stores=receipt_stores)
    assert before.get_blob_stores("model", receipt_stores) == list(receipt_stores)
    for stores in (grown.get_blob_stores("model", receipt_stores), grown.get_retaining_stores(location)):
        assert len({grown.processes[store].zone for store in stores}) == 2
