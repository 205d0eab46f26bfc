"""Openings and renewals share the log entry of a tick."""

import asyncio

from bodega.cluster.directory import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import OpenSession
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.settings import MAX_COMMAND_BYTES
from tests.simulation.scripting import get_host
from tests.simulation.test_consensus_scenarios import check_scenario


def test_requests_that_exceed_one_log_entry_wait_for_the_next_tick():
    async def send_openings(cluster):
        await asyncio.sleep(1)
        ledger = get_host(cluster.find_leader(LEDGER_GROUP)).get_state_machine(LEDGER_GROUP)
        member = Peer(Role.MEMBER, "書" * MAX_MEMBER_NAME_LENGTH, 1)
        opening = OpenSession(cluster.credentials.manifest.tags.test_tag, 7, repr(member))
        attempt_count = MAX_COMMAND_BYTES // len(member.name.encode())
        leases = await asyncio.gather(*(ledger.handle_request(member, opening) for _ in range(attempt_count)))
        assert len({lease.session_id for lease in leases}) == 1

    check_scenario(send_openings, node_count=1, settings={})
