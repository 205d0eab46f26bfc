"""Acceptances with the largest ranges reach the shard in entries that its log takes."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.history import START_MARK
from bodega.protocol.ledger_messages import UpdateAccepted
from bodega.protocol.limits import MAX_UPDATE_RECORDS
from bodega.raft.settings import MAX_COMMAND_BYTES
from bodega.shard.feed import ShardFeed
from bodega.shard.state import ApplyEvents
from tests.ledger.mean_ledger import Ledger


@pytest.mark.parametrize("refusal_count", [0, 2])
@pytest.mark.parametrize("events_per_read", [1, 5])
def test_largest_acceptance_gets_its_own_log_entry(tmp_path, events_per_read, refusal_count):
    range_counts = [28_000, MAX_UPDATE_RECORDS, 60_000, MAX_UPDATE_RECORDS, 1]
    events = [UpdateAccepted(1, number, bytes(8 * count)) for number, count in enumerate(range_counts, 1)]
    state, commands = Ledger(tmp_path).state, []
    start_position = state.live.position
    refusals = [RequestRefusedError("the log is full")] * refusal_count

    def propose_command(command):
        if refusals:
            raise refusals.pop()
        commands.append(command)

    async def copy_events():
        progress = SimpleNamespace(ledger_position=start_position, mark=START_MARK)
        feed = ShardFeed(0, progress, SimpleNamespace(propose_command=propose_command), bool)
        for read_count in range(20):
            for event in events[read_count * events_per_read :][:events_per_read]:
                state.live.position += 1
                state.live.feeds[0].events.append((state.live.position, event))
            if cursor := feed.get_cursor():
                feed.add_batch(state.read_events(0, cursor.read_position))
            if read_count:  # The first batch stays in the buffer.
                feed.join_round()

    asyncio.run(copy_events())
    assert max(map(len, commands)) <= MAX_COMMAND_BYTES
    batches = [msgspec.msgpack.decode(command, type=ApplyEvents).batch for command in commands]
    assert [event for batch in batches for event in batch.events] == events
    assert [batch.ledger_position - start_position for batch in batches] == [
        batch.events[-1].update_number for batch in batches
    ]
