"""Claim latency and CPU time while many members download one model version, on a real local cluster.

python benchmarks/model_downloads.py --members 4000
"""

import argparse
import asyncio
import collections
import concurrent.futures
import json
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from bodega.client.models.model_files import write_model_file
from bodega.client.session import Session
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetModelVersion, RenewSession
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.records.tags import decode_tags
from bodega.protocol.run.manifest import Encoding, TagScheme
from bodega.protocol.tensors import view_file
from bodega.transport.blobs import BlobReader, ByteRange
from bodega.transport.certificates import issue_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

PHASE_SECONDS = 15


def create_router(config, number):
    identity = issue_identity(config.authority, Peer(Role.MEMBER, f"member-{number}", number))
    return MemberRouter(create_runtime(identity, Role.MEMBER), config.plan.topology)


async def download_models(config, numbers, start_time, arguments):
    """Return the bytes that each member received and discarded, and this process's CPU seconds."""
    byte_counts = dict.fromkeys(numbers, 0)

    async def download_repeatedly(number, router, version):
        offset_seconds = number / arguments.megabytes_per_second  # Spreads the members' reads evenly.
        parts = zip(version.rounded_locations, version.slices, strict=True)
        ranges = [ByteRange(location, 0, part.rounded.byte_count) for location, part in parts]
        while True:
            async for chunk in BlobReader(router).iter_chunks(ranges):
                byte_counts[number] += len(chunk.data)
                seconds = byte_counts[number] * arguments.members / (1e6 * arguments.megabytes_per_second)
                if (delay_seconds := start_time + offset_seconds + seconds - time.monotonic()) > 0:
                    await asyncio.sleep(delay_seconds)

    routers = {number: create_router(config, number) for number in numbers}
    for router in routers.values():
        if arguments.tls:
            router.bulk_channels._is_large = lambda request: False
        version = await router.call_leader(GetModelVersion())
    if time.monotonic() > start_time:
        raise RuntimeError("the members connected too slowly; use more --processes")
    await asyncio.sleep(start_time - time.monotonic())
    start_cpu_seconds = time.process_time()
    tasks = [asyncio.create_task(download_repeatedly(*item, version)) for item in routers.items()]
    for task in (await asyncio.wait(tasks, timeout=PHASE_SECONDS))[0]:
        task.result()
    return list(byte_counts.values()), time.process_time() - start_cpu_seconds


def run_download_process(*arguments):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return uvloop.run(download_models(*arguments))


async def measure_latencies(router, session):
    async def measure_call(make_call):
        seconds = []
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            await make_call()
            seconds.append(time.monotonic() - start_time)
            await asyncio.sleep(0.02)
        return [round(1000 * value, 1) for value in np.percentile(seconds, [50, 99, 100])]

    deadline = time.monotonic() + PHASE_SECONDS
    claim_ms, renewal_ms = await asyncio.gather(
        measure_call(lambda: session.claim(0, decode_tags(os.urandom(16 * 100)))),
        measure_call(
            lambda: router.call_leader(RenewSession(session.session_id, time.monotonic_ns() // 10**6))
        ),
    )
    return {"claim_p50_p99_max_ms": claim_ms, "renewal_p50_p99_max_ms": renewal_ms}


async def read_cpu_seconds(config):
    identity = issue_identity(config.authority, Peer(Role.OPERATOR, "operator"))
    router, cpu_seconds = Router(create_runtime(identity), config.plan.topology), collections.Counter()
    for name, process in router.topology.processes.items():
        cpu_seconds[process.role] += (await router.call_process(name, GetProcessStatus())).cpu_seconds
    await router.close()
    return cpu_seconds


async def measure_cluster(arguments, cluster):
    await launcher.wait_until_serving(cluster)
    config = cluster.read_config()
    router = create_router(config, 1)
    loop = asyncio.get_running_loop()
    async with Session(router, config.plan.manifest.tags.test_tag) as session:
        await router.call_leader(GetModelVersion(wait_seconds=30))
        result = {"quiet": await measure_latencies(router, session)}
        start_time = time.monotonic() + 10 + 0.05 * arguments.members / arguments.processes
        groups = np.array_split(range(2, arguments.members + 2), arguments.processes)
        with concurrent.futures.ProcessPoolExecutor(
            len(groups), multiprocessing.get_context("spawn")
        ) as pool:
            downloads = [
                loop.run_in_executor(
                    pool, run_download_process, config, group.tolist(), start_time, arguments
                )
                for group in groups
            ]
            await asyncio.sleep(start_time - time.monotonic() - 0.2)
            start_cpu_seconds = await read_cpu_seconds(config)
            await asyncio.sleep(start_time - time.monotonic())
            result["downloading"] = await measure_latencies(router, session)
            cpu_seconds = await read_cpu_seconds(config) - start_cpu_seconds
            group_byte_counts, member_cpu_seconds = zip(*await asyncio.gather(*downloads), strict=True)
    byte_counts, cpu_seconds["member"] = np.concatenate(group_byte_counts), sum(member_cpu_seconds)
    result["cpu_ms_per_megabyte"] = {
        role: round(1e9 * cpu_seconds[role] / byte_counts.sum(), 3) for role in ("store", "gateway", "member")
    }
    await router.close()
    result["megabytes_per_second"] = round(byte_counts.sum() / PHASE_SECONDS / 1e6)
    result["million_parameters_per_second"] = result["megabytes_per_second"] // 2
    result["members_without_a_chunk"] = int((byte_counts == 0).sum())
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=4000)
    parser.add_argument("--processes", type=int, default=8)
    parser.add_argument("--tls", action="store_true", help="use no bulk connection")
    parser.add_argument("--megabytes-per-second", type=float, default="inf", help="limit of all members")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        weights = np.random.default_rng(0).random(40_000_000, np.float32)
        write_model_file(model_path := Path(directory, "model.safetensors"), view_file({"weights": weights}))
        options = ClusterOptions(
            shard_count=1,
            tag_scheme=TagScheme.SHARED_KEY,
            model_path=model_path,
            download_encoding=Encoding.BF16,
        )
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        try:
            launcher.start_cluster(cluster)
            print(json.dumps(uvloop.run(measure_cluster(arguments, cluster))))
        finally:
            launcher.stop_cluster(cluster)


if __name__ == "__main__":
    main()
