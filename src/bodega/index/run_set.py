"""Batched lookups in a fixed set of runs.

A lookup is a sequence of passes over the whole batch, so that its cache misses and disk reads
overlap: probe one filter line per tag and run, then verify and scan the buckets that may hold a tag.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple, Self

import numpy as np
import numpy.typing as npt

from bodega.index.buffered_reader import BufferedReader
from bodega.index.cold_reader import ColdReader
from bodega.index.direct_reader import QUEUE_DEPTH, IntegerArray
from bodega.index.filter_line import LINE_BYTES, probe_line
from bodega.index.kernel import WordArray, compile_kernel, load_word, prefetch_address
from bodega.index.page_cache import MAX_GATHERED_EXTENT_COUNT, ExtentArray
from bodega.index.registrant_values import SHARED_VALUE, combine_value
from bodega.index.resources import RangeReader
from bodega.index.run_file import ResidentFilter, Run
from bodega.index.run_format import (
    CHECKSUM_BYTES,
    HEADER_BYTES,
    LAYOUT_DTYPE,
    LOW_HALF,
    LayoutArray,
    compute_bucket,
    compute_key,
    is_bucket_valid,
    is_line_valid,
)
from bodega.protocol.errors import CorruptionError
from bodega.protocol.records.tags import TagArray

# The columns of a candidate: a bucket that may hold a tag.
ADDRESS, SIZE, RUN_INDEX, TAG_INDEX, BUCKET = range(5)
# Prefetching a whole group and then using it keeps more misses in flight than a fixed distance does.
_LINE_GROUP_SIZE = 256
_BUCKET_GROUP_SIZE = 48
_NO_ADDRESSES = np.zeros(0, np.int64)
_MAX_GAP_BYTES = 2**14  # Reading this much more costs a disk about as much as another request.
_MAX_RANGE_BYTES = 2**18
_MAX_IN_FLIGHT_BYTES = 2**20  # Of a sweep. The writes of the Raft log queue behind them.
_BLOCK_BYTES = 4096  # What a read costs at least.


class PartialLookup(NamedTuple):
    """The result of a search of the runs up to `flush_number`. It stays valid, because runs only grow."""

    values: WordArray
    is_unread: npt.NDArray[np.bool_]  # Whether a tag has candidate buckets that were not searched.
    flush_number: int

    @classmethod
    def create_empty(cls, tag_count: int, flush_number: int = 0) -> Self:
        return cls(np.zeros(tag_count, np.uint64), np.zeros(tag_count, np.bool_), flush_number)

    def select_rows(self, rows: slice | IntegerArray) -> "PartialLookup":
        return PartialLookup(self.values[rows], self.is_unread[rows], self.flush_number)


@compile_kernel
def compute_keys(tags: TagArray, seed: np.uint64, key_shift: np.uint64, keys: WordArray) -> None:
    for index in range(len(tags)):
        keys[index] = compute_key(tags[index, 0], tags[index, 1], seed, key_shift)


@compile_kernel
def list_mapped_lines(layouts: LayoutArray, keys: WordArray, extents: ExtentArray) -> int:
    """List the lines that `find_candidates` needs from the files, and return their count."""
    count = 0
    for run_index in range(len(layouts)):
        run: Any = layouts[run_index]
        for index in range(len(keys)):
            bucket = compute_bucket(keys[index], run.bucket_count)
            if bucket + 1 >= run.loaded_line_count:
                extents[count, ADDRESS] = run.lines_address + bucket * LINE_BYTES
                extents[count, SIZE] = 2 * LINE_BYTES
                extents[count, RUN_INDEX] = run_index
                count += 1
    return count


@compile_kernel
def find_candidates(
    layouts: LayoutArray, keys: WordArray, line_addresses: IntegerArray, candidates: ExtentArray
) -> int:
    """Return the number of candidates, or -1 if a line is damaged; candidate 0 then names it.

    `line_addresses` point to copies of the extents of `list_mapped_lines`, in their order.
    """
    count = copy_count = 0
    key_count = len(keys)
    matches = np.empty(key_count, np.int64)
    for run_index in range(len(layouts)):
        run: Any = layouts[run_index]
        bucket_count, filter_address = run.bucket_count, run.filter_address
        match_count = np.uint64(0)
        if run.loaded_line_count > bucket_count:
            for index in range(key_count):
                if index % _LINE_GROUP_SIZE == 0:
                    for ahead in range(index, min(index + _LINE_GROUP_SIZE, key_count)):
                        bucket = compute_bucket(keys[np.uint64(ahead)], bucket_count)
                        prefetch_address(filter_address + bucket * LINE_BYTES)
                address = filter_address + compute_bucket(keys[index], bucket_count) * LINE_BYTES
                matches[match_count] = index
                is_match = probe_line(address, keys[index])
                prefetch_address(address + is_match * LINE_BYTES)  # The next line ends the bucket.
                match_count += np.uint64(is_match)
        else:
            for index in range(key_count):
                matches[index] = index
            match_count = np.uint64(key_count)
        for match in range(np.int64(match_count)):
            index = matches[match]
            bucket = compute_bucket(keys[index], bucket_count)
            is_loaded = bucket + 1 < run.loaded_line_count
            address = filter_address + bucket * LINE_BYTES if is_loaded else line_addresses[copy_count]
            copy_count += not is_loaded
            first_entry = np.int64(load_word(address) & LOW_HALF)
            end_entry = np.int64(load_word(address + LINE_BYTES) & LOW_HALF)
            # The checksum of the bucket covers `end_entry`; the bounds keep the read inside the file.
            is_valid = is_loaded or is_line_valid(address, bucket, run.salt)
            if not (is_valid and first_entry <= end_entry <= run.entry_count):
                candidates[0, RUN_INDEX] = run_index
                candidates[0, BUCKET] = bucket
                return -1
            offset = first_entry * run.entry_bytes + bucket * CHECKSUM_BYTES
            candidates[count, ADDRESS] = run.buckets_address + offset
            candidates[count, SIZE] = (end_entry - first_entry) * run.entry_bytes + CHECKSUM_BYTES
            candidates[count, TAG_INDEX] = index
            candidates[count, RUN_INDEX] = run_index
            candidates[count, BUCKET] = bucket
            count += probe_line(address, keys[index])
    return count


@compile_kernel
def search_buckets(
    layouts: LayoutArray, tags: TagArray, keys: WordArray, candidates: ExtentArray, values: WordArray
) -> int:
    """Combine the values found into `values`. Return the first damaged candidate, or -1."""
    for row in range(len(candidates)):
        if row % _BUCKET_GROUP_SIZE == 0:
            for ahead in range(row, min(row + _BUCKET_GROUP_SIZE, len(candidates))):
                start = candidates[ahead, ADDRESS]
                for address in range(start & -64, start + candidates[ahead, SIZE], 64):
                    prefetch_address(address)
        run: Any = layouts[candidates[row, RUN_INDEX]]
        address, size = candidates[row, ADDRESS], candidates[row, SIZE] - CHECKSUM_BYTES
        if not is_bucket_valid(address, size, candidates[row, BUCKET], run.salt):
            return row
        index = candidates[row, TAG_INDEX]
        key_mask, entry_bytes, end = run.key_mask, run.entry_bytes, address + size
        stored_key = (keys[index] >> run.key_shift) & key_mask
        while address < end:
            if load_word(address) & key_mask == stored_key and (
                not run.is_exact or load_word(address + run.key_bytes) == tags[index, 1]
            ):
                value = load_word(address + run.value_offset) & run.value_mask
                values[index] = value if run.is_exact else combine_value(values[index], value)
                # Only runs with values of over 16 bits can have further entries of a tag.
                if run.is_exact or run.value_mask == SHARED_VALUE or value >= SHARED_VALUE:
                    break
            address += entry_bytes
    return -1


@compile_kernel
def coalesce_candidates(candidates: ExtentArray, ranges: ExtentArray, range_indexes: IntegerArray) -> int:
    """Cover a prefix of `candidates` with `ranges` that may be in flight together. Return its length."""
    last = -1
    byte_count = 0
    for row in range(len(candidates)):
        if last + 1 == len(ranges) or byte_count >= _MAX_IN_FLIGHT_BYTES:
            return row
        address, size, run_index = (
            candidates[row, ADDRESS],
            candidates[row, SIZE],
            candidates[row, RUN_INDEX],
        )
        offset = address - ranges[last, ADDRESS] if row and ranges[last, RUN_INDEX] == run_index else -1
        if not 0 <= offset <= min(ranges[last, SIZE] + _MAX_GAP_BYTES, _MAX_RANGE_BYTES):
            last, offset = last + 1, 0
            ranges[last, ADDRESS], ranges[last, SIZE], ranges[last, RUN_INDEX] = address, 0, run_index
            byte_count += _BLOCK_BYTES
        added_bytes = max(0, offset + size - ranges[last, SIZE])
        ranges[last, SIZE] += added_bytes
        byte_count += added_bytes
        range_indexes[row] = last
    return len(candidates)


class RunSet:
    """Holds references that keep every address in its layouts valid."""

    def __init__(self, runs: Sequence[Run], filters: Mapping[Run, ResidentFilter], seed: int) -> None:
        self.runs = tuple(runs)
        self.flush_number = max((run.flush_number for run in runs), default=0)
        self._seed = np.uint64(seed)
        self._filters = [filters.get(run) for run in runs]
        self.layouts = np.empty(len(runs), LAYOUT_DTYPE)
        for index, (run, resident) in enumerate(zip(runs, self._filters, strict=True)):
            self.layouts[index] = run.layout[0]
            if resident is not None:
                self.layouts["filter_address"][index] = resident.lines.ctypes.data
                self.layouts["loaded_line_count"][index] = resident.loaded_line_count
        self.is_loaded = bool((self.layouts["loaded_line_count"] > self.layouts["bucket_count"]).all())
        self._key_shift = self.layouts["key_shift"].max(initial=0)

    def probe_values(
        self, tags: TagArray, values: WordArray, cold_reader: ColdReader
    ) -> tuple[IntegerArray, int]:
        """Search only the cached buckets; the filters must be loaded.

        Return the indexes of the tags that have other candidates, and the number of buckets read.
        """
        keys = self.compute_keys(tags)
        uncached, cached_count = self._search_cached_buckets(tags, keys, _NO_ADDRESSES, values, cold_reader)
        return uncached[:, TAG_INDEX], cached_count

    async def lookup_values(
        self, tags: TagArray, values: WordArray, cold_reader: ColdReader, is_bulk: bool
    ) -> int:
        """Combine the values of read-only `tags` into `values`. Return the number of buckets read."""
        keys = self.compute_keys(tags)
        line_addresses = _NO_ADDRESSES
        if not self.is_loaded:
            line_addresses, _line_reader = await self._read_lines(keys, cold_reader)
        uncached, cached_count = self._search_cached_buckets(tags, keys, line_addresses, values, cold_reader)

        def search_uncached(reader: RangeReader) -> None:
            # A tag that occurs several times, as boilerplate does, is read once.
            _, first_rows, rows = np.unique(uncached[:, ADDRESS], return_index=True, return_inverse=True)
            for start in range(0, len(first_rows), QUEUE_DEPTH):
                addresses = self._read_extents(reader, uncached[first_rows[start : start + QUEUE_DEPTH]])
                is_read = (rows >= start) & (rows < start + QUEUE_DEPTH)
                group = uncached[is_read]
                group[:, ADDRESS] = addresses[rows[is_read] - start]
                self._search_candidates(tags, keys, group, values)

        if len(uncached):
            await cold_reader.run_with_reader(search_uncached, len(uncached), is_bulk)
        return cached_count + len(uncached)

    def read_sorted_values(self, tags: TagArray, values: WordArray, reader: RangeReader) -> tuple[int, int]:
        """Search for `tags`, which are sorted by key, with coalesced reads.

        Return the number and the total size of the reads. Blocks.
        """
        keys = self.compute_keys(tags)
        read_count = read_bytes = 0
        for candidates, ranges in self.iter_sorted_buckets(keys, reader):
            self._search_candidates(tags, keys, candidates, values)
            read_count, read_bytes = read_count + len(ranges), read_bytes + int(ranges[:, SIZE].sum())
        return read_count, read_bytes

    def iter_sorted_buckets(
        self, keys: WordArray, reader: RangeReader
    ) -> Iterator[tuple[ExtentArray, ExtentArray]]:
        """Yield groups of unverified candidates, valid until the next one, with the ranges read. Blocks."""
        line_addresses, line_reader = _NO_ADDRESSES, BufferedReader()
        if not self.is_loaded:
            line_reader.report_progress = reader.report_progress
            line_addresses = self._read_extents(line_reader, self._list_mapped_lines(keys))
        candidates = self._find_candidates(keys, line_addresses)
        range_buffer = np.empty((QUEUE_DEPTH, 3), np.int64)
        range_indexes = np.empty(len(candidates), np.int64)
        while count := coalesce_candidates(candidates, range_buffer, range_indexes):
            group, candidates = candidates[:count], candidates[count:]
            ranges = range_buffer[: range_indexes[count - 1] + 1]
            shifts = self._read_extents(reader, ranges) - ranges[:, ADDRESS]
            group[:, ADDRESS] += shifts[range_indexes[:count]]
            yield group, ranges

    def compute_keys(self, tags: TagArray) -> WordArray:
        keys = np.empty(len(tags), np.uint64)
        compute_keys(tags, self._seed, self._key_shift, keys)
        return keys

    def _find_candidates(self, keys: WordArray, line_addresses: IntegerArray) -> ExtentArray:
        candidates = np.empty((len(keys) * len(self.runs), 5), np.int64)
        if (count := find_candidates(self.layouts, keys, line_addresses, candidates)) < 0:
            raise self.describe_corruption(candidates[0])
        return candidates[:count]

    def _search_cached_buckets(
        self,
        tags: TagArray,
        keys: WordArray,
        line_addresses: IntegerArray,
        values: WordArray,
        cold_reader: ColdReader,
    ) -> tuple[ExtentArray, int]:
        """Return the candidates that are not in the page cache, and the number of the others."""
        candidates = self._find_candidates(keys, line_addresses)
        rows = cold_reader.sampler.find_uncached(candidates)
        cached = np.delete(candidates, rows, axis=0) if len(rows) else candidates
        for start in range(0, len(cached), MAX_GATHERED_EXTENT_COUNT):
            group = cached[start : start + MAX_GATHERED_EXTENT_COUNT]
            if not cold_reader.gather_reader.gather_extents(group):  # pread(2) reports the cause.
                group[:, ADDRESS] = self._read_extents(cold_reader.cached_reader, group)
            self._search_candidates(tags, keys, group, values)
        return candidates[rows], len(cached)

    def _search_candidates(
        self, tags: TagArray, keys: WordArray, candidates: ExtentArray, values: WordArray
    ) -> None:
        if (row := search_buckets(self.layouts, tags, keys, candidates, values)) >= 0:
            raise self.describe_corruption(candidates[row])

    def _list_mapped_lines(self, keys: WordArray) -> ExtentArray:
        lines = np.empty((len(keys) * len(self.runs), 5), np.int64)
        return lines[: list_mapped_lines(self.layouts, keys, lines)]

    async def _read_lines(
        self, keys: WordArray, cold_reader: ColdReader
    ) -> tuple[IntegerArray, BufferedReader]:
        """Copy the lines that are not loaded. Return their addresses, and the reader that holds them."""
        lines = self._list_mapped_lines(keys)
        uncached_count = len(cold_reader.sampler.find_uncached(lines))
        reader = BufferedReader(is_cached=not uncached_count)  # A direct read would not cache them.
        addresses = np.empty(len(lines), np.int64)

        def read_lines(pooled_reader: RangeReader) -> None:
            reader.report_progress = pooled_reader.report_progress
            addresses[:] = self._read_extents(reader, lines)

        if uncached_count:
            await cold_reader.run_with_reader(read_lines, uncached_count, is_bulk=False)
        else:
            read_lines(reader)
        return addresses, reader

    def _read_extents(self, reader: RangeReader, extents: ExtentArray) -> IntegerArray:
        """Copy mapped `extents` from their files, and return the addresses of the copies. Blocks."""
        runs = extents[:, RUN_INDEX]
        offsets = extents[:, ADDRESS] - self.layouts["lines_address"][runs] + HEADER_BYTES
        field = "buffered_descriptor" if isinstance(reader, BufferedReader) else "direct_descriptor"
        return reader.read_ranges(self.layouts[field][runs], offsets, extents[:, SIZE])

    def describe_corruption(self, candidate: ExtentArray) -> CorruptionError:
        return self.runs[int(candidate[RUN_INDEX])].describe_corruption(int(candidate[BUCKET]))
