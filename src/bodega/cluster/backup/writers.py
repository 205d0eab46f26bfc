"""Decides which run may write to a backup, and connects to the run that wrote a restore point."""

import contextlib
from collections.abc import AsyncIterator

import msgspec

from bodega.cluster.access.roster_exchange import LEDGER_TIMEOUT_SECONDS, LEDGER_UNAVAILABLE_ERRORS
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore_point import RestorePoint
from bodega.cluster.files.cluster_file import ClusterConfig
from bodega.cluster.handover.seal import Seal, fetch_seal, get_seal
from bodega.ledger.live_state import LiveState
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.identity import Role, TlsIdentity
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime


@contextlib.asynccontextmanager
async def connect_to_writer(point: RestorePoint, operator_tls: TlsIdentity) -> AsyncIterator[Router]:
    """`operator_tls` may be of any run that shares the authority of `point`."""
    identity = msgspec.structs.replace(
        operator_tls, node_name_suffix=point.node_name_suffix, run_id=point.manifest.run_id
    )
    router = Router(create_runtime(identity, Role.OPERATOR), point.topology)
    try:
        yield router
    finally:
        await router.close()


async def fetch_writer_seal(point: RestorePoint, operator_tls: TlsIdentity) -> Seal:
    """Return the seal of the run that wrote `point`, or an empty one if its ledger does not serve."""
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        async with connect_to_writer(point, operator_tls) as router:
            # That run has usually ended, which one refused connection to each voter shows at once.
            voters = point.topology.replicas[LEDGER_GROUP]
            await (poll := StatusPoll()).ask_processes(router, voters, LEDGER_TIMEOUT_SECONDS)
            if poll.statuses:
                return await fetch_seal(router)
    return Seal()


def check_writer(
    repository: BackupRepository,
    point: RestorePoint,
    config: ClusterConfig,
    predecessor_ids: set[str],
    is_replaced: bool,
) -> None:
    """Raise InputError unless the newest restore `point` is of this run, or of one that it has replaced."""
    run_id, newest_id = config.plan.manifest.run_id, point.manifest.run_id
    if not point.has_lineage(config.plan.manifest, config.authority.certificate):
        raise InputError(
            f"{repository.get_point_location(point.number)} is from the unrelated run {newest_id}; "
            "give each run its own backup directory"
        )
    if is_replaced or run_id in point.superseded_run_ids:
        raise InputError(
            f"run {newest_id} has replaced run {run_id} in {repository.location}; "
            "stop the replaced cluster, or give it another backup directory"
        )
    if newest_id not in {run_id, *predecessor_ids}:
        raise InputError(
            f"the newest restore point in {repository.location} is of run {newest_id}, and no record shows "
            f"that run {run_id} has replaced it. If it was restored from a copy of this backup, back it up "
            "once from its directory. Otherwise, as after `restore --trial`, use another backup directory"
        )


def check_not_abandoned(
    repository: BackupRepository,
    point: RestorePoint,
    run_id: str,
    released_ids: frozenset[str],
    writer_seal: Seal,
) -> None:
    """Raise InputError if a run that is not in `released_ids` was resumed in place of run `run_id`.

    Run `run_id` may not have been sealed then, and its backups would prune those of the run in use.
    `point` is the newest restore point, and `writer_seal` the current seal of its run, or empty if unknown.
    """
    newest_id, resumptions = point.manifest.run_id, repository.read_resumptions(committed_only=True)
    resumed_ids = {resumed_id for resumed_id, abandoned_id in resumptions if abandoned_id == run_id}
    if newest_id != run_id:
        if run_id in writer_seal.abandoned_ids or (newest_id, run_id) in repository.read_resumptions():
            resumed_ids.add(newest_id)
        with contextlib.suppress(InputError, CorruptionError):  # That damage may have caused the restore.
            if run_id in get_seal(repository.read_value(point.ledger_state, LiveState)).abandoned_ids:
                resumed_ids.add(newest_id)
    if resumed_ids := resumed_ids - released_ids:
        raise InputError(
            f"`bodega exclusions allow` has gone back from run {run_id} to run {min(resumed_ids)}, which "
            f"uses {repository.location}; stop this cluster, or give it another backup directory"
        )
