"""Compares cluster.toml with the servers, while it or they have no record of the run parameters."""

import asyncio
import contextlib

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.diagnosis import Problem
from bodega.node.parameter_record import read_record, write_record
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError
from bodega.protocol.run.run_parameters import (
    CompareClusterFile,
    GetRunParameters,
    compute_run_parameters,
    describe_differences,
)
from bodega.protocol.timeouts import PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.router import Router

_REVERT_ADVICE = "Revert the edit, and restart that node."


async def compare_cluster_file(cluster: ClusterDirectory, router: Router, poll: StatusPoll) -> Problem | None:
    """Compare it with each waiting process, which starts if they agree, and with the ledger's leader."""
    names = [name for name, status in poll.statuses.items() if status.metrics.get("awaits_run_parameters")]
    if not cluster.is_directory:  # An operator's file lacks the receipt key, so it cannot confirm a start.
        names = []
    problems = await asyncio.gather(*(_compare_with_process(cluster, router, name) for name in names))
    return next(filter(None, problems), None) or await _compare_with_leader(cluster, router, poll)


async def _compare_with_process(cluster: ClusterDirectory, router: Router, name: str) -> Problem | None:
    request = CompareClusterFile(compute_run_parameters(cluster.read_config().plan))
    with contextlib.suppress(BodegaError):
        if differences := await router.call_process(name, request, PROBE_TIMEOUT_SECONDS):
            return Problem(f"{name} has {differences}.", _REVERT_ADVICE)
    return None


async def _compare_with_leader(cluster: ClusterDirectory, router: Router, poll: StatusPoll) -> Problem | None:
    """Copy the leader's record if they agree."""
    if (cluster.is_directory and read_record(cluster.path)) or not (leader := poll.find_leader(LEDGER_GROUP)):
        return None
    # The leader may be down, and the directory may be read-only.
    with contextlib.suppress(BodegaError, OSError):
        report = await router.call_process(leader.process_name, GetRunParameters(), PROBE_TIMEOUT_SECONDS)
        parameters = compute_run_parameters(cluster.read_config().plan)
        if not cluster.is_directory:
            parameters = msgspec.structs.replace(parameters, receipt_key=None)
        if differences := describe_differences(parameters, report.parameters, leader.process_name):
            return Problem(
                f"{cluster.config_path} has {differences}.",
                "Revert the edit before you add a member or a node.",
            )
        if report.is_recorded and cluster.is_directory:
            with cluster.lock_files():
                write_record(router.runtime.disk, cluster.path, parameters)
    return None
