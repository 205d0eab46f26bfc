"""The cost of a claim does not grow with its session's open claims."""

import numpy as np

from bodega.shard.claim_table import SessionTail


def test_open_claims_are_rarely_copied():
    tail, copy_count = SessionTail(1, 0), 0
    previous_claims = tail.list_own_claims(1)
    for claim_id in range(1, 1001):
        own_claims = tail.list_own_claims(claim_id)
        copy_count += not np.shares_memory(own_claims, previous_claims)
        previous_claims = own_claims
        tail.add_claim(claim_id, tail.granted_count)
        tail.granted_count += 2
    assert copy_count <= 10
    expected = [[index + 1, 2 * index] for index in range(1001)]
    assert tail.list_own_claims(1001).reshape(-1, 2).tolist() == expected
    tail.remove_claim(expected.pop(500)[0])
    assert tail.list_own_claims(1001).reshape(-1, 2).tolist() == expected
