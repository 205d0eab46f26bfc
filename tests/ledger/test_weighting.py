"""Shares and members' totals, on the ledger's state machine and database."""

import asyncio
import contextlib
import itertools

import msgspec
import numpy as np
import pytest

from bodega.ledger import commands
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.ledger_messages import GetRebaseVersion
from bodega.protocol.topology import Topology
from tests.ledger.mean_ledger import Ledger


@pytest.mark.parametrize("order", list(itertools.permutations([1, 2, 3])))
@pytest.mark.parametrize("publishes_each", [False, True])
def test_shares_follow_the_records_in_any_order_and_timing(ledger, order, publishes_each):
    for member in order:
        ledger.start_tasks([member], 100 * member)
    for member in order:
        assert ledger.submit_update(member, 100 * member).share == pytest.approx(member / 6)
        if publishes_each:
            ledger.advance_time(11)
            ledger.publish_model()
    assert [weight.ends_round for weight in ledger.list_weights()] == [False, False, True]


@pytest.mark.parametrize("idle_count", [47, 0])
def test_one_trainer_gets_full_steps(ledger, idle_count):
    for member in range(4 + idle_count, 51):
        ledger.apply_command(commands.CloseCommand(member, member))
    ledger.start_tasks([2, 3])
    ledger.apply_command(commands.TaskCommand(2, 2, ledger.update_ids[2], 0))
    ledger.apply_command(commands.CloseCommand(3, 3))
    if not idle_count:
        ledger.apply_command(commands.CloseCommand(2, 2))
    for version, norm in enumerate([1.0, 30.0, 1e-9]):
        ledger.start_tasks([1], 4096)
        verdict = ledger.submit_update(1, 7 + version, norm, version, buffer_norm=1e9)
        assert verdict.share == 1
        ledger.publish_model()
    assert not any(weight.is_clipped for weight in ledger.list_weights())


def test_share_rises_three_tasks_after_the_others_have_finished(ledger):
    ledger.start_tasks([1, 2, 3, 4])
    for member in (1, 2, 3, 4):
        ledger.submit_update(member)
    shares = []
    for _ in range(5):
        ledger.publish_model()
        ledger.start_tasks([4])
        shares.append(ledger.submit_update(4, base_version=ledger.live.model.version).share)
    assert shares == [0.25, 0.25, 0.25, 1, 1]
    ledger.apply_command(commands.CloseCommand(4, 4))
    assert list(ledger.live.weighting.concurrent_works) == [1, 2, 3]


def test_first_round_looks_ahead_only_as_far_as_tasks_run(ledger):
    ledger.start_tasks([1, 2, 3, 4, 5])
    for member in (1, 2):
        ledger.submit_update(member)
    ledger.apply_command(commands.CloseCommand(5, 5))
    for member in (3, 4):
        ledger.submit_update(member)
    ledger.start_tasks([1, 2, 3])
    ledger.submit_update(1)
    factors = [weight.lookahead_factor for weight in ledger.list_weights()]
    assert factors[1:] == pytest.approx([0.6 / 0.4, 0.2 / 0.6, 0, 0])


def test_tasks_that_stop_early_count_with_what_they_train(ledger):
    ledger.start_tasks([1, 2, 3, 4], 4096)
    assert [ledger.submit_update(member, 10).share for member in (1, 2, 3, 4)] == [0.25] * 4


def test_one_oversized_report_does_not_silence_the_others(ledger):
    ledger.start_tasks([1], 500_000)
    shares = [run_rounds(ledger, {2: (100, 0)}, round_count=1)[2] for _ in range(3)]
    assert shares == pytest.approx([100 / (100 + 4096), 0.2, 0.2])


def test_stale_update_of_an_unreported_task_counts_the_records_since_its_base(ledger):
    for version in range(39):
        ledger.submit_update(1, base_version=version)
        ledger.publish_model()
    ledger.submit_update(2, base_version=0)
    ledger.submit_update(2, base_version=38)  # Late by a round, with two updates in between.
    ledger.publish_model()
    ledger.submit_update(2, base_version=10**9)
    shares = [weight.share for weight in ledger.list_weights()[-3:]]
    assert (shares[0], shares[1] < 0.2, shares[2]) == (0.025, True, 1)


def test_late_reports_change_nothing(ledger):
    ledger.start_tasks([1])
    first_id = ledger.update_ids[1]
    ledger.submit_update(1)
    ledger.apply_command(commands.TaskCommand(1, 1, first_id, 100))
    assert ledger.live.weighting.tasks == {}
    ledger.start_tasks([1])
    ledger.apply_command(commands.TaskCommand(1, 1, first_id, 0))
    assert isinstance(
        ledger.apply_command(commands.TaskCommand(1, 2, ledger.update_ids[1], 0)), AccessDeniedError
    )
    assert list(ledger.live.weighting.tasks) == [1]


@pytest.mark.parametrize("order", list(itertools.permutations(range(4))))
def test_reports_of_ended_tasks_leave_none_running_in_any_order(ledger, order):
    reports = [
        commands.TaskCommand(1, 1, f"task-{number}", count, number) for number in (1, 2) for count in (50, 0)
    ]
    for index in (*order, 0, 2):
        ledger.apply_command(reports[index])
    assert (ledger.live.weighting.tasks, ledger.submit_update(2).share) == ({}, 1)


def run_rounds(ledger, sizes, round_count=6):
    """`sizes` has each member's records and work. Return the shares of the last synchronous round."""
    for _ in range(round_count):
        for member, (record_count, _) in sizes.items():
            ledger.start_tasks([member], record_count)
        shares = {
            member: ledger.submit_update(
                member, record_count, base_version=ledger.live.model.version, work=work
            ).share
            for member, (record_count, work) in sizes.items()
        }
        ledger.publish_model()
    return shares


@pytest.mark.parametrize("order", list(itertools.permutations([1, 2, 3])))
def test_shares_follow_the_work_from_the_second_task(ledger, order):
    sizes = {1: (10, 60_000), 2: (300, 30_000), 3: (500, 10_000)}
    shares = run_rounds(ledger, {member: sizes[member] for member in order}, round_count=2)
    assert shares == pytest.approx({1: 0.6, 2: 0.3, 3: 0.1})


def test_member_that_states_no_work_gets_its_part_of_the_records(ledger):
    shares = run_rounds(ledger, {1: (200, 0), 2: (100, 90_000), 3: (100, 10_000)}, round_count=30)
    assert shares == pytest.approx({1: 0.5, 2: 0.45, 3: 0.05}, rel=0.02)


def test_share_does_not_rise_in_a_second_task_that_starts_after_the_others_have_finished(ledger):
    run_rounds(ledger, dict.fromkeys([1, 2, 3, 4], (100, 5000)), round_count=1)
    assert run_rounds(ledger, {4: (100, 5000)}, round_count=1) == {4: 0.25}


def test_empty_texts_take_almost_no_share(ledger):
    assert run_rounds(ledger, {1: (4096, 1), 2: (10, 999)}) == pytest.approx({1: 0.001, 2: 0.999})


EQUAL_SIZES = dict.fromkeys([1, 2, 3, 4], (300, 30_000)) | {5: (300, 0)}


@pytest.mark.parametrize("earlier_round_count", [0, 2])
def test_implausible_work_is_weighted_by_its_records(ledger, earlier_round_count):
    for _ in range(earlier_round_count):
        run_rounds(ledger, EQUAL_SIZES, round_count=1)
    run_rounds(ledger, {6: (300, 2**32 - 1)} | EQUAL_SIZES, round_count=3)
    assert [weight.share for weight in ledger.list_weights()[-18:]] == pytest.approx([1 / 6] * 18)


def test_overstated_work_is_limited(ledger):
    shares = run_rounds(ledger, EQUAL_SIZES | {6: (300, 30_000_000)})
    assert shares == pytest.approx(dict.fromkeys(EQUAL_SIZES, 1 / 11) | {6: 6 / 11})


def test_members_that_all_have_long_records_are_weighted_by_their_work(ledger):
    assert run_rounds(ledger, {1: (10, 10**7), 2: (10, 3 * 10**7)}) == pytest.approx({1: 0.25, 2: 0.75})


def test_revocation_removes_the_work_that_a_member_has_stated(ledger):
    ledger.apply_command(commands.TopologyCommand(Topology(1, {}, {})))
    run_rounds(ledger, EQUAL_SIZES | {6: (300, 1_500_000)})
    ledger.apply_command(commands.RevokeCommand(6))
    assert run_rounds(ledger, EQUAL_SIZES, round_count=1) == pytest.approx(dict.fromkeys(EQUAL_SIZES, 0.2))


@pytest.mark.parametrize("member_count", [2, 5, 50])
@pytest.mark.parametrize("work", [0, 30_000])
@pytest.mark.parametrize("step", [1, -1])
def test_large_task_bound_gives_its_member_no_larger_share(ledger, member_count, work, step):
    members = range(1, member_count + 1)
    for _ in range(5):
        ledger.start_tasks([1], 100_000)
        ledger.start_tasks(members[1:], 300)
        shares = [
            ledger.submit_update(member, 300, base_version=ledger.live.model.version, work=work).share
            for member in members[::step]
        ]
        ledger.publish_model()
        assert max(shares) == pytest.approx(1 / member_count)
    assert min(shares) == pytest.approx(1 / member_count)


def test_first_task_with_half_of_the_tokens_gets_half_of_the_weight(ledger):
    ledger.start_tasks([5])
    run_rounds(ledger, dict.fromkeys([1, 2, 3, 4], (100, 3200)), round_count=8)
    ledger.submit_update(5, work=32 * 3200)
    assert ledger.list_weights()[-1].share == pytest.approx(0.5)


@pytest.mark.parametrize(("member", "slot_id", "expected_share"), [(1, 7, 1), (1, 8, 0.5), (2, 7, 0.5)])
def test_task_ends_only_with_a_later_session_of_its_member_and_slot(ledger, member, slot_id, expected_share):
    ledger.apply_command(commands.TaskCommand(1, 1, "killed", 100, 1, 7))
    ledger.advance_time(0, [commands.Opening(member, "")])
    ledger.apply_command(
        commands.TaskCommand(session_id := ledger.live.position, member, "new", 100, 1, slot_id)
    )
    assert ledger.submit_update(member, session_id=session_id).share == expected_share


def test_sessions_without_a_slot_id_do_not_end_each_others_tasks(ledger):
    ledger.advance_time(0, [commands.Opening(1, "")])
    session_ids = {1, ledger.live.position}
    for session_id in sorted(session_ids):
        ledger.apply_command(commands.TaskCommand(session_id, 1, "task", 100, 1))
    assert session_ids <= ledger.live.weighting.tasks.keys()


def test_delayed_report_of_a_killed_client_does_not_end_the_task_of_its_successor(ledger):
    ledger.advance_time(0, [commands.Opening(1, "")])
    for session_id in (ledger.live.position, 1):
        ledger.apply_command(commands.TaskCommand(session_id, 1, "task", 100, 1, 7))
    assert ledger.live.position in ledger.live.weighting.tasks


def test_slow_members_get_a_part_of_the_weight_like_their_part_of_the_records(ledger):
    """Half of the members need three times as long for a task."""
    versions = dict.fromkeys(range(1, 17), 0)
    ledger.start_tasks(versions)
    for step in range(60):
        for member in versions:
            if member % 2 or (step + member) % 3 == 0:
                ledger.submit_update(member, base_version=versions[member])
                ledger.publish_model()
                versions[member] = ledger.live.model.version
                ledger.start_tasks([member])
    updates = ledger.list_updates()
    slow_share = sum(update.weight.share for update in updates if update.member_number % 2 == 0)
    assert 0.12 < slow_share / sum(update.weight.share for update in updates) <= 0.25


def test_totals_name_whose_lease_was_lost(ledger):
    ledger.submit_update(1, 30)
    ledger.submit_update(1, 12)
    ledger.advance_time(100, [commands.Renewal(1, 1, 1), commands.Renewal(2, 2, 1)])
    ledger.apply_command(commands.CloseCommand(3, 3))
    ledger.advance_time(550, [commands.Renewal(2, 2, 2)])
    ledger.advance_time(100)
    totals = ledger.state.get_member_totals()
    assert [msgspec.structs.astuple(totals[member]) for member in (1, 2, 3, 4)] == [
        (42, 2, 0, 0, 1, 1_000_100, 0),
        (0, 0, 0, 0, 0, 1_000_650, 0),
        (0, 0, 0, 0, 0, 1_000_100, 0),
        (0, 0, 0, 0, 1, 1_000_000, 0),
    ]
    last_loss = ledger.live.lost_leases[-1]
    assert (last_loss.member_number, last_loss.time) == (1, 1_000_750)


@pytest.mark.parametrize("saved_entry_count", [0, 2, 3, 4])
def test_replicas_agree_wherever_format_1_saved_its_state(tmp_path, saved_entry_count):
    """Format 1 saved no totals, and gave no weights."""
    ranges = [{0: np.array([start, start + 1], "<u4").tobytes()} for start in (0, 1)]
    old_entries = [
        b"\x01" + msgspec.msgpack.encode(fields)
        for fields in (
            [0, 0, [[0, 1, "a"]], {}],
            [2, 1, 1, "u", 0, 5, b"", ranges[0]],
            [2, 1, 1, "v", 0, 7, b"", ranges[1]],
            [0, 10**6, [], {}],
        )
    ]
    old = Ledger(tmp_path)
    with contextlib.closing(old.database):
        for entry in old_entries[:saved_entry_count]:
            old.apply_command(commands.decode_command(entry))
        asyncio.run(old.database.save_state(msgspec.structs.replace(old.live, members={}, lost_leases=[])))
    new = Ledger(tmp_path)
    with contextlib.closing(new.database):
        for entry in old_entries[saved_entry_count:]:
            new.apply_command(commands.decode_command(entry))
        assert msgspec.structs.astuple(new.live.members[1]) == (12, 2, 0, 0, 0, 0, 0)
        assert (new.list_weights(), new.live.lost_leases) == ([None, None], [])


@pytest.mark.parametrize("member_count", [6, 50])
@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("factor", [50, 1000])
def test_overstated_token_count_leaves_the_others_half_of_their_shares(
    ledger, member_count, is_first, factor
):
    honest = dict.fromkeys(range(1, member_count), (300, 30_000)) | EQUAL_SIZES
    overstated = {member_count: (300, factor * 30_000)}
    shares = run_rounds(ledger, overstated | honest if is_first else honest | overstated)
    assert min(shares.values()) >= 1 / (2 * member_count)


def test_sessions_of_one_member_share_its_limit(ledger):
    run_rounds(ledger, dict.fromkeys(range(1, 41), (100, 1000)), round_count=1)
    ledger.start_tasks(range(1, 42))
    for _ in range(3):
        ledger.advance_time(0, [commands.Opening(41, "")])
        ledger.apply_command(commands.TaskCommand(ledger.live.position, 41, "task", 100, 1))
    total_work = ledger.live.weighting.total_work
    ledger.submit_update(41, base_version=1, work=50_000)
    assert ledger.live.weighting.total_work - total_work == 40 * 1000 / 4


def test_member_with_half_of_the_tokens_among_many_is_not_limited(ledger):
    sizes = dict.fromkeys(range(1, 33), (100, 1000)) | {33: (100, 32_000)}
    assert run_rounds(ledger, sizes)[33] == pytest.approx(0.5)


@pytest.mark.parametrize(
    ("round_count", "task_count", "expected_share"),
    [(8, 32, 0.5), (6, 8, 0.25), (1, 32, None), (2, 1, None), (20, 8, None)],
)
def test_only_a_large_task_that_missed_rounds_is_rebased(ledger, round_count, task_count, expected_share):
    """Member 5 has the tokens of `task_count` other tasks."""
    ledger.submit_update(1, work=3200)
    ledger.publish_model()
    run_rounds(ledger, dict.fromkeys([1, 2, 3, 4], (100, 3200)), round_count)
    newest = ledger.decider.find_rebase_version(5, GetRebaseVersion(1, 100, work := task_count * 3200))
    assert newest == (ledger.live.model if expected_share else None)
    if newest:
        ledger.submit_update(5, base_version=1, work=work, rebased_version=newest.version)
        assert ledger.list_weights()[-1].share == pytest.approx(expected_share)
