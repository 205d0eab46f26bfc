"""Openings and renewals share the log entry of a tick."""

import asyncio

from bodega.protocol.errors import RetryableError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import OpenSession, RenewSession
from bodega.protocol.limits import MAX_MEMBER_NAME_LENGTH
from bodega.protocol.topology import LEDGER_GROUP
from bodega.raft.settings import MAX_COMMAND_BYTES
from tests.simulation.scripting import get_host, get_replicas
from tests.simulation.test_consensus_scenarios import check_scenario


def test_requests_that_exceed_one_log_entry_wait_for_the_next_tick(monkeypatch):
    monkeypatch.setattr("bodega.ledger.leader.leases._MAX_QUEUED_REQUESTS_PER_SESSION", MAX_COMMAND_BYTES)

    async def send_openings(cluster):
        await asyncio.sleep(1)
        ledger = get_host(cluster.find_leader(LEDGER_GROUP)).get_state_machine(LEDGER_GROUP)
        member = Peer(Role.MEMBER, "書" * MAX_MEMBER_NAME_LENGTH, 1)
        opening = OpenSession(cluster.credentials.manifest.tags.test_tag, 7, repr(member))
        attempt_count = MAX_COMMAND_BYTES // len(member.name.encode())
        leases = await asyncio.gather(*(ledger.handle_request(member, opening) for _ in range(attempt_count)))
        assert len({lease.session_id for lease in leases}) == 1

    check_scenario(send_openings, node_count=1, settings={})


def test_repeated_renewals_do_not_accumulate_while_nothing_commits():
    async def send_renewals(cluster):
        await asyncio.sleep(1)
        leader = cluster.find_leader(LEDGER_GROUP)
        ledger, member = get_host(leader).get_state_machine(LEDGER_GROUP), Peer(Role.MEMBER, "library", 1)
        opening = OpenSession(cluster.credentials.manifest.tags.test_tag, 7, repr(member))
        renewal = RenewSession((await ledger.handle_request(member, opening)).session_id, 0)
        for server in set(get_replicas(cluster, LEDGER_GROUP)) - {leader}:
            server.endpoint.loop.thread_stall_end = cluster.scheduler.now + 6
        calls = []
        for _ in range(50):
            calls.append(asyncio.ensure_future(ledger.handle_request(member, renewal)))
            await asyncio.sleep(0.1)
        assert sum(not call.done() for call in calls) <= 8
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(results[25], RetryableError)
        assert results[-1].session_id == renewal.session_id

    check_scenario(send_renewals, lease_seconds=30.0)
