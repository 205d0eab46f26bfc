"""What a history proves about each session's lifetime and each update's outcome."""

import dataclasses
import math
from collections import defaultdict
from collections.abc import Hashable

from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import (
    AcceptedUpdate,
    AcceptUpdate,
    CloseSession,
    ListUpdates,
    OpenSession,
    Rejection,
    RenewSession,
)
from bodega.protocol.shard_messages import ClaimTags
from bodega.simulation.history.calls import Call
from bodega.simulation.history.report import CheckReport, Promise


@dataclasses.dataclass
class SessionBounds:
    client: str = ""
    open_start: float = math.inf
    lease_seconds: float = 0.0
    last_confirmed_start: float = -math.inf  # Of an open or renewal that succeeded.
    last_renewal_time: float = -math.inf  # The end, or else the start, of one that may have succeeded.
    first_close_start: float = math.inf
    first_expired_end: float = math.inf  # When a reply first showed that the session had ended.

    @property
    def earliest_expiry(self) -> float:
        return min(self.first_close_start, self.last_confirmed_start + self.lease_seconds)

    @property
    def nominal_expiry(self) -> float:
        """When the lease has run out, if ledger time kept up with real time."""
        return min(self.first_expired_end, self.last_renewal_time + self.lease_seconds)


@dataclasses.dataclass
class UpdateOutcome:
    request: AcceptUpdate
    first_start: float
    ledger_position: int | None = None  # Known if the client saw the acceptance.
    is_accepted: bool = False


def check_sessions(history: list[Call], report: CheckReport) -> dict[int, SessionBounds]:
    sessions: dict[int, SessionBounds] = defaultdict(SessionBounds)
    first_starts: dict[Hashable, float] = {}  # A lease counts from the first attempt of its request.
    openings: dict[int, Hashable] = {}  # By session id.
    for call in history:
        request, request_key = call.request, _identify_request(call)
        first_start = first_starts.setdefault(request_key, call.start)
        if isinstance(request, OpenSession | RenewSession) and call.has_succeeded:
            session_id = call.response.session_id
            if isinstance(request, OpenSession):
                is_same_opening = openings.setdefault(session_id, request_key) == request_key
                report.require(Promise.P6, is_same_opening, f"session id {session_id} was given out twice")
                sessions[session_id].client, sessions[session_id].open_start = call.client, first_start
            session = sessions[session_id]
            session.lease_seconds = call.response.lease_seconds
            session.last_confirmed_start = max(session.last_confirmed_start, first_start)
            session.last_renewal_time = max(session.last_renewal_time, call.effect_deadline)
        elif isinstance(request, RenewSession) and call.is_unknown:
            session = sessions[request.session_id]
            session.last_renewal_time = max(session.last_renewal_time, call.start)
        elif isinstance(request, CloseSession):
            session = sessions[request.session_id]
            session.first_close_start = min(session.first_close_start, call.start)
        if isinstance(request, RenewSession | CloseSession | AcceptUpdate | ClaimTags) and _shows_expiry(
            call
        ):
            session = sessions[request.session_id]
            session.first_expired_end = min(session.first_expired_end, call.effect_deadline)

    for session_id, session in sessions.items():
        report.require(
            Promise.P5,
            session.first_expired_end >= max(session.earliest_expiry, session.last_confirmed_start),
            f"session {session_id} was reported expired before its confirmed lease had ended: {session}",
        )
    return sessions


def check_verdicts(
    history: list[Call], sessions: dict[int, SessionBounds], report: CheckReport
) -> list[UpdateOutcome]:
    """Compare the verdicts that clients got with the ledger's list, which ends the history."""
    listed_updates = {(update.session_id, update.update_id): update for update in get_listed_updates(history)}
    outcomes: dict[tuple[int, str], UpdateOutcome] = {}
    for call in history:
        if not isinstance(request := call.request, AcceptUpdate):
            continue
        key = (request.session_id, request.update_id)
        outcome = outcomes.setdefault(
            key, UpdateOutcome(request, call.start, is_accepted=key in listed_updates)
        )
        if not call.has_succeeded:
            continue
        listed_number = listed_updates[key].update_number if key in listed_updates else 0
        report.require(
            Promise.P1,
            call.response.accepted == (key in listed_updates)
            and call.response.update_number == listed_number,
            f"update {key} got {call.response}, but the ledger lists it under number {listed_number}",
        )
        if call.response.accepted:
            outcome.is_accepted = True
            outcome.ledger_position = call.response.ledger_position

    for key in listed_updates:
        report.require(
            Promise.P1, key in outcomes, f"the ledger lists update {key}, which no client submitted"
        )
    accepted_outcomes = [outcome for outcome in outcomes.values() if outcome.is_accepted]
    for outcome in accepted_outcomes:
        report.require(
            Promise.P2,
            outcome.first_start <= sessions[outcome.request.session_id].first_expired_end,
            f"update {outcome.request.update_id} was accepted after its session had expired",
        )
    return accepted_outcomes


def check_resubmissions(history: list[Call], report: CheckReport) -> None:
    """An update moves to another session unchanged, and only once its client knows that it was rejected."""
    last_requests: dict[tuple[str, str], AcceptUpdate] = {}  # By client and update id.
    rejection_times: dict[tuple[int, str], float] = defaultdict(lambda: math.inf)
    for call in history:
        if not isinstance(request := call.request, AcceptUpdate):
            continue
        previous = last_requests.get((call.client, request.update_id), request)
        last_requests[call.client, request.update_id] = request
        if previous.session_id != request.session_id:
            report.require(
                Promise.P2,
                rejection_times[previous.session_id, request.update_id] <= call.start
                and (previous.digest, previous.base_version) == (request.digest, request.base_version),
                f"update {request.update_id} left session {previous.session_id} changed or unrejected",
            )
        if call.has_succeeded and _shows_expiry(call):
            key = (request.session_id, request.update_id)
            rejection_times[key] = min(rejection_times[key], call.effect_deadline)


def get_listed_updates(history: list[Call]) -> list[AcceptedUpdate]:
    updates = {
        update.update_number: update
        for call in history
        if isinstance(call.request, ListUpdates) and call.has_succeeded
        for update in call.response
    }
    return list(updates.values())


def _identify_request(call: Call) -> Hashable:
    """Return a key that is equal for calls that the ledger treats as attempts of one lease request."""
    request = call.request
    if isinstance(request, OpenSession) and request.opening_id:
        return call.client, request.opening_id
    if isinstance(request, RenewSession) and request.send_time_ms is not None:
        return request.session_id, request.send_time_ms
    return id(call)


def _shows_expiry(call: Call) -> bool:
    if call.error is not None:
        return call.error.code == SessionExpiredError.code
    if isinstance(call.request, AcceptUpdate) and call.has_succeeded:
        return bool(call.response.rejection == Rejection.SESSION_EXPIRED)
    return isinstance(call.request, CloseSession) and call.has_succeeded
