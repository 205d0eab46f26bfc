"""A zone with the active aggregator is lost in a run with many owners, logged versions and slow replays."""

import asyncio
import collections
import contextlib

import numpy as np
import pytest

from bodega.aggregation import aggregator, slice_worker
from bodega.aggregation.replay import SliceReplayer
from bodega.client.models.model_export import export_model
from bodega.protocol.errors import ConflictError, InputError
from bodega.protocol.ledger_messages import (
    AcquireAggregatorLease,
    EnableFeature,
    GetModelVersion,
    PublishModelVersion,
)
from bodega.protocol.model import slices
from bodega.protocol.run.features import LOGGED_VERSIONS
from bodega.protocol.run.manifest import Aggregation, Encoding
from bodega.protocol.tensors import encode_tensors
from bodega.protocol.topology import LEDGER_GROUP
from bodega.simulation.deterministic import cluster
from tests.client.simulated import create_texts, simulate
from tests.simulation.scripting import get_replicas

AGGREGATOR_COUNT, SLICE_COUNT, SLICE_BYTES = 12, 24, 2**14
PARAMETER_COUNT = SLICE_COUNT * SLICE_BYTES // 4
INITIAL = {"weight": np.random.default_rng(0).normal(0, 1, PARAMETER_COUNT).astype(np.float32)}
REPLAY_SECONDS = 20.0

simulate_three_zones = simulate(
    aggregation=Aggregation.MEAN,
    node_count=6,
    zone_count=3,
    shard_count=1,
    aggregator_count=AGGREGATOR_COUNT,
    lease_seconds=600.0,
)


@pytest.fixture(autouse=True)
def create_sliced_model(monkeypatch):
    create_options = cluster.ClusterOptions
    encodings = {"download_encoding": "differences", "upload_encoding": Encoding.ROTATED2}
    monkeypatch.setattr(slices, "MIN_SLICE_BYTES", SLICE_BYTES)
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors(INITIAL))
    monkeypatch.setattr(cluster, "ClusterOptions", lambda **options: create_options(**options | encodings))
    # The scheduler sees slices as large as those of 8 billion parameters.
    monkeypatch.setattr(aggregator, "estimate_version_bytes", lambda *_: SLICE_COUNT * 245 * 10**6)
    monkeypatch.setattr("bodega.ledger.version_schedule.count_updates_per_version", lambda _: 1000)


class Run:
    """One member's tasks. It counts the replays and uploads of slices, and delays them."""

    def __init__(self, harness, tasks, monkeypatch):
        self.replay_counts, self.upload_counts = collections.Counter(), collections.Counter()
        self.upload_seconds = collections.defaultdict(float)  # By aggregator.
        self._harness, self._tasks = harness, tasks
        simulated = harness.cluster
        self.router = simulated.router
        names = sorted(self.router.topology.get_process_names("aggregator"))  # The first is active.
        self.aggregators = [simulated.servers[name] for name in names]
        replay_slice, upload_blob = SliceReplayer.replay_slice, slice_worker.upload_blob

        async def replay_slowly(replayer, segment, version, index, on_progress):
            self.replay_counts[index] += 1
            for _ in range(40):
                await asyncio.sleep(REPLAY_SECONDS / 40)
                on_progress()
            return await replay_slice(replayer, segment, version, index, on_progress)

        async def upload_slowly(router, name, *arguments):
            await asyncio.sleep(self.upload_seconds[asyncio.get_running_loop().name])
            self.upload_counts[name] += 1
            return await upload_blob(router, name, *arguments)

        monkeypatch.setattr(SliceReplayer, "replay_slice", replay_slowly)
        monkeypatch.setattr(slice_worker, "upload_blob", upload_slowly)

    async def submit_update(self):
        task = await anext(self._tasks)
        await task.load_model()
        await self._harness.train_task(task)
        task.add_trained_tokens(128)
        delta = np.random.default_rng(len(self._harness.requests)).normal(0, 0.01, PARAMETER_COUNT)
        return (await task.submit({"weight": delta.astype(np.float32)})).update_number

    async def wait_for_version(self, update_number):
        while True:
            version = await self.router.call_leader(GetModelVersion(update_number, 30.0))
            if version.last_update_number >= update_number:
                return version

    async def publish_version(self):
        return await self.wait_for_version(await self.submit_update())

    def kill_aggregators(self, positions):
        for position in sorted(positions, reverse=True):
            self.aggregators.pop(position).kill()

    def kill_zone(self):
        """With a third of the aggregators, among them the active one."""
        simulated = self._harness.cluster
        for node in simulated.nodes[::3]:
            for server in simulated.get_node_servers(node):
                server.kill()
        self.kill_aggregators(range(0, AGGREGATOR_COUNT, 3))

    def sum_metric(self, name):
        return sum(server.server.service.get_metrics()[name] for server in self.aggregators)


@contextlib.asynccontextmanager
async def start_run(harness, monkeypatch, tmp_path):
    """Yield after two logged versions. At the end, verify the final model's digests."""
    await harness.cluster.router.call_leader(EnableFeature(LOGGED_VERSIONS))
    async with harness.create_client(create_texts(20)) as client:
        run = Run(harness, client.iter_tasks(1), monkeypatch)
        for _ in range(3):
            version = await run.publish_version()
        assert version.is_logged
        assert not run.replay_counts
        run.upload_counts.clear()
        yield run
    await export_model(run.router, tmp_path / "model.safetensors", {})


@simulate_three_zones
async def test_the_lost_slices_are_replayed_once_before_a_version_needs_them(harness, monkeypatch, tmp_path):
    async with start_run(harness, monkeypatch, tmp_path) as run:
        run.kill_zone()
        active_counts = [await asyncio.sleep(1, run.sum_metric("is_active")) for _ in range(40)]
        assert max(active_counts) == 1
        assert active_counts[10:] == 30 * [1]
        assert run.sum_metric("cached_slice_count") == SLICE_COUNT
        update_number, start_time = await run.submit_update(), harness.get_time()
        assert (await run.wait_for_version(update_number)).is_logged
        assert harness.get_time() - start_time < 2
        assert list(run.replay_counts.values()) == SLICE_COUNT // 3 * [1]


@simulate_three_zones
async def test_an_owner_keeps_its_slices_while_it_replays_another(harness, monkeypatch, tmp_path):
    async with start_run(harness, monkeypatch, tmp_path) as run:
        run.kill_aggregators([5])
        update_number, start_time = await run.submit_update(), harness.get_time()
        await run.wait_for_version(update_number)
        assert harness.get_time() - start_time < REPLAY_SECONDS + 6
        await run.publish_version()
        assert run.replay_counts.total() == SLICE_COUNT // AGGREGATOR_COUNT


@simulate_three_zones
async def test_a_successor_leaves_displaced_slices_where_they_are(harness, monkeypatch, tmp_path):
    async with start_run(harness, monkeypatch, tmp_path) as run:
        victims = [run.aggregators[position] for position in (4, 5, 6)]
        run.kill_aggregators([4, 5, 6])
        await run.publish_version()
        for server in victims:
            server.start()
        lost_count = run.aggregators[0].server.service.get_metrics()["cached_slice_count"]
        run.replay_counts.clear()
        run.kill_aggregators([0])
        await run.publish_version()
        assert run.replay_counts.total() == lost_count


@simulate_three_zones
async def test_a_successor_continues_the_version_of_its_predecessor(harness, monkeypatch, tmp_path):
    async with start_run(harness, monkeypatch, tmp_path) as run:
        run.upload_seconds[run.aggregators[0].server.context.process_name] = 60.0
        publication = asyncio.create_task(run.publish_version())
        await harness.wait_until(lambda: run.upload_counts)
        await asyncio.sleep(1)
        run.kill_aggregators([0])
        assert (await publication).is_logged
        assert run.replay_counts.total() == SLICE_COUNT // AGGREGATOR_COUNT
        assert set(run.upload_counts.values()) == {1}


def refuse_publications(monkeypatch, refusal_count, on_refusal=lambda _: None):
    call_ledger, refusal_counts = aggregator.call_ledger, collections.Counter()

    async def call_or_refuse(router, request, *arguments):
        if isinstance(request, PublishModelVersion) and refusal_counts[request.model.version] < refusal_count:
            refusal_counts[request.model.version] += 1
            on_refusal(request.model)
            raise ConflictError("no quorum of stores confirms a copy")
        return await call_ledger(router, request, *arguments)

    monkeypatch.setattr(aggregator, "call_ledger", call_or_refuse)


@pytest.mark.parametrize(("refusal_count", "upload_count"), [(1, 1), (5, 2)])
@simulate_three_zones
async def test_a_refused_publication_needs_no_replay(
    harness, monkeypatch, tmp_path, refusal_count, upload_count
):
    async with start_run(harness, monkeypatch, tmp_path) as run:
        refuse_publications(monkeypatch, refusal_count)
        for _ in range(3):
            await run.publish_version()
    assert not run.replay_counts
    assert set(run.upload_counts.values()) == {upload_count}


@simulate_three_zones
async def test_only_the_slices_of_a_failed_store_are_uploaded_again(harness, monkeypatch, tmp_path):
    affected_names = set()

    def kill_store(model):
        if not affected_names:
            stores = (store for part in model.new_blob_locations for store in part.receipt_stores)
            store, _ = collections.Counter(stores).most_common()[-1]
            affected_names.update(
                part.name for part in model.new_blob_locations if store in part.receipt_stores
            )
            harness.cluster.servers[store].kill()

    async with start_run(harness, monkeypatch, tmp_path) as run:
        refuse_publications(monkeypatch, 1, kill_store)
        version = await run.publish_version()
        repeated_names = {name for name, count in run.upload_counts.items() if count > 1}
        assert affected_names <= repeated_names < {part.name for part in version.new_blob_locations}
    assert not run.replay_counts


@simulate_three_zones
async def test_no_slice_moves_for_a_delay_that_its_repetition_would_exceed(harness, monkeypatch, tmp_path):
    async with start_run(harness, monkeypatch, tmp_path) as run:
        for position, server in enumerate(run.aggregators):
            run.upload_seconds[server.server.context.process_name] = 55.0 if position % 4 == 3 else 20.0
        await run.publish_version()
        run.upload_seconds.clear()
        assert not run.replay_counts


@simulate_three_zones
async def test_aggregators_outlast_replicas_that_cannot_decode_the_lease_request(
    harness, monkeypatch, tmp_path
):
    """So answers a machine that has returned with a disk image of release 0.6.0."""

    async def refuse_request(peer, request):
        raise InputError("malformed request")

    async with start_run(harness, monkeypatch, tmp_path) as run:
        with monkeypatch.context() as patch:
            for replica in get_replicas(harness.cluster, LEDGER_GROUP):
                patch.setitem(replica.server.rpc_server.handlers, AcquireAggregatorLease, refuse_request)
            await asyncio.sleep(5)
        assert not any(server.main_task.done() for server in run.aggregators)
        await run.publish_version()
