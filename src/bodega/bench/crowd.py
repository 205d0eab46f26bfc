"""The crowd scenario: what thousands of production clients cost the servers at a realistic training rate.

1. All members join at once and register their pre-tagged corpora, which saturates the servers.
2. They train, and 10% of them are killed per hour.
3. They train on, while the replacements of the killed ones tag and register as many records from raw text.

Durations are multiples of `duration_seconds`. By default a member submits every 30 s, and the last two
phases take 30 s and 45 s.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from bodega.bench.crowd_check import find_violations
from bodega.bench.crowd_clients import (
    RECORDS_PER_SECOND,
    CrowdConfig,
    CrowdLog,
    CrowdMember,
    CrowdProgress,
    CrowdWorker,
)
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.options import BenchOptions
from bodega.bench.population import get_session_count
from bodega.bench.testbed import Testbed, start_testbed
from bodega.bench.workers import Worker, start_workers
from bodega.protocol.topology import ProcessRole

logger = logging.getLogger(__name__)


class CrowdShape(NamedTuple):
    shard_count: int
    registry_process_count: int  # Per node, unless the servers are pinned.
    join_fraction: float  # The members start within this many `duration_seconds`.
    corpus_fraction: float  # Training a whole corpus would take this many.


CROWD_SHAPES = {
    "large-corpora": CrowdShape(67, 2, 2.5, 250.0),  # 150,000 records, of which 1,500 per shard are unique.
    "many-shards": CrowdShape(139, 4, 7.5, 200 / 3),  # 40,000 records, of which 190 per shard are unique.
}

_CHURN_PER_SECOND = 0.1 / 3600
_CLIENTS_PER_WORKER = 200
_UPDATE_FRACTION, _TRAINING_FRACTION, _JOINING_FRACTION, _MAX_RUN_FRACTION = 2.5, 2.5, 3.75, 150.0
# The joiners start within this part of their phase, so that all of their work falls into it.
_JOINER_START_FRACTION = 0.7
FIRST_TEXT_SHARED_ID = 2**39  # Raw text gets other tags than a pre-tagged record, so it needs other ids.


class _Window(NamedTuple):
    start_time: float
    end_time: float
    rates: dict[str, float]  # Of each field of CrowdProgress, and of each role's CPU seconds.

    @property
    def server_cores(self) -> float:
        return sum(self.rates[role] for role in ProcessRole)

    def describe_cores(self, prefix: str) -> dict[str, float]:
        return {
            f"{prefix}server_cores": self.server_cores,
            **{f"{prefix}{role.replace('-', '_')}_cores": self.rates[role] for role in ProcessRole},
            f"{prefix}load_cores": self.rates["cpu_seconds"],
        }


async def run_crowd(options: BenchOptions) -> dict[str, object]:
    shape, unit_seconds = CROWD_SHAPES[options.crowd_shape], options.duration_seconds
    options = msgspec.structs.replace(
        options,
        shard_count=options.shard_count or shape.shard_count,
        registry_process_count=min(shape.registry_process_count, max(1, (os.cpu_count() or 1) // 6)),
    )
    client_cpus = options.choose_client_cpus()
    cpu_count = len(client_cpus or os.sched_getaffinity(0))
    async with start_testbed(options, flush_when_idle=False) as testbed:
        worker_count = min(cpu_count, -(-get_session_count(options) // _CLIENTS_PER_WORKER))
        configs = plan_workers(testbed, options, worker_count, replace_killed=False)
        joiner_configs = _plan_joiners(testbed, options, configs[0])
        async with start_workers(CrowdWorker, configs + joiner_configs, client_cpus) as workers:
            idle = await _measure_window(testbed, workers, min(5.0, unit_seconds))
            logger.info("%d clients join", get_session_count(options))
            await asyncio.gather(*(w.call_method(CrowdWorker.start_clients) for w in workers[:worker_count]))
            join = await _measure_window(testbed, workers, 0.0)
            logger.info("they registered %.0f tags per second", join.rates["registered_count"])
            await asyncio.gather(testbed.wait_for_merges(), asyncio.sleep(unit_seconds))
            training = await _measure_window(testbed, workers, _TRAINING_FRACTION * unit_seconds)
            logger.info("training alone takes %.2f server cores", training.server_cores)
            await asyncio.gather(*(w.call_method(CrowdWorker.start_clients) for w in workers[worker_count:]))
            mixed = await _measure_window(testbed, workers, _JOINING_FRACTION * unit_seconds)
            logger.info("stopping the clients and checking the answers")
            logs = await asyncio.gather(*(worker.call_method(CrowdWorker.stop_clients) for worker in workers))
        violations = await find_violations(testbed, logs)
    # If the joiners fall behind, the lower rate keeps their cost from being spread over more records.
    record_rate = max(1.0, min(mixed.rates["trained_count"], mixed.rates["registered_count"]))
    return {
        "server_cpu_seconds_per_million": mixed.server_cores / record_rate * 1e6,
        "records_per_second": mixed.rates["trained_count"],
        "tagged_records_per_second": mixed.rates["registered_count"],
        **mixed.describe_cores(""),
        "training_records_per_second": training.rates["trained_count"],
        **training.describe_cores("training_"),
        "trainer_idle_fraction": mixed.rates["idle_seconds"] / get_session_count(options),
        "registered_tags_per_second": join.rates["registered_count"],
        "registration_seconds": join.end_time - join.start_time,
        **join.describe_cores("join_"),
        **_describe_latencies(logs[:worker_count], join, mixed),
        "idle_server_cores": idle.server_cores,
        "session_count": get_session_count(options),
        "shard_count": options.shard_count,
        "violation_count": sum(violations.values()),
        "violations": violations,
    }


def plan_workers(
    testbed: Testbed, options: BenchOptions, worker_count: int, replace_killed: bool = True
) -> list[CrowdConfig]:
    """Plan the members with pre-tagged records."""
    client_count, unit_seconds = get_session_count(options), options.duration_seconds
    shape = CROWD_SHAPES[options.crowd_shape]
    join_seconds = shape.join_fraction * unit_seconds
    kill_interval_seconds = 1 / (_CHURN_PER_SECOND * client_count)
    kill_times = np.arange(join_seconds, _MAX_RUN_FRACTION * unit_seconds, kill_interval_seconds).tolist()
    join_times = np.linspace(0, join_seconds, client_count, endpoint=False).tolist()
    join_times += kill_times if replace_killed else []
    members = [
        CrowdMember(number, credentials, join_times[number])
        for number, credentials in enumerate(testbed.create_members(len(join_times)))
    ]
    victims = np.random.default_rng(options.seed).permutation(client_count).tolist()
    for number, kill_seconds in zip(victims, kill_times, strict=False):
        members[number].kill_seconds = kill_seconds
    record_count = options.record_count or round(RECORDS_PER_SECOND * shape.corpus_fraction * unit_seconds)
    corpus = CorpusSpec(record_count, client_count * record_count, options.shared_fraction, options.seed)
    update_size = max(1, round(RECORDS_PER_SECOND * _UPDATE_FRACTION * unit_seconds))
    return [
        CrowdConfig(members[index::worker_count], corpus, update_size, options.client)
        for index in range(worker_count)
    ]


def _plan_joiners(testbed: Testbed, options: BenchOptions, crowd_config: CrowdConfig) -> list[CrowdConfig]:
    """Plan one process per joiner. Together they bring as many records as the crowd trains meanwhile."""
    client_count, window_seconds = get_session_count(options), _JOINING_FRACTION * options.duration_seconds
    joiner_count = max(1, round(_CHURN_PER_SECOND * client_count * window_seconds))
    corpus = msgspec.structs.replace(
        crowd_config.corpus,
        record_count=math.ceil(RECORDS_PER_SECOND * client_count * window_seconds / joiner_count),
        first_shared_id=FIRST_TEXT_SHARED_ID,
    )
    text_directory = testbed.cluster.path / "joiners"
    text_directory.mkdir()
    interval_seconds = _JOINER_START_FRACTION * window_seconds / joiner_count
    return [
        msgspec.structs.replace(
            crowd_config,
            members=[CrowdMember(client_count + index, credentials, index * interval_seconds)],
            corpus=corpus,
            text_directory=str(text_directory),
        )
        for index, credentials in enumerate(testbed.create_members(joiner_count))
    ]


async def _measure_window(testbed: Testbed, workers: list[Worker], min_seconds: float) -> _Window:
    """Measure for `min_seconds`, and then until every started client has registered its corpus."""

    async def read_totals() -> dict[str, float]:
        parts = await asyncio.gather(*(w.call_method(CrowdWorker.get_progress) for w in workers))
        return {
            **{name: sum(getattr(part, name) for part in parts) for name in CrowdProgress.__struct_fields__},
            **{role.value: cpu_seconds for role, cpu_seconds in testbed.read_cpu_seconds().items()},
        }

    start_totals, start_time = await read_totals(), time.monotonic()
    await asyncio.sleep(min_seconds)
    while (totals := await read_totals())["registering_client_count"]:
        await asyncio.sleep(1.0)
    end_time = time.monotonic()
    rates = {name: (total - start_totals[name]) / (end_time - start_time) for name, total in totals.items()}
    return _Window(start_time, end_time, rates)


def _describe_latencies(logs: Sequence[CrowdLog], join: _Window, mixed: _Window) -> dict[str, float]:
    def select_latencies(kind: str, window: _Window) -> list[float]:
        return [
            latency
            for log in logs
            for start_time, latency in zip(
                getattr(log, f"{kind}_start_times"), getattr(log, f"{kind}_latencies"), strict=True
            )
            if window.start_time <= start_time < window.end_time
        ]

    def compute_percentile(values: list[float], percent: float) -> float:
        return float(np.percentile(values or [0.0], percent, method="higher"))

    claim_latencies = select_latencies("claim", mixed)
    urgent_latencies = select_latencies("urgent_claim", mixed)
    first_batch_seconds = [seconds for log in logs for seconds in log.first_batch_seconds]
    return {
        "first_batch_p99_seconds": compute_percentile(first_batch_seconds, 99),
        "join_submit_p99_seconds": compute_percentile(select_latencies("submit", join), 99),
        "join_claim_p99_seconds": compute_percentile(select_latencies("claim", join), 99),
        "join_urgent_claim_p99_seconds": compute_percentile(select_latencies("urgent_claim", join), 99),
        "urgent_claim_count": len(urgent_latencies),
        "urgent_claim_p99_ms": 1000 * compute_percentile(urgent_latencies, 99),
        "submit_p99_seconds": compute_percentile(select_latencies("submit", mixed), 99),
        "claim_p99_ms": 1000 * compute_percentile(claim_latencies, 99),
        "claim_p50_ms": 1000 * compute_percentile(claim_latencies, 50),
        "claims_per_second": len(claim_latencies) / (mixed.end_time - mixed.start_time),
    }
