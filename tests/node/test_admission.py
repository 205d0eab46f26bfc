import asyncio

import pytest

from bodega.node.admission import Admission, AdmissionSettings
from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.ledger_messages import AcceptUpdate, RenewSession
from bodega.protocol.shard_messages import ClaimReceipt, ClaimResult, ClaimTags, RegisterTags, WaitUntilSaved
from tests.shard.shard_harness import create_member, run_ready_tasks

CLAIM = ClaimTags(0, 1, bytes(160))
REGISTRATION = RegisterTags(0, bytes(160))


def create_claim_result(is_won):
    return ClaimResult(b"", bytes(4 * is_won), b"", ClaimReceipt(0, b""), 0)


class BlockedServer:
    """Records the order in which requests start, and finishes them on demand."""

    def __init__(self, **settings):
        self.admission = Admission(
            AdmissionSettings(**{"request_cost": 0, "max_wait_seconds": 1e3, **settings})
        )
        self.started_members = []
        self._completions = asyncio.Semaphore(0)

    async def start_request(self, member_number, request):
        async def handle_request(peer, _):
            self.started_members.append(peer.member_number)
            await self._completions.acquire()
            return create_claim_result(is_won=True)

        task = asyncio.create_task(
            self.admission.run_request(create_member(member_number), request, handle_request)
        )
        await run_ready_tasks()
        return task

    async def finish_requests(self, request_count):
        for _ in range(request_count):
            self._completions.release()
            await run_ready_tasks()


def test_members_take_turns():
    async def scenario():
        server = BlockedServer(max_running_bulk_cost=10)
        tasks = [await server.start_request(member, REGISTRATION) for member in (1, 1, 1, 1, 2, 2, 3)]
        await server.finish_requests(len(tasks))
        assert server.started_members == [1, 1, 2, 3, 1, 2, 1]
        assert server.admission.get_metrics()["bulk_lane_running_cost"] == 0

    asyncio.run(scenario())


def test_second_request_of_a_member_is_not_overtaken_without_end():
    async def scenario():
        server = BlockedServer(max_running_claim_cost=10)
        tasks = [await server.start_request(member, CLAIM) for member in (0, 1, 1, 2, 3)]
        for new_member in range(4, 14):
            tasks.append(await server.start_request(new_member, CLAIM))
            await server.finish_requests(1)
        assert server.started_members.count(1) == 2
        await server.finish_requests(len(tasks))

    asyncio.run(scenario())


def test_claims_and_long_polls_pass_queued_registrations():
    async def scenario():
        server = BlockedServer(max_running_bulk_cost_during_claims=10, claim_activity_seconds=1000.0)
        await server.start_request(0, CLAIM)
        await server.finish_requests(1)
        server.started_members.clear()
        requests = [CLAIM, REGISTRATION, REGISTRATION, CLAIM, WaitUntilSaved(0, 1, 1.0)]
        tasks = [await server.start_request(member, request) for member, request in enumerate(requests)]
        assert server.started_members == [0, 1, 3, 4]
        await server.finish_requests(len(tasks))
        assert all(task.done() for task in tasks)

    asyncio.run(scenario())


def test_full_queue_refuses_the_member_that_filled_it():
    async def scenario():
        server = BlockedServer(max_running_claim_cost=10, max_queued_cost=40)
        tasks = [await server.start_request(member, CLAIM) for member in (1, 1, 1, 1, 2)]
        with pytest.raises(RequestRefusedError, match="claim queue is full") as refusal:
            await tasks[3]
        assert refusal.value.retry_after_seconds > 0
        await server.finish_requests(4)
        assert server.started_members == [1, 1, 2, 1]

    asyncio.run(scenario())


def test_cancelled_requests_return_their_capacity():
    async def scenario():
        server = BlockedServer(max_running_claim_cost=10)
        tasks = [await server.start_request(member, CLAIM) for member in (1, 2, 3, 4)]
        tasks[1].cancel()  # While queued.
        tasks[0].cancel()  # While running.
        await asyncio.sleep(0)
        tasks[2].cancel()  # Admitted, but not yet started.
        await run_ready_tasks()
        assert server.started_members == [1, 4]
        await server.finish_requests(1)
        metrics = server.admission.get_metrics()
        assert metrics["claim_lane_running_cost"] == metrics["claim_lane_queued_cost"] == 0

    asyncio.run(scenario())


async def run_claim(admission, is_won):
    async def handle_claim(peer, request):
        return create_claim_result(is_won)

    return await admission.run_request(create_member(1), CLAIM, handle_claim)


def test_losing_claims_are_asked_to_back_off_only_while_others_win():
    async def scenario():
        settings = AdmissionSettings(
            request_cost=0,
            claim_activity_seconds=1e6,
            losing_claim_cost_per_second=0.01,
            max_backoff_seconds=2500.0,
        )
        admission = Admission(settings)
        outcomes = [False, False, True, False, False, False, False, True]
        backoffs = [(await run_claim(admission, is_won)).backoff_seconds for is_won in outcomes]
        assert backoffs == pytest.approx([0, 0, 0, 0, 1000, 2000, 2500, 0], abs=60)

    asyncio.run(scenario())


def test_winning_claims_pace_registrations_and_pay_for_them():
    async def scenario():
        server = BlockedServer(claim_activity_seconds=100.0, bulk_cost_per_second=0.01)
        await run_claim(server.admission, is_won=True)
        await server.start_request(1, REGISTRATION)
        await run_claim(server.admission, is_won=True)
        await server.start_request(2, REGISTRATION)
        await server.start_request(3, REGISTRATION)
        assert server.started_members == [1, 2]

    asyncio.run(scenario())


def test_refusal_is_delayed_only_for_a_member_with_queued_requests():
    async def scenario():
        server = BlockedServer(
            max_running_bulk_cost=10, max_queued_bulk_cost=10, bulk_retry_after_seconds=1e3
        )
        *_, repeated, first = [await server.start_request(member, REGISTRATION) for member in (1, 1, 1, 2)]
        assert first.exception().retry_after_seconds == 1e3
        assert not repeated.done()
        assert server.admission.get_metrics()["bulk_lane_refused_requests_total"] == 2

    asyncio.run(scenario())


def test_renewal_passes_queued_updates():
    async def scenario():
        server = BlockedServer(max_running_update_count=1)
        update = AcceptUpdate(1, "update", 0, [], bytes(32), [])
        for member, request in enumerate([update, update, RenewSession(1, 0)]):
            await server.start_request(member, request)
        assert server.started_members == [0, 2]

    asyncio.run(scenario())


def test_request_that_queued_too_long_is_refused_without_running():
    async def scenario():
        server = BlockedServer(max_running_claim_cost=10, max_wait_seconds=0.0)
        _, queued = [await server.start_request(member, CLAIM) for member in (1, 2)]
        await server.finish_requests(1)
        with pytest.raises(RequestRefusedError, match="waited"):
            await queued
        assert server.started_members == [1]
        assert server.admission.get_metrics()["claim_lane_running_cost"] == 0

    asyncio.run(scenario())


def test_refused_member_keeps_its_position_in_the_queue():
    async def scenario():
        server = BlockedServer(max_running_claim_cost=10, max_queued_cost=30)
        tasks = [await server.start_request(member, CLAIM) for member in (1, 2, 3, 4)]
        with pytest.raises(RequestRefusedError):
            await (await server.start_request(5, CLAIM))
        for member in (6, 7):
            await server.finish_requests(1)
            tasks.append(await server.start_request(member, CLAIM))
        tasks.append(await server.start_request(5, CLAIM))
        await server.finish_requests(5)
        await asyncio.gather(*tasks)
        assert server.started_members == [1, 2, 3, 4, 5, 6, 7]

    asyncio.run(scenario())
