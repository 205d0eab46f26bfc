"""An upload's choice of a store, against scripted replies."""

import asyncio
import collections
import random
from unittest.mock import Mock

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.upload_messages import UploadProgress
from bodega.transport.uploads import Upload
from tests.virtual_time import run_in_virtual_time


def test_upload_restarts_at_another_store_if_the_first_repeats_its_offset():
    stores, offsets, receipts = ["stalled", "working"], collections.Counter(), [Mock()]

    async def upload_chunk(store, request):
        """The stalled store has the whole blob but no receipts, and its replication fails every 5 s."""
        await asyncio.sleep(1)
        if request.offset == offsets[store]:
            offsets[store] += len(request.data)
        if store == "stalled" and round(asyncio.get_running_loop().time()) % 5 == 0:
            raise RequestRefusedError("a read of the local copy timed out")
        is_replicated = store == "working" and offsets[store] == request.byte_count
        return UploadProgress(next_offset=offsets[store], receipts=receipts if is_replicated else [])

    async def check_upload():
        router = Mock()
        router.runtime.random = random.Random(0)
        router.topology = Mock(active_stores=stores, rank_stores=lambda _: stores, processes={})
        router.health = Mock(rank_peers=list, is_suspect_for_others=lambda _: False)
        router.progress.is_lagging.return_value = False
        router.start_call = lambda store, request, *_, **__: asyncio.create_task(upload_chunk(store, request))
        upload = Upload(router, "blob", bytes(32), bytes(2 * MAX_BLOB_CHUNK_BYTES))
        assert (await asyncio.wait_for(upload.run(), 30)).receipts == receipts

    run_in_virtual_time(check_upload())
