"""The crowd scenario: what thousands of production clients cost the servers at a realistic training rate.

Durations are multiples of `duration_seconds`. By default the clients join over 90 s, submit every 30 s, and
are measured for 60 s once they have registered their 40,000 records each.
"""

import asyncio
import logging
import os
import time

import msgspec
import numpy as np

from bodega.bench.crowd_clients import (
    RECORDS_PER_SECOND,
    CrowdConfig,
    CrowdLog,
    CrowdMember,
    CrowdWorker,
    draw_record_ids,
)
from bodega.bench.options import BenchOptions
from bodega.bench.population import get_session_count
from bodega.bench.steady import compare_totals
from bodega.bench.testbed import Testbed, start_testbed
from bodega.bench.workers import Worker, start_workers
from bodega.bench.workload import compute_preloaded_ids
from bodega.protocol.ledger_messages import AcceptedUpdate, ListUpdates
from bodega.protocol.topology import ProcessRole

logger = logging.getLogger(__name__)

_SHARD_COUNT = 139  # Of the capacity plan.
_REGISTRY_PROCESS_COUNT = 4  # Per node.
_CHURN_PER_SECOND = 0.1 / 3600
_CLIENTS_PER_WORKER = 250
_JOIN_FRACTION, _UPDATE_FRACTION, _WINDOW_FRACTION, _CORPUS_FRACTION = 7.5, 2.5, 5.0, 200 / 3
_MAX_RUN_FRACTION = 45.0


async def run_crowd(options: BenchOptions) -> dict[str, object]:
    options = msgspec.structs.replace(
        options,
        shard_count=options.shard_count or _SHARD_COUNT,
        registry_process_count=min(_REGISTRY_PROCESS_COUNT, max(1, len(os.sched_getaffinity(0)) // 6)),
    )
    async with start_testbed(options) as testbed:
        cpu_count = len(options.choose_client_cpus() or os.sched_getaffinity(0))
        worker_count = min(cpu_count, -(-get_session_count(options) // _CLIENTS_PER_WORKER))
        configs = plan_workers(testbed, options, worker_count)
        async with start_workers(CrowdWorker, configs, options.choose_client_cpus()) as workers:
            idle_figures = await _measure_window(testbed, workers, min(5.0, options.duration_seconds))
            registration_seconds = await _register_clients(workers, configs[0], options)
            await asyncio.sleep(_UPDATE_FRACTION * options.duration_seconds)
            logger.info("measuring")
            start_time = time.monotonic()
            figures = await _measure_window(testbed, workers, _WINDOW_FRACTION * options.duration_seconds)
            end_time = time.monotonic()
            logger.info("stopping the clients and checking the answers")
            logs = await asyncio.gather(*(worker.call_method(CrowdWorker.stop_clients) for worker in workers))
        violations = await find_violations(testbed, logs, configs[0])
    start_times = np.concatenate([log.claim_start_times for log in logs])
    latencies = np.concatenate([log.claim_latencies for log in logs])
    latencies = latencies[(start_time <= start_times) & (start_times < end_time)]
    p50, p99 = (1000 * np.percentile(latencies if len(latencies) else [0.0], [50, 99])).tolist()
    return {
        **figures,
        "claim_p99_ms": p99,
        "claim_p50_ms": p50,
        "claims_per_second": len(latencies) / (end_time - start_time),
        "violation_count": sum(violations.values()),
        "violations": violations,
        "idle_server_cores": idle_figures["server_cores"],
        "registration_seconds": registration_seconds,
        "session_count": get_session_count(options),
        "shard_count": options.shard_count,
    }


def plan_workers(testbed: Testbed, options: BenchOptions, worker_count: int) -> list[CrowdConfig]:
    """Each client that is killed is replaced by a new one."""
    client_count, unit_seconds = get_session_count(options), options.duration_seconds
    join_seconds = _JOIN_FRACTION * unit_seconds
    kill_times = np.arange(
        join_seconds, _MAX_RUN_FRACTION * unit_seconds, 1 / (_CHURN_PER_SECOND * client_count)
    )
    join_times = [*np.linspace(0, join_seconds, client_count, endpoint=False).tolist(), *kill_times.tolist()]
    members = [
        CrowdMember(number, credentials, join_times[number])
        for number, credentials in enumerate(testbed.create_members(len(join_times)))
    ]
    victims = np.random.default_rng(options.seed).permutation(client_count).tolist()
    for number, kill_seconds in zip(victims, kill_times.tolist(), strict=False):
        members[number].kill_seconds = kill_seconds
    record_count = round(RECORDS_PER_SECOND * _CORPUS_FRACTION * unit_seconds)
    return [
        CrowdConfig(
            members[index::worker_count],
            record_count,
            client_count * record_count,
            options.shared_fraction,
            max(1, round(RECORDS_PER_SECOND * _UPDATE_FRACTION * unit_seconds)),
            options.seed,
            options.client,
        )
        for index in range(worker_count)
    ]


async def _register_clients(workers: list[Worker], config: CrowdConfig, options: BenchOptions) -> float:
    logger.info("%d clients join", get_session_count(options))
    start_time = time.monotonic()
    await asyncio.gather(*(worker.call_method(CrowdWorker.start_clients) for worker in workers))
    expected_count = 0.99 * get_session_count(options) * config.record_count
    while True:
        await asyncio.sleep(min(2.0, options.duration_seconds))
        progress = await asyncio.gather(*(w.call_method(CrowdWorker.get_progress) for w in workers))
        if sum(part.registered_count for part in progress) >= expected_count:
            return time.monotonic() - start_time


async def _measure_window(testbed: Testbed, workers: list[Worker], seconds: float) -> dict[str, float]:
    async def read_totals() -> dict[str, float]:
        progress = await asyncio.gather(*(w.call_method(CrowdWorker.get_progress) for w in workers))
        return {
            "time": time.monotonic(),
            "trained": sum(part.trained_count for part in progress),
            "load": sum(part.cpu_seconds for part in progress),
            **{role.value: cpu_seconds for role, cpu_seconds in testbed.read_cpu_seconds().items()},
        }

    start_totals = await read_totals()
    await asyncio.sleep(seconds)
    totals = {name: total - start_totals[name] for name, total in (await read_totals()).items()}
    rates = {name: total / totals["time"] for name, total in totals.items()}
    server_cores = sum(rates[role] for role in ProcessRole)
    return {
        "records_per_second": rates["trained"],
        "server_cores": server_cores,
        "server_cpu_seconds_per_million": server_cores / max(rates["trained"], 1.0) * 1e6,
        **{f"{name.replace('-', '_')}_cores": rates[name] for name in (*ProcessRole, "load")},
    }


async def find_violations(
    testbed: Testbed,
    logs: list[CrowdLog],
    config: CrowdConfig,
    preloaded_done_count: int = 0,
    other_totals: tuple[int, int] = (0, 0),
) -> dict[str, int]:
    """The ledger names the accepted updates, and the clients what they trained for each.

    `other_totals` are the count and id sum of the records that members outside the crowd had accepted.
    """
    updates: list[AcceptedUpdate] = []
    while page := await testbed.router.call_leader(ListUpdates(len(updates))):
        updates += page
    submitted = {update_id: data for log in logs for update_id, data in log.record_ids.items()}
    record_ids = np.frombuffer(
        b"".join(submitted.get(update.update_id, b"") for update in updates), np.uint64
    )
    confirmed_ids = {update_id for log in logs for update_id in log.accepted_update_ids}
    other_count, other_id_sum = other_totals
    record_count, shard_count = len(record_ids) + other_count, len(testbed.shard_groups)
    rows = np.array([0, preloaded_done_count // shard_count])
    first_done_id, end_done_id = compute_preloaded_ids(rows, 0, shard_count)
    sorted_ids = np.sort(np.append(record_ids, np.uint64(2**64 - 1)))  # A sentinel for `searchsorted`.
    skipped_count = 0
    for number in (number for log in logs for number in log.finished_numbers):
        ids = draw_record_ids(number, config, shard_count)
        ids = np.sort(ids[(ids < first_done_id) | (ids >= end_done_id)])
        skipped_count += int(np.count_nonzero(sorted_ids[sorted_ids.searchsorted(ids)] != ids))
    mismatches = {
        "trained_twice": int(np.count_nonzero(sorted_ids[1:] == sorted_ids[:-1])),
        "done_record_trained": int(
            np.count_nonzero((record_ids >= first_done_id) & (record_ids < end_done_id))
        ),
        "record_skipped": skipped_count,
        "accepted_update_missing": len(confirmed_ids.difference(update.update_id for update in updates)),
        "record_never_submitted": abs(sum(update.record_count for update in updates) - record_count),
        "healthy_session_expired": sum(log.lost_lease_count for log in logs),
        **await compare_totals(testbed, record_count, (int(record_ids.sum()) + other_id_sum) % 2**64),
    }
    return {kind: count for kind, count in mismatches.items() if count}
