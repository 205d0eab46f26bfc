"""A short disk refuses updates, keeps the room for the next version, and loses nothing."""

import asyncio

import numpy as np
import pytest

from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.tensors import encode_update
from bodega.runtime.disk import Disk
from bodega.store import admission
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import LARGE_ELEMENT_COUNT, create_chunk, run_scenario
from tests.store.test_retention import upload_model
from tests.store.test_store import restart_with_faulty_disk
from tests.waiting import wait_until

BLOB_BYTES = 8 * LARGE_ELEMENT_COUNT


class SharedDisk(Disk):
    def __init__(self, root, capacity_bytes):
        self.root = root
        self.capacity_bytes = capacity_bytes

    def get_free_bytes(self, directory):
        try:
            return self.capacity_bytes - sum(path.stat().st_size for path in self.root.glob("*/blobs/*"))
        except FileNotFoundError:  # A worker thread has renamed or deleted a file.
            return self.get_free_bytes(directory)


async def share_disk(cluster, blob_count):
    disk = SharedDisk(cluster.directory, int(blob_count * BLOB_BYTES))
    for store in cluster.stores:
        await cluster.restart_store(store, disk)
    return disk


def test_backlog_and_its_third_copies_leave_room_for_the_next_version(tmp_path):
    async def scenario(cluster):
        await share_disk(cluster, 14.5)
        cluster.start_aggregator()
        expected_weights = await cluster.fetch_final_weights()
        await cluster.stop_process("aggregator")
        await cluster.wait_for_collection()
        while not any(cluster.get_metric(store, "is_refusing_updates") for store in cluster.stores):
            delta, _ = await cluster.submit_update(str(len(cluster.ledger.updates)))
            expected_weights = expected_weights + delta
            await cluster.wait_for_collection()
        assert len(cluster.ledger.updates) >= 4
        await share_disk(cluster, 14.5)  # After a start, third copies are due at once.
        await cluster.wait_for_collection()
        cluster.start_aggregator()
        assert np.array_equal(await cluster.fetch_final_weights(), expected_weights)

    run_scenario(
        tmp_path,
        scenario,
        LARGE_ELEMENT_COUNT,
        third_copy_delay_seconds=3600.0,
        min_free_bytes=BLOB_BYTES * 2,
    )


def test_backlog_leaves_room_for_three_copies_of_the_next_version(tmp_path):
    async def scenario(cluster):
        await share_disk(cluster, 12.5)
        cluster.change_topology()
        cluster.ledger.topology.__dict__["blob_quorum_size"] = 3  # As after `node add` of a fifth server.
        cluster.start_aggregator()
        expected_weights = await cluster.fetch_final_weights()
        await cluster.stop_process("aggregator")
        await cluster.wait_for_collection()
        expected_weights = expected_weights + (await cluster.submit_update("1"))[0]
        await cluster.wait_for_collection()
        submission = asyncio.create_task(cluster.submit_update("2"))  # It would leave room for two copies.
        await wait_until(lambda: cluster.get_metric("store-0", "is_refusing_updates"))
        await asyncio.wait([submission], timeout=1)
        if not submission.cancel():
            expected_weights = expected_weights + submission.result()[0]
        cluster.start_aggregator()
        assert np.array_equal(await cluster.fetch_final_weights(), expected_weights)

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=5, min_free_bytes=BLOB_BYTES * 2)


def test_full_disk_deletes_only_third_copies_that_the_receipt_stores_confirm(tmp_path):
    async def scenario(cluster):
        disk = await share_disk(cluster, 100)
        cluster.ledger.versions.append(retained := await upload_model(cluster, 0))
        cluster.ledger.retained_models = cluster.ledger.versions
        [location] = retained.weight_locations
        await cluster.wait_for_stores(location.key, cluster.stores)
        cluster.ledger.versions.append(await upload_model(cluster, 1))
        await cluster.stop_process(location.receipt_stores[0])
        disk.capacity_bytes = 0
        await cluster.wait_for_collection()
        assert len(await cluster.find_stores(location.key)) == 2
        await cluster.start_store(location.receipt_stores[0], disk)
        await cluster.wait_for_stores(location.key, location.receipt_stores)
        await cluster.wait_for_collection()
        assert await cluster.find_stores(location.key) == sorted(location.receipt_stores)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("damage_offset", [0, BLOB_BYTES // 2])
def test_corrupt_files_make_room_for_their_repair(tmp_path, damage_offset):
    async def scenario(cluster):
        models = [await upload_model(cluster, version) for version in range(8)]
        cluster.ledger.versions = cluster.ledger.retained_models = models
        await cluster.stop_process("store-0")
        for path in cluster.list_files("store-0"):
            with path.open("r+b") as file:
                file.seek(damage_offset)
                file.write(bytes(16))
        await cluster.start_store("store-0", SharedDisk(tmp_path, 20 * BLOB_BYTES))
        await wait_until(lambda: cluster.get_metric("store-0", "has_caught_up"))
        assert cluster.get_metric("store-0", "blob_count") == len(models)

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=2)


def test_rejected_upload_returns_its_reservation(tmp_path):
    async def scenario(cluster):
        await share_disk(cluster, 6)
        data = encode_update({"weights": np.zeros((1, LARGE_ELEMENT_COUNT), np.int64)}, b"salt")
        for _ in range(10):
            with pytest.raises(InputError, match="'weights'"):
                await cluster.member.call_process("store-0", create_chunk("update.1.a", data))

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1, collection_interval_seconds=3600.0)


def test_admitted_update_does_not_take_the_room_for_the_next_version(tmp_path):
    async def scenario(cluster):
        disk, data = await restart_with_faulty_disk(cluster), cluster.create_update()[1]
        await cluster.member.call_process("store-0", create_chunk("update.1.a", data))
        disk.free_bytes = 2 * BLOB_BYTES
        with pytest.raises(RequestRefusedError, match="low on disk space"):
            await cluster.member.call_process(
                "store-0", create_chunk("update.1.a", data, MAX_BLOB_CHUNK_BYTES)
            )
        assert cluster.list_files("store-0") == []

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1)


def test_abandoned_slices_give_way_to_a_slice_that_finds_no_room(tmp_path, monkeypatch):
    async def scenario(cluster):
        await share_disk(cluster, 2.5)
        cluster.ledger.versions.append(published := await upload_model(cluster, 0))
        abandoned = await upload_model(cluster, 1)
        incarnation = cluster.services["store-0"]._collector.incarnation
        data = cluster.create_update()[1]
        async with asyncio.timeout(30):
            blob = await upload_blob(cluster.node, format_model_blob_name(1, hash_blob(data)), data)
        assert blob.receipts[0].incarnation != incarnation
        assert await cluster.find_stores(abandoned.weight_locations[0].key) == []
        assert await cluster.find_stores(published.weight_locations[0].key) == ["store-0"]

    monkeypatch.setattr(admission, "_SLICE_TIMEOUT_SECONDS", 0.5, raising=False)
    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1)
