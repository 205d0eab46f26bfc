"""Compares cluster.toml with the servers, while it or they have no record of the run parameters."""

import asyncio
import contextlib

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.diagnosis import Problem
from bodega.node.gateway_evidence import GATEWAY_SOURCE, fetch_gateway_parameters
from bodega.node.parameter_record import GATEWAY_COPY_FILE_NAME, read_record, write_record
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError
from bodega.protocol.process_messages import ProcessStatus
from bodega.protocol.run_parameters import (
    CompareClusterFile,
    GetRunParameters,
    RunParameters,
    compute_run_parameters,
    describe_differences,
)
from bodega.protocol.timeouts import PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import LEDGER_GROUP
from bodega.protocol.versions import CLUSTER_VERSION_4
from bodega.transport.router import Router

_REVERT_ADVICE = "Revert the edit, and restart that node."
_UNKNOWN_PARAMETERS_PROBLEM = Problem(
    f"Upgraded processes wait until {GATEWAY_SOURCE} has reported the run parameters.",
    "Start one. Or, if no file was edited, run `bodega node confirm-config NODE_DIR` on an upgraded host of "
    "the ledger, and restart it.",
)


async def compare_cluster_file(cluster: ClusterDirectory, router: Router, poll: StatusPoll) -> Problem | None:
    """Compare it with each waiting process, which starts if they agree, and with the ledger's leader.

    While a host of the ledger may have release 0.4.0, it must first equal the manifest of that release.
    """
    names = [name for name, status in poll.statuses.items() if status.metrics.get("awaits_run_parameters")]
    if not cluster.is_directory:  # An operator's file lacks the receipt key, so it cannot confirm a start.
        names = []
    elif _may_have_earlier_host(cluster, router, poll):
        gateways = await fetch_gateway_parameters(cluster.path, router.topology)
        saved = read_record(cluster.path, GATEWAY_COPY_FILE_NAME)
        if saved and (problem := _find_edited_gateway(cluster, saved, gateways)):
            return problem
        original = next(iter(gateways.values()), saved)
        if original and (problem := _compare_with_gateway(cluster, router, original)):
            return problem
        if original is None and names:
            return (
                _UNKNOWN_PARAMETERS_PROBLEM
                if any(map(_has_earlier_release, poll.statuses.values()))
                else None
            )
    elif any(map(_has_earlier_release, poll.statuses.values())) and (record := read_record(cluster.path)):
        gateways = await fetch_gateway_parameters(cluster.path, router.topology)  # A server has gone back.
        if problem := _find_edited_gateway(cluster, record, gateways):
            return problem
    problems = await asyncio.gather(*(_compare_with_process(cluster, router, name) for name in names))
    return next(filter(None, problems), None) or await _compare_with_leader(cluster, router, poll)


def _has_earlier_release(status: ProcessStatus) -> bool:
    return status.max_cluster_version == CLUSTER_VERSION_4


def _may_have_earlier_host(cluster: ClusterDirectory, router: Router, poll: StatusPoll) -> bool:
    if read_record(cluster.path) or any(
        status.cluster_version > CLUSTER_VERSION_4 for status in poll.statuses.values()
    ):
        return False
    statuses = map(poll.statuses.get, router.topology.get_group_hosts(LEDGER_GROUP))
    return any(status is None or _has_earlier_release(status) for status in statuses)


def _find_edited_gateway(
    cluster: ClusterDirectory, saved: RunParameters, gateways: dict[str, RunParameters]
) -> Problem | None:
    """Report a gateway whose parameters differ from both cluster.toml and the `saved` copy."""
    source = str(cluster.config_path)
    if describe_differences(saved, compute_run_parameters(cluster.read_config().plan), source):
        return None
    for name, parameters in gateways.items():
        if differences := describe_differences(parameters, saved, source):
            return Problem(f"{name} has {differences}.", _REVERT_ADVICE)
    return None


def _compare_with_gateway(
    cluster: ClusterDirectory, router: Router, original: RunParameters
) -> Problem | None:
    """Save `original`, because all gateways may be upgraded before the first host of the ledger."""
    if read_record(cluster.path, GATEWAY_COPY_FILE_NAME) != original:
        with contextlib.suppress(OSError), cluster.lock_files():  # The directory may be read-only.
            write_record(router.runtime.disk, cluster.path, original, GATEWAY_COPY_FILE_NAME)
    parameters = compute_run_parameters(cluster.read_config().plan)
    differences = describe_differences(parameters, original, GATEWAY_SOURCE)
    return Problem(f"{cluster.config_path} has {differences}.", "Revert the edit.") if differences else None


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
    # The leader may have release 0.4.0, and the directory may be read-only.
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
