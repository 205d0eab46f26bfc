"""Limits members' transfers while model versions are late, so that folds get the links and the disks.

A late version shows that something is saturated, and the store's recent rate shows how much that can carry.
Until a version is late, no request waits. See journal/admission.md.
"""

import asyncio
import collections
import logging
import math
from collections.abc import Callable
from typing import Any

from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES
from bodega.protocol.model.version_cadence import count_updates_per_version
from bodega.protocol.process_messages import RequestCredit
from bodega.protocol.request import Request
from bodega.protocol.stores.store_messages import ReadChunk, ReadChunks, ReadRange, ReadRanges
from bodega.store.collector import Collector
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

_LATE_SECONDS = 8.0  # Since a version became due.
# A steady backlog reaches twice the size of a version. It is no overload if each fold has a long fixed time.
_BACKLOG_GROWTH_FACTOR = 2.5
_MAX_BACKLOG_VERSIONS = 6  # Of the usual size, which is a sixteenth of a round.
_MIN_MEMBER_COUNT = 16  # Beside fewer members' connections, a fold gets enough of the link.
_MEASUREMENT_SECONDS = 5.0
_MIN_BYTES_PER_SECOND = 2 * 2**20
# Fractions of the measured rate: when a version becomes late, if it stays late, and after its publication.
_LATE_FRACTION, _MIN_FRACTION, _RESUMED_FRACTION = 0.9, 0.5, 0.95
_DECAY_PER_SECOND, _GROWTH_PER_SECOND = 0.97, 1.01
# Unsent replies and copies beyond _MAX_UNSENT_SECONDS of the rate drain in _DRAIN_SECONDS. Their receiver may
# have stopped reading, so they reduce the rate only to a fraction.
_MAX_UNSENT_SECONDS, _DRAIN_SECONDS, _MIN_DRAINING_FRACTION = 0.5, 2.0, 0.2
_RELEASE_SECONDS = 10.0  # Without a queue.
_TURN_UPDATE_COUNT = 4  # A turn covers a task's upload and the next task's download.


class BacklogMonitor:
    def __init__(self) -> None:
        self._aggregated_count: int | None = None
        self._last_version_size = 0
        self._due_time = math.inf  # Of the next version.

    def record_backlog(
        self, now: float, aggregated_count: int, pending_count: int, version_size: int
    ) -> bool:
        """Return whether the next version is late. It is due once `version_size` updates are pending."""
        if self._aggregated_count not in (None, aggregated_count):
            self._last_version_size = aggregated_count - (self._aggregated_count or 0)
            self._due_time = math.inf
        self._aggregated_count = aggregated_count
        self._due_time = min(self._due_time, now) if pending_count >= version_size else math.inf
        max_count = min(
            max(2 * version_size, _BACKLOG_GROWTH_FACTOR * self._last_version_size),
            _MAX_BACKLOG_VERSIONS * version_size,
        )
        return pending_count >= max_count and now - self._due_time >= _LATE_SECONDS


class PacingRule:
    """The rate for one store."""

    def __init__(self) -> None:
        self.bytes_per_second = math.inf
        self._samples: collections.deque[tuple[float, int]] = collections.deque()  # Time and byte count.
        self._was_late = False
        self._capacity = 0.0  # The measured rate when a version last became late.
        self._queue_time = -math.inf  # When members last competed for the rate.

    def update_rate(
        self, now: float, byte_count: int, is_late: bool, member_count: int, has_queue: bool
    ) -> None:
        """`byte_count` is cumulative, and `member_count` is that of the members with a recent transfer."""
        samples = self._samples
        elapsed_seconds = now - samples[-1][0] if samples else 0.0
        samples.append((now, byte_count))
        while len(samples) > 2 and now - samples[1][0] >= _MEASUREMENT_SECONDS:
            samples.popleft()
        measured_rate = (byte_count - samples[0][1]) / max(now - samples[0][0], _MEASUREMENT_SECONDS)
        is_contended = member_count >= _MIN_MEMBER_COUNT
        if self.bytes_per_second == math.inf:
            if not (is_late and is_contended and measured_rate >= _MIN_BYTES_PER_SECOND):
                return
            self._capacity, self._was_late, self._queue_time = 0.0, False, now
        if not is_late:
            grown_rate = self.bytes_per_second * _GROWTH_PER_SECOND**elapsed_seconds
            rate = max(_RESUMED_FRACTION * self._capacity, grown_rate)
        elif self._was_late:
            rate = max(
                _MIN_FRACTION * self._capacity, self.bytes_per_second * _DECAY_PER_SECOND**elapsed_seconds
            )
        else:  # A rate that this rule has imposed says little about the capacity.
            self._capacity = max(measured_rate, _RESUMED_FRACTION * self._capacity)
            rate = _LATE_FRACTION * self._capacity
        self._was_late = is_late
        if has_queue and is_contended:
            self._queue_time = now
        is_released = now - self._queue_time >= _RELEASE_SECONDS
        self.bytes_per_second = math.inf if is_released else max(rate, _MIN_BYTES_PER_SECOND)


def subtract_unsent_bytes(bytes_per_second: float, unsent_byte_count: int) -> float:
    """Return the rate for new grants. Unsent bytes show that earlier ones have exceeded the link's rate."""
    excess_bytes = max(0.0, unsent_byte_count - _MAX_UNSENT_SECONDS * bytes_per_second)
    return max(_MIN_DRAINING_FRACTION * bytes_per_second, bytes_per_second - excess_bytes / _DRAIN_SECONDS)


class TransferPacing:
    def __init__(self, context: ServiceContext, collector: Collector, update_byte_count: int) -> None:
        self._node = context.config.name
        self._collector = collector
        self._credits = context.credits
        self._health = context.router.health
        self._pacer = pacer = context.credits.pacer
        pacer.turn_bytes = _TURN_UPDATE_COUNT * max(update_byte_count, MAX_BLOB_RANGE_BYTES)
        context.credits.estimate_link_bytes = self._estimate_link_bytes
        context.router.transfer_meter.observe_bytes = pacer.charge_bytes

    def get_metrics(self) -> dict[str, float]:
        rate = self._pacer.bytes_per_second
        return {
            "paced_bytes_per_second": rate if rate < math.inf else 0.0,
            "paced_request_count": self._pacer.waiting_count,
        }

    async def run(self, count_queued_copy_bytes: Callable[[], int]) -> None:
        collector, pacer, backlog, rule = self._collector, self._pacer, BacklogMonitor(), PacingRule()
        while True:
            await collector.wait_for_pass(collector.pass_count + 1)
            now, pending_count = asyncio.get_running_loop().time(), len(collector.pending_updates)
            aggregated_count = collector.model.last_update_number if collector.model else 0
            # No more tasks run than sessions are open, so the ledger's version is due no later.
            version_size = count_updates_per_version(len(collector.session_owners))
            is_late = backlog.record_backlog(now, aggregated_count, pending_count, version_size)
            member_count = pacer.count_members(_MEASUREMENT_SECONDS)
            unsent_byte_count = self._credits.count_unsent_bytes()
            has_queue = pacer.waiting_count > 0 or is_late
            rule.update_rate(now, pacer.byte_count - unsent_byte_count, is_late, member_count, has_queue)
            if rule.bytes_per_second < pacer.bytes_per_second == math.inf:
                logger.warning(
                    "the model is %d updates behind, so members' transfers wait for their turn", pending_count
                )
            self._health.report_pacing(rule.bytes_per_second < math.inf)
            unsent_byte_count += count_queued_copy_bytes()  # They are not in `pacer.byte_count` yet.
            pacer.set_rate(subtract_unsent_bytes(rule.bytes_per_second, unsent_byte_count))

    def _estimate_link_bytes(self, peer: Peer, request: Request[Any]) -> int:
        """Return the bytes that `request` adds to this node's link. Copies are counted when they are sent."""
        if isinstance(request, RequestCredit):
            return request.byte_count if peer.role == Role.MEMBER else 0
        if peer.role == Role.NODE and peer.name == self._node:
            return 0
        if isinstance(request, ReadChunk):
            return min(request.max_byte_count, MAX_BLOB_CHUNK_BYTES)
        if isinstance(request, ReadRange):
            return request.max_byte_count
        if isinstance(request, ReadChunks | ReadRanges):
            return sum(self._estimate_link_bytes(peer, read) for read in request.reads)
        return 0
