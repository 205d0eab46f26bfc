"""An index after a power loss at each write and sync."""

import asyncio

import numpy as np

from bodega.index.tag_index import IndexKind
from tests.index.index_harness import open_index
from tests.index.tag_samples import generate_tags


def test_runs_of_a_returned_manifest_survive(sweep):
    tags = generate_tags("uniform", 200, np.random.default_rng(0))

    async def run_scenario():
        index = await open_index(sweep.root / "index", IndexKind.DONE, disk=sweep.disk)
        for tag_count in (100, 200):
            index.add_tags(tags[tag_count - 100 : tag_count], 7)
            sweep.acknowledge_state((await index.flush_memtable(), tag_count))
        await index.close()
        for root, disk, acknowledged in sweep.iter_copies():
            manifest, tag_count = acknowledged or (None, 0)
            index = await open_index(root / "index", IndexKind.DONE, manifest, disk=disk)
            assert np.count_nonzero(await index.lookup_values(tags)) == tag_count
            await index.close()

    asyncio.run(run_scenario())


def test_runs_outlast_a_checkpoint_that_a_killed_process_did_not_sync(sweep):
    """The restart deletes the runs of the previous checkpoint, which a power loss must not bring back."""
    tags = generate_tags("uniform", 100, np.random.default_rng(0))

    async def run_scenario():
        index = await open_index(sweep.root, IndexKind.DONE, disk=sweep.disk)
        index.add_tags(tags, 7)
        manifests = {b"old": await index.flush_memtable(), b"new": None}
        await index.close()
        sweep.disk.replace_file(sweep.root / "checkpoint", b"old")
        sweep.disk.sync_directory = lambda _: None
        sweep.disk.replace_file(sweep.root / "checkpoint", b"new")
        sweep.kill_process()
        await (await open_index(sweep.root, IndexKind.DONE, None, disk=sweep.disk)).close()
        for _ in range(3):
            sweep.acknowledge_state(True)
        for root, disk, is_acknowledged in sweep.iter_copies():
            if is_acknowledged:
                manifest = manifests[(root / "checkpoint").read_bytes()]
                await (await open_index(root, IndexKind.DONE, manifest, disk=disk)).close()

    asyncio.run(run_scenario())
