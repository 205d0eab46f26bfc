"""When a store limits members' transfers, and how it shares the rate."""

import asyncio
import collections
import contextlib
import math
import random

import numpy as np
import pytest

from bodega.client.models.model_copy import fetch_model
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.protocol.stores.upload_messages import UploadChunk
from bodega.protocol.tensors import encode_tensors
from bodega.runtime.tasks import cancel_tasks
from bodega.simulation.deterministic import cluster
from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler
from bodega.store.pacing import BacklogMonitor, PacingRule, subtract_unsent_bytes
from bodega.transport.pacer import Pacer
from tests.client.simulated import create_texts, simulate
from tests.client.test_difference_downloads import list_services

RATE = 100 * 2**20
WEIGHTS = {"weights": np.ones(100_000, np.float32)}
DELTA = {"weights": np.random.default_rng(0).normal(0, 0.01, 100_000).astype(np.float32)}

simulate_mean_run = simulate(aggregation=Aggregation.MEAN, node_count=1)


@pytest.fixture(autouse=True)
def use_large_model(monkeypatch):
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors(WEIGHTS))


def run_in_virtual_time(coroutine):
    scheduler = Scheduler(random.Random(0))
    scheduler.run_until_done(task := ProcessLoop(scheduler, "test").create_task(coroutine))
    return task.result()


async def list_grants(members, seconds, priority_bytes_per_second=0):
    """Each member asks for 100 bytes at a time, from a rate of 1,000 per second and in turns of 300."""
    pacer, grants = Pacer(), []
    pacer.turn_bytes = 300
    pacer.set_rate(1000)

    async def request_repeatedly(member):
        while True:
            pacer.add_item(event := asyncio.Event(), member, 100, event.set)
            await event.wait()
            grants.append(member)

    tasks = [asyncio.create_task(request_repeatedly(member)) for member in members]
    for _ in range(10 * seconds):
        pacer.charge_bytes(priority_bytes_per_second // 10)
        await asyncio.sleep(0.1)
    await cancel_tasks(tasks)
    return "".join(grants)


def test_members_take_equal_turns_however_many_requests_they_have():
    grants = run_in_virtual_time(list_grants("abbbbc", 18))
    assert grants.startswith("aaabbbcccaaa")
    assert all(count == pytest.approx(60, abs=3) for count in collections.Counter(grants).values())


@pytest.mark.parametrize(("priority_rate", "expected_count"), [(0, 100), (600, 40), (5000, 10)])
def test_members_get_what_servers_leave_but_at_least_a_tenth(priority_rate, expected_count):
    assert len(run_in_virtual_time(list_grants("ab", 10, priority_rate))) == pytest.approx(
        expected_count, abs=2
    )


def count_late_seconds(compute_fold_seconds):
    """10 updates arrive per second, and a version is due with 100."""
    monitor, aggregated_count, folded_count, end_time, late_times = BacklogMonitor(), 0, 0, math.inf, []
    for now in range(600):
        if now >= end_time:
            aggregated_count, end_time = folded_count, math.inf
        if end_time == math.inf and (pending_count := 10 * now - aggregated_count) >= 100:
            folded_count, end_time = 10 * now, now + compute_fold_seconds(pending_count)
        if monitor.record_backlog(now, aggregated_count, 10 * now - aggregated_count, 100):
            late_times.append(now)
    return sum(time >= 100 for time in late_times)


def test_only_a_growing_backlog_makes_versions_late():
    assert count_late_seconds(lambda _: 7) == 0
    assert count_late_seconds(lambda _: 25) == 0  # Each version then holds 250 updates.
    assert count_late_seconds(lambda update_count: update_count / 8) > 300


def list_rates(states):
    """Each state has the arguments of one second, in which the store sends all that it may, up to RATE."""
    rule, byte_count, rates = PacingRule(), 0, []
    for now, state in enumerate(states):
        byte_count += min(RATE, rule.bytes_per_second)
        rule.update_rate(now, byte_count, *state)
        rates.append(rule.bytes_per_second / RATE)
    return rates


def test_rate_falls_while_a_version_is_late_and_ends_without_a_queue():
    on_time, late, idle = (False, 100, True), (True, 100, True), (False, 100, False)
    rates = list_rates(10 * [on_time] + 30 * [late] + 20 * [on_time] + 10 * [idle])
    assert [rates[index] for index in (9, 10, 39, 40)] == [math.inf, 0.9, 0.5, 0.95]
    assert 1 < rates[59] < rates[68] < rates[69] == math.inf


def test_a_few_members_are_never_limited():
    assert set(list_rates(30 * [(True, 15, True)])) == {math.inf}


def test_unsent_replies_reduce_the_rate_but_never_to_zero():
    rates = [subtract_unsent_bytes(1000, byte_count) for byte_count in (0, 500, 1500, 10**9)]
    assert rates == [1000, 1000, 500, 200]
    assert subtract_unsent_bytes(math.inf, 10**9) == math.inf


@contextlib.asynccontextmanager
async def start_trained_tasks(harness, count):
    async with contextlib.AsyncExitStack() as stack:
        pairs = []
        for index in range(count):
            client = await stack.enter_async_context(harness.create_client(create_texts(1, str(index))))
            task = await anext(await stack.enter_async_context(contextlib.aclosing(client.iter_tasks(1))))
            await task.load_model()
            await harness.train_task(task)
            task.add_trained_tokens(128)
            pairs.append((client, task))
        yield pairs


@simulate_mean_run
async def test_downloads_are_limited_only_while_the_model_is_behind(harness):
    async def download_repeatedly(client):
        while True:
            await fetch_model(client._engine._router, None, is_exact=True)
            await asyncio.sleep(0.5)

    def get_metric(name):
        return list_services(harness, "store")[0].get_metrics()[name]

    [aggregator] = (harness.cluster.servers[name] for name in harness.cluster.servers if "aggregator" in name)
    async with start_trained_tasks(harness, 20) as pairs:
        downloads = [asyncio.create_task(download_repeatedly(client)) for client, _ in pairs]
        aggregator.set_paused(True)
        await asyncio.gather(*(task.submit(DELTA) for _, task in pairs[:4]))
        await asyncio.sleep(7)
        assert get_metric("paced_bytes_per_second") == 0
        await harness.wait_until(lambda: get_metric("paced_request_count"), 20)
        routers = [client._engine._router for client, _ in pairs]
        await harness.wait_until(
            lambda: all(router.gateways.current.report.is_pacing for router in routers), 5
        )
        aggregator.set_paused(False)
        await cancel_tasks(downloads)
        await harness.wait_until(lambda: not get_metric("paced_bytes_per_second"), 20)


def limit_rate(harness, monkeypatch):
    """Each grant then delays the next by the longest debt, 2 s."""
    monkeypatch.setattr("bodega.store.pacing.subtract_unsent_bytes", lambda *_: 1000)
    return list_services(harness, "store")[0]._pacing._pacer


@simulate_mean_run
async def test_member_that_waits_for_many_leases_is_told_and_keeps_its_task(harness, monkeypatch, caplog):
    async with start_trained_tasks(harness, 14) as pairs:
        limit_rate(harness, monkeypatch)
        await asyncio.sleep(2)
        start_time = harness.get_time()
        results = await asyncio.gather(*(task.submit(DELTA) for _, task in pairs))
    assert harness.get_time() - start_time > 20
    assert all(result.accepted for result in results)
    assert {len(harness.list_requests(client, UploadChunk)) for client, _ in pairs} == {1}
    assert (await harness.fetch_summary()).timed_out_session_count == 0
    assert "s for its turn at server-1-store" in caplog.text


@simulate_mean_run
async def test_abandoned_read_leaves_the_queue(harness, monkeypatch):
    location = (await harness.cluster.router.call_leader(GetModelVersion())).weight_locations[0]
    async with start_trained_tasks(harness, 1) as [(client, _)]:
        router, pacer = client._engine._router, limit_rate(harness, monkeypatch)
        await asyncio.sleep(2)
        reads = [router.start_call("server-1-store", ReadChunk(*location.key, 0), 5.0) for _ in range(20)]
        await asyncio.sleep(7)
        assert pacer.waiting_count > 10
        for read in reads:
            read.cancel()
        await asyncio.sleep(0.5)
        assert pacer.waiting_count == 0
