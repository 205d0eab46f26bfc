"""A registry process's one subscription to the ledger, which brings the events of all shards that it leads.

One long poll is outstanding at a time. The ledger ends it at once for an expiry, and otherwise after the
common batch interval. If a request needs an event sooner, the poll is replaced by one that does not wait.

Claims with slack wait for the end of that poll. So the claims from all gateways and the events of an interval
make one log write per shard, and one message per peer for all shards.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Iterator

from bodega.protocol.errors import BodegaError, decode_error
from bodega.protocol.ledger_messages import EventBatch, ReadEvents
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.batch_interval import LONG_BATCH_INTERVAL_SECONDS, compute_batch_delay
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.feed import ShardFeed
from bodega.shard.ledger_route import LedgerRoute
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

# A poll ends this long after the batch interval, when the interval's claims and updates have arrived.
_BATCH_OFFSET_SECONDS = 0.05
_MAX_CLAIM_DELAY_SECONDS = 2 * _BATCH_OFFSET_SECONDS  # If the ledger is late, or the clocks disagree.
_MIN_CLAIM_SLACK_SECONDS = 0.5
_MIN_READ_INTERVAL_SECONDS = 0.05
_MAX_READS_PER_SECOND = 1000.0  # Of all processes together, which share the ledger's one core.


class FeedSubscription:
    def __init__(self, context: ServiceContext, count_subscribers: Callable[[], int]) -> None:
        self._context = context
        self._count_subscribers = count_subscribers
        self._feeds: dict[int, ShardFeed] = {}  # By shard.
        self._feeds_changed = ChangeSignal()
        self._is_read_urgent = False
        self._poll_scope: asyncio.Timeout | None = None  # Of the outstanding poll, if that waits.
        self._route = LedgerRoute(context.router, context.process_name)
        self._is_stale = False
        self._batch_due: asyncio.Event | None = None  # While claims wait for it.
        self._long_batch_end_time = -math.inf  # Until then, claims are expected at each long batch interval.

    @contextlib.contextmanager
    def subscribe_feed(self, feed: ShardFeed) -> Iterator[None]:
        self._feeds[feed.shard] = feed
        self._feeds_changed.notify_waiters()
        self.request_read()
        try:
            yield
        finally:
            del self._feeds[feed.shard]

    def request_read(self) -> None:
        """Read the events that the ledger has now, without waiting for the batch interval."""
        self._is_read_urgent = True
        if self._poll_scope is not None:
            self._poll_scope.reschedule(asyncio.get_running_loop().time())
            self._poll_scope = None

    async def wait_for_batch(self, needed_time: float) -> None:
        """Delay a claim whose answer is not needed before `needed_time`."""
        loop = asyncio.get_running_loop()
        if needed_time - loop.time() >= LONG_BATCH_INTERVAL_SECONDS:
            self._long_batch_end_time = loop.time() + 2 * LONG_BATCH_INTERVAL_SECONDS
        if needed_time - loop.time() >= _MIN_CLAIM_SLACK_SECONDS:
            if self._batch_due is None or self._batch_due.is_set():
                self._batch_due = asyncio.Event()
                loop.call_later(_MAX_CLAIM_DELAY_SECONDS, self._batch_due.set)
            await self._batch_due.wait()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await self._feeds_changed.wait_until(lambda: self._feeds)
            start_time, is_urgent, self._is_read_urgent = loop.time(), self._is_read_urgent, False
            unix_time = self._context.runtime.get_unix_time()
            try:
                async with asyncio.timeout(None) as scope:
                    self._poll_scope = None if is_urgent else scope
                    await self._read_events(
                        0.0 if is_urgent else compute_batch_delay(unix_time - _BATCH_OFFSET_SECONDS)
                    )
            except TimeoutError:
                continue
            finally:
                self._poll_scope = None
            if self._batch_due is not None:
                self._batch_due.set()
                self._batch_due = None
                for _ in range(2):  # The claims reach their shards' batchers, which then evaluate them.
                    await asyncio.sleep(0)
            for feed in self._feeds.values():
                feed.propose_due_events()
            interval_seconds = max(
                _MIN_READ_INTERVAL_SECONDS, self._count_subscribers() / _MAX_READS_PER_SECOND
            )
            await asyncio.sleep(max(0.0, start_time + interval_seconds - loop.time()))

    async def _read_events(self, wait_seconds: float) -> None:
        cursors = {feed: cursor for feed in self._feeds.values() if (cursor := feed.get_cursor())}
        router = self._context.router
        may_relay = any(map(router.health.is_suspect, router.topology.replicas[LEDGER_GROUP]))
        try:
            request = ReadEvents(
                list(cursors.values()), wait_seconds, may_relay or self._is_stale, router.topology.version
            )
            reply = await self._route.read_events(request, self._feeds)
        except BodegaError as error:
            if not self._is_stale:
                logger.warning("the ledger feed is stale: %s", error)
            self._is_stale = self._is_read_urgent = True
            return
        self._is_stale = False
        empty_batch = EventBatch(reply.ledger_position, [], reply.mark)
        expects_long_batch = asyncio.get_running_loop().time() < self._long_batch_end_time
        for feed in cursors:
            if feed.shard in reply.refusals:
                feed.record_refusal(decode_error(reply.refusals[feed.shard]))
            else:
                feed.add_batch(reply.batches.get(feed.shard, empty_batch), expects_long_batch)
                self._is_read_urgent |= feed.read_position < reply.ledger_position
