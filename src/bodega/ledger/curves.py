"""The replicated history of the members' metrics (journal/curves-and-steering.md).

Its size is bounded, whatever the length of the run and the number of members. This module is part of the
log's format, and uses only arithmetic whose results are equal on every platform.
"""

import math
from collections.abc import Callable, Collection, Sequence

import msgspec

from bodega.protocol.run.curves import CurvePoint, Evaluation

MAX_POINT_COUNT = 512
MAX_SAMPLED_MEMBER_COUNT = 63
MAX_EVALUATING_MEMBER_COUNT = 31
MAX_EVALUATION_COUNT = 128  # Per member.
_MIN_POINT_INTERVAL_MS = 5000
_MIN_EVALUATION_LIFETIME_VERSIONS = 16  # About one task duration; see version_schedule.py.


class MemberMean(msgspec.Struct, array_like=True, gc=False, frozen=True):
    """Over one member's updates within one point, weighted by their records."""

    value: float
    record_count: int
    is_in_open_point: bool = True


class MemberMeans(msgspec.Struct, array_like=True):
    """The latest mean of each member that has reported recently. Each has one vote in the median."""

    means: dict[int, MemberMean] = {}  # By member number, in the order of their last reports.

    def add_value(self, member_number: int, value: float, record_count: int) -> None:
        previous = self.means.pop(member_number, None)
        if previous and previous.is_in_open_point:
            total = previous.value * previous.record_count + value * record_count
            record_count += previous.record_count
            value = total / record_count
        self.means[member_number] = MemberMean(value, record_count)
        if len(self.means) > MAX_SAMPLED_MEMBER_COUNT:
            del self.means[next(iter(self.means))]

    def list_values(self, has_session: Callable[[int], object]) -> list[float]:
        """A slow member counts until it leaves, or a fast one would be alone in most points."""
        return [mean.value for key, mean in self.means.items() if mean.is_in_open_point or has_session(key)]

    def close_point(self, has_session: Callable[[int], object]) -> None:
        self.means = {
            member_number: MemberMean(mean.value, mean.record_count, is_in_open_point=False)
            for member_number, mean in self.means.items()
            if has_session(member_number)
        }


class Curves(msgspec.Struct):
    points: list[CurvePoint] = []
    open_point: CurvePoint | None = None  # The totals at the last update or refusal, without the medians.
    losses: MemberMeans = msgspec.field(default_factory=MemberMeans)
    stalenesses: MemberMeans = msgspec.field(default_factory=MemberMeans)
    evaluations: dict[int, list[Evaluation]] = {}  # By member number, in ascending order of versions.
    refused_update_count: int = 0
    invalid_metric_count: int = 0

    def add_update(self, member_number: int, record_count: int, loss: float | None, staleness: int) -> None:
        """`loss` is NaN if the member's value was invalid."""
        self.stalenesses.add_value(member_number, float(staleness), record_count)
        if loss is not None and not math.isnan(loss):
            self.losses.add_value(member_number, loss, record_count)
        else:
            self.losses.means.pop(member_number, None)
            self.invalid_metric_count += loss is not None

    def record_totals(
        self, totals: CurvePoint, session_count: int, has_session: Callable[[int], object]
    ) -> None:
        """A point ends after about one update per session, so that its rate is not that of a single gap."""
        self.open_point, last = totals, self.points[-1] if self.points else CurvePoint()
        verdict_count = totals.update_count + totals.refused_update_count
        verdict_count -= last.update_count + last.refused_update_count
        is_due = totals.time_ms - last.time_ms >= _MIN_POINT_INTERVAL_MS
        if is_due and verdict_count >= min(session_count, MAX_SAMPLED_MEMBER_COUNT):
            self.points.append(self.add_medians(totals, has_session))
            self.open_point = None
            self.losses.close_point(has_session)
            self.stalenesses.close_point(has_session)
            if len(self.points) > MAX_POINT_COUNT:
                del self.points[_find_densest_index([point.time_ms for point in self.points])]

    def add_medians(self, totals: CurvePoint, has_session: Callable[[int], object]) -> CurvePoint:
        last, losses = self.points[-1] if self.points else CurvePoint(), self.losses.list_values(has_session)
        return msgspec.structs.replace(
            totals,
            loss=choose_median(losses, last.loss),
            staleness=choose_median(self.stalenesses.list_values(has_session), last.staleness),
            loss_member_count=len(losses),
        )

    def add_evaluation(self, member_number: int, evaluation: Evaluation) -> bool:
        """Return False if the limit of members is reached, and all of them still evaluate."""
        members = self.evaluations
        if member_number not in members and len(members) == MAX_EVALUATING_MEMBER_COUNT:
            oldest_number = min(members, key=lambda number: compute_expiry_version(members[number]))
            if compute_expiry_version(members[oldest_number]) >= evaluation.model_version:
                return False
            del members[oldest_number]
        by_version = {item.model_version: item for item in (*members.get(member_number, ()), evaluation)}
        versions = sorted(by_version)
        if len(versions) > MAX_EVALUATION_COUNT:
            del versions[_find_densest_index(versions)]
        members[member_number] = [by_version[version] for version in versions]
        return True

    def remove_member(self, member_number: int) -> None:
        self.evaluations.pop(member_number, None)
        self.losses.means.pop(member_number, None)
        self.stalenesses.means.pop(member_number, None)


def choose_median(values: Collection[float], previous_value: float | None) -> float | None:
    """Of two middle values, choose the one nearer to `previous_value`, since the other may be wrong."""
    if not values:
        return None
    ordered = sorted(values)
    lower, upper = ordered[(len(ordered) - 1) // 2], ordered[len(ordered) // 2]
    return upper if previous_value is not None and upper - previous_value < previous_value - lower else lower


def compute_expiry_version(evaluations: Sequence[Evaluation]) -> int:
    """Return the last version at which a member's newest evaluation counts: it may miss one more."""
    last_version = evaluations[-1].model_version
    interval = last_version - (evaluations[-2].model_version if len(evaluations) > 1 else 0)
    return last_version + max(2 * interval, _MIN_EVALUATION_LIFETIME_VERSIONS)


def _find_densest_index(positions: Sequence[int]) -> int:
    """Return the index whose removal leaves the smallest gap. The first and the newest quarter are kept."""
    return min(
        range(1, 3 * len(positions) // 4), key=lambda index: positions[index + 1] - positions[index - 1]
    )
