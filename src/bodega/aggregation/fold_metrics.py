"""Where the slices of an aggregator spend their time. docs/monitoring.md describes the metrics."""

import asyncio
import contextlib
import enum
from collections.abc import Iterator


class Stage(enum.StrEnum):
    LOADING = "loading"  # The base version's weights, state and anchor.
    WAITING = "waiting"  # For the bytes of updates, while none are being added.
    ADDING = "adding"
    ENCODING = "encoding"  # Computing the weights, the state and the downloads.
    STORING = "storing"  # Hashing and uploading, while nothing is being encoded.


class FoldMetrics:
    def __init__(self) -> None:
        self.stage_seconds = dict.fromkeys(Stage, 0.0)
        self.load_count = 0
        self.stored_slice_count = 0
        # Slices of updates that were added before a version was due, and after.
        self.early_addition_count = self.late_addition_count = 0
        self._due_slice_count = 0
        self._due_start_time = self._due_seconds = 0.0

    @contextlib.contextmanager
    def measure_due_slice(self) -> Iterator[None]:
        """Measure the wall time during which a due version waits for any slice of this aggregator."""
        loop = asyncio.get_running_loop()
        if not self._due_slice_count:
            self._due_start_time = loop.time()
        self._due_slice_count += 1
        try:
            yield
        finally:
            self._due_slice_count -= 1
            if not self._due_slice_count:
                self._due_seconds += loop.time() - self._due_start_time

    def get_metrics(self) -> dict[str, float]:
        return {
            **{f"slice_{stage}_seconds_total": seconds for stage, seconds in self.stage_seconds.items()},
            "due_fold_seconds_total": self._due_seconds,
            "loaded_slices_total": self.load_count,
            "stored_slices_total": self.stored_slice_count,
            "early_additions_total": self.early_addition_count,
            "late_additions_total": self.late_addition_count,
        }


class StageTimer:
    """Counts each moment of the work on one slice under the stage that was entered last."""

    def __init__(self, metrics: FoldMetrics) -> None:
        self._metrics = metrics
        self._stages: list[Stage] = []
        self._last_time = 0.0

    @contextlib.contextmanager
    def measure_stage(self, stage: Stage) -> Iterator[None]:
        self._record_seconds()
        self._stages.append(stage)
        try:
            yield
        finally:
            self._record_seconds()
            self._stages.remove(stage)

    def _record_seconds(self) -> None:
        now = asyncio.get_running_loop().time()
        if self._stages:
            self._metrics.stage_seconds[self._stages[-1]] += now - self._last_time
        self._last_time = now
