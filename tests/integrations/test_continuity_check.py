# ruff: noqa: E402
"""Callbacks that write to the parameters through `.data`, which changes no version counter."""

import contextlib

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "lightning")

import lightning
import torch
import transformers

import bodega
from bodega.client.training import weight_log
from bodega.integrations.huggingface import train_task
from bodega.integrations.lightning import fit_task
from bodega.integrations.pytorch import edit_weights
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel
from tests.integrations.test_pytorch import ONCE_EACH
from tests.integrations.test_train_model import train_counters

BATCH_SIZE = 9
STEP_COUNT = RECORD_COUNT // BATCH_SIZE


class CountingModule(CountingModel, lightning.LightningModule):
    def training_step(self, batch, batch_index):
        return self(**batch)["loss"]

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1)


@pytest.fixture(autouse=True)
def clear_known_states():
    """An earlier test's cluster has had the same counts, which would be a checkpoint of another task."""
    weight_log._known_states.clear()
    weight_log._unread_logs.clear()


def encode_row(row):
    return {"input_ids": [row["id"]]}


def run_train_model(task, model, after_step, directory):
    return train_counters(task, model, batch_size=BATCH_SIZE, after_step=lambda _: after_step())


def run_train_task(task, model, after_step, directory):
    class StepCallback(transformers.TrainerCallback):
        def on_step_end(self, *arguments, **options):
            after_step()

    options = {"optim": "sgd", "learning_rate": 1, "lr_scheduler_type": "constant", "max_grad_norm": 0}
    options |= {"per_device_train_batch_size": BATCH_SIZE, "num_train_epochs": 1, "save_strategy": "no"}
    args = transformers.TrainingArguments(str(directory), use_cpu=True, **options)
    return train_task(task, model, args, encode_row, callbacks=[StepCallback()])


def run_fit_task(task, model, after_step, directory):
    callback = lightning.pytorch.callbacks.LambdaCallback(on_train_batch_end=lambda *_: after_step())
    trainer = lightning.Trainer(
        max_epochs=1, accelerator="cpu", callbacks=[callback], logger=False, enable_checkpointing=False
    )
    return fit_task(task, model, trainer, encode_row, batch_size=BATCH_SIZE)


@pytest.mark.parametrize("run_connector", [run_train_model, run_train_task, run_fit_task])
@pytest.mark.parametrize("restoring_step_count", [3, STEP_COUNT])
def test_rollback_is_refused_and_a_temporary_swap_is_not(
    counting_run, tmp_path, run_connector, restoring_step_count
):
    def restore_second_step():
        snapshots.append(model.counts.detach().clone())
        if len(snapshots) == restoring_step_count:
            model.counts.data.copy_(snapshots[1])

    def swap_temporarily():
        values, model.counts.data = model.counts.data, snapshots[0]
        model.counts.data = values

    model, snapshots = CountingModule() if run_connector is run_fit_task else CountingModel(), []
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match="with earlier values"):
            run_connector(task, model, restore_second_step, tmp_path)
        assert run_connector(task, model, swap_temporarily, tmp_path).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_rollback_in_lightnings_optimizer_step_is_refused(counting_run, tmp_path):
    class GuardedModule(CountingModule):
        def optimizer_step(self, epoch, batch_index, *arguments, **options):
            counts = self.counts.detach().clone()
            super().optimizer_step(epoch, batch_index, *arguments, **options)
            if batch_index == 2:
                self.counts.data.copy_(counts)

    with counting_run.create_client() as client, pytest.raises(bodega.InputError, match="earlier values"):
        run_fit_task(next(client.iter_tasks()), GuardedModule(), lambda: None, tmp_path)


@pytest.mark.parametrize("is_edit_first", [False, True])
def test_edit_weights_allows_no_rollback_outside_its_context(counting_run, tmp_path, is_edit_first):
    def edit_and_restore():
        snapshots.append(model.counts.detach().clone())
        for is_edit in (is_edit_first, not is_edit_first):
            with edit_weights(task, model) if is_edit else contextlib.nullcontext():
                model.counts.data.copy_(model.counts if is_edit else snapshots[0])

    model, snapshots = CountingModel(), []
    with counting_run.create_client() as client, pytest.raises(bodega.InputError, match="earlier values"):
        run_train_model(task := next(client.iter_tasks()), model, edit_and_restore, tmp_path)


def test_checkpoint_of_an_abandoned_attempt_is_refused(counting_run):
    def save_checkpoint_and_fail(_):
        checkpoints.append(model.counts.detach().clone())
        raise torch.OutOfMemoryError

    @contextlib.contextmanager
    def restore_checkpoint(_):
        model.counts.data.copy_(checkpoints[0])
        yield

    model, checkpoints = CountingModel(), []
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with pytest.raises(torch.OutOfMemoryError):
            train_counters(task, model, after_step=save_checkpoint_and_fail)
        with pytest.raises(bodega.InputError, match="checkpoint of another task"):
            train_counters(task, model, training_context=restore_checkpoint)


@pytest.mark.parametrize("is_declared", [False, True])
def test_edit_weights_allows_a_return_to_an_earlier_state(counting_run, tmp_path, is_declared):
    def keep_first_step():
        snapshots.append(model.counts.detach().clone())
        with edit_weights(task, model) if is_declared else contextlib.nullcontext():
            model.counts.data.copy_(snapshots[0])

    model, snapshots = CountingModel(), []
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with contextlib.nullcontext() if is_declared else pytest.raises(bodega.InputError):
            run_train_model(task, model, keep_first_step, tmp_path)
    assert sum(counting_run.fetch_counts()) == BATCH_SIZE * is_declared


@pytest.mark.parametrize("run_connector", [run_train_model, run_train_task, run_fit_task])
def test_most_values_may_be_written_in_a_forward_pass_but_not_between_steps(
    counting_run, tmp_path, run_connector
):
    def add_one(*_):
        model.counts.data.add_(1)

    model = CountingModule() if run_connector is run_fit_task else CountingModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match=r"most trainable values.*edit_weights"):
            run_connector(task, model, add_one, tmp_path)
        model.register_forward_pre_hook(add_one)
        assert run_connector(task, model, lambda: None, tmp_path).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == [1 + STEP_COUNT] * RECORD_COUNT
