"""Limits members' transfers while model versions are late, so that folds get the links and the disks.

A late version shows that something is saturated, and the store's recent rate shows how much that can carry.
Until a version is late, no request waits. See journal/admission.md.
"""

import asyncio
import collections
import logging
import math
from typing import Any

from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.process_messages import RequestCredit
from bodega.protocol.request import Request
from bodega.protocol.store_messages import ReadChunk, ReadChunks, ReadRange, ReadRanges
from bodega.protocol.version_cadence import count_updates_per_version
from bodega.store.collector import Collector
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

_LATE_SECONDS = 8.0  # Since a version became due, if the updates of the next one have arrived too.
_MEASUREMENT_SECONDS = 5.0
_MIN_BYTES_PER_SECOND = 2 * 2**20  # A store that sends less does not delay a fold.
# Fractions of the measured rate: when a version becomes late, if it stays late, and after its publication.
_LATE_FRACTION, _MIN_FRACTION, _RESUMED_FRACTION = 0.9, 0.5, 0.95
_DECAY_PER_SECOND, _GROWTH_PER_SECOND = 0.97, 1.01
_RELEASE_SECONDS = 10.0  # Without a waiting request.
_TURN_UPDATE_COUNT = 8  # A turn covers a task's upload with its copies, and the next task's download.


class PacingRule:
    """The rate for one store, from its byte count and the backlog."""

    def __init__(self) -> None:
        self.bytes_per_second = math.inf
        self._samples: collections.deque[tuple[float, int]] = collections.deque()  # Time and byte count.
        self._version = -1
        self._due_time = math.inf  # Of the version after `_version`.
        self._was_late = False
        self._capacity = 0.0  # The measured rate when a version last became late.
        self._busy_time = -math.inf  # When a request last waited.

    def record_backlog(self, now: float, version: int, pending_version_count: float) -> bool:
        """Return whether the version after `version` is late."""
        if version != self._version or pending_version_count < 1:
            self._version, self._due_time = version, math.inf
        if pending_version_count >= 1:
            self._due_time = min(self._due_time, now)
        return pending_version_count >= 2 and now - self._due_time >= _LATE_SECONDS

    def update_rate(self, now: float, byte_count: int, is_late: bool, has_queue: bool) -> None:
        samples = self._samples
        elapsed_seconds = now - samples[-1][0] if samples else 0.0
        samples.append((now, byte_count))
        while len(samples) > 2 and now - samples[1][0] >= _MEASUREMENT_SECONDS:
            samples.popleft()
        measured_rate = (byte_count - samples[0][1]) / max(now - samples[0][0], _MEASUREMENT_SECONDS)
        is_limited = self.bytes_per_second < math.inf
        if is_late and not self._was_late and (is_limited or measured_rate >= _MIN_BYTES_PER_SECOND):
            # A rate that this rule has imposed says little about the capacity.
            self._capacity = max(measured_rate, _RESUMED_FRACTION * self._capacity * is_limited)
            self.bytes_per_second = max(_LATE_FRACTION * self._capacity, _MIN_BYTES_PER_SECOND)
            self._was_late, self._busy_time = True, now
        elif is_late and is_limited:
            min_rate = max(_MIN_FRACTION * self._capacity, _MIN_BYTES_PER_SECOND)
            self.bytes_per_second = max(min_rate, self.bytes_per_second * _DECAY_PER_SECOND**elapsed_seconds)
        elif not is_late:
            self.bytes_per_second = max(
                _RESUMED_FRACTION * self._capacity,
                self.bytes_per_second * _GROWTH_PER_SECOND**elapsed_seconds,
            )
            self._was_late = False
        if has_queue:
            self._busy_time = now
        elif now - self._busy_time >= _RELEASE_SECONDS:
            self.bytes_per_second, self._was_late = math.inf, False


class TransferPacing:
    def __init__(self, context: ServiceContext, collector: Collector, update_byte_count: int) -> None:
        self._node = context.config.name
        self._collector = collector
        self._rule = PacingRule()
        self._pacer = context.credits.pacer
        self._pacer.turn_bytes = _TURN_UPDATE_COUNT * max(update_byte_count, MAX_BLOB_CHUNK_BYTES)
        context.credits.estimate_link_bytes = self._estimate_link_bytes
        context.router.transfer_meter.observe_bytes = self._pacer.charge_bytes

    def get_metrics(self) -> dict[str, float]:
        rate = self._pacer.bytes_per_second
        return {
            "paced_bytes_per_second": rate if rate < math.inf else 0.0,
            "paced_request_count": self._pacer.waiting_count,
        }

    async def run(self) -> None:
        collector, pacer, rule = self._collector, self._pacer, self._rule
        while True:
            await collector.wait_for_pass(collector.pass_count + 1)
            now, version = (
                asyncio.get_running_loop().time(),
                collector.model.version if collector.model else -1,
            )
            pending_count = len(collector.pending_updates)
            # No more tasks run than sessions are open, so the ledger's version is due no later.
            version_size = count_updates_per_version(len(collector.session_owners))
            is_late = rule.record_backlog(now, version, pending_count / version_size)
            rule.update_rate(now, pacer.byte_count, is_late, pacer.waiting_count > 0)
            if rule.bytes_per_second < pacer.bytes_per_second == math.inf:
                logger.warning(
                    "the model is %d updates behind, so members' transfers wait for their turn", pending_count
                )
            pacer.set_rate(rule.bytes_per_second)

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
