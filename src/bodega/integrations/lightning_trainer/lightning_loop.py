"""Makes a Lightning Trainer execute the planner's steps, and reports each step to the StepLoader.

Lightning keeps its hooks, precision, clipping, validation, logging and checkpoints. Only the source of its
batches and the boundaries of its steps are replaced. See journal/lightning-connector.md.
"""

import contextlib
import functools
import signal
import warnings
from collections.abc import Callable
from typing import Any
from unittest.mock import patch

import torch
from lightning.pytorch import Callback, LightningModule
from lightning.pytorch.callbacks import Timer
from lightning.pytorch.loops.fit_loop import _FitLoop
from lightning.pytorch.loops.optimization.automatic import _AutomaticOptimization
from lightning.pytorch.loops.training_epoch_loop import _TrainingEpochLoop
from lightning.pytorch.utilities.model_helpers import is_overridden

from bodega.integrations.batches.collation import CollatedBatch
from bodega.integrations.batches.packing_check import MaskedModules, require_item_masks
from bodega.integrations.batches.step_loader import Plan, PlanLength, StepLoader
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.lightning_trainer.lightning_options import (
    find_run_model,
    validate_callbacks,
    validate_optimizer,
    validate_schedulers,
)
from bodega.integrations.model.model_tensors import list_trainable_parameters, unwrap_model
from bodega.integrations.model.task_account import get_account
from bodega.integrations.model.weights import start_attempt
from bodega.integrations.parallel.sharding import reshard_model
from bodega.integrations.steps.learning_rate import follow_schedule
from bodega.integrations.steps.optimizer_step import (
    check_learning_rate,
    has_learning_rate,
    register_optimizer,
)
from bodega.integrations.steps.overflows import OverflowGuard
from bodega.integrations.steps.step_losses import StepLosses
from bodega.integrations.steps.step_recorder import StepRecorder
from bodega.protocol.errors import InputError


def run_fit(
    trainer: Any,
    module: torch.nn.Module,
    submodule: str,
    dataset: TaskDataset,
    loader: StepLoader,
    plan: Plan,
    val_dataloaders: Any,
    allow_epoch_scheduler: bool,
) -> StepLosses:
    """Load the task's weights and train `plan`, in one `trainer.fit` with new loops and step counters."""
    if trainer._checkpoint_connector._user_managed:
        raise InputError(
            "fit_task does not support trainer.ckpt_path, which would replace the task's weights"
        )
    strategy, own_epoch_loop = trainer.strategy, trainer.fit_loop.epoch_loop
    fit_loop = _TaskFitLoop(trainer, min_epochs=trainer.min_epochs, max_epochs=1)
    fit_loop.epoch_loop = epoch_loop = _TaskEpochLoop(trainer, dataset, loader, plan)
    epoch_loop._batches_that_stepped = own_epoch_loop._batches_that_stepped  # The loggers' step number.
    tear_down_strategy = strategy.teardown
    for callback in trainer.callbacks:
        if isinstance(callback, Timer):  # It would measure the previous task.
            callback._start_time = dict.fromkeys(callback._start_time)
            callback._end_time = dict.fromkeys(callback._end_time)

    def tear_down_on_device() -> None:
        """Lightning would copy the model and the optimizer's state to the host after every task."""
        for optimizer in strategy.optimizers:
            optimizer.state.clear()
            optimizer.zero_grad()
        with patch.object(unwrap_model(module), "cpu", lambda: None):
            tear_down_strategy()

    def start_task(_: Any) -> None:
        epoch_loop.start_task(submodule)
        if not allow_epoch_scheduler:
            validate_schedulers(trainer)

    run_step, run_validation = strategy.training_step, epoch_loop.val_loop.run

    def train_without_cache(*arguments: Any) -> Any:
        epoch_loop.disable_caches()  # A hook may have set `use_cache`.
        with require_item_masks(epoch_loop.masked_modules, epoch_loop.automatic_optimization.batch.data):
            return run_step(*arguments)

    def validate_without_cache() -> Any:
        epoch_loop.disable_caches()  # The validation's own hooks may enable it again.
        results = run_validation()
        if trainer.sanity_checking:
            epoch_loop.cache_restorers.close()  # `on_train_start` may save the setting.
        return results

    with epoch_loop.cache_restorers, contextlib.ExitStack() as patches:
        patches.enter_context(patch.object(strategy, "training_step", train_without_cache))
        patches.enter_context(patch.object(epoch_loop.val_loop, "run", validate_without_cache))
        patches.enter_context(patch.object(trainer, "fit_loop", fit_loop))
        patches.enter_context(patch.object(strategy, "setup_optimizers", start_task))
        patches.enter_context(patch.object(strategy, "teardown", tear_down_on_device))
        # Under Slurm or with OnExceptionCheckpoint, Lightning would resume an earlier task's optimizer.
        patches.enter_context(
            patch.object(trainer._checkpoint_connector, "_select_ckpt_path", return_value=None)
        )
        # Lightning's handler would abandon the attempt.
        if signal.getsignal(signal.SIGTERM) != signal.SIG_DFL:
            patches.enter_context(
                patch.object(trainer._signal_connector, "register_signal_handlers", lambda: None)
            )
        batch_count = max(len(plan), 1) * trainer.accumulate_grad_batches
        trainer.fit(module, PlanLength(dataset, batch_count), val_dataloaders)
    own_epoch_loop._batches_that_stepped = epoch_loop._batches_that_stepped
    dataset.ranks.call_on_all(epoch_loop.recorder.check_shards)
    epoch_loop.recorder.check_continuity()
    return epoch_loop.recorder.losses


class _TaskFitLoop(_FitLoop):
    def setup_data(self) -> None:
        """Lightning would refuse a task that has fewer batches than `val_check_interval`."""
        with patch.object(self.trainer, "check_val_every_n_epoch", None):
            super().setup_data()


class _TaskEpochLoop(_TrainingEpochLoop):
    """Its one epoch has the plan, and any passes that finish split records or repeat skipped steps."""

    trainer: Any
    automatic_optimization: "_TaskOptimization"
    recorder: StepRecorder
    masked_modules: MaskedModules  # `training_step` must give each a mask of the packed items.

    def __init__(self, trainer: Any, dataset: TaskDataset, loader: StepLoader, plan: Plan) -> None:
        super().__init__(trainer, max_steps=trainer.max_steps)
        self.automatic_optimization = _TaskOptimization(trainer)
        self._dataset = dataset
        self._loader = loader
        self._plan = plan
        self._set_up_optimizers = trainer.strategy.setup_optimizers
        self._remaining_scheduler_steps = 0
        self.cache_restorers = contextlib.ExitStack()

    def disable_caches(self) -> None:
        """With packing, set `use_cache=False` until `run` ends."""
        self.cache_restorers.close()
        self.cache_restorers.enter_context(self._loader.disable_caches())

    def start_task(self, submodule: str) -> None:
        """Runs after `setup` and `configure_model`, which may create, convert or shard the parameters."""
        trainer, module = self.trainer, self.trainer.lightning_module
        validate_callbacks(trainer)
        start_attempt(self._dataset.task, find_run_model(module, submodule))
        get_account(self._dataset.task).watch_parameters()
        self.masked_modules = self._loader.prepare_packing(module, allows_own_mask=True)
        self.recorder = self.automatic_optimization.recorder = StepRecorder(
            self._dataset.task,
            module,
            self._loader,
            trainer.scaler,
            "return a loss of the module's trainable parameters",
        )
        for callback in trainer.checkpoint_callbacks:
            # ModelCheckpoint skips a step whose number equals that of its previous save, in an earlier task.
            callback._last_global_step_saved = 0
        self._create_optimizer()

    def run(self, data_fetcher: Any) -> None:
        self.reset()
        for plan in OverflowGuard(self._loader, lambda: self.trainer.scaler).iter_passes(self._plan):
            if not self._dataset.trained_item_count:
                self._start_schedule()
            for step in self._loader.iter_steps(plan):
                self._run_step(step)
        if not self.global_step:
            raise StopIteration  # The fit loop then omits the epoch's last hooks, which may expect a batch.
        if self._validates_at_end() and self._should_check_val_epoch():
            self.trainer.validating = True
            self.trainer.lightning_module.on_validation_model_zero_grad()
            self.val_loop.run()
            self.trainer.training = True
        self.cache_restorers.close()  # `on_train_end` may save the configuration.

    def update_lr_schedulers(self, interval: str, update_plateau_schedulers: bool) -> None:
        """The steps that finish split records may exceed the schedule. They keep its last learning rate."""
        if self._remaining_scheduler_steps > 0:
            super().update_lr_schedulers(interval, update_plateau_schedulers)

    def _create_optimizer(self) -> None:
        reshard_model(self.trainer.lightning_module)
        self._set_up_optimizers(self.trainer)
        (optimizer,) = self.trainer.optimizers
        validate_optimizer(optimizer)
        parameters = list_trainable_parameters(self.trainer.lightning_module)
        register_optimizer(optimizer, parameters, "return a new optimizer from configure_optimizers")
        follow_schedule(self._dataset.task, optimizer)

    def _start_schedule(self) -> None:
        """A warmup that starts at learning rate 0 gets one more step, and its first one is left out."""
        trainer = self.trainer
        if self.global_step:  # The GradScaler has skipped every step.
            self._create_optimizer()
        else:
            self._scheduled_step_count = trainer.estimated_stepping_batches
        self._remaining_scheduler_steps = self._scheduled_step_count - 1
        if has_learning_rate(trainer.optimizers[0]) or not trainer.lr_scheduler_configs:
            return
        if not self.global_step:
            trainer.fit_loop.max_batches += trainer.accumulate_grad_batches
            self.max_steps += self.max_steps > 0
            self._create_optimizer()
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns if the optimizer has not stepped yet.
            for config in trainer.lr_scheduler_configs:
                if not config.reduce_on_plateau:
                    trainer.lightning_module.lr_scheduler_step(config.scheduler, None)

    def _run_step(self, step: list[CollatedBatch]) -> None:
        for batch in step:
            self.automatic_optimization.step, self.automatic_optimization.batch = step, batch
            is_last = batch is step[-1] and self.global_step + 1 == len(self._plan)
            fetcher: Any = _BatchFetcher(batch.data, is_last)
            try:
                self.advance(fetcher)
            except StopIteration:
                raise InputError(
                    "fit_task does not support on_train_batch_start returning -1, which may split a record; "
                    "set trainer.should_stop"
                ) from None
            self.on_advance_end(fetcher)
        self._remaining_scheduler_steps -= 1
        if self.trainer.should_stop and self.trainer.fit_loop._can_stop_early:
            self._dataset.task.stop()

    def _should_accumulate(self) -> bool:
        return not self.automatic_optimization.is_step_complete

    def _num_ready_batches_reached(self) -> bool:
        """Further steps may follow any batch, so no batch is the last one of the epoch."""
        return False

    def _should_check_val_fx(self, data_fetcher: Any) -> bool:
        return not self._validates_at_end() and super()._should_check_val_fx(data_fetcher)

    def _validates_at_end(self) -> bool:
        if self.trainer._val_check_time_interval is not None:  # Lightning then sets no `val_check_interval`.
            return False
        interval = self.trainer.val_check_interval
        return isinstance(interval, float) and interval == 1


class _BatchFetcher:
    """Gives one batch to `advance`. Lightning's own fetcher may read ahead, past the end of a step."""

    def __init__(self, data: Any, is_last: bool) -> None:
        self.done = is_last
        self._data = data

    def __next__(self) -> tuple[Any, int, int]:
        return self._data, 0, 0


class _TaskOptimization(_AutomaticOptimization):
    """Runs `batch`, and the optimizer if that is the last one of `step`."""

    trainer: Any
    recorder: StepRecorder

    def __init__(self, trainer: Any) -> None:
        super().__init__(trainer)
        self.batch = CollatedBatch(None)
        self.step = [self.batch]

    @property
    def is_step_complete(self) -> bool:
        return self.batch is self.step[-1]

    def run(self, optimizer: Any, batch_idx: int, kwargs: Any) -> Any:
        self._has_run_batch = False
        with contextlib.ExitStack() as self._batch_context:
            return super().run(optimizer, batch_idx, kwargs)

    def _training_step(self, kwargs: Any) -> Any:
        if self._has_run_batch:
            raise InputError("fit_task does not support an optimizer that calls its closure more than once")
        self._has_run_batch = True
        self._batch_context.enter_context(self.recorder.train_batch(self.batch))
        result = super()._training_step(kwargs)
        if result.closure_loss is None:
            self._batch_context.close()  # Raises InputError, because no backward pass follows.
        return result

    def _make_zero_grad_fn(self, batch_idx: int, optimizer: Any) -> Callable[[], None] | None:
        run_hooks: Any = super()._make_zero_grad_fn(0, optimizer)

        def clear_gradients() -> None:
            run_hooks()
            optimizer.zero_grad()  # A gradient that `optimizer_zero_grad` has kept would be applied twice.

        return clear_gradients if self.batch is self.step[0] else None

    def _make_backward_fn(self, optimizer: Any) -> Callable[[torch.Tensor], None]:
        strategy, precision, module = self.trainer.strategy, self.trainer.precision_plugin, self._module

        def run_backward(loss: torch.Tensor) -> None:
            """As `Strategy.backward`, but the batch is recorded before `on_after_backward` runs."""
            strategy.pre_backward(loss)
            backward = functools.partial(precision.backward, model=module, optimizer=optimizer)
            self.recorder.run_backward(backward, precision.pre_backward(loss, module))
            self._batch_context.close()
            # Lightning divides by `accumulate_grad_batches` even in a step with fewer batches.
            self.recorder.add_batch_loss(loss * (self.trainer.accumulate_grad_batches / len(self.step)))
            with self._watch_gradients("on_after_backward"):
                strategy.post_backward(precision.post_backward(loss, module))

        return run_backward

    def _optimizer_step(self, batch_idx: int, train_step_and_backward_closure: Any) -> None:
        precision, step_count = self.trainer.precision_plugin, 0

        def prepare_step(run_hooks: Callable[..., None], module: Any, optimizer: Any) -> None:
            nonlocal step_count
            with self._watch_gradients("on_before_optimizer_step", "configure_gradient_clipping"):
                run_hooks(module, optimizer)
            check_learning_rate(optimizer)
            self.recorder.start_optimizer_step()
            step_count += 1

        def run_step(step: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
            result = step(*arguments, **options)
            self.recorder.finish_optimizer_step()  # The module's `optimizer_step` may go on to write weights.
            return result

        precision.optimizer_step = functools.partial(run_step, precision.optimizer_step)
        precision._after_closure = functools.partial(prepare_step, precision._after_closure)
        try:
            super()._optimizer_step(batch_idx, train_step_and_backward_closure)
        finally:
            del precision._after_closure, precision.optimizer_step
        if step_count != 1 or not self._has_run_batch:
            raise InputError(
                "optimizer_step must call optimizer.step(closure=optimizer_closure) exactly once"
            )
        self.recorder.finish_step()

    @property
    def _module(self) -> Any:
        return self.trainer.lightning_module

    def _watch_gradients(self, *hook_names: str) -> contextlib.AbstractContextManager[None]:
        owners = [(self._module, LightningModule), *((value, Callback) for value in self.trainer.callbacks)]
        for name in hook_names:
            if any(hasattr(base, name) and is_overridden(name, owner, base) for owner, base in owners):
                return self.recorder.watch_gradients(self.is_step_complete)
        return contextlib.nullcontext()
