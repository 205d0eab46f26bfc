"""Loads a cluster that runs on other machines, from several load machines at once.

Each load machine runs `run` with a copy of the cluster directory, its own --machine-index and the same
--start-time. `summarize` adds up their result files and compares them with the shards and the model.
Meanwhile one more machine may run `scenario`: the racers, victims or joiners of a `bodega bench` scenario,
whose bystanders are the sessions of `run`. Pass its result file to `summarize` too.
While the operator injects faults, one more machine runs `probe`, which reports stalls and leader moves.
For lookups that read the disk, run `preload` on each registry machine before its first start, and pass the
same --preload to `run`.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import logging
import math
import os
import time
from pathlib import Path

import msgspec
import numpy as np

from bodega.bench.answers import check_answers
from bodega.bench.failover import start_stall_probe, wait_until_balanced
from bodega.bench.hot_tags import measure_hot_tags
from bodega.bench.join_storm import measure_join_storm
from bodega.bench.load import LoadConfig, SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.population import DEFAULT_SESSION_COUNT, BackgroundLoad
from bodega.bench.preload import write_preloaded_shards
from bodega.bench.steady import PhaseTotals, run_phase
from bodega.bench.stranded import measure_stranded
from bodega.bench.testbed import Testbed
from bodega.bench.workers import start_workers
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.settings import ClientSettings
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model
from bodega.cluster.status import poll_cluster
from bodega.node import layout
from bodega.protocol.config import NodeConfig
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.topology import format_shard_group
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.config_file import read_config_file
from bodega.runtime.disk import Disk

SCENARIOS = {"hot-tags": measure_hot_tags, "stranded": measure_stranded, "join-storm": measure_join_storm}
SETTLE_SECONDS = 15.0  # After the last phase, and by default between two phases.
MIN_STALL_SECONDS = 1.0
BALANCE_POLL_SECONDS = 0.5
QUIET_SECONDS = (10.0, 25.0)  # After the start time. The scenario begins at the end.


class RemotePopulation:
    """Stands in for the bystanders that other machines run, and notes when each phase took place."""

    def __init__(self, start_time):
        self._start_time = start_time
        self._intervals = {"quiet": [start_time + seconds for seconds in QUIET_SECONDS]}

    async def start_load(self):
        logging.info("%.1f s before the load", self._start_time - time.time())
        await sleep_until(self._intervals["quiet"][1])

    @contextlib.contextmanager
    def measure_interval(self, name):
        logging.info("phase %s", name)
        start_time = time.time()
        yield
        self._intervals[name] = [start_time, time.time()]

    async def finish_load(self, logs, violations):
        return {
            **msgspec.to_builtins(check_answers(logs)),
            "violations": violations,
            "intervals": self._intervals,
        }


async def sleep_until(wall_clock_time):
    await asyncio.sleep(wall_clock_time - time.time())


async def measure_server_cpu(testbed, start_time, end_time):
    """Return the cores used by the ledger's leader and by each role, as mean and maximum."""
    polls = []
    for sample_time in (start_time, end_time):
        await sleep_until(sample_time)
        polls.append(await poll_cluster(testbed.router))
    first, last = polls
    cores = {
        name: round((status.cpu_seconds - first.statuses[name].cpu_seconds) / (end_time - start_time), 2)
        for name, status in last.statuses.items()
        if name in first.statuses
    }
    roles = {}
    for name, value in cores.items():
        roles.setdefault(testbed.router.topology.processes[name].role.value, []).append(value)
    reads = [testbed.sum_shard_metrics(poll)["done_index_disk_read_count"] for poll in polls]
    read_count = reads[1] - reads[0]
    ledger_leader = last.find_leader("ledger")
    return {
        **{role: [round(float(np.mean(values)), 2), max(values)] for role, values in roles.items()},
        "ledger_leader": ledger_leader and cores.get(ledger_leader.process_name),
        "disk_reads_per_second": round(read_count / (end_time - start_time)),
        "election_count": sum(
            max((replica.status.term for replica in poll.get_replicas(group)), default=0) * sign
            for group in testbed.router.topology.replicas
            for poll, sign in ((first, -1), (last, 1))
        ),
    }


async def run_probe(testbed, arguments):
    """Print each stall and each period without the preferred leaders, in seconds after the start time."""

    async def report_imbalances():
        while True:
            await asyncio.sleep(BALANCE_POLL_SECONDS)
            start_seconds = time.time() - arguments.start_time
            if (seconds := await wait_until_balanced(testbed)) > MIN_STALL_SECONDS:
                print(f"unbalanced from {start_seconds:.1f} to {start_seconds + seconds:.1f}", flush=True)

    testbed.create_members(DEFAULT_SESSION_COUNT)  # Their numbers are those of the load.
    await sleep_until(arguments.start_time - SETTLE_SECONDS)
    async with start_stall_probe(testbed) as probe:
        await sleep_until(arguments.start_time)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(report_imbalances(), arguments.duration)
        offset_seconds = time.time() - time.monotonic() - arguments.start_time
        stalls = collections.defaultdict(list)  # By the second in which they began.
        for sample in probe.probes:
            if sample.latency_seconds > MIN_STALL_SECONDS:
                stalls[math.floor(sample.send_time + offset_seconds)].append(sample.latency_seconds)
        summary = await testbed.router.call_leader(GetLedgerSummary())
        figures = {
            "max_stall_seconds": probe.compute_stall_seconds(
                arguments.start_time - time.time() + time.monotonic()
            ),
            "count_and_max_by_second": {at: [len(s), round(max(s), 1)] for at, s in sorted(stalls.items())},
            "lost_claim_count": sum(not sample.is_won for sample in probe.probes),
            "timed_out_session_count": summary.timed_out_session_count,
        }
    arguments.output.write_text(json.dumps(figures))


async def run_reconnection_phase(workers, claims_per_second, duration_seconds):
    """Drop every connection after the first fifth of the phase."""

    async def run_worker(worker):
        end_time = time.time() + duration_seconds
        await worker.call_method(BackgroundLoad.start_phase, claims_per_second / len(workers))
        await asyncio.sleep(duration_seconds / 5)
        await worker.call_method(BackgroundLoad.reconnect_sessions)
        logging.info("reconnected %.1f s before the end of the phase", end_time - time.time())
        await sleep_until(end_time)
        return await worker.call_method(BackgroundLoad.stop_phase)

    start_time = time.monotonic()
    results = await asyncio.gather(*map(run_worker, workers))
    return PhaseTotals(time.monotonic() - start_time, results)


async def preload_node(arguments):
    config = read_config_file(layout.get_config_path(arguments.node_directory), NodeConfig)
    topology, shard_count = config.topology, config.manifest.shard_count
    directories = {
        shard: ReplicaDirectory(
            Disk(), layout.get_group_directory(arguments.node_directory, name, group)
        ).state_path
        for shard, group in enumerate(map(format_shard_group, range(shard_count)))
        for name in topology.replicas[group]
        if topology.processes[name].node == config.name
    }
    options = BenchOptions(preload_count=arguments.preload)
    await write_preloaded_shards(directories, options, shard_count, arguments.registered)


async def run_load(testbed, arguments):
    options = BenchOptions(update_size=arguments.update_size, preload_count=arguments.preload)
    members = testbed.create_members(arguments.sessions)
    worker_count = arguments.machine_count * arguments.workers
    bounds = [arguments.sessions * index // worker_count for index in range(worker_count + 1)]
    first_worker = arguments.machine_index * arguments.workers
    configs = [
        LoadConfig(options, members[bounds[index] : bounds[index + 1]], bounds[index])
        for index in range(first_worker, first_worker + arguments.workers)
    ]
    phases, is_first_machine = [], arguments.machine_index == 0
    await wait_until_balanced(testbed)
    async with start_workers(BackgroundLoad, configs, None) as workers:
        start_time = arguments.start_time
        for index, rate in enumerate(arguments.rates):
            await asyncio.gather(*(w.call_method(BackgroundLoad.refresh_connections) for w in workers))
            logging.info("%.1f s before the next phase", start_time - time.time())
            observers, end_time = {}, start_time + arguments.duration
            if is_first_machine:
                observers["server_cores"] = measure_server_cpu(testbed, start_time + 2, end_time)
            observations = asyncio.gather(*observers.values())
            await sleep_until(start_time)
            claim_rate = rate * 1e6 / options.claim_size / arguments.machine_count
            if index == arguments.reconnection_phase:
                totals = await run_reconnection_phase(workers, claim_rate, end_time - time.time())
            else:
                totals = await run_phase(workers, end_time - time.time(), claim_rate or None)
            latencies = np.concatenate([result.claim_latencies for result in totals.results])
            due_times = np.concatenate([result.claim_start_times for result in totals.results])
            phases.append(
                {
                    "elapsed_seconds": time.time() - start_time,
                    "start_time": start_time,
                    "due_ms": (1e3 * (due_times - time.monotonic() + time.time() - start_time))
                    .astype(int)
                    .tolist(),
                    "latency_ms": (1e3 * latencies).round(1).tolist(),
                    "load_cores": totals.sum_field("cpu_seconds") / totals.elapsed_seconds / len(workers),
                    "counts": {
                        name: totals.sum_field(f"{name}_count")
                        for name in ("settled_record", "newly_done", "update")
                    },
                    "observations": dict(zip(observers, await observations, strict=True)),
                }
            )
            logging.info("%s in %.1f s", phases[-1]["counts"], phases[-1]["elapsed_seconds"])
            start_time = end_time + arguments.pause
        logs = await asyncio.gather(*(worker.call_method(SteadyLoad.get_answer_log) for worker in workers))
    result = check_answers(logs)
    # A shared record may have been accepted from another machine. `summarize` checks the totals.
    result.violations.pop("done_before_accepted", None)
    result.violations.pop("never_accepted", None)
    figures = {"phases": phases, **msgspec.to_builtins(result)}
    if is_first_machine:
        await sleep_until(end_time + SETTLE_SECONDS)
        poll = await poll_cluster(testbed.router)
        counts = [poll.get_highest_metric(group, "done_tag_count") for group in testbed.shard_groups]
        figures["done_tag_count"] = sum(counts)
        figures["model"] = (await fetch_model(testbed.cluster))[FAKE_TENSOR_NAME].view(np.uint64)[:2].tolist()
        summary = await testbed.router.call_leader(GetLedgerSummary())
        figures["timed_out_session_count"] = summary.timed_out_session_count
    arguments.output.write_text(json.dumps(figures))


def summarize_results(paths):
    results = [json.loads(path.read_text()) for path in paths]
    intervals = {}
    for scenario in (result for result in results if "intervals" in result):
        intervals = scenario.pop("intervals")
        print({name: round(end - start, 1) for name, (start, end) in intervals.items()}, scenario)
    for phases in zip(*(result["phases"] for result in results if "phases" in result), strict=True):
        elapsed_seconds = max(phase["elapsed_seconds"] for phase in phases)
        figures = {"elapsed_seconds": round(elapsed_seconds, 1)}
        for name in phases[0]["counts"]:
            figures[f"{name}_per_second"] = round(sum(p["counts"][name] for p in phases) / elapsed_seconds)
        due_times, latencies = (
            np.concatenate([p[name] for p in phases]) for name in ("due_ms", "latency_ms")
        )
        due_times = phases[0]["start_time"] + due_times / 1e3
        # The last 3 s of a phase are left out, in which every session submits what it holds.
        for name, (start_time, end_time) in {"claim": (0, due_times.max(initial=0) - 3), **intervals}.items():
            samples = latencies[(start_time <= due_times) & (due_times < end_time)]
            if len(samples):
                figures[f"{name}_p50_p99_max_ms"] = np.percentile(samples, [50, 99, 100]).round(1).tolist()
        figures["max_load_cores"] = round(max(phase["load_cores"] for phase in phases), 2)
        for phase in phases:
            figures |= phase["observations"]
        print(json.dumps(figures))
    (first,) = (result for result in results if "model" in result)
    accepted_count = sum(result["distinct_record_count"] for result in results)
    id_sum = sum(result["accepted_id_sum"] for result in results) % 2**64
    checks = {
        # A record in two accepted updates would make the done count the lower one.
        "done tags equal accepted records": first["done_tag_count"] == accepted_count,
        "the model is exact": first["model"] == [accepted_count, id_sum],
        "no answer is wrong": not any(result["violations"] for result in results),
    }
    if not intervals:  # Otherwise the scenario kills clients, and checks the others' leases itself.
        checks["no lease expired"] = not first["timed_out_session_count"]
    print(f"{accepted_count} records accepted: {checks}")
    raise SystemExit(not all(checks.values()))


async def run_scenario(testbed, arguments):
    options = BenchOptions(
        client_cpus=2 * sorted(os.sched_getaffinity(0)),  # The first half is for local bystanders.
        lease_seconds=testbed.cluster.read_config().plan.manifest.lease_seconds,
        client=msgspec.json.decode(arguments.client_settings, type=ClientSettings),
    )
    testbed.create_members(DEFAULT_SESSION_COUNT)  # Their numbers are those of the bystanders.
    population = contextlib.nullcontext(RemotePopulation(arguments.start_time))
    figures = await SCENARIOS[arguments.name](testbed, options, lambda *_: population)
    arguments.output.write_text(json.dumps(figures))


async def run_command(arguments):
    cluster = ClusterDirectory(arguments.cluster_directory)
    async with cluster.connect_as_operator() as router:
        testbed = Testbed(cluster, router, {})
        if arguments.command == "run":
            await run_load(testbed, arguments)
        elif arguments.command == "probe":
            await run_probe(testbed, arguments)
        else:
            await wait_until_balanced(testbed)
            await run_scenario(testbed, arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run")
    scenario = commands.add_parser("scenario")
    probe = commands.add_parser("probe")
    preload = commands.add_parser("preload")
    for command in (run, scenario, probe):
        command.add_argument("cluster_directory", type=Path)
        command.add_argument(
            "--start-time", type=float, required=True, help="Unix time, after all have connected"
        )
        command.add_argument("--output", type=Path, required=True)
    run.add_argument("--machine-index", type=int, required=True)
    run.add_argument("--machine-count", type=int, required=True)
    run.add_argument("--sessions", type=int, default=4000, help="of all machines")
    run.add_argument("--workers", type=int, default=8, help="load processes per machine")
    run.add_argument("--update-size", type=int, default=10_000)
    run.add_argument("--duration", type=float, default=25.0, help="seconds per phase")
    run.add_argument(
        "--rates", type=float, nargs="+", default=[0], help="million records/s per phase; 0 is a closed loop"
    )
    run.add_argument("--pause", type=float, default=SETTLE_SECONDS, help="seconds between two phases")
    run.add_argument("--reconnection-phase", type=int, help="index of a phase with a rate above 0")
    for command in (run, preload):
        command.add_argument("--preload", type=int, default=0, help="done tags of the whole cluster")
    preload.add_argument("--registered", type=int, default=0, help="registered tags, the done ones included")
    preload.add_argument("node_directory", type=Path)
    probe.add_argument("--duration", type=float, required=True, help="seconds")
    scenario.add_argument("name", choices=SCENARIOS)
    scenario.add_argument("--client-settings", default="{}", help="JSON")
    commands.add_parser("summarize").add_argument("results", type=Path, nargs="+")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    if arguments.command == "summarize":
        summarize_results(arguments.results)
    asyncio.run(preload_node(arguments) if arguments.command == "preload" else run_command(arguments))


if __name__ == "__main__":
    main()
