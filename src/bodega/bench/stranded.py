"""The stranded scenario: a tenth of the clients die at once, twice, while others pause and die one by one."""

import asyncio
import random
import time

from bodega.bench.contenders import Action, ContenderPool, Operation, start_contenders
from bodega.bench.contention import check_contention
from bodega.bench.options import BenchOptions
from bodega.bench.population import (
    Population,
    PopulationStarter,
    get_session_count,
    split_client_cpus,
    start_population,
)
from bodega.bench.testbed import Testbed

_SMALL_CLAIM_COUNT = 5000
_LARGE_CLAIM_COUNT = 125_000
_HOT_QUEUE_LENGTH = 10_000  # Of each successor, which trains none of it.
_PAUSE_MARGIN_SECONDS = 1.0
_CHURN_SPREAD_FRACTION = 0.3  # Of the lease.


async def measure_stranded(
    testbed: Testbed, options: BenchOptions, start_bystanders: PopulationStarter = start_population
) -> dict[str, object]:
    victim_count = max(1, get_session_count(options) // 10)
    churn_count = max(3, get_session_count(options) // 25)
    own_records = range(victim_count * _HOT_QUEUE_LENGTH)
    churn_records = range(own_records.stop, own_records.stop + churn_count * _SMALL_CLAIM_COUNT)
    small_records = range(churn_records.stop, churn_records.stop + victim_count * _SMALL_CLAIM_COUNT)
    large_records = range(small_records.stop, small_records.stop + victim_count * _LARGE_CLAIM_COUNT)
    successors, small_victims, large_victims = (
        range(start, start + victim_count) for start in range(0, 3 * victim_count, victim_count)
    )
    bystander_options, victim_options = split_client_cpus(options)
    async with (
        start_contenders(testbed, victim_options, 3 * victim_count) as pool,
        start_contenders(testbed, victim_options, 2 * churn_count, max_worker_count=1) as churn_pool,
        start_bystanders(testbed, bystander_options, 3 * victim_count + 2 * churn_count) as population,
    ):
        await pool.run_actions(_divide_records(successors, own_records))
        await population.start_load()
        await asyncio.gather(
            _run_churn(churn_pool, churn_count, churn_records, options),
            _strand_records(pool, population, "small", small_victims, successors, small_records),
        )
        await _strand_records(pool, population, "large", large_victims, successors, large_records)

        logs = await pool.fetch_logs() + await churn_pool.fetch_logs()
        result = await asyncio.to_thread(check_contention, logs)
        mismatches = {
            "not_taken_over": sum(len(r) - result.count_takeovers(r) for r in (small_records, large_records)),
            "not_accepted": abs(len(churn_records) - result.totals.unique_accepted_count),
        }
        violations = result.violations | {kind: count for kind, count in mismatches.items() if count}
        figures = await population.finish_load([result.totals], violations)
        figures["takeover_max_seconds"] = result.compute_takeover_seconds(100, range(large_records.stop))
        for name, records in (("small", small_records), ("large", large_records), ("churn", churn_records)):
            figures[f"{name}_takeover_p99_seconds"] = result.compute_takeover_seconds(99, records)
            figures[f"{name}_takeover_max_seconds"] = result.compute_takeover_seconds(100, records)
            figures[f"{name}_taken_over_record_count"] = result.count_takeovers(records)
        return figures


def _divide_records(clients: range, records: range) -> list[Action]:
    count = len(records) // len(clients)
    return [
        Action(client, Operation.CLAIM, first_index, count)
        for client, first_index in zip(clients, records[::count], strict=True)
    ]


async def _strand_records(
    pool: ContenderPool, population: Population, name: str, victims: range, successors: range, records: range
) -> None:
    await pool.run_actions(_divide_records(victims, records))
    held_count = sum(state.held_record_count for state in (await pool.fetch_states()).values())
    expiry_time = await pool.kill_clients(victims)
    await pool.run_actions(_divide_records(successors, records))
    await asyncio.sleep(expiry_time - time.monotonic())
    with population.measure_interval(f"{name}_takeover"):
        await pool.wait_until_held(held_count)


async def _run_churn(pool: ContenderPool, churn_count: int, records: range, options: BenchOptions) -> None:
    """Clients die, or pause until just before or just after their deadline and then submit."""
    holders, successors = range(churn_count), range(churn_count, 2 * churn_count)
    await pool.run_actions(_divide_records(holders, records))
    await pool.run_actions(_divide_records(successors, records))
    generator = random.Random(options.seed)
    actions = [Action(client, Operation.TRAIN) for client in successors]
    for client in holders:
        delay_seconds = generator.uniform(0, _CHURN_SPREAD_FRACTION * options.lease_seconds)
        actions.append(Action(client, Operation.SLEEP, seconds=delay_seconds))
        if client % 3 == 0:
            actions.append(Action(client, Operation.KILL))
        else:
            margin_seconds = _PAUSE_MARGIN_SECONDS if client % 3 == 1 else -_PAUSE_MARGIN_SECONDS
            actions += [
                Action(client, Operation.PAUSE, seconds=margin_seconds),
                Action(client, Operation.TRAIN),
            ]
    await pool.run_actions(actions)
