"""A source's tags, computed once and kept in the state directory."""

import asyncio
import fcntl
import functools
import itertools
import logging
import os
import threading
from collections.abc import AsyncGenerator, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any, Protocol

import numpy as np
import numpy.typing as npt

from bodega.client.corpus import RecordBatch
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import IndexEntries, RecordSource, SourceBatch
from bodega.client.sources.source import Source, open_source
from bodega.client.state_directory import TAG_CACHE_NAME
from bodega.client.tag_cache.chunking import ChunkHasher
from bodega.client.tag_cache.distinct_count import count_distinct_keys
from bodega.client.tag_cache.frame_log import open_private_file
from bodega.client.tag_cache.key_store import KeyStore
from bodega.client.tag_cache.peer_keys import PeerKeys
from bodega.client.tag_cache.record_index import RecordIndex, Window
from bodega.client.tag_cache.settings import TagCacheSettings
from bodega.client.tag_cache.window_scan import ScannedWindow, TextHashes, iter_windows
from bodega.protocol.errors import CorruptionError, InputError, InvariantError, QuotaExceededError
from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.protocol.run.manifest import TagManifest
from bodega.runtime.tasks import cancel_tasks, list_leaf_errors, run_blocking
from bodega.runtime.waiting import ChangeSignal
from bodega.tagging.keys import derive_tags, get_cache_identity

logger = logging.getLogger(__name__)

_PEER_POLL_SECONDS = 0.05


class RecordKeyTagger(Protocol):
    def hash_texts(self, texts: list[bytes]) -> bytes: ...

    async def compute_keys_from_hashes(self, hashes: bytes) -> bytes: ...


class _ReorderedBatch:
    """Has the record at index i of `batch` at index `order[i]`."""

    def __init__(
        self, source: RecordSource, batch: SourceBatch, entries: IndexEntries, order: npt.NDArray[np.intp]
    ) -> None:
        inverse_order = np.empty_like(order)
        inverse_order[order] = np.arange(len(order))
        self._batch, self._indexes = batch, inverse_order.tolist()
        self._source, self._entries = source, entries.take(inverse_order)
        texts = batch.texts
        self.texts: list[str] = [texts[index] for index in self._indexes]

    @functools.cached_property
    def rows(self) -> list[dict[str, Any]]:
        return list(map(self._batch.rows.__getitem__, self._indexes))

    def check_records(self, selection: slice) -> None:
        self._source.check_records(self._entries[selection])

    def check_records_without_blocking(self, selection: slice) -> None:
        self._source.check_records(self._entries[selection], may_block=False)


class CachedCorpus:
    """Implements `bodega.client.corpus.Corpus`.

    Tagging writes to disk and `iter_tags` reads from it, so a slow consumer never stalls the tagger.
    """

    def __init__(
        self,
        source: Source,
        options: SourceOptions,
        tagger: RecordKeyTagger,
        tag_manifest: TagManifest,
        state_directory: str | os.PathLike[str],
        settings: TagCacheSettings | None = None,
        state_root: Path | None = None,
    ) -> None:
        """`state_directory` is a slot of `state_root`, whose other slots share their keys with it."""
        state_root = state_root or Path(state_directory)
        self.tagged_record_count = 0  # Including `cached_record_count`.
        self.cached_record_count = 0  # Records whose keys were already in the cache.
        self.invalid_record_count = 0
        self._has_unread_data: bool | None = None  # None until it is checked.
        self.fraction_read = 0.0  # Of the input, up to the last tagged record.
        self.quota_error: QuotaExceededError | None = None  # From then on, only cached keys are used.
        self._refused_counts: dict[bytes, int] = {}  # The records of each chunk that got no keys, by digest.
        self._tagger = tagger
        self._field_paths = options.field_paths
        self._hasher = ChunkHasher(tagger.hash_texts, tag_manifest.normalization)
        self._run_salt = tag_manifest.run_salt
        self._settings = settings or TagCacheSettings()
        self._directory = Path(state_directory) / TAG_CACHE_NAME
        self._tagged_windows: list[tuple[Window, int]] = []  # Each with its count of tags.
        self._yielded_record_count = 0
        self._progress_signal = ChangeSignal()
        self._read_lock = threading.Lock()
        with ExitStack() as stack:
            self._source = stack.enter_context(
                closing(
                    open_source(
                        source, options, tag_manifest.normalization, state_root, tag_manifest.identity_version
                    )
                )
            )
            try:
                stack.enter_context(_lock_directory(self._directory))
                identity = get_cache_identity(tag_manifest)
                self._key_store = stack.enter_context(closing(KeyStore(self._directory, identity)))
                self._peer_keys = stack.enter_context(closing(PeerKeys(state_root, self._key_store)))
                self._index = stack.enter_context(
                    closing(RecordIndex(self._directory, self._settings.max_resident_entries))
                )
            except OSError as error:
                raise InputError(f"cannot use state_directory {state_directory}: {error}") from error
            self._resources = stack.pop_all()

    @property
    def is_tagging_complete(self) -> bool:
        return bool(self._tagged_windows) and self._tagged_windows[-1][0].is_last and not self.quota_error

    async def iter_tags(self) -> AsyncGenerator[TagArray]:
        # A TaskGroup around `yield` would cancel the consumer, so this generator owns the task itself.
        tagging = asyncio.create_task(self._tag_source())
        tagging.add_done_callback(lambda _: self._progress_signal.notify_waiters())
        window_index = 0
        try:
            while True:
                await self._progress_signal.wait_until(
                    lambda: tagging.done() or window_index < len(self._tagged_windows)  # noqa: B023
                )
                if tagging.done():
                    tagging.result()
                if window_index == len(self._tagged_windows):
                    break
                window, tag_count = self._tagged_windows[window_index]
                window_index += 1
                if window.record_count:
                    tags = await run_blocking(self._derive_window_tags, window, tag_count)
                    self._yielded_record_count += len(tags)
                    yield tags
        finally:
            await cancel_tasks([tagging])
        if self.quota_error:
            raise self.quota_error

    async def _tag_source(self) -> None:
        stop = threading.Event()
        windows = iter_windows(self._source, self._index, self._key_store, self._hasher, self._settings, stop)
        slots = asyncio.Semaphore(self._settings.max_concurrent_windows)
        previous_task: asyncio.Task[None] | None = None
        try:
            async with asyncio.TaskGroup() as task_group:
                while scanned_window := await run_blocking(next, windows, None, on_cancel=stop.set):
                    await slots.acquire()
                    previous_task = task_group.create_task(self._tag_window(scanned_window, previous_task))
                    previous_task.add_done_callback(lambda _: slots.release())
        except ExceptionGroup as group:
            error = list_leaf_errors(group)[0]
            if isinstance(error, OSError):
                raise InputError(f"cannot write the tag cache in {self._directory}: {error}") from error
            raise error from error.__cause__
        finally:
            windows.close()

    async def _tag_window(
        self, scanned_window: ScannedWindow, previous_task: asyncio.Task[None] | None
    ) -> None:
        window, untagged_hashes, _ = scanned_window
        tagged = await self._obtain_keys(untagged_hashes)
        if previous_task:
            await previous_task
        self._add_window(scanned_window)
        untagged_count = sum(
            len(untagged_hashes[digest]) for digest in window.chunk_digests if digest in tagged
        )
        self.cached_record_count += scanned_window.tag_count - untagged_count
        self.invalid_record_count = window.end.invalid_record_count
        self.fraction_read = window.fraction_read
        self._progress_signal.notify_waiters()

    def _add_window(self, scanned_window: ScannedWindow) -> None:
        self._tagged_windows.append((scanned_window.window, scanned_window.tag_count))
        self.tagged_record_count += scanned_window.tag_count

    async def _obtain_keys(self, hashes_by_digest: TextHashes) -> set[bytes]:
        """Put every chunk's keys into the key store. Return the chunks that no other client supplied."""
        missing_digests = list(hashes_by_digest)
        tagged_digests: set[bytes] = set()
        attempt, waited_seconds, timeout_seconds = 0, 0.0, self._settings.peer_timeout_seconds
        heartbeats: list[bytes] = []
        while missing_digests:
            locked_digests = self._peer_keys.lock_chunks(missing_digests, attempt)
            sender = asyncio.create_task(
                self._peer_keys.send_heartbeats(locked_digests, attempt, timeout_seconds / 4)
            )
            try:
                # After locking, since a client stores a chunk's keys before it unlocks the chunk.
                copied_digests = await run_blocking(self._peer_keys.copy_keys, missing_digests)
                if own_digests := [digest for digest in locked_digests if digest not in copied_digests]:
                    await self._tag_chunks({digest: hashes_by_digest[digest] for digest in own_digests})
            finally:
                sender.cancel()
                self._peer_keys.unlock_chunks(locked_digests, attempt)
            tagged_digests.update(own_digests)
            stored_digests = copied_digests | tagged_digests
            if missing_digests := [digest for digest in missing_digests if digest not in stored_digests]:
                await asyncio.sleep(_PEER_POLL_SECONDS)
                waited_seconds += _PEER_POLL_SECONDS
                if heartbeats != (heartbeats := self._peer_keys.read_heartbeats(missing_digests, attempt)):
                    waited_seconds = 0.0
                if waited_seconds >= timeout_seconds * 2**attempt:
                    attempt, waited_seconds = attempt + 1, 0.0
        return tagged_digests

    async def _tag_chunks(self, hashes_by_digest: TextHashes) -> None:
        hashes, key_indexes = _deduplicate_hashes(np.concatenate(list(hashes_by_digest.values())))
        if (keys := await self._compute_keys(hashes.tobytes())) is None:
            self._refused_counts |= {digest: len(chunk) for digest, chunk in hashes_by_digest.items()}
            return
        if len(keys) != len(hashes) * TAG_BYTES:
            raise InvariantError(f"the tagger returned {len(keys)} bytes for {len(hashes)} texts")
        chunk_ends = np.cumsum(list(map(len, hashes_by_digest.values())))
        chunk_keys = np.split(decode_tags(keys).take(key_indexes, axis=0), chunk_ends[:-1])
        keys_by_digest = dict(zip(hashes_by_digest, map(np.ndarray.tobytes, chunk_keys), strict=True))
        await run_blocking(self._key_store.write_keys, keys_by_digest)

    async def _compute_keys(self, hashes: bytes) -> bytes | None:
        """Return None once the quota is exhausted."""
        try:
            return None if self.quota_error else await self._tagger.compute_keys_from_hashes(hashes)
        except QuotaExceededError as error:
            if not self.quota_error:
                logger.warning("no more records can be tagged: %s", error)
            self.quota_error = error
            return None

    def _read_window_keys(self, window: Window, tag_count: int) -> bytes:
        keys = b"".join(
            self._key_store.read_keys(digest) or bytes(TAG_BYTES * self._refused_counts.get(digest, 0))
            for digest in window.chunk_digests
        )
        if len(keys) != tag_count * TAG_BYTES:
            raise CorruptionError(
                f"the keys in {self._directory} were damaged while in use; restart to rebuild them"
            )
        return keys

    def _derive_window_tags(self, window: Window, tag_count: int) -> TagArray:
        tags = derive_tags(keys := self._read_window_keys(window, tag_count), self._run_salt)
        return tags * decode_tags(keys).any(axis=1, keepdims=True) if self.quota_error else tags

    def _read_entries(self, record_indexes: npt.ArrayLike) -> tuple[IndexEntries, npt.NDArray[Any]]:
        indexes = np.asarray(record_indexes, np.int64)
        if len(indexes) and (largest_index := indexes.view(np.uint64).max()) >= self._yielded_record_count:
            raise InvariantError(
                f"record index {largest_index} is not among {self._yielded_record_count} yielded"
            )
        return self._index.read_entries(indexes)

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> RecordBatch:
        order = np.argsort(record_indexes)  # Ascending reads can be merged.
        with self._read_lock:
            entries, spool_offsets = self._read_entries(np.take(record_indexes, order))
            batch = self._source.read_batch(entries, self._index.get_spool_descriptor(), spool_offsets)
        return _ReorderedBatch(self._source, batch, entries, order)

    def locate_records(self, record_indexes: npt.ArrayLike) -> list[tuple[str, int]]:
        """Return each record's file and line, from 1. A table's or sequence's line is its row number."""
        with self._read_lock:
            entries, _ = self._read_entries(record_indexes)
        names = map(self._source.get_name, entries["file_index"].tolist())
        return list(zip(names, entries["line"].tolist(), strict=True))

    def count_distinct_records(self) -> int:
        if not self.is_tagging_complete:
            raise InvariantError("count_distinct_records was called before iter_tags had ended")
        return count_distinct_keys(
            lambda: itertools.starmap(self._read_window_keys, self._tagged_windows),
            self.tagged_record_count,
            self._settings.distinct_count_partition_records,
            self._directory,
        )

    def warn_of_unread_data(self) -> None:
        """Name the files that have appeared or changed since the source was opened. Blocks."""
        messages = self._source.describe_unread_data()
        self._has_unread_data = bool(messages) and self._source.has_unread_data()
        for message in messages:
            logger.warning("%s", message)

    def has_unread_data(self) -> bool:
        """The first call lists the source's files, and blocks. `warn_of_unread_data` updates the result."""
        if self._has_unread_data is None:
            self._has_unread_data = self._source.has_unread_data()
        return self._has_unread_data

    def close(self) -> None:
        with self._read_lock:
            self._resources.close()


@contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    directory.mkdir(mode=0o700, exist_ok=True)
    descriptor = open_private_file(directory / "lock")
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(descriptor)
        raise InputError(
            f"state_directory {directory.parent} is in use by another client; give each client its own"
        ) from None
    try:
        yield
    finally:
        fcntl.flock(descriptor, fcntl.LOCK_UN)  # Closing is not enough while a forked child has a copy.
        os.close(descriptor)


def _deduplicate_hashes(
    hashes: npt.NDArray[np.uint64],
) -> tuple[npt.NDArray[np.uint64], npt.NDArray[np.intp]]:
    """Return fewer rows that include every distinct one, and each row's index among them."""
    order = hashes[:, 0].argsort()
    sorted_hashes = hashes.take(order, axis=0)
    is_first = np.append(True, (sorted_hashes[1:] != sorted_hashes[:-1]).any(axis=1))
    indexes = np.empty_like(order)
    indexes[order] = is_first.cumsum() - 1
    return sorted_hashes.compress(is_first, axis=0), indexes
