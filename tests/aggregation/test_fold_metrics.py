import asyncio
import contextlib

from bodega.aggregation.fold_metrics import FoldMetrics


def test_overlapping_slices_count_once_and_idle_time_not_at_all(monkeypatch):
    clock = type("Clock", (), {"now": 0.0, "time": lambda self: self.now})()
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: clock)
    metrics = FoldMetrics()
    with contextlib.ExitStack() as second_slice:
        with metrics.measure_due_slice():
            clock.now = 1.0
            second_slice.enter_context(metrics.measure_due_slice())
            clock.now = 2.0
        clock.now = 3.0
    clock.now = 10.0
    with metrics.measure_due_slice():
        clock.now = 14.0
    assert metrics.get_metrics()["due_fold_seconds_total"] == 7.0
