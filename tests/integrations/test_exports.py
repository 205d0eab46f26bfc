"""An export has everything that a reader needs to compute what the members' models computed."""

# ruff: noqa: E402
import contextlib
import copy

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "peft")

import peft
import safetensors.torch
import torch
import transformers
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper

import bodega
from bodega.client.models.model_files import ADAPTER_FILE_NAME, choose_output_file, write_exported_model
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.integrations.model import adapters, fingerprint, initial_model
from bodega.integrations.model.model_tensors import convert_to_array, list_tensors, list_wrapped_tensors
from bodega.integrations.pytorch import load_weights, save_initial_model, submit_weights
from bodega.protocol.model.model_metadata import AdapterLayout

SIZES = {
    "vocab_size": 8,
    "hidden_size": 8,
    "intermediate_size": 8,
    "num_hidden_layers": 1,
    "num_attention_heads": 1,
}
TOKENS = torch.arange(1, 8)[None]


@pytest.fixture
def start_client(tmp_path, start_new_cluster):
    def start_client(model):
        save_initial_model(model, path := tmp_path / "initial.safetensors")
        cluster = start_new_cluster(node_count=1, shard_count=1, model_path=path)
        credentials = cluster.add_member("member", tmp_path / "member.toml")
        return bodega.Client(credentials, bodega.Texts(["text"]), tmp_path / "state")

    return start_client


def export_initial_model(model, output_path, directory):
    save_initial_model(model, directory / "initial.safetensors")
    initial = load_initial_model(directory / "initial.safetensors")
    fingerprint.check_fingerprint(model, tensors := list_tensors(model), initial.schema, initial.metadata)
    arrays = {name: convert_to_array(tensors[name]) for name in initial.schema}
    write_exported_model(choose_output_file(output_path, initial.metadata), arrays, initial.metadata)


@pytest.mark.parametrize("is_from_release_0_3", [False, True])
def test_export_of_a_model_with_checkpoint_wrappers_loads(
    start_client, tmp_path, monkeypatch, is_from_release_0_3
):
    model = torch.nn.Sequential(checkpoint_wrapper(torch.nn.BatchNorm1d(2)))
    model[0].bias.requires_grad = False
    with monkeypatch.context() as patch:
        for module in (fingerprint, initial_model) if is_from_release_0_3 else ():
            patch.setattr(module, "list_tensors", list_wrapped_tensors)
        client = start_client(model)
    with client:
        load_weights(next(client.iter_tasks()), model)
        path = client.download_model(tmp_path / "export.safetensors").path
    assert not model.load_state_dict(safetensors.torch.load_file(path), strict=False).unexpected_keys
    assert load_initial_model(path).schema.keys() == model.state_dict().keys() - {"0.bias"}


@pytest.mark.parametrize("copy_model", [lambda model: model, copy.deepcopy], ids=["loaded", "copied"])
def test_frozen_tensor_that_the_checkpoint_lacks_is_refused(tmp_path, copy_model):
    def save_classifier(**settings):
        base_model = copy_model(transformers.BertForSequenceClassification.from_pretrained(tmp_path))
        model = peft.get_peft_model(base_model, peft.LoraConfig(task_type="SEQ_CLS", **settings))
        save_initial_model(model, tmp_path / "initial.safetensors")

    transformers.BertForMaskedLM(transformers.BertConfig(**SIZES)).save_pretrained(tmp_path)
    for target_modules in (["query"], ["dense"]):
        with pytest.raises(bodega.InputError, match=r"'bert\.pooler\.dense\.weight' is random"):
            save_classifier(target_modules=target_modules)
    save_classifier(modules_to_save=["pooler"])


@pytest.mark.parametrize(
    ("base_class", "settings", "is_injected", "expected_error"),
    [
        (transformers.BertForMaskedLM, {}, False, r"lack 'bert\.pooler\.dense\.weight'"),
        (transformers.BertForMaskedLM, {"target_modules": ["dense"]}, False, "pooler"),
        (transformers.BertForMaskedLM, {"modules_to_save": ["pooler"]}, False, None),
        (transformers.BertModel, {}, False, None),
        (transformers.BertModel, {}, True, "lacks the head"),
    ],
)
def test_classifier_of_release_0_3_is_exported_only_if_it_is_complete(
    tmp_path, monkeypatch, base_class, settings, is_injected, expected_error
):
    monkeypatch.setattr(initial_model, "check_base_checkpoint", lambda *_: None)
    monkeypatch.setattr(adapters, "_add_unwrapped_head", lambda *_: None)
    monkeypatch.setattr(adapters, "AdapterLayout", lambda *fields, **_: AdapterLayout(*fields))
    base_class(transformers.BertConfig(**SIZES)).save_pretrained(tmp_path / "base")
    model = transformers.BertForSequenceClassification.from_pretrained(tmp_path / "base")
    config = peft.LoraConfig(task_type="SEQ_CLS", **settings)
    model = peft.inject_adapter_in_model(config, model) if is_injected else peft.get_peft_model(model, config)
    with (
        pytest.raises(bodega.InputError, match=expected_error) if expected_error else contextlib.nullcontext()
    ):
        export_initial_model(model, tmp_path, tmp_path)
    assert (tmp_path / ADAPTER_FILE_NAME).exists() == (not expected_error)
    export_initial_model(model, tmp_path / "plain.safetensors", tmp_path)


@pytest.mark.parametrize(
    ("task_type", "model_class"),
    [
        ("SEQ_CLS", transformers.LlamaForSequenceClassification),
        ("TOKEN_CLS", transformers.LlamaForTokenClassification),
    ],
)
def test_added_adapter_has_the_head(tmp_path, task_type, model_class):
    base_path = tmp_path / "base"
    transformers.LlamaForCausalLM(transformers.LlamaConfig(**SIZES)).save_pretrained(base_path)
    model, *readers = (model_class.from_pretrained(base_path) for _ in range(3))
    model.add_adapter(peft.LoraConfig(task_type=task_type, init_lora_weights=False))
    export_initial_model(model, tmp_path, tmp_path)
    readers[0].load_adapter(str(tmp_path))
    readers[1] = peft.PeftModel.from_pretrained(readers[1], tmp_path)
    for reader in readers:
        torch.testing.assert_close(reader(TOKENS).logits, model(TOKENS).logits)


def create_linear_adapter():
    config = peft.LoraConfig(target_modules=["0"], init_lora_weights=False)
    return peft.get_peft_model(torch.nn.Sequential(torch.nn.Linear(64, 64)), config)


def test_symbolic_link_does_not_change_the_format(tmp_path):
    (link := tmp_path / ADAPTER_FILE_NAME).symlink_to("blob")
    export_initial_model(model := create_linear_adapter(), link, tmp_path)
    assert safetensors.torch.load_file(link).keys() == peft.get_peft_model_state_dict(model).keys()
    (tmp_path / "latest").symlink_to(link)
    export_initial_model(model, tmp_path / "latest", tmp_path)
    assert safetensors.torch.load_file(link).keys() == peft.get_peft_model_state_dict(model).keys()
    assert safetensors.torch.load_file(tmp_path / "latest").keys() <= model.state_dict().keys()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_change_of_frozen_weights_is_refused_beyond_rounding(start_client, dtype):
    torch.manual_seed(0)
    with start_client(model := create_linear_adapter().to(dtype)) as client:
        load_weights(task := next(client.iter_tasks()), model)
        for _ in range(100):
            model.merge_adapter()
            model.unmerge_adapter()
        load_weights(task, model)
        model.merge_adapter()
        for function in (load_weights, submit_weights):
            with pytest.raises(bodega.InputError, match=r"base_layer\.weight' no longer matches"):
                function(task, model)


def test_download_without_a_random_pooler_is_refused_in_a_run_of_release_0_3(
    start_client, tmp_path, monkeypatch
):
    monkeypatch.setattr(initial_model, "check_base_checkpoint", lambda *_: None)
    monkeypatch.setattr(adapters, "AdapterLayout", lambda *fields, **_: AdapterLayout(*fields))
    transformers.BertForMaskedLM(transformers.BertConfig(**SIZES)).save_pretrained(tmp_path / "base")
    base_model = transformers.BertForSequenceClassification.from_pretrained(tmp_path / "base")
    model = peft.get_peft_model(base_model, peft.LoraConfig(task_type="SEQ_CLS"))
    with start_client(model) as client, pytest.raises(bodega.InputError, match="pooler"):
        client.download_model(tmp_path / ADAPTER_FILE_NAME)
    assert not (tmp_path / ADAPTER_FILE_NAME).exists()
