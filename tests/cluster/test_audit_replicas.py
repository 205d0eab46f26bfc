"""A replica that applies nothing, as on a full disk, does not keep the audit from comparing the others."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from bodega.cluster.audit.checks import AuditReport, _Audit
from bodega.protocol.process_messages import StateDigest


@pytest.mark.parametrize("has_diverged", [False, True])
def test_replicas_at_one_index_are_compared_without_a_stalled_one(has_diverged):
    digests = {
        "a": StateDigest(3, b"old"),
        "b": StateDigest(9, b"\0"),
        "c": StateDigest(9, bytes([has_diverged])),
    }
    router = SimpleNamespace(
        topology=SimpleNamespace(replicas={"shard-0": list(digests)}, get_process_names=lambda _: []),
        call_process=AsyncMock(side_effect=lambda name, *_: digests[name]),
    )
    audit = _Audit(router, report := AuditReport())
    audit._poll_group = AsyncMock(return_value=SimpleNamespace(is_caught_up=lambda *_: True))
    audit._choose_index = AsyncMock(return_value=9)
    asyncio.run(audit._compare_replicas("shard-0"))
    assert report.replica_count == 2
    assert "shard-0 on a was not compared" in report.findings[0]
    assert ["disagree at log index 9" in finding for finding in report.findings[1:]] == [True] * has_diverged


def test_the_attempt_with_the_most_replicas_at_one_index_is_compared():
    """Replicas that do not reach the requested index in time answer at different indexes."""
    router = SimpleNamespace(
        topology=SimpleNamespace(replicas={"shard-0": ["a", "b", "c"]}, get_process_names=lambda _: []),
        call_process=AsyncMock(
            side_effect=lambda name, request, _: StateDigest(
                min(audit._choose_index.await_count + 8, {"a": 3, "b": 9, "c": 10}[name]), b"digest"
            )
        ),
    )
    audit = _Audit(router, report := AuditReport())
    audit._poll_group = AsyncMock(return_value=SimpleNamespace(is_caught_up=lambda *_: True))
    audit._choose_index = AsyncMock(side_effect=lambda group, attempt: 9 + attempt)
    asyncio.run(audit._compare_replicas("shard-0"))
    assert report.replica_count == 2
    assert report.findings == ["shard-0 on a was not compared: it is at index 3, not 9"]
