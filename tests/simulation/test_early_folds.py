"""Owners add updates before their version is due, and get the same bits as an aggregator without a cache."""

import asyncio
import contextlib

import pytest

from bodega.aggregation import aggregator, slice_worker
from bodega.aggregation.memory_budget import MemoryBudget
from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.ledger_messages import DiscardUpdate
from bodega.protocol.model.aggregator_messages import FoldSlice
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.transport.accepted_updates import list_updates
from bodega.transport.service import INITIAL_MODEL_FILE_NAME
from tests.client.simulated import create_texts, simulate
from tests.client.test_difference_downloads import (
    SLICE_COUNT,
    create_delta,
    download_option,  # noqa: F401
    fetch_newest_version,
    list_services,
)

MEMBER_COUNT = 12

simulate_three_aggregators = simulate(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=3)


@pytest.fixture(autouse=True)
def publish_only_on_demand(monkeypatch):
    monkeypatch.setattr("bodega.ledger.version_schedule.count_updates_per_version", lambda _: 1000)
    monkeypatch.setattr(aggregator, "_EARLY_FOLDS_PER_VERSION", 1000)  # One for each update.


@contextlib.asynccontextmanager
async def start_tasks(harness):
    async with contextlib.AsyncExitStack() as stack:
        tasks = []
        for index in range(MEMBER_COUNT):
            texts = create_texts(1, f"{harness.get_time()}-{index}")
            client = await stack.enter_async_context(harness.create_client(texts))
            iterator = await stack.enter_async_context(contextlib.aclosing(client.iter_tasks(1)))
            tasks.append(task := await anext(iterator))
            await task.load_model()
            await harness.train_task(task)
        yield tasks


async def submit_tasks(tasks):
    """Return the number of the last update, once the owners have had time to add it."""
    for task in tasks:
        task.add_trained_tokens(128)
        result = await task.submit(create_delta(int(asyncio.get_running_loop().time() * 1000)))
        await asyncio.sleep(1.0)
    return result.update_number


def sum_metric(harness, name):
    return sum(service.get_metrics()[name] for service in list_services(harness, "aggregator"))


async def check_next_version(harness, update_number):
    """Compare the published digests with those of a new worker, which adds all updates at once."""
    cluster, base = harness.cluster, await fetch_newest_version(harness)
    server = cluster.servers[cluster.router.topology.get_process_names("aggregator")[-1]]
    service, updates = (
        server.server.service,
        await list_updates(cluster.router, base.last_update_number, 1000),
    )

    async def fold_slices():
        worker, action = SliceWorker(service._context), service._choose_anchor_action(base, updates)
        return [
            await worker.fold_slice(FoldSlice(base, updates, index, action)) for index in range(SLICE_COUNT)
        ]

    await harness.wait_until((task := server.endpoint.loop.create_task(fold_slices())).done)
    parts = task.result()
    version = await fetch_newest_version(harness, update_number)
    assert (version.version, version.last_update_number) == (base.version + 1, update_number)
    assert [(part.digest, part.state_digest) for part in version.slices] == [
        (part.weights.digest, part.state and part.state.digest) for part in parts
    ]
    assert [part.digest for part in version.differences] == [
        part.differences.difference.digest for part in parts
    ]


@simulate_three_aggregators
async def test_a_due_version_neither_loads_a_slice_nor_adds_an_update(harness):
    for _ in range(3):  # Rounds end within these versions, and the momentum starts.
        async with start_tasks(harness) as tasks:
            for group in (tasks[:5], tasks[5:]):
                await check_next_version(harness, await submit_tasks(group))
    assert sum_metric(harness, "early_additions_total") == 3 * MEMBER_COUNT * SLICE_COUNT
    assert sum_metric(harness, "late_additions_total") == sum_metric(harness, "loaded_slices_total") == 0
    assert sum_metric(harness, "cached_slice_count") == SLICE_COUNT


@simulate_three_aggregators
async def test_an_early_fold_waits_for_its_share_of_the_version_for_a_bounded_time(harness, monkeypatch):
    monkeypatch.setattr(aggregator, "_EARLY_FOLDS_PER_VERSION", 250)
    async with start_tasks(harness) as tasks:
        await check_next_version(harness, await submit_tasks(tasks[:1]))
        await asyncio.sleep(1)
        initial_count = sum_metric(harness, "early_additions_total")
        await submit_tasks(tasks[1:7])
        assert sum_metric(harness, "early_additions_total") - initial_count == 4 * SLICE_COUNT
        await asyncio.sleep(10)
        assert sum_metric(harness, "early_additions_total") - initial_count == 6 * SLICE_COUNT


@simulate_three_aggregators
async def test_an_update_that_is_skipped_after_its_early_fold_is_not_in_the_version(harness):
    async with start_tasks(harness) as tasks:
        update_number = await submit_tasks(tasks[:3])
        await harness.cluster.router.call_leader(DiscardUpdate(2))
        await check_next_version(harness, update_number)
    assert sum_metric(harness, "early_additions_total") == 3 * SLICE_COUNT
    assert sum_metric(harness, "late_additions_total") == 3 * SLICE_COUNT


@pytest.mark.parametrize("victim_index", [0, 1])  # The active aggregator, and another owner.
@simulate_three_aggregators
async def test_the_slices_of_a_killed_owner_get_the_same_bits(harness, victim_index):
    async with start_tasks(harness) as tasks:
        await check_next_version(harness, await submit_tasks(tasks[:2]))
        await submit_tasks(tasks[2:4])
        name = harness.cluster.router.topology.get_process_names("aggregator")[victim_index]
        harness.cluster.servers[name].kill()
        await check_next_version(harness, await submit_tasks(tasks[4:9]))


@simulate(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=3, lease_seconds=600.0)
async def test_a_standby_takes_over_before_a_version_is_due_only_from_a_dead_aggregator(harness):
    cluster = harness.cluster
    first, *others = (
        cluster.servers[name] for name in cluster.router.topology.get_process_names("aggregator")
    )

    def list_metrics(name):
        return [server.server.service.get_metrics()[name] for server in others]

    async with start_tasks(harness) as tasks:
        await submit_tasks(tasks[:2])
        await asyncio.sleep(30)
        assert list_metrics("is_active") == [0, 0]
        first.kill()
        await asyncio.sleep(20)
        assert list_metrics("is_active") == [1, 0]
        update_number = await submit_tasks(tasks[2:4])
        assert (await fetch_newest_version(harness)).version == 0
        assert sum(list_metrics("cached_slice_count")) == SLICE_COUNT
        await check_next_version(harness, update_number)
    assert list_metrics("late_additions_total") == [0, 0]


@pytest.fixture
def shrink_cache(monkeypatch):
    monkeypatch.setattr(slice_worker, "plan_memory", lambda *_: MemoryBudget(1, 200_000))


@pytest.mark.usefixtures("shrink_cache")
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_slices_beyond_the_budget_are_added_once_when_their_version_is_due(harness):
    async with start_tasks(harness) as tasks:
        for group in (tasks[:3], tasks[3:6], tasks[6:9]):
            update_number = await submit_tasks(group)
            assert 0 < sum_metric(harness, "cached_slice_bytes") <= 200_000
            await check_next_version(harness, update_number)
    early_count, late_count = (sum_metric(harness, f"{time}_additions_total") for time in ("early", "late"))
    assert late_count > 0
    assert early_count + late_count <= (9 + 2) * SLICE_COUNT


@simulate_three_aggregators
async def test_the_stages_of_a_slice_add_up_to_no_more_than_its_version_took(harness):
    async with start_tasks(harness) as tasks:
        await fetch_newest_version(harness, await submit_tasks(tasks[:3]))
    assert sum_metric(harness, "slice_waiting_seconds_total") > 0
    storing_seconds = sum_metric(harness, "slice_storing_seconds_total")
    assert 0 < storing_seconds <= SLICE_COUNT * sum_metric(harness, "version_seconds_total")


@simulate_three_aggregators
async def test_the_initial_model_is_deleted_once_version_0_is_published(harness):
    await fetch_newest_version(harness)
    await asyncio.sleep(10)
    for service in list_services(harness, "aggregator"):
        assert not (service._context.node_directory / INITIAL_MODEL_FILE_NAME).exists()


@simulate(aggregation=Aggregation.MEAN, node_count=1, aggregator_count=3, cluster_version=CLUSTER_VERSION_5)
async def test_cluster_version_5_has_owners_but_no_early_folds(harness):
    async with start_tasks(harness) as tasks:
        for group in (tasks[:2], tasks[2:4]):
            await fetch_newest_version(harness, await submit_tasks(group))
    assert sum_metric(harness, "early_additions_total") == sum_metric(harness, "loaded_slices_total") == 0
    for service in list_services(harness, "aggregator"):
        assert (service._context.node_directory / INITIAL_MODEL_FILE_NAME).exists()
