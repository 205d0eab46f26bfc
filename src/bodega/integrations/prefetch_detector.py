"""Detects a loop that reads `iter_steps` ahead, whose steps would be credited to a later iteration."""

import collections
import threading
from types import CodeType
from typing import Any

from bodega.client.optimizer_steps import iter_frames
from bodega.integrations.autograd_graph import get_node_count
from bodega.integrations.model_calls import ModelCalls

_MAX_PENDING_ITERATION_COUNT = 16


class PrefetchDetector:
    """Both a prefetcher and `continue` end an iteration without a step.

    They differ in the rows that reach the model. If those are unknown, they differ in who reads which list.
    """

    def __init__(self) -> None:
        self._iteration_count = 0
        self._skipped_numbers: set[int] = set()
        self._initial_node_count = 0
        self._thread_id = 0  # It and `_call_lines` are those of the latest request for an iteration.
        self._call_lines: dict[CodeType, int] = {}
        # The innermost function that both requested and read the first iteration, with the request's line.
        self._reader_site: tuple[CodeType, int] | None = None
        self._last_read_number = 0
        self._is_first_idle = False  # The first iteration ended without a forward pass.
        self._has_late_read = False
        # The batches of each iteration since the previous step.
        self._pending_batches: collections.deque[list[Any]] = collections.deque(
            maxlen=_MAX_PENDING_ITERATION_COUNT
        )

    def start_iteration(self, batches: list[Any]) -> int:
        """Return the iteration's number. The stack must have the frame that called `next`."""
        self._pending_batches.append(batches)
        modules = ("bodega.", "contextlib")
        self._thread_id = threading.get_ident()
        self._call_lines = {
            frame.f_code: frame.f_lineno
            for frame in iter_frames()
            if not frame.f_globals.get("__name__", "").startswith(modules)
        }
        if self._iteration_count == 0:
            self._initial_node_count = get_node_count()
        elif self._iteration_count == 1:
            self._is_first_idle = 1 in self._skipped_numbers and get_node_count() == self._initial_node_count
        self._iteration_count += 1
        self._skipped_numbers.add(self._iteration_count)
        return self._iteration_count

    def record_read(self, number: int) -> None:
        if number != self._iteration_count:
            self._has_late_read |= number in self._skipped_numbers
            return
        self._last_read_number = number
        if number == 1 and self._reader_site is None:
            codes = (frame.f_code for frame in iter_frames() if frame.f_code in self._call_lines)
            self._reader_site = next(((code, self._call_lines[code]) for code in codes), None)

    def record_step(self, calls: ModelCalls) -> bool:
        """Return whether the step may apply the batches of an earlier iteration."""
        self._skipped_numbers.discard(self._iteration_count)
        skipped_batches = [batch for batches in list(self._pending_batches)[:-1] for batch in batches]
        self._pending_batches.clear()
        if skipped_batches and calls.has_only_rows_of(skipped_batches + calls.batches):
            if not calls.has_only_rows_of(calls.batches):
                self._has_late_read = True
            elif not calls.has_only_rows_of(skipped_batches):
                self._is_first_idle = self._has_late_read = False
        if self._has_late_read or (self._skipped_numbers and self._thread_id != threading.get_ident()):
            return True
        if not self._is_first_idle or self._reader_site is None:
            return False
        # A prefetcher that copies the batches: after the step, before the loop, or in a wrapper.
        code, line_number = self._reader_site
        return (
            self._last_read_number != self._iteration_count
            or self._call_lines.get(code) != line_number
            or all(frame.f_code is not code for frame in iter_frames())
        )
