"""Read errors in request handlers, and disks that fail as a whole."""

import asyncio
import errno
from unittest import mock

import pytest

from bodega.protocol.errors import CorruptionError
from bodega.protocol.process_messages import GetStateDigest
from bodega.protocol.shard_messages import LookUpTags
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.simulation.scripting import SHARD_GROUP, ScriptedMember, get_host
from tests.simulation.test_consensus_scenarios import check_scenario


def test_unreadable_sector_in_a_lookup_starts_a_repair():
    async def run_faults(cluster):
        await asyncio.sleep(2)
        host = get_host(cluster.find_leader(SHARD_GROUP))
        index = host.get_state_machine(SHARD_GROUP)._storage.done
        index.lookup_values = mock.AsyncMock(side_effect=OSError(errno.EIO, "injected"))
        member = await ScriptedMember(cluster).open_session()
        await member.router.call_leader(LookUpTags(0, compute_simulated_tags(["record"]).tobytes()), 10.0)
        assert host.get_status()[SHARD_GROUP].damage_count == 1

    check_scenario(run_faults)


def test_unreadable_sector_in_an_audit_starts_a_repair():
    async def run_faults(cluster):
        await asyncio.sleep(2)
        host = get_host(server := cluster.find_leader(SHARD_GROUP))
        shard = host.get_state_machine(SHARD_GROUP)
        shard.compute_state_digest = mock.AsyncMock(side_effect=OSError(errno.EIO, "injected"))
        with pytest.raises(CorruptionError, match="injected"):
            await cluster.router.call_process(server.name, GetStateDigest(SHARD_GROUP))
        await cluster.wait_until(lambda: host.get_status()[SHARD_GROUP].damage_count == 1, 5)

    check_scenario(run_faults)
