"""Runs the roles that the plan gives to one host. The last load host is also the operator's."""

import asyncio
import logging

from benchmarks.rehearsal.context import Context
from benchmarks.rehearsal.load import JoinerWorker, LoadConfig, LoadWorker, TrainerWorker
from benchmarks.rehearsal.operator_steps import FEATURES, run_operator
from benchmarks.rehearsal.plan import RunDirectory
from benchmarks.rehearsal.restore import restore_backup
from benchmarks.rehearsal.results import MachineResult
from benchmarks.rehearsal.server import run_node
from benchmarks.rehearsal.usage import sample_usage
from bodega.bench.workers import start_workers
from bodega.runtime.tasks import list_leaf_errors

logger = logging.getLogger(__name__)


async def run_machine(run: RunDirectory, host: str) -> MachineResult:
    """After a failure, the result has the error and all that was measured before it."""
    plan, result = run.plan, MachineResult(run.plan, host)
    nodes = {
        index: machine.name for index, machine in enumerate(plan.list_machines()) if machine.host == host
    }
    async with run.cluster.connect_as_operator() as router:
        context = Context(run, router, result)
        sampler = asyncio.create_task(sample_usage(context, list(nodes.values())))
        try:
            async with asyncio.timeout(plan.timeout_seconds):
                async with asyncio.TaskGroup() as roles:
                    for index in nodes:
                        roles.create_task(run_node(context, index))
                    if host in plan.load_hosts:
                        roles.create_task(_run_load(context, plan.load_hosts.index(host)))
                    if host == plan.load_hosts[-1]:
                        roles.create_task(run_operator(context))
                if result.ledger:
                    await restore_backup(context)
        except (Exception, asyncio.CancelledError) as error:
            logger.exception("the rehearsal failed")
            result.errors += map(repr, list_leaf_errors(error))
        sampler.cancel()
    return result


async def _run_load(context: Context, load_index: int) -> None:
    plan, path = context.plan, str(context.run.path)
    process_count = plan.worker_count * len(plan.load_hosts)
    configs = [
        LoadConfig(path, index, process_count)
        for index in range(load_index, process_count, len(plan.load_hosts))
    ]
    await context.wait_until_healthy()
    async with (
        start_workers(TrainerWorker, configs, None) as trainers,
        start_workers(JoinerWorker, [LoadConfig(path, load_index, len(plan.load_hosts))], None) as joiners,
    ):
        workers = trainers + joiners
        try:
            await context.wait_for_control_state(
                lambda control: set(FEATURES) <= set(control.enabled_features)
            )
            # Members learn of the features at their next renewal, and then download a whole anchor.
            await asyncio.sleep(plan.phase_seconds / 2)
            await asyncio.gather(
                *(worker.call_method(LoadWorker.set_load_fraction, plan.load_fraction) for worker in workers)
            )
            await context.wait_for_control_state(lambda control: control.is_paused)
        finally:
            context.result.loads = await asyncio.gather(
                *(worker.call_method(LoadWorker.stop_load) for worker in workers)
            )
