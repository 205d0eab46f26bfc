# ruff: noqa: E402
"""Narrow uses of the training connectors. Each expected failure shows a bug of docs/known-bugs.md."""

import asyncio
import contextlib
import datetime
import operator

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft", "lightning")

import lightning
import numpy as np
import peft
import safetensors.numpy
import torch
import transformers

import bodega
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.integrations.collation import PackingCollator
from bodega.integrations.distributed import _encode_outcome
from bodega.integrations.initial_model import describe_initial_model
from bodega.integrations.lightning import fit_task
from bodega.integrations.pytorch import TaskDataset, iter_steps, load_weights, submit_weights
from bodega.integrations.trainer_isolation import copy_arguments
from tests.integrations.chat_model import create_chat_model
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel
from tests.integrations.test_rollback_check import CountingModule, encode_row


def expect_failure(reason, error_type=AssertionError):
    return pytest.mark.xfail(strict=True, raises=error_type, reason=reason)


@expect_failure("K438: packed records attend to each other in a model that ignores position_ids")
def test_packed_record_does_not_depend_on_the_previous_one():
    def compute_last_logits(first_ids):
        batch = PackingCollator(8)([{"input_ids": first_ids}, {"input_ids": [7, 8, 9]}])
        return model(**batch, use_cache=False).logits[0, 5]

    torch.manual_seed(0)
    config = transformers.BloomConfig(
        vocab_size=16, hidden_size=16, n_layer=1, n_head=2, initializer_range=1.0
    )
    model = transformers.BloomForCausalLM(config).eval()
    torch.testing.assert_close(compute_last_logits([1, 2, 3]), compute_last_logits([4, 5, 6]))


@expect_failure("K440: the settings of an adapter within another module are not pinned")
def test_metadata_depends_on_the_settings_of_a_wrapped_adapter():
    def create_metadata(lora_alpha):
        config = peft.LoraConfig(r=2, lora_alpha=lora_alpha, task_type="CAUSAL_LM")
        return describe_initial_model(torch.nn.Sequential(peft.get_peft_model(create_chat_model(), config)))[
            1
        ]

    assert create_metadata(4) != create_metadata(32)


@expect_failure("K450: TRL's `selective` key stays in one of two copies of the checkpointing options")
def test_copied_arguments_share_a_dictionary_if_the_original_ones_do(tmp_path):
    args = transformers.TrainingArguments(str(tmp_path), use_cpu=True)
    args.gradient_checkpointing_kwargs = args.activation_checkpointing_kwargs = {"selective": False}
    copied_args = copy_arguments(args)
    copied_args.gradient_checkpointing_kwargs.pop("selective")
    assert copied_args.activation_checkpointing_kwargs == {}


def test_lightning_trains_with_a_timed_validation(counting_run):
    class ValidatingModule(CountingModule):
        def validation_step(self, batch, batch_index):
            pass

    options = {"max_epochs": 1, "accelerator": "cpu", "logger": False, "enable_checkpointing": False}
    trainer = lightning.Trainer(val_check_interval=datetime.timedelta(hours=1), **options)
    with counting_run.create_client() as client:
        result = fit_task(
            next(client.iter_tasks()), ValidatingModule(), trainer, encode_row, val_dataloaders=[0]
        )
    assert result.record_count == RECORD_COUNT


@expect_failure("K451: each view of a tensor is sent to the other ranks with its whole storage")
def test_message_with_views_has_about_the_size_of_their_tensor():
    ids = torch.arange(4096)
    assert len(_encode_outcome(list(ids.split(128)), None)) < 4 * ids.nbytes


@expect_failure("K452: the buffers of a new quantization observer are taken for constants")
def test_buffers_of_a_quantization_observer_are_exchanged_or_refused():
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.ao.quantization.MinMaxObserver())
    try:
        tensors, _ = describe_initial_model(model)
    except bodega.InputError:
        return
    assert "1.min_val" in tensors


@expect_failure("K453: the hook of the first loop refuses the steps of the second", bodega.InputError)
def test_two_loops_of_a_task_may_share_an_optimizer(counting_run):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        dataset = TaskDataset(task, operator.itemgetter("id"))
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for indexes in (range(20), range(20, RECORD_COUNT)):
            for (ids,) in iter_steps(dataset, optimizer, batch_size=5, sampler=indexes):
                model(ids)["loss"].backward()
                optimizer.step()
        assert submit_weights(task, model).record_count == RECORD_COUNT


@expect_failure("K444: a small undeclared constant buffer is downloaded with noise, and not refused")
def test_constant_buffer_is_exact_or_refused(tmp_path):
    generator = np.random.default_rng(1)
    tensors = {
        "weight": generator.standard_normal((768, 768), np.float32),
        "table": generator.standard_normal((32, 40), np.float32),
    }
    safetensors.numpy.save_file(tensors, model_path := tmp_path / "initial.safetensors")
    options = ClusterOptions(
        shard_count=1, registry_process_count=1, key_process_count=1, model_path=model_path
    )
    cluster = initialize_cluster(tmp_path / "cluster", options)
    try:
        asyncio.run(launch_cluster(cluster))
        credentials = cluster.add_member("member", tmp_path / "member.toml")
        with bodega.Client(credentials, bodega.Texts(["one record"]), tmp_path / "state") as client:
            weights = (task := next(client.iter_tasks())).load_model()
            is_exact = np.array_equal(weights["table"], tensors["table"])
            for _ in task.iter_batches():
                weights["weight"] += 0.01
            with contextlib.suppress(bodega.InputError):
                task.submit(weights=weights, buffer_names=["table"])
                assert is_exact
    finally:
        stop_cluster(cluster)
