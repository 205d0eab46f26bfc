"""The built-in collators, and the contract for all others."""

# ruff: noqa: E402
import random
import types

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers")

import numpy as np
import torch
from torch.nn.utils.rnn import pad_sequence
from transformers import DataCollatorWithFlattening, LlamaConfig, LlamaForCausalLM

import bodega
from bodega.integrations.batches.collation import (
    DeclaredBatch,
    PackingCollator,
    PaddingCollator,
    collate_batch,
)

LENGTHS = (9, 7, 12, 6)
pad_items = PaddingCollator()


def create_items(lengths=LENGTHS):
    return [{"input_ids": list(range(20 * n + 10, 20 * n + 10 + length))} for n, length in enumerate(lengths)]


def collate_once(collate_items, items, **options):
    calls = iter([collate_items])
    return collate_batch(lambda items: next(calls)(items), items, list(range(len(items))), **options)


def concatenate_ids(items):
    return torch.tensor([token for item in items for token in item["input_ids"]])


def pad_without_mask(items):
    return pad_sequence([torch.tensor(item.pop("input_ids")) for item in items], batch_first=True)


def mask_tokens(batch):
    is_masked, ids = torch.rand(batch["input_ids"].shape) < 0.5, batch["input_ids"]
    return batch | {"input_ids": ids.masked_fill(is_masked, 4), "labels": ids.masked_fill(~is_masked, -100)}


def truncate_items(items):
    return pad_items([{"input_ids": item["input_ids"][-7:]} for item in items])


def crop_items(items):
    return torch.tensor([item["input_ids"][random.randrange(3) :][:4] for item in items])


ACCEPTED_COLLATORS = {
    "pads": (pad_items, 34),
    "pads without a mask": (pad_without_mask, 34),
    "sorts": (lambda items: pad_items(sorted(items, key=lambda item: len(item["input_ids"]))), 34),
    "transposes": (lambda items: pad_without_mask(items).T, 34),
    "flattens": (DataCollatorWithFlattening(), 34),
    "packs": (PackingCollator(16), 34),
    "chunks and pads": (lambda items: torch.nn.functional.pad(concatenate_ids(items), (0, 2)).view(4, 9), 34),
    "masks": (lambda items: mask_tokens(pad_items(items)), 34),
    "flattens and masks": (lambda items: mask_tokens({"input_ids": concatenate_ids(items)[None]}), 34),
    "returns a tensor per item": (lambda items: [torch.tensor(item["input_ids"]) for item in items], 34),
    "zips": (lambda items: tuple(zip(*((item["input_ids"], 1) for item in items), strict=True)), 34),
    "puts the labels first": (lambda items: (torch.arange(4), pad_without_mask(items)), 34),
    "nests": (lambda items: torch.nested.nested_tensor([item["input_ids"] for item in items]), 34),
    "returns the items": (list, 34),
    "truncates": (truncate_items, 27),
    "truncates and masks": (lambda items: mask_tokens(truncate_items(items)), 27),
    "crops at random": (crop_items, 16),
    "shifts and pads": (
        lambda items: pad_without_mask([{"input_ids": item["input_ids"][:-1]} for item in items]),
        33,
    ),
    "shifts": (lambda items: ((ids := pad_without_mask(items))[:, :-1], ids[:, 1:]), 33),
}

REFUSED_COLLATORS = {
    "filters": lambda items: pad_items(items[1:]),
    "drops at random and masks": lambda items: mask_tokens(pad_items(random.sample(items, 3))),
    "drops the remainder": lambda items: concatenate_ids(items)[:32].view(2, 16),
    "returns as many chunks as items": lambda items: {"input_ids": concatenate_ids(items)[:32].view(4, 8)},
    "flattens and truncates": lambda items: concatenate_ids(items)[:-1],
    "masks a whole row": lambda items: pad_items([*items[1:], {"input_ids": []}]),
    "adds a filler": lambda items: pad_items([*items[1:], {"input_ids": [0]}]),
    "adds a filler without a mask": lambda items: pad_without_mask([*items[1:], {"input_ids": [0]}]),
    "replaces every item": lambda items: torch.zeros(4, 16).long(),
    "copies an item and masks": lambda items: mask_tokens(pad_items([items[2], *items[1:]])),
    "returns None": lambda items: None,
    "returns an opaque object": lambda items: object(),
}


@pytest.mark.parametrize(
    ("collate_items", "token_count"), ACCEPTED_COLLATORS.values(), ids=ACCEPTED_COLLATORS
)
def test_collator_within_the_contract_is_called_once_and_counted_by_its_items(collate_items, token_count):
    random.seed(0)
    torch.manual_seed(0)
    batch = collate_once(collate_items, items := create_items())
    assert (batch.indexes, batch.token_count) == ([0, 1, 2, 3], token_count)
    assert items == create_items()


@pytest.mark.parametrize("collate_items", REFUSED_COLLATORS.values(), ids=REFUSED_COLLATORS)
def test_collator_outside_the_contract_is_refused(collate_items):
    with pytest.raises(bodega.InputError, match=r"DeclaredBatch\(batch, kept="):
        collate_once(collate_items, create_items())


@pytest.mark.parametrize("collate_items", [pad_items, DataCollatorWithFlattening(), PackingCollator(32)])
def test_masked_prompts_count_equally_with_every_collator(collate_items):
    items = [item | {"labels": [-100] * 5 + item["input_ids"][5:]} for item in create_items()]
    assert collate_once(collate_items, items).token_count == sum(LENGTHS)


def test_truncated_items_may_quote_each_other():
    generator = random.Random(0)
    for _ in range(200):
        items = [{"input_ids": generator.choices([1, 2], k=generator.randint(1, 10))} for _ in range(6)]
        assert len(collate_once(lambda items: truncate_items(items[::-1]), items).indexes) == 6


@pytest.mark.parametrize(
    "collate_texts",
    [
        lambda texts: [text.upper() for text in texts],
        lambda texts: {"texts": texts},
        lambda texts: (np.eye(len(texts), 5), None),
        lambda texts: [torch.zeros(len(texts)), torch.zeros(len(texts)), torch.zeros(len(texts))],
        lambda texts: tuple(zip(*((torch.zeros(7), text) for text in texts), strict=True)),
        lambda texts: types.SimpleNamespace(name="batch", inputs=torch.zeros(len(texts), 2)),
        lambda texts: {"indexes": torch.arange(3), "input_ids": torch.eye(len(texts), 2).long()},
    ],
)
def test_untokenized_items_need_one_row_each(collate_texts):
    assert collate_once(collate_texts, ["a", "b", "c"]).indexes == [0, 1, 2]
    with pytest.raises(bodega.InputError, match="2 rows for 3 items"):
        collate_once(lambda texts: collate_texts(texts[1:]), ["a", "b", "c"])


def test_declaration_uses_the_positions_of_the_items_that_the_collator_gets():
    items = [None, *create_items()]
    batch = collate_once(lambda items: DeclaredBatch(pad_items(items[::2]), [0, 2], declined=[3]), items)
    assert (batch.indexes, batch.declined_indexes, batch.token_count) == ([1, 3], [0, 4], 21)


@pytest.mark.parametrize(
    ("kept", "declined"), [([4], []), ([-1], []), ([0, 0], []), ([0], [0]), ([True, False], [])]
)
def test_invalid_declaration_is_refused(kept, declined):
    with pytest.raises(bodega.InputError, match="distinct positions from 0 to 3"):
        collate_once(lambda items: DeclaredBatch(items, kept, declined), create_items())


def test_padding_collator_pads_each_field_with_its_own_value():
    items = [
        {"input_ids": [5, 6], "labels": np.array([5, 6]), "score": 1, "text": "ab"},
        {"input_ids": [7], "labels": np.array([7]), "score": 2, "text": "c"},
    ]
    assert {name: np.asarray(field).tolist() for name, field in PaddingCollator(9)(items).items()} == {
        "input_ids": [[5, 6], [7, 9]],
        "labels": [[5, 6], [7, -100]],
        "attention_mask": [[1, 1], [1, 0]],
        "score": [1, 2],
        "text": ["ab", "c"],
    }
    ids, labels = PaddingCollator(9)([([5, 6], 0), ([7], 1)])
    assert (ids.tolist(), labels.tolist()) == ([[5, 6], [7, 9]], [0, 1])


def test_packed_items_have_the_loss_that_they_have_alone():
    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    model = LlamaForCausalLM(LlamaConfig(vocab_size=100, initializer_range=1.0, **sizes))
    batch = PackingCollator(20)(create_items())
    rows = [torch.tensor([item["input_ids"]]) for item in create_items()]
    expected_loss = sum(model(ids, labels=ids, num_items_in_batch=1).loss for ids in rows)
    assert batch["input_ids"].shape == (2, 20)
    torch.testing.assert_close(model(**batch, use_cache=False, num_items_in_batch=1).loss, expected_loss)


@pytest.mark.parametrize("placeholder", [[1, 2], [1, 2, 2], [2]])
def test_placeholder_of_special_tokens_is_no_slice_of_its_item(placeholder):
    items = [{"input_ids": [1, *item["input_ids"], 2]} for item in create_items()]
    with pytest.raises(bodega.InputError, match="DeclaredBatch"):
        collate_once(lambda items: pad_items([{"input_ids": placeholder}, *items[1:]]), items)


def test_list_has_one_array_per_untokenized_item_unless_it_may_be_a_filtered_batch():
    assert collate_once(lambda texts: [torch.zeros(3, 2) for _ in texts], list("abcd")).indexes == [
        0,
        1,
        2,
        3,
    ]
    with pytest.raises(bodega.InputError, match="1 rows for 2 items"):
        collate_once(lambda _: [torch.zeros(1, 2), torch.zeros(1, 2)], list("ab"))


def test_padding_collator_loses_neither_fractions_nor_fields():
    assert pad_items([[1, 0], [0.25, 0.75]]).tolist() == [[1, 0], [0.25, 0.75]]
    assert pad_items([[], [3]]).dtype == torch.int64
    with pytest.raises(bodega.InputError, match="different fields"):
        pad_items([{"input_ids": [1]}, {"input_ids": [1], "labels": [1]}])


def test_untokenized_item_that_a_copy_replaces_is_refused():
    with pytest.raises(bodega.InputError, match=r"\[0, 2\] are equal"):
        collate_once(lambda values: {"inputs": torch.tensor([*values[:2], values[0]])}, [1.0, 2.0, -1.0])


def test_texts_may_be_equal_after_truncation():
    def collate_texts(texts):
        return torch.tensor([list(text.encode()[:8]) for text in texts])

    assert collate_once(collate_texts, ["Licensed to A", "Licensed to B"]).indexes == [0, 1]
    with pytest.raises(bodega.InputError, match="are equal"):
        collate_once(lambda texts: collate_texts(texts[:1] * 2), ["Licensed to A", "Unreadable"])
