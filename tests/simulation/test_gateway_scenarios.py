"""Fixed scenarios for gateways and the members behind them, on whole servers."""

import asyncio
import contextlib
import itertools

import pytest

from bodega.protocol.errors import AccessDeniedError, OutcomeUnknownError, RequestRefusedError
from bodega.protocol.health_messages import Ping
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import CloseSession, GetLedgerSummary, ReadEvents, RevokeMember
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, TagState
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport.channel import Channel, FutureCall
from bodega.transport.framing import FrameKind, encode_frame, encode_prefix
from tests.simulation.scripting import (
    SHARD_GROUP,
    ScriptedMember,
    count_lost_leases,
    create_texts,
    isolate_node,
    start_client,
)
from tests.simulation.test_consensus_scenarios import check_scenario

TEXTS = create_texts("record", 20)


def use_gateway(member, node):
    gateways = member.router.gateways
    gateways._first_link = next(link for link in gateways.links if link.process.node == node)
    gateways.select_link(gateways._first_link)


async def measure_longest_claim(cluster, member, seconds):
    longest_seconds, end_time = 0.0, cluster.scheduler.now + seconds
    while (start_time := cluster.scheduler.now) < end_time:
        await member.claim_texts([f"{member.name} {start_time}"])
        longest_seconds = max(longest_seconds, cluster.scheduler.now - start_time)
        await asyncio.sleep(0.05)
    return longest_seconds


@pytest.mark.parametrize("scope", ["gateway", "node"])
@pytest.mark.parametrize("fault", ["kill", "power loss", "pause", "cut off"])
def test_member_stalls_under_three_seconds_and_keeps_its_lease(fault, scope):
    async def run_faults(cluster):
        await asyncio.sleep(5)  # The preferred leaders take over.
        leader_node = cluster.find_leader(SHARD_GROUP).peer.name
        member = ScriptedMember(cluster)
        node = leader_node if scope == "node" else next(n for n in cluster.nodes if n != leader_node)
        use_gateway(member, node)
        await member.open_session()
        async with member.keep_renewing():
            claiming = asyncio.create_task(measure_longest_claim(cluster, member, 12))
            await asyncio.sleep(1)
            if fault == "cut off":
                isolate_node(cluster, node)
            for server in cluster.get_node_servers(node):
                if fault != "cut off" and (scope == "node" or server.config.is_gateway):
                    if fault == "pause":
                        server.set_paused(True)
                    else:
                        server.kill(loses_power=fault == "power loss")
            assert await claiming < 3
            assert member.router.gateways.current.process.node != node
            assert await count_lost_leases(cluster) == 0
        await member.router.close()

    check_scenario(run_faults, lease_seconds=6.0)


def test_member_returns_to_its_first_gateway():
    async def run_faults(cluster):
        member = await ScriptedMember(cluster).open_session()
        gateways = member.router.gateways
        gateway = cluster.servers[gateways.current.process.name]
        async with member.keep_renewing():
            gateway.kill()
            await asyncio.sleep(40)
            assert gateways.current.process.name != gateway.name
            gateway.start()
            await cluster.wait_until(lambda: gateways.current.process.name == gateway.name, 35)
        assert await count_lost_leases(cluster) == 0

    check_scenario(run_faults)


@pytest.mark.parametrize(("handshake_seconds", "expected_dial_count"), [(8, 1), (1000, 2)])
def test_slow_reconnection_causes_another_handshake_only_after_ten_seconds(
    handshake_seconds, expected_dial_count
):
    async def run_faults(cluster):
        member, dials = await ScriptedMember(cluster).open_session(), []
        network = member.router.runtime.network
        connect = network.connect

        async def connect_slowly(process, start_handshake):
            dials.append(start_handshake())
            await asyncio.sleep(handshake_seconds if len(dials) == 1 else 0)
            await connect(process, start_handshake)

        network.connect = connect_slowly
        member.router.gateways.close(OutcomeUnknownError("the member's network was reset"))
        await asyncio.wait_for(member.open_session(), 12)
        assert len(dials) == expected_dial_count
        await member.router.close()

    check_scenario(run_faults)


@pytest.mark.parametrize(("handshake_seconds", "expected_dial_count"), [(0.9, 1), (8, 2), (1000, 2)])
def test_slow_first_handshake_causes_one_other_after_a_second(handshake_seconds, expected_dial_count):
    async def run_faults(cluster):
        member, dial_times = ScriptedMember(cluster), []
        network = member.router.runtime.network
        connect = network.connect

        async def connect_slowly(process, start_handshake):
            dial_times.append(cluster.scheduler.now)
            channel = start_handshake()
            await asyncio.sleep(handshake_seconds if len(dial_times) == 1 else 0)
            await connect(process, lambda: channel)

        network.connect = connect_slowly
        await asyncio.wait_for(member.open_session(), 2)
        assert len(dial_times) == expected_dial_count
        assert all(dial_time >= dial_times[0] + 1 for dial_time in dial_times[1:])
        await member.router.close()

    check_scenario(run_faults)


def test_first_connection_staggers_its_handshakes_while_all_are_slow():
    """With n pending, the next starts after 1/n s, so that two paused gateways cost under 2 s."""

    async def run_faults(cluster):
        member, dials = ScriptedMember(cluster), []
        network = member.router.runtime.network
        connect = network.connect

        async def connect_slowly(process, start_handshake):
            dials.append((process.name, cluster.scheduler.now))
            channel = start_handshake()
            await asyncio.sleep(8)
            await connect(process, lambda: channel)

        network.connect = connect_slowly
        await asyncio.wait_for(member.open_session(), 12)
        await member.router.close()
        names, dial_times = zip(*dials, strict=True)
        assert len(set(names)) == len(names)
        for pending_count, (previous_time, dial_time) in enumerate(itertools.pairwise(dial_times), 1):
            assert dial_time - previous_time >= 1 / pending_count

    check_scenario(run_faults, node_count=6)


def test_all_members_reconnect_without_losing_a_lease_or_delaying_an_expiry():
    async def run_faults(cluster):
        members = await asyncio.gather(*(ScriptedMember(cluster).open_session() for _ in range(300)))
        live_members, lease_seconds = members[:100], cluster.shape.lease_seconds
        for server in cluster.servers.values():
            if server.config.is_gateway:
                server.kill(loses_power=True)
                server.start()
        for _ in range(3):
            await asyncio.gather(*(member.renew_session() for member in live_members))
            await asyncio.sleep(0.4 * lease_seconds)
        assert await count_lost_leases(cluster) == len(members) - len(live_members)
        await asyncio.gather(*(member.renew_session() for member in live_members))
        await asyncio.gather(*(member.router.close() for member in members))

    check_scenario(run_faults)


def test_member_that_reaches_only_a_minority_loses_its_records():
    async def run_faults(cluster):
        holder = start_client(cluster, TEXTS, batch_size=1, delay_seconds_per_record=1000)
        await asyncio.sleep(3)
        minority_node, *other_nodes = cluster.nodes
        isolate_node(cluster, minority_node)
        cluster.network.blocked_links |= {(holder.name, node) for node in other_nodes}
        waiter = start_client(cluster, TEXTS)
        await cluster.wait_until(lambda: waiter.has_settled, 30)
        holder.kill()

    check_scenario(run_faults)


def test_member_that_reaches_one_server_trains_through_it():
    async def run_faults(cluster):
        client = start_client(cluster, TEXTS)
        cluster.network.blocked_links |= {(client.name, node) for node in cluster.nodes[:-1]}
        await cluster.wait_until(lambda: client.has_settled, 20)

    check_scenario(run_faults, shard_count=3)


@pytest.mark.parametrize("is_successor_paused", [False, True])
def test_member_whose_stores_fail_moves_only_to_a_gateway_that_answers(is_successor_paused):
    async def run_faults(cluster):
        await asyncio.sleep(5)
        member = await ScriptedMember(cluster).open_session()
        first, successor, last = member.router.gateways.links
        cluster.servers[successor.process.name].set_paused(is_successor_paused)
        endpoint = cluster.servers[first.process.name].endpoint
        connect = endpoint.connect
        endpoint.connect = lambda process, factory: (
            asyncio.Event().wait() if process.role == "store" else connect(process, factory)
        )
        stores = member.router.topology.active_stores
        calls = [member.router.start_call(store, Ping(), 5) for store in stores]
        await asyncio.sleep(2.2 if is_successor_paused else 1.1)
        assert all(isinstance(call.exception(), OutcomeUnknownError) for call in calls)
        assert member.router.gateways.current is (last if is_successor_paused else successor)
        await member.router.call_process(stores[0], Ping())
        await member.router.close()

    check_scenario(run_faults)


def test_calls_that_fail_because_the_router_closes_open_no_connection():
    async def run_faults(cluster):
        router = ScriptedMember(cluster).router
        calls = [router.start_call(store, Ping(), 0.5) for store in router.topology.active_stores]
        await router.close()
        await asyncio.gather(*calls, return_exceptions=True)
        await asyncio.sleep(1)
        assert not any(link.is_connected for link in router.gateways.links)

    check_scenario(run_faults)


def test_takeover_is_noticed_although_the_gateway_cannot_reach_the_shard():
    async def run_faults(cluster):
        await asyncio.sleep(10)
        holder = await ScriptedMember(cluster).open_session()
        await holder.claim_texts(TEXTS)
        async with holder.keep_renewing():
            waiter = start_client(cluster, TEXTS)
            await asyncio.sleep(3)
            (gateway,) = [
                server
                for server in cluster.servers.values()
                if server.config.is_gateway and server.server.service.get_metrics()["watcher_count"]
            ]
            leader = cluster.find_leader(SHARD_GROUP).name
            gateway.server.service._leaders.record_loss(leader)
            gateway.server.service._leaders.record_events = lambda name, events: None
            gateway.server.service._notices.record_events = lambda *_: None
        await cluster.wait_until(lambda: waiter.has_settled, cluster.shape.lease_seconds + 30)
        gateway.kill()

    check_scenario(run_faults)


def test_busy_client_takes_over_in_time_although_a_notice_and_the_repeated_poll_are_lost():
    async def run_faults(cluster):
        pending_losses = [b"ended_claim_ids", b"WatchRecords"]

        def filter_frame(source, destination, frame):
            is_lost = pending_losses and waiter.name in (source, destination) and pending_losses[0] in frame
            if is_lost:
                del pending_losses[0]
            return not is_lost

        await asyncio.sleep(10)
        holder = await ScriptedMember(cluster).open_session()
        await holder.claim_texts(TEXTS)
        async with holder.keep_renewing():
            waiter = start_client(cluster, [*TEXTS, "own"], batch_size=1, delay_seconds_per_record=1000)
            await asyncio.sleep(10)
        cluster.network.filter_frame = filter_frame
        await asyncio.sleep(cluster.shape.lease_seconds + 30)
        assert await holder.look_up_texts(TEXTS) == {TagState.CONTESTED}
        assert not pending_losses
        waiter.kill()

    check_scenario(run_faults)


def test_claims_that_wait_for_the_feed_delay_no_other_claim():
    async def run_faults(cluster):
        await asyncio.sleep(5)
        bystander = await ScriptedMember(cluster).open_session()
        await measure_longest_claim(cluster, bystander, 1)
        cluster.network.filter_frame = lambda source, destination, frame: b"ReadEvents" not in frame
        await asyncio.sleep(1.1)
        joiners = [ScriptedMember(cluster) for _ in range(30)]
        for joiner in joiners:
            use_gateway(joiner, bystander.router.gateways.current.process.node)
            joiner.router.runtime.observe_call = None
        await asyncio.gather(*(joiner.open_session() for joiner in joiners))
        claims = [
            asyncio.create_task(joiner.router.call_leader(ClaimTags(0, joiner.session_id, bytes(16 * 16384))))
            for joiner in joiners
        ]
        assert await measure_longest_claim(cluster, bystander, 2) < 0.2
        for claim in claims:
            claim.cancel()
        await asyncio.gather(*(joiner.router.close() for joiner in joiners))
        await asyncio.sleep(1.5)  # Their claims are refused, so the history needs none of them.

    check_scenario(run_faults, lease_seconds=30.0)


def test_call_is_sent_once_however_long_the_gateway_reports_progress():
    async def run_faults(cluster):
        member = await ScriptedMember(cluster).open_session()
        shard = cluster.find_leader(SHARD_GROUP).server.registry.host.get_state_machine(SHARD_GROUP)
        handle_request = shard.handle_request

        async def handle_slowly(peer, request):
            await asyncio.sleep(12)
            return await handle_request(peer, request)

        shard.handle_request = handle_slowly
        first_link = member.router.gateways.current
        assert await member.look_up_texts(TEXTS) == {TagState.UNCLAIMED}
        del shard.handle_request
        assert sum(isinstance(call.request, LookUpTags) for call in cluster.recording.history) == 1
        assert member.router.gateways.current is first_link
        assert member.router.gateways._search is None

    check_scenario(run_faults)


def test_only_gateways_speak_for_members_and_for_nobody_else():
    async def run_faults(cluster):
        member = await ScriptedMember(cluster).open_session()
        owner = member.router.runtime.network.peer
        ledger = cluster.router.topology.processes[cluster.find_leader(LEDGER_GROUP).name]

        async def call_ledger(sender, request, forwarded_peer=None):
            channel = Channel(Endpoint(cluster.network, cluster.loop, sender), ledger)
            with contextlib.ExitStack() as cleanup:
                cleanup.callback(channel.close, OutcomeUnknownError("closed"))
                if forwarded_peer is None:
                    return await channel.start_call(request)
                call, body = (
                    FutureCall(cluster.loop, request),
                    encode_frame(FrameKind.REQUEST, 0, request)[10:],
                )
                channel.start_encoded_call(
                    call, FrameKind.FORWARDED_REQUEST, encode_prefix(forwarded_peer), body
                )
                return await call.future

        gateway, close = Peer(Role.GATEWAY, "server-1"), CloseSession(member.session_id)
        with pytest.raises(RequestRefusedError, match="only through a gateway"):
            await call_ledger(owner, close)
        with pytest.raises(AccessDeniedError, match="role gateway may not send"):
            await call_ledger(gateway, ReadEvents([], 0.0))
        with pytest.raises(AccessDeniedError, match="may not speak for role operator"):
            await call_ledger(gateway, GetLedgerSummary(), Peer(Role.OPERATOR, "operator"))
        await cluster.router.call_leader(RevokeMember(owner.member_number))
        await asyncio.sleep(1)
        with pytest.raises(AccessDeniedError, match="revoked"):  # As from a gateway that has not heard of it.
            await call_ledger(gateway, close, owner)

    check_scenario(run_faults)


@pytest.mark.parametrize(("dead_node_count", "loss_probability"), [(2, 0.0), (0, 0.1)])
def test_takeover_is_in_time_under_faults_that_the_checker_excuses(dead_node_count, loss_probability):
    """Every group keeps a majority."""

    async def run_faults(cluster):
        await (await ScriptedMember(cluster).open_session()).claim_texts(TEXTS)
        waiter = start_client(cluster, TEXTS, delay_seconds_per_record=0)
        async with asyncio.timeout(cluster.shape.lease_seconds + 30):
            await asyncio.sleep(1)
            topology = cluster.router.topology
            voter_nodes = [topology.processes[name].node for name in topology.replicas[SHARD_GROUP]]
            other_node = min(set(cluster.nodes) - set(voter_nodes))
            for node in [cluster.find_leader(SHARD_GROUP).peer.name, other_node][:dead_node_count]:
                for server in cluster.get_node_servers(node):
                    server.kill(loses_power=True)
            cluster.network.conditions.loss_probability = loss_probability
            while not cluster.recording.trained_texts:
                await asyncio.sleep(0.1)
        cluster.clear_faults()
        await cluster.wait_until(lambda: waiter.has_settled)

    check_scenario(run_faults, node_count=5, lease_seconds=30.0)
