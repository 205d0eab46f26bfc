"""A process that reaches no majority of the ledger gets the control state through another registry."""

import asyncio
from unittest import mock

import pytest

from bodega.node import control
from bodega.node.registry import RegistryService
from bodega.protocol.errors import NotLeaderError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.topology import LEDGER_GROUP, ControlState, Topology
from tests.transport.loopback import describe_process
from tests.waiting import wait_until


@pytest.mark.parametrize("voters", [["ledger"], ["ledger", "ledger-2", "cut-off"]])
def test_registry_without_a_ledger_replica_relays_the_control_state(tmp_path, monkeypatch, voters):
    processes = {name: describe_process(name) for name in (*voters, "relay")}
    topology = Topology(1, processes, {LEDGER_GROUP: voters})
    state, applied_states = ControlState(topology, [7], cluster_version=6), []
    relay = mock.Mock()
    relay._context.process_name, relay._context.router.topology = "relay", topology
    relay._context.router.call_leader = mock.AsyncMock(return_value=state)

    async def call_process(name, request, timeout_seconds):
        if name == "cut-off":
            raise NotLeaderError("it knows no leader")
        assert name == "relay"
        return await RegistryService._relay_request(relay, Peer(Role.NODE, "node"), request)

    router = mock.Mock(topology=topology, call_process=call_process)
    router.health.has_failed, router.health.rank_peers = {"ledger", "ledger-2"}.__contains__, list
    router.health.changed = mock.AsyncMock()

    async def poll_relays():
        saved = control.SavedControlState(topology, [])
        follower = control.ControlFollower(router, tmp_path / "control", saved, applied_states.append)
        task = asyncio.create_task(follower._poll_followers())
        await asyncio.wait_for(wait_until(lambda: applied_states), 5)
        task.cancel()

    monkeypatch.setattr(control, "_POLL_SECONDS", 0.01)
    asyncio.run(poll_relays())
    assert applied_states[0].revoked_members == [7]
