"""The operator's commands detect a forked ledger, and accept one that has a single serving history."""

import asyncio
import contextlib
import itertools
from unittest import mock

import pytest

from bodega.cluster.health import history_check
from bodega.cluster.health.history_check import describe_stale_ledger
from bodega.cluster.health.status import poll_cluster
from bodega.node.status_poll import Replica
from bodega.protocol.errors import RetryableError
from bodega.raft.messages import Branch, BranchMarker, Membership
from bodega.raft.status import ReplicaStatus
from tests.simulation.test_old_topologies import (
    copy_and_move,
    restore_files,
    run_with_cluster,  # noqa: F401
    wait_for_placement,
)


@pytest.mark.parametrize(("old_numbers", "new_numbers"), [([1], [1, 2, 3]), ([1, 2, 3], [3, 4, 5])])
def test_ledger_is_stale_only_while_it_is_forked(run_with_cluster, old_numbers, new_numbers):  # noqa: F811
    async def scenario(cluster):
        move = asyncio.create_task(copy_and_move(cluster, old_numbers, new_numbers))
        while not move.done():
            with contextlib.suppress(RetryableError):
                assert await describe_stale_ledger(cluster.router) is None
            await asyncio.sleep(0.1)
        await move
        old_nodes = {"aggregator-1", *(f"server-{number}" for number in old_numbers)}
        for node in sorted(old_nodes):
            for server in cluster.get_node_servers(node):
                restore_files(server, "data", "run")
        cluster.clear_faults()
        for link in itertools.product(old_nodes, set(cluster.nodes) - old_nodes):
            cluster.network.blocked_links |= {link, link[::-1]}
        await asyncio.sleep(10)
        await poll_cluster(cluster.router)  # Finds the connections that a power loss has broken.
        assert "has another history" in await describe_stale_ledger(cluster.router)
        cluster.clear_faults()
        await wait_for_placement(cluster, new_numbers)
        assert await describe_stale_ledger(cluster.router) is None

    run_with_cluster(scenario)


@pytest.mark.parametrize(
    ("other_role", "is_other_forced", "is_stale"),
    [("recovering", False, False), ("leader", False, True), ("leader", True, True)],
)
def test_forced_history_is_trusted_unless_the_other_serves(
    monkeypatch, other_role, is_other_forced, is_stale
):
    def create_replica(number, role, is_forced):
        branch = Branch(Membership(("a", "b", "c"), markers=(BranchMarker(2, number, False, is_forced),)), 2)
        return Replica(f"registry-{number}", ReplicaStatus(role=role, branch=branch), {})

    replicas = [create_replica(1, "leader", True), create_replica(2, other_role, is_other_forced)]
    poll = mock.Mock(get_replicas=lambda _: replicas, find_leader=lambda _: None)
    monkeypatch.setattr(history_check, "poll_cluster", mock.AsyncMock(return_value=poll))
    assert bool(asyncio.run(describe_stale_ledger(mock.Mock()))) == is_stale
