"""A busy client takes over records that were not in its backlog when their holder's session ended."""

import asyncio
import contextlib

import pytest

from bodega.client.pipeline import contested_records, key_index
from bodega.client.pipeline.backlog import Backlog
from bodega.client.session import Session
from bodega.protocol.shard_messages import ClaimTags, FreedTagPage, TagState
from bodega.shard import holder_notices
from bodega.simulation.deterministic.processes import compute_simulated_tags
from tests.client.simulated import LEASE_SECONDS, MemoryCorpus, create_texts, simulate

SHARED_TEXTS = create_texts(300, "shared")


class DelayedCorpus(MemoryCorpus):
    """Yields the tags of SHARED_TEXTS `delay_seconds` after the others."""

    delay_seconds = 15

    async def iter_tags(self):
        yield compute_simulated_tags(self.texts[: -len(SHARED_TEXTS)])
        await asyncio.sleep(self.delay_seconds)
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
    async with harness.create_client(
        DelayedCorpus(texts), state_directory=state_directory, member=first.member
    ) as restarted:
        await anext(restarted.iter_tasks(100))
        await asyncio.sleep(25)
        assert restarted.get_statistics().taken_over_record_count == len(SHARED_TEXTS)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K102: a takeover waits until the record is loaded"
)
@simulate(shard_count=1)
async def test_restarted_client_takes_over_records_that_it_has_not_loaded(harness, tmp_path, monkeypatch):
    monkeypatch.setattr(DelayedCorpus, "delay_seconds", 45)
    async with restart_after_expiries(harness, tmp_path) as client:
        assert client.get_statistics().taken_over_record_count == len(SHARED_TEXTS)


class UnfinishedCorpus(DelayedCorpus):
    async def iter_tags(self):
        async for tags in super().iter_tags():
            yield tags
        await asyncio.Event().wait()


@contextlib.asynccontextmanager
async def restart_after_expiries(harness, state_directory):
    """Yield a client that loaded SHARED_TEXTS 15 s ago and is still loading. Other tags were freed last."""
    texts = create_texts(16_384, "own") + SHARED_TEXTS
    async with harness.create_client(SHARED_TEXTS) as holder:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        async with harness.create_client(texts, state_directory=state_directory) as first:
            await harness.wait_until(lambda: first.get_statistics().registered_record_count == len(texts), 60)
    async with harness.create_client(create_texts(50, "other")) as other:
        await harness.train_task(await anext(other.iter_tasks(50)))
    async with harness.create_client(
        UnfinishedCorpus(texts), state_directory=state_directory, member=first.member
    ) as restarted:
        await anext(restarted.iter_tasks(100))
        await asyncio.sleep(30)
        yield restarted


@simulate(shard_count=2, settings={"shard": {"max_retained_freed_tags": 5}})
async def test_loading_client_takes_over_more_records_than_the_shard_retains_for_long(harness, tmp_path):
    async with restart_after_expiries(harness, tmp_path) as client:
        assert client.get_statistics().taken_over_record_count == len(SHARED_TEXTS)


@simulate(shard_count=8, settings={"shard": {"max_retained_freed_tags": 1}})
async def test_busy_client_meets_the_deadline_after_more_expiries_than_the_shards_retain_for_long(harness):
    holders = [harness.create_client(SHARED_TEXTS), harness.create_client(create_texts(300, "other"))]
    for holder in holders:
        await harness.train_task(await anext(holder.iter_tasks(300)))
    async with harness.create_client(create_texts(5000, "own") + SHARED_TEXTS) as survivor:
        await anext(survivor.iter_tasks(10))
        await harness.wait_until(lambda: survivor.get_statistics().shared_record_count == 300, 30)
        harness.cluster.network.filter_frame = lambda source, destination, frame: (
            b"ListFreedTags" not in frame
        )
        await asyncio.sleep(10)  # The gateway's pending poll ends.
        for holder in holders:
            await holder.close()
            await asyncio.sleep(0.5)
        harness.reconnect_all()
        await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 300, 29)


@pytest.mark.parametrize("max_resident_count", [10_000, 100])
@simulate(shard_count=2)
async def test_loading_client_takes_over_records_of_all_shards(
    harness, tmp_path, monkeypatch, max_resident_count
):
    monkeypatch.setattr(key_index, "_RUN_BYTES", 8 * max_resident_count)
    async with restart_after_expiries(harness, tmp_path) as client:
        assert client.get_statistics().taken_over_record_count == len(SHARED_TEXTS)


@simulate()
async def test_taken_over_records_are_claimed_again_after_a_lost_lease(harness):
    async with harness.create_client(create_texts(3000, "own") + SHARED_TEXTS) as survivor:
        async with harness.create_client(SHARED_TEXTS) as holder:
            await harness.train_task(await anext(holder.iter_tasks(300)))
            await anext(survivor.iter_tasks(100))
        await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 300, 30)
        # Only renewals are lost, so the client reads the freed tags before it learns of its own expiry.
        session = survivor._engine._sessions.claimer.session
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
        await asyncio.sleep(5)
        await free_matching_entries(*arguments)

    monkeypatch.setattr(Backlog, "free_matching_entries", search_slowly)
    monkeypatch.setattr(holder_notices, "_SEGMENT_TAG_COUNT", 10)
    async with harness.create_client(SHARED_TEXTS) as holder:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        async with harness.create_client(create_texts(3000, "own") + SHARED_TEXTS) as survivor:
            await anext(survivor.iter_tasks(100))
            await harness.wait_until(lambda: survivor.get_statistics().shared_record_count == 300, 30)
            await holder.close()
            await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 300, 30)


@simulate(shard_count=1)
async def test_gap_from_a_shard_of_the_previous_release_frees_all_its_records(harness, monkeypatch):
    async def report_gap(notices, request):
        return FreedTagPage(b"", len(SHARED_TEXTS), has_gap=True)

    monkeypatch.setattr(holder_notices.HolderNotices, "list_freed_tags", report_gap)
    async with harness.create_client(SHARED_TEXTS) as holder:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        async with harness.create_client(create_texts(3000, "own") + SHARED_TEXTS) as survivor:
            await anext(survivor.iter_tasks(100))
            await harness.wait_until(lambda: survivor.get_statistics().shared_record_count == 300, 30)
            await holder.close()
            await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 300, 30)


@simulate(shard_count=1)
async def test_record_with_the_fingerprint_of_a_freed_one_does_not_count_as_taken_over(harness):
    class CollidingCorpus(MemoryCorpus):
        async def iter_tags(self):
            tags = compute_simulated_tags(self.texts).copy()
            tags[:20, 0] = tags[-20:, 0] ^ 2**40
            yield tags

    corpus = CollidingCorpus(create_texts(3000, "own") + SHARED_TEXTS)
    async with harness.create_client(SHARED_TEXTS) as holder:
        await harness.train_task(await anext(holder.iter_tasks(300)))
        async with harness.create_client(corpus) as survivor:
            await anext(survivor.iter_tasks(100))
            await harness.wait_until(lambda: survivor.get_statistics().shared_record_count == 300, 30)
            await holder.close()
            await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count >= 300, 30)
            await asyncio.sleep(5)
    assert survivor.get_statistics().taken_over_record_count == 300


@simulate(shard_count=1)
async def test_takeover_does_not_wait_for_the_recheck_of_all_contested_records(harness, monkeypatch):
    claim_tags = Session.claim

    async def claim_slowly(*arguments, **options):
        await asyncio.sleep(0.9)  # As for a member that loses in a race for hot tags.
        return await claim_tags(*arguments, **options)

    monkeypatch.setattr(contested_records, "_MAX_ANSWER_AGE_SECONDS", 7)
    monkeypatch.setattr(contested_records, "MAX_CLAIM_TAGS", 10)
    held_texts, freed_texts = create_texts(600, "held"), create_texts(10, "freed")
    settings = {"claim_tag_count": 10, "max_claims_in_flight": 1}
    async with (
        harness.create_client(held_texts, **settings) as holder,
        harness.create_client(freed_texts) as leaver,
    ):
        await harness.train_task(await anext(holder.iter_tasks(600)))
        await harness.train_task(await anext(leaver.iter_tasks(10)))
        async with harness.create_client(held_texts + freed_texts, **settings) as survivor:
            waiting = asyncio.ensure_future(anext(survivor.iter_tasks(10)))
            await harness.wait_until(lambda: survivor.get_statistics().contested_record_count == 610, 30)
            monkeypatch.setattr(Session, "claim", claim_slowly)
            harness.requests.clear()
            await harness.wait_until(lambda: harness.list_requests(survivor, ClaimTags), 30)
            await leaver.close()
            await harness.wait_until(lambda: survivor.get_statistics().taken_over_record_count == 10, 30)
            await waiting
