"""Groups a shard's registrations into batches, and computes their answers.

A batch shares a search of the cached buckets and a round of replication, which cost the three replicas as
much as several thousand registered tags. In a crowd a request has fewer, so requests with slack wait for each
other. A large request with slack also waits for a sweep, if it needs many disk reads.
"""

import asyncio
import collections
import functools
from typing import Any, NamedTuple

import numpy as np

from bodega.index.kernel import WordArray, compile_kernel, view_read_only
from bodega.index.registrant_values import SHARED_VALUE
from bodega.index.run_set import PartialLookup
from bodega.index.tag_index import TagIndex
from bodega.protocol.limits import MAX_REGISTER_TAGS
from bodega.protocol.records.tags import TagArray
from bodega.protocol.shard_messages import Sharing, TagState
from bodega.transport.call_times import current_request_suspender

_MAX_DELAY_SECONDS = 0.25
_DELAY_SECONDS_PER_MEMBER = 0.002  # With few others registering, there is nothing to wait for.
_MAX_BATCH_TAG_COUNT = 3 * 2**14  # With its last request, a batch then fits one Raft message of 1 MiB.
_MIN_SWEPT_TAG_COUNT = 256  # Of one request. Fewer random reads are not worth the wait.
_JOINER_RETENTION_SECONDS = 120.0  # Exceeds a request's waits for two sweeps.
_DONE_STATE, _DONE_SHARING = TagState.DONE.value, Sharing.DONE.value


class RegistrationBatch:
    def __init__(self, done: TagIndex, registrants: TagIndex) -> None:
        self.is_due = asyncio.Event()
        self.tag_count = 0
        self._tag_arrays: list[TagArray] = []
        self._done = done
        self._registrants = registrants

    def add_tags(self, tags: TagArray) -> slice:
        """Return their rows in the batch."""
        self._tag_arrays.append(tags)
        self.tag_count += len(tags)
        return slice(self.tag_count - len(tags), self.tag_count)

    def get_lookups(self, rows: slice) -> tuple[PartialLookup, PartialLookup]:
        """Return the lookups in the done index and, valid only for undone tags, in the registrants index."""
        done_lookup, registrants_lookup = self._lookups
        return done_lookup.select_rows(rows), registrants_lookup.select_rows(rows)

    @functools.cached_property
    def _lookups(self) -> tuple[PartialLookup, PartialLookup]:
        arrays = self._tag_arrays
        tags = np.concatenate(arrays) if len(arrays) > 1 else arrays[0]
        done_lookup = self._done.probe_runs(tags)
        undone_rows = np.flatnonzero(done_lookup.values == 0)
        undone_lookup = self._registrants.probe_runs(tags.take(undone_rows, axis=0))
        lookup = PartialLookup.create_empty(len(tags), undone_lookup.flush_number)
        lookup.values[undone_rows], lookup.is_unread[undone_rows], _ = undone_lookup
        return done_lookup, lookup


class RegistrationBatcher:
    def __init__(self, done: TagIndex, registrants: TagIndex) -> None:
        self._loop = asyncio.get_running_loop()
        self._indexes = done, registrants
        self._batch = RegistrationBatch(*self._indexes)
        self._timer: asyncio.TimerHandle | None = None

    async def wait_for_batch(
        self, tags: TagArray, has_slack: bool, member_count: int
    ) -> tuple[RegistrationBatch, slice]:
        """Also return the rows of `tags`. The callers of a batch resume in one iteration of the event loop.

        A request that has spent its slack in a queue still waits, because an overload needs batches most.
        """
        delay_seconds = min(_MAX_DELAY_SECONDS, _DELAY_SECONDS_PER_MEMBER * (member_count - 1))
        batch, has_waiters = self._batch, self._timer is not None
        rows = batch.add_tags(tags)
        is_full = batch.tag_count >= _MAX_BATCH_TAG_COUNT or len(tags) == MAX_REGISTER_TAGS
        if is_full or not has_slack or delay_seconds <= 0:
            self.start_batch()
        elif not has_waiters:
            self._timer = self._loop.call_later(delay_seconds, self.start_batch)
        await batch.is_due.wait()
        return batch, rows

    def start_batch(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._batch.is_due.set()
        self._timer, self._batch = None, RegistrationBatch(*self._indexes)


class LargeJoiners:
    """The members that have recently sent this shard a request that may wait for a sweep.

    A sweep waits longer the more members may add to it. Those with small requests never do.
    """

    def __init__(self) -> None:
        self._request_times: collections.OrderedDict[int, float] = collections.OrderedDict()  # Oldest first.

    def __len__(self) -> int:
        return len(self._request_times)

    def record_request(self, member_number: int) -> None:
        times, now = self._request_times, asyncio.get_running_loop().time()
        times[member_number] = now
        times.move_to_end(member_number)
        while next(iter(times.values())) < now - _JOINER_RETENTION_SECONDS:
            times.popitem(last=False)


async def finish_lookup(
    index: TagIndex, tags: TagArray, lookup: PartialLookup, may_sweep: bool, member_count: int
) -> WordArray:
    """Return the values as of the moment of return. `member_count` members are joining."""
    if may_sweep and np.count_nonzero(lookup.is_unread) >= _MIN_SWEPT_TAG_COUNT:
        async with current_request_suspender.get()():
            await index.sweep_unread_tags(tags, lookup, member_count)
    return await index.lookup_values(tags, is_bulk=True, lookup=lookup)


class Registration(NamedTuple):
    sharing: bytes
    new_tags: TagArray  # Those that get an entry in the registrants index.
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
