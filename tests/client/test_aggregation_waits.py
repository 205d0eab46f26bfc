"""Tasks and exports while the aggregator is down or slow."""

import asyncio
import contextlib

import numpy as np
import pytest

from bodega.aggregation.update_reader import UpdateReader
from bodega.client.fake_trainer import FAKE_TENSOR_NAME
from bodega.client.models.model_export import export_model
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.ledger_messages import DiscardUpdate, ListUpdates
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.shard_messages import TagState
from tests.client.simulated import create_texts, simulate
from tests.simulation.scripting import fail_over


def get_aggregator(harness):
    return next(server for name, server in harness.cluster.servers.items() if "aggregator" in name)


async def train_member(harness, client):
    """Each task has four records, takes 1 s and adds 1 to every weight."""
    async with client:
        async for task in client.iter_tasks(4):
            weights = (await task.load_model())[FAKE_TENSOR_NAME]
            await harness.train_task(task, step_seconds=1.0)
            await task.submit({FAKE_TENSOR_NAME: np.ones_like(weights)})


async def list_weights(harness):
    return [update.weight for update in await harness.cluster.router.call_leader(ListUpdates(0))]


@simulate(aggregation=Aggregation.MEAN)
async def test_new_client_waits_for_the_last_update_of_its_member_after_an_election(harness, monkeypatch):
    member = harness.cluster.create_member()
    monkeypatch.setattr(harness.cluster, "create_member", lambda: member)
    get_aggregator(harness).kill()
    await train_member(harness, harness.create_client(create_texts(4, "first")))
    await fail_over(harness.cluster)
    harness.cluster.loop.call_later(10, get_aggregator(harness).start)
    await train_member(harness, harness.create_client(create_texts(4, "second")))
    assert [weight.share for weight in await list_weights(harness)] == [1, 1]


@pytest.mark.parametrize(("member_count", "task_count", "min_fraction"), [(1, 3, 1), (11, 30, 1 / 21)])
@simulate(aggregation=Aggregation.MEAN, node_count=1, shard_count=1, lease_seconds=30.0)
async def test_outage_keeps_shares_within_their_bound(
    harness, caplog, member_count, task_count, min_fraction
):
    get_aggregator(harness).kill()
    harness.cluster.loop.call_later(70, get_aggregator(harness).start)
    corpora = [create_texts(4 * task_count, f"member {number}") for number in range(member_count)]
    await asyncio.gather(*(train_member(harness, harness.create_client(texts)) for texts in corpora))
    weights = await list_weights(harness)
    assert len(weights) == member_count * task_count
    assert min(weight.share / weight.nominal_share for weight in weights) >= min_fraction
    assert "waits for the aggregator" in caplog.text


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_stop_ends_the_wait_and_no_update_is_based_on_the_outdated_version(harness):
    get_aggregator(harness).kill()
    results = []
    async with harness.create_client(create_texts(12)) as client, asyncio.timeout(15):
        harness.cluster.loop.call_later(10, client.stop)
        async for task in client.iter_tasks(4):
            await harness.train_task(task)
            results.append(await task.submit(await task.load_model()))
    assert [result.accepted for result in results] == [True, False]


@simulate(aggregation=Aggregation.MEAN, node_count=1, progress_timeout_seconds=10.0)
async def test_waiting_member_frees_its_claims_and_trains_them_after_the_outage(harness):
    get_aggregator(harness).kill()
    client = harness.create_client(texts := create_texts(12))
    training = asyncio.create_task(train_member(harness, client))
    await asyncio.sleep(60)
    assert (await harness.look_up_texts(client, texts)).tolist().count(TagState.UNCLAIMED) == 8
    get_aggregator(harness).start()
    await training
    assert [weight.share for weight in await list_weights(harness)] == [1, 1, 1]


@simulate(node_count=1)
async def test_export_waits_while_one_slow_version_advances(harness, monkeypatch, tmp_path):
    read_update = UpdateReader._plan_read

    async def read_update_slowly(reader, update, index):
        await asyncio.sleep(15 * update.update_number)
        return await read_update(reader, update, index)

    monkeypatch.setattr(UpdateReader, "_plan_read", read_update_slowly)
    monkeypatch.setattr("bodega.aggregation.update_reader.compute_batch_size", lambda _: 1)
    get_aggregator(harness).kill()
    async with harness.create_client(create_texts(16)) as client:
        await harness.train_all(client, max_records=4)
    get_aggregator(harness).start()
    assert (await export_model(harness.cluster.router, tmp_path / "model", {})).update_count == 4


@simulate(node_count=1)
async def test_export_fails_while_the_aggregator_repeats_one_version(harness, tmp_path):
    harness.cluster.network.filter_frame = lambda source, destination, frame: b"PublishModel" not in frame
    async with harness.create_client(create_texts(4)) as client:
        await harness.train_all(client)
    with pytest.raises(NotFoundError, match="only 0 of the 1 accepted updates"):
        await export_model(harness.cluster.router, tmp_path / "model", {})


@simulate(node_count=1)
async def test_export_counts_skipped_updates_apart(harness, tmp_path):
    router = harness.cluster.router
    get_aggregator(harness).kill()
    async with harness.create_client(create_texts(12)) as client:
        await harness.train_all(client, max_records=4)
    await router.call_leader(DiscardUpdate(2))
    get_aggregator(harness).start()
    models = [await export_model(router, tmp_path / "model", {}, version) for version in (None, 0)]
    assert [model.update_count for model in models] == [2, 0]
    assert [model.skipped_update_count for model in models] == [1, 0]


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_task_without_load_model_is_refused_and_its_records_get_a_full_share_later(harness):
    async with harness.create_client(create_texts(12)) as client:
        tasks = client.iter_tasks(4)
        for is_loaded in (True, False, True, True):
            task = await anext(tasks)
            if is_loaded:
                delta = {name: np.ones_like(values) for name, values in (await task.load_model()).items()}
            await harness.train_task(task)
            with contextlib.nullcontext() if is_loaded else pytest.raises(InputError, match="load_model"):
                await task.submit(delta)
        assert await anext(tasks, None) is None
    assert [weight.share for weight in await list_weights(harness)] == [1, 1, 1]


@simulate()
async def test_export_reports_the_stalled_aggregation_after_repeated_elections(harness, tmp_path):
    get_aggregator(harness).kill()
    async with harness.create_client(create_texts(4)) as client:
        await harness.train_all(client)
    export = asyncio.create_task(export_model(harness.cluster.router, tmp_path / "model", {}))
    for _ in range(3):
        await asyncio.sleep(12)
        await fail_over(harness.cluster)
    with pytest.raises(NotFoundError, match="only 0 of the 1 accepted updates"):
        await export
