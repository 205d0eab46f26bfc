"""The refusal of outliers, on the ledger's state machine. The model has 100 elements."""

import asyncio
import contextlib
import math

import pytest

from bodega.ledger import commands
from bodega.ledger.weights.update_recorder import MAX_REFUSAL_COUNT
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.ledger_messages import Rejection
from bodega.protocol.model.outliers import LimitKind, NormLimits, Outlier
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.topology import Topology
from tests.ledger.mean_ledger import SCHEMA, Ledger


def submit_norms(ledger, norms, field="norm", **options):
    """`norms` is by member. Return which updates were accepted."""
    return [
        ledger.submit_update(member, **{field: norm}, **options).accepted for member, norm in norms.items()
    ]


@pytest.mark.parametrize("field", ["norm", "buffer_norm"])
@pytest.mark.parametrize("earlier_count", [0, 10])
@pytest.mark.parametrize("norm", [1e30, math.inf])
def test_huge_update_of_a_member_alone_is_refused_and_changes_no_tag(ledger, field, earlier_count, norm):
    for _ in range(earlier_count):
        ledger.submit_update(1)
    ledger.start_tasks([1])
    position, ranges = ledger.live.position, ledger.live.sessions[1].accepted_ranges
    verdict = ledger.submit_update(1, **{field: norm})
    assert (verdict.rejection, verdict.outlier.is_buffer) == (Rejection.OUTLIER, field == "buffer_norm")
    assert (ledger.live.position, ledger.live.sessions[1].accepted_ranges) == (position, ranges)
    assert (ledger.live.update_count, ledger.live.weighting.tasks) == (earlier_count, {})
    assert ledger.live.members[1].refused_update_count == 1


@pytest.mark.parametrize("field", ["norm", "buffer_norm"])
def test_ratio_limit_needs_three_other_members_with_nonzero_norms(ledger, field):
    assert all(submit_norms(ledger, {1: 1.0, 2: 2.0, 3: 0.0}, field))
    assert all(ledger.submit_update(4, **{field: norm}).accepted for norm in (60.0, 99.0))
    assert all(submit_norms(ledger, {3: 3.0, 4: 60.0}, field))
    assert ledger.submit_update(4, **{field: 61.0}).outlier == Outlier(
        field == "buffer_norm", 61.0, 60.0, LimitKind.RATIO
    )


@pytest.mark.parametrize("member", [1, 2, 3])
def test_largest_accepted_update_sets_the_limit_until_there_is_a_median(ledger, member):
    submit_norms(ledger, {1: 2.0, 2: 1e-6})
    for _ in range(2):  # A refused update does not raise it.
        assert ledger.submit_update(member, norm=61.0).outlier == Outlier(False, 61.0, 60.0, LimitKind.RATIO)
    assert ledger.submit_update(member, record_count=1000, norm=100.0).accepted


@pytest.mark.parametrize(
    ("element_count", "model_norm", "expected_limits"),
    [
        (100, 0.0, [100, 30, 30]),
        (100, 1e-3, [100, 30, 30]),
        (100, 0.2, [30, 30, 0.1]),
        (100, 100.0, [400, 50, 50]),
        (10**6, 6.0, [64, 64, 3]),
        (10**8, 60.0, [500, 500, 30]),
    ],
)
def test_initial_model_limits_the_first_update_and_outweighs_trials(
    ledger, element_count, model_norm, expected_limits
):
    ledger.start_leading({"weight": TensorSpec("F32", [element_count])}, model_norm)
    for member, expected_limit in enumerate(expected_limits, 1):
        assert ledger.submit_update(9, norm=9999.0).outlier.max_norm == pytest.approx(expected_limit)
        ledger.submit_update(member, norm=1e-9)


@pytest.mark.parametrize(("model_norm", "expected_limits"), [(6, [64, 3, 0.12]), (0, [3000, 3000, 3e-8])])
def test_mask_in_the_initial_model_raises_no_floor(ledger, model_norm, expected_limits):
    ledger.start_leading({"weight": TensorSpec("F32", [10**6])}, model_norm, mask_norm=1e6)
    for member, expected_limit in enumerate(expected_limits, 1):
        ledger.submit_update(member, norm=1e-9)
        assert ledger.submit_update(9, norm=9999.0).outlier.max_norm == pytest.approx(expected_limit)


def test_diverging_member_does_not_raise_its_own_limit(ledger):
    verdicts = [ledger.submit_update(1, norm=norm) for norm in (10.0, 30.0, 90.0, 270.0)]
    assert [verdict.accepted for verdict in verdicts] == [True, True, True, False]


def test_buffers_are_limited_from_the_second_member(ledger):
    assert submit_norms(ledger, {1: 1e6, 2: 1e9}, "buffer_norm") == [True, False]
    assert submit_norms(ledger, {2: 1e8}, "buffer_norm") == [True]


@pytest.mark.parametrize("other_count", range(1, 5))
@pytest.mark.parametrize("others_state_work", [False, True])
@pytest.mark.parametrize("length_ratio", [200, 10_000])
def test_update_that_grows_with_the_length_of_its_records_is_accepted(
    ledger, other_count, others_state_work, length_ratio
):
    for member in range(1, 1 + other_count):
        ledger.submit_update(member, norm=1e-3, integer_norm=4.0, work=2500 * others_state_work)
    verdict = ledger.submit_update(
        9, norm=1e-3 * length_ratio, integer_norm=4.0 * length_ratio, work=2500 * length_ratio
    )
    assert verdict.accepted
    if others_state_work:
        assert ledger.state.updates.outliers.compute_norm_ratios() == {}


@pytest.mark.parametrize(("tensor_name", "max_norm"), [("weight", 0.2), ("layer.lora_B.weight", 5.0)])
def test_update_that_is_small_beside_the_model_may_far_exceed_the_median(ledger, tensor_name, max_norm):
    ledger.start_leading({tensor_name: TensorSpec("F32", [10**6])}, model_norm=10.0)
    submit_norms(ledger, dict.fromkeys([1, 2, 3], max_norm / 1e5))
    assert ledger.submit_update(4, norm=99.0).outlier.max_norm == pytest.approx(max_norm)


def test_models_change_in_a_rebased_delta_does_not_make_it_an_outlier(ledger):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 1.0))
    ledger.publish_model()
    verdicts = [ledger.submit_update(4, norm=norm, rebased_version=1) for norm in (121.0, 120.0)]
    assert [verdict.accepted for verdict in verdicts] == [False, True]


def test_a_rebased_delta_cannot_exceed_the_absolute_limit(ledger):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 1.0))
    ledger.publish_model()
    ledger.live.outliers.limits = NormLimits(max_rms=5.0)
    verdicts = [ledger.submit_update(4, norm=norm, rebased_version=1) for norm in (51.0, 50.0)]
    assert [verdict.accepted for verdict in verdicts] == [False, True]


def test_no_update_may_change_position_ids(ledger):
    ledger.start_leading({"weight": TensorSpec("F32", [100]), "position_ids": TensorSpec("I64", [8])}, 10.0)
    assert submit_norms(ledger, {1: 1.0, 2: 0.0}, "integer_norm") == [False, True]


def test_small_updates_never_reduce_another_members_weight(ledger):
    for version, (member, norm) in enumerate([(1, 1.0), (2, 1e-6), (3, 1e-6), (1, 1.0), (1, 1.0)]):
        ledger.submit_update(member, norm=norm, base_version=version)
        ledger.publish_model()
    assert [(weight.share, weight.is_clipped) for weight in ledger.list_weights()] == [(1, False)] * 5


def test_tiny_trial_runs_do_not_lock_out_a_majority(ledger):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 1e-6))
    honest_norms = dict.fromkeys([4, 5, 6, 7], 1.0)
    assert submit_norms(ledger, honest_norms) == [False, False, False, True]
    assert all(submit_norms(ledger, honest_norms))


def test_decaying_norms_do_not_lock_out_a_late_member(ledger):
    for norm in (1.0, 1e-2, 1e-4):
        submit_norms(ledger, dict.fromkeys([1, 2, 3], norm))
    assert ledger.submit_update(4, norm=1.0).accepted


@pytest.mark.parametrize(
    ("size", "max_norm"),
    [
        ({"record_count": 1000}, 300),
        ({"record_count": 1}, 30),
        ({"record_count": 1, "work": 3000}, 90),
        ({"record_count": 100, "work": 10**7}, 120),
    ],
)
def test_limit_is_scaled_up_for_a_larger_task(ledger, size, max_norm):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 1.0), record_count=100, work=1000)
    assert ledger.submit_update(4, norm=1e3, **size).outlier.max_norm == max_norm


def test_revocation_removes_a_sample_for_ever(ledger):
    ledger.apply_command(commands.TopologyCommand(Topology(1, {}, {})))
    assert submit_norms(ledger, {1: 1e-6, 2: 1e-6, 3: 1e-6, 4: 1.0}) == [True, True, True, False]
    ledger.apply_command(commands.RevokeCommand(3))
    update_count = ledger.live.update_count
    assert isinstance(ledger.apply_command(ledger.create_acceptance(3, norm=2e-6)), AccessDeniedError)
    assert ledger.live.update_count == update_count
    assert all(submit_norms(ledger, {4: 1.0}))


def test_members_are_reported_from_four_times_the_median_whenever_they_submitted(ledger):
    submit_norms(ledger, {1: 300.0, 2: 4.0, 3: 3.9})
    assert ledger.state.updates.outliers.compute_norm_ratios() == {}
    submit_norms(ledger, dict.fromkeys(range(4, 10), 1.0))
    ledger.submit_update(10, record_count=1000, norm=10.0)
    assert ledger.state.updates.outliers.compute_norm_ratios() == {1: 300, 2: 4}


def test_refusal_is_final_after_a_restart_a_lifted_limit_and_expiry(ledger, tmp_path):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 1.0))
    command = ledger.create_acceptance(4, norm=100.0)
    verdict = ledger.apply_command(command)
    asyncio.run(ledger.database.save_state(ledger.live))
    with contextlib.closing(Ledger(tmp_path)) as restarted:
        assert restarted.submit_update(4, norm=100.0).outlier == verdict.outlier
        restarted.apply_command(commands.NormLimitsCommand({LimitKind.RATIO: math.inf}))
        assert restarted.apply_command(command) == verdict
        assert submit_norms(restarted, {4: 100.0, 5: 1e5}) == [True, False]
        restarted.apply_command(commands.CloseCommand(4, 4))
        assert restarted.apply_command(command) == verdict


def test_refusals_are_bounded_without_forgetting_one_of_an_open_session(ledger):
    first_command = ledger.create_acceptance(1, norm=1e9)
    ledger.apply_command(first_command)
    for _ in range(3):
        ledger.advance_time(0, [commands.Opening(1, "")])
        session_id = ledger.live.position
        results = [
            ledger.submit_update(1, norm=1e9, session_id=session_id) for _ in range(MAX_REFUSAL_COUNT + 1)
        ]
        assert isinstance(results[-1], InputError)
        ledger.apply_command(commands.CloseCommand(session_id, 1))
    assert len(ledger.live.refusals[1]) == MAX_REFUSAL_COUNT + 1
    ledger.apply_command(commands.NormLimitsCommand({LimitKind.RMS: math.inf}))
    assert ledger.apply_command(first_command).rejection == Rejection.OUTLIER


def test_first_update_with_a_root_mean_square_of_20_is_refused(ledger):
    assert not ledger.submit_update(1, norm=200.0).accepted


@pytest.mark.parametrize(
    ("other_norm", "work", "max_norm"),
    [
        (1.0, 1, 3000.0),
        (500.0, 1, 15_000.0),
        (500.0, 3200, 30_000.0),
        (500.0, 0, 30.0 * 100 * 8192),
        (0.0, 1000, 30.0),
        (0.0, 0, 30.0),
        (25.0, 0, 30.0 * 25 * 32),
        (25.0, 10**9, 3000.0),
    ],
)
def test_integers_are_limited_by_the_median_or_a_count_per_token(ledger, other_norm, work, max_norm):
    assert all(submit_norms(ledger, dict.fromkeys([1, 2, 3], other_norm), "integer_norm"))
    assert submit_norms(ledger, {4: max_norm, 5: max_norm + 1}, "integer_norm", work=work) == [True, False]


def test_huge_change_of_constant_integers_is_refused(ledger):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 0.0), "integer_norm")
    assert submit_norms(ledger, {4: 1e9}, "integer_norm") == [False]


@pytest.mark.parametrize("states_work", [False, True])
def test_token_counter_of_a_member_with_long_records_is_accepted(ledger, states_work):
    for member, token_count in enumerate([1600, 1600, 1600, 100 * 2**17], 1):
        assert ledger.submit_update(member, integer_norm=token_count, work=token_count * states_work).accepted


@pytest.mark.parametrize(("rule_version", "norm"), [(3, 1.0), (4, 0.0)])
def test_unmeasured_or_zero_update_does_not_show_that_integers_are_constant(ledger, rule_version, norm):
    ledger.apply_command(commands.TimelineCommand(2, rule_version))
    submit_norms(ledger, dict.fromkeys([1, 2, 3], norm))
    ledger.apply_command(commands.TimelineCommand(3, 4))
    assert submit_norms(ledger, {4: 1e9}, "integer_norm") == [True]


def test_token_histogram_with_a_norm_below_the_record_count_is_accepted(ledger):
    for member, token_count in enumerate([1600, 1600, 1600, 100 * 2**17], 1):
        assert ledger.submit_update(member, integer_norm=token_count / 32, work=token_count).accepted


@pytest.mark.parametrize("other_count", [1, 2])
def test_huge_integer_change_is_refused_before_three_members_have_submitted(ledger, other_count):
    submit_norms(ledger, dict.fromkeys([1, 2][:other_count], 4.0), "integer_norm")
    assert submit_norms(ledger, {3: 1e12}, "integer_norm") == [False]


def test_batch_counter_with_100_000_times_the_median_is_refused(ledger):
    submit_norms(ledger, dict.fromkeys([1, 2, 3], 4.0), "integer_norm")
    assert submit_norms(ledger, {4: 4e5}, "integer_norm") == [False]


def test_batch_counter_is_accepted_although_the_others_have_frozen_theirs(ledger):
    ledger.start_leading(SCHEMA | {"norm.num_batches_tracked": TensorSpec("I64", [])})
    assert all(submit_norms(ledger, {1: 0.0, 2: 0.0, 3: 0.0, 4: 700.0}, "integer_norm"))


@pytest.mark.parametrize(("name", "is_accepted"), [("checksum", True), ("norm.num_batches_tracked", False)])
def test_first_change_of_integers_is_limited_if_their_meaning_is_known(ledger, name, is_accepted):
    ledger.start_leading({"weight": SCHEMA["weight"], name: TensorSpec("I64", [])})
    assert ledger.submit_update(1, integer_norm=1e10).accepted == is_accepted
