"""The hot-tags scenario: half of the clients race for the same records, and their winners die, twice.

Then some train one corpus together, and at last all race again with as many records of their own mixed in.
"""

import asyncio
import time
from collections.abc import Iterable

from bodega.bench.contenders import Action, ContenderPool, Operation, start_contenders
from bodega.bench.contention import check_contention
from bodega.bench.options import BenchOptions
from bodega.bench.population import PopulationStarter, get_session_count, split_client_cpus, start_population
from bodega.bench.testbed import Testbed
from bodega.cluster.health.status import poll_cluster

_HOT_RECORDS = range(10_000)
_HELD_RECORDS = range(10_000, 20_000)  # Held by one client before the others ask.
_MIRRORED_RECORDS = range(20_000, 220_000)
_MIXED_RECORDS = range(220_000, 230_000)  # Each racer's own records follow them.
_RACERS_PER_MIRROR = 20
_MIN_RACER_COUNT = 24  # More than two generations of winners.
_WAKE_SPREAD_SECONDS = 1.0


async def measure_hot_tags(
    testbed: Testbed, options: BenchOptions, start_bystanders: PopulationStarter = start_population
) -> dict[str, object]:
    racer_count = max(_MIN_RACER_COUNT, get_session_count(options) // 2)
    racers = set(range(racer_count))
    bystander_options, racer_options = split_client_cpus(options)
    async with (
        start_contenders(testbed, racer_options, racer_count) as pool,
        start_bystanders(testbed, bystander_options, racer_count) as population,
    ):
        loser_entry_count = await _count_loser_log_entries(testbed, pool, racers)
        await population.start_load()
        with population.measure_interval("race"):
            await pool.run_actions(_create_actions(racers, Operation.CLAIM, _HOT_RECORDS))
            await asyncio.sleep(_WAKE_SPREAD_SECONDS)
        for name in ("first_takeover", "second_takeover"):
            winners = {client for client, s in (await pool.fetch_states()).items() if s.held_record_count}
            racers -= winners
            await asyncio.sleep(await pool.kill_clients(winners) - time.monotonic())
            with population.measure_interval(name):
                await pool.wait_until_held(len(_HOT_RECORDS))
                await asyncio.sleep(_WAKE_SPREAD_SECONDS)
        with population.measure_interval("settlement"):
            await pool.run_actions(_create_actions(racers, Operation.TRAIN, range(0)))
        mirrors = sorted(racers)[: max(2, racer_count // _RACERS_PER_MIRROR)]
        with population.measure_interval("mirrors"):
            await pool.run_actions(_create_actions(mirrors, Operation.TRAIN, _MIRRORED_RECORDS))
        actions, record_count = _create_actions(racers, Operation.CLAIM, _MIXED_RECORDS), _MIXED_RECORDS.stop
        for action in actions:
            action.first_own_index, record_count = record_count, record_count + action.record_count
        with population.measure_interval("mixed_race"):
            await pool.run_actions(actions)
            await asyncio.sleep(_WAKE_SPREAD_SECONDS)
        await pool.run_actions(_create_actions(racers, Operation.TRAIN, range(0)))

        result = await asyncio.to_thread(check_contention, await pool.fetch_logs())
        mismatches = {
            "losers_wrote_to_log": loser_entry_count,
            "not_taken_over": abs(2 * len(_HOT_RECORDS) - result.count_takeovers(_HOT_RECORDS)),
            "not_accepted": abs(record_count - result.totals.unique_accepted_count),
        }
        violations = result.violations | {kind: count for kind, count in mismatches.items() if count}
        return await population.finish_load([result.totals], violations) | {
            "takeover_max_seconds": result.compute_takeover_seconds(100, _HOT_RECORDS),
            "loser_log_entry_count": loser_entry_count,
            "racer_count": racer_count,
            "mirror_count": len(mirrors),
        }


def _create_actions(clients: Iterable[int], operation: Operation, records: range) -> list[Action]:
    return [Action(client, operation, records.start, len(records)) for client in clients]


async def _count_loser_log_entries(testbed: Testbed, pool: ContenderPool, racers: set[int]) -> int:
    """With no other load, let everyone ask for records that one client holds."""

    async def count_log_entries() -> int:
        """Each term and each event of the ledger may add an entry too."""
        poll = await poll_cluster(testbed.router)
        return sum(
            max(replica.status.last_index for replica in poll.get_replicas(group))
            - max(replica.status.term for replica in poll.get_replicas(group))
            - (poll.get_highest_metric(group, "ledger_position") or 0)
            for group in testbed.shard_groups
        )

    await pool.run_actions(_create_actions([0], Operation.CLAIM, _HELD_RECORDS))
    start_count = await count_log_entries()
    await pool.run_actions(_create_actions(racers - {0}, Operation.CLAIM, _HELD_RECORDS))
    entry_count = max(0, await count_log_entries() - start_count)
    await pool.run_actions(_create_actions(racers, Operation.TRAIN, range(0)))
    return entry_count
