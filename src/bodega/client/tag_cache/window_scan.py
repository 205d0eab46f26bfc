"""The blocking half of tagging: replay the index, scan the rest of the source, find what has no keys."""

import threading
from collections.abc import Generator
from itertools import takewhile
from typing import NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt

from bodega.client.sources.records import RecordSource, ScanProgress, SourcePosition
from bodega.client.tag_cache.chunking import Chunk, ChunkHasher, iter_chunks
from bodega.client.tag_cache.key_store import KeyStore
from bodega.client.tag_cache.record_index import RecordIndex, Window
from bodega.client.tag_cache.settings import TagCacheSettings
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization

TextHashes: TypeAlias = dict[bytes, npt.NDArray[np.uint64]]  # By chunk digest.

_COUNTS_SUFFIX = b"counts"  # The key store has a chunk's passage counts under its digest with this suffix.


class ScannedWindow(NamedTuple):
    window: Window
    untagged_hashes: TextHashes
    passage_counts: npt.NDArray[np.uint32]  # Of each record, or empty if each has one tag.

    @property
    def tag_count(self) -> int:
        return int(self.passage_counts.sum()) or self.window.record_count


def iter_windows(
    source: RecordSource,
    index: RecordIndex,
    key_store: KeyStore,
    hasher: ChunkHasher,
    settings: TagCacheSettings,
    stop: threading.Event,
) -> Generator[ScannedWindow]:
    """Yield every window of `source` once it is in `index`. The last one may be empty.

    `stop` ends the scan early, even while it passes over the part of a file that is already indexed.
    """

    has_passages = hasher.normalization == Normalization.PASSAGES

    def read_passage_counts(window: Window) -> npt.NDArray[np.uint32]:
        digests = window.chunk_digests if has_passages else []
        parts = (key_store.read_keys(digest + _COUNTS_SUFFIX) or b"" for digest in digests)
        return np.frombuffer(b"".join(parts), "<u4")

    def is_reusable(window: Window) -> bool:
        fingerprint = source.get_fingerprint(None if window.is_last else window.end.file_index)
        is_unchanged = fingerprint is not None and fingerprint == window.source_fingerprint
        if is_unchanged and has_passages and len(read_passage_counts(window)) != window.record_count:
            return False
        return is_unchanged and all(map(key_store.read_keys, window.chunk_digests))

    start, fraction_read = SourcePosition(), 0.0
    for window in index.replay_windows(is_reusable):
        yield ScannedWindow(window, {}, read_passage_counts(window))
        if window.is_last:
            return
        start, fraction_read = window.end, window.fraction_read

    progress = ScanProgress(start.invalid_record_count, fraction_read, stop=stop)

    def store_window(chunks: list[Chunk], *, is_last: bool) -> ScannedWindow:
        if is_last:
            end = SourcePosition(invalid_record_count=progress.invalid_record_count)
        else:
            entry, invalid_count = chunks[-1].entries[-1], chunks[-1].invalid_record_count
            end = SourcePosition(int(entry["file_index"]), int(entry["line"]), invalid_count)
        window = Window(
            [chunk.digest for chunk in chunks],
            sum(len(chunk.entries) for chunk in chunks),
            end,
            progress.fraction_read,
            is_last,
            source.get_fingerprint(None if is_last else end.file_index),
        )
        counts = {chunk.digest + _COUNTS_SUFFIX: chunk.passage_counts for chunk in chunks if has_passages}
        if new_counts := {name: data for name, data in counts.items() if key_store.read_keys(name) is None}:
            key_store.write_keys(new_counts)
        index.append_window(window, chunks)
        untagged_chunks = [chunk for chunk in chunks if key_store.read_keys(chunk.digest) is None]
        return ScannedWindow(
            window,
            {chunk.digest: chunk.text_hashes for chunk in untagged_chunks},
            np.frombuffer(b"".join(chunk.passage_counts for chunk in chunks), "<u4"),
        )

    chunks: list[Chunk] = []
    record_count = byte_count = 0
    record_limit = 1
    blocks = takewhile(lambda _: not stop.is_set(), source.iter_blocks(start, progress))
    for chunk in iter_chunks(blocks, hasher, settings):
        chunks.append(chunk)
        record_count += len(chunk.text_hashes)
        byte_count += int(chunk.entries["length"].sum())
        if chunk.is_complete and (record_count >= record_limit or byte_count >= settings.max_window_bytes):
            scanned_window = store_window(chunks, is_last=False)
            record_limit = min(2 * record_count, settings.max_window_records)
            chunks, record_count, byte_count = [], 0, 0
            yield scanned_window
    if not stop.is_set():
        if not (chunks or index.record_count):
            reason = f" ({progress.first_rejection})" if progress.first_rejection else ""
            raise InputError(f"source {source.get_name(0)} has no valid record{reason}")
        yield store_window(chunks, is_last=True)
