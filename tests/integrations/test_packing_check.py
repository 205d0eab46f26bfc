# ruff: noqa: E402
"""Packing is refused for a model in which an item depends on the previous one."""

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft", "trl")

import peft
import torch
import transformers
import trl

import bodega
from bodega.integrations.collation import PackingCollator
from bodega.integrations.huggingface import train_task
from bodega.integrations.packing_check import PROBE_PACK_LENGTH, check_packing, disable_cache
from bodega.integrations.pytorch import save_initial_model, train_model
from tests.integrations.chat_model import create_chat_model, create_tokenizer
from tests.integrations.counting import open_counting_cluster

SIZES = {"vocab_size": 16, "hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2}


def create_model(model_type, **options):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **SIZES, **options)
    return transformers.AutoModelForCausalLM.from_config(config)


def check_model(model):
    check_packing(model, PackingCollator(PROBE_PACK_LENGTH), batch_size=2)


@pytest.mark.parametrize(
    "create_leaking_model",
    [
        lambda: create_model("mamba"),
        lambda: torch.nn.Sequential(create_model("bloom")),
        lambda: peft.get_peft_model(create_model("bloom"), peft.LoraConfig(task_type="CAUSAL_LM")),
    ],
)
def test_model_that_ignores_position_ids_is_refused(create_leaking_model):
    with pytest.raises(bodega.InputError, match="ForCausalLM does not support packing"):
        check_model(create_leaking_model())


@pytest.mark.parametrize(
    "create_isolating_model",
    [
        lambda: create_model("gpt2"),
        lambda: create_model("mixtral", intermediate_size=16, num_key_value_heads=2).bfloat16(),
        lambda: peft.get_peft_model(create_chat_model(), peft.LoraConfig(task_type="CAUSAL_LM")),
    ],
)
def test_model_that_separates_items_is_accepted_and_keeps_its_modes(create_isolating_model, caplog):
    model = create_isolating_model().train()
    model.get_input_embeddings().eval()
    modes = [module.training for module in model.modules()]
    check_model(model)
    assert [module.training for module in model.modules()] == modes
    assert "cannot check" not in caplog.text


def test_inner_model_separates_items_without_the_argument_use_cache():
    def compute_last_logits(first_ids):
        return model(**PackingCollator(6)([{"input_ids": first_ids}, {"input_ids": [7, 8, 9]}])).logits[0, -1]

    sizes = SIZES | {"intermediate_size": 16}
    config = transformers.LlavaConfig(
        text_config=sizes | {"model_type": "llama"}, vision_config=sizes | {"model_type": "clip_vision_model"}
    )
    disable_cache(model := transformers.LlavaForConditionalGeneration(config))
    torch.testing.assert_close(compute_last_logits([1, 2, 3]), compute_last_logits([4, 5, 6]))


def test_connectors_refuse_packing_before_the_first_step(tmp_path):
    def encode_row(row):
        return {"input_ids": [1, 2, 3]}

    save_initial_model(model := create_model("bloom"), model_path := tmp_path / "initial.safetensors")
    args = transformers.TrainingArguments(str(tmp_path), num_train_epochs=1, use_cpu=True)
    options = {"compute_loss": pytest.fail, "create_optimizer": torch.optim.SGD, "transform": encode_row}
    with (
        open_counting_cluster(tmp_path, model_path) as cluster,
        bodega.Client(cluster.credentials, bodega.Texts(["a", "b"]), tmp_path / "state") as client,
    ):
        task = next(client.iter_tasks())
        with pytest.raises(bodega.InputError, match="does not support packing"):
            train_model(task, model, pack_length=8, **options)
        with pytest.raises(bodega.InputError, match="does not support packing"):
            train_task(task, model, args, encode_row, pack_length=8)
        args = trl.SFTConfig(str(tmp_path), num_train_epochs=1, use_cpu=True, bf16=False, packing=True)
        with pytest.raises(bodega.InputError, match="does not support packing"):
            train_task(task, model, args, encode_row, processing_class=create_tokenizer())
