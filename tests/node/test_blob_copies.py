"""The count of copies while the aggregator publishes versions."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from bodega.cluster.operations import nodes
from bodega.node.blob_copies import BlobCopies, VersionCopies, count_blob_copies
from bodega.protocol import ledger_messages as messages
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, Topology
from tests.transport.loopback import describe_process

STORES = ("store-0", "store-1")


def test_round_state_is_counted_although_a_version_is_published_during_the_count(monkeypatch):
    round_state = messages.RoundState(0, 3, messages.StoredSlice(b"s" * 33, 100, STORES))
    old_model, new_model = (
        messages.ModelVersion(version, bytes([version]) * 33, version, round_states=(round_state,))
        for version in (4, 5)
    )
    processes = [describe_process("ledger"), *(describe_process(name, ProcessRole.STORE) for name in STORES)]
    topology = Topology(1, {process.name: process for process in processes}, {LEDGER_GROUP: ["ledger"]})

    async def call_leader(request, timeout_seconds):
        if isinstance(request, messages.GetLedgerSummary):
            return SimpleNamespace(model=old_model, accepted_update_count=old_model.last_update_number)
        return new_model

    async def find_no_blobs(router, store, keys):
        return []

    monkeypatch.setattr("bodega.node.blob_copies.find_blobs", find_no_blobs)
    copies = asyncio.run(count_blob_copies(SimpleNamespace(call_leader=call_leader), topology))
    assert [(blob.key, blob.has_quorum) for blob in copies] == [(round_state.location.key, False)]


@pytest.mark.parametrize(("copy_count", "is_on_retiring_store"), [(0, False), (1, False), (0, True)])
def test_removal_names_a_round_state_that_no_responding_store_has(
    monkeypatch, copy_count, is_on_retiring_store
):
    key = messages.RoundState(0, 3, messages.StoredSlice(b"s" * 33, 100, STORES)).location.key
    for name, result in {
        "count_version_copies": [VersionCopies(messages.ModelVersion(4, b"m" * 33, 4), 2, False)],
        "count_blob_copies": [BlobCopies(key, copy_count, 3, False, is_on_retiring_store)],
        "find_lost_updates": SimpleNamespace(updates=[]),
    }.items():
        monkeypatch.setattr(nodes, name, mock.AsyncMock(return_value=result))

    async def list_blockers():
        return [blocker async for blocker in nodes.iter_removal_blockers(mock.Mock())]

    expected = [] if copy_count or is_on_retiring_store else [True]
    assert ["round state" in blocker for blocker in asyncio.run(list_blockers())] == expected
