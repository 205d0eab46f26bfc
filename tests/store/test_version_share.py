"""The part of a version that each disk keeps room for."""

import collections
import itertools
import random

import msgspec
import pytest

from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole, Topology
from bodega.store.version_share import compute_healthy_share, compute_version_share

SLICE_COUNT = 60


def create_topology(zone_sizes, format_host="10.0.0.{}".format):
    """The ledger's voters take the zones in turn."""
    zone_rows = itertools.zip_longest(*([f"zone-{index}"] * size for index, size in enumerate(zone_sizes)))
    processes = {
        f"n{index}": ProcessInfo(
            f"n{index}", f"n{index}", ProcessRole.STORE, f"{format_host(index)}:1", "", zone
        )
        for index, zone in enumerate(filter(None, itertools.chain(*zone_rows)))
    }
    return Topology(1, processes, {LEDGER_GROUP: list(processes)[: 5 if len(processes) >= 5 else 3]})


@pytest.mark.parametrize(
    ("zone_sizes", "expected_share"),
    [([1], 1), ([3], 1), ([5], 1.4), ([3, 3, 3], 11 / 12), ([10, 10, 10], 0.25)],
)
def test_a_disk_of_its_own_reserves_its_share(zone_sizes, expected_share):
    assert compute_version_share(create_topology(zone_sizes), "n0") == pytest.approx(expected_share)


@pytest.mark.parametrize("format_host", ["127.0.0.1{}".format, "host.example".format])
@pytest.mark.parametrize(("zone_sizes", "expected_share"), [([3], 2), ([5], 3), ([3, 3, 3], 3)])
def test_the_nodes_of_one_host_reserve_every_copy(format_host, zone_sizes, expected_share):
    assert compute_version_share(create_topology(zone_sizes, format_host), "n0") == expected_share


def place_version(topology, stores, capacity, generator):
    """Return whether every slice finds a quorum, if each takes the fullest stores or one zone's first."""
    counts = collections.Counter()
    zone = topology.processes[generator.choice(stores)].zone
    prefers_zone = generator.random() < 0.5
    for _ in range(SLICE_COUNT):
        free_stores = sorted(
            (store for store in stores if counts[store] < capacity),
            key=lambda store: (prefers_zone and topology.processes[store].zone == zone, -counts[store]),
        )
        quorums = itertools.combinations(free_stores, topology.blob_quorum_size)
        if (quorum := next(filter(topology.is_blob_quorum, quorums), None)) is None:
            return False
        counts.update(quorum)
    return True


@pytest.mark.parametrize("zone_sizes", [[4], [9], [2, 2, 2], [3, 3, 3], [6, 2, 1], [3, 3, 3, 3], [5, 5, 5]])
def test_any_placement_fits_after_the_loss_of_a_zone_or_a_minority(zone_sizes):
    topology, generator = create_topology(zone_sizes), random.Random(0)
    capacity = compute_version_share(topology, "n0") * SLICE_COUNT
    outcomes = []
    for _ in range(30):
        stores = generator.sample(topology.active_stores, len(topology.active_stores))
        if topology.requires_two_zones and generator.random() < 0.5:
            stores = [s for s in stores if topology.processes[s].zone != topology.processes[stores[0]].zone]
        else:
            stores = stores[len(topology.replicas[LEDGER_GROUP]) // 2 :]
        assert place_version(topology, stores, capacity, generator)
        outcomes.append(place_version(topology, stores, capacity / 3, generator))
    assert not all(outcomes)  # The placements are uneven enough to exceed a smaller reserve.


@pytest.mark.parametrize(
    ("zone_sizes", "expected_share"), [([3], 1), ([9], 3 / 7), ([3, 3, 3], 1 / 3), ([17, 17, 17], 1 / 17)]
)
def test_the_share_without_an_outage_is_one_copy_per_zone(zone_sizes, expected_share):
    assert compute_healthy_share(create_topology(zone_sizes), "n0") == pytest.approx(expected_share)


def test_the_two_zones_that_remain_share_three_copies():
    topology = create_topology([24, 24, 24])
    lost_stores = [name for name, process in topology.processes.items() if process.zone == "zone-2"]
    topology = msgspec.structs.replace(topology, retiring_stores=lost_stores)
    assert topology.blob_quorum_size == 3
    assert compute_healthy_share(topology, "n0") == pytest.approx(3 / 48)
