"""A server collects old reference cycles by their number, so a transfer must leave none with its payload."""

import asyncio
import gc

from bodega.protocol.stores.store_messages import BlobChunk
from bodega.transport.blobs import BlobReader
from bodega.transport.uploads import Upload, upload_blob
from tests.store.store_cluster import LARGE_ELEMENT_COUNT, run_scenario
from tests.store.test_retention import upload_model


def count_cyclic_garbage(*classes):
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        gc.collect()
        return sum(isinstance(value, classes) for value in gc.garbage)
    finally:
        gc.set_debug(0)
        gc.garbage.clear()


def test_a_servers_read_and_upload_leave_no_payload_in_a_cycle(tmp_path):
    class Payload(bytearray):
        pass

    async def scenario(cluster):
        [location] = (await upload_model(cluster, 0)).weight_locations
        gc.collect()
        gc.disable()
        try:
            data = Payload(await BlobReader(cluster.node, node="node").read_blob(location))
            await upload_blob(cluster.node, location.name, data, node="node")
            del data
            await asyncio.sleep(0)
            assert count_cyclic_garbage(Payload, BlobChunk, Upload) == 0
        finally:
            gc.enable()

    run_scenario(tmp_path, scenario, LARGE_ELEMENT_COUNT)
