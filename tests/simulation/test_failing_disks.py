"""Disks that fail, hang or run short, as the ledger and the operator see them."""

import asyncio
import errno
from unittest import mock

import pytest

from bodega.cluster.operations.lost_updates import find_lost_updates
from bodega.protocol.ledger_messages import GetModelVersion, ListModelVersions, ListUpdates
from bodega.protocol.process_messages import GetProcessStatus
from tests.simulation.test_store_scenarios import SHAPE, check_scenario
from tests.store.test_read_errors import fail_file_calls


def test_update_in_unreadable_files_is_not_reported_as_certainly_lost():
    async def scenario(cluster, member):
        [aggregator] = cluster.get_node_servers("aggregator-1")
        aggregator.kill()
        await member.train_texts(["text"])
        [update] = await cluster.router.call_leader(ListUpdates(0))
        stores = [cluster.servers[f"{node}-store"] for node in cluster.nodes]
        await asyncio.sleep(15)
        with fail_file_calls(
            [path for store in stores for path in store.data_directory.glob("blobs/*")], errno.EIO
        ):
            await asyncio.sleep(35)  # Each scrub meets the error.
            assert await find_lost_updates(cluster.router) == ([update], [store.name for store in stores])
        await asyncio.sleep(3)
        assert await find_lost_updates(cluster.router) == ([], [])
        aggregator.start()

    check_scenario(scenario, SHAPE)


def test_retention_stops_growing_while_a_store_is_low_on_space():
    async def scenario(cluster, member):
        async def count_retained_versions(numbers):
            await asyncio.sleep(3)  # The stores measure and report their space.
            for number in numbers:
                await member.train_texts([f"text {number}"])
                await cluster.router.call_leader(GetModelVersion(number, 10.0))
            return len(await cluster.router.call_leader(ListModelVersions(0, is_retained=True)))

        assert await count_retained_versions(range(1, 6)) == 6
        disk = cluster.servers[f"{cluster.nodes[0]}-store"].disk
        with mock.patch.object(disk, "get_free_bytes", return_value=2**30 + 2**27):
            assert await count_retained_versions(range(6, 9)) == 6
        assert await count_retained_versions([9]) == 7

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize(
    ("attribute", "value", "expected_metric"),
    [
        ("measure_sync_seconds", mock.Mock(side_effect=OSError(errno.EIO, "I/O error")), 1),
        ("measure_sync_seconds", mock.Mock(side_effect=OSError(errno.EMFILE, "too many open files")), 0),
        ("sync_seconds", 30.0, 1),
    ],
)
def test_failing_disk_is_reported_until_it_recovers(attribute, value, expected_metric):
    async def scenario(cluster, member):
        async def get_metric(delay_seconds):
            await asyncio.sleep(delay_seconds)
            return (await cluster.router.call_process(store.name, GetProcessStatus())).metrics[
                "is_disk_failing"
            ]

        store = cluster.servers[f"{cluster.nodes[0]}-store"]
        with mock.patch.object(store.disk, attribute, value):
            assert await get_metric(20) == expected_metric
        assert await get_metric(20) == 0

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize(
    ("attribute", "value", "metric_name"),
    [
        ("measure_sync_seconds", mock.Mock(side_effect=OSError(errno.EDQUOT, "quota")), "is_disk_full"),
        ("pending_read_count", 1, "has_hung_reads"),
    ],
)
def test_exhausted_quota_and_hung_reads_are_reported_while_they_last(attribute, value, metric_name):
    async def scenario(cluster, member):
        store = cluster.servers[f"{cluster.nodes[0]}-store"]
        with mock.patch.object(store.disk, attribute, value):
            await cluster.wait_until(lambda: store.server.get_status().metrics.get(metric_name), 20)
        await cluster.wait_until(lambda: not store.server.get_status().metrics[metric_name], 20)

    check_scenario(scenario, SHAPE)


@pytest.mark.parametrize("is_single_sync", [False, True])
@pytest.mark.parametrize("sync_seconds", [8.0, 13.0])
def test_sync_metric_shows_very_slow_syncs_but_not_a_single_one(sync_seconds, is_single_sync):
    async def scenario(cluster, member):
        store = cluster.servers[f"{cluster.nodes[0]}-store"]
        measure_sync_seconds = store.disk.measure_sync_seconds
        durations = iter([sync_seconds] * (1 if is_single_sync else 2))

        def measure_slow_sync(directory):
            with mock.patch.object(store.disk, "sync_seconds", next(durations, 0.0)):
                return measure_sync_seconds(directory)

        await asyncio.sleep(3)
        values = []
        with mock.patch.object(store.disk, "measure_sync_seconds", measure_slow_sync):
            for _ in range(300):
                await asyncio.sleep(0.1)
                values.append(store.server.get_status().metrics["disk_sync_seconds"])
        if is_single_sync:
            assert max(values) == 0
        else:
            assert values[160] >= 1
            assert values[-1] == 0

    check_scenario(scenario, SHAPE)
