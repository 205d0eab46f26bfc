import asyncio
from types import SimpleNamespace

import pytest

from bodega.cluster.audit import checks
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.stores.store_messages import BlobChunk, HashBlob, ReadChunk

STORES = ["damaged", "healthy", "silent"]


@pytest.mark.parametrize(("cluster_version", "request_type"), [(5, ReadChunk), (6, HashBlob)])
def test_copies_are_read_concurrently_and_a_silent_store_is_reported_once(cluster_version, request_type):
    running_counts = [0]

    class Audit(checks._Audit):
        async def _iter_needed_blobs(self, summary):
            for index in range(100):
                yield f"blob-{index}", hash_blob(b"data"), STORES

    async def call_leader(*_):
        return SimpleNamespace(cluster_version=cluster_version)

    async def call_process(store, request, *_):
        assert isinstance(request, request_type)
        running_counts.append(running_counts[-1] + 1)
        await asyncio.sleep(0)
        running_counts.append(running_counts[-1] - 1)
        if store == "silent":
            raise OutcomeUnknownError("no answer")
        blob_name = request.key[0] if request_type is HashBlob else request.blob_name
        data = b"other" if (store, blob_name) == ("damaged", "blob-99") else b"data"
        return hash_blob(data) if request_type is HashBlob else BlobChunk(len(data), data)

    topology = SimpleNamespace(
        get_blob_stores=lambda _, stores: stores, active_stores=STORES, get_process_names=lambda _: []
    )
    router = SimpleNamespace(topology=topology, call_leader=call_leader, call_process=call_process)
    asyncio.run(Audit(router, report := checks.AuditReport())._verify_copies(None))

    assert max(running_counts) == checks._MIN_CONCURRENT_COPIES
    assert report.findings == [
        "blob-99 on damaged does not match its digest",
        "silent was not checked from blob-0 on: no answer",
    ]
