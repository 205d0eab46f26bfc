"""The life cycle of the runs of one index: creation, filter loading, merging, scrubbing, deletion.

State changes only on the event loop. Worker threads operate on readers and writers that no other
task uses.
"""

import asyncio
import contextlib
import logging
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from bodega.index.audit import split_prefixes
from bodega.index.manifest import FORMAT_VERSION, IndexManifest, RunDescriptor
from bodega.index.memtable import Chunk, PartitionedChunks
from bodega.index.merge_policy import plan_merges
from bodega.index.resources import CacheLimits, IndexResources
from bodega.index.run_file import EntrySource, ResidentFilter, Run, RunDirectory, RunReader, RunWriter
from bodega.index.run_set import RunSet
from bodega.index.scratch_buffer import ScratchBuffer
from bodega.runtime.paths import match_paths
from bodega.runtime.tasks import WorkerThreads

_logger = logging.getLogger(__name__)

# Empty steps fill a short pass up to this count. A small index would otherwise cost as much as a large one,
# 0.2 cores for the 834 indexes of 139 shards.
_MIN_SCRUB_STEP_COUNT = 100
_STEP_BYTES_PER_ENTRY = 2  # Writing an entry costs as much as this many bytes of a registration.
_MAX_PREFETCH_STEP_BYTES = 64 * 2**20
_MAX_PAUSE_FACTOR = 3  # Of `step_pause_ratio`, without any backlog.
# A merge leaves at most this multiple of its size free, so small runs still merge on a nearly full disk.
_MAX_RESERVE_FACTOR = 64


def open_runs(directory: RunDirectory, descriptors: Sequence[RunDescriptor]) -> list[Run]:
    """Open the given runs, and only then delete all other runs of this kind. Blocks."""
    directory.path.mkdir(parents=True, exist_ok=True)
    runs = [Run(directory, descriptor) for descriptor in descriptors]
    # A killed process may not have synced the checkpoint that makes the other runs obsolete.
    directory.disk.sync_directory(directory.path)
    for path in sorted(
        set(match_paths(directory.path, f"{directory.kind.value}-*.run")) - {run.path for run in runs}
    ):
        path.unlink()
    directory.disk.sync_directory(directory.path.parent)
    return runs


class _Merge(NamedTuple):
    inputs: list[Run]
    reader: RunReader
    writer: RunWriter
    is_exclusive: bool  # It has set `IndexResources.large_merge_owner`.

    def advance(self, evicts_buckets: bool) -> Run | None:
        run = self.writer.write_step(evicts_buckets)
        if evicts_buckets:
            self.reader.evict_consumed_pages()
        return run


class RunStore:
    def __init__(
        self, directory: RunDirectory, runs: list[Run], generation: int, resources: IndexResources
    ) -> None:
        self._resources = resources
        self.run_set = RunSet(runs, {}, directory.seed)
        self.filters: dict[Run, ResidentFilter] = {}
        self.workers = WorkerThreads()
        self.counters: Counter[str] = Counter()
        # Inputs of finished merges, with the generation of the last manifest that may name them.
        self.retired_runs: dict[Run, int] = {}
        self._directory = directory
        self._settings = directory.settings
        self._generation = generation
        self._last_run_number = max((run.descriptor.number for run in runs), default=0)
        self._is_serving = False
        self._prefetch_read_count = 0  # The counter disk_read_count at the last step of the prefetch.
        self._assigned_limits: CacheLimits | None = None
        self.evicted_bytes: dict[Run, int] = {}  # Of each run's buckets, what a leader has yet to prefetch.
        self._merges: dict[int, _Merge] = {}  # In progress, by tier.
        self._merge_lock = asyncio.Lock()
        self._filter_lock = asyncio.Lock()
        self._has_work = asyncio.Event()
        # Dropping the last reference to a deleted file frees its blocks and pages, which is slow.
        self._unlinked_runs: list[Run] = []

    async def write_run(self, chunks: list[Chunk], count_newer_tags: Callable[[], int]) -> Run:
        """Write a durable run for `replace_runs`. `count_newer_tags` counts those for the next run."""
        directory = self._directory
        # After a cancellation a thread may still use the buffers, so only success returns them.
        buffers = self._resources.take_flush_buffers()
        source = await self.workers.run_function(
            PartitionedChunks, directory.kind, directory.seed, chunks, buffers[0]
        )
        writer = await self._create_writer(source, buffers[1])
        start_time = asyncio.get_running_loop().time()
        while (run := await self.workers.run_function(writer.write_step, self._should_evict(source))) is None:
            start_time = await self.pause_after_step(start_time, count_newer_tags() / source.entry_count)
        self._resources.idle_flush_buffers.append(buffers)
        run.value_bound = source.value_bound
        self.counters["flushed_bytes"] += run.size_bytes
        return run

    async def import_run(self, source: EntrySource) -> None:
        """Write and install a run without pauses, for an index that does not serve yet."""
        await self.limit_run_count()
        writer = await self._create_writer(source, ScratchBuffer())
        while (run := await self.workers.run_function(writer.write_step, False)) is None:
            pass
        self.replace_runs([], [run])

    def replace_runs(self, old_runs: Sequence[Run], new_runs: Sequence[Run]) -> None:
        runs = [run for run in self.run_set.runs if run not in old_runs] + list(new_runs)
        self.retired_runs |= dict.fromkeys(old_runs, self._generation)
        self.filters = {
            run: self.filters.get(run) or ResidentFilter(run) for run in runs if self._keeps_filter(run)
        }
        self.evicted_bytes = {run: count for run, count in self.evicted_bytes.items() if run in runs}
        self.run_set = RunSet(runs, self.filters, self._directory.seed)
        self._has_work.set()

    @property
    def cache_limits(self) -> CacheLimits:
        """Without assigned limits, an index caches everything while it serves lookups, and else nothing."""
        return self._assigned_limits or CacheLimits(sys.maxsize * self._is_serving, self._is_serving)

    def set_serving(self, is_serving: bool) -> None:
        previous_limits, self._is_serving = self.cache_limits, is_serving
        self._resize_caches(previous_limits)

    def limit_caches(self, limits: CacheLimits) -> None:
        previous_limits, self._assigned_limits = self.cache_limits, limits
        self._resize_caches(previous_limits)

    def issue_manifest(self) -> IndexManifest:
        self._generation += 1
        descriptors = tuple(run.descriptor for run in self.run_set.runs)
        directory = self._directory
        return IndexManifest(FORMAT_VERSION, directory.kind, directory.seed, self._generation, descriptors)

    def delete_retired_files(self, manifest: IndexManifest) -> None:
        for run, generation in list(self.retired_runs.items()):
            if generation < manifest.generation:
                run.path.unlink(missing_ok=True)
                del self.retired_runs[run]
                self._unlinked_runs.append(run)
                self._has_work.set()

    async def install_run(self, run: Run, old_runs: Sequence[Run] = ()) -> None:
        """Load the filter of `run` first, so that no lookup has to read its lines."""
        resident = ResidentFilter(run)
        while self._keeps_filter(run) and not resident.is_loaded:
            await self.workers.run_function(resident.load_lines, self._settings.filter_step_bytes)
        self.filters[run] = resident
        self.replace_runs(old_runs, [run])

    async def load_filters(self) -> bool:
        """Load one step of filter lines, smallest run first. Return False if all were loaded before."""
        async with self._filter_lock:
            pending = [resident for resident in self.filters.values() if not resident.is_loaded]
            if not pending:
                return False
            pending.sort(key=lambda resident: len(resident.lines))

            def load_step() -> None:
                """One call for all runs: a new leader waits an iteration of a busy loop for each call."""
                remaining_bytes = self._settings.filter_step_bytes
                for resident in pending:
                    if remaining_bytes > 0:
                        remaining_bytes -= resident.load_lines(remaining_bytes)

            await self.workers.run_function(load_step)
            self.replace_runs([], [])
            return True

    def is_loading_cheaper(self, tag_count: int) -> bool:
        """Whether loading the rest of the filters costs less than reading the lines of `tag_count` tags."""
        pending = [resident for resident in self.filters.values() if not resident.is_loaded]
        byte_count = sum(resident.lines[resident.loaded_line_count :].nbytes for resident in pending)
        return byte_count < tag_count * len(pending) * self._settings.sequential_bytes_per_read

    async def prefetch_buckets(self) -> bool:
        """Read one step of the evicted buckets, newest run first. Return False if none are left to read.

        A step costs about as much as the lookups' disk reads since the previous one, since it ends those.
        """
        settings, read_count = self._settings, self.counters["disk_read_count"] - self._prefetch_read_count
        self._prefetch_read_count += read_count
        if not self.evicted_bytes:
            return False
        run, remaining_bytes = self.evicted_bytes.popitem()
        demand_bytes = min(read_count * settings.sequential_bytes_per_read, _MAX_PREFETCH_STEP_BYTES)
        step_bytes = min(remaining_bytes, max(settings.prefetch_step_bytes, demand_bytes))
        if remaining_bytes > step_bytes:
            self.evicted_bytes[run] = remaining_bytes - step_bytes

        def read_step() -> None:
            start = run.bucket_bytes - remaining_bytes
            for offset in range(0, step_bytes, settings.prefetch_step_bytes):
                run.cache_buckets(start + offset, min(settings.prefetch_step_bytes, step_bytes - offset))

        await self.workers.run_function(read_step)
        self.counters["prefetched_bytes"] += step_bytes
        return True

    async def limit_run_count(self) -> None:
        while len(self.run_set.runs) >= self._settings.max_run_count and await self.advance_merges():
            pass

    async def advance_merges(self) -> bool:
        """Do one step of the merge in the lowest tier. Return False if no merge is possible."""
        async with self._merge_lock:
            await self._start_merges()
            if not self._merges:
                return False
            tier = min(self._merges)
            # A cancelled step may still be running, so its writer must not be used again.
            merge = self._merges.pop(tier)
            if run := await self.workers.run_function(merge.advance, self._should_evict(merge.reader)):
                run.value_bound = max(input_run.value_bound for input_run in merge.inputs)
                run.flush_number = max(input_run.flush_number for input_run in merge.inputs)
                await self.install_run(run, merge.inputs)
                if merge.is_exclusive:
                    self._resources.large_merge_owner = None
                self.counters.update(merge_count=1, merged_bytes=run.size_bytes)
            else:
                self._merges[tier] = merge
            return True

    async def run_maintenance(self) -> None:
        loop = asyncio.get_running_loop()
        scrub_steps = self._iter_scrub_steps()
        scrub_time = loop.time() + self._settings.scrub_interval_seconds
        while True:
            self._has_work.clear()
            await self.close_unlinked_runs()
            if await self.load_filters():
                continue
            start_time = loop.time()
            if start_time >= scrub_time:
                await self._scrub_range(*next(scrub_steps))
                scrub_time = loop.time() + self._settings.scrub_interval_seconds
            is_demanded = self.counters["disk_read_count"] > self._prefetch_read_count
            if (has_prefetched := await self.prefetch_buckets()) and is_demanded:
                continue  # A merge or a pause would prolong the load that the prefetch ends.
            if await self.advance_merges() or has_prefetched:
                await self.pause_after_step(start_time, len(self.run_set.runs) / self._settings.max_run_count)
                continue
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(scrub_time):
                    await self._has_work.wait()
                    continue
            scrub_time = loop.time()  # A timer may fire slightly early.

    async def close_unlinked_runs(self) -> None:
        if self._unlinked_runs:
            runs, self._unlinked_runs = self._unlinked_runs, []
            await self.workers.run_function(runs.clear)

    async def close(self) -> None:
        if self._resources.large_merge_owner is self:
            self._resources.large_merge_owner = None
        await self.workers.wait_until_idle()
        self._unlinked_runs += [*self.run_set.runs, *self.retired_runs]
        self.run_set = RunSet([], {}, self._directory.seed)
        self.filters, self.retired_runs, self._merges = {}, {}, {}
        await self.close_unlinked_runs()

    async def pause_after_step(self, start_time: float, backlog_fraction: float) -> float:
        """Wait for the scheduler, the less the larger the backlog. Return when the next step starts."""
        loop, settings = asyncio.get_running_loop(), self._settings
        pause_ratio = _MAX_PAUSE_FACTOR * settings.step_pause_ratio * max(0.0, 1 - backlog_fraction) ** 2
        await self._resources.scheduler.wait_for_maintenance_step(
            _STEP_BYTES_PER_ENTRY * settings.step_entry_count, (loop.time() - start_time) * pause_ratio
        )
        return loop.time()

    def _resize_caches(self, previous_limits: CacheLimits) -> None:
        if (limits := self.cache_limits) == previous_limits:
            return
        if not limits.caches_buckets or self._settings.direct_reads:
            self.evicted_bytes = {}
        elif not previous_limits.caches_buckets:
            self.evicted_bytes = {
                run: run.bucket_bytes
                for run in self.run_set.runs
                if run.descriptor.entry_count >= self._settings.eviction_entry_count
            }
        self.replace_runs([], [])

    def _keeps_filter(self, run: Run) -> bool:
        return run.filter_bytes <= self.cache_limits.max_filter_bytes

    def _should_evict(self, source: EntrySource) -> bool:
        is_cached = self._is_serving or self.cache_limits.caches_buckets
        return not is_cached and source.entry_count >= self._settings.eviction_entry_count

    async def _create_writer(self, source: EntrySource, buffer: ScratchBuffer) -> RunWriter:
        self._last_run_number += 1
        return await self.workers.run_function(
            RunWriter, self._directory, self._last_run_number, source, buffer
        )

    async def _start_merges(self) -> None:
        runs = self.run_set.runs
        for tier, indexes in plan_merges([run.descriptor.entry_count for run in runs], self._settings):
            if tier in self._merges:
                continue
            inputs = [runs[index] for index in indexes]
            is_large = (
                sum(run.descriptor.entry_count for run in inputs) >= self._settings.large_run_entry_count
            )
            # At `max_run_count` a flush waits for this merge, so it must not wait for another index.
            if is_exclusive := is_large and len(runs) < self._settings.max_run_count:
                if self._resources.large_merge_owner is not None:
                    continue
                self._resources.large_merge_owner = self
            if merge := await self._create_merge(inputs, is_exclusive):
                self._merges[tier] = merge
            elif is_exclusive:
                self._resources.large_merge_owner = None

    async def _create_merge(self, inputs: list[Run], is_exclusive: bool) -> _Merge | None:
        """Return None for lack of space: a full disk would stop the replica, but more runs only slow it."""
        reader, byte_count = RunReader(inputs), sum(run.size_bytes for run in inputs)
        writer = await self._create_writer(reader, ScratchBuffer())
        reserved_bytes = min(self._resources.reserved_disk_bytes, _MAX_RESERVE_FACTOR * byte_count)
        if await self.workers.run_function(writer.allocate_file, reserved_bytes):
            return _Merge(inputs, reader, writer, is_exclusive)
        self.counters["postponed_merge_count"] += 1
        if self.counters["postponed_merge_count"].bit_count() == 1:
            _logger.warning(
                "postponing a merge of %d bytes in %s: it would leave less than %d bytes free",
                *(byte_count, self._directory.path, reserved_bytes),
            )
        return None

    def _iter_scrub_steps(self) -> Iterator[tuple[int, int]]:
        """Sweep the prefixes again and again. The position survives merges, unlike a position in a run."""
        while True:
            entry_count = sum(run.descriptor.entry_count for run in self.run_set.runs)
            steps = list(split_prefixes(entry_count + 1, self._settings.step_entry_count))
            yield from steps
            self.counters["scrub_pass_count"] += 1
            yield from [(0, 0)] * (_MIN_SCRUB_STEP_COUNT - len(steps))

    async def _scrub_range(self, first_prefix: int, end_prefix: int) -> None:
        if not self.run_set.runs or first_prefix == end_prefix:
            return
        reader = RunReader(self.run_set.runs)
        # The index may have grown since the sweep chose its range.
        width = max(1, (self._settings.step_entry_count << 32) // reader.entry_count)
        for prefix in range(first_prefix, end_prefix, width):
            await self.workers.run_function(reader.read_entries, prefix, min(prefix + width, end_prefix))
