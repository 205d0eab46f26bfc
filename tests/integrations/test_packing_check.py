# ruff: noqa: E402
"""Packing is refused for a model in which an item depends on the previous one."""

import copy
import functools
from contextlib import nullcontext

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "accelerate", "peft", "trl", "lightning")

import lightning
import peft
import torch
import transformers
import trl

import bodega
from bodega.integrations.batches.collation import PackingCollator
from bodega.integrations.batches.packing_check import PROBE_PACK_LENGTH, check_packing, disable_cache
from bodega.integrations.huggingface import train_task
from bodega.integrations.lightning import fit_task
from bodega.integrations.pytorch import TaskDataset, iter_steps, load_weights, save_initial_model, train_model
from tests.integrations.chat_model import create_chat_model, create_tokenizer
from tests.integrations.counting import open_counting_cluster
from tests.integrations.lightning_modules import create_trainer

SIZES = {"vocab_size": 16, "hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2}
JAMBA_OPTIONS = {"attn_layer_period": 2, "attn_layer_offset": 1, "initializer_range": 0.2}


def create_model(model_type, **options):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **SIZES, **options)
    return transformers.AutoModelForCausalLM.from_config(config)


def create_mixture_of_experts(model_type, **options):
    """Its first output is the scalar `aux_loss`."""
    sizes = {"intermediate_size": 16, "num_key_value_heads": 2}
    return create_model(model_type, output_router_logits=True, **sizes, **options)


def check_model(model):
    check_packing(model, PackingCollator(PROBE_PACK_LENGTH), batch_size=2)


@pytest.mark.parametrize(
    "create_leaking_model",
    [
        lambda: create_model("mamba"),
        lambda: create_mixture_of_experts("jamba", **JAMBA_OPTIONS),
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
        lambda: create_mixture_of_experts("mixtral"),
        lambda: create_mixture_of_experts("mixtral").bfloat16(),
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


def train_with_train_model(task, model, compute_loss, transform):
    options = {"create_optimizer": torch.optim.SGD, "transform": transform, "pack_length": 8}
    train_model(task, model, compute_loss=compute_loss, **options)


def train_with_iter_steps(task, model, compute_loss, transform, pack_length=8, **options):
    load_weights(task, model)
    optimizer, dataset = (
        torch.optim.SGD(model.parameters()),
        TaskDataset(task, transform, pack_length=pack_length),
    )
    for (batch,) in iter_steps(dataset, optimizer, batch_size=2, **options):
        compute_loss(model, batch).backward()
        optimizer.step()


def train_with_fit_task(task, model, compute_loss, transform):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return compute_loss(self.model, batch)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    module = Module()
    module.model = model
    fit_task(task, module, create_trainer(), transform, submodule="model", pack_length=8)


@pytest.fixture(scope="module", params=["gpt2", "bloom"])
def model_run(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    save_initial_model(create_model(request.param), model_path := directory / "initial.safetensors")
    with open_counting_cluster(directory, model_path) as cluster:
        yield request.param, cluster.credentials


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize(
    "train",
    [
        train_with_train_model,
        train_with_iter_steps,
        functools.partial(train_with_iter_steps, pack_length=None, collate_fn=PackingCollator(8)),
        train_with_fit_task,
    ],
)
def test_packed_records_are_separate_without_the_argument_use_cache_or_refused(tmp_path, train, model_run):
    def compute_loss(model, batch):
        output = model.eval()(**batch)
        logits.append((output.logits[:, 3:6], model(input_ids=batch["input_ids"][:, 3:6]).logits))
        return output.loss

    (model_type, credentials), logits = model_run, []
    texts = bodega.Texts([f"123 {tmp_path}", f"456 {tmp_path}"])
    with bodega.Client(credentials, texts, tmp_path / "state") as client:
        arguments = next(client.iter_tasks()), (model := create_model(model_type)), compute_loss
        is_refused = model_type == "bloom"
        with pytest.raises(bodega.InputError, match="support packing") if is_refused else nullcontext():
            train(*arguments, lambda row: {"input_ids": list(map(int, row["text"][:3]))})
    assert model.config.use_cache
    assert len(logits) == (not is_refused)
    for packed_logits, separate_logits in logits:
        torch.testing.assert_close(packed_logits, separate_logits)


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize("train", [train_with_train_model, train_with_iter_steps, train_with_fit_task])
def test_use_cache_is_restored_after_an_error(tmp_path, train):
    save_initial_model(model := create_model("gpt2"), model_path := tmp_path / "initial.safetensors")
    with (
        open_counting_cluster(tmp_path, model_path) as cluster,
        bodega.Client(cluster.credentials, bodega.Texts(["123"]), tmp_path / "state") as client,
    ):
        with pytest.raises(ZeroDivisionError) as error_info:
            train(next(client.iter_tasks()), model, lambda *_: 1 / 0, lambda row: {"input_ids": [1, 2, 3]})
        assert model.config.use_cache, error_info  # The traceback still refers to the loop's frames.


def test_an_earlier_loop_does_not_enable_the_cache_during_a_later_one():
    earlier_restorer = disable_cache(model := create_model("gpt2"))
    with disable_cache(model):
        earlier_restorer.close()
        assert not model.config.use_cache
    assert model.config.use_cache


def fit_packed_task(tmp_path, module, **trainer_options):
    module.model = create_model("gpt2")
    save_initial_model(module.model, model_path := tmp_path / "initial.safetensors")
    with (
        open_counting_cluster(tmp_path, model_path) as cluster,
        bodega.Client(cluster.credentials, bodega.Texts(["123"]), tmp_path / "state") as client,
    ):
        task, trainer = next(client.iter_tasks()), create_trainer(**trainer_options)
        options = {"submodule": "model", "pack_length": 8, "val_dataloaders": [0]}
        fit_task(task, module, trainer, lambda row: {"input_ids": [1, 2, 3]}, **options)


@pytest.mark.filterwarnings("ignore:::lightning")
def test_cache_is_disabled_in_the_validation_at_the_end_of_a_packed_task(tmp_path):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return self.model(**batch).loss

        def validation_step(self, batch):
            cache_settings.append(self.model.config.use_cache)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    module, cache_settings = Module(), []
    fit_packed_task(tmp_path, module, num_sanity_val_steps=1)
    assert cache_settings == [False, False]
    assert module.model.config.use_cache


def create_item_mask(batch):
    item_indexes = (batch["position_ids"] == 0).cumsum(1)
    return item_indexes[:, None, :, None] == item_indexes[:, None, None, :]


@pytest.fixture(scope="module")
def encoder_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("encoder")
    torch.manual_seed(0)
    model = transformers.DistilBertForMaskedLM(transformers.DistilBertConfig(**SIZES, hidden_dim=16))
    save_initial_model(model, path := directory / "initial.safetensors")
    with open_counting_cluster(directory, path) as cluster:
        yield model, cluster.credentials


def fit_encoder(encoder_run, state_directory, texts, compute_loss):
    model, credentials = encoder_run
    with bodega.Client(credentials, bodega.Texts(texts), state_directory) as client:
        task = next(client.iter_tasks())
        train_with_fit_task(task, model, compute_loss, lambda row: {"input_ids": list(map(int, row["text"]))})
        return client.get_statistics().trained_record_count


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize(("is_additive", "texts"), [(False, ["123", "456"]), (True, ["321", "654"])])
def test_module_that_builds_its_own_mask_may_pack(encoder_run, tmp_path, is_additive, texts):
    def compute_loss(model, batch):
        mask = create_item_mask(batch)
        output = model.eval()(**batch | {"attention_mask": ~mask * -1e9 if is_additive else mask})
        torch.testing.assert_close(output.logits[:, 3:6], model(input_ids=batch["input_ids"][:, 3:6]).logits)
        return output.loss

    assert fit_encoder(encoder_run, tmp_path, texts, compute_loss) == len(texts)


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize(
    "create_mask",
    [
        pytest.param(lambda batch: None, id="none"),
        pytest.param(lambda batch: batch["input_ids"] > 0, id="padding"),
        pytest.param(lambda batch: torch.ones_like(create_item_mask(batch)).tril(), id="causal"),
        pytest.param(lambda batch: create_item_mask(batch).float(), id="additive ones"),
    ],
)
def test_module_whose_mask_mixes_the_items_is_refused(encoder_run, tmp_path, create_mask):
    def compute_loss(model, batch):
        return model(**batch | {"attention_mask": create_mask(batch)}).loss

    with pytest.raises(bodega.InputError, match="does not support packing"):
        fit_encoder(encoder_run, tmp_path, [f"{index}7" for index in range(1, 3)], compute_loss)


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize("dtype", [torch.bool, torch.int64])
def test_mask_that_eager_attention_adds_to_its_scores_is_refused(encoder_run, tmp_path, dtype):
    def compute_loss(model, batch):
        return model(**batch | {"attention_mask": create_item_mask(batch).to(dtype)}).loss

    model, credentials = encoder_run
    (model := copy.deepcopy(model)).set_attn_implementation("eager")
    with pytest.raises(bodega.InputError, match=f"attention_mask of {dtype}. Pass a floating-point one"):
        fit_encoder(
            (model, credentials), tmp_path, [f"{dtype.itemsize}{index}5" for index in (1, 2)], compute_loss
        )


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize("is_headless", [False, True])
def test_mask_may_be_positional_and_passed_to_the_base_model(encoder_run, tmp_path, is_headless):
    def compute_loss(model, batch):
        callee = model.base_model if is_headless else model
        return callee(batch["input_ids"], create_item_mask(batch))[0].square().mean()

    texts = [f"9{is_headless:d}{index}" for index in (1, 2)]
    assert fit_encoder(encoder_run, tmp_path, texts, compute_loss) == len(texts)


@pytest.mark.parametrize("model_type", ["mamba", "jamba", "bloom"])
def test_own_mask_is_not_allowed_for_a_model_that_does_not_obey_it(model_type):
    is_hybrid = model_type == "jamba"
    model = create_mixture_of_experts("jamba", **JAMBA_OPTIONS) if is_hybrid else create_model(model_type)
    with pytest.raises(bodega.InputError, match="does not support packing"):
        check_packing(model, PackingCollator(PROBE_PACK_LENGTH), batch_size=2, allows_own_mask=True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K673: the effect is below the limit")
def test_hybrid_model_with_random_weights_is_refused():
    sizes = {"mamba_d_ssm": 32, "mamba_n_heads": 2, "mamba_d_state": 4, "mamba_chunk_size": 8}
    model = create_model("falcon_h1", intermediate_size=16, num_key_value_heads=2, **sizes)
    with pytest.raises(bodega.InputError, match="does not support packing"):
        check_model(model)


@pytest.mark.filterwarnings("ignore:::lightning")
@pytest.mark.parametrize("validation_interval", [1.0, 1], ids=["task", "step"])
def test_hooks_cannot_enable_the_cache_until_a_packed_task_ends(tmp_path, validation_interval):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            cache_settings.append(self.model.config.use_cache)
            return self.model(**batch).loss

        def validation_step(self, batch):
            cache_settings.append(self.model.config.use_cache)

        def enable_cache(self, *_):
            self.model.config.use_cache = True

        on_train_batch_start = on_train_batch_end = enable_cache

        def on_train_end(self):
            cache_settings.append(self.model.config.use_cache)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    module, cache_settings = Module(), []
    fit_packed_task(tmp_path, module, num_sanity_val_steps=0, val_check_interval=validation_interval)
    assert cache_settings == [False, False, True]


@pytest.mark.filterwarnings("ignore:::lightning")
def test_hooks_may_enable_the_cache_for_a_validation_and_restore_it_after_training(tmp_path):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            cache_settings.append(self.model.config.use_cache)
            return self.model(**batch).loss

        def on_validation_start(self):
            self.model.config.use_cache = True

        def validation_step(self, batch):
            cache_settings.append(self.model.config.use_cache)

        def on_train_start(self):
            self.saved_setting = self.model.config.use_cache

        def on_train_end(self):
            self.model.config.use_cache = self.saved_setting

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    for sanity_step_count in (0, 1):
        module, cache_settings = Module(), []
        (directory := tmp_path / str(sanity_step_count)).mkdir()
        fit_packed_task(directory, module, num_sanity_val_steps=sanity_step_count)
        assert cache_settings == [True] * sanity_step_count + [False, True]
        assert module.model.config.use_cache


@pytest.mark.parametrize("compiles_layers", [False, True])
@pytest.mark.parametrize("model_type", ["gpt2", "bloom"])
def test_check_of_a_compiled_model_compiles_no_graph(model_type, compiles_layers, caplog):
    torch.compiler.reset()
    model, graphs = create_model(model_type), []

    def record_graph(graph, example_inputs):
        graphs.append(graph)
        return graph

    for module in model.transformer.h if compiles_layers else [model]:
        module.compile(backend=record_graph)
    refusal = pytest.raises(bodega.InputError, match="does not support packing")
    with refusal if model_type == "bloom" else nullcontext():
        check_model(model)
    assert not graphs
    assert "cannot check" not in caplog.text
    model(input_ids=torch.tensor([[3, 4, 5]]), use_cache=False)
    assert graphs
