"""A client against shards whose buckets are all on disk."""

import numpy as np
import pytest

from bodega.index.page_cache import ResidencySampler
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.tags import decode_tags
from tests.client.simulated import create_texts, simulate

# One filter line per run, so most lookups of new tags are filter errors.
SETTINGS = {"shard": {"checkpoint_log_bytes": 4096}, "index": {"small_run_bucket_size": 100_000}}


@pytest.fixture(autouse=True)
def cold_page_cache(monkeypatch):
    monkeypatch.setattr(ResidencySampler, "find_uncached", lambda _, extents: np.arange(len(extents)))


@pytest.mark.parametrize("unique_first", [True, False])
@simulate(settings=SETTINGS)
async def test_unread_records_are_trained_once(harness, unique_first):
    texts = create_texts(3000)
    async with harness.create_client(texts[1000:] + texts[2500:], unique_first=unique_first) as client:
        await harness.wait_until(lambda: client.get_statistics().registered_record_count == 2500)
        async with harness.create_client(texts[:2000]) as other:
            await harness.train_all(other, max_records=500, batch_size=500)
        await harness.train_all(client, max_records=200, batch_size=200)
    claims = harness.list_requests(client, ClaimTags)
    first_tags, later_tags = (
        {tag.tobytes() for c in claims if c.skip_disk_reads == flag for tag in decode_tags(c.tags)}
        for flag in (True, False)
    )
    assert len(first_tags & later_tags) > 500
    await harness.check_model(texts)
