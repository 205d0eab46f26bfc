"""What PEFT loads from an export computes the logits of the model that was trained."""

# ruff: noqa: E402
import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "peft")

import peft
import torch
import transformers

import bodega
from bodega.client.models.model_files import choose_output_file, write_exported_model
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.integrations.model.fingerprint import check_fingerprint
from bodega.integrations.model.model_tensors import convert_to_array, hash_tensors, list_tensors
from bodega.integrations.pytorch import save_initial_model

pytestmark = pytest.mark.filterwarnings("ignore", "error:Found missing adapter keys")

TOKENS = torch.arange(1, 13)[None]
TARGETS = {"target_modules": ["k_proj", "down_proj"]}
PROMPT = {"num_virtual_tokens": 3, "task_type": "CAUSAL_LM"}


def create_lora_config(**settings):
    return peft.LoraConfig(**{"r": 2} | TARGETS | settings)


def add_adapter(model, config):
    model.add_adapter(config, "second")
    return model


def freeze_lora_a(model, config):
    model = peft.get_peft_model(model, config)
    for name, parameter in model.named_parameters():
        parameter.requires_grad &= "lora_A" not in name
    return model


def compile_layer(model, config):
    layers, model = model.model.layers, peft.get_peft_model(model, config)
    layers[1] = torch.compile(layers[1], backend="eager")
    return torch.compile(model, backend="eager")


WRAPPERS = {
    "named": lambda model, config: peft.get_peft_model(model, config, "second"),
    "added": add_adapter,
    "injected": lambda model, config: peft.inject_adapter_in_model(config, model),
    "frozen": freeze_lora_a,
    "compiled": compile_layer,
}
# The words of a name select the base model and the wrapper.
CONFIGS = {
    **{f"lora {variant}": create_lora_config for variant in ["plain", "bfloat16", "resized", *WRAPPERS]},
    "lora resized tied": create_lora_config,
    "dora": lambda: create_lora_config(use_dora=True),
    "dora added": lambda: create_lora_config(use_dora=True, modules_to_save=["norm"]),
    "rslora": lambda: create_lora_config(use_rslora=True),
    "all biases": lambda: create_lora_config(bias="all"),
    "own biases": lambda: create_lora_config(bias="lora_only"),
    "saved modules": lambda: create_lora_config(modules_to_save=["lm_head", "input_layernorm"]),
    "saved modules tied": lambda: create_lora_config(
        modules_to_save=["embed_tokens", "lm_head"], ensure_weight_tying=True
    ),
    "classifier": lambda: create_lora_config(task_type="SEQ_CLS"),
    "embedding": lambda: create_lora_config(target_modules=["embed_tokens"]),
    "embedding tied": lambda: create_lora_config(target_modules=["embed_tokens"], ensure_weight_tying=True),
    "both embeddings resized": lambda: create_lora_config(
        target_modules=["embed_tokens", "lm_head"], ensure_weight_tying=True
    ),
    "tokens": lambda: create_lora_config(trainable_token_indices=[3, 5]),
    "tokens tied": lambda: create_lora_config(trainable_token_indices=[3, 5]),
    "tokens resized": lambda: create_lora_config(trainable_token_indices=[3, 25]),
    "all linear": lambda: create_lora_config(target_modules="all-linear", rank_pattern={"up_proj": 1}),
    "ia3": peft.IA3Config,
    "ia3 attention": lambda: peft.IA3Config(target_modules=["v_proj"], feedforward_modules=[]),
    "adalora": lambda: peft.AdaLoraConfig(**TARGETS, total_step=5),
    "loha": lambda: peft.LoHaConfig(**TARGETS),
    "lokr": lambda: peft.LoKrConfig(**TARGETS),
    "vera": lambda: peft.VeraConfig(**TARGETS, r=4),
    "oft": lambda: peft.OFTConfig(**TARGETS, oft_block_size=4),
    "fourier": lambda: peft.FourierFTConfig(**TARGETS, n_frequency=9),
    "layer norm": peft.LNTuningConfig,
    "prompt": lambda: peft.PromptTuningConfig(**PROMPT),
    "prompt classifier": lambda: peft.PromptTuningConfig(**PROMPT | {"task_type": "SEQ_CLS"}),
    "prefix": lambda: peft.PrefixTuningConfig(**PROMPT),
    "prefix projected": lambda: peft.PrefixTuningConfig(
        **PROMPT, prefix_projection=True, encoder_hidden_size=4
    ),
    "p-tuning": lambda: peft.PromptEncoderConfig(**PROMPT, encoder_hidden_size=4),
    "p-tuning lstm": lambda: peft.PromptEncoderConfig(
        **PROMPT, encoder_hidden_size=4, encoder_reparameterization_type="LSTM"
    ),
}


@pytest.fixture(scope="module")
def load_base_model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("base")
    torch.manual_seed(0)
    for is_tied in (False, True):
        sizes = {"vocab_size": 24, "hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 2}
        config = transformers.LlamaConfig(
            **sizes, num_attention_heads=2, attention_bias=True, pad_token_id=0, tie_word_embeddings=is_tied
        )
        transformers.LlamaForCausalLM(config).save_pretrained(directory / str(is_tied))

    def load_base_model(words=()):
        model_class = getattr(
            transformers, "LlamaForSequenceClassification" if "classifier" in words else "LlamaForCausalLM"
        )
        dtype = torch.bfloat16 if "bfloat16" in words else torch.float32
        model = model_class.from_pretrained(directory / str("tied" in words), dtype=dtype)
        if "resized" in words:
            model.resize_token_embeddings(28, mean_resizing=False)
        return model

    return load_base_model


@torch.no_grad()
@torch.compiler.set_stance("force_eager")
def compute_logits(model):
    return model.eval()(input_ids=TOKENS).logits


@pytest.mark.parametrize("name", CONFIGS)
def test_export_computes_the_logits_of_the_trained_model(load_base_model, tmp_path, name):
    words = name.split()
    wrap_model = WRAPPERS.get(words[-1], peft.get_peft_model)
    operator_model, model = (wrap_model(load_base_model(words), CONFIGS[name]()) for _ in range(2))
    operator_tensors, tensors = list_tensors(operator_model), list_tensors(model)
    initial_hash = hash_tensors(operator_tensors)
    save_initial_model(operator_model, tmp_path / "initial.safetensors")
    assert hash_tensors(operator_tensors) == initial_hash
    _, schema, metadata, _ = load_initial_model(tmp_path / "initial.safetensors")

    check_fingerprint(model, tensors, schema, metadata)
    for tensor_name in schema:
        tensors[tensor_name].data.copy_(operator_tensors[tensor_name])
    initial_logits = compute_logits(model)
    for parameter in model.parameters():
        parameter.data += 0.3 * parameter.requires_grad * torch.randn_like(parameter)
    assert not torch.allclose(compute_logits(model), initial_logits, atol=1e-3)

    arrays = {tensor_name: convert_to_array(tensors[tensor_name]) for tensor_name in schema}
    write_exported_model(choose_output_file(tmp_path, metadata), arrays, metadata)
    loaded = peft.PeftModel.from_pretrained(load_base_model(words), tmp_path)
    torch.testing.assert_close(compute_logits(loaded), compute_logits(model))


@pytest.mark.parametrize(
    ("config", "message"),
    [
        (create_lora_config(init_lora_weights="pissa_niter_2"), "changes the base weights"),
        (create_lora_config(init_lora_weights="pissa"), "changes the base weights"),
        (create_lora_config(init_lora_weights="olora"), "changes the base weights"),
        (peft.IA3Config(target_modules=["k_proj"]), "cannot load the configuration.*feedforward_modules"),
        (create_lora_config(inference_mode=True), "no parameter with requires_grad"),
        (
            peft.VBLoRAConfig(**TARGETS, vector_length=4, num_vectors=8, save_only_topk_weights=True),
            "topk_indices.*is not a parameter or buffer",
        ),
    ],
)
def test_adapter_that_cannot_be_loaded_again_is_refused(load_base_model, tmp_path, config, message):
    with pytest.raises(bodega.InputError, match=message):
        save_initial_model(peft.get_peft_model(load_base_model(), config), tmp_path / "initial.safetensors")
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("target", "frozen_name"), [("embed_tokens", "lm_head"), ("lm_head", "embed_tokens")]
)
def test_resized_embedding_that_peft_does_not_save_is_refused(load_base_model, tmp_path, target, frozen_name):
    model = peft.get_peft_model(load_base_model(["resized"]), create_lora_config(target_modules=[target]))
    saved_names = peft.get_peft_model_state_dict(model, save_embedding_layers=True)
    assert not any(frozen_name in name for name in saved_names)
    with pytest.raises(bodega.InputError, match=f"{frozen_name}.weight' is random"):
        save_initial_model(model, tmp_path / "initial.safetensors")


def test_training_outside_the_adapter_is_refused(tmp_path):
    def create_model(**settings):
        base_model = torch.nn.Sequential(torch.nn.Linear(2, 2), torch.nn.BatchNorm1d(2))
        return peft.get_peft_model(base_model, create_lora_config(target_modules=["0"], **settings))

    path = tmp_path / "initial.safetensors"
    with pytest.raises(bodega.InputError, match=r"running_mean.*modules_to_save"):
        save_initial_model(create_model(), path)
    with pytest.raises(bodega.InputError, match=r"trainable parameter.*base_layer\.bias"):
        save_initial_model(create_model().requires_grad_(), path)
    save_initial_model(create_model(), path, frozen_buffers=["*.running_*"])
    assert len(load_initial_model(path).schema) == 2
    save_initial_model(create_model(modules_to_save=["1"]), path)
    assert len(load_initial_model(path).schema) == 7


def test_frozen_embedding_may_be_shrunk(load_base_model, tmp_path):
    (model := load_base_model()).resize_token_embeddings(20).requires_grad_(False)
    save_initial_model(model, tmp_path / "initial.safetensors")
