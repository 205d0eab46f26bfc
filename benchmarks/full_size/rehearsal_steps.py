"""The schedule of a rehearsal: an upgrade from the previous release, a backup and the loss of a site."""

import asyncio
from collections.abc import Awaitable, Callable

from benchmarks.full_size.context import Context
from benchmarks.full_size.plan import LOST_SITE, Phase
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.run.features import DIFFERENCE_DOWNLOADS, ROTATED_UPLOADS

FEATURES = (ROTATED_UPLOADS, DIFFERENCE_DOWNLOADS)


async def run_operator(context: Context) -> None:
    path, loop = context.cluster.path, asyncio.get_running_loop()
    await context.wait_until_upgraded(context.plan.list_machines()[-1].name)
    await context.wait_until_healthy()
    context.start_phase("finalize")
    await context.run_command("upgrade", path, "--finalize")
    await asyncio.sleep(context.plan.phase_seconds / 4)
    context.start_phase("features")
    for feature in FEATURES:
        await context.run_command("feature", "enable", path, feature)
    await asyncio.sleep(context.plan.phase_seconds)
    await context.run_phase("steady")

    context.start_phase("backup")
    backup_time = loop.time()
    await context.run_command("backup", path, "--output", context.run.path / "backup")
    for name, process in context.router.topology.processes.items():
        if process.zone == LOST_SITE:
            await context.wait_for_response(
                GetProcessStatus(), lambda status: status.uptime_seconds < loop.time() - backup_time, name
            )
    await context.wait_until_healthy()
    await context.run_phase("recovered")


async def raise_load(context: Context, apply_phase: Callable[[Phase], Awaitable[None]]) -> None:
    await context.wait_for_control_state(lambda control: set(FEATURES) <= set(control.enabled_features))
    # Members learn of the features at their next renewal, and then download a whole anchor.
    await asyncio.sleep(context.plan.phase_seconds / 2)
    await apply_phase(context.plan.phases[0])
