"""Each accepted update is in the model exactly once."""

import asyncio
import random
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from bodega.protocol.model.aggregator_messages import CheckActivity
from bodega.protocol.tensors import encode_update
from bodega.transport.accepted_updates import list_updates
from bodega.transport.store_choice import ReadSources
from bodega.transport.uploads import upload_blob
from tests.store.store_cluster import both_sizes, create_chunk, run_scenario, send_chunks
from tests.waiting import wait_until


async def submit_updates(cluster, prefix, update_count):
    """Return the wrapped-around sum of the deltas."""
    results = await asyncio.gather(*(cluster.submit_update(f"{prefix}{i}") for i in range(update_count)))
    return np.sum([delta for delta, _ in results], axis=0)


@both_sizes
def test_model_is_the_exact_sum_and_everything_else_is_collected(tmp_path, element_count):
    async def scenario(cluster):
        cluster.config.settings["aggregator"]["max_version_update_count"] = 3
        expected = cluster.initial_weights + await submit_updates(cluster, "a", 7)
        cluster.start_aggregator()
        assert np.array_equal(await cluster.fetch_final_weights(), expected)
        assert [model.last_update_number for model in cluster.ledger.versions] == [0, 3, 6, 7]
        await wait_until(
            lambda: all(cluster.get_metric(store, "blob_count") == 1 for store in cluster.stores)
        )

    run_scenario(tmp_path, scenario, element_count, model_retention_seconds=0.0)


def test_master_weights_outlive_the_aggregator_and_every_original_copy(tmp_path):
    async def scenario(cluster):
        step = np.full_like(cluster.initial_weights, 2**-12)  # A quarter of the spacing of F16 at 1.
        for index, store in enumerate([*cluster.stores, cluster.stores[0]]):
            update = encode_update({"weights": step}, bytes([index]))
            blob = await upload_blob(cluster.member, f"update.1.{index}", update)
            cluster.ledger.accept_update(str(index), blob.digest)
            cluster.start_aggregator()
            weights = await cluster.fetch_final_weights()
            await cluster.stop_process("aggregator")
            await cluster.stop_process(store, wipe=True)
            await cluster.start_store(store)
            for key in cluster.ledger.model.blob_keys:
                await cluster.wait_for_stores(key, cluster.stores)
        assert (weights.dtype, weights.tolist()) == (np.float16, [2**-10, 1 + 2**-10])
        await wait_until(lambda: all(cluster.get_metric(name, "blob_count") == 2 for name in cluster.stores))

    run_scenario(tmp_path, scenario, element_count=2, dtype=np.float16, model_retention_seconds=0.0)


def test_crash_between_writing_and_publishing_a_version(tmp_path):
    async def scenario(cluster):
        cluster.start_aggregator()
        await wait_until(lambda: cluster.ledger.model)
        is_publishing, may_publish = asyncio.Event(), asyncio.Event()

        async def delay_publication():
            cluster.ledger.before_publish = None
            is_publishing.set()
            await may_publish.wait()

        cluster.ledger.before_publish = delay_publication
        expected = cluster.initial_weights + await submit_updates(cluster, "a", 1)
        await is_publishing.wait()
        await cluster.stop_process("aggregator")
        expected += await submit_updates(cluster, "b", 2)
        cluster.ledger.before_publish = lambda: asyncio.sleep(0.05, may_publish.set())
        cluster.start_aggregator()  # The dead aggregator's request commits first, with fewer updates.
        assert np.array_equal(await cluster.fetch_final_weights(), expected)
        assert [model.last_update_number for model in cluster.ledger.versions] == [0, 1, 3]

    run_scenario(tmp_path, scenario)


def test_one_of_two_aggregators_stands_by_and_takes_over(tmp_path):
    async def scenario(cluster):
        names = ["first", "second"]
        for update_count, name in enumerate(names, 2):  # Equal versions would be no conflict.
            cluster.config.settings["aggregator"]["max_version_update_count"] = update_count
            cluster.start_aggregator(name)
        expected = cluster.initial_weights.copy()
        while all(cluster.get_metric(name, "is_active") for name in names):
            expected += await submit_updates(cluster, f"a{len(cluster.ledger.updates)}-", 3)
        await cluster.stop_process(max(names, key=lambda name: cluster.get_metric(name, "is_active")))
        expected += await submit_updates(cluster, "b", 3)
        assert np.array_equal(await cluster.fetch_final_weights(), expected)

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize(("takeover_seconds", "expected_activity"), [(2.0, False), (600.0, True)])
def test_aggregator_on_a_slow_link_lets_a_standby_compete(
    tmp_path, monkeypatch, takeover_seconds, expected_activity
):
    async def list_updates_slowly(*arguments):
        return await asyncio.sleep(1.1, await list_updates(*arguments))

    async def scenario(cluster):
        cluster.config.settings["aggregator"]["takeover_seconds"] = takeover_seconds
        await submit_updates(cluster, "a", 1)
        cluster.start_aggregator()
        check_activity, replies = cluster.services["aggregator"].get_handlers()[CheckActivity], []

        async def record_activity():
            replies.append(await check_activity(None, CheckActivity()))

        cluster.ledger.before_publish = record_activity
        await cluster.fetch_final_weights()  # Without a standby, it still publishes.
        assert replies[-1] == expected_activity

    monkeypatch.setattr("bodega.aggregation.aggregator.list_updates", list_updates_slowly)
    run_scenario(tmp_path, scenario)


def test_aggregator_waits_for_a_missing_update_instead_of_skipping_it(tmp_path):
    async def scenario(cluster):
        delta, data = cluster.create_update()
        cluster.ledger.accept_update("lost", create_chunk("update.1.lost", data).digest)
        expected = cluster.initial_weights + delta + await submit_updates(cluster, "a", 2)
        cluster.start_aggregator()
        await wait_until(lambda: cluster.get_metric("aggregator", "is_blocked"))
        assert cluster.ledger.model.last_update_number == 0
        await send_chunks(cluster, "update.1.lost", data)
        assert np.array_equal(await cluster.fetch_final_weights(), expected)

    run_scenario(tmp_path, scenario)


def test_superseded_aggregator_stands_by_while_two_stores_are_down(tmp_path):
    async def scenario(cluster):
        cluster.start_aggregator()
        await submit_updates(cluster, "a", 1)
        await cluster.fetch_final_weights()
        for name in cluster.node.topology.get_process_names("store")[:2]:
            await cluster.stop_process(name)
        cluster.ledger.accept_update("deleted", create_chunk("update.1.deleted", b"x").digest)
        await wait_until(lambda: failed_read.called)
        assert cluster.get_metric("aggregator", "is_active")
        assert not cluster.get_metric("aggregator", "is_blocked")  # The other stores may have the update.
        model = cluster.ledger.model
        cluster.ledger.versions.append(replace(model, version=model.version + 1, last_update_number=2))
        await wait_until(lambda: not cluster.get_metric("aggregator", "is_active"), 10)

    original = ReadSources.iter_stores

    def record_read(reader, location, stores):
        if "deleted" in location.name:
            failed_read()
        return original(reader, location, stores)

    with mock.patch.object(ReadSources, "iter_stores", record_read):
        failed_read = mock.Mock()
        run_scenario(tmp_path, scenario)


def test_model_stays_exact_while_aggregators_and_stores_restart(tmp_path):
    async def scenario(cluster):
        generator = random.Random(1)
        cluster.start_aggregator("first")
        cluster.start_aggregator("second")
        expected = cluster.initial_weights.copy()
        for round_index in range(20):
            submission = asyncio.create_task(submit_updates(cluster, f"r{round_index}-", 10))
            await asyncio.sleep(generator.uniform(0, 0.03))
            name = generator.choice([*cluster.stores, "first", "second"])
            await cluster.stop_process(name, wipe=name == "store-0")
            if name in cluster.stores:
                await cluster.start_store(name)
            else:
                cluster.start_aggregator(name)
            expected += await submission
        assert np.array_equal(await cluster.fetch_final_weights(), expected)

    run_scenario(tmp_path, scenario, model_retention_seconds=0.0, segment_bytes=16_384)
