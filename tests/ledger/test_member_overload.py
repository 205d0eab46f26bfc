"""Requests with which one member could overload the ledger."""

import asyncio
import math
import tracemalloc
from unittest import mock

import msgspec
import pytest

from bodega.gateway.service import GatewayService
from bodega.node.registry import RegistryService
from bodega.protocol.access.access_messages import RenewCertificate
from bodega.protocol.errors import AccessDeniedError, RequestRefusedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import AcceptUpdate
from bodega.protocol.records.attestations import SignAttestation
from bodega.protocol.run.curves import read_loss
from tests.ledger.test_ledger import OWNER, build_update


def encode_acceptance(metrics):
    return msgspec.msgpack.encode(msgspec.structs.replace(build_update(1, "a", 0, 10), metrics=metrics))


@pytest.mark.parametrize("member_request", [RenewCertificate(""), SignAttestation(0, [])])
def test_requests_with_signatures_are_queued(member_request):
    service = mock.Mock()
    assert RegistryService.choose_queue(service, OWNER, member_request, False) is service._signature_queue


def test_gateway_runs_one_enrollment_of_each_applicant_at_a_time():
    async def call_leader(request, timeout_seconds):
        await asyncio.sleep(0)
        raise AccessDeniedError("the token has been used")

    async def enroll_members(numbers):
        calls = [GatewayService._enroll_member(gateway, Peer(Role.APPLICANT, "a", n), None) for n in numbers]
        return [type(error) for error in await asyncio.gather(*calls, return_exceptions=True)]

    gateway = mock.Mock(_enrolling_members=set(), _router=mock.Mock(call_leader=call_leader))
    refused, forwarded = RequestRefusedError, AccessDeniedError
    assert asyncio.run(enroll_members([1, 1, 1, 2])) == [forwarded, refused, refused, forwarded]
    assert asyncio.run(enroll_members([1])) == [forwarded]


def test_reading_nested_metrics_takes_memory_in_proportion_to_their_size():
    data = encode_acceptance([[]] * 100_000)
    tracemalloc.start()
    try:
        loss = read_loss(msgspec.msgpack.decode(data, type=AcceptUpdate).metrics)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert math.isnan(loss)
    assert peak_bytes < 8 * len(data)


@pytest.mark.parametrize(("metrics", "expected_loss"), [({"loss": 1.5, "other": [1]}, 1.5), (None, None)])
def test_loss_survives_a_store_that_forwards_it(metrics, expected_loss):
    buffer = bytearray(encode_acceptance(metrics))
    request = msgspec.msgpack.decode(buffer, type=AcceptUpdate)
    buffer[:] = bytes(len(buffer))
    forwarded_request = msgspec.msgpack.decode(msgspec.msgpack.encode(request), type=AcceptUpdate)
    assert read_loss(forwarded_request.metrics) == expected_loss
