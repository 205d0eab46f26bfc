"""Uploads, downloads, access rules and admission."""

import asyncio
import errno
import gc
import hashlib
import os
import sys

import msgspec
import numpy as np
import pytest

from bodega.protocol.blobs import format_model_blob_name
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import (
    AccessDeniedError,
    FormatVersionError,
    InputError,
    NotFoundError,
    QuotaExceededError,
    RequestRefusedError,
    SessionExpiredError,
)
from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_MODEL_BYTES
from bodega.protocol.receipts import is_valid_blob_receipt
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.stores.store_messages import ReadBlobs, ReadChunk
from bodega.protocol.stores.upload_messages import UploadChunk
from bodega.protocol.tensors import encode_update
from bodega.protocol.topology import ControlState
from bodega.runtime.checked_file import write_checked_file
from bodega.runtime.disk import Disk
from bodega.store.blob_format import STORE_FORMAT_VERSION
from bodega.store.blob_storage import BlobStorage
from bodega.store.settings import StoreSettings
from bodega.transport.blobs import download_blob
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import (
    LARGE_ELEMENT_COUNT,
    RECEIPT_KEY,
    SESSION_ID,
    both_sizes,
    create_chunk,
    run_scenario,
    send_chunks,
)
from tests.waiting import wait_until


class FaultyDisk(Disk):
    def __init__(self):
        self.free_bytes = 2**40
        self.is_sync_failing = False
        self.unsynced_inodes = set()

    def write_at(self, descriptor, data, offset):
        self.unsynced_inodes.add(os.fstat(descriptor).st_ino)
        super().write_at(descriptor, data, offset)

    def sync_file(self, descriptor):
        if self.is_sync_failing:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        super().sync_file(descriptor)
        self.unsynced_inodes.discard(os.fstat(descriptor).st_ino)

    def get_free_bytes(self, directory):
        return self.free_bytes


async def restart_with_faulty_disk(cluster):
    disk = FaultyDisk()
    await cluster.stop_process("store-0")
    await cluster.start_store("store-0", disk)
    return disk


@both_sizes
def test_blob_reaches_two_stores_and_survives_a_restart(tmp_path, element_count):
    async def scenario(cluster):
        _, data = cluster.create_update()
        blob = await upload_blob(cluster.member, "update.1.a", data)
        digest = blob.digest
        assert digest == hash_blob(data)
        assert all(is_valid_blob_receipt(RECEIPT_KEY, ("update.1.a", digest), r) for r in blob.receipts)
        assert len(blob.receipt_stores) == 2
        assert await cluster.find_stores(("update.1.a", digest)) == sorted(blob.receipt_stores)
        for store in cluster.stores:
            await cluster.stop_process(store)
        await cluster.start_store(blob.receipt_stores[1])
        assert await download_blob(cluster.node, "update.1.a", digest) == data

    run_scenario(tmp_path, scenario, element_count)


@both_sizes
def test_other_bytes_under_one_name_do_not_replace_a_copy(tmp_path, element_count):
    async def scenario(cluster):
        first, second = cluster.create_update()[1], cluster.create_update()[1]
        for data in (first, second, first):
            assert await send_chunks(cluster, "update.1.a", data)
        assert cluster.get_metric("store-0", "stored_bytes") == len(first) + len(second)
        for data in (first, second):
            assert await download_blob(cluster.node, "update.1.a", hash_blob(data)) == data
        with pytest.raises(InputError, match="has digest"):
            await upload_blob(cluster.member, "update.1.b", first, digest=hash_blob(second))
        with pytest.raises(NotFoundError):
            await download_blob(cluster.node, "update.1.b", hash_blob(second))

    run_scenario(tmp_path, scenario, element_count)


@both_sizes
def test_receipt_follows_a_successful_sync(tmp_path, element_count):
    async def scenario(cluster):
        disk = await restart_with_faulty_disk(cluster)
        assert await send_chunks(cluster, "update.1.a", cluster.create_update()[1])
        assert not disk.unsynced_inodes
        _, data = cluster.create_update()
        disk.is_sync_failing = True
        for _ in range(2):
            with pytest.raises(RequestRefusedError, match="No space left"):
                await send_chunks(cluster, "update.1.b", data)
        metric_names = ("lacks_update_space", "is_refusing_updates")
        assert all(cluster.get_metric("store-0", name) for name in metric_names)
        disk.is_sync_failing = False
        assert await send_chunks(cluster, "update.1.b", data)
        assert not any(cluster.get_metric("store-0", name) for name in metric_names)
        await restart_with_faulty_disk(cluster)
        assert cluster.get_metric("store-0", "blob_count") == 2

    run_scenario(tmp_path, scenario, element_count, store_count=1)


@both_sizes
@pytest.mark.parametrize("fault", ["dead", "paused"])
def test_transfers_finish_without_one_store(tmp_path, element_count, fault):
    async def scenario(cluster):
        if fault == "dead":
            await cluster.stop_process("store-0")
        else:
            cluster.running["store-0"].clear()
        for index in range(4):
            _, data = cluster.create_update()
            blob = await upload_blob(cluster.member, f"update.1.{index}", data)
            assert sorted(blob.receipt_stores) == ["store-1", "store-2"]
            assert await download_blob(cluster.node, f"update.1.{index}", blob.digest) == data

    run_scenario(tmp_path, scenario, element_count)


def test_upload_waits_for_a_quorum_and_follows_a_new_topology(tmp_path):
    async def scenario(cluster):
        await cluster.stop_process("store-0")
        await cluster.stop_process("store-1")
        upload = asyncio.create_task(upload_blob(cluster.member, "update.1.a", cluster.create_update()[1]))
        await wait_until(lambda: cluster.get_metric("store-2", "blob_count"))
        await cluster.wait_for_collection()
        assert not upload.done()
        cluster.change_topology(retiring_stores=["store-0", "store-1"])
        assert [receipt.store for receipt in (await upload).receipts] == ["store-2"]

    run_scenario(tmp_path, scenario)


def test_partial_upload_resumes_and_is_discarded_when_abandoned(tmp_path, monkeypatch):
    monkeypatch.setattr("bodega.store.blob_storage._MAX_UNWRITTEN_BYTES", 0)  # Each chunk reaches the file.

    async def scenario(cluster):
        _, data = cluster.create_update()

        async def send_chunk(name, index):
            request = create_chunk(name, data, index * MAX_BLOB_CHUNK_BYTES)
            return (await cluster.member.call_process("store-0", request)).next_offset // MAX_BLOB_CHUNK_BYTES

        assert [await send_chunk("update.1.a", index) for index in (1, 0, 0, 2, 1)] == [0, 1, 1, 1, 2]
        digest = (await upload_blob(cluster.member, "update.1.a", data)).digest
        assert await download_blob(cluster.node, "update.1.a", digest) == data
        await send_chunk("update.1.b", 0)
        await cluster.stop_process("store-0")
        cluster.config.settings["store"]["partial_timeout_seconds"] = 0.05
        await cluster.start_store("store-0")
        assert len(cluster.list_files("store-0")) == 1
        await send_chunk("update.1.c", 0)
        await wait_until(lambda: len(cluster.list_files("store-0")) == 1)
        assert cluster.get_metric("store-0", "stored_bytes") == len(data)

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1)


@both_sizes
def test_invalid_update_gets_no_receipt_and_leaves_nothing(tmp_path, element_count):
    async def scenario(cluster):
        data = encode_update({"weights": np.zeros((2, element_count), np.int64)}, b"salt")
        with pytest.raises(InputError, match=rf"'weights'.*\(2, {element_count}\).*\({element_count},\)"):
            await upload_blob(cluster.member, "update.1.a", data)
        data = encode_update({"weights": cluster.initial_weights}, bytes(10_000))
        with pytest.raises(InputError, match="header is too long"):
            await upload_blob(cluster.member, "update.1.a", data)
        assert cluster.get_metric("store-0", "stored_bytes") == 0
        assert cluster.list_files("store-0") == []

    run_scenario(tmp_path, scenario, element_count, store_count=1)


def test_access_rules_and_names(tmp_path):
    async def scenario(cluster):
        _, data = cluster.create_update()
        digest = (await upload_blob(cluster.member, "update.1.a", data)).digest
        model_name = format_model_blob_name(0, digest)
        other_member = cluster.create_router(Peer(Role.MEMBER, "archive", 2))
        for router, name in [
            (other_member, "update.1.b"),
            (cluster.node, "update.1.b"),
            (cluster.member, model_name),
        ]:
            with pytest.raises(AccessDeniedError):
                await upload_blob(router, name, data)
        with pytest.raises(AccessDeniedError, match="only models"):
            await download_blob(cluster.member, "update.1.a", digest)
        with pytest.raises(AccessDeniedError):
            await cluster.member.call_process("store-0", ReadBlobs([("update.1.a", digest)]))
        for name in ("../format", "update.1.a/b", "update.01.a", "update.1.", "update.1.a\n", "model.0.abc"):
            with pytest.raises(InputError, match="blob_name="):
                await upload_blob(cluster.member, name, data)
        request = msgspec.structs.replace(create_chunk("update.1.b", data), byte_count=len(data) + 1)
        with pytest.raises(InputError, match="not a chunk"):
            await cluster.member.call_process("store-0", request)
        with pytest.raises(InputError, match="is outside"):
            await cluster.node.call_process("store-0", ReadChunk("update.1.a", digest, len(data)))
        del cluster.ledger.owners[SESSION_ID]
        await wait_until(lambda: cluster.get_metric("store-0", "blob_count") == 0)
        with pytest.raises(SessionExpiredError):
            await upload_blob(cluster.member, "update.1.c", data)

    run_scenario(tmp_path, scenario, store_count=1)


@pytest.mark.parametrize(
    ("settings", "message"),
    [({"member_quota_bytes": 3000}, "quota of 3000"), ({"max_pending_update_count": 2}, "2 updates behind")],
)
def test_uploads_are_refused_until_aggregation_catches_up(tmp_path, settings, message):
    async def scenario(cluster):
        for update_id in "ab":
            await cluster.submit_update(update_id)
        await wait_until(lambda: cluster.get_metric("store-0", "pending_update_count") == 2)
        with pytest.raises(RequestRefusedError, match=message):
            await send_chunks(cluster, "update.1.c", cluster.create_update()[1])
        cluster.start_aggregator()
        await cluster.submit_update("c")

    run_scenario(tmp_path, scenario, store_count=1, **settings)


@pytest.mark.parametrize(
    ("limits", "message"),
    [
        ({"member_quota_bytes": 3000}, "quota of 3000"),
        ({"max_pending_update_count": 2}, "2 updates behind"),
        ({"max_pending_bytes": 1}, "2 updates behind"),
    ],
)
def test_the_limits_of_the_control_state_replace_the_configured_ones(tmp_path, limits, message):
    async def scenario(cluster):
        for update_id in "ab":
            await cluster.submit_update(update_id)
        await wait_until(lambda: cluster.get_metric("store-0", "pending_update_count") == 2)
        context = cluster.services["store-0"]._admission._get_limit.__self__
        context.control.state = ControlState(context.router.topology, limits=limits)
        with pytest.raises(RequestRefusedError, match=message):
            await send_chunks(cluster, "update.1.c", cluster.create_update()[1])
        context.control.state = ControlState(context.router.topology)
        await cluster.submit_update("c")

    run_scenario(tmp_path, scenario, store_count=1)


def test_update_larger_than_the_quota_fails(tmp_path):
    async def scenario(cluster):
        with pytest.raises(QuotaExceededError, match="member_quota_bytes=100"):
            await cluster.submit_update("a")

    run_scenario(tmp_path, scenario, store_count=1, member_quota_bytes=100)


def test_low_disk_refuses_updates_but_takes_models(tmp_path):
    async def scenario(cluster):
        disk = await restart_with_faulty_disk(cluster)
        delta, _ = await cluster.submit_update("a")
        disk.free_bytes = 2**20
        await cluster.wait_for_collection()
        with pytest.raises(RequestRefusedError, match="low on disk space"):
            await send_chunks(cluster, "update.1.b", cluster.create_update()[1])
        cluster.start_aggregator()
        assert np.array_equal(await cluster.fetch_final_weights(), cluster.initial_weights + delta)

    run_scenario(tmp_path, scenario, store_count=1)


def test_newer_format_is_refused_and_left_untouched(tmp_path):
    write_checked_file(Disk(), tmp_path / "format", "newer", STORE_FORMAT_VERSION + 1)
    (tmp_path / "blobs").mkdir()
    (tmp_path / "blobs" / "1.partial").write_bytes(b"data")
    with pytest.raises(FormatVersionError):
        asyncio.run(BlobStorage(tmp_path, Disk(), {}, StoreSettings()).load_files())
    assert (tmp_path / "blobs" / "1.partial").read_bytes() == b"data"


def test_upload_with_a_stopped_store_releases_its_data_without_a_garbage_collection(tmp_path):
    async def scenario(cluster):
        await cluster.stop_process("store-2")
        data = cluster.create_update()[1]
        reference_count = sys.getrefcount(data)
        await upload_blob(cluster.member, "update.1.a", data)
        await wait_until(lambda: sys.getrefcount(data) == reference_count)

    gc.disable()
    try:
        run_scenario(tmp_path, scenario)
    finally:
        gc.enable()


def test_quota_follows_the_size_of_the_model(tmp_path):
    async def scenario(cluster):
        cluster.config.model_schema["weights"] = TensorSpec("I64", [MAX_MODEL_BYTES // 8])
        disk = await restart_with_faulty_disk(cluster)
        query = UploadChunk("update.1.a", bytes(32), MAX_MODEL_BYTES + 200, MAX_MODEL_BYTES + 200, b"")
        assert (await cluster.member.call_process("store-0", query)).next_offset == 0
        assert not cluster.get_metric("store-0", "is_refusing_updates")
        disk.free_bytes = 3 * MAX_MODEL_BYTES // 2  # No room for the update and the next version.
        await wait_until(lambda: cluster.get_metric("store-0", "is_refusing_updates"))
        with pytest.raises(RequestRefusedError, match="low on disk space"):
            await cluster.member.call_process("store-0", query)

    run_scenario(tmp_path, scenario, store_count=1)


@both_sizes
def test_blob_with_a_sha256_digest_is_verified_as_such(tmp_path, element_count):
    async def scenario(cluster):
        _, data = cluster.create_update()
        digest = hashlib.sha256(data).digest()
        await upload_blob(cluster.member, "update.1.a", data, digest)
        assert await download_blob(cluster.node, "update.1.a", digest) == data
        with pytest.raises(InputError, match="has digest"):
            await upload_blob(cluster.member, "update.1.b", data, hash_blob(data)[1:])

    run_scenario(tmp_path, scenario, element_count, store_count=1)
