"""The slow-server scenario: the model scenario's members go on while one server of nine is slow."""

import asyncio
import contextlib
import logging
import re
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from safetensors.numpy import save_file

from bodega.bench.crowd_check import find_violations
from bodega.bench.failover import wait_until_balanced
from bodega.bench.isolated_hosts import IsolatedHosts, check_requirements
from bodega.bench.model import check_model, plan_workers, scale_third_copy_delay, wait_for_aggregation
from bodega.bench.model_claim_probe import measure_claim_p99_ms
from bodega.bench.model_deltas import StandInModel
from bodega.bench.model_members import MAX_SPEED_RATIO, ModelLog, ModelWorker
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed, start_testbed
from bodega.bench.workers import start_workers
from bodega.cluster.health.status import iter_observations, poll_cluster
from bodega.node.slow_node import RELAPSE_SECONDS
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError, InputError
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole
from bodega.runtime.tasks import cancel_tasks

logger = logging.getLogger(__name__)

SLOWDOWNS = (
    *("disk", "iops", "link", "narrow-link", "loss", "sent-loss", "link-loss", "heavy-loss"),
    *("cpu", "pauses", "gateway", "outage"),
)
VICTIMS = ("leader", "aggregator", "follower")
PATTERNS = ("steady", "flapping", "site-lost", "second")
_DEFAULT_CASES = (
    *(f"{slowdown}:{victim}" for slowdown in SLOWDOWNS for victim in VICTIMS[:2]),
    *(f"{slowdown}:leader:{pattern}" for slowdown in ("disk", "link") for pattern in PATTERNS[1:]),
)
_SERVER_COUNT, _ZONE_COUNT, _SHARD_COUNT, _SESSION_COUNT = 9, 3, 9, 512
# The rates of the slow disk and link apply to this model. They are scaled to that of the run.
_TARGET_PARAMETER_COUNT = 168_000_000
_UPDATES_PER_SECOND = 6.67
_TASK_RECORD_COUNT = 100
_DISK_BYTES_PER_SECOND = 30 * 2**20
_DISK_OPERATIONS_PER_SECOND = 200
_LINK_BITS_PER_SECOND = 200_000_000
_NARROW_LINK_BITS_PER_SECOND = 1_000_000
_LOSS_PERCENT, _HEAVY_LOSS_PERCENT = 5, 20
_PAUSE_AND_RUN_SECONDS = (0.4, 0.1)
_CORE_COUNT = 0.1
_FLAP_SECONDS = 20.0
_SETTLE_SECONDS = 10.0
_RECOVERY_TIMEOUT_SECONDS = 120.0
_POLL_SECONDS = 1.0
_SLOW_NODE_PATTERN = re.compile(r"(server-\d+) (is slow|has a slow disk|loses packets)")
_COUNTER_NAMES = ("published_versions_total", "version_seconds_total", "repeated_bytes_total")
_LATENCY_KINDS = ("upload", "download", "fold", "claim", "settled_upload", "settled_download")


class Case(NamedTuple):
    slowdown: str
    victim: str = VICTIMS[0]
    pattern: str = PATTERNS[0]


def parse_case(text: str) -> Case:
    parts, choices = text.split(":"), (SLOWDOWNS, VICTIMS, PATTERNS)
    if len(parts) > len(choices) or any(p not in names for p, names in zip(parts, choices, strict=False)):
        raise InputError(f"--case expects {':'.join('|'.join(names) for names in choices)}, not {text!r}")
    return Case(*parts)


class Phase(msgspec.Struct):
    start_time: float
    end_time: float = 0.0
    claim_p99_seconds: float = 0.0
    fold_seconds: list[float] = []
    named_nodes: list[tuple[float, set[str]]] = []  # Each time at which `status` was read, and its answer.
    avoided_times: dict[str, float] = {}  # When each node was first seen to report a defect.
    repeated_byte_count: float = 0.0


class CaseResult(NamedTuple):
    node: str
    baseline: Phase
    phase: Phase
    first_node: str = ""  # With the pattern "second", the one that was slow during `baseline` too.


async def run_slow_server(options: BenchOptions) -> dict[str, object]:
    cases = list(dict.fromkeys(map(parse_case, options.cases or _DEFAULT_CASES)))
    check_requirements()
    task_seconds = options.model.active_member_count / _UPDATES_PER_SECOND
    store_settings = {"third_copy_delay_seconds": scale_third_copy_delay(task_seconds)}
    task_record_count = options.model.task_record_count or _TASK_RECORD_COUNT
    case_seconds = 2 * options.duration_seconds + _SETTLE_SECONDS + _RECOVERY_TIMEOUT_SECONDS
    task_count = MAX_SPEED_RATIO * (len(cases) + 1) * case_seconds / task_seconds  # No member needs as many.
    options = msgspec.structs.replace(
        options,
        record_count=options.record_count or round(task_count * task_record_count),
        server_count=options.server_count or _SERVER_COUNT,
        zone_count=options.zone_count or _ZONE_COUNT,
        shard_count=options.shard_count or _SHARD_COUNT,
        session_count=options.session_count or _SESSION_COUNT,
        registry_process_count=1,
        model=msgspec.structs.replace(
            options.model, task_seconds=task_seconds, task_record_count=task_record_count
        ),
        settings={**options.settings, "store": store_settings | options.settings.get("store", {})},
    )
    if options.zone_count == 1:
        raise InputError("--scenario slow-server needs --zones of 2 or more")
    model = StandInModel(options.model.parameter_count, options.model.get_tensor_count(), options.seed)
    with contextlib.ExitStack() as cleanup:
        hosts = IsolatedHosts(options.name_prefix, cleanup)
        directory = cleanup.enter_context(tempfile.TemporaryDirectory("", "bodega-bench-", options.directory))
        save_file(model.create_initial_weights(), model_path := Path(directory, "model.safetensors"))
        async with start_testbed(options, False, model_path, hosts) as testbed:
            configs = plan_workers(testbed, options, directory, killed_fraction=0.0)
            async with start_workers(ModelWorker, configs, options.choose_client_cpus()) as workers:
                await asyncio.gather(*(worker.call_method(ModelWorker.warm_up) for worker in workers))
                await asyncio.sleep(task_seconds)
                results = await _CaseRunner(testbed, hosts, options).run_cases(cases)
                logs = await asyncio.gather(*(w.call_method(ModelWorker.finish_measurement) for w in workers))
            await wait_for_aggregation(testbed)
            violations = await find_violations(testbed, [log.records for log in logs])
            violations |= await check_model(testbed, model, logs)
    figures = {":".join(case): _describe_case(result, logs) for case, result in results.items()}
    slow_figures = [row for name, row in figures.items() if not name.startswith("outage")] or [
        *figures.values()
    ]
    return {
        "violation_count": sum(violations.values()),
        "violations": violations,
        "throughput_ratio": min(row["throughput_ratio"] for row in slow_figures),
        **{
            name: max(row[name] for row in slow_figures)
            for name in (*(f"{kind}_p99_ratio" for kind in _LATENCY_KINDS), "status_delay_seconds")
        },
        "blamed_healthy_count": sum(row["blamed_healthy_count"] for row in figures.values()),
        "healthy": _describe_phase(next(iter(results.values())).baseline, logs),
        **figures,
    }


class _CaseRunner:
    def __init__(self, testbed: Testbed, hosts: IsolatedHosts, options: BenchOptions) -> None:
        self._testbed = testbed
        self._hosts = hosts
        self._duration_seconds = options.duration_seconds
        self._scale = options.model.parameter_count / _TARGET_PARAMETER_COUNT
        self._topology = testbed.router.topology

    async def run_cases(self, cases: list[Case]) -> dict[Case, CaseResult]:
        results: dict[Case, CaseResult] = {}
        await self._wait_for_recovery()
        healthy_phase = await self._measure_phase()
        for case in cases:
            node, baseline = self._choose_victim(case, await self._wait_for_recovery()), healthy_phase
            first_node = ""
            if any(node in result.phase.avoided_times for result in [*results.values()][-1:]):
                await asyncio.sleep(RELAPSE_SECONDS)  # Otherwise the last verdict would influence this one.
            logger.info("measuring %s on %s", ":".join(case), node)
            with contextlib.ExitStack() as outage:
                if case.pattern == "site-lost":
                    for lost_node in self._list_remote_site(node):
                        outage.enter_context(self._hosts.disconnect_host(lost_node))
                elif case.pattern == "second":
                    first_node = self._find_neighbour(node)
                    outage.enter_context(self._slow_down(case.slowdown, first_node))
                if case.pattern in ("site-lost", "second"):
                    await asyncio.sleep(_SETTLE_SECONDS)
                    baseline = await self._measure_phase()
                async with self._run_fault(case, node):
                    results[case] = CaseResult(node, baseline, await self._measure_phase(), first_node)
        return results

    def _choose_victim(self, case: Case, poll: StatusPoll) -> str:
        leader = poll.find_leader_name(LEDGER_GROUP, len(self._topology.replicas[LEDGER_GROUP]))
        active_names = [name for name, status in poll.statuses.items() if status.metrics.get("is_active")]
        leader_node, aggregator_node = (
            self._topology.processes[name or self._topology.replicas[LEDGER_GROUP][0]].node
            for name in (leader, min(active_names, default=None))
        )
        other_nodes = [node for node in self._hosts.addresses if node not in (leader_node, aggregator_node)]
        return (leader_node, aggregator_node, other_nodes[-1])[VICTIMS.index(case.victim)]

    def _find_neighbour(self, node: str) -> str:
        zones, others = self._topology.node_zones, [other for other in self._hosts.addresses if other != node]
        return min(others, key=lambda other: zones[other] != zones[node])

    def _list_remote_site(self, node: str) -> list[str]:
        zones = self._topology.node_zones
        zone = max(zones[other] for other in self._hosts.addresses if zones[other] != zones[node])
        return [other for other in self._hosts.addresses if zones[other] == zone]

    @contextlib.asynccontextmanager
    async def _run_fault(self, case: Case, node: str) -> AsyncIterator[None]:
        async def apply_fault() -> None:
            while True:
                with self._slow_down(case.slowdown, node):
                    await (asyncio.sleep(_FLAP_SECONDS) if case.pattern == "flapping" else asyncio.Future())
                await asyncio.sleep(_FLAP_SECONDS)

        async with asyncio.TaskGroup() as tasks:
            fault = tasks.create_task(apply_fault())
            yield
            fault.cancel()

    @contextlib.contextmanager
    def _slow_down(self, slowdown: str, node: str) -> Iterator[None]:
        hosts, peer = self._hosts, self._list_remote_site(node)[0]
        with {
            "disk": hosts.limit_disk(node, "bps", round(self._scale * _DISK_BYTES_PER_SECOND)),
            "iops": hosts.limit_disk(node, "iops", _DISK_OPERATIONS_PER_SECOND),
            "link": hosts.limit_link(node, round(self._scale * _LINK_BITS_PER_SECOND)),
            "narrow-link": hosts.limit_link(node, _NARROW_LINK_BITS_PER_SECOND),
            "sent-loss": hosts.drop_sent_packets(node, _LOSS_PERCENT),
            "heavy-loss": hosts.drop_packets(node, _HEAVY_LOSS_PERCENT),
            "pauses": hosts.pause_repeatedly(node, None, *_PAUSE_AND_RUN_SECONDS),
            "gateway": hosts.pause_repeatedly(node, ProcessRole.GATEWAY, *_PAUSE_AND_RUN_SECONDS),
            "loss": hosts.drop_packets(node, _LOSS_PERCENT),
            "link-loss": hosts.drop_packets(node, _LOSS_PERCENT, peer),
            "cpu": hosts.limit_cpu(node, _CORE_COUNT),
            "outage": hosts.disconnect_host(node),
        }[slowdown]:
            yield

    async def _wait_for_recovery(self) -> StatusPoll:
        deadline = time.monotonic() + _RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            poll = await poll_cluster(self._testbed.router)
            if not (poll.errors or any(status.metrics["defect_count"] for status in poll.statuses.values())):
                break
            await asyncio.sleep(_POLL_SECONDS)
        await wait_until_balanced(self._testbed)
        return await poll_cluster(self._testbed.router)

    async def _measure_phase(self) -> Phase:
        phase = Phase(time.monotonic())
        observer = asyncio.create_task(self._observe_status(phase))
        try:
            phase.claim_p99_seconds = await measure_claim_p99_ms(self._testbed, self._duration_seconds) / 1000
        finally:
            await cancel_tasks([observer])
        phase.end_time = phase.start_time + self._duration_seconds
        return phase

    async def _observe_status(self, phase: Phase) -> None:
        """A fold's time is the mean of the versions that one aggregator has published between two polls."""
        totals: dict[str, list[float]] = {}
        async with contextlib.aclosing(iter_observations(self._testbed.cluster)) as observations:
            async for observation in observations:
                matches = (_SLOW_NODE_PATTERN.match(p.description) for p in observation.status.problems)
                descriptions = {match[1]: match.string for match in matches if match}
                for node in descriptions.keys() - (phase.named_nodes[-1][1] if phase.named_nodes else ()):
                    logger.info("status: %s", descriptions[node])
                phase.named_nodes.append((time.monotonic(), set(descriptions)))
                for name, status in observation.poll.statuses.items():
                    values = [status.metrics.get(metric_name, 0.0) for metric_name in _COUNTER_NAMES]
                    count, seconds, byte_count = np.subtract(values, totals.get(name, values)).tolist()
                    totals[name] = values
                    phase.fold_seconds += [seconds / count] if count else []
                    phase.repeated_byte_count += byte_count
                    if status.metrics["defect_count"]:
                        phase.avoided_times.setdefault(self._topology.processes[name].node, time.monotonic())
                await asyncio.sleep(_POLL_SECONDS)


def _describe_phase(phase: Phase, logs: list[ModelLog]) -> dict[str, float]:
    """A transfer counts in each phase that it overlaps. Without any sample, the p99 is the phase's length."""
    duration_seconds = phase.end_time - phase.start_time
    uploads, downloads = [t for log in logs for t in log.uploads], [t for log in logs for t in log.downloads]

    def list_seconds(transfers: list[tuple[float, float]]) -> list[float]:
        return [end - start for start, end in transfers if start < phase.end_time and end > phase.start_time]

    samples = [list_seconds(uploads), list_seconds(downloads), phase.fold_seconds, [phase.claim_p99_seconds]]
    settled_time = phase.start_time + min(_SETTLE_SECONDS, duration_seconds / 2)
    samples += [list_seconds([t for t in kind if t[0] >= settled_time]) for kind in (uploads, downloads)]
    update_count = sum(phase.start_time <= end < phase.end_time for _, end in uploads)
    return {
        "updates_per_second": round(update_count / duration_seconds, 3),
        "avoided_node_count": len(phase.avoided_times),
        "repeated_mebibytes": round(phase.repeated_byte_count / 2**20, 1),
        **{
            f"{kind}_p99_seconds": round(float(np.percentile(seconds or [duration_seconds], 99)), 4)
            for kind, seconds in zip(_LATENCY_KINDS, samples, strict=True)
        },
    }


def _describe_case(result: CaseResult, logs: list[ModelLog]) -> dict[str, float]:
    """`status_delay_seconds` is the phase's length if `status` never named the node."""
    node, baseline, phase, first_node = result
    healthy, slow = _describe_phase(baseline, logs), _describe_phase(phase, logs)
    if not healthy["updates_per_second"]:
        raise BodegaError("no update was accepted without the slowdown; raise --duration or --records")
    named_time = min((when for when, nodes in phase.named_nodes if node in nodes), default=phase.end_time)
    is_named = [node in nodes for when, nodes in phase.named_nodes if when >= named_time]
    blamed_nodes = {name for _, nodes in phase.named_nodes for name in nodes - {node}}
    blamed_nodes |= {name for _, nodes in baseline.named_nodes for name in nodes}
    return {
        "throughput_ratio": round(slow["updates_per_second"] / healthy["updates_per_second"], 3),
        **{
            f"{kind}_p99_ratio": round(slow[f"{kind}_p99_seconds"] / healthy[f"{kind}_p99_seconds"], 2)
            for kind in _LATENCY_KINDS
        },
        "avoidance_delay_seconds": round(phase.avoided_times.get(node, phase.end_time) - phase.start_time, 1),
        "status_delay_seconds": round(named_time - phase.start_time, 1),
        "status_named_fraction": round(sum(is_named) / max(1, len(is_named)), 2),
        "blamed_healthy_count": len(blamed_nodes - {first_node}),
        **slow,
    }
