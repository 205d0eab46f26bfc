"""Revocations reach the processes that are cut off from the ledger's leader alone."""

import asyncio
from unittest import mock

import pytest

from bodega.node.registry import RegistryService
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import PublishModelVersion, RevokeMember
from bodega.protocol.relay_messages import RelayLedgerRequest
from bodega.protocol.topology import LEDGER_GROUP
from tests.simulation.test_partial_partitions import cut_links
from tests.simulation.test_store_scenarios import SHAPE, check_scenario


def test_every_process_learns_of_a_revocation_through_a_follower():
    async def scenario(cluster, member):
        leader = cluster.find_leader(LEDGER_GROUP).peer.name
        follower = next(node for node in cluster.nodes if node != leader)
        cut_links(cluster, [leader], {s.peer.name for s in cluster.servers.values()} - {leader, follower})
        await cluster.router.call_leader(RevokeMember(77))
        await cluster.wait_until(
            lambda: all(77 in s.server.rpc_server.revoked_members for s in cluster.servers.values()), 10
        )
        cluster.network.blocked_links.clear()

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("role", [Role.KEY_SERVICE, Role.GATEWAY])
def test_relaying_grants_no_request_that_the_role_may_not_send(role):
    assert role in RelayLedgerRequest.roles
    request = RelayLedgerRequest(mock.Mock(roles=PublishModelVersion.roles), [])
    with pytest.raises(AccessDeniedError):
        asyncio.run(RegistryService._relay_request(mock.Mock(), Peer(role, "node"), request))
