"""The ledger's SQLite file: the live state and the history, saved in one transaction.

SQLite has no checksums, so every value carries its own, and a scrub checks the B-trees. A checksum
cannot prove that a row is absent, so a lookup by key reads two copies of the index.
"""

import asyncio
import contextlib
import hashlib
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from bodega.ledger.database_errors import translate_errors
from bodega.ledger.encoding import encode_parts, iter_slices
from bodega.ledger.history import UpdateEntry
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.runtime.checked_file import decode_checked_value, encode_checked_value
from bodega.runtime.tasks import run_blocking

DATABASE_FORMAT_VERSION = 3  # Earlier values lack fields that have defaults; version 1 also members' totals.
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
_DIGEST_ROW_COUNT = 4096  # The digest depends on it.
# Each of these takes about a millisecond or less.
_SCAN_ROW_COUNT = 512
_ROWS_PER_STATEMENT = 999 // 4  # SQLite before 3.32 allows 999 parameters, and a row has four.
_RELEASED_ROWS_PER_SLICE = 1024

ValueT = TypeVar("ValueT")


class LedgerDatabase:
    """Implements `History`. New rows stay in memory until a checkpoint has written them."""

    def __init__(self, directory: Path, cached_update_count: int = 0) -> None:
        self._path = directory / DATABASE_FILE_NAME
        self._row_description = f"a row of {self._path}"
        self._cached_update_count = cached_update_count
        self._unsaved_updates: dict[tuple[int, str], UpdateEntry] = {}
        self._recent_updates: list[AcceptedUpdate] = []  # The unsaved ones, after some saved ones.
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
                live.final_update_count if live and live.final_update_count else None,
                live.model.version if live and live.model else None,
            )
            if (last_numbers := connection.execute(_LAST_NUMBERS_QUERY).fetchone()) != expected_numbers:
                raise CorruptionError(
                    f"the last update and model version in {self._path} are {last_numbers}, "
                    f"but its live state expects {expected_numbers}"
                )
            if live is not None and not live.members:
                for (value,) in connection.execute("SELECT value FROM updates ORDER BY number"):
                    live.count_update(self._decode_value(value, UpdateEntry).update)
            return live

        return await self._run_in_thread(load_state)

    def add_update(self, entry: UpdateEntry) -> None:
        self._recent_updates.append(entry.update)
        self._unsaved_updates[entry.update.session_id, entry.update.update_id] = entry

    def add_model(self, model: ModelVersion) -> None:
        self._unsaved_models.append(model)

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        if entry := self._unsaved_updates.get((session_id, update_id)):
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
        first_number = self._recent_updates[0].update_number if self._recent_updates else numbers.stop
        saved_numbers, indexes = _split_numbers(numbers, first_number)
        entries = self._read_rows("updates", UpdateEntry, saved_numbers)
        return [entry.update for entry in entries] + self._recent_updates[indexes]

    def read_models(self, versions: range) -> list[ModelVersion]:
        first_version = self._unsaved_models[0].version if self._unsaved_models else versions.stop
        saved_versions, indexes = _split_numbers(versions, first_version)
        return self._read_rows("models", ModelVersion, saved_versions) + self._unsaved_models[indexes]

    async def save_state(self, live: LiveState) -> None:
        """Capture `live` and the new rows before the first suspension, then write them durably.

        Values are encoded on the event loop, in slices. A thread would hold the GIL for 5 ms after each
        system call of the loop. For the same reason one statement writes many rows.
        """
        entries = list(self._unsaved_updates.values())
        models = list(self._unsaved_models)
        state = await encode_parts(live)
        statements: list[tuple[str, list[object]]] = []
        async for batch in iter_slices(entries, _ROWS_PER_STATEMENT):
            parameters: list[object] = []
            for entry in batch:
                update = entry.update
                parameters += update.update_number, update.session_id, update.update_id, _encode_value(entry)
            statements.append(
                ("REPLACE INTO updates VALUES " + ",".join(["(?,?,?,?)"] * len(batch)), parameters)
            )

        def write_rows(connection: sqlite3.Connection) -> None:
            with connection:
                connection.execute("REPLACE INTO live_state VALUES (0, ?)", (_encode_value(state),))
                while statements:
                    connection.execute(*statements.pop(0))
                connection.executemany(
                    "REPLACE INTO models VALUES (?, ?)",
                    [(model.version, _encode_value(model)) for model in models],
                )

        await self._run_in_thread(write_rows)
        del self._unsaved_models[: len(models)]
        while entries:  # Freeing the entries takes time too.
            await asyncio.sleep(0)
            for entry in entries[:_RELEASED_ROWS_PER_SLICE]:
                del self._unsaved_updates[entry.update.session_id, entry.update.update_id]
            del entries[:_RELEASED_ROWS_PER_SLICE]
            saved_count = len(self._recent_updates) - len(self._unsaved_updates)
            del self._recent_updates[: max(0, saved_count - self._cached_update_count)]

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
        update_numbers = range(1, live.final_update_count + 1)
        versions = range(0 if live.model is None else live.model.version + 1)
        digest = hashlib.sha256(msgspec.msgpack.encode(await encode_parts(live)))
        for read_rows, numbers in ((self._read_stored_updates, update_numbers), (self.read_models, versions)):
            for start in range(0, len(numbers), _DIGEST_ROW_COUNT):
                rows: list[object] = []
                async for part in iter_slices(numbers[start : start + _DIGEST_ROW_COUNT], _SCAN_ROW_COUNT):
                    rows += read_rows(part)
                digest.update(msgspec.msgpack.encode(rows))
                await asyncio.sleep(0.005)
        return digest.digest()

    def close(self) -> None:
        self._reader.close()

    def _read_stored_updates(self, numbers: range) -> list[AcceptedUpdate]:
        """Bypass the cache for the updates that are saved."""
        first_unsaved = next(iter(self._unsaved_updates.values()), None)
        first_number = first_unsaved.update.update_number if first_unsaved else numbers.stop
        saved_numbers, _ = _split_numbers(numbers, first_number)
        entries = self._read_rows("updates", UpdateEntry, saved_numbers)
        return [entry.update for entry in entries] + self.read_updates(numbers[len(saved_numbers) :])

    def _read_rows(self, table: str, row_type: type[ValueT], numbers: range) -> list[ValueT]:
        if not numbers:
            return []
        with self._translate_errors():
            query = f"SELECT value FROM {table} WHERE number >= ? AND number < ? ORDER BY number"
            rows = self._reader.execute(query, (numbers.start, numbers.stop)).fetchall()
        if len(rows) != len(numbers):
            raise CorruptionError(f"{self._path} has {len(rows)} rows of {table} in {numbers}")
        return [self._decode_value(value, row_type) for (value,) in rows]

    def _decode_value(self, value: object, value_type: type[ValueT]) -> ValueT:
        data = value if isinstance(value, bytes) else b""
        return decode_checked_value(
            data, value_type, DATABASE_FORMAT_VERSION, self._row_description, oldest_version=1
        )

    async def _run_in_thread(self, function: Callable[[sqlite3.Connection], ValueT]) -> ValueT:
        """Call `function` with a connection of its own."""

        def call_function() -> ValueT:
            with self._translate_errors(), contextlib.closing(sqlite3.connect(self._path)) as connection:
                connection.execute("PRAGMA synchronous = FULL")
                return function(connection)

        return await run_blocking(call_function)

    def _translate_errors(self) -> contextlib.AbstractContextManager[None]:
        return translate_errors(self._path, _SCHEMA)


def _split_numbers(numbers: range, first_number: int) -> tuple[range, slice]:
    """Return the `numbers` before `first_number`, and the others as indexes of a list that starts with it."""
    indexes = slice(max(0, numbers.start - first_number), max(0, numbers.stop - first_number))
    return range(numbers.start, min(numbers.stop, first_number)), indexes


def _encode_value(value: object) -> bytes:
    return encode_checked_value(value, DATABASE_FORMAT_VERSION)
