"""Members' statements and the end of a run, between clients and simulated servers."""

import asyncio
import random
import struct

import pytest

from bodega.client.pipeline.done_sweep import DoneSweep
from bodega.cluster.access.roster import Roster
from bodega.cluster.report import build_run_report
from bodega.cluster.run_control import finish_run
from bodega.ledger import statements
from bodega.protocol.errors import InputError
from bodega.protocol.records.statement_messages import SKETCH_VALUE_COUNT, GetAccounts, StateCounts, Statement
from bodega.protocol.run.steering_messages import SetPaused
from tests.client.simulated import create_texts, simulate


async def fetch_report(harness):
    accounts = await harness.cluster.router.call_leader(GetAccounts())
    return build_run_report(harness.cluster.credentials.manifest, Roster(members=[]), accounts)


def get_totals(report):
    return report.offered_record_count, report.trained_record_count, report.saved_record_count


async def train_texts(harness, texts, **options):
    async with harness.create_client(texts, **options) as client:
        await harness.train_all(client)
    return client


@simulate()
async def test_report_credits_a_shared_record_to_each_holder_and_separates_duplicates(harness):
    texts = create_texts(500)
    await train_texts(harness, texts[:300])
    await train_texts(harness, texts[100:] + texts[-50:])
    report = await fetch_report(harness)
    assert get_totals(report) == (750, 500, 250)
    assert [
        (row.trained_record_count, row.trained_by_others_record_count, row.duplicate_record_count)
        for row in report.members
    ] == [(300, 0, 0), (200, 200, 50)]


@simulate()
async def test_restart_with_a_reordered_or_longer_source_replaces_the_statement(harness):
    texts = create_texts(600)
    member = (await train_texts(harness, texts[:200])).member
    for source in (texts[:200], texts[199::-1], texts[:400]):
        await train_texts(harness, source, member=member)
        assert get_totals(await fetch_report(harness)) == (len(source), len(source), 0)
    await train_texts(harness, texts[400:], member=member)
    report = await fetch_report(harness)
    assert (get_totals(report), report.members[0].source_count) == ((600, 600, 0), 2)


@simulate()
async def test_records_of_a_member_that_vanishes_are_open_apart_from_its_accepted_ones(harness):
    async with harness.create_client(create_texts(350)) as client:
        task = await anext(client.iter_tasks(100))
        await asyncio.sleep(1)
        await task.submit(harness.compute_delta(await harness.train_task(task)))
        harness.disconnect(client)
        report = await fetch_report(harness)
        assert (get_totals(report), report.open_record_count) == ((350, 100, 0), 250)


@simulate()
async def test_filtered_records_are_not_offered_and_a_member_can_withhold_its_statement(harness):
    texts = create_texts(400)
    client = await train_texts(harness, texts, record_filter=lambda row: row["text"] in texts[:150])
    assert get_totals(await fetch_report(harness)) == (150, 150, 0)
    await train_texts(harness, texts, member=client.member, report_counts=False)
    (row,) = (await fetch_report(harness)).members
    assert (row.statement, row.offered_record_count, row.trained_record_count) == ("withheld", None, 400)


@simulate()
async def test_inconsistent_statement_is_refused(harness):
    async with harness.create_client(create_texts(1)) as client:
        router = client._engine._router
        request = StateCounts(Statement(b"", 5, 6), router.runtime.network.get_certificate())
        with pytest.raises(InputError, match="must add up"):
            await router.call_leader(request)


def create_statement(values):
    lowest = sorted(values)[:SKETCH_VALUE_COUNT]
    return Statement(struct.pack(f"<{len(lowest)}I", *lowest), len(values), 0)


@pytest.mark.parametrize("seed", range(20))
def test_sketches_tell_a_changed_source_from_another_one(seed):
    values = random.Random(seed).sample(range(2**32), 8000)
    source = create_statement(values[:2000])
    for changed in (values[:2000], values[:8000], values[100:2100], values[:500]):
        assert statements.is_same_source(source, create_statement(changed))
    for other in (values[2000:4000], values[1400:3400], values[2000:2003], values[1999:8000]):
        assert not statements.is_same_source(source, create_statement(other))


def test_smallest_source_is_dropped_beyond_the_limit(monkeypatch):
    monkeypatch.setattr(statements, "MAX_SOURCE_COUNT", 2)
    member = statements.MemberStatements()
    for values in (range(10), range(10, 15), range(20, 40)):
        member = statements.add_statement(member, statements.DatedStatement(0, create_statement(values)), 0)
    assert [source.statement.offered_record_count for source in member.sources] == [10, 20]


@pytest.mark.parametrize("is_paused_first", [False, True])
@simulate()
async def test_finish_accepts_running_tasks_and_ends_every_client(harness, is_paused_first):
    router = harness.cluster.router
    async with (
        harness.create_client(create_texts(4000)) as first,
        harness.create_client(create_texts(4000)) as second,
    ):
        training = asyncio.gather(
            *(harness.train_all(client, step_seconds=0.2) for client in (first, second))
        )
        await asyncio.sleep(4)
        running_count = (await harness.fetch_summary()).accepted_record_count
        if is_paused_first:
            await router.call_leader(SetPaused(True))
            await asyncio.sleep(20)
        start_time = harness.get_time()
        assert (await finish_run(router, 100)).is_finished
        assert harness.get_time() - start_time < 10
        report = await fetch_report(harness)
        texts = [text for updates in await training for update in updates for text in update]
        for statistics in (first.get_statistics(), second.get_statistics()):
            assert statistics.is_run_finished
            assert not statistics.is_complete
            assert (statistics.discarded_record_count, statistics.outage) == (0, None)
    assert running_count < report.trained_record_count == len(texts) < 4000
    assert (report.is_finished, report.offered_record_count) == (True, 8000)
    await harness.check_model(texts)


@pytest.mark.parametrize("is_sweep_complete", [True, False])
@simulate(shard_count=4)
async def test_finish_counts_queued_records_that_others_have_trained(harness, monkeypatch, is_sweep_complete):
    shared, remove_done_entries = create_texts(3000), DoneSweep._remove_done_entries

    async def stall_last_shards(sweep, stage, shard, batch):
        await (remove_done_entries(sweep, stage, shard, batch) if shard < 2 else asyncio.Event().wait())

    async with harness.create_client(shared + create_texts(20_000, "unique")) as client:
        await harness.wait_until(lambda: client.get_statistics().registered_record_count == 23_000)
        await train_texts(harness, shared[:2000])
        if not is_sweep_complete:
            monkeypatch.setattr(DoneSweep, "_remove_done_entries", stall_last_shards)
        training = asyncio.create_task(harness.train_all(client, 100, step_seconds=0.2))
        await harness.wait_until(lambda: client.get_statistics().accepted_update_count)
        await finish_run(harness.cluster.router, 100)
        await training
    report = await fetch_report(harness)
    assert report.saved_record_count == pytest.approx(2000, abs=0 if is_sweep_complete else 100)
    assert report.members[0].trained_by_others_record_count == report.saved_record_count


@simulate()
async def test_task_that_outlasts_the_timeout_is_rejected(harness):
    async with harness.create_client(create_texts(400)) as client:
        training = asyncio.create_task(harness.train_all(client, step_seconds=1.0))
        await asyncio.sleep(3)
        await finish_run(harness.cluster.router, 2)
        assert await training == []
        assert client.get_statistics().is_run_finished
    assert (await harness.fetch_summary()).accepted_update_count == 0


@simulate()
async def test_finish_does_not_make_a_member_submit_below_its_minimum(harness):
    texts = create_texts(150)
    async with harness.create_client(texts[:90], min_update_records=1) as holder:
        task = await anext(holder.iter_tasks(90))
        await anext(task.iter_batches(90))
        await asyncio.sleep(1)
        async with harness.create_client(texts) as client:
            training = asyncio.create_task(harness.train_all(client))
            await asyncio.sleep(2)
            assert client.get_statistics().hot_record_count == 60
            await finish_run(harness.cluster.router, 30)
            assert await training == []


@simulate()
async def test_client_of_a_finished_run_ends_at_once_until_the_run_is_reopened(harness):
    router, texts = harness.cluster.router, create_texts(100)
    await finish_run(router, 0)
    assert (await router.call_leader(SetPaused(True))).is_finished
    statistics = (await train_texts(harness, texts)).get_statistics()
    assert statistics.is_run_finished
    assert not statistics.is_complete
    await router.call_leader(SetPaused(False))
    assert not (await router.call_leader(SetPaused(True))).is_finished
    await router.call_leader(SetPaused(False))
    assert (await train_texts(harness, texts)).get_statistics().is_complete
    await harness.check_model(texts)
