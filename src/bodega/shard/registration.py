"""Groups a shard's registrations into rounds of replication, and computes their answers.

A round costs the three replicas as much as several thousand registered tags. In a crowd a request has fewer,
so requests with slack wait for each other.
"""

import asyncio
from typing import Any, NamedTuple

import numpy as np

from bodega.index.kernel import WordArray, compile_kernel, view_read_only
from bodega.index.manifest import SHARED_VALUE
from bodega.protocol.limits import MAX_REGISTER_TAGS
from bodega.protocol.shard_messages import Sharing, TagState
from bodega.protocol.tags import TagArray

_MAX_DELAY_SECONDS = 0.25
_DELAY_SECONDS_PER_MEMBER = 0.002  # With few others registering, there is nothing to wait for.
_DONE_STATE, _DONE_SHARING = TagState.DONE.value, Sharing.DONE.value


class RegistrationBatcher:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._is_due = asyncio.Event()
        self._tag_count = 0
        self._timer: asyncio.TimerHandle | None = None

    async def wait_for_batch(self, tag_count: int, needed_time: float, member_count: int) -> None:
        """The callers of one batch resume in one iteration of the event loop. `member_count` are joining."""
        delay_seconds = min(_MAX_DELAY_SECONDS, _DELAY_SECONDS_PER_MEMBER * (member_count - 1))
        self._tag_count += tag_count
        is_due, has_waiters = self._is_due, self._timer is not None
        if self._tag_count >= MAX_REGISTER_TAGS or not 0 < delay_seconds <= needed_time - self._loop.time():
            self.start_batch()
            if not has_waiters:
                return
        elif not has_waiters:
            self._timer = self._loop.call_later(delay_seconds, self.start_batch)
        await is_due.wait()

    def start_batch(self) -> None:
        self._tag_count = 0
        if self._timer is not None:
            self._timer.cancel()
            self._is_due.set()
            self._timer, self._is_due = None, asyncio.Event()


class Registration(NamedTuple):
    sharing: bytes
    new_tags: TagArray  # Those whose value in the registrants index changes.
    previous_registrants: WordArray  # Of `new_tags`. 0 for a tag that no member had registered.


def classify_tags(states: Any, undone_tags: TagArray, registrants: WordArray, own_value: int) -> Registration:
    """`states` has a TagState for each tag of a request, and `registrants` a value for each undone one."""
    sharing, new_tags = np.empty(len(states), np.uint8), np.empty_like(undone_tags)
    previous = np.empty_like(registrants)
    count = _classify_tags(
        states, view_read_only(undone_tags), registrants, np.uint64(own_value), sharing, new_tags, previous
    )
    return Registration(sharing.tobytes(), view_read_only(new_tags[:count]), previous[:count])


@compile_kernel
def _classify_tags(
    states: Any,
    undone_tags: TagArray,
    registrants: WordArray,
    own_value: np.uint64,
    sharing: Any,
    new_tags: TagArray,
    previous_registrants: WordArray,
) -> int:
    row = count = 0
    for index in range(len(states)):
        if states[index] == _DONE_STATE:
            sharing[index] = _DONE_SHARING
            continue
        registrant = registrants[row]
        sharing[index] = (registrant != own_value) & (registrant != 0)
        new_tags[count, 0], new_tags[count, 1] = undone_tags[row, 0], undone_tags[row, 1]
        previous_registrants[count] = registrant
        count += (registrant != own_value) & (registrant != np.uint64(SHARED_VALUE))
        row += 1
    return count
