"""The outage scenario: half of the members vanish at once, and the others have some of their records queued.

The survivors register after the grants, are busy, and have not asked for those records. Each takeover is
measured from the last moment at which the ledger was seen to have the victim's session.
"""

import asyncio
import logging
import os
import signal
import time
from typing import SupportsInt

import numpy as np

from bodega.bench.options import BenchOptions
from bodega.bench.outage_members import BLOCK_SHIFT, OutageConfig, OutageLog, OutagePlan, OutageWorker
from bodega.bench.population import get_session_count
from bodega.bench.testbed import Testbed, read_peak_mebibytes, start_testbed
from bodega.bench.workers import Worker, start_workers
from bodega.bench.workload import IdArray, compute_tags
from bodega.cluster.health.status import poll_cluster
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.records.tags import TAG_BYTES, decode_tags
from bodega.protocol.topology import ProcessRole

logger = logging.getLogger(__name__)

_DEFAULT_RECORD_COUNT = 15_000
_DEADLINE_SECONDS = 30.0  # Of P4.
_TIMEOUT_SECONDS = 45.0  # After the last expiry. Later takeovers count as missing.
_POLL_SECONDS = 0.5
_STATUS_SECONDS = 4.0  # Between the polls of the counters before the first expiry.
_KILLED_NODE = "server-1"


class _Takeovers:
    def __init__(self, record_ids: IdArray, shard_count: int) -> None:
        words = compute_tags(record_ids, shard_count)[:, 0]  # They are distinct.
        self.victims = (record_ids[words.argsort()] >> np.uint64(BLOCK_SHIFT)).astype(np.intp)
        self.win_times = np.full(len(words), np.inf)
        self._words = np.sort(words)
        self._grants = [np.zeros((0, 2), np.int64)]  # Rows of a tag's index and a session id.

    def count_second_grants(self) -> int:
        """No survivor is idle, so none has a reason to give a claim back."""
        indexes = np.unique(np.concatenate(self._grants), axis=0)[:, 0]
        return len(indexes) - len(np.unique(indexes))

    async def collect_wins(self, workers: list[Worker]) -> list[OutageLog]:
        logs = await asyncio.gather(*(worker.call_method(OutageWorker.take_log) for worker in workers))
        if wins := [win for log in logs for win in log.wins]:
            win_times, session_ids, parts = zip(*wins, strict=True)
            words, counts = decode_tags(b"".join(parts))[:, 0], [len(part) // TAG_BYTES for part in parts]
            indexes = np.minimum(self._words.searchsorted(words), len(self._words) - 1)
            is_waiting = self._words[indexes] == words
            np.minimum.at(self.win_times, indexes[is_waiting], np.repeat(win_times, counts)[is_waiting])
            self._grants += [np.column_stack([indexes, np.repeat(session_ids, counts)])[is_waiting]]
        return logs


async def run_outage(options: BenchOptions) -> dict[str, object]:
    outage, session_count = options.outage, max(2, get_session_count(options))
    survivor_count = min(outage.survivor_count or session_count // 2, session_count - 1)
    record_count = options.record_count or _DEFAULT_RECORD_COUNT
    plan = OutagePlan(
        session_count - survivor_count,
        record_count,
        round(options.shared_fraction * record_count),
        min(outage.waiting_record_count, record_count),
        outage.dead_holder_count,
        outage.live_holder_count,
    )
    client_cpus = options.choose_client_cpus()
    worker_count = min(session_count, len(client_cpus or ()) or options.choose_worker_count(16))
    async with start_testbed(options, flush_when_idle=False) as testbed:
        victims = list(enumerate(testbed.create_members(plan.victim_count)))
        survivors = list(enumerate(testbed.create_members(survivor_count)))
        configs = [
            OutageConfig(
                plan, dict(victims[i::worker_count]), dict(survivors[i::worker_count]), options.client
            )
            for i in range(worker_count)
        ]
        async with start_workers(OutageWorker, configs, client_cpus) as workers:
            logger.info("%d victims claim %d records each", plan.victim_count, record_count)
            await asyncio.gather(*(worker.call_method(OutageWorker.start_victims) for worker in workers))
            logger.info("%d survivors join", survivor_count)
            await asyncio.gather(*(worker.call_method(OutageWorker.start_survivors) for worker in workers))
            takeovers = _Takeovers(plan.list_waiting_ids(range(survivor_count)), len(testbed.shard_groups))
            return await _measure_outage(testbed, workers, plan, takeovers, outage.kills_server)


async def _measure_outage(
    testbed: Testbed, workers: list[Worker], plan: OutagePlan, takeovers: _Takeovers, kills_server: bool
) -> dict[str, object]:
    start_logs = await takeovers.collect_wins(workers)
    logger.info("the victims vanish")
    expiry_times = np.full(plan.victim_count, time.monotonic())
    await asyncio.gather(*(worker.call_method(OutageWorker.kill_victims) for worker in workers))
    start_poll, poll_time = await poll_cluster(testbed.router), time.monotonic()
    while (live_count := await _observe_victims(testbed, expiry_times)) == plan.victim_count:
        if time.monotonic() > poll_time + _STATUS_SECONDS:
            start_poll, poll_time = await poll_cluster(testbed.router), time.monotonic()
        await asyncio.sleep(_POLL_SECONDS)
    start_totals = testbed.sum_shard_metrics(start_poll)
    if kills_server:
        _kill_server(testbed)
    start_cpu_seconds = testbed.read_cpu_seconds()
    while live_count:
        await asyncio.sleep(_POLL_SECONDS)
        live_count = await _observe_victims(testbed, expiry_times)
    while True:
        logs, end_time = await takeovers.collect_wins(workers), time.monotonic()
        if np.isfinite(takeovers.win_times).all() or end_time > expiry_times.max() + _TIMEOUT_SECONDS:
            break
        await asyncio.sleep(_POLL_SECONDS)
    cpu_seconds = {
        role: total - start_cpu_seconds[role] for role, total in testbed.read_cpu_seconds().items()
    }
    delays = np.minimum(takeovers.win_times, end_time) - expiry_times[takeovers.victims]
    is_won = np.isfinite(takeovers.win_times)
    mismatches: dict[str, SupportsInt] = {
        "not_taken_over": np.count_nonzero(~is_won),
        "late_takeover": np.count_nonzero((delays > _DEADLINE_SECONDS) & is_won),
        "granted_twice": takeovers.count_second_grants(),
        "granted_before_expiry": np.count_nonzero(delays < 0),
        "unclaimed_tag_not_won": sum(log.lost_victim_tag_count for log in logs),
        "healthy_session_expired": sum(log.lost_lease_count for log in logs),
    }
    violations = {kind: int(count) for kind, count in mismatches.items() if count}
    totals = testbed.sum_shard_metrics(await poll_cluster(testbed.router))
    for group in testbed.shard_groups:  # The counters of a killed server are missing from the last poll.
        for replica in start_poll.get_replicas(group):
            if replica.process_name in testbed.pids:
                totals.subtract({name: round(value) for name, value in replica.metrics.items()})
    return {
        "takeover_max_seconds": float(delays.max()),
        "takeover_p99_seconds": float(np.percentile(delays, 99)),
        "takeover_p50_seconds": float(np.median(delays)),
        "expiry_spread_seconds": float(np.ptp(expiry_times)),
        "freed_record_count": plan.victim_count * plan.record_count,
        "waiting_record_count": len(delays),
        "notice_bytes": sum(log.notice_bytes for log in logs),
        "claimed_tag_count": sum(
            b.claimed_tag_count - a.claimed_tag_count for a, b in zip(start_logs, logs, strict=True)
        ),
        "registry_cpu_seconds": cpu_seconds[ProcessRole.REGISTRY],
        "gateway_cpu_seconds": cpu_seconds[ProcessRole.GATEWAY],
        "index_read_count": totals["registrants_index_search_read_count"],
        "index_read_bytes": totals["registrants_index_searched_bytes"],
        "earlier_index_read_bytes": start_totals["registrants_index_searched_bytes"],
        "holder_cache_bytes": start_totals["holder_cache_bytes"],
        "peak_process_mebibytes": max(map(read_peak_mebibytes, testbed.pids.values())),
        "violation_count": sum(violations.values()),
        "violations": violations,
    }


async def _observe_victims(testbed: Testbed, last_seen_times: np.typing.NDArray[np.float64]) -> int:
    """Return how many victims still have a session. They are the first members."""
    start_time = time.monotonic()
    summary = await testbed.router.call_leader(GetLedgerSummary())
    indexes = [s.member_number - 1 for s in summary.sessions if s.member_number <= len(last_seen_times)]
    last_seen_times[indexes] = start_time
    return len(set(indexes))


def _kill_server(testbed: Testbed) -> None:
    logger.info("killing %s", _KILLED_NODE)
    for name, process in testbed.router.topology.processes.items():
        if process.node == _KILLED_NODE:
            os.kill(testbed.pids.pop(name), signal.SIGKILL)
