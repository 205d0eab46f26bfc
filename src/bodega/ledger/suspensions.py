"""Seals a run that was replaced while its ledger could not serve, before that ledger serves again.

The new run leaves an empty marker file with its claim in each node directory (cluster/handover/seal.py). The
ledger records the claim with the suspension, so a marker has no further effect once the run is released.
"""

from pathlib import Path

from bodega.ledger.commands import BackupRecordCommand, SuspendExclusionsCommand, encode_command
from bodega.ledger.live_state import LiveState
from bodega.protocol.run.backup_messages import BackupRecord
from bodega.raft.interface import Leadership
from bodega.runtime.paths import match_paths


def get_suspension_path(node_directory: Path, run_id: str, successor_id: str) -> Path:
    """The name includes `run_id`, because a later run's files may be copied into the same directory."""
    return node_directory / f"run-{run_id}-replaced-by-{successor_id}"


def list_suspending_run_ids(node_directory: Path, run_id: str) -> set[str]:
    pattern = get_suspension_path(node_directory, run_id, "*").name
    return {path.name.rpartition("-")[2] for path in match_paths(node_directory, pattern)}


async def commit_suspension(live: LiveState, leadership: Leadership, successor_ids: set[str]) -> None:
    new_ids = tuple(sorted(successor_ids.difference(live.backup_record.restored_run_ids)))
    if new_ids:
        for command in (SuspendExclusionsCommand(True), BackupRecordCommand(BackupRecord(0, new_ids))):
            await leadership.propose_command(encode_command(command))
