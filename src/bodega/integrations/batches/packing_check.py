"""Checks that a Transformers model keeps packed items apart (journal/k438-packed-items.md)."""

import contextlib
import functools
import inspect
import logging
import sys
import weakref
from collections.abc import Iterator
from typing import Any, TypeAlias

import torch

from bodega.integrations.batches.batch_fields import IGNORED_LABEL, find_first_shape, move_to_device
from bodega.integrations.batches.collation import Collator
from bodega.integrations.model.model_tensors import list_trainable_parameters
from bodega.integrations.parallel.sharding import get_compute_device, is_model_sharded, reshard_model
from bodega.protocol.errors import InputError

_logger = logging.getLogger(__name__)

PROBE_PACK_LENGTH = 8
# Of the effect of an item's own tokens. The rounding in a mixture of experts depends on the whole batch.
_MAX_RELATIVE_EFFECT = 0.05
_MAX_MASKED_SCORE = -1000.0
_IDS, _OTHER_IDS, _LAST_ID = [3, 4, 5, 6], [7, 8, 9, 10], 11

# Each module that needs a mask of the packed items, and whether it also obeys a boolean one.
MaskedModules: TypeAlias = dict[torch.nn.Module, bool]

_checked_models: weakref.WeakSet[torch.nn.Module] = weakref.WeakSet()
_cache_restorers = weakref.WeakKeyDictionary[torch.nn.Module, contextlib.ExitStack]()


def check_packing(
    model: torch.nn.Module, collate_items: Collator, batch_size: int, allows_own_mask: bool = False
) -> MaskedModules:
    """Raise InputError if an item's output depends on the previous item of its row. Every rank calls it.

    `collate_items` packs rows of PROBE_PACK_LENGTH tokens. A model object that passes is checked once.
    With `allows_own_mask`, return the modules that pass only with a mask, for `require_item_masks`.
    """
    masked_modules: MaskedModules = {}
    if model in _checked_models:
        return masked_modules
    row_count = min(batch_size, 2)
    for module in _iter_language_models(model):
        if module is not model and is_model_sharded(model):  # FSDP2's first call must be of the root module.
            continue
        try:
            relative_effect = _measure_relative_effect(module, collate_items, row_count)
        except Exception as error:  # As with a GPU kernel, before Lightning has moved the model.
            _logger.warning("cannot check that %s keeps packed items apart: %r", type(module).__name__, error)
            continue
        if relative_effect > _MAX_RELATIVE_EFFECT:
            if not (allows_own_mask and _obeys_item_mask(module, collate_items, row_count, is_boolean=False)):
                raise _create_packing_error(module)
            masked_modules[module] = _obeys_item_mask(module, collate_items, row_count, is_boolean=True)
    if not masked_modules:
        _checked_models.add(model)
    return masked_modules


@contextlib.contextmanager
def require_item_masks(modules: MaskedModules, batch: Any) -> Iterator[None]:
    """Surround the forward passes of a packed `batch`, in which each module must get a mask of its items.

    The first batch in which two items share a row decides. It empties `modules`, and reads the device.
    """
    if not modules or not (forbidden_pairs := _find_forbidden_pairs(batch)).any():
        yield
        return
    masks: dict[torch.nn.Module, list[Any]] = {module: [] for module in modules}

    def record_mask(
        call_masks: list[Any],
        names: list[str],
        _: object,
        arguments: tuple[Any, ...],
        options: dict[str, Any],
    ) -> None:
        inputs = dict(zip(names, arguments, strict=False)) | options
        shape = find_first_shape((inputs.get("input_ids"), inputs.get("inputs_embeds")))
        if shape[:2] == forbidden_pairs[:, 0, 0].shape:
            call_masks.append(inputs.get("attention_mask"))

    with contextlib.ExitStack() as hooks:
        for module in modules:
            for callee in {module, _get_headless_model(module)}:
                names = list(inspect.signature(callee.forward).parameters)
                hook = functools.partial(record_mask, masks[module], names)
                hooks.enter_context(callee.register_forward_pre_hook(hook, with_kwargs=True))
        yield
    for module, obeys_boolean_mask in modules.items():
        if not (masks[module] and all(_separates_items(mask, forbidden_pairs) for mask in masks[module])):
            raise _create_packing_error(module)
        for mask in masks[module]:
            if not (mask.is_floating_point() or (mask.dtype == torch.bool and obeys_boolean_mask)):
                raise InputError(
                    f"{type(module).__name__} does not separate packed items by an attention_mask of "
                    f"{mask.dtype}. Pass a floating-point one, which is added to the attention scores: 0 "
                    "within an item, and torch.finfo(dtype).min between items"
                )
    modules.clear()


def disable_cache(model: torch.nn.Module) -> contextlib.ExitStack:
    """With a cache, Transformers ignores the items' boundaries. Trainer sets only the outer configuration.

    Closing the result restores `use_cache`, unless a later call for `model` has superseded it.
    """
    if model in _cache_restorers:  # An abandoned generator may be finalized during a later loop.
        _cache_restorers[model].close()
    restorer = _cache_restorers[model] = contextlib.ExitStack()
    for module in model.modules():
        if isinstance(module, _get_class("transformers.modeling_utils", "PreTrainedModel")):
            if hasattr(module.config, "use_cache"):
                restorer.callback(setattr, module.config, "use_cache", module.config.use_cache)
            else:
                restorer.callback(delattr, module.config, "use_cache")
            module.config.use_cache = False
    return restorer


def _create_packing_error(module: torch.nn.Module) -> InputError:
    return InputError(
        f"{type(module).__name__} does not support packing: it does not separate the items of a row "
        "by their position_ids, so a record's loss would depend on other records. Train without "
        "pack_length, or without packing and padding_free in SFTConfig. If your code builds the "
        "attention mask itself, pass a collate_fn of your own, which is not checked"
    )


def _create_item_mask(position_ids: torch.Tensor) -> torch.Tensor:
    """Return whether two tokens belong to one item, with the shape (rows, 1, length, length)."""
    item_indexes = (position_ids == 0).cumsum(1)
    return item_indexes[:, None, :, None] == item_indexes[:, None, None, :]


def _find_forbidden_pairs(batch: Any) -> torch.Tensor:
    """Return the pairs of tokens of different items. Padding has no label, and is no item."""
    item_mask = _create_item_mask(batch["position_ids"])
    has_label = (item_mask & (batch["labels"] != IGNORED_LABEL)[:, None, None, :]).any(3, keepdim=True)
    return ~item_mask & has_label & has_label.mT


def _separates_items(mask: Any, forbidden_pairs: torch.Tensor) -> bool:
    """Transformers adds a floating-point `mask` to the attention scores."""
    if not isinstance(mask, torch.Tensor) or mask.shape[:1] + mask.shape[2:] != forbidden_pairs[:, 0].shape:
        return False
    is_attended = mask > _MAX_MASKED_SCORE if mask.is_floating_point() else mask.bool()
    return not (is_attended & forbidden_pairs.to(mask.device)).any()


def _get_headless_model(model: Any) -> Any:
    """A `training_step` may call this part of the model directly."""
    return (
        model.get_base_model() if isinstance(model, _get_class("peft", "PeftModel")) else model
    ).base_model


def _obeys_item_mask(model: Any, collate_items: Collator, row_count: int, is_boolean: bool) -> bool:
    """A recurrent layer ignores the mask, and eager attention adds even a boolean one to its scores.

    A model that expects another shape raises an exception.
    """

    def collate_with_mask(items: list[Any]) -> dict[str, Any]:
        batch = dict(collate_items(items))
        item_mask = _create_item_mask(batch["position_ids"])
        additive_mask = (~item_mask).to(model.dtype) * torch.finfo(model.dtype).min
        return batch | {"attention_mask": item_mask if is_boolean else additive_mask}

    try:
        return _measure_relative_effect(model, collate_with_mask, row_count) <= _MAX_RELATIVE_EFFECT
    except Exception:
        return False


def _get_class(module_name: str, class_name: str) -> Any:
    return getattr(sys.modules.get(module_name), class_name, ())


def _iter_language_models(model: Any) -> Iterator[torch.nn.Module]:
    """Yield the outermost trainable models of Transformers or PEFT that read token ids."""
    classes = _get_class("transformers.modeling_utils", "PreTrainedModel"), _get_class("peft", "PeftModel")
    if not isinstance(model, classes):
        for child in model.children():
            yield from _iter_language_models(child)
    elif getattr(model, "main_input_name", None) == "input_ids" and list_trainable_parameters(model):
        yield model


def _measure_relative_effect(model: Any, collate_items: Collator, row_count: int) -> float:
    """Return the effect of the previous item on an item's last output, over that of its own tokens."""

    def compute_output(previous_ids: list[int], own_ids: list[int]) -> torch.Tensor:
        sequences = [previous_ids, [*own_ids[:-1], _LAST_ID]] * row_count
        batch = move_to_device(
            dict(collate_items([{"input_ids": ids, "labels": ids} for ids in sequences])), device
        )
        last_index = int((batch["input_ids"][-1] == _LAST_ID).nonzero()[-1]) - batch["input_ids"].shape[1]
        del batch["labels"]
        outputs = model(**batch, use_cache=False)
        # With `output_router_logits`, scalar losses precede the logits.
        return next(output for output in outputs[:] if output.ndim)[-1, last_index].float()

    device = get_compute_device(model)
    needs_half_precision = "flash" in (model.config.get_text_config()._attn_implementation or "")
    with (
        _use_evaluation_mode(model),
        torch.no_grad(),
        # A compiled module would build a graph for the probe, and then a dynamic one for the training.
        torch.compiler.set_stance("force_eager"),
        torch.autocast(device.type, torch.bfloat16) if needs_half_precision else contextlib.nullcontext(),
    ):
        output = compute_output(_IDS, _IDS)
        foreign_effect = (compute_output(_OTHER_IDS, _IDS) - output).norm()
        own_effect = (compute_output(_IDS, _OTHER_IDS) - output).norm()
    reshard_model(model)
    return float(foreign_effect / own_effect)


@contextlib.contextmanager
def _use_evaluation_mode(model: torch.nn.Module) -> Iterator[None]:
    modes = {module: module.training for module in model.modules()}
    try:
        model.eval()
        yield
    finally:
        for module, is_training in modes.items():  # `train` is recursive, and parents come first.
            if module.training != is_training:
                module.train(is_training)
