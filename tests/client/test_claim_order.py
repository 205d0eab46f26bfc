"""The order of a claim's tags, and that of the claims, must not be that of the source."""

import asyncio

import numpy as np
import pytest

from bodega.protocol.records.tags import decode_tags
from bodega.protocol.shard_messages import ClaimTags
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.client.simulated import LEASE_SECONDS, create_texts, simulate


@simulate(shard_count=1)
async def test_claims_are_sorted_by_tag_without_shuffling(harness):
    texts, record_indexes = create_texts(200), []
    async with harness.create_client(texts + texts, shuffle=False) as client:
        async for task in client.iter_tasks(1000):
            async for batch in task.iter_batches(100):
                if not record_indexes:  # The next session claims this batch again.
                    harness.disconnect(client)
                    await asyncio.sleep(3 * LEASE_SECONDS)
                    harness.reconnect_all()
                record_indexes += batch.record_indexes
            await task.submit(harness.compute_delta(texts))
        assert client.get_statistics().session_count == 2
    assert record_indexes == list(range(200))
    for claim in harness.list_requests(client, ClaimTags):
        tag_words = decode_tags(claim.tags)[:, 0].tolist()
        assert tag_words == sorted(tag_words)


@pytest.mark.parametrize("shuffle", [True, False])
@pytest.mark.parametrize(("record_count", "max_records"), [(200, 20), (16_000, 1000)])
@simulate(shard_count=1)
async def test_sequence_of_claims_hides_the_order_of_the_source(harness, shuffle, record_count, max_records):
    texts = create_texts(record_count)
    source_indexes = {tag.tobytes(): index for index, tag in enumerate(compute_simulated_tags(texts))}
    async with harness.create_client(texts, shuffle=shuffle) as client:
        await harness.train_all(client, max_records, batch_size=max_records)
    pairs = [
        (claim_number, source_indexes[tag.tobytes()])
        for claim_number, claim in enumerate(harness.list_requests(client, ClaimTags))
        for tag in decode_tags(claim.tags)
    ]
    assert abs(np.corrcoef(np.transpose(pairs))[0, 1]) < 0.3


@simulate(shard_count=1)
async def test_updates_that_share_a_claim_hide_the_order_of_the_source(harness):
    tasks = []
    async with harness.create_client(create_texts(400), shuffle=False) as client:
        client._engine.set_demand(400)
        await harness.wait_until(lambda: client.get_statistics().hot_record_count == 400, 30)
        async for task in client.iter_tasks(50):
            tasks.append([index async for batch in task.iter_batches(8) for index in batch.record_indexes])
            await task.submit(harness.compute_delta(create_texts(50)))
    assert len(tasks) == 8
    assert all(indexes == sorted(indexes) and indexes[-1] - indexes[0] > 200 for indexes in tasks)
