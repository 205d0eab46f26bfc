"""Fixed scenarios for delayed and repeated lease requests, on whole servers with the production client."""

import asyncio

import pytest

from bodega.protocol.ledger_messages import GetLedgerSummary, OpenSession, RenewSession
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport.member_router import MemberRouter
from tests.simulation.scripting import ScriptedMember, count_lost_leases, create_texts, start_client
from tests.simulation.test_consensus_scenarios import check_scenario

TEXTS = create_texts("record", 20)


def list_calls(cluster, client, request_type):
    history = cluster.recording.history
    return [call for call in history if call.client == client.name and type(call.request) is request_type]


def test_renewal_that_arrives_after_the_client_died_counts_from_when_it_was_sent():
    async def run_faults(cluster):
        holder = start_client(cluster, TEXTS, delay_seconds_per_record=10.0)
        await asyncio.sleep(14)
        waiter = start_client(cluster, TEXTS)
        cluster.network.blocked_links |= {(holder.name, node) for node in cluster.nodes}
        await cluster.wait_until(lambda: list_calls(cluster, holder, RenewSession)[-1].end is None)
        renewal = list_calls(cluster, holder, RenewSession)[-1]
        holder.kill()
        await asyncio.sleep(18)
        # The kernel retransmits a dead process's last bytes after the partition has healed.
        cluster.network.blocked_links.clear()
        runtime = holder.create_runtime(Endpoint(cluster.network, cluster.loop, holder.peer), cluster.random)
        router = MemberRouter(runtime, cluster.credentials.topology)
        await router.call_leader(renewal.request)
        await router.close()
        while not await count_lost_leases(cluster):
            await asyncio.sleep(0.05)
        assert 30.0 <= cluster.scheduler.now - renewal.start < 30.6
        await cluster.wait_until(lambda: waiter.has_settled, timeout_seconds=2.0)

    check_scenario(run_faults, lease_seconds=30.0)


def test_lost_reply_to_an_opening_leaves_no_second_session():
    async def run_faults(cluster):
        dropped_frames = []

        def drop_first_lease(source, destination, frame):
            if destination == client.name and b"lease_seconds" in frame and not dropped_frames:
                dropped_frames.append(frame)
                return False
            return True

        cluster.network.filter_frame = drop_first_lease
        client = start_client(cluster, TEXTS)
        await cluster.wait_until(lambda: client.has_settled)
        assert len(list_calls(cluster, client, OpenSession)) == 2
        await asyncio.sleep(11)
        summary = await cluster.router.call_leader(GetLedgerSummary())
        assert (summary.sessions, summary.lost_leases) == ([], [])

    check_scenario(run_faults, lease_seconds=10.0)


def test_leases_do_not_run_while_every_gateway_is_down():
    async def run_faults(cluster):
        client = start_client(cluster, TEXTS, delay_seconds_per_record=1.0)
        await asyncio.sleep(5)
        gateways = [server for name, server in cluster.servers.items() if "gateway" in name]
        for gateway in gateways:
            gateway.kill()
        await asyncio.sleep(60)
        for gateway in gateways:
            gateway.start()
        await cluster.wait_until(lambda: client.has_settled)
        assert await count_lost_leases(cluster) == 0

    check_scenario(run_faults, lease_seconds=30.0)


def test_members_that_queue_for_longer_than_a_lease_keep_it_and_a_dead_one_does_not():
    async def run_faults(cluster):
        members = await asyncio.gather(*(ScriptedMember(cluster).open_session() for _ in range(161)))

        async def renew_after(member, delay_seconds):
            await asyncio.sleep(delay_seconds)
            await member.renew_session()

        await asyncio.gather(*(renew_after(m, 22 + index / 10) for index, m in enumerate(members[1:])))
        await asyncio.sleep(10)
        assert await count_lost_leases(cluster) == 1

    check_scenario(run_faults, lease_seconds=30.0)


def test_one_members_overdue_sessions_do_not_delay_an_expiry():
    async def run_faults(cluster):
        member = ScriptedMember(cluster)
        session_ids = [(await member.open_session()).session_id for _ in range(30)]
        await ScriptedMember(cluster).open_session()
        expiry_time = cluster.scheduler.now + 30
        await asyncio.sleep(16)
        for session_id in session_ids:
            await member.router.call_leader(RenewSession(session_id, 1))
        await asyncio.sleep(expiry_time + 0.6 - cluster.scheduler.now)
        assert await count_lost_leases(cluster) == 1

    check_scenario(run_faults, lease_seconds=30.0)


def test_refused_renewals_do_not_stop_the_clock():
    async def run_faults(cluster):
        members = [await ScriptedMember(cluster).open_session() for _ in range(20)]
        expiry_time = cluster.scheduler.now + 30 + 30
        while cluster.scheduler.now < expiry_time + 1:
            renewals = (member.router.call_leader(RenewSession(member.session_id, 0)) for member in members)
            await asyncio.gather(*renewals, asyncio.sleep(1), return_exceptions=True)
        assert await count_lost_leases(cluster) == len(members)

    check_scenario(run_faults, lease_seconds=30.0, progress_timeout_seconds=30.0)


def count_leases_lost_beside_late_renewals(renewal_times, end_time):
    """One more member never renews. The times are seconds after the opening of 30 s leases."""

    async def run_faults(cluster):
        _, *members = await asyncio.gather(
            *(ScriptedMember(cluster).open_session() for _ in [0, *renewal_times])
        )

        async def renew_after(member, delay_seconds):
            await asyncio.sleep(delay_seconds)
            await member.renew_session()

        await asyncio.gather(
            *map(renew_after, members, renewal_times), asyncio.sleep(end_time), return_exceptions=True
        )
        counts.append(await count_lost_leases(cluster))

    counts = []
    check_scenario(run_faults, lease_seconds=30.0)
    return max(counts)


def test_members_that_reconnect_at_one_per_second_keep_their_leases():
    assert count_leases_lost_beside_late_renewals(range(22, 40), 41) == 1


def test_members_that_choose_to_renew_late_do_not_delay_an_expiry():
    assert count_leases_lost_beside_late_renewals([16] * 40, 31) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K85: the clock runs on after 1.5 s")
def test_members_that_reconnect_at_one_per_three_seconds_keep_their_leases():
    assert count_leases_lost_beside_late_renewals(range(22, 40, 3), 45) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K85: late renewals look like a queue")
def test_members_that_choose_to_renew_just_before_their_expiry_do_not_delay_another():
    assert count_leases_lost_beside_late_renewals([29] * 40, 31) == 1
