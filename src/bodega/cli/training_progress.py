"""The progress view of `bodega train`, on standard error."""

import asyncio
import collections
import datetime
import logging
from collections.abc import Callable

from rich.console import Console
from rich.live import Live
from rich.progress_bar import ProgressBar
from rich.table import Table

from bodega.client.statistics import Statistics, StepStatistics

_REFRESH_SECONDS = 0.25
_PLAIN_LINE_SECONDS = 5.0
_RATE_SAMPLE_COUNT = 32  # Of changes of the trained count.


class _ConsoleHandler(logging.Handler):
    """Prints log records above the live view."""

    def __init__(self, console: Console) -> None:
        super().__init__()
        self._console = console

    def emit(self, record: logging.LogRecord) -> None:
        self._console.print(self.format(record))


class TrainingProgress:
    """Draws a live table on a terminal, and a plain line every few seconds elsewhere."""

    def __init__(
        self,
        get_statistics: Callable[[], Statistics],
        get_step_statistics: Callable[[], StepStatistics | None],
    ) -> None:
        self._get_step_statistics = get_step_statistics
        self._get_statistics = get_statistics
        self._console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
        self._samples: collections.deque[tuple[float, int]] = collections.deque(maxlen=_RATE_SAMPLE_COUNT)

    async def run(self) -> None:
        """Show progress and Bodega's log until cancelled."""
        logger, handler = logging.getLogger("bodega"), _ConsoleHandler(self._console)
        logger.addHandler(handler)
        logger.setLevel(logging.INFO)
        try:
            await self._show_progress()
        finally:
            logger.removeHandler(handler)

    async def _show_progress(self) -> None:
        if self._console.is_terminal:
            with Live(
                console=self._console, auto_refresh=False, transient=True, redirect_stdout=False
            ) as live:
                while True:
                    live.update(self._build_table(), refresh=True)
                    await asyncio.sleep(_REFRESH_SECONDS)
        await asyncio.sleep(1.0)
        while True:
            rows = self._describe_progress(self._get_statistics())
            self._console.print("; ".join(f"{label} {value}" for label, value in rows.items()))
            await asyncio.sleep(_PLAIN_LINE_SECONDS)

    def _build_table(self) -> Table:
        statistics = self._get_statistics()
        table = Table.grid(padding=(0, 2))
        settled_count = statistics.record_count - statistics.remaining_record_count
        table.add_row("done", ProgressBar(max(statistics.record_count, 1), settled_count, width=40))
        for label, value in self._describe_progress(statistics).items():
            table.add_row(label, value)
        return table

    def _describe_progress(self, statistics: Statistics) -> dict[str, str]:
        rows = {
            "tagged": f"{statistics.record_count:,}"
            + (f" ({statistics.fraction_read:.0%} of the input)" if statistics.is_tagging else ""),
            "registered": f"{statistics.registered_record_count:,}",
            "unique": f"{statistics.unique_record_count:,} to claim",
            "hot queue": f"{statistics.hot_record_count:,}",
            "cold queue": (
                f"{statistics.shared_record_count:,} shared, {statistics.contested_record_count:,} contested"
            ),
            "trained": f"{statistics.trained_record_count:,} in {statistics.accepted_update_count:,} updates",
            "skipped": f"{statistics.skipped_record_count:,}",
        }
        if statistics.excluded_record_count:
            rows["excluded"] = f"{statistics.excluded_record_count:,}"
        if steps := self._get_step_statistics():
            done_count = statistics.trained_record_count + statistics.skipped_record_count
            rows |= {
                "loss": f"{steps.loss:.3f}",
                "tokens/s": f"{steps.tokens_per_second:,.0f}",
                "records done": f"{done_count:,} of {statistics.record_count:,}, "
                f"and {steps.unsubmitted_record_count:,} in this task",
            }
        rows["time left"] = self._estimate_time_left(statistics, steps)
        if statistics.is_paused:
            rows["time left"] = "unknown while the run is paused"
        return rows | {"service": f"{statistics.outage}; retrying"} if statistics.outage else rows

    def _estimate_time_left(self, statistics: Statistics, steps: StepStatistics | None) -> str:
        """Assume that this client trains every remaining record itself, at its recent rate."""
        now = asyncio.get_running_loop().time()
        if not self._samples or self._samples[-1][1] != statistics.trained_record_count:
            self._samples.append((now, statistics.trained_record_count))
        (first_time, first_count), (last_time, last_count) = self._samples[0], self._samples[-1]
        if last_count != first_count:
            records_per_second = (last_count - first_count) / (last_time - first_time)
        else:  # No update is accepted yet.
            records_per_second = steps.records_per_second if steps else 0.0
        if statistics.is_tagging or not records_per_second:
            return "unknown"
        remaining_count = statistics.remaining_record_count - (steps.unsubmitted_record_count if steps else 0)
        seconds = max(0, remaining_count) / records_per_second
        return f"about {datetime.timedelta(seconds=round(seconds))}"
