"""The delay that lets overlapping uploads share one fsync or one replication request."""

import asyncio

from bodega.store.settings import StoreSettings

# About what a batch costs. Above one upload per this time, the delay grows to `commit_interval_seconds`.
# A few members that each wait for their verdict cannot fill a long delay (journal/main-job-throughput.md).
_DELAY_SECONDS_PER_UPLOAD = 0.001


async def delay_next_batch(upload_count: int, settings: StoreSettings) -> None:
    """`upload_count` covers the last batch and the queue. A lone uploader never waits."""
    if upload_count > 1:
        await asyncio.sleep(min(upload_count * _DELAY_SECONDS_PER_UPLOAD, settings.commit_interval_seconds))
