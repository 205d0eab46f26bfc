"""Lightning: trains one task with the member's Trainer and LightningModule."""

from collections.abc import Callable
from typing import Any

from lightning.pytorch import LightningModule, Trainer

from bodega.client.task import Task
from bodega.integrations.batches.collation import Collator, PaddingCollator
from bodega.integrations.batches.step_loader import StepLoader
from bodega.integrations.batches.task_dataset import RowSplitter, TaskDataset
from bodega.integrations.batches.token_counts import TokenCounter
from bodega.integrations.lightning_trainer.lightning_loop import run_fit
from bodega.integrations.lightning_trainer.lightning_options import find_run_model, validate_trainer
from bodega.integrations.model.weights import Submission, abandon_on_error, submit_weights
from bodega.integrations.parallel.distributed import AnyTask, as_distributed_task

__all__ = ["fit_task"]


def fit_task(
    task: AnyTask,
    module: LightningModule,
    trainer: Trainer,
    transform: Callable[[Any], Any] | None = None,
    *,
    submodule: str = "",
    split_row: RowSplitter | None = None,
    batch_size: int = 8,
    pack_length: int | None = None,
    collate_fn: Collator | None = None,
    shuffle: bool = True,
    drop_last: bool = False,
    val_dataloaders: Any = None,
    count_tokens: TokenCounter | None = None,
    allow_rising_loss: bool = False,
    allow_epoch_scheduler: bool = False,
    wait: bool = True,
    **loader_options: Any,
) -> Submission:
    """Load the task's weights, run `trainer.fit` for one epoch over its records, and submit the change.

    `trainer` may serve every task. Its step count, optimizer and schedule restart with each. An option that
    cannot be honoured raises InputError before the first step. An exception abandons the attempt; another
    call trains the task from its start.

    `submodule` is the path of the run's model within `module`, such as "model"; by default it is `module`.
    `val_dataloaders` is passed to `trainer.fit`. `allow_epoch_scheduler` states that the module or a callback
    steps its schedulers of the interval "epoch". The other arguments are those of `train_model`.
    """
    distributed_task = as_distributed_task(task)
    validate_trainer(trainer, module, distributed_task.ranks.count)
    distributed_task.call_task(Task.restart_attempt)
    with abandon_on_error(task, "fit_task"):
        dataset = TaskDataset(task, transform, split_row=split_row, pack_length=pack_length)
        loader = StepLoader(
            dataset,
            batch_size=batch_size,
            accumulation_steps=trainer.accumulate_grad_batches,
            collate_fn=PaddingCollator() if collate_fn is None and not pack_length else collate_fn,
            count_tokens=count_tokens,
            **loader_options,
        )
        max_steps = None if trainer.max_steps == -1 else trainer.max_steps
        plan = loader.plan_steps(shuffle=shuffle, drop_last=drop_last, max_steps=max_steps)
        step_losses = run_fit(
            trainer, module, submodule, dataset, loader, plan, val_dataloaders, allow_epoch_scheduler
        )
        model = find_run_model(module, submodule)
        step_losses.finish_attempt(distributed_task, model, allow_rising_loss, is_shuffled=shuffle)
    return submit_weights(task, model, wait=wait)
