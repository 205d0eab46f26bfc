# ruff: noqa: E402
import contextlib
import functools
import itertools
import operator
import types

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import torch
from torch.overrides import TorchFunctionMode
from torch.utils.checkpoint import checkpoint

import bodega
from bodega.integrations.pytorch import (
    DeclaredBatch,
    TaskDataset,
    iter_steps,
    load_weights,
    submit_weights,
    train_model,
)
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel, NormalizingModel
from tests.integrations.random_member import train_with_seed
from tests.integrations.test_pytorch import ONCE_EACH


def compute_loss(model, ids):
    return model(ids)["loss"]


train_counters = functools.partial(
    train_model,
    compute_loss=compute_loss,
    create_optimizer=functools.partial(torch.optim.SGD, lr=1),
    transform=operator.itemgetter("id"),
    loss_reduction="sum",
)


@pytest.fixture
def client(counting_run):
    with counting_run.create_client() as client:
        yield client


@pytest.mark.parametrize("seed", range(24))
def test_each_record_is_wholly_in_the_update_and_done_or_in_neither(counting_run, client, seed):
    expected_counts = train_with_seed(client, seed)
    assert counting_run.fetch_counts() == expected_counts


def test_workers_and_background_submissions(counting_run, client):
    model = CountingModel()
    futures = [train_counters(task, model, num_workers=2, wait=False) for task in client.iter_tasks(16)]
    assert sum(future.result().record_count for future in futures) == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("error_type", [torch.OutOfMemoryError, KeyboardInterrupt])
def test_exception_abandons_the_attempt(counting_run, client, error_type):
    def fail_in_third_step(result):
        if result.step_number == 2:
            raise error_type

    task, model = next(client.iter_tasks()), CountingModel()
    with pytest.raises(error_type):
        train_counters(task, model, after_step=fail_in_third_step)
    with pytest.raises(bodega.InputError, match=f"interrupted by {error_type.__name__}"):
        submit_weights(task, model)
    assert train_counters(task, model).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_gradient_is_that_of_the_mean_over_the_tokens_of_a_step(counting_run, client):
    def compute_mean_loss(model, batch):
        return -model.counts[batch["input_ids"][batch["attention_mask"] == 1]].mean()

    lengths = [1 + index % 4 for index in range(RECORD_COUNT)]
    train_model(
        next(client.iter_tasks()),
        CountingModel(),
        compute_loss=compute_mean_loss,
        create_optimizer=lambda parameters: RoundingOptimizer(parameters, lr=sum(lengths)),
        transform=lambda row: {"input_ids": [row["id"]] * lengths[row["id"]]},
        batch_size=7,
        accumulation_steps=8,
    )
    assert counting_run.fetch_counts() == lengths


@pytest.mark.parametrize("is_causal", [False, True])
def test_gradient_is_that_of_the_mean_over_the_unmasked_labels_of_a_step(counting_run, client, is_causal):
    def compute_mean_loss(model, batch):
        is_in_loss = (batch["labels"] != -100)[:, is_causal:]
        return -model.counts[batch["input_ids"][:, is_causal:][is_in_loss]].mean()

    def create_item(row):
        ids, prompt_length = [row["id"]] * 8, prompt_lengths[row["id"]]
        labels = ids if is_causal else [RECORD_COUNT] * 8
        return {"input_ids": ids, "labels": [-100] * prompt_length + labels[prompt_length:]}

    prompt_lengths = [index % 8 for index in range(RECORD_COUNT)]
    label_counts = [8 - max(length, is_causal) for length in prompt_lengths]
    train_model(
        next(client.iter_tasks()),
        CountingModel(),
        compute_loss=compute_mean_loss,
        create_optimizer=lambda parameters: RoundingOptimizer(parameters, lr=sum(label_counts)),
        transform=create_item,
        batch_size=1,
        accumulation_steps=RECORD_COUNT,
    )
    assert counting_run.fetch_counts() == label_counts


class RoundingOptimizer(torch.optim.SGD):
    """Keeps the shared cluster's counters at integers."""

    def step(self):
        super().step()
        self.param_groups[0]["params"][0].data.round_()


def test_gradient_is_clipped_after_it_is_unscaled(counting_run, client):
    train_counters(
        next(client.iter_tasks()),
        CountingModel(),
        compute_loss=lambda model, ids: 100 * compute_loss(model, ids),
        create_optimizer=lambda parameters: RoundingOptimizer(parameters, lr=1),
        batch_size=9,
        max_grad_norm=3,
        scaler=torch.GradScaler("cpu"),
    )
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize(("batch_size", "expected_rates"), [(15, [1, 1, 2]), (45, [1])])
def test_warmup_and_decay_have_no_step_at_learning_rate_zero(
    counting_run, client, batch_size, expected_rates
):
    def create_scheduler(optimizer, step_count):
        return torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: min(step, step_count - step))

    task = next(client.iter_tasks())
    train_counters(task, CountingModel(), batch_size=batch_size, create_scheduler=create_scheduler)
    assert sorted(counting_run.fetch_counts()) == sorted(expected_rates * batch_size)


@pytest.mark.parametrize("batch_size", [5, RECORD_COUNT])
def test_fp16_makes_progress_and_keeps_skipped_batches_out_of_the_statistics(
    counting_run, client, batch_size
):
    def compute_half_loss(model, ids):
        model(ids)
        outputs = torch.nn.functional.linear(model.counts[ids, None], torch.ones(1, 1))
        assert outputs.dtype == torch.float16
        return -(outputs.float() * 64).sum()  # Its gradient overflows at a loss scale above 2**9.

    model, options = NormalizingModel(), {"batch_size": batch_size, "autocast_dtype": torch.float16}
    options["create_optimizer"] = functools.partial(torch.optim.SGD, lr=1 / 64)
    results = [
        train_counters(task, model, compute_loss=compute_half_loss, **options) for task in client.iter_tasks()
    ]
    assert [result.record_count for result in results] == ([10, 35] if batch_size == 5 else [RECORD_COUNT])
    assert model.normalization.num_batches_tracked == RECORD_COUNT // batch_size
    assert counting_run.fetch_counts() == ONCE_EACH


def test_loss_that_is_never_finite_trains_nothing_at_the_minimum_scale(counting_run, client):
    with pytest.raises(bodega.InputError, match="gradients are not finite"):
        train_counters(
            next(client.iter_tasks()),
            CountingModel(),
            compute_loss=lambda model, ids: compute_loss(model, ids) * torch.nan,
            scaler=(scaler := torch.GradScaler("cpu")),
        )
    assert scaler.get_scale() == 1
    assert client.get_statistics().trained_record_count == 0


def compute_loss_with_nan(model, ids):
    return compute_loss(model, ids) * (torch.nan if 7 in ids else 1)


@pytest.mark.parametrize("window_count", [1, 3])
def test_record_without_a_finite_gradient_is_declined_alone(counting_run, client, caplog, window_count):
    model, scaler, scales = CountingModel(), torch.GradScaler("cpu", init_scale=4), []
    for task in client.iter_tasks(15):
        train_counters(
            task,
            model,
            compute_loss=compute_loss_with_nan,
            split_row=lambda row: [row] * window_count,
            scaler=scaler,
            after_step=lambda _: scales.append(scaler.get_scale()),
        )
    assert counting_run.fetch_counts() == [window_count * (index != 7) for index in range(RECORD_COUNT)]
    assert (min(scales), scaler.get_scale()) == (1, 4)
    assert "record 7'" in caplog.text


def test_record_without_a_finite_gradient_does_not_block_its_batch_if_every_task_stops(counting_run):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    with counting_run.create_client(range(5, 11)) as client:
        for task in itertools.islice(client.iter_tasks(), 14):
            train_counters(
                task,
                model,
                compute_loss=compute_loss_with_nan,
                scaler=scaler,
                after_step=lambda result, task=task: task.stop(),
                batch_size=RECORD_COUNT,
            )
    assert counting_run.fetch_counts() == [5 <= index < 11 and index != 7 for index in range(RECORD_COUNT)]


def test_diverged_task_declines_no_record(counting_run, client):
    def compute_diverging_loss(model, ids):
        return compute_loss(model, ids) * (torch.nan if model.counts.sum() > initial_sum else 1)

    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=2)
    load_weights(task := next(client.iter_tasks()), model)
    initial_sum = model.counts.sum().item()
    with pytest.raises(bodega.InputError, match="probably diverged"):
        train_counters(task, model, compute_loss=compute_diverging_loss, scaler=scaler, batch_size=5)
    assert scaler.get_scale() == 2
    assert train_counters(task, model, scaler=scaler).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("previous_overflow_count", [0, 4])
def test_overflow_above_the_minimum_scale_is_no_reason_to_decline(
    counting_run, client, previous_overflow_count
):
    def compute_diverging_loss(model, ids):
        return compute_loss(model, ids) * (1 if next(call_numbers) == 5 else torch.inf)

    model, call_numbers = CountingModel(), itertools.count()
    scaler = torch.GradScaler("cpu", init_scale=2 ** (6 + previous_overflow_count))
    scaler.scale(torch.ones(()))
    scaler.update(64.0)
    task = next(client.iter_tasks())
    with pytest.raises(bodega.InputError, match="probably diverged"):
        train_counters(task, model, compute_loss=compute_diverging_loss, scaler=scaler, batch_size=5)
    assert train_counters(task, model, scaler=scaler).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


def test_task_that_diverges_gradually_at_the_minimum_scale_declines_no_record(counting_run, client):
    def compute_diverging_loss(model, ids):
        return compute_loss(model, ids) * (1 if next(call_numbers) in (0, 2) else torch.inf)

    task, call_numbers = next(client.iter_tasks(8)), itertools.count()
    options = {"scaler": torch.GradScaler("cpu", init_scale=1), "batch_size": 2}
    with contextlib.suppress(bodega.InputError):
        train_counters(task, CountingModel(), compute_loss=compute_diverging_loss, **options)
    assert client.get_statistics().declined_record_count == 0
    for task in client.iter_tasks():
        train_counters(task, CountingModel(), **options)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_record_that_overflows_only_after_a_step_is_trained_at_a_later_tasks_initial_weights(
    counting_run, client
):
    def compute_sensitive_loss(model, ids):
        has_moved = model.counts.sum() > initial_sum
        return compute_loss(model, ids) * (torch.inf if has_moved and {7, 8} & set(ids.tolist()) else 1)

    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    for task in client.iter_tasks():
        load_weights(task, model)
        initial_sum = model.counts.sum().item()
        train_counters(task, model, compute_loss=compute_sensitive_loss, scaler=scaler, batch_size=5)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_loss_of_a_repeated_record_is_no_reference_for_a_divergence(counting_run, client):
    def compute_root_loss(model, ids):
        loss = compute_loss(model, ids)
        loss = loss - loss.detach()
        return loss.sqrt() if first_ids[0] in ids else loss + 1000

    def record_id(row):
        first_ids.append(row["id"])
        return row["id"]

    model, first_ids = CountingModel(), []
    options = {"compute_loss": compute_root_loss, "scaler": torch.GradScaler("cpu", init_scale=1)}
    for task in client.iter_tasks(20):
        train_counters(task, model, transform=record_id, batch_size=1, **options)
    assert counting_run.fetch_counts() == [index != first_ids[0] for index in range(RECORD_COUNT)]


def test_record_that_is_declined_in_a_stopped_task_restores_the_scale(counting_run):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=2)
    with counting_run.create_client([6, 7, 8]) as client:
        for task in itertools.islice(client.iter_tasks(), 20):
            step_numbers = itertools.count(1)
            train_counters(
                task,
                model,
                compute_loss=compute_loss_with_nan,
                scaler=scaler,
                after_step=lambda _, task=task, numbers=step_numbers: next(numbers) == 5 and task.stop(),
            )
        statistics = client.get_statistics()
    assert (statistics.trained_record_count, statistics.declined_record_count, scaler.get_scale()) == (
        2,
        1,
        2,
    )


def test_records_that_have_failed_only_above_the_minimum_scale_are_declined_after_a_test_at_it(client):
    def compute_faulty_loss(model, ids):
        if len(faulty_ids) < 5:
            faulty_ids.add(ids.item())
        return compute_loss(model, ids) * (torch.nan if ids.item() in faulty_ids else 1)

    model, scaler, faulty_ids = CountingModel(), torch.GradScaler("cpu", init_scale=16), set()
    declined_counts = []
    for task in client.iter_tasks(20):
        train_counters(task, model, compute_loss=compute_faulty_loss, scaler=scaler, batch_size=1)
        declined_counts.append(client.get_statistics().declined_record_count)
    assert (declined_counts[0], declined_counts[-1], scaler.get_scale()) == (0, 5, 16)
    assert client.get_statistics().trained_record_count == RECORD_COUNT - 5


def compute_mean_loss(model, ids):
    if ids.tolist() == [7]:  # The mean of no values is NaN, and has a gradient of 0.
        return model.counts[:0].mean()
    return compute_loss_with_nan(model, ids)


def test_record_without_a_target_is_declined(counting_run, client):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    results = [
        train_counters(task, model, compute_loss=compute_mean_loss, scaler=scaler)
        for task in client.iter_tasks()
    ]
    assert (
        sum(result.record_count for result in results) == sum(counting_run.fetch_counts()) == RECORD_COUNT - 1
    )


@pytest.mark.parametrize("is_fused", [False, True])
def test_own_loop_declines_a_record_without_a_finite_gradient(counting_run, client, caplog, is_fused):
    model, scaler, scales = CountingModel(), torch.GradScaler("cpu", init_scale=4), []
    for task in itertools.islice(client.iter_tasks(15), 10):
        load_weights(task, model)
        optimizer = torch.optim.SGD(model.parameters(), lr=1, fused=is_fused)
        for (ids,) in iter_steps(TaskDataset(task, operator.itemgetter("id")), optimizer, batch_size=5):
            scales.append(scaler.get_scale())
            scaler.scale(compute_loss_with_nan(model, ids)).backward()
            scaler.step(optimizer)
            scaler.update()
        submit_weights(task, model)
    assert counting_run.fetch_counts() == [index != 7 for index in range(RECORD_COUNT)]
    assert (min(scales), scaler.get_scale()) == (1, 4)
    assert "record 7'" in caplog.text


def train_scaled_loop(task, model, scaler, compute_loss, max_steps=None):
    load_weights(task, model)
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    steps = iter_steps(TaskDataset(task, operator.itemgetter("id")), optimizer, batch_size=5)
    with contextlib.closing(steps):
        for (ids,) in itertools.islice(steps, max_steps):
            scaler.scale(compute_loss(model, ids)).backward()
            scaler.step(optimizer)
            scaler.update()
    return submit_weights(task, model)


@pytest.mark.parametrize(
    ("compute_loss", "has_new_scalers", "max_steps"),
    [
        (compute_mean_loss, False, None),
        (compute_loss_with_nan, True, None),
        (compute_loss_with_nan, False, 8),
        pytest.param(
            compute_mean_loss,
            True,
            None,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="K429: a task's first step has no known scaler"
            ),
        ),
    ],
    ids=["no target", "a scaler per task", "break", "no target and a scaler per task"],
)
def test_own_loop_trains_all_but_the_faulty_record(counting_run, compute_loss, has_new_scalers, max_steps):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    with counting_run.create_client(range(5, 15)) as client:
        for task in itertools.islice(client.iter_tasks(), 12):
            scaler = torch.GradScaler("cpu") if has_new_scalers else scaler
            train_scaled_loop(task, model, scaler, compute_loss, max_steps)
        statistics = client.get_statistics()
    assert (statistics.trained_record_count, statistics.declined_record_count) == (9, 1)
    assert counting_run.fetch_counts() == [5 <= index < 15 and index != 7 for index in range(RECORD_COUNT)]


def test_loop_that_breaks_after_each_skipped_step_trains_the_other_records(counting_run):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    with counting_run.create_client(range(5, 10)) as client:
        for task in itertools.islice(client.iter_tasks(), 8):
            load_weights(task, model)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            for (ids,) in iter_steps(TaskDataset(task, operator.itemgetter("id")), optimizer, batch_size=5):
                scaler.scale(loss := compute_loss_with_nan(model, ids)).backward()
                scaler.step(optimizer)
                scaler.update()
                if loss.isnan():
                    break
            submit_weights(task, model)
    assert sum(counting_run.fetch_counts()) == 4


@pytest.mark.parametrize(
    ("records_per_task", "batch_size"),
    [
        (15, 1),
        (35, 1),
        (16, 4),
    ],
)
def test_repetitions_of_a_faulty_record_leave_no_step_beyond_an_own_schedule(
    counting_run, tmp_path, records_per_task, batch_size
):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    rows = [
        {"text": f"schedule {records_per_task} {index}", "id": index % RECORD_COUNT} for index in range(80)
    ]
    rows = [row for index, row in enumerate(rows) if row["id"] != 7 or index == 7]
    with bodega.Client(counting_run.credentials, rows, tmp_path) as client:
        for task in client.iter_tasks(records_per_task):
            load_weights(task, model)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            dataset = TaskDataset(task, operator.itemgetter("id"))
            for step_index, (ids,) in enumerate(iter_steps(dataset, optimizer, batch_size=batch_size)):
                optimizer.param_groups[0]["lr"] = float(step_index * batch_size < len(dataset))
                scaler.scale(compute_loss_with_nan(model, ids)).backward()
                scaler.step(optimizer)
                scaler.update()
            submit_weights(task, model)
        assert client.get_statistics().declined_record_count == 1
    assert sum(counting_run.fetch_counts()) == len(rows) - 1


@pytest.mark.xfail(strict=True, raises=ValueError, reason="K621: the separate steps exceed the step count")
def test_own_loop_with_a_faulty_record_may_use_a_scheduler_of_a_fixed_length(counting_run):
    model, scaler = CountingModel(), torch.GradScaler("cpu", init_scale=1)
    with counting_run.create_client(range(5, 10)) as client:
        for task in client.iter_tasks():
            load_weights(task, model)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            scheduler = torch.optim.lr_scheduler.OneCycleLR(torch.optim.SGD(model.parameters()), 1, 2)
            for (ids,) in iter_steps(TaskDataset(task, operator.itemgetter("id")), optimizer, batch_size=5):
                scaler.scale(compute_loss_with_nan(model, ids)).backward()
                scaler.step(optimizer)
                scaler.update()
                scheduler.step()
            submit_weights(task, model)
    assert sum(counting_run.fetch_counts()) == 4


def test_own_loop_cannot_submit_after_a_divergence_error(client):
    def compute_diverging_loss(model, ids):
        return compute_loss(model, ids) * (torch.nan if next(call_numbers) else 1)

    task, model, call_numbers = next(client.iter_tasks()), CountingModel(), itertools.count()
    with pytest.raises(bodega.InputError, match="probably diverged"):
        train_scaled_loop(task, model, torch.GradScaler("cpu", init_scale=1), compute_diverging_loss)
    with pytest.raises(bodega.InputError, match=r"was not sent.*probably diverged"):
        submit_weights(task, model)


def test_own_loop_makes_no_record_done_whose_gradient_has_underflowed(counting_run, client):
    load_weights(task := next(client.iter_tasks()), model := CountingModel())
    optimizer, scaler = torch.optim.SGD(model.parameters(), lr=1), torch.GradScaler("cpu", 1, 2, 2**-30)
    steps = iter_steps(TaskDataset(task, operator.itemgetter("id")), optimizer, batch_size=9)

    def train_step(ids, loss_factor):
        scaler.scale(-model.counts[ids].half().float().sum() * loss_factor).backward()
        scaler.step(optimizer)
        scaler.update()

    scaler.scale(torch.ones(()))
    scaler.update(2**-30)
    with pytest.raises(bodega.InputError, match="lowered its scale"):
        train_step(*next(steps), 1)
    assert task.record_count == 0
    scaler.update(1.0)
    load_weights(task, model)
    initial_sum = model.counts.sum().item()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    steps = iter_steps(TaskDataset(task, operator.itemgetter("id")), optimizer, batch_size=9)
    train_step(*next(steps), torch.nan)
    assert (task.record_count, scaler.get_scale()) == (0, 2**-30)
    train_step(*next(steps), 1)
    assert (task.record_count, model.counts.sum() - initial_sum, scaler.get_scale()) == (9, 9, 1)


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_counts_are_exact_with_compilation_checkpointing_and_a_fused_optimizer(counting_run, client, dtype):
    def compute_checkpointed_loss(model, ids):
        overflows = dtype == torch.float16 and next(call_numbers) in (0, 7)
        return checkpoint(compute_loss, model, ids, use_reentrant=False) * (torch.inf if overflows else 1)

    model, call_numbers = torch.compile(CountingModel(), backend="aot_eager"), itertools.count()
    for task in client.iter_tasks(30):
        train_counters(
            task,
            model,
            compute_loss=compute_checkpointed_loss,
            create_optimizer=functools.partial(torch.optim.SGD, lr=1, fused=True),
            split_row=lambda row: [row] * 5,
            batch_size=4,
            autocast_dtype=dtype,
            num_workers=1,
        )
    assert counting_run.fetch_counts() == [5] * RECORD_COUNT


def test_overflow_in_an_interrupted_step_does_not_repeat_the_next_attempts_step(counting_run, client):
    class FailingScaler(torch.GradScaler):
        def step(self, optimizer):
            self.__class__ = torch.GradScaler
            self.unscale_(optimizer)
            raise torch.OutOfMemoryError

    task, model, scaler = next(client.iter_tasks()), CountingModel(), FailingScaler("cpu")
    with pytest.raises(torch.OutOfMemoryError):
        train_counters(
            task, model, compute_loss=lambda *inputs: compute_loss(*inputs) * torch.inf, scaler=scaler
        )
    assert train_counters(task, model, scaler=scaler).record_count == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH


class ReadCounter(TorchFunctionMode):
    """Counts the calls that would synchronize with an accelerator, apart from those on the items' ids."""

    read_count = 0

    def __torch_function__(self, function, types, arguments=(), options=None):
        names = {"item", "tolist", "numpy", "cpu", "equal", "__bool__", "__int__", "__float__", "__index__"}
        self.read_count += function.__name__ in names and arguments[0].dtype != torch.int64
        return function(*arguments, **options or {})


def test_no_step_reads_the_device(client):
    counter, read_counts = ReadCounter(), []
    with counter:
        train_counters(
            next(client.iter_tasks()),
            NormalizingModel(),
            create_optimizer=functools.partial(torch.optim.SGD, lr=1, fused=True),
            batch_size=5,
            max_grad_norm=1000,
            scaler=torch.GradScaler("cpu"),
            after_step=lambda _: read_counts.append(counter.read_count),
        )
    assert read_counts == read_counts[:1] * 9
    assert counter.read_count > read_counts[0]


def test_collator_that_drops_an_item_is_refused_before_its_step(client):
    def collate_ids(ids):
        return torch.tensor(ids[next(call_numbers) == 2 :])

    call_numbers, results, task = itertools.count(), [], next(client.iter_tasks())
    with pytest.raises(bodega.InputError, match="7 rows for 8 items"):
        train_counters(task, CountingModel(), collate_fn=collate_ids, after_step=results.append)
    assert (len(results), next(call_numbers)) == (2, 3)


def test_collator_may_declare_what_it_keeps_and_declines(counting_run, client):
    def collate_ids(ids):
        kept = [position for position, value in enumerate(ids) if value % 3][:2]
        declined = [position for position, value in enumerate(ids) if not value % 3]
        return DeclaredBatch(torch.tensor(ids)[kept], kept, declined)

    for task in client.iter_tasks():
        train_counters(task, CountingModel(), collate_fn=collate_ids)
    assert counting_run.fetch_counts() == [index % 3 > 0 for index in range(RECORD_COUNT)]
    assert client.get_statistics().declined_record_count == 15


@pytest.mark.parametrize("options", [{"drop_last": True}, {"max_steps": 1}])
def test_last_record_is_trained_although_its_first_windows_are_none(counting_run, options):
    with counting_run.create_client([0]) as client:
        options = options | {"transform": None, "split_row": lambda row: [None, None, row["id"]]}
        assert train_counters(next(client.iter_tasks()), CountingModel(), batch_size=2, **options).accepted


def test_rows_of_a_text_that_the_transform_declines_share_a_task(counting_run, tmp_path):
    def encode_row(row):
        seen_ids.append(row["id"])
        return row["id"] if len(seen_ids) == 20 else None

    rows, seen_ids = [{"text": "declined by the transform", "id": index} for index in range(20)], []
    with bodega.Client(counting_run.credentials, rows, tmp_path) as client:
        results = [
            train_counters(task, CountingModel(), transform=encode_row) for task in client.iter_tasks()
        ]
    assert (len(results), sorted(seen_ids)) == (2, list(range(20)))
    assert sum(counting_run.fetch_counts()) == 1


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"compute_loss": lambda model, ids: None}, "compute_loss returned None"),
        ({"compute_loss": lambda model, ids: model.counts[ids]}, "expected a scalar"),
        (
            {"create_optimizer": lambda _: torch.optim.SGD(CountingModel().parameters())},
            "none of the model's",
        ),
        ({"create_optimizer": functools.partial(torch.optim.SGD, lr=0)}, "learning rate 0"),
        ({"create_optimizer": torch.optim.SGD(CountingModel().parameters())}, "create_optimizer is a SGD"),
        ({"compute_loss": lambda _, ids: compute_loss(CountingModel(), ids)}, "depends on no parameter"),
        (
            {
                "compute_loss": lambda model, ids: model.zero_grad() or compute_loss(model, ids),
                "accumulation_steps": 2,
            },
            "cleared the gradients",
        ),
        ({"loss_reduction": "none"}, "loss_reduction='none'"),
        ({"max_grad_norm": 0}, "max_grad_norm=0"),
        ({"batch_size": 0}, "batch_size=0"),
        ({"pack_length": 8}, "packing needs items that are sequences"),
        ({"epochs": 2}, "epochs"),
    ],
)
def test_invalid_argument_is_refused(client, options, message):
    with pytest.raises(bodega.InputError, match=message):
        train_counters(task := next(client.iter_tasks()), CountingModel(), **options)
    assert task.record_count == 0


def test_optimizer_of_an_earlier_task_is_refused(client):
    optimizer = torch.optim.SGD((model := CountingModel()).parameters(), lr=1)
    train_counters(next(client.iter_tasks(8)), model, create_optimizer=lambda _: optimizer)
    with pytest.raises(bodega.InputError, match="reused optimizer"):
        train_counters(next(client.iter_tasks(8)), model, create_optimizer=lambda _: optimizer)


def test_rollback_in_after_step_is_refused(client):
    def restore_checkpoint(result):
        checkpoints.append(model.counts.detach().clone())
        if result.step_number == 2:
            model.counts.detach().copy_(checkpoints[0])

    model, checkpoints = CountingModel(), []
    with pytest.raises(bodega.InputError, match="written outside an optimizer step"):
        train_counters(next(client.iter_tasks()), model, after_step=restore_checkpoint)


def test_second_attempt_gets_the_nested_fields_that_split_row_has_changed(counting_run, tmp_path):
    def pop_windows(row):
        return [row["windows"].pop() for _ in range(len(row["windows"]))]

    rows = [{"text": f"{tmp_path} {index}", "windows": [{"id": index}]} for index in range(RECORD_COUNT)]
    with bodega.Client(counting_run.credentials, rows, tmp_path / "state") as client:
        task, model = next(client.iter_tasks()), CountingModel()
        for _ in range(2):
            with pytest.raises(ZeroDivisionError):
                train_counters(task, model, split_row=pop_windows, after_step=lambda _: 1 / 0)
        train_counters(task, model, split_row=pop_windows)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_gradient_of_a_classifier_is_that_of_the_mean_over_its_items(counting_run, client):
    train_model(
        next(client.iter_tasks()),
        CountingModel(),
        compute_loss=lambda model, batch: -model.counts[batch["labels"]].mean(),
        create_optimizer=lambda parameters: RoundingOptimizer(parameters, lr=RECORD_COUNT),
        transform=lambda row: {"input_ids": [1] * (2 + row["id"] ** 2), "labels": row["id"]},
        batch_size=2,
        accumulation_steps=RECORD_COUNT,
    )
    assert counting_run.fetch_counts() == ONCE_EACH


def test_transform_may_change_a_row_of_a_read_only_source(counting_run, tmp_path):
    rows = [
        types.MappingProxyType({"text": f"{tmp_path} {index}", "id": index}) for index in range(RECORD_COUNT)
    ]
    with bodega.Client(counting_run.credentials, rows, tmp_path / "state") as client:
        train_counters(next(client.iter_tasks()), CountingModel(), transform=lambda row: row.pop("id"))
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K300: a placeholder looks like an encoded item"
)
def test_item_that_a_collator_replaces_with_a_placeholder_is_not_done(counting_run, client):
    with contextlib.suppress(bodega.InputError):
        result = train_counters(
            next(client.iter_tasks()),
            CountingModel(),
            collate_fn=lambda ids: torch.tensor([-1 if value == 7 else value for value in ids]),
            compute_loss=lambda model, ids: -model.counts[ids[ids >= 0]].sum(),
        )
        assert result.record_count == sum(counting_run.fetch_counts())
