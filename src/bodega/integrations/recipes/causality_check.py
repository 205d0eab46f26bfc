"""Checks that a model predicts each token from the earlier ones alone."""

from typing import Any

import torch

from bodega.integrations.batch_fields import IGNORED_LABEL
from bodega.protocol.errors import InputError

_PROBE_LENGTH = 8
# Relative to the change of the later logits. Rounding in a mixture of experts depends on the other tokens.
_MAX_LEAK_RATIOS = {"float32": 1e-3, "bfloat16": 0.25}


def check_next_token_prediction(model: Any, token_count: int, dtype: str, sequence_length: int) -> None:
    """Raise InputError for an encoder, or unshifted labels. It leaves `model` in training mode."""
    length = min(_PROBE_LENGTH, sequence_length)
    prefix_length = length // 2
    ids = (torch.arange(length)[None] + token_count // 2) % token_count
    other_ids, labels = ids.clone(), ids.clone()
    other_ids[:, prefix_length:] = (ids[:, prefix_length:] + length) % token_count
    labels[:, 0] = IGNORED_LABEL
    model.eval()
    try:
        with torch.no_grad():
            output = model(input_ids=ids, labels=ids, use_cache=False)
            other_logits = model(input_ids=other_ids, use_cache=False).logits
            masked_loss = model(input_ids=ids, labels=labels, use_cache=False).loss
    except Exception as error:  # Each model class has its own error types.
        raise InputError(f"the model cannot compute a loss from input_ids and labels: {error}") from error
    finally:
        model.train()
    changes = (output.logits.float() - other_logits.float()).nan_to_num().abs()
    if changes[:, :prefix_length].max() > _MAX_LEAK_RATIOS[dtype] * changes[:, prefix_length:].max():
        problem = "its logits depend on later tokens"
    elif not torch.isclose(output.loss, masked_loss, rtol=1e-6, equal_nan=True):
        problem = "its loss does not shift the labels"
    else:
        return
    raise InputError(
        f"model_type={model.config.model_type!r} does not predict the next token: {problem}; a recipe needs "
        "a decoder-only causal language model"
    )
