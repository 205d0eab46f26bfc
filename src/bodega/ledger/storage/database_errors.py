"""Translates SQLite's errors. CorruptionError quarantines the replica, so it needs evidence of damage."""

import contextlib
import errno
import os
import sqlite3
import tempfile
from collections.abc import Iterator
from pathlib import Path

from bodega.protocol.errors import CorruptionError
from bodega.runtime.paths import is_directory
from bodega.runtime.read_errors import UnreadableDataError

_DAMAGE_CODES = frozenset({sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB})  # Primary result codes.
# These leave the file intact. SQLite does not expose errno, so this is the usual cause.
_ERRNOS = {
    sqlite3.SQLITE_FULL: errno.ENOSPC,
    sqlite3.SQLITE_CANTOPEN: errno.EMFILE,
    sqlite3.SQLITE_BUSY: errno.ETIMEDOUT,
}
# These report a failing disk, but also a disk quota or a file size limit. An allocation tells which.
_TRANSFER_CODES = frozenset(
    {
        sqlite3.SQLITE_IOERR_READ,
        sqlite3.SQLITE_IOERR_SHORT_READ,
        sqlite3.SQLITE_IOERR_CORRUPTFS,
    }
)
_PROBE_MARGIN_BYTES = 64 * 2**20
_WRITE_VERSION_OFFSET = 18  # In the header of an SQLite file.
_MAX_WRITE_VERSION = 2  # WAL mode. SQLite treats a file with a higher one as read-only.
_SCHEMA_QUERY = "SELECT type, name, tbl_name, sql FROM sqlite_master"


@contextlib.contextmanager
def translate_errors(path: Path, schema: str) -> Iterator[None]:
    """Raise CorruptionError for damage and OSError for a shortage or a failed write. Others pass.

    `schema` is the script that creates every table and index that the file at `path` may have.
    """
    try:
        yield
    except UnicodeDecodeError as error:  # SQLite's message quotes a damaged name.
        raise CorruptionError(f"{path}: {error}") from error
    except sqlite3.DatabaseError as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
        primary_code = code & 0xFF
        if code in _ERRNOS and is_directory(path.parent):
            raise OSError(_ERRNOS[code], str(error), str(path)) from error
        if primary_code == sqlite3.SQLITE_IOERR:
            _check_free_space(path)
        if code in (sqlite3.SQLITE_IOERR_WRITE, sqlite3.SQLITE_IOERR_FSYNC):  # The file may be intact.
            raise OSError(errno.EIO, str(error), str(path)) from error
        if primary_code == sqlite3.SQLITE_CORRUPT or code in _TRANSFER_CODES:
            raise UnreadableDataError(f"{path}: {error}") from error
        if (
            primary_code in _DAMAGE_CODES
            or (code == sqlite3.SQLITE_ERROR and _is_schema_damaged(path, schema))
            or (code == sqlite3.SQLITE_READONLY and _is_write_version_damaged(path))
        ):
            raise CorruptionError(f"{path}: {error}") from error
        raise


def _check_free_space(path: Path) -> None:
    """Raise OSError unless more can be allocated than a failed write needed, including a full copy."""
    with tempfile.TemporaryFile(dir=path.parent) as probe:
        os.posix_fallocate(probe.fileno(), 0, path.stat().st_size + _PROBE_MARGIN_BYTES)


def _is_write_version_damaged(path: Path) -> bool:
    """A file that was opened on a read-only mount gives the same result code, even after a remount.

    Closing the file drops this process's SQLite locks on it. Either result makes the replica reopen it.
    """
    with path.open("rb") as file:
        file.seek(_WRITE_VERSION_OFFSET)
        return int.from_bytes(file.read(1)) > _MAX_WRITE_VERSION


def _is_schema_damaged(path: Path, schema: str) -> bool:
    """A flipped bit in a column's name gives the same result code as a limit of this SQLite build."""
    with contextlib.closing(sqlite3.connect(":memory:")) as connection:
        expected_rows = set(connection.executescript(schema).execute(_SCHEMA_QUERY))
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            return not expected_rows.issuperset(connection.execute(_SCHEMA_QUERY))
    except sqlite3.DatabaseError as error:
        code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR)
        return code == sqlite3.SQLITE_ERROR or code & 0xFF in _DAMAGE_CODES
    except UnicodeDecodeError:
        return True
