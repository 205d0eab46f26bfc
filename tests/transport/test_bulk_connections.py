"""Bulk connections over real sockets: a minimal store, and a gateway that only relays."""

import asyncio
import contextlib
import os
import random
import socket
import struct
import time
from collections import deque

import msgspec
import pytest
import uvloop

from bodega.protocol.errors import BodegaError, OutcomeUnknownError, RequestRefusedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.stores.bulk_messages import MAX_UNIX_TIME, BulkTarget, BulkTicket, IssueBulkTicket
from bodega.protocol.stores.store_messages import BlobChunk, ReadChunk
from bodega.protocol.stores.upload_messages import UploadChunk, UploadProgress
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport import server
from bodega.transport.bulk import relay
from bodega.transport.bulk.channels import BulkChannel
from bodega.transport.bulk.tickets import MAX_TICKETS_PER_PEER
from bodega.transport.framing import encode_request_frame
from bodega.transport.router import Router
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers
from tests.waiting import wait_until

DATA = random.Random(0).randbytes(MAX_BLOB_CHUNK_BYTES)
READ = ReadChunk("blob", bytes(32), 0)
UPLOAD = UploadChunk("blob", bytes(32), len(DATA), 0, DATA)


class Deployment:
    async def start_servers(self, cleanup):
        async def read_chunk(peer, request):
            self.read_count += 1
            return BlobChunk(len(DATA), DATA)

        async def upload_chunk(peer, request):
            return UploadProgress(len(DATA) if request.data == DATA else 0, replica=peer.name)

        async def issue_ticket(peer, request):
            return self.store_server.network.issue_ticket("store", peer, request.expiry_unix_time)

        self.cleanup, self.read_count = cleanup, 0
        self.store = describe_process("store", ProcessRole.STORE)
        self.gateway = describe_process("gateway", ProcessRole.GATEWAY)
        handlers = {ReadChunk: read_chunk, UploadChunk: upload_chunk, IssueBulkTicket: issue_ticket}
        self.store_server = await cleanup.enter_async_context(serve_handlers(self.store, handlers))
        gateway_server = await cleanup.enter_async_context(serve_handlers(self.gateway, {}, Role.GATEWAY))
        gateway_server.network.enable_relay(lambda _: self.store)
        self.enable_handover = lambda: gateway_server.network.enable_relay(
            lambda _: self.store, self.store.node
        )
        self.get_relay_metrics = gateway_server.network.get_relay_metrics
        self.router = Router(create_peer_runtime(MEMBER), Topology(1, {"store": self.store}, {}))
        self.router.get_first_hop = lambda _: self.gateway
        cleanup.push_async_callback(self.router.close)

    def issue_ticket(self, peer=MEMBER):
        return self.store_server.network.issue_ticket("store", peer, MAX_UNIX_TIME)

    def open_channel(self, ticket):
        target = BulkTarget(**msgspec.structs.asdict(self.gateway), ticket=ticket)
        channel = BulkChannel(self.router.runtime.network, self.store, self.gateway, target)
        self.cleanup.callback(channel.close, OutcomeUnknownError("the test has ended"))
        return channel


def check_deployment(run_scenario):
    async def run_with_servers():
        async with contextlib.AsyncExitStack() as cleanup, asyncio.timeout(60):
            await (deployment := Deployment()).start_servers(cleanup)
            await run_scenario(deployment)

    uvloop.run(run_with_servers())


def test_large_chunks_are_relayed_in_both_directions_as_the_tickets_holder():
    async def run_scenario(deployment):
        router = deployment.router
        await router.call_process("store", READ)
        assert not router.bulk_channels.list_channels()
        replies = await asyncio.gather(*(router.call_process("store", item) for item in [READ, UPLOAD] * 8))
        assert replies == [BlobChunk(len(DATA), DATA), UploadProgress(len(DATA), replica=MEMBER.name)] * 8
        assert deployment.get_relay_metrics()["relayed_bytes_total"] // len(DATA) == 16
        await router.close()
        await wait_until(lambda: not deployment.get_relay_metrics()["relayed_connection_count"])
        await wait_until(lambda: not deployment.store_server.connections)

    check_deployment(run_scenario)


@pytest.mark.parametrize("is_same_user", [True, False])
def test_gateway_hands_a_connection_only_to_a_local_store_of_its_user(monkeypatch, is_same_user):
    async def run_scenario(deployment):
        deployment.enable_handover()
        assert await deployment.router.call_process("store", UPLOAD) == UploadProgress(
            len(DATA), replica=MEMBER.name
        )
        metrics = deployment.get_relay_metrics()
        assert metrics["handed_over_connections_total"] == is_same_user
        assert metrics["relayed_connection_count"] == (not is_same_user)
        await deployment.router.close()
        await wait_until(lambda: not deployment.store_server.connections)

    if not is_same_user:
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    check_deployment(run_scenario)


def test_store_reads_a_trickling_record_in_large_pieces_but_reports_its_progress(monkeypatch):
    async def run_scenario(deployment):
        deployment.enable_handover()
        await (channel := deployment.open_channel(deployment.issue_ticket())).start_call(READ)
        (connection,) = deployment.store_server.connections
        member_socket, store_socket = (
            end.transport.get_extra_info("socket") for end in (channel, connection)
        )
        frames = deque([encode_request_frame(99, UploadChunk("blob", bytes(32), 30_000, 0, bytes(30_000)))])
        [record] = channel.transport._encoder.iter_pieces(frames, memoryview(bytearray(2**16)))

        async def send_piece(start, stop):
            member_socket.sendall(record[start:stop])
            await wait_until(
                lambda: store_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == len(record) - stop
            )

        for offset in range(0, 3000, 1000):  # All but the first piece stay below the low-water mark.
            await send_piece(offset, offset + 1000)
        member_socket.sendall(record[3000:])
        await wait_until(lambda: channel.last_reply[0] == 99)
        assert store_socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT) == 1
        assert channel.slow_transfer_time > channel.connect_time

    monkeypatch.setattr("bodega.transport.framing.SLOW_TRANSFER_SECONDS", 0.0)
    check_deployment(run_scenario)


def test_calls_use_tls_if_a_middlebox_ends_bulk_connections():
    async def run_scenario(deployment):
        deployment.gateway = describe_process("middlebox")
        async with serve_handlers(deployment.gateway, {}):
            for _ in range(3):
                assert (await deployment.router.call_process("store", UPLOAD)).next_offset == len(DATA)
        assert not deployment.router.bulk_channels.list_channels()

    check_deployment(run_scenario)


@pytest.mark.parametrize("is_silent", [False, True])
def test_calls_use_tls_if_a_middlebox_passes_only_the_handshake(monkeypatch, is_silent):
    def move_first_bytes(self, source):
        if len(source.recv(2**14, socket.MSG_PEEK)) < 2**14:
            move_bytes(self, source)
        elif is_silent:
            self._loop.remove_reader(source.fileno())
        else:
            self._close_connection(source)

    async def run_scenario(deployment):
        with pytest.raises(OutcomeUnknownError):
            await deployment.router.call_process("store", UPLOAD)
        assert (await deployment.router.call_process("store", UPLOAD)).next_offset == len(DATA)

    move_bytes = relay.Relay._move_bytes
    monkeypatch.setattr(relay.Relay, "_move_bytes", move_first_bytes)
    check_deployment(run_scenario)


@pytest.mark.parametrize("is_local", [False, True])
def test_used_and_unknown_tickets_and_wrong_keys_open_no_connection(is_local):
    async def run_scenario(deployment):
        if is_local:
            deployment.enable_handover()
        await deployment.open_channel(used_ticket := deployment.issue_ticket()).start_call(READ)
        wrong_key_ticket = BulkTicket(deployment.issue_ticket().ticket_id, bytes(32))
        for ticket in (used_ticket, BulkTicket(bytes(32), used_ticket.key), wrong_key_ticket):
            with pytest.raises(RequestRefusedError, match="cannot reach store"):
                await deployment.open_channel(ticket).start_call(READ)
        assert deployment.read_count == len(deployment.store_server.connections) == 1

    check_deployment(run_scenario)


def test_unused_tickets_are_bounded_per_peer():
    async def run_scenario(deployment):
        tickets = [deployment.issue_ticket() for _ in range(MAX_TICKETS_PER_PEER)]
        with pytest.raises(RequestRefusedError, match="unused tickets"):
            deployment.issue_ticket()
        deployment.issue_ticket(Peer(Role.MEMBER, "other", 2))
        await deployment.open_channel(tickets[0]).start_call(READ)
        deployment.issue_ticket()

    check_deployment(run_scenario)


@pytest.mark.parametrize("is_local", [False, True])
def test_revocation_ends_a_connection_and_voids_an_unused_ticket(is_local):
    async def run_scenario(deployment):
        if is_local:
            deployment.enable_handover()
        channel, unused_ticket = deployment.open_channel(deployment.issue_ticket()), deployment.issue_ticket()
        await channel.start_call(READ)
        deployment.store_server.revoke_members([MEMBER.member_number])
        await wait_until(lambda: channel.is_closed)
        with pytest.raises(BodegaError):
            await deployment.open_channel(unused_ticket).start_call(READ)
        assert deployment.read_count == 1

    check_deployment(run_scenario)


def test_connection_ends_when_the_certificate_behind_its_ticket_expires(monkeypatch):
    async def run_scenario(deployment):
        await deployment.router.call_process("store", UPLOAD)
        (channel,) = deployment.router.bulk_channels.list_channels()
        monkeypatch.setattr(time, "time", lambda: 2**33)
        with pytest.raises(OutcomeUnknownError, match="certificate expired"):
            await channel.start_call(READ)

    check_deployment(run_scenario)


def test_members_that_do_not_read_share_a_bounded_memory(monkeypatch):
    async def run_scenario(deployment):
        for number in range(2, 6):
            channel = deployment.open_channel(deployment.issue_ticket(Peer(Role.MEMBER, "stalled", number)))
            await channel.handshake_ended.wait()
            channel.loop.remove_reader(channel.transport.get_extra_info("socket").fileno())
            for _ in range(60):
                deployment.cleanup.callback(channel.start_call(READ).cancel)
        await wait_until(lambda: deployment.read_count == 240)
        assert (await deployment.open_channel(deployment.issue_ticket()).start_call(READ)).data == DATA
        connections = deployment.store_server.connections
        assert sum(connection.transport.get_write_buffer_size() for connection in connections) < 32 * 2**20

    monkeypatch.setattr(server, "_MAX_UNREAD_BYTES", 8 * 2**20)
    check_deployment(run_scenario)


def test_relay_keeps_streams_apart_when_destinations_take_less_than_estimated(monkeypatch):
    async def transfer_stream(shared_relay, data):
        loop, received_data = asyncio.get_running_loop(), bytearray()
        (sender, source), (destination, receiver) = socket.socketpair(), socket.socketpair()
        destination.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        for end in (sender, source, destination, receiver):
            end.setblocking(False)
        shared_relay.add_connection(source, destination)
        with sender, receiver:
            sending = asyncio.create_task(loop.sock_sendall(sender, data))
            sending.add_done_callback(lambda _: sender.shutdown(socket.SHUT_WR))
            while piece := await loop.sock_recv(receiver, 3000):
                received_data += piece
        return received_data

    async def run_scenario():
        streams = [DATA[index:] for index in range(3)]
        with contextlib.closing(relay.Relay()) as shared_relay:
            assert await asyncio.gather(*(transfer_stream(shared_relay, data) for data in streams)) == streams

    monkeypatch.setattr(relay, "_estimate_send_capacity", lambda _: len(DATA))
    asyncio.run(run_scenario())


def reset_on_close(tcp_socket):
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def test_reset_behind_unread_bytes_ends_a_connection():
    async def run_scenario(deployment):
        deployment.gateway = deployment.store
        await (channel := deployment.open_channel(deployment.issue_ticket())).start_call(READ)
        (connection,) = deployment.store_server.connections
        reset_on_close(connection.transport.get_extra_info("socket"))
        connection.handle_slow_transfer()  # Sends a PROGRESS frame.
        connection.flush_frames()
        connection.abort_connection()
        await wait_until(lambda: channel.is_closed)

    check_deployment(run_scenario)


def test_reset_behind_unread_bytes_ends_a_relayed_connection():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        contextlib.closing(relay.Relay()) as shared_relay,
    ):
        with socket.create_connection(listener.getsockname()) as sender:
            source, _ = listener.accept()
            reset_on_close(sender)
            sender.sendall(b"unread")
        destination, receiver = socket.socketpair()
        shared_relay.add_connection(source, destination)
        with receiver, receiver.makefile("rb") as stream:
            receiver.settimeout(30)
            assert b"unread".startswith(stream.read())
