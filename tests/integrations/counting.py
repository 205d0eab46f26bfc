"""A cluster whose model has one counter per record, so that it shows how often each was trained."""

import asyncio
import contextlib
import itertools
import threading

import numpy as np
import safetensors.numpy

import bodega
from bodega.client.session import Session
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.model import fetch_model
from bodega.protocol.ledger_messages import CloseSession
from bodega.protocol.run.manifest import Aggregation
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import create_runtime
from tests.cluster.commands import wait_until

RECORD_COUNT = 45


class CountingCluster:
    def __init__(self, cluster):
        self.cluster = cluster
        self.credentials = cluster.add_member("member", cluster.path.parent / "member.toml")
        self._run_numbers = itertools.count()

    def start_run(self):
        return CountingRun(self, next(self._run_numbers))

    def fetch_counts(self):
        return asyncio.run(fetch_model(self.cluster))["counts"]


class CountingRun:
    """RECORD_COUNT records that the cluster has not seen. The field `id` is the index of their counter."""

    def __init__(self, counting_cluster, run_number):
        self._counting_cluster = counting_cluster
        self._initial_counts = counting_cluster.fetch_counts()
        self._rows = [
            {"text": f"run {run_number} record {index}", "id": index} for index in range(RECORD_COUNT)
        ]
        self.credentials = counting_cluster.credentials

    def create_client(self, ids=range(RECORD_COUNT)):
        state_directory = self._counting_cluster.cluster.path.parent / "state"
        return bodega.Client(self.credentials, [self._rows[index] for index in ids], state_directory)

    def fetch_counts(self):
        return (self._counting_cluster.fetch_counts() - self._initial_counts).tolist()

    def expire_session(self, task, has_rival=True):
        """Close the session from outside, and wait until its client has tried to recover the task.

        With `has_rival`, another session holds the task's records during that attempt.
        """
        may_resume = threading.Event()
        task._loop.call_soon_threadsafe(may_resume.wait, 60)
        tags = np.concatenate(task._state.records.split_entries())["tag"]
        session_id = task.session_id

        async def close_session():
            router = MemberRouter(create_runtime(self.credentials.tls), self.credentials.topology)
            await router.call_leader(CloseSession(session_id))
            async with Session(router, self.credentials.manifest.tags.test_tag) as rival:
                if has_rival:
                    await rival.claim(0, tags)
                may_resume.set()
                await asyncio.to_thread(
                    wait_until, lambda: not task.is_lease_valid or task.session_id != session_id
                )
                assert await asyncio.to_thread(task.wait_for_lease) is not has_rival
            await router.close()

        asyncio.run(close_session())


@contextlib.contextmanager
def open_counting_cluster(directory, model_path=None):
    if model_path is None:
        model_path = directory / "initial.safetensors"
        safetensors.numpy.save_file({"counts": np.zeros(RECORD_COUNT, np.float32)}, model_path)
    options = ClusterOptions(
        shard_count=1,  # So that a slow shard never shortens a task.
        registry_process_count=1,
        key_process_count=1,
        lease_seconds=15,
        model_path=model_path,
        aggregation=Aggregation.SUM,
    )
    cluster = initialize_cluster(directory / "cluster", options)
    try:
        asyncio.run(launch_cluster(cluster))
        yield CountingCluster(cluster)
    finally:
        stop_cluster(cluster)
