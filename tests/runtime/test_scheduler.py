import asyncio

import pytest

from bodega.node.claim_queues import ClaimQueues
from bodega.protocol.shard_messages import ClaimReceipt, ClaimResult
from bodega.runtime.scheduler import Scheduler
from bodega.runtime.tasks import cancel_tasks
from bodega.shard.registration import RegistrationBatcher
from bodega.transport.credits import CreditPool
from tests.virtual_time import run_in_virtual_time

STEP_BYTES, STEP_SECONDS = 2**18, 0.008


async def measure_bulk_share(joiners, claimers):
    """Return the fraction of the loop's time that bulk work gets once its rate has settled."""
    loop, scheduler, step_times = asyncio.get_running_loop(), Scheduler(), []
    loop.byte_seconds = STEP_SECONDS / STEP_BYTES

    async def run_steps(member):
        while True:
            await scheduler.wait_for_step(STEP_BYTES, member)
            loop.charge_frame(STEP_BYTES)
            step_times.append(loop.time())

    tasks = [asyncio.create_task(run_steps(member)) for member in joiners]
    while loop.time() < 10:
        for member in claimers:
            scheduler.record_claim(member, is_urgent=True)
        await asyncio.sleep(0.5)
    await cancel_tasks(tasks)
    return sum(5 <= time < 10 for time in step_times) * STEP_SECONDS / 5


@pytest.mark.parametrize(
    ("claimers", "min_share", "max_share"),
    [(range(0), 0.98, 1.01), (range(10), 0.8, 1.01), (range(10, 1000), 0.1, 0.5)],
    ids=["no claims", "claims of the joiners", "claims of bystanders"],
)
def test_bulk_work_yields_only_to_bystanders(claimers, min_share, max_share):
    assert min_share < run_in_virtual_time(measure_bulk_share(range(10), claimers)) < max_share


def test_maintenance_overtakes_queued_registrations():
    async def list_steps():
        scheduler, steps = Scheduler(), []
        for member in range(100):
            scheduler.add_step(lambda: steps.append("registration"), STEP_BYTES, member)
        for _ in range(10):
            await scheduler.wait_for_maintenance_step(STEP_BYTES, timeout_seconds=60)
        return steps

    assert len(run_in_virtual_time(list_steps())) < 30


@pytest.mark.parametrize(
    ("racer_count", "contested_count", "pause_seconds", "is_bulk"),
    [
        (100, 1000, 0.1, True),
        (100, 500, 0.1, True),
        (100, 100, 0.1, False),
        (100, 1000, 2.0, False),
        (3, 1000, 0.1, False),
    ],
)
def test_claims_are_bulk_work_while_many_members_lose(racer_count, contested_count, pause_seconds, is_bulk):
    async def check_queues():
        credits = CreditPool()
        queues = ClaimQueues(credits)
        result = ClaimResult(bytes(1000), b"", bytes(8 * contested_count), ClaimReceipt(0, b""), 0)
        for member in range(racer_count):
            queues.record_result(member, result, now=0.0)
        assert (queues.choose_queue(0, 0, True, pause_seconds) is credits.bulk_queue) == is_bulk
        assert queues.choose_queue(racer_count, 0, True, pause_seconds) is not credits.bulk_queue

    run_in_virtual_time(check_queues())


@pytest.mark.parametrize(
    ("tag_count", "slack_seconds", "member_count", "expected_times"),
    [
        (2000, 5.0, 4000, [0.25, 0.25, 0.25]),
        (33_000, 5.0, 4000, [0.1, 0.1, 0.45]),
        (16_384, 5.0, 4000, [0.0, 0.1, 0.2]),
        (2000, 0.0, 4000, [0.0, 0.1, 0.2]),
        (2000, 5.0, 1, [0.0, 0.1, 0.2]),
    ],
    ids=["crowd", "full batch", "full request", "urgent", "one member"],
)
def test_registrations_wait_for_each_other_only_in_a_crowd(
    tag_count, slack_seconds, member_count, expected_times
):
    async def measure_start_times():
        loop, batcher = asyncio.get_running_loop(), RegistrationBatcher(None, None)

        async def register_at(arrival_time):
            await asyncio.sleep(arrival_time)
            await batcher.wait_for_batch(range(tag_count), slack_seconds > 0, member_count)
            return loop.time()

        return await asyncio.gather(*map(register_at, [0.0, 0.1, 0.2]))

    assert run_in_virtual_time(measure_start_times()) == pytest.approx(expected_times, abs=0.001)


def test_members_that_repeat_a_few_contested_tags_are_not_racing():
    async def check_queue():
        credits = CreditPool()
        queues = ClaimQueues(credits)
        for member in range(100):
            queues.record_result(
                member, ClaimResult(bytes(50), b"", bytes(8 * 50), ClaimReceipt(0, b""), 0), now=0.0
            )
        assert queues.choose_queue(0, 0, True, 0.1) is not credits.bulk_queue

    run_in_virtual_time(check_queue())
