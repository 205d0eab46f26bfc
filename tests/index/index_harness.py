"""Small settings and a reference model for index tests."""

import asyncio
import contextlib
import os

from bodega.index.tag_index import SHARED_VALUE, IndexSettings, TagIndex
from bodega.runtime.disk import Disk
from tests.index.tag_samples import list_keys

SMALL_SETTINGS = IndexSettings(
    merge_fan_in=3,
    tier_base_entry_count=100,
    max_run_count=12,
    step_entry_count=500,
    step_pause_ratio=0,
    sync_interval_bytes=20_000,
    scrub_interval_seconds=0.01,
    large_run_entry_count=2000,
    filter_step_bytes=1024,
    sequential_bytes_per_read=0,
)


class UnsyncedDisk(Disk):
    def sync_file(self, descriptor):
        pass

    def sync_directory(self, directory):
        pass


async def open_index(directory, kind, manifest=None, settings=SMALL_SETTINGS, disk=None, seed=12345):
    index = await TagIndex.open(directory, kind, manifest, disk or UnsyncedDisk(), settings, seed)
    await index.enable_lookups()
    return index


@contextlib.asynccontextmanager
async def maintain_index(index):
    async with asyncio.TaskGroup() as group:
        task = group.create_task(index.run_maintenance())
        yield
        task.cancel()


async def wait_until(condition):
    async with asyncio.timeout(120):
        while not condition():
            await asyncio.sleep(0.002)


def add_to_model(model, tags, value):
    for key in list_keys(tags):
        model[key] = value if model.get(key, value) == value else SHARED_VALUE


def lookup_in_model(model, tags):
    return [model.get(key, 0) for key in list_keys(tags)]


def overwrite_bytes(path, offset, data):
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)
