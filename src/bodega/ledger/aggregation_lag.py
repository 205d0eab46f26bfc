"""Measures how long accepted updates wait for a model version. It is only reported, and not replicated."""

import asyncio
import collections

_RESOLUTION_SECONDS = 1.0
_MAX_SAMPLE_COUNT = 100_000  # The lag saturates after a day without a version.


class AggregationLag:
    def __init__(self) -> None:
        # Numbers of unaggregated updates, each with about when this replica applied those up to it.
        self._samples: collections.deque[tuple[int, float]] = collections.deque(maxlen=_MAX_SAMPLE_COUNT)

    def record_counts(self, accepted_count: int, aggregated_count: int) -> None:
        samples = self._samples
        while samples and samples[0][0] <= aggregated_count:
            samples.popleft()
        if accepted_count > (samples[-1][0] if samples else aggregated_count):
            time = asyncio.get_running_loop().time()
            if samples and time - samples[-1][1] < _RESOLUTION_SECONDS:
                _, time = samples.pop()
            samples.append((accepted_count, time))

    def compute_seconds(self) -> float:
        return asyncio.get_running_loop().time() - self._samples[0][1] if self._samples else 0.0
