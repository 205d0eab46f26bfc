"""Only a node may set the timers after which healing moves a server's data."""

import asyncio
from unittest import mock

import pytest

from bodega.node.server import ServerProcess
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import GetProcessStatus


@pytest.mark.parametrize("role", Role)
def test_status_request_sets_the_timers_only_from_a_node(role):
    server, request = mock.Mock(), GetProcessStatus(failure_seconds={"server-1-store": 1e6})
    asyncio.run(ServerProcess._get_status(server, Peer(role, "peer"), request))
    assert server.registry.topology_controller.set_failure_seconds.called == (role == Role.NODE)
