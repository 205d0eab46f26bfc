"""Many members tag at once against one key service process, which they saturate.

python benchmarks/key_service_overload.py --members 4000 --key-cores 1

Members use the production tagger and its batching, but send precomputed elements, so that a few cores can
simulate thousands. Each answer is compared with the expected products.
"""

import argparse
import asyncio
import concurrent.futures
import contextlib
import json
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop

from bodega.cluster.access.tag_keys import find_tag_key
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.planning.machines import assign_consecutive_ports, create_local_machines
from bodega.cluster.planning.plan import plan_credentials
from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.errors import RetryableError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.topology import ProcessRole
from bodega.runtime.tasks import cancel_tasks
from bodega.tagging import ristretto255
from bodega.tagging.key_client import MAX_BATCH_SIZE
from bodega.tagging.oprf import BlindedBatch
from bodega.tagging.tagger import Tagger
from bodega.transport.certificates import issue_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime

# As the tag cache's windows for records of 500 bytes.
FIRST_WINDOW_RECORDS, MAX_WINDOW_RECORDS, CONCURRENT_WINDOW_COUNT = 1280, 16_000, 4


class ReplayingTagger(Tagger):
    elements = products = b""
    answers: list[tuple[float, int]]  # The time of each, and its records.

    def _blind_digests(self, digests, as_coordinates):
        record_count = len(digests) // 32
        byte_count = 32 * (record_count // 16 * 16 + 32)  # With the test record, padding and check elements.

        def check_answer(answer):
            if answer != self.products[:byte_count]:
                raise AssertionError("the key service returned wrong products")
            self.answers.append((time.monotonic(), record_count))
            return b""

        return BlindedBatch(memoryview(self.elements)[:byte_count], check_answer)

    def _finalize_answer(self, batch, answer):
        return batch.finalize_answer(answer)


async def run_members(config, numbers, start_time, options):
    """Return each member's wait for its first window, and its answers."""
    hashes, executor = memoryview(bytes(32 * MAX_WINDOW_RECORDS)), concurrent.futures.ThreadPoolExecutor(1)
    first_seconds, answers = dict.fromkeys(numbers, np.inf), {number: [] for number in numbers}

    async def run_member(number, router, tagger):
        join_time = start_time + options.join_seconds * number / options.members
        window_sizes = (min(FIRST_WINDOW_RECORDS << min(n, 8), MAX_WINDOW_RECORDS) for n in range(10**9))
        tagger.answers, tagger._executor = answers[number], executor

        async def tag_windows():
            for record_count in window_sizes:
                await tagger._evaluate_hashes(hashes[: 32 * record_count])
                if record_count == FIRST_WINDOW_RECORDS:
                    first_seconds[number] = time.monotonic() - join_time

        await asyncio.sleep(join_time - time.monotonic())
        try:
            async with asyncio.TaskGroup() as window_tasks:
                for _ in range(CONCURRENT_WINDOW_COUNT):
                    window_tasks.create_task(tag_windows())
        finally:
            await router.close()

    tasks = []
    for number in numbers:
        identity = issue_identity(config.authority, Peer(Role.MEMBER, f"member-{number}", number))
        router = MemberRouter(create_runtime(identity, Role.MEMBER), config.plan.topology)
        tagger = ReplayingTagger(plan_credentials(config.plan, f"member-{number}", identity), router, 1)
        tasks.append(asyncio.create_task(run_member(number, router, tagger)))
    if time.monotonic() > start_time:
        raise RuntimeError("the members were created too slowly; give the benchmark more cores")
    for task in (await asyncio.wait(tasks, timeout=start_time + options.seconds - time.monotonic()))[0]:
        task.result()
    await cancel_tasks(tasks)
    return [(first_seconds[number], answers[number]) for number in numbers]


def run_member_process(elements, products, *arguments):
    ReplayingTagger.elements, ReplayingTagger.products = elements, products
    return uvloop.run(run_members(*arguments))


async def fetch_metrics(cluster, name):
    async with cluster.connect_as_operator() as router, asyncio.timeout(60):
        while True:
            with contextlib.suppress(RetryableError):
                return (await router.call_process(name, GetProcessStatus())).metrics
            await asyncio.sleep(0.2)


def measure_overload(cluster, name, service, options):
    tag_key = find_tag_key(cluster).tag_key
    public_key = ristretto255.compute_public_key(tag_key)
    elements = ristretto255.blind_digests(public_key, os.urandom(32 * MAX_BATCH_SIZE), True).elements
    products = ristretto255.evaluate_coordinates(tag_key, elements)
    asyncio.run(fetch_metrics(cluster, name))
    process_count = min(len(os.sched_getaffinity(0)), options.members)
    start_time = time.monotonic() + 5 + 0.02 * options.members / process_count
    window_start, window_end = start_time + options.join_seconds, start_time + options.seconds
    with concurrent.futures.ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        shares = [range(index + 1, options.members + 1, process_count) for index in range(process_count)]
        arguments = run_member_process, elements, products, cluster.read_config()
        futures = [pool.submit(*arguments, numbers, start_time, options) for numbers in shares]
        samples = []
        while (now := time.monotonic()) < window_end:
            samples.append((now, sum(service.cpu_times()[:2]), service.memory_info().rss))
            time.sleep(0.1)
        results = [result for future in futures for result in future.result()]
    times, cpu_seconds, resident_bytes = np.array(samples).T
    counts = [sum(n for at, n in answers if window_start <= at < window_end) for _, answers in results]
    answer_times, record_counts = np.array([answer for _, answers in results for answer in answers]).T
    quarter_counts, _ = np.histogram(answer_times, 4, (window_start, window_end), weights=record_counts)
    first_seconds = np.quantile([seconds for seconds, _ in results], [0.5, 0.99], method="nearest")
    window_cpu_seconds = cpu_seconds[-1] - np.interp(window_start, times, cpu_seconds)
    metrics = asyncio.run(fetch_metrics(cluster, name))
    return {
        "members": options.members,
        "records_per_second": round(sum(counts) / (window_end - window_start)),
        "records_per_second_by_quarter": (4 * quarter_counts / (window_end - window_start)).round().tolist(),
        "cpu_microseconds_per_record": round(1e6 * window_cpu_seconds / sum(counts), 2),
        "first_window_p50_p99_seconds": first_seconds.round(2).tolist(),
        "member_records_min_median_max": np.quantile(counts, [0, 0.5, 1]).tolist(),
        "peak_resident_mib": round(resident_bytes.max() / 2**20),
        "evaluations_per_record": round(
            metrics["evaluations_total"] / sum(n for _, answers in results for _, n in answers), 3
        ),
        "refusals": sum(value for key, value in metrics.items() if key.endswith("refusals_total")),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=4000)
    parser.add_argument("--key-cores", type=int, default=1, help="the members get the other cores")
    parser.add_argument("--join-seconds", type=float, default=30, help="throughput is measured afterwards")
    parser.add_argument("--seconds", type=float, default=150)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if not 0 < options.key_cores < len(cores):
        parser.error(f"--key-cores must leave the members one of the {len(cores)} cores")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory(prefix="bodega-key-overload-") as directory:
        cluster = initialize_cluster(Path(directory) / "cluster", ClusterOptions(machines=plan_machines()))
        topology = cluster.read_topology()
        [name] = topology.get_process_names(ProcessRole.KEY_SERVICE)
        local_process = cluster.get_local_process(topology.processes[name])
        service = psutil.Process(local_process.spawn(cpus=cores[: options.key_cores]))
        os.sched_setaffinity(0, cores[options.key_cores :])
        try:
            print(json.dumps(measure_overload(cluster, name, service, options)))
        finally:
            service.kill()


def plan_machines():
    """One server, which is never started, and one key node."""
    machines = create_local_machines(1, 1, 1, 1, 1)
    machines = [machine for machine in machines if machine.name != "key-2"]
    return assign_consecutive_ports(machines, reserve_port_range(sum(m.count_ports() for m in machines)))


if __name__ == "__main__":
    main()
