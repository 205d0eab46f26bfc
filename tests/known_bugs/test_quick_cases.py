"""Open bugs that need no namespaces. README.md lists them all."""

import pytest

from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.tags import decode_tags
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.client.simulated import create_texts, simulate


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("K72: without shuffling, consecutive claims reveal the source's order")
@simulate(shard_count=1)
async def test_claims_hide_the_order_of_the_source(harness):
    texts = create_texts(200)
    source_indexes = {tag.tobytes(): index for index, tag in enumerate(compute_simulated_tags(texts))}
    async with harness.create_client(texts, shuffle=False) as client:
        await harness.train_all(client)
    first_indexes, *_, last_indexes = (
        [source_indexes[tag.tobytes()] for tag in decode_tags(claim.tags)]
        for claim in harness.list_requests(client, ClaimTags)
    )
    assert max(first_indexes) > min(last_indexes)
