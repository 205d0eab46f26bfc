"""A snapshot of a client's progress."""

from typing import NamedTuple

import msgspec


class StepStatistics(NamedTuple):
    """What a trainer has measured in its latest task."""

    loss: float
    tokens_per_second: float
    records_per_second: float
    unsubmitted_record_count: int  # Trained in the running task.


class Statistics(msgspec.Struct, frozen=True, kw_only=True):
    """Counts include duplicates. At the end, record_count is trained, skipped, declined and excluded."""

    # Every record is declined, excluded or in an accepted update, this client's or another's, and none has
    # been added to the source since it was opened.
    is_complete: bool = False
    is_tagging: bool = True
    record_count: int = 0  # Tagged so far.
    fraction_read: float = 0.0  # Of the source.
    cached_record_count: int = 0  # Not tagged again, because the state directory had their tags.
    invalid_record_count: int = 0  # Left out by skip_invalid, and not part of record_count.
    registered_record_count: int = 0
    unique_record_count: int = 0  # Waiting to be claimed; no other member had registered them.
    shared_record_count: int = 0  # Cold queue: shared, and not yet claimed.
    contested_record_count: int = 0  # Cold queue: held by another session.
    hot_record_count: int = 0  # Won, and not yet given to a task.
    trained_record_count: int = 0  # In this client's accepted updates.
    skipped_record_count: int = 0  # Done already, or a duplicate of another local record.
    declined_record_count: int = 0  # By `record_filter` or `mark_declined`; left to other members.
    excluded_record_count: int = 0  # Not trained, because a member has excluded them from the run.
    taken_over_record_count: int = 0  # Won after the session that held them expired.
    discarded_record_count: int = 0  # Trained for an update that was rejected or abandoned.
    recovered_record_count: int = 0  # Trained before a lost lease, and claimed again for the same task.
    accepted_update_count: int = 0
    rejected_update_count: int = 0
    unconfirmed_update_count: int = 0  # The client closed before their verdicts, so they may be accepted.
    session_count: int = 0
    lost_session_count: int = 0  # Ended by a lost lease or a rejected update, and not by a release.
    outage: str | None = None  # Why the service, or part of it, is not answering.
    is_paused: bool = False  # By the operator. No task starts meanwhile.
    is_run_finished: bool = False  # By the operator. `iter_tasks` ends, even if records remain.

    @property
    def remaining_record_count(self) -> int:
        settled_count = self.trained_record_count + self.skipped_record_count + self.declined_record_count
        return self.record_count - settled_count - self.excluded_record_count
