"""The interval between claim batches follows the duration of their replication."""

import asyncio

import numpy as np
import pytest

from bodega.protocol.shard_messages import ClaimTags
from bodega.shard.batching import ClaimBatcher
from bodega.shard.settings import ShardSettings
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize(
    ("caller_count", "round_seconds", "expected_seconds"),
    [(8, 0.001, 0.008), (8, 0.004, 0.012), (8, 0.010, 0.016), (1, 0.004, 0.004), (24, 0.004, 0.004)],
)
def test_interval_between_batches(caller_count, round_seconds, expected_seconds):
    batch_times = []

    async def run_callers():
        loop, batcher = asyncio.get_running_loop(), ClaimBatcher(ShardSettings())

        async def evaluate_batch(claims):
            batch_times.append(loop.time())
            loop.call_later(round_seconds, lambda: [claim.reply.set_result(None) for claim in claims])

        async def submit_claims():
            for _ in range(10):
                await batcher.submit_claim(1, ClaimTags(0, 1, bytes(16)), None)

        task = asyncio.create_task(batcher.run(evaluate_batch))
        await asyncio.gather(*(submit_claims() for _ in range(caller_count)))
        task.cancel()

    run_in_virtual_time(run_callers())
    assert np.diff(batch_times)[2:] == pytest.approx(expected_seconds, abs=0.0005)
