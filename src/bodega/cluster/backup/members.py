"""Finds the newest members and revocations for a restore, which must never readmit a revoked member."""

import contextlib
import socket
from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec

from bodega.cluster.access.operators import fetch_changes
from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    LEDGER_UNAVAILABLE_ERRORS,
    fetch_ledger_roster,
)
from bodega.cluster.access.stored_ledger import read_stored_ledgers
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.history_check import describe_stale_ledger
from bodega.cluster.planning.plan import OPERATOR
from bodega.cluster.run_options import RunOptions, fetch_options
from bodega.protocol.access_messages import Change
from bodega.protocol.backup_messages import BackupRecord, ChangeBackupRecord
from bodega.protocol.identity import Role
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.steering import Steering
from bodega.protocol.steering_messages import GetSteering
from bodega.transport.certificates import CertificateAuthority, issue_identity
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime, split_address


class RunControls(NamedTuple):
    steering: Steering
    options: RunOptions


def has_successor(cluster: ClusterDirectory) -> bool:
    """Tell whether the cluster is stopped on this host, and another one has taken over its addresses."""
    for process in cluster.list_local_processes() if cluster.is_stopped() else ():
        with contextlib.suppress(OSError):
            socket.create_connection(split_address(process.address), CALL_TIMEOUT_SECONDS).close()
            return True
    return False


async def fetch_old_roster(point: RestorePoint, authority: CertificateAuthority) -> Roster | None:
    """Ask the ledger of the run that wrote `point`. Return None unless it gives a current answer."""
    async with connect_to_old_run(point, authority) as router:
        ledger_roster = await fetch_ledger_roster(router)
        if not await describe_stale_ledger(router):
            roster = Roster(members=[], access=ledger_roster.access)
            return roster.merge_members(ledger_roster.names or {}, ledger_roster.revocation_ids)
    return None


async def fetch_old_changes(point: RestorePoint, authority: CertificateAuthority) -> tuple[Change, ...]:
    """Return the change log of the run that wrote `point`, or () if its ledger does not answer."""
    async with connect_to_old_run(point, authority) as router:
        return tuple(await fetch_changes(router))
    return ()


async def fetch_old_controls(point: RestorePoint, authority: CertificateAuthority) -> RunControls | None:
    """Ask the ledger of the run that wrote `point`. Return None if it does not answer."""
    async with connect_to_old_run(point, authority) as router:
        return await _fetch_controls(router)
    return None


async def collect_controls(cluster: ClusterDirectory) -> RunControls | None:
    """Ask the ledger of `cluster`, or else read its most recent intact replica."""
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            return await _fetch_controls(router)
    values = {
        item.log.position: RunControls(item.steering, item.options)
        for item in await read_stored_ledgers(cluster)
        if item.log
    }
    return values[max(values)] if values else None


async def _fetch_controls(router: Router) -> RunControls:
    options = await fetch_options(router)
    report = await router.call_leader(GetSteering(), LEDGER_TIMEOUT_SECONDS)
    return RunControls(Steering(report.schedule, report.is_paused), options)


async def report_restored_run(point: RestorePoint, authority: CertificateAuthority, run_id: str) -> None:
    """Tell the ledger of the run that wrote `point`, if it answers, that `run_id` replaces it."""
    async with connect_to_old_run(point, authority) as router:
        request = ChangeBackupRecord(BackupRecord(restored_run_ids=(run_id,)))
        await router.call_leader(request, LEDGER_TIMEOUT_SECONDS)


@contextlib.asynccontextmanager
async def connect_to_old_run(point: RestorePoint, authority: CertificateAuthority) -> AsyncIterator[Router]:
    """The block ends without an error if that run's ledger is unavailable."""
    authority = msgspec.structs.replace(authority, node_name_suffix=point.node_name_suffix)
    identity = msgspec.structs.replace(issue_identity(authority, OPERATOR), run_id=point.manifest.run_id)
    router = Router(create_runtime(identity, Role.OPERATOR), point.topology)
    try:
        with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
            yield router
    finally:
        await router.close()
