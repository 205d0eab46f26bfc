"""First copies cannot take the space or the quota that their replicas need."""

import asyncio

import pytest

from bodega.protocol.errors import RequestRefusedError
from bodega.runtime.disk import Disk
from bodega.store import space_recovery
from bodega.store.space_limits import SpaceLimits
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import both_sizes, run_scenario, send_chunks
from tests.waiting import wait_until


class PrivateDisk(Disk):
    def __init__(self, capacity_bytes):
        self.capacity_bytes = capacity_bytes

    def get_free_bytes(self, directory):
        try:
            return self.capacity_bytes - sum(path.stat().st_size for path in directory.iterdir())
        except FileNotFoundError:  # A worker thread has renamed or deleted a file.
            return self.get_free_bytes(directory)


async def store_first_copies(cluster):
    """Leave a different update, without a replica, on each of two stores. Return them by store."""
    updates = {store: (f"update.1.{store}", cluster.create_update()[1]) for store in cluster.stores}
    for store, peer in zip(cluster.stores, reversed(cluster.stores), strict=True):
        admission = cluster.services[peer]._admission

        def refuse_blob(*_):
            raise RequestRefusedError("injected refusal")

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(admission, "admit_blob", refuse_blob)
            with pytest.raises(RequestRefusedError, match="injected refusal"):
                await send_chunks(cluster, *updates[store], store)
    return updates


@both_sizes
def test_replica_exceeds_a_quota_that_first_copies_have_filled(tmp_path, element_count):
    async def scenario(cluster):
        updates = await store_first_copies(cluster)
        with pytest.raises(RequestRefusedError, match="exceed its quota"):
            await send_chunks(cluster, "update.1.new", cluster.create_update()[1])
        for store, update in updates.items():
            assert len(await send_chunks(cluster, *update, store)) == 2

    run_scenario(tmp_path, scenario, element_count, store_count=2, member_quota_bytes=12 * element_count)


def test_replicas_exceed_the_quota_by_at_most_one_update(tmp_path):
    async def scenario(cluster):
        cluster.services["store-0"]._admission._get_limit = {"member_quota_bytes": 2**20}.get
        for update_id in ("a", "b"):
            await send_chunks(cluster, f"update.1.{update_id}", cluster.create_update()[1])
        with pytest.raises(RequestRefusedError, match=r"on store-1.*exceed its quota"):
            await send_chunks(cluster, "update.1.c", cluster.create_update()[1])

    run_scenario(tmp_path, scenario, store_count=2, member_quota_bytes=1500)


def test_replica_uses_disk_space_that_first_copies_may_not_use(tmp_path):
    async def scenario(cluster):
        limits = SpaceLimits(cluster.config, lambda: cluster.ledger.topology)
        disk = PrivateDisk(limits.update_bytes + 3 * limits.update_byte_count // 2)
        for store in cluster.stores:
            await cluster.restart_store(store, disk)
        updates = await store_first_copies(cluster)
        with pytest.raises(RequestRefusedError, match="low on disk space"):
            await send_chunks(cluster, "update.1.new", cluster.create_update()[1])
        for store, update in updates.items():
            assert len(await send_chunks(cluster, *update, store)) == 2

    run_scenario(tmp_path, scenario, 300_000, store_count=2, min_free_bytes=2**24)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_only_unaccepted_updates_are_withdrawn_for_a_refused_replica(tmp_path, monkeypatch, is_accepted):
    async def scenario(cluster):
        cluster.services["store-0"]._admission._get_limit = {"member_quota_bytes": 2**20}.get
        blobs = [await upload_blob(cluster.member, "update.1.a", cluster.create_update()[1])]
        blobs.append(await upload_blob(cluster.member, "update.1.b", cluster.create_update()[1]))
        if is_accepted:
            cluster.ledger.accept_update("a", blobs[0].digest, receipt_stores=blobs[0].receipt_stores)
            await cluster.wait_for_collection()
        upload = asyncio.create_task(upload_blob(cluster.member, "update.1.c", cluster.create_update()[1]))
        if is_accepted:
            await wait_until(lambda: cluster.get_metric("store-0", "refused_uploads_total") >= 3)
            await cluster.wait_for_collection()
            assert upload.cancel()
        else:
            assert len((await upload).receipts) == 2
        expected_stores = cluster.stores if is_accepted else ["store-0"]
        assert await cluster.find_stores(("update.1.a", blobs[0].digest)) == expected_stores

    monkeypatch.setattr(space_recovery, "_STALL_TIMEOUT_SECONDS", 0.05)
    run_scenario(tmp_path, scenario, store_count=2, member_quota_bytes=1500)
