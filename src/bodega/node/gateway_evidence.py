"""Learns the run's manifest from a gateway of release 0.4.0, which has read its file before any edit.

Such a gateway answers only members and applicants, so this needs the authority in cluster.toml.
"""

import asyncio
import contextlib
import datetime
from pathlib import Path

import msgspec

from bodega.node.layout import CLUSTER_CONFIG_FILE_NAME
from bodega.node.parameter_record import GATEWAY_COPY_FILE_NAME, read_record
from bodega.protocol.enrollment_messages import DescribeRun, RunDescription
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.run_parameters import RunParameters
from bodega.protocol.timeouts import PROBE_TIMEOUT_SECONDS
from bodega.protocol.topology import ProcessRole, Topology
from bodega.runtime.config_file import read_config_file
from bodega.transport.certificates import CertificateAuthority, issue_identity
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

GATEWAY_SOURCE = "a gateway of release 0.4.0"

# Without an issuer certificate, an applicant cannot enroll.
_APPLICANT = Peer(Role.APPLICANT, "upgrade-check", 2**40 - 1)
_VALIDITY = datetime.timedelta(days=1)


class _ClusterFile(msgspec.Struct):
    authority: CertificateAuthority


async def fetch_original_parameters(cluster_path: Path, topology: Topology) -> RunParameters | None:
    """Return the parameters of such a gateway, or else their saved copy, if there is one."""
    parameters = await fetch_gateway_parameters(cluster_path, topology)
    return next(iter(parameters.values()), None) or read_record(cluster_path, GATEWAY_COPY_FILE_NAME)


async def fetch_gateway_parameters(cluster_path: Path, topology: Topology) -> dict[str, RunParameters]:
    """Return the parameters of each gateway of release 0.4.0 that answers, by process name."""
    authority = read_config_file(cluster_path / CLUSTER_CONFIG_FILE_NAME, _ClusterFile).authority
    runtime = create_runtime(issue_identity(authority, _APPLICANT, _VALIDITY), Role.OPERATOR)  # No proxy.
    router, names = Router(runtime, topology), topology.get_process_names(ProcessRole.GATEWAY)

    async def fetch_description(name: str) -> RunDescription | None:
        with contextlib.suppress(BodegaError):
            return await router.call_process(name, DescribeRun(), PROBE_TIMEOUT_SECONDS)
        return None

    try:
        descriptions = await asyncio.gather(*map(fetch_description, names))
    finally:
        await router.close()
    return {
        name: RunParameters(description.manifest)
        for name, description in zip(names, descriptions, strict=True)
        if description and not description.unix_time  # Later releases send their time.
    }
