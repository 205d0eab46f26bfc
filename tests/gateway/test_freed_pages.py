"""The size of a gateway's cache of freed tags."""

import asyncio
from unittest import mock

import numpy as np

from bodega.gateway.freed_pages import FreedPages
from bodega.protocol.shard_messages import FreedTagPage


def test_polls_with_distinct_positions_are_served_from_a_bounded_cache():
    async def run_scenario():
        fingerprints = bytes(2**18)
        page = FreedTagPage(b"", 2**16, False, {1: fingerprints})
        router = mock.Mock(
            call_process=mock.AsyncMock(return_value=page), start_background_task=asyncio.create_task
        )
        cache = FreedPages(router, mock.Mock(), 1)
        cache.stop_positions[0] = page.position
        for position in range(1000):
            pages = await cache.read_pages(1, np.array([position], np.uint64))
            assert pages[0].fingerprints == fingerprints
        assert 0 < len(cache._pages) * len(fingerprints) <= 64 * 2**20

    asyncio.run(run_scenario())
