"""A loop over `iter_steps` makes exactly the records done that its submitted weights contain."""

# ruff: noqa: E402
import contextlib
import copy
import gc
import itertools
import pickle
import weakref

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "accelerate")

import torch
from accelerate import Accelerator
from torch.utils.checkpoint import checkpoint
from torch.utils.data import default_collate

import bodega
from bodega.integrations.pytorch import TaskDataset, iter_steps, load_weights, submit_weights
from bodega.integrations.task_account import get_account
from tests.cluster.commands import wait_until
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel, NormalizingModel
from tests.integrations.test_pytorch import ONCE_EACH, compute_gradients, start_task, train_remaining_records


class ModelWithoutHooks(CountingModel):
    """Its inputs are unknown to the client, as in a loop that changes their values or calls submodules."""

    __call__ = CountingModel.forward


class Loop:
    """The first task of a client, which has all records."""

    def __init__(self, client, create_model=CountingModel):
        self.client, self.model, self.task = client, create_model(), next(client.iter_tasks())
        self.dataset, self.optimizer = start_task(self.task, self.model)

    def iter_steps(self, accumulation_steps=3):
        return iter_steps(self.dataset, self.optimizer, batch_size=5, accumulation_steps=accumulation_steps)

    def compute_loss(self, ids):
        return self.model(ids)["loss"]

    def train_steps(self, steps):
        for batches in steps:
            compute_gradients(self.model, batches)
            self.optimizer.step()

    def submit_and_finish(self):
        record_count = submit_weights(self.task, self.model).record_count
        train_remaining_records(self.client)
        return record_count


@pytest.fixture
def loop(counting_run, request):
    with counting_run.create_client() as client:
        yield Loop(client, getattr(request, "param", CountingModel))


use_both_models = pytest.mark.parametrize("loop", [CountingModel, ModelWithoutHooks], indirect=True)


def sum_losses(loop, batches):
    sum(map(loop.compute_loss, batches)).backward()


def copy_batches_first(loop, batches):
    compute_gradients(loop.model, [ids.clone() for ids in batches])


def index_batches(loop, batches):
    compute_gradients(loop.model, (batches[index] for index in range(len(batches))))


def split_batches(loop, batches):
    compute_gradients(loop.model, (chunk for ids in batches for chunk in ids.chunk(2)))


def clear_and_repeat(loop, batches):
    compute_gradients(loop.model, batches)
    loop.optimizer.zero_grad(set_to_none=False)
    compute_gradients(loop.model, batches)


def repeat_whole_list(loop, batches):
    clear_and_repeat(loop, [torch.cat(batches)])


def map_tensors_first(loop, batches):
    compute_gradients(loop.model, torch.utils._pytree.tree_map(torch.clone, batches))


def sum_losses_per_slice(loop, batches):
    sum_losses(loop, batches[:2])
    sum_losses(loop, batches[2:])


def sum_losses_of_copies(loop, batches):
    sum_losses(loop, [ids.clone() for ids in batches])


def checkpoint_concatenated_copies(loop, batches):
    ids, factor = torch.cat([ids.clone() for ids in batches]), torch.ones((), requires_grad=True)
    checkpoint(lambda factor: factor * loop.compute_loss(ids), factor, use_reentrant=True).backward()


def skip_first_backward(loop, batches):
    for index, ids in enumerate(batches):
        loss = loop.compute_loss(ids)
        if index:
            loss.backward()


def sum_two_losses(loop, batches):
    sum([*map(loop.compute_loss, batches)][:2]).backward()


@use_both_models
@pytest.mark.parametrize("has_closure", [False, True])
@pytest.mark.parametrize(
    ("run_backward", "record_count"),
    [
        (sum_losses, 45),
        (sum_losses_per_slice, 45),
        (sum_losses_of_copies, 45),
        (checkpoint_concatenated_copies, 45),
        (copy_batches_first, 45),
        (index_batches, 45),
        (split_batches, 45),
        (clear_and_repeat, 45),
        (repeat_whole_list, 45),
        (map_tensors_first, 45),
        (skip_first_backward, 30),
        (sum_two_losses, 30),
    ],
)
def test_batches_with_a_gradient_count(counting_run, loop, run_backward, record_count, has_closure):
    for batches in loop.iter_steps():
        if has_closure:
            loop.optimizer.step(lambda batches=batches: run_backward(loop, batches))
        else:
            run_backward(loop, batches)
            loop.optimizer.step()
    assert loop.submit_and_finish() == record_count
    assert counting_run.fetch_counts() == ONCE_EACH


def skip_first_batch(loop, batches):
    compute_gradients(loop.model, itertools.islice(batches, 1, None))


def slice_batches(loop, batches):
    compute_gradients(loop.model, batches[1:])


def run_backward_for_first_copy(loop, batches, backward_index=0):
    for index, ids in enumerate([ids.clone() for ids in batches]):
        loss = loop.compute_loss(ids)
        if index == backward_index:
            loss.backward()


def run_backward_for_last_copy(loop, batches):
    run_backward_for_first_copy(loop, batches, backward_index=2)


def zero_before_each_batch(loop, batches):
    for ids in batches:
        loop.optimizer.zero_grad(set_to_none=False)
        loop.compute_loss(ids).backward()


def zero_before_step(loop, batches):
    compute_gradients(loop.model, batches)
    loop.optimizer.zero_grad(set_to_none=False)


def fail_during_backward(loop, batches):
    for ids in batches:
        (term := torch.zeros((), requires_grad=True) + 0).register_hook(lambda _: 1 / 0)
        with contextlib.suppress(ZeroDivisionError):
            (term + loop.compute_loss(ids)).backward()


@pytest.mark.parametrize(
    ("loop", "run_backward", "message"),
    [
        (ModelWithoutHooks, skip_first_batch, "a batch had no backward pass"),
        (ModelWithoutHooks, slice_batches, "a batch had no backward pass"),
        (ModelWithoutHooks, run_backward_for_first_copy, "a batch had no backward pass"),
        (ModelWithoutHooks, run_backward_for_last_copy, "a batch had no backward pass"),
        (CountingModel, zero_before_each_batch, "cleared between two batches"),
        (CountingModel, zero_before_step, "all were set to 0"),
        (CountingModel, fail_during_backward, "left a part of its gradient"),
    ],
    indirect=["loop"],
)
def test_step_with_an_unattributable_loss_is_refused(loop, run_backward, message):
    steps = loop.iter_steps()
    run_backward(loop, next(steps))
    with pytest.raises(bodega.InputError, match=message):
        loop.optimizer.step()
    assert loop.task.record_count == 0


def concatenate_slices(loop, batches):
    compute_gradients(loop.model, [torch.cat(batches[:2]), torch.cat(batches[2:])])


def add_regularizer_pass(loop, batches):
    sum_losses_of_copies(loop, batches)
    (0 * loop.model.counts.square().mean()).backward()


def run_forward_for_first_copy(loop, batches):
    compute_gradients(loop.model, [ids.clone() for ids in batches][:1])


def discard_later_losses_of_copies(loop, batches):
    loss, *_ = map(loop.compute_loss, batches.copy())
    loss.backward()


def bypass_model_for_some_rows(loop, batches):
    for ids in batches:
        (loop.compute_loss(ids[1:]) + loop.model.forward(ids[:1])["loss"]).backward()


def reuse_input_buffer(loop, batches):
    buffer = torch.empty_like(batches[0])
    compute_gradients(loop.model, map(buffer.copy_, batches.copy()[1:]))


@pytest.mark.parametrize(
    ("run_backward", "record_count"),
    [
        (concatenate_slices, 45),
        (add_regularizer_pass, 45),
        (bypass_model_for_some_rows, 45),
        (skip_first_batch, 30),
        (slice_batches, 30),
        (reuse_input_buffer, 30),
        (run_backward_for_first_copy, 15),
        (run_backward_for_last_copy, 15),
        (run_forward_for_first_copy, 15),
        (discard_later_losses_of_copies, 15),
    ],
)
def test_batches_that_reach_the_model_count(counting_run, loop, run_backward, record_count):
    for batches in loop.iter_steps():
        run_backward(loop, batches)
        loop.optimizer.step()
    assert loop.submit_and_finish() == record_count
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize(
    ("batch_size", "collate_fn"), [(1, default_collate), (5, default_collate), (5, torch.stack)]
)
def test_rows_that_the_loop_body_drops_are_declined(counting_run, loop, batch_size, collate_fn):
    load_weights(loop.task, loop.model)
    dataset = TaskDataset(loop.task, lambda row: torch.tensor([row["id"], 0]))
    for (tokens,) in iter_steps(dataset, loop.optimizer, batch_size=batch_size, collate_fn=collate_fn):
        loop.train_steps([[tokens[tokens[:, 0] % 3 > 0, :-1]]])
    assert loop.submit_and_finish() == 30
    assert counting_run.fetch_counts() == [index % 3 > 0 for index in range(RECORD_COUNT)]


def test_dropped_rows_are_declined_with_shifted_labels_and_two_calls(counting_run, loop):
    load_weights(loop.task, loop.model)
    dataset = TaskDataset(loop.task, lambda row: torch.tensor([row["id"], 100]))
    for (tokens,) in iter_steps(dataset, loop.optimizer, batch_size=5):
        for _ in range(2):
            (loop.model(tokens[1:, :-1], labels=tokens[1:, 1:])["loss"] / 2).backward()
        loop.optimizer.step()
    assert loop.submit_and_finish() == sum(counting_run.fetch_counts()) == 36


@pytest.mark.parametrize("first_input", ["labels", "ids"])
def test_dropped_rows_are_declined_if_the_label_is_the_first_field(counting_run, loop, first_input):
    load_weights(loop.task, loop.model)
    loop.model.forward = lambda ids, labels: CountingModel.forward(loop.model, ids)
    dataset = TaskDataset(loop.task, lambda row: {"labels": -1 - row["id"] % 2, "ids": row["id"]})
    for (batch,) in iter_steps(dataset, loop.optimizer, batch_size=5):
        loop.model(**{name: batch[name][1:] for name in (first_input, *batch)})["loss"].backward()
        loop.optimizer.step()
    assert loop.submit_and_finish() == sum(counting_run.fetch_counts()) == 36


def test_dropped_row_of_an_unknown_item_is_refused_if_the_label_is_the_first_field(loop):
    def collate_ids(ids):
        return torch.ones(len(ids)), torch.tensor(sorted(ids))[:, None]

    ((_, ids),) = next(
        steps := iter_steps(loop.dataset, loop.optimizer, batch_size=5, collate_fn=collate_ids)
    )
    with contextlib.closing(steps), pytest.raises(bodega.InputError, match="1 of the 5 rows"):
        loop.train_steps([[ids[1:]]])


def test_late_prefetcher_is_refused_if_the_label_is_the_first_field(loop):
    load_weights(loop.task, loop.model)
    loop.dataset = TaskDataset(loop.task, lambda row: (-1, row["id"]))
    steps = ([ids for _, ids in batches] for batches in loop.iter_steps(1))
    loop.train_steps(itertools.islice(steps, 1))
    with pytest.raises(bodega.InputError, match="read ahead"):
        loop.train_steps(prefetch_steps(steps, list))


@pytest.mark.parametrize("names", [("image", "ids"), ("prompt", "image")])
def test_row_counts_without_its_optional_field(loop, names):
    load_weights(loop.task, loop.model)
    loop.model.forward = lambda *_: -loop.model.counts.mean()
    dataset = TaskDataset(loop.task, lambda row: {"ids": row["id"], "image": 100 + row["id"], "prompt": -1})
    for (batch,) in iter_steps(dataset, loop.optimizer, batch_size=5):
        loop.model(*(batch[name][name == "image" :] for name in names)).backward()
        loop.optimizer.step()
    assert loop.task.record_count == RECORD_COUNT


def test_batch_sampler_chooses_the_batches(counting_run, loop):
    loop.train_steps(iter_steps(loop.dataset, loop.optimizer, batch_size=5, batch_sampler=[[3], [0, 7]]))
    assert loop.submit_and_finish() == 3
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("loop", [NormalizingModel], indirect=True)
def test_statistics_have_only_the_batches_of_applied_steps(loop):
    scaler, trained_ids = torch.amp.GradScaler("cpu"), []
    for index, (ids,) in enumerate(loop.iter_steps(1)):
        loss = loop.compute_loss(ids)
        if index == 1:
            continue
        scaler.scale(loss * (torch.inf if index == 3 else 1)).backward()
        scaler.step(loop.optimizer)
        scaler.update()
        trained_ids += [] if index == 3 else ids.tolist()
    assert (loop.task.record_count, loop.model.normalization.num_batches_tracked) == (35, 7)
    assert loop.model.normalization.running_mean.item() == pytest.approx(sum(trained_ids) / 35)


@pytest.mark.parametrize("loop", [NormalizingModel], indirect=True)
def test_loop_that_is_closed_after_a_recalibration_leaves_the_statistics(loop):
    loop.compute_loss(next(steps := loop.iter_steps())[0])
    torch.optim.swa_utils.update_bn([torch.tensor([7, 9])], loop.model)
    steps.close()
    assert loop.model.normalization.running_mean == 8


class ScriptableModel(CountingModel):
    def forward(self, input_ids):
        return self.counts[input_ids]


def test_model_can_be_scripted_during_an_iteration(counting_run):
    with counting_run.create_client() as client:
        loop = Loop(client, ScriptableModel)
        for (ids,) in itertools.islice(loop.iter_steps(1), 1):
            for model in (loop.model, copy.deepcopy(loop.model)):
                assert torch.jit.script(model)(ids).equal(loop.model(ids))


def test_dropped_row_of_an_unknown_item_is_refused(loop):
    def collate_ids(ids):
        return torch.tensor(sorted(ids))[:, None]

    (ids,) = next(steps := iter_steps(loop.dataset, loop.optimizer, batch_size=5, collate_fn=collate_ids))
    with contextlib.closing(steps), pytest.raises(bodega.InputError, match="1 of the 5 rows"):
        loop.train_steps([[ids[1:]]])


@pytest.mark.parametrize("batch_size", [1, 2, 3])
def test_last_time_step_of_a_time_major_batch_may_be_omitted(counting_run, loop, batch_size):
    def collate_ids(ids):
        return torch.tensor([ids, [100] * len(ids)])

    for (tokens,) in iter_steps(loop.dataset, loop.optimizer, batch_size=batch_size, collate_fn=collate_ids):
        loop.train_steps([[tokens[:-1]]])
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_compiled_model_may_sum_the_losses_of_copies_and_is_compiled_once(counting_run, loop):
    torch.compiler.reset()
    loop.model = torch.compile(loop.model, backend="aot_eager", fullgraph=True)
    with torch._dynamo.config.patch(error_on_recompile=True):
        for batches in loop.iter_steps():
            sum_losses_of_copies(loop, batches)
            loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_model_that_is_saved_during_an_iteration_does_not_need_bodega(loop):
    for (ids,) in loop.iter_steps(1):
        assert b"bodega" not in (data := pickle.dumps(loop.model))
        assert pickle.loads(data)(ids) == copy.deepcopy(loop.model)(ids) == loop.model(ids)
    assert not loop.model._forward_hooks


def test_gradients_that_are_computed_as_zero_count(loop):
    for batches in loop.iter_steps():
        for ids in batches:
            (loop.compute_loss(ids) - 1).relu().backward()
        loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT


def prefetch_steps(steps, copy_batches):
    for batches, _ in itertools.pairwise(map(copy_batches, steps)):
        yield batches


@use_both_models
@pytest.mark.parametrize("copy_batches", [list, lambda batches: batches], ids=["copied", "same"])
def test_prefetcher_is_refused_at_its_first_step(loop, copy_batches):
    with pytest.raises(bodega.InputError, match="read ahead"):
        loop.train_steps(itertools.islice(prefetch_steps(loop.iter_steps(1), copy_batches), 2))
    assert submit_weights(loop.task, loop.model).rejection == "no_records"


@use_both_models
def test_prefetcher_around_another_wrapper_is_refused(loop):
    steps = (batches for batches in loop.iter_steps(1))
    with pytest.raises(bodega.InputError, match="read ahead"):
        loop.train_steps(itertools.islice(prefetch_steps(steps, list), 2))


@use_both_models
def test_step_on_a_copy_of_the_previous_batches_is_refused(loop):
    previous_batches = None
    for batches in itertools.islice(loop.iter_steps(1), 2):
        if previous_batches:
            with pytest.raises(bodega.InputError, match="read ahead"):
                loop.train_steps([previous_batches])
        previous_batches = list(batches)


def prefetch_after_first_step(loop):
    loop.train_steps(itertools.islice(steps := loop.iter_steps(2), 1))
    loop.train_steps(prefetch_steps(steps, list))


def test_prefetcher_that_starts_after_the_first_step_is_refused(counting_run, loop):
    with pytest.raises(bodega.InputError, match="read ahead"):
        prefetch_after_first_step(loop)
    assert loop.submit_and_finish() == 10
    assert counting_run.fetch_counts() == ONCE_EACH


def move_steps(steps):
    for batches in steps:
        yield [ids.clone() for ids in batches]


@pytest.mark.parametrize(
    ("loop", "wrap_steps"),
    [
        (CountingModel, iter),
        (CountingModel, move_steps),
        (CountingModel, lambda steps: (batches for batches in steps)),
        (ModelWithoutHooks, iter),
        (ModelWithoutHooks, lambda steps: (batches for batches in steps)),
    ],
    indirect=["loop"],
)
def test_first_iteration_may_be_skipped(counting_run, loop, wrap_steps):
    for index, (ids,) in enumerate(wrap_steps(loop.iter_steps(1))):
        if index:
            loop.compute_loss(ids).backward()
            loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT - 5
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("copy_batches", [list, iter])
def test_accelerate_steps_at_the_last_batch_with_reentrant_checkpointing(counting_run, loop, copy_batches):
    def compute_loss(ids):
        factor = torch.tensor(1.5, requires_grad=True)  # Accelerate divides the two terms by 3.
        return checkpoint(lambda factor: factor * loop.compute_loss(ids), factor, use_reentrant=True)

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=3)
    loop.optimizer = accelerator.prepare(loop.optimizer)
    for batches in loop.iter_steps():
        for ids in copy_batches(batches):
            with accelerator.accumulate(loop.model):
                accelerator.backward(compute_loss(ids) + compute_loss(ids))
                loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("later_step_count", [0, 1])
def test_restored_checkpoint_is_refused_until_the_task_is_trained_again(counting_run, loop, later_step_count):
    loop.train_steps(itertools.islice(steps := loop.iter_steps(), 1))
    state = copy.deepcopy(loop.model.state_dict())
    loop.train_steps(itertools.islice(steps, 1))
    loop.model.load_state_dict(state)
    loop.train_steps(itertools.islice(steps, later_step_count))
    with pytest.raises(bodega.InputError, match="load_state_dict"):
        submit_weights(loop.task, loop.model)
    loop.dataset, loop.optimizer = start_task(loop.task, loop.model)
    loop.train_steps(loop.iter_steps())
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def load_state(loop, state):
    loop.model.load_state_dict(state)


def copy_state(loop, state):
    loop.model.counts.data.copy_(state["counts"])


def save_checkpoints(loop):
    """Train 20 records in two steps, and return the state before each step."""
    states = []
    for batches in itertools.islice(loop.iter_steps(2), 2):
        states.append(copy.deepcopy(loop.model.state_dict()))
        loop.train_steps([batches])
    return states


def start_next_version(counting_run, loop):
    submit_weights(loop.task, loop.model)
    counting_run.fetch_counts()  # Waits for the aggregation.
    wait_until(lambda: Loop(loop.client).task.model_version > loop.task.model_version)
    return Loop(loop.client)


def test_each_task_may_edit_the_same_version_in_place(counting_run, loop):
    for _ in range(2):
        loop = Loop(loop.client)
        loop.model.counts.data += 0.5
        loop.train_steps(loop.iter_steps())
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == [1.5] * RECORD_COUNT


def test_dataset_can_be_trained_again_after_load_weights(counting_run, loop):
    loop.train_steps(itertools.islice(loop.iter_steps(), 2))
    load_weights(loop.task, loop.model)
    loop.optimizer = torch.optim.SGD(loop.model.parameters(), lr=1)
    loop.train_steps(loop.iter_steps())
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_rows_of_finished_tasks_are_freed(counting_run):
    model, accounts = CountingModel(), weakref.WeakSet()
    with counting_run.create_client() as client:
        for task in client.iter_tasks(5):
            dataset, optimizer = start_task(task, model)
            accounts.add(get_account(task))
            for batches in iter_steps(dataset, optimizer, batch_size=5):
                compute_gradients(model, batches)
                optimizer.step()
            submit_weights(task, model)
        gc.collect()
        assert list(accounts) == [get_account(task)]


def test_batches_and_optimizer_are_freed_without_garbage_collection(loop, request):
    def collate_ids(ids):
        references.append(weakref.ref(batch := torch.tensor(ids)))
        return batch

    request.addfinalizer(gc.enable)
    gc.disable()
    loop.optimizer = torch.optim.SGD(loop.model.parameters(), lr=1)
    references = [weakref.ref(loop.optimizer)]
    loop.train_steps(iter_steps(loop.dataset, loop.optimizer, batch_size=5, collate_fn=collate_ids))
    del loop.optimizer
    assert [reference for reference in references if reference() is not None] == []


def test_reference_model_can_be_loaded_but_not_submitted(counting_run, loop):
    loop.train_steps(loop.iter_steps())
    load_weights(loop.task, reference_model := CountingModel())
    with pytest.raises(bodega.InputError, match="not loaded at the start"):
        submit_weights(loop.task, reference_model)
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_weights_may_be_clipped_between_steps(counting_run, loop):
    loop.optimizer.param_groups[0]["lr"] = 2
    max_counts = loop.model.counts.detach() + 1
    for batches in loop.iter_steps():
        loop.train_steps([batches])
        loop.model.counts.data.clamp_(max=max_counts)
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_interrupted_step_is_refused(loop):
    class FailingOptimizer(torch.optim.SGD):
        def step(self):
            loop.model.counts.data[0] += 1
            raise torch.OutOfMemoryError

    loop.train_steps(itertools.islice(loop.iter_steps(), 1))
    loop.optimizer = FailingOptimizer(loop.model.parameters())
    with pytest.raises(torch.OutOfMemoryError):
        loop.train_steps(iter_steps(loop.dataset, loop.optimizer, batch_size=1, sampler=[RECORD_COUNT - 1]))
    with pytest.raises(bodega.InputError, match="interrupted an optimizer step"):
        submit_weights(loop.task, loop.model)


def test_load_weights_clears_the_gradients(loop):
    loop.compute_loss([0]).backward()
    load_weights(next(loop.client.iter_tasks()), loop.model)
    assert loop.model.counts.grad is None


def test_record_that_has_left_the_source_is_refused_before_its_step(counting_run, tmp_path):
    path = tmp_path / "records.jsonl"
    path.write_text(
        "".join(f'{{"text": "withdrawn {index}", "id": {index}}}\n' for index in range(RECORD_COUNT))
    )
    with bodega.Client(counting_run.credentials, [path], tmp_path / "state") as client:
        next(steps := Loop(client).iter_steps())
        path.write_text("")
        with pytest.raises(bodega.InputError, match=r"records\.jsonl"):
            next(steps)


def submit_repeated_rows(client, batch_size):
    """Drop the first row of each batch, and pass the others twice with their equal masks."""

    def encode_row(row):
        return {"input_ids": torch.full([4], row["id"]), "attention_mask": torch.ones(4).long()}

    load_weights(task := next(client.iter_tasks()), model := CountingModel())
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    for (batch,) in iter_steps(
        TaskDataset(task, encode_row), optimizer, batch_size=batch_size, drop_last=True
    ):
        inputs = {name: rows[1:].repeat(2, 1) for name, rows in batch.items()}
        (model(**inputs)["loss"] / 8).backward()
        optimizer.step()
    return submit_weights(task, model)


def test_dropped_rows_are_not_done_if_the_others_are_repeated(counting_run):
    with counting_run.create_client() as client:
        assert submit_repeated_rows(client, 3).record_count == sum(counting_run.fetch_counts()) == 30


@pytest.mark.parametrize("repeat_count", [1, 2])
@pytest.mark.parametrize("other_input", [{"attention_mask": torch.ones(2).long()}, {"labels": 1}])
def test_dropped_row_is_not_done_if_its_tokens_equal_another_input(counting_run, other_input, repeat_count):
    with counting_run.create_client([1, 2, 3]) as client:
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        model.forward = lambda input_ids, **_: CountingModel.forward(model, input_ids[:, -1])
        # Each row starts with token 1, which is also the label.
        dataset = TaskDataset(task, lambda row: {"input_ids": torch.tensor([1, row["id"]]), **other_input})
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for (batch,) in iter_steps(dataset, optimizer, batch_size=3):
            is_kept = batch["input_ids"][:, -1] != 1
            inputs = {name: torch.cat([rows[is_kept]] * repeat_count) for name, rows in batch.items()}
            (model(**inputs)["loss"] / repeat_count).backward()
            optimizer.step()
        assert submit_weights(task, model).record_count == sum(counting_run.fetch_counts()) == 2


def test_rows_of_a_batch_may_be_split_among_the_arguments_of_a_call(counting_run, loop):
    loop.model.forward = lambda *parts: CountingModel.forward(loop.model, torch.cat(parts))
    for (ids,) in iter_steps(loop.dataset, loop.optimizer, batch_size=9):
        loop.model(*ids.chunk(3))["loss"].backward()
        loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("loop", [NormalizingModel], indirect=True)
def test_statistics_of_a_scripted_layer_have_only_the_batches_of_applied_steps(loop):
    layer = loop.model.normalization = torch.jit.script(loop.model.normalization)
    trained_ids = []
    for step_index, (ids,) in enumerate(loop.iter_steps(1)):
        loop.compute_loss(ids).backward()
        if step_index % 2:
            loop.optimizer.step()
            trained_ids += ids.tolist()
    assert layer.num_batches_tracked == 4
    assert float(layer.running_mean) == pytest.approx(sum(trained_ids) / len(trained_ids))


@pytest.mark.parametrize("loop", [NormalizingModel], indirect=True)
def test_skipped_step_restores_a_batch_norm_whose_child_module_has_buffers(loop):
    loop.model.normalization.observer = torch.nn.Identity()
    loop.model.normalization.observer.register_buffer("scale", torch.ones(1), persistent=False)
    for (ids,) in loop.iter_steps(1):
        loop.compute_loss(ids)
    assert loop.model.normalization.num_batches_tracked == 0


def train_with_local_parameter(loop):
    """Return the delta after each step."""
    loop.initial_counts = loop.model.counts.detach().clone()
    loop.local_parameter = torch.nn.Parameter(torch.ones(1))
    loop.optimizer.add_param_group({"params": [loop.local_parameter]})
    deltas = []
    for batches in loop.iter_steps():
        (sum(map(loop.compute_loss, batches)) + loop.local_parameter.sum()).backward()
        loop.optimizer.step()
        deltas.append((loop.model.counts.detach() - loop.initial_counts).numpy())
    return deltas


def test_exact_retry_may_have_a_new_local_parameter(loop):
    for local_parameter in [torch.nn.Parameter(torch.ones(1)) for _ in range(2)]:
        loop.dataset, loop.optimizer = start_task(loop.task, loop.model)
        loop.optimizer.add_param_group({"params": [local_parameter]})
        loop.train_steps(loop.iter_steps())
    assert submit_weights(loop.task, loop.model).record_count == RECORD_COUNT


def test_model_beside_a_local_parameter_may_be_reset_before_its_delta_is_submitted(loop):
    *_, counts = train_with_local_parameter(loop)
    loop.model.counts.data.copy_(loop.initial_counts)
    assert loop.task.submit({"counts": counts}).record_count == RECORD_COUNT


def resume_discarded_attempt(loop):
    loop.train_steps(itertools.islice(loop.iter_steps(), 1))
    state = copy.deepcopy(loop.model.state_dict())
    loop.dataset, loop.optimizer = start_task(loop.task, loop.model)
    loop.model.load_state_dict(state)
    loop.train_steps(loop.iter_steps())
    return copy.deepcopy(loop.model)


def train_with_new_optimizer(loop, indexes):
    loop.optimizer = torch.optim.SGD([loop.model.counts, head := torch.nn.Parameter(torch.ones(1))], lr=1)
    for (ids,) in iter_steps(loop.dataset, loop.optimizer, batch_size=5, sampler=indexes):
        (loop.compute_loss(ids) + head.sum()).backward()
        loop.optimizer.step()


def roll_back_between_optimizers(loop):
    initial_state = copy.deepcopy(loop.model.state_dict())
    train_with_new_optimizer(loop, range(5))
    loop.model.load_state_dict(initial_state)
    loop.first_optimizer = loop.optimizer
    train_with_new_optimizer(loop, range(5, RECORD_COUNT))
    return loop.model


def copy_between_optimizers(loop):
    train_with_new_optimizer(loop, range(5))
    model, loop.first_optimizer = copy.deepcopy(loop.model), loop.optimizer
    train_with_new_optimizer(loop, range(5, RECORD_COUNT))
    return model


@pytest.mark.parametrize(
    "train_model", [resume_discarded_attempt, roll_back_between_optimizers, copy_between_optimizers]
)
def test_weights_with_other_steps_than_the_marked_ones_are_refused(loop, train_model):
    model = train_model(loop)
    with pytest.raises(bodega.InputError, match="load_weights"):
        submit_weights(loop.task, model)


def test_two_passes_with_an_optional_first_input_cover_every_row(counting_run):
    def encode_row(row):
        return {
            "image": torch.full([3], float(row["id"])),
            "prompt": torch.tensor([500, 501]),
            "label": row["id"],
        }

    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        model.forward = lambda images, prompts: model.counts.repeat(len(prompts), 1)
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for (batch,) in iter_steps(TaskDataset(task, encode_row), optimizer, batch_size=5):
            logits = sum(model(batch["image"][1:], batch["prompt"]) for _ in range(2))
            (-logits.gather(1, batch["label"][:, None]).sum() / 2).backward()
            optimizer.step()
        assert submit_weights(task, model).record_count == RECORD_COUNT
