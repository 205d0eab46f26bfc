"""A task ends before its offset ranges can outgrow a frame."""

import msgspec

from bodega.client.training import range_budget
from bodega.protocol.ledger_messages import AcceptUpdate
from tests.client.simulated import create_texts, simulate


@simulate(shard_count=1)
async def test_fragmented_updates_stay_within_the_byte_limit(harness, monkeypatch):
    monkeypatch.setattr(range_budget, "MAX_CLAIMS_BYTES", 2500)
    monkeypatch.setattr("bodega.client.connection.submission._MAX_ATTACHED_RANGE_BYTES", 0)
    texts, task_sizes, offsets = create_texts(1000), [], {}
    async with harness.create_client(texts) as client:
        async for task in client.iter_tasks(500):
            trained_texts, task_size = [], 0
            async for batch in task.iter_batches(1):
                task_size += 1
                offset = offsets.setdefault(batch.record_indexes[0], len(offsets))
                if offset % 2 == len(task_sizes) % 2:
                    trained_texts += batch.texts
                else:
                    batch.mark_untrained()
            await task.submit(harness.compute_delta(trained_texts))
            task_sizes.append(task_size)
    assert task_sizes[0] == 500
    assert (
        max(len(msgspec.msgpack.encode(r.claims)) for r in harness.list_requests(client, AcceptUpdate))
        <= 2500
    )
    await harness.check_model(texts)
