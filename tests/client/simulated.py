"""Clients on a simulated cluster of production servers, in virtual time."""

import asyncio
import functools
import inspect
import tempfile
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from bodega import AsyncClient, ClientSettings
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, compute_fake_delta
from bodega.client.queries import look_up_tags
from bodega.cluster.model import download_newest_model
from bodega.protocol.ledger_messages import GetLedgerSummary, GetModelVersion
from bodega.protocol.tensors import decode_tensors
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.simulation.deterministic.cluster import ClusterShape, SimulatedCluster
from bodega.simulation.deterministic.network import Endpoint
from bodega.simulation.deterministic.processes import compute_simulated_tags

LEASE_SECONDS = 4.0
_TEST_TIMEOUT_SECONDS = 300.0  # Of virtual time.


def create_texts(count, prefix="record"):
    return [f"{prefix} {index}" for index in range(count)]


class MemoryCorpus:
    def __init__(self, texts, window_size=100_000, window_seconds=0.0):
        self.texts = texts
        self.tagging_error = None  # Raised after the last window.
        self.read_error = None
        self._window_size = window_size
        self._window_seconds = window_seconds

    async def iter_tags(self):
        for start in range(0, len(self.texts), self._window_size):
            yield compute_simulated_tags(self.texts[start : start + self._window_size])
            await asyncio.sleep(self._window_seconds)
        if self.tagging_error:
            raise self.tagging_error

    def read_records(self, record_indexes):
        if self.read_error:
            raise self.read_error
        texts = [self.texts[index] for index in record_indexes]
        return SimpleNamespace(
            texts=texts, rows=[{"text": text} for text in texts], check_records=lambda _: None
        )

    def count_distinct_records(self):
        return len(set(self.texts))


class Harness:
    def __init__(self, cluster):
        self.cluster = cluster
        self.requests = []  # (member name, request), once per attempt.
        self.wait_until = cluster.wait_until
        self.get_time = cluster.loop.time

    def create_client(self, corpus, record_filter=None, state_directory=None, member=None, **settings):
        cluster = self.cluster
        peer = member or cluster.create_member()

        def observe_call(request):
            self.requests.append((peer.name, request))
            return lambda outcome: None

        runtime = Runtime(Endpoint(cluster.network, cluster.loop, peer), Disk(), cluster.random, observe_call)
        corpus = MemoryCorpus(corpus) if isinstance(corpus, list) else corpus
        client = AsyncClient.from_parts(
            cluster.credentials,
            corpus,
            runtime,
            settings=ClientSettings(**settings),
            state_directory=state_directory,
            record_filter=record_filter,
        )
        client.member = peer
        return client

    def list_requests(self, client, request_type):
        return [
            request
            for name, request in self.requests
            if name == client.member.name and type(request) is request_type
        ]

    def disconnect(self, client):
        for node in self.cluster.nodes:
            self.cluster.network.blocked_links |= {(client.member.name, node), (node, client.member.name)}

    def reconnect_all(self):
        self.cluster.clear_faults()

    def compute_delta(self, texts):
        return compute_fake_delta(self.cluster.credentials.fake_trainer_seed, texts)

    async def train_task(self, task, batch_size=8, step_seconds=0.0):
        texts = []
        async for batch in task.iter_batches(batch_size):
            await asyncio.sleep(step_seconds)
            texts += batch.texts
        return texts

    async def train_all(self, client, max_records=100, batch_size=8, step_seconds=0.0):
        """Return the texts of each accepted update."""
        updates = []
        async for task in client.iter_tasks(max_records):
            texts = await self.train_task(task, batch_size, step_seconds)
            if (await task.submit(self.compute_delta(texts))).accepted:
                updates.append(texts)
        return updates

    async def fetch_summary(self):
        return await self.cluster.router.call_leader(GetLedgerSummary())

    async def look_up_texts(self, client, texts):
        router = client._engine._router
        return await look_up_tags(router, self.cluster.shape.shard_count, compute_simulated_tags(texts))

    async def check_model(self, expected_texts):
        """Check that the model holds each of the distinct `expected_texts` once, and nothing else."""
        router = self.cluster.router
        summary = await self.fetch_summary()
        await router.call_leader(GetModelVersion(summary.accepted_update_count, 30.0))
        _, data = await download_newest_model(router, 30.0)
        assert summary.accepted_record_count == len(set(expected_texts))
        expected = self.compute_delta(set(expected_texts))[FAKE_TENSOR_NAME]
        np.testing.assert_array_equal(decode_tensors(data)[FAKE_TENSOR_NAME], expected)


def simulate(**shape_options):
    """Run the decorated `async def test(harness, ...)` on a fresh cluster."""
    shape = ClusterShape(**{"lease_seconds": LEASE_SECONDS, "settings": {}} | shape_options)

    def decorate(test):
        async def run_test(cluster, arguments):
            cluster.clear_faults()
            try:
                async with asyncio.timeout(_TEST_TIMEOUT_SECONDS):
                    await cluster.router.call_leader(GetModelVersion(wait_seconds=30.0))
                    await test(Harness(cluster), **arguments)
            finally:
                await cluster.shut_down()

        @functools.wraps(test)
        def run_simulation(**arguments):
            with tempfile.TemporaryDirectory() as directory:
                cluster = SimulatedCluster(1, shape, Path(directory))
                task = cluster.loop.create_task(run_test(cluster, arguments))
                cluster.scheduler.run_until_done(task)
            task.result()
            assert cluster.scheduler.failures == []

        signature = inspect.signature(test)
        run_simulation.__signature__ = signature.replace(parameters=list(signature.parameters.values())[1:])
        return run_simulation

    return decorate
