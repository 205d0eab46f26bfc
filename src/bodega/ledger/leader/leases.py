"""Advances ledger time, and opens, renews and closes sessions."""

import asyncio
import collections
from typing import Any

from bodega.ledger import commands
from bodega.ledger.leader.clock import LedgerClock
from bodega.ledger.leader.term import LeaderTerm, raise_if_error
from bodega.ledger.settings import LedgerSettings
from bodega.protocol import ledger_messages as messages
from bodega.protocol.errors import (
    OutcomeUnknownError,
    RequestRefusedError,
    RetryableError,
    SessionExpiredError,
    TagKeyMismatchError,
)
from bodega.protocol.history import HistoryMark
from bodega.protocol.identity import Peer
from bodega.protocol.model.backlog_reports import SessionBacklog
from bodega.raft.settings import MAX_COMMAND_BYTES

_MIN_REPLIES_PER_ITERATION = 24
_MAX_REPLY_ITERATIONS = 4
_MAX_QUEUED_REQUESTS_PER_SESSION = 4  # A client repeats its request for as long as nothing commits.

_LeaseRequest = tuple[commands.Opening | commands.Renewal, asyncio.Future[Any]]


class LeaseServer:
    def __init__(self, term: LeaderTerm, settings: LedgerSettings) -> None:
        self._term = term
        self._live = term.live
        self._settings = settings
        self._admitted_members: set[Peer] = set()  # Their certificates have been checked.
        self._clock = LedgerClock(
            settings, lambda: term.state.settings.lease_seconds, asyncio.get_running_loop().time()
        )
        self._lease_requests: list[_LeaseRequest] = []  # Of the current tick, and what did not fit in it.
        # Those that have arrived since: by type, member number, and session or opening id.
        self._queued_requests: dict[tuple[type, int, int], list[_LeaseRequest]] = {}
        # By member and opening id, the number of unanswered requests.
        self._pending_openings: dict[int, collections.Counter[object]] = collections.defaultdict(
            collections.Counter
        )
        self._configured_revocations = term.context.pending_revocations  # Until they are committed.
        self._configured_revocations.update(term.context.config.revoked_members)

    async def run(self) -> None:
        """Advance ledger time until cancelled. One tick is in the log at a time."""
        loop = asyncio.get_running_loop()
        elapsed_ms = 0  # Since the last tick in the log.

        def get_remaining_ms() -> int:
            deadlines = (session.deadline_ms for session in self._live.sessions.values())
            return min(deadlines, default=0) - self._live.time_ms - elapsed_ms

        if self._live.sessions and not get_remaining_ms():  # The previous leader was deferring an expiry.
            self._clock.defer_expiries(loop.time())
        try:
            while True:
                await asyncio.sleep(self._clock.last_tick_time + self._settings.tick_seconds - loop.time())
                await self._commit_configured_revocations()
                await self._term.report_batch.release_reports()
                elapsed_ms += self._clock.take_elapsed_ms(
                    loop.time(), self._term.context.gateway_contact.poll_time, get_remaining_ms
                )
                self._dequeue_lease_requests()
                if not self._live.sessions and not self._lease_requests:
                    elapsed_ms = 0  # No lease is running. No renewal will carry the feed's cursors either.
                    if self._term.feed.saved_positions:
                        await self._commit_tick(elapsed_ms)
                elif self._lease_requests or self._term.state.is_tick_due(elapsed_ms):
                    await self._commit_tick(elapsed_ms)
                    elapsed_ms = 0
        finally:
            self._term.end_polls()
            self._dequeue_lease_requests()
            self._answer_lease_requests(
                [OutcomeUnknownError("the ledger's leader changed")] * len(self._lease_requests)
            )

    async def open_session(self, peer: Peer, request: messages.OpenSession) -> Any:
        if request.test_tag != self._term.context.config.manifest.tags.test_tag:
            raise TagKeyMismatchError(
                "this client tags the test record differently from the run manifest: its tag key, tag "
                "scheme or Unicode table is wrong, or it needs `bodega refresh` after an earlier run"
            )
        self._term.check_topology_version(self._term.context.router.topology.version)
        if peer not in self._admitted_members:
            self._term.check_admission(peer, request.certificate)
            self._admitted_members.add(peer)
        if error := self._term.features.find_error(request.features):
            await self._term.leadership.confirm_leadership()
            raise error
        self._term.exclusions.check_sessions_allowed()
        pending = self._pending_openings[peer.member_number]
        session_count = self._term.state.member_session_counts[peer.member_number] + len(pending)
        opening = commands.Opening(peer.member_number, peer.name, request.opening_id)
        key = request.opening_id or object()  # Without an id, every request opens a session.
        is_repeated = key in pending or self._term.state.find_session(opening)
        max_count = (
            self._term.state.settings.max_sessions_per_member or self._settings.max_sessions_per_member
        )
        if session_count >= max_count and not is_repeated:
            message = f"member {peer.name!r} has {session_count} open sessions, which is its quota"
            raise RequestRefusedError(message, retry_after_seconds=1.0)
        pending[key] += 1
        try:
            return await self._request_lease(opening, request.release)
        finally:
            pending[key] -= 1
            if not pending[key]:
                del pending[key]

    async def renew_session(self, peer: Peer, request: messages.RenewSession) -> Any:
        session = self._live.sessions.get(request.session_id)
        deadline_ms = session.deadline_ms if session else 0
        accepted_count = session.accepted_record_count if session else 0
        lease = await self._request_lease(
            commands.Renewal(request.session_id, peer.member_number, request.progress, request.send_time_ms),
            request.release,
        )
        if request.backlog:
            backlog = SessionBacklog(request.backlog, accepted_count)
            self._term.client_backlogs.record_report(request.session_id, backlog)
        if session:
            now = asyncio.get_running_loop().time()
            # A client times its renewals by the lease that it got at the opening, even after an increase.
            opening_seconds = self._term.state.get_opening_settings(request.session_id).lease_seconds
            extension_seconds = (session.deadline_ms - deadline_ms) / 1000
            age_seconds = extension_seconds - (lease.lease_seconds - opening_seconds)
            self._clock.record_renewal(peer.member_number, age_seconds / opening_seconds, now)
        return lease

    async def close_session(self, peer: Peer, request: messages.CloseSession) -> None:
        await self._term.commit_command(commands.CloseCommand(request.session_id, peer.member_number))

    async def verify_history(self, peer: Peer, request: messages.VerifyHistory) -> HistoryMark:
        await self._term.check_marks(request.marks)
        return self._live.get_mark()

    async def get_session_owner(self, peer: Peer, request: messages.GetSessionOwner) -> int:
        if request.session_id > self._live.position:
            await self._term.leadership.confirm_leadership()
        if session := self._live.sessions.get(request.session_id):
            return session.member_number
        raise SessionExpiredError(f"session {request.session_id} is not open")

    async def _request_lease(
        self, request: commands.Opening | commands.Renewal, release: str
    ) -> messages.Lease:
        lease: messages.Lease = raise_if_error(await self._enqueue_lease_request(request))
        lease.progress_timeout_seconds = self._term.state.get_progress_timeout_seconds(lease.session_id)
        lease.required_features = self._term.features.list_committed()
        lease.topology_version = self._term.context.router.topology.version
        lease.directive = self._term.create_directive()
        self._term.client_releases.record_report(lease.session_id, release)
        return lease

    def _enqueue_lease_request(self, request: commands.Opening | commands.Renewal) -> asyncio.Future[Any]:
        result: asyncio.Future[Any] = asyncio.get_running_loop().create_future()
        request_id = request.opening_id if isinstance(request, commands.Opening) else request.session_id
        queue = self._queued_requests.setdefault((type(request), request.member_number, request_id), [])
        queue.append((request, result))
        if len(queue) > _MAX_QUEUED_REQUESTS_PER_SESSION and not (oldest := queue.pop(0)[1]).done():
            message = "a later request of the same session has replaced this one"
            oldest.set_result(RequestRefusedError(message, retry_after_seconds=1.0))
        return result

    def _dequeue_lease_requests(self) -> None:
        for queue in self._queued_requests.values():
            self._lease_requests += queue
        self._queued_requests = {}

    async def _commit_configured_revocations(self) -> None:
        """node.toml has the revocations of earlier runs, and those that were deferred in an outage."""
        if self._configured_revocations and self._live.control is not None:
            self._configured_revocations.difference_update(self._live.control.revoked_members)
            revocations = map(commands.RevokeCommand, sorted(self._configured_revocations))
            # The next tick repeats those that fail.
            await asyncio.gather(*map(self._term.commit_command, revocations), return_exceptions=True)

    async def _commit_tick(self, elapsed_ms: int) -> None:
        tick = commands.TickCommand(
            elapsed_ms,
            [request for request, _ in self._lease_requests],
            self._term.feed.saved_positions,
            int(self._term.context.runtime.get_unix_time()),
        )
        self._term.feed.saved_positions = {}
        while len(commands.encode_command(tick)) > MAX_COMMAND_BYTES:
            del tick.lease_requests[len(tick.lease_requests) // 2 :]  # They wait for the next tick.
        try:
            results = await self._term.commit_command(tick)
        except RetryableError as error:
            results = [error] * len(tick.lease_requests)
        # Each reply costs a system call. Slices keep an iteration of the event loop short.
        slice_count = max(_MIN_REPLIES_PER_ITERATION, len(results) // _MAX_REPLY_ITERATIONS)
        for start in range(0, len(results), slice_count):
            if start:
                await asyncio.sleep(0)
            self._answer_lease_requests(results[start : start + slice_count])

    def _answer_lease_requests(self, results: list[Any]) -> None:
        for (_, future), result in zip(self._lease_requests, results, strict=False):
            if not future.done():
                future.set_result(result)
        del self._lease_requests[: len(results)]
