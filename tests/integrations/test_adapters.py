"""A run pins its base model and adapter settings, and its result loads in PEFT."""

# ruff: noqa: E402
import json

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "peft")

import peft
import safetensors.torch
import torch
import transformers

import bodega
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.integrations.model.model_tensors import hash_tensors
from bodega.integrations.pytorch import (
    TaskDataset,
    iter_steps,
    load_weights,
    save_initial_model,
    submit_weights,
)
from tests.cluster.commands import run_command

TOKENS = torch.arange(8).unsqueeze(0)


def create_base_model(seed=0):
    torch.manual_seed(seed)
    config = transformers.GPT2Config(
        vocab_size=8, n_embd=8, n_layer=2, n_head=1, bos_token_id=0, eos_token_id=0
    )
    return transformers.GPT2LMHeadModel(config)


def create_model(seed=0, **settings):
    defaults = {"r": 2, "lora_alpha": 4, "fan_in_fan_out": True, "task_type": "CAUSAL_LM"}
    return peft.get_peft_model(create_base_model(seed), peft.LoraConfig(**defaults | settings))


@pytest.fixture
def start_run(tmp_path, start_new_cluster):
    def start_run(model, save_model=save_initial_model):
        save_model(model, tmp_path / "initial.safetensors")
        cluster = start_new_cluster(shard_count=1, model_path=tmp_path / "initial.safetensors")
        cluster.add_member("member", tmp_path / "member.toml")
        return cluster, bodega.Client(
            tmp_path / "member.toml", bodega.Texts(list("abcd")), tmp_path / "state"
        )

    return start_run


def test_other_frozen_weights_and_adapter_settings_are_refused(start_run):
    _, client = start_run(create_model())
    with client:
        task = next(client.iter_tasks())
        for model, message in [
            (create_model(seed=1), r"frozen tensors differ.*h\.\*\.attn"),
            (create_model().requires_grad_(False), "0 trainable tensors, but the run has 4"),
            (create_model(lora_alpha=8), "lora_alpha=8, but the run has 4"),
            (create_model(use_rslora=True), "use_rslora=True"),
        ]:
            with pytest.raises(bodega.InputError, match=message):
                load_weights(task, model)
        load_weights(task, create_model(lora_dropout=0.5))


def test_settings_of_an_adapter_within_another_module_are_checked(start_run):
    _, client = start_run(torch.nn.Sequential(create_model()))
    with client:
        with pytest.raises(bodega.InputError, match="lora_alpha=8, but the run has 4"):
            load_weights(task := next(client.iter_tasks()), torch.nn.Sequential(create_model(lora_alpha=8)))
        load_weights(task, torch.nn.Sequential(create_model(lora_dropout=0.5)))


def test_order_of_the_names_in_a_setting_is_ignored(start_run):
    _, client = start_run(create_model(modules_to_save=["ln_f", "wpe"]))
    with client:
        load_weights(next(client.iter_tasks()), create_model(modules_to_save=["wpe", "ln_f"]))


def save_model_as_release_0_2(model, path):
    tensors = {name: tensor for name, tensor in model.named_parameters() if tensor.requires_grad}
    frozen_tensors = {name: tensor for name, tensor in model.named_parameters() if name not in tensors}
    suffixes = {f"lora_{matrix}.default.weight": f"lora_{matrix}.weight" for matrix in "AB"}
    metadata = {
        "bodega.frozen_weights": hash_tensors(frozen_tensors),
        "bodega.adapter_config": json.dumps(model.peft_config["default"].to_dict(), default=sorted),
        "bodega.adapter_names": json.dumps(suffixes),
    }
    safetensors.torch.save_file(tensors, path, metadata)


@pytest.mark.parametrize(
    ("settings", "save_model"),
    [({}, save_model_as_release_0_2), ({"use_dora": True, "modules_to_save": ["ln_f"]}, save_initial_model)],
)
@pytest.mark.filterwarnings("error:Found missing adapter keys")
def test_trained_adapter_loads_in_peft(start_run, tmp_path, settings, save_model):
    model = create_model(**settings).eval()
    initial_logits = model(TOKENS).logits
    cluster, client = start_run(model, save_model)
    with client:
        for task in client.iter_tasks(2):
            load_weights(task, model)
            optimizer = torch.optim.AdamW(model.parameters(), lr=0.1)
            for (tokens,) in iter_steps(TaskDataset(task, lambda _: TOKENS[0]), optimizer, batch_size=1):
                model(tokens, labels=tokens).loss.backward()
                optimizer.step()
            submit_weights(task, model)
    assert not torch.allclose(model(TOKENS).logits, initial_logits, atol=0.01)

    for directory in (downloaded := tmp_path / "downloaded", exported := tmp_path / "exported"):
        directory.mkdir()
    bodega.download_model(tmp_path / "member.toml", downloaded)
    run_command("model", "export", cluster.path, "--output", exported / "adapter_model.safetensors")
    for directory in (downloaded, exported):
        assert {path.name for path in directory.iterdir()} == {
            "adapter_config.json",
            "adapter_model.safetensors",
        }
        loaded = peft.PeftModel.from_pretrained(create_base_model(), directory).eval()
        torch.testing.assert_close(loaded(TOKENS).logits, model(TOKENS).logits)

    next_model = load_initial_model(
        bodega.download_model(client.credentials, tmp_path / "next.safetensors").path
    )
    assert next_model[1:3] == load_initial_model(tmp_path / "initial.safetensors")[1:3]
