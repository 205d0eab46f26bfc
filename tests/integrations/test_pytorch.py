# ruff: noqa: E402
import asyncio
import contextlib
import itertools
import operator
import threading

import pytest

from tests.integrations.extras import require_modules

require_modules("torch")

import safetensors.torch
import torch

import bodega
from bodega.client.session import Session
from bodega.cluster.model import fetch_model
from bodega.integrations.pytorch import (
    TaskDataset,
    iter_steps,
    load_weights,
    save_initial_model,
    submit_weights,
)
from tests.cluster.commands import wait_until
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel

ONCE_EACH = [1] * RECORD_COUNT


def start_task(task, model, **optimizer_options):
    load_weights(task, model)
    optimizer = torch.optim.SGD(model.parameters(), lr=1, **optimizer_options)
    return TaskDataset(task, operator.itemgetter("id")), optimizer


def compute_gradients(model, batches):
    for ids in batches:
        model(ids)["loss"].backward()


def train_remaining_records(client, **step_options):
    model, results = CountingModel(), []
    for task in client.iter_tasks(max_records=22):
        dataset, optimizer = start_task(task, model)
        for batches in iter_steps(dataset, optimizer, batch_size=4, **step_options):
            compute_gradients(model, batches)
            optimizer.step()
        results.append(submit_weights(task, model))
    return results


@pytest.mark.parametrize(
    "step_options",
    [
        {"shuffle": True, "drop_last": True, "accumulation_steps": 3, "num_workers": 2, "prefetch_factor": 4},
        {"shuffle": True, "num_workers": 2, "in_order": False, "persistent_workers": True},
        {"num_workers": 1, "multiprocessing_context": "spawn"},
    ],
    ids=["dropped-last-batch", "out-of-order", "spawn"],
)
def test_each_record_is_trained_once(counting_run, step_options):
    torch.manual_seed(0)
    with counting_run.create_client() as client:
        results = train_remaining_records(client, **step_options)
    assert counting_run.fetch_counts() == ONCE_EACH
    assert sum(result.record_count for result in results) == RECORD_COUNT
    if step_options.get("drop_last"):
        assert all(result.record_count % 4 == 0 or result.record_count < 4 for result in results)


@pytest.mark.parametrize("break_after_step", [False, True])
def test_only_applied_steps_count(counting_run, break_after_step):
    model = CountingModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        dataset, optimizer = start_task(task, model)
        steps = iter_steps(dataset, optimizer, batch_size=1, accumulation_steps=2, num_workers=2)
        for step_index, batches in enumerate(steps):
            compute_gradients(model, batches)
            if step_index == 1:
                continue  # These gradients must not reach the next step.
            if step_index < 3 or break_after_step:
                optimizer.step()
            if step_index == 3:
                break
        assert submit_weights(task, model).record_count == (6 if break_after_step else 4)
        train_remaining_records(client)
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("fused", [False, True])
def test_step_skipped_by_the_gradient_scaler_does_not_count(counting_run, fused):
    model, scaler = CountingModel(), torch.amp.GradScaler("cpu")
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        dataset, optimizer = start_task(task, model, fused=fused)
        for step_index, (ids,) in enumerate(iter_steps(dataset, optimizer, batch_size=2)):
            scaler.scale(model(ids)["loss"] * (torch.inf if step_index == 1 else 1)).backward()
            scaler.step(optimizer)
            scaler.update()
        assert submit_weights(task, model).record_count == len(dataset) - 2
        train_remaining_records(client)
    assert counting_run.fetch_counts() == ONCE_EACH


@pytest.mark.parametrize("is_lease_lost", [False, True], ids=["stopped", "lease-lost"])
def test_loop_ends_although_batches_are_prefetched(counting_run, is_lease_lost):
    model, step_count = CountingModel(), 0
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        dataset, optimizer = start_task(task, model)
        for batches in iter_steps(dataset, optimizer, batch_size=2, num_workers=2):
            compute_gradients(model, batches)
            optimizer.step()
            step_count += 1
            if is_lease_lost:
                counting_run.expire_session(task)
            else:
                client.stop()
                wait_until(lambda: task.is_over)
        assert step_count == 1
        assert submit_weights(task, model).accepted is not is_lease_lost
    with counting_run.create_client() as client:
        train_remaining_records(client)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_repeated_records_are_refused_before_their_step(counting_run):
    model = CountingModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        dataset, optimizer = start_task(task, model)
        with pytest.raises(bodega.InputError, match="a second time"):
            next(iter_steps(dataset, optimizer, batch_size=2, sampler=[0, 0]))

        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        steps = iter_steps(dataset, optimizer, batch_size=2, sampler=[0, 1])
        compute_gradients(model, next(steps))
        optimizer.step()
        with pytest.raises(bodega.InputError, match="at most once per iteration"):
            optimizer.step()
        with pytest.raises(bodega.InputError, match="a second time"):
            next(iter_steps(dataset, torch.optim.SGD(model.parameters()), batch_size=2, sampler=[2, 1]))
        assert submit_weights(task, model).record_count == 2
        train_remaining_records(client)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_optimizer_of_an_earlier_task_is_refused(counting_run):
    model = CountingModel()
    with counting_run.create_client() as client:
        tasks = client.iter_tasks(max_records=4)
        dataset, optimizer = start_task(next(tasks), model, momentum=0.9)
        for batches in iter_steps(dataset, optimizer, batch_size=4):
            compute_gradients(model, batches)
            optimizer.step()
        dataset, _ = start_task(next(tasks), model)
        steps = iter_steps(dataset, optimizer, batch_size=4)
        compute_gradients(model, next(steps))
        with pytest.raises(bodega.InputError, match="new optimizer for each task"):
            optimizer.step()


def test_misuse_of_the_weights_is_refused(counting_run):
    model = CountingModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match="load_weights was not called"):
            submit_weights(task, model)
        with pytest.raises(bodega.InputError, match=r"missing \['counts'\], unexpected \['bias', 'weight'\]"):
            load_weights(task, torch.nn.Linear(1, 1))
        with pytest.raises(bodega.InputError, match=r"'counts' has shape .* torch.float64"):
            load_weights(task, CountingModel().double())
        dataset, optimizer = start_task(task, model)
        compute_gradients(model, torch.utils.data.DataLoader(dataset))
        optimizer.step()
        with pytest.raises(bodega.InputError, match="no record is marked as trained"):
            submit_weights(task, model)
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT


def test_bfloat16_tied_and_frozen_weights_and_buffers(tmp_path, start_new_cluster):
    torch.manual_seed(0)
    layers = [torch.nn.Linear(2, 2, bias=False) for _ in range(3)]
    layers[1].weight = layers[0].weight
    layers[2].requires_grad_(False)
    model = torch.nn.Sequential(*layers, torch.nn.BatchNorm1d(2)).to(torch.bfloat16)
    save_initial_model(model, tmp_path / "initial.safetensors")
    initial = safetensors.torch.load_file(tmp_path / "initial.safetensors")
    assert initial.keys() == model.state_dict().keys() - {"1.weight", "2.weight"}

    cluster = start_new_cluster(shard_count=1, model_path=tmp_path / "initial.safetensors")
    credentials = cluster.add_member("member", tmp_path / "member.toml")
    with bodega.Client(credentials, bodega.Texts(list("abcdefgh")), tmp_path / "state") as client:
        for task in itertools.islice(client.iter_tasks(), 1):
            load_weights(task, model)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            dataset = TaskDataset(task, lambda _: torch.randn(2, dtype=torch.bfloat16))
            for (inputs,) in iter_steps(dataset, optimizer, batch_size=8):
                (model(inputs) - 1).square().mean().backward()
                optimizer.step()
            assert submit_weights(task, model).accepted
    published = asyncio.run(fetch_model(cluster))
    assert published["3.num_batches_tracked"] == 1
    assert not torch.equal(model[3].bias, initial["3.bias"])
    for name, array in published.items():
        expected = model.state_dict()[name].float()
        torch.testing.assert_close(torch.tensor(array.astype("float32")), expected, atol=0.02, rtol=0.02)


def split_row(row):
    return [row["id"]] * (row["id"] % 4)


@pytest.mark.parametrize("event", ["drop_last", "stop", "skipped_step"])
def test_record_counts_when_all_of_its_windows_are_trained(counting_run, event):
    torch.manual_seed(0)
    model = CountingModel()
    with counting_run.create_client() as client:
        for task in client.iter_tasks(22):
            load_weights(task, model)
            optimizer = torch.optim.SGD(model.parameters(), lr=1)
            dataset = TaskDataset(task, split_row=split_row)
            steps = iter_steps(dataset, optimizer, batch_size=2, shuffle=True, drop_last=event == "drop_last")
            for step_index, batches in enumerate(steps):
                compute_gradients(model, batches)
                if (event, step_index) != ("skipped_step", 1):
                    optimizer.step()
                if event == "stop":
                    task.stop()
            submit_weights(task, model)
        assert client.get_statistics().declined_record_count == len(range(0, RECORD_COUNT, 4))
    assert counting_run.fetch_counts() == [index % 4 for index in range(RECORD_COUNT)]


def test_partly_trained_record_is_refused_unless_the_lease_is_lost(counting_run):
    model = CountingModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        load_weights(task, model)
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        window_counts = iter([1])
        dataset = TaskDataset(task, split_row=lambda row: [row["id"]] * next(window_counts, 4))
        steps = iter_steps(dataset, optimizer, batch_size=3)
        compute_gradients(model, next(steps))
        optimizer.step()
        with pytest.raises(bodega.InputError, match="only some windows of 1 records"):
            submit_weights(task, model)
        counting_run.expire_session(task)
        assert list(steps) == []
        assert submit_weights(task, model).rejection == "session_expired"
    assert counting_run.fetch_counts() == [0] * RECORD_COUNT


def test_partly_trained_record_is_completed_in_a_new_session(counting_run):
    model = CountingModel()
    with counting_run.create_client() as client:
        task = next(client.iter_tasks())
        load_weights(task, model)
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        dataset = TaskDataset(task, split_row=lambda row: [row["id"]] * 4)
        for step_index, batches in enumerate(iter_steps(dataset, optimizer, batch_size=3)):
            compute_gradients(model, batches)
            optimizer.step()
            if step_index == 0:
                counting_run.expire_session(task, has_rival=False)
        assert submit_weights(task, model).accepted
    assert counting_run.fetch_counts() == [4] * RECORD_COUNT


def test_step_at_learning_rate_zero_is_refused(counting_run):
    model = CountingModel()
    with counting_run.create_client() as client:
        dataset, optimizer = start_task(next(client.iter_tasks()), model)
        torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: step)
        steps = iter_steps(dataset, optimizer, batch_size=4)
        compute_gradients(model, next(steps))
        with pytest.raises(bodega.InputError, match="learning rate 0"):
            optimizer.step()


@pytest.mark.parametrize(
    ("operations", "message"),
    [
        ("backward step backward", "2 batches had 1 backward passes"),
        ("backward zero_grad backward step", "cleared between two batches"),
        ("backward backward zero_grad step", "no parameter has a gradient"),
    ],
)
def test_step_without_the_gradient_of_a_batch_is_refused(counting_run, operations, message):
    def run_operations(batches):
        for operation in operations.split():
            if operation == "backward":
                compute_gradients(model, [batches.pop()])
            else:
                getattr(optimizer, operation)()

    model = CountingModel()
    with counting_run.create_client() as client:
        dataset, optimizer = start_task(task := next(client.iter_tasks(22)), model)
        with (
            contextlib.closing(iter_steps(dataset, optimizer, batch_size=4, accumulation_steps=2)) as steps,
            pytest.raises(bodega.InputError, match=message),
        ):
            run_operations(next(steps))
        with contextlib.suppress(bodega.InputError):
            submit_weights(task, model)
        for task in client.iter_tasks(22):  # One backward pass may cover all batches.
            dataset, optimizer = start_task(task, model)
            for batches in iter_steps(dataset, optimizer, batch_size=4, accumulation_steps=2):
                compute_gradients(model, [torch.cat(batches)])
                batches.mark_trained()
                optimizer.step()
            submit_weights(task, model)
    assert counting_run.fetch_counts() == ONCE_EACH


def test_buffers_of_modules_without_parameters_are_exchanged_or_frozen(start_new_cluster, tmp_path):
    def create_model():
        norms = [torch.nn.BatchNorm1d(3, affine=False) for _ in range(2)]
        model = torch.nn.Sequential(torch.nn.Linear(1, 3), norms[0], norms[1].eval())
        model.register_buffer("mask", torch.full([2], -torch.inf))
        model.register_buffer("finite_mask", torch.full([2, 2], torch.finfo().min).triu())
        model.register_buffer("positions", torch.arange(3))
        return model

    def train_task(task):
        load_weights(task, torch.compile(model, backend="eager"))
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        dataset = TaskDataset(task, lambda row: torch.tensor([float(row["text"])]))
        for (inputs,) in iter_steps(dataset, optimizer, batch_size=4):
            model(inputs)[0].sum().backward()
            optimizer.step()
        return submit_weights(task, model)

    save_initial_model(create_model(), tmp_path / "initial.safetensors", frozen_buffers=["2.*"])
    cluster = start_new_cluster(node_count=1, shard_count=1, model_path=tmp_path / "initial.safetensors")
    credentials, model = cluster.add_member("member", tmp_path / "member.toml"), create_model().train()
    with bodega.Client(credentials, bodega.Texts(list("1234")), tmp_path / "state") as client:
        with pytest.raises(bodega.InputError, match=r"has changed the buffer '2\.running_mean'"):
            train_task(next(client.iter_tasks()))
        model = create_model()
        assert train_task(next(client.iter_tasks())).accepted
        path, loaded = client.download_model(tmp_path / "trained.safetensors").path, create_model()
    loaded.load_state_dict(safetensors.torch.load_file(path), strict=False)
    torch.testing.assert_close(loaded.eval()(torch.ones(1, 1)), model.eval()(torch.ones(1, 1)))


@pytest.mark.parametrize(
    ("create_item", "options", "tokens_per_record"),
    [
        (lambda ids: ids, {}, 5),
        (lambda ids: (ids, 0), {}, 5),
        (lambda ids: {"input_ids": ids, "attention_mask": ids < 3}, {}, 3),
        (lambda ids: {"input_ids": ids, "labels": ids.masked_fill(ids > 1, -100)}, {}, 5),
        (lambda ids: ids, {"count_tokens": torch.count_nonzero}, 4),
        (lambda ids: ids.float(), {}, None),
    ],
)
def test_only_the_tokens_of_applied_steps_are_stated(counting_run, create_item, options, tokens_per_record):
    model = CountingModel()
    with counting_run.create_client() as client:
        task, optimizer = next(client.iter_tasks(14)), torch.optim.SGD(model.parameters())
        task.add_trained_tokens = (counts := []).append
        dataset = TaskDataset(task, lambda row: create_item(torch.arange(5)))
        for index, _ in enumerate(
            iter_steps(dataset, optimizer, batch_size=2, accumulation_steps=2, **options)
        ):
            compute_gradients(model, [0, 0])
            if index != 1:
                optimizer.step()
    assert counts == [count * tokens_per_record for count in (4, 4, 2) if tokens_per_record]


def test_next_task_trains_while_an_upload_is_pending(counting_run, monkeypatch):
    may_upload, submit_update = threading.Event(), Session.submit

    async def delay_upload(*arguments, **options):
        await asyncio.to_thread(may_upload.wait, 60)
        return await submit_update(*arguments, **options)

    monkeypatch.setattr(Session, "submit", delay_upload)
    model, futures = CountingModel(), []
    with counting_run.create_client() as client:
        for task in client.iter_tasks(16):
            dataset, optimizer = start_task(task, model)
            for batches in iter_steps(dataset, optimizer, batch_size=4):
                compute_gradients(model, batches)
                optimizer.step()
            if len(futures) == 1:
                assert not futures[0].done()
                may_upload.set()
            futures.append(submit_weights(task, model, wait=False))
    assert sum(future.result().record_count for future in futures) == RECORD_COUNT
    assert counting_run.fetch_counts() == ONCE_EACH
