"""The experiment of simulate.py on real server processes, with one production client per member.

The members share one process and one training thread, and each task also sleeps for `--task-seconds`.
That must exceed the time that the thread needs for one task of every member.
"""

import argparse
import asyncio
import concurrent.futures
import functools
import json
import tempfile
from pathlib import Path

import numpy as np
from problems import PROBLEMS, RECORD_COUNT, create_problem, summarize_losses

from bodega import AsyncClient
from bodega.client.models.model_export import download_final_model, download_newest_version
from bodega.cluster import launcher
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.protocol.config import Credentials
from bodega.protocol.ledger_messages import GetLedgerSummary, OpenSession, RenewSession
from bodega.protocol.run.features import SUPPORTED_FEATURES
from bodega.protocol.run.manifest import TagScheme
from bodega.protocol.tensors import encode_tensors, view_tensors
from bodega.runtime.config_file import read_config_file
from bodega.simulation.deterministic.processes import MemoryCorpus
from bodega.transport.member_router import MemberRouter
from bodega.transport.tensors import download_model
from bodega.transport.tls import create_runtime


class Experiment:
    def __init__(self, arguments, problem, cluster):
        self.arguments, self.problem, self.cluster = arguments, problem, cluster
        self.random = np.random.default_rng(1)
        self.executor = concurrent.futures.ThreadPoolExecutor(1)
        self.start_barrier = asyncio.Barrier(
            arguments.members + 2
        )  # With the idle sessions and the observer.
        problem.train_weights(problem.initial_weights, problem.rows[:8])  # PyTorch imports modules here.
        self.losses = [problem.compute_loss(problem.initial_weights)]

    async def run_on_thread(self, function, *arguments):
        return await asyncio.get_running_loop().run_in_executor(self.executor, function, *arguments)

    def add_member(self, name):
        path = self.cluster.path / f"{name}.toml"
        self.cluster.add_member(name, path)
        return read_config_file(path, Credentials)

    async def run_member(self, index, credentials, runtime):
        arguments, problem = self.arguments, self.problem
        corpus = MemoryCorpus([str(row) for row in range(index, len(problem.rows), arguments.members)])
        task_seconds = arguments.task_seconds * arguments.speed_ratio ** self.random.random()
        async with AsyncClient.from_parts(credentials, corpus, runtime) as client:
            await self.start_barrier.wait()
            await asyncio.sleep(arguments.task_seconds * self.random.random())
            async for task in client.iter_tasks(arguments.task_records):
                weights = await task.load_model()
                record_seconds = task_seconds * self.random.lognormal(0, 0.2) / arguments.task_records
                rows = []
                async for batch in task.iter_batches(8, auto_mark=False):
                    batch.mark_trained()  # All of the task's steps run together, below.
                    rows += map(int, batch.texts)
                    await asyncio.sleep(record_seconds * len(batch))
                if not rows:
                    continue
                trained = await self.run_on_thread(problem.train_weights, weights, problem.rows[rows])
                delta = {name: trained[name] - values for name, values in weights.items()}
                for values in delta.values():
                    if index == 0 and values.dtype.kind == "f":
                        values *= arguments.outlier
                await task.submit(delta)

    async def hold_idle_sessions(self, credentials):
        router = MemberRouter(create_runtime(credentials.tls), credentials.topology)
        request = OpenSession(
            credentials.manifest.tags.test_tag,
            certificate=credentials.tls.certificate,
            features=SUPPORTED_FEATURES,
        )
        leases = await asyncio.gather(
            *(router.call_leader(request) for _ in range(self.arguments.idle_sessions))
        )
        try:
            await self.start_barrier.wait()
            while True:
                await asyncio.sleep(5)
                await asyncio.gather(
                    *(router.call_leader(RenewSession(lease.session_id, 0)) for lease in leases)
                )
        finally:
            await router.close()

    async def record_loss(self, router, download_version):
        _, data = await download_version(router, download_model)
        self.losses.append(await self.run_on_thread(self.problem.compute_loss, view_tensors(data)))

    async def measure_losses(self):
        await launcher.wait_until_serving(self.cluster)
        credentials = [self.add_member(f"member-{index}") for index in range(self.arguments.members)]
        runtimes = [create_runtime(member.tls) for member in credentials]
        idle_sessions = asyncio.create_task(self.hold_idle_sessions(self.add_member("idle")))
        members = asyncio.gather(*map(self.run_member, range(len(credentials)), credentials, runtimes))
        async with self.cluster.connect_as_operator() as router:
            await self.start_barrier.wait()
            while not members.done():
                await asyncio.wait([members], timeout=self.arguments.task_seconds / 4)
                await self.record_loss(router, functools.partial(download_newest_version, timeout_seconds=60))
            await members
            await self.record_loss(router, download_final_model)
            summary = await router.call_leader(GetLedgerSummary())
        idle_sessions.cancel()
        return summarize_losses(self.losses) | {
            "record_count": summary.accepted_record_count,
            "update_count": summary.accepted_update_count,
            "refused_update_count": sum(totals.refused_update_count for totals in summary.members.values()),
            "open_session_count": len(summary.sessions),
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--problem", choices=PROBLEMS, default="least-squares")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--members", type=int, default=32)
    parser.add_argument("--records", type=int, default=RECORD_COUNT)
    parser.add_argument("--task-records", type=int, default=128)
    parser.add_argument("--task-seconds", type=float, default=3.0, help="from 10, the client prefetches")
    parser.add_argument("--speed-ratio", type=float, default=1.0, help="of the fastest member to the slowest")
    parser.add_argument("--idle-sessions", type=int, default=0)
    parser.add_argument("--outlier", type=float, default=1.0, help="multiplies the deltas of one member")
    arguments = parser.parse_args()
    problem = create_problem(arguments.problem, arguments.data_directory, arguments.records)
    with tempfile.TemporaryDirectory() as directory:
        model_path = Path(directory, "model.safetensors")
        model_path.write_bytes(encode_tensors(problem.initial_weights))
        options = ClusterOptions(shard_count=1, tag_scheme=TagScheme.SHARED_KEY, model_path=model_path)
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        try:
            launcher.start_cluster(cluster)
            print(json.dumps(asyncio.run(Experiment(arguments, problem, cluster).measure_losses())))
        finally:
            launcher.stop_cluster(cluster)


if __name__ == "__main__":
    main()
