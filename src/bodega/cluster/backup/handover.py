"""Suspends a run before a restored or next run reads it, and records that successor afterwards.

A suspended run refuses exclusions, and each revoking command checks for a suspension after its change. So a
change is either read for the successor, or its command fails.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.backup.successors import Succession, add_successor, fetch_succession
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.inheritance import Connector
from bodega.ledger.suspensions import get_suspension_path
from bodega.protocol.backup_messages import BackupRecord, ChangeBackupRecord
from bodega.protocol.errors import InputError
from bodega.protocol.exclusion_messages import SuspendExclusions
from bodega.protocol.ledger_messages import LedgerRequest, OrderedChange
from bodega.runtime.disk import Disk
from bodega.transport.ordered_changes import send_change

logger = logging.getLogger(__name__)


class Handover:
    """A context manager around the creation of run `run_id`. If its block raises, the old runs resume."""

    def __init__(self, run_id: str, is_trial: bool = False) -> None:
        self._run_id = run_id
        self._is_trial = is_trial
        self._rollback = contextlib.ExitStack()
        self._completion_steps: list[Callable[[], None]] = []
        self._suspended_ledgers: list[Connector] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        if error_type is not None:
            self._rollback.close()
            return
        for record_successor in self._completion_steps:
            record_successor()

    def suspend_servers(
        self, connect: Connector, cluster: ClusterDirectory | None = None
    ) -> Succession | None:
        """Return the ledger's state before the suspension, or None if it does not answer."""

        def record_successor() -> None:
            request = ChangeBackupRecord(BackupRecord(restored_run_ids=(self._run_id,)))
            if not asyncio.run(_call_ledger(connect, request)) and cluster is not None:
                add_successor(cluster, self._run_id)
            elif (succession := asyncio.run(_read_succession(connect))) and not succession.is_suspended:
                asyncio.run(
                    _call_ledger(connect, SuspendExclusions())
                )  # A concurrent command has just failed.

        async def suspend_run() -> Succession | None:
            with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
                async with connect() as router:
                    succession = await fetch_succession(router)
                    if succession is None or self._is_trial:
                        return succession or Succession()
                    if not succession.is_suspended:
                        self._rollback.callback(lambda: asyncio.run(_resume_run(connect, succession)))
                        await send_change(router, SuspendExclusions(), LEDGER_TIMEOUT_SECONDS)
                    self._completion_steps.append(record_successor)
                    self._suspended_ledgers.append(connect)
                    return succession
            return None

        return asyncio.run(suspend_run())

    def suspend_directory(self, cluster: ClusterDirectory) -> None:
        if self._is_trial:
            return
        cluster.check_no_audit()
        if not cluster.is_stopped() and self.suspend_servers(cluster.connect_as_operator, cluster):
            return
        self._completion_steps.append(lambda: add_successor(cluster, self._run_id))
        old_run_id, problem = cluster.read_config().plan.manifest.run_id, ""
        for node_directory in cluster.list_node_directories():
            try:
                self._write_marker(get_suspension_path(node_directory, old_run_id, self._run_id))
            except OSError as error:  # The volume may be read-only.
                problem = str(error)
        if not cluster.is_stopped():  # A process reads the marker only at its start.
            problem = "its ledger does not answer"
        if problem:
            logger.warning(
                "cannot suspend the run in %s: %s. If it serves again, the new run lacks its later "
                "exclusions and revocations",
                cluster.path,
                problem,
            )

    def check_suspensions(self) -> None:
        """Call it last. A ledger has one suspension, which a concurrent command ends if it fails."""
        for connect in self._suspended_ledgers:
            if (succession := asyncio.run(_read_succession(connect))) and not succession.is_suspended:
                raise InputError(
                    "`bodega exclusions allow`, or a concurrent restore or init that failed, has ended the "
                    "suspension of the old run, so the new one may lack its last changes; repeat the command"
                )

    def _write_marker(self, path: Path) -> None:
        path.touch(0o600)
        self._rollback.callback(path.unlink, missing_ok=True)
        Disk().sync_directory(path.parent)


async def _resume_run(connect: Connector, before: Succession) -> None:
    """End the suspension, unless a concurrent command has recorded a successor since `before`.

    If the ledger does not answer, `bodega status` shows the suspension.
    """
    for is_suspended in (
        False,
        True,
    ):  # The second pass covers a successor that is recorded during the first.
        if (current := await _read_succession(connect)) is None:
            return
        if (current.successor_ids != before.successor_ids) == is_suspended:
            await _call_ledger(connect, SuspendExclusions(is_suspended))


async def _read_succession(connect: Connector) -> Succession | None:
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        async with connect() as router:
            return await fetch_succession(router)
    return None


async def _call_ledger(connect: Connector, request: LedgerRequest[Any]) -> bool:
    """Return False if the ledger does not answer."""
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        async with connect() as router:
            if isinstance(request, OrderedChange):
                await send_change(router, request, LEDGER_TIMEOUT_SECONDS)
            else:
                await router.call_leader(request, LEDGER_TIMEOUT_SECONDS)
            return True
    return False
