"""One production client registers a large corpus against an index on disk, while it trains.

    python benchmarks/large_join.py --records 50000000 --preload 150000000 --latency-ms 180 --kill-seconds 10

A fifth of the corpus is in the index, which is read past the page cache. `--latency-ms` is added to each
registration, for the round trips of its credit, its request and its commit between sites.
"""

import argparse
import asyncio
import json
import os
import signal
import tempfile
import time
from pathlib import Path

from bodega.bench.crowd_corpus import CorpusSpec, TaggedCorpus
from bodega.bench.options import BenchOptions, parse_cpu_list
from bodega.bench.testbed import start_testbed
from bodega.bench.workload import compute_tags
from bodega.client.async_client import AsyncClient
from bodega.cluster.health.status import poll_cluster
from bodega.protocol.shard_messages import RegisterTags
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

CHUNK_RECORD_COUNT = 2**18
PRELOADED_FRACTION = 0.2


class ChunkedCorpus(TaggedCorpus):
    async def iter_tags(self):
        for start in range(0, len(self._record_ids), CHUNK_RECORD_COUNT):
            yield compute_tags(self._record_ids[start : start + CHUNK_RECORD_COUNT], self._shard_count)


def create_router_type(latency_seconds):
    class DistantRouter(MemberRouter):
        async def call_leader(self, request, *arguments, **options):
            if isinstance(request, RegisterTags):
                await asyncio.sleep(latency_seconds)
            return await super().call_leader(request, *arguments, **options)

    return DistantRouter


def kill_server(testbed):
    for name, process in testbed.router.topology.processes.items():
        if process.node == "server-1":
            os.kill(testbed.pids.pop(name), signal.SIGKILL)


async def measure_join(arguments, state_directory):
    preloaded_count = int(arguments.records * PRELOADED_FRACTION) if arguments.preload else 0
    options = BenchOptions(
        register=True,
        shard_count=arguments.shards,
        server_count=arguments.nodes,
        server_cpus=arguments.server_cpus,
        preload_count=arguments.preload,
        preload_directory=arguments.preload_directory,
        settings={"index": {"direct_reads": True}},
    )
    spec = CorpusSpec(
        arguments.records, 1, 0.0, 0, arguments.preload, PRELOADED_FRACTION * bool(preloaded_count)
    )
    corpus = ChunkedCorpus(0, spec, arguments.shards)
    async with start_testbed(options, flush_when_idle=False) as testbed:
        await testbed.wait_until_quiescent()
        (credentials,) = testbed.create_members(1)
        client = AsyncClient.from_parts(
            credentials,
            corpus,
            create_runtime(bind_to_run(credentials)),
            state_directory=state_directory,
            create_router=create_router_type(arguments.latency_ms / 1000),
        )
        start_time, start_cpu_seconds, counts = time.monotonic(), time.process_time(), []
        server_seconds = sum(testbed.read_cpu_seconds().values())
        async with client:
            task = asyncio.ensure_future(anext(client.iter_tasks(1000)))
            while (count := client.get_statistics().registered_record_count) < arguments.records:
                if time.monotonic() - start_time >= 2 * len(counts):
                    counts.append(round(count / 1e6, 1))
                if arguments.kill_seconds and time.monotonic() - start_time >= arguments.kill_seconds:
                    arguments.kill_seconds = server_seconds = None
                    kill_server(testbed)
                await asyncio.sleep(0.05)
            seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_seconds
            server_seconds = server_seconds and sum(testbed.read_cpu_seconds().values()) - server_seconds
            if (skipped_count := client.get_statistics().skipped_record_count) != preloaded_count:
                raise SystemExit(f"{skipped_count} records were done, expected {preloaded_count}")
            await task
        totals = testbed.sum_shard_metrics(await poll_cluster(testbed.router))
    figures = {
        "join_seconds": round(seconds, 1),
        "client_cpu_seconds": round(cpu_seconds, 1),
        "server_cpu_seconds": server_seconds and round(server_seconds, 1),
        "disk_read_count": totals["done_index_disk_read_count"] + totals["registrants_index_disk_read_count"],
        "swept_bytes": totals["done_index_swept_bytes"] + totals["registrants_index_swept_bytes"],
        "millions_every_2_seconds": counts,
    }
    print(json.dumps(figures))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--records", type=int, default=50_000_000)
    parser.add_argument("--preload", type=int, default=150_000_000, help="needs 30 bytes of disk each")
    parser.add_argument("--preload-directory", help="keeps the index for later runs")
    parser.add_argument("--shards", type=int, default=36)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--server-cpus", type=parse_cpu_list)
    parser.add_argument("--latency-ms", type=float, default=0.0)
    parser.add_argument("--kill-seconds", type=float, help="kill a server this long after the start")
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_join(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
