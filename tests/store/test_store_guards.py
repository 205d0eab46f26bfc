"""A store's refusals, by direct calls of its handlers."""

import errno
from unittest import mock

import pytest
from msgspec.structs import replace

from bodega.protocol.blobs import format_model_blob_name, format_update_blob_name
from bodega.protocol.errors import AccessDeniedError, InputError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.cache_messages import ReadCacheObject
from bodega.protocol.stores.store_messages import CheckBlob, FindBlobs, ReadBlobs, ReadChunk
from bodega.protocol.topology import Topology
from bodega.store import blob_format, blob_storage, reads
from bodega.store.collector import Collector
from tests.store.store_cluster import (
    LARGE_ELEMENT_COUNT,
    SESSION_ID,
    both_sizes,
    create_chunk,
    run_scenario,
    send_chunks,
)
from tests.transport.loopback import MEMBER

BLOB_NAME = format_update_blob_name(SESSION_ID, "update")


async def check_refusal(service, request, expected_message, expected_error=RequestRefusedError):
    with pytest.raises(expected_error, match=expected_message):
        await service.get_handlers()[type(request)](MEMBER, request)


@both_sizes
def test_new_blob_is_refused_with_the_cause(tmp_path, element_count):
    async def scenario(cluster):
        service, data = cluster.services["store-0"], cluster.create_update()[1]
        # For a large blob, the question where to resume.
        chunk = create_chunk(BLOB_NAME, data, len(data) if len(data) > MAX_BLOB_CHUNK_BYTES else 0)
        with mock.patch.object(Collector, "has_ledger_contact", False):
            await check_refusal(service, replace(chunk, blob_name=format_update_blob_name(9, "a")), "ledger")
            service._collector.session_owners[SESSION_ID] = MEMBER.member_number
            await check_refusal(service, chunk, "does not reach the ledger")
        with mock.patch.object(service._storage, "free_byte_count", 0):
            await check_refusal(service, chunk, "low on disk space")
            with pytest.raises(RequestRefusedError, match="low on disk space"):  # A repair is not admitted.
                service._storage._reserve_space(service._receiver._describe_blob(1, chunk), 0)
        topology = service._receiver._router.topology
        with mock.patch.object(service._receiver._router, "topology", Topology(9, {}, topology.replicas)):
            await check_refusal(service, chunk, "takes no new blobs")

    run_scenario(tmp_path, scenario, element_count)


def test_store_answers_nothing_until_it_has_loaded_its_files(tmp_path):
    """It would report blobs as missing that it holds."""

    async def scenario(cluster):
        service, key = cluster.services["store-0"], (BLOB_NAME, bytes(32))
        chunk = create_chunk(BLOB_NAME, cluster.create_update()[1])
        with mock.patch.object(service, "_is_loaded", False):
            for request in (chunk, ReadChunk(*key, 0), ReadBlobs([key]), FindBlobs([key]), CheckBlob(key)):
                await check_refusal(service, request, "is starting")

    run_scenario(tmp_path, scenario)


def test_chunks_and_reads_of_a_large_blob_are_checked(tmp_path, monkeypatch):
    async def scenario(cluster):
        service, data = cluster.services["store-0"], cluster.create_update()[1]
        chunk = create_chunk(BLOB_NAME, data)
        await check_refusal(service, create_chunk(BLOB_NAME, data, 1), "not a chunk", InputError)
        await cluster.member.call_process("store-0", chunk)
        await send_chunks(cluster, BLOB_NAME, data)
        await check_refusal(service, replace(chunk, byte_count=len(data) + 1), "does not have", InputError)

        absent_info = replace(service._receiver._describe_blob(1, chunk), digest=bytes(32))
        with pytest.raises(RequestRefusedError, match="no longer has"):
            service._receiver._sign_blob(absent_info, b"")
        with pytest.raises(LookupError, match="is gone"):
            await service._storage.read_written_chunk(absent_info, 0)

        model_key = format_model_blob_name(0, chunk.digest), chunk.digest
        monkeypatch.setattr(reads, "_MAX_READS_PER_MEMBER", 0)
        with mock.patch.dict(
            service._index.blobs, {model_key: service._index.blobs[BLOB_NAME, chunk.digest]}
        ):
            await check_refusal(service, ReadChunk(*model_key, 0), "reads in progress")

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT)


def test_only_a_lost_file_or_sector_counts_as_a_lost_copy(tmp_path):
    assert blob_format._read_range(tmp_path / "absent", 0, 1) == b""
    with pytest.raises(OSError, match="directory") as failure:
        blob_format._read_range(tmp_path, 0, 1)
    assert failure.value.errno == errno.EISDIR


def test_cache_object_needs_the_token_of_its_blob(tmp_path):
    async def scenario(cluster):
        request = ReadCacheObject(format_model_blob_name(0, bytes(32)), bytes(32), bytes(32), 0)
        await check_refusal(cluster.services["store-0"], request, "token", AccessDeniedError)

    run_scenario(tmp_path, scenario)


def test_error_that_shows_no_damage_is_raised_by_a_load_and_by_a_deletion(tmp_path):
    async def scenario(cluster):
        with pytest.raises(IsADirectoryError):
            cluster.services["store-0"]._storage._load_file(tmp_path, mock.Mock())
        with pytest.raises(IsADirectoryError):
            blob_storage._delete_file(tmp_path)

    run_scenario(tmp_path, scenario)
