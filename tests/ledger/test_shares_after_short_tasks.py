"""Equal concurrent tasks get equal shares, whatever earlier tasks trained."""

import random

import pytest

from bodega.ledger import commands

TASK_RECORD_COUNT = 4096


def run_round(ledger, generator, record_counts):
    """Every task reports TASK_RECORD_COUNT records. Return the shares by member."""
    ledger.start_tasks(record_counts, TASK_RECORD_COUNT)
    version = ledger.live.model.version if ledger.live.model else 0
    shares = {
        member: ledger.submit_update(member, record_counts[member], base_version=version).share
        for member in generator.sample(list(record_counts), len(record_counts))
    }
    ledger.publish_model()
    return shares


@pytest.mark.parametrize("seed", range(60))
def test_full_tasks_get_equal_shares_after_early_stops(ledger, seed):
    generator = random.Random(seed)
    members = range(1, generator.choice([2, 3, 8, 20, 49]) + 1)
    full_counts = dict.fromkeys(members, TASK_RECORD_COUNT)
    for _ in range(generator.choice([0, 0, 1, 3])):
        run_round(ledger, generator, full_counts)
    stopped_members = generator.sample(members, generator.choice([1, len(members) // 2, len(members)]))
    run_round(ledger, generator, {member: generator.choice([1, 32, 500, 2048]) for member in stopped_members})
    for member in members:  # The members restart, so no session remembers its concurrency.
        ledger.live.weighting.end_session(member)

    shares = run_round(ledger, generator, full_counts)

    assert list(shares.values()) == pytest.approx([1 / len(members)] * len(members), rel=0.05)


@pytest.mark.parametrize("member_count", [2, 8, 40])
def test_full_tasks_get_equal_shares_beside_a_task_of_duplicates(ledger, member_count):
    members = range(1, member_count + 1)
    ledger.start_tasks([*members, 50], TASK_RECORD_COUNT)
    ledger.submit_update(50, 32)
    ledger.apply_command(commands.CloseCommand(50, 50))
    shares = [ledger.submit_update(member, TASK_RECORD_COUNT).share for member in members]
    assert shares == pytest.approx([shares[0]] * member_count)
    assert 1 / (member_count + 1) <= shares[0] <= 1 / member_count


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("is_joiner", [False, True])
def test_full_tasks_get_equal_shares_after_one_short_task_in_the_same_sessions(ledger, seed, is_joiner):
    generator = random.Random(seed)
    run_round(
        ledger, generator, dict.fromkeys(range(2, 9), 32) | ({} if is_joiner else {1: TASK_RECORD_COUNT})
    )
    shares = run_round(ledger, generator, dict.fromkeys(range(1, 9), TASK_RECORD_COUNT))
    assert list(shares.values()) == pytest.approx([1 / 8] * 8, rel=0.05)


def test_members_with_a_time_limit_get_their_part_of_the_records(ledger):
    generator, record_counts = random.Random(0), {1: 3000, 2: 500, 3: 300, 4: 200}
    for _ in range(6):
        shares = run_round(ledger, generator, record_counts)
    assert shares == pytest.approx({member: count / 4000 for member, count in record_counts.items()})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K446: it limits the other tasks' sizes")
def test_small_first_update_gets_its_part_of_the_records(ledger):
    ledger.start_tasks([1], 32)
    ledger.start_tasks([2, 3, 4], TASK_RECORD_COUNT)
    assert ledger.submit_update(1, 32).share == pytest.approx(32 / (32 + 3 * TASK_RECORD_COUNT), rel=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K514: the first estimates are remembered")
def test_fast_member_gets_its_share_in_its_third_task_beside_time_limits(ledger):
    generator, record_counts = random.Random(0), {1: TASK_RECORD_COUNT} | dict.fromkeys(range(2, 9), 128)
    for _ in range(3):
        shares = run_round(ledger, generator, record_counts)
    assert shares[1] == pytest.approx(TASK_RECORD_COUNT / sum(record_counts.values()), rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K424: two stops pass for a time limit")
def test_joiner_gets_an_equal_share_after_two_short_tasks_of_the_others(ledger):
    generator = random.Random(0)
    for _ in range(2):
        run_round(ledger, generator, dict.fromkeys(range(2, 9), 32))
    shares = run_round(ledger, generator, dict.fromkeys(range(1, 9), TASK_RECORD_COUNT))
    assert shares[1] == pytest.approx(1 / 8, rel=0.1)
