"""The in-memory log against a list."""

import random

import pytest

from bodega.protocol.errors import InvariantError
from bodega.raft.consensus.log import Log
from bodega.raft.messages import ENTRY_OVERHEAD_BYTES, Entry, LogBase, Membership


def create_log(terms):
    log = Log(LogBase())
    log.append_entries([Entry(term, b"") for term in terms])
    return log


def test_log_equals_a_list_under_truncation_eviction_and_compaction():
    generator, log, expected = random.Random(0), Log(LogBase()), []
    for term in range(1, 400):
        entries = [Entry(term, bytes([number])) for number in range(generator.randrange(5))]
        log.append_entries(entries)
        expected += entries
        index = generator.randint(log.base.index, log.last_index)
        match generator.choice(["truncate", "write", "compact", "evict"]):
            case "truncate":
                durable_index = log.durable_index
                log.truncate_after(index)
                del expected[index:]
                assert log.written_index == log.durable_index == min(durable_index, index)
            case "write":
                log.written_index = log.durable_index = max(log.durable_index, index)
            case "compact":
                log.compact(min(index, log.durable_index))
            case "evict":
                log.evict_entries(generator.choice([0, 10_000]))
        for index in range(log.base.index + 1, log.last_index + 1):
            last_index = min(index + 2, log.last_index)
            if entries := log.get_entries(index, last_index, 10_000):
                assert entries == expected[index - 1 : last_index]
            else:
                assert index <= log.durable_index
        assert log.count_bytes(0, log.last_index) == (ENTRY_OVERHEAD_BYTES + 1) * (
            log.last_index - log.base.index
        )
        assert log.count_bytes(0, 0) == 0
    assert log.missing_index is not None


def test_entries_that_were_replaced_during_a_read_are_not_cached():
    log = create_log([1, 2])
    log.written_index = log.durable_index = 2
    log.evict_entries(0)
    log.add_loaded_entries(1, [Entry(1, b""), Entry(1, b"replaced")])
    assert log.get_entries(2, 2, 1000) == []


@pytest.mark.parametrize("index", [0, 4])
def test_term_outside_the_log_is_an_invariant_error(index):
    log = create_log([1, 1, 2])
    log.compact(1)
    with pytest.raises(InvariantError, match="outside the log"):
        log.get_term(index)


def test_possible_match_skips_newer_terms_and_stays_in_the_log():
    log = create_log([1, 2, 2, 4, 4])
    log.compact(2)
    assert [log.find_possible_match(5, term) for term in (1, 3, 4)] == [2, 3, 5]


@pytest.mark.parametrize(("voter_lists", "expected_index"), [(["abc", "abc"], 0), (["a", "ab"], 1)])
def test_change_of_members_without_a_marker_commits_only_the_previous_one(voter_lists, expected_index):
    log = Log(LogBase())
    log.append_entries([Entry(1, None, Membership(tuple(voters))) for voters in voter_lists])
    assert log.committed_membership_index == expected_index


@pytest.mark.parametrize(("index", "expected_index"), [(1, 1), (3, 2)])
def test_truncation_only_lowers_the_committed_membership_index(index, expected_index):
    log = create_log([1, 1, 1, 1])
    log.record_commit(2)
    log.truncate_after(index)
    assert log.committed_membership_index == expected_index
