"""Known bugs of the servers that are still open (docs/known-bugs.md)."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from bodega.cluster.operations import drain
from bodega.protocol.topology import ProcessRole, Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from tests.transport.loopback import describe_process


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K500: a gateway records no drain")
def test_drain_of_a_gateway_machine_is_recorded():
    gateway = describe_process("gateway", ProcessRole.GATEWAY)
    router = mock.Mock(topology=Topology(1, {gateway.name: gateway}, {}), call_process=mock.AsyncMock())
    status = SimpleNamespace(max_cluster_version=LATEST_CLUSTER_VERSION)
    poll = SimpleNamespace(statuses={gateway.name: status})
    assert asyncio.run(drain._set_drained(router, poll, [gateway.node], True)) == [gateway.name]
