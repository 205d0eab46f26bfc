import asyncio

import numpy as np
from numba.core import event

from bodega.index import buffered_reader, memtable, page_cache, row_table, run_format, run_set
from bodega.index.tag_index import IndexKind
from bodega.index.warmup import compile_kernels
from tests.index.index_harness import maintain_index, open_index, wait_until
from tests.index.tag_samples import generate_tags, view_unaligned


def test_no_kernel_is_compiled_or_loaded_after_warmup(tmp_path):
    tags = generate_tags("uniform", 3000, np.random.default_rng(0))

    async def run_scenario(kind):
        index = await open_index(tmp_path, kind)
        for chunk in (tags[:1000], view_unaligned(tags[1000:2000]), tags[2000:][::-1]):
            index.add_tags(chunk, 1)
            await index.flush_memtable()
            assert (await index.lookup_values(chunk)).all()
        await index.sweep_unread_tags(
            tags, index.probe_runs(tags)._replace(is_unread=np.ones(3000, np.bool_)), 1
        )
        async with maintain_index(index):
            await wait_until(lambda: index.needs_checkpoint)
        await index.compute_digest()
        await index.close()

    compile_kernels()
    with event.install_recorder("numba:compiler_lock") as recorder:
        for kind in IndexKind:
            asyncio.run(run_scenario(kind))
    assert recorder.buffer == []
    # Earlier tests may have compiled a signature that the warmup lacks.
    kernels = [
        *(row_table._index_rows, row_table._lookup_values),
        *(memtable._sort_tags, memtable._find_partition, memtable._gather_entries),
        *(run_format.encode_buckets, run_format.decode_buckets, run_format.find_invalid_line),
        *(run_set.compute_keys, run_set.list_mapped_lines, run_set.find_candidates, run_set.search_buckets),
        run_set.coalesce_candidates,
        *(page_cache._find_uncached, page_cache._gather_extents, buffered_reader._read_ranges),
    ]
    assert [len(kernel.signatures) for kernel in kernels] == [1] * len(kernels)
