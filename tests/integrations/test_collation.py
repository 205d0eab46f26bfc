"""Which items a collator has put into its batch."""

# ruff: noqa: E402
import itertools
import random

import pytest

from tests.integrations.extras import require_modules

require_modules("torch", "transformers")

import torch
from torch.nn.utils.rnn import pad_sequence
from transformers import DataCollatorWithFlattening

import bodega
from bodega.integrations.collation import collate_batch
from bodega.integrations.pytorch import TaskDataset, iter_steps, load_weights, submit_weights
from tests.integrations.counting import RECORD_COUNT
from tests.integrations.counting_model import CountingModel
from tests.integrations.test_pytorch import start_task, train_remaining_records


def pad_items(items):
    rows = [torch.tensor(item.pop("input_ids")) for item in items]
    return {"input_ids": pad_sequence(rows, batch_first=True)} if rows else None


def truncate_items(items):
    return pad_items([{"input_ids": item["input_ids"][-3:]} for item in items])


def drop_long_items(items):
    return pad_items([item for item in items if len(item["input_ids"]) < 8])


def pack_items(items):
    ids = torch.tensor([token for item in items for token in [*item["input_ids"], 0]])
    return {"input_ids": ids[: len(ids) // 8 * 8].view(-1, 8)}


def pack_and_mask_items(items):
    ids = pack_items(items)["input_ids"]
    return {"input_ids": ids, "labels": ids.masked_fill(torch.rand(ids.shape) < 0.9, -100)}


def transpose_items(items):
    return {"input_ids": pad_items(items)["input_ids"].T}


def flatten_and_truncate_items(items):
    return {"input_ids": torch.tensor([token for item in items for token in item["input_ids"]][:12])}


def shuffle_and_pack_items(items):
    random.shuffle(items)
    return pack_items(items)


def sort_and_pack_items(items):
    return pack_items(sorted(items, key=lambda item: -len(item["input_ids"])))


def filter_and_fill_rows(items):
    kept = [item for item in items if len(item["input_ids"]) < 8]
    return pad_items(kept + [{"input_ids": [0]} for _ in range(6 - len(kept))])


def filter_and_split_items(items):
    sequences = [item["input_ids"] for item in items if len(item["input_ids"]) < 8]
    return pad_items([{"input_ids": part} for ids in sequences for part in (ids[:4], ids[4:]) if part])


@pytest.mark.parametrize(
    "collate_items",
    [
        pad_items,
        truncate_items,
        drop_long_items,
        pack_items,
        pack_and_mask_items,
        transpose_items,
        flatten_and_truncate_items,
        shuffle_and_pack_items,
        sort_and_pack_items,
        filter_and_fill_rows,
        filter_and_split_items,
        DataCollatorWithFlattening(),
    ],
)
def test_batch_has_the_indexes_of_exactly_its_items(collate_items):
    random.seed(0)
    generator = random.Random(0)
    for _ in range(200):
        indexes = list(range(1, generator.randint(2, 7)))
        items = [{"input_ids": [index] * generator.randint(1, 12)} for index in indexes]
        batch = collate_batch(collate_items, items, indexes)
        present = set(batch.data["input_ids"].flatten().tolist()) - {0} if batch.data else set()
        assert batch.indexes == sorted(present)
        is_rejected = present and collate_items in (
            drop_long_items,
            filter_and_fill_rows,
            filter_and_split_items,
        )
        assert batch.rejected_indexes == (sorted(set(indexes) - present) if is_rejected else [])
        assert batch.unused_indexes == ([] if present else indexes)


def test_labels_may_be_masked_with_a_private_generator():
    generator = torch.Generator().manual_seed(0)

    def collate_texts(texts):
        ids = torch.tensor([list("".join(texts).encode())])
        mask = torch.rand(ids.shape, generator=generator) < 0.5
        return {"input_ids": ids, "labels": ids.masked_fill(mask, -100)}

    assert collate_batch(collate_texts, ["first", "second", "third"], [0, 1, 2]).indexes == [0, 1, 2]


def test_records_that_fill_no_block_are_trained_later(counting_run):
    def collate_ids(ids):
        return torch.tensor(ids[: len(ids) // 10 * 10])

    model = CountingModel()
    with counting_run.create_client() as client:
        dataset, optimizer = start_task(task := next(client.iter_tasks()), model)
        for (ids,) in iter_steps(dataset, optimizer, batch_size=10, collate_fn=collate_ids):
            if len(ids):
                model(ids)["loss"].backward()
                optimizer.step()
        assert submit_weights(task, model).record_count == 40
        train_remaining_records(client)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


@pytest.mark.parametrize("convert_ids", [list, torch.tensor])
def test_item_counts_if_only_its_prompt_is_truncated(convert_ids):
    def collate_items(items):
        return truncate_items([{"input_ids": [*item["input_ids"], *item["labels"]]} for item in items])

    items = [
        {"input_ids": convert_ids([1]), "labels": convert_ids([2])},
        {"input_ids": convert_ids([3]), "labels": convert_ids([4, 5, 6])},
    ]
    assert collate_batch(collate_items, items, [0, 1]).indexes == [0, 1]


def join_and_truncate_items(items):
    texts = [item.get("completion") or item["messages"][0]["content"] for item in items]
    return truncate_items(
        [{"input_ids": [*item["input_ids"], *text.encode()]} for item, text in zip(items, texts, strict=True)]
    )


@pytest.mark.parametrize("fields", [{"completion": "long"}, {"messages": [{"content": "long"}]}])
def test_item_of_which_only_a_string_is_collated_is_refused(fields):
    items = [{"input_ids": [1], "completion": "x"}, {"input_ids": [3], **fields}]
    with pytest.raises(bodega.InputError, match="tokenize the strings in transform"):
        collate_batch(join_and_truncate_items, items, [0, 1])


@pytest.mark.parametrize("convert_ids", [list, torch.tensor])
def test_item_of_which_only_nested_tokens_are_collated_is_refused(convert_ids):
    def collate_items(items):
        return truncate_items([{"input_ids": [*item["input_ids"], *item["turns"][0]]} for item in items])

    items = [{"input_ids": [1], "turns": [[2]]}, {"input_ids": [3], "turns": [convert_ids([4, 5, 6])]}]
    with pytest.raises(bodega.InputError, match="put all tokens in input_ids"):
        collate_batch(collate_items, items, [0, 1])


def test_item_with_a_string_counts_if_a_part_of_its_prompt_remains():
    items = [{"input_ids": [1], "completion": "x"}, {"input_ids": [3, 5, 7], "completion": "yz"}]
    assert collate_batch(join_and_truncate_items, items, [0, 1]).indexes == [0, 1]


@pytest.mark.parametrize("text", ["", "spam", "a text that is too long"])
def test_item_that_is_filtered_by_its_string_is_left_out(text):
    def collate_items(items):
        rows = [
            item if item["text"] not in ("", "spam") and len(item["text"]) < 20 else {"input_ids": [0]}
            for item in items
        ]
        return {**pad_items(rows), "texts": [item["text"] for item in items]}

    items = [{"input_ids": [1], "text": "valid"}, {"input_ids": [3], "text": text}]
    assert collate_batch(collate_items, items, [0, 1]).indexes == [0]


def test_item_without_labels_that_a_filler_row_replaces_is_left_out():
    def collate_items(items):
        return pad_items([item if max(item["labels"]) != -100 else {"input_ids": [0]} for item in items])

    items = [{"input_ids": [1], "labels": [2]}, {"input_ids": [3], "labels": [-100]}]
    assert collate_batch(collate_items, items, [0, 1]).indexes == [0]


def test_one_of_two_equal_items_may_be_left_out():
    assert collate_batch(pack_items, [{"input_ids": [1] * 4} for _ in range(3)], [0, 1, 2]).indexes == [0, 1]


def test_collator_that_tokenizes_and_filters():
    def collate_texts(texts):
        return drop_long_items([{"input_ids": list(text.encode())} for text in texts])

    assert collate_batch(collate_texts, ["a", "far too long", "b"], [0, 1, 2])[1:] == ([0, 2], [1], [])


def test_collator_that_keeps_tokens_for_the_next_batch_is_refused():
    tokens = []

    def collate_items(items):
        tokens.extend(itertools.chain(*items))
        return torch.tensor([[tokens.pop(0) for _ in range(2)]])

    with pytest.raises(bodega.InputError, match="unknown which records it left out"):
        collate_batch(collate_items, [[1], [2], [3], [4], [5]], list(range(5)))


def test_record_is_declined_if_all_of_its_windows_are_dropped(counting_run):
    def split_row(row):
        return [None, *[row["id"]] * (row["id"] % 3), None]

    def collate_items(items):
        return torch.tensor([item for item in items if item is not None], dtype=torch.int64)

    model = CountingModel()
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model)
        optimizer, dataset = torch.optim.SGD(model.parameters(), lr=1), TaskDataset(task, split_row=split_row)
        for (ids,) in iter_steps(dataset, optimizer, batch_size=3, collate_fn=collate_items):
            if len(ids):
                model(ids)["loss"].backward()
                optimizer.step()
        assert submit_weights(task, model).record_count == 30
        assert next(client.iter_tasks(), None) is None
    assert counting_run.fetch_counts() == [index % 3 for index in range(RECORD_COUNT)]
