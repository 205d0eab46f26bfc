"""Runs a cluster under load, client churn and server restarts, and samples what must stay bounded.

Three kinds of client run at once: sessions with pre-tagged records at a fixed rate, `bodega train`
processes that are killed and restarted, and sessions that claim records and vanish. server-1, the key
service and the aggregator are never restarted, so that a leak in them accumulates.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np
import psutil

from bodega.bench.answers import check_answers
from bodega.bench.load import SteadyLoad
from bodega.bench.options import BenchOptions, parse_cpu_list
from bodega.bench.steady import run_phase, start_steady_load
from bodega.bench.testbed import Testbed, start_testbed
from bodega.bench.workload import RecordStream, compute_tags
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.cluster import launcher
from bodega.cluster.health.status import poll_cluster
from bodega.cluster.model import fetch_model
from bodega.node import layout, supervisor
from bodega.protocol.ledger_messages import OpenSession
from bodega.protocol.run.features import SUPPORTED_FEATURES
from bodega.protocol.shard_messages import ClaimTags
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import write_config_file
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

SESSION_COUNT = 32
TRAINER_COUNT = 3
RECORDS_PER_TRAINER = 3000
LEASE_SECONDS = 10.0
ABANDONMENT_INTERVAL_SECONDS = 0.5
SAMPLE_INTERVAL_SECONDS = 10.0
GAUGES = (
    *("session_count", "retained_event_count", "open_claim_count", "watcher_count", "claim_table_bytes"),
    *("blob_count", "done_index_run_count", "done_index_filter_bytes", "registrants_index_filter_bytes"),
    *("done_tag_count", "accepted_updates_total", "timed_out_sessions_total"),
)


class Soak:
    def __init__(self, testbed: Testbed, options: BenchOptions) -> None:
        self.counts: collections.Counter[str] = collections.Counter()
        self.texts: set[str] = set()  # Of every trainer that has joined.
        self.samples: list[dict[str, float]] = []
        self._testbed = testbed
        self._options = options
        self._random = random.Random(options.seed)
        self._start_time = time.monotonic()

    @property
    def is_running(self) -> bool:
        return time.monotonic() - self._start_time < self._options.duration_seconds

    async def run_trainers(self) -> None:
        """One new member after another. Each is killed up to twice, and then runs to completion."""
        while self.is_running:
            (credentials,) = self._testbed.create_members(1)
            self.counts["joined_trainers"] += 1
            number = self.counts["joined_trainers"]
            directory = self._testbed.cluster.path / "members" / str(number)
            directory.mkdir(parents=True)
            texts = [  # A third of them are also in the files of the members that join at about this time.
                f"record {number} {index}" if index % 3 else f"shared {number // 4} {index}"
                for index in range(RECORDS_PER_TRAINER)
            ]
            self.texts.update(texts)
            (directory / "records.txt").write_text("\n".join(texts))
            write_config_file(directory / "credentials.toml", credentials)
            kill_delays = [self._random.uniform(1.5, 5.0) for _ in range(self._random.randrange(3))]
            for timeout_seconds in (*kill_delays, None):
                await self._run_trainer(directory, timeout_seconds)

    async def abandon_sessions(self) -> None:
        (credentials,) = self._testbed.create_members(1)
        shard_count = credentials.manifest.shard_count
        stream = RecordStream(SESSION_COUNT, shard_count, shared_fraction=0)
        while self.is_running:
            router = Router(create_runtime(credentials.tls), credentials.topology)
            lease = await router.call_leader(
                OpenSession(
                    credentials.manifest.tags.test_tag,
                    certificate=credentials.tls.certificate,
                    features=SUPPORTED_FEATURES,
                )
            )
            shard = self._random.randrange(shard_count)
            tags = compute_tags(stream.draw_record_ids(shard, 5000), shard_count)
            await router.call_leader(ClaimTags(shard, lease.session_id, tags.tobytes()))
            await router.close()
            self.counts["abandoned_sessions"] += 1
            await asyncio.sleep(ABANDONMENT_INTERVAL_SECONDS)

    async def restart_servers(self, interval_seconds: float) -> None:
        testbed = self._testbed
        schedule = itertools.product((signal.SIGKILL, signal.SIGTERM), ("server-2", "server-3"))
        for signal_number, node in itertools.cycle(schedule):
            await asyncio.sleep(interval_seconds)
            names = [p.name for p in testbed.router.topology.processes.values() if p.node == node]
            for name in names:
                psutil.Process(testbed.pids[name]).send_signal(signal_number)
            await asyncio.sleep(5)
            supervisor.terminate_pids(testbed.pids[name] for name in names)
            testbed.pids |= launcher.start_cluster(testbed.cluster, cpus=self._options.server_cpus)
            self.counts["restarted_nodes"] += 1

    async def record_samples(self, output_path: Path) -> None:
        with output_path.open("w", buffering=1) as output_file:
            while self.is_running:
                self.samples.append(await self._take_sample())
                print(json.dumps(self.samples[-1]), file=output_file)
                await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)

    async def _run_trainer(self, directory: Path, timeout_seconds: float | None) -> None:
        with (directory / "output.log").open("a") as log_file:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", "bodega", "train", "records.txt", "--credentials=credentials.toml"),
                *("--state-directory=state", "--tagging-workers=0", "--records-per-update=200"),
                "--delay-seconds-per-record=0.002",
                cwd=directory,
                stdout=log_file,
                stderr=log_file,
            )
        try:
            with contextlib.suppress(TimeoutError):
                if exit_code := await asyncio.wait_for(process.wait(), timeout_seconds):
                    raise RuntimeError(f"{exit_code=}: {(directory / 'output.log').read_text()}")
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
                self.counts["killed_trainers"] += 1

    async def _take_sample(self) -> dict[str, float]:
        testbed = self._testbed
        sample: dict[str, float] = collections.defaultdict(float)
        sample["seconds"] = time.monotonic() - self._start_time
        for name, status in (await poll_cluster(testbed.router)).statuses.items():
            owners = {name: status.metrics} | {f"{name}/{g}": s.metrics for g, s in status.groups.items()}
            for owner, metrics in owners.items():
                sample.update({f"{owner} {gauge}": metrics[gauge] for gauge in GAUGES if gauge in metrics})
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(status.pid)
                memory = process.memory_info()
                sample[f"{name} anonymous_memory_bytes"] = memory.rss - memory.shared
                sample[f"{name} descriptor_count"] = process.num_fds()
                sample[f"{name} thread_count"] = process.num_threads()
                sample[f"{name} mapping_count"] = len(process.memory_maps(grouped=False))
            info = testbed.router.topology.processes[name]
            node_directory = testbed.cluster.get_node_directory(info.node)
            sample[f"{name} log_file_bytes"] = layout.get_log_path(node_directory, name).stat().st_size
            for path in layout.get_data_directory(node_directory, name).rglob("*"):
                with contextlib.suppress(FileNotFoundError):
                    kind = classify_file(path, info.role)
                    sample[f"{name} {kind}_bytes"] += path.stat().st_size
                    sample[f"{name} {kind}_file_count"] += 1
        return sample


def classify_file(path: Path, role: ProcessRole) -> str:
    if role == ProcessRole.STORE:
        return "blob"
    kinds = {".segment": "raft_log", ".run": "index", ".sqlite": "ledger", ".sqlite-wal": "ledger_wal"}
    return kinds.get(path.suffix, "other")


def print_samples(samples: list[dict[str, float]], column_count: int = 6) -> None:
    """Print the maximum of each series in each of `column_count` equal intervals."""
    intervals = np.array_split(np.arange(len(samples)), min(column_count, len(samples)))
    for name in sorted({name for sample in samples for name in sample}):
        maxima = [max(samples[index].get(name, 0) for index in interval) for interval in intervals]
        print(f"{name:<62}", *(f"{value:>14,.0f}" for value in maxima))


async def run_soak(arguments: argparse.Namespace) -> None:
    options = BenchOptions(
        update_size=2000,
        register=True,
        lease_seconds=LEASE_SECONDS,
        duration_seconds=arguments.duration_seconds,
        server_cpus=arguments.server_cpus,
        client_cpus=arguments.client_cpus,
        directory=arguments.directory,
        settings={"shard": {"idle_checkpoint_seconds": 60.0}},
    )
    async with (
        start_testbed(options) as testbed,
        start_steady_load(testbed, options, SESSION_COUNT) as workers,
    ):
        soak = Soak(testbed, options)
        async with asyncio.TaskGroup() as tasks:
            restarts = tasks.create_task(soak.restart_servers(arguments.restart_interval_seconds))
            tasks.create_task(soak.record_samples(arguments.output))
            tasks.create_task(soak.abandon_sessions())
            for _ in range(TRAINER_COUNT):
                tasks.create_task(soak.run_trainers())
            claims_per_second = arguments.records_per_second / options.claim_size
            totals = await run_phase(workers, options.duration_seconds, claims_per_second)
            restarts.cancel()
        print_samples(soak.samples)
        result = check_answers([await worker.call_method(SteadyLoad.get_answer_log) for worker in workers])
        seed = testbed.cluster.read_operator_credentials().fake_trainer_seed
        expected = compute_fake_delta(seed, soak.texts)[FAKE_TENSOR_NAME].view(np.uint64)
        expected[:2] += np.array([result.distinct_record_count, result.accepted_id_sum], np.uint64)
        model = (await fetch_model(testbed.cluster))[FAKE_TENSOR_NAME].view(np.uint64)
        print(dict(soak.counts), f"distinct records: {result.distinct_record_count + len(soak.texts):,}")
        print("claim p50, p99, maximum, ms:", [round(totals.compute_latency_ms(p), 1) for p in (50, 99, 100)])
        is_model_exact = np.array_equal(model, expected)
        print(f"{is_model_exact=}, violations={result.violations}", flush=True)
        if result.violations or not is_model_exact:
            sys.exit(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-seconds", type=float, default=1800.0)
    parser.add_argument("--records-per-second", type=float, default=100_000.0)
    parser.add_argument("--restart-interval-seconds", type=float, default=210.0)
    parser.add_argument("--server-cpus", type=parse_cpu_list)
    parser.add_argument("--client-cpus", type=parse_cpu_list)
    parser.add_argument("--directory", help="Where to create the temporary cluster.")
    parser.add_argument("--output", type=Path, default=Path("soak.jsonl"), help="One line per sample.")
    asyncio.run(run_soak(parser.parse_args()))


if __name__ == "__main__":
    main()
