"""The ledger's SQLite file: the live state and the history, saved in one transaction.

SQLite has no checksums, so every value carries its own, and a scrub checks the B-trees. A checksum
cannot prove that a row is absent, so a lookup by key reads two copies of the index.
"""

import asyncio
import contextlib
import errno
import hashlib
import sqlite3
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from bodega.ledger.state import LiveState, UpdateEntry
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.runtime.checked_file import decode_checked_value, encode_checked_value
from bodega.runtime.tasks import run_blocking

DATABASE_FORMAT_VERSION = 1
DATABASE_FILE_NAME = "ledger.sqlite"

_SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS live_state (number INTEGER PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS models (number INTEGER PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS updates (
    number INTEGER PRIMARY KEY, session_id INTEGER NOT NULL, update_id TEXT NOT NULL, value BLOB NOT NULL,
    UNIQUE (session_id, update_id)
);
CREATE INDEX IF NOT EXISTS updates_second_index ON updates (session_id, update_id);
"""
_FIND_UPDATE_QUERY = " UNION ALL ".join(
    f"SELECT value FROM updates INDEXED BY {index} WHERE session_id = :session_id AND update_id = :update_id"
    for index in ("sqlite_autoindex_updates_1", "updates_second_index")
)
_LAST_NUMBERS_QUERY = "SELECT (SELECT max(number) FROM updates), (SELECT max(number) FROM models)"
_SCAN_ROW_COUNT = 4096
# The SQLite errors that leave the file intact. SQLite does not expose errno, so this is the usual cause.
_ERRNOS = {
    sqlite3.SQLITE_FULL: errno.ENOSPC,
    sqlite3.SQLITE_IOERR_WRITE: errno.EDQUOT,  # The transaction was rolled back.
    sqlite3.SQLITE_IOERR_SHMSIZE: errno.ENOSPC,
    sqlite3.SQLITE_CANTOPEN: errno.EMFILE,
    sqlite3.SQLITE_BUSY: errno.ETIMEDOUT,
}

ValueT = TypeVar("ValueT")


class LedgerDatabase:
    """Implements `History`. New rows stay in memory until a checkpoint has written them."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / DATABASE_FILE_NAME
        self._unsaved_updates: list[UpdateEntry] = []
        self._unsaved_update_ids: dict[tuple[int, str], UpdateEntry] = {}
        self._unsaved_models: list[ModelVersion] = []
        with self._translate_errors():
            self._reader = sqlite3.connect(self._path, check_same_thread=False)

    async def load_live_state(self) -> LiveState | None:
        def load_state(connection: sqlite3.Connection) -> LiveState | None:
            connection.executescript(_SCHEMA)
            row = connection.execute("SELECT value FROM live_state").fetchone()
            live = None if row is None else self._decode_value(row[0], LiveState)
            # A damaged WAL can mix transactions. Replay would then skip the updates that it finds saved.
            expected_numbers = (
                live.update_count if live and live.update_count else None,
                live.model.version if live and live.model else None,
            )
            if (last_numbers := connection.execute(_LAST_NUMBERS_QUERY).fetchone()) != expected_numbers:
                raise CorruptionError(
                    f"the last update and model version in {self._path} are {last_numbers}, "
                    f"but its live state expects {expected_numbers}"
                )
            return live

        return await self._run_in_thread(load_state)

    def add_update(self, entry: UpdateEntry) -> None:
        self._unsaved_updates.append(entry)
        self._unsaved_update_ids[entry.update.session_id, entry.update.update_id] = entry

    def add_model(self, model: ModelVersion) -> None:
        self._unsaved_models.append(model)

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        if entry := self._unsaved_update_ids.get((session_id, update_id)):
            return entry
        with self._translate_errors():
            key = {"session_id": session_id, "update_id": update_id}
            rows = self._reader.execute(_FIND_UPDATE_QUERY, key).fetchall()
        if not rows:
            return None
        entry = self._decode_value(rows[0][0], UpdateEntry)
        found_key = (entry.update.session_id, entry.update.update_id)
        if rows != [rows[0]] * 2 or found_key != (session_id, update_id):
            raise CorruptionError(f"an index of {self._path} is damaged at {session_id=}, {update_id=}")
        return entry

    def read_updates(self, numbers: range) -> list[AcceptedUpdate]:
        unsaved = self._unsaved_updates
        first_unsaved_number = unsaved[0].update.update_number if unsaved else numbers.stop
        return [
            entry.update
            for entry in self._read_rows("updates", UpdateEntry, numbers, unsaved, first_unsaved_number)
        ]

    def read_models(self, versions: range) -> list[ModelVersion]:
        unsaved = self._unsaved_models
        return self._read_rows(
            "models", ModelVersion, versions, unsaved, unsaved[0].version if unsaved else versions.stop
        )

    async def save_state(self, live: LiveState) -> None:
        """Capture `live` and the new rows before the first suspension, then write them durably."""
        encoded_state = _encode_value(live)
        updates, models = list(self._unsaved_updates), list(self._unsaved_models)

        def write_rows(connection: sqlite3.Connection) -> None:
            with connection:
                connection.execute("REPLACE INTO live_state VALUES (0, ?)", (encoded_state,))
                connection.executemany(
                    "REPLACE INTO updates VALUES (?, ?, ?, ?)",
                    [
                        (
                            entry.update.update_number,
                            entry.update.session_id,
                            entry.update.update_id,
                            _encode_value(entry),
                        )
                        for entry in updates
                    ],
                )
                connection.executemany(
                    "REPLACE INTO models VALUES (?, ?)",
                    [(model.version, _encode_value(model)) for model in models],
                )

        await self._run_in_thread(write_rows)
        del self._unsaved_updates[: len(updates)]
        del self._unsaved_models[: len(models)]
        for entry in updates:
            del self._unsaved_update_ids[entry.update.session_id, entry.update.update_id]

    async def copy_to(self, directory: Path) -> None:
        await self._run_in_thread(
            lambda connection: connection.execute("VACUUM INTO ?", (str(directory / DATABASE_FILE_NAME),))
        )

    async def check_structure(self) -> None:
        result = await self._run_in_thread(
            lambda connection: connection.execute("PRAGMA integrity_check(1)").fetchone()
        )
        if result != ("ok",):
            raise CorruptionError(f"{self._path} is damaged: {result}")

    async def compute_digest(self, live: LiveState) -> bytes:
        """Hash `live` as it is at the call, and the history up to it. Verifies every row on the way."""
        digest = hashlib.sha256(msgspec.msgpack.encode(live))
        update_numbers = range(1, live.update_count + 1)
        versions = range(0 if live.model is None else live.model.version + 1)
        for read_rows, numbers in ((self.read_updates, update_numbers), (self.read_models, versions)):
            for start in range(0, len(numbers), _SCAN_ROW_COUNT):
                digest.update(msgspec.msgpack.encode(read_rows(numbers[start : start + _SCAN_ROW_COUNT])))
                await asyncio.sleep(0.005)
        return digest.digest()

    def close(self) -> None:
        self._reader.close()

    def _read_rows(
        self,
        table: str,
        row_type: type[ValueT],
        numbers: range,
        unsaved: list[ValueT],
        first_unsaved_number: int,
    ) -> list[ValueT]:
        saved_numbers = range(numbers.start, min(numbers.stop, first_unsaved_number))
        values = []
        if saved_numbers:
            with self._translate_errors():
                query = f"SELECT value FROM {table} WHERE number >= ? AND number < ? ORDER BY number"
                rows = self._reader.execute(query, (saved_numbers.start, saved_numbers.stop)).fetchall()
            if len(rows) != len(saved_numbers):
                raise CorruptionError(f"{self._path} has {len(rows)} rows of {table} in {saved_numbers}")
            values = [self._decode_value(value, row_type) for (value,) in rows]
        return (
            values
            + unsaved[
                max(0, numbers.start - first_unsaved_number) : max(0, numbers.stop - first_unsaved_number)
            ]
        )

    def _decode_value(self, value: object, value_type: type[ValueT]) -> ValueT:
        data = value if isinstance(value, bytes) else b""
        return decode_checked_value(data, value_type, DATABASE_FORMAT_VERSION, f"a row of {self._path}")

    async def _run_in_thread(self, function: Callable[[sqlite3.Connection], ValueT]) -> ValueT:
        """Call `function` with a connection of its own."""

        def call_function() -> ValueT:
            with self._translate_errors(), contextlib.closing(sqlite3.connect(self._path)) as connection:
                connection.execute("PRAGMA synchronous = FULL")
                return function(connection)

        return await run_blocking(call_function)

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        """CorruptionError quarantines the replica, so a shortage, which may hit every replica, is not one."""
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            error_number = _ERRNOS.get(getattr(error, "sqlite_errorcode", 0))
            if error_number is not None and self._path.parent.is_dir():
                raise OSError(error_number, str(error), str(self._path)) from error
            raise CorruptionError(f"{self._path}: {error}") from error


def _encode_value(value: object) -> bytes:
    return encode_checked_value(value, DATABASE_FORMAT_VERSION)
