"""Faults during transfers on bulk connections, which these tests use for blobs of any size."""

import re

import msgspec
import pytest

from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.tensors import decode_tensors
from bodega.transport.bulk import channels
from bodega.transport.tensors import download_model
from bodega.transport.uploads import upload_blob
from tests.simulation.test_store_scenarios import (
    SHAPE,
    check_scenario,
    create_update,
    import_servers,  # noqa: F401 - An autouse fixture that `use_small_chunks` needs.
    use_small_chunks,
)

CHUNK_BYTES = 8


def count_uploaded_chunks(frame):
    """Read the length of the `data` field, which is a MessagePack bin 8 or bin 32."""
    match = re.search(rb"\xa4data(?:\xc4|\xc6\0\0\0)(.)", frame, re.DOTALL)
    return -(-match[1][0] // CHUNK_BYTES) if match else 0


@pytest.mark.parametrize("request_name", [b"UploadChunk", b"ReadChunk"])
@pytest.mark.parametrize("fault", ["kill", "power loss", "pause"])
@pytest.mark.parametrize("role", ["store", "gateway"])
def test_transfer_resumes_within_seconds(monkeypatch, role, fault, request_name):
    async def scenario(cluster, member):
        router, data, request_times = member.router, create_update(cluster, ["text"]), []

        def inject_fault():
            channel = max(router.bulk_channels.list_channels(), key=lambda channel: channel.receive_time)
            server = cluster.servers[(channel.process if role == "store" else channel.hop).name]
            if fault == "pause":
                server.set_paused(True)
            else:
                server.kill(loses_power=fault == "power loss")

        def count_frame(source, destination, frame):
            if source == member.name and request_name in frame:
                for _ in range(max(1, count_uploaded_chunks(frame), bytes(frame).count(b"\xa9ReadChunk"))):
                    request_times.append(cluster.loop.time())
                    if len(request_times) == 80:
                        cluster.loop.call_soon(inject_fault)
            return True

        version = await router.call_leader(GetModelVersion(wait_seconds=30))
        cluster.network.filter_frame = count_frame
        if request_name == b"UploadChunk":
            assert (await upload_blob(router, f"update.{member.session_id}.a", data)).receipts
        else:
            assert decode_tensors(await download_model(router, version)).keys() == decode_tensors(data).keys()
        assert cluster.loop.time() - request_times[79] < 4
        assert len(request_times) <= len(data) / CHUNK_BYTES + 24  # Two windows and the progress queries.

    use_small_chunks(monkeypatch, CHUNK_BYTES)
    monkeypatch.setattr(channels, "MIN_PAYLOAD_BYTES", 1)
    check_scenario(scenario, msgspec.structs.replace(SHAPE, lease_seconds=60.0))


def test_uploads_and_replication_grow_to_four_chunks_per_request(monkeypatch):
    async def scenario(cluster, member):
        chunk_counts = {True: set(), False: set()}  # By whether the member is the sender.

        def count_frame(source, destination, frame):
            if b"UploadChunk" in frame and b"update." in frame:
                chunk_counts[source == member.name].add(count_uploaded_chunks(frame))
            return True

        cluster.network.filter_frame = count_frame
        await upload_blob(member.router, f"update.{member.session_id}.a", create_update(cluster, ["text"]))
        assert 1 in chunk_counts[True]
        assert max(chunk_counts[True]) == max(chunk_counts[False]) == 4

    use_small_chunks(monkeypatch, CHUNK_BYTES)
    monkeypatch.setattr(channels, "MIN_PAYLOAD_BYTES", 1)
    check_scenario(scenario, SHAPE)
