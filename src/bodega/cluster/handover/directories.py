"""Connects a handover to cluster directories, whose files are only caches of their ledgers."""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Iterator

from bodega.cluster.access.revocation import read_node_revocation_ids
from bodega.cluster.access.roster import Roster
from bodega.cluster.audit.rollback import list_rolled_back_groups
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.exclusions.initial_quotas import read_initial_policies
from bodega.cluster.handover.old_runs import Handover, OldRun, RunState
from bodega.cluster.handover.seal import Seal, fetch_seal
from bodega.cluster.run_records import RecordFile, add_record, read_records
from bodega.cluster.temporary_ledger import run_ledger_if_stopped, write_seal_markers
from bodega.protocol.errors import CorruptionError, InputError
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.paths import path_exists

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def open_old_run(cluster: ClusterDirectory) -> Iterator[OldRun]:
    """If the cluster is stopped on this host, its registries run during the block."""
    state = read_cached_state(cluster, skips_damaged_files=True)
    with run_ledger_if_stopped(cluster) as problem:
        if not problem and LEDGER_GROUP in list_rolled_back_groups(cluster):
            problem = "was rolled back"
        if problem:
            yield OldRun(state._replace(problem=problem), None)
        else:
            yield OldRun(state, cluster.connect_as_operator)


def read_cached_state(cluster: ClusterDirectory, skips_damaged_files: bool = False) -> RunState:
    """With `skips_damaged_files`, the errors of members.toml and of the quotas go to `cache_errors`."""
    plan, roster, cache_errors = cluster.read_config().plan, Roster(members=[]), []
    policies = plan.exclusion_policies

    @contextlib.contextmanager
    def skip_damaged_file() -> Iterator[None]:
        try:
            yield
        except InputError as error:
            if not skips_damaged_files:
                raise
            cache_errors.append(str(error))
            logger.warning("ignoring a file and any change in it that the ledger has not received: %s", error)

    with skip_damaged_file():
        roster = cluster.read_roster()
    with skip_damaged_file():
        policies = (*policies, *(read_initial_policies(cluster) if cluster.is_directory else ()))
    return RunState(
        plan.manifest.run_id,
        frozenset(read_records(cluster, RecordFile.PREDECESSORS)),
        roster.merge_members({}, read_node_revocation_ids(cluster)),
        read_cached_seal(cluster),
        policies,
        cache_errors=tuple(cache_errors),
    )


@contextlib.contextmanager
def release_on_failure(handover: Handover, successor: ClusterDirectory) -> Iterator[None]:
    """Undo the seals of `handover` if the block leaves the directory `successor` incomplete."""
    try:
        yield
    finally:
        if not path_exists(successor.config_path):
            asyncio.run(handover.release_runs())


def record_successor(
    cluster: ClusterDirectory, state: RunState, successor_id: str, was_stopped: bool
) -> None:
    """Cache the claim in the old directory, unless its running ledger has it. `state` is the last one read.

    A ledger that could not be sealed commits the claim when it next starts from this directory.
    """
    if state.ledger is None or was_stopped:
        add_record(cluster, RecordFile.SUCCESSORS, state.seal.create_claim(successor_id))
    if state.ledger is None:
        write_seal_markers(cluster)
        logger.warning(
            "run %s in %s is not sealed, so the new run lacks any later exclusion or revocation there. Stop "
            "it, and if you start it again, do so only with `bodega up`",
            state.run_id,
            cluster.path,
        )


def record_resumption(cluster: ClusterDirectory, abandoned_ids: Collection[str]) -> None:
    """Record `abandoned_ids` in the cluster's backups, because those runs may be unsealed and still serve."""
    run_id = cluster.read_config().plan.manifest.run_id
    for location in read_records(cluster, RecordFile.BACKUP_LOCATIONS):
        for abandoned_id in sorted(abandoned_ids):
            try:
                repository = BackupRepository(location)
                repository.read_newest_point()  # It fails for an unmounted volume.
                repository.record_resumption(run_id, abandoned_id)
            except (OSError, InputError, CorruptionError) as error:
                logger.warning(
                    "run %s can still write to %s and prune it; stop that run, or repeat this command: %s",
                    abandoned_id,
                    location,
                    error,
                )


async def fetch_known_seal(cluster: ClusterDirectory) -> Seal:
    """Return the ledger's seal, with the claims that the directory and its backups have."""
    async with cluster.connect_as_operator() as router:
        seal = await fetch_seal(router)
    return seal.add_entries(read_cached_seal(cluster).entries)


def read_cached_seal(cluster: ClusterDirectory) -> Seal:
    """A restore that could not reach this run is recorded only in the backup that it has read."""
    run_id, claims = cluster.read_config().plan.manifest.run_id, read_records(cluster, RecordFile.SUCCESSORS)
    for location in read_records(cluster, RecordFile.BACKUP_LOCATIONS):
        try:
            restored_runs = BackupRepository(location).read_restored_runs()
        except (OSError, InputError) as error:
            logger.warning("cannot tell whether a run has been restored from %s: %s", location, error)
        else:
            claims += [new_id for new_id, old_ids in restored_runs.items() if run_id in old_ids]
    return Seal().add_entries(claims)
