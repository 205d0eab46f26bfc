"""Requests that carry several chunks, buffered writes, and reads of arbitrary ranges."""

import asyncio
import random

import pytest
from msgspec.structs import replace

from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import AccessDeniedError, InputError, NotFoundError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES
from bodega.protocol.stores.store_messages import ReadRange
from bodega.runtime.disk import Disk
from bodega.store import blob_format, blob_storage
from bodega.store.blob_format import RANGE_BLOCK_BYTES, BlobInfo
from bodega.store.direct_io import DirectWriter
from bodega.store.partial_upload import PartialUpload
from bodega.store.settings import StoreSettings
from bodega.store.uploads import UploadReceiver
from bodega.transport.chunk_window import ChunkWindow
from tests.store.store_cluster import LARGE_ELEMENT_COUNT, create_chunk, run_scenario
from tests.store.test_retention import flip_last_bit
from tests.virtual_time import run_in_virtual_time
from tests.waiting import wait_until

DATA = random.Random(0).randbytes(5 * MAX_BLOB_CHUNK_BYTES + 5)
INFO = BlobInfo("update.1.a", hash_blob(DATA), len(DATA), 1, 1, 0)


def write_ranges(directory, chunk_ranges):
    """Return the storage, and the next offset after each write."""

    async def write_chunks():
        storage, next_offsets = blob_storage.BlobStorage(directory, Disk(), {}, StoreSettings()), []
        await storage.load_files()
        for start_index, stop_index in chunk_ranges:
            start, stop = start_index * MAX_BLOB_CHUNK_BYTES, stop_index * MAX_BLOB_CHUNK_BYTES
            next_offsets.append(await storage.write_chunk(INFO, start, DATA[start:stop], 0, rules=None))
            offsets = range(0, next_offsets[-1], MAX_BLOB_CHUNK_BYTES)
            chunks = [await storage.read_written_chunk(INFO, offset) for offset in offsets]
            assert b"".join(chunks) == DATA[: next_offsets[-1]]
        return storage, next_offsets

    return asyncio.run(write_chunks())


def test_overlapping_request_adds_its_new_chunks_and_one_after_a_gap_is_ignored(tmp_path):
    storage, next_offsets = write_ranges(tmp_path, [(0, 1), (0, 3), (4, 5), (1, 2), (2, 5), (3, 6)])
    assert next_offsets == [*(index * MAX_BLOB_CHUNK_BYTES for index in (1, 3, 3, 3, 5)), len(DATA)]
    assert blob_format.is_blob_intact(storage.index.blobs[INFO.key])


@pytest.mark.parametrize(("max_chunk_count", "written_chunk_count"), [(1, 2), (3, 0)])
def test_chunks_are_buffered_only_within_the_limit(
    tmp_path, monkeypatch, max_chunk_count, written_chunk_count
):
    monkeypatch.setattr(blob_storage, "_MAX_UNWRITTEN_BYTES", max_chunk_count * MAX_BLOB_CHUNK_BYTES)
    storage, _ = write_ranges(tmp_path, [(0, 1), (1, 2), (2, 3)])
    [upload] = storage.partial_uploads.values()
    assert upload.written_offset == written_chunk_count * MAX_BLOB_CHUNK_BYTES


@pytest.mark.parametrize("is_restarted", [False, True])
def test_any_range_is_read_and_verified(tmp_path, is_restarted):
    blob = write_ranges(tmp_path, [(0, 4), (4, 6)])[0].index.blobs[INFO.key]
    if is_restarted:
        [blob] = blob_format.scan_records(blob.path).blobs
    block_bytes = MAX_BLOB_CHUNK_BYTES if is_restarted else RANGE_BLOCK_BYTES
    corrupt_offset, generator = 3 * MAX_BLOB_CHUNK_BYTES + 500_000, random.Random(0)
    with blob.path.open("r+b") as file:
        file.seek(blob.data_offset + corrupt_offset)
        file.write(bytes([DATA[corrupt_offset] ^ 1]))
    for _ in range(100):
        start, byte_count = generator.randrange(len(DATA)), generator.randrange(1, 2 * MAX_BLOB_CHUNK_BYTES)
        stop = start + byte_count
        is_corrupt = start // block_bytes <= corrupt_offset // block_bytes <= (stop - 1) // block_bytes
        data = blob_format.read_chunk(blob, start, max_byte_count=byte_count)
        assert (data and bytes(data)) == (None if is_corrupt else DATA[start:stop])


@pytest.mark.parametrize("byte_count", [1000, 2 * MAX_BLOB_CHUNK_BYTES])
def test_copy_that_skips_validation_is_refused_if_its_digest_differs(tmp_path, byte_count):
    async def write_other_bytes():
        storage = blob_storage.BlobStorage(tmp_path, Disk(), {}, StoreSettings())
        await storage.load_files()
        info = replace(INFO, digest=hash_blob(DATA[:byte_count]), byte_count=byte_count)
        with pytest.raises(InputError, match="has digest"):
            await storage.write_chunk(info, 0, DATA[1 : byte_count + 1], 0, rules=None)
        assert not storage.index.blobs

    asyncio.run(write_other_bytes())


def test_requests_over_tls_have_one_chunk_and_a_third_copy_has_the_norms(tmp_path, monkeypatch):
    upload_chunk, request_sizes = UploadReceiver.upload_chunk, []

    async def record_request(receiver, peer, chunk):
        request_sizes.append(len(chunk.data))
        return await upload_chunk(receiver, peer, chunk)

    async def scenario(cluster):
        keys = [(await cluster.submit_update(f"u{index}"))[1] for index in range(4)]
        assert max(request_sizes) == MAX_BLOB_CHUNK_BYTES
        indexes = [
            service._index.blobs for name, service in cluster.services.items() if name in cluster.stores
        ]
        await wait_until(lambda: all(keys[0] in index for index in indexes))
        norms, *other_norms = (index[keys[0]].info.norms for index in indexes)
        assert any(norms)
        assert other_norms == [pytest.approx(norms)] * 2
        with pytest.raises(AccessDeniedError):
            await cluster.member.call_process("store-0", ReadRange(*keys[0], 0, 1))

    monkeypatch.setattr(UploadReceiver, "upload_chunk", record_request)
    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT)


def test_request_must_end_at_a_chunk_boundary_within_its_blob(tmp_path):
    async def scenario(cluster):
        chunk = create_chunk("update.1.a", cluster.create_update()[1])
        for offset, byte_count in (
            (0, MAX_BLOB_CHUNK_BYTES + 1),
            (2 * MAX_BLOB_CHUNK_BYTES, MAX_BLOB_CHUNK_BYTES),
        ):
            with pytest.raises(InputError, match="not a chunk"):
                await cluster.member.call_process(
                    "store-0", replace(chunk, offset=offset, data=bytes(byte_count))
                )

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1)


def test_requests_shrink_to_one_chunk_after_two_slow_calls():
    async def check_window():
        window, request_sizes = ChunkWindow(), []
        for seconds in [0.1] * 8 + [5] * 3:
            request_sizes.append(byte_count := window.choose_request_bytes(allows_ranges=True))
            window.track_call(call := asyncio.create_task(asyncio.sleep(seconds)), byte_count=byte_count)
            await call
            assert window.choose_request_bytes(allows_ranges=False) == MAX_BLOB_CHUNK_BYTES
        assert request_sizes[-3:] == [MAX_BLOB_RANGE_BYTES, 2 * MAX_BLOB_CHUNK_BYTES, MAX_BLOB_CHUNK_BYTES]

    run_in_virtual_time(check_window())


def test_incomplete_upload_is_not_finished(tmp_path):
    async def finish_upload():
        upload = PartialUpload(INFO, tmp_path / "1.partial", DirectWriter(Disk()))
        upload.add_chunks(DATA[:MAX_BLOB_CHUNK_BYTES])
        upload.finish_file()

    with pytest.raises(InputError, match=f"expected {len(DATA)}"):
        asyncio.run(finish_upload())


def test_read_of_a_corrupt_range_withdraws_the_copy(tmp_path):
    async def scenario(cluster):
        _, key = await cluster.submit_update("a")
        blob = cluster.services["store-0"]._index.blobs[key]
        flip_last_bit(blob.path)
        with pytest.raises(NotFoundError):
            await cluster.node.call_process("store-0", ReadRange(*key, blob.info.byte_count - 10, 10))
        assert cluster.get_metric("store-0", "corrupt_blobs_total") == 1

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT, store_count=1)
