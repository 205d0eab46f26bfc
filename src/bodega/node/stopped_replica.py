"""Reads the files of a replica that is not running, without changing them."""

import contextlib
import shutil
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from bodega.ledger.settings import LedgerSettings
from bodega.ledger.storage.database import DATABASE_FILE_NAME, LedgerDatabase
from bodega.raft.consensus.log import Log
from bodega.raft.messages import Entry, LogPosition, Membership
from bodega.raft.segments import SegmentStore
from bodega.runtime.disk import Disk
from bodega.runtime.paths import match_paths


class LogSummary(NamedTuple):
    position: LogPosition  # Of the last entry.
    membership: Membership


def has_voter_majority(intact_logs: Mapping[str, LogSummary]) -> bool:
    """Tell whether one group's `intact_logs`, by process name, together hold every committed entry.

    The newest log names the voters. The topology names a move's targets, which may still be learners.
    """
    if not intact_logs:
        return False
    membership = max(intact_logs.values(), key=lambda log: log.position).membership
    return len(intact_logs.keys() & membership.voters) >= membership.majority_count


def iter_entries(store: SegmentStore, log: Log) -> Iterator[tuple[int, Entry]]:
    """Yield each entry of `log`, which `store.read_log` returned, with its index."""
    index = log.base.index + 1
    while index <= log.last_index:
        locations = store.plan_read(index)
        entries = store.read_entries(locations)[index - locations[0].first_index :]
        yield from enumerate(entries, index)
        index += len(entries)


@contextlib.contextmanager
def open_database_copy(state_path: Path) -> Iterator[LedgerDatabase]:
    """Open a temporary copy of the ledger's database, because SQLite changes the files that it opens."""
    with tempfile.TemporaryDirectory() as copy_path:
        for path in match_paths(state_path, "*"):
            if path.name.startswith(DATABASE_FILE_NAME):
                shutil.copyfile(path, Path(copy_path, path.name))
            else:
                Path(copy_path, path.name).symlink_to(path.resolve())
        with contextlib.closing(LedgerDatabase(Path(copy_path), Disk(), LedgerSettings())) as database:
            yield database
