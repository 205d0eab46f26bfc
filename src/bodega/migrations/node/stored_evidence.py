"""Tests a registry's run parameters against data that has no record of them."""

import contextlib
import sqlite3
from collections.abc import Iterator

from bodega.ledger.commands import Command, decode_command
from bodega.ledger.service import create_ledger_state
from bodega.ledger.state import may_be_truncated
from bodega.migrations.ledger.trial_replay import find_contradiction, infer_other_aggregation
from bodega.migrations.node.model_evidence import check_run_results
from bodega.node.layout import GROUPS_DIRECTORY_NAME, get_config_path
from bodega.node.stopped_replica import iter_entries, open_database_copy
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import EventBatch
from bodega.protocol.run.run_parameters import ShardPosition, create_mismatch_error, format_fingerprint
from bodega.protocol.topology import LEDGER_GROUP, format_shard_group
from bodega.raft.segments import SegmentStore, read_metadata
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.checked_file import read_checked_file
from bodega.runtime.disk import Disk
from bodega.runtime.tasks import run_blocking
from bodega.shard import state as shard_state
from bodega.shard.storage import (
    CHECKPOINT_FILE_NAME,
    FORMAT_VERSION,
    Checkpoint,
    derive_index_seed,
    read_index_seed,
)
from bodega.transport.service import ServiceContext

_DAMAGE_ERRORS = (OSError, CorruptionError, sqlite3.Error)  # No evidence: the replica repairs such data.


async def load_shard_positions(context: ServiceContext) -> list[ShardPosition]:
    """Return the position of each local shard's checkpoint, then those in one shard's log, newest first."""
    positions = []
    batches: list[EventBatch] = []
    for group in map(format_shard_group, range(len(context.router.topology.replicas) - 1)):
        directory = _get_directory(context, group)
        with contextlib.suppress(*_DAMAGE_ERRORS):
            path = directory.state_path / CHECKPOINT_FILE_NAME
            if (progress := read_checked_file(path, Checkpoint, FORMAT_VERSION).progress).ledger_position:
                positions.append(
                    ShardPosition(progress.mark, progress.ledger_position, may_be_truncated=True)
                )
            batches = batches or await run_blocking(_read_batches, context.runtime.disk, directory)
    return positions + [
        ShardPosition(batch.mark, batch.ledger_position, may_be_truncated(batch))
        for batch in reversed(batches)
    ]


async def check_stored_state(context: ServiceContext, positions: list[ShardPosition]) -> bool:
    """Raise ConfigMismatchError for a contradiction.

    Return whether the ledger's replay is verified: it has no event, or was compared with `positions`.
    """
    config, disk = context.config, context.runtime.disk
    manifest, path = config.manifest, get_config_path(context.node_directory)
    if manifest.shard_count != (shard_count := len(context.router.topology.replicas) - 1):
        raise create_mismatch_error(path, f"{manifest.shard_count=}, but the topology has {shard_count}")
    for shard in range(shard_count):
        state_path = _get_directory(context, format_shard_group(shard)).state_path
        with contextlib.suppress(*_DAMAGE_ERRORS):
            if read_index_seed(state_path) not in (None, derive_index_seed(config.receipt_key, shard)):
                fingerprint = format_fingerprint(config.receipt_key)
                raise create_mismatch_error(
                    path, f"receipt_key={fingerprint!r}, but {state_path} was written with another key"
                )
    directory = _get_directory(context, LEDGER_GROUP)
    with contextlib.suppress(*_DAMAGE_ERRORS):
        metadata = read_metadata(directory.log_path)
        commands = await run_blocking(_read_commands, disk, directory)
        with open_database_copy(directory.state_path) as database:
            state = create_ledger_state(config, database, await database.load_live_state())
            if metadata.is_installing or state.live.applied_index < metadata.base.index:
                return False
            # The replay would compute the weights of later updates with the configured rule.
            saved_updates = database.read_updates(range(1, state.live.final_update_count + 1)[-1:])
            check_run_results(context, None, saved_updates)
            if contradiction := find_contradiction(state, commands, positions):
                raise create_mismatch_error(
                    path,
                    f"{manifest.lease_seconds=} and {manifest.progress_timeout_seconds=}, but the ledger in "
                    f"{directory.path} was written with other run parameters: {contradiction}",
                )
            check_run_results(context, state.live.model, ())
            if not saved_updates and (expected := infer_other_aggregation(manifest, commands)):
                raise create_mismatch_error(
                    path,
                    f"manifest.aggregation='{manifest.aggregation}', but the ledger in {directory.path} was "
                    f"written with other run parameters: its entries are those of a '{expected}' run",
                )
            return bool(positions) or not state.live.position
    return False


def _get_directory(context: ServiceContext, group: str) -> ReplicaDirectory:
    return ReplicaDirectory(context.runtime.disk, context.data_directory / GROUPS_DIRECTORY_NAME / group)


def _read_commands(disk: Disk, directory: ReplicaDirectory) -> list[tuple[int, Command]]:
    return [(index, decode_command(command)) for index, command in _iter_commands(disk, directory)]


def _read_batches(disk: Disk, directory: ReplicaDirectory) -> list[EventBatch]:
    commands = (shard_state.decode_command(command) for _, command in _iter_commands(disk, directory))
    return [command.batch for command in commands if isinstance(command, shard_state.ApplyEvents)]


def _iter_commands(disk: Disk, directory: ReplicaDirectory) -> Iterator[tuple[int, bytes]]:
    store = SegmentStore(disk, directory.log_path, RaftSettings())
    log, _ = store.read_log()
    return ((index, entry.command) for index, entry in iter_entries(store, log) if entry.command is not None)
