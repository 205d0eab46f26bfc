"""A shard's part of an attestation, for tags in the memtable and in runs."""

import pytest

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.history import START_MARK
from bodega.protocol.records.attestations import (
    AttestationScope,
    AttestedModel,
    AttestTags,
    GetAttestationScope,
)
from bodega.shard import attestations
from tests.shard.shard_harness import create_tags, run_scenario


def test_states_follow_update_numbers_and_wait_for_the_ledger_position(tmp_path, monkeypatch):
    monkeypatch.setattr(attestations, "POSITION_WAIT_SECONDS", 0.01)
    monkeypatch.setattr(attestations, "_SCAN_TAG_COUNT", 2)

    async def attest_tags(harness):
        scope = AttestationScope(AttestedModel(1, b"digest", 2), (2,), 4, START_MARK)
        read_events = harness.ledger.call_leader

        async def call_leader(request, *arguments):
            return (
                scope if isinstance(request, GetAttestationScope) else await read_events(request, *arguments)
            )

        harness.ledger.call_leader = call_leader
        session_id, request = await harness.open_session(), AttestTags(0, create_tags([0, 1, 2, 3, 4, 0]), 1)
        await harness.claim_tags(session_id, range(4))
        with pytest.raises(RequestRefusedError, match="ledger_position=4"):
            await harness.send_request(request)
        for offset in range(3):
            await harness.accept_update(session_id, (offset, offset + 1))
        expected_states = bytes([1, 2, 0, 0, 0, 1])
        for _ in range(2):
            assert (await harness.send_request(request)).states == expected_states
            await harness.leader.save_checkpoint()
            assert (await harness.send_request(request)).states == expected_states
            await harness.change_leader()

    run_scenario(tmp_path, attest_tags)
