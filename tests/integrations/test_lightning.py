# ruff: noqa: E402
import csv
import datetime
import itertools
import operator
import signal
import types

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "lightning")

import lightning
import torch
from lightning.pytorch import callbacks, plugins, strategies
from torch.utils.data import DataLoader

import bodega
from bodega.integrations.lightning import fit_task
from bodega.integrations.pytorch import submit_weights
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel
from tests.integrations.lightning_modules import CountingModule, create_module, create_trainer
from tests.integrations.test_train_model import ReadCounter

ONCE_EACH = [1] * RECORD_COUNT
WINDOW_COUNTS = [1 + index % 6 for index in range(RECORD_COUNT)]

get_id = operator.itemgetter("id")

pytestmark = pytest.mark.filterwarnings("ignore:::lightning")


def split_row(row):
    return [row["id"]] * WINDOW_COUNTS[row["id"]]


def create_fp16_plugin():
    return plugins.MixedPrecision("16-mixed", "cpu")  # Lightning replaces the flag '16-mixed' on a CPU.


@pytest.fixture
def client(counting_run):
    with counting_run.create_client() as client:
        yield client


def fit_windows(client, module, trainer):
    """Return the record count of each task. A step has at most four windows, and a record up to six."""
    tasks = client.iter_tasks(RECORD_COUNT)
    return [fit_task(task, module, trainer, split_row=split_row, batch_size=2).record_count for task in tasks]


@pytest.mark.parametrize("options", [{}, {"precision": "bf16-mixed"}, {"max_steps": 12, "max_epochs": None}])
def test_each_window_is_trained_once_with_accumulation(counting_run, client, options):
    record_counts = fit_windows(
        client, CountingModule(), create_trainer(accumulate_grad_batches=2, **options)
    )
    assert (len(record_counts) > 1) == ("max_steps" in options)
    assert counting_run.fetch_counts() == WINDOW_COUNTS


@pytest.mark.parametrize("is_fused", [False, True])
def test_fp16_overflows_lose_and_repeat_no_window(counting_run, client, is_fused):
    def training_step(self, batch, batch_index):
        factor = torch.inf if next(call_numbers) % 9 == 4 else 1
        return CountingModule.training_step(self, batch, batch_index) * factor

    call_numbers, plugin = itertools.count(), create_fp16_plugin()
    module = create_module(
        training_step=training_step,
        configure_optimizers=lambda self: torch.optim.SGD(self.parameters(), lr=1, fused=is_fused),
    )
    fit_windows(client, module, create_trainer(accumulate_grad_batches=2, plugins=plugin))
    assert plugin.scaler.get_scale() < 2**10
    assert counting_run.fetch_counts() == WINDOW_COUNTS


def test_record_without_a_finite_gradient_is_declined_in_a_later_task(counting_run, client):
    module, plugin = create_module(), create_fp16_plugin()
    plugin.scaler = torch.GradScaler("cpu", init_scale=2)
    module.counts.register_hook(lambda gradient: gradient * (torch.nan if gradient[7] else 1))
    fit_windows(client, module, create_trainer(plugins=plugin))
    assert counting_run.fetch_counts() == [count * (index != 7) for index, count in enumerate(WINDOW_COUNTS)]
    assert plugin.scaler.get_scale() == 2


@pytest.mark.parametrize("hook_name", ["on_after_backward", "on_before_optimizer_step"])
@pytest.mark.parametrize("set_to_none", [False, True])
def test_batches_whose_gradients_a_hook_clears_are_trained_later(
    counting_run, client, hook_name, set_to_none
):
    def clear_gradients(self, *_):
        if next(call_numbers) in (2, 5, 6, 11):
            self.zero_grad(set_to_none)

    call_numbers = itertools.count()
    fit_windows(
        client, create_module(**{hook_name: clear_gradients}), create_trainer(accumulate_grad_batches=2)
    )
    assert counting_run.fetch_counts() == WINDOW_COUNTS


@pytest.mark.parametrize("cause", ["should_stop", "SIGTERM"])
def test_stop_within_a_step_submits_whole_records(counting_run, client, cause):
    def request_stop(self, outputs, batch, batch_index):
        if batch_index == 4 and cause == "SIGTERM":
            signal.raise_signal(signal.SIGTERM)
        elif batch_index == 4:
            self.trainer.should_stop = True

    task, module = next(client.iter_tasks()), create_module(on_train_batch_end=request_stop)
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: task.stop())
    try:
        trainer = create_trainer(accumulate_grad_batches=2)
        result = fit_task(task, module, trainer, split_row=lambda row: [row["id"]] * 5, batch_size=2)
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert result.record_count == 3
    assert list(filter(None, counting_run.fetch_counts())) == [5] * 3


def test_max_time_counts_per_task(counting_run, client, monkeypatch):
    clock = types.SimpleNamespace(monotonic=itertools.count().__next__)
    monkeypatch.setattr("lightning.pytorch.callbacks.timer.time", clock)
    record_counts = fit_windows(client, CountingModule(), create_trainer(max_time={"seconds": 20}))
    assert len(record_counts) > 2
    assert all(record_counts)
    assert counting_run.fetch_counts() == WINDOW_COUNTS


def test_checkpoint_of_a_failed_attempt_is_not_resumed(counting_run, client, tmp_path):
    def fail_in_third_batch(self, batch, batch_index):
        if batch_index == 2:
            raise MemoryError

    def fit_module(module):
        callback = callbacks.OnExceptionCheckpoint(tmp_path / "checkpoints")
        fit_task(task, module, create_trainer(callbacks=[callback], enable_checkpointing=True), get_id)

    task = next(client.iter_tasks())
    with pytest.raises(MemoryError):
        fit_module(create_module(on_train_batch_start=fail_in_third_batch))
    trainer = create_trainer()
    trainer.ckpt_path = next((tmp_path / "checkpoints").iterdir())
    with pytest.raises(bodega.InputError, match="ckpt_path"):
        fit_task(task, CountingModule(), trainer, get_id)
    fit_module(CountingModule())
    assert counting_run.fetch_counts() == ONCE_EACH


def test_weights_and_device_reads_equal_those_of_a_plain_fit(client):
    class Module(CountingModule):
        def training_step(self, batch, batch_index):
            return (self.counts[batch % 7] - batch).square().mean()

        def configure_optimizers(self):
            optimizer = torch.optim.AdamW(self.parameters())
            scheduler = torch.optim.lr_scheduler.OneCycleLR(
                optimizer, 0.1, self.trainer.estimated_stepping_batches
            )
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

        def on_train_batch_end(self, *_):
            read_counts.append(counter.read_count)

        def on_train_end(self):
            results.append((self.counts.tolist(), read_counts[-1] - read_counts[0]))
            read_counts.clear()
            raise TimeoutError  # Keeps the shared cluster's counters at integers.

    def create_clipping_trainer():
        return create_trainer(accumulate_grad_batches=3, gradient_clip_val=0.5, plugins=create_fp16_plugin())

    task, plain_module, results, read_counts = next(client.iter_tasks()), Module(), [], []
    plain_module.counts.data = torch.from_numpy(task.load_model()["counts"])
    ids = []
    with ReadCounter() as counter:
        with pytest.raises(TimeoutError):
            fit_task(
                task,
                Module(),
                create_clipping_trainer(),
                lambda row: ids.append(row["id"]) or row["id"],
                batch_size=2,
            )
        with pytest.raises(TimeoutError):
            create_clipping_trainer().fit(plain_module, DataLoader(ids, 2))
    assert results[0] == results[1]


@pytest.mark.parametrize(("batch_size", "expected_rates"), [(15, [1, 1, 2]), (45, [1])])
def test_warmup_and_decay_have_no_step_at_learning_rate_zero(
    counting_run, client, batch_size, expected_rates
):
    def configure_optimizers(self):
        optimizer, step_count = (
            CountingModule.configure_optimizers(self),
            self.trainer.estimated_stepping_batches,
        )
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(step, step_count - step))
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    module = create_module(configure_optimizers=configure_optimizers)
    fit_task(next(client.iter_tasks()), module, create_trainer(), get_id, batch_size=batch_size)
    assert sorted(counting_run.fetch_counts()) == sorted(expected_rates * batch_size)


@pytest.mark.parametrize(("interval", "expected_steps"), [(None, [3, 3, 1]), (2, [2, 2])])
def test_default_trainer_logs_validates_and_saves_in_every_task(client, tmp_path, interval, expected_steps):
    def validation_step(self, batch, batch_index):
        self.log("validation_loss", self(batch))
        validated_steps.append(self.global_step)

    trainer = lightning.Trainer(
        default_root_dir=tmp_path, val_check_interval=interval, num_sanity_val_steps=0
    )
    module, validated_steps = create_module(validation_step=validation_step), []
    for task in client.iter_tasks(20):
        fit_task(task, module, trainer, get_id, val_dataloaders=DataLoader([0]))
    assert validated_steps == expected_steps
    assert len(list(tmp_path.rglob("*.ckpt"))) == 1
    (metrics_path,) = tmp_path.rglob("metrics.csv")
    assert len({row["step"] for row in csv.DictReader(metrics_path.read_text().splitlines())}) == len(
        expected_steps
    )


def test_weights_are_loaded_after_the_module_has_created_them(counting_run, client):
    module = create_module(
        configure_model=lambda self: setattr(self, "counts", torch.nn.Parameter(torch.rand(RECORD_COUNT)))
    )
    for task in client.iter_tasks(30):
        fit_task(task, module, create_trainer(), get_id)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_model_of_the_run_may_be_a_submodule(counting_run, client):
    task, module = next(client.iter_tasks()), create_module(forward=lambda self, ids: self.model(ids)["loss"])
    module.model = CountingModel()
    with pytest.raises(bodega.InputError, match="'counts' is outside submodule='model'"):
        fit_task(task, module, create_trainer(), get_id, submodule="model")
    del module.counts
    with pytest.raises(bodega.InputError, match="give fit_task submodule='model'"):
        fit_task(task, module, create_trainer(), get_id)
    fit_task(task, module, create_trainer(), get_id, submodule="model")
    assert counting_run.fetch_counts() == ONCE_EACH


def test_gradient_that_the_module_keeps_is_not_applied_again(counting_run, client):
    fit_task(
        next(client.iter_tasks()),
        create_module(optimizer_zero_grad=lambda *_: None),
        create_trainer(),
        get_id,
    )
    assert counting_run.fetch_counts() == ONCE_EACH


def test_compiled_module_is_trained_in_every_task(counting_run, client):
    module, trainer = torch.compile(CountingModule(), backend="eager"), create_trainer()
    for task in client.iter_tasks(30):
        fit_task(task, module, trainer, get_id, num_workers=1)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_task_without_an_item_declines_its_records(client):
    module = create_module(on_train_epoch_end=lambda self: pytest.fail("the epoch has no batch"))
    for task in client.iter_tasks():
        fit_task(task, module, create_trainer(), split_row=lambda row: [])
    assert client.get_statistics().declined_record_count == RECORD_COUNT


def test_exception_after_an_overflow_abandons_only_its_attempt(counting_run, client):
    def raise_error(self, optimizer):
        raise torch.OutOfMemoryError

    task, trainer = next(client.iter_tasks()), create_trainer(plugins=create_fp16_plugin())
    module = create_module(
        training_step=lambda self, batch: self(batch) * torch.inf, on_before_optimizer_step=raise_error
    )
    with pytest.raises(torch.OutOfMemoryError):
        fit_task(task, module, trainer, get_id)
    with pytest.raises(bodega.InputError, match="fit_task was interrupted"):
        submit_weights(task, module)
    assert fit_task(task, CountingModule(), trainer, get_id).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_unsupported_options_are_refused_by_name_before_a_step(client):
    task, module = (
        next(client.iter_tasks()),
        create_module(training_step=lambda self, batch: pytest.fail("a step ran")),
    )
    for options, message in [
        ({"max_epochs": 2}, "max_epochs=2"),
        ({"max_epochs": -1}, "max_epochs=-1"),
        ({"max_epochs": None, "min_epochs": 2}, "min_epochs=2"),
        ({"min_steps": 3}, "min_steps=3"),
        ({"fast_dev_run": True}, "fast_dev_run"),
        ({"overfit_batches": 1}, "overfit_batches"),
        ({"limit_train_batches": 1}, "limit_train_batches=1"),
        ({"precision": "bf16-true"}, "torch.bfloat16"),
        ({"devices": 2}, "DDPStrategy.*torchrun"),
        ({"devices": 1, "strategy": "ddp_spawn"}, "processes that Lightning starts"),
        ({"strategy": type("OwnStrategy", (strategies.SingleDeviceStrategy,), {})()}, "OwnStrategy"),
        ({"plugins": type("OwnPrecision", (plugins.Precision,), {})()}, "OwnPrecision"),
        ({"callbacks": callbacks.StochasticWeightAveraging(0.1)}, "StochasticWeightAveraging"),
        ({"callbacks": callbacks.LearningRateFinder()}, "LearningRateFinder"),
        ({"callbacks": callbacks.GradientAccumulationScheduler({0: 2})}, "GradientAccumulationScheduler"),
    ]:
        with pytest.raises(bodega.InputError, match=message):
            fit_task(task, module.float(), create_trainer(**options), get_id)
    for name in ("ckpt_path", "datamodule"):
        with pytest.raises(bodega.InputError, match=name):
            fit_task(task, module, create_trainer(), get_id, **{name: "value"})


def test_modules_that_would_not_train_their_batches_are_refused(client):
    task = next(client.iter_tasks())
    for methods, message in [
        ({"automatic_optimization": False}, "automatic_optimization"),
        ({"training_step": lambda self, dataloader_iter: None}, "dataloader_iter"),
        ({"training_step": lambda self, batch: None}, "left no gradient"),
        ({"training_step": lambda self, batch: CountingModule()(batch)}, "left no gradient"),
        ({"on_before_backward": lambda self, loss: self.zero_grad()}, "cleared the gradients"),
        ({"on_train_batch_start": lambda self, *_: -1}, "returning -1"),
        ({"optimizer_step": lambda self, *arguments: arguments[-1]()}, "optimizer_step must call"),
        ({"configure_optimizers": lambda self: None}, "none of the model's"),
        ({"configure_optimizers": lambda self: torch.optim.LBFGS(self.parameters())}, "LBFGS"),
        ({"configure_optimizers": lambda self: torch.optim.SGD(self.parameters(), 0)}, "learning rate 0"),
        ({"on_train_end": lambda self: self.load_state_dict(self.state_dict())}, "load_state_dict"),
    ]:
        with pytest.raises(bodega.InputError, match=message):
            fit_task(task, create_module(**methods), create_trainer(accumulate_grad_batches=2), get_id)


def test_scheduler_with_the_default_interval_is_refused_unless_the_module_steps_it(client):
    def configure_optimizers(self):
        optimizer = CountingModule.configure_optimizers(self)
        return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1)]

    def step_scheduler(self, *_):
        rates.append(self.optimizers().param_groups[0]["lr"])
        self.lr_schedulers().step()

    task, rates = next(client.iter_tasks()), []
    module = create_module(configure_optimizers=configure_optimizers)
    with pytest.raises(bodega.InputError, match="StepLR with the interval 'epoch'"):
        fit_task(task, module, create_trainer(max_steps=2), get_id, batch_size=1)
    module = create_module(configure_optimizers=configure_optimizers, on_train_batch_end=step_scheduler)
    fit_task(task, module, create_trainer(max_steps=2), get_id, batch_size=1, allow_epoch_scheduler=True)
    assert rates == [1, 0.1]


def test_lightning_trains_with_a_timed_validation(counting_run):
    class ValidatingModule(CountingModule):
        def validation_step(self, batch, batch_index):
            pass

    trainer = create_trainer(val_check_interval=datetime.timedelta(hours=1))
    with counting_run.create_client() as client:
        result = fit_task(next(client.iter_tasks()), ValidatingModule(), trainer, get_id, val_dataloaders=[0])
    assert result.record_count == RECORD_COUNT


def test_module_that_steps_its_scheduler_periodically_trains_a_short_task(client):
    class Module(CountingModule):
        step = CountingModule.training_step

        def on_train_batch_end(self, *_):
            if self.global_step % 3 == 0:
                self.lr_decay.step()

        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            self.lr_decay = torch.optim.lr_scheduler.StepLR(optimizer, 1)
            return [optimizer], [self.lr_decay]

    task = next(client.iter_tasks())
    options = {"batch_size": 1, "allow_epoch_scheduler": True}
    assert fit_task(task, Module(), create_trainer(max_steps=2), get_id, **options).accepted
