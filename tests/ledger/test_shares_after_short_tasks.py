"""Equal concurrent tasks get equal shares, whatever earlier tasks trained."""

import contextlib
import random

import pytest

from bodega.ledger import commands
from tests.ledger.mean_ledger import Ledger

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


def test_small_first_update_gets_its_part_of_the_records(ledger):
    ledger.start_tasks([1], 32)
    ledger.start_tasks([2, 3, 4], TASK_RECORD_COUNT)
    assert ledger.submit_update(1, 32).share == pytest.approx(32 / (32 + 3 * TASK_RECORD_COUNT), rel=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K446: all tasks might stop as early")
def test_stopped_first_update_gets_its_part_of_the_records(ledger):
    ledger.start_tasks([1, 2, 3, 4], TASK_RECORD_COUNT)
    assert ledger.submit_update(1, 32).share == pytest.approx(32 / (32 + 3 * TASK_RECORD_COUNT), rel=1)


def test_fast_member_gets_its_share_in_its_third_task_beside_time_limits(ledger):
    generator, record_counts = random.Random(0), {1: TASK_RECORD_COUNT} | dict.fromkeys(range(2, 9), 128)
    for _ in range(3):
        shares = run_round(ledger, generator, record_counts)
    assert shares[1] == pytest.approx(TASK_RECORD_COUNT / sum(record_counts.values()), rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K514: the short tasks might be one-off stops")
def test_fast_member_gets_its_share_in_its_second_task_beside_early_stops(ledger):
    generator, record_counts = random.Random(0), {1: TASK_RECORD_COUNT} | dict.fromkeys(range(2, 9), 128)
    for _ in range(2):
        shares = run_round(ledger, generator, record_counts)
    assert shares[1] == pytest.approx(TASK_RECORD_COUNT / sum(record_counts.values()), rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K424: clients of 0.5.0 report no growth")
def test_members_without_growth_reports_get_equal_shares_after_two_early_stops(ledger):
    generator = random.Random(0)
    for _ in range(2):
        run_round(ledger, generator, {1: TASK_RECORD_COUNT} | dict.fromkeys(range(2, 9), 32))
    ledger.start_tasks(range(1, 9), TASK_RECORD_COUNT)
    share = ledger.submit_update(1, TASK_RECORD_COUNT, base_version=ledger.live.model.version).share
    assert share == pytest.approx(1 / 8, rel=0.05)


@pytest.mark.parametrize("seed", range(8))
def test_renewals_give_equal_shares_to_members_without_growth_reports(ledger, seed):
    generator, members = random.Random(seed), range(1, 9)
    for _ in range(2):
        run_round(ledger, generator, dict.fromkeys(members, 32) | {1: TASK_RECORD_COUNT})
    ledger.report_progress(members, TASK_RECORD_COUNT - 100)
    shares = run_round(ledger, generator, dict.fromkeys(members, TASK_RECORD_COUNT))
    assert list(shares.values()) == pytest.approx([1 / 8] * 8, rel=0.05)


def test_progress_of_an_accepted_update_does_not_count_for_the_next_task(ledger):
    generator, record_counts = random.Random(0), {1: TASK_RECORD_COUNT, 2: 128}
    ledger.report_progress([2], 3 * 128)
    for _ in range(4):
        shares = run_round(ledger, generator, record_counts)
    assert shares[1] == pytest.approx(TASK_RECORD_COUNT / sum(record_counts.values()))


@pytest.mark.parametrize(("max_records", "expected_count"), [(500, 500), (10**6, TASK_RECORD_COUNT)])
def test_overstated_progress_counts_for_a_limited_size(ledger, max_records, expected_count):
    ledger.start_tasks([1, 2], max_records)
    ledger.report_progress([2], 10**9)
    assert ledger.submit_update(1, 32).share == pytest.approx(32 / (32 + expected_count))


def test_lone_member_does_not_remember_the_task_of_its_expired_session(ledger):
    ledger.advance_time(0, [commands.Opening(1, "")])
    ledger.apply_command(commands.TaskCommand(session_id := ledger.live.position, 1, "killed", 100, 1))
    assert run_round(ledger, random.Random(0), {1: TASK_RECORD_COUNT})[1] < 1
    ledger.apply_command(commands.CloseCommand(session_id, 1))
    assert run_round(ledger, random.Random(0), {1: TASK_RECORD_COUNT}) == {1: 1}


class RandomRun:
    """Synchronous rounds of 2 to 64 members, whose clients report as TaskState does."""

    def __init__(self, ledger, seed):
        self.ledger, self.generator = ledger, random.Random(seed)
        self.members = list(range(1, self.generator.choice([2, 3, 5, 8, 20, 40, 64]) + 1))
        self.tokens_per_record = self.generator.choice([0, 100])
        self.recent_counts = {}  # By member: the records of its client's last two updates.
        ledger.open_sessions(len(self.members))

    def choose_members(self):
        count = self.generator.choice([1, len(self.members) // 2, len(self.members) - 1, len(self.members)])
        return self.generator.sample(self.members, count)

    def restart_clients(self, members):
        for member in members:
            self.ledger.live.weighting.end_session(member)
            self.recent_counts.pop(member, None)

    def run_round(self, record_counts):
        """Return each update's share over its part of the round's records."""
        ledger, ratios = self.ledger, []
        for member in record_counts:
            counts = self.recent_counts.get(member, [])
            is_limited = len(counts) == 2 and 2 * max(counts) < TASK_RECORD_COUNT
            ledger.start_tasks([member], max(counts) if is_limited else TASK_RECORD_COUNT)
        for member, count in record_counts.items():
            if count > 2 * max(self.recent_counts.get(member, [count])):
                ledger.report_growth(member, TASK_RECORD_COUNT)
        for member, count in self.generator.sample(list(record_counts.items()), len(record_counts)):
            self.recent_counts[member] = [*self.recent_counts.get(member, [])[-1:], count]
            work, version = count * self.tokens_per_record, ledger.live.model.version
            share = ledger.submit_update(member, count, base_version=version, work=work).share
            ratios.append(share * sum(record_counts.values()) / count)
        ledger.publish_model()
        return ratios


@pytest.fixture(params=range(80))
def random_run(tmp_path, request):
    with contextlib.closing(Ledger(tmp_path)) as ledger:
        yield RandomRun(ledger, request.param)


def test_equal_tasks_get_equal_shares_after_any_short_tasks(random_run):
    """Stops, duplicates and declines all give the ledger an update with fewer records than were reported."""
    generator = random_run.generator
    for _ in range(generator.randint(1, 4)):
        counts = generator.choice([[32], [1, 32, 500], [500, 2000], [32, TASK_RECORD_COUNT]])
        random_run.run_round({member: generator.choice(counts) for member in random_run.choose_members()})
        if generator.random() < 0.3:
            random_run.restart_clients(random_run.choose_members())
    for _ in range(2):
        ratios = random_run.run_round(dict.fromkeys(random_run.members, TASK_RECORD_COUNT))
        assert ratios == pytest.approx([1] * len(ratios), rel=0.01)


def test_shares_follow_recurring_time_limits_from_the_third_task(random_run):
    counts = dict.fromkeys(random_run.members, TASK_RECORD_COUNT)
    counts |= {
        member: random_run.generator.choice([128, 500, 2000]) for member in random_run.choose_members()
    }
    for index in range(5):
        ratios = random_run.run_round(counts)
        assert index < 2 or ratios == pytest.approx([1] * len(ratios), rel=0.01)


def test_shares_follow_limits_that_begin_after_a_full_task(random_run):
    counts = dict.fromkeys(random_run.members, TASK_RECORD_COUNT)
    random_run.run_round(counts)
    counts |= dict.fromkeys(random_run.choose_members(), 128)
    for _ in range(6):  # Two tasks confirm the limit, and a session remembers its concurrency for three.
        ratios = random_run.run_round(counts)
    assert ratios == pytest.approx([1] * len(ratios), rel=0.01)
