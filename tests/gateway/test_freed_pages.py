"""How a gateway reads the freed tags of its members from the shards."""

import asyncio
import random
from unittest import mock

import numpy as np

from bodega.gateway.freed_pages import FreedPages, FreedTagCursor
from bodega.protocol.shard_messages import FreedTagPage
from tests.gateway.test_queues import run_in_virtual_time


def create_pages(shard_count, page):
    router = mock.Mock(
        call_process=mock.AsyncMock(return_value=page), start_background_task=asyncio.create_task
    )
    router.runtime.random = random.Random(0)
    pages = FreedPages(router, mock.Mock(), shard_count)
    pages.stop_positions[:] = page.position
    return pages, router.call_process


def test_members_share_one_request_per_shard_and_get_only_their_own_tags():
    async def run_scenario():
        pages, call_process = create_pages(3, FreedTagPage(b"", 9, holder_fingerprints={2: b"abcd"}))
        cursors = [FreedTagCursor(member_number, 3) for member_number in range(1, 101)]
        replies = await asyncio.gather(*map(pages.read_pages, cursors))
        assert [len(call.args[1].registrants) for call in call_process.call_args_list] == [200] * 3
        assert [len(reply) for reply in replies] == [0, 3] + [0] * 98
        assert replies[1][0].fingerprints == b"abcd"
        # A member's position passes its own tags only once it has acknowledged the reply.
        assert [cursor.positions.tolist() for cursor in cursors[:2]] == [[9] * 3, [0] * 3]

    run_in_virtual_time(run_scenario())


def test_member_with_many_tags_gets_bounded_replies_and_few_pages_are_read_twice():
    async def run_scenario():
        pages, call_process = create_pages(40, FreedTagPage(bytes(2**17), 9))
        cursor, positions = FreedTagCursor(1, 40), np.zeros(40, "<u8")
        pages.start_turn(cursor)
        while cursor.has_turn:
            reply = await pages.read_pages(cursor)
            assert len(reply) == 2
            positions[list(reply)] = 9
            cursor.acknowledge_positions(positions.tobytes())
        assert positions.all()
        assert call_process.call_count < 2 * 40

    run_in_virtual_time(run_scenario())
