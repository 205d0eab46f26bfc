"""The idle time of trainers on 20 Mbit/s up and 100 down, in a scale model of a run of 8 billion parameters.

    python benchmarks/capped_members.py --task-seconds 40 --link-scale 0.025

The model's size follows from those two options, so that each transfer takes the same fraction of a task as
with 8 billion parameters and tasks of an hour. Latencies and renewals are not scaled down.

A few fast clients submit the updates of all other sessions, so versions and anchors appear as often per task
as in a large run. Each measured client has its own capped link, and downloads only what it really lacks.
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop
from safetensors.numpy import save_file

from bodega.bench.crowd_check import find_violations
from bodega.bench.crowd_corpus import CorpusSpec
from bodega.bench.model import check_model, wait_for_aggregation
from bodega.bench.model_deltas import StandInModel
from bodega.bench.model_members import MemberSlot, ModelConfig, ModelWorker
from bodega.bench.options import BenchOptions, ModelOptions
from bodega.bench.testbed import start_testbed
from bodega.bench.workers import start_workers
from bodega.protocol.ledger_messages import GetAggregationState

PARAMETERS_PER_TASK_SECOND = 8e9 / 3600
LINK_MEGABITS = 20, 100
RECORDS_PER_TASK = 100
FAST_CLIENT_COUNT = 32
MODES = {
    "manual_marks": {"auto_mark": False},
    "automatic_marks": {},
    "background_uploads": {"auto_mark": False, "overlaps_uploads": True},
}


def plan_workers(testbed, options, directory, arguments):
    """Return a worker for each of MODES, and then two with the fast clients."""
    record_count = 4 * RECORDS_PER_TASK * (arguments.rounds + 4) * arguments.sessions // FAST_CLIENT_COUNT
    corpus, numbers = CorpusSpec(record_count, record_count, 0.0, 0), iter(range(arguments.sessions))

    def plan_worker(client_count, passive_count, **changes):
        slots = [MemberSlot({next(numbers): member}) for member in testbed.create_members(client_count)]
        changed = msgspec.structs.replace(options, model=msgspec.structs.replace(options.model, **changes))
        return ModelConfig(changed, corpus, directory, slots, testbed.create_members(passive_count))

    link = tuple(arguments.link_scale * megabits for megabits in LINK_MEGABITS)
    fast_seconds = arguments.task_seconds * FAST_CLIENT_COUNT / arguments.sessions
    passive_count = arguments.sessions - FAST_CLIENT_COUNT - len(MODES) * arguments.clients
    return [
        *(plan_worker(arguments.clients, 0, link_megabits=link, **changes) for changes in MODES.values()),
        *(plan_worker(FAST_CLIENT_COUNT // 2, passive_count // 2, task_seconds=fast_seconds) for _ in "ab"),
    ]


def describe_cycles(cycles, parameter_count):
    def count_per_parameter(field_name):
        return round(sum(getattr(cycle, field_name) for cycle in cycles) / len(cycles) / parameter_count, 3)

    idle_seconds = sorted(cycle.seconds - cycle.training_seconds for cycle in cycles)
    return {
        "task_count": len(cycles),
        "idle_fraction": round(sum(idle_seconds) / sum(cycle.seconds for cycle in cycles), 4),
        "median_idle_seconds": round(idle_seconds[len(cycles) // 2], 2),
        "max_idle_seconds": round(idle_seconds[-1], 2),
        "sent_bytes_per_parameter": count_per_parameter("sent_byte_count"),
        "received_bytes_per_parameter": count_per_parameter("received_byte_count"),
        "idle_received_bytes_per_parameter": count_per_parameter("idle_received_byte_count"),
    }


async def run_benchmark(arguments, directory):
    parameter_count = round(PARAMETERS_PER_TASK_SECOND * arguments.task_seconds * arguments.link_scale)
    shape = ModelOptions(
        parameter_count, task_seconds=arguments.task_seconds, task_record_count=RECORDS_PER_TASK
    )
    options, model = BenchOptions(model=shape), StandInModel(parameter_count, shape.get_tensor_count(), 0)
    save_file(model.create_initial_weights(), model_path := Path(directory, "model.safetensors"))
    async with start_testbed(options, flush_when_idle=False, model_path=model_path) as testbed:
        configs = plan_workers(testbed, options, directory, arguments)
        async with start_workers(ModelWorker, configs, None) as workers:

            async def call_workers(method, selected=workers):
                return await asyncio.gather(*(worker.call_method(method) for worker in selected))

            await call_workers(ModelWorker.warm_up)
            first_state, start_time = (
                await testbed.router.call_leader(GetAggregationState()),
                time.monotonic(),
            )
            await call_workers(ModelWorker.start_measurement)
            await asyncio.sleep(arguments.rounds * arguments.task_seconds)
            logs = await call_workers(ModelWorker.finish_measurement, workers[: len(MODES)])
            logs += await call_workers(ModelWorker.finish_measurement, workers[len(MODES) :])
            seconds = time.monotonic() - start_time
        update_count = (await wait_for_aggregation(testbed)).last_update_number - first_state.accepted_count
        violations = await find_violations(testbed, [log.records for log in logs])
        violations |= await check_model(testbed, model, logs)
    return {
        "violations": violations,
        "parameter_count": parameter_count,
        "round_seconds": round(seconds * arguments.sessions / update_count, 1),
        **{
            mode: describe_cycles(log.cycles, parameter_count) for mode, log in zip(MODES, logs, strict=False)
        },
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--task-seconds", type=float, default=40.0, help="of the median member")
    parser.add_argument("--link-scale", type=float, default=0.025, help="the factor on both rates")
    parser.add_argument("--sessions", type=int, default=1100)
    parser.add_argument("--clients", type=int, default=8, help="that are measured, in each mode")
    parser.add_argument("--rounds", type=int, default=4)
    with tempfile.TemporaryDirectory() as directory:
        figures = uvloop.run(run_benchmark(parser.parse_args(), directory))
    print(json.dumps(figures))
    raise SystemExit(bool(figures["violations"]))


if __name__ == "__main__":
    main()
