"""Runs one node. In a rehearsal it starts on the previous release, is upgraded, and may be lost."""

import asyncio
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from benchmarks.full_size.context import CALL_TIMEOUT_SECONDS, POLL_SECONDS, STEP_TIMEOUT_SECONDS, Context
from benchmarks.full_size.plan import LOST_SITE
from bodega.node.supervisor import list_started_processes
from bodega.protocol.ledger_messages import GetLedgerSummary, LedgerSummary
from bodega.protocol.process_messages import GetProcessStatus, ProcessStatus
from bodega.protocol.topology import LEDGER_GROUP


class _Node:
    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def start(self, python: str) -> None:
        self._supervisor = subprocess.Popen([python, "-P", "-m", "bodega", "serve", self.directory])

    async def stop(self) -> None:
        self._supervisor.terminate()
        await asyncio.to_thread(self._supervisor.wait)

    def send_signal(self, signal_number: int) -> None:
        self._supervisor.send_signal(signal_number)
        for process in list_started_processes(self.directory):
            process.send_signal(signal_number)

    async def erase_data(self) -> None:
        self.send_signal(signal.SIGKILL)
        self._supervisor.wait()
        while any(process.read_pid() for process in list_started_processes(self.directory)):
            await asyncio.sleep(POLL_SECONDS)
        for name in ("data", "run"):
            await asyncio.to_thread(shutil.rmtree, self.directory / name)
        for path in self.directory.glob("*.has-usage"):  # The runbook's step for a key node's lost counts.
            path.unlink()


async def run_node(context: Context, index: int) -> None:
    node = _Node(context.cluster.get_node_directory(context.plan.list_machines()[index].name))
    node.start(context.plan.previous_python or sys.executable)
    try:
        if context.plan.is_rehearsal:
            await _rehearse_node(context, node, index)
        await context.wait_until_paused()
        await context.wait_for_control_state(lambda control: not control.is_paused)
        await asyncio.sleep(CALL_TIMEOUT_SECONDS)  # The other nodes need the ledger to see the same.
    finally:
        node.send_signal(signal.SIGCONT)
        await node.stop()


async def _rehearse_node(context: Context, node: _Node, index: int) -> None:
    machines = context.plan.list_machines()
    if index:
        await context.wait_until_upgraded(machines[index - 1].name)
    else:
        await _measure_previous_release(context)
    await context.wait_until_healthy()
    await context.run_command(
        "node", "drain", context.cluster.path, machines[index].name, "--timeout-seconds", STEP_TIMEOUT_SECONDS
    )
    await node.stop()
    node.start(sys.executable)
    if machines[index].zone == LOST_SITE:
        await _lose_node(context, node)


async def _measure_previous_release(context: Context) -> None:
    def is_load_running(summary: LedgerSummary) -> bool:
        plan = context.plan
        return (
            len(summary.sessions) >= plan.member_count and summary.accepted_update_count >= plan.trainer_count
        )

    await context.wait_for_response(GetLedgerSummary(), is_load_running)
    await context.run_phase("previous")
    context.start_phase("upgrade")


async def _lose_node(context: Context, node: _Node) -> None:
    def has_restore_point(status: ProcessStatus) -> bool:
        return bool(status.groups[LEDGER_GROUP].metrics.get("restore_point_timestamp_seconds"))

    await context.wait_for_control_state(lambda control: control.enabled_features)
    await context.wait_for_response(
        GetProcessStatus(), has_restore_point, context.router.topology.replicas[LEDGER_GROUP][0]
    )
    await asyncio.sleep(CALL_TIMEOUT_SECONDS)  # The backup command and the site's other polls end.
    node.send_signal(signal.SIGSTOP)  # Unlike a killed process, a lost site resets no connection.
    await context.run_phase("site lost")
    context.start_phase("rebuild")
    await node.erase_data()
    node.start(sys.executable)
