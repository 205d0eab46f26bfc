"""A read-only operator gets a version's weights from the aggregators' memory, and nothing else."""

import contextlib

import pytest

from bodega.cluster.cached_weights import copy_cached_weights
from bodega.protocol.errors import AccessDeniedError, NotFoundError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.model.aggregator_messages import GetOwnerState, ListCachedSlices, ReadCachedSlice
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.simulation.deterministic.network import Endpoint
from bodega.transport.accepted_updates import list_updates
from bodega.transport.router import Router
from bodega.transport.tensors import download_model
from tests.client.test_difference_downloads import (
    SLICE_COUNT,
    download_option,  # noqa: F401
    fetch_newest_version,
)
from tests.simulation.test_early_folds import (
    publish_only_on_demand,  # noqa: F401
    simulate_three_aggregators,
    start_tasks,
    submit_tasks,
    sum_metric,
)


@contextlib.asynccontextmanager
async def connect_as_read_only_operator(cluster):
    endpoint = Endpoint(cluster.network, cluster.loop, Peer(Role.READ_ONLY_OPERATOR, "viewer", 1))
    router = Router(Runtime(endpoint, Disk(), cluster.random), cluster.credentials.topology)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(router.close)
        yield router


@simulate_three_aggregators
async def test_read_only_operator_gets_neither_a_pending_update_nor_the_optimizer_state(harness):
    cluster, listed_digests, chunks = harness.cluster, {}, {}
    async with start_tasks(harness) as tasks:
        await fetch_newest_version(harness, await submit_tasks(tasks))
    async with start_tasks(harness) as tasks, connect_as_read_only_operator(cluster) as router:
        version = await fetch_newest_version(harness, await submit_tasks(tasks[:2]))
        addition_count = sum_metric(harness, "early_additions_total")
        await submit_tasks(tasks[2:3])
        assert sum_metric(harness, "early_additions_total") == addition_count + SLICE_COUNT
        [pending_update] = await list_updates(cluster.router, version.last_update_number, 10)

        await copy_cached_weights(router, version, lambda data, offset: chunks.update({offset: bytes(data)}))
        assert b"".join(map(chunks.get, sorted(chunks))) == await download_model(cluster.router, version)

        for name in router.topology.get_process_names("aggregator"):
            listed_digests |= await router.call_process(name, ListCachedSlices())
            for index, part in enumerate(version.slices):
                assert part.state_digest
                for digest in (part.state_digest, pending_update.digest):
                    with pytest.raises(NotFoundError):
                        await router.call_process(name, ReadCachedSlice(index, digest, 0))
            with pytest.raises(NotFoundError):
                await router.call_process(name, ReadCachedSlice(SLICE_COUNT, version.slices[-1].digest, 0))
            with pytest.raises(AccessDeniedError):
                await router.call_process(name, GetOwnerState(version.version))
        assert listed_digests == {index: part.digest for index, part in enumerate(version.slices)}
