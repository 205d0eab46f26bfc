"""Times claims from a process that moves no model bytes, so that its own event loop adds no delay."""

import asyncio
import time

import numpy as np

from bodega.bench.testbed import Testbed
from bodega.client.session import Session
from bodega.protocol.errors import InvariantError
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.shard_messages import ClaimTags, TagState
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_INTERVAL_SECONDS = 0.01
_TAGS_PER_CLAIM = 100


async def measure_claim_p99_ms(testbed: Testbed, duration_seconds: float) -> float:
    [credentials] = testbed.create_members(1)
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    random = np.random.default_rng()
    latencies: list[float] = []

    async def claim_tags(session_id: int) -> float:
        tags = random.integers(0, 2**64, (_TAGS_PER_CLAIM, 2), np.uint64)
        tags[:, 1] = tags[0, 1]
        shard, start_time = int(compute_shards(tags, credentials.manifest.shard_count)[0]), time.monotonic()
        result = await router.call_leader(ClaimTags(shard, session_id, tags.tobytes()))
        if set(result.states) != {TagState.WON}:
            raise InvariantError(f"a claim of new tags got the states {set(result.states)}")
        return time.monotonic() - start_time

    try:
        async with Session(router, credentials.manifest.tags.test_tag) as session:
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                latencies.append(await claim_tags(session.session_id))
                await asyncio.sleep(_INTERVAL_SECONDS)
    finally:
        await router.close()
    return 1000 * float(np.percentile(latencies, 99))
