"""Measure the CPU of the ledger's replicas per accepted update, under the load of a 24-machine cluster.

    python benchmarks/ledger_throughput.py --cpus 0,1,2,3 --rate 2500

Only the ledger's five processes run. The leader has the first of `--cpus`, the followers the second, and
the load the others. Sessions, the shards' feeds, the stores' collectors and the control watchers are the
production code on their own TLS connections. Receipts are signed by the benchmark, so no blob or tag exists.
"""

import argparse
import asyncio
import concurrent.futures
import gc
import json
import multiprocessing
import os
import random
import resource
import struct
import sys
import tempfile
import time
import types
from pathlib import Path

import numpy as np
import psutil
import uvloop

from bodega.aggregation.accepted_updates import list_updates
from bodega.aggregation.settings import AggregatorSettings, StoreSettings
from bodega.aggregation.store.blob_index import BlobIndex
from bodega.aggregation.store.collector import Collector
from bodega.client.session import Session
from bodega.cluster import launcher
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol import ledger_messages as messages
from bodega.protocol.blobs import BlobReceipt, format_update_blob_name
from bodega.protocol.identity import Peer, Role
from bodega.protocol.manifest import TagScheme
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.receipts import sign_blob, sign_claims
from bodega.protocol.shard_messages import ClaimReceipt
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from bodega.shard.feed import LedgerFeed
from bodega.shard.settings import ShardSettings
from bodega.shard.state import Progress
from bodega.transport.certificates import issue_identity
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

DIGEST = bytes(32)
RECORDS_PER_UPDATE = 10_000
UPDATES_PER_SHARD_VISIT = 4  # As in `bodega bench`. The last of them also covers the next shard.
SHARD_COMMIT_SECONDS = 0.01
WARMUP_SECONDS = 3.0


def sign_receipts(plan, blob_name):
    stores = plan.topology.get_blob_stores(blob_name)[:2]
    return [BlobReceipt(store, sign_blob(plan.receipt_key, store, blob_name, DIGEST)) for store in stores]


def create_router(config, peer):
    return Router(create_runtime(issue_identity(config.authority, peer)), config.plan.topology)


class Member:
    def __init__(self, config, number):
        self.plan = config.plan
        self.router = create_router(config, Peer(Role.MEMBER, f"member-{number}", number))
        self.session = Session(self.router, self.plan.manifest.tags.test_tag, is_waiting=lambda: True)
        self.update_count = number * UPDATES_PER_SHARD_VISIT + number % UPDATES_PER_SHARD_VISIT
        self.offsets = {}

    async def connect(self, arguments):
        await self.session.open()
        relay = None if arguments.direct else self.session.acceptance.choose_relay()
        self.replica = relay or self.plan.topology.replicas[LEDGER_GROUP][0]
        await self.router.call_process(self.replica, GetTopology(), 60.0)

    def build_claims(self, shard):
        start = self.offsets.get(shard, 0)
        self.offsets[shard] = stop = start + RECORDS_PER_UPDATE
        receipt = ClaimReceipt(stop, sign_claims(self.plan.receipt_key, self.session.session_id, shard, stop))
        return messages.ShardClaims(shard, struct.pack("<II", start, stop), receipt)

    def build_update(self):
        self.update_count += 1
        visits = {count // UPDATES_PER_SHARD_VISIT for count in (self.update_count, self.update_count + 1)}
        claims = [self.build_claims(s) for s in sorted({v % self.plan.manifest.shard_count for v in visits})]
        session_id, update_id = self.session.session_id, f"update-{self.update_count}"
        receipts = sign_receipts(self.plan, format_update_blob_name(session_id, update_id))
        return messages.AcceptUpdate(session_id, update_id, 0, claims, DIGEST, receipts, may_relay=True)


async def run_members(arguments, config, barrier):
    """Return the latency of each update that was sent after the warm-up."""
    members = [Member(config, number) for number in range(1, arguments.sessions + 1)]
    for start in range(0, len(members), 100):
        await asyncio.gather(*(member.connect(arguments) for member in members[start : start + 100]))
    idle_members = asyncio.Queue()
    for member in random.Random(0).sample(members, len(members)):
        idle_members.put_nowait(member)
    latencies = []

    def submit_update(member, send_time):
        def record_verdict(call):
            if not call.result().accepted:
                raise RuntimeError(f"an update was rejected: {call.result()}")
            if send_time > start_time:
                latencies.append(time.monotonic() - send_time)
            idle_members.put_nowait(member)

        call = member.router.start_call(member.replica, member.build_update(), 30.0)
        call.add_done_callback(record_verdict)

    await asyncio.to_thread(barrier.wait)
    arrival_time = time.monotonic()
    start_time = arrival_time + WARMUP_SECONDS
    while time.monotonic() < start_time + arguments.seconds:
        arrival_time += random.expovariate(arguments.rate)
        if arrival_time > time.monotonic():
            await asyncio.sleep(arrival_time - time.monotonic())
        submit_update(await idle_members.get(), time.monotonic())
    for _ in members:
        await idle_members.get()
    return latencies


async def follow_feed(router, shard, shard_count):
    progress = Progress()

    async def commit_batch(batch):
        await asyncio.sleep(SHARD_COMMIT_SECONDS)
        progress.ledger_position = batch.ledger_position

    await LedgerFeed(router, shard, shard_count, ShardSettings()).run(progress, commit_batch, lambda: None)


async def watch_control_state(router):
    while True:
        await router.call_leader(messages.WatchControlState(router.topology.version, 3.0))


async def publish_versions(router, plan):
    model = messages.ModelVersion(0, DIGEST, 0)
    while True:
        await router.call_leader(messages.PublishModelVersion(model, sign_receipts(plan, model.blob_key[0])))
        await asyncio.sleep(AggregatorSettings().min_publication_interval_seconds)
        while not (updates := await list_updates(router, model.last_update_number, 32_768, 2.0)):
            pass
        model = messages.ModelVersion(model.version + 1, DIGEST, updates[-1].update_number)


async def run_servers(arguments, config, barrier):
    """Stand in for the shards, the stores and the aggregator."""

    async def do_nothing(*_):
        pass

    plan = config.plan
    routers = {
        name: create_router(config, Peer(Role.NODE, process.node))
        for name, process in plan.topology.processes.items()
    }
    coroutines = [publish_versions(routers["aggregator"], plan), *map(watch_control_state, routers.values())]
    for shard in range(plan.manifest.shard_count):
        router = routers[plan.topology.replicas[f"shard-{shard}"][0]]
        coroutines.append(follow_feed(router, shard, plan.manifest.shard_count))
    for name in plan.topology.get_process_names(ProcessRole.STORE):
        storage = types.SimpleNamespace(
            index=BlobIndex(),
            corrupt_blob_count=0,
            discard_partial_uploads=do_nothing,
            reclaim_space=do_nothing,
        )
        coroutines.append(Collector(name, routers[name], storage, StoreSettings()).run())

    async def start_after_delay(coroutine):
        await asyncio.sleep(random.random())
        await coroutine

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(start_after_delay(coroutine)) for coroutine in coroutines]
        await asyncio.to_thread(barrier.wait)
        await asyncio.sleep(WARMUP_SECONDS + arguments.seconds)
        for task in tasks:
            task.cancel()


def run_load_process(function, arguments, path, barrier, cpu):
    os.sched_setaffinity(0, [cpu])
    gc.disable()  # Scanning thousands of sessions would add pauses that no client has.
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    return uvloop.run(function(arguments, ClusterDirectory(path).read_config(), barrier))


def read_cpu_seconds(pids):
    """Return the user and the system time of each process."""
    return np.array([psutil.Process(pid).cpu_times()[:2] for pid in pids])


def measure_ledger(arguments, cluster):
    leader_cpu, follower_cpu, member_cpu, server_cpu = arguments.cpus
    pids = [
        launcher.start_process(cluster, name, cpus=[follower_cpu if index else leader_cpu])
        for index, name in enumerate(cluster.read_topology().replicas[LEDGER_GROUP])
    ]
    time.sleep(12)  # Until the preferred leader leads.
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, concurrent.futures.ProcessPoolExecutor(2, context) as pool:
        barrier = manager.Barrier(3, timeout=300)
        members = pool.submit(run_load_process, run_members, arguments, cluster.path, barrier, member_cpu)
        servers = pool.submit(run_load_process, run_servers, arguments, cluster.path, barrier, server_cpu)
        barrier.wait()
        time.sleep(WARMUP_SECONDS)
        print(f"measuring; the leader has pid {pids[0]}", file=sys.stderr, flush=True)
        cpu_before = read_cpu_seconds(pids)
        time.sleep(arguments.seconds)
        cpu_seconds = read_cpu_seconds(pids) - cpu_before
        servers.result()
        latencies = members.result()
    microseconds = 1e6 * cpu_seconds / len(latencies)
    return {
        "accepted_per_second": round(len(latencies) / arguments.seconds),
        "leader_cores": round(cpu_seconds[0].sum() / arguments.seconds, 3),
        "leader_microseconds_per_update": round(microseconds[0].sum()),
        "leader_system_microseconds_per_update": round(microseconds[0, 1]),
        "follower_microseconds_per_update": round(microseconds[1:].sum(axis=1).mean()),
        "accept_p50_p99_ms": [round(1000 * value, 1) for value in np.percentile(latencies, [50, 99])],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cpus", type=lambda text: list(map(int, text.split(","))), default=[0, 1, 2, 3])
    parser.add_argument("--rate", type=float, default=2500, help="updates per second, in Poisson arrivals")
    parser.add_argument("--sessions", type=int, default=4000)
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--direct", action="store_true", help="send updates to the leader, not to followers")
    parser.add_argument("--settings", type=json.loads, default={}, help="JSON overrides, by section")
    arguments = parser.parse_args()
    options = ClusterOptions(
        node_count=24,
        registry_process_count=6,
        tag_scheme=TagScheme.SHARED_KEY,
        settings={"healing": {"poll_seconds": 1e6}, **arguments.settings},  # Most processes never start.
    )
    with tempfile.TemporaryDirectory() as directory:
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        try:
            print(json.dumps(measure_ledger(arguments, cluster)))
        finally:
            launcher.stop_cluster(cluster)


if __name__ == "__main__":
    main()
