"""A latency histogram with fixed buckets, so that those of different processes add up."""

import bisect
import math

import msgspec

BUCKET_BOUNDS_SECONDS = (
    0.001,
    0.002,
    0.005,
    0.01,
    0.015,
    0.025,
    0.05,
    0.1,
    0.25,
    0.5,
    1.0,
    2.5,
    5.0,
    math.inf,
)


class LatencyHistogram(msgspec.Struct):
    counts: list[int] = msgspec.field(default_factory=lambda: [0] * len(BUCKET_BOUNDS_SECONDS))
    total_seconds: float = 0.0

    def add_sample(self, seconds: float) -> None:
        self.counts[bisect.bisect_left(BUCKET_BOUNDS_SECONDS, seconds)] += 1
        self.total_seconds += seconds
