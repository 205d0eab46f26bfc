"""A grow-only map from tag to non-zero integer: a memtable in front of immutable runs.

The index has no log of its own. Its owner saves the manifest of each flush together with the
position in its own log, and replays the later additions after a restart.
"""

import asyncio
import secrets
from collections.abc import Coroutine, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

import numpy as np
import numpy.typing as npt

from bodega.index import audit
from bodega.index.cold_reader import ColdReader
from bodega.index.direct_reader import IntegerArray
from bodega.index.kernel import WordArray, view_read_only
from bodega.index.manifest import FORMAT_VERSION, IndexKind, IndexManifest, IndexSettings
from bodega.index.memtable import Chunk, Memtable, PartitionedChunks, sort_by_partition
from bodega.index.merge_policy import plan_merges
from bodega.index.registrant_search import RegistrantSearch
from bodega.index.registrant_values import SHARED_VALUE, combine_lookups
from bodega.index.resources import CacheLimits, IndexResources
from bodega.index.run_file import Run, RunDirectory, RunReader
from bodega.index.run_format import PREFIX_COUNT
from bodega.index.run_set import PartialLookup, RunSet
from bodega.index.run_store import RunStore, open_runs
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.index.sweep import Sweeper
from bodega.index.transfer import PartitionedRows, export_rows
from bodega.protocol.errors import CorruptionError, InvariantError, NotLeaderError, check_format_version
from bodega.protocol.limits import MAX_PAGE_ENTRY_COUNT
from bodega.protocol.records.tags import TagArray
from bodega.runtime.disk import Disk, link_or_copy_file
from bodega.runtime.tasks import run_blocking

__all__ = ["SHARED_VALUE", "IndexKind", "IndexManifest", "IndexSettings", "TagIndex"]

_LOOKUP_SLICE_TAG_COUNT = 4096
_PROBE_SLICE_TAG_COUNT = 2**15
_HASH_SLICE_TAG_COUNT = 2**15


class TagIndex:
    """All methods must be called on the event loop, except where noted."""

    def __init__(self, directory: RunDirectory, store: RunStore, resources: IndexResources) -> None:
        self._directory = directory
        self._store = store
        self._memtable = Memtable(directory.kind, directory.seed)
        self._flushed_chunk_count = 0  # Since `open`.
        self._unfrozen_tag_count = 0
        self._are_lookups_enabled = self._is_memtable_hashed = False
        self._hash_lock = asyncio.Lock()
        self._flush_lock = asyncio.Lock()
        self._mapped_filter_lock = asyncio.Lock()
        self._cold_reader = ColdReader(
            store.workers, store.counters, directory.settings, resources, directory.disk
        )
        sweep_lock = resources.sweep_locks[directory.kind]
        self._sweeper = Sweeper(store, self._cold_reader, resources.scheduler, sweep_lock)

    @classmethod
    async def open(
        cls,
        directory: Path,
        kind: IndexKind,
        manifest: IndexManifest | None,
        disk: Disk,
        settings: IndexSettings,
        seed: int | None = None,
        resources: IndexResources | None = None,
    ) -> Self:
        """Open the runs that `manifest` names, and delete the other runs of this `kind`.

        A new index hashes tags with `seed`, a 64-bit secret that is random by default.
        """
        if manifest is not None:
            check_format_version(f"the index in {directory}", manifest.format_version, FORMAT_VERSION)
            if manifest.kind is not kind:
                raise CorruptionError(f"the manifest of {directory} has {manifest.kind}, expected {kind}")
            seed = manifest.seed
        elif seed is None:
            seed = secrets.randbits(64)
        run_directory = RunDirectory(directory, kind, seed, disk, settings)
        runs = await run_blocking(open_runs, run_directory, manifest.runs if manifest else ())
        generation = manifest.generation if manifest else 0
        resources = resources or IndexResources()
        return cls(run_directory, RunStore(run_directory, runs, generation, resources), resources)

    @property
    def memtable_tag_count(self) -> int:
        """The tags added since the last call of `flush_memtable`."""
        return self._unfrozen_tag_count

    @property
    def unflushed_tag_count(self) -> int:
        """The tags that are not in a run yet, including those being flushed."""
        return self._memtable.tag_count

    @property
    def flushed_chunk_count(self) -> int:
        """Changes whenever tags move from the memtable to a run."""
        return self._flushed_chunk_count

    @property
    def tag_count(self) -> int:
        """Exact for DONE. For REGISTRANTS, each registrant of a tag counts at least once."""
        run_entry_count = sum(run.descriptor.entry_count for run in self._store.run_set.runs)
        return run_entry_count + self._memtable.tag_count

    @property
    def needs_checkpoint(self) -> bool:
        """Whether the inputs of a merge occupy the disk until a newer manifest is saved."""
        return bool(self._store.retired_runs)

    @property
    def runs(self) -> tuple[Run, ...]:
        return self._store.run_set.runs

    @property
    def cache_limits(self) -> CacheLimits:
        return self._store.cache_limits

    def limit_caches(self, limits: CacheLimits) -> None:
        """Cache this much from now on, even while lookups are disabled."""
        self._store.limit_caches(limits)

    def add_tags(self, tags: TagArray, value: int) -> None:
        """Map `tags` to `value`."""
        tags = self._validate_chunk(tags, value)
        if len(tags):
            self._memtable.append_chunk(tags, value)
            self._unfrozen_tag_count += len(tags)

    def add_proposed_tags(self, tags: TagArray, value: int) -> None:
        """Let lookups see an `add_tags` ahead of time. If it does not follow, disable the lookups."""
        self._require_lookups()
        if len(tags):
            self._memtable.hash_proposed_chunk(self._validate_chunk(tags, value), value)

    async def enable_lookups(self, includes_memtable: bool = True) -> None:
        """Hash the memtable and load the small filters. `run_maintenance` loads the large ones.

        Without `includes_memtable`, lookups cover only the runs: the caller keeps its own table of
        `list_unflushed_tags`.
        """
        self.start_lookups(includes_memtable)
        await self.load_small_filters()
        await self.hash_memtable()

    def start_lookups(self, includes_memtable: bool) -> None:
        """The first step of `enable_lookups`. The other two may run concurrently."""
        self._are_lookups_enabled = True
        self._is_memtable_hashed = includes_memtable
        self._store.set_serving(True)

    async def load_small_filters(self) -> None:
        await self._store.load_filters()

    def disable_lookups(self) -> None:
        """Free the memory that lookups need. Pending and later lookups raise NotLeaderError."""
        self._are_lookups_enabled = self._is_memtable_hashed = False
        self._store.set_serving(False)
        self._memtable.drop_table()
        self._sweeper.cancel_sweeps()

    def lookup_recent(self, tags: TagArray) -> WordArray:
        """Return each tag's value among the tags that are not in a run yet, or 0."""
        self._require_lookups()
        return (
            self._memtable.lookup_values(tags) if self._is_memtable_hashed else np.zeros(len(tags), np.uint64)
        )

    def list_unflushed_chunks(self) -> list[Chunk]:
        return list(self._memtable.chunks)

    def list_unflushed_tags(self) -> list[TagArray]:
        return [tags for tags, _ in self._memtable.chunks]

    async def probe_values(self, tags: TagArray) -> tuple[WordArray, IntegerArray]:
        """Like `lookup_values`, but also return the indexes of the tags that would need a disk read.

        Their values are 0. Only for DONE. It reads the disk only until a new leader has loaded its filters.
        """
        self._require_lookups()
        if self._is_memtable_hashed or not self._store.run_set.is_loaded:
            return await self.lookup_values(tags), np.zeros(0, np.int64)
        values = np.zeros(len(tags), np.uint64)
        if not self._store.run_set.runs:
            return values, np.zeros(0, np.int64)
        indexes, read_count = self._store.run_set.probe_values(
            view_read_only(tags), values, self._cold_reader
        )
        self._store.counters.update(lookup_count=len(tags), bucket_read_count=read_count)
        return values, indexes[values[indexes] == 0]

    def probe_runs(self, tags: TagArray) -> PartialLookup:
        """Search the cached buckets, for a later `lookup_values`. Skip that while a filter is missing."""
        self._require_lookups()
        run_set = self._store.run_set
        lookup = PartialLookup.create_empty(len(tags), run_set.flush_number if run_set.is_loaded else 0)
        for start in range(0, len(tags) if lookup.flush_number else 0, _PROBE_SLICE_TAG_COUNT):
            rows = slice(start, start + _PROBE_SLICE_TAG_COUNT)
            indexes, read_count = run_set.probe_values(
                view_read_only(tags[rows]), lookup.values[rows], self._cold_reader
            )
            lookup.is_unread[rows][indexes] = True
            self._store.counters["bucket_read_count"] += read_count
        return lookup

    async def sweep_unread_tags(self, tags: TagArray, lookup: PartialLookup, member_count: int) -> None:
        """Update `lookup` from the next sweep, which may take as long as a scan of the process's runs."""
        self._require_lookups()
        values = await self._sweeper.lookup_values(tags.compress(lookup.is_unread, axis=0), member_count)
        if values is not None:
            lookup.values[lookup.is_unread] = values
            lookup.is_unread[:] = False
            self._store.counters["bucket_read_count"] += len(values)

    async def lookup_values(
        self, tags: TagArray, is_bulk: bool = False, lookup: PartialLookup | None = None
    ) -> WordArray:
        """Return each tag's value, or 0, as of the moment of return. Suspends only to read or rehash.

        The reads of other lookups never queue behind those with `is_bulk`. `lookup` is modified.
        """
        if self._is_memtable_hashed:
            await self.hash_memtable()
        if not self._store.run_set.is_loaded:
            # Such a lookup may read a line per tag and run. Several at once would starve the filter loader.
            async with self._mapped_filter_lock:
                while self._store.is_loading_cheaper(len(tags)):
                    await self._store.load_filters()
                if not self._store.run_set.is_loaded:
                    return await self._search_runs(tags, is_bulk, lookup)
        return await self._search_runs(tags, is_bulk, lookup)

    async def find_registrants(
        self, tags: TagArray, is_selected: npt.NDArray[np.bool_], max_later_count: int
    ) -> WordArray:
        """Return `RegistrantSearch.collect_pairs` for at least the additions before this call."""
        self._require_lookups()
        store = self._store
        while store.is_loading_cheaper(len(tags)):
            await store.load_filters()
        run_set, chunks, descriptions = (
            store.run_set,
            self.list_unflushed_chunks(),
            self._memtable.describe_chunks(),
        )

        def start_search(_: list[Chunk]) -> RegistrantSearch:
            """The argument keeps the chunks alive, even if this call is cancelled."""
            return RegistrantSearch(
                run_set, descriptions, tags, is_selected, self._directory.seed, max_later_count
            )

        search = await store.workers.run_function(start_search, chunks)
        while not search.is_complete:
            await self._cold_reader.run_with_reader(search.read_step, 0, is_bulk=False)
        store.counters.update(search_read_count=search.read_count, searched_bytes=search.read_bytes)
        return await store.workers.run_function(search.collect_pairs)

    def flush_memtable(self) -> Coroutine[Any, Any, IndexManifest]:
        """Freeze the memtable now. The result names durable runs with exactly the tags added so far.

        Results must be awaited in the order of the calls. If a flush fails or is cancelled, the
        next one writes its tags.
        """
        self._unfrozen_tag_count = 0
        return self._flush_chunks(self._flushed_chunk_count + len(self._memtable.chunks))

    async def preload_tags(self, tag_arrays: Iterable[TagArray], value: int) -> None:
        """Write one run directly, which the next manifest names. Needs 16 bytes of RAM per tag.

        A worker thread iterates over `tag_arrays`.
        """

        def sort_chunks() -> list[Chunk]:
            arrays = (self._validate_chunk(tags, value) for tags in tag_arrays)
            return [(sort_by_partition(tags, self._directory.seed), value) for tags in arrays if len(tags)]

        async with self._flush_lock:
            await self._store.limit_run_count()
            if chunks := await self._store.workers.run_function(sort_chunks):
                self._store.replace_runs([], [await self._store.write_run(chunks, lambda: 0)])

    async def import_rows(self, row_arrays: list[WordArray]) -> None:
        """Write rows of `export_page` as one run, which the next manifest names. Only for DONE."""
        async with self._flush_lock:
            source = await self._store.workers.run_function(PartitionedRows, row_arrays, self._directory.seed)
            await self._store.import_run(source)

    async def export_page(self, first_prefix: int, values: range) -> tuple[bytes, int | None]:
        """Return the rows with `values` in one step's range of key prefixes, and the next prefix, if any.

        Only for DONE. It is paced like a merge. See transfer.py for the format.
        """
        directory, start_time = self._directory, asyncio.get_running_loop().time()
        reader = RunReader([run for run in self._store.run_set.runs if run.value_bound >= values.start])
        chunks = list(self._memtable.chunks)
        step_entry_count = min(directory.settings.step_entry_count, MAX_PAGE_ENTRY_COUNT)
        width = max(1, step_entry_count * PREFIX_COUNT // (reader.entry_count + self._memtable.tag_count + 1))
        prefixes = range(first_prefix, min(first_prefix + width, PREFIX_COUNT))

        def read_rows() -> bytes:
            memtable = PartitionedChunks(directory.kind, directory.seed, chunks, ScratchBuffer())
            return export_rows((reader, memtable), prefixes, values, directory.seed)

        rows = await self._store.workers.run_function(read_rows)
        await self._store.pause_after_step(start_time, backlog_fraction=0.0)
        return rows, prefixes.stop if prefixes.stop < PREFIX_COUNT else None

    def delete_retired_files(self, manifest: IndexManifest) -> None:
        """Delete the files that only manifests older than the durably saved `manifest` name."""
        self._store.delete_retired_files(manifest)

    def link_files(self, manifest: IndexManifest, directory: Path) -> None:
        """Link or copy the runs of `manifest` into `directory`, without syncing it. Safe in any thread.

        No newer manifest may have been passed to `delete_retired_files`.
        """
        directory.mkdir(parents=True, exist_ok=True)
        for name in manifest.file_names:
            link_or_copy_file(self._directory.path / name, directory / name)

    async def verify_files(self, manifest: IndexManifest) -> None:
        """Read every run of `manifest`, under the same condition as `link_files`. Raises CorruptionError."""
        run_function = self._store.workers.run_function
        reader = await run_function(lambda: RunReader([Run(self._directory, run) for run in manifest.runs]))
        for prefixes in audit.split_prefixes(reader.entry_count, self._directory.settings.step_entry_count):
            await run_function(reader.read_entries, *prefixes)

    async def run_maintenance(self) -> None:
        """Load filters, merge and scrub until cancelled. Raises CorruptionError for a damaged run."""
        await self._store.run_maintenance()

    def iter_entries(self) -> Iterator[tuple[TagArray, WordArray]]:
        """Stream the content as of this call in (tags, values) chunks. Iteration blocks, in any thread.

        REGISTRANTS keeps only fingerprints, so it yields for each one a substitute tag that has it.
        """
        chunks = list(self._memtable.chunks)
        return audit.iter_entries(self._directory, RunReader(self._store.run_set.runs), chunks)

    def compute_digest(self) -> Coroutine[Any, Any, int]:
        """Digest the content as of this call, independently of order, runs and, for DONE, the seed."""
        digests = (audit.compute_entry_digest(tags, values) for tags, values in self.iter_entries())

        async def sum_digests() -> int:
            total = 0
            while (digest := await self._store.workers.run_function(next, digests, None)) is not None:
                total += digest
            return total % 2**64

        return sum_digests()

    def get_metrics(self) -> dict[str, int]:
        store = self._store
        entry_counts = [run.descriptor.entry_count for run in store.run_set.runs]
        counter_names = (
            *("lookup_count", "bucket_read_count", "disk_read_count", "flushed_bytes", "merged_bytes"),
            *("merge_count", "postponed_merge_count", "scrub_pass_count", "prefetched_bytes"),
            *("sweep_count", "swept_bytes", "search_read_count", "searched_bytes"),
        )
        return {
            "tag_count": self.tag_count,
            "memtable_tag_count": self.memtable_tag_count,
            "memtable_bytes": self._memtable.memory_bytes,
            "pending_flush_count": int(self._memtable.tag_count > 0) + self._flush_lock.locked(),
            "pending_merge_count": len(plan_merges(entry_counts, self._directory.settings)),
            "run_count": len(store.run_set.runs),
            "disk_bytes": sum(run.size_bytes for run in (*store.run_set.runs, *store.retired_runs)),
            "filter_bytes": sum(resident.lines.nbytes for resident in store.filters.values()),
            "unloaded_filter_count": sum(not resident.is_loaded for resident in store.filters.values()),
            "pending_prefetch_bytes": sum(store.evicted_bytes.values()),
        } | {name: store.counters[name] for name in counter_names}

    async def close(self) -> None:
        """Discard the memtable and wait for worker threads. Cancel maintenance and flushes first."""
        self.disable_lookups()
        await self._sweeper.wait_until_idle()
        await self._store.close()

    async def _search_runs(self, tags: TagArray, is_bulk: bool, lookup: PartialLookup | None) -> WordArray:
        self._require_lookups()
        store = self._store
        if not store.run_set.runs:
            return self.lookup_recent(tags)
        store.counters["lookup_count"] += len(tags)
        values, is_unread, flush_number = lookup or PartialLookup.create_empty(len(tags))
        if unread_count := np.count_nonzero(is_unread):
            unread_values = np.zeros(unread_count, np.uint64)
            await self._search_run_set(
                store.run_set, tags.compress(is_unread, axis=0), unread_values, is_bulk
            )
            values[is_unread] = unread_values
        # A flush during a disk read may move tags from the memtable to a new run. A merge adds no tags.
        while (run_set := store.run_set).flush_number > flush_number:
            if flush_number:
                new_runs = [run for run in run_set.runs if run.flush_number > flush_number]
                run_set = RunSet(new_runs, store.filters, self._directory.seed)
            await self._search_run_set(run_set, tags, values, is_bulk)
            flush_number = run_set.flush_number
        self._require_lookups()
        if not self._is_memtable_hashed:
            return values
        recent = self.lookup_recent(tags)
        if self._directory.kind is IndexKind.REGISTRANTS:
            combine_lookups(values, recent)
            return values
        return np.maximum(values, recent, out=values)

    async def _search_run_set(
        self, run_set: RunSet, tags: TagArray, values: WordArray, is_bulk: bool
    ) -> None:
        tags = view_read_only(tags)
        for start in range(0, len(tags), _LOOKUP_SLICE_TAG_COUNT):
            rows = slice(start, start + _LOOKUP_SLICE_TAG_COUNT)
            read_count = await run_set.lookup_values(tags[rows], values[rows], self._cold_reader, is_bulk)
            self._store.counters["bucket_read_count"] += read_count

    async def hash_memtable(self) -> None:
        """Complete the hash table in slices. A flush and a resize both empty it."""
        async with self._hash_lock:
            if self._is_memtable_hashed:
                await self._memtable.grow_table()
            while self._is_memtable_hashed and not self._memtable.hash_chunks(_HASH_SLICE_TAG_COUNT):
                await asyncio.sleep(0)

    async def _flush_chunks(self, end_chunk: int) -> IndexManifest:
        async with self._flush_lock:
            chunk_count = end_chunk - self._flushed_chunk_count
            if chunk_count < 0:
                raise InvariantError("a later call of flush_memtable was awaited before this one")
            if chunk_count:
                await self._store.limit_run_count()
                run = await self._store.write_run(
                    self._memtable.chunks[:chunk_count], lambda: self._unfrozen_tag_count
                )
                await self._store.install_run(run)
                self._memtable.remove_oldest_chunks(chunk_count)
                self._flushed_chunk_count = end_chunk
            manifest = self._store.issue_manifest()
            await self._store.load_filters()
            await self._store.close_unlinked_runs()
            return manifest

    def _require_lookups(self) -> None:
        if not self._are_lookups_enabled:
            raise NotLeaderError(f"lookups in the {self._directory.kind.value} index are disabled")

    def _validate_chunk(self, tags: TagArray, value: int) -> TagArray:
        max_value = self._directory.kind.max_value
        if not 0 < value <= max_value:
            raise InvariantError(f"{value=} is not between 1 and {max_value}")
        if tags.dtype != np.uint64 or tags.shape[1:] != (2,):
            raise InvariantError(
                f"tags has dtype {tags.dtype} and shape {tags.shape}, expected uint64 (n, 2)"
            )
        return view_read_only(tags)
