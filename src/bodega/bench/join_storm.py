"""The join-storm scenario: one large join on idle servers, then ten under load, then an aggressive one."""

import asyncio
import logging
import time

import psutil

from bodega.bench.joiners import JoinerConfig, JoinerWorker, JoinPlan, JoinResult
from bodega.bench.options import BenchOptions
from bodega.bench.population import (
    DEFAULT_SESSION_COUNT,
    PopulationStarter,
    get_session_count,
    split_client_cpus,
    start_population,
)
from bodega.bench.testbed import Testbed
from bodega.bench.workers import Worker, start_workers
from bodega.protocol.topology import ProcessRole

logger = logging.getLogger(__name__)

_JOIN_TAG_COUNT = 50_000_000  # With the default number of sessions; proportionally fewer with fewer.
_PRELOADER, _SINGLE_JOINER, _AGGRESSIVE_JOINER = range(3)
_STORM_JOINERS = list(range(3, 13))
_MEMORY_POLL_SECONDS = 0.5


async def measure_join_storm(
    testbed: Testbed, options: BenchOptions, start_bystanders: PopulationStarter = start_population
) -> dict[str, object]:
    tag_count = _JOIN_TAG_COUNT * get_session_count(options) // DEFAULT_SESSION_COUNT
    members = list(enumerate(testbed.create_members(_STORM_JOINERS[-1] + 1)))
    # The aggressive joiner has its own process, because it uses all of its CPU time.
    groups = (members[: _STORM_JOINERS[0]], members[_STORM_JOINERS[0] :: 2], members[_STORM_JOINERS[1] :: 2])
    configs = [JoinerConfig(options, dict(group), tag_count) for group in groups]
    bystander_options, joiner_options = split_client_cpus(options)
    async with (
        start_workers(JoinerWorker, configs, joiner_options.choose_client_cpus()) as workers,
        start_bystanders(testbed, bystander_options, len(members)) as population,
    ):
        logger.info("preloading the index")
        preload_log = await workers[0].call_method(JoinerWorker.preload_index, _PRELOADER)
        await testbed.wait_until_quiescent()
        logger.info("one client registers %d tags", tag_count)
        start_time = time.monotonic()
        results = await _run_joiners(workers[:1], JoinPlan([_SINGLE_JOINER]))
        figures: dict[str, object] = {
            "join_seconds": time.monotonic() - start_time,
            "join_tag_count": results[0].tag_count,
        }
        await testbed.wait_until_quiescent()

        await population.start_load()
        figures["quiet_max_registry_memory_mb"] = _read_registry_memory(testbed) / 1e6
        for name, aggressive_joiners in (("storm", []), ("aggressive", [_AGGRESSIVE_JOINER])):
            end_time = time.monotonic() + options.duration_seconds
            with population.measure_interval(name):
                compliant, aggressive, memory_bytes = await asyncio.gather(
                    _run_joiners(workers[1:], JoinPlan(_STORM_JOINERS, end_time)),
                    _run_joiners(workers[:1], JoinPlan(aggressive_joiners, end_time, True)),
                    _measure_max_memory(testbed, end_time),
                )
            results += compliant + aggressive
            rates = [result.tag_count / options.duration_seconds for result in compliant]
            figures[f"{name}_min_joiner_tags_per_second"] = min(rates)
            figures[f"{name}_max_joiner_tags_per_second"] = max(rates)
            figures[f"{name}_max_registry_memory_mb"] = memory_bytes / 1e6
        with population.measure_interval("quiet_again"):  # The bystanders had not begun to submit before.
            await asyncio.sleep(options.duration_seconds)
        figures["aggressive_joiner_tags_per_second"] = results[-1].tag_count / options.duration_seconds
        figures["aggressive_joiner_refusal_count"] = results[-1].refusal_count
        figures["false_shared_count"] = sum(result.false_shared_count for result in results)
        wrong_count = sum(result.wrong_answer_count for result in results)
        violations = {"wrong_registration_answer": wrong_count} if wrong_count else {}
        return await population.finish_load([preload_log], violations) | figures


async def _run_joiners(workers: list[Worker], plan: JoinPlan) -> list[JoinResult]:
    parts = await asyncio.gather(*(w.call_method(JoinerWorker.register_corpora, plan) for w in workers))
    return [result for part in parts for result in part]


async def _measure_max_memory(testbed: Testbed, end_time: float) -> int:
    memory_bytes = 0
    while time.monotonic() < end_time:
        memory_bytes = max(memory_bytes, _read_registry_memory(testbed))
        await asyncio.sleep(min(_MEMORY_POLL_SECONDS, end_time - time.monotonic()))
    return memory_bytes


def _read_registry_memory(testbed: Testbed) -> int:
    """Return the most anonymous memory of any local registry or gateway. Mapped index files do not count."""
    topology = testbed.router.topology
    names = topology.get_process_names(ProcessRole.REGISTRY) + topology.get_process_names(ProcessRole.GATEWAY)
    usages = [psutil.Process(pid).memory_info() for name, pid in testbed.pids.items() if name in names]
    return int(max((usage.rss - usage.shared for usage in usages), default=0))
