"""The benchmark's check accepts a correct run and rejects each kind of wrong answer."""

import numpy as np
import pytest

from bodega.bench.answers import AnswerLog, check_answers
from bodega.bench.workload import FIRST_UNIQUE_ID
from bodega.protocol.shard_messages import TagState

WON, CONTESTED, DONE = TagState.WON, TagState.CONTESTED, TagState.DONE


def record_claim(log, time, answers):
    log.record_claim(
        np.array(list(answers), np.uint64), np.array(list(answers.values()), np.uint8), time, time + 0.5
    )


def record_acceptance(log, time, record_ids):
    log.record_acceptance(np.array(record_ids, np.uint64), time)


def create_correct_logs():
    winner, loser = AnswerLog(), AnswerLog()
    record_claim(winner, 1, {5: WON, FIRST_UNIQUE_ID: WON})
    record_claim(loser, 2, {5: CONTESTED})
    record_acceptance(winner, 3, [5, FIRST_UNIQUE_ID])
    record_claim(loser, 4, {5: DONE})
    return [winner, loser]


def test_correct_run_passes():
    result = check_answers(create_correct_logs())
    assert (result.violations, result.distinct_record_count) == ({}, 2)
    assert result.accepted_id_sum == 5 + FIRST_UNIQUE_ID


@pytest.mark.parametrize(
    ("record_event", "time", "content", "expected_kind"),
    [
        (record_acceptance, 3, [5], "accepted_twice"),
        (record_claim, 5, {6: DONE}, "done_before_accepted"),
        (record_claim, 2, {5: DONE}, "done_before_accepted"),
        (record_claim, 5, {5: CONTESTED}, "done_reverted"),
        (record_claim, 5, {5: WON}, "done_reverted"),
        (record_claim, 5, {6: CONTESTED}, "never_accepted"),
        (record_claim, 5, {FIRST_UNIQUE_ID + 1: WON}, "never_accepted"),
        (record_claim, 5, {FIRST_UNIQUE_ID + 1: DONE}, "unique_record_not_won"),
        (record_claim, 5, {5: TagState.UNCLAIMED}, "invalid_state"),
    ],
)
def test_wrong_answer_is_a_violation(record_event, time, content, expected_kind):
    logs = create_correct_logs()
    record_event(logs[1], time, content)
    assert check_answers(logs).violations == {expected_kind: 1}


def test_records_of_a_rejected_update_are_won_again():
    log, answers = AnswerLog(), {5: WON, FIRST_UNIQUE_ID: WON}
    record_claim(log, 1, answers)
    log.record_rejection(np.array(list(answers), np.uint64))
    record_claim(log, 2, answers)
    assert check_answers([log]).violations == {"never_accepted": 3}  # Record 5 counts once per answer.
    record_acceptance(log, 3, list(answers))
    assert check_answers([log]).violations == {}
