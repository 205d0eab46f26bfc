"""A member's choice of connections, against three minimal gateways in virtual time."""

import asyncio
import contextlib
import itertools
import math
import random

import msgspec
import pytest

from bodega.protocol.blobs import BlobLocation
from bodega.protocol.errors import (
    InputError,
    OutcomeUnknownError,
    RetryableError,
    SessionExpiredError,
    encode_error,
)
from bodega.protocol.health_messages import Defect, HealthReport, Ping
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import AcceptUpdate, ShardClaims
from bodega.protocol.limits import HANDSHAKE_TIMEOUT_SECONDS, MAX_BLOB_CHUNK_BYTES
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.shard_messages import ClaimReceipt
from bodega.protocol.stores.bulk_messages import BulkTarget
from bodega.protocol.stores.store_messages import BlobChunk, ReadChunk
from bodega.protocol.topology import ProcessInfo, ProcessRole, Topology
from bodega.runtime.environment import Runtime
from bodega.runtime.tasks import cancel_tasks
from bodega.simulation.deterministic.network import Endpoint, VirtualNetwork
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from bodega.transport.blobs import BlobReader
from bodega.transport.channel import Channel
from bodega.transport.framing import HEADER, FrameKind, encode_frame
from bodega.transport.member_router import MemberRouter
from bodega.transport.server import RpcServer
from tests.transport.slow_links import ReceiveThrottle

CUT_OFF = HealthReport(defects=(Defect.NO_ROUTE,))
MEGABIT_BYTES = 125_000
CHUNK = BlobChunk(data=bytes(MAX_BLOB_CHUNK_BYTES), byte_count=2**30)
with_and_without_tickets = pytest.mark.parametrize("issues_tickets", [False, True])


class Deployment:
    """Also the member's network, and the gateways' forwarder, which answers every read with one chunk."""

    def __init__(self, network, loop, is_balanced):
        self.issues_tickets = False
        self.connect_seconds = 0.0
        self.bytes_per_second = math.inf
        self.backend_indexes = itertools.cycle(range(3))  # The load balancer's choices.
        self.throttles = {}  # By the member's channel.
        self.dial_count = 0
        self.hung_gateways, self.refused_gateways = "", ""
        self.loop = loop
        member_address = "balancer:1" if is_balanced else ""
        self.gateways = [
            ProcessInfo(name, name, ProcessRole.GATEWAY, f"{name}:1", member_address=member_address)
            for name in "abc"
        ]
        store = ProcessInfo("store", "store", ProcessRole.STORE, "store:1")
        topology = Topology(1, {process.name: process for process in [*self.gateways, store]}, {"ledger": []})

        async def get_topology(peer, request):
            return topology

        async def accept_update(peer, request):
            if request.update_id == "unanswered":
                await asyncio.Event().wait()
            raise SessionExpiredError("the ledger has answered")

        handlers = {GetTopology: get_topology, AcceptUpdate: accept_update}
        self.servers = [
            RpcServer(Endpoint(network, loop, Peer(Role.GATEWAY, gateway.name)), handlers)
            for gateway in self.gateways
        ]
        for server in self.servers:
            server.forwarder = self
            server.network.enable_relay(lambda _: store)

        async def read_chunk(peer, request):
            return CHUNK

        self.store = RpcServer(Endpoint(network, loop, Peer(Role.NODE, "store")), {ReadChunk: read_chunk})
        self._endpoint = Endpoint(network, loop, Peer(Role.MEMBER, "member", 1))
        self.router = MemberRouter(Runtime(self, None, random.Random(1)), topology)
        self.links = self.router.gateways

    async def connect(self, process, protocol_factory):
        self.dial_count += 1
        backend = self.gateways[next(self.backend_indexes)] if process.member_address else process
        await asyncio.sleep(self.connect_seconds)
        if backend.name in self.refused_gateways:
            raise ConnectionRefusedError
        channel = protocol_factory()
        if backend.name in self.hung_gateways:  # A proxy hides its later reset.
            await asyncio.sleep(HANDSHAKE_TIMEOUT_SECONDS)
            raise ConnectionAbortedError
        if isinstance(process, BulkTarget) and process.member_address:
            backend = BulkTarget(**msgspec.structs.asdict(backend), ticket=process.ticket)
        await self._endpoint.connect(backend, lambda: channel)
        self.throttles[channel] = ReceiveThrottle(channel.transport, self.bytes_per_second)

    def get_peer(self, transport):
        return self._endpoint.get_peer(transport)

    def forward_request(self, connection, kind, call_id, frame):
        if kind != FrameKind.ADDRESSED_REQUEST:
            return False
        if b"ReadChunk" in bytes(frame):
            reply = FrameKind.RESPONSE, call_id, CHUNK
        elif b"Ping" in bytes(frame):
            reply = FrameKind.RESPONSE, call_id, HealthReport()
        elif self.issues_tickets:
            ticket = self.store.network.issue_ticket("store", connection.peer, connection.expiry_unix_time)
            reply = FrameKind.RESPONSE, call_id, ticket
        else:
            reply = FrameKind.ERROR, call_id, encode_error(InputError("unknown request"))
        connection.finish_call(len(frame), encode_frame(*reply))
        return True

    def count_connections(self, gateway_index):
        return sum(
            not channel.is_closed and channel.transport.remote.endpoint.peer.name == "abc"[gateway_index]
            for channel in self.throttles
        )

    def drop_connections(self, channels):
        for channel in channels:
            self.throttles[channel].resume_time = math.inf

    async def open_standbys(self):
        await self.router.call_gateway(Ping())
        await asyncio.sleep(60)
        assert all(link.is_connected for link in self.links.links)

    async def download_chunks(self, chunk_count):
        """Return how many chunks the member has received meanwhile, repeated parts included."""
        index, byte_count = 0, self._count_received_bytes()
        while index < chunk_count:
            try:
                await self.router.call_process(
                    "store", ReadChunk("blob", bytes(32), index * MAX_BLOB_CHUNK_BYTES)
                )
                index += 1
            except RetryableError:
                await asyncio.sleep(0.01)
        return (self._count_received_bytes() - byte_count) / MAX_BLOB_CHUNK_BYTES

    def _count_received_bytes(self):
        return sum(throttle.byte_count for throttle in self.throttles.values())


def check_deployment(run_scenario, is_balanced=False, issues_tickets=False):
    async def run_with_gateways():
        deployment = Deployment(VirtualNetwork(scheduler), loop, is_balanced)
        pairs = zip(deployment.servers, deployment.gateways, strict=True)
        tasks = [asyncio.create_task(server.run(gateway.address)) for server, gateway in pairs]
        tasks.append(asyncio.create_task(deployment.store.run("store:1")))
        deployment.issues_tickets = issues_tickets
        try:
            await asyncio.wait_for(run_scenario(deployment), 3600)
        finally:
            await deployment.router.close()
            await cancel_tasks(tasks)

    scheduler = Scheduler(random.Random(0))
    loop = ProcessLoop(scheduler, "test")
    scheduler.run_until_done(task := loop.create_task(run_with_gateways()))
    task.result()
    assert not scheduler.failures


@pytest.mark.parametrize("backend_indexes", [[0, 0, 0, 0], [1, 0, 0], [0, 0, 1]])
@with_and_without_tickets
def test_member_behind_a_load_balancer_leaves_a_cut_off_gateway(backend_indexes, issues_tickets):
    async def run_scenario(deployment):
        # Of the main connection, the standby, the bulk connection and the later ones.
        deployment.backend_indexes = itertools.chain(backend_indexes, itertools.repeat(2))
        await deployment.open_standbys()
        await deployment.download_chunks(2)
        deployment.servers[0].publish_report(CUT_OFF)
        await asyncio.sleep(35)
        await deployment.download_chunks(2)
        assert not any(channel.report.defects for channel in deployment.links.current.channels.values())

    check_deployment(run_scenario, is_balanced=True, issues_tickets=issues_tickets)


@pytest.mark.parametrize(
    ("other_connection_counts", "max_seconds"),
    [
        ((0, 2, 0), 140),
        ((0, 2, 2), 140),
        ((0, 9, 9), 140),
        ((0, 60, 60), 700),
        pytest.param(
            (0, 80, 80),
            1400,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="K98: at most 64 connections"),
        ),
    ],
)
def test_member_behind_a_least_connections_balancer_leaves_a_cut_off_gateway(
    other_connection_counts, max_seconds
):
    async def run_scenario(deployment):
        def count_connections(index):
            return other_connection_counts[index] + deployment.count_connections(index)

        deployment.backend_indexes = itertools.repeat(0)
        await deployment.open_standbys()
        deployment.backend_indexes = (min(range(3), key=count_connections) for _ in itertools.count())
        deployment.servers[0].publish_report(CUT_OFF)
        await asyncio.sleep(max_seconds)
        assert not deployment.links.current.report.defects

    check_deployment(run_scenario, is_balanced=True)


@pytest.mark.parametrize("seed", range(3))
def test_many_members_behind_a_least_connections_balancer_leave_a_cut_off_gateway(seed):
    async def run_scenario(deployment):
        async def transfer_regularly(router):
            await router.call_gateway(Ping())
            while True:
                await asyncio.sleep(router.runtime.random.uniform(1, 3))
                with contextlib.suppress(RetryableError):
                    channel = router.gateways.get_channel(router.gateways.current, is_bulk=True)
                    await channel.start_call(GetTopology())

        generator = random.Random(seed)
        deployment.backend_indexes = (generator.randrange(3) for _ in itertools.count())
        routers = [
            MemberRouter(
                Runtime(deployment, None, random.Random(100 * seed + index)), deployment.router.topology
            )
            for index in range(20)
        ]
        tasks = [asyncio.create_task(transfer_regularly(router)) for router in routers]
        try:
            await asyncio.sleep(60)
            deployment.backend_indexes = (
                min(range(3), key=deployment.count_connections) for _ in itertools.count()
            )
            deployment.servers[0].publish_report(CUT_OFF)
            for seconds in (60, 300):  # The gateway closes idle connections in between.
                await asyncio.sleep(seconds)
                assert not any(router.gateways.current.report.defects for router in routers)
            deployment.servers[0].publish_report(HealthReport())
            await asyncio.sleep(300)  # Until then a standby may have an idle bulk connection.
            assert sum(map(deployment.count_connections, range(3))) <= 3 * len(routers)
        finally:
            await cancel_tasks(tasks)
            for router in routers:
                await router.close()

    check_deployment(run_scenario, is_balanced=True)


@pytest.mark.parametrize(("is_balanced", "max_dial_count"), [(True, 30), (False, 0)])
def test_defect_of_all_gateways_causes_few_handshakes(is_balanced, max_dial_count):
    async def run_scenario(deployment):
        await deployment.open_standbys()
        deployment.dial_count = 0
        for server in deployment.servers:
            server.publish_report(CUT_OFF)
        await asyncio.sleep(600)
        assert deployment.dial_count <= max_dial_count
        assert sum(map(deployment.count_connections, range(3))) <= 5

    check_deployment(run_scenario, is_balanced)


def test_only_surviving_gateway_gets_a_bounded_number_of_connections(monkeypatch):
    async def run_scenario(deployment):
        deployment.backend_indexes = itertools.repeat(0)
        await deployment.open_standbys()
        deployment.servers[0].publish_report(CUT_OFF)
        await asyncio.sleep(600)
        assert 10 <= deployment.count_connections(0) <= 11

    monkeypatch.setattr("bodega.transport.gateway_links._FULL_GATEWAY_CONNECTION_COUNT", 10)
    check_deployment(run_scenario, is_balanced=True)


@pytest.mark.parametrize(
    ("connection_count", "failed_names", "is_spread"),
    [(0, "a", False), (2000, "a", True), (2000, "ab", False)],
)
def test_busy_gateways_spread_the_handshakes_of_members_that_still_have_a_standby(
    connection_count, failed_names, is_spread, monkeypatch
):
    async def run_scenario(deployment):
        for server in deployment.servers:
            server.report = HealthReport(connection_count=connection_count)
        topology = deployment.router.topology
        routers = [
            MemberRouter(Runtime(deployment, None, random.Random(seed)), topology) for seed in range(30)
        ]
        await asyncio.gather(*(router.call_gateway(Ping()) for router in routers), asyncio.sleep(60))
        first_links = [router.gateways.current for router in routers]
        deployment.dial_count, lost_count = 0, len(routers) * len(failed_names)
        for server in deployment.servers[: len(failed_names)]:
            for connection in list(server.connections):
                connection.abort_connection()
        await asyncio.sleep(16)
        assert deployment.dial_count <= lost_count / 5 if is_spread else deployment.dial_count == lost_count
        await asyncio.sleep(135)
        assert deployment.dial_count == lost_count
        assert [router.gateways.current for router in routers] == first_links
        await asyncio.gather(*(router.close() for router in routers))

    monkeypatch.setattr(RpcServer, "update_connection_count", lambda _: None)
    check_deployment(run_scenario)


def test_gateway_reports_its_connection_count_after_a_large_change():
    async def run_scenario(deployment):
        await deployment.open_standbys()
        link = deployment.links.current
        channels = [Channel(deployment, link.process) for _ in range(300)]
        await asyncio.gather(*(channel.start_call(Ping()) for channel in channels))
        deployment.servers["abc".index(link.name)].publish_report(HealthReport(suspects=("store",)))
        await deployment.router.call_gateway(Ping())
        assert link.report == HealthReport(suspects=("store",), connection_count=257)

    check_deployment(run_scenario)


def test_report_that_arrives_with_the_reply_to_a_ping_is_kept():
    async def run_scenario(deployment):
        await deployment.open_standbys()
        link, frames = deployment.links.links[1], []
        channel = link.channels[False]
        channel.transport.receive_frame = frames.append
        ping = deployment.links._ping_link(link)
        await asyncio.sleep(0.1)
        deployment.servers["abc".index(link.name)].publish_report(CUT_OFF)
        await asyncio.sleep(0.1)
        assert [HEADER.unpack_from(frame)[2] for frame in frames] == [FrameKind.RESPONSE, FrameKind.HEALTH]
        channel.data_received(b"".join(frames))
        await asyncio.sleep(0.1)
        assert (ping.result(), link.report) == (HealthReport(), CUT_OFF)

    check_deployment(run_scenario)


@pytest.mark.parametrize("is_balanced", [False, True])
def test_call_is_answered_soon_after_all_idle_connections_were_dropped(is_balanced):
    async def run_scenario(deployment):
        await deployment.open_standbys()
        deployment.drop_connections(deployment.throttles)
        await asyncio.wait_for(deployment.router.call_gateway(Ping()), 3.5)

    check_deployment(run_scenario, is_balanced)


@pytest.mark.parametrize(("drops_standbys", "max_seconds"), [(False, 2), (True, 17)])
@with_and_without_tickets
def test_slow_download_does_not_hide_a_dropped_main_connection(drops_standbys, max_seconds, issues_tickets):
    async def run_scenario(deployment):
        deployment.bytes_per_second = MEGABIT_BYTES
        await deployment.open_standbys()
        async with asyncio.TaskGroup() as tasks:
            download = tasks.create_task(deployment.download_chunks(8))
            await asyncio.sleep(12)
            links = deployment.links.links[: None if drops_standbys else 1]
            deployment.drop_connections(link.channels[False] for link in links)
            await asyncio.wait_for(deployment.router.call_gateway(Ping()), max_seconds)
        assert download.result() < 8.1

    check_deployment(run_scenario, issues_tickets=issues_tickets)


@pytest.mark.parametrize("initial_connect_seconds", [0.0, 3.0])
@with_and_without_tickets
def test_download_finishes_although_connections_open_slowly(initial_connect_seconds, issues_tickets):
    async def run_scenario(deployment):
        deployment.bytes_per_second, deployment.connect_seconds = 10 * MEGABIT_BYTES, initial_connect_seconds
        await deployment.open_standbys()
        deployment.connect_seconds, deployment.dial_count = 3.0, 0
        await asyncio.wait_for(deployment.download_chunks(4), 8)
        assert deployment.dial_count <= 2

    check_deployment(run_scenario, issues_tickets=issues_tickets)


@pytest.mark.parametrize(
    ("start_seconds", "pause_seconds"), [(0.3, 2), (0.6, 2), (1, 6), (3, 2), (9, 4), (12, 2), (16, 6)]
)
@with_and_without_tickets
def test_pause_in_a_slow_transfer_repeats_no_chunk(start_seconds, pause_seconds, issues_tickets):
    async def run_scenario(deployment):
        deployment.bytes_per_second = MEGABIT_BYTES
        await deployment.open_standbys()
        download = asyncio.create_task(deployment.download_chunks(3))
        await asyncio.sleep(start_seconds)
        (channel,) = (channel for channel in deployment.throttles if channel.incomplete_byte_count)
        deployment.throttles[channel].resume_time = deployment.loop.time() + pause_seconds
        assert await download < 3.1

    check_deployment(run_scenario, issues_tickets=issues_tickets)


def test_main_connection_with_an_abandoned_chunk_is_not_kept_as_a_standby():
    async def run_scenario(deployment):
        deployment.bytes_per_second = MEGABIT_BYTES
        await deployment.open_standbys()
        channel = deployment.links.current.channels[False]
        download = asyncio.create_task(deployment.download_chunks(1))
        await asyncio.sleep(0.2)  # One TLS record has arrived, which shows no rate.
        deployment.drop_connections([channel])
        assert await download < 1.1
        assert channel.is_closed

    check_deployment(run_scenario)


@with_and_without_tickets
def test_read_that_continues_on_the_previous_gateway_is_not_hedged(issues_tickets):
    async def run_scenario(deployment):
        router, deployment.bytes_per_second = deployment.router, MEGABIT_BYTES / 3
        processes = router.topology.processes | {
            "other": ProcessInfo("other", "other", ProcessRole.STORE, "other:1")
        }
        router.update_topology(msgspec.structs.replace(router.topology, version=2, processes=processes))
        await deployment.open_standbys()
        await deployment.download_chunks(1)  # Opens the bulk connection.
        location, first_link = BlobLocation("blob", bytes(32), ("store", "other")), deployment.links.current
        read = asyncio.create_task(BlobReader(router).read_prefix(location, MAX_BLOB_CHUNK_BYTES))
        await asyncio.sleep(3)
        deployment.drop_connections([first_link.channels[False]])
        await router.call_gateway(Ping())
        assert deployment.links.current is not first_link
        await read
        assert deployment._count_received_bytes() < 2.1 * MAX_BLOB_CHUNK_BYTES

    check_deployment(run_scenario, issues_tickets=issues_tickets)


@pytest.mark.parametrize("hang_seconds", [17, 30, 65])
@pytest.mark.parametrize(("is_balanced", "refused_gateways"), [(True, ""), (False, ""), (False, "bc")])
def test_gateway_that_was_reset_in_a_handshake_is_found_again(is_balanced, refused_gateways, hang_seconds):
    async def run_scenario(deployment):
        await deployment.open_standbys()
        deployment.drop_connections(deployment.throttles)
        deployment.hung_gateways, deployment.refused_gateways = "abc", refused_gateways
        call = asyncio.create_task(deployment.router.call_gateway(Ping()))
        await asyncio.sleep(hang_seconds)
        deployment.hung_gateways = ""
        await asyncio.wait_for(call, 15)

    check_deployment(run_scenario, is_balanced)


@pytest.mark.parametrize(
    ("update_id", "error_type"), [("answered", SessionExpiredError), ("unanswered", OutcomeUnknownError)]
)
def test_total_timeout_starts_once_a_large_request_has_arrived(update_id, error_type):
    async def run_scenario(deployment):
        await deployment.open_standbys()
        ReceiveThrottle(deployment.links.current.channels[False].transport.remote, MEGABIT_BYTES)
        claims = ShardClaims(0, bytes(15 * MEGABIT_BYTES), ClaimReceipt(0, bytes(16)))
        request = AcceptUpdate(1, update_id, 0, [claims], bytes(32), [])
        with pytest.raises(error_type):
            await asyncio.wait_for(deployment.router.call_leader(request, 4), 20)

    check_deployment(run_scenario)


def test_slow_transfer_leaves_a_dead_gateway():
    async def run_scenario(deployment):
        deployment.bytes_per_second = MEGABIT_BYTES / 4
        await deployment.open_standbys()
        download, link = asyncio.create_task(deployment.download_chunks(1)), deployment.links.current
        await asyncio.sleep(30)
        deployment.drop_connections(link.channels.values())
        await asyncio.sleep(11)
        assert deployment.links.current is not link
        await download

    check_deployment(run_scenario)
