"""Which rows of an iteration's batches have reached the model's input in a call that has a gradient.

Rows are compared by value, so it does not matter how the loop copies, moves, splits or joins its batches.
Nothing is known if it changes their values, or computes its loss without calling the model.
"""

import collections
import contextlib
import functools
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeAlias

import torch

from bodega.integrations.autograd_graph import get_node_count, uses_parameter
from bodega.integrations.batch_fields import iter_fields

Row: TypeAlias = tuple[int, int]  # The position of a batch, and an index in its first tensor.

HOOK_ID = -1  # With a new id from `register_forward_hook`, each iteration would compile the model again.
_INTEGER_TYPES = {2: torch.int16, 4: torch.int32, 8: torch.int64}


class _Rows(NamedTuple):
    keys: torch.Tensor  # The integers of each row, or its checksum.
    checksum_type: tuple[torch.dtype, int] | None  # The type and the size of a row with a checksum.


_Column: TypeAlias = list[_Rows | None]  # One field of each batch.


class _Call(NamedTuple):
    node_numbers: range
    inputs: list[_Rows | None]


class ModelHook:
    def __init__(self, callback: Callable[..., None]) -> None:
        self._callback = torch.compiler.disable(callback)

    def __call__(self, *arguments: Any) -> None:
        if not torch.compiler.is_compiling():
            self._callback(*arguments)

    def __reduce__(self) -> Any:
        """A copy or pickle of the model gets a standard function that ignores its arguments."""
        return functools.partial, (contextlib.nullcontext.__exit__, None)


class ModelCalls:
    def __init__(self, batches: list[Any]) -> None:
        self.batches = batches
        self._row_counts = [len(tensors[0]) if (tensors := list_row_tensors(data)) else 0 for data in batches]
        self._pending_calls: list[_Call] = []
        self._covered_calls: list[_Call] = []  # The gradients contain these.
        self._has_other_input = False  # The gradients may contain rows that are in no covered call.
        self._start_number = 0
        self._thread_id = threading.get_ident()

    @contextlib.contextmanager
    def observe_model(self, model: torch.nn.Module) -> Iterator[None]:
        model._forward_pre_hooks[HOOK_ID] = hook = ModelHook(self._start_call)
        model._forward_hooks[HOOK_ID] = ModelHook(self._finish_call)
        model._forward_hooks_with_kwargs[HOOK_ID] = True
        _hide_hook(model._forward_pre_hooks)
        _hide_hook(model._forward_hooks)
        try:
            yield
        finally:
            if model._forward_pre_hooks.get(HOOK_ID) is hook:  # Else a later loop has replaced this one.
                for hooks in (
                    model._forward_pre_hooks,
                    model._forward_hooks,
                    model._forward_hooks_with_kwargs,
                ):
                    hooks.pop(HOOK_ID, None)
                    vars(hooks).clear()

    def clear_gradients(self) -> None:
        self._pending_calls += self._covered_calls
        self._covered_calls = []

    def record_backward(self, nodes: list[Any]) -> None:
        """`nodes` is the graph of the pass, or empty if that is unknown."""
        numbers = {node._sequence_nr() for node in nodes}
        calls, self._pending_calls = self._pending_calls, []
        for call in calls:
            (self._pending_calls if numbers.isdisjoint(call.node_numbers) else self._covered_calls).append(
                call
            )
        numbers.difference_update(*(call.node_numbers for call in calls))
        other_nodes = (node for node in nodes if node._sequence_nr() in numbers)
        self._has_other_input |= not nodes or any(map(uses_parameter, other_nodes))

    def record_batch_backward(self, position: int) -> bool:
        """Record the pass of one batch without its graph. Return False if the graph is needed."""
        if not self._pending_calls:
            self._has_other_input = True
        elif len(self._pending_calls) > 1 or _count_rows(self._pending_calls) < self._row_counts[position]:
            return False
        self._covered_calls += self._pending_calls
        self._pending_calls = []
        return True

    def has_other_row_count(self, skipped_positions: set[int]) -> bool:
        """Whether the calls and the other batches differ in rows, without waiting for a device."""
        skipped_count = sum(map(self._row_counts.__getitem__, skipped_positions))
        return _count_rows(self._covered_calls) != sum(self._row_counts) - skipped_count

    def find_missing_rows(self) -> set[Row] | None:
        """Return the rows that the gradients do not contain, or None if those are unknown."""
        if not self._covered_calls:
            return None
        input_fields = self._iter_input_fields(self.batches)
        column = next(input_fields, None)
        missing = self._find_missing_rows_in(column or next(_iter_columns(self.batches)))
        if missing is not None:
            return missing
        # The first input may have equal rows, as labels do.
        return next(filter(None, map(self._find_missing_rows_in, input_fields)), None)

    def _iter_input_fields(self, batches: list[Any]) -> Iterator[_Column]:
        """Yield for each input of the calls the field that has its rows, up to the first unknown input."""
        for inputs in zip(*(call.inputs for call in self._covered_calls), strict=False):
            for column in _iter_columns(batches):
                if all(all(_match_rows(rows, column)) for rows in inputs):
                    yield column
                    break
            else:
                return

    def _find_missing_rows_in(self, column: _Column) -> set[Row] | None:
        inputs = [rows for call in self._covered_calls for rows in call.inputs]
        columns = list(_iter_columns(self.batches))
        matches = [match for call in self._covered_calls for match in _match_inputs(call, column, columns)]
        missing = {
            (position, index) for position, count in enumerate(self._row_counts) for index in range(count)
        }
        for match in matches:
            missing.discard(next((row for row in match if row in missing), (-1, -1)))
        if not missing:
            return missing
        if self._has_other_input or not all(map(missing.isdisjoint, matches)):
            return None
        all_fields = [_encode_rows(tensor) for data in self.batches for tensor in list_row_tensors(data)]
        all_fields += _omit_first_tokens(all_fields)
        has_known_inputs = all(all(_match_rows(rows, all_fields)) for rows in inputs)
        if not has_known_inputs or any(
            self._needs_rows(call, rows, missing) for call in self._covered_calls for rows in call.inputs
        ):
            return None
        return missing if self.has_only_rows_of(self.batches) else None

    def _needs_rows(self, call: _Call, input_rows: _Rows | None, rows: set[Row]) -> bool:
        """Return whether an input has a field of one of `rows`, which then only lacks an optional field."""
        # The loop may pass each remaining row several times, as R-Drop does.
        repeat_count = 1
        if (first_rows := call.inputs[0]) and input_rows and len(first_rows.keys) == len(input_rows.keys):
            keys = (key.tobytes() for key in first_rows.keys.numpy(force=True))
            repeat_count = max(collections.Counter(keys).values(), default=1)
        verdicts = []
        for column in _iter_columns(self.batches):
            if all(matches := _match_rows(input_rows, column)):
                counts = collections.Counter(map(frozenset, matches))
                groups = (group for group in counts if group & rows)
                verdicts.append(any(counts[group] > repeat_count * len(group - rows) for group in groups))
        return bool(verdicts) and all(verdicts)

    def has_only_rows_of(self, batches: list[Any]) -> bool:
        """Return whether there is a call, and the first input of each has only rows of `batches`."""
        return any(self._iter_input_fields(batches))

    def has_empty_call(self) -> bool:
        return any(not _count_rows([call]) for call in self._covered_calls)

    def _start_call(self, *_: object) -> None:
        self._start_number = get_node_count()

    def _finish_call(
        self, _: object, arguments: tuple[Any, ...], options: dict[str, Any], *__: object
    ) -> None:
        # Checkpointing calls the model during a backward pass.
        if threading.get_ident() != self._thread_id or torch._C._current_graph_task_id() >= 0:
            self._has_other_input = True
        elif numbers := range(self._start_number, get_node_count()):
            inputs = list(map(_encode_rows, list_row_tensors((arguments, options))))
            self._pending_calls.append(_Call(numbers, inputs or [None]))


def _hide_hook(hooks: dict[int, Any]) -> None:
    """TorchScript would compile the hook, also in a copy of the model. A call of the model uses `items`."""

    def get_other_hooks() -> dict[int, Any]:
        return {hook_id: hook for hook_id, hook in hooks.items() if hook_id != HOOK_ID}

    vars(hooks).update(
        values=lambda: get_other_hooks().values(), __reduce_ex__=lambda _: (type(hooks), (get_other_hooks(),))
    )


def list_row_tensors(value: Any) -> list[torch.Tensor]:
    return [
        field for field in iter_fields(value) if isinstance(field, torch.Tensor) and field.dtype != torch.bool
    ]


def _count_rows(calls: list[_Call]) -> int:
    return sum(len(rows.keys) for call in calls if (rows := call.inputs[0]) is not None)


def _iter_columns(batches: list[Any]) -> Iterator[_Column]:
    """Yield the first field of each batch, then the second, with None for one that has another row count."""
    tensor_lists = list(map(list_row_tensors, batches))
    for index in range(max([1, *map(len, tensor_lists)])):
        yield [
            _encode_rows(tensors[index])
            if index < len(tensors) and len(tensors[index]) == len(tensors[0])
            else None
            for tensors in tensor_lists
        ]


def _omit_first_tokens(fields: list[_Rows | None]) -> list[_Rows | None]:
    """Return the labels that a loop may slice from `fields`."""
    return [field and _Rows(field.keys[:, 1:], None) for field in fields]


def _encode_rows(tensor: torch.Tensor) -> _Rows | None:
    """The result stays on the tensor's device, and is small for an image."""
    if type(tensor) is not torch.Tensor or torch._C._are_functorch_transforms_active():
        return None
    rows = tensor.detach().unsqueeze(-1).flatten(1)
    if tensor.ndim <= 2 and not (tensor.is_floating_point() or tensor.is_complex()):
        return _Rows(rows.to(torch.int64, copy=True), None)
    if tensor.is_complex() or (dtype := _INTEGER_TYPES.get(tensor.dtype.itemsize)) is None:
        return None
    return _Rows(rows.view(dtype).sum(1, keepdim=True, dtype=dtype), (tensor.dtype, rows.shape[1]))


def _match_rows(rows: _Rows | None, fields: list[_Rows | None]) -> list[list[Row]]:
    """Return for each of `rows` those of `fields` that start with it, since inputs may omit a last token."""
    if rows is None:
        return [[]]
    width = rows.keys.shape[1]
    rows_by_key: dict[bytes, list[Row]] = {}
    for position, field in enumerate(fields):
        if field is not None and field.checksum_type == rows.checksum_type:
            for index, key in enumerate(field.keys[:, :width].numpy(force=True)):
                rows_by_key.setdefault(key.tobytes(), []).append((position, index))
    return [rows_by_key.get(key.tobytes(), []) for key in rows.keys.numpy(force=True)]


def _match_inputs(call: _Call, column: _Column, columns: list[_Column]) -> list[list[Row]]:
    """Return the matches of the call's inputs in `column`, which is one of `columns`.

    If all inputs are fields of the same rows, a mask or label that equals another row's tokens is no match.
    """
    inputs = [
        (rows.keys.shape[1], matches)
        for rows in call.inputs
        if rows and any(matches := _match_rows(rows, column))
    ]
    if any(other != inputs[0] for other in inputs[1:]) and (common_rows := _find_common_rows(call, columns)):
        aligned_inputs = [
            (width, matches)
            for width, matches in inputs
            if not any(map(set.isdisjoint, common_rows, matches))
        ]
        # A label may equal the first token of every row.
        max_width = max((width for width, _ in aligned_inputs), default=0)
        inputs = [(width, matches) for width, matches in aligned_inputs if width == max_width] or inputs
    return [match for _, matches in inputs for match in matches]


def _find_common_rows(call: _Call, columns: list[_Column]) -> list[set[Row]]:
    """Return for each index the rows that have the values of all inputs, or [] if the inputs do not align."""
    if len(call.inputs) >= 2 * len(columns):  # Each field may be split among several inputs.
        return []
    columns = [*columns, *map(_omit_first_tokens, columns)]
    candidates: list[list[set[Row]]] = []
    for rows in call.inputs:
        column_matches = [matches for column in columns if all(matches := _match_rows(rows, column))]
        candidates.append(list(_merge_matches(column_matches)))
    if len(set(map(len, candidates))) > 1:
        return []
    return [set.intersection(*sorted(row_sets, key=len)) for row_sets in zip(*candidates, strict=True)]


def _merge_matches(column_matches: list[list[list[Row]]]) -> Iterator[set[Row]]:
    """Yield each input row's matches in any column. Equal rows share a set, which keeps the cost linear."""
    unions: dict[tuple[int, ...], set[Row]] = {}
    for matches in zip(*column_matches, strict=True):
        if (key := tuple(map(id, matches))) not in unions:
            unions[key] = set().union(*matches)
        yield unions[key]
