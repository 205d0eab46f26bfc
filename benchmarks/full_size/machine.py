"""Runs the roles that the plan gives to one host. The last load host is also the operator's."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from benchmarks.full_size import rehearsal_steps
from benchmarks.full_size.checks import audit_cluster, check_cluster
from benchmarks.full_size.context import Context
from benchmarks.full_size.load import JoinerWorker, LoadConfig, LoadWorker, TrainerWorker
from benchmarks.full_size.load_steps import run_phases
from benchmarks.full_size.plan import Phase, RunDirectory
from benchmarks.full_size.restore import restore_backup
from benchmarks.full_size.results import MachineResult, write_result
from benchmarks.full_size.server import run_node
from benchmarks.full_size.usage import UsageSampler, sample_problems, sample_progress
from bodega.bench.workers import start_workers
from bodega.protocol.ledger_messages import GetAggregationState, GetLedgerSummary
from bodega.runtime.tasks import cancel_tasks, list_leaf_errors, run_blocking

logger = logging.getLogger(__name__)

_COLLECTION_SECONDS = 5.0
_SAVE_SECONDS = 20.0


async def run_machine(run: RunDirectory, host: str, output_path: Path) -> MachineResult:
    """Save the result at intervals. After a failure, it has the error and all that was measured before."""
    plan, result = run.plan, MachineResult(run.plan, host)
    nodes = {
        index: machine.name for index, machine in enumerate(plan.list_machines()) if machine.host == host
    }
    await run.fill_servers(list(nodes.values()))
    async with run.cluster.connect_as_operator() as router:
        context = Context(run, router, result)
        try:
            async with asyncio.timeout(plan.timeout_seconds), asyncio.TaskGroup() as samplers:
                sampler_tasks = [
                    samplers.create_task(UsageSampler(context, list(nodes.values())).run()),
                    samplers.create_task(_save_periodically(result, output_path)),
                ]
                async with asyncio.TaskGroup() as roles:
                    for index in nodes:
                        roles.create_task(run_node(context, index))
                    if host in plan.load_hosts:
                        roles.create_task(_run_load(context, plan.load_hosts.index(host)))
                    if host == plan.load_hosts[-1]:
                        roles.create_task(_run_operator(context))
                await cancel_tasks(sampler_tasks)
                if result.ledger and plan.is_rehearsal:
                    await restore_backup(context)
        except (Exception, asyncio.CancelledError) as error:
            logger.exception("the run failed")
            result.errors += map(repr, list_leaf_errors(error))
    write_result(output_path, msgspec.msgpack.encode(result))
    return result


async def _save_periodically(result: MachineResult, path: Path) -> None:
    while True:
        await asyncio.sleep(_SAVE_SECONDS)
        with contextlib.suppress(OSError):  # A member may have filled the disk for a while.
            await run_blocking(write_result, path, msgspec.msgpack.encode(result))


async def _run_operator(context: Context) -> None:
    """The operator's `pause` ends the load, and its `resume` lets the nodes stop."""

    async def ignore_phase(_: Phase) -> None:
        pass

    async def run_steps() -> None:
        if context.plan.is_rehearsal:
            await rehearsal_steps.run_operator(context)
        else:
            await run_phases(context, ignore_phase)
        context.start_phase("end")
        await context.run_command("pause", context.cluster.path)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(part) for part in (sample_progress(context), sample_problems(context))]
        steps = group.create_task(run_steps())
        await context.wait_until_paused()  # A person may pause the run earlier.
        if "end" not in context.result.phase_times:
            context.start_phase("end")
            tasks.append(steps)
        await cancel_tasks(tasks)
    await context.wait_for_response(GetLedgerSummary(), lambda summary: not summary.sessions)
    context.result.ledger = await check_cluster(context, context.cluster)
    await audit_cluster(context, context.cluster)
    await context.run_command("resume", context.cluster.path)


async def _run_load(context: Context, load_index: int) -> None:
    plan, path = context.plan, str(context.run.path)
    process_count = plan.worker_count * len(plan.load_hosts)
    configs = [
        LoadConfig(path, index, process_count)
        for index in range(load_index, process_count, len(plan.load_hosts))
    ]
    has_joiners = plan.join_interval_seconds or any(phase.joining_record_count for phase in plan.phases)
    joiner_configs = [LoadConfig(path, load_index, len(plan.load_hosts))] if has_joiners else []
    if plan.is_rehearsal:
        await context.wait_until_healthy()
    else:  # A cluster with a slow server is not healthy, but can be measured.
        await context.wait_for_response(GetAggregationState(), lambda state: state.model)
    logger.info("opening sessions")
    async with (
        start_workers(TrainerWorker, configs, None) as trainers,
        start_workers(JoinerWorker, joiner_configs, None) as joiners,
    ):
        lock = asyncio.Lock()  # Calls to one worker must not overlap.

        async def call_workers(method: Callable[..., Awaitable[object]], *arguments: object) -> None:
            async with lock:
                calls = (worker.call_method(method, *arguments) for worker in trainers + joiners)
                for log in filter(None, await asyncio.gather(*calls)):
                    log.move_entries(context.result.load)

        # With fewer running tasks, the ledger would ask for denser samples, which a real run does not send.
        passive_count = plan.member_count - plan.trainer_count
        await context.wait_for_response(
            GetLedgerSummary(), lambda summary: len(summary.sessions) >= passive_count
        )
        logger.info("starting the load")
        await call_workers(LoadWorker.start_load)

        async def apply_phase(phase: Phase) -> None:
            await call_workers(LoadWorker.apply_phase, phase)

        async def collect_logs() -> None:
            while True:
                await asyncio.sleep(_COLLECTION_SECONDS)
                await call_workers(LoadWorker.take_log)

        change_load = rehearsal_steps.raise_load if plan.is_rehearsal else run_phases
        async with asyncio.TaskGroup() as group:
            tasks = list(map(group.create_task, [collect_logs(), change_load(context, apply_phase)]))
            await context.wait_until_paused()
            async with lock:
                await cancel_tasks(tasks)
        await call_workers(LoadWorker.stop_load)
