"""The operator's directory.

cluster.toml               The plan, the certificate authority and the operator's identity.
run-parameters             The fixed fields of cluster.toml; see bodega.protocol.run.run_parameters.
members.toml               Every member that was ever added.
backup-locations, ...      Lists of backups and of related runs; see run_records.py.
initial-model.safetensors  For aggregator nodes that are added later.
nodes/<node>/              One machine's share; see bodega.node.layout.
"""

import contextlib
from collections.abc import AsyncIterator

from bodega.cluster.files.local_nodes import LocalNodes
from bodega.cluster.files.members_file import MembersFile
from bodega.protocol.identity import Role
from bodega.transport.router import Router
from bodega.transport.tls import TlsNetwork, bind_to_run, create_network_runtime, split_address


class ClusterDirectory(LocalNodes, MembersFile):
    """Holds no absolute path in its files, so it may be moved. Safe for concurrent commands."""

    @contextlib.asynccontextmanager
    async def connect_as_operator(self) -> AsyncIterator[Router]:
        """Yield a router, and afterwards remember any newer topology that it has learned."""
        self._renew_own_certificate()
        credentials = self.read_operator_credentials()
        network = TlsNetwork(bind_to_run(credentials), Role.OPERATOR)
        # The timeouts of the commands are shorter than the failover to a second name server.
        await network.resolver.wait_for_name_server(
            split_address(process.address)[0] for process in credentials.topology.processes.values()
        )
        router = Router(create_network_runtime(network), credentials.topology)
        try:
            yield router
        finally:
            await router.close()
            is_newer = router.topology.version > credentials.topology.version
            if is_newer and not self.is_audit_running() and not self.is_idle(router.topology):
                self.cache_topology(router.topology, credentials.manifest.run_id)
