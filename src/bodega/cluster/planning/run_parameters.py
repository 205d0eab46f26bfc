"""Checks the cluster.toml of a directory that has no record of the run parameters yet."""

import contextlib

from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.health.diagnosis import Problem
from bodega.node.parameter_record import read_record, write_record
from bodega.node.status_poll import StatusPoll
from bodega.protocol.errors import BodegaError
from bodega.protocol.run_parameters import GetRunParameters, compute_run_parameters, describe_differences
from bodega.protocol.topology import LEDGER_GROUP
from bodega.transport.router import Router

_TIMEOUT_SECONDS = 1.5


async def compare_cluster_file(cluster: ClusterDirectory, router: Router, poll: StatusPoll) -> Problem | None:
    """Compare it with the ledger's leader, and copy the leader's record if they agree."""
    if read_record(cluster.path) or not (leader := poll.find_leader(LEDGER_GROUP)):
        return None
    # The leader may have release 0.4.0, and the directory may be read-only.
    with contextlib.suppress(BodegaError, OSError):
        report = await router.call_process(leader.process_name, GetRunParameters(), _TIMEOUT_SECONDS)
        parameters = compute_run_parameters(cluster.read_config().plan)
        if differences := describe_differences(parameters, report.parameters, leader.process_name):
            return Problem(
                f"{cluster.config_path} has {differences}.",
                "Revert the edit before you add a member or a node.",
            )
        if report.is_recorded:
            with cluster.lock_files():
                write_record(router.runtime.disk, cluster.path, parameters)
    return None
