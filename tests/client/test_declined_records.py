"""Records that a member will not train stay available to others, and its run ends."""

import asyncio
import re

import numpy as np
import pytest

from bodega import InputError
from bodega.client.pipeline.backlog import Backlog
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.shard_messages import ClaimTags, RegisterTags, TagState
from tests.client.simulated import LEASE_SECONDS, MemoryCorpus, create_texts, simulate

TEXTS = create_texts(200)
KEPT_TEXTS = [text for text in TEXTS if not text.endswith("7")]
DECLINED_TEXTS = [text for text in TEXTS if text.endswith("7")]


async def train_kept_records(harness, task, auto_mark=True):
    """Return the delta of the task's KEPT_TEXTS, and decline the others."""
    texts = []
    async for batch in task.iter_batches(10, auto_mark=auto_mark):
        records = dict(zip(batch.task_indexes, batch.texts, strict=True))
        batch.mark_declined(index for index, text in records.items() if text in DECLINED_TEXTS)
        texts += [text for text in batch.texts if text in KEPT_TEXTS]
        if not auto_mark:
            batch.mark_trained()
    return harness.compute_delta(texts)


@simulate()
async def test_filtered_records_are_never_sent(harness):
    corpus = MemoryCorpus(TEXTS, window_size=70)
    async with harness.create_client(corpus, lambda row: row["text"] in KEPT_TEXTS) as client:
        await harness.train_all(client)
    statistics = client.get_statistics()
    assert (statistics.is_complete, statistics.declined_record_count, statistics.session_count) == (
        True,
        20,
        1,
    )
    assert sum(len(request.tags) for request in harness.list_requests(client, ClaimTags)) == 180 * TAG_BYTES
    registrations = b"".join(request.tags for request in harness.list_requests(client, RegisterTags))
    assert len({registrations[i : i + TAG_BYTES] for i in range(0, len(registrations), TAG_BYTES)}) == 180
    await harness.check_model(KEPT_TEXTS)


@simulate()
async def test_error_of_the_filter_ends_the_run(harness):
    with pytest.raises(RuntimeError, match="StopIteration"):
        async with harness.create_client(TEXTS, lambda _: next(iter([]))) as client:
            await harness.train_all(client)


@pytest.mark.parametrize(("auto_mark", "is_overlapped"), [(True, False), (False, True)])
@simulate()
async def test_declined_records_are_left_to_another_member(harness, auto_mark, is_overlapped):
    async with harness.create_client(TEXTS + TEXTS[:30]) as client, asyncio.TaskGroup() as submissions:
        async for task in client.iter_tasks(50):
            submission = submissions.create_task(
                task.submit(await train_kept_records(harness, task, auto_mark))
            )
            if not is_overlapped:
                await submission
    statistics = client.get_statistics()
    assert (statistics.is_complete, statistics.remaining_record_count) == (True, 0)
    assert (statistics.rejected_update_count, statistics.discarded_record_count) == (0, 0)
    summary = await harness.fetch_summary()
    assert (summary.sessions, summary.timed_out_session_count) == ([], 0)
    await harness.check_model(KEPT_TEXTS)
    async with harness.create_client(TEXTS) as other:
        await harness.train_all(other)
    await harness.check_model(TEXTS)


@simulate()
async def test_waiting_member_takes_over_after_the_verdict_and_not_before(harness):
    async with harness.create_client(TEXTS) as client, harness.create_client(DECLINED_TEXTS) as other:
        task = await anext(client.iter_tasks(500))
        delta = await train_kept_records(harness, task)
        waiting = asyncio.create_task(harness.train_all(other))
        with pytest.raises(InputError, match="names"):
            await task.submit({})
        await asyncio.sleep(2 * LEASE_SECONDS)
        assert set(await harness.look_up_texts(client, DECLINED_TEXTS)) == {TagState.CONTESTED}
        assert (await task.submit(delta)).record_count == len(KEPT_TEXTS)
        await waiting  # The first client is still open.
    await harness.check_model(TEXTS)


@pytest.mark.parametrize("is_submitted", [False, True])
@simulate()
async def test_run_ends_when_every_record_is_declined(harness, is_submitted):
    async with harness.create_client(TEXTS) as client:
        async for task in client.iter_tasks(80):
            async for batch in task.iter_batches(10):
                batch.mark_declined()
            if is_submitted:
                assert (await task.submit(harness.compute_delta([]))).rejection == "no_records"
    assert client.get_statistics().declined_record_count == len(TEXTS)
    await harness.check_model([])


async def skip_all_records(harness, client, step_seconds):
    async for task in client.iter_tasks(20):
        await task.load_model()
        async for batch in task.iter_batches(10):
            await asyncio.sleep(step_seconds)
            batch.mark_untrained()
        await task.submit(harness.compute_delta([]))


@simulate(progress_timeout_seconds=5.0)
async def test_batches_that_train_nothing_are_not_progress(harness):
    async with harness.create_client(TEXTS) as client:
        skipping = asyncio.create_task(skip_all_records(harness, client, step_seconds=0.5))
        await asyncio.sleep(5.0 + 3 * LEASE_SECONDS)
        skipping.cancel()
        assert (await harness.fetch_summary()).timed_out_session_count == 1


@simulate()
async def test_trainer_that_keeps_skipping_records_gets_an_error(harness):
    async with harness.create_client(TEXTS) as client:
        with pytest.raises(InputError, match=r"100 tasks trained and declined no record.*record_filter"):
            await skip_all_records(harness, client, step_seconds=0.0)
        assert (await harness.fetch_summary()).sessions == []


@simulate()
async def test_declining_in_every_task_opens_no_session_and_reports_no_outage(harness, caplog):
    async with harness.create_client(TEXTS) as client:
        async for task in client.iter_tasks(20):
            await task.submit(await train_kept_records(harness, task))
        await asyncio.sleep(4)
        assert (await harness.fetch_summary()).sessions == []
        assert (client.get_statistics().session_count, client.get_statistics().outage) == (1, None)
    assert "unreachable" not in caplog.text


@simulate(lease_seconds=1.0)
async def test_busy_client_frees_declined_records_after_ten_leases(harness):
    async with harness.create_client(TEXTS) as client:
        declined_texts, start_time = [], harness.get_time()
        async for task in client.iter_tasks(10):
            if client.get_statistics().session_count > 1:
                break
            async for batch in task.iter_batches(10):
                batch.mark_declined([0])
                declined_texts.append(batch.texts[0])
                await asyncio.sleep(1.5)
            assert (await task.submit(harness.compute_delta(batch.texts[1:]))).accepted
        assert 10 < harness.get_time() - start_time < 15
        assert set(await harness.look_up_texts(client, declined_texts)) == {TagState.UNCLAIMED}


@pytest.mark.parametrize(
    ("indexes", "message"),
    [([3], "not in this batch"), ([True, False], "must be an integer"), (np.ones(2, bool), "an integer")],
)
@simulate()
async def test_positions_and_masks_are_refused_as_task_indexes(harness, indexes, message):
    async with harness.create_client(TEXTS[:20]) as client:
        task, texts = await anext(client.iter_tasks(20)), []
        async for batch in task.iter_batches(10):
            if texts:
                with pytest.raises(InputError, match=message):
                    batch.mark_declined(indexes)
            texts += batch.texts
        assert (await task.submit(harness.compute_delta(texts))).record_count == 20
    await harness.check_model(TEXTS[:20])


async def reject_asynchronously(row):
    return False


def reject_lazily(row):
    yield False


@pytest.mark.parametrize(
    "record_filter", [reject_asynchronously, reject_lazily, lambda row: reject_asynchronously(row)]
)
@simulate()
async def test_filter_with_a_deferred_result_is_refused(harness, record_filter):
    with pytest.raises(InputError, match="would keep every record"):
        async with harness.create_client(TEXTS, record_filter) as client:
            await harness.train_all(client)
    await harness.check_model([])


@simulate()
async def test_filter_may_return_any_computed_value(harness):
    async with harness.create_client(TEXTS, lambda row: re.search("[^7]$", row["text"])) as client:
        await harness.train_all(client)
    await harness.check_model(KEPT_TEXTS)


@pytest.mark.parametrize("loses_lease", [False, True])
@pytest.mark.parametrize("max_records", [7, 1000])
@simulate()
async def test_duplicate_of_a_declined_row_is_offered(harness, max_records, loses_lease):
    """Each text is in three rows, of which the trainer accepts one."""
    distinct_texts = TEXTS[:60]
    async with harness.create_client(3 * distinct_texts) as client:
        async for task in client.iter_tasks(max_records):
            texts = []
            async for batch in task.iter_batches(1):
                if loses_lease:
                    loses_lease = False
                    await asyncio.sleep(1)
                    harness.disconnect(client)
                    await asyncio.sleep(2 * LEASE_SECONDS)
                    harness.reconnect_all()
                copy_index, text_index = divmod(batch.record_indexes[0], len(distinct_texts))
                if copy_index == text_index % 3:
                    texts += batch.texts
                else:
                    batch.mark_declined()
            await task.submit(harness.compute_delta(texts))
    statistics = client.get_statistics()
    assert (statistics.is_complete, statistics.remaining_record_count) == (True, 0)
    await harness.check_model(distinct_texts)


class LicensedCorpus(MemoryCorpus):
    """Only the last row is open."""

    def read_records(self, record_indexes):
        batch = super().read_records(record_indexes)
        for row, index in zip(batch.rows, record_indexes.tolist(), strict=True):
            row["is_open"] = index == len(self.texts) - 1
        return batch


@pytest.mark.parametrize("reads_rows", [False, True])
@simulate()
async def test_rows_identical_to_a_declined_one_take_no_task(harness, reads_rows):
    task_count = 0
    async with harness.create_client(LicensedCorpus(TEXTS[:1] * 600)) as client:
        async for task in client.iter_tasks():
            task_count, texts = task_count + 1, []
            async for batch in task.iter_batches(1):
                if reads_rows and batch.rows[0]["is_open"]:
                    texts += batch.texts
                else:
                    batch.mark_declined()
            await task.submit(harness.compute_delta(texts))
    statistics = client.get_statistics()
    assert task_count <= 3
    assert (statistics.is_complete, statistics.remaining_record_count) == (True, 0)
    assert (statistics.trained_record_count, statistics.declined_record_count) == (
        reads_rows,
        600 - reads_rows,
    )


@simulate()
async def test_no_thread_can_see_a_complete_client_while_a_duplicate_is_untrained(harness, monkeypatch):
    def set_and_observe(backlog, name, value):
        object.__setattr__(backlog, name, value)
        observations.append(client.get_statistics().is_complete)

    async def find_no_rows(corpus, comparison):
        return comparison.duplicates[:0]

    observations = []
    monkeypatch.setattr("bodega.client.pipeline.claimer.find_identical_rows", find_no_rows)
    async with harness.create_client(2 * TEXTS[:1]) as client:
        task = await anext(tasks := client.iter_tasks())
        async for batch in task.iter_batches():
            batch.mark_declined()
        with monkeypatch.context() as patch:
            patch.setattr(Backlog, "__setattr__", set_and_observe)
            await task.submit(harness.compute_delta([]))
            await anext(tasks)
    assert set(observations) == {False}


@pytest.mark.parametrize("trained_index", [None, 30])
@simulate()
async def test_rows_of_a_declined_text_share_a_task(harness, trained_index):
    task_count, record_indexes = 0, []
    async with harness.create_client(TEXTS[:1] * 50) as client:
        async for task in client.iter_tasks():
            task_count, texts = task_count + 1, []
            async for batch in task.iter_batches():
                record_indexes += batch.record_indexes
                if len(record_indexes) - 1 == trained_index:
                    texts += batch.texts
                else:
                    batch.mark_declined()
            await task.submit(harness.compute_delta(texts))
    assert task_count == 2
    assert len(set(record_indexes)) == len(record_indexes) == (31 if trained_index else 50)
    assert (client.get_statistics().is_complete, client.get_statistics().remaining_record_count) == (True, 0)
    await harness.check_model(TEXTS[:1] if trained_index else [])


@simulate()
async def test_update_with_two_rows_of_one_text_is_rejected(harness):
    async with harness.create_client(TEXTS[:2] * 5) as client:
        for _ in range(2):
            task, texts = await anext(client.iter_tasks()), []
            await asyncio.sleep(0.5)
            async for batch in task.iter_batches():
                texts += [TEXTS[index % 2] for index in batch.record_indexes]
                batch.mark_declined()
        assert texts.count(TEXTS[0]) == 4
        task.mark_trained([index for index, text in enumerate(texts) if text == TEXTS[0]])
        assert not (await task.submit(harness.compute_delta(TEXTS[:1] * 4))).accepted
        await harness.train_all(client)
    await harness.check_model(TEXTS[:1])
