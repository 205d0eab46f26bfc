"""The run's learning-rate schedule and its pause (docs/steering.md)."""

import bisect
import itertools
import math

import msgspec

from bodega.protocol.errors import InputError

MAX_SCHEDULE_POINT_COUNT = 64
# Below this, a step of 32-bit weights may change nothing, although its records would be done.
MIN_LEARNING_RATE = 1e-10


class Schedule(msgspec.Struct, frozen=True):
    """A function of the run's accepted work. It is constant before its first point and after its last."""

    points: tuple[tuple[int, float], ...]  # Pairs of accepted work and learning rate.
    has_cosine_decay: bool = False  # A falling segment is half a cosine wave instead of a line.

    def validate_points(self) -> None:
        if not 1 <= len(self.points) <= MAX_SCHEDULE_POINT_COUNT:
            raise InputError(
                f"the schedule has {len(self.points)} points, expected 1 to {MAX_SCHEDULE_POINT_COUNT}"
            )
        for token_count, learning_rate in self.points:
            if not 0 <= token_count < 2**53:
                raise InputError(f"{token_count=} must be at least 0 and below 2**53")
            if not MIN_LEARNING_RATE <= learning_rate < math.inf:
                raise InputError(
                    f"{learning_rate=} must be finite and at least {MIN_LEARNING_RATE}, or records would be "
                    "done without changing the model; to stop training, use `bodega pause`"
                )
        for (previous_count, _), (token_count, _) in itertools.pairwise(self.points):
            if token_count <= previous_count:
                raise InputError(f"{token_count=} must exceed that of the previous point, {previous_count}")

    def compute_learning_rate(self, work: int) -> float:
        index = bisect.bisect_right(self.points, (work, math.inf))
        if index in (0, len(self.points)):
            return self.points[max(0, index - 1)][1]
        (start_work, start_rate), (end_work, end_rate) = self.points[index - 1 : index + 1]
        fraction = (work - start_work) / (end_work - start_work)
        if self.has_cosine_decay and end_rate < start_rate:
            fraction = (1 - math.cos(math.pi * fraction)) / 2
        return start_rate + fraction * (end_rate - start_rate)


class Steering(msgspec.Struct, frozen=True):
    """What the operator has set."""

    schedule: Schedule | None = None
    is_paused: bool = False


class Directive(msgspec.Struct, frozen=True):
    """What follows from the Steering for a member's next task. The highest `log_index` is the current one."""

    log_index: int = 0
    learning_rate: float | None = None
    is_paused: bool = False
    # The ledger time at which an exclusion last waited for claims; 0 if none has under this leader.
    exclusion_time_ms: int = 0
    is_finished: bool = False  # A pause in which members submit their running tasks, and then end.
