"""What takes the space of undersized disks while a zone is lost."""

import asyncio

import pytest

from bodega.protocol.ledger_messages import EnableFeature, GetModelVersion
from bodega.protocol.run.features import LOGGED_VERSIONS
from tests.simulation.test_undersized_disks import (
    DISK_BYTES,
    kill_last_zone,
    limit_store_disks,  # noqa: F401
    simulate_small_disks,
    simulate_zones,
    train_member,
)

K975_MARK = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K975: a requested checkpoint is attempted even if it cannot fit",
)


@pytest.mark.parametrize(("disk_bytes", "is_healed"), [(DISK_BYTES * 6 // 5, False), (DISK_BYTES * 3, True)])
@simulate_zones(healing={"failure_timeout_seconds": 10.0})
async def test_healing_leaves_the_room_for_updates(harness, disk_bytes, is_healed):
    simulated, router = harness.cluster, harness.cluster.router
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    await asyncio.gather(*(train_member(harness, name, 4) for name in ("first", "second")))
    await router.call_leader(GetModelVersion(8, 30.0, is_checkpoint=True))
    nodes = [node for node in simulated.nodes if node not in simulated.nodes[2::3]]
    kill_last_zone(simulated)
    await asyncio.sleep(40)
    metrics = [simulated.servers[f"{node}-store"].server.service.get_metrics() for node in nodes]
    assert min(values["spare_disk_bytes"] for values in metrics) >= 0
    assert all(values["has_caught_up"] for values in metrics) == is_healed


@pytest.mark.parametrize("disk_bytes", [DISK_BYTES])
@pytest.mark.parametrize("requests_checkpoint", [False, pytest.param(True, marks=K975_MARK)])
@simulate_small_disks
async def test_logged_versions_continue_without_room_for_a_checkpoint(
    harness, disk_bytes, requests_checkpoint
):
    simulated, router = harness.cluster, harness.cluster.router
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    members = asyncio.gather(*(train_member(harness, f"member {index}", 7, 15.0) for index in range(5)))
    for update_number in (5, 10, 15, 20):
        await router.call_leader(GetModelVersion(update_number, 30.0))
        await router.call_leader(GetModelVersion(update_number, 30.0, is_checkpoint=update_number > 10))
    await router.call_leader(GetModelVersion(25, 30.0))
    kill_last_zone(simulated)
    await router.call_leader(GetModelVersion(25, 1.0, is_checkpoint=requests_checkpoint))
    version = await router.call_leader(GetModelVersion(27, 30.0))
    simulated.clear_faults()
    await members
    assert version.last_update_number >= 27
