"""A loop over `iter_steps` is exact, or is refused before its step until it states what it has trained."""

# ruff: noqa: E402
import contextlib
import copy
import gc
import itertools
import pickle
import sys
import weakref

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "accelerate")

import torch
from accelerate import Accelerator
from torch.utils.checkpoint import checkpoint

import bodega
from bodega.integrations.model.task_account import get_account
from bodega.integrations.pytorch import (
    TaskDataset,
    copy_weights,
    edit_weights,
    iter_steps,
    load_weights,
    submit_weights,
)
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel, NormalizingModel
from tests.integrations.test_pytorch import ONCE_EACH, compute_gradients, start_task, train_remaining_records
from tests.integrations.test_train_model import ReadCounter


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


@pytest.fixture
def keep_flags_on_device(monkeypatch):
    monkeypatch.setattr("bodega.integrations.own_loop.step_tracker._read_host_flag", lambda flag: flag)


use_normalizing_model = pytest.mark.parametrize("loop", [NormalizingModel], indirect=True)


def copy_batches_first(loop, batches):
    compute_gradients(loop.model, [ids.clone() for ids in batches])


def index_batches(loop, batches):
    compute_gradients(loop.model, (batches[index] for index in range(len(batches))))


def map_tensors_first(loop, batches):
    compute_gradients(loop.model, torch.utils._pytree.tree_map(torch.clone, batches))


def split_batches(loop, batches):
    compute_gradients(loop.model, (chunk for ids in batches for chunk in ids.chunk(2)))


def clear_and_repeat(loop, batches, set_to_none=True):
    compute_gradients(loop.model, batches)
    loop.optimizer.zero_grad(set_to_none)
    compute_gradients(loop.model, batches)


def sum_losses(loop, batches):
    sum(map(loop.compute_loss, batches)).backward()


def concatenate_slices(loop, batches):
    compute_gradients(loop.model, [torch.cat(batches[:2]), torch.cat(batches[2:])])


def skip_first_backward(loop, batches):
    for index, ids in enumerate(batches):
        loss = loop.compute_loss(ids)
        if index:
            loss.backward()


def slice_batches(loop, batches):
    compute_gradients(loop.model, batches[1:])


def sum_two_losses(loop, batches):
    sum_losses(loop, batches[1:])


def zero_and_repeat(loop, batches):
    clear_and_repeat(loop, batches, set_to_none=False)


def clear_before_each_batch(loop, batches, set_to_none=True):
    for ids in batches:
        loop.model.zero_grad(set_to_none)
        loop.compute_loss(ids).backward()


def zero_before_each_batch(loop, batches):
    clear_before_each_batch(loop, batches, set_to_none=False)


def zero_before_step(loop, batches):
    compute_gradients(loop.model, batches)
    loop.optimizer.zero_grad(set_to_none=False)


def fail_during_backward(loop, batches):
    for ids in batches:
        (term := torch.zeros((), requires_grad=True) + 0).register_hook(lambda _: 1 / 0)
        with contextlib.suppress(ZeroDivisionError):
            (term + loop.compute_loss(ids)).backward()


def repeat_after_failure(loop, batches):
    fail_during_backward(loop, batches[:1])
    clear_and_repeat(loop, batches)


def disclaim_trained_batch(loop, batches):
    compute_gradients(loop.model, batches)
    batches.mark_untrained(1)


@pytest.mark.parametrize("has_closure", [False, True])
@pytest.mark.parametrize(
    "run_backward",
    [
        copy_batches_first,
        index_batches,
        map_tensors_first,
        split_batches,
        clear_and_repeat,
        repeat_after_failure,
    ],
)
def test_backward_pass_for_each_batch_needs_no_statement(counting_run, loop, run_backward, has_closure):
    for batches in loop.iter_steps():
        if has_closure:
            loop.optimizer.step(lambda batches=batches: run_backward(loop, batches))
        else:
            run_backward(loop, batches)
            loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize(
    ("run_backward", "skips_first_batch", "merges_batches"),
    [
        (sum_losses, False, True),
        (concatenate_slices, False, True),
        (zero_and_repeat, False, True),
        (skip_first_backward, True, False),
        (slice_batches, True, False),
        (sum_two_losses, True, True),
    ],
)
def test_other_loop_is_refused_until_it_states_its_batches(
    counting_run, loop, run_backward, skips_first_batch, merges_batches
):
    for batches in loop.iter_steps():
        run_backward(loop, batches)
        with pytest.raises(bodega.InputError, match=r"batches\.mark_trained\(\)"):
            loop.optimizer.step()
        if skips_first_batch:
            batches.mark_untrained(0)
        if merges_batches:
            batches.mark_trained()
        loop.optimizer.step()
    assert loop.submit_and_finish() == (30 if skips_first_batch else RECORD_COUNT)
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("has_closure", [False, True])
@pytest.mark.parametrize(
    ("run_backward", "message"),
    [
        (clear_before_each_batch, "cleared between two batches"),
        (zero_before_each_batch, "all set to 0"),
        (zero_before_step, "all set to 0"),
        (fail_during_backward, "left a part of its gradient"),
        (disclaim_trained_batch, "marked as untrained, but a backward pass ran"),
    ],
)
def test_step_with_lost_gradients_is_refused(loop, run_backward, message, has_closure):
    batches, initial_counts = next(steps := loop.iter_steps()), loop.model.counts.tolist()
    closure = (lambda: run_backward(loop, batches)) if has_closure else run_backward(loop, batches)
    with contextlib.closing(steps), pytest.raises(bodega.InputError, match=message):
        loop.optimizer.step(closure=closure)
    assert (loop.task.record_count, loop.model.counts.tolist()) == (0, initial_counts)


@pytest.mark.usefixtures("keep_flags_on_device")
@pytest.mark.parametrize("is_closed", [False, True])
def test_gradients_that_were_zeroed_on_a_device_are_refused_at_the_submission(loop, is_closed):
    zero_before_each_batch(loop, next(steps := loop.iter_steps()))
    loop.optimizer.step()
    if is_closed:
        steps.close()
    for _ in range(2):
        with pytest.raises(bodega.InputError, match="all set to 0"):
            submit_weights(loop.task, loop.model)


def test_gradients_that_are_computed_as_zero_count(loop):
    for batches in loop.iter_steps():
        for ids in batches:
            (loop.compute_loss(ids) - 1).relu().backward()
        loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize(("removed_count", "call_count"), [(1, 1), (1, 2), (5, 1)])
def test_removed_rows_are_refused_before_the_step(loop, removed_count, call_count, is_compiled):
    if is_compiled:
        loop.model = torch.compile(loop.model, backend="eager")
        load_weights(loop.task, loop.model)
    for (ids,) in itertools.islice(loop.iter_steps(1), 1):
        with pytest.raises(bodega.InputError, match="rows, but the step's batches have 5"):
            loop.train_steps([[ids[removed_count:]] * call_count])
    assert loop.task.record_count == 0


def test_rows_may_be_transposed_and_evaluated(counting_run, loop):
    for (ids,) in loop.iter_steps(1):
        with torch.no_grad():
            loop.compute_loss(ids[1:])
        loop.model(input_ids=ids[None])["loss"].backward()
        loop.optimizer.step()
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_ragged_batch_may_be_concatenated(counting_run, loop):
    dataset = TaskDataset(loop.task, lambda row: torch.full([1 + row["id"] % 3], row["id"]))
    for (sequences,) in iter_steps(dataset, loop.optimizer, batch_size=7, collate_fn=list):
        loop.train_steps([[torch.cat(sequences)]])
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == [1 + index % 3 for index in range(RECORD_COUNT)]


def test_backward_pass_after_the_step_is_refused_if_the_rows_are_unknown(loop):
    for (ids,) in itertools.islice(loop.iter_steps(1), 1):
        loop.model.forward(ids[:2])["loss"].backward()
        loop.optimizer.step()
        loop.model.forward(ids[2:])["loss"].backward()
    with pytest.raises(bodega.InputError, match="computed after optimizer"):
        submit_weights(loop.task, loop.model)


@pytest.mark.parametrize("later_step_count", [0, 1])
def test_rollback_in_place_is_refused(loop, later_step_count):
    loop.train_steps(itertools.islice(steps := loop.iter_steps(), 1))
    counts = loop.model.counts.detach().clone()
    loop.train_steps(itertools.islice(steps, 1))
    loop.model.counts.detach().copy_(counts)
    loop.train_steps(itertools.islice(steps, later_step_count))
    with pytest.raises(bodega.InputError, match="written outside an optimizer step"):
        submit_weights(loop.task, loop.model)


def test_restore_in_place_after_a_second_load_is_refused(loop):
    loop.train_steps(itertools.islice(loop.iter_steps(), 1))
    counts = loop.model.counts.detach().clone()
    loop.dataset, loop.optimizer = start_task(loop.task, loop.model)
    loop.model.counts.detach().copy_(counts)
    loop.train_steps(loop.iter_steps())
    with pytest.raises(bodega.InputError, match="written outside an optimizer step"):
        submit_weights(loop.task, loop.model)


def test_retry_from_saved_arrays_is_refused_without_load_weights(loop):
    task, model = next(loop.client.iter_tasks()), CountingModel()
    for step_count in (2, None):
        model.load_state_dict({"counts": torch.zeros(RECORD_COUNT)})
        loop.model, loop.optimizer = model, torch.optim.SGD(model.parameters(), lr=1)
        loop.dataset = TaskDataset(task, lambda row: row["id"])
        loop.train_steps(itertools.islice(loop.iter_steps(), step_count))
    with pytest.raises(bodega.InputError, match="written outside an optimizer step"):
        task.submit({"counts": model.counts.detach().numpy()})


def test_all_weights_may_be_written_inside_edit_weights(counting_run, loop):
    for batches in loop.iter_steps():
        with edit_weights(loop.task, loop.model):
            loop.model.counts.detach().add_(1)
            loop.train_steps([batches])
            loop.model.counts.detach().sub_(1)
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("set_to_none", [False, True])
def test_step_of_a_plain_loop_on_a_stale_gradient_is_refused(loop, set_to_none):
    load_weights(task := next(loop.client.iter_tasks()), loop.model)
    for index, batch in enumerate(task.iter_batches(5)):
        if index != 3:
            loop.optimizer.zero_grad(set_to_none)
            loop.compute_loss([row["id"] for row in batch.rows]).backward()
        torch.nn.utils.clip_grad_norm_(loop.model.parameters(), 100)
        loop.optimizer.step()
    with pytest.raises(bodega.InputError, match="of 5 records"):
        submit_weights(task, loop.model)


class ScriptableModel(CountingModel):
    def forward(self, input_ids):
        return self.counts[input_ids]


@pytest.mark.parametrize("loop", [ScriptableModel], indirect=True)
def test_model_can_be_scripted_during_an_iteration(loop):
    for (ids,) in itertools.islice(loop.iter_steps(1), 1):
        for model in (loop.model, copy.deepcopy(loop.model)):
            assert torch.jit.script(model)(ids).equal(loop.model(ids))
    assert not loop.model._forward_pre_hooks


def prefetch_steps(steps, copy_batches):
    for batches, _ in itertools.pairwise(map(copy_batches, steps)):
        yield batches


@pytest.mark.parametrize("copy_batches", [list, lambda batches: batches], ids=["copied", "same"])
@pytest.mark.parametrize("earlier_step_count", [0, 2])
def test_prefetcher_is_refused_at_its_first_step(counting_run, loop, copy_batches, earlier_step_count):
    loop.train_steps(itertools.islice(steps := loop.iter_steps(1), earlier_step_count))
    with pytest.raises(bodega.InputError, match="read ahead"):
        loop.train_steps(prefetch_steps(steps, copy_batches))
    assert loop.submit_and_finish() == 5 * earlier_step_count
    assert counting_run.fetch_counts() == ONCE_EACH


def test_iteration_may_be_skipped_with_a_statement(counting_run, loop):
    next(steps := loop.iter_steps()).mark_untrained()
    loop.train_steps(steps)
    assert loop.submit_and_finish() == 30
    assert counting_run.fetch_counts() == ONCE_EACH


def test_late_or_ambiguous_statement_is_refused(loop):
    for batches in itertools.islice(loop.iter_steps(), 1):
        with pytest.raises(bodega.InputError, match="from 0 to 2"):
            batches.mark_untrained(3)
        batches.reverse()
        with pytest.raises(bodega.InputError, match="has changed the list"):
            batches.mark_untrained(0)
        loop.train_steps([batches])
        with pytest.raises(bodega.InputError, match=r"before optimizer\.step"):
            batches.mark_untrained()


@pytest.mark.parametrize(("batches", "record_count"), [([[3], [0, 7]], 3), ([], RECORD_COUNT)])
def test_batch_sampler_chooses_the_batches_unless_it_drops_all(counting_run, loop, batches, record_count):
    loop.train_steps(iter_steps(loop.dataset, loop.optimizer, batch_size=5, batch_sampler=batches))
    assert loop.submit_and_finish() == record_count
    assert counting_run.fetch_counts() == ONCE_EACH


def test_record_is_trained_although_the_batch_sampler_selects_only_its_absent_windows(counting_run):
    with counting_run.create_client([0]) as client:
        loop = Loop(client)
        dataset = TaskDataset(loop.task, split_row=lambda row: [None, None, row["id"]])
        loop.train_steps(iter_steps(dataset, loop.optimizer, batch_size=2, batch_sampler=[[0, 1]]))
        assert submit_weights(loop.task, loop.model).record_count == 1


def test_closure_may_zero_the_gradients_of_its_previous_call(loop):
    def compute_loss():
        optimizer.zero_grad(set_to_none=False)
        (loss := (loop.compute_loss(ids) - 3).square()).backward()
        return loss

    optimizer = torch.optim.LBFGS(loop.model.parameters(), max_iter=3)
    for batches in iter_steps(loop.dataset, optimizer, batch_size=RECORD_COUNT):
        (ids,) = batches
        optimizer.step(compute_loss)
    assert loop.task.record_count == RECORD_COUNT


class Normalization(torch.nn.BatchNorm1d):
    """TorchScript keeps only the name of a layer's class."""


@use_normalizing_model
@pytest.mark.parametrize("is_scripted", [False, True])
def test_statistics_have_only_the_batches_of_applied_steps(loop, is_scripted):
    loop.model.normalization.observer = torch.nn.Identity()
    loop.model.normalization.observer.register_buffer("scale", torch.ones(1), persistent=False)
    if is_scripted:
        loop.model.normalization = torch.jit.script(Normalization(1, affine=False, momentum=None))
    scaler, trained_ids = torch.amp.GradScaler("cpu"), []
    for index, (ids,) in enumerate(loop.iter_steps(1)):
        scaler.scale(loop.compute_loss(ids) * (torch.inf if index == 3 else 1)).backward()
        if index == 1:
            continue
        scaler.step(loop.optimizer)
        scaler.update()
        trained_ids += [] if index == 3 else ids.tolist()
    assert (loop.task.record_count, loop.model.normalization.num_batches_tracked) == (35, 7)
    assert loop.model.normalization.running_mean.item() == pytest.approx(sum(trained_ids) / 35)


@use_normalizing_model
@pytest.mark.parametrize("event", ["break", "break with an open generator", "step without a batch"])
def test_statistics_do_not_keep_an_untrained_batch(loop, event):
    loop.train_steps(itertools.islice(steps := loop.iter_steps(), 1))
    skip_first_backward(loop, batches := next(steps))
    if event == "break":
        steps.close()
    elif event == "step without a batch":
        batches.mark_untrained(0)
        loop.optimizer.step()
    assert submit_weights(loop.task, loop.model).accepted
    assert loop.model.normalization.num_batches_tracked == 3


@use_normalizing_model
def test_generator_that_is_closed_during_the_next_task_leaves_its_statistics(loop):
    loop.compute_loss(next(steps := loop.iter_steps())[0])
    loop = Loop(loop.client, lambda: loop.model)
    loop.train_steps(loop.iter_steps())
    batch_count = int(loop.model.normalization.num_batches_tracked)
    steps.close()
    assert loop.model.normalization.num_batches_tracked == batch_count


@use_normalizing_model
@pytest.mark.usefixtures("keep_flags_on_device")
def test_no_step_reads_the_device(counting_run, loop):
    loop.optimizer = torch.optim.SGD(loop.model.parameters(), lr=1, fused=True)
    scaler, steps = torch.GradScaler("cpu"), loop.iter_steps(2)
    with ReadCounter() as counter:
        for index, batches in enumerate(itertools.islice(steps, 4)):
            for ids in batches:
                scaler.scale(loop.compute_loss(ids) * (torch.inf if index == 1 else 1)).backward()
            scaler.step(loop.optimizer)
            scaler.update()
    assert counter.read_count == 0
    assert loop.submit_and_finish() == 30
    assert counting_run.fetch_counts() == ONCE_EACH


def test_compiled_model_is_compiled_once(counting_run, loop):
    torch.compiler.reset()
    loop.model = torch.compile(loop.model, backend="aot_eager", fullgraph=True)
    with torch._dynamo.config.patch(error_on_recompile=True):
        loop.train_steps(loop.iter_steps())
    assert loop.submit_and_finish() == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_model_and_batches_that_are_saved_during_an_iteration_do_not_need_bodega(loop):
    for batches in itertools.islice(loop.iter_steps(), 1):
        assert b"bodega" not in pickle.dumps((loop.model, batches))


@pytest.mark.parametrize("copy_batches", [list, iter])
def test_accelerate_steps_at_the_last_batch_with_reentrant_checkpointing(counting_run, loop, copy_batches):
    def compute_loss(ids):
        factor = torch.tensor(1.5, requires_grad=True)  # Accelerate divides the two terms by 3.
        return checkpoint(lambda factor: factor * loop.compute_loss(ids), factor, use_reentrant=True)

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=3)
    loop.optimizer = accelerator.prepare(loop.optimizer)
    for batches in loop.iter_steps():
        if copy_batches is list:  # Each batch of the copy has two nested backward passes.
            batches.mark_trained()
        for ids in copy_batches(batches):
            with accelerator.accumulate(loop.model):
                accelerator.backward(compute_loss(ids) + compute_loss(ids))
                loop.optimizer.step()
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


@contextlib.contextmanager
def interrupt_connector(line_count):
    """Raise KeyboardInterrupt after the connector has executed `line_count` lines."""
    remaining_counts = itertools.count(line_count, -1)

    def trace_frame(frame, event, _):
        if event == "line" and next(remaining_counts) == 0:
            raise KeyboardInterrupt
        return trace_frame if frame.f_globals.get("__name__", "").startswith("bodega.integrations") else None

    previous_function = sys.gettrace()
    sys.settrace(trace_frame)
    try:
        yield
    finally:
        sys.settrace(previous_function)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_keyboard_interrupt_leaves_an_exact_or_refused_update_and_a_usable_model(
    counting_run, loop, monkeypatch
):
    async def check_update(_):
        assert (loop.model.counts - initial_counts).sum() == loop.task.record_count, line_count

    initial_counts = loop.model.counts.detach().clone()
    monkeypatch.setattr(loop.task._state, "submit", check_update)
    for line_count in itertools.count(0, 5):
        steps = iter_steps(loop.dataset, loop.optimizer, batch_size=1, accumulation_steps=2, sampler=range(4))
        try:
            with interrupt_connector(line_count):
                loop.train_steps(steps)
            is_interrupted = False
        except KeyboardInterrupt:
            is_interrupted = True
            with contextlib.suppress(bodega.InputError):
                submit_weights(loop.task, loop.model)
        loop.compute_loss([0]).backward()
        loop.dataset, loop.optimizer = start_task(loop.task, loop.model)
        if not is_interrupted:
            break
    monkeypatch.undo()
    assert line_count > 500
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


def test_load_weights_clears_the_gradients(loop):
    loop.compute_loss([0]).backward()
    load_weights(next(loop.client.iter_tasks()), loop.model)
    assert loop.model.counts.grad is None


def train_with_local_parameter(loop):
    """Return the delta after each step."""
    loop.initial_counts = loop.model.counts.detach().clone()
    loop.local_parameter = torch.nn.Parameter(torch.ones(1))
    loop.optimizer.add_param_group({"params": [loop.local_parameter]})
    deltas = []
    for batches in loop.iter_steps():
        (sum(map(loop.compute_loss, batches)) + loop.local_parameter.sum()).backward()
        batches.mark_trained()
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


@pytest.mark.parametrize("is_first_loop_open", [False, True])
def test_two_loops_of_a_task_may_share_an_optimizer(counting_run, loop, is_first_loop_open):
    first_steps = iter_steps(loop.dataset, loop.optimizer, batch_size=10, sampler=range(20))
    loop.train_steps(itertools.islice(first_steps, 1 if is_first_loop_open else None))
    trained_count = loop.task.record_count
    if is_first_loop_open:
        next(first_steps)  # This iteration has no step.
    indexes = range(trained_count, RECORD_COUNT)
    loop.train_steps(iter_steps(loop.dataset, loop.optimizer, batch_size=5, sampler=indexes))
    assert submit_weights(loop.task, loop.model).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_interleaved_loops_with_one_optimizer_are_refused(loop):
    loops = (
        iter_steps(loop.dataset, loop.optimizer, batch_size=5, sampler=indexes)
        for indexes in (range(10), range(10, 20))
    )
    with pytest.raises(bodega.InputError, match="one after the other"):
        loop.train_steps([torch.cat([*first, *second])] for first, second in zip(*loops, strict=True))
    with pytest.raises(bodega.InputError, match="one after the other"):
        submit_weights(loop.task, loop.model)


def test_finished_loops_leave_no_finalizer_although_their_generators_stay_open(loop):
    generators = []
    for _ in range(5):
        generators.append(iter_steps(loop.dataset, loop.optimizer, batch_size=1))
        next(generators[-1])
        loop.dataset, loop.optimizer = start_task(loop.task, loop.model)
    assert len(get_account(loop.task).loop_finalizers) <= 1


def test_loop_may_load_and_restore_its_weights_after_a_skipped_fused_step(loop):
    optimizer = torch.optim.SGD(loop.model.parameters(), lr=1, fused=True)
    scaler = torch.GradScaler("cpu")
    for step_index, (ids,) in enumerate(iter_steps(loop.dataset, optimizer, batch_size=5)):
        scaler.scale(loop.compute_loss(ids) * (1 if step_index else torch.inf)).backward()
        scaler.step(optimizer)
        scaler.update()
        if step_index == 0:
            trained_weights = copy.deepcopy(loop.model.state_dict())
            with edit_weights(loop.task, loop.model):
                copy_weights(loop.task.load_model(as_reference=True), loop.model)
                loop.model.load_state_dict(trained_weights)
    assert loop.submit_and_finish() == RECORD_COUNT - 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K300: the model's input is not observed")
def test_row_that_a_loop_removes_while_it_bypasses_the_model_is_not_done(counting_run, loop):
    with contextlib.suppress(bodega.InputError):
        for (ids,) in loop.iter_steps(1):
            (-loop.model.counts[ids[1:]].sum()).backward()
            loop.optimizer.step()
        assert submit_weights(loop.task, loop.model).record_count == sum(counting_run.fetch_counts())
