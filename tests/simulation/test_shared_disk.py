"""A run whose stores share a disk that only just passes the start check."""

import asyncio

import pytest

from bodega.protocol.ledger_messages import EnableFeature, GetModelVersion
from bodega.protocol.run.features import LOGGED_VERSIONS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.topology import ProcessInfo
from bodega.runtime.tasks import cancel_tasks
from bodega.store.blob_storage import BlobStorage
from tests.client.simulated import simulate
from tests.client.test_difference_downloads import list_services
from tests.simulation.test_undersized_disks import (
    PARAMETER_COUNT,
    limit_store_disks,  # noqa: F401
    train_member,
)

K988_MARK = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K988: the start check of one host omits the state of many members",
)


@pytest.fixture(autouse=True)
def share_store_disk(monkeypatch, disk_bytes, limit_store_disks):  # noqa: F811
    storages = []

    def measure_free_space(storage):
        if storage not in storages:
            storages.append(storage)
        parts = [part for other in storages for part in other.index.blobs.values()]
        parts += [part for other in storages for part in other.partial_uploads.values()]
        storage.free_byte_count = disk_bytes - sum(part.info.byte_count for part in parts)

    monkeypatch.setattr(BlobStorage, "_measure_free_space", measure_free_space)
    monkeypatch.setattr(ProcessInfo, "machine_host", "localhost")


@pytest.mark.parametrize(
    "disk_bytes",
    [76 * PARAMETER_COUNT, pytest.param(54 * PARAMETER_COUNT, marks=K988_MARK)],
)
@simulate(
    aggregation=Aggregation.MEAN, node_count=3, shard_count=1, settings={"store": {"min_free_bytes": 0}}
)
async def test_a_run_on_a_shared_disk_is_refused_or_continues(harness, disk_bytes):
    router = harness.cluster.router
    if await router.call_leader(GetModelVersion()) is None:
        aggregators = list_services(harness, "aggregator")
        assert max(service.get_metrics()["missing_disk_bytes"] for service in aggregators) > 0
        return
    await router.call_leader(EnableFeature(LOGGED_VERSIONS))
    members = [asyncio.create_task(train_member(harness, f"member {index}", 8)) for index in range(4)]
    _, stalled_members = await asyncio.wait(members, timeout=60)
    await cancel_tasks(stalled_members)
    assert not stalled_members
    await asyncio.gather(*members)
