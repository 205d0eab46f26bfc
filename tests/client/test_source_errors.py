"""An error in the source ends the run, but not the submission of a task that has been trained."""

import asyncio

import pytest

from bodega import InputError
from tests.client.simulated import MemoryCorpus, create_texts, simulate


@simulate(lease_seconds=120.0, node_count=1)
async def test_source_error_is_raised_after_the_running_submission(harness):
    corpus = MemoryCorpus(create_texts(20), window_seconds=10.0)
    corpus.tagging_error = InputError("line 21 is malformed")
    async with harness.create_client(corpus) as client:
        tasks = client.iter_tasks(20)
        task = await anext(tasks)
        await task.load_model()
        delta = harness.compute_delta(await harness.train_task(task))
        harness.disconnect(client)
        submission = asyncio.create_task(task.submit(delta))
        asyncio.get_running_loop().call_later(55, harness.reconnect_all)
        await asyncio.sleep(1)
        with pytest.raises(InputError, match="line 21"):
            await anext(tasks)
        assert (await harness.fetch_summary()).accepted_record_count == 20
        assert (await submission).accepted
