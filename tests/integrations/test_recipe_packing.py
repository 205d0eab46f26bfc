"""A recipe's packed micro-batch has the counts, loss and gradient of the padded one."""

# ruff: noqa: E402
import random

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers", "peft")

import peft
import torch
import transformers

from bodega.integrations.batches.collation import PaddingCollator, collate_batch
from bodega.integrations.recipes import packing
from bodega.integrations.recipes.packing import PACKED_MODEL_TYPES, create_collator
from bodega.integrations.recipes.sample_losses import measure_losses

SEQUENCE_LENGTH = 24
SIZES = {"vocab_size": 32, "hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2}
OPTIONS = {"intermediate_size": 16, "num_key_value_heads": 2, "head_dim": 8, "initializer_range": 0.2}


def create_model(model_type, **options):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(model_type, **SIZES, pad_token_id=0, **options)
    return transformers.AutoModelForCausalLM.from_config(config).eval()


def create_items(lengths, generator):
    """Every other item has a masked prompt."""
    sequences = [generator.choices(range(32), k=length) for length in lengths]
    return [
        {"input_ids": ids, "labels": [-100, *ids[1:]] if index % 2 else ids}
        for index, ids in enumerate(sequences)
    ]


def collate_items(collator, items):
    return collate_batch(collator, items, list(range(len(items))))


def compute_loss_and_gradients(model, batch):
    model.zero_grad()
    loss = model(**batch.data, use_cache=False).loss
    loss.backward()
    return [loss, *(parameter.grad for parameter in model.parameters() if parameter.requires_grad)]


def check_packed_gradients(model):
    collator = create_collator(model, SEQUENCE_LENGTH, 0)
    for lengths, expected_shape in [([5, 20, 2, 9], (2, 20)), ([3, 9, 2, 7], (1, 21))]:
        items = create_items(lengths, random.Random(0))
        packed, padded = collate_items(collator, items), collate_items(PaddingCollator(), items)
        assert packed.data["input_ids"].shape == expected_shape
        torch.testing.assert_close(
            compute_loss_and_gradients(model, packed), compute_loss_and_gradients(model, padded)
        )


@pytest.mark.parametrize("model_type", sorted(PACKED_MODEL_TYPES))
def test_packed_gradient_equals_padded_gradient(model_type):
    check_packed_gradients(create_model(model_type, **OPTIONS, sliding_window=6))


def test_packed_gradient_of_an_adapter_with_gradient_checkpointing():
    config = peft.LoraConfig(task_type="CAUSAL_LM", init_lora_weights=False)
    model = peft.get_peft_model(create_model("llama", **OPTIONS), config).train()
    model.activation_checkpointing_enable()
    check_packed_gradients(model)


def test_packing_keeps_the_counts_and_never_adds_slots():
    collator, generator = create_collator(create_model("gpt2"), SEQUENCE_LENGTH, 0), random.Random(0)
    for _ in range(300):
        lengths = generator.choices(range(2, SEQUENCE_LENGTH + 1), k=generator.randint(1, 8))
        items = create_items(lengths, generator)
        packed, padded = collate_items(collator, items), collate_items(PaddingCollator(), items)
        assert packed._replace(data=None) == padded._replace(data=None)
        assert packed.data["input_ids"].numel() <= padded.data["input_ids"].numel()
        assert packed.data["input_ids"].shape[1] <= SEQUENCE_LENGTH


def test_unlisted_model_is_padded():
    assert create_collator(create_model("mixtral", **OPTIONS), SEQUENCE_LENGTH, 3) == PaddingCollator(3)


def test_listed_model_that_fails_the_packing_check_is_padded(monkeypatch):
    monkeypatch.setattr(packing, "PACKED_MODEL_TYPES", {"bloom"})
    assert create_collator(create_model("bloom"), SEQUENCE_LENGTH, 3) == PaddingCollator(3)


@pytest.mark.parametrize("model_type", ["llama", "gemma2", "bloom", "mamba"])
def test_batched_losses_of_the_divergence_check_equal_those_of_single_sequences(model_type):
    model = create_model(model_type, **OPTIONS if model_type in PACKED_MODEL_TYPES else {})
    items = create_items([5, 20, 2, 9, 7, 3], random.Random(0))
    expected = [model(**PaddingCollator()([item]), use_cache=False).loss.item() for item in items]
    assert measure_losses(model, items, batch_size=4).tolist() == pytest.approx(expected, rel=1e-4)
