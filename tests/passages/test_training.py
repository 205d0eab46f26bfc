"""Clients of a run of passages on a simulated cluster."""

import asyncio
import collections
import contextlib
import itertools
import random
import textwrap

import numpy as np
import pytest

from bodega import Texts
from bodega.client.passages.backlog import REGION_LENGTH, RegionQueues
from bodega.client.pipeline.backlog import Stage, create_entries, split_by_shard
from bodega.client.pipeline.record_queue import BlockStore
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import EnableFeature
from bodega.protocol.records.tags import compute_shards
from bodega.protocol.shard_messages import ClaimTags
from tests.client.simulated import LEASE_SECONDS, simulate
from tests.client.test_pipeline import is_request_to_shard
from tests.passages.corpora import compute_tags, list_passages, open_passage_corpus
from tests.passages.texts import create_documents, create_sentence

PLANTED = create_sentence(random.Random(100))


@pytest.fixture
def open_corpus(tmp_path):
    numbers = itertools.count()
    with contextlib.ExitStack() as corpora:

        def open_documents(documents):
            source = Texts(documents) if isinstance(documents[0], str) else documents
            corpus = open_passage_corpus(source, tmp_path / f"corpus-{next(numbers)}")
            return corpora.enter_context(contextlib.closing(corpus))

        yield open_documents


def list_identities(texts):
    return [passage.identity.decode() for passage in list_passages(texts)]


async def train_segments(harness, client, trained, max_records=400, step_seconds=0.05):
    """Append the segments of each accepted update to `trained`. Every sentence here is a long one."""
    async for task in client.iter_tasks(max_records):
        segments = await harness.train_task(task, 4, step_seconds)
        result = await task.submit(harness.compute_delta(list_identities(segments)))
        if result.accepted:
            assert result.record_count == len(list_identities(segments)) <= max_records
            trained += segments


async def check_trained_once(harness, segments, documents):
    assert sorted(list_identities(segments)) == sorted(set(list_identities(documents)))
    await harness.check_model(list_identities(documents))


def compute_short_fraction(segments):
    lengths = [len(segment.split()) for segment in segments]
    return sum(length for length in lengths if length < 32) / sum(lengths)


@pytest.mark.parametrize(("document_count", "max_sentence_count"), [(300, 20), (20, 400), (1, 1)])
@simulate(shard_count=4)
async def test_unshared_documents_arrive_whole(harness, open_corpus, document_count, max_sentence_count):
    documents, segments = create_documents(0, document_count, 1, max_sentence_count), []
    async with harness.create_client(open_corpus(documents)) as client:
        await train_segments(harness, client, segments)
        assert client.get_statistics().is_complete
    assert sorted(segments) == sorted(documents)
    await check_trained_once(harness, segments, documents)


@simulate(shard_count=3)
async def test_document_longer_than_a_task_arrives_in_long_pieces(harness, open_corpus):
    documents, segments = create_documents(0, 1, 3000, 3000), []
    async with harness.create_client(open_corpus(documents)) as client:
        await train_segments(harness, client, segments)
    assert len(segments) <= 16
    assert "".join(sorted(segments, key=documents[0].index)) == documents[0]


@simulate(shard_count=4)
async def test_repeated_passage_is_trained_once_within_and_across_documents(harness, open_corpus):
    halves = create_documents(0, 300, 3, 6)
    documents = [
        f"{a} {PLANTED} {b} {PLANTED.upper()}" for a, b in zip(halves[::2], halves[1::2], strict=True)
    ]
    documents += [textwrap.fill(document) for document in documents[:50]]
    segments = []
    async with harness.create_client(open_corpus(documents)) as client:
        await train_segments(harness, client, segments)
    await check_trained_once(harness, segments, documents)
    assert compute_short_fraction(segments) < 0.01


@pytest.mark.parametrize("kill_count", [0, 2])
@pytest.mark.parametrize(("document_count", "sentence_count"), [(200, 30), (12, 500)])
@simulate(shard_count=6)
async def test_racing_mirrors_keep_documents_together(
    harness, open_corpus, document_count, sentence_count, kill_count
):
    documents, segments = create_documents(0, document_count, sentence_count, sentence_count), []
    editions = [
        documents,
        documents[::-1],
        [textwrap.fill(text) for text in documents],
        [t.upper() for t in documents],
    ]
    clients = [harness.create_client(open_corpus(edition)) for edition in editions]

    async def run_victim(client):
        await harness.train_task(await anext(client.iter_tasks(400)))
        harness.disconnect(client)

    async with contextlib.AsyncExitStack() as stack:
        await asyncio.gather(*map(stack.enter_async_context, clients))
        await asyncio.gather(
            *map(run_victim, clients[:kill_count]),
            *(train_segments(harness, client, segments, step_seconds=0.5) for client in clients[kill_count:]),
        )
        taken_over_count = sum(
            client.get_statistics().taken_over_record_count for client in clients[kill_count:]
        )
        harness.reconnect_all()
    await check_trained_once(harness, segments, documents)
    assert compute_short_fraction(segments) < (0.1 if kill_count else 0.01)
    assert taken_over_count >= 200 * kill_count


@simulate(shard_count=3)
async def test_declined_segment_passes_its_tags_to_their_other_occurrence(harness, open_corpus):
    first, second = create_documents(0, 2, 5, 5)
    rows = [{"text": f"{first} {PLANTED}", "id": 0}, {"text": f"{PLANTED} {second}", "id": 1}]
    segments = []
    async with harness.create_client(open_corpus(rows)) as client:
        async for task in client.iter_tasks(100):
            texts = []
            async for batch in task.iter_batches(1):
                assert batch.record_indexes == [batch.rows[0]["id"]]
                if batch.rows[0]["id"] == 0:
                    batch.mark_declined()
                else:
                    texts += batch.texts
            await task.submit(harness.compute_delta(list_identities(texts)))
            segments += texts
        assert client.get_statistics().declined_record_count == 6
    await check_trained_once(harness, segments, [rows[1]["text"]])


@simulate(shard_count=3)
async def test_untrained_segments_return_whole(harness, open_corpus):
    documents, segments = create_documents(0, 30, 2, 9), []
    async with harness.create_client(open_corpus(documents)) as client:
        async for task in client.iter_tasks(1000):
            texts = []
            async for batch in task.iter_batches(4):
                if texts:
                    batch.mark_untrained()
                else:
                    texts = batch.texts
            assert (await task.submit(harness.compute_delta(list_identities(texts)))).accepted
            segments += texts
    assert sorted(segments) == sorted(documents)
    await harness.check_model(list_identities(documents))


@simulate(shard_count=3)
async def test_task_recovers_its_segments_after_a_lost_lease(harness, open_corpus):
    documents, segments = create_documents(0, 40, 2, 9), []
    async with harness.create_client(open_corpus(documents)) as client:
        task = await anext(client.iter_tasks(1000))
        async for batch in task.iter_batches(4):
            segments += batch.texts
            if len(segments) == 8:
                harness.disconnect(client)
                await asyncio.sleep(3 * LEASE_SECONDS)
                harness.reconnect_all()
        assert (await task.submit(harness.compute_delta(list_identities(segments)))).accepted
        assert client.get_statistics().recovered_record_count > 0
        await train_segments(harness, client, segments)
    assert sorted(segments) == sorted(documents)
    await harness.check_model(list_identities(documents))


@simulate(shard_count=2)
async def test_record_filter_gets_each_whole_document_once(harness, open_corpus, tmp_path):
    documents = create_documents(0, 60, 100, 200)
    for _ in range(2):  # The saved states of the second start divide the tags inside a document.
        seen, segments = [], []

        def keep_row(row, seen=seen):
            seen.append(row["text"])
            return row["text"] in documents[::20]

        client = harness.create_client(
            open_corpus(documents), record_filter=keep_row, state_directory=tmp_path
        )
        async with client:
            await train_segments(harness, client, segments)
        assert seen == documents
    await harness.check_model(list_identities(documents[::20]))


@simulate(shard_count=3)
async def test_hundred_passages_are_below_the_minimum_size(harness, open_corpus):
    documents, updates = create_documents(0, 300, 20, 20), []
    async with harness.create_client(open_corpus(documents), claim_tag_count=100) as client:
        async for task in client.iter_tasks(3000):
            updates.append(await harness.train_task(task, 500))
            await task.submit(harness.compute_delta(list_identities(updates[-1])))
    assert min(map(len, updates[:-1])) >= 50  # Documents, of 20 passages each.


@simulate(shard_count=3)
async def test_claims_mix_documents(harness, open_corpus):
    documents = create_documents(0, 200, 20, 20)
    tags = compute_tags(list_passages(documents))
    document_indexes = {tag.tobytes(): index // 20 for index, tag in enumerate(tags)}
    async with harness.create_client(open_corpus(documents)) as client:
        await train_segments(harness, client, [], max_records=1000)
    adjacent = collections.Counter()
    for request in harness.list_requests(client, ClaimTags):
        indexes = [
            document_indexes[request.tags[start : start + 16]] for start in range(0, len(request.tags), 16)
        ]
        adjacent.update(first == second for first, second in itertools.pairwise(indexes))
    assert adjacent[True] < 0.05 * adjacent.total()


@pytest.mark.parametrize("document_count", [30, 45, 60])
@simulate(shard_count=4)
async def test_mirrors_finish_a_remainder_that_none_can_train_alone(harness, open_corpus, document_count):
    documents, segments = create_documents(0, document_count, 20, 40), []
    clients = [harness.create_client(open_corpus(documents), claim_tag_count=50) for _ in range(4)]
    async with contextlib.AsyncExitStack() as stack:
        await asyncio.gather(*map(stack.enter_async_context, clients))
        start_time = harness.get_time()
        await asyncio.gather(*(train_segments(harness, client, segments, 4096) for client in clients))
    await check_trained_once(harness, segments, documents)
    assert harness.get_time() - start_time < 60


@pytest.mark.parametrize("is_registered", [False, True])
@simulate(shard_count=4, lease_seconds=30.0)
async def test_unreachable_shard_delays_only_its_own_passages(harness, open_corpus, is_registered):
    documents, segments = create_documents(0, 100, 20, 20), []
    reachable_count = (compute_shards(compute_tags(list_passages(documents)), 4) != 2).sum()

    def drop_requests(source, destination, frame):
        return source != client.member.name or not is_request_to_shard(frame, 2)

    client = harness.create_client(open_corpus(documents), min_update_records=1)
    if not is_registered:
        harness.cluster.network.filter_frame = drop_requests
    async with client:
        await harness.wait_until(
            lambda: not is_registered or client.get_statistics().unique_record_count == 2000
        )
        harness.cluster.network.filter_frame = drop_requests
        training = asyncio.create_task(train_segments(harness, client, segments, step_seconds=0.0))
        await harness.wait_until(
            lambda: client.get_statistics().trained_record_count == reachable_count, 15.0
        )
        harness.reconnect_all()
        await training
    await check_trained_once(harness, segments, documents)


@simulate()
async def test_feature_cannot_be_enabled_in_a_run_of_records(harness):
    with pytest.raises(InputError, match="would change every tag"):
        await harness.cluster.router.call_leader(EnableFeature("passages"))


@simulate(shard_count=4)
async def test_busy_member_takes_over_whole_documents_in_time(harness, open_corpus):
    shared = create_documents(0, 20, 20, 20)
    async with harness.create_client(open_corpus(shared)) as victim:
        await harness.train_task(await anext(victim.iter_tasks(400)))
        async with harness.create_client(open_corpus(create_documents(1, 200, 20, 20) + shared)) as busy:
            await anext(busy.iter_tasks(400))
            await harness.wait_until(lambda: busy.get_statistics().registered_record_count == 4400)
            harness.disconnect(victim)
            await harness.wait_until(
                lambda: busy.get_statistics().taken_over_record_count == 400, LEASE_SECONDS + 30
            )
            await train_segments(harness, busy, segments := [])
            harness.reconnect_all()
    assert set(shared) <= set(segments)


@simulate(shard_count=6)
async def test_loser_of_a_leader_leaves_the_rest_to_its_winner(harness, open_corpus):
    documents, segments = create_documents(0, 1, 200, 200), []
    clients = [harness.create_client(open_corpus(documents), unique_first=False) for _ in range(2)]
    async with clients[0], clients[1]:
        await harness.wait_until(
            lambda: all(c.get_statistics().registered_record_count == 200 for c in clients)
        )
        await asyncio.gather(*(train_segments(harness, client, segments) for client in clients))
    assert segments == documents
    claim_counts = [len(harness.list_requests(client, ClaimTags)[0].tags) // 16 for client in clients]
    assert claim_counts == [1, 1]


@simulate(shard_count=4)
async def test_one_overdue_passage_does_not_make_a_slow_member_claim_all_freed_ones(harness, open_corpus):
    async with harness.create_client(open_corpus(create_documents(0, 300, 20, 20))) as client:
        training = asyncio.create_task(train_segments(harness, client, [], step_seconds=4.0))
        await harness.wait_until(lambda: client.get_statistics().trained_record_count, 60)
        backlog = client._engine._backlog
        groups = [backlog.pop_entries(Stage.UNIQUE, shard, 6000) for shard in range(4)]
        backlog.append_entries(Stage.FREED, 0, groups[0][:1], harness.get_time() - 60)
        backlog.distribute_entries(Stage.FREED, np.concatenate(groups)[1:])
        await asyncio.sleep(0.4)
        assert backlog.total_counts[Stage.FREED] > 3000
        await harness.wait_until(lambda: not backlog.total_counts[Stage.FREED], 10)
        training.cancel()


@simulate(shard_count=4)
async def test_new_member_takes_over_enough_passages_to_start_its_first_task(harness, open_corpus):
    documents = create_documents(0, 200, 30, 30)
    async with (
        harness.create_client(open_corpus(documents)) as holder,
        harness.create_client(open_corpus(documents)) as client,
    ):
        await harness.train_task(await anext(holder.iter_tasks(6000)), 200)
        waiting = asyncio.ensure_future(anext(client.iter_tasks(2000)))
        await harness.wait_until(lambda: client.get_statistics().contested_record_count == 6000, 30)
        await holder.close()
        # At 5 s, a slow holder with a measured rate would have claimed all that are left.
        assert await asyncio.wait_for(waiting, 3)


def test_lookup_of_regions_holds_only_their_entries(tmp_path, monkeypatch):
    monkeypatch.setattr("bodega.client.passages.backlog._STEP_BLOCK_COUNT", 2)
    entries = create_entries(np.random.default_rng(0).integers(0, 2**64, (50_000, 2), np.uint64), 0)
    queues, regions = RegionQueues(BlockStore(tmp_path, 2**30), random.Random(0)), np.array([700, 3, 400, 90])
    for shard, shard_entries in split_by_shard(entries, 16):
        queues.append_entries((Stage.UNIQUE, shard), shard_entries)
    batches = [found.batch for found in asyncio.run(queues.find_entries(regions))]
    removed = [queues.remove_batch_entries(batch, np.ones(len(batch.entries), np.bool_)) for batch in batches]
    indexes = np.sort(np.concatenate(removed)["record_index"])
    assert indexes.tolist() == np.flatnonzero(np.isin(np.arange(50_000) // REGION_LENGTH, regions)).tolist()


@simulate(shard_count=8)
async def test_few_freed_passages_of_many_documents_share_rounds(harness, open_corpus):
    async with harness.create_client(open_corpus(create_documents(0, 600, 20, 20))) as client:
        await harness.train_task(await anext(client.iter_tasks(4000)), 50)
        await asyncio.sleep(5)
        backlog, initial_count = client._engine._backlog, len(harness.list_requests(client, ClaimTags))
        groups = [backlog.pop_entries(Stage.UNIQUE, shard, 5) for shard in range(8)]
        backlog.distribute_entries(Stage.FREED, entries := np.concatenate(groups))
        await asyncio.sleep(2)
        assert (len(entries), backlog.total_counts[Stage.FREED]) == (40, 0)
        assert len(harness.list_requests(client, ClaimTags)) - initial_count <= 2 * 8


@simulate(shard_count=4)
async def test_distant_member_takes_over_passages_of_many_documents_in_time(harness, open_corpus):
    """An anthology has one sentence of each book, and a round of one task's size holds only a few books."""
    book_count, book_length = 300, 120
    quotations = create_documents(0, book_count, 1, 1)
    books = [
        f"{text} {quotation}"
        for text, quotation in zip(
            create_documents(1, book_count, book_length, book_length), quotations, strict=True
        )
    ]
    harness.cluster.network.conditions.member_delay_seconds = 0.15
    async with harness.create_client(open_corpus([" ".join(quotations)])) as victim:
        await harness.train_task(await anext(victim.iter_tasks(book_count)), 1)
        async with harness.create_client(open_corpus(books)) as busy:
            await anext(busy.iter_tasks(400))
            await harness.wait_until(
                lambda: busy.get_statistics().registered_record_count == book_count * (book_length + 1), 60
            )
            harness.disconnect(victim)
            await harness.wait_until(
                lambda: busy.get_statistics().taken_over_record_count == book_count, LEASE_SECONDS + 30
            )
            harness.reconnect_all()
