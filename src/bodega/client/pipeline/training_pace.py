"""Measures the trainer's rate over whole tasks, without the time in which it waited for one."""

import asyncio

from bodega.client.training.batch import TaskRecords


class TrainingPace:
    """It counts marked records, since a trainer may read a whole task before its first step."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._records: TaskRecords | None = None  # Of the running task.
        self._start_time = 0.0
        self._past_record_count = self._past_seconds = 0.0  # Sums over earlier tasks, halved after each.

    @property
    def has_running_task(self) -> bool:
        return self._records is not None and not self._records.is_sealed

    def start_task(self, records: TaskRecords) -> None:
        self._records, self._start_time = records, self._loop.time()

    def finish_task(self) -> None:
        """Call this when the trainer asks for the next task."""
        if self._records is not None:
            self._past_record_count = self._past_record_count / 2 + self._count_marked_records()
            self._past_seconds = self._past_seconds / 2 + self._loop.time() - self._start_time
            self._records = None

    def estimate_records_per_second(self) -> float:
        """Return 0 until the trainer has marked a record."""
        seconds = self._past_seconds + (self._loop.time() - self._start_time if self._records else 0.0)
        return (self._past_record_count + self._count_marked_records()) / max(seconds, 1e-6)

    def count_unmarked_records(self) -> int:
        """Return the records that the running task has taken, and has yet to train."""
        if self._records is None or self._records.is_sealed:
            return 0
        return self._records.taken_count - self._count_marked_records()

    def _count_marked_records(self) -> int:
        return self._records.trained_count + self._records.declined_count if self._records else 0
