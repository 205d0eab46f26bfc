import asyncio
from types import SimpleNamespace

from bodega.cluster.audit import checks
from bodega.protocol.errors import OutcomeUnknownError

STORES = ["damaged", "healthy", "silent"]


def test_copies_are_read_concurrently_and_a_silent_store_is_reported_once():
    running_counts = [0]

    class Audit(checks._Audit):
        async def _iter_needed_blobs(self, summary):
            for index in range(100):
                yield f"blob-{index}", b"digest", STORES

        async def _compute_blob_digest(self, store, blob_name, digest):
            running_counts.append(running_counts[-1] + 1)
            await asyncio.sleep(0)
            running_counts.append(running_counts[-1] - 1)
            if store == "silent":
                raise OutcomeUnknownError("no answer")
            return b"other" if (store, blob_name) == ("damaged", "blob-99") else digest

    router = SimpleNamespace(topology=SimpleNamespace(get_blob_stores=lambda _, stores: stores))
    asyncio.run(Audit(router, report := checks.AuditReport())._verify_copies(None))

    assert max(running_counts) == checks._MAX_CONCURRENT_COPIES
    assert report.findings == [
        "blob-99 on damaged does not match its digest",
        "silent was not checked from blob-0 on: no answer",
    ]
