"""Predicts when the live members will have trained the registered records that they hold."""

import enum

import msgspec

from bodega.cluster.dashboard.member_progress import MemberProgress


class RunState(enum.StrEnum):
    EMPTY = "empty"  # No record is registered.
    TRAINING = "training"
    WAITING = "waiting"  # Records remain, and no live member will train them.
    PAUSED = "paused"
    FINISHED = "finished"


class Forecast(msgspec.Struct):
    state: RunState
    records_per_second: float | None = 0.0  # None if no member's rate has been measured.
    remaining_seconds: float | None = None
    unmeasured_member_count: int = 0  # Both figures leave them out.
    unreported_member_count: int = 0  # They are assumed to hold every record that is not another's alone.
    unavailable_record_count: int = 0  # A lower bound of the remaining records that no live member holds.


def compute_forecast(members: list[MemberProgress], registered_count: int, accepted_count: int) -> Forecast:
    remaining_count = max(0, registered_count - accepted_count)
    members = [member for member in members if member.max_record_count]
    if not members:
        if remaining_count:
            return Forecast(RunState.WAITING, unavailable_record_count=remaining_count)
        return Forecast(RunState.FINISHED if accepted_count else RunState.EMPTY)
    available_count = round(min(remaining_count, sum(member.max_record_count for member in members)))
    rates = [member.records_per_second for member in members if member.records_per_second]
    return Forecast(
        RunState.TRAINING,
        records_per_second=sum(rates) if rates else None,
        remaining_seconds=_estimate_remaining_seconds(members, available_count) if rates else None,
        unmeasured_member_count=len(members) - len(rates),
        unreported_member_count=sum(not member.has_reported for member in members),
        unavailable_record_count=remaining_count - available_count,
    )


def _estimate_remaining_seconds(members: list[MemberProgress], record_count: float) -> float:
    """Return the least time in which the members train `record_count` records, each within its bounds."""
    # The reported counts include local duplicates and records that are not registered yet.
    scale = min(1.0, record_count / max(1, sum(member.min_record_count for member in members)))
    seconds = 0.0
    limits: list[tuple[float, float]] = []  # When a member has no records left, and its rate until then.
    for member in members:
        if not (rate := member.records_per_second):
            record_count -= scale * member.min_record_count
            continue
        trained_count = min(member.unsubmitted_record_count, member.max_record_count)
        record_count -= trained_count
        seconds = max(seconds, (scale * member.min_record_count - trained_count) / rate)
        limits.append(((member.max_record_count - trained_count) / rate, rate))
    total_rate = sum(rate for _, rate in limits)
    for limit_seconds, rate in sorted(limits):
        seconds = max(seconds, min(limit_seconds, record_count / max(total_rate, rate)))
        if record_count <= total_rate * limit_seconds:
            break
        record_count -= rate * limit_seconds
        total_rate -= rate
    return seconds
