"""The states in which the ledger starts no attestation."""

import asyncio
from unittest import mock

import pytest

from bodega.ledger.leader.attestations import AttestationHandler
from bodega.protocol.errors import NotFoundError, NotLeaderError
from bodega.protocol.records.attestations import StartAttestation


@pytest.mark.parametrize(
    ("term_error", "expected_error"),
    [(None, NotFoundError), (NotLeaderError(""), NotLeaderError)],
)
def test_attestation_needs_a_model_and_the_current_leader(term_error, expected_error):
    live = mock.Mock(model=None)
    leadership = mock.Mock(confirm_leadership=mock.AsyncMock(side_effect=term_error))
    handler = AttestationHandler(mock.Mock(), live, None, leadership)
    with pytest.raises(expected_error):
        asyncio.run(handler.handle_request(None, StartAttestation()))
