"""`bodega train`: a member's client."""

import asyncio
import contextlib
import datetime
import inspect
import json
import logging
import signal
import sys
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import click
import msgspec

from bodega.cli.log_pipe import ignore_log_errors
from bodega.cli.member_options import add_source_options, credentials_option, print_fields
from bodega.cli.options import json_option
from bodega.cli.recipes import base_model_option, require_huggingface_extra
from bodega.cli.signals import (
    DeferredSignal,
    block_interrupts,
    block_interrupts_in_workers,
    exit_on_worker_deadlock,
    exit_with_children,
    isolate_forked_processes,
    track_subprocesses,
)
from bodega.cli.training_progress import TrainingProgress
from bodega.cli.user_functions import load_function, redirect_stdout_to_stderr
from bodega.client.async_client import AsyncClient
from bodega.client.fake_training import run_fake_training
from bodega.client.recipe import apply_minimum, find_pinned_recipe
from bodega.client.settings import ClientSettings
from bodega.client.statistics import StepStatistics
from bodega.client.stopping import WARNING_SIGNAL, Deadline
from bodega.client.task import DEFAULT_BATCH_SIZE, Task
from bodega.client.training.batch import Batch
from bodega.client.training.task_sizer import TaskSizer
from bodega.client.training.task_state import SubmitResult
from bodega.client.training.update_encoding import Delta
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError, NotFoundError
from bodega.protocol.limits import DEFAULT_MAX_RECORDS, DEFAULT_MIN_RECORDS, MAX_UPDATE_RECORDS
from bodega.protocol.tensors import Tensors
from bodega.runtime.tasks import cancel_tasks, unwrap_exception_group

if TYPE_CHECKING:
    from bodega.integrations.recipes.trainer import RecipeTrainer

logger = logging.getLogger(__name__)

Trainer: TypeAlias = Callable[[Tensors, Iterator[Batch]], Delta | None]

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_STOP_OUTAGE_SECONDS = 5
_REPEATED_SIGNAL_SECONDS = 0.5  # GNU `timeout` sends its one signal to the command and then to its group.


def _parse_deadline(_context: click.Context, _option: click.Parameter, text: str | None) -> Deadline | None:
    if text is None:
        return None
    with contextlib.suppress(ValueError):
        return float(text)
    try:
        return datetime.datetime.fromisoformat(text)
    except ValueError:
        raise click.BadParameter(f"{text!r} is neither a Unix time nor an ISO 8601 date and time") from None


@click.command(name="train")
@credentials_option
@add_source_options
@click.option(
    "--trainer",
    "trainer_name",
    metavar="MODULE:FUNCTION",
    help="Called as function(weights, batches) per update; returns the delta, or None after training the "
    "arrays in place.  [default: the run's recipe, else the fake trainer]",
)
@base_model_option
@click.option(
    "--record-filter",
    "filter_name",
    metavar="MODULE:FUNCTION",
    help="Called as function(row) per record; false leaves the record to other members.",
)
@click.option(
    "--records-per-update",
    type=click.IntRange(1, MAX_UPDATE_RECORDS),
    help=f"The most records in one update.  [default: the recipe's or by time, else {DEFAULT_MAX_RECORDS}]",
)
@click.option(
    "--min-update-records",
    type=click.IntRange(1, MAX_UPDATE_RECORDS),
    default=DEFAULT_MIN_RECORDS,
    show_default=True,
    help="Neither the recipe nor a server can make an update smaller, except for your last records.",
)
@click.option(
    "--decline-remainder", is_flag=True, help="Leave your last records untrained if they are fewer than that."
)
@click.option(
    "--seconds-per-update",
    type=click.FloatRange(0, min_open=True),
    help="End an update at the first step after this much training.  [default: no limit]",
)
@click.option(
    "--deadline",
    metavar="TIME",
    callback=_parse_deadline,
    help="Stop training at this Unix time or ISO 8601 date and time, then submit and exit.",
)
@click.option(
    "--batch-size",
    type=click.IntRange(min=1),
    help=f"Records per batch; with a recipe, the most sequences per forward pass.  "
    f"[default: {DEFAULT_BATCH_SIZE}; with a recipe, 4]",
)
@click.option(
    "--delay-seconds-per-record",
    type=click.FloatRange(0, 3600),
    default=0.0,
    help="The fake trainer's time per record.",
)
@click.option("--allow-unchanged", is_flag=True, help="Count records as trained even if no weight changes.")
@click.option(
    "--allow-other-weights",
    is_flag=True,
    help="Submit a delta that is not the result of the last PyTorch step, such as an average or a noisy one.",
)
@click.option(
    "--report-loss/--no-report-loss",
    default=True,
    help="Send each update's mean loss for the run's curves.  [default: report]",
)
@click.option(
    "--report-counts/--no-report-counts",
    default=True,
    help="State your counts of records for the operator's report.  [default: report]",
)
@json_option
def train_records(
    data: tuple[str, ...],
    trainer_name: str | None,
    filter_name: str | None,
    base_model_path: Path | None,
    records_per_update: int | None,
    min_update_records: int,
    decline_remainder: bool,
    seconds_per_update: float | None,
    batch_size: int | None,
    delay_seconds_per_record: float,
    allow_unchanged: bool,
    allow_other_weights: bool,
    report_loss: bool,
    report_counts: bool,
    as_json: bool,
    **client_options: Any,
) -> None:
    """Train the records in DATA (files, directories or globs) that no other member has trained.

    Ctrl-C, SIGTERM, SIGUSR1, SIGHUP and --deadline submit the finished batches and close the session; a
    second Ctrl-C or SIGTERM exits at once. Running the command again resumes from the cached tags.
    """
    if trainer_name and delay_seconds_per_record:
        raise click.UsageError("--delay-seconds-per-record applies only to the fake trainer")
    click.get_current_context().with_resource(ignore_log_errors())  # Also for the lines after the summary.
    terminate_subprocesses_at_exit = track_subprocesses()
    with (
        redirect_stdout_to_stderr(),
        block_interrupts_in_workers(),
        DeferredSignal(WARNING_SIGNAL) as warning,
        DeferredSignal(signal.SIGHUP) as hangup,  # It stays ignored under nohup.
    ):
        record_filter = load_function("--record-filter", filter_name, "row") if filter_name else None
        settings = ClientSettings(
            min_update_records=min_update_records,
            decline_remainder=decline_remainder,
            report_metrics=report_loss,
            report_counts=report_counts,
        )
        client = AsyncClient(
            source=list(data), record_filter=record_filter, settings=settings, **client_options
        )
        client._needs_thread = False  # No step blocks this command's event loop.
        print_fields(client._source_options, client.credentials.manifest.tags)
        pinned = find_pinned_recipe(client.credentials.manifest.model_metadata)
        if pinned and (trainer_name or delay_seconds_per_record or allow_unchanged or allow_other_weights):
            raise click.UsageError(
                "this run is trained by its recipe, so --trainer, --delay-seconds-per-record, "
                "--allow-unchanged and --allow-other-weights do not apply; for a trainer of your own, call "
                "load_recipe in Python"
            )
        if base_model_path and not pinned:
            raise click.UsageError("--base-model applies only to a run that has a recipe")
        trainer = load_function("--trainer", trainer_name, "weights", "batches") if trainer_name else None
        has_passages = client.credentials.manifest.tags.has_passages
        min_count = min(min_update_records, records_per_update or min_update_records)
        recipe_trainer = (
            _create_recipe_trainer(
                client.credentials, base_model_path, batch_size, client_options["skip_invalid"], min_count
            )
            if pinned
            else None
        )
        max_records = records_per_update or (
            apply_minimum(pinned.recipe, min_count, has_passages).initial_task_size
            if pinned
            else max(DEFAULT_MAX_RECORDS, min_count)
        )
        client._has_recipe_size = bool(pinned) and not records_per_update
        if pinned and not records_per_update and max_records > pinned.recipe.initial_task_size:
            click.echo(
                f"The recipe's records_per_update={pinned.recipe.initial_task_size} is below your minimum; "
                f"using {max_records}.",
                err=True,
            )
        records_per_batch = batch_size or DEFAULT_BATCH_SIZE

        async def train() -> None:
            if recipe_trainer is not None:
                is_size_fixed = records_per_update or (pinned and pinned.recipe.records_per_update)
                await _run_recipe(
                    client, recipe_trainer, max_records, seconds_per_update, bool(is_size_fixed)
                )
            elif trainer is not None:
                await _run_trainer(
                    client,
                    trainer,
                    max_records,
                    records_per_batch,
                    allow_unchanged,
                    seconds_per_update,
                    allow_other_weights,
                )
            else:
                await run_fake_training(
                    client,
                    records_per_update=max_records,
                    seconds_per_update=seconds_per_update,
                    batch_size=records_per_batch,
                    delay_seconds_per_record=delay_seconds_per_record,
                )

        def get_step_statistics() -> StepStatistics | None:
            return recipe_trainer.statistics if recipe_trainer else None

        watchdog = (
            exit_on_worker_deadlock(lambda: client.is_stopping) if trainer else contextlib.nullcontext()
        )

        def handle_hangup() -> None:
            terminate_subprocesses_at_exit()
            client.stop()

        async def run_client() -> dict[str, Any]:
            warning.add_loop_handler(client.stop)  # A SIGTERM may follow, and counts as the first.
            hangup.add_loop_handler(handle_hangup)
            return await _run_client(client, train, get_step_statistics)

        with watchdog, isolate_forked_processes():
            summary = asyncio.run(run_client())
    if has_passages:
        summary["unit"] = "passages"
    click.echo(json.dumps(summary) if as_json else _format_summary(summary))
    if unconfirmed_count := summary["unconfirmed_update_count"]:
        click.echo(f"{unconfirmed_count} more updates got no verdict, and may have been accepted.", err=True)
    if summary["is_run_finished"] and not summary["is_complete"]:
        click.echo("The operator has finished the run before every record was done.", err=True)
    elif not summary["is_complete"]:
        click.echo("Stopped before every record was done; run the command again to resume.", err=True)
        sys.exit(1)


def _create_recipe_trainer(
    credentials: Credentials,
    base_model_path: Path | None,
    batch_size: int | None,
    skip_invalid: bool,
    min_update_records: int,
) -> "RecipeTrainer":
    with require_huggingface_extra():
        from bodega.integrations.recipes import load_recipe
        from bodega.integrations.recipes.trainer import RecipeTrainer

    loaded = load_recipe(credentials, base_model=base_model_path, min_update_records=min_update_records)
    trainer = RecipeTrainer(loaded, batch_size, skip_invalid)
    click.echo(f"Fine-tuning {loaded.recipe.model.name} on {trainer.device}.", err=True)
    return trainer


async def _run_recipe(
    client: AsyncClient,
    trainer: "RecipeTrainer",
    records_per_update: int,
    seconds_per_update: float | None,
    is_size_fixed: bool,
) -> None:
    sizer = TaskSizer(records_per_update, is_size_fixed)
    with unwrap_exception_group():
        async with asyncio.TaskGroup() as submissions:
            while task := await anext(
                client.iter_tasks(sizer.record_count, max_seconds=seconds_per_update), None
            ):
                submission, times = await asyncio.to_thread(
                    trainer.train_task, task.create_blocking_task(), wait=not sizer.is_overlapped
                )
                if isinstance(submission, Future):
                    submissions.create_task(_wait_for_verdict(submission))
                sizer.add_task(task.record_count, times, client.get_statistics())


async def _wait_for_verdict(submission: Future[SubmitResult]) -> None:
    await asyncio.wrap_future(submission)


async def _run_trainer(
    client: AsyncClient,
    trainer: Trainer,
    records_per_update: int,
    batch_size: int,
    allow_unchanged: bool = False,
    seconds_per_update: float | None = None,
    allow_other_weights: bool = False,
) -> None:
    def train_task(task: Task) -> Future[SubmitResult]:
        batches = task.iter_batches(batch_size)
        weights = task.load_model()  # The submission reads the buffers that were trained in place.
        try:
            with block_interrupts():
                delta = trainer(weights, batches)
        except StopIteration as error:  # A future cannot carry it, so its caller would wait for ever.
            raise RuntimeError(
                "the trainer raised StopIteration, as next(batches) does at the end"
            ) from error
        if inspect.getgeneratorstate(batches) == inspect.GEN_CREATED:
            raise InputError("the trainer returned without finishing a batch; it must loop over its batches")
        return task.submit_in_background(
            delta,
            weights=weights if delta is None else None,
            allow_unchanged=allow_unchanged,
            allow_other_weights=allow_other_weights,
        )

    with unwrap_exception_group():
        async with asyncio.TaskGroup() as submissions:
            async for task in client.iter_tasks(records_per_update, max_seconds=seconds_per_update):
                submission = await asyncio.to_thread(train_task, task.create_blocking_task())
                submissions.create_task(_wait_for_verdict(submission))


async def _wait_for_training(client: AsyncClient, training: asyncio.Task[None]) -> None:
    """After a stop signal, do not wait for a service that is unreachable."""
    outage_seconds = 0
    try:
        while not (await asyncio.wait([training], timeout=1.0))[0]:
            outage_seconds = (
                outage_seconds + 1 if client.is_stopping and client._is_blocked_by_outage() else 0
            )
            if outage_seconds >= _STOP_OUTAGE_SECONDS:
                logger.warning("the service is still unreachable or busy; exiting without waiting for it")
                return
        training.result()
    except NotFoundError:
        if not client.is_stopping:  # Otherwise `load_model` has given up.
            raise
    finally:
        await cancel_tasks([training])


async def _run_client(
    client: AsyncClient,
    train: Callable[[], Coroutine[Any, Any, None]],
    get_step_statistics: Callable[[], StepStatistics | None] = lambda: None,
) -> dict[str, Any]:
    loop = asyncio.get_running_loop()

    has_signal = False

    def stop_training() -> None:
        nonlocal has_signal
        if not has_signal:
            has_signal = True
            client.stop()
            loop.call_later(_REPEATED_SIGNAL_SECONDS, allow_immediate_exit)
            logger.warning("stopping after the current batch")

    def allow_immediate_exit() -> None:
        for number in _STOP_SIGNALS:
            loop.remove_signal_handler(number)
            signal.signal(number, exit_with_children)
        logger.warning("press Ctrl-C again to exit without submitting")

    for number in _STOP_SIGNALS:
        loop.add_signal_handler(number, stop_training)
    progress = asyncio.create_task(TrainingProgress(client.get_statistics, get_step_statistics).run())
    try:
        async with client:
            await _wait_for_training(client, asyncio.create_task(train()))
            is_complete = client.get_statistics().is_complete
            distinct_count = await client.count_distinct_records() if is_complete else None
    finally:
        progress.cancel()
        await asyncio.wait([progress])
    # Closing waits for pending verdicts, so the statistics are final only now.
    summary = {"distinct_record_count": distinct_count} | msgspec.structs.asdict(client.get_statistics())
    steps = get_step_statistics()
    return summary | ({"loss": steps.loss, "tokens_per_second": steps.tokens_per_second} if steps else {})


def _format_summary(summary: dict[str, Any]) -> str:
    distinct = (
        f" ({summary['distinct_record_count']:,} distinct)"
        if summary["distinct_record_count"] is not None
        else ""
    )
    invalid_count, declined_count = summary["invalid_record_count"], summary["declined_record_count"]
    return (
        f"{summary['record_count']:,} {summary.get('unit', 'records')}{distinct}: "
        f"trained {summary['trained_record_count']:,} in "
        f"{summary['accepted_update_count']:,} updates, skipped {summary['skipped_record_count']:,} that "
        "were done already or duplicates"
        + (
            "; {excluded_record_count:,} are excluded".format(**summary)
            if summary["excluded_record_count"]
            else ""
        )
        + (f"; declined {declined_count:,}" if declined_count else "")
        + (f"; left out {invalid_count:,} invalid records" if invalid_count else "")
        + (
            "; last loss {loss:.3f} at {tokens_per_second:,.0f} tokens/s".format(**summary)
            if "loss" in summary
            else ""
        )
    )
