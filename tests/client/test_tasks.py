"""What a task covers, and what becomes of the records that it does not."""

import asyncio

import numpy as np
import pytest

from bodega import InputError
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.shard_messages import TagState
from bodega.protocol.stores.store_messages import ReadChunk
from bodega.protocol.stores.upload_messages import UploadChunk
from tests.client.simulated import MemoryCorpus, create_texts, simulate

TEXTS = create_texts(100)


@simulate()
async def test_updates_are_full_and_saved_when_iteration_ends(harness):
    texts = create_texts(1050)
    async with harness.create_client(texts) as client:
        updates = await harness.train_all(client, max_records=100, batch_size=32)
        assert set(await harness.look_up_texts(client, texts)) == {TagState.DONE}
        assert [task async for task in client.iter_tasks()] == []
    assert [len(update) for update in updates] == [100] * 10 + [50]
    assert client.get_statistics().is_complete
    assert (await harness.fetch_summary()).sessions == []
    await harness.check_model(texts)


@simulate()
async def test_empty_corpus_yields_no_task(harness):
    async with harness.create_client([]) as client:
        assert await harness.train_all(client) == []


@simulate()
async def test_batches_have_full_size_and_matching_fields(harness):
    texts = create_texts(700)
    async with harness.create_client(texts, claim_tag_count=37) as client:
        task = await anext(client.iter_tasks(500))
        batches = [batch async for batch in task.iter_batches(48)]
    assert [len(batch) for batch in batches] == [48] * 10 + [20]
    assert [index for batch in batches for index in batch.task_indexes] == list(range(500))
    for batch in batches:
        assert batch.texts == [row["text"] for row in batch.rows] == [texts[i] for i in batch.record_indexes]


@pytest.mark.parametrize("exit_kind", ["before_reading", "mark_trained", "mark_untrained", "stop"])
@simulate()
async def test_leaving_the_loop_early_trains_each_record_once(harness, exit_kind):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(50))
        trained = []
        async for batch in task.iter_batches(10):
            if batch.task_indexes.start < 20:
                trained += batch.texts
            elif exit_kind == "stop":
                trained += batch.texts
                task.stop()
            else:
                if exit_kind == "mark_trained":
                    trained += batch.texts
                    batch.mark_trained()
                elif exit_kind == "mark_untrained":
                    assert batch.texts
                    batch.mark_untrained()
                break
        assert task.record_count == len(trained) == (30 if exit_kind in ("stop", "mark_trained") else 20)
        result = await task.submit(harness.compute_delta(trained))
        assert (result.accepted, result.update_id, result.record_count) == (
            True,
            task.update_id,
            len(trained),
        )
        await harness.train_all(client)
    await harness.check_model(TEXTS)


@simulate()
async def test_break_after_reading_is_refused_before_anything_is_sent(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(50))
        batches = task.iter_batches(10)
        first, second = await anext(batches), await anext(batches)
        assert second.texts
        with pytest.raises(InputError, match=r"(?s)its 10 records.*batch.mark_trained"):
            await task.submit(harness.compute_delta(first.texts))
        assert harness.list_requests(client, UploadChunk) == []
        second.mark_untrained()
        assert (await task.submit(harness.compute_delta(first.texts))).record_count == 10
        assert await anext(batches, None) is None
        assert task.record_count == 10
        with pytest.raises(InputError, match="submitted or abandoned"):
            second.mark_trained()
        await harness.train_all(client)
    await harness.check_model(TEXTS)


@simulate(lease_seconds=30.0)
async def test_trainer_that_stops_early_holds_few_claims(harness):
    texts, trained = create_texts(6000), []
    async with harness.create_client(texts) as client:
        async for task in client.iter_tasks(4096):
            task_texts = []
            async for batch in task.iter_batches(32):
                await asyncio.sleep(1.0)
                task_texts += batch.texts
                if len(trained) < 40 * 32:
                    task.stop()
            await task.submit(harness.compute_delta(task_texts))
            trained += task_texts
            if len(trained) == 40 * 32:
                states = await harness.look_up_texts(client, texts)
                assert np.count_nonzero(states == TagState.CONTESTED) <= 6 * 32
        assert client.get_statistics().accepted_update_count == 42  # The 41st task grew to its full size.
    await harness.check_model(texts)


@simulate()
async def test_prefetching_trainer_marks_single_records(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(50))
        texts = [text async for batch in task.iter_batches(10, auto_mark=False) for text in batch.texts]
        assert task.record_count == 0
        with pytest.raises(InputError, match="task index 50"):
            task.mark_trained([0, 50])
        task.mark_trained(np.arange(1, 50, 3))
        assert (await task.submit(harness.compute_delta(texts[1::3]))).record_count == 17
        await harness.train_all(client)
    await harness.check_model(TEXTS)


@simulate()
async def test_abandoned_task_returns_its_records(harness):
    async with harness.create_client(TEXTS) as client:
        tasks = client.iter_tasks(50)
        abandoned = await anext(tasks)
        texts = await harness.train_task(abandoned)
        await anext(tasks)
        with pytest.raises(InputError, match="abandoned"):
            await abandoned.submit(harness.compute_delta(texts))
        await harness.train_all(client)
        assert client.get_statistics().discarded_record_count == 50
    await harness.check_model(TEXTS)


@simulate()
async def test_submit_without_records_sends_nothing(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(50))
        result = await task.submit(harness.compute_delta([]))
        assert (result.accepted, result.rejection) == (False, "no_records")
        assert harness.list_requests(client, UploadChunk) + harness.list_requests(client, AcceptUpdate) == []
        await harness.train_all(client)
    await harness.check_model(TEXTS)


@simulate()
async def test_invalid_delta_can_be_corrected_and_a_second_submit_repeats_the_verdict(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(50))
        delta = harness.compute_delta(await harness.train_task(task))
        for invalid_delta, message in [
            ({FAKE_TENSOR_NAME: np.zeros(3, np.int64)}, "shape"),
            ({"other": delta[FAKE_TENSOR_NAME]}, "names"),
            (None, "NoneType"),
        ]:
            with pytest.raises(InputError, match=message):
                await task.submit(invalid_delta)
        result = await task.submit(delta)
        assert (result.accepted, result.record_count) == (True, 50)
        assert await task.submit(harness.compute_delta(["ignored"])) == result
        await harness.train_all(client)
    await harness.check_model(TEXTS)


@simulate()
async def test_invalid_overlapped_submission_returns_its_records(harness):
    async with harness.create_client(TEXTS) as client:
        task = await anext(client.iter_tasks(100))
        await harness.train_task(task)
        submission = asyncio.create_task(task.submit({}))
        await harness.train_all(client)
        with pytest.raises(InputError, match="names"):
            await submission
    await harness.check_model(TEXTS)


@simulate(lease_seconds=30.0)
async def test_submissions_overlap_later_tasks_up_to_the_limit(harness):
    harness.cluster.network.filter_frame = lambda source, destination, frame: b"AcceptUpdate" not in frame
    submissions = []

    async def train():
        async for task in client.iter_tasks(10):
            delta = harness.compute_delta(await harness.train_task(task))
            submissions.append(asyncio.create_task(task.submit(delta)))

    async with harness.create_client(TEXTS, max_pending_submissions=2) as client:
        training = asyncio.create_task(train())
        await asyncio.sleep(3)
        assert [submission.done() for submission in submissions] == [False] * 3
        submissions[0].cancel()  # The submission itself goes on.
        harness.reconnect_all()
        await training
    await harness.check_model(TEXTS)


@simulate()
async def test_lost_verdict_is_recovered_after_the_session_has_expired(harness):
    async with harness.create_client(TEXTS) as client:

        def disconnect_after_request(source, destination, frame):
            if b"AcceptUpdate" in frame:
                harness.disconnect(client)
            return True

        task = await anext(client.iter_tasks(50))
        delta = harness.compute_delta(await harness.train_task(task))
        harness.cluster.network.filter_frame = disconnect_after_request
        submission = asyncio.create_task(task.submit(delta))
        await asyncio.sleep(7)
        assert (await harness.fetch_summary()).timed_out_session_count == 1
        harness.reconnect_all()
        assert (await submission).accepted
        await harness.train_all(client)
    await harness.check_model(TEXTS)


@simulate()
async def test_load_model_returns_fresh_arrays_of_one_version_per_task(harness):
    async with harness.create_client(TEXTS) as client:
        tasks = client.iter_tasks(50)
        (await (await anext(tasks)).load_model())[FAKE_TENSOR_NAME] += 1
        download_count = len(harness.list_requests(client, ReadChunk))
        task = await anext(tasks)
        assert not (await task.load_model())[FAKE_TENSOR_NAME].any()
        assert len(harness.list_requests(client, ReadChunk)) == download_count
        texts = await harness.train_task(task)
        await task.submit(harness.compute_delta(texts))
        await harness.check_model(texts)
        assert not (await task.load_model())[FAKE_TENSOR_NAME].any()
        weights = await (await anext(tasks)).load_model()
        assert (weights[FAKE_TENSOR_NAME] == harness.compute_delta(texts)[FAKE_TENSOR_NAME]).all()


@simulate()
async def test_invalid_sizes_are_refused(harness):
    async with harness.create_client(TEXTS) as client:
        for max_records in (0, -1, 1.5, 500_001):
            with pytest.raises(InputError, match=f"max_records={max_records}"):
                await anext(client.iter_tasks(max_records))
        task = await anext(client.iter_tasks(500_000))
        with pytest.raises(InputError, match="batch_size=0"):
            await anext(task.iter_batches(0))
    with pytest.raises(InputError, match="closed"):
        await anext(client.iter_tasks())


@simulate()
async def test_malformed_record_surfaces_after_the_running_task_is_submitted(harness):
    corpus = MemoryCorpus(TEXTS, window_seconds=1.0)
    corpus.tagging_error = InputError("corpus.jsonl:101: malformed")
    async with harness.create_client(corpus) as client:
        with pytest.raises(InputError, match="malformed"):
            await harness.train_all(client, max_records=40, step_seconds=1.0)
        summary = await harness.fetch_summary()
        assert (summary.sessions, summary.accepted_record_count) == ([], 40)
        assert not client.get_statistics().is_complete


@simulate()
async def test_changed_file_surfaces_with_the_session_closed(harness):
    corpus = MemoryCorpus(TEXTS)
    corpus.read_error = InputError("corpus.jsonl has changed")
    async with harness.create_client(corpus) as client:
        with pytest.raises(InputError, match="has changed"):
            await harness.train_all(client)
        assert (await harness.fetch_summary()).sessions == []


@simulate()
async def test_stop_ends_after_the_current_batch(harness):
    async with harness.create_client(TEXTS) as client:
        texts = []
        async for task in client.iter_tasks(50):
            async for batch in task.iter_batches(10):
                texts += batch.texts
                client.stop()
            await task.submit(harness.compute_delta(texts))
    assert len(texts) == 10
    await harness.check_model(texts)


@simulate()
async def test_concurrent_calls_of_load_model_return_one_version(harness, monkeypatch):
    async with harness.create_client(create_texts(10)) as client:
        task = await anext(client.iter_tasks())
        fetch_task_model, may_fetch = client._engine.fetch_task_model, asyncio.Semaphore(0)

        async def fetch_when_allowed():
            await may_fetch.acquire()
            return await fetch_task_model()

        monkeypatch.setattr(client._engine, "fetch_task_model", fetch_when_allowed)
        first, second = (asyncio.create_task(task.load_model()) for _ in range(2))
        may_fetch.release()
        await first
        async with harness.create_client(other_texts := create_texts(10, "other")) as other:
            await harness.train_all(other)
        await harness.check_model(other_texts)
        may_fetch.release()
        np.testing.assert_equal(await second, await first)
