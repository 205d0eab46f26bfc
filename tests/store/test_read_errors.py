"""Copies that fail a read: they are kept until they are replaced, and never counted as intact."""

import asyncio
import contextlib
import errno
import os
from pathlib import Path

import pytest

from bodega.cluster.planning.plan import OPERATOR
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import NotFoundError
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.store import collector, read_timeout
from bodega.store.blob_storage import BlobStorage
from bodega.transport.blobs import download_blob
from tests.store.store_cluster import LARGE_ELEMENT_COUNT, both_sizes, run_scenario
from tests.store.test_retention import flip_last_bit
from tests.waiting import wait_until


@contextlib.contextmanager
def fail_file_calls(paths, error_number, method_names=("open",)):
    def wrap_method(method):
        def call_method(path, *arguments, **options):
            if path in paths:
                raise OSError(error_number, os.strerror(error_number))
            return method(path, *arguments, **options)

        return call_method

    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in method_names:
            monkeypatch.setattr(Path, name, wrap_method(getattr(Path, name)))
        yield


async def submit_to_all_stores(cluster):
    _, key = await cluster.submit_update("a")
    await cluster.wait_for_stores(key, cluster.stores)
    await cluster.wait_for_collection()  # Until then, reads are served from memory.
    return key


@both_sizes
@pytest.mark.parametrize("reader", ["download", "scrub", "start-up"])
def test_transient_read_error_on_every_store_loses_no_copy(tmp_path, element_count, reader):
    async def scenario(cluster):
        key = await submit_to_all_stores(cluster)
        paths = [path for store in cluster.stores for path in cluster.list_files(store)]
        for store in cluster.stores:  # This seals the segments.
            await cluster.restart_store(store)
        with fail_file_calls(paths, errno.EIO):
            if reader == "download":
                with pytest.raises(NotFoundError):
                    await download_blob(cluster.node, *key)
            elif reader == "start-up":
                for store in cluster.stores:
                    await cluster.restart_store(store)
            await cluster.wait_for_stores(key, [])
            await cluster.wait_for_collection()
        assert all(path.exists() for path in paths)
        await cluster.wait_for_stores(key, cluster.stores)
        assert hash_blob(await download_blob(cluster.node, *key)) == key[1]

    run_scenario(
        tmp_path, scenario, element_count, scrub_interval_seconds=0.05 if reader == "scrub" else 3600
    )


@both_sizes
def test_store_with_a_corrupt_copy_has_not_caught_up_until_it_is_replaced(tmp_path, element_count):
    async def scenario(cluster):
        key = await submit_to_all_stores(cluster)
        for is_restarted in (True, False):
            [path] = cluster.list_files("store-0")
            flip_last_bit(path)
            for store in cluster.stores[1:]:
                cluster.running[store].clear()
            if is_restarted:
                await cluster.restart_store("store-0")
            else:
                with pytest.raises(NotFoundError):
                    await cluster.node.call_process("store-0", ReadChunk(*key, 8 * element_count))
            await cluster.wait_for_collection()
            assert cluster.get_metric("store-0", "blob_count") == 0
            assert not cluster.get_metric("store-0", "has_caught_up")
            assert path.exists()
            await wait_until(lambda: not cluster.get_metric("store-0", "unreadable_file_count"))
            for store in cluster.stores[1:]:
                cluster.running[store].set()
            await wait_until(lambda: cluster.get_metric("store-0", "has_caught_up"))
            assert await cluster.find_stores(key) == cluster.stores
            await wait_until(lambda path=path: not path.exists())
            await cluster.wait_for_collection()

    run_scenario(tmp_path, scenario, element_count, store_count=2, scrub_bytes_per_second=1)


def test_damaged_inode_blocks_neither_the_start_nor_later_deletions(tmp_path):
    async def scenario(cluster):
        key = await submit_to_all_stores(cluster)
        damaged_paths = cluster.list_files("store-0")
        with fail_file_calls(damaged_paths, errno.EUCLEAN, ("open", "unlink")):
            await cluster.restart_store("store-0")
            await cluster.wait_for_stores(key, cluster.stores)
            assert cluster.get_metric("store-0", "corrupt_blobs_total") == 1
            repaired_path = cluster.list_files("store-0")[-1]
            cluster.start_aggregator()
            await wait_until(lambda: not repaired_path.exists())

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT)


def test_torn_segment_is_deleted_once_the_blobs_that_it_might_hold_have_a_quorum(tmp_path):
    async def scenario(cluster):
        await cluster.stop_process("store-0")
        cluster.change_topology(retiring_stores=["store-0"])
        await cluster.submit_update("a")
        await cluster.stop_process("store-1")
        path = tmp_path / "store-0" / "blobs" / "000000000001.segment"
        path.write_bytes(b"torn")
        await cluster.start_store("store-0")
        await cluster.wait_for_collection()
        assert path.exists()
        await cluster.start_store("store-1")
        await wait_until(lambda: not path.exists())

    run_scenario(tmp_path, scenario)


def test_upload_leaves_a_store_whose_reads_hang(tmp_path, monkeypatch):
    read_chunk, readers = BlobStorage.read_chunk, []

    async def wait_until_written(storage, info, byte_count, _timeout_seconds=None):
        await wait_until(lambda: info.key in storage.index.blobs)
        return byte_count

    async def hang_on_first_store(storage, *arguments, **options):
        readers.append(storage)
        if storage is readers[0]:
            await asyncio.sleep(3600)
        return await read_chunk(storage, *arguments, **options)

    async def scenario(cluster):
        async with asyncio.timeout(30):
            _, key = await cluster.submit_update("a")
        assert readers
        assert len(await cluster.find_stores(key)) >= 2

    monkeypatch.setattr(BlobStorage, "read_chunk", hang_on_first_store)
    monkeypatch.setattr("bodega.store.blob_storage._MAX_UNSENT_CHUNKS", 0)  # Replication must read the disk.
    monkeypatch.setattr(BlobStorage, "wait_for_bytes", wait_until_written)
    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT)


def test_upload_completes_if_every_read_outlasts_the_initial_timeout(tmp_path, monkeypatch):
    read_chunk = BlobStorage.read_chunk

    async def read_slowly(*arguments):
        await asyncio.sleep(0.3)
        return await read_chunk(*arguments)

    async def scenario(cluster):
        _, key = await cluster.submit_update("a")
        assert len(await cluster.find_stores(key)) >= 2

    monkeypatch.setattr(read_timeout, "_MIN_TIMEOUT_SECONDS", 0.1)
    monkeypatch.setattr(BlobStorage, "read_chunk", read_slowly)
    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT)


def test_operator_reads_a_recent_blob_from_the_disk(tmp_path):
    async def scenario(cluster):
        _, key = await cluster.submit_update("a")
        store = (await cluster.find_stores(key))[0]
        with fail_file_calls(cluster.list_files(store), errno.EIO), pytest.raises(NotFoundError):
            await cluster.create_router(OPERATOR).call_process(store, ReadChunk(*key, 0))

    run_scenario(tmp_path, scenario, collection_interval_seconds=5.0)


def test_a_list_of_blobs_from_before_a_topology_change_does_not_show_a_store_as_caught_up(
    tmp_path, monkeypatch
):
    async def scenario(cluster):
        cluster.change_topology(retiring_stores=["store-0"])
        await wait_until(lambda: cluster.get_metric("store-0", "has_caught_up"))
        service, call_ledger, replies = cluster.services["store-0"], collector.call_ledger, asyncio.Queue()

        async def delay_reply(router, request):
            reply = await call_ledger(router, request)
            if router is service._collector._router:
                replies.put_nowait(is_released := asyncio.Event())
                await is_released.wait()
            return reply

        monkeypatch.setattr(collector, "call_ledger", delay_reply)
        is_released = await replies.get()
        await cluster.submit_update("a")
        cluster.change_topology(retiring_stores=["store-2"])
        is_released.set()
        await replies.get()  # The next pass has begun.
        assert not cluster.get_metric("store-0", "has_caught_up")

    run_scenario(tmp_path, scenario)


def test_added_store_has_not_caught_up_until_it_has_its_copies(tmp_path):
    async def scenario(cluster):
        cluster.change_topology(retiring_stores=["store-0"])
        _, key = await cluster.submit_update("a")
        await wait_until(lambda: cluster.get_metric("store-0", "has_caught_up"))
        for store in cluster.stores[1:]:
            cluster.running[store].clear()
        cluster.change_topology(retiring_stores=["store-2"])
        await cluster.wait_for_collection()
        assert not cluster.get_metric("store-0", "has_caught_up")
        for store in cluster.stores[1:]:
            cluster.running[store].set()
        await wait_until(lambda: cluster.get_metric("store-0", "has_caught_up"))
        assert "store-0" in await cluster.find_stores(key)

    run_scenario(tmp_path, scenario)
