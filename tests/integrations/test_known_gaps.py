"""Training loops whose records are still miscounted, and correct loops that are still refused."""

# ruff: noqa: E402
import contextlib
import itertools
import random

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "accelerate")

import torch

import bodega
from bodega.integrations.collation import collate_batch
from bodega.integrations.pytorch import TaskDataset, iter_steps, load_weights, submit_weights
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel, NormalizingModel
from tests.integrations.known_gap import check_gap, expect_gap
from tests.integrations.test_plain_loops import (
    Learner,
    select_checkpoint_without_loading_it,
    train_each_batch,
)
from tests.integrations.test_pytorch import start_task
from tests.integrations.test_step_account import (
    Loop,
    ModelWithoutHooks,
    add_regularizer_pass,
    concatenate_slices,
    move_steps,
    prefetch_after_first_step,
    save_checkpoints,
    submit_repeated_rows,
)

pytestmark = expect_gap


@pytest.fixture
def client(counting_run):
    with counting_run.create_client() as client:
        yield client


def check_done_count(counting_run, submit_update):
    """A refusal by `submit_update` is correct too."""
    done_count = 0
    with contextlib.suppress(bodega.InputError):
        done_count = submit_update().record_count
    trained_count = sum(map(bool, counting_run.fetch_counts()))
    check_gap(done_count == trained_count, f"{done_count} records are done, {trained_count} are trained")


@contextlib.contextmanager
def expect_no_refusal(message):
    try:
        yield
    except bodega.InputError as error:
        check_gap(message not in str(error), str(error))
        raise


def test_constant_loss_is_accepted(client):
    task, learner = next(client.iter_tasks()), Learner()
    for step, batch in enumerate(task.iter_batches(4)):
        if step == 2:
            torch.tensor(0.0, requires_grad=True).backward()
        else:
            learner.compute_gradient(batch.rows)
        learner.apply_gradient()
    with expect_no_refusal("no step with a new gradient"):
        task.submit({"counts": learner.model.counts.detach().numpy()})


def test_decline_of_a_whole_batch_can_be_revoked(client):
    task = next(client.iter_tasks())
    batch, _ = itertools.islice(task.iter_batches(1, auto_mark=False), 2)
    batch.mark_declined()
    Learner().train_rows(batch.rows)
    with expect_no_refusal("declined with its whole batch"):
        task.mark_trained([0])
    assert task.record_count == 1


def test_untokenized_item_that_a_placeholder_replaces_is_left_out():
    def collate_values(values):
        return torch.tensor([value if value > 0 else 0.0 for value in values])

    batch = collate_batch(collate_values, [1.0, -1.0, 2.0], [0, 1, 2])
    check_gap(batch.indexes == [0, 2], f"indexes={batch.indexes}")


def test_text_that_a_shuffling_packer_has_no_room_for_is_left_out():
    def collate_texts(texts):
        random.shuffle(texts)
        return torch.tensor([list("".join(texts).encode())[:4]])

    random.seed(0)
    for _ in range(20):
        batch = collate_batch(collate_texts, list("abcdef"), list(b"abcdef"))
        check_gap(batch.indexes == sorted(batch.data[0].tolist()), f"indexes={batch.indexes}")


def train_first_copy(loop):
    for batches in loop.iter_steps():
        loop.train_steps([batches.copy()[:1]])


def drop_rows_in_loop_body(loop):
    for (ids,) in loop.iter_steps(1):
        loop.train_steps([[ids[1:]]])


@pytest.mark.parametrize("train_task", [train_first_copy, drop_rows_in_loop_body, prefetch_after_first_step])
def test_loop_with_unknown_inputs_covers_only_trained_records(counting_run, client, train_task):
    def submit_update():
        train_task(loop := Loop(client, ModelWithoutHooks))
        return submit_weights(loop.task, loop.model)

    check_done_count(counting_run, submit_update)


@pytest.mark.parametrize("run_backward", [concatenate_slices, add_regularizer_pass])
def test_two_backward_passes_for_three_unknown_inputs_are_accepted(client, run_backward):
    loop = Loop(client, ModelWithoutHooks)
    for batches in loop.iter_steps():
        run_backward(loop, batches)
        with expect_no_refusal("a batch had no backward pass"):
            loop.optimizer.step()


def test_device_wrapper_with_unknown_inputs_may_skip_its_first_step(client):
    loop = Loop(client, ModelWithoutHooks)
    with expect_no_refusal("was read ahead"):
        loop.train_steps(itertools.islice(move_steps(loop.iter_steps(2)), 1, None))


def test_scaled_delta_of_an_earlier_checkpoint_covers_only_its_records(counting_run, client):
    delta = select_checkpoint_without_loading_it(task := next(client.iter_tasks()), Learner()) / 2
    check_done_count(counting_run, lambda: task.submit({"counts": delta.detach().numpy()}))


def skip_one_batch_of_a_step(task, model):
    dataset, optimizer = start_task(task, model)
    for batches in iter_steps(dataset, optimizer, batch_size=5, accumulation_steps=3):
        sum([model(ids)["loss"] for ids in batches][1:]).backward()
        optimizer.step()


def break_before_the_step(task, model):
    for (ids,) in iter_steps(*start_task(task, model), batch_size=5):
        model(ids)
        break


def skip_batches_of_a_plain_loop(task, model):
    load_weights(task, model)
    for batch in task.iter_batches(5):
        model(torch.tensor([row["id"] for row in batch.rows]))
        batch.mark_untrained()


def raise_before_the_step(task, model):
    with contextlib.suppress(torch.OutOfMemoryError):
        for (ids,) in iter_steps(*start_task(task, model), batch_size=5):
            model(ids)
            raise torch.OutOfMemoryError


@pytest.mark.parametrize(
    "train_task",
    [
        skip_one_batch_of_a_step,
        break_before_the_step,
        skip_batches_of_a_plain_loop,
        raise_before_the_step,
    ],
)
def test_statistics_do_not_keep_skipped_batches(client, train_task):
    train_task(task := next(client.iter_tasks()), model := NormalizingModel())
    untrained_count = 5 * int(model.normalization.num_batches_tracked) - task.record_count
    check_gap(untrained_count == 0, f"the statistics have {untrained_count} untrained records")


def test_collator_may_crop_by_a_generator_that_it_creates_in_each_call():
    seeds = itertools.count()

    def collate_items(items):
        generator = random.Random(next(seeds))
        return torch.cat([item[: generator.randint(1, 20)] for item in items])

    with expect_no_refusal("creates no random generator"):
        assert collate_batch(collate_items, list(torch.arange(90).view(3, 30)), [0, 1, 2]).indexes == [
            0,
            1,
            2,
        ]


def test_item_that_a_generator_created_in_each_call_drops_is_left_out():
    seeds = itertools.count()

    def collate_items(items):
        dropped_index = random.Random(next(seeds)).randrange(len(items))
        return torch.stack([item for index, item in enumerate(items) if index != dropped_index])

    with contextlib.suppress(bodega.InputError):
        for _ in range(20):
            batch = collate_batch(collate_items, list(torch.arange(120).view(4, 30)), [0, 30, 60, 90])
            check_gap(batch.indexes == batch.data[:, 0].tolist(), f"indexes={batch.indexes}")


def test_quoted_item_is_left_out_by_a_filter_that_is_not_repeatable():
    padding_counts = itertools.count(1)

    def collate_items(items):
        return torch.tensor([item + [0] * next(padding_counts) for item in items if len(item) > 1])

    batch = collate_batch(collate_items, [[5, 6, 7], [0]], [0, 1])
    check_gap(batch.indexes == [0], f"indexes={batch.indexes}")


@pytest.mark.parametrize("replacements", [[], [[0]], [[5] * 30]], ids=["padding", "filler", "copy"])
def test_filtered_item_is_left_out_by_a_masking_collator_that_is_not_repeatable(replacements):
    mask_indexes = itertools.cycle(range(29))

    def collate_items(items):
        rows = [row for item in items for row in ([item] if len(item) > 2 else replacements)]
        ids = torch.tensor([row + [0] * (64 - len(row)) for row in rows])
        return ids.index_fill(1, torch.tensor(next(mask_indexes)), 4)

    with contextlib.suppress(bodega.InputError):
        batch = collate_batch(collate_items, [[5] * 30, [8, 9]], [0, 1])
        check_gap(batch.indexes == [0], f"indexes={batch.indexes}")


def test_only_item_is_left_out_if_a_filler_without_an_attention_mask_replaces_it():
    def collate_items(items):
        return torch.tensor([item if len(item) == 3 else [0] * 3 for item in items])

    batch = collate_batch(collate_items, [[8, 9]], [0])
    check_gap(batch.indexes == [], f"indexes={batch.indexes}")


def test_packer_with_a_small_remainder_is_refused_at_its_first_batch():
    tokens = []

    def collate_items(items):
        tokens.extend(itertools.chain(*items))
        return torch.tensor([[tokens.pop(0) for _ in range(64)] for _ in range(len(tokens) // 64)])

    with contextlib.suppress(bodega.InputError):
        collate_batch(collate_items, [list(range(65))], [0])
        check_gap(not tokens, f"the packer has kept {len(tokens)} tokens")


def test_packer_may_keep_a_part_of_its_last_item_for_the_next_call():
    tokens = []

    def collate_texts(texts):
        tokens.extend("".join(texts).encode())
        return torch.tensor([tokens.pop(0) for _ in range(len(tokens) // 3 * 3)]).view(-1, 3)

    with expect_no_refusal("keeps no tokens"):
        for _ in range(3):
            assert collate_batch(collate_texts, ["aaaa", "bbbb"], [0, 1]).indexes == [0, 1]


def test_rows_of_a_text_that_the_transform_declines_share_a_task(counting_run, tmp_path):
    rows = [{"text": "declined by the transform", "id": index} for index in range(5)]
    task_count, model = 0, Learner().model
    with bodega.Client(counting_run.credentials, rows, tmp_path) as client:
        for task in client.iter_tasks():
            task_count += 1
            dataset, optimizer = TaskDataset(task, lambda _: None), torch.optim.SGD(model.parameters())
            assert not list(iter_steps(dataset, optimizer, batch_size=1))
    check_gap(task_count <= 2, f"{len(rows)} rows took {task_count} tasks")


@pytest.mark.parametrize("step_count", [0, 1])
def test_copied_checkpoint_of_another_client_is_refused(counting_run, client, step_count):
    loop = Loop(client)
    checkpoint = loop.model.counts.detach() + 1  # It has all records.
    loop.train_steps(itertools.islice(steps := loop.iter_steps(), step_count))
    loop.model.counts.data.copy_(checkpoint)
    loop.train_steps(itertools.islice(steps, 1))
    check_done_count(counting_run, lambda: submit_weights(loop.task, loop.model))


def test_partial_checkpoint_covers_only_its_records(counting_run, client):
    state = save_checkpoints(loop := Loop(client))[1]
    index = (loop.model.counts - state["counts"]).argmax()  # A record of the second step.
    loop.model.counts.data[index] = state["counts"][index]
    check_done_count(counting_run, lambda: submit_weights(loop.task, loop.model))


def test_copied_checkpoint_is_refused_after_its_state_was_evicted(counting_run, client, monkeypatch):
    monkeypatch.setattr("bodega.client.checkpoint_detector._MAX_STATE_COUNT", 1)
    state = save_checkpoints(Loop(client))[1]
    (loop := Loop(client)).model.counts.data.copy_(state["counts"])
    loop.train_steps(itertools.islice(loop.iter_steps(1), 1))
    check_done_count(counting_run, lambda: submit_weights(loop.task, loop.model))


def test_weights_may_be_edited_through_load_state_dict(client):
    loop = Loop(client)
    loop.model.load_state_dict({"counts": loop.model.counts.detach() + 1})
    loop.train_steps(loop.iter_steps())
    with expect_no_refusal("not by load_state_dict"):
        assert loop.submit_and_finish() == RECORD_COUNT


def test_start_from_a_checkpoint_is_refused_without_load_weights(counting_run, client):
    train_each_batch(next(client.iter_tasks()), learner := Learner())
    batch = next((task := next(client.iter_tasks())).iter_batches(4))
    learner.train_rows(batch.rows)
    batch.mark_trained()
    check_done_count(counting_run, lambda: task.submit({"counts": learner.model.counts.detach().numpy()}))


def test_last_record_is_trained_if_drop_last_leaves_only_its_absent_windows(counting_run):
    with counting_run.create_client([0]) as client:
        load_weights((loop := Loop(client)).task, loop.model)
        dataset = TaskDataset(loop.task, split_row=lambda row: [None, None, row["id"]])
        loop.train_steps(iter_steps(dataset, loop.optimizer, batch_size=2, drop_last=True))
        check_gap(loop.task.record_count == 1, "the record is neither trained nor declined")


def test_dropped_rows_are_not_done_if_the_others_are_repeated_up_to_the_batch_size(counting_run, client):
    check_done_count(counting_run, lambda: submit_repeated_rows(client, batch_size=2))


def test_dropped_rows_are_not_done_if_the_first_input_is_a_repeated_mask(counting_run, client):
    def submit_update():
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        model.forward = lambda _, ids: CountingModel.forward(model, ids)
        dataset = TaskDataset(task, lambda row: (torch.ones(4).long(), torch.full([4], row["id"])))
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for (batch,) in iter_steps(dataset, optimizer, batch_size=3):
            (model(*(rows[1:].repeat(2, 1) for rows in batch))["loss"] / 8).backward()
            optimizer.step()
        return submit_weights(task, model)

    check_done_count(counting_run, submit_update)


def test_item_that_is_dropped_at_random_is_left_out_although_its_label_is_uint32():
    def collate_items(items):
        rows = [item for item in random.sample(items, len(items)) if random.random() > 0.2]
        if not rows:
            return None
        ids = torch.tensor([(row["input_ids"] + [0] * 8)[:8] for row in rows])
        return {
            "input_ids": ids.masked_fill((torch.rand(ids.shape) < 0.3) & (ids > 0), 4),
            "attention_mask": (ids > 0).long(),
            "labels": torch.tensor([float(row["label"]) for row in rows]),
            "indexes": torch.tensor([item["index"] for item in items]),
        }

    lengths = (1, 2, 3, 6)
    items = [
        {
            "input_ids": [*range(10 * length, 11 * length)],
            "label": torch.tensor(length, dtype=torch.uint32),
            "index": index,
        }
        for index, length in enumerate(lengths)
    ]
    for seed in range(30):
        random.seed(seed)
        torch.manual_seed(seed)
        batch = collate_batch(collate_items, items, [0, 1, 2, 3])
        check_gap(all(lengths[index] in batch.data["labels"] for index in batch.indexes), f"{seed=}")
