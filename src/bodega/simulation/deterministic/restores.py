"""Backs a random scenario up during its faults, seals it, and runs a second one on a restore of it."""

import asyncio
import collections
import contextlib
import random
import tempfile
from pathlib import Path
from typing import TextIO

from msgspec.structs import replace

from bodega.cluster.backup.authority import create_authority_file
from bodega.cluster.backup.creation import add_restore_point
from bodega.cluster.backup.node_data import NodeDataWriter
from bodega.cluster.backup.repository import BackupRepository
from bodega.cluster.backup.restore import (
    RestoreOptions,
    plan_restored_cluster,
    read_backup_content,
    write_inheritance,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.handover.inheritance import plan_restore
from bodega.cluster.handover.old_runs import Handover, OldRun, RunState
from bodega.cluster.initialize import ClusterOptions, write_cluster
from bodega.ledger.live_state import LiveState
from bodega.protocol.errors import NotFoundError, RetryableError
from bodega.protocol.ledger_messages import ListUpdates
from bodega.simulation.deterministic.cluster import RECEIPT_KEY, SETTLE_TIMEOUT_SECONDS, SimulatedCluster
from bodega.simulation.deterministic.faults import choose_shape, run_random_scenario
from bodega.simulation.deterministic.processes import compute_simulated_tags
from bodega.simulation.deterministic.runner import RunResult, run_scenario
from bodega.simulation.history.exclusions import carry_exclusion_calls
from bodega.simulation.history.restores import RestoredPrefix

_MAX_BACKUP_INTERVAL_SECONDS = 6.0
_KEEP_COUNT = 5
_RETRY_SECONDS = 1.0
_SUCCESSOR_ID = "successor"  # Run ids are random, and a seed must send the same bytes each time.
_SECOND_SEED_OFFSET = 2**32  # The two workloads then differ, but share many records.


def run_restore_seed(seed: int, log_stream: TextIO | None = None) -> RunResult:
    """The report is that of the restored run, unless the first run has failed."""
    shape, generator = choose_shape(seed), random.Random(f"restore {seed}")
    with tempfile.TemporaryDirectory(prefix="bodega-") as directory:
        scenario = _RestoreScenario(BackupRepository(directory), generator)
        first = run_scenario(scenario.run_with_backups, seed, shape, log_stream)
        if first.failures:
            return first
        shape = replace(shape, node_count=generator.randint(3, 5), shard_count=generator.randint(1, 3))
        second = run_scenario(
            scenario.run_after_restore,
            seed + _SECOND_SEED_OFFSET,
            shape,
            log_stream,
            scenario.restore_cluster,
        )
    counters = collections.Counter(first.counters) + collections.Counter(second.counters)
    return replace(second, seed=seed, counters=dict(counters))


class _RestoreScenario:
    """Its public methods run once each, in order."""

    def __init__(self, repository: BackupRepository, generator: random.Random) -> None:
        self._repository = repository
        self._random = generator

    async def run_with_backups(self, cluster: SimulatedCluster) -> None:
        async with asyncio.TaskGroup() as tasks:
            faults = tasks.create_task(run_random_scenario(cluster))
            while not (faults.done() and cluster.counters["restore point added"]):
                await asyncio.sleep(self._random.uniform(0, _MAX_BACKUP_INTERVAL_SECONDS))
                with contextlib.suppress(RetryableError, NotFoundError, TimeoutError):
                    async with asyncio.timeout(
                        self._random.choice((None, None, 0.02, 0.2))
                    ):  # Interrupts it.
                        await add_restore_point(
                            cluster.operator_directory, cluster.router, self._repository, _KEEP_COUNT
                        )
                    cluster.counters["restore point added"] += 1
        await cluster.wait_until(lambda: all(excluder.has_settled for excluder in cluster.excluders))
        await self._seal_run(cluster)
        self._exclusion_calls = carry_exclusion_calls(cluster.recording.history)
        self._updates = await cluster.router.call_leader(ListUpdates(0, 2**20), SETTLE_TIMEOUT_SECONDS)
        self._trained_texts = cluster.recording.trained_texts
        self._authority_file = create_authority_file(cluster.operator_directory)
        self._tag_key = cluster.operator_directory.read_config().plan.shared_tag_key
        for messages in self._repository.verify_points().values():
            cluster.scheduler.failures.extend(messages)

    async def _seal_run(self, cluster: SimulatedCluster) -> None:
        """The restore points may lack any exclusion, so only the handover carries it over."""
        repository = self._repository
        point = self._point = repository.read_point(self._random.choice(repository.list_numbers()))
        self._state = repository.read_value(point.ledger_state, LiveState)
        self._backup = read_backup_content(repository, point, repository.read_newest_point(), self._state)
        old_run = OldRun(RunState(point.manifest.run_id), lambda: contextlib.nullcontext(cluster.router))
        handover = Handover(_SUCCESSOR_ID, [old_run])
        async with asyncio.timeout(SETTLE_TIMEOUT_SECONDS):
            while True:  # The groups may still be recovering from the last faults.
                await handover.read_runs()
                runs = await handover.seal_runs([point.manifest.run_id])
                self._inheritance = plan_restore(runs, self._backup, awaits_exclusions=False)
                if not self._inheritance.possible_losses:
                    return
                cluster.counters["restore refused"] += 1
                await handover.release_runs()
                await asyncio.sleep(_RETRY_SECONDS)

    def restore_cluster(self, path: Path, options: ClusterOptions) -> ClusterDirectory:
        cluster = ClusterDirectory(path)
        restore_options = RestoreOptions(Path(), machines=options.machines, shard_count=options.shard_count)
        config = plan_restored_cluster(
            self._point,
            self._backup.newest,
            self._state,
            restore_options,
            self._authority_file,
            self._tag_key,
        )
        config = replace(config, plan=replace(config.plan, receipt_key=RECEIPT_KEY))

        def write_data() -> None:
            writer = NodeDataWriter(self._repository, self._point, cluster, config.plan)
            asyncio.run(writer.write_history())
            write_inheritance(writer, cluster, self._inheritance, self._backup, restore_options, "")

        write_cluster(cluster, config, self._tag_key, None, self._inheritance.roster, write_data)
        return cluster

    async def run_after_restore(self, cluster: SimulatedCluster) -> None:
        updates = tuple(self._updates[: self._point.model.last_update_number])
        trained_texts = {update.update_id: self._trained_texts[update.update_id] for update in updates}
        tags = compute_simulated_tags([text for texts in trained_texts.values() for text in texts])
        cluster.restored_prefix = RestoredPrefix(updates, tags.tobytes(), self._exclusion_calls)
        cluster.recording.trained_texts.update(trained_texts)
        await run_random_scenario(cluster)
