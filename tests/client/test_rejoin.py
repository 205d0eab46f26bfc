"""A member that rejoins with its state directory asks little, and never skips a record that is not done."""

import asyncio
import random
import shutil

import pytest

from bodega.client.pipeline import engine, record_states
from bodega.protocol.identity import Peer, Role
from bodega.protocol.records.tags import TAG_BYTES
from bodega.protocol.shard_messages import ClaimTags, RegisterTags
from bodega.runtime.checked_file import encode_checked_value, read_checked_file
from tests.client.simulated import MemoryCorpus, create_texts, simulate
from tests.simulation.test_restore import copy_servers, restore_servers
from tests.waiting import wait_until


@pytest.fixture(autouse=True)
def small_blocks(monkeypatch):
    monkeypatch.setattr(record_states, "_BLOCK_RECORD_COUNT", 64)


async def run_member(harness, texts, directory, max_task_count=None, window_size=50):
    """Return the trained texts, and the numbers of tags registered and claimed."""
    trained_texts = []
    async with harness.create_client(MemoryCorpus(texts, window_size), state_directory=directory) as client:
        async for task in client.iter_tasks(50):
            task_texts = await harness.train_task(task)
            assert (await task.submit(harness.compute_delta(task_texts))).accepted
            trained_texts += task_texts
            if max_task_count and len(trained_texts) >= 50 * max_task_count:
                # A registration with slack may be answered only at the next batch interval.
                await wait_until(lambda: client.get_statistics().registered_record_count == len(texts))
                break
    tag_counts = [
        sum(len(request.tags) for request in harness.list_requests(client, request_type)) // TAG_BYTES
        for request_type in (RegisterTags, ClaimTags)
    ]
    return trained_texts, *tag_counts


@simulate()
async def test_rejoin_asks_only_about_records_that_are_not_done(harness, tmp_path):
    texts = create_texts(500)
    await run_member(harness, texts[:100], None)
    first_texts, registered_count, _ = await run_member(harness, texts, tmp_path, max_task_count=3)
    assert (len(first_texts), registered_count) == (150, 500)
    later_texts, *counts = await run_member(harness, texts, tmp_path, window_size=7)
    assert (len(later_texts), *counts) == (250, 0, 250)
    assert await run_member(harness, texts, tmp_path) == ([], 0, 0)
    await harness.check_model(texts)


@simulate()
async def test_local_duplicate_is_stored_as_done_only_with_its_original(harness, tmp_path):
    texts = create_texts(200) * 2
    await run_member(harness, texts, tmp_path, max_task_count=1)
    await run_member(harness, texts[200:], None, max_task_count=1)
    copy_directory = shutil.copytree(tmp_path, tmp_path / "copy")
    # Only the second copies keep their blocks, so a wrong state there would lose a record.
    await run_member(harness, ["other"] * 192 + texts[192:], copy_directory)
    await harness.check_model([*texts, "other"])
    await run_member(harness, texts, tmp_path)
    assert await run_member(harness, texts, tmp_path) == ([], 0, 0)


@simulate()
async def test_edited_source_keeps_the_states_of_its_unchanged_blocks(harness, tmp_path):
    texts, all_texts, generator = create_texts(300), set(), random.Random(1)
    await run_member(harness, texts, tmp_path)
    all_texts.update(texts)
    texts = [*texts[:100], "changed", *texts[101:], "appended"]
    trained_texts, registered_count, _ = await run_member(harness, texts, tmp_path)
    assert (sorted(trained_texts), registered_count) == (["appended", "changed"], 64 + 1)
    for step in range(12):
        all_texts.update(texts)
        start = generator.randrange(len(texts))
        texts[start : start + generator.choice([0, 1, 64, 300])] = create_texts(
            generator.randrange(1, 70), step
        )
        trained_texts, *_ = await run_member(
            harness, texts, tmp_path, window_size=generator.randrange(1, 200)
        )
        assert sorted(trained_texts) == sorted(set(texts) - all_texts)
    await harness.check_model(all_texts.union(texts))


@simulate()
async def test_states_are_saved_while_the_member_runs(harness, tmp_path):
    texts = create_texts(100)
    async with harness.create_client(texts, state_directory=tmp_path) as client:
        await harness.train_all(client)
        await asyncio.sleep(6)
        copy_directory = shutil.copytree(tmp_path, tmp_path / "copy")
    assert await run_member(harness, texts, copy_directory) == ([], 0, 0)


@pytest.mark.parametrize("byte_count", [0, -1])
@simulate()
async def test_damaged_states_are_ignored(harness, tmp_path, byte_count):
    texts = create_texts(100)
    await run_member(harness, texts, tmp_path, max_task_count=1)
    path = tmp_path / record_states.FILE_NAME
    path.write_bytes(path.read_bytes()[:byte_count] + b"\xff")
    _, registered_count, _ = await run_member(harness, texts, tmp_path)
    assert registered_count == 100
    await harness.check_model(texts)


@simulate()
async def test_states_are_ignored_after_a_restore(harness, tmp_path):
    texts = create_texts(200)
    await run_member(harness, texts, tmp_path, max_task_count=1)
    copy_servers(harness.cluster)
    await run_member(harness, texts, tmp_path)
    await restore_servers(harness.cluster)
    trained_texts, *_ = await run_member(harness, texts, tmp_path)
    assert len(trained_texts) == 150
    await harness.check_model(texts)
    harness.cluster.scheduler.failures.clear()  # The simulator reports that committed entries were replaced.


@simulate()
async def test_member_that_was_added_again_under_its_name_registers_again(harness, tmp_path, monkeypatch):
    await run_member(harness, texts := create_texts(500), tmp_path, max_task_count=1)
    monkeypatch.setattr(engine, "read_peer", lambda identity: Peer(Role.MEMBER, "operator", 10**12 + 7))
    assert (await run_member(harness, texts, tmp_path, max_task_count=1))[1] == len(texts)
    assert (await run_member(harness, texts, tmp_path, max_task_count=1))[1] == 0


def test_states_of_another_run_are_ignored(tmp_path):
    @simulate()
    async def train_new_run(harness):
        await run_member(harness, create_texts(100), tmp_path)
        await harness.check_model(create_texts(100))

    train_new_run()
    train_new_run()


@simulate()
async def test_done_states_of_release_0_4_0_are_asked_again_because_they_may_be_lifted(harness, tmp_path):
    await run_member(harness, texts := create_texts(100), tmp_path)
    saved = read_checked_file(path := tmp_path / record_states.FILE_NAME, dict, record_states.FORMAT_VERSION)
    del saved["is_done_final"]
    path.write_bytes(encode_checked_value(saved, record_states.FORMAT_VERSION))
    assert await run_member(harness, texts, tmp_path) == ([], 100, 0)
    assert await run_member(harness, texts, tmp_path) == ([], 0, 0)
