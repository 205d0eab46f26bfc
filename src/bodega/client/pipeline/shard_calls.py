"""Accounting of calls in flight, so that an unreachable shard does not use up a concurrency limit."""

import asyncio
import dataclasses
from collections.abc import Callable

import numpy as np

from bodega.client.pipeline.backlog import Stage
from bodega.client.pipeline.record_queue import Entries


@dataclasses.dataclass(eq=False)
class ShardCall:
    stage: Stage  # From which the entries were taken.
    shard: int
    entries: Entries
    tag_count: int  # The initial number of entries. A claim may add their duplicates.
    stall_timer: asyncio.TimerHandle = dataclasses.field(init=False)
    is_stalled: bool = False
    is_answered: bool = False  # Or given up.


class ShardCalls:
    """A call is active until it is answered or has stalled. A stalled call still awaits its answer."""

    def __init__(self, shard_count: int, on_stall: Callable[[], None]) -> None:
        self.calls: list[ShardCall] = []
        self.active_call_count = 0
        self.active_record_count = 0
        self.stalled_call_counts = np.zeros(shard_count, np.int64)
        self._on_stall = on_stall

    @property
    def stalled_shard_count(self) -> int:
        return int(np.count_nonzero(self.stalled_call_counts))

    def add_call(self, stage: Stage, shard: int, entries: Entries, stall_seconds: float) -> ShardCall:
        call = ShardCall(stage, shard, entries, len(entries))
        call.stall_timer = asyncio.get_running_loop().call_later(stall_seconds, self._mark_stalled, call)
        self.calls.append(call)
        self.active_call_count += 1
        self.active_record_count += len(entries)
        return call

    def remove_call(self, call: ShardCall) -> None:
        call.stall_timer.cancel()
        call.is_answered = True
        self.calls.remove(call)
        if call.is_stalled:
            self.stalled_call_counts[call.shard] -= 1
        else:
            self._deactivate_call(call)

    def remove_all_calls(self) -> list[ShardCall]:
        calls = list(self.calls)
        for call in calls:
            self.remove_call(call)
        return calls

    def _mark_stalled(self, call: ShardCall) -> None:
        call.is_stalled = True
        self.stalled_call_counts[call.shard] += 1
        self._deactivate_call(call)
        self._on_stall()

    def _deactivate_call(self, call: ShardCall) -> None:
        self.active_call_count -= 1
        self.active_record_count -= call.tag_count
