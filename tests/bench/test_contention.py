import numpy as np
import pytest

from bodega.bench.contention import (
    Answer,
    ContentionLog,
    LeaseRecord,
    Outcome,
    check_contention,
    compute_contended_tags,
    get_record_indexes,
)
from bodega.protocol.records.tags import compute_shards


def create_answer(outcome, session_id, send_time, start=0, stop=10):
    return Answer(outcome, session_id, send_time, send_time + 1, np.array([start, stop], "<u4").tobytes())


def check_answers(answers, has_expired_while_healthy=False):
    leases = {1: LeaseRecord(30.0, 31.0, has_expired_while_healthy), 2: LeaseRecord(90.0, 90.0, False)}
    return check_contention([ContentionLog(answers, leases)])


TAKEOVER = [
    create_answer(Outcome.WON, 1, 0.0),
    create_answer(Outcome.CONTESTED, 2, 2.0),
    create_answer(Outcome.WON, 2, 32.0),
    create_answer(Outcome.ACCEPTED, 2, 40.0),
    create_answer(Outcome.DONE, 3, 42.0),
]


def test_correct_takeover_is_timed_from_the_expiry():
    result = check_answers(TAKEOVER)
    assert result.violations == {}
    assert (result.count_takeovers(range(10)), result.compute_takeover_seconds(99, range(10))) == (10, 2.0)
    assert (result.totals.unique_accepted_count, result.totals.accepted_id_sum) == (10, 45)


@pytest.mark.parametrize(
    ("answer", "violations"),
    [
        (create_answer(Outcome.WON, 2, 20.0, 7), {"granted_before_expiry": 3}),
        (create_answer(Outcome.ACCEPTED, 2, 50.0, 8), {"accepted_twice": 2}),
        (create_answer(Outcome.ACCEPTED, 1, 50.0, 9), {"accepted_twice": 1, "accepted_after_takeover": 1}),
        (create_answer(Outcome.DONE, 3, 35.0), {"done_before_accepted": 10}),
        (create_answer(Outcome.CONTESTED, 3, 50.0), {"done_reverted": 10}),
        (create_answer(Outcome.CONTESTED, 3, 2.0, 5, 14), {"contested_without_holder": 4}),
    ],
)
def test_wrong_answer_is_reported(answer, violations):
    assert check_answers([*TAKEOVER, answer]).violations == violations


@pytest.mark.parametrize(("send_time", "violations"), [(60.0, {}), (60.5, {"late_takeover": 10})])
def test_takeover_over_30_seconds_after_the_expiry_is_reported(send_time, violations):
    assert check_answers([*TAKEOVER[:2], create_answer(Outcome.WON, 2, send_time)]).violations == violations


def test_expiry_of_a_healthy_session_is_reported():
    assert check_answers(TAKEOVER, has_expired_while_healthy=True).violations == {
        "healthy_session_expired": 1
    }


@pytest.mark.parametrize("shard_count", [1, 7, 144])
def test_tags_carry_their_index_and_fill_shards_by_block(shard_count):
    tags = compute_contended_tags(500, 200_000, shard_count)
    indexes = np.arange(500, 200_500)
    assert np.array_equal(get_record_indexes(tags), indexes)
    assert np.array_equal(compute_shards(tags, shard_count), indexes // 1000 % shard_count)
