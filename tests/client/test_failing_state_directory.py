"""A full or deleted state directory never costs the running task."""

import asyncio
import errno
import os

import numpy as np

from bodega.client.fake_trainer import FAKE_TENSOR_LENGTH, FAKE_TENSOR_NAME
from bodega.client.models import model_copy
from bodega.client.models.file_pool import ModelFilePool
from bodega.client.pipeline import key_index
from bodega.client.pipeline.record_queue import BLOCK_ENTRY_COUNT, ENTRY_DTYPE, BlockStore, RecordQueue
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.run.manifest import Aggregation
from tests.client.simulated import create_texts, simulate


def test_model_file_is_created_after_the_state_directory_is_deleted(tmp_path):
    (directory := tmp_path / "state").mkdir()
    pool = ModelFilePool(directory)
    directory.rmdir()
    assert pool.acquire_file().descriptor >= 0


def test_queue_and_index_keep_their_data_while_the_disk_is_full(tmp_path, monkeypatch, caplog):
    def write_partially(descriptor, data, offset):
        if is_full:
            write_bytes(descriptor, data[:100], offset)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return write_bytes(descriptor, data, offset)

    write_bytes, is_full = os.pwrite, False
    monkeypatch.setattr(os, "pwrite", write_partially)
    monkeypatch.setattr(key_index, "_RUN_BYTES", 8 * BLOCK_ENTRY_COUNT)
    directory, entries = tmp_path / "deleted", np.zeros(4 * BLOCK_ENTRY_COUNT, ENTRY_DTYPE)
    queue, index = RecordQueue(store := BlockStore(directory, 0)), key_index.KeyIndex(directory, 0)
    entries["record_index"] = keys = np.arange(len(entries), dtype=np.uint64)[::-1]
    for block_index, block in enumerate(np.split(entries, 4)):
        is_full = block_index % 2 == 0
        queue.append_entries(block)
        index.add_keys(block["record_index"].astype(np.uint64))
        assert sorted(asyncio.run(index.find_keys(keys))) == sorted(keys[: (block_index + 1) * len(block)])
    assert queue.pop_entries(len(entries)).tobytes() == entries.tobytes()
    assert caplog.text.count(f"cannot write to {directory}") == 2
    store.close()
    index.close()


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_trained_task_is_rebased_without_room_for_the_newest_version(harness, monkeypatch):
    def refuse_file(_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    async def train_task(task, token_count):
        await task.load_model()
        await harness.train_task(task)
        task.add_trained_tokens(token_count)

    delta = {FAKE_TENSOR_NAME: np.ones(FAKE_TENSOR_LENGTH)}
    async with harness.create_client(create_texts(10, "long")) as long_client:
        await train_task(long_task := await anext(tasks := long_client.iter_tasks(10)), 8 * 128)
        async with harness.create_client(create_texts(80)) as client:
            async for task in client.iter_tasks(10):
                await train_task(task, 128)
                await task.submit(delta)
        monkeypatch.setattr(model_copy, "MAX_COPIED_BYTES", 0)
        monkeypatch.setattr(ModelFilePool, "acquire_file", refuse_file)
        assert (await long_task.submit(delta)).accepted
        await tasks.aclose()
    assert harness.list_requests(long_client, AcceptUpdate)[-1].rebased_version
