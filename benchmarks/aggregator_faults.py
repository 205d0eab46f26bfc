"""Kills aggregators and stores of a real local cluster in the middle of versions, and checks the sum."""

import argparse
import asyncio
import json
import os
import random
import signal
import tempfile
import time
from pathlib import Path

import numpy as np

from bodega import AsyncClient, Texts
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.model import fetch_model
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.manifest import Aggregation, TagScheme
from bodega.protocol.tensors import encode_tensors
from bodega.protocol.topology import ProcessRole


def create_delta(text, element_count):
    return np.arange(element_count) * (2 * int(text) + 1) + int(text) ** 2


async def train_records(cluster, name, texts, element_count):
    path = cluster.path / f"{name}.toml"
    cluster.add_member(name, path)
    async with AsyncClient(path, Texts(texts), cluster.path / name) as client:
        async for task in client.iter_tasks(1):
            async for batch in task.iter_batches():
                delta = await asyncio.to_thread(create_delta, batch.texts[0], element_count)
            await task.submit({"weights": delta})


async def kill_processes(cluster, kills):
    """Kill one process whenever updates are pending. The first aggregator is usually the active one."""
    generator = random.Random(1)
    topology = cluster.read_topology()
    aggregators = topology.get_process_names(ProcessRole.AGGREGATOR)
    groups = [aggregators[:1], aggregators, topology.get_process_names(ProcessRole.STORE)]
    async with cluster.connect_as_operator() as router:
        while True:
            summary = await router.call_leader(GetLedgerSummary())
            await asyncio.sleep(generator.uniform(0.05, 0.5))
            if summary.model and summary.model.last_update_number < summary.accepted_update_count:
                name = generator.choice(groups[len(kills) % 3])
                os.kill(cluster.get_local_process(topology.processes[name]).read_pid(), signal.SIGKILL)
                kills.append(name)
                await asyncio.sleep(generator.uniform(1, 4))
                launcher.start_cluster(cluster)


async def measure_run(cluster, arguments):
    await launcher.wait_until_serving(cluster)
    element_count, texts, kills = arguments.model_bytes // 8, list(map(str, range(arguments.updates))), []
    start_time = time.monotonic()
    faults = asyncio.create_task(kill_processes(cluster, kills))
    await asyncio.gather(*(train_records(cluster, f"m{n}", texts[n::2], element_count) for n in range(2)))
    weights = (await fetch_model(cluster))["weights"]
    faults.cancel()
    is_exact = np.array_equal(weights, sum(create_delta(text, element_count) for text in texts))
    return {"is_exact": is_exact, "seconds": round(time.monotonic() - start_time, 1), "kills": kills}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-bytes", type=int, default=2**27)
    parser.add_argument("--updates", type=int, default=40)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        model_path = Path(directory, "model.safetensors")
        model_path.write_bytes(encode_tensors({"weights": np.zeros(arguments.model_bytes // 8, np.int64)}))
        options = ClusterOptions(
            shard_count=1, tag_scheme=TagScheme.SHARED_KEY, model_path=model_path, aggregation=Aggregation.SUM
        )
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        try:
            launcher.start_cluster(cluster)
            print(json.dumps(result := asyncio.run(measure_run(cluster, arguments))))
        finally:
            launcher.stop_cluster(cluster)
    raise SystemExit(not result["is_exact"])


if __name__ == "__main__":
    main()
