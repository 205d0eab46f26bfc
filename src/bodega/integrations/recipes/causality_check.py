"""Checks that a model predicts each token from the earlier ones alone."""

from typing import Any

import torch

from bodega.integrations.batches.batch_fields import IGNORED_LABEL
from bodega.protocol.errors import InputError

_PROBE_LENGTH = 8
_MAX_LEAK_RATIO = 1e-6  # Of the gradients at later and at earlier tokens. A causal mask makes it exactly 0.


def check_next_token_prediction(model: Any, token_count: int, sequence_length: int) -> None:
    """Raise InputError for an encoder, or unshifted labels. It leaves `model` in training mode."""
    length = min(_PROBE_LENGTH, sequence_length)
    prefix_length = length // 2
    ids = (torch.arange(length)[None] + token_count // 2) % token_count
    # After the shift, neither has a label. With other labels, bfloat16 would round the difference away.
    ignored_labels, first_label = torch.full_like(ids, IGNORED_LABEL), torch.full_like(ids, IGNORED_LABEL)
    first_label[:, 0] = ids[:, 0]
    model.eval()
    try:
        with torch.no_grad():
            loss, masked_loss = (
                model(input_ids=ids, labels=item, use_cache=False).loss
                for item in (first_label, ignored_labels)
            )
        gradients = _compute_input_gradients(model, ids, prefix_length)
    except Exception as error:  # Each model class has its own error types.
        raise InputError(f"the model cannot compute a loss from input_ids and labels: {error}") from error
    finally:
        model.train()
    if gradients[:, prefix_length:].max() > _MAX_LEAK_RATIO * gradients[:, :prefix_length].max():
        problem = "its logits depend on later tokens"
    elif not torch.isclose(loss, masked_loss, rtol=1e-6, equal_nan=True):
        problem = "its loss does not shift the labels"
    else:
        return
    raise InputError(
        f"model_type={model.config.model_type!r} does not predict the next token: {problem}; a recipe needs "
        "a decoder-only causal language model"
    )


def _compute_input_gradients(model: Any, ids: torch.Tensor, prefix_length: int) -> torch.Tensor:
    """Return the magnitudes of the gradient of the first logits with respect to each token's embedding.

    A difference between two forward passes would also show rounding, which hides a small leak in bfloat16.
    """
    embeddings: list[torch.Tensor] = []

    def record_embeddings(_module: Any, _inputs: Any, output: torch.Tensor) -> torch.Tensor:
        embeddings.append(torch.zeros_like(output, requires_grad=True))
        return output + embeddings[-1]

    with model.get_input_embeddings().register_forward_hook(record_embeddings), torch.enable_grad():
        logits = model(input_ids=ids, use_cache=False).logits[:, :prefix_length].float()
        (gradients,) = torch.autograd.grad(logits.logsumexp(-1).sum(), embeddings[0])
    return gradients.float().nan_to_num().abs()
