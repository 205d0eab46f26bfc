"""The requests that change and follow the run's Steering."""

import msgspec

from bodega.protocol.ledger_messages import LedgerRequest, OrderedChange
from bodega.protocol.request import MEMBERS, OPERATORS, WaitSeconds
from bodega.protocol.run.manifest import WorkUnit
from bodega.protocol.run.steering import Directive, Schedule


class SteeringReport(msgspec.Struct, frozen=True):
    is_paused: bool
    schedule: Schedule | None
    learning_rate: float | None  # The schedule's value at `accepted_work`.
    accepted_work: int
    work_unit: WorkUnit
    is_finished: bool = False


class GetSteering(LedgerRequest[SteeringReport]):
    roles = OPERATORS


class SetSchedule(OrderedChange[SteeringReport]):
    subject = "schedule"
    schedule: Schedule | None  # With None, each member uses its own learning rate.


class SetPaused(OrderedChange[SteeringReport]):
    subject = "pause"
    is_paused: bool


class FinishRun(OrderedChange[SteeringReport]):
    """Pause the run, and refuse new sessions. `SetPaused(False)` reopens it."""

    subject = "pause"
    expires_sessions: bool  # No update can be accepted after this.


class WaitUntilResumed(LedgerRequest[Directive]):
    """The wait also ends when the run is finished."""

    roles = MEMBERS
    wait_seconds: WaitSeconds
