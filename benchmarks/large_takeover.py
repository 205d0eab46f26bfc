"""Measures takeover, memory, start-up and the claim rate of one client with many records.

It starts a temporary cluster of one node. The tags are computed from the record indexes, so the run needs no
source file and no tag cache. The freed records are spread evenly over the source, and the client has them
queued as unique. Each takeover is timed from the holder's CloseSession until the client holds all of them.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import re
import resource
import tempfile
import threading
import time
import types
from pathlib import Path

import numpy as np

from bodega import AsyncClient
from bodega.client.opening import load_credentials
from bodega.client.session import Session
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.shard_messages import LookUpTags, TagState
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

WINDOW_RECORD_COUNT = 32_768
TIMEOUT_SECONDS = 60
DOCUMENT = "one two three four five six " * 20_000


def compute_tags(record_indexes):
    words = 2 * record_indexes.astype(np.uint64)[:, None] + np.array([1, 2], np.uint64)
    for _ in range(3):
        words *= np.uint64(0x9E3779B97F4A7C15)
        words ^= words >> np.uint64(32)
    return words


class ComputedCorpus:
    def __init__(self, record_count):
        self.record_count = record_count

    async def iter_tags(self):
        for start in range(0, self.record_count, WINDOW_RECORD_COUNT):
            yield compute_tags(np.arange(start, min(start + WINDOW_RECORD_COUNT, self.record_count)))

    def read_records(self, record_indexes):
        return types.SimpleNamespace(texts=["x"] * len(record_indexes), check_records=lambda _: None)


@contextlib.contextmanager
def run_python_trainer():
    """Compete for the GIL, as a trainer that tokenizes in Python does."""
    stop = threading.Event()

    def split_documents():
        while not stop.is_set():
            re.findall(r"\w+", DOCUMENT)

    thread = threading.Thread(target=split_documents)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


class Benchmark:
    def __init__(self, directory, arguments):
        self.directory, self.arguments = directory, arguments
        self.holder = load_credentials(directory / "holder.toml")
        self.router = MemberRouter(create_runtime(bind_to_run(self.holder)), self.holder.topology)
        self.excess_count = 0  # Records that were counted as taken over, but had not been freed.
        self.figures = {}

    def create_client(self):
        credentials = load_credentials(self.directory / "survivor.toml")
        return AsyncClient.from_parts(
            credentials,
            ComputedCorpus(self.arguments.records),
            create_runtime(bind_to_run(credentials)),
            state_directory=self.directory,
        )

    def split_tags(self, tags):
        shards = compute_shards(tags, self.arguments.shards)
        for shard in range(self.arguments.shards):
            shard_tags = tags[shards == shard]
            for start in range(0, len(shard_tags), MAX_CLAIM_TAGS):
                yield shard, shard_tags[start : start + MAX_CLAIM_TAGS]

    async def open_session(self):
        session = Session(self.router, self.holder.manifest.tags.test_tag)
        await session.open()
        return session

    async def hold_records(self):
        """Return a session, and the tags of the client's records that it has won."""
        session, won_tags = await self.open_session(), []
        stride = self.arguments.records // self.arguments.freed_records
        indexes = np.arange(len(self.figures), self.arguments.records, stride)
        for shard, tags in self.split_tags(compute_tags(indexes)):
            won_tags.append(tags[(await session.claim(shard, tags)).states == TagState.WON])
        return session, np.concatenate(won_tags)

    async def hold_other_records(self):
        """Return a session whose expiry frees over 2 million tags on every shard."""
        session = await self.open_session()
        tag_count = 2_040_000 * self.arguments.shards
        for start in range(2**40, 2**40 + tag_count, 2**17):
            for shard, tags in self.split_tags(compute_tags(np.arange(start, start + 2**17))):
                await session.claim(shard, tags)
        return session

    async def wait_for_takeover(self, name, tags, start_time, client, initial_count=0):
        # Until a shard has applied the expiry, a lookup cannot tell the holder's claim from the client's.
        while client.get_statistics().taken_over_record_count < initial_count + len(tags):
            if time.monotonic() - start_time > TIMEOUT_SECONDS:
                break
            await asyncio.sleep(0.05)
        for shard, shard_tags in self.split_tags(tags):
            request = LookUpTags(shard, shard_tags.tobytes())
            while TagState.UNCLAIMED in (await self.router.call_leader(request)).states:
                if time.monotonic() - start_time > TIMEOUT_SECONDS:
                    self.figures[name] = float("inf")
                    return
                await asyncio.sleep(0.1)
        self.figures[name] = time.monotonic() - start_time

    async def measure_takeover(self, client, name, run_trainer, is_mass_expiry=False):
        session, tags = await self.hold_records()
        other_session = await self.hold_other_records() if is_mass_expiry else None
        initial_count = client.get_statistics().taken_over_record_count
        start_time = time.monotonic()
        await session.close()
        if other_session:
            await other_session.close()
        with run_trainer():
            await self.wait_for_takeover(name, tags, start_time, client, initial_count)
        self.excess_count += max(
            0, client.get_statistics().taken_over_record_count - initial_count - len(tags)
        )

    async def measure_claim_rate(self, client):
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        async for task in client.iter_tasks(50_000):
            weights = await task.load_model()
            async for _ in task.iter_batches(4096):
                pass
            await task.submit(weights)
            if (record_count := client.get_statistics().trained_record_count) >= self.arguments.records / 10:
                break
        self.figures["records_per_second"] = record_count / (time.monotonic() - start_time)
        self.figures["records_per_cpu_second"] = record_count / (time.process_time() - start_cpu_seconds)

    async def wait_until_loaded(self, name, client, start_time):
        while client.get_statistics().registered_record_count < self.arguments.records:
            await asyncio.sleep(0.1)
        self.figures[name] = time.monotonic() - start_time

    async def measure_client(self):
        start_time, start_cpu_seconds = time.monotonic(), time.process_time()
        async with self.create_client() as client:
            await self.wait_until_loaded("registration_seconds", client, start_time)
            self.figures["registration_cpu_seconds"] = time.process_time() - start_cpu_seconds
            await self.measure_claim_rate(client)
            await self.measure_takeover(client, "takeover_seconds", contextlib.nullcontext)
            await self.measure_takeover(client, "takeover_beside_trainer_seconds", run_python_trainer)
            await self.measure_takeover(
                client, "mass_expiry_beside_trainer_seconds", run_python_trainer, True
            )
        self.figures["peak_resident_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        self.figures["excess_takeover_count"] = self.excess_count

    async def measure_restart(self):
        session, tags = await self.hold_records()
        start_time = time.monotonic()
        await session.close()
        async with self.create_client() as client:
            await anext(client.iter_tasks())
            await self.wait_until_loaded("restart_seconds", client, start_time)
            await self.wait_for_takeover("takeover_after_restart_seconds", tags, start_time, client)
        self.figures["peak_with_restart_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024


async def run_benchmark(cluster, directory, arguments):
    await launcher.wait_until_serving(cluster)
    benchmark = Benchmark(directory, arguments)
    try:
        await benchmark.measure_client()
        gc.collect()  # Frees the first client.
        await benchmark.measure_restart()
    finally:
        await benchmark.router.close()
        print(json.dumps({name: round(value, 1) for name, value in benchmark.figures.items()}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=50_000_000)
    parser.add_argument("--freed-records", type=int, default=5000)
    parser.add_argument("--shards", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        options = ClusterOptions(node_count=1, registry_process_count=1, shard_count=arguments.shards)
        cluster = initialize_cluster(directory / "cluster", options)
        try:
            for name in ("holder", "survivor"):
                cluster.add_member(name, directory / f"{name}.toml")
            launcher.start_cluster(cluster)
            asyncio.run(run_benchmark(cluster, directory, arguments))
        finally:
            launcher.stop_cluster(cluster)


if __name__ == "__main__":
    main()
