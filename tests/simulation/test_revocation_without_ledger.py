"""A revoked member's lookups at servers that do not reach the ledger."""

import asyncio
import contextlib
import errno
from unittest import mock

import pytest

from bodega.ledger.storage.database import LedgerDatabase
from bodega.node import control
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import RevokeMember
from bodega.protocol.shard_messages import LookUpTags
from bodega.simulation.deterministic.cluster import ClusterShape
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.simulation.test_partial_partitions import cut_links
from tests.simulation.test_store_scenarios import SHAPE, check_scenario

pytestmark = pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="the revoked member got"),
    reason="K752: a server without the ledger cannot know of the revocation",
)


async def revoke_last_member(cluster):
    await cluster.router.call_leader(RevokeMember(cluster.counters["member added"]))


async def check_lookup_fails(member):
    tags = compute_simulated_tags(["text"]).tobytes()
    with contextlib.suppress(BodegaError):
        result = await member.router.call_leader(LookUpTags(0, tags), 5.0)
        raise AssertionError(f"the revoked member got {result}")


def test_shard_that_is_cut_off_from_the_ledger_answers_no_revoked_member():
    async def scenario(cluster, member):
        topology = cluster.router.topology
        minority = {topology.processes[name].node for name in topology.replicas["shard-0"][:2]}
        other_nodes = {server.peer.name for server in cluster.servers.values()} - minority
        cut_links(cluster, [*minority, member.name], other_nodes)
        await revoke_last_member(cluster)
        await asyncio.sleep(30)
        await check_lookup_fails(member)
        cluster.network.blocked_links.clear()

    check_scenario(scenario, ClusterShape(node_count=5, shard_count=1))


def test_restarted_servers_that_could_not_save_a_revocation_answer_no_revoked_member():
    async def scenario(cluster, member):
        error = OSError(errno.ENOSPC, "No space left on device")
        with mock.patch.object(control, "write_checked_file", side_effect=error):
            await revoke_last_member(cluster)
            await asyncio.sleep(3)
            for server in cluster.servers.values():
                server.kill()
        with mock.patch.object(LedgerDatabase, "load_live_state", side_effect=error):
            cluster.clear_faults()
            await asyncio.sleep(14)
            await check_lookup_fails(member)

    check_scenario(scenario, SHAPE)
