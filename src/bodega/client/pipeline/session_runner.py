"""Keeps one session open at a time, with its claimer, and decides when to close it."""

import asyncio
import dataclasses
import logging
from collections.abc import Awaitable, Callable

from bodega.client.connection.directives import DirectiveFollower
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.exclusion_check import ExclusionCheck
from bodega.client.pipeline.lifecycle import Lifecycle
from bodega.client.pipeline.minimum_size import MinimumSize
from bodega.client.pipeline.progress import Progress
from bodega.client.pipeline.service_calls import ServiceCalls
from bodega.client.pipeline.surplus import Surplus
from bodega.client.pipeline.task_claims import recover_tasks
from bodega.client.session import Session
from bodega.protocol.errors import (
    BodegaError,
    RunFinishedError,
    SessionExpiredError,
)
from bodega.protocol.run.manifest import RunManifest

logger = logging.getLogger(__name__)

# A claim ends only with its session (P5), and each new session is announced to every shard. So a session that
# has other work keeps declined records for this many leases (journal/declined-records.md).
_DECLINED_HOLD_LEASE_COUNT = 10


@dataclasses.dataclass(frozen=True)
class SessionParts:
    """The objects that live as long as one session."""

    claimer: Claimer
    surplus: Surplus
    exclusion_check: ExclusionCheck


class SessionRunner:
    def __init__(
        self,
        lifecycle: Lifecycle,
        progress: Progress,
        calls: ServiceCalls,
        directives: DirectiveFollower,
        minimum_size: MinimumSize,
        manifest: RunManifest,
        has_pending_records: Callable[[], bool],
    ) -> None:
        self.is_closing = False  # The session starts no task, and is closed once its open ones have finished.
        self._lifecycle = lifecycle
        self._changed = lifecycle.changed
        self._progress = progress
        self._calls = calls
        self._directives = directives
        self._minimum_size = minimum_size
        self._manifest = manifest
        self._has_pending_records = has_pending_records
        self._parts: SessionParts | None = None
        self._max_update_records = 0

    @property
    def claimer(self) -> Claimer | None:
        """None between two sessions."""
        return parts.claimer if (parts := self._parts) else None

    def allows_task(self) -> bool:
        parts = self._parts
        return bool(
            parts
            and parts.claimer.session.is_lease_valid
            and parts.claimer.session.has_current_directive
            and not self.is_closing
            and not parts.surplus.is_release_due()
            and parts.exclusion_check.allows_task
            and not self._directives.current.is_paused
        )

    def set_demand(self, max_update_records: int) -> None:
        """Claim for updates of this size; with 0, claim nothing."""
        self._max_update_records = 0 if self._lifecycle.is_stopping else max_update_records
        self.apply_demand()

    def apply_demand(self) -> None:
        """Call this when a pause of the run begins or ends."""
        if self.claimer:
            is_idle = self._directives.current.is_paused or self._lifecycle.is_stopping
            self.claimer.max_update_records = 0 if is_idle else self._max_update_records
        self._changed.notify_waiters()

    async def run(
        self,
        create_session: Callable[[], Session],
        create_parts: Callable[[Session], SessionParts],
        send_final_statement: Callable[[], Awaitable[None]],
    ) -> None:
        """Return once the run is finished."""
        while not self._directives.is_finished:
            try:
                async with create_session() as session:
                    cause = await self._run_session(create_parts(session))
                    if self._directives.is_finished:  # The operator's report waits only for the session.
                        await send_final_statement()
            except RunFinishedError:
                self._directives.record_finish()
                break
            await session.history.verify_marks()  # A restored ledger lacks the session, or has reused its id.
            self.is_closing = False
            self._changed.notify_waiters()
            if cause is None:
                await self._changed.wait_until(lambda: not self._progress.is_settled())
                continue
            if not isinstance(cause, SessionExpiredError):
                raise cause
            self._progress.lost_session_count += 1
            reason = "for lack of training progress" if session.lacks_progress else "with its lease"
            if session.was_closed:
                reason = "after a rejected update"
            logger.warning("session %d ended %s; opening a new one", session.session_id, reason)
            if session.lacks_progress and not self._minimum_size.is_waiting:
                self.set_demand(0)  # Leave the records to others until the trainer asks again.
        self._progress.mark_tasks_lost()
        self._changed.notify_waiters()

    async def _run_session(self, parts: SessionParts) -> BodegaError | None:
        claimer, self._parts = parts.claimer, parts
        self._progress.session_count += 1
        self.apply_demand()
        await recover_tasks(self._progress.list_open_tasks(), claimer, self._changed)
        async with asyncio.TaskGroup() as tasks:
            jobs = [
                self._lifecycle.start_until_stop(tasks, claimer.run()),
                self._lifecycle.start_until_stop(tasks, parts.exclusion_check.run()),
                tasks.create_task(
                    self._minimum_size.schedule_release(
                        claimer.hot_queue, claimer.calls, lambda: self._directives.current.is_paused
                    )
                ),
                tasks.create_task(parts.surplus.run(self._changed, self._has_pending_records)),
            ]
            cause = await self._wait_for_session_end(parts)
            for job in jobs:
                job.cancel()
        self._parts, self._minimum_size.is_release_due = None, False
        claimer.requeue_records()
        return cause

    async def _wait_for_session_end(self, parts: SessionParts) -> BodegaError | None:
        """Return why the session ended, or None if it must be closed to free its records."""
        claimer, session = parts.claimer, parts.claimer.session

        def must_end() -> bool:
            return (
                session.has_ended
                or self._directives.is_finished
                or parts.exclusion_check.has_excluded_claims
                or self._minimum_size.is_release_due
                or parts.surplus.is_release_due()
            )

        await self._changed.wait_until(lambda: must_end() or claimer.declined_record_count)
        await self._changed.wait_until(
            lambda: (
                must_end()
                or not (claimer.hot_queue or self._progress.list_open_tasks() or self._has_pending_records())
            ),
            min(
                _DECLINED_HOLD_LEASE_COUNT * session.lease_seconds,
                session.get_progress_timeout_seconds(self._manifest),
            ),
        )
        self.is_closing = not session.has_ended
        await self._changed.wait_until(lambda: session.has_ended or not self._progress.list_open_tasks())
        return await session.wait_until_ended() if session.has_ended else None

    def is_waiting(self) -> bool:
        """Being blocked counts for one progress timeout, since the fault may be this member's alone."""
        claimer, now = self.claimer, asyncio.get_running_loop().time()
        # An unanswered claim may have been granted. At the member's quota, no repetition of it is answered.
        has_stalled_claims = (
            claimer and claimer.calls.stalled_shard_count and not self._directives.delays_claims
        )
        if not claimer or not (claimer.held_record_count or has_stalled_claims):
            self._calls.unblocked_time = now
            return True
        lacks_lease = not claimer.session.is_lease_valid and not claimer.session.lacks_progress
        is_calling = (
            self._calls.other_calls and not self._progress.unproductive_task_count
        ) or self._calls.submissions
        is_blocked = is_calling or lacks_lease or self._minimum_size.is_blocking(claimer.hot_queue)
        if not is_blocked and claimer.held_record_count:
            self._calls.unblocked_time = now
            return False
        return now - self._calls.unblocked_time < claimer.session.get_progress_timeout_seconds(self._manifest)
