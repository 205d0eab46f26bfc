"""The tagger against real and faulty key service processes."""

import asyncio
import types
import unicodedata

import msgspec
import pytest

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.errors import AccessDeniedError, QuotaExceededError, TagKeyMismatchError
from bodega.protocol.health_messages import Ping
from bodega.protocol.run.manifest import Normalization, TagScheme
from bodega.tagging import key_client, normalization, recent_keys, ristretto255
from bodega.tagging.keys import compute_digests, generate_tag_key
from bodega.tagging.oprf import load_suite, split_batch
from bodega.tagging.tagger import Tagger
from bodega.transport import health
from bodega.transport.call_times import get_call_times
from bodega.transport.router import Router
from tests.tagging.key_cluster import KeyCluster, compute_unblinded_elements, create_texts
from tests.waiting import wait_until

TEXTS = create_texts(100)


@pytest.fixture(autouse=True)
def use_small_batches(monkeypatch):
    """64 elements, or 47 records."""
    for name in ("MIN_BATCH_SIZE", "MAX_BATCH_SIZE"):
        monkeypatch.setattr(key_client, name, 64)


def create_handler(tag_key, transform_products=lambda products: products):
    async def handle_request(peer, request):
        handle_request.requests.append(request.elements)
        return request.elements and transform_products(
            ristretto255.evaluate_coordinates(tag_key, request.elements)
        )

    handle_request.requests = []
    return handle_request


def corrupt_one_lane(products):
    elements = split_batch(products)
    return b"".join(elements[0] if index % 8 == 5 else element for index, element in enumerate(elements))


@pytest.mark.parametrize("scheme", [TagScheme.RISTRETTO255, TagScheme.X25519])
def test_concurrent_calls_return_the_record_keys_in_order(tmp_path, scheme):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, scheme)
        special_texts = [b"", b"x" * 100_000, normalization.encode_test_record(Normalization.LINES), b""]
        inputs = [TEXTS, special_texts, *(TEXTS[:count] for count in (0, 1, 7, 8, 9, 46, 47, 48))]
        async with (
            cluster.run_service("key-1") as first_service,
            cluster.run_service("key-2") as second_service,
            cluster.open_tagger() as tagger,
        ):
            results = await asyncio.gather(*map(tagger.compute_record_keys, inputs))
            assert results == [cluster.compute_expected_keys(texts) for texts in inputs]
            assert await tagger.compute_test_tag() == cluster.manifest.tags.test_tag
            assert all(
                service.get_metrics()["evaluations_total"] for service in (first_service, second_service)
            )

    asyncio.run(run_scenario())


def test_shared_key_needs_no_key_service(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, TagScheme.SHARED_KEY, process_count=0)
        async with cluster.open_tagger(worker_count=2) as tagger:
            assert await tagger.compute_record_keys(TEXTS) == cluster.compute_expected_keys(TEXTS)
            assert await tagger.compute_test_tag() == cluster.manifest.tags.test_tag

    asyncio.run(run_scenario())


def test_wrong_shared_key_is_refused(tmp_path):
    credentials = KeyCluster(tmp_path, TagScheme.SHARED_KEY).create_credentials()
    credentials = msgspec.structs.replace(credentials, shared_tag_key=generate_tag_key(TagScheme.SHARED_KEY))
    with pytest.raises(TagKeyMismatchError, match="shared-key tag key does not match"):
        Tagger(credentials, None, 0)


def test_manifest_with_another_unicode_table_is_refused(tmp_path, monkeypatch):
    credentials = KeyCluster(tmp_path).create_credentials()
    monkeypatch.setattr(normalization, "UNICODE_VERSION", "14.0.0")
    with pytest.raises(TagKeyMismatchError, match="unicode_version"):
        Tagger(credentials, None, 0)


def normalize_as_unicode_14(form, text):
    """U+10EFD is unassigned there, so nothing composes across it."""
    return "\U00010efd".join(unicodedata.normalize(form, part) for part in text.split("\U00010efd"))


def test_client_that_normalizes_differently_gets_no_record_keys(tmp_path, monkeypatch):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        async with cluster.run_service(), cluster.open_tagger() as tagger:
            monkeypatch.setattr(
                normalization, "unicodedata2", types.SimpleNamespace(normalize=normalize_as_unicode_14)
            )
            with pytest.raises(TagKeyMismatchError):
                await tagger.compute_test_tag()

    asyncio.run(run_scenario())


def test_key_service_receives_only_fresh_blinded_elements(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        handler = create_handler(cluster.tag_key)
        async with cluster.serve_handler("key-1", handler), cluster.open_tagger() as tagger:
            await tagger.compute_record_keys(TEXTS + TEXTS)
        elements = split_batch(b"".join(handler.requests))
        digests = split_batch(compute_digests(TEXTS))
        unblinded_elements = split_batch(compute_unblinded_elements(TEXTS, as_coordinates=True))
        assert len(set(elements)) == len(elements) == 4 * 64 + 32
        assert set(elements).isdisjoint(digests + unblinded_elements)

    asyncio.run(run_scenario())


FAULTY_HANDLERS = {
    "another key": lambda tag_key: create_handler(ristretto255.generate_key()),
    "one lane": lambda tag_key: create_handler(tag_key, corrupt_one_lane),
    "one element": lambda tag_key: create_handler(tag_key, lambda products: products[32:64] + products[32:]),
    "identity": lambda tag_key: create_handler(tag_key, lambda products: bytes(len(products))),
    "truncated": lambda tag_key: create_handler(tag_key, lambda products: products[:-32]),
}


@pytest.mark.parametrize("fault", FAULTY_HANDLERS)
def test_faulty_replica_is_skipped_once_another_is_correct(tmp_path, fault):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        handler = FAULTY_HANDLERS[fault](cluster.tag_key)
        async with cluster.serve_handler("key-1", handler), cluster.open_tagger() as tagger:
            call = asyncio.create_task(tagger.compute_record_keys(TEXTS))
            await wait_until(lambda: "key-1 does not match" in (tagger.wait_reason or ""))
            async with cluster.run_service("key-2"):
                assert await call == cluster.compute_expected_keys(TEXTS)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("fault", FAULTY_HANDLERS)
def test_error_is_raised_when_every_replica_is_faulty(tmp_path, fault):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with (
            cluster.serve_handler("key-1", FAULTY_HANDLERS[fault](cluster.tag_key)),
            cluster.serve_handler("key-2", FAULTY_HANDLERS[fault](cluster.tag_key)),
            cluster.open_tagger() as tagger,
        ):
            with pytest.raises(TagKeyMismatchError, match="does not match the tag key"):
                await tagger.compute_record_keys(TEXTS)

    asyncio.run(run_scenario())


@pytest.mark.parametrize("scheme", [TagScheme.RISTRETTO255, TagScheme.X25519])
def test_replica_that_corrupts_one_element_causes_no_wrong_key_and_is_never_used_again(
    tmp_path, monkeypatch, scheme
):
    requests = []

    async def corrupt_third_answer(peer, request):
        requests.append(request.elements)
        products = load_suite(scheme).evaluate_coordinates(cluster.tag_key, request.elements)
        return request.elements[:32] + products[32:] if len(requests) == 3 else products

    async def run_scenario():
        async with (
            cluster.serve_handler("key-1", corrupt_third_answer),
            cluster.run_service("key-2"),
            cluster.open_tagger() as tagger,
        ):
            while len(requests) < 3:
                assert await tagger.compute_record_keys(TEXTS) == expected_keys
            request_count = len(requests)
            assert await tagger.compute_record_keys(TEXTS * 5) == expected_keys * 5
            assert len(requests) == request_count

    monkeypatch.setattr(key_client, "_EXCLUSION_SECONDS", 0.0)
    cluster = KeyCluster(tmp_path, scheme)
    expected_keys = cluster.compute_expected_keys(TEXTS)
    asyncio.run(run_scenario())


def test_batch_size_follows_the_speed_of_transfers(monkeypatch):
    monkeypatch.undo()
    client = key_client.KeyClient(None)
    for was_transfer_slow, expected_size in [(False, 8064), (True, 1008)]:
        for _ in range(10):
            client._adjust_batch_size(client.batch_size, was_transfer_slow)
        assert client.batch_size == expected_size


def test_only_the_first_call_is_urgent(tmp_path):
    async def run_scenario():
        cluster, urgencies = KeyCluster(tmp_path, process_count=1), []

        async def record_urgency(peer, request):
            urgencies.append(get_call_times().needed_time <= asyncio.get_running_loop().time())
            return await create_handler(cluster.tag_key)(peer, request)

        async with cluster.serve_handler("key-1", record_urgency), cluster.open_tagger() as tagger:
            await asyncio.gather(*(tagger.compute_record_keys(TEXTS) for _ in range(2)))
        assert sorted(urgencies) == [False] * 3 + [True] * 3

    asyncio.run(run_scenario())


def test_few_batches_are_in_flight_while_they_are_small(tmp_path):
    async def run_scenario():
        cluster, in_flight_counts = KeyCluster(tmp_path, process_count=1), [0]

        async def answer_slowly(peer, request):
            in_flight_counts.append(in_flight_counts[-1] + bool(request.elements))
            await asyncio.sleep(0.05)
            in_flight_counts.append(in_flight_counts[-1] - bool(request.elements))
            return await create_handler(cluster.tag_key)(peer, request)

        async with cluster.serve_handler("key-1", answer_slowly), cluster.open_tagger(8) as tagger:
            await asyncio.gather(*(tagger.compute_record_keys(TEXTS) for _ in range(4)))
        assert 1 <= max(in_flight_counts) <= 2

    asyncio.run(run_scenario())


@pytest.mark.parametrize("slot_count", [1, 16, 2**18])
def test_recent_keys_save_evaluations_and_change_no_result(tmp_path, monkeypatch, slot_count):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        async with cluster.run_service() as service, cluster.open_tagger() as tagger:
            for texts in (TEXTS[:60] * 2, TEXTS, [], TEXTS[::-3]):
                evaluation_count = service.get_metrics()["evaluations_total"]
                record_keys = await tagger.compute_keys_from_hashes(tagger.hash_texts(texts))
                assert record_keys == cluster.compute_expected_keys(texts)
            assert (service.get_metrics()["evaluations_total"] == evaluation_count) == (slot_count == 2**18)

    monkeypatch.setattr(recent_keys, "_SLOT_COUNT", slot_count)
    asyncio.run(run_scenario())


def test_outage_is_waited_out_with_a_reason(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with cluster.open_tagger() as tagger:
            for name in ("key-1", "key-2"):
                call = asyncio.create_task(tagger.compute_record_keys(TEXTS))
                await wait_until(lambda: "cannot reach key-1" in (tagger.wait_reason or ""))
                async with cluster.run_service(name):
                    assert await call == cluster.compute_expected_keys(TEXTS)
                assert tagger.wait_reason is None

    asyncio.run(run_scenario())


def test_unresponsive_replica_gets_no_batch_until_it_answers_a_ping(tmp_path, monkeypatch):
    requests, is_responsive = [], asyncio.Event()

    async def handle_request(peer, request):
        await is_responsive.wait()
        return await evaluate_elements(peer, request)

    async def record_call(router, name, request, *arguments, **keywords):
        """The transport answers pings by itself, so they are delayed here."""
        if name == "key-1":
            requests.append(type(request))
            if isinstance(request, Ping):
                await is_responsive.wait()
        return await router.start_call(name, request, *arguments or [60], **keywords)

    async def tag_until_requested(tagger, request_type):
        while request_type not in requests:
            assert await tagger.compute_record_keys(TEXTS) == expected_keys

    async def run_scenario():
        async with (
            cluster.serve_handler("key-1", handle_request),
            cluster.run_service("key-2"),
            cluster.open_tagger() as tagger,
        ):
            await tag_until_requested(tagger, EvaluateElements)
            requests.clear()
            await tag_until_requested(tagger, Ping)
            await tagger.compute_record_keys(TEXTS)
            assert set(requests) == {Ping}
            is_responsive.set()
            await tag_until_requested(tagger, EvaluateElements)

    monkeypatch.setattr(key_client, "CALL_TIMEOUT_SECONDS", 1.0)
    monkeypatch.setattr(Router, "call_process", record_call)
    monkeypatch.setattr(health, "FAILURE_MEMORY_SECONDS", 0.2)
    cluster = KeyCluster(tmp_path)
    evaluate_elements, expected_keys = create_handler(cluster.tag_key), cluster.compute_expected_keys(TEXTS)
    asyncio.run(run_scenario())


def test_batch_that_waits_in_a_queue_beyond_its_timeout_is_sent_once(tmp_path, monkeypatch):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        async with cluster.run_service() as service, cluster.open_tagger() as tagger:
            queue = service._context.credits.bulk_queue
            queue.add_running_item("other work", queue.capacity)
            call = asyncio.create_task(tagger.compute_record_keys(TEXTS[:47]))
            await wait_until(lambda: queue.queued_cost)
            queued_calls = list(queue._queued_costs)
            await asyncio.sleep(3)
            assert list(queue._queued_costs) == queued_calls
            queue.remove_item("other work")
            assert await call == cluster.compute_expected_keys(TEXTS[:47])
            assert service.get_metrics()["quota_used_evaluations"] == 64

    monkeypatch.setattr(key_client, "CALL_TIMEOUT_SECONDS", 2.0)
    asyncio.run(run_scenario())


def test_quota_error_is_raised_only_when_every_replica_is_exhausted(tmp_path):
    texts = TEXTS[:47]

    async def run_scenario():
        cluster = KeyCluster(tmp_path)
        async with (
            cluster.run_service("key-1", max_evaluations_per_member=64),
            cluster.run_service("key-2", max_evaluations_per_member=128),
            cluster.open_tagger() as tagger,
        ):
            for _ in range(3):
                assert await tagger.compute_record_keys(texts) == cluster.compute_expected_keys(texts)
            with pytest.raises(QuotaExceededError, match="max_evaluations_per_member"):
                await tagger.compute_record_keys(texts)

    asyncio.run(run_scenario())


def test_revoked_member_gets_an_error_after_an_outage(tmp_path):
    async def run_scenario():
        cluster = KeyCluster(tmp_path, process_count=1)
        async with cluster.open_tagger() as tagger:
            call = asyncio.create_task(tagger.compute_record_keys(TEXTS))
            await wait_until(lambda: tagger.wait_reason)
            async with cluster.serve_handler("key-1", create_handler(cluster.tag_key)) as server:
                server.revoke_members([1])
                with pytest.raises(AccessDeniedError, match="revoked"):
                    await call

    asyncio.run(run_scenario())
