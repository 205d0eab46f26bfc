"""Measures the training that lost leases discard, with and without task recovery.

    python benchmarks/task_recovery.py [--seeds 3] [--shared-fraction 0.33]

The production clients and servers run in the deterministic simulator, scaled down tenfold: a lease of 3 s,
tasks of 30 s, and pauses of 1.2 to 10 leases. Every promise is checked after each run.
"""

import argparse
import asyncio
import contextlib
import random
from unittest import mock

from bodega.client.pipeline.task_claims import TaskClaims
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.processes import ClientProfile, SimulatedClient
from bodega.simulation.deterministic.runner import run_scenario

LEASE_SECONDS = 3.0
MEMBER_COUNT = 12
RECORD_COUNT = 1200  # Per member.
PAUSE_COUNT = 2  # Per member, one in each half of its training.
TASK_RECORD_COUNT = 150
SECONDS_PER_RECORD = 0.2


def measure_run(seed: int, shared_fraction: float) -> dict[str, int]:
    generator, figures = random.Random(seed), {}
    shared_count = round(shared_fraction * RECORD_COUNT)
    shared_texts = [f"shared {index}" for index in range(shared_count * MEMBER_COUNT // 3)]
    period_seconds = (RECORD_COUNT - shared_count * 2 / 3) * SECONDS_PER_RECORD / PAUSE_COUNT

    async def pause_client(client: SimulatedClient, pauses: list[tuple[float, float]]) -> None:
        for start_seconds, pause_seconds in pauses:
            await asyncio.sleep(start_seconds)
            client.set_paused(True)
            await asyncio.sleep(pause_seconds)
            client.set_paused(False)
            await asyncio.sleep(period_seconds - start_seconds)

    async def run_members(cluster: SimulatedCluster) -> None:
        cluster.clear_faults()
        async with asyncio.TaskGroup() as tasks:
            for number in range(MEMBER_COUNT):
                texts = [f"member {number} {index}" for index in range(RECORD_COUNT - shared_count)]
                texts += generator.sample(shared_texts, shared_count)
                client = cluster.add_client(ClientProfile(texts, TASK_RECORD_COUNT, 5, SECONDS_PER_RECORD))
                client.start()
                pauses = [
                    (generator.uniform(0, period_seconds), generator.uniform(1.2, 10) * LEASE_SECONDS)
                    for _ in range(PAUSE_COUNT)
                ]
                tasks.create_task(pause_client(client, pauses))
        await cluster.wait_until(lambda: all(client.has_settled for client in cluster.clients), 600)
        summary = await cluster.router.call_leader(GetLedgerSummary())
        trained_count = sum(map(len, cluster.recording.trained_texts.values()))
        figures["lost_lease_count"] = summary.timed_out_session_count
        figures["accepted_record_count"] = summary.accepted_record_count
        figures["discarded_record_count"] = trained_count - summary.accepted_record_count

    shape = ClusterShape(node_count=1, lease_seconds=LEASE_SECONDS, settings={})
    if failures := run_scenario(run_members, seed, shape).failures:
        raise SystemExit("\n".join(failures))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--shared-fraction", type=float, default=1 / 3)
    options = parser.parse_args()
    for seed in range(options.seeds):
        for has_recovery in (False, True):
            with (
                contextlib.nullcontext() if has_recovery else mock.patch.object(TaskClaims, "recover_claims")
            ):
                print(f"{seed=} {has_recovery=}", measure_run(seed, options.shared_fraction), flush=True)


if __name__ == "__main__":
    main()
