"""An upload needs no more copies than remain after a zone's loss that the ledger survives."""

import pytest

from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology


@pytest.mark.parametrize(
    ("registry_zones", "store_zones", "expected_size"),
    [("aaaaa", "aaaaa", 3), ("aabbc", "aabbc", 3), ("aaabb", "aaabb", 3), ("aabbc", "aaabb", 2)],
)
def test_quorum_size(registry_zones, store_zones, expected_size):
    processes = {
        f"{role}-{index}": ProcessInfo(f"{role}-{index}", f"{role}-{index}", role, "", zone=zone)
        for role, zones in ((ProcessRole.REGISTRY, registry_zones), (ProcessRole.STORE, store_zones))
        for index, zone in enumerate(zones)
    }
    assert Topology(1, processes, {"ledger": list(processes)[:5]}).blob_quorum_size == expected_size
