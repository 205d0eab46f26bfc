"""The table of scenarios."""

from collections.abc import Callable, Coroutine
from typing import Any

from bodega.bench.options import BenchOptions
from bodega.bench.steady import run_steady

# Each returns its figures by name, with at least `violation_count`.
SCENARIOS: dict[str, Callable[[BenchOptions], Coroutine[Any, Any, dict[str, object]]]] = {
    "steady": run_steady,
}
