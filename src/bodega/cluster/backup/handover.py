"""Suspends a run before a restored or next run reads it, and records that successor afterwards.

A suspended run refuses exclusions, and each revoking command checks for a suspension after its change. So a
change is either read for the successor, or its command fails.

A ledger has one suspension, on which concurrent commands may rely, so only `bodega exclusions allow` ends it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Self, TypeVar

from bodega.cluster.access.change_log import fetch_changes
from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.access.stored_ledger import read_stored_ledgers
from bodega.cluster.backup.successors import (
    NEXT_RUN_PREFIX,
    PENDING_PREFIX,
    Succession,
    add_successor,
    fetch_succession,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.inheritance import Connector
from bodega.cluster.exclusions.initial_quotas import save_suspension
from bodega.ledger.suspensions import get_suspension_path
from bodega.node.stopped_replica import LogSummary
from bodega.protocol.backup_messages import BackupRecord, ChangeBackupRecord
from bodega.protocol.errors import InputError
from bodega.protocol.exclusion_messages import GetExclusionPolicies, SuspendExclusions
from bodega.runtime.disk import Disk
from bodega.transport.ordered_changes import send_change
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class Handover:
    """A context manager around the creation of run `run_id`.

    `check_old_runs` runs before the first ledger is suspended, so that its refusal changes nothing.
    """

    def __init__(
        self,
        run_id: str,
        is_restore: bool = False,
        is_trial: bool = False,
        check_old_runs: Callable[[], object] | None = None,
    ) -> None:
        self._recorded_id = run_id if is_restore else NEXT_RUN_PREFIX + run_id
        self._is_trial = is_trial
        self._check_old_runs = check_old_runs
        self._has_requested_suspension = False
        self._pending_markers = contextlib.ExitStack()
        self._completion_steps: list[Callable[[], None]] = []
        self._suspensions: list[tuple[Connector, int]] = []  # With the change number of each.
        self._stopped_clusters: list[tuple[ClusterDirectory, list[LogSummary | None]]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        if error_type is None:
            for record_successor in self._completion_steps:
                record_successor()
            self.check_suspensions()  # An earlier `exclusions allow` was unaware of this successor.
            for cluster, _logs in self._stopped_clusters:
                _save_directory_suspension(cluster)
            return
        self._pending_markers.close()
        if self._has_requested_suspension:
            logger.warning(
                "this command leaves the old run suspended. Unless you repeat it or another one has "
                "replaced that run, resume the run with `bodega exclusions allow`"
            )

    def suspend_servers(
        self, connect: Connector, cluster: ClusterDirectory | None = None
    ) -> Succession | None:
        """Return the ledger's state before the suspension, or None if it does not answer."""

        def record_successor() -> None:
            request = ChangeBackupRecord(BackupRecord(restored_run_ids=(self._recorded_id,)))
            record = _call_ledger(connect, lambda router: router.call_leader(request, LEDGER_TIMEOUT_SECONDS))
            if record is None and cluster is not None:
                add_successor(cluster, self._recorded_id)

        async def suspend_run(router: Router) -> int:
            if not (await router.call_leader(GetExclusionPolicies(), LEDGER_TIMEOUT_SECONDS)).is_suspended:
                self._has_requested_suspension = True
                await send_change(router, SuspendExclusions(), LEDGER_TIMEOUT_SECONDS)
            return await _fetch_suspension_number(router)

        succession = _call_ledger(connect, fetch_succession)
        if succession is None or self._is_trial:
            return succession
        if self._check_old_runs and not (succession.is_suspended or self._has_requested_suspension):
            self._check_old_runs()
        if (change_number := _call_ledger(connect, suspend_run)) is None:
            return None
        self._completion_steps.append(record_successor)
        self._suspensions.append((connect, change_number))
        return succession

    def suspend_directory(self, cluster: ClusterDirectory) -> None:
        if self._is_trial:
            return
        cluster.check_no_audit()
        succession = None
        if not cluster.is_stopped_or_lost():
            succession = self.suspend_servers(cluster.connect_as_operator, cluster)
        if succession is not None:
            return
        self._completion_steps.append(lambda: add_successor(cluster, self._recorded_id))
        if is_stopped := cluster.is_stopped_or_lost():
            self._stopped_clusters.append((cluster, _read_ledger_logs(cluster)))
        old_run_id, problem = cluster.read_config().plan.manifest.run_id, ""
        node_directories = cluster.list_node_directories()
        for node_directory in node_directories:
            try:
                self._write_marker(node_directory, old_run_id)
            except OSError as error:  # The volume may be read-only.
                problem = str(error)
        if not is_stopped:  # A process reads the marker only at its start.
            problem = "its ledger does not answer"
        if problem:
            logger.warning(
                "cannot suspend the run in %s: %s. The new run lacks any later exclusion or revocation there",
                cluster.path,
                problem,
            )
        elif missing_nodes := {
            process.node
            for process in cluster.read_topology().processes.values()
            if cluster.get_node_directory(process.node) not in node_directories
        }:
            logger.warning(
                "cannot suspend the nodes %s in %s, whose directories are missing or empty. If they return, "
                "that run can accept exclusions that the new run lacks, unless `bodega up` starts it",
                ", ".join(sorted(missing_nodes)),
                cluster.path,
            )

    def check_suspensions(self) -> None:
        """Call it last. The change number differs if another command has suspended a resumed run again."""
        has_ended = False
        for connect, change_number in self._suspensions:
            current_number = _call_ledger(connect, _fetch_suspension_number)
            has_ended |= current_number is not None and (
                current_number != change_number or current_number < 0
            )
        # The ledger does not log a suspension by a marker, so any start may hide a resumption.
        for cluster, logs in self._stopped_clusters:
            has_ended |= not cluster.is_stopped_or_lost() or _read_ledger_logs(cluster) != logs
        if has_ended:
            raise InputError(
                "the old run was started during this command, or `bodega exclusions allow` has ended the "
                "suspension of that run, or a concurrent command has set it again, so the new run may lack "
                "its last changes. Delete the new directory, and repeat this command"
            )

    def _write_marker(self, node_directory: Path, old_run_id: str) -> None:
        """The marker names the successor only once that exists, because this command may be killed."""
        path = get_suspension_path(node_directory, old_run_id, PENDING_PREFIX + self._recorded_id)

        def complete_marker() -> None:
            with contextlib.suppress(OSError):  # The pending marker suspends the run too.
                path.rename(get_suspension_path(node_directory, old_run_id, self._recorded_id))
                Disk().sync_directory(node_directory)

        path.touch(0o600)
        self._pending_markers.callback(path.unlink, missing_ok=True)
        Disk().sync_directory(node_directory)
        self._completion_steps.append(complete_marker)


def _read_ledger_logs(cluster: ClusterDirectory) -> list[LogSummary | None]:
    return [replica.log for replica in asyncio.run(read_stored_ledgers(cluster))]


def _save_directory_suspension(cluster: ClusterDirectory) -> None:
    """`bodega up` delivers it. An unmounted node gets no marker."""
    if cluster.is_stopped_or_lost():
        try:
            save_suspension(cluster, is_suspended=True)
        except (OSError, InputError) as error:
            logger.warning("cannot save the suspension for `bodega up` in %s: %s", cluster.path, error)


async def _fetch_suspension_number(router: Router) -> int:
    """Return the number of the change log's last SuspendExclusions, 0 without one, or -1 if it has ended."""
    if not (await router.call_leader(GetExclusionPolicies(), LEDGER_TIMEOUT_SECONDS)).is_suspended:
        return -1
    changes = await fetch_changes(router)
    return max(
        (change.number for change in changes if change.action == SuspendExclusions.__name__), default=0
    )


def _call_ledger(connect: Connector, call: Callable[[Router], Awaitable[ResultT]]) -> ResultT | None:
    """Return None if the ledger does not answer."""

    async def run_call() -> ResultT | None:
        with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
            async with connect() as router:
                return await call(router)
        return None

    return asyncio.run(run_call())
