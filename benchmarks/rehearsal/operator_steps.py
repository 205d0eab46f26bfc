"""The operator's schedule. Its `pause` ends the load, and its `resume` lets the nodes stop."""

import asyncio

from benchmarks.rehearsal.checks import check_cluster
from benchmarks.rehearsal.context import Context
from benchmarks.rehearsal.plan import LOST_SITE
from bodega.protocol.features import DIFFERENCE_DOWNLOADS, ROTATED_UPLOADS
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.process_messages import GetProcessStatus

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

    context.start_phase("end")
    await context.run_command("pause", path)
    await context.wait_for_response(GetLedgerSummary(), lambda summary: not summary.sessions)
    context.result.ledger = await check_cluster(context, context.cluster)
    await context.run_command("resume", path)
