"""TRL's SFTTrainer on a task. TRL makes each example's tokens and labels, and the planner packs them.

TRL's own packing does not report which examples a row holds, and puts the parts of a long example into
unrelated steps. See journal/trainer-connector.md.
"""

import contextlib
import copy
import dataclasses
import functools
import json
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import datasets
import jinja2  # A dependency of PyTorch.
import torch
from trl.data_utils import is_conversational_from_value, maybe_convert_to_chatml, prepare_multimodal_messages
from trl.trainer.sft_trainer import SFTTrainer

from bodega.client.recipe import find_pinned_recipe
from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.recipe_rows import is_chat, read_template_variables
from bodega.integrations.batches.batch_fields import IGNORED_LABEL
from bodega.integrations.batches.collation import Collator, DeclaredBatch, group_into_packs
from bodega.integrations.batches.packing_check import PROBE_PACK_LENGTH, check_packing
from bodega.integrations.batches.task_dataset import TaskDataset
from bodega.integrations.parallel.distributed import AnyTask, DistributedTask, as_distributed_task
from bodega.integrations.recipes.encoding import check_chat_example, split_into_windows
from bodega.integrations.recipes.text_checks import check_messages_rendered
from bodega.integrations.transformers_trainer.collator_chats import ChatCheckingCollator
from bodega.integrations.transformers_trainer.sft_examples import build_example
from bodega.integrations.transformers_trainer.task_trainer import TaskTrainer
from bodega.protocol.errors import InputError

_INPUT_ROLES = ("system", "developer", "user", "tool")
_CHAT_COLUMNS = ("messages", "conversations", "prompt", "completion")
_FORM_COLUMNS = ("input_ids", "text", *_CHAT_COLUMNS)
_INDEX_COLUMN = "bodega_example_index"  # Identifies the examples that remain after TRL's filter.


class SFTTaskTrainer(TaskTrainer, SFTTrainer):
    args: Any
    data_collator: Any
    processing_class: Any
    _has_prepared_examples = False  # Otherwise the collator renders the chats.

    def __init__(self, dataset: TaskDataset, **options: Any) -> None:
        if options.get("processing_class") is None and not options["model"].config.name_or_path:
            raise InputError("SFTTrainer needs processing_class=tokenizer for a model without a name_or_path")
        self._has_recipe = _has_recipe(dataset.task)
        self._has_default_collator = options.get("data_collator") is None
        if self._has_recipe and not any(map(_is_chat, _list_examples(dataset))):
            options["args"].assistant_only_loss = False  # A recipe trains all tokens of a text.
        super().__init__(dataset, **options)

    @classmethod
    def create_default_transform(cls, task: DistributedTask, args: Any, options: dict[str, Any]) -> Any:
        """TRL gets the whole row if an option says how to read it."""
        skips_preparation = (args.dataset_kwargs or {}).get("skip_prepare_dataset")
        if options.get("formatting_func") or args.dataset_text_field != "text" or skips_preparation:
            return None
        field_paths = task.call_task(lambda task: task._state.field_paths)
        return functools.partial(build_example, field_paths, _has_recipe(task))

    @classmethod
    def prepare_dataset(cls, dataset: TaskDataset, args: Any, options: dict[str, Any]) -> None:
        """Apply `transform` now, on rank 0, because SFTTrainer reads all examples when it is constructed."""

        def has_selected_text(example: Mapping[str, Any]) -> bool:
            return bool(options.get("formatting_func") or example.get(args.dataset_text_field))

        def list_examples() -> list[list[Any]]:
            examples = _list_examples(dataset)
            for example in examples:
                if not isinstance(example, Mapping | None):
                    raise InputError(
                        f"an example is a {type(example).__name__}, but SFTTrainer needs a mapping with "
                        "'text', 'messages', or 'prompt' and 'completion'"
                    )
            return [
                []
                if example is None
                or (_is_empty_chat(example) and not has_selected_text(example))
                or (args.assistant_only_loss and _lacks_answer(example))
                else [example]
                for example in examples
            ]

        dataset.replace_items(dataset.ranks.call_on_first(list_examples))

    def _create_train_dataset(self) -> Any:
        """TRL's constructor accepts `assistant_only_loss` only if the first example is a chat."""
        examples = map(_remove_empty_chats, _list_examples(self._task_dataset))
        return _create_dataset(sorted(examples, key=_is_chat, reverse=True))

    def _iter_datasets_by_form(self, has_formatting_func: bool) -> Iterator[Any]:
        """TRL prepares a whole dataset in the form of its first example, so each form needs its own."""
        examples = list(map(_remove_empty_chats, _list_examples(self._task_dataset)))
        forms: dict[object, list[int]] = {}
        for index, example in enumerate(examples):
            if not has_formatting_func:
                example = {
                    key: value
                    for key, value in example.items()
                    if value is not None or key not in _FORM_COLUMNS
                }
                examples[index] = example
            form = (
                None
                if has_formatting_func
                else (_is_chat(example), frozenset(example.keys() & _FORM_COLUMNS))
            )
            forms.setdefault(form, []).append(index)
        for indexes in forms.values():
            form_examples = [{**examples[index], _INDEX_COLUMN: index} for index in indexes]
            # Unlike a Dataset, an IterableDataset passes Python values from one step to the next.
            rows = _create_dataset(form_examples).to_iterable_dataset()
            yield rows.map(functools.partial(self._restore_values, examples))

    @staticmethod
    def _restore_values(examples: list[Any], row: dict[str, Any]) -> dict[str, Any]:
        """In a column of mixed types, `datasets` parses strings that are valid JSON, and rounds floats."""
        for name, value in examples[row[_INDEX_COLUMN]].items():
            with contextlib.suppress(TypeError):  # Arrays and bytes stay as `datasets` has converted them.
                row[name] = json.loads(json.dumps(value))
        if "chat_template_kwargs" in row:  # TRL does not accept the null of a row that lacks them.
            row["chat_template_kwargs"] = row["chat_template_kwargs"] or {}
        if isinstance(row.get("tools"), str):  # TRL parses the empty string as JSON.
            row["tools"] = row["tools"] or None
        return row

    def _prepare_dataset(
        self,
        dataset: Any,
        processing_class: Any,
        args: Any,
        packing: bool,
        formatting_func: Any,
        dataset_name: str,
    ) -> Any:
        if dataset is not self._given_dataset:
            return super()._prepare_dataset(
                dataset, processing_class, args, packing, formatting_func, dataset_name
            )
        if args.shuffle_dataset and args.train_sampling_strategy == "sequential":
            args.train_sampling_strategy = "random"
        example_args = copy.copy(args)
        # A done record is never trained again, so TRL truncates only on request. 'keep_start' is its default.
        if args.truncation_mode == "keep_start" or packing or self._has_recipe:
            example_args.max_length = None
        uses_trl_split = packing and args.packing_strategy == "bfd_split" and not self._has_recipe
        item_lists: list[list[Any]] = [[] for _ in range(len(dataset))]
        examples = []
        if formatting_func:
            formatting_func = _format_originals(formatting_func, _list_examples(self._task_dataset))
        for rows in self._iter_datasets_by_form(formatting_func is not None):
            if not (formatting_func or "input_ids" in next(iter(rows))):
                self._check_chats(rows, processing_class, args.assistant_only_loss)
            examples += super()._prepare_dataset(
                rows, processing_class, example_args, False, formatting_func, dataset_name
            )
        dataset = _create_dataset(examples) if examples else dataset.select([])
        for example in examples:
            index = example.pop(_INDEX_COLUMN)
            if not uses_trl_split and args.max_length and len(example["input_ids"]) > args.max_length:
                items = _split_example(example, args.max_length)
            else:
                items = _cut_example(example, args) if packing else [example]
            item_lists[index] += filter(_has_label, items)
        # `formatting_func` and the tokenizer may be random, and all ranks need equal items.
        item_lists = self._task_dataset.ranks.call_on_first(lambda: item_lists)
        self._task_dataset.replace_items(item_lists, args.max_length if packing else None)
        self._given_dataset, self._has_prepared_examples = dataset, True
        return dataset

    def _check_chats(self, dataset: Any, processing_class: Any, is_assistant_only: bool) -> None:
        chat_template = self.chat_template or (processing_class.chat_template if self._is_vlm else None)
        prepare_messages = prepare_multimodal_messages if self._is_vlm else list
        for example in dataset:
            with _report_invalid_example(example):
                if is_conversational_from_value(example):
                    example = maybe_convert_to_chatml(example)
                check_chat_example(
                    example,
                    self._tokenizer,
                    chat_template,
                    prepare_messages,
                    is_assistant_only=is_assistant_only,
                )

    def _check_image_chats(self) -> None:
        """TRL's collator renders these chats with the processor."""
        for example in _list_examples(self._task_dataset):
            if messages := _list_messages(example):
                images = [example["image"]] if "image" in example else example.get("images")
                with _report_invalid_example(example):
                    render_chat = _create_renderer(self.processing_class, self.chat_template, example)
                    messages = prepare_multimodal_messages(copy.deepcopy(messages), images=images)
                    check_messages_rendered(self._tokenizer, messages, render_chat, allows_media=True)

    def _create_collator(self) -> Collator:
        collate_examples = self._create_unchecked_collator()
        if not (self._has_prepared_examples or self._has_default_collator):
            collate_examples = ChatCheckingCollator(collate_examples, self.processing_class, self._tokenizer)
            return _TokenizingCollator(
                collate_examples, self.processing_class, self._tokenizer, self.chat_template
            )
        if self._is_vision_dataset:
            self._task_dataset.ranks.call_on_first(self._check_image_chats)
        return collate_examples

    def get_eval_dataloader(self, *arguments: Any, **options: Any) -> Any:
        """An evaluation shares the member's collator, but has no use for its declaration."""
        collate_examples = self.data_collator
        try:
            if not self._has_default_collator:
                self.data_collator = functools.partial(_remove_declaration, collate_examples)
            return super().get_eval_dataloader(*arguments, **options)
        finally:
            self.data_collator = collate_examples

    def _create_unchecked_collator(self) -> Collator:
        if self._is_vision_dataset and self._has_default_collator and self.args.max_length:
            evaluation_collator = self.data_collator
            self.data_collator = dataclasses.replace(evaluation_collator, max_length=None)
            collate_rows, self.data_collator = super()._create_collator(), evaluation_collator
            return functools.partial(_collate_without_truncation, collate_rows, self.args.max_length)
        collate_rows, pack_length = super()._create_collator(), self._task_dataset.pack_length
        if pack_length or self.args.padding_free:
            check_packing(
                self.model, _PackCollator(collate_rows, PROBE_PACK_LENGTH), self.args.train_batch_size
            )
        return _PackCollator(collate_rows, pack_length) if pack_length else collate_rows


@contextlib.contextmanager
def _report_invalid_example(example: Mapping[str, Any]) -> Iterator[None]:
    try:
        yield
    except InvalidRecordError as error:
        raise InputError(
            f"SFTTrainer cannot train {example!r:.200}: {error}. Convert such examples in a "
            "transform, or leave their records out with a record_filter"
        ) from error


def _list_messages(example: Mapping[str, Any]) -> list[Any]:
    names = ["messages"] if "messages" in example else ["prompt", "completion"]
    return [message for name in names if is_chat(example.get(name)) for message in example[name]]


def _create_renderer(
    processor: Any, chat_template: str | None, example: Mapping[str, Any]
) -> Callable[[list[Any]], str]:
    options = {"chat_template": chat_template} | read_template_variables(example)
    return functools.partial(processor.apply_chat_template, **options | {"tokenize": False})


@dataclasses.dataclass(frozen=True)
class _TokenizingCollator:
    """Requires a declaration. Its check of whole rows covers calls that ChatCheckingCollator cannot see."""

    collate_examples: Collator
    processor: Any
    tokenizer: Any
    chat_template: str | None

    def __call__(self, examples: list[Any]) -> Any:
        is_tokenized = all("input_ids" in example for example in examples)
        batch = self.collate_examples(examples)
        if is_tokenized:
            return batch
        if not isinstance(batch, DeclaredBatch):
            raise InputError(
                "data_collator tokenizes the examples itself, so it is unknown whether it keeps all of their "
                "text, which a chat template may omit. Let SFTTrainer prepare them, or return "
                "bodega.integrations.pytorch.DeclaredBatch(batch, kept=range(len(examples)))"
            )
        rows = batch.data.get("input_ids") if isinstance(batch.data, Mapping) else None
        if isinstance(rows, torch.Tensor) and rows.ndim == 2 and any(map(_list_messages, examples)):
            row_texts = set(map(self._decode_ids, rows.clamp(min=0).tolist()))
            for example in filter(_list_messages, examples):
                self._check_example(example, row_texts)
        return batch

    def _check_example(self, example: Mapping[str, Any], row_texts: set[str]) -> None:
        messages = _list_messages(example)
        try:
            render_chat = _create_renderer(self.processor, self.chat_template, example)
            text = render_chat(messages)
        except (jinja2.TemplateError, TypeError, ValueError):  # The collator must have another template.
            return
        if self._decode_ids(self.tokenizer.encode(text, add_special_tokens=False)) in row_texts:
            with _report_invalid_example(example):
                check_messages_rendered(self.tokenizer, messages, render_chat, allows_media=True)

    def _decode_ids(self, ids: list[int]) -> str:
        return str(self.tokenizer.decode(ids, skip_special_tokens=True)).strip()


def _remove_declaration(collate_examples: Collator, examples: list[Any]) -> Any:
    batch = collate_examples(examples)
    return batch.data if isinstance(batch, DeclaredBatch) else batch


def _list_examples(dataset: TaskDataset) -> list[Any]:
    return [dataset[index] for index in range(len(dataset))]


def _remove_empty_chats(example: Mapping[str, Any]) -> Mapping[str, Any]:
    """TRL reads the first message of any such column, even if the example's text is in another."""
    return {
        name: value
        for name, value in example.items()
        if not (name in ("messages", "conversations") and isinstance(value, list) and not value)
    }


def _format_originals(formatting_func: Any, examples: list[Any]) -> Any:
    """Give `formatting_func` the original values of the columns that were changed or removed for TRL."""

    def format_row(row: Mapping[str, Any]) -> Any:
        example = examples[row[_INDEX_COLUMN]]
        names = example.keys() & {"messages", "conversations", "tools"}
        return formatting_func({**row, **{name: example[name] for name in names if not row.get(name)}})

    return format_row


def _is_chat(example: Mapping[str, Any]) -> bool:
    return any(isinstance(example.get(name), list) for name in _CHAT_COLUMNS)


def _collate_without_truncation(collate_examples: Collator, max_length: int, examples: list[Any]) -> Any:
    """An example with images cannot be split, because its tokens must stay with their pixels."""
    batch = collate_examples(examples)
    if (token_count := int(batch["attention_mask"].sum(1).max())) > max_length:
        raise InputError(
            f"an example of a task with images has {token_count} tokens, above {max_length=}, and its record "
            "would be done without the rest; raise max_length, set it to None, or shorten the example in "
            "transform"
        )
    return batch


def _has_recipe(task: AnyTask) -> bool:
    return as_distributed_task(task).call_task(lambda task: bool(find_pinned_recipe(task.model_metadata)))


def _is_empty_chat(example: Mapping[str, Any]) -> bool:
    values = [value for name, value in example.items() if name in _FORM_COLUMNS and value is not None]
    return bool(values) and all(isinstance(value, list) and not value for value in values)


def _lacks_answer(example: Mapping[str, Any]) -> bool:
    """TRL takes a chat without assistant tokens for a fault of the template. An unknown role may be one."""
    turns = (example.get(name) for name in ("messages", "prompt", "completion"))
    messages = [message for turn in turns if isinstance(turn, list) for message in turn]
    return bool(messages) and all(
        isinstance(message, Mapping) and message.get("role") in _INPUT_ROLES for message in messages
    )


def _create_dataset(examples: list[Any]) -> Any:
    """The dataset is in memory, so `datasets` writes no record to its cache directory."""
    names = dict.fromkeys(name for example in examples for name in example)
    columns = [_create_column(name, [example.get(name) for example in examples]) for name in names]
    return datasets.concatenate_datasets(columns, axis=1)


def _create_column(name: str, values: list[Any]) -> Any:
    """Values that have no Arrow type, such as integers above 2**63, are stored as JSON."""
    for features in (None, datasets.Features({name: datasets.Json()})):
        with contextlib.suppress(OverflowError, TypeError, ValueError):
            return datasets.Dataset.from_dict({name: values}, features, on_mixed_types="use_json")
    raise InputError(f"a datasets.Dataset cannot store the field {name!r}; convert or remove it in transform")


def _has_label(item: Mapping[str, Any]) -> bool:
    return any(label != IGNORED_LABEL for label in item["labels"])


def _split_example(example: Mapping[str, Any], max_length: int) -> list[dict[str, Any]]:
    """Each window has its part of the columns with one value per token, and all other columns whole."""
    length = len(example["input_ids"])
    names = [name for name, value in example.items() if isinstance(value, list) and len(value) == length]
    return [
        {**example, **{name: [example[name][index] for index in window["input_ids"]] for name in names}}
        for window in split_into_windows(list(range(length)), example["labels"], max_length)
    ]


def _cut_example(example: Mapping[str, Any], args: Any) -> list[dict[str, Any]]:
    """Return pieces of `max_length` tokens without an overlap, as TRL's strategy 'bfd_split' does."""
    starts = range(0, len(example["input_ids"]), args.max_length)
    return [
        {name: example[name][start : start + args.max_length] for name in ("input_ids", "labels")}
        for start in starts
    ]


@dataclasses.dataclass(frozen=True)
class _PackCollator:
    """Gives TRL's collator a batch's items as rows in the format of `trl.pack_dataset`."""

    collate_rows: Collator
    pack_length: int

    def __call__(self, items: list[Any]) -> Any:
        rows = [
            {
                "input_ids": [token for item in pack for token in item["input_ids"]],
                "labels": [label for item in pack for label in item["labels"]],
                "seq_lengths": [len(item["input_ids"]) for item in pack],
            }
            for pack in group_into_packs(items, self.pack_length)
        ]
        return self.collate_rows(rows)
