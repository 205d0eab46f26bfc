# ruff: noqa: E402
"""A run that starts from a Transformers checkpoint has the tensors of the model that members load."""

import contextlib
import json
import sys

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft")

import peft
import safetensors.torch
import torch
import transformers

from bodega import InputError
from bodega.client.attestation_file import _has_model
from bodega.client.models.model_files import choose_output_file, write_exported_model
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.integrations.model.fingerprint import check_fingerprint
from bodega.integrations.model.model_tensors import convert_to_array, list_tensors
from bodega.protocol.digests import hash_blob
from bodega.protocol.model.model_metadata import (
    TRANSFORMERS_CONFIGS_KEY,
    TransformersConfigs,
    decode_compressed,
    encode_compressed,
)
from bodega.protocol.tensors import read_metadata, view_file, view_tensors

SIZES = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
DECODER_SIZES = SIZES | {"vocab_size": 32, "num_key_value_heads": 2}


def create_gpt2():
    config = transformers.GPT2Config(vocab_size=32, n_positions=8, n_embd=8, n_layer=1, n_head=1)
    return transformers.GPT2LMHeadModel(config)


def save_checkpoint(model, directory, edit_tensors):
    model.save_pretrained(directory)
    path = directory / "model.safetensors"
    tensors = edit_tensors(safetensors.torch.load(path.read_bytes()))
    safetensors.torch.save_file(tensors, path, {"format": "pt"})


def save_without_prefix_and_with_legacy_buffer(directory):
    def edit_tensors(tensors):
        tensors = {name.removeprefix("transformer."): tensor for name, tensor in tensors.items()}
        return tensors | {"h.0.attn.bias": torch.ones(1, 1, 8, 8).tril()}

    save_checkpoint(create_gpt2(), directory, edit_tensors)


def save_both_tied_weights(directory):
    model = transformers.LlamaForCausalLM(transformers.LlamaConfig(**DECODER_SIZES, tie_word_embeddings=True))
    head = model.bfloat16().lm_head.weight.detach()
    save_checkpoint(model, directory, lambda tensors: tensors | {"lm_head.weight": head})


def save_legacy_names(directory):
    def edit_tensors(tensors):
        return {name.replace("LayerNorm.weight", "LayerNorm.gamma"): value for name, value in tensors.items()}

    model = transformers.BertForMaskedLM(transformers.BertConfig(vocab_size=32, **SIZES))
    save_checkpoint(model, directory, edit_tensors)


def save_other_dtype_than_configured(directory):
    save_checkpoint(
        create_gpt2(), directory, lambda tensors: {name: tensors[name].half() for name in tensors}
    )


def save_shards_of_unfused_experts(directory):
    config = transformers.MixtralConfig(**DECODER_SIZES, num_local_experts=2)
    transformers.MixtralForCausalLM(config).save_pretrained(directory, max_shard_size="4KB")


def save_frozen_position_embeddings(directory):
    sizes = {"layers": 1, "attention_heads": 1, "ffn_dim": 8}
    sizes = {f"{part}_{name}": size for part in ("encoder", "decoder") for name, size in sizes.items()}
    config = transformers.WhisperConfig(d_model=8, **sizes)
    transformers.WhisperForConditionalGeneration(config).save_pretrained(directory)


def save_batch_normalization(directory):
    config = transformers.ResNetConfig(embedding_size=4, hidden_sizes=[8], depths=[1])
    transformers.ResNetForImageClassification(config).save_pretrained(directory)


def save_infinite_setting(directory):
    config = transformers.Mamba2Config(
        vocab_size=32, hidden_size=8, num_hidden_layers=1, num_heads=2, head_dim=8, n_groups=1, state_size=4
    )
    transformers.Mamba2ForCausalLM(config).save_pretrained(directory)


def save_pickled_weights(directory):
    (model := create_gpt2()).save_pretrained(directory)
    (directory / "model.safetensors").unlink()
    torch.save(model.state_dict(), directory / "pytorch_model.bin")


@pytest.mark.parametrize(
    "save_model",
    [
        save_without_prefix_and_with_legacy_buffer,
        save_both_tied_weights,
        save_legacy_names,
        save_other_dtype_than_configured,
        save_shards_of_unfused_experts,
        save_frozen_position_embeddings,
        save_batch_normalization,
        save_infinite_setting,
        save_pickled_weights,
    ],
)
def test_run_matches_the_loaded_model_and_its_export_loads(tmp_path, save_model):
    save_model(checkpoint := tmp_path / "checkpoint")
    model_class = getattr(transformers, transformers.AutoConfig.from_pretrained(checkpoint).architectures[0])
    model, initial = model_class.from_pretrained(checkpoint), load_initial_model(checkpoint)
    tensors = list_tensors(model)
    torch.testing.assert_close(safetensors.torch.load(bytes(initial.data)), tensors, rtol=0, atol=0)
    check_fingerprint(model, tensors, initial.schema, initial.metadata)

    arrays = {name: convert_to_array(tensor.detach().add_(1)) for name, tensor in tensors.items()}
    (export := tmp_path / "export").mkdir()
    write_exported_model(choose_output_file(export, initial.metadata), arrays, initial.metadata)
    exported_state = model_class.from_pretrained(export).state_dict()
    torch.testing.assert_close(exported_state, model.state_dict(), rtol=0, atol=0)
    next_initial = load_initial_model(export)
    assert next_initial[1:3] == initial[1:3]
    assert _has_model(export / "model.safetensors", hash_blob(view_file(arrays)))
    assert bytes(next_initial.data) == bytes(view_file(arrays))


def create_mixture():
    config = transformers.MixtralConfig(**DECODER_SIZES, num_local_experts=3)
    return transformers.MixtralForCausalLM(config).bfloat16()


def create_vision_language_model():
    config = transformers.LlavaConfig(
        vision_config=transformers.CLIPVisionConfig(**SIZES, image_size=8, patch_size=4),
        text_config=transformers.LlamaConfig(**DECODER_SIZES),
    )
    return transformers.LlavaForConditionalGeneration(config)


def export_checkpoint(model, directory, edit_configs=lambda configs: configs):
    model.save_pretrained(directory / "checkpoint")
    initial = load_initial_model(directory / "checkpoint")
    configs = decode_compressed(initial.metadata[TRANSFORMERS_CONFIGS_KEY], TransformersConfigs)
    metadata = initial.metadata | {TRANSFORMERS_CONFIGS_KEY: encode_compressed(edit_configs(configs))}
    path = choose_output_file(directory, metadata)
    write_exported_model(path, view_tensors(bytes(initial.data)), metadata)
    return path


@pytest.mark.parametrize("is_layout_recorded", [True, False])
@pytest.mark.parametrize("create_model", [create_mixture, create_vision_language_model, create_gpt2])
def test_export_has_the_tensors_of_save_pretrained(tmp_path, create_model, is_layout_recorded):
    def edit_configs(configs):
        return configs if is_layout_recorded else TransformersConfigs(configs.config)

    path = export_checkpoint(create_model(), tmp_path, edit_configs)
    expected = safetensors.torch.load_file(tmp_path / "checkpoint" / "model.safetensors")
    torch.testing.assert_close(safetensors.torch.load_file(path), expected, rtol=0, atol=0)


@pytest.mark.parametrize("name", ["unused", "model.norm.weight"])
def test_converted_export_hides_no_tensor_that_the_loader_ignores_or_casts(tmp_path, name):
    data = (path := export_checkpoint(create_mixture(), tmp_path)).read_bytes()
    tensors = safetensors.torch.load(data) | {name: torch.full([16], 1.0001)}
    safetensors.torch.save_file(tensors, path, read_metadata(data))
    with pytest.raises(InputError, match="not those that `save_pretrained` writes"):
        load_initial_model(path)


def test_only_a_converted_export_needs_transformers(tmp_path, monkeypatch):
    runs = []
    for model in (create_gpt2(), create_mixture()):
        model.save_pretrained(directory := tmp_path / model.config.model_type)
        initial = load_initial_model(directory)
        runs.append((directory / "model.safetensors", view_tensors(bytes(initial.data)), initial.metadata))
    monkeypatch.setitem(sys.modules, "transformers", None)
    write_exported_model(*runs[0])
    with pytest.raises(InputError, match="needs the huggingface extra"):
        write_exported_model(*runs[1])


@pytest.mark.parametrize(
    "edit_tensors",
    [
        lambda tensors: {f"_orig_mod.{name}": tensor for name, tensor in tensors.items()},
        lambda tensors: {name: tensor for name, tensor in tensors.items() if ".mlp." not in name},
    ],
)
def test_checkpoint_that_lacks_tensors_is_refused(tmp_path, edit_tensors):
    save_checkpoint(create_gpt2(), tmp_path, edit_tensors)
    with pytest.raises(InputError, match=r"lacks \d+ tensors of GPT2LMHeadModel.*random values"):
        load_initial_model(tmp_path)


def test_weights_file_beside_a_configuration_stands_for_its_checkpoint(tmp_path):
    save_without_prefix_and_with_legacy_buffer(tmp_path)
    assert load_initial_model(tmp_path / "model.safetensors").schema == load_initial_model(tmp_path).schema
    (tmp_path / "plain").mkdir()
    (tmp_path / "plain" / "model.safetensors").symlink_to(tmp_path / "model.safetensors")
    assert "h.0.attn.bias" in load_initial_model(tmp_path / "plain").schema


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"architectures": None}, r"architectures=\[\]"),
        ({"architectures": ["OwnModel"]}, "OwnModel"),
        ({"quantization_config": {"quant_method": "gptq", "bits": 4}}, "quantization_config"),
        ({"model_type": "own", "auto_map": {"AutoConfig": "own.Config"}}, "custom code"),
        ({"n_embd": 4}, "cannot load it"),
    ],
)
def test_checkpoint_that_defines_no_trainable_model_is_refused(tmp_path, settings, message):
    create_gpt2().save_pretrained(tmp_path)
    config_path = tmp_path / "config.json"
    config_path.write_text(json.dumps(json.loads(config_path.read_text()) | settings))
    with pytest.raises(InputError, match=f"(?s){message}.*save_initial_model"):
        load_initial_model(tmp_path)


def test_checkpoint_is_refused_without_transformers(tmp_path, monkeypatch):
    create_gpt2().save_pretrained(tmp_path)
    monkeypatch.setitem(sys.modules, "transformers", None)
    monkeypatch.delitem(sys.modules, "bodega.integrations.model.transformers_checkpoint", raising=False)
    with pytest.raises(InputError, match="needs the huggingface extra"):
        load_initial_model(tmp_path)


@pytest.mark.parametrize("name", ["", "adapter_model.safetensors"])
def test_adapter_saved_by_peft_is_refused(tmp_path, name):
    peft.get_peft_model(create_gpt2(), peft.LoraConfig(fan_in_fan_out=True)).save_pretrained(tmp_path)
    with pytest.raises(InputError, match=r"PEFT adapter.*save_initial_model"):
        load_initial_model(tmp_path / name)


@pytest.mark.parametrize("output_name", [".", "model.safetensors"])
def test_export_refuses_the_files_of_another_model(tmp_path, output_name):
    create_gpt2().save_pretrained(tmp_path)
    metadata = load_initial_model(tmp_path).metadata
    assert choose_output_file(tmp_path / output_name, metadata).name == "model.safetensors"
    (tmp_path / "config.json").write_text('{"model_type": "gpt2", "n_layer": 37}')
    with pytest.raises(InputError, match="n_layer=37 instead of"):
        choose_output_file(tmp_path / output_name, metadata)
    (tmp_path / "config.json").rename(tmp_path / "adapter_config.json")
    with pytest.raises(InputError, match="has an adapter_config"):
        choose_output_file(tmp_path / output_name, metadata)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"rope_theta": 10_000, "rope_scaling": None, "torch_dtype": "float32"}, None),
        ({"rope_theta": 500}, "rope_theta=500 instead of"),
        ({"rope_scaling": {"type": "linear", "factor": 2}}, "rope_type='linear' instead of"),
        ({"torch_dtype": "bfloat16"}, "dtype='bfloat16' instead of"),
    ],
)
def test_export_compares_the_settings_of_transformers_4(tmp_path, settings, message):
    transformers.LlamaForCausalLM(transformers.LlamaConfig(**DECODER_SIZES)).save_pretrained(tmp_path)
    metadata = load_initial_model(tmp_path).metadata
    (tmp_path / "config.json").write_text(json.dumps({"model_type": "llama"} | settings))
    with pytest.raises(InputError, match=message) if message else contextlib.nullcontext():
        choose_output_file(tmp_path, metadata)


def test_adapter_is_not_exported_beside_another_model_than_its_base(tmp_path):
    def create_metadata(base_path):
        return {"bodega.adapter_config": json.dumps({"base_model_name_or_path": str(base_path)})}

    (tmp_path / "config.json").write_text('{"model_type": "gpt2"}')
    assert choose_output_file(tmp_path, create_metadata(tmp_path)).name == "adapter_model.safetensors"
    with pytest.raises(InputError, match="instead of its base model"):
        choose_output_file(tmp_path, create_metadata("owner/base"))


def test_export_overwrites_no_configuration(tmp_path):
    create_gpt2().save_pretrained(tmp_path)
    metadata, config_path = load_initial_model(tmp_path).metadata, tmp_path / "config.json"
    config_path.write_text(own_config := '{"model_type": "gpt2", "use_cache": false}')
    write_exported_model(choose_output_file(tmp_path, metadata), {"a": torch.ones(1).numpy()}, metadata)
    assert config_path.read_text() == own_config
    config_path.write_text('{"port": 80}')
    with pytest.raises(InputError, match="without model_type='gpt2'"):
        choose_output_file(tmp_path, metadata)
