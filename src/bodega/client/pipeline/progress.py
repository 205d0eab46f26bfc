"""Accounts for every record of a client, and knows when all are settled."""

from collections.abc import Iterable

from bodega.client.connection.directives import DirectiveFollower
from bodega.client.pipeline.backlog import Backlog, Stage
from bodega.client.pipeline.task_claims import TaskClaims
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.client.statistics import Statistics
from bodega.protocol.model.backlog_reports import BacklogReport


class Progress:
    """A record is *settled* once it is trained, skipped, declined or excluded."""

    def __init__(self, backlog: Backlog, watcher: ClaimWatcher) -> None:
        self.trained_record_count = 0
        self.discarded_record_count = 0
        self.recovered_record_count = 0
        self.accepted_update_count = 0
        self.rejected_update_count = 0
        self.unconfirmed_update_count = 0
        self.session_count = 0
        self.lost_session_count = 0
        self.unproductive_task_count = 0  # The latest tasks in a row that trained and declined nothing.
        self.required_positions = [0] * backlog.shard_count  # Of this client's last update on each shard.
        self._backlog = backlog
        self._watcher = watcher
        self._tasks: list[TaskClaims] = []

    def add_task(self, task: TaskClaims) -> None:
        self._tasks = [*self.list_open_tasks(), task]

    def list_open_tasks(self) -> list[TaskClaims]:
        return [task for task in self._tasks if not (task.is_finished or task.is_lost)]

    def mark_tasks_lost(self) -> None:
        for task in self._tasks:
            task.is_lost = True

    def record_acceptance(self, record_count: int, shards: Iterable[int], ledger_position: int) -> None:
        self.trained_record_count += record_count
        self.accepted_update_count += 1
        for shard in shards:
            self.required_positions[shard] = max(self.required_positions[shard], ledger_position)

    def count_remaining_records(self) -> int:
        backlog = self._backlog
        settled_count = (
            self.trained_record_count
            + backlog.skipped_record_count
            + backlog.declined_record_count
            + backlog.total_counts[Stage.EXCLUDED]
        )
        return backlog.record_count - settled_count

    def count_records_outside_tasks(self) -> int:
        return self.count_remaining_records() - sum(
            task.records.taken_count for task in self.list_open_tasks()
        )

    def is_settled(self) -> bool:
        return not self._backlog.is_tagging and not self.count_remaining_records()

    def describe_backlog(self) -> BacklogReport:
        shared_count = self._backlog.total_counts[Stage.SHARED] + self._count_contested_records()
        tasks = self.list_open_tasks()
        declined_count = sum(task.records.declined_count for task in tasks)
        # The ledger would refuse a renewal with a negative count.
        return BacklogReport(
            max(0, self.count_remaining_records() - shared_count - declined_count),
            max(0, shared_count),
            sum(task.records.trained_count for task in tasks),
            self._backlog.is_tagging,
        )

    def create_statistics(
        self, has_source_error: bool, hot_record_count: int, outage: str | None, directives: DirectiveFollower
    ) -> Statistics:
        backlog = self._backlog
        return Statistics(
            is_complete=self.is_settled() and not has_source_error,
            is_tagging=backlog.is_tagging,
            record_count=backlog.record_count,
            registered_record_count=backlog.registered_record_count,
            unique_record_count=backlog.total_counts[Stage.UNIQUE],
            shared_record_count=backlog.total_counts[Stage.SHARED],
            contested_record_count=self._count_contested_records(),
            hot_record_count=hot_record_count,
            trained_record_count=self.trained_record_count,
            skipped_record_count=backlog.skipped_record_count,
            declined_record_count=backlog.declined_record_count,
            excluded_record_count=backlog.total_counts[Stage.EXCLUDED],
            taken_over_record_count=backlog.taken_over_record_count,
            discarded_record_count=self.discarded_record_count,
            recovered_record_count=self.recovered_record_count,
            accepted_update_count=self.accepted_update_count,
            rejected_update_count=self.rejected_update_count,
            unconfirmed_update_count=self.unconfirmed_update_count,
            session_count=self.session_count,
            lost_session_count=self.lost_session_count,
            outage=outage,
            is_paused=directives.current.is_paused and not directives.is_finished,
            is_run_finished=directives.is_finished,
        )

    def _count_contested_records(self) -> int:
        return self._watcher.record_count + self._backlog.total_counts[Stage.FREED]
