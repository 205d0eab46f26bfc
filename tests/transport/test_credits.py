"""Flow control between channels and one server, in virtual time."""

import asyncio
import contextlib

import pytest

from bodega.protocol import limits
from bodega.protocol.errors import OutcomeUnknownError, RequestRefusedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import RequestCredit
from bodega.protocol.shard_messages import LookupResult, LookUpTags, SavedPosition, WaitUntilSaved
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.simulation.deterministic.network import Endpoint, VirtualNetwork
from bodega.transport import credits
from bodega.transport.call_times import check_call_expiry, current_request_suspender
from bodega.transport.channel import Channel
from bodega.transport.framing import encode_request_frame
from bodega.transport.server import RpcServer
from tests.virtual_time import run_in_virtual_time

PROCESS = ProcessInfo("registry", "node", ProcessRole.REGISTRY, "node:1")
REQUEST_BYTES = 2**17
BUFFER_BYTES = 2**20
REQUEST = LookUpTags(0, bytes(REQUEST_BYTES))


class SlowServer:
    """Serves one request at a time, for `service_seconds`."""

    def __init__(self, service_seconds):
        self.loop = asyncio.get_running_loop()
        self.network = VirtualNetwork(self.loop._scheduler)
        self.network.filter_frame = self.count_frame
        self.rpc = RpcServer(
            Endpoint(self.network, self.loop, Peer(Role.NODE, "node")),
            {LookUpTags: self.serve, WaitUntilSaved: self.answer_at_once},
        )
        self.rpc.credits.buffer.capacity = BUFFER_BYTES
        self.rpc.credits.bulk_queue.capacity = 0
        self.service_seconds = service_seconds
        self.served_members = []
        self.sent_count = self.max_unanswered_count = 0

    def count_frame(self, source, destination, frame):
        self.sent_count += len(frame) >= REQUEST_BYTES
        self.max_unanswered_count = max(self.max_unanswered_count, self.sent_count - len(self.served_members))
        return True

    async def serve(self, peer, request):
        await asyncio.sleep(self.service_seconds)
        check_call_expiry()
        self.served_members.append(peer.member_number)
        return LookupResult(b"")

    async def answer_at_once(self, peer, request):
        return SavedPosition(0)

    def open_channel(self, number):
        return Channel(
            Endpoint(self.network, self.loop, Peer(Role.MEMBER, f"member-{number}", number)), PROCESS
        )


@contextlib.asynccontextmanager
async def start_server(service_seconds=1.0):
    server = SlowServer(service_seconds)
    task = asyncio.create_task(server.rpc.run(PROCESS.address))
    await server.rpc.listening.wait()
    yield server
    await asyncio.sleep(30)
    metrics = server.rpc.credits.get_metrics()
    assert metrics["credited_bytes"] == metrics["requested_credit_bytes"] == metrics["uncredited_bytes"] == 0
    assert not any(usage.request_byte_count for usage in server.rpc.member_usage.values())
    task.cancel()
    await asyncio.wait([task])


def test_overload_sends_each_request_once_and_only_when_there_is_room():
    async def run_scenario():
        async with start_server() as server:
            channels = [server.open_channel(number) for number in range(1, 21)]
            replies = asyncio.gather(*(channel.start_call(REQUEST) for channel in 3 * channels))
            while not replies.done():
                await asyncio.sleep(0.5)
                for call in (call for channel in channels for call in channel._calls.values()):
                    assert server.loop.time() - call.progress_time < limits.CALL_TIMEOUT_SECONDS
            assert server.sent_count == len(replies.result()) == 60
            assert server.max_unanswered_count <= BUFFER_BYTES // REQUEST_BYTES

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("closes_connection", [False, True])
def test_abandoned_requests_are_not_served(closes_connection):
    async def run_scenario():
        async with start_server() as server:
            channel = server.open_channel(1)
            calls = [channel.start_call(REQUEST) for _ in range(30)]
            await asyncio.sleep(0.5)
            if closes_connection:
                channel.close(OutcomeUnknownError("closed"))
            for call in calls:
                call.cancel()
            await asyncio.wait_for(server.open_channel(2).start_call(REQUEST), 2)
        assert server.served_members == [1, 2]

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize(
    ("idle_member_count", "max_wait_seconds"), [(1, 0.5), (4, limits.CREDIT_SECONDS + 1)]
)
def test_unused_credits_are_limited_per_member_and_expire(idle_member_count, max_wait_seconds):
    async def run_scenario():
        async with start_server(service_seconds=0) as server:
            for channel in 8 * [server.open_channel(2 + number) for number in range(idle_member_count)]:
                channel.start_call(RequestCredit(REQUEST_BYTES))
            await asyncio.sleep(0.5)
            await asyncio.wait_for(server.open_channel(1).start_call(REQUEST), max_wait_seconds)

    run_in_virtual_time(run_scenario())


def test_many_small_credits_count_toward_the_limit_of_their_member():
    async def run_scenario():
        async with start_server(service_seconds=0) as server:
            channel = server.open_channel(2)
            for _ in range(BUFFER_BYTES // credits.REQUEST_COST_BYTES):
                channel.start_call(RequestCredit(0))
            await asyncio.sleep(0.5)
            await asyncio.wait_for(server.open_channel(1).start_call(REQUEST), 0.5)

    run_in_virtual_time(run_scenario())


def test_cancelled_requests_leave_no_step_in_the_scheduler():
    async def run_scenario():
        async with start_server(service_seconds=0) as server:
            pool = server.rpc.credits
            pool.buffer.capacity = pool.bulk_queue.capacity = 2**26
            pool.scheduler.record_claim(2, is_urgent=True)  # The rate of steps is limited from then on.
            channel = server.open_channel(1)
            calls = [channel.start_call(REQUEST) for _ in range(100)]
            while pool.scheduler.get_metrics()["bulk_queued_bytes"] < 80 * REQUEST_BYTES:
                await asyncio.sleep(0.001)
            for call in calls:
                call.cancel()
            await asyncio.sleep(0.05)
            assert pool.scheduler.get_metrics()["bulk_queued_bytes"] == 0

    run_in_virtual_time(run_scenario())


def test_member_that_ignores_credits_is_served_up_to_a_bound(monkeypatch):
    monkeypatch.setattr(credits, "_MAX_QUEUED_UNCREDITED_BYTES", 10 * REQUEST_BYTES)

    async def run_scenario():
        async with start_server() as server:
            channel = server.open_channel(1)
            await asyncio.sleep(0.5)
            for call_id in range(1, 31):
                channel.write_frame(encode_request_frame(call_id, REQUEST))
            await asyncio.sleep(0.5)
            await server.open_channel(2).start_call(REQUEST)
        assert server.served_members.count(1) == 10
        assert server.rpc.credits.get_metrics()["overload_refusals_total"] == 20

    run_in_virtual_time(run_scenario())


def test_handler_drops_a_request_after_its_timeout():
    async def run_scenario():
        async with start_server() as server:
            with pytest.raises(RequestRefusedError, match="timeout ended"):
                await server.open_channel(1).start_call(REQUEST, timeout_seconds=0.9)

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("disk_bytes_per_second", [2e6, 2e7])
def test_running_bytes_follow_the_speed_of_the_disk(disk_bytes_per_second):
    async def run_scenario():
        async with start_server() as server:
            pool, disk_lock, commit_seconds = server.rpc.credits, asyncio.Lock(), []
            pool.buffer.capacity, pool.bulk_queue.capacity = 2**25, 2**20

            async def write_request(peer, request):
                start_time = server.loop.time()
                async with disk_lock:
                    await asyncio.sleep(REQUEST_BYTES / disk_bytes_per_second)
                await asyncio.sleep(0.1)  # The round trip to a follower.
                commit_seconds.append(server.loop.time() - start_time)
                pool.record_commit(REQUEST_BYTES, commit_seconds[-1])
                return LookupResult(b"")

            server.rpc.handlers[LookUpTags] = write_request
            channels = [server.open_channel(number) for number in range(1, 21)]
            await asyncio.gather(*(channel.start_call(REQUEST) for channel in 20 * channels))
            assert max(commit_seconds) < 0.6
            assert server.loop.time() < 1 + 1.2 * 400 * REQUEST_BYTES / disk_bytes_per_second

    run_in_virtual_time(run_scenario())


def test_small_request_in_the_bulk_queue_overtakes_its_members_bulk_requests():
    async def run_scenario():
        async with start_server() as server:
            server.rpc.credits.buffer.capacity = 2**25
            server.rpc.choose_queue = lambda *_: server.rpc.credits.bulk_queue
            channels = [server.open_channel(number) for number in range(1, 6)]
            replies = asyncio.gather(
                *(channel.start_call(REQUEST, slack_seconds=5) for channel in 4 * channels)
            )
            await asyncio.sleep(0.5)
            await asyncio.wait_for(channels[0].start_call(WaitUntilSaved(0, 0, 0.0)), 3)
            await replies

    run_in_virtual_time(run_scenario())


def test_member_that_ignores_credits_does_not_delay_the_credit_of_another():
    async def run_scenario():
        async with start_server() as server:
            channel = server.open_channel(1)
            await channel.start_call(WaitUntilSaved(0, 0, 0.0))
            for call_id in range(100, 125):
                channel.write_frame(encode_request_frame(call_id, REQUEST))
            await asyncio.sleep(0.5)
            await server.open_channel(2).start_call(REQUEST)
            assert server.served_members.index(2) <= 3

    run_in_virtual_time(run_scenario())


def suspend_large_requests(server, may_resume):
    """Return the list of the members whose requests have been suspended."""
    suspended_members = []

    async def serve_after_suspension(peer, request):
        if len(request.tags) == REQUEST_BYTES:
            async with current_request_suspender.get()():
                suspended_members.append(peer.member_number)
                await may_resume.wait()
        await asyncio.sleep(server.service_seconds)
        server.served_members.append(peer.member_number)
        return LookupResult(b"")

    server.rpc.handlers[LookUpTags] = serve_after_suspension
    server.rpc.credits.max_suspended_bytes = 10 * REQUEST_BYTES
    return suspended_members


def test_suspended_requests_are_bounded_report_progress_and_delay_no_small_request():
    async def run_scenario():
        async with start_server() as server:
            suspended_members = suspend_large_requests(server, may_resume := asyncio.Event())
            channel = server.open_channel(1)
            replies = asyncio.gather(*(channel.start_call(REQUEST, slack_seconds=5) for _ in range(30)))
            await asyncio.sleep(60)
            assert len(suspended_members) == 10 + BUFFER_BYTES // (REQUEST_BYTES + credits.REQUEST_COST_BYTES)
            for call in channel._calls.values():
                assert server.loop.time() - call.progress_time < limits.CALL_TIMEOUT_SECONDS
            server.rpc.credits.buffer.capacity = server.rpc.credits.buffer.running_cost
            small_request = LookUpTags(0, bytes(60_000))
            await asyncio.wait_for(server.open_channel(2).start_call(small_request, slack_seconds=5), 1.5)
            may_resume.set()
            await asyncio.sleep(3.5)
            assert server.served_members == [2, 1, 1, 1]  # They pass `bulk_queue` again, one at a time.
            await replies

    run_in_virtual_time(run_scenario())


@pytest.mark.parametrize("closes_connection", [False, True])
@pytest.mark.parametrize("is_queued_again", [False, True])
def test_abandoned_suspended_requests_are_dropped(closes_connection, is_queued_again):
    async def run_scenario():
        async with start_server() as server:
            suspend_large_requests(server, may_resume := asyncio.Event())
            channel = server.open_channel(1)
            calls = [channel.start_call(REQUEST, slack_seconds=5) for _ in range(30)]
            await asyncio.sleep(5)
            if is_queued_again:
                may_resume.set()
                await asyncio.sleep(0.5)
            if closes_connection:
                channel.close(OutcomeUnknownError("closed"))
            for call in calls:
                call.cancel()
        assert server.served_members == [1] * is_queued_again
        assert server.rpc.credits.get_metrics()["suspended_bytes"] == len(server.rpc.tasks) == 0

    run_in_virtual_time(run_scenario())
