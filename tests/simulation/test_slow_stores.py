"""The rule on progress: with one slow server of nine, transfers finish at the other servers' speed."""

import asyncio
import contextlib
import itertools

import msgspec
import pytest

from bodega.protocol.blobs import BlobLocation, format_model_blob_name
from bodega.protocol.digests import hash_blob
from bodega.protocol.health_messages import LINK_RESOURCES, SLOWDOWN_METRICS, AvoidNode, ReportLag, Resource
from bodega.protocol.versions import CLUSTER_VERSION_5
from bodega.runtime.tasks import cancel_tasks
from bodega.simulation.deterministic.disk import DiskThrottle
from bodega.transport.blobs import BlobReader, download_blob
from bodega.transport.health import FAILURE_MEMORY_SECONDS
from bodega.transport.uploads import upload_blob
from tests.simulation.test_gray_failures import list_defective_nodes
from tests.simulation.test_store_scenarios import check_scenario, create_update
from tests.simulation.test_transfer_paths import SHAPE, create_member_at, list_zones

VICTIM = "server-9"  # It votes in no group, so only its transfers can show that it is slow.
MEBIBYTE = 2**20
SHAPE_WITHOUT_TRIALS = msgspec.structs.replace(SHAPE, cluster_version=CLUSTER_VERSION_5)


def limit_disk(cluster, node, bytes_per_second=2 * MEBIBYTE):
    cluster.throttle_disk(node, DiskThrottle(bytes_per_second))


def limit_link(cluster, node, bytes_per_second=2 * MEBIBYTE):
    cluster.network.bytes_per_second[node] = bytes_per_second


def get_router(cluster, node):
    return cluster.servers[f"{node}-store"].server.context.router


def get_store_metrics(cluster, node):
    return cluster.servers[f"{node}-store"].server.get_status().metrics


def sum_metric(cluster, name):
    return sum(get_store_metrics(cluster, node)[name] for node in list_servers(cluster))


def list_servers(cluster):
    """Return the nodes with a running store."""
    stores = {node: cluster.servers.get(f"{node}-store") for node in cluster.nodes}
    return [node for node, store in stores.items() if store and store.server]


def list_named_nodes(cluster):
    names = {name for name, _ in SLOWDOWN_METRICS.values()}
    return [node for node in list_servers(cluster) if names & get_store_metrics(cluster, node).keys()]


async def run_at_store(cluster, node, function):
    """Run `function(router)` on the event loop of the node's store."""
    result = asyncio.get_running_loop().create_future()

    async def run_function():
        return await function(get_router(cluster, node))

    task = cluster.servers[f"{node}-store"].endpoint.loop.create_task(run_function())
    task.add_done_callback(lambda _: result.done() or result.set_result(None))
    await result
    return task.result()


async def start_trial(cluster, node):
    store = f"{node}-store"
    await run_at_store(cluster, "server-2", lambda router: router.call_process(store, ReportLag()))


async def write_slice(cluster, node, byte_count=MEBIBYTE + 1, origin=None):
    """Upload a new blob as an aggregator on `node` does, and check that its copies are a quorum."""
    data = cluster.random.randbytes(8).ljust(byte_count)
    name = format_model_blob_name(1, hash_blob(data))
    blob = await run_at_store(
        cluster, node, lambda router: upload_blob(router, name, data, node=origin or node)
    )
    assert cluster.router.topology.is_blob_quorum(blob.receipt_stores)
    return BlobLocation(name, blob.digest, blob.receipt_stores), data


async def time_call(cluster, call):
    start_time = cluster.scheduler.now
    result = await call
    return cluster.scheduler.now - start_time, result


@contextlib.asynccontextmanager
async def run_transfers(cluster, interval_seconds=0.25):
    """The servers write slices in turn, and a member of VICTIM's gateway downloads every third one.

    Yield a list with the start and the duration of each write and its download.
    """
    member, samples = create_member_at(cluster, VICTIM), []

    async def transfer_slice(node, is_downloaded):
        start_time = cluster.scheduler.now
        location, data = await write_slice(cluster, node)
        if is_downloaded:
            assert await download_blob(member.router, *location) == data
        if node != VICTIM:  # Its own bytes must cross its link.
            samples.append((start_time, cluster.scheduler.now - start_time))

    async def start_transfers():
        for index, node in enumerate(itertools.cycle(list_servers(cluster))):
            tasks.create_task(transfer_slice(node, index % 3 == 0))
            await asyncio.sleep(interval_seconds)

    async with asyncio.TaskGroup() as tasks:
        load = tasks.create_task(start_transfers())
        yield samples
        load.cancel()
    await member.router.close()


@pytest.mark.parametrize(
    ("slow_down", "resources"), [(limit_disk, [Resource.DISK]), (limit_link, LINK_RESOURCES)]
)
def test_slow_server_is_avoided_and_named_for_as_long_as_it_is_slow(slow_down, resources):
    async def scenario(cluster, _):
        async with run_transfers(cluster) as samples:
            await asyncio.sleep(2)
            slow_down(cluster, VICTIM)
            start_time = cluster.scheduler.now
            await cluster.wait_until(lambda: list_defective_nodes(cluster), 4)
            await asyncio.sleep(4)
        assert max(seconds for _, seconds in samples) < 3
        assert max(seconds for time, seconds in samples if time > start_time + 4) < 0.3
        await cluster.wait_until(lambda: list_named_nodes(cluster), start_time + 15 - cluster.scheduler.now)
        for _ in range(8):  # Longer than a hold, and without any load.
            await asyncio.sleep(5)
            assert list_named_nodes(cluster) == list_defective_nodes(cluster) == [VICTIM]
        metrics = get_store_metrics(cluster, VICTIM)
        (resource,) = (resource for resource in resources if SLOWDOWN_METRICS[resource][0] in metrics)
        rate, reference_rate = map(metrics.get, SLOWDOWN_METRICS[resource])
        assert rate == pytest.approx(2 * MEBIBYTE, rel=0.2)
        assert reference_rate > 50 * MEBIBYTE
        cluster.clear_faults()
        await cluster.wait_until(lambda: not list_named_nodes(cluster), 10)
        await cluster.wait_until(lambda: not list_defective_nodes(cluster), 30)

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("slow_down", [limit_disk, limit_link])
def test_load_on_all_servers_repeats_nothing_and_blames_nobody(slow_down):
    async def scenario(cluster, _):
        for node in list_servers(cluster):
            slow_down(cluster, node, 4 * MEBIBYTE)
        async with run_transfers(cluster) as samples:
            for _ in range(16):
                await asyncio.sleep(0.5)
                assert list_defective_nodes(cluster) == []
        assert min(seconds for _, seconds in samples) > 0.25
        assert sum_metric(cluster, "repeated_bytes_total") == 0

    check_scenario(scenario, SHAPE)


def test_slow_link_of_a_member_starts_no_trial():
    async def scenario(cluster, member):
        location, data = await write_slice(cluster, "server-1")
        limit_link(cluster, member.name, 2**17)
        assert await download_blob(member.router, *location) == data
        assert sum_metric(cluster, "trials_total") == sum_metric(cluster, "repeated_bytes_total") == 0

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("byte_count", [MEBIBYTE // 2, 3 * MEBIBYTE])
def test_copy_at_a_lagging_store_is_repeated_in_the_same_zone(byte_count):
    async def scenario(cluster, _):
        await asyncio.sleep(FAILURE_MEMORY_SECONDS)  # Stores refuse calls while they start.
        limit_disk(cluster, VICTIM, MEBIBYTE // 4)
        for node in 2 * ["server-1", "server-2", "server-4", "server-5", "server-7", "server-8"]:
            seconds, (location, _) = await time_call(cluster, write_slice(cluster, node, byte_count))
            assert seconds < 0.8
            assert list_zones(cluster, location.receipt_stores) == ["zone-1", "zone-2", "zone-3"]
        assert sum_metric(cluster, "repeated_bytes_total") > 0

    check_scenario(scenario, SHAPE_WITHOUT_TRIALS)


def test_read_for_a_fold_is_repeated_at_another_replica():
    async def scenario(cluster, _):
        await asyncio.sleep(FAILURE_MEMORY_SECONDS)
        location, data = await write_slice(cluster, VICTIM)  # It has the only copy in the zone of server-6.
        limit_link(cluster, VICTIM, 2**16)
        read = run_at_store(
            cluster, "server-6", lambda router: BlobReader(router, node="server-6").read_blob(location)
        )
        seconds, result = await time_call(cluster, read)
        assert result == data
        assert seconds < 1.5
        assert get_store_metrics(cluster, "server-6")["repeated_bytes_total"] > 0

    check_scenario(scenario, SHAPE_WITHOUT_TRIALS)


def test_write_of_a_version_is_repeated_at_another_store():
    async def scenario(cluster, _):
        limit_disk(cluster, VICTIM, MEBIBYTE // 4)
        # As from an aggregator's own machine, each slice goes first to the store that its name chooses.
        writes = [write_slice(cluster, "server-1", origin="aggregator-1") for _ in range(18)]
        seconds, results = await time_call(cluster, asyncio.gather(*writes))
        topology = cluster.router.topology
        assert any(topology.rank_stores(location.name)[0] == f"{VICTIM}-store" for location, _ in results)
        assert seconds < 2

    check_scenario(scenario, SHAPE_WITHOUT_TRIALS)


def test_member_with_one_address_uploads_through_a_server_whose_disk_keeps_no_copy():
    async def scenario(cluster, _):
        member = create_member_at(cluster, VICTIM)
        cluster.network.blocked_links |= {(member.name, node) for node in cluster.nodes if node != VICTIM}
        await member.open_session()
        limit_disk(cluster, VICTIM, 30 * MEBIBYTE)
        await start_trial(cluster, VICTIM)
        await cluster.wait_until(lambda: list_defective_nodes(cluster) == [VICTIM], 2)
        await asyncio.sleep(0.5)
        for index in range(9):
            name, data = f"update.{member.session_id}.{index}", create_update(cluster, [f"text {index}"])
            seconds, blob = await time_call(cluster, upload_blob(member.router, name, data))
            assert seconds < 0.3
            assert f"{VICTIM}-store" not in blob.receipt_stores
        location, data = await write_slice(cluster, "server-1")
        assert await download_blob(member.router, *location) == data

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("fault", ["distance", "one slow link"])
def test_healthy_server_passes_its_trials(fault):
    async def scenario(cluster, _):
        if fault == "distance":
            cluster.network.queueing_seconds["server-3"] = 0.1
        else:
            cluster.network.link_packet_loss["server-1", "server-3"] = 0.3
        for _ in range(10):
            await start_trial(cluster, "server-3")
            await asyncio.sleep(2)
            assert not get_router(cluster, "server-3").health.own_report.defects
        assert get_store_metrics(cluster, "server-3")["trials_total"] >= 3

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


@pytest.mark.parametrize(
    ("node_count", "lost_nodes"), [(3, ["server-3"]), (6, ["server-3", "server-6", "server-5"])]
)
def test_slow_server_stays_named_when_others_are_lost(node_count, lost_nodes):
    """No trial can run after the first loss. After the second, under half of the servers remain."""

    async def scenario(cluster, _):
        limit_disk(cluster, "server-1")
        await start_trial(cluster, "server-1")
        await cluster.wait_until(lambda: list_named_nodes(cluster), 15)
        for node in lost_nodes:
            cluster.servers[f"{node}-store"].kill()
        for _ in range(5 if node_count == 3 else 10):
            await asyncio.sleep(5)
            assert list_named_nodes(cluster) == ["server-1"]
        cluster.throttle_disk("server-1", None)
        await cluster.wait_until(lambda: not get_router(cluster, "server-1").health.own_report.defects, 40)
        assert list_named_nodes(cluster) == []

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=node_count))


@pytest.mark.parametrize(("link_rate", "is_named"), [(12 * MEBIBYTE, False), (2 * MEBIBYTE, True)])
def test_link_that_members_with_one_address_fill_is_named_only_if_it_is_slow(link_rate, is_named):
    async def scenario(cluster, _):
        async def download_repeatedly():
            member = create_member_at(cluster, "server-1")
            cluster.network.blocked_links |= {(member.name, node) for node in cluster.nodes[1:]}
            while True:
                await download_blob(member.router, *location)

        location, _ = await write_slice(cluster, "server-2", 4 * MEBIBYTE)
        for node in list_servers(cluster):
            limit_link(cluster, node, link_rate if node == "server-1" else 12 * MEBIBYTE)
        downloads = [asyncio.create_task(download_repeatedly()) for _ in range(link_rate // 400_000)]
        await asyncio.sleep(3)
        await start_trial(cluster, "server-1")
        await asyncio.sleep(15)
        assert list_defective_nodes(cluster) == list_named_nodes(cluster) == is_named * ["server-1"]
        await cancel_tasks(downloads)

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))


def test_trial_goes_on_when_the_slow_link_delays_pings_beyond_their_timeout():
    async def scenario(cluster, _):
        await asyncio.sleep(FAILURE_MEMORY_SECONDS)
        limit_link(cluster, VICTIM)
        await start_trial(cluster, VICTIM)
        cluster.network.queueing_seconds[VICTIM] = 0.6
        await cluster.wait_until(lambda: get_router(cluster, VICTIM).health.own_report.defects, 6)

    check_scenario(scenario, SHAPE)


def test_server_that_is_paused_most_of_the_time_is_avoided():
    async def scenario(cluster, _):
        async with run_transfers(cluster):
            for is_paused, seconds in 20 * [(True, 0.4), (False, 0.1)]:
                for server in cluster.get_node_servers(VICTIM):
                    server.set_paused(is_paused)
                await asyncio.sleep(seconds)
            assert list_defective_nodes(cluster) == [VICTIM]

    check_scenario(scenario, SHAPE)


def test_short_hold_of_one_store_does_not_end_the_long_one_of_another():
    async def scenario(cluster, _):
        for request in (AvoidNode(10.0), AvoidNode(1.0)):
            await run_at_store(
                cluster, "server-1", lambda r, q=request: r.call_process("server-1-gateway", q)
            )
        await asyncio.sleep(9)
        assert list_defective_nodes(cluster) == ["server-1"]
        await cluster.wait_until(lambda: not list_defective_nodes(cluster), 2)

    check_scenario(scenario, msgspec.structs.replace(SHAPE, node_count=3))
