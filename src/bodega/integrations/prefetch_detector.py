"""Detects a loop that reads `iter_steps` ahead, whose steps would be credited to a later iteration."""

import threading
from types import CodeType

from bodega.client.optimizer_steps import iter_frames
from bodega.integrations.iteration import get_node_count


class PrefetchDetector:
    """Both a prefetcher and `continue` end an iteration without a step. They differ in who reads what."""

    def __init__(self) -> None:
        self._iteration_count = 0
        self._skipped_numbers: set[int] = set()
        self._initial_node_count = 0
        self._thread_id = 0  # It and `_call_site` are those of the latest request for an iteration.
        self._call_site: tuple[CodeType, int] | None = None
        self._first_call_site: tuple[CodeType, int] | None = None
        self._is_first_read_by_caller = False
        self._is_first_idle = False  # The first iteration ended without a forward pass.
        self._has_late_read = False

    def start_iteration(self) -> int:
        """Return the iteration's number. The stack must have the frame that called `next`."""
        modules = ("bodega.", "contextlib")
        caller = next(
            frame for frame in iter_frames() if not frame.f_globals.get("__name__", "").startswith(modules)
        )
        self._thread_id, self._call_site = threading.get_ident(), (caller.f_code, caller.f_lineno)
        if self._iteration_count == 0:
            self._first_call_site, self._initial_node_count = self._call_site, get_node_count()
        elif self._iteration_count == 1:
            self._is_first_idle = 1 in self._skipped_numbers and get_node_count() == self._initial_node_count
        self._iteration_count += 1
        self._skipped_numbers.add(self._iteration_count)
        return self._iteration_count

    def record_read(self, number: int) -> None:
        if number != self._iteration_count:
            self._has_late_read |= number in self._skipped_numbers
        elif number == 1:
            self._is_first_read_by_caller |= self._is_caller_running()

    def record_step(self) -> bool:
        """Return whether the step may apply the batches of an earlier iteration."""
        self._skipped_numbers.discard(self._iteration_count)
        if self._has_late_read or (self._skipped_numbers and self._thread_id != threading.get_ident()):
            return True
        # A prefetcher that copies the batches to a device: a wrapper, or a `next` before the loop.
        has_copied_first = self._is_first_idle and self._is_first_read_by_caller
        return has_copied_first and (
            self._call_site != self._first_call_site or not self._is_caller_running()
        )

    def _is_caller_running(self) -> bool:
        return any(self._call_site and frame.f_code is self._call_site[0] for frame in iter_frames())
