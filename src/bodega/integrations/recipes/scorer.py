"""The scoring function of `bodega evaluate` in a run that has a recipe."""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import torch

from bodega.integrations.batches.batch_fields import IGNORED_LABEL, move_to_device
from bodega.integrations.batches.collation import PaddingCollator
from bodega.integrations.model.weights import copy_weights
from bodega.integrations.recipes.encoding import RecordEncoder
from bodega.integrations.recipes.loading import LoadedRecipe
from bodega.integrations.recipes.trainer import choose_device
from bodega.protocol.errors import InputError
from bodega.protocol.tensors import Tensors


class RecipeScorer:
    """Sums the cross-entropy over the tokens that training would use as labels."""

    def __init__(
        self,
        loaded: LoadedRecipe,
        rows: Iterable[Mapping[str, Any]],
        field_paths: Sequence[str],
        batch_size: int,
        skip_invalid: bool,
    ) -> None:
        self.device = choose_device()
        self._model = loaded.model.to(self.device).eval()
        self._collate_windows = PaddingCollator(loaded.tokenizer.pad_token_id)
        self._batch_size = batch_size
        encode_row = RecordEncoder(loaded.recipe, loaded.tokenizer, skip_invalid)
        row_windows = [encode_row(row, text_field=field_paths) for row in rows]
        # A row that is declined or has no label adds nothing to the loss.
        self.scored_row_indexes = [index for index, windows in enumerate(row_windows) if windows]
        windows = itertools.chain.from_iterable(row_windows)
        # Sorting saves padding, and a lack of memory shows in the first batch.
        self._windows = sorted(windows, key=lambda window: -len(window["input_ids"]))

    def score_weights(self, weights: Tensors) -> tuple[float, int]:
        copy_weights(weights, self._model)
        loss_sum, token_count = 0.0, 0
        for start in range(0, len(self._windows), self._batch_size):
            batch = self._collate_windows(self._windows[start : start + self._batch_size])
            label_count = int((batch["labels"][:, 1:] != IGNORED_LABEL).sum())
            try:
                with torch.no_grad():
                    loss = self._model(**move_to_device(batch, self.device), use_cache=False).loss
            except torch.OutOfMemoryError as error:
                raise InputError(
                    f"{self.device} ran out of memory with --batch-size {self._batch_size}; lower it"
                ) from error
            loss_sum += label_count * loss.item()
            token_count += label_count
        return loss_sum, token_count
