"""An attempt starts at a load, and `submit_weights` takes only a model of the current attempt."""

# ruff: noqa: E402
import contextlib
import copy
import gc
import itertools
import pickle
import weakref
from unittest import mock

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch

import bodega
from bodega.client.training.weight_log import Cause, WeightLog, find_discontinuity
from bodega.integrations.model.weights import edit_weights, start_attempt
from bodega.integrations.pytorch import (
    TaskDataset,
    iter_steps,
    load_weights,
    save_initial_model,
    submit_weights,
)
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel


@pytest.fixture
def task(counting_run):
    with counting_run.create_client() as client:
        yield next(client.iter_tasks())


@pytest.fixture
def model(task):
    load_weights(task, model := CountingModel())
    return model


def train_ten_records(task, model, optimizer=None):
    optimizer = optimizer or torch.optim.SGD(model.parameters(), lr=1)
    for batch in itertools.islice(task.iter_batches(5, auto_mark=False), 2):
        optimizer.zero_grad()
        model([row["id"] for row in batch.rows])["loss"].backward()
        optimizer.step()
        batch.mark_trained()


def train_dataset(task, model, step_count=None, local_parameters=()):
    optimizer = torch.optim.SGD([*model.parameters(), *local_parameters], lr=1)
    steps = iter_steps(TaskDataset(task, lambda row: row["id"]), optimizer, batch_size=5)
    for (ids,) in itertools.islice(steps, step_count):
        model(ids)["loss"].backward()
        optimizer.step()


@pytest.fixture
def check_submission(counting_run, task):
    def check_submission(model, expected_count):
        assert submit_weights(task, model).record_count == expected_count
        trained_ids = task._state.records.split_entries().trained["record_index"].tolist()
        assert counting_run.fetch_counts() == [index in trained_ids for index in range(RECORD_COUNT)]

    return check_submission


def test_reload_makes_the_records_untrained(task, model, check_submission):
    train_ten_records(task, model)
    load_weights(task, model)
    assert task.record_count == 0
    train_ten_records(task, model)
    check_submission(model, 10)


def test_optimizer_of_a_discarded_attempt_is_refused_before_its_step(task, model, check_submission):
    train_ten_records(task, model, optimizer := torch.optim.SGD(model.parameters(), lr=1, momentum=0.5))
    load_weights(task, model)
    with pytest.raises(bodega.InputError, match="create a new optimizer"):
        train_ten_records(task, model, optimizer)
    train_ten_records(task, model)
    check_submission(model, 10)


@pytest.mark.parametrize("is_reference_first", [False, True])
def test_reference_model_changes_no_mark(task, check_submission, is_reference_first):
    model, reference_model = CountingModel(), CountingModel()
    if is_reference_first:
        load_weights(task, reference_model)
    load_weights(task, model)
    for _ in range(3):
        train_ten_records(task, model)
        load_weights(task, reference_model)
    with pytest.raises(bodega.InputError, match="not loaded at the start"):
        submit_weights(task, reference_model)
    reference_model.load_state_dict(model.state_dict())
    check_submission(model, 30)


def test_retry_with_another_model_object_must_be_stated(task, model, check_submission):
    train_ten_records(task, model)
    load_weights(task, new_model := CountingModel())
    train_ten_records(task, new_model)
    with pytest.raises(bodega.InputError, match="restart_attempt"):
        submit_weights(task, new_model)
    with pytest.raises(bodega.InputError, match="restart_attempt"):
        task.submit(weights={"counts": new_model.counts.detach().numpy()})
    start_attempt(task, new_model := CountingModel())
    train_ten_records(task, new_model)
    with pytest.raises(bodega.InputError, match="not loaded at the start"):
        submit_weights(task, model)
    check_submission(new_model, 10)


@pytest.mark.parametrize("is_new_model", [False, True])
def test_new_dataset_after_a_load_has_all_records_again(task, model, check_submission, is_new_model):
    train_dataset(task, model, step_count=2)
    load_weights(task, model := CountingModel() if is_new_model else model)
    train_dataset(task, model)
    check_submission(model, RECORD_COUNT)


@pytest.mark.parametrize("assign", [False, True])
@pytest.mark.parametrize("phase_count", [0, 1])
def test_checkpoint_ends_the_attempt(task, model, check_submission, phase_count, assign):
    checkpoint = {"counts": model.counts.detach() + 0.25}
    for _ in range(phase_count):
        train_ten_records(task, model)
    model.load_state_dict(checkpoint, assign=assign)
    train_ten_records(task, model)
    with pytest.raises(bodega.InputError, match="edit_weights"):
        submit_weights(task, model)
    with pytest.raises(bodega.InputError, match="edit_weights"):
        task.submit({"counts": model.counts.detach().numpy() / 2})
    load_weights(task, model)
    train_ten_records(task, model)
    check_submission(model, 10)


def test_load_for_another_task_ends_the_attempt(counting_cluster, task, model):
    train_ten_records(task, model)
    with counting_cluster.start_run().create_client() as other_client:
        load_weights(next(other_client.iter_tasks()), model)
    with pytest.raises(bodega.InputError, match="another task"):
        submit_weights(task, model)


def test_copy_is_submitted_only_through_the_loaded_model(task, model, check_submission):
    train_ten_records(task, trained_copy := copy.deepcopy(model))
    with pytest.raises(bodega.InputError, match="load_weights was not called"):
        submit_weights(task, trained_copy)
    with pytest.raises(bodega.InputError, match="initial weights unchanged"):
        submit_weights(task, model)
    with edit_weights(task, model):
        model.load_state_dict(trained_copy.state_dict())
    check_submission(model, 10)


@pytest.mark.parametrize(
    "train_phase",
    [
        pytest.param(lambda task, model: train_dataset(task, model, step_count=2), id="iter_steps"),
        pytest.param(
            train_ten_records,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="K300: the copy may be a local critic"
            ),
        ),
    ],
)
@pytest.mark.parametrize("is_copy_first", [False, True])
def test_model_that_lacks_the_steps_of_its_copy_is_refused(task, model, train_phase, is_copy_first):
    for is_copy in (is_copy_first, not is_copy_first):
        train_phase(task, copy.deepcopy(model) if is_copy else model)
    with pytest.raises(bodega.InputError, match="another model object"):
        submit_weights(task, model)


@pytest.mark.parametrize("is_copy_first", [False, True])
def test_steps_of_a_copy_may_be_written_to_the_model(task, model, check_submission, is_copy_first):
    for is_copy in (is_copy_first, not is_copy_first):
        train_dataset(task, trained_model := copy.deepcopy(model) if is_copy else model, step_count=2)
        with edit_weights(task, model):
            model.counts.data.copy_(trained_model.counts)
    check_submission(model, 20)


@pytest.mark.parametrize("is_submitted", [False, True])
def test_checkpoint_of_an_earlier_task_is_refused_in_a_write_through_data(counting_run, is_submitted):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        train_dataset(task, model, step_count=1)
        checkpoint = model.counts.detach().clone()
        train_dataset(task, model, step_count=1)
        if is_submitted:
            submit_weights(task, model)
        load_weights(task := next(client.iter_tasks()), model)
        model.counts.data.copy_(checkpoint)
        train_dataset(task, model)
        with pytest.raises(bodega.InputError, match="checkpoint of another task"):
            submit_weights(task, model)


def test_copy_that_shares_a_local_parameter_with_the_model_is_refused(task, model):
    local_parameters = [torch.nn.Parameter(torch.ones(()))]
    for trained_model in (copy.deepcopy(model), model):
        train_dataset(task, trained_model, 2, local_parameters)
    with pytest.raises(bodega.InputError, match="another model object"):
        submit_weights(task, model)


def test_new_model_may_not_repeat_the_task_from_a_checkpoint(task, model):
    train_dataset(task, model, step_count=2)
    load_weights(task, new_model := CountingModel())
    new_model.counts.data.copy_(model.counts)
    train_dataset(task, new_model)
    with pytest.raises(bodega.InputError, match="checkpoint of another task"):
        submit_weights(task, new_model)


def test_each_attempt_may_repeat_an_edit_of_the_loaded_weights(task, model):
    for _ in range(2):
        load_weights(task, model)
        model.counts.data[:8] += 0.125
        train_dataset(task, model)
    assert submit_weights(task, model).record_count == RECORD_COUNT


def test_steps_on_a_gradient_of_zero_count(task, model):
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    for _ in task.iter_batches():
        (0 * model.counts.sum()).backward()
        optimizer.step()
    assert submit_weights(task, model).record_count == RECORD_COUNT


def test_interrupted_submission_can_be_repeated(task, model, check_submission):
    train_ten_records(task, model)
    with mock.patch("torch.sub", side_effect=KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        submit_weights(task, model)
    check_submission(model, 10)


def test_pickle_of_a_loaded_model_does_not_need_bodega(model):
    assert b"bodega" not in (data := pickle.dumps(model))
    assert not pickle.loads(data).load_state_dict(model.state_dict()).missing_keys


def test_loaded_parameters_can_be_swapped(model):
    """`Module.to` does this to the parameters of an FSDP2 model."""
    torch.utils.swap_tensors(model.counts, torch.nn.Parameter(torch.ones(RECORD_COUNT)))
    assert model.counts.sum() == RECORD_COUNT


def test_task_does_not_keep_a_model_alive(task):
    load_weights(task, model := CountingModel())
    train_ten_records(task, model)
    reference = weakref.ref(model.counts)
    del model
    gc.collect()
    assert reference() is None


def create_block():
    return torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.LayerNorm(8))


def run_step(optimizer, model):
    optimizer.zero_grad()
    (model(torch.randn(4, 8)) - torch.randn(4, 8)).square().mean().backward()
    optimizer.step()


@pytest.fixture
def task_and_blocks(start_new_cluster, tmp_path):
    """The last of the three blocks is frozen."""
    model = torch.nn.Sequential(create_block(), create_block(), create_block().requires_grad_(False))
    save_initial_model(model, tmp_path / "initial.safetensors")
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=tmp_path / "initial.safetensors")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(list("1234")), tmp_path / "state") as client:
        load_weights(task := next(client.iter_tasks()), model)
        yield task, model


def test_batches_may_step_a_local_copy_or_blocks_that_are_frozen_later(task_and_blocks):
    task, model = task_and_blocks
    critic = copy.deepcopy(model)
    optimizer, critic_optimizer = (torch.optim.Adam(module.parameters()) for module in (model, critic))
    for index, _ in enumerate(task.iter_batches(1)):
        model.requires_grad_(False)[index // 2].requires_grad_(True)
        run_step(critic_optimizer if index % 2 else optimizer, torch.nn.Sequential(model, critic))
    assert submit_weights(task, model).record_count == 4


def test_partial_checkpoint_ends_the_attempt_unless_it_has_only_frozen_weights(task_and_blocks):
    task, model = task_and_blocks
    model.load_state_dict(model[2].state_dict(prefix="2."), strict=False)
    assert task._state.records.abandon_reason is None
    model[0].load_state_dict({"0.bias": torch.zeros(8)}, strict=False)
    with pytest.raises(bodega.InputError, match="load_state_dict"):
        submit_weights(task, model)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_model_from_a_torchscript_file_is_trained(task_and_blocks, tmp_path):
    task, model = task_and_blocks
    torch.jit.script(model).save(tmp_path / "model.pt")
    load_weights(task, model := torch.jit.load(tmp_path / "model.pt"))
    optimizer = torch.optim.Adam(model.parameters())
    for _ in task.iter_batches(1):
        run_step(optimizer, model)
    assert submit_weights(task, model).record_count == 4


def test_scalar_that_is_clamped_to_an_earlier_loaded_value_is_no_checkpoint():
    for loaded_value in (0.0, 0.5):
        log = WeightLog([torch.tensor(loaded_value)], is_loaded=True)
        log.finish_step([torch.tensor(-1.0)])
        log.observe_parameters([torch.tensor(0.5 - loaded_value)], Cause.UNDECLARED)
        assert find_discontinuity({log: slice(None)}) is None


def test_rounded_checkpoint_of_another_process_is_refused_after_the_load(task, model):
    model.counts.data += 0.125
    train_dataset(task, model)
    with pytest.raises(bodega.InputError, match=r"most trainable values.*edit_weights"):
        submit_weights(task, model)


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize("load_count", [1, 2])
def test_discarded_weights_are_refused_although_no_step_follows(task, model, is_declared, load_count):
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    train_ten_records(task, model, optimizer)
    batch = next(task.iter_batches(5, auto_mark=False))
    optimizer.zero_grad()
    model([row["id"] for row in batch.rows])["loss"].backward()
    optimizer.step()
    trained_counts = model.counts.detach().clone()
    for _ in range(load_count):
        load_weights(task, model)
        with edit_weights(task, model) if is_declared else contextlib.nullcontext():
            model.counts.data.copy_(trained_counts)
    batch.mark_trained()
    with pytest.raises(bodega.InputError, match="restored after load_weights"):
        submit_weights(task, model)


@pytest.mark.parametrize("is_declared", [False, True])
def test_retry_may_reach_the_discarded_weights_by_the_same_step_and_edit(task, model, is_declared):
    for _ in range(2):
        load_weights(task, model)
        train_dataset(task, model, step_count=2)
        with edit_weights(task, model) if is_declared else contextlib.nullcontext():
            model.counts.data[:2] -= 0.5
    assert submit_weights(task, model).record_count == 10
