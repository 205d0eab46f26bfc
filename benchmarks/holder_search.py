"""What it costs to keep the holders of every tag, and to read them at the grant or after an expiry.

    python benchmarks/holder_search.py --directory /data --tags 200000000

It writes one run of the registrants index, and reads it past the page cache.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

import numpy as np

from bodega.bench.crowd_corpus import CorpusSpec, draw_record_ids
from bodega.bench.workload import compute_tags
from bodega.index.registrant_values import LATER_FLAG, MAX_LATER_COUNT
from bodega.index.tag_index import IndexKind, IndexSettings, TagIndex
from bodega.index.warmup import compile_kernels
from bodega.runtime.disk import Disk

SETTINGS = IndexSettings(step_pause_ratio=0.0, step_entry_count=2**20, direct_reads=True)
ARRAY_TAG_COUNT = 2**22
CLAIM_TAG_COUNT = 1000
# At 100,000 records/s on 67 shards, one read of a leader's HolderCache, and half of a full memtable.
INTERVAL_TAG_COUNT, MEMTABLE_TAG_COUNT = 15_000, 1_000_000
MEMBER_COUNT, MEMBER_RECORD_COUNT = 4000, 5000


async def open_index(directory):
    return await TagIndex.open(directory, IndexKind.REGISTRANTS, None, Disk(), SETTINGS, seed=1)


async def measure_call(tag_count, call):
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    await call
    return {
        "seconds": round(time.monotonic() - start_time, 3),
        "cpu_microseconds_per_tag": round(1e6 * (time.process_time() - start_cpu_seconds) / tag_count, 2),
    }


async def measure_reads(directory, tag_count):
    index, generator = await open_index(directory), np.random.default_rng(0)
    ranges = (range(start, tag_count)[:ARRAY_TAG_COUNT] for start in range(0, tag_count, ARRAY_TAG_COUNT))
    await index.preload_tags(
        (compute_tags(np.arange(r.start, r.stop, dtype=np.uint64), 1) for r in ranges), 1
    )
    await index.enable_lookups()
    while await index._store.load_filters():
        pass

    async def look_up_claims(tags):
        for start in range(0, len(tags), CLAIM_TAG_COUNT):
            assert (await index.lookup_values(tags[start : start + CLAIM_TAG_COUNT])).all()

    async def search_tags(tags):
        pairs = await index.find_registrants(tags, np.ones(len(tags), np.bool_), MAX_LATER_COUNT)
        assert len(pairs) >= 0.999 * len(tags)  # A few fingerprints repeat.

    for name, read_holders, count in [
        ("grant", look_up_claims, 200_000),
        *(("expiry", search_tags, count) for count in (10_000, 100_000, 1_000_000, 4_000_000)),
        *[("interval", search_tags, INTERVAL_TAG_COUNT)] * 3,
    ]:
        if name == "interval" and not index.unflushed_tag_count:
            index.add_tags(compute_tags(np.arange(MEMTABLE_TAG_COUNT, dtype=np.uint64) + tag_count, 1), 2)
        tags = compute_tags(generator.choice(tag_count, count, replace=False).astype(np.uint64), 1)
        old_byte_count = index.get_metrics()["searched_bytes"]
        figures = await measure_call(count, read_holders(tags))
        read_megabytes = (index.get_metrics()["searched_bytes"] - old_byte_count) // 10**6
        print(json.dumps({"read_at": name, "tag_count": count, **figures, "swept_megabytes": read_megabytes}))
    await index.close()


async def measure_size(directory, name, draw_ids):
    index, seen_ids = await open_index(directory / name), set()
    for number in range(1, MEMBER_COUNT + 1):
        record_ids = set(draw_ids(number).tolist())
        for ids, flag in ((record_ids - seen_ids, 0), (record_ids & seen_ids, LATER_FLAG)):
            index.add_tags(compute_tags(np.fromiter(ids, np.uint64), 1), flag | number)
        seen_ids |= record_ids
    await index.flush_memtable()
    run = index.runs[0]
    figures = {"entries_per_tag": run.descriptor.entry_count, "bytes_per_tag": run.size_bytes}
    print(json.dumps({"corpus": name, **{key: round(n / len(seen_ids), 2) for key, n in figures.items()}}))
    await index.close()


async def run_benchmark(directory, tag_count):
    spec = CorpusSpec(MEMBER_RECORD_COUNT, MEMBER_COUNT * MEMBER_RECORD_COUNT, 1 / 3, seed=0)

    def draw_paired_ids(number):
        """A third of a member's records are also its neighbour's."""
        record_ids = np.arange(MEMBER_RECORD_COUNT) + (number << 32)
        record_ids[: MEMBER_RECORD_COUNT // 3] -= number % 2 << 32
        return record_ids

    await measure_size(directory, "unique", lambda number: np.arange(MEMBER_RECORD_COUNT) + (number << 32))
    await measure_size(directory, "zipf", lambda number: draw_record_ids(number, spec, 1))
    await measure_size(directory, "pairs", draw_paired_ids)
    await measure_reads(directory / "reads", tag_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--directory", help="on the disk to measure")
    parser.add_argument("--tags", type=int, default=200_000_000, help="needs 17 bytes of memory each")
    arguments = parser.parse_args()
    compile_kernels()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        asyncio.run(run_benchmark(Path(directory), arguments.tags))


if __name__ == "__main__":
    main()
