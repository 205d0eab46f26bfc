"""Known bugs of the servers that are still open (docs/known-bugs.md)."""

import asyncio
import contextlib
import tracemalloc
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from bodega.cluster.operations import drain
from bodega.node.registry import RegistryService
from bodega.protocol.access_messages import RenewCertificate
from bodega.protocol.errors import BodegaError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import AcceptUpdate, RaiseClusterVersion
from bodega.protocol.steering_messages import GetSteering, SetPaused
from bodega.protocol.topology import ProcessRole, Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from tests.ledger.test_ledger import CONFIG, OWNER, build_update, run_ledger
from tests.transport.loopback import describe_process


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K408: a late pause overrides a later resume")
def test_retransmitted_pause_does_not_override_a_later_resume(tmp_path):
    async def run_scenario():
        operator = Peer(Role.OPERATOR, "operator")
        async with run_ledger(tmp_path) as ledger:
            processes = list(CONFIG.topology.processes.values())
            await ledger.call(RaiseClusterVersion(5, processes), operator)
            pause = SetPaused(True)
            await ledger.call(pause, operator)
            await ledger.call(SetPaused(False), operator)
            with contextlib.suppress(BodegaError):
                await ledger.call(pause, operator)
            return await ledger.call(GetSteering(), operator)

    assert not asyncio.run(run_scenario()).is_paused


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K409: certificate renewals have no fair queue")
def test_certificate_renewals_of_a_member_are_queued():
    assert RegistryService.choose_queue(mock.Mock(), OWNER, RenewCertificate(""), False) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K409: nested metrics are decoded whole")
def test_decoding_an_acceptance_takes_memory_in_proportion_to_its_size():
    request = msgspec.structs.replace(build_update(1, "a", 0, 10), metrics=[[]] * 100_000)
    data = msgspec.msgpack.encode(request)
    tracemalloc.start()
    try:
        msgspec.msgpack.decode(data, type=AcceptUpdate)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 8 * len(data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K500: a gateway records no drain")
def test_drain_of_a_gateway_machine_is_recorded():
    gateway = describe_process("gateway", ProcessRole.GATEWAY)
    router = mock.Mock(topology=Topology(1, {gateway.name: gateway}, {}), call_process=mock.AsyncMock())
    status = SimpleNamespace(max_cluster_version=LATEST_CLUSTER_VERSION)
    poll = SimpleNamespace(statuses={gateway.name: status})
    assert asyncio.run(drain._set_drained(router, poll, [gateway.node], True)) == [gateway.name]
