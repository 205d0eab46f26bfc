"""Decides when the next model version is due (journal/version-cadence.md). It is not replicated.

Each running task yields one update per task duration. So a version that waits for a sixteenth as many updates
as there are running tasks comes 16 times per task duration, and that duration need not be measured.
"""

import asyncio
import collections
import math

from bodega.ledger.live_state import LiveState
from bodega.protocol.model.version_cadence import MAX_VERSION_DELAY_SECONDS, count_updates_per_version
from bodega.protocol.run.manifest import Aggregation

_RESOLUTION_SECONDS = 1.0
_MAX_SAMPLE_COUNT = 100_000  # The age of the oldest update saturates after a day without a version.


class VersionSchedule:
    """Every replica has one, so that an election does not reset the reported lag."""

    def __init__(self, live: LiveState, aggregation: Aggregation) -> None:
        self._live = live
        self._aggregation = aggregation
        # Numbers of unaggregated updates, each with the approximate time at which this replica applied it.
        self._samples: collections.deque[tuple[int, float]] = collections.deque(maxlen=_MAX_SAMPLE_COUNT)
        self._requested_update_number = 0
        self._checkpoint_update_number = 0  # A checkpoint with this update is requested.
        self.min_log_start_number = 0
        self._due_time = math.inf  # Since when a version has been due without interruption.

    @property
    def is_requested(self) -> bool:
        return self._requested_update_number > self._aggregated_count

    @property
    def is_due(self) -> bool:
        return self.is_checkpoint_due or self._find_due_time() <= asyncio.get_running_loop().time()

    @property
    def is_checkpoint_due(self) -> bool:
        """A run without sessions may have ended, so its final weights are stored."""
        if (model := self._live.model) is None:
            return False
        min_number = max(
            self._checkpoint_update_number, 0 if self._live.sessions else model.last_update_number
        )
        return model.checkpoint.last_update_number < min_number or (
            bool(model.log) and model.log_start_number < self.min_log_start_number
        )

    @property
    def due_update_count(self) -> int:
        """The members of a `sum` run report no tasks."""
        is_mean = self._aggregation == Aggregation.MEAN
        return count_updates_per_version(len(self._live.weighting.tasks if is_mean else self._live.sessions))

    def request_checkpoint(self, update_number: int) -> None:
        """Make a checkpoint due until one contains the accepted update with `update_number`."""
        self._checkpoint_update_number = max(self._checkpoint_update_number, update_number)
        self.request_version(update_number)

    def truncate_log(self, update_number: int) -> None:
        """Make a checkpoint due until no log segment needs the update with `update_number`."""
        self.min_log_start_number = max(self.min_log_start_number, update_number)

    def request_version(self, update_number: int) -> None:
        """Make a version due until one contains the accepted update with `update_number`."""
        self._requested_update_number = max(self._requested_update_number, update_number)
        self.record_state()

    def record_state(self) -> None:
        """Call this after each command."""
        live, samples, now = self._live, self._samples, asyncio.get_running_loop().time()
        aggregated_count = self._aggregated_count
        while samples and samples[0][0] <= aggregated_count:
            samples.popleft()
        if live.update_count > (samples[-1][0] if samples else aggregated_count):
            is_merged = samples and now - samples[-1][1] < _RESOLUTION_SECONDS
            samples.append((live.update_count, samples.pop()[1] if is_merged else now))
        is_full = live.update_count - aggregated_count >= self.due_update_count
        self._due_time = min(self._due_time, now) if is_full or self.is_requested else math.inf

    def compute_lag_seconds(self) -> float:
        """Return how long the oldest unaggregated update has waited for a version that is due."""
        return max(0.0, asyncio.get_running_loop().time() - self._find_due_time())

    def _find_due_time(self) -> float:
        if not self._samples:
            return math.inf
        acceptance_time = self._samples[0][1]
        return min(max(acceptance_time, self._due_time), acceptance_time + MAX_VERSION_DELAY_SECONDS)

    @property
    def _aggregated_count(self) -> int:
        return self._live.model.last_update_number if self._live.model else 0
