"""Decides which runs have replaced which. This module does no I/O."""

from collections.abc import Collection, Iterable, Mapping

from bodega.cluster.backup.restore_point import RestorePoint


class RunLineage:
    """A run that has replaced another has that run's revocations and exclusions, or a confirmed loss."""

    def __init__(
        self,
        restored_runs: Mapping[str, Iterable[str]],
        newest: RestorePoint | None,
        resumptions: Collection[tuple[str, str]] = (),
        has_all_resumptions: bool = True,
    ) -> None:
        """Take the results of `BackupRepository.read_restored_runs` and `read_resumptions`."""
        self._resumptions = resumptions
        self.has_all_resumptions = has_all_resumptions  # False if a backup that may record one is unreadable.
        self._replaced_ids = {run_id: set(old_ids) for run_id, old_ids in restored_runs.items()}
        self._newest = newest
        if newest is not None:
            self.add_run(newest.manifest.run_id, newest.superseded_run_ids)

    def add_run(self, run_id: str, replaced_run_ids: Iterable[str] = ()) -> None:
        self._replaced_ids.setdefault(run_id, set()).update(replaced_run_ids)

    def list_run_ids(self) -> set[str]:
        return set(self._replaced_ids).union(*self._replaced_ids.values())

    def list_predecessors(self, run_id: str) -> set[str]:
        predecessors, pending = set[str](), [run_id]
        while pending:
            new_ids = self._replaced_ids.get(pending.pop(), set()) - predecessors
            predecessors |= new_ids
            pending += new_ids
        return predecessors - {run_id}

    def list_successors(self, run_id: str) -> set[str]:
        return {other_id for other_id in self._replaced_ids if run_id in self.list_predecessors(other_id)}

    def is_backed_up_after_replacement(self, run_id: str) -> bool:
        """Tell whether the run wrote the newest restore point after each of its successors was created."""
        newest, successors = self._newest, self.list_successors(run_id)
        if newest is None or newest.manifest.run_id != run_id:
            return False
        return bool(successors) and successors <= newest.successor_run_ids

    def is_resumed(self, run_id: str) -> bool:
        """Tell whether the operator has abandoned all of its successors. Their backups do not undo that."""
        successors = self.list_successors(run_id)
        return bool(successors) and all(
            (run_id, successor_id) in self._resumptions for successor_id in successors
        )

    def list_latest_runs(self) -> set[str]:
        """Return the runs that may be in use. A restore must read all of them."""
        return {
            run_id
            for run_id in self.list_run_ids()
            if not self.list_successors(run_id)
            or self.is_backed_up_after_replacement(run_id)
            or self.is_resumed(run_id)
        }
