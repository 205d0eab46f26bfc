"""Reads what a restore must not roll back from the runs that it replaces."""

import asyncio
import contextlib
import functools
import socket
from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec

from bodega.cluster.access.revocation import collect_revocations
from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    LEDGER_UNAVAILABLE_ERRORS,
    fetch_ledger_roster,
)
from bodega.cluster.access.stored_ledger import find_newest_replica, read_stored_ledgers
from bodega.cluster.audit.rollback import list_rolled_back_groups
from bodega.cluster.backup.cut import fetch_ledger_state
from bodega.cluster.backup.handover import Handover
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.backup.successors import Succession, find_succession, read_predecessors
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.inheritance import (
    CollectedExclusions,
    Connector,
    collect_directory_exclusions,
    collect_served_exclusions,
)
from bodega.cluster.health.history_check import describe_stale_ledger
from bodega.cluster.node_settings import NodeSettings, ask_node_settings
from bodega.cluster.planning.plan import OPERATOR
from bodega.cluster.run_options import RunOptions, get_state_options
from bodega.ledger.live_state import LiveState
from bodega.protocol.access_messages import Change
from bodega.protocol.history import START_MARK, HistoryMark
from bodega.protocol.identity import Role
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.steering import Steering
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.certificates import CertificateAuthority, issue_identity
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime, split_address


class RunControls(NamedTuple):
    steering: Steering
    options: RunOptions
    changes: tuple[Change, ...] = ()  # Empty if the change log was not read.


class OldRun(NamedTuple):
    run_id: str
    roster: Roster
    has_all_revocations: bool
    exclusions: CollectedExclusions
    controls: RunControls | None  # None if the ledger was not read.
    is_rolled_back: bool = False  # Its ledger lacks the newest restore point's history, or a marked entry.
    succession: Succession = Succession()  # From before this restore.
    predecessor_ids: tuple[str, ...] = ()


def get_controls(state: LiveState) -> RunControls:
    return RunControls(state.steering or Steering(), get_state_options(state), state.changes)


def read_serving_run(
    handover: Handover, newest: RestorePoint, authority: CertificateAuthority
) -> OldRun | None:
    """Suspend and read the run that wrote `newest`. Return None unless its ledger gives a current answer."""
    connect = functools.partial(_connect_to_old_run, newest, authority)
    if (succession := handover.suspend_servers(connect)) is None:
        return None
    if (ledger := asyncio.run(_fetch_ledger(connect))) is None:
        return None
    roster, state = ledger
    return OldRun(
        newest.manifest.run_id,
        roster,
        has_all_revocations=True,
        exclusions=collect_served_exclusions(connect),
        controls=get_controls(state),
        is_rolled_back=not state.contains_mark(newest.mark),
        succession=succession,
    )


async def fetch_serving_settings(
    newest: RestorePoint, authority: CertificateAuthority
) -> dict[str, NodeSettings]:
    """Return the settings of those nodes of the run that wrote `newest` which answer."""
    async with _connect_to_old_run(newest, authority) as router:
        return await ask_node_settings(router, router.topology.processes.values())


def read_previous_run(handover: Handover, newest: RestorePoint, cluster: ClusterDirectory) -> OldRun:
    """Suspend and read the run of `cluster`, from its servers or else from its files."""
    run_id, succession = cluster.read_config().plan.manifest.run_id, asyncio.run(find_succession(cluster))
    handover.suspend_directory(cluster)
    has_all_revocations = asyncio.run(collect_revocations(cluster))
    mark = newest.mark if run_id == newest.manifest.run_id else START_MARK
    controls, is_rolled_back = asyncio.run(_collect_controls(cluster, mark))
    return OldRun(
        run_id,
        cluster.read_roster(),
        has_all_revocations and controls is not None,
        collect_directory_exclusions(cluster),
        controls,
        is_rolled_back,
        succession,
        tuple(read_predecessors(cluster)),
    )


def are_addresses_taken(cluster: ClusterDirectory) -> bool:
    """Tell whether the cluster is stopped on this host, and another one has taken over its addresses."""
    for process in cluster.list_local_processes() if cluster.is_idle(cluster.read_topology()) else ():
        with contextlib.suppress(OSError):
            socket.create_connection(split_address(process.address), CALL_TIMEOUT_SECONDS).close()
            return True
    return False


async def _fetch_ledger(connect: Connector) -> tuple[Roster, LiveState] | None:
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        async with connect() as router:
            revocation_ids, names, access, _ = await fetch_ledger_roster(router)
            state = await fetch_ledger_state(router, LEDGER_TIMEOUT_SECONDS)
            if not await describe_stale_ledger(router):
                return Roster(members=[], access=access).merge_members(names, revocation_ids), state
    return None


async def _collect_controls(cluster: ClusterDirectory, mark: HistoryMark) -> tuple[RunControls | None, bool]:
    """Also tell whether the ledger lacks `mark`, or an entry that one of its voters knew to be committed."""
    if not cluster.is_stopped_or_lost() and (ledger := await _fetch_ledger(cluster.connect_as_operator)):
        _, state = ledger
        return get_controls(state), not state.contains_mark(mark)
    if replica := find_newest_replica(await read_stored_ledgers(cluster)):
        is_rolled_back = not replica.contains_mark(mark) or LEDGER_GROUP in list_rolled_back_groups(cluster)
        return RunControls(replica.steering, replica.options), is_rolled_back
    return None, False


@contextlib.asynccontextmanager
async def _connect_to_old_run(point: RestorePoint, authority: CertificateAuthority) -> AsyncIterator[Router]:
    authority = msgspec.structs.replace(authority, node_name_suffix=point.node_name_suffix)
    identity = msgspec.structs.replace(issue_identity(authority, OPERATOR), run_id=point.manifest.run_id)
    router = Router(create_runtime(identity, Role.OPERATOR), point.topology)
    try:
        yield router
    finally:
        await router.close()
