"""Finds the random tensors that releases up to 0.3.0 left out of a classifier's adapter."""

import importlib
import json
import re
from collections.abc import Collection, Mapping
from typing import Any

from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import (
    ADAPTER_CONFIG_KEY,
    ADAPTER_LAYOUT_KEY,
    FROZEN_TENSORS_KEY,
    HEAD_NAMES,
    AdapterLayout,
    decode_compressed,
)

_MODEL_CLASS_NAMES = {
    "SEQ_CLS": "AutoModelForSequenceClassification",
    "TOKEN_CLS": "AutoModelForTokenClassification",
    "QUESTION_ANS": "AutoModelForQuestionAnswering",
}
# The modules that Transformers adds to a language model for those tasks.
_search_added_module = re.compile("pool|classifier|score|summary|head|logits|answer").search


def check_classifier_adapter(names: Collection[str], metadata: Mapping[str, str]) -> None:
    """Raise InputError unless the adapter's tensor `names` and the base checkpoint determine the model."""
    config = json.loads(metadata[ADAPTER_CONFIG_KEY])
    head_names = set(HEAD_NAMES.get(config.get("task_type"), ()))
    layout_text = metadata.get(ADAPTER_LAYOUT_KEY)
    if not head_names or (layout_text and decode_compressed(layout_text, AdapterLayout).is_base_checked):
        return
    frozen_patterns = json.loads(metadata.get(FROZEN_TENSORS_KEY, "{}"))
    if FROZEN_TENSORS_KEY in metadata and not any(map(_search_added_module, frozen_patterns)):
        return
    for pattern in frozen_patterns:
        if head_names.intersection(pattern.split(".")):
            raise _create_error(f"it lacks the head {pattern!r}")
    for missing_name in _list_random_tensors(config):
        if not any(name.endswith(f".{missing_name}") for name in names):
            raise _create_error(f"it and the base checkpoint lack {missing_name!r}")


def _list_random_tensors(config: Mapping[str, Any]) -> list[str]:
    """Return the matrices that the base checkpoint lacks. Vectors are initialized to constants."""
    base_name = config.get("base_model_name_or_path")
    if not base_name:  # Readers get the base model in another way.
        return []
    try:
        model_class = getattr(
            importlib.import_module("transformers"), _MODEL_CLASS_NAMES[config["task_type"]]
        )
        model, report = model_class.from_pretrained(
            base_name, device_map="meta", output_loading_info=True, trust_remote_code=False, use_kernels=False
        )
    except (ImportError, OSError, ValueError) as error:
        raise _create_error(f"checking that needs Transformers and {base_name!r} ({error})") from error
    return [
        name
        for name, tensor in model.named_parameters()
        if name in report["missing_keys"] and tensor.ndim > 1
    ]


def _create_error(cause: str) -> InputError:
    return InputError(
        f"this classifier's adapter, from release 0.3.0 or earlier, may predict wrongly: {cause}; write a "
        "plain file instead of a directory, load it with load_state_dict(..., strict=False) into a model "
        "that is built with the members' code and seed, and save that whole model"
    )
