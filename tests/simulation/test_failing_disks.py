"""A process reports a disk whose syncs fail or hang."""

import asyncio
import errno
from unittest import mock

import pytest

from bodega.protocol.process_messages import GetProcessStatus
from tests.simulation.test_store_scenarios import SHAPE, check_scenario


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
