"""Writes index runs directly into a cluster that has not started. Replicas share them as hard links.

The tags are in no update, so they are missing from `done_tag_count` and an audit would report them.
"""

import asyncio
import logging
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil

from bodega.bench.options import BenchOptions
from bodega.bench.workload import compute_preloaded_ids, compute_tags
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initial_snapshot import SNAPSHOT_INDEX, compact_bootstrap_log
from bodega.index.manifest import IndexSettings
from bodega.node import layout
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_MEMBER_COUNT
from bodega.protocol.records.tags import TagArray
from bodega.protocol.topology import format_shard_group
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.config_file import read_config_file
from bodega.runtime.disk import Disk
from bodega.runtime.paths import path_exists
from bodega.shard.settings import ShardSettings
from bodega.shard.storage import ShardStorage

logger = logging.getLogger(__name__)

_LARGE_RUN_TAG_COUNT = IndexSettings().large_run_entry_count
_UPDATE_NUMBER = 2**20  # Three bytes per value, as after 80 billion records. An audit needs one page for it.
_MEMORY_BYTES_PER_TAG = 18  # While a run is written.
_DISK_BYTES_PER_TAG = {False: 20, True: 30}  # Without and with `registrants`.
_CHUNK_TAG_COUNT = 2**16  # Its temporary arrays stay in the CPU cache.
_ARRAY_TAG_COUNT = 2**22


async def preload_cluster(cluster: ClusterDirectory, options: BenchOptions) -> None:
    topology = cluster.read_topology()
    shard_count = len(topology.replicas) - 1
    parent = Path(options.preload_directory or cluster.path)
    directory = parent / f"preload-{options.preload_count}-{shard_count}-{int(options.register)}"
    if not path_exists(directory):
        partial_directory = directory.with_suffix(".partial")
        shutil.rmtree(partial_directory, ignore_errors=True)
        _check_free_space(parent, options)
        directories = {shard: partial_directory / format_shard_group(shard) for shard in range(shard_count)}
        await write_preloaded_shards(
            directories, options, shard_count, options.preload_count * options.register
        )
        partial_directory.rename(directory)
    for shard in range(shard_count):
        group = format_shard_group(shard)
        for name in topology.replicas[group]:
            node_directory = cluster.get_node_directory(topology.processes[name].node)
            replica = ReplicaDirectory(Disk(), layout.get_group_directory(node_directory, name, group))
            shutil.copytree(directory / group, replica.state_path, copy_function=os.link, dirs_exist_ok=True)
            compact_bootstrap_log(replica, topology.replicas[group])


def _check_free_space(directory: Path, options: BenchOptions) -> None:
    required_bytes = options.preload_count * _DISK_BYTES_PER_TAG[options.register]
    if (free_bytes := Disk().get_free_bytes(directory)) < required_bytes:
        raise InputError(
            f"--preload {options.preload_count} needs {required_bytes} bytes in {directory}, "
            f"but {free_bytes} are free"
        )


async def preload_node(node_directory: Path, done_count: int, registered_count: int) -> None:
    """Write the replicas of one node. The counts are those of the whole cluster."""
    config = read_config_file(layout.get_config_path(node_directory), NodeConfig)
    topology, shard_count = config.topology, config.manifest.shard_count
    replicas = {
        shard: ReplicaDirectory(Disk(), layout.get_group_directory(node_directory, name, group))
        for shard, group in enumerate(map(format_shard_group, range(shard_count)))
        for name in topology.replicas[group]
        if topology.processes[name].node == config.name
    }
    directories = {shard: replica.state_path for shard, replica in replicas.items()}
    options = BenchOptions(preload_count=done_count)
    await write_preloaded_shards(directories, options, shard_count, registered_count)
    for shard, replica in replicas.items():
        compact_bootstrap_log(replica, topology.replicas[format_shard_group(shard)])


async def write_preloaded_shards(
    directories: dict[int, Path], options: BenchOptions, shard_count: int, registered_count: int
) -> None:
    """Write the state of each shard in `directories`, with its share of `options.preload_count` done tags.

    The first `registered_count` tags, which may be more than those, are registered by one member.
    """
    row_count = options.preload_count // shard_count
    logger.info("preloading %d tags", row_count * len(directories))
    max_tag_count = psutil.virtual_memory().available * 3 // 4 // _MEMORY_BYTES_PER_TAG
    done_runs = _split_rows(range(row_count), max_tag_count)
    registrant_runs = _split_rows(range(registered_count // shard_count), max_tag_count)
    writer_slots = asyncio.Semaphore(
        max(1, max_tag_count // max(map(len, done_runs + registrant_runs), default=1))
    )

    async def write_shard(shard: int) -> None:
        async with writer_slots:
            storage = await ShardStorage.open(
                directories[shard],
                Disk(),
                ShardSettings(),
                IndexSettings(step_pause_ratio=0.0, step_entry_count=2**21),
                options.seed % 2**64,
            )
            for rows in done_runs:
                await storage.done.preload_tags(_iter_tags(rows, shard, shard_count), _UPDATE_NUMBER)
            for rows in registrant_runs:
                await storage.registrants.preload_tags(_iter_tags(rows, shard, shard_count), MAX_MEMBER_COUNT)
            storage.state.progress.applied_index = SNAPSHOT_INDEX
            await storage.save_checkpoint()
            await storage.close()

    await asyncio.gather(*map(write_shard, directories))


def _split_rows(rows: range, max_tag_count: int) -> list[range]:
    """Return the runs that merges would leave, or smaller ones if those exceed `max_tag_count`."""
    runs = []
    while rows:
        run_count = max(1, min(len(rows), max_tag_count) // _LARGE_RUN_TAG_COUNT)
        # The margin keeps a run of registrants in its tier although a few fingerprints repeat.
        tag_count = (_LARGE_RUN_TAG_COUNT + 2**10) << (run_count.bit_length() - 1)
        runs.append(rows[:tag_count])
        rows = rows[tag_count:]
    return runs


def _iter_tags(rows: range, shard: int, shard_count: int) -> Iterator[TagArray]:
    for start in range(0, len(rows), _ARRAY_TAG_COUNT):
        yield _compute_tags(rows[start : start + _ARRAY_TAG_COUNT], shard, shard_count)


def _compute_tags(rows: range, shard: int, shard_count: int) -> TagArray:
    tags = np.empty((len(rows), 2), np.uint64)
    for start in range(0, len(rows), _CHUNK_TAG_COUNT):
        chunk = rows[start : start + _CHUNK_TAG_COUNT]
        record_ids = compute_preloaded_ids(np.arange(chunk.start, chunk.stop), shard, shard_count)
        tags[start : start + len(chunk)] = compute_tags(record_ids, shard_count)
    return tags
