"""The table of scenarios."""

import functools
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from bodega.bench.crowd import run_crowd
from bodega.bench.failover import run_failover
from bodega.bench.hot_tags import measure_hot_tags
from bodega.bench.join_storm import measure_join_storm
from bodega.bench.mirrors import run_mirrors
from bodega.bench.model import run_model
from bodega.bench.options import BenchOptions
from bodega.bench.outage import run_outage
from bodega.bench.slow_server import run_slow_server
from bodega.bench.steady import run_steady
from bodega.bench.stranded import measure_stranded
from bodega.bench.testbed import Testbed, start_testbed

Figures = dict[str, object]


async def _run_on_testbed(
    measure_scenario: Callable[[Testbed, BenchOptions], Awaitable[Figures]], options: BenchOptions
) -> Figures:
    async with start_testbed(options) as testbed:
        return await measure_scenario(testbed, options)


# Each returns its figures by name, with at least `violation_count`.
SCENARIOS: dict[str, Callable[[BenchOptions], Coroutine[Any, Any, Figures]]] = {
    "steady": run_steady,
    "crowd": run_crowd,
    "hot-tags": functools.partial(_run_on_testbed, measure_hot_tags),
    "stranded": functools.partial(_run_on_testbed, measure_stranded),
    "mirrors": run_mirrors,
    "join-storm": functools.partial(_run_on_testbed, measure_join_storm),
    "failover": run_failover,
    "outage": run_outage,
    "model": run_model,
    "slow-server": run_slow_server,
}
