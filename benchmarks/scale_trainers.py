"""Measures how long real clients with the fake trainer wait for a cluster on other machines.

Each load process runs `run` with its own --process-index and the same --start-time; the operator sets the
network's delay and loss, and stops a machine. Afterwards `finish` records the ledger's list of updates,
`summarize` reads all output directories and attributes the idle time to its causes, and `check` checks the
history. The machines' clocks must agree to within --max-clock-skew-seconds.
"""

import argparse
import asyncio
import collections
import contextlib
import dataclasses
import json
import resource
import time
from pathlib import Path

import numpy as np
import uvloop

from bodega import AsyncClient, ClientSettings
from bodega.bench.testbed import Testbed
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.fake_training import TrainingHooks, run_fake_training
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.model import fetch_model
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.ledger_messages import ListUpdates
from bodega.simulation.deterministic.processes import MemoryCorpus
from bodega.simulation.history.calls import CallRecorder, merge_recordings
from bodega.simulation.history.checker import check_history, check_training
from bodega.simulation.history.sessions import get_listed_updates
from bodega.transport.tls import create_runtime

UPDATE_SECONDS = 30.0
# A real client has 10,000 records per update and claims 1,000 at a time. Both are scaled down alike, which
# keeps the rate of calls and the seconds of work in the hot queue, and makes the history small enough.
RECORDS_PER_UPDATE = 100
CLAIM_TAG_COUNT = 10
BATCH_SIZE = 5
UNIQUE_RECORD_COUNT = 400
SHARED_RECORD_COUNT = 200
SHARED_RECORDS_PER_CLIENT = 20  # The size of the shared pool, per client.
JOIN_SPREAD_SECONDS = UPDATE_SECONDS
BATCH_SECONDS = UPDATE_SECONDS * BATCH_SIZE / RECORDS_PER_UPDATE
# Idle time counts until a client has trained this many. After that it waits for other clients.
MEASURED_RECORD_COUNT = UNIQUE_RECORD_COUNT
MIN_WAIT_SECONDS = 0.001
MIN_SLOW_CALL_SECONDS = 1.0


def create_texts(client, client_count):
    pool_size = max(SHARED_RECORDS_PER_CLIENT * client_count, SHARED_RECORD_COUNT)
    shared = np.random.default_rng(client).choice(pool_size, SHARED_RECORD_COUNT, replace=False)
    return [f"{client}.{index}" for index in range(UNIQUE_RECORD_COUNT)] + [f"s{index}" for index in shared]


@dataclasses.dataclass
class ClientRecord:
    client: int
    join_time: float
    has_left: bool = False
    batch_times: list = dataclasses.field(default_factory=list)  # End time and record count.
    trained_texts: dict = dataclasses.field(default_factory=dict)  # By update id.
    waits: list = dataclasses.field(default_factory=list)  # Cause, start time and seconds.
    slow_calls: list = dataclasses.field(default_factory=list)  # Request type or peer, and likewise.


@contextlib.contextmanager
def measure_duration(samples, name, min_seconds):
    start_time = time.time()
    try:
        yield
    finally:
        if (seconds := time.time() - start_time) >= min_seconds:
            samples.append((name, round(start_time, 3), round(seconds, 3)))


class TimedView:
    """Wraps a client or a task, and records each wait of the trainer under the cause at its start."""

    def __init__(self, target, client, waits):
        self._target = target
        self._client = client
        self._waits = waits

    def __getattr__(self, name):
        return getattr(self._target, name)

    async def iter_tasks(self, max_records):
        async for task in self._iter_timed(self._target.iter_tasks(max_records), "next task"):
            yield TimedView(task, self._client, self._waits)

    def iter_batches(self, batch_size):
        return self._iter_timed(self._target.iter_batches(batch_size), "next batch")

    async def load_model(self):
        with measure_duration(self._waits, "model", MIN_WAIT_SECONDS):
            return await self._target.load_model()

    async def _iter_timed(self, iterator, operation):
        while True:
            if not getattr(self._target, "is_lease_valid", True):
                cause = "lease"
            elif self._client.get_statistics().hot_record_count < BATCH_SIZE:
                cause = f"claims, for the {operation}"
            else:
                cause = f"{operation}, with records in the hot queue"
            with measure_duration(self._waits, cause, MIN_WAIT_SECONDS):
                value = await anext(iterator, None)
            if value is None:
                return
            yield value


def record_slow_calls(runtime, slow_calls):
    """Record the answered attempts and the connections that are slow. Long polls are left out."""
    observe_call, connect = runtime.observe_call, runtime.network.connect

    def observe_timed_call(request):
        record_outcome, start_time = observe_call(request), time.time()

        def record_timed_outcome(outcome):
            record_outcome(outcome)
            seconds = time.time() - start_time
            if seconds >= MIN_SLOW_CALL_SECONDS and not getattr(request, "wait_seconds", 0):
                slow_calls.append((type(request).__name__, round(start_time, 3), round(seconds, 3)))

        return record_timed_outcome

    async def connect_timed(process, protocol_factory):
        with measure_duration(slow_calls, f"connect to {process.name}", MIN_SLOW_CALL_SECONDS):
            await connect(process, protocol_factory)

    runtime.observe_call, runtime.network.connect = observe_timed_call, connect_timed


async def run_client(arguments, number, credentials):
    generator = np.random.default_rng([1, number])
    await asyncio.sleep(arguments.start_time + generator.uniform(0, JOIN_SPREAD_SECONDS) - time.time())
    record = ClientRecord(number, time.time())

    def record_batch(task, batch):
        record.batch_times.append((time.time(), len(batch)))
        record.trained_texts.setdefault(task.update_id, []).extend(batch.texts)

    runtime = create_runtime(credentials.tls)
    runtime.observe_call = CallRecorder(
        arguments.output_directory / f"{number}.calls", str(number), time.time
    )
    record_slow_calls(runtime, record.slow_calls)
    corpus = MemoryCorpus(create_texts(number, arguments.clients))
    settings = ClientSettings(claim_tag_count=CLAIM_TAG_COUNT)
    lifetime_seconds = generator.exponential(3600 / arguments.departures_per_hour)
    async with AsyncClient.from_parts(credentials, corpus, runtime, settings=settings) as client:
        try:
            async with asyncio.timeout(lifetime_seconds):
                await run_fake_training(
                    TimedView(client, client, record.waits),
                    records_per_update=RECORDS_PER_UPDATE,
                    batch_size=BATCH_SIZE,
                    delay_seconds_per_record=BATCH_SECONDS / BATCH_SIZE,
                    hooks=TrainingHooks(on_batch=record_batch),
                )
        except TimeoutError:
            record.has_left = True
            runtime.observe_call = refuse_call
    return record


def refuse_call(request):
    """Keep a departing client from closing its session, so that its claims are stranded."""
    raise RequestRefusedError(f"the client has left before {type(request).__name__}")


async def run_clients(arguments, testbed):
    members = list(enumerate(testbed.create_members(arguments.clients)))
    own_members = members[arguments.process_index :: arguments.process_count]
    records = await asyncio.gather(*(run_client(arguments, *member) for member in own_members))
    path = arguments.output_directory / f"{arguments.process_index}.clients"
    path.write_text(json.dumps([dataclasses.asdict(record) for record in records]))


async def record_final_state(arguments, testbed):
    router, update_count = testbed.router, 0
    router.runtime.observe_call = CallRecorder(
        arguments.output_directory / "ledger.calls", "ledger", time.time
    )
    while updates := await router.call_leader(ListUpdates(update_count)):
        update_count += len(updates)
    model = await fetch_model(testbed.cluster)
    np.save(arguments.output_directory / "model.npy", model[FAKE_TENSOR_NAME])


def read_client_records(directory):
    paths = directory.rglob("*.clients")
    return [ClientRecord(**record) for path in paths for record in json.loads(path.read_text())]


def summarize_run(directory):
    records = read_client_records(directory)
    idle_seconds, total_seconds, gaps, waits = [], [], [], collections.defaultdict(list)
    for record in records:
        times, counts = np.array(record.batch_times).reshape(-1, 2).T
        count = int(np.searchsorted(counts.cumsum(), MEASURED_RECORD_COUNT, side="right"))
        if count > 1:
            gaps.append(np.diff(times[:count]) - counts[1:count] * BATCH_SECONDS / BATCH_SIZE)
            idle_seconds.append(gaps[-1].sum())
            total_seconds.append(times[count - 1] - times[0])
            for cause, start_time, seconds in record.waits:
                if times[0] - MIN_WAIT_SECONDS <= start_time < times[count - 1] - BATCH_SECONDS / BATCH_SIZE:
                    waits[cause].append(seconds)
    starts = [r.batch_times[0][0] - BATCH_SECONDS - r.join_time for r in records if r.batch_times]
    print(f"{len(records)} clients, of which {sum(record.has_left for record in records)} left")
    print(f"idle: {sum(idle_seconds) / sum(total_seconds):.2%}, longest wait {max(map(max, gaps)):.2f} s")
    print("idle per client, p50 p99:", np.percentile(np.divide(idle_seconds, total_seconds), [50, 99]))
    print("seconds to the first batch, p50 p99:", np.percentile(starts, [50, 99]))
    for cause, samples in sorted(waits.items()):
        print(
            f"  {sum(samples) / sum(total_seconds):.3%} {cause}: {np.greater(samples, 0.1).sum()} waits over "
            f"0.1 s, {np.greater(samples, 1.0).sum()} over 1 s, longest {max(samples):.1f} s"
        )
    remaining_seconds = sum(idle_seconds) - sum(map(sum, waits.values()))
    print(f"  {remaining_seconds / sum(total_seconds):.3%} late timers of the load processes")
    slow_calls = collections.Counter(name for record in records for name, _, _ in record.slow_calls)
    print(f"over {MIN_SLOW_CALL_SECONDS:g} s:", dict(slow_calls.most_common(12)))


def check_run(cluster, directory, max_clock_skew_seconds):
    records = read_client_records(directory)
    history = merge_recordings(directory.rglob("*.calls"))
    report = check_history(history, max_clock_skew_seconds=max_clock_skew_seconds)
    check_training(
        report,
        get_listed_updates(history),
        {update_id: texts for record in records for update_id, texts in record.trained_texts.items()},
        {text for r in records if not r.has_left for text in create_texts(r.client, len(records))},
        {FAKE_TENSOR_NAME: np.load(next(directory.rglob("model.npy")))},
        cluster.read_config().plan.fake_trainer_seed,
    )
    print(f"{len(history)} calls: {report}")
    raise SystemExit(bool(report.violation_count))


async def run_command(arguments, cluster):
    async with cluster.connect_as_operator() as router:
        command = run_clients if arguments.command == "run" else record_final_state
        await command(arguments, Testbed(cluster, router, {}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "finish", "summarize", "check"])
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--clients", type=int, default=4000, help="of all processes")
    parser.add_argument("--process-index", type=int, default=0)
    parser.add_argument("--process-count", type=int, default=1)
    parser.add_argument("--start-time", type=float, default=time.time(), help="Unix time")
    parser.add_argument("--departures-per-hour", type=float, default=0.1, help="per client")
    parser.add_argument("--max-clock-skew-seconds", type=float, default=0.0, help="as measured in the run")
    arguments = parser.parse_args()
    _, max_open_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_open_files, max_open_files))
    cluster = ClusterDirectory(arguments.cluster_directory)
    if arguments.command == "summarize":
        summarize_run(arguments.output_directory)
    elif arguments.command == "check":
        check_run(cluster, arguments.output_directory, arguments.max_clock_skew_seconds)
    else:
        uvloop.run(run_command(arguments, cluster))


if __name__ == "__main__":
    main()
