"""The ledger's SQLite file: the live state and the recent history, saved in one transaction.

Older rows are *sealed*: moved to segments, so that the file's size does not grow with the run's length.
Rejections are not sealed: only a faulty trainer or client causes many.

SQLite has no checksums, so every value carries its own, and a scrub checks the B-trees. A checksum
cannot prove that a row is absent, so a lookup by key reads two copies of the index.
"""

import asyncio
import contextlib
import hashlib
import logging
import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from bodega.ledger.history import RejectionKey, UpdateEntry, add_row_digests
from bodega.ledger.live_state import LiveState
from bodega.ledger.settings import LedgerSettings
from bodega.ledger.storage.database_errors import translate_errors
from bodega.ledger.storage.encoding import encode_parts, iter_slices
from bodega.ledger.storage.segments import MODELS, TABLES, UPDATES, RowT, SegmentManifest, Segments, Table
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion, Verdict
from bodega.protocol.versions import CLUSTER_VERSION_4, LATEST_CLUSTER_VERSION
from bodega.raft.errors import is_resource_error
from bodega.runtime.checked_file import decode_checked_value, encode_checked_value
from bodega.runtime.disk import Disk
from bodega.runtime.read_errors import UnreadableDataError
from bodega.runtime.tasks import run_blocking

logger = logging.getLogger(__name__)

# The live state's format version is its cluster version. It is read first, so an earlier release refuses the
# whole file. Earlier values lack fields that have defaults; version 1 also lacks the members' totals.
DATABASE_FORMAT_VERSION = LATEST_CLUSTER_VERSION
DATABASE_FILE_NAME = "ledger.sqlite"

_SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS live_state (number INTEGER PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS segment_manifest (number INTEGER PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS models (number INTEGER PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS updates (
    number INTEGER PRIMARY KEY, session_id INTEGER NOT NULL, update_id TEXT NOT NULL, value BLOB NOT NULL,
    UNIQUE (session_id, update_id)
);
CREATE INDEX IF NOT EXISTS updates_second_index ON updates (session_id, update_id);
CREATE TABLE IF NOT EXISTS rejections (
    session_id INTEGER, member_number INTEGER, update_id TEXT, value BLOB NOT NULL,
    PRIMARY KEY (session_id, member_number, update_id)
) WITHOUT ROWID;
"""
_FIND_REJECTION_QUERY = (
    "SELECT value FROM rejections WHERE session_id = ? AND member_number = ? AND update_id = ?"
)
_FIND_UPDATE_QUERY = " UNION ALL ".join(
    f"SELECT value FROM updates INDEXED BY {index} WHERE session_id = :session_id AND update_id = :update_id"
    for index in ("sqlite_autoindex_updates_1", "updates_second_index")
)
# Each of these takes about a millisecond or less.
_SCAN_ROW_COUNT = 256
_ROWS_PER_STATEMENT = 999 // 4  # SQLite before 3.32 allows 999 parameters, and a row has four.
_RELEASED_ROWS_PER_SLICE = 1024
_MAX_FREE_PAGE_COUNT = 2**15  # 128 MiB. Only the sealing of a file of format 2 frees more.

ValueT = TypeVar("ValueT")


class LedgerDatabase:
    """Implements `History`. New rows stay in memory until a checkpoint has written them."""

    def __init__(self, directory: Path, disk: Disk, settings: LedgerSettings) -> None:
        self.segments = Segments(directory, disk, SegmentManifest(settings.segment_update_count))
        self._path = directory / DATABASE_FILE_NAME
        self._row_description = f"a row of {self._path}"
        self._cached_update_count = settings.cached_update_count
        self._write_lock = asyncio.Lock()  # While it is free, `segments.manifest` is the saved one.
        self._unsaved_updates: dict[tuple[int, str], UpdateEntry] = {}
        self._recent_updates: list[AcceptedUpdate] = []  # The unsaved ones, after some saved ones.
        self._unsaved_models: list[ModelVersion] = []
        self._unsaved_rejections: dict[RejectionKey, Verdict] = {}
        with self._translate_errors():
            self._reader = sqlite3.connect(self._path, check_same_thread=False)

    async def load_live_state(self) -> LiveState | None:
        def load_state(connection: sqlite3.Connection) -> LiveState | None:
            connection.executescript(_SCHEMA)
            row = connection.execute("SELECT value FROM live_state").fetchone()
            live = None if row is None else self._decode_value(row[0], LiveState)
            if row := connection.execute("SELECT value FROM segment_manifest").fetchone():
                self.segments.manifest = self._decode_value(row[0], SegmentManifest)
            self._check_numbers(connection, UPDATES, live.final_update_count if live else 0)
            self._check_numbers(connection, MODELS, live.model.version if live and live.model else -1)
            return live

        live = await self._run_in_thread(load_state)
        await self.segments.open_files()
        if live is not None and not live.members:  # Format 1 has no totals.
            async for numbers in iter_slices(range(1, live.final_update_count + 1), _SCAN_ROW_COUNT):
                for entry in self._read_rows(UPDATES, numbers):
                    live.count_update(entry.update)
        return live

    def add_update(self, entry: UpdateEntry) -> None:
        self._recent_updates.append(entry.update)
        self._unsaved_updates[entry.update.session_id, entry.update.update_id] = entry

    def add_model(self, model: ModelVersion) -> None:
        self._unsaved_models.append(model)

    def add_rejection(self, key: RejectionKey, verdict: Verdict) -> None:
        self._unsaved_rejections[key] = verdict

    def find_rejection(self, key: RejectionKey) -> Verdict | None:
        if verdict := self._unsaved_rejections.get(key):
            return verdict
        with self._translate_errors():
            rows = self._reader.execute(_FIND_REJECTION_QUERY, key).fetchall()
        return self._decode_value(rows[0][0], Verdict) if rows else None

    def find_update(self, session_id: int, update_id: str) -> UpdateEntry | None:
        if entry := self._unsaved_updates.get((session_id, update_id)):
            return entry
        with self._translate_errors():
            key = {"session_id": session_id, "update_id": update_id}
            rows = self._reader.execute(_FIND_UPDATE_QUERY, key).fetchall()
        if not rows:
            return self.segments.find_update(session_id, update_id)
        entry = self._decode_value(rows[0][0], UpdateEntry)
        found_key = (entry.update.session_id, entry.update.update_id)
        if rows != [rows[0]] * 2 or found_key != (session_id, update_id):
            raise CorruptionError(f"an index of {self._path} is damaged at {session_id=}, {update_id=}")
        return entry

    def read_updates(self, numbers: range) -> list[AcceptedUpdate]:
        first_number = self._recent_updates[0].update_number if self._recent_updates else numbers.stop
        saved_numbers, indexes = _split_numbers(numbers, first_number)
        entries = self._read_rows(UPDATES, saved_numbers)
        return [entry.update for entry in entries] + self._recent_updates[indexes]

    def read_models(self, versions: range) -> list[ModelVersion]:
        first_version = self._unsaved_models[0].version if self._unsaved_models else versions.stop
        saved_versions, indexes = _split_numbers(versions, first_version)
        return self._read_rows(MODELS, saved_versions) + self._unsaved_models[indexes]

    async def save_state(self, live: LiveState) -> None:
        """Capture `live` and the new rows before the first suspension, then write them durably.

        Values are encoded on the event loop, in slices. A thread would hold the GIL for 5 ms after each
        system call of the loop. For the same reason one statement writes many rows.
        """
        entries = list(self._unsaved_updates.values())
        models = list(self._unsaved_models)
        rejections = list(self._unsaved_rejections.items())
        format_version = live.cluster_version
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
                connection.execute(
                    "REPLACE INTO live_state VALUES (0, ?)", (_encode_value(state, format_version),)
                )
                while statements:
                    connection.execute(*statements.pop(0))
                connection.executemany(
                    "REPLACE INTO models VALUES (?, ?)",
                    [(model.version, _encode_value(model)) for model in models],
                )
                connection.executemany(
                    "REPLACE INTO rejections VALUES (?, ?, ?, ?)",
                    [(*key, _encode_value(verdict)) for key, verdict in rejections],
                )

        async with self._write_lock:
            await self._run_in_thread(write_rows)
        del self._unsaved_models[: len(models)]
        for key, verdict in rejections:
            if self._unsaved_rejections.get(key) is verdict:
                del self._unsaved_rejections[key]
        while entries:  # Freeing the entries takes time too.
            await asyncio.sleep(0)
            for entry in entries[:_RELEASED_ROWS_PER_SLICE]:
                del self._unsaved_updates[entry.update.session_id, entry.update.update_id]
            del entries[:_RELEASED_ROWS_PER_SLICE]
            saved_count = len(self._recent_updates) - len(self._unsaved_updates)
            del self._recent_updates[: max(0, saved_count - self._cached_update_count)]

    async def seal_rows(self) -> None:
        """Move the saved rows that fill segments out of the file. Never call it concurrently with itself."""
        while manifest := await self._write_next_file():
            await self._save_manifest(manifest)
        if self._query_row("PRAGMA freelist_count")[0] > _MAX_FREE_PAGE_COUNT:
            async with self._write_lock:
                await self._run_in_thread(
                    lambda connection: connection.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")
                )

    async def copy_to(self, directory: Path) -> None:
        def copy_pages(connection: sqlite3.Connection) -> None:
            """`VACUUM INTO` would need SQLite 3.27."""
            with contextlib.closing(sqlite3.connect(directory / DATABASE_FILE_NAME)) as target:
                target.execute("PRAGMA synchronous = OFF")  # The receiver syncs its own copy.
                connection.backup(target)

        async with self._write_lock:
            await self._run_in_thread(copy_pages)
            await run_blocking(self.segments.link_files, directory)

    async def check_structure(self) -> None:
        """Also does `verify_unhashed_rows`."""

        def check_database(connection: sqlite3.Connection) -> None:
            if (result := connection.execute("PRAGMA integrity_check(1)").fetchone()) != ("ok",):
                raise UnreadableDataError(f"{self._path} is damaged: {result}")
            self._verify_unhashed_rows(connection)

        await self._run_in_thread(check_database)

    async def verify_unhashed_rows(self) -> None:
        """Verify the checksums of the rows that `compute_digest` does not read."""
        await self._run_in_thread(self._verify_unhashed_rows)

    def _verify_unhashed_rows(self, connection: sqlite3.Connection) -> None:
        for table_name in ("live_state", "segment_manifest", "rejections"):
            for (value,) in connection.execute(f"SELECT value FROM {table_name}"):
                self._decode_value(value, msgspec.Raw)

    async def compute_digest(self, live: LiveState) -> bytes:
        """Hash `live` as it is at the call, and the history up to it. Verifies every unsealed row."""
        manifest = self.segments.manifest
        update_numbers = range(manifest.get_next_numbers(UPDATES).start, live.final_update_count + 1)
        versions = range(manifest.get_next_numbers(MODELS).start, live.model.version + 1 if live.model else 0)
        state, row_digest = msgspec.msgpack.encode(await encode_parts(live)), manifest.row_digest
        for read_rows, numbers in ((self._read_stored_entries, update_numbers), (self.read_models, versions)):
            async for part in iter_slices(numbers, _SCAN_ROW_COUNT):
                row_digest = add_row_digests(row_digest, read_rows(part))
        return hashlib.sha256(state + row_digest).digest()

    def close(self) -> None:
        self._reader.close()

    async def _write_next_file(self) -> SegmentManifest | None:
        """Return the manifest with a new segment or merged key run, if one is due and there is room."""
        try:
            if manifest := await self.segments.merge_key_runs():
                return manifest
            for table in TABLES:
                [last_number] = self._query_row(f"SELECT max(number) FROM {table.name}")
                # The last row stays, for `_check_numbers`.
                if (last_number or 0) >= self.segments.manifest.get_next_numbers(table).stop:
                    return await self.segments.write_segment(table, self._read_rows)
        except OSError as error:
            if not is_resource_error(error):
                raise
            logger.warning("the rows of %s are sealed after the next checkpoint: %s", self._path, error)
            await run_blocking(self.segments.delete_leftovers)
        return None

    async def _save_manifest(self, manifest: SegmentManifest) -> None:
        def replace_rows(connection: sqlite3.Connection) -> None:
            with connection:
                connection.execute("REPLACE INTO segment_manifest VALUES (0, ?)", (_encode_value(manifest),))
                for table in TABLES:
                    first_number = manifest.get_next_numbers(table).start
                    connection.execute(f"DELETE FROM {table.name} WHERE number < ?", (first_number,))

        async with self._write_lock:
            previous_manifest = self.segments.manifest
            self.segments.manifest = manifest  # Reads turn to the segment before its rows are deleted.
            await self._run_in_thread(replace_rows)
            await run_blocking(self.segments.delete_merged_runs, previous_manifest)

    def _check_numbers(self, connection: sqlite3.Connection, table: Table[Any], last_number: int) -> None:
        """A damaged WAL can mix transactions. Replay would then skip the updates that it finds saved."""
        first_number = self.segments.manifest.get_next_numbers(table).start
        is_empty = last_number < first_number == table.first_number
        expected_numbers = (None, None) if is_empty else (first_number, last_number)
        query = f"SELECT (SELECT min(number) FROM {table.name}), (SELECT max(number) FROM {table.name})"
        if (numbers := connection.execute(query).fetchone()) != expected_numbers:
            raise CorruptionError(
                f"the first and last of the {table.name} in {self._path} are {numbers}, "
                f"but its manifest and live state expect {expected_numbers}"
            )

    def _read_stored_entries(self, numbers: range) -> list[UpdateEntry]:
        """Bypass the cache for the updates that are saved."""
        first_unsaved = next(iter(self._unsaved_updates.values()), None)
        first_number = first_unsaved.update.update_number if first_unsaved else numbers.stop
        saved_numbers, _ = _split_numbers(numbers, first_number)
        return self._read_rows(UPDATES, saved_numbers) + [
            self._unsaved_updates[update.session_id, update.update_id]
            for update in self.read_updates(numbers[len(saved_numbers) :])
        ]

    def _read_rows(self, table: Table[RowT], numbers: range) -> list[RowT]:
        if not numbers:
            return []
        sealed_numbers, _ = _split_numbers(numbers, self.segments.manifest.get_next_numbers(table).start)
        numbers = numbers[len(sealed_numbers) :]
        with self._translate_errors():
            query = f"SELECT value FROM {table.name} WHERE number >= ? AND number < ? ORDER BY number"
            rows = self._reader.execute(query, (numbers.start, numbers.stop)).fetchall()
        if len(rows) != len(numbers):
            raise CorruptionError(f"{self._path} has {len(rows)} rows of {table.name} in {numbers}")
        unsealed_rows = [self._decode_value(value, table.row_type) for (value,) in rows]
        return self.segments.read_rows(table, sealed_numbers) + unsealed_rows

    def _query_row(self, query: str) -> Any:
        with self._translate_errors():
            return self._reader.execute(query).fetchall()[0]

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


def _encode_value(value: object, format_version: int = CLUSTER_VERSION_4) -> bytes:
    return encode_checked_value(value, format_version)
