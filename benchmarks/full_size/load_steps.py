"""The schedule of a run on the current release: phases of load. Faults come from outside."""

import asyncio
from collections.abc import Awaitable, Callable

from benchmarks.full_size.context import Context
from benchmarks.full_size.plan import Phase
from bodega.protocol.ledger_messages import GetAggregationState


async def run_phases(context: Context, apply_phase: Callable[[Phase], Awaitable[None]]) -> None:
    """Each load machine runs this. They start together, once every slot could have submitted a task."""
    min_count = context.plan.trainer_count
    await context.wait_for_response(GetAggregationState(), lambda state: state.accepted_count >= min_count)
    loop = asyncio.get_running_loop()
    end_time = loop.time()
    for phase in context.plan.phases:
        context.start_phase(phase.name)
        await apply_phase(phase)
        await asyncio.sleep((end_time := end_time + phase.seconds) - loop.time())
