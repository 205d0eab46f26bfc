"""The `done` map on RocksDB, behind the part of `TagIndex` that experiments/index_cpu.py uses.

It lost because its Python binding takes one bytes object per tag; see journal/index-layout.md.

    pip install rocksdict
    taskset -c 0 python -m experiments.rocksdb_index --tag-count 10000000
"""

import asyncio
import re
import tempfile
from pathlib import Path

import click
import numpy as np
import rocksdict

from experiments.index_cpu import measure_index, print_results


class RocksDbIndex:
    needs_checkpoint = False

    def __init__(self, directory):
        table_options = rocksdict.BlockBasedOptions()
        table_options.set_bloom_filter(10, False)
        table_options.set_block_cache(rocksdict.Cache(2**32))
        self._options = rocksdict.Options(raw_mode=True)
        self._options.set_block_based_table_factory(table_options)
        self._options.set_compression_type(rocksdict.DBCompressionType.none())
        self._options.set_compaction_style(rocksdict.DBCompactionStyle.universal())
        self._options.set_level_zero_file_num_compaction_trigger(8)
        self._options.set_write_buffer_size(2**28)  # Only checkpoints flush.
        self._options.set_memtable_prefix_bloom_ratio(0.02)
        self._options.set_memtable_whole_key_filtering(True)
        self._options.enable_statistics()
        self._database = rocksdict.Rdict(str(directory), self._options)
        self._write_options = rocksdict.WriteOptions()
        self._write_options.disable_wal = True  # The Raft log is the write-ahead log.
        self.memtable_tag_count = 0

    def add_tags(self, tags, value):
        batch = rocksdict.WriteBatch(raw_mode=True)
        encoded_value = value.to_bytes((value.bit_length() + 7) // 8, "little")
        for key in list_keys(tags):
            batch.put(key, encoded_value)
        self._database.write(batch, self._write_options)
        self.memtable_tag_count += len(tags)

    async def lookup_values(self, tags):
        values = self._database.get(list_keys(tags))
        return np.array([int.from_bytes(value, "little") if value else 0 for value in values], np.uint64)

    async def flush_memtable(self):
        self.memtable_tag_count = 0
        await asyncio.to_thread(self._database.flush)

    def get_metrics(self):
        def get_property(name):
            return self._database.property_int_value(f"rocksdb.{name}")

        def get_counter(name):
            return int(re.search(rf"rocksdb\.{name} COUNT : (\d+)", self._options.get_statistics())[1])

        return {
            "disk_bytes": get_property("live-sst-files-size"),
            "filter_bytes": get_property("estimate-table-readers-mem"),
            "flushed_bytes": get_counter("flush.write.bytes"),
            "merged_bytes": get_counter("compact.write.bytes"),
            "run_count": len(self._database.live_files()),
            "pending_merge_count": get_property("num-running-compactions"),
            "unloaded_filter_count": 0,
        }

    def delete_retired_files(self, manifest):
        """RocksDB deletes its own files."""

    async def enable_lookups(self):
        """Every replica keeps its filters."""

    async def run_maintenance(self):
        """RocksDB compacts in its own threads."""

    async def close(self):
        self._database.close()


def list_keys(tags):
    return tags.view("V16").ravel().tolist()


@click.command(help=__doc__)
@click.option("--tag-count", default=10_000_000)
def main(tag_count):
    with tempfile.TemporaryDirectory() as directory:
        index = RocksDbIndex(Path(directory))
        print_results(
            asyncio.run(measure_index(index, tag_count, 2_000_000, is_leader=True, batch_count=1000))
        )


if __name__ == "__main__":
    main()
