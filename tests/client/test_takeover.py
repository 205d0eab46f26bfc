"""A busy client takes over records that were not in its backlog when their holder's session ended."""

import asyncio

import pytest

from bodega.client.pipeline.backlog import Backlog
from bodega.protocol.shard_messages import TagState
from bodega.shard import freed_tags
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.client.simulated import LEASE_SECONDS, MemoryCorpus, create_texts, simulate

SHARED_TEXTS = create_texts(300, "shared")


class DelayedCorpus(MemoryCorpus):
    """Yields the tags of SHARED_TEXTS 15 s after the others."""

    async def iter_tags(self):
        yield compute_simulated_tags(self.texts[: -len(SHARED_TEXTS)])
        await asyncio.sleep(15)
        yield compute_simulated_tags(SHARED_TEXTS)


@pytest.mark.parametrize(("has_saved_states", "own_count"), [(True, 70_000), (False, 3000)])
@simulate(shard_count=2)
async def test_restarted_client_takes_over_records_that_it_loads_late(
    harness, tmp_path, has_saved_states, own_count
):
    texts = create_texts(own_count, "own") + SHARED_TEXTS
    state_directory = tmp_path if has_saved_states else None
    async with harness.create_client(SHARED_TEXTS) as holder:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        async with harness.create_client(texts, state_directory=state_directory) as first:
            await harness.wait_until(lambda: first.get_statistics().registered_record_count == len(texts), 60)
    async with harness.create_client(DelayedCorpus(texts), state_directory=state_directory) as restarted:
        await anext(restarted.iter_tasks(100))
        await asyncio.sleep(25)
        assert restarted.get_statistics().taken_over_record_count == len(SHARED_TEXTS)


@simulate()
async def test_taken_over_records_are_claimed_again_after_a_lost_lease(harness):
    async with harness.create_client(create_texts(3000, "own") + SHARED_TEXTS) as survivor:
        async with harness.create_client(SHARED_TEXTS) as holder:
            await harness.train_task(await anext(holder.iter_tasks(300)))
            await anext(survivor.iter_tasks(100))
        await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 300, 30)
        # Only renewals are lost, so the client reads the freed tags before it learns of its own expiry.
        session = survivor._engine._claimer.session
        harness.cluster.network.filter_frame = lambda source, destination, frame: b"RenewSession" not in frame
        await asyncio.sleep(4 * LEASE_SECONDS)
        harness.reconnect_all()
        await asyncio.sleep(25)
        assert session.has_ended
        assert set(await harness.look_up_texts(survivor, SHARED_TEXTS)) == {TagState.CONTESTED}


@simulate(shard_count=1)
async def test_one_slow_search_covers_many_pages_of_freed_tags(harness, monkeypatch):
    free_matching_entries = Backlog.free_matching_entries

    async def search_slowly(*arguments):
        await asyncio.sleep(5)  # As with 50 million records.
        await free_matching_entries(*arguments)

    monkeypatch.setattr(Backlog, "free_matching_entries", search_slowly)
    monkeypatch.setattr(freed_tags, "_PAGE_TAG_COUNT", 10)
    async with harness.create_client(SHARED_TEXTS) as holder:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        async with harness.create_client(create_texts(3000, "own") + SHARED_TEXTS) as survivor:
            await anext(survivor.iter_tasks(100))
            await harness.wait_until(lambda: survivor.get_statistics().shared_record_count == 300, 30)
            await holder.close()
            await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 300, 30)
