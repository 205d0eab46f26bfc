"""The planner's rules, without PyTorch."""

import collections
import random
import subprocess
import sys

import pytest

import bodega
from bodega.integrations.batches.item_states import ItemStates, State
from bodega.integrations.batches.planner import StepLayout, list_split_items, plan_steps


def create_random_task(generator):
    pack_length = generator.choice([None, None, 8, 32])
    layout = StepLayout(
        *(generator.randint(1, 4) for _ in range(3)),
        pack_length,
    )
    max_item_count = generator.choice([1, 3, 40])
    record_ids = [
        record_id
        for record_id in range(generator.randint(1, 30))
        for _ in range(generator.randint(1, max_item_count))
    ]
    lengths = [generator.randint(1, pack_length or 1) for _ in record_ids]
    return layout, record_ids, lengths


def count_rows(batch, lengths, pack_length):
    row_count = free_length = 0
    for index in batch:
        if lengths[index] > free_length:
            row_count, free_length = row_count + 1, pack_length or 1
        free_length -= lengths[index]
    return row_count


@pytest.mark.parametrize("drop_last", [False, True])
def test_plan_has_each_record_wholly_or_not_at_all(drop_last):
    for seed in range(300):
        layout, record_ids, lengths = create_random_task(generator := random.Random(seed))
        order = generator.sample(range(len(record_ids)), len(record_ids))
        plan = plan_steps(record_ids, order, layout, lengths=lengths, drop_last=drop_last)
        planned_indexes = [index for step in plan for index in step.list_indexes()]
        planned_records = {record_ids[index] for index in planned_indexes}
        assert planned_records if drop_last else planned_records == set(record_ids), seed
        assert sorted(planned_indexes) == sorted(i for i in order if record_ids[i] in planned_records), seed
        states = ItemStates(record_ids)
        for step_count, step in enumerate(plan, start=1):
            assert len(step.batches) == layout.rank_count
            (batch_count,) = set(map(len, step.batches))
            assert 1 <= batch_count <= layout.accumulation_steps
            for batches in step.batches:
                assert (
                    max(count_rows(batch, lengths, layout.pack_length) for batch in batches)
                    <= layout.batch_size
                )
            states.set_states(step.list_indexes(), State.TRAINED)
            assert step.splits_record == bool(states.list_required_indexes()), seed
            assert sorted(list_split_items(record_ids, plan, step_count)) == states.list_required_indexes(), (
                seed
            )


def test_record_that_fits_into_a_step_is_not_split():
    for seed in range(300):
        layout, record_ids, lengths = create_random_task(random.Random(seed))
        plan = plan_steps(record_ids, range(len(record_ids)), layout, lengths=lengths)
        step_counts = collections.Counter(
            record_id for step in plan for record_id in {record_ids[index] for index in step.list_indexes()}
        )
        for record_id, item_count in collections.Counter(record_ids).items():
            if item_count <= layout.global_batch_size * layout.accumulation_steps:
                assert step_counts[record_id] == 1, seed


def test_records_of_one_item_keep_their_order_in_full_batches():
    plan = plan_steps(range(7), [6, 5, 4, 3, 2, 1, 0], StepLayout(batch_size=2, accumulation_steps=2))
    assert [step.batches for step in plan] == [[[[6, 5], [4, 3]]], [[[2, 1], [0]]]]


def test_later_record_fills_the_room_that_a_whole_record_leaves():
    plan = plan_steps([0, 0, 0, 1, 1, 2, 3, 3], range(8), StepLayout(batch_size=4))
    assert [step.list_indexes() for step in plan] == [[0, 1, 2, 5], [3, 4, 6, 7]]


@pytest.mark.parametrize(("record_count", "planned_count"), [(3, 3), (4, 4), (11, 8)])
def test_drop_last_omits_an_incomplete_batch_unless_it_is_the_only_one(record_count, planned_count):
    layout = StepLayout(batch_size=2, accumulation_steps=3, rank_count=2)
    plan = plan_steps(range(record_count), range(record_count), layout, drop_last=True)
    assert sum(len(step.list_indexes()) for step in plan) == planned_count


def test_item_that_is_longer_than_a_pack_is_refused():
    with pytest.raises(bodega.InputError, match="9 tokens, more than pack_length=8"):
        plan_steps([0], [0], StepLayout(batch_size=1, pack_length=8), lengths=[9])


def test_planner_does_not_import_pytorch():
    code = "import sys, bodega.integrations.batches.planner; sys.exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
