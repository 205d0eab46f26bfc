"""The steady scenario: peak throughput and its cost in a closed loop, then latency in an open loop."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import AsyncIterator

import msgspec
import numpy as np

from bodega.bench.answers import AnswerLog, check_answers
from bodega.bench.load import LoadConfig, LoadPhase, PhaseResult, SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed, start_testbed
from bodega.bench.workers import Worker, start_workers
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.cluster.health.status import fetch_status
from bodega.cluster.model import fetch_model
from bodega.cluster.planning.machines import SERVER_ROLES
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.topology import ProcessRole
from bodega.tagging.tagger import Tagger
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

logger = logging.getLogger(__name__)

DEFAULT_SESSION_COUNT = 96

_WARMUP_SECONDS = 1.0
_LATENCY_DURATION_FRACTION = 0.5
_START_DELAY_SECONDS = 0.05
_SETTLE_TIMEOUT_SECONDS = 120.0
_SAVE_TIMEOUT_SECONDS = 10.0
_KEY_SERVICE_RECORD_COUNT = 50_000  # At least 15 ticks of the CPU clock.


class PhaseTotals(msgspec.Struct):
    elapsed_seconds: float  # Until the last record was settled.
    results: list[PhaseResult]

    def sum_field(self, name: str) -> float:
        return float(sum(getattr(result, name) for result in self.results))

    def compute_latency_ms(self, percentile: float) -> float:
        latencies = [latency for result in self.results for latency in result.claim_latencies]
        return 1000 * float(np.percentile(latencies or [0.0], percentile))


@contextlib.asynccontextmanager
async def start_steady_load(
    testbed: Testbed, options: BenchOptions, session_count: int
) -> AsyncIterator[list[Worker]]:
    worker_count = min(options.choose_worker_count(), session_count)
    bounds = [session_count * index // worker_count for index in range(worker_count + 1)]
    configs = [
        LoadConfig(options, testbed.create_members(stop - start), start)
        for start, stop in itertools.pairwise(bounds)
    ]
    async with start_workers(SteadyLoad, configs, options.choose_client_cpus()) as workers:
        yield workers


async def run_phase(
    workers: list[Worker], duration_seconds: float, claims_per_second: float | None = None
) -> PhaseTotals:
    """Run the load in a closed loop, or at `claims_per_second` in all, until every record is settled."""
    worker_rate = None if claims_per_second is None else claims_per_second / len(workers)
    phase = LoadPhase(time.monotonic() + _START_DELAY_SECONDS, duration_seconds, worker_rate)
    try:
        async with asyncio.timeout(2 * duration_seconds + _SETTLE_TIMEOUT_SECONDS):
            results = await asyncio.gather(
                *(worker.call_method(SteadyLoad.run_phase, phase) for worker in workers)
            )
    except TimeoutError:
        raise OutcomeUnknownError(
            f"records are unsettled over {_SETTLE_TIMEOUT_SECONDS:g} s after the load"
        ) from None
    return PhaseTotals(max(result.end_time for result in results) - phase.start_time, results)


async def find_violations(testbed: Testbed, logs: list[AnswerLog]) -> dict[str, int]:
    """Check the answers against each other, the shards' counts of done tags and the model."""
    result = await asyncio.to_thread(check_answers, logs)
    return result.violations | await compare_totals(
        testbed, result.distinct_record_count, result.accepted_id_sum
    )


async def compare_totals(testbed: Testbed, record_count: int, record_id_sum: int) -> dict[str, int]:
    """Return the mismatches between the accepted records and the shards' counts or a `sum` model."""
    model_sums = expected_sums = [record_count, record_id_sum]
    if testbed.cluster.read_config().plan.manifest.aggregation == Aggregation.SUM:
        model_sums = (await fetch_model(testbed.cluster))[FAKE_TENSOR_NAME].view(np.uint64)[:2].tolist()
    deadline = time.monotonic() + _SAVE_TIMEOUT_SECONDS  # The shards save an update after the ledger.
    while True:
        done_count = (await fetch_status(testbed.cluster)).done_tag_count or 0
        if done_count >= record_count or time.monotonic() > deadline:
            break
    mismatches = {
        "done_tag_count_differs": abs(done_count - record_count),
        "model_differs": int(model_sums != expected_sums),
    }
    return {kind: count for kind, count in mismatches.items() if count}


async def run_steady(options: BenchOptions) -> dict[str, object]:
    session_count = options.session_count or DEFAULT_SESSION_COUNT
    async with (
        start_testbed(options) as testbed,
        start_steady_load(testbed, options, session_count) as workers,
    ):
        await run_phase(workers, min(_WARMUP_SECONDS, options.duration_seconds))
        logger.info("peak load for %g s", options.duration_seconds)
        start_cpu_seconds = testbed.read_cpu_seconds()
        peak = await run_phase(workers, options.duration_seconds)
        metrics = testbed.sum_shard_metrics(await testbed.wait_until_quiescent())
        cpu_seconds = {
            role: total - start_cpu_seconds[role] for role, total in testbed.read_cpu_seconds().items()
        }
        record_count, newly_done_count = (
            peak.sum_field("settled_record_count"),
            peak.sum_field("newly_done_count"),
        )
        records_per_second = record_count / peak.elapsed_seconds

        latency_seconds = options.duration_seconds * _LATENCY_DURATION_FRACTION
        logger.info("open loop at %.0f records/s for %g s", records_per_second / 2, latency_seconds)
        half = await run_phase(workers, latency_seconds, records_per_second / 2 / options.claim_size)

        logger.info("checking the answers")
        logs = await asyncio.gather(*(worker.call_method(SteadyLoad.get_answer_log) for worker in workers))
        violations, key_service_cost = await asyncio.gather(
            find_violations(testbed, logs), _measure_key_service(testbed)
        )
        server_cpu_seconds = sum(cpu_seconds[role] for role in SERVER_ROLES)
        millions = record_count / 1e6
        return {
            "records_per_second": records_per_second,
            "server_cpu_seconds_per_million": server_cpu_seconds / millions,
            "claim_p99_ms": half.compute_latency_ms(99),
            "violation_count": sum(violations.values()),
            "violations": violations,
            "newly_done_per_second": newly_done_count / peak.elapsed_seconds,
            "server_cpu_seconds_per_million_newly_done": server_cpu_seconds / max(newly_done_count, 1) * 1e6,
            "updates_per_second": peak.sum_field("update_count") / peak.elapsed_seconds,
            "registry_cpu_seconds_per_million": cpu_seconds[ProcessRole.REGISTRY] / millions,
            "gateway_cpu_seconds_per_million": cpu_seconds[ProcessRole.GATEWAY] / millions,
            "store_cpu_seconds_per_million": cpu_seconds[ProcessRole.STORE] / millions,
            "aggregator_cpu_seconds_per_million": cpu_seconds[ProcessRole.AGGREGATOR] / millions,
            "key_service_cpu_seconds_per_million": key_service_cost,
            "load_cpu_seconds_per_million": peak.sum_field("cpu_seconds") / millions,
            "claim_p50_ms": half.compute_latency_ms(50),
            "claim_max_ms": half.compute_latency_ms(100),
            "open_loop_records_per_second": half.sum_field("settled_record_count") / half.elapsed_seconds,
            "peak_claim_p99_ms": peak.compute_latency_ms(99),
            "record_count": int(record_count),
            "index_merge_count": metrics["done_index_merge_count"] + metrics["registrants_index_merge_count"],
            "session_count": session_count,
            "shard_count": len(testbed.shard_groups),
            "filesystem": testbed.get_filesystem_type(),
        }


async def _measure_key_service(testbed: Testbed) -> float:
    """Return its CPU seconds per million records. The load is pre-tagged, so this tags a separate sample."""
    (credentials,) = testbed.create_members(1)
    router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(router.close)
        tagger = await stack.enter_async_context(Tagger(credentials, router, 2))
        await tagger.compute_test_tag()
        start_cpu_seconds = testbed.read_cpu_seconds()[ProcessRole.KEY_SERVICE]
        await tagger.compute_record_keys(
            [b"record %d" % number for number in range(_KEY_SERVICE_RECORD_COUNT)]
        )
        cpu_seconds = testbed.read_cpu_seconds()[ProcessRole.KEY_SERVICE] - start_cpu_seconds
    return cpu_seconds / _KEY_SERVICE_RECORD_COUNT * 1e6
