"""Loads a cluster that runs on other machines, from several load machines at once.

Every load machine has a copy of the cluster directory, the same --start-time and its own --machine-index.

preload    On each registry machine, before its first start. Pass the same counts to the other commands.
steady     Sessions that claim as fast as they can, or at --rates. `summarize` checks their result files.
crowd      Production clients with churn, until their corpora are finished. `check` checks their result files.
join       Beside `crowd`: one production client with a large corpus, a third of which is done.
scenario   Beside either load: the racers, victims or joiners of a `bodega bench` scenario.
probe      Beside `steady`, while the operator injects faults: reports stalls and leader moves.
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

from bodega.bench import crowd
from bodega.bench.answers import check_answers
from bodega.bench.crowd_check import find_violations
from bodega.bench.crowd_clients import CrowdConfig, CrowdLog, CrowdMember, CrowdWorker
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.failover import start_stall_probe, wait_until_balanced
from bodega.bench.hot_tags import measure_hot_tags
from bodega.bench.join_storm import measure_join_storm
from bodega.bench.load import LoadConfig, SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.population import DEFAULT_SESSION_COUNT, BackgroundLoad
from bodega.bench.preload import preload_node
from bodega.bench.steady import PhaseTotals, run_phase
from bodega.bench.stranded import measure_stranded
from bodega.bench.testbed import Testbed
from bodega.bench.workers import start_workers
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.settings import ClientSettings
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.model import fetch_model
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.runtime.tasks import cancel_tasks

SCENARIOS = {"hot-tags": measure_hot_tags, "stranded": measure_stranded, "join-storm": measure_join_storm}
SETTLE_SECONDS = 15.0  # After the last phase, and by default between two phases.
MIN_STALL_SECONDS = 1.0
BALANCE_POLL_SECONDS = 0.5
WINDOW_SECONDS = 10  # Of the timelines.
# The first member number of each command leaves room for those of the others.
OTHER_MEMBER_OFFSET, JOINER_MEMBER_OFFSET = 10_000, 20_000
QUIET_SECONDS = 15.0  # Before a scenario begins.


class CrowdResult(msgspec.Struct):
    logs: list[CrowdLog]  # Their times are seconds after the start time.
    trained_counts: list[int] = []  # At the end of each window.


class RemotePopulation:
    """Stands in for the bystanders that other machines run, and notes when each phase took place."""

    def __init__(self, scenario_time):
        self._scenario_time = scenario_time
        self._intervals = {"quiet": [scenario_time - QUIET_SECONDS, scenario_time]}

    async def start_load(self):
        logging.info("%.1f s before the scenario", self._scenario_time - time.time())
        await sleep_until(self._scenario_time)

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
    """Return the cores used by the ledger's leader and by each role, as sum and maximum."""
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
    metrics = testbed.sum_shard_metrics(last) - testbed.sum_shard_metrics(first)
    read_count = metrics["done_index_disk_read_count"] + metrics["registrants_index_disk_read_count"]
    ledger_leader = last.find_leader("ledger")
    return {
        **{role: [round(float(np.sum(values)), 2), max(values)] for role, values in roles.items()},
        "ledger_leader": ledger_leader and cores.get(ledger_leader.process_name),
        "unreachable_process_count": len(last.errors),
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

    testbed.skip_members(OTHER_MEMBER_OFFSET)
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
        drop_time = time.monotonic()
        await worker.call_method(BackgroundLoad.reconnect_sessions)
        logging.info("reconnected in %.1f s", time.monotonic() - drop_time)
        await sleep_until(end_time)
        return await worker.call_method(BackgroundLoad.stop_phase)

    start_time = time.monotonic()
    results = await asyncio.gather(*map(run_worker, workers))
    return PhaseTotals(time.monotonic() - start_time, results)


async def run_steady(testbed, arguments):
    options = BenchOptions(update_size=arguments.update_size, preload_count=arguments.preload)
    worker_count = arguments.machine_count * arguments.workers
    bounds = [arguments.sessions * index // worker_count for index in range(worker_count + 1)]
    first_worker = arguments.machine_index * arguments.workers
    testbed.skip_members(bounds[first_worker])
    configs = [
        LoadConfig(
            options,
            testbed.create_members(bounds[index + 1] - bounds[index]),
            bounds[index],
            arguments.padding_bytes,
        )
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
            other_waits = np.reshape(
                [wait for result in totals.results for wait in result.other_waits], (-1, 2)
            )
            other_waits[:, 0] += time.time() - time.monotonic() - start_time
            phases.append(
                {
                    "elapsed_seconds": time.time() - start_time,
                    "start_time": start_time,
                    "due_ms": (1e3 * (due_times - time.monotonic() + time.time() - start_time))
                    .astype(int)
                    .tolist(),
                    "latency_ms": (1e3 * latencies).round(1).tolist(),
                    "other_waits": other_waits.round(3).tolist(),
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


def print_latencies(start_seconds, latencies_ms, trained_counts=(), other_waits=()):
    rates = np.diff([0, *trained_counts]) / WINDOW_SECONDS
    windows = (start_seconds // WINDOW_SECONDS).astype(int)
    other_maxima = collections.defaultdict(float)
    for start, seconds in other_waits:
        other_maxima[start // WINDOW_SECONDS] = max(other_maxima[start // WINDOW_SECONDS], seconds)
    for window in np.unique(windows):
        samples = latencies_ms[windows == window]
        p50, p99, maximum = np.percentile(samples, [50, 99, 100])
        print(
            f"{window * WINDOW_SECONDS:4} s: {len(samples) / WINDOW_SECONDS:6.0f} claims/s, "
            f"p50 {p50:.0f}, p99 {p99:.0f}, max {maximum:.0f} ms",
            f"{rates[window]:.0f} trained/s" if 0 <= window < len(rates) else "",
            f"longest update {1000 * other_maxima[window]:.0f} ms" if window in other_maxima else "",
        )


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
        other_waits = [wait for phase in phases for wait in phase["other_waits"]]
        figures["update_max_seconds"] = max((seconds for _, seconds in other_waits), default=0)
        if max(latencies.max(initial=0) / 1000, figures["update_max_seconds"]) > MIN_STALL_SECONDS:
            print_latencies(due_times - phases[0]["start_time"], latencies, other_waits=other_waits)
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
        session_count=arguments.sessions,
        client_cpus=2 * sorted(os.sched_getaffinity(0)),  # The first half is for local bystanders.
        lease_seconds=testbed.cluster.read_config().plan.manifest.lease_seconds,
        client=msgspec.json.decode(arguments.client_settings, type=ClientSettings),
    )
    await wait_until_balanced(testbed)
    testbed.skip_members(OTHER_MEMBER_OFFSET)
    population = contextlib.nullcontext(RemotePopulation(arguments.start_time + arguments.delay))
    figures = await SCENARIOS[arguments.name](testbed, options, lambda *_: population)
    arguments.output.write_text(json.dumps(figures))


async def fetch_crowd_progress(workers, field):
    parts = await asyncio.gather(*(worker.call_method(CrowdWorker.get_progress) for worker in workers))
    return sum(getattr(part, field) for part in parts)


async def stop_crowd(workers, arguments, trained_counts):
    logs = await asyncio.gather(*(worker.call_method(CrowdWorker.stop_clients) for worker in workers))
    offset_seconds = time.time() - time.monotonic() - arguments.start_time
    for log in logs:
        log.claim_start_times = [start_time + offset_seconds for start_time in log.claim_start_times]
    result = CrowdResult(logs, trained_counts)
    arguments.output.write_bytes(msgspec.msgpack.encode(result))


async def run_crowd(testbed, arguments):
    """A quarter of each corpus is drawn from the preloaded tags, done or not."""

    async def log_server_cpu():
        while True:
            logging.info(
                "%s", await measure_server_cpu(testbed, time.time(), time.time() + 3 * WINDOW_SECONDS)
            )

    options = BenchOptions(
        session_count=arguments.sessions,
        duration_seconds=arguments.unit_seconds,
        record_count=arguments.records,
    )
    configs = crowd.plan_workers(testbed, options, arguments.machine_count * arguments.workers)
    configs = configs[arguments.machine_index :: arguments.machine_count]
    for config in configs:
        config.corpus = msgspec.structs.replace(
            config.corpus,
            preloaded_pool_size=arguments.registered,
            preloaded_fraction=0.25 if arguments.registered else 0.0,
        )
    trained_counts = []
    async with start_workers(CrowdWorker, configs, None) as workers, asyncio.TaskGroup() as tasks:
        logging.info("%.1f s before the start", arguments.start_time - time.time())
        await sleep_until(arguments.start_time)
        await asyncio.gather(*(worker.call_method(CrowdWorker.start_clients) for worker in workers))
        observers = [tasks.create_task(log_server_cpu())] if arguments.machine_index == 0 else []
        for seconds in range(WINDOW_SECONDS, int(arguments.duration) + 1, WINDOW_SECONDS):
            await sleep_until(arguments.start_time + seconds)
            fields = ("trained_count", "registered_count", "finished_client_count", "cpu_seconds")
            progress = {field: round(await fetch_crowd_progress(workers, field)) for field in fields}
            trained_counts.append(progress["trained_count"])
            logging.info("%d s: %s", seconds, progress)
        await cancel_tasks(observers)
        await stop_crowd(workers, arguments, trained_counts)


async def run_join(testbed, arguments):
    testbed.skip_members(JOINER_MEMBER_OFFSET)
    members = [CrowdMember(JOINER_MEMBER_OFFSET, *testbed.create_members(1), 0.0)]
    corpus = CorpusSpec(arguments.records, 1, 0.0, 0, arguments.preload, 1 / 3)
    config = CrowdConfig(members, corpus, 1500, ClientSettings())
    async with start_workers(CrowdWorker, [config], None) as workers:
        await sleep_until(arguments.start_time + arguments.delay)
        await workers[0].call_method(CrowdWorker.start_clients)
        await asyncio.sleep(BALANCE_POLL_SECONDS)
        await fetch_crowd_progress(workers, "registered_count")  # Returns once the corpus is generated.
        start_time, end_time = time.time(), arguments.start_time + arguments.duration
        while (count := await fetch_crowd_progress(workers, "registered_count")) < arguments.records:
            if time.time() > end_time:
                break
            await asyncio.sleep(BALANCE_POLL_SECONDS)
        first, last = (t - arguments.start_time for t in (start_time, time.time()))
        done_count = await fetch_crowd_progress(workers, "skipped_count")
        print(f"registered {count} tags from {first:.1f} to {last:.1f} s; {done_count} were done")
        await stop_crowd(workers, arguments, [])
    if done_count != int(arguments.records / 3):
        raise SystemExit(f"expected {int(arguments.records / 3)} done records")


async def check_crowd(testbed, arguments):
    results = [msgspec.msgpack.decode(path.read_bytes(), type=CrowdResult) for path in arguments.results]
    logs = [log for result in results for log in result.logs]
    print_latencies(
        np.concatenate([log.claim_start_times for log in logs]),
        1000 * np.concatenate([log.claim_latencies for log in logs]),
        np.sum([result.trained_counts for result in results if result.trained_counts], axis=0),
    )
    violations, other_totals = {}, (0, 0)
    if arguments.scenario_result:
        print(scenario := json.loads(arguments.scenario_result.read_text()))
        violations = scenario["violations"]
        other_totals = scenario["distinct_record_count"], scenario["accepted_id_sum"]
    violations |= await find_violations(testbed, logs, arguments.preload, other_totals)
    record_count = sum(len(log.record_ids[id]) // 8 for log in logs for id in log.accepted_update_ids)
    finished_count = sum(len(log.finished_numbers) for log in logs)
    print(f"{record_count} records accepted, {finished_count} clients finished, violations: {violations}")
    if violations:
        raise SystemExit(1)


async def run_with_testbed(arguments):
    cluster = ClusterDirectory(arguments.cluster_directory)
    async with cluster.connect_as_operator() as router:
        await arguments.function(Testbed(cluster, router, {}), arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)

    def add_command(name, function):
        command = commands.add_parser(name)
        command.set_defaults(function=function)
        command.add_argument("cluster_directory", type=Path)
        return command

    steady, crowd_load = add_command("steady", run_steady), add_command("crowd", run_crowd)
    join, scenario = add_command("join", run_join), add_command("scenario", run_scenario)
    probe, check = add_command("probe", run_probe), add_command("check", check_crowd)
    preload = commands.add_parser("preload")
    for command in (steady, crowd_load, join, scenario, probe):
        command.add_argument("--start-time", type=float, required=True, help="Unix time")
        command.add_argument("--output", type=Path, required=True)
    for command in (steady, crowd_load):
        command.add_argument("--machine-index", type=int, required=True)
        command.add_argument("--machine-count", type=int, required=True)
        command.add_argument("--sessions", type=int, default=DEFAULT_SESSION_COUNT, help="of all machines")
        command.add_argument("--workers", type=int, default=8, help="load processes per machine")
    for command in (crowd_load, join, probe):
        command.add_argument("--duration", type=float, required=True, help="seconds after the start time")
    for command in (steady, join, check, preload):
        command.add_argument("--preload", type=int, default=0, help="done tags of the whole cluster")
    for command in (crowd_load, preload):
        command.add_argument("--registered", type=int, default=0, help="registered tags, done ones included")
    steady.add_argument("--update-size", type=int, default=10_000)
    steady.add_argument("--padding-bytes", type=int, default=0, help="for a model from `create_padded_model`")
    steady.add_argument("--duration", type=float, default=25.0, help="seconds per phase")
    steady.add_argument(
        "--rates", type=float, nargs="+", default=[0], help="million records/s per phase; 0 is a closed loop"
    )
    steady.add_argument("--pause", type=float, default=SETTLE_SECONDS, help="seconds between two phases")
    steady.add_argument("--reconnection-phase", type=int, help="index of a phase with a rate above 0")
    crowd_load.add_argument("--records", type=int, default=12_000, help="per client")
    crowd_load.add_argument(
        "--unit-seconds", type=float, default=12.0, help="clients join over 7.5 units and submit every 2.5"
    )
    join.add_argument("--records", type=int, default=50_000_000)
    join.add_argument("--delay", type=float, default=0.0, help="seconds after the start time")
    preload.add_argument("node_directory", type=Path)
    scenario.add_argument("name", choices=SCENARIOS)
    scenario.add_argument("--client-settings", default="{}", help="JSON")
    scenario.add_argument("--sessions", type=int, default=DEFAULT_SESSION_COUNT, help="sizes the scenario")
    scenario.add_argument("--delay", type=float, default=25.0, help="seconds after the start time")
    check.add_argument("--scenario-result", type=Path)
    for command in (check, commands.add_parser("summarize")):
        command.add_argument("results", type=Path, nargs="+")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    if arguments.command == "summarize":
        summarize_results(arguments.results)
    asyncio.run(
        preload_node(arguments.node_directory, arguments.preload, arguments.registered)
        if arguments.command == "preload"
        else run_with_testbed(arguments)
    )


if __name__ == "__main__":
    main()
