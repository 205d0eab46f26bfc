"""Which items a collator has put into its batch."""

# ruff: noqa: E402
import functools
import itertools
import operator
import pathlib
import random
import types

import numpy as np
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
from tests.integrations.test_pytorch import compute_gradients, start_task, train_remaining_records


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
        is_rejected = collate_items in (
            drop_long_items,
            filter_and_fill_rows,
            filter_and_split_items,
        )
        assert batch.rejected_indexes == (sorted(set(indexes) - present) if is_rejected else [])
        assert batch.unused_indexes == ([] if present or is_rejected else indexes)


def test_labels_may_be_masked_with_a_private_generator():
    generator = torch.Generator().manual_seed(0)

    def collate_texts(texts):
        ids = torch.tensor([list("".join(texts).encode())])
        mask = torch.rand(ids.shape, generator=generator) < 0.5
        return {"input_ids": ids, "labels": ids.masked_fill(mask, -100)}

    assert collate_batch(collate_texts, ["first", "second", "third"], [0, 1, 2]).indexes == [0, 1, 2]


def test_flattened_tokens_may_be_masked_with_a_private_generator():
    generator = torch.Generator().manual_seed(0)

    def collate_texts(texts):
        ids = torch.tensor([list("".join(texts).encode())])
        return ids.masked_fill(torch.rand(ids.shape, generator=generator) < 0.5, 0)

    assert collate_batch(collate_texts, ["first", "second", "third"], [0, 1, 2]).indexes == [0, 1, 2]


def mask_and_label_items(items):
    ids = pad_items(items)["input_ids"]
    labels = torch.tensor([float(item["label"]) for item in items])
    return {"input_ids": ids.masked_fill((torch.rand(ids.shape) < 0.5) & (ids > 0), 4), "labels": labels}


def create_labeled_items(create_label=int):
    return [{"input_ids": [10 * length] * length, "label": create_label(length)} for length in (1, 2, 6)]


@pytest.mark.parametrize("create_label", [int, float, str, np.int64, torch.tensor])
def test_labeled_item_counts_if_all_of_its_tokens_are_masked(create_label):
    for seed in range(20):
        torch.manual_seed(seed)
        mask_and_label_items(create_labeled_items(create_label))
        expected_state = torch.get_rng_state()
        torch.manual_seed(seed)
        batch = collate_batch(mask_and_label_items, create_labeled_items(create_label), [0, 1, 2])
        assert batch.indexes == [0, 1, 2]
        assert torch.get_rng_state().equal(expected_state)


def test_labeled_item_that_a_filler_row_replaces_is_left_out_beside_masked_items():
    def collate_items(items):
        return mask_and_label_items(
            [item | {"input_ids": [0]} if len(item["input_ids"]) == 2 else item for item in items]
        )

    torch.manual_seed(0)
    for _ in range(20):
        assert collate_batch(collate_items, create_labeled_items(), [0, 1, 2]).indexes == [0, 2]


@pytest.mark.parametrize("has_labels", [False, True])
def test_index_of_an_item_that_a_filler_replaces_at_random_is_no_label(has_labels):
    def collate_items(items):
        filler = {"input_ids": [0] * 12, "labels": [0.0, 0.0]}
        rows = [item if random.random() > 0.3 else filler for item in items]
        ids = torch.tensor([row["input_ids"] for row in rows])
        batch = {
            "input_ids": ids.masked_fill((torch.rand(ids.shape) < 0.15) & (ids > 0), 4),
            "attention_mask": (ids > 0).long(),
            "indexes": torch.tensor([item["index"] for item in items]),
        }
        return batch | ({"labels": torch.tensor([row["labels"] for row in rows])} if has_labels else {})

    for seed in range(10):
        random.seed(seed)
        torch.manual_seed(seed)
        items = [
            {"input_ids": [10 * index + 10] * 12, "labels": [0.5, 1.0], "index": index} for index in range(6)
        ]
        batch = collate_batch(collate_items, items, list(range(6)))
        assert batch.indexes == batch.data["attention_mask"].any(1).nonzero().flatten().tolist()


def test_record_whose_only_token_is_masked_is_trained_once(counting_run):
    torch.manual_seed(0)
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        dataset = TaskDataset(task, lambda row: {"input_ids": [10 + row["id"]], "label": row["id"]})
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for (batch,) in iter_steps(dataset, optimizer, batch_size=5, collate_fn=mask_and_label_items):
            model(batch["labels"].long())["loss"].backward()
            optimizer.step()
        submit_weights(task, model)
        train_remaining_records(client)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def train_first_task(client, collate_ids, **options):
    """Return the counts of trained and of declined records."""
    dataset, optimizer = start_task(task := next(client.iter_tasks()), model := CountingModel())
    for batches in iter_steps(dataset, optimizer, collate_fn=collate_ids, **options):
        if any(map(len, batches)):
            compute_gradients(model, filter(len, batches))
            optimizer.step()
    return submit_weights(task, model).record_count, client.get_statistics().declined_record_count


def pack_ids(ids):
    return torch.tensor(ids[: len(ids) // 10 * 10])


def test_records_that_fill_no_block_are_trained_later(counting_run):
    with counting_run.create_client() as client:
        assert train_first_task(client, pack_ids, batch_size=10) == (40, 0)
        train_remaining_records(client)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_first_batch_that_fills_no_block_is_not_declined(counting_run):
    first_ids = []

    def collate_ids(ids):
        first_ids[:] = first_ids or ids
        token_count = sum(1 if record_id in first_ids else 4 for record_id in ids)
        return torch.tensor(ids if token_count >= 8 else [])

    with counting_run.create_client() as client:
        assert train_first_task(client, collate_ids, batch_size=3) == (42, 0)


def test_task_that_fills_no_block_is_declined(counting_run):
    with counting_run.create_client() as client:
        assert train_first_task(client, pack_ids, batch_size=9) == (0, RECORD_COUNT)


@pytest.mark.parametrize("accumulation_steps", [1, 8])
def test_record_that_is_filtered_from_a_batch_of_one_is_declined(counting_run, accumulation_steps):
    def filter_ids(ids):
        return torch.tensor([record_id for record_id in ids if record_id % 3])

    with counting_run.create_client() as client:
        counts = train_first_task(client, filter_ids, batch_size=1, accumulation_steps=accumulation_steps)
    assert counts == (30, 15)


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
    texts = [item["completion"] for item in items]
    return truncate_items(
        [{"input_ids": [*item["input_ids"], *text.encode()]} for item, text in zip(items, texts, strict=True)]
    )


@pytest.mark.parametrize(
    ("wrap_bytes", "unwrap_bytes"),
    [
        (bytes, bytes),
        (bytes.decode, str.encode),
        (lambda data: [{"content": data.decode()}], lambda messages: messages[0]["content"].encode()),
        (lambda data: [list(data)], operator.itemgetter(0)),
        (lambda data: [torch.tensor(list(data))], operator.itemgetter(0)),
        (lambda data: np.array(list(data), np.uint16), np.ndarray.tolist),
        (lambda data: types.SimpleNamespace(data=data), operator.attrgetter("data")),
        (lambda data: pathlib.PurePath(data.decode()), lambda path: str(path).encode()),
    ],
)
def test_item_of_which_only_the_completion_is_collated_is_trained_once(
    counting_run, wrap_bytes, unwrap_bytes
):
    def encode_row(row):
        return {
            "input_ids": [100 + row["id"]],
            "completion": wrap_bytes(bytes([row["id"]] * (1 + row["id"] % 5))),
        }

    def collate_items(items):
        rows = [{"input_ids": [*item["input_ids"], *unwrap_bytes(item["completion"])][-3:]} for item in items]
        return pad_items(rows)["input_ids"]

    model = CountingModel()
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model)
        optimizer, dataset = torch.optim.SGD(model.parameters(), lr=1), TaskDataset(task, encode_row)
        for (ids,) in iter_steps(dataset, optimizer, batch_size=5, collate_fn=collate_items):
            model(ids[:, 1])["loss"].backward()
            optimizer.step()
        submit_weights(task, model)
        train_remaining_records(client)
    assert counting_run.fetch_counts() == [1] * RECORD_COUNT


def test_shuffling_packer_may_read_a_custom_object():
    def collate_items(items):
        return shuffle_and_pack_items(
            [{"input_ids": item["input_ids"] + item["suffix"].ids} for item in items]
        )

    random.seed(0)
    items = [
        {"input_ids": [index] * 2, "suffix": types.SimpleNamespace(ids=[index])} for index in range(1, 6)
    ]
    for _ in range(20):
        batch = collate_batch(collate_items, items, list(range(1, 6)))
        assert batch.indexes == sorted(set(batch.data["input_ids"].flatten().tolist()) - {0})


def mask_flattened_items(generator, items):
    ids = torch.cat(items)[None]
    return ids.masked_fill(torch.tensor(generator.random(ids.shape) < 0.5), 0)


def crop_time_major(generator, items):
    length = generator.integers(5, 10)
    return torch.stack([item[generator.integers(20) :][:length] for item in items], 1)


def crop_and_flatten(generator, items):
    return torch.cat([item[generator.integers(20) :][:7] for item in items])


@pytest.mark.parametrize("is_seeded", [False, True])
@pytest.mark.parametrize("is_tokenized", [False, True])
@pytest.mark.parametrize("collate_tokens", [mask_flattened_items, crop_time_major, crop_and_flatten])
def test_collator_may_have_its_own_random_numbers(collate_tokens, is_tokenized, is_seeded):
    generator, seeds = np.random.default_rng(0), itertools.count()

    def encode_text(text):
        return 100 * int(text) + torch.arange(30)

    def collate_items(items):
        return collate_tokens(
            generator if is_seeded else np.random.default_rng(next(seeds)),
            items if is_tokenized else list(map(encode_text, items)),
        )

    items = list(map(encode_text, "0123") if is_tokenized else "0123")
    for _ in range(20):
        assert collate_batch(collate_items, items, [0, 1, 2, 3]).indexes == [0, 1, 2, 3]


@pytest.mark.parametrize("create_generator", [random.Random, np.random.RandomState, np.random.default_rng])
def test_packer_with_a_seeded_generator_is_exact_and_draws_the_same_numbers(create_generator):
    def collate_items(generator, items):
        generator.shuffle(items)
        return pack_items(items)

    collator, reference = (functools.partial(collate_items, create_generator(0)) for _ in range(2))
    items = [{"input_ids": [index] * 3} for index in range(1, 6)]
    for _ in range(20):
        batch = collate_batch(collator, items, list(range(1, 6)))
        assert batch.data["input_ids"].equal(reference(list(items))["input_ids"])
        assert batch.indexes == sorted(set(batch.data["input_ids"].flatten().tolist()) - {0})


@pytest.mark.parametrize("choose_value", [max, operator.itemgetter(0)])
def test_untokenized_item_that_another_replaces_is_left_out(choose_value):
    def collate_values(values):
        return torch.tensor([value if value > 0 else choose_value(values) for value in values])

    batch = collate_batch(collate_values, [1.0, -1.0, 2.0, -2.0], [0, 1, 2, 3])
    assert (batch.indexes, batch.rejected_indexes) == ([0, 2], [1, 3])


def test_texts_that_are_equal_after_truncation_all_count():
    def collate_texts(texts):
        return truncate_items([{"input_ids": list(text.encode())} for text in texts])

    assert collate_batch(collate_texts, ["a end", "x", "b end"], [0, 1, 2]).indexes == [0, 1, 2]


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


def keep_full_windows(texts):
    windows = [text.encode()[start : start + 4] for text in texts for start in range(0, len(text) - 3, 4)]
    return torch.tensor(list(map(list, windows)))


def pad_windows_of_long_texts(texts):
    rows = [row for text in texts if len(text) > 3 for row in torch.tensor(list(text.encode())).split(6)]
    ids = pad_sequence(rows, batch_first=True) if rows else torch.zeros(0)
    return {"input_ids": ids, "attention_mask": (ids > 0).long()}


@pytest.mark.parametrize("collate_texts", [keep_full_windows, pad_windows_of_long_texts])
def test_as_many_windows_as_texts_do_not_hide_a_dropped_text(collate_texts):
    batch = collate_batch(collate_texts, ["a", "b" * 8, "c" * 4], [0, 1, 2])
    assert (batch.indexes, batch.rejected_indexes) == ([1, 2], [0])


@pytest.mark.parametrize("dtype", [torch.uint8, torch.uint16, torch.float32])
def test_block_whose_length_is_a_multiple_of_the_item_count(dtype):
    items = [torch.full([5], index, dtype=dtype) for index in range(4)]
    batch = collate_batch(lambda items: torch.cat(items)[:8], items, [0, 1, 2, 3])
    assert (batch.indexes, batch.rejected_indexes) == ([0, 1], [])


@pytest.mark.parametrize("batch_size", [1, 4])
@pytest.mark.parametrize("collate_ids", [torch.utils.data.default_collate, torch.stack])
def test_transform_may_return_none(counting_run, collate_ids, batch_size):
    with counting_run.create_client() as client:
        load_weights(task := next(client.iter_tasks()), model := CountingModel())
        dataset = TaskDataset(task, lambda row: torch.tensor(row["id"]) if row["id"] % 3 else None)
        optimizer = torch.optim.SGD(model.parameters(), lr=1)
        for batches in iter_steps(
            dataset, optimizer, batch_size=batch_size, accumulation_steps=2, collate_fn=collate_ids
        ):
            compute_gradients(model, batches)
            optimizer.step()
        assert submit_weights(task, model).record_count == 30
        assert client.get_statistics().declined_record_count == 15
    assert counting_run.fetch_counts() == [index % 3 > 0 for index in range(RECORD_COUNT)]


def test_further_calls_do_not_change_a_batch_that_shares_its_memory_with_an_item():
    batch = collate_batch(lambda items: items[0].mul_(2)[None], [torch.ones(1)], [0])
    assert (batch.data.tolist(), batch.indexes) == ([[2]], [0])


def test_collator_may_fill_a_preallocated_tensor():
    buffer, items = torch.zeros(2, 1), [torch.tensor([1.0]), torch.tensor([2.0])]
    batch = collate_batch(lambda items: torch.stack(items, out=buffer[: len(items)]), items, [0, 1])
    assert (batch.data.tolist(), batch.indexes) == ([[1], [2]], [0, 1])


def test_items_that_differ_only_in_raw_texts_all_count():
    def collate_texts(texts):
        return {
            "labels": torch.ones(len(texts)),
            "texts": texts,
            "positions": torch.arange(max(map(len, texts))),
        }

    assert collate_batch(collate_texts, ["one", "three"], [0, 1]).indexes == [0, 1]


@pytest.mark.parametrize("block_size", [3, 12])
def test_packer_that_keeps_its_remainder_is_refused(block_size):
    tokens = []

    def collate_texts(texts):
        tokens.extend("".join(texts).encode())
        return torch.tensor([tokens.pop(0) for _ in range(len(tokens) // block_size * block_size)]).view(
            -1, block_size
        )

    # The rows of one batch may add up by chance.
    batches = (collate_batch(collate_texts, ["aaaa", "bbbb"], [0, 1]) for _ in range(3))
    with pytest.raises(bodega.InputError, match="unknown which records it left out"):
        list(batches)


def filter_short_items(collate_items, items):
    return collate_items([item for item in items if len(item["input_ids"]) > 2])


@pytest.mark.parametrize(
    ("collate_items", "short_ids"),
    [
        (truncate_items, [16, 17]),
        (pack_items, [11, 12]),
        (pad_items, [0]),
        (pack_items, [0]),
        (lambda items: pad_items(list(map(dict, items * 2))), [11, 12]),
    ],
)
def test_filtered_item_is_left_out_although_its_tokens_occur_in_the_batch(collate_items, short_ids):
    items = [{"input_ids": ids} for ids in ([5, 6, 7], short_ids, list(range(10, 18)))]
    batch = collate_batch(functools.partial(filter_short_items, collate_items), items, [0, 1, 2])
    assert (batch.indexes, batch.rejected_indexes) == ([0, 2], [1])


@pytest.mark.parametrize(
    "collate_items", [pad_items, truncate_items, transpose_items, DataCollatorWithFlattening()]
)
def test_filter_is_exact_for_items_with_few_distinct_tokens(collate_items):
    generator = random.Random(0)
    for _ in range(300):
        lengths = [generator.randint(1, 7) for _ in range(generator.randint(1, 5))] + [4]
        items = [{"input_ids": generator.choices(range(4), k=length)} for length in lengths]
        indexes = list(range(len(items)))
        batch = collate_batch(functools.partial(filter_short_items, collate_items), items, indexes)
        assert batch.indexes == [index for index in indexes if lengths[index] > 2], items


def test_collator_that_is_not_repeatable_may_pad_whole_items():
    padding_counts = itertools.count()

    def collate_items(items):
        return torch.tensor([*itertools.chain(*items), *[0] * next(padding_counts)])

    assert collate_batch(collate_items, [[5, 6, 7], [6]], [0, 1]).indexes == [0, 1]


@pytest.mark.parametrize(("item_size", "block_size"), [(4, 3), (4, 6), (4, 7), (6, 5)])
def test_packer_of_tokens_is_refused_at_its_first_remainder(item_size, block_size):
    tokens = []

    def collate_items(items):
        tokens.extend(itertools.chain(*items))
        blocks = [tokens.pop(0) for _ in range(len(tokens) - len(tokens) % block_size)]
        return torch.tensor(blocks).view(-1, block_size)

    with pytest.raises(bodega.InputError, match="keeps no tokens"):
        collate_batch(collate_items, [[10 * index] * item_size for index in range(4)], [0, 1, 2, 3])


def test_one_of_two_equal_items_may_be_left_out():
    assert collate_batch(pack_items, [{"input_ids": [1] * 4} for _ in range(3)], [0, 1, 2]).indexes == [0, 1]


def test_collator_that_tokenizes_and_filters():
    def collate_texts(texts):
        return drop_long_items([{"input_ids": list(text.encode())} for text in texts])

    assert collate_batch(collate_texts, ["a", "far too long", "b"], [0, 1, 2])[1:4] == ([0, 2], [1], [])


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
