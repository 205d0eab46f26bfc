"""The bulk export and import of a DONE index."""

import asyncio

import numpy as np

from bodega.index.tag_index import IndexKind
from tests.index.index_harness import maintain_index, open_index, wait_until
from tests.index.tag_samples import generate_tags

TAGS = generate_tags("uniform", 30_000, np.random.default_rng(0))


def test_an_export_has_each_selected_tag_once_despite_flushes_and_merges_between_its_pages(tmp_path):
    async def run_scenario():
        source = await open_index(tmp_path / "source", IndexKind.DONE)
        values = iter(range(1, 301))

        async def add_update():
            value = next(values)
            source.add_tags(TAGS[100 * (value - 1) : 100 * value], value)
            if value % 3 == 0:
                source.delete_retired_files(await source.flush_memtable())
                await wait_until(lambda: not source.get_metrics()["pending_merge_count"])

        pages, prefix = [], 0
        async with maintain_index(source):
            for _ in range(50):
                await add_update()
            while prefix is not None:
                page, prefix = await source.export_page(prefix, range(27, 51))
                pages.append(np.frombuffer(page, "<u8").reshape(-1, 3))
                await add_update()
        assert len(pages) > 5
        assert sum(map(len, pages)) == 2400

        target = await open_index(tmp_path / "target", IndexKind.DONE, seed=1)
        await target.import_rows(pages[:2])
        await target.import_rows(pages[2:])
        expected_values = np.zeros(len(TAGS), np.uint64)
        expected_values[2600:5000] = np.repeat(np.arange(27, 51), 100)
        np.testing.assert_array_equal(await target.lookup_values(TAGS), expected_values)
        await source.close()
        await target.close()

    asyncio.run(run_scenario())
