"""A pause at the start of a chunk on a slow link (journal/k111-restarted-transfers.md)."""

import pytest

from tests.transport import test_gateway_links


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K111: a chunk that has just begun is sent again"
)
def test_pause_in_the_first_second_of_a_slow_transfer_repeats_no_chunk():
    test_gateway_links.test_pause_in_a_slow_transfer_repeats_no_chunk(
        start_seconds=0.6, pause_seconds=2, issues_tickets=True
    )
