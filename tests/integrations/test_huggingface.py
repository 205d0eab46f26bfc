# ruff: noqa: E402
import dataclasses
import inspect
import itertools
import re

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate")

import torch
from accelerate import Accelerator
from torch.overrides import TorchFunctionMode
from transformers import (
    Seq2SeqTrainingArguments,
    Trainer,
    TrainerCallback,
    TrainingArguments,
    default_data_collator,
)

import bodega
from bodega.integrations.batches.collation import CollatedBatch
from bodega.integrations.huggingface import train_task
from bodega.integrations.pytorch import DeclaredBatch, TaskDataset, iter_steps, load_weights, submit_weights
from bodega.integrations.transformers_trainer import trainer_options, trainer_plan
from bodega.integrations.transformers_trainer.task_trainer import TaskTrainer
from bodega.integrations.transformers_trainer.trainer_isolation import copy_arguments
from tests.integrations.counting import RECORD_COUNT, open_counting_cluster
from tests.integrations.counting_model import CountingModel, NormalizingModel

ONCE_EACH = [1] * RECORD_COUNT


@pytest.fixture
def create_arguments(tmp_path):
    """Return a function for arguments under which a step adds 1 to the counter of each of its records."""
    defaults = {
        "num_train_epochs": 1,
        "per_device_train_batch_size": 4,
        "optim": "sgd",
        "learning_rate": 1,
        "lr_scheduler_type": "constant",
        "max_grad_norm": 0,
        "save_strategy": "no",
        "use_cpu": True,
        "disable_tqdm": True,
    }
    return lambda arguments_class=TrainingArguments, **options: arguments_class(
        tmp_path, **defaults | options
    )


def encode_row(row):
    return {"input_ids": [row["id"]], "labels": [0], "unused_text": row["text"]}


class LabelledModel(CountingModel):
    accepts_loss_kwargs = True  # Trainer then does not divide the loss by the accumulation steps.

    def forward(self, input_ids, labels, **_):
        return super().forward(input_ids)


def train_remaining_records(client, args, model=None, **options):
    model = model or LabelledModel()
    return [train_task(task, model, args, encode_row, **options) for task in client.iter_tasks(22)]


@pytest.mark.parametrize(
    "options",
    [
        {"gradient_accumulation_steps": 3, "dataloader_num_workers": 2, "dataloader_drop_last": True},
        {"max_steps": 2},
        {"max_steps": 1000},
        {"num_train_epochs": 0.5, "train_sampling_strategy": "group_by_length"},
        {"eval_strategy": "steps", "eval_steps": 1},
        {"train_sampling_strategy": "batch_rebalance", "gradient_accumulation_steps": 5},
        {
            "train_sampling_strategy": "batch_rebalance",
            "gradient_accumulation_steps": 5,
            "dataloader_drop_last": True,
        },
    ],
    ids=lambda options: ",".join(f"{name}={value}" for name, value in options.items()),
)
def test_each_record_is_trained_once(counting_run, create_arguments, options):
    eval_dataset = [{"input_ids": [0], "labels": [0]}]
    with counting_run.create_client() as client:
        results = train_remaining_records(client, create_arguments(**options), eval_dataset=eval_dataset)
    assert counting_run.fetch_counts() == ONCE_EACH
    assert sum(result.record_count for result in results) == RECORD_COUNT


def test_stop_during_accumulation_counts_only_applied_steps(counting_run, create_arguments):
    class StopCallback(TrainerCallback):
        def on_substep_end(self, args, state, control, **_):
            control.should_training_stop = state.global_step == 1

    args = create_arguments(per_device_train_batch_size=1, gradient_accumulation_steps=3)
    model = LabelledModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        assert train_task(task, model, args, encode_row, callbacks=[StopCallback()]).record_count == 3
        train_remaining_records(client, args, model)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_training_stops_when_the_lease_is_lost(counting_run, create_arguments):
    step_numbers = []

    class ExpiryCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            step_numbers.append(state.global_step)
            counting_run.expire_session(task)

    args = create_arguments(per_device_train_batch_size=1)
    model = LabelledModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        result = train_task(task, model, args, encode_row, callbacks=[ExpiryCallback()])
        assert (step_numbers, result.rejection) == ([1], "session_expired")
        train_remaining_records(client, args, model)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_mixed_precision_leaves_the_model_unwrapped(counting_run, create_arguments):
    model = LabelledModel()
    with counting_run.create_client() as client:
        train_remaining_records(client, create_arguments(bf16=True), model)
    assert counting_run.fetch_counts() == ONCE_EACH
    assert model.forward.__func__ is LabelledModel.forward


def test_fifth_task_has_the_settings_of_the_first(counting_run, create_arguments):
    class PrecisionModel(LabelledModel):
        def forward(self, input_ids, labels, **_):
            self.has_autocast = torch.is_autocast_enabled("cpu")
            return super().forward(input_ids, labels)

    class SettingsCallback(TrainerCallback):
        def on_train_end(self, args, state, control, optimizer, **_):
            rates = [group["lr"] for group in optimizer.param_groups]
            settings.append((model.has_autocast, rates, args.gradient_accumulation_steps))

    model, settings = PrecisionModel(), []
    args = create_arguments(bf16=True, accelerator_config={"gradient_accumulation_kwargs": {"num_steps": 2}})
    options = {
        "optimizer_cls_and_kwargs": (torch.optim.SGD, {"params": [{"params": model.parameters(), "lr": 1}]}),
        "callbacks": [SettingsCallback()],
    }
    with counting_run.create_client() as client:
        for task in client.iter_tasks(RECORD_COUNT // 5):
            train_task(task, model, args, encode_row, **options)
    assert settings == [(True, [1], 2)] * 5
    assert counting_run.fetch_counts() == ONCE_EACH


def add_gradient_scaler(monkeypatch):
    """fp16=True creates one only on a GPU."""
    initialize_accelerator = Accelerator.__init__

    def initialize_with_scaler(self, *args, **kwargs):
        initialize_accelerator(self, *args, **kwargs)
        self.scaler = torch.amp.GradScaler("cpu")

    monkeypatch.setattr(Accelerator, "__init__", initialize_with_scaler)


def test_only_a_record_that_fails_at_a_tasks_initial_weights_is_declined(
    counting_run, create_arguments, monkeypatch
):
    def add_overflow(gradient):
        return gradient * (torch.nan if gradient[7] or (gradient[8] and not is_probed()) else 1)

    def is_probed():
        return any(0 < result.record_count < 4 for result in results)

    add_gradient_scaler(monkeypatch)
    model, results = LabelledModel(), []
    model.counts.register_hook(add_overflow)
    with counting_run.create_client(range(5, 9)) as client:
        for task in client.iter_tasks():
            results += [train_task(task, model, create_arguments(per_device_train_batch_size=4), encode_row)]
        assert client.get_statistics().declined_record_count == 1
    assert counting_run.fetch_counts() == [index in (5, 6, 8) for index in range(RECORD_COUNT)]


@pytest.mark.parametrize("fused", [False, True])
@pytest.mark.parametrize("max_records", [4, 22])
def test_steps_skipped_by_the_gradient_scaler_do_not_count(
    counting_run, create_arguments, monkeypatch, fused, max_records
):
    """The initial scale of 65,536 overflows float16, so the first step of every task is skipped."""
    add_gradient_scaler(monkeypatch)
    model = LabelledModel()
    model.counts.register_hook(lambda gradient: gradient.half().float())
    optimizer = (torch.optim.SGD, {"lr": 1, "fused": fused})
    with counting_run.create_client() as client:
        for task in client.iter_tasks(max_records):
            result = train_task(
                task, model, create_arguments(), encode_row, optimizer_cls_and_kwargs=optimizer
            )
            assert result.accepted
    assert counting_run.fetch_counts() == ONCE_EACH


def test_options_that_repeat_or_discard_steps_are_refused(counting_run, create_arguments):
    model = LabelledModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        for name, value in {
            "num_train_epochs": 3,
            "load_best_model_at_end": True,
            "auto_find_batch_size": True,
            "enable_jit_checkpoint": True,
            "resume_from_checkpoint": "checkpoint-5",
            "optim": "galore_adamw_layerwise",
            "train_sampling_strategy": "weighted",
        }.items():
            with pytest.raises(bodega.InputError, match=f"{name}={value!r}"):
                train_task(task, model, create_arguments(**{name: value}), encode_row)
        for name in ("fsdp", "deepspeed", "parallelism_config"):
            setattr(args := create_arguments(), name, True)  # The constructor needs their libraries or GPUs.
            with pytest.raises(bodega.InputError, match=f"{name}=True"):
                train_task(task, model, args, encode_row)
        with pytest.raises(bodega.InputError, match="nor Trainer takes tokenizer"):
            train_task(task, model, create_arguments(), encode_row, tokenizer=None)
        optimizers = (torch.optim.AdamW(model.parameters()), None)
        with pytest.raises(bodega.InputError, match="does not take optimizers"):
            train_task(task, model, create_arguments(), encode_row, optimizers=optimizers)


@pytest.fixture(scope="module")
def fractional_cluster(tmp_path_factory):
    """Fractions in the shared cluster's counters would make later differences inexact."""
    with open_counting_cluster(tmp_path_factory.mktemp("fractional")) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "options",
    [
        {"warmup_steps": 1},
        {"warmup_steps": 0.03, "gradient_accumulation_steps": 8},
        {"warmup_steps": 500, "lr_scheduler_type": "cosine"},
        {"warmup_steps": 2, "lr_scheduler_type": "constant_with_warmup", "max_steps": 1},
    ],
    ids=str,
)
def test_every_step_of_a_warmup_changes_the_model(fractional_cluster, create_arguments, options):
    counting_run = fractional_cluster.start_run()
    with counting_run.create_client() as client:
        train_remaining_records(client, create_arguments(**{"lr_scheduler_type": "linear"} | options))
    counts = counting_run.fetch_counts()
    assert min(counts) > 0.1
    assert max(counts) == pytest.approx(1, abs=1e-4)


def test_tasks_have_different_random_draws(counting_run, create_arguments):
    model, draws = LabelledModel(), []
    model.register_forward_pre_hook(lambda *_: draws.append(torch.rand(1, dtype=torch.float64).item()))
    with counting_run.create_client() as client:
        train_remaining_records(client, create_arguments(), model)
    assert len(set(draws)) == len(draws) >= RECORD_COUNT / 4


@pytest.mark.parametrize("options", [{}, {"max_steps": 1}, {"dataloader_drop_last": True}], ids=str)
def test_each_window_is_trained_once(counting_run, create_arguments, options):
    def split_row(row):
        return [encode_row(row)] * (1 + row["id"] % 6)

    with counting_run.create_client() as client:
        for task in client.iter_tasks(22):
            assert train_task(
                task, LabelledModel(), create_arguments(**options), split_row=split_row
            ).accepted
    assert counting_run.fetch_counts() == [1 + index % 6 for index in range(RECORD_COUNT)]


def test_optimizer_prepared_by_accelerate(counting_run):
    accelerator, model = Accelerator(cpu=True), CountingModel()
    with counting_run.create_client() as client:
        for task in client.iter_tasks(22):
            load_weights(task, model)
            optimizer = accelerator.prepare(torch.optim.SGD(model.parameters(), lr=1))
            for (ids,) in iter_steps(TaskDataset(task, lambda row: row["id"]), optimizer, batch_size=4):
                accelerator.backward(model(ids)["loss"])
                optimizer.step()
            submit_weights(task, model)
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("accumulation_steps", [2, 3])
def test_accumulation_by_accelerate_stays_aligned_after_a_short_step(counting_run, accumulation_steps):
    accelerator, model = Accelerator(cpu=True, gradient_accumulation_steps=3), CountingModel()
    with counting_run.create_client() as client:
        for task in client.iter_tasks(14):
            load_weights(task, model)
            optimizer = accelerator.prepare(torch.optim.SGD(model.parameters(), lr=3))
            dataset = TaskDataset(task, lambda row: row["id"])
            for batches in iter_steps(
                dataset, optimizer, batch_size=2, accumulation_steps=accumulation_steps
            ):
                for ids in batches:
                    with accelerator.accumulate(model):
                        accelerator.backward(model(ids)["loss"])
                        optimizer.step()
                        optimizer.zero_grad()
            assert submit_weights(task, model).record_count == len(dataset)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_accelerate_unscales_the_gradients_once_in_every_task(counting_run, monkeypatch):
    accelerator, model = Accelerator(cpu=True), CountingModel()
    # Accelerate enables FP16 only on a GPU.
    monkeypatch.setattr(Accelerator, "mixed_precision", "fp16")
    accelerator.scaler, accelerator.native_amp = torch.amp.GradScaler("cpu"), True
    with counting_run.create_client() as client:
        for task in client.iter_tasks(RECORD_COUNT // 5):
            load_weights(task, model)
            optimizer = accelerator.prepare(torch.optim.SGD(model.parameters(), lr=1))
            for (ids,) in iter_steps(TaskDataset(task, lambda row: row["id"]), optimizer, batch_size=4):
                accelerator.backward(model(ids)["loss"])
                accelerator.clip_grad_norm_(model.parameters(), 100)
                optimizer.step()
            submit_weights(task, model)
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("has_new_model", [False, True])
@pytest.mark.parametrize("failing_call", [1, 4])
def test_retry_after_an_error_trains_the_whole_task(
    counting_run, create_arguments, failing_call, has_new_model
):
    def run_out_of_memory(*_):
        if next(call_numbers) == failing_call:
            raise torch.OutOfMemoryError

    model, call_numbers = LabelledModel(), itertools.count(1)
    model.register_forward_pre_hook(run_out_of_memory)
    options = {"split_row": lambda row: [encode_row(row)] * (row.pop("id") % 3)}
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with pytest.raises(torch.OutOfMemoryError):
            train_task(task, model, create_arguments(), **options)
        train_task(task, LabelledModel() if has_new_model else model, create_arguments(), **options)
        assert task._state.records.token_count == RECORD_COUNT
    assert counting_run.fetch_counts() == [index % 3 for index in range(RECORD_COUNT)]


def create_callback(event, action):
    """Return a callback that calls `action` at the second `event`."""
    event_numbers, callback = itertools.count(1), TrainerCallback()
    setattr(callback, event, lambda *_, **__: action() if next(event_numbers) == 2 else None)
    return callback


@pytest.mark.parametrize("event", ["on_pre_optimizer_step", "on_optimizer_step", "on_step_end"])
def test_exception_of_a_callback_abandons_the_attempt(counting_run, create_arguments, event):
    model, callback = LabelledModel(), create_callback(event, lambda: 1 / 0)
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with pytest.raises(ZeroDivisionError):
            train_task(task, model, create_arguments(), encode_row, callbacks=[callback])
        with pytest.raises(bodega.InputError, match="interrupted by ZeroDivisionError"):
            submit_weights(task, model)
        train_remaining_records(client, create_arguments())
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("set_to_none", [False, True])
@pytest.mark.parametrize("event", ["on_substep_end", "on_pre_optimizer_step"])
def test_batches_whose_gradients_a_callback_clears_are_trained_later(
    counting_run, create_arguments, event, set_to_none
):
    model, args = LabelledModel(), create_arguments(gradient_accumulation_steps=2)
    callback = create_callback(event, lambda: model.zero_grad(set_to_none))
    with counting_run.create_client() as client:
        train_remaining_records(client, args, model, callbacks=[callback])
    assert counting_run.fetch_counts() == ONCE_EACH


def test_collator_that_drops_items_must_declare_them(counting_run, create_arguments):
    def collate_items(items):
        kept = [position for position, item in enumerate(items) if item["input_ids"][0] % 5 == 0]
        data = default_data_collator([items[position] for position in kept]) if kept else None
        return DeclaredBatch(data, kept, declined=set(range(len(items))) - set(kept))

    with counting_run.create_client() as client:
        with pytest.raises(bodega.InputError, match="DeclaredBatch"):
            train_remaining_records(
                client, create_arguments(), data_collator=lambda items: default_data_collator(items[1:])
            )
        results = train_remaining_records(client, create_arguments(), data_collator=collate_items)
    assert sum(result.record_count for result in results) == RECORD_COUNT // 5
    assert counting_run.fetch_counts() == [index % 5 == 0 for index in range(RECORD_COUNT)]


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"train_sampling_strategy": "group_by_length"},
        {"train_sampling_strategy": "batch_rebalance"},
        {"accelerator_config": {"dispatch_batches": True}},
    ],
    ids=str,
)
def test_transform_may_leave_out_whole_batches_of_an_accumulated_step(
    counting_run, create_arguments, options
):
    def encode_row(row):
        return dict.fromkeys(["input_ids", "labels"], torch.tensor([row["id"]])) if row["id"] % 3 else None

    args = create_arguments(per_device_train_batch_size=1, gradient_accumulation_steps=4, **options)
    with counting_run.create_client() as client:
        assert train_task(next(client.iter_tasks()), LabelledModel(), args, encode_row).record_count == 30
        assert next(client.iter_tasks(), None) is None
    assert counting_run.fetch_counts() == [index % 3 > 0 for index in range(RECORD_COUNT)]


def test_dispatched_batch_may_have_fewer_rows_than_items(counting_run, create_arguments):
    def flatten_items(items):
        return {name: tensor.view(1, -1) for name, tensor in default_data_collator(items).items()}

    args = create_arguments(accelerator_config={"dispatch_batches": True})
    with counting_run.create_client() as client:
        train_remaining_records(client, args, data_collator=flatten_items)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_statistics_have_only_the_batches_of_applied_steps(counting_run, create_arguments):
    class SkippingCallback(TrainerCallback):
        def on_pre_optimizer_step(self, args, state, control, **_):
            if state.global_step == 1:
                model.zero_grad()

        def on_substep_end(self, args, state, control, **_):
            control.should_training_stop = state.global_step == 3

    model, args = NormalizingModel(), create_arguments(gradient_accumulation_steps=2)
    with counting_run.create_client() as client:
        result = train_task(
            next(client.iter_tasks()), model, args, encode_row, callbacks=[SkippingCallback()]
        )
    assert (result.record_count, model.normalization.num_batches_tracked) == (16, 4)


def split_into_windows(row):
    return [encode_row(row)] * (1 + row["id"] % 6)


ONCE_PER_WINDOW = [1 + index % 6 for index in range(RECORD_COUNT)]


@pytest.mark.parametrize("event", ["on_step_begin", "on_substep_end", "on_step_end", "on_log"])
def test_early_stop_finishes_the_split_record(counting_run, create_arguments, event):
    def request_stop(args, state, control, **_):
        control.should_training_stop = state.global_step >= 7

    callback, begin_steps = TrainerCallback(), []
    setattr(callback, event, request_stop)
    callback.on_train_begin = lambda args, state, control, **_: begin_steps.append(state.global_step)
    args = create_arguments(per_device_train_batch_size=1, gradient_accumulation_steps=2, logging_steps=1)
    with counting_run.create_client() as client:
        results = [
            train_task(task, LabelledModel(), args, split_row=split_into_windows, callbacks=[callback])
            for task in client.iter_tasks()
        ]
    assert len(begin_steps) == len(results) > 5
    assert counting_run.fetch_counts() == ONCE_PER_WINDOW


@pytest.mark.parametrize("fused", [False, True])
def test_skipped_step_leaves_no_record_partly_trained(counting_run, create_arguments, monkeypatch, fused):
    add_gradient_scaler(monkeypatch)
    model, batch_numbers = LabelledModel(), itertools.count(1)
    model.counts.register_hook(lambda gradient: gradient if next(batch_numbers) % 7 else gradient + torch.inf)
    args = create_arguments(per_device_train_batch_size=2, gradient_accumulation_steps=2)
    optimizer = (torch.optim.SGD, {"lr": 1, "fused": fused})
    with counting_run.create_client() as client:
        for task in client.iter_tasks():
            train_task(task, model, args, split_row=split_into_windows, optimizer_cls_and_kwargs=optimizer)
    assert counting_run.fetch_counts() == ONCE_PER_WINDOW


def test_pass_after_the_end_of_the_schedule_has_a_learning_rate(
    fractional_cluster, create_arguments, monkeypatch
):
    add_gradient_scaler(monkeypatch)
    model, batch_numbers = LabelledModel(), itertools.count()
    model.counts.register_hook(lambda gradient: gradient if next(batch_numbers) else gradient + torch.inf)
    args = create_arguments(per_device_train_batch_size=1, lr_scheduler_type="linear")
    options = {"optimizer_cls_and_kwargs": (torch.optim.SGD, {"lr": 1, "fused": True})}
    counting_run = fractional_cluster.start_run()
    with counting_run.create_client([1]) as client:
        train_task(next(client.iter_tasks()), model, args, split_row=split_into_windows, **options)
    assert counting_run.fetch_counts()[1] == pytest.approx(0.5 + 1)


def test_steps_read_no_more_tensor_values_than_in_trainer(counting_run, create_arguments, monkeypatch):
    class ReadCounter(TorchFunctionMode, TrainerCallback):
        """Counts the reads of scalars, which on a GPU would each wait for the device."""

        read_count = 0

        def __torch_function__(self, function, types, arguments=(), options=None):
            if function.__name__ in ("item", "tolist", "numpy", "__bool__", "__float__", "__int__"):
                self.read_count += arguments[0].ndim == 0
            return function(*arguments, **options or {})

        def on_pre_optimizer_step(self, args, state, control, **_):
            read_counts.append(self.read_count)
            self.read_count = 0

    add_gradient_scaler(monkeypatch)
    args, read_counts = create_arguments(), []
    items = [encode_row({"id": index, "text": ""}) for index in range(RECORD_COUNT)]
    with counting_run.create_client() as client, ReadCounter() as counter:
        train_task(next(client.iter_tasks()), LabelledModel(), args, encode_row, callbacks=[counter])
        task_counts, read_counts = read_counts, []
        Trainer(LabelledModel(), args, train_dataset=items, callbacks=[counter]).train()
    assert task_counts[1:] == read_counts[1:]
    assert min(read_counts) > 0


def test_subclass_fields_need_the_trainer_that_reads_them(counting_run, create_arguments):
    @dataclasses.dataclass
    class ScaledArguments(TrainingArguments):
        loss_factor: int = 3

    class ScalingTrainer(Trainer):
        def compute_loss(self, *arguments, **options):
            return super().compute_loss(*arguments, **options) * self.args.loss_factor

    class SamplingTrainer(ScalingTrainer):
        def _get_train_sampler(self, train_dataset=None):
            return [0]

    class FilteringTrainer(ScalingTrainer):
        def __init__(self, train_dataset, **options):
            super().__init__(train_dataset=[train_dataset[0]], **options)

    class CastingTrainer(ScalingTrainer):
        def __init__(self, model, **options):
            super().__init__(model.bfloat16(), **options)

    args = create_arguments(ScaledArguments)
    with counting_run.create_client() as client:
        for trainer_class, message in {
            None: "loss_factor",
            SamplingTrainer: "SamplingTrainer._get_train_sampler",
            FilteringTrainer: "replaced its train_dataset",
            CastingTrainer: "dtypes",
        }.items():
            with pytest.raises(bodega.InputError, match=message):
                train_remaining_records(client, args, trainer_class=trainer_class)
        train_remaining_records(client, args, trainer_class=ScalingTrainer)
    assert counting_run.fetch_counts() == [3] * RECORD_COUNT


def test_sequence_to_sequence_arguments_need_no_trainer_class(counting_run, create_arguments):
    with counting_run.create_client() as client:
        train_remaining_records(client, create_arguments(Seq2SeqTrainingArguments))
    assert counting_run.fetch_counts() == ONCE_EACH


def test_packed_items_are_trained_once(counting_run, create_arguments):
    class PackedModel(LabelledModel):
        def forward(self, input_ids, labels, **_):
            return super().forward(labels[labels >= 0], labels)

    def encode_tokens(row):
        return {"input_ids": [row["id"]] * (2 + row["id"] % 6)}

    args = create_arguments(
        per_device_train_batch_size=2, gradient_accumulation_steps=2, eval_strategy="epoch"
    )
    eval_dataset = [{"input_ids": [1] * 20}]
    with counting_run.create_client() as client:
        for task in client.iter_tasks(22):
            train_task(task, PackedModel(), args, encode_tokens, pack_length=8, eval_dataset=eval_dataset)
    assert counting_run.fetch_counts() == ONCE_PER_WINDOW


def test_connector_handles_every_field_that_the_replaced_methods_read():
    """Persistent workers matter only from the second epoch."""
    methods = (Trainer._get_dataloader, Trainer._get_train_sampler, Trainer.set_initial_training_values)
    read_names, handled_names = (
        set(re.findall(r"\bargs\.(\w+)", "".join(map(inspect.getsource, sources))))
        for sources in (methods, (trainer_options, trainer_plan))
    )
    assert read_names - handled_names == {"dataloader_persistent_workers"}


class SkippingTrainer(Trainer):
    def training_step(self, model, inputs, *arguments):
        is_last_batch = self.accelerator.sync_gradients
        return torch.zeros(()) if is_last_batch else super().training_step(model, inputs, *arguments)


class ClearingTrainer(Trainer):
    def compute_loss(self, model, *arguments, **options):
        model.zero_grad()
        return super().compute_loss(model, *arguments, **options)


class DetachingTrainer(Trainer):
    def compute_loss(self, *arguments, **options):
        return super().compute_loss(*arguments, **options).detach().requires_grad_()


@pytest.mark.parametrize("trainer_class", [SkippingTrainer, ClearingTrainer, DetachingTrainer])
def test_training_step_that_loses_a_gradient_is_refused(counting_run, create_arguments, trainer_class):
    args = create_arguments(gradient_accumulation_steps=2)
    with counting_run.create_client() as client:
        with pytest.raises(bodega.InputError, match="training_step has"):
            train_remaining_records(client, args, trainer_class=trainer_class)
        train_remaining_records(client, args)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_schedule_free_options_that_cannot_train_a_task_are_refused(create_arguments):
    trainer_options.validate_arguments(create_arguments(optim="schedule_free_adamw"), 1)
    with pytest.raises(bodega.InputError, match="optim='schedule_free_radam'"):
        trainer_options.validate_arguments(create_arguments(optim="schedule_free_radam"), 1)
    with pytest.raises(bodega.InputError, match="eval_strategy='epoch'"):
        trainer_options.validate_arguments(
            create_arguments(optim="schedule_free_sgd", eval_strategy="epoch"), 1
        )


def test_warmup_ends_within_a_task_that_is_shorter_than_max_steps(counting_run, create_arguments):
    options = {"lr_scheduler_type": "constant_with_warmup", "warmup_steps": 0.25, "max_steps": 800}
    args = create_arguments(per_device_train_batch_size=15, learning_rate=3, **options)
    with counting_run.create_client() as client:
        train_task(next(client.iter_tasks()), LabelledModel(), args, encode_row)
    assert sorted(counting_run.fetch_counts()) == sorted([1, 2, 3] * 15)


def test_copied_arguments_share_a_dictionary_if_the_original_ones_do(create_arguments):
    args = create_arguments()
    args.gradient_checkpointing_kwargs = args.activation_checkpointing_kwargs = {"selective": False}
    copied_args = copy_arguments(args)
    copied_args.gradient_checkpointing_kwargs.pop("selective")
    assert copied_args.activation_checkpointing_kwargs == {}
    assert args.gradient_checkpointing_kwargs == {"selective": False}


def test_rank_with_only_a_filler_does_not_divide_its_loss_by_zero(create_arguments):
    trainer = TaskTrainer(None, model=LabelledModel(), args=create_arguments())
    trainer._steps = iter([[CollatedBatch({"labels": torch.ones(2, 3, dtype=torch.int64)})]])
    assert trainer.get_batch_samples(None, 1, torch.device("cpu"))[1] == 1
