"""The claims on one task's records, and their recovery in a new session after a lost lease.

An update under an expired session is rejected whole, but its weight change is as good as any other if one
session holds every record that it may contain. Those are the records that the trainer has been handed and
has not declined, whether it has marked them or not. So the next session claims them before anything else,
and the task goes on if it wins them all.
"""

import asyncio
import logging
from collections.abc import Callable

import numpy as np

from bodega.client.pipeline.backlog import sort_by_tag
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.record_queue import UNCLAIMED_OFFSET, Entries
from bodega.client.session import Session
from bodega.client.training.batch import TaskRecords
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.shard_messages import TagState
from bodega.runtime.waiting import ChangeSignal

logger = logging.getLogger(__name__)

# The session claims nothing else meanwhile, so this leaves it time to take other records over (P4).
_RECOVERY_TIMEOUT_SECONDS = 15.0


class TaskClaims:
    """`on_recovery` is called when a new session holds the task's records."""

    def __init__(
        self, records: TaskRecords, claimer: Claimer, manifest: RunManifest, on_recovery: Callable[[], None]
    ) -> None:
        self.claimer = claimer
        self.records = records
        self.is_verdict_pending = False
        self.is_lost = False  # Its session has ended, and no other will hold its records for it.
        self.is_finished = False
        self._manifest = manifest
        self._on_recovery = on_recovery
        self._owns_entries = True  # False from the start of a recovery until it has succeeded.
        # The records that were declined at the start of that recovery. No queue has them.
        self._declined_record_indexes: np.typing.NDArray[np.generic] = np.empty(0, np.intp)
        # The task's counts at its last recovery, and the time of the first recovery with those counts.
        self._recovered_counts: tuple[int, int] | None = None
        self._progress_time = 0.0

    @property
    def session(self) -> Session:
        return self.claimer.session

    def finish_task(self, is_accepted: bool) -> None:
        """Queue the records again, except for the declined ones and those of an accepted update."""
        self.is_finished = True
        self._on_recovery = lambda: None  # Otherwise a reference cycle would keep the task's texts and model.
        if self._owns_entries:
            trained, declined, untrained = self.records.split_entries()
            self.claimer.was_task_declined = 0 < len(declined) == self.records.taken_count
            self.claimer.queue_duplicates(declined, self.records)
            self.claimer.record_declined(len(declined))
            self.claimer.return_entries(untrained)
            (self.claimer.record_acceptance if is_accepted else self.claimer.return_entries)(trained)
        else:  # Until now the trainer could revoke those declines.
            trained, declined, untrained = (
                entries.compress(np.isin(entries["record_index"], self._declined_record_indexes))
                for entries in self.records.split_entries()
            )
            self.claimer.record_declined(len(declined))
            self.claimer.return_entries(trained)
            self.claimer.return_entries(untrained)

    def replace_declined_rows(self) -> bool:
        """Return whether the claims of the task's declined rows have passed to other rows with their texts.

        That saves a task per row. It makes those declines final, because an update is rejected if it has a
        record without a claim, so it is done only while the trainer declines everything.
        """
        claimer, records = self.claimer, self.records
        if not claimer.was_task_declined or claimer.hot_queue or records.declined_count < records.taken_count:
            return False
        entries = records.split_entries().declined
        record_indexes = claimer.replace_declined_rows(entries, records)
        records.set_offsets(
            np.flatnonzero(np.isin(entries["record_index"], record_indexes)), UNCLAIMED_OFFSET
        )
        return bool(record_indexes)

    async def recover_claims(self, claimer: Claimer) -> None:
        if self.is_finished or not self._is_progressing():
            return
        positions, entries, unhanded_entries = self.records.remove_claimed_entries()
        handed_indexes = np.concatenate([group["record_index"] for group in self.records.split_entries()])
        self._declined_record_indexes = np.setdiff1d(handed_indexes, entries["record_index"])
        self.claimer.return_entries(unhanded_entries)
        self._owns_entries = False
        try:
            is_won = await _claim_all_entries(claimer.session, entries, self._manifest.shard_count)
            if is_won and not self.is_finished and not claimer.session.has_ended:
                claimer.adopt_entries(entries)
                self.records.set_offsets(positions, entries["offset"])
                self.claimer, self._owns_entries = claimer, True
                logger.info("the new session holds the task's %d records again", len(entries))
                self.records.report_progress = claimer.session.report_progress
                self._on_recovery()
        finally:
            if not self._owns_entries:
                claimer.queue_unrecovered_entries(entries)

    def _is_progressing(self) -> bool:
        """Each session starts a new progress timeout, which must not let a hung trainer keep its records."""
        now = asyncio.get_running_loop().time()
        if (counts := (self.records.handed_count, self.records.trained_count)) != self._recovered_counts:
            self._recovered_counts, self._progress_time = counts, now
        return not self.session.lacks_progress and (
            now - self._progress_time < self.session.get_progress_timeout_seconds(self._manifest)
        )


async def recover_tasks(tasks: list[TaskClaims], claimer: Claimer, changed: ChangeSignal) -> None:
    """Move each of `tasks` to `claimer`, which has claimed nothing yet, or mark it as lost."""
    try:
        async with asyncio.timeout(_RECOVERY_TIMEOUT_SECONDS), asyncio.TaskGroup() as recoveries:
            await changed.wait_until(lambda: not any(task.is_verdict_pending for task in tasks))
            for task in tasks:
                recoveries.create_task(task.recover_claims(claimer))
    except* (TimeoutError, SessionExpiredError):
        logger.warning("the records of %d tasks could not be claimed again in time", len(tasks))
    finally:
        for task in tasks:
            task.is_lost = task.claimer is not claimer
        changed.notify_waiters()


async def _claim_all_entries(session: Session, entries: Entries, shard_count: int) -> bool:
    """Return whether `session` has won all of `entries`, and set the offsets of those that it has won."""
    # Such a record was declined at an earlier recovery, and marked otherwise later. The previous session
    # did not hold it, so it may have given a local duplicate of it to an open task.
    has_unclaimed_entries = (entries["offset"] == UNCLAIMED_OFFSET).any()
    entries["offset"] = UNCLAIMED_OFFSET
    if has_unclaimed_entries:
        return False
    shards = compute_shards(entries["tag"], shard_count)

    async def claim_entries(shard: int, indexes: np.typing.NDArray[np.intp]) -> bool:
        outcome = await session.claim(shard, entries["tag"][indexes])
        is_won = outcome.states == TagState.WON
        entries["offset"][indexes[is_won]] = outcome.offsets
        return bool(is_won.all())

    claims = []
    async with asyncio.TaskGroup() as tasks:
        for shard in np.unique(shards).tolist():
            indexes = np.flatnonzero(shards == shard)
            indexes = indexes[sort_by_tag(entries.take(indexes))]
            for start in range(0, len(indexes), MAX_CLAIM_TAGS):
                claims.append(
                    tasks.create_task(claim_entries(shard, indexes[start : start + MAX_CLAIM_TAGS]))
                )
    return all(claim.result() for claim in claims)
