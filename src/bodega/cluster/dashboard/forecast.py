"""Bounds the time until the live members have trained the registered records that they hold."""

import enum

import msgspec

from bodega.cluster.dashboard.member_progress import MemberProgress

_RATE_TOLERANCE = 0.1  # The relative error of a measured rate; see training_rate.py.


class RunState(enum.StrEnum):
    EMPTY = "empty"  # No record is registered.
    TRAINING = "training"
    WAITING = "waiting"  # Records remain, and no live member will train them.
    PAUSED = "paused"
    FINISHED = "finished"


class Forecast(msgspec.Struct):
    """The reports do not say which members share which records, so the figures are bounds."""

    state: RunState
    records_per_second: float | None = 0.0  # None if no member's rate has been measured, or in a pause.
    # There is no lower bound, since a trainer may decline all of its remaining records at once.
    max_remaining_seconds: float | None = None  # None while a member is tagging or has no measured rate.
    unmeasured_member_count: int = 0
    # Of the remaining records that no live member holds.
    min_stranded_record_count: int = 0
    max_stranded_record_count: int = 0


def compute_forecast(
    members: list[MemberProgress],
    registered_count: int,
    accepted_count: int,
    excluded_count: int = 0,
    abandoned_count: float = 0.0,
) -> Forecast:
    """`registered_count` lacks the excluded records. Ended sessions left at most `abandoned_count`."""
    remaining_count = max(0, registered_count - accepted_count)
    members = [member for member in members if member.max_record_count]
    if not members:
        if remaining_count:
            return Forecast(
                RunState.WAITING,
                min_stranded_record_count=remaining_count,
                max_stranded_record_count=remaining_count,
            )
        return Forecast(RunState.FINISHED if accepted_count else RunState.EMPTY)
    sessions = [session for member in members for session in member.sessions or (member,)]
    max_held_count = min(remaining_count, sum(member.max_record_count for member in members))
    # Unless a holder has left, at least two sessions report each shared record.
    reported_count = sum(session.min_record_count + session.max_record_count for session in sessions) / 2
    # Any member's count may include local duplicates, and records that are excluded or not registered yet.
    excess_count = max(excluded_count, reported_count + abandoned_count - remaining_count)
    exclusive_count = sum(member.min_record_count for member in members)
    min_held_count = min(
        max_held_count,
        max(0, exclusive_count - excess_count, min(reported_count, remaining_count - abandoned_count)),
    )
    rates = [member.records_per_second for member in members if member.records_per_second]
    return Forecast(
        RunState.TRAINING,
        records_per_second=sum(rates) if rates else None,
        max_remaining_seconds=_compute_max_seconds(sessions, max_held_count),
        unmeasured_member_count=len(members) - len(rates),
        min_stranded_record_count=round(remaining_count - max_held_count),
        max_stranded_record_count=round(remaining_count - min_held_count),
    )


def _compute_max_seconds(sessions: list[MemberProgress], record_count: float) -> float | None:
    """Return the longest time that a session needs if it trains all of its shared records itself."""
    seconds = 0.0
    for session in sessions:
        if not session.max_record_count:
            continue
        if not session.records_per_second or session.is_tagging:
            return None
        untrained_count = min(session.max_record_count, record_count) - session.unsubmitted_record_count
        seconds = max(seconds, untrained_count / session.records_per_second)
    return (1 + _RATE_TOLERANCE) * seconds
