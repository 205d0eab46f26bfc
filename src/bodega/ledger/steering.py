"""Applies the operator's schedule and pause to the ledger, and derives what members are told."""

import msgspec

from bodega.ledger.commands import PauseCommand, ScheduleCommand
from bodega.ledger.live_state import LiveState
from bodega.protocol.run.manifest import WorkUnit
from bodega.protocol.run.steering import MIN_LEARNING_RATE, Directive, Steering
from bodega.protocol.run.steering_messages import SteeringReport


def apply_steering(live: LiveState, command: PauseCommand | ScheduleCommand) -> None:
    was_paused, was_finished = live.is_paused, live.is_finished
    live.steering = msgspec.structs.replace(live.steering or Steering(), **msgspec.structs.asdict(command))
    live.has_finish_command = was_finished and live.is_paused
    if was_paused and not live.is_paused:
        for session in live.sessions.values():
            session.progress_time_ms = live.time_ms


def compute_learning_rate(live: LiveState) -> float | None:
    """The result depends on the platform's `cos`, so a replica must never compute it for its state."""
    schedule = live.steering.schedule if live.steering else None
    return schedule.compute_learning_rate(live.accepted_work) if schedule else None


def limit_stated_rate(live: LiveState, learning_rate: float) -> float:
    """Return a member's `learning_rate`, at most the schedule's peak, or 0 if no schedule can have set it."""
    if not (live.steering and live.steering.schedule and learning_rate >= MIN_LEARNING_RATE):
        return 0.0
    return min(learning_rate, max(rate for _, rate in live.steering.schedule.points))


def create_directive(live: LiveState, exclusion_time_ms: int) -> Directive:
    return Directive(
        live.applied_index, compute_learning_rate(live), live.is_paused, exclusion_time_ms, live.is_finished
    )


def create_steering_report(live: LiveState, work_unit: WorkUnit) -> SteeringReport:
    schedule = live.steering.schedule if live.steering else None
    return SteeringReport(
        live.is_paused, schedule, compute_learning_rate(live), live.accepted_work, work_unit, live.is_finished
    )


def get_steering_metrics(live: LiveState) -> dict[str, float]:
    learning_rate = compute_learning_rate(live)
    return {"is_paused": float(live.is_paused)} | ({"learning_rate": learning_rate} if learning_rate else {})
