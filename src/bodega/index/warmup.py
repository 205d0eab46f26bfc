"""Compiles the kernels of the index, or loads them from the cache, before a process serves."""

import numpy as np

from bodega.index import page_cache, registrant_search, run_format, run_set
from bodega.index.buffered_reader import BufferedReader
from bodega.index.kernel import view_read_only
from bodega.index.manifest import IndexKind
from bodega.index.memtable import Memtable, PartitionedChunks
from bodega.index.registrant_values import combine_lookups
from bodega.index.scratch_buffer import ScratchBuffer


def compile_kernels() -> None:
    """Call every kernel with its one signature, on inputs too small to touch a file."""
    for kind in IndexKind:
        memtable = Memtable(kind, seed=0)
        memtable.append_chunk(view_read_only(np.zeros((1, 2), np.uint64)), 1)
        memtable.lookup_values(memtable.chunks[0][0])
    PartitionedChunks(IndexKind.DONE, seed=0, chunks=memtable.chunks, buffer=ScratchBuffer()).read_entries(
        0, 1
    )
    layout = np.zeros(1, run_format.LAYOUT_DTYPE)
    rows = np.zeros((0, 8), np.uint64)
    data = np.zeros(64, np.uint8)
    run_format.encode_buckets(layout, rows, 0, 0, np.zeros((1, 8), np.uint64), data)
    run_format.decode_buckets(layout, rows, 0, data, rows)
    run_format.find_invalid_line(layout, rows, 0)
    tags, words = view_read_only(rows), np.zeros(0, np.uint64)
    extents = np.zeros((0, 5), np.int64)
    run_set.compute_keys(tags, np.uint64(0), np.uint64(0), words)
    run_set.list_mapped_lines(layout, words, extents)
    run_set.find_candidates(layout, words, np.zeros(0, np.int64), extents)
    run_set.search_buckets(layout, tags, words, extents, words)
    run_set.coalesce_candidates(extents, extents, np.zeros(0, np.int64))
    combine_lookups(words, words)
    registrant_search.compile_kernels()
    no_rows = page_cache.ResidencySampler().find_uncached(extents)
    page_cache.GatherReader().gather_extents(extents)
    BufferedReader().read_ranges(no_rows, no_rows, no_rows)
