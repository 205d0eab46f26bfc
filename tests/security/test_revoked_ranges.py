"""The range ids with which a revocation covers keys that the ledger does not know."""

import random

import pytest

from bodega.protocol import revocations
from bodega.protocol.identity import Peer, Role
from bodega.protocol.revocations import KEY_VERSIONS_PER_EPOCH, find_current_key, is_key_revoked

MEMBER = Peer(Role.MEMBER, "alice", 7)


@pytest.mark.parametrize("stop_epoch", [*range(10), 2**34, 2**34 - 1, 17_995_123_457])
def test_range_ids_revoke_exactly_the_earlier_epochs_of_one_name(stop_epoch):
    ids = revocations.list_range_ids(MEMBER, stop_epoch)
    samples = random.Random(0).choices(range(2 * stop_epoch + 2), k=100)
    for epoch in {0, 1, max(0, stop_epoch - 1), stop_epoch, *samples}:
        version = (epoch + 1) * KEY_VERSIONS_PER_EPOCH - 1
        assert is_key_revoked(Peer(Role.APPLICANT, "alice", 8, version), ids) == (epoch < stop_epoch)
        assert not is_key_revoked(Peer(Role.MEMBER, "bob", 7, version), ids)
        assert not is_key_revoked(Peer(Role.OPERATOR, "alice", 0, version), ids)
    assert find_current_key(MEMBER, ids).key_version == stop_epoch * KEY_VERSIONS_PER_EPOCH


def test_a_known_key_is_revoked_although_the_clock_has_stopped_or_gone_back():
    ids = []
    for unix_time in (2e9, 2e9, 1e9):
        key = find_current_key(MEMBER, ids)
        ids += revocations.list_past_key_ids(key, unix_time)
        assert is_key_revoked(key, ids)


def test_predecessor_ids_revoke_earlier_epochs_and_generations_but_no_other_member():
    number = revocations.NUMBERS_PER_GENERATION + 7
    key = Peer(Role.MEMBER, "alice", number, 17_995_123_457 * KEY_VERSIONS_PER_EPOCH)
    ids = revocations.list_predecessor_ids(key)
    assert find_current_key(key, ids) == key
    assert revocations.describe_revocation(MEMBER, ids)
    for name in ("alice", str(number)):
        assert not revocations.describe_revocation(Peer(Role.MEMBER, name, number + 1), ids)
