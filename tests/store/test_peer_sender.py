"""The chunks that are queued for a hung peer share one timeout."""

import asyncio
from types import SimpleNamespace

import pytest

from bodega.protocol.errors import OutcomeUnknownError, RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.upload_messages import UploadChunk, UploadProgress
from bodega.protocol.topology import Topology
from bodega.store.peer_sender import PeerSender
from bodega.store.settings import StoreSettings
from bodega.transport.progress import ProgressTable
from bodega.transport.transfer_meter import TransferMeter
from tests.virtual_time import run_in_virtual_time

CHUNK = UploadChunk("update.1.a", b"", 2 * MAX_BLOB_CHUNK_BYTES, 0, bytes(MAX_BLOB_CHUNK_BYTES))
PROGRESS = UploadProgress(MAX_BLOB_CHUNK_BYTES)


def create_sender(replies):
    """Each call removes the first of `replies`, or times out if there is none."""

    async def answer_call(timeout_seconds):
        if replies:
            return await asyncio.sleep(2, [replies.pop(0)])
        await asyncio.sleep(timeout_seconds)
        raise OutcomeUnknownError("the peer did not answer")

    router = SimpleNamespace(
        start_call=lambda _peer, _request, seconds: asyncio.create_task(answer_call(seconds)),
        progress=ProgressTable(lambda _: None),
        transfer_meter=TransferMeter(lambda: Topology(1, {}, {})),
    )
    return PeerSender("peer", router, StoreSettings())


async def send_chunks(sender, chunk_count):
    async def send_chunk(member_number):
        return await (
            await sender.start_chunk(member_number, len(CHUNK.data), lambda: asyncio.sleep(0, (CHUNK, None)))
        )

    return await asyncio.gather(*map(send_chunk, range(1, chunk_count + 1)), return_exceptions=True)


def test_queued_chunks_fail_with_the_first_timeout_and_later_ones_are_sent():
    async def check_sender():
        sender = create_sender(replies := [])
        assert [type(result) for result in await send_chunks(sender, 4)] == [RequestRefusedError] * 4
        assert asyncio.get_running_loop().time() == pytest.approx(3, abs=0.1)
        replies += [PROGRESS] * 4
        assert await send_chunks(sender, 4) == [PROGRESS] * 4

    run_in_virtual_time(check_sender())


def test_refusal_of_one_blob_fails_no_queued_chunk():
    async def check_sender():
        refusal, progress = await send_chunks(create_sender(["over the member's quota", PROGRESS]), 2)
        assert (type(refusal), progress) == (RequestRefusedError, PROGRESS)

    run_in_virtual_time(check_sender())
