"""Sampled uploads, from `submit` through the stores and the aggregator to the exported model."""

import asyncio
import math
import random
from unittest import mock

import numpy as np
import pytest

from bodega.client.connection import sampled_submission
from bodega.client.models.model_copy import fetch_model
from bodega.client.training import pending_update, task_state
from bodega.codec import differences
from bodega.codec.deltas import decode_delta, rotate_delta
from bodega.codec.sampling import list_sampled_indexes
from bodega.ledger.weights.sampling_rule import SamplingRule
from bodega.protocol.errors import InputError, SampleRefusedError
from bodega.protocol.ledger_messages import AssignSampling, EnableFeature, GetModelVersion, ListUpdates
from bodega.protocol.model.sampled_blocks import Sampling
from bodega.protocol.run.features import ROTATED_UPLOADS, SAMPLED_UPLOADS
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import encode_tensors, parse_header
from bodega.simulation.deterministic import cluster
from bodega.simulation.history.mean_model import replay_mean
from tests.client.simulated import create_texts, simulate

SHAPES = {"weight": (101, 130), "bias": (30,)}
TASK_RECORD_COUNT, CLIENT_COUNT = 4, 24


@pytest.fixture
def headers(monkeypatch):
    """The header of each upload, by digest. From four running tasks on, updates are sampled."""
    initial = {name: np.ones(shape, np.float32) for name, shape in SHAPES.items()}
    monkeypatch.setattr(cluster, "encode_tensors", lambda _: encode_tensors(initial))
    monkeypatch.setattr(SamplingRule, "min_updates_per_block", 2)
    headers, request_verdict = {}, sampled_submission.request_verdict

    async def record_header(router, request, update, slack_seconds):
        headers[request.digest] = parse_header(bytes(update), len(update))
        return await request_verdict(router, request, update, slack_seconds)

    monkeypatch.setattr(sampled_submission, "request_verdict", record_header)
    return headers


def create_delta(update_id):
    generator = np.random.default_rng(list(update_id.encode()))
    return {name: generator.normal(0, 0.01, shape).astype(np.float32) for name, shape in SHAPES.items()}


def encode_and_decode(delta, header):
    blocks = rotate_delta("weight", delta, 2, header.rotation_seed)
    indexes = list_sampled_indexes("weight", len(blocks), header.sampling)
    factors = header.sampling.divisor * np.isin(np.arange(delta.size) // 256, indexes)
    return (factors * decode_delta("weight", blocks, delta.size, header.rotation_seed)).reshape(delta.shape)


async def train_records(harness, index, task_count):
    texts = create_texts(task_count * TASK_RECORD_COUNT, f"member {index}")
    async with (client := harness.create_client(texts)):
        async for task in client.iter_tasks(TASK_RECORD_COUNT):
            await task.load_model()
            await harness.train_task(task, step_seconds=2 + index / CLIENT_COUNT)
            await task.submit(create_delta(task.update_id))
    return client


async def run_training(harness, headers, client_count=CLIENT_COUNT, task_count=2):
    """Check that the model has exactly the accepted encodings, and return the clients and the divisors."""
    router = harness.cluster.router
    for name in (ROTATED_UPLOADS, SAMPLED_UPLOADS):
        await router.call_leader(EnableFeature(name))
    clients = await asyncio.gather(
        *(train_records(harness, index, task_count) for index in range(client_count))
    )
    updates = await router.call_leader(ListUpdates(0))
    assert sum(update.record_count for update in updates) == client_count * task_count * TASK_RECORD_COUNT
    model = await fetch_model(router, None, len(updates), is_exact=True)
    deltas = [create_delta(update.update_id) for update in updates]
    for delta, update in zip(deltas, updates, strict=True):
        delta["weight"] = encode_and_decode(delta["weight"], headers[update.digest])
    for name, shape in SHAPES.items():
        expected = 1 + replay_mean(shape, updates, (delta[name] for delta in deltas))
        np.testing.assert_allclose(model.tensors[name], expected, rtol=0, atol=3e-6)
    return clients, [headers[update.digest].sampling.divisor for update in updates]


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_a_collective_sends_samples_until_its_last_tasks(harness, headers):
    _, divisors = await run_training(harness, headers)
    assert divisors[: CLIENT_COUNT // 2].count(8) > CLIENT_COUNT // 4
    assert divisors[-2:] == [1, 1]
    assert len(headers) == len(divisors)


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_a_lone_member_sends_everything_and_asks_only_once(harness, headers):
    [client], divisors = await run_training(harness, headers, client_count=1, task_count=3)
    assert divisors == [1, 1, 1]
    assert len(harness.list_requests(client, AssignSampling)) == 1


@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_a_refused_sample_is_replaced_and_deleted_while_its_session_is_open(
    harness, headers, monkeypatch
):
    monkeypatch.setattr(SamplingRule, "assign_sampling", lambda *_: Sampling(32, 5))
    for name in (ROTATED_UPLOADS, SAMPLED_UPLOADS):
        await harness.cluster.router.call_leader(EnableFeature(name))
    [store] = [server for name, server in harness.cluster.servers.items() if "store" in name]
    async with harness.create_client(create_texts(2 * TASK_RECORD_COUNT)) as client:
        async for task in client.iter_tasks(TASK_RECORD_COUNT):
            await task.load_model()
            await harness.train_task(task)
            assert (await task.submit(create_delta(task.update_id))).accepted
            assert [header.sampling.divisor for header in headers.values()] == [32, 1]
            blobs = store.server.service._storage.index.blobs
            await harness.wait_until(lambda: not any(digest in headers for _, digest in blobs))  # noqa: B023
            break


@simulate(aggregation=Aggregation.MEAN, node_count=3)
async def test_each_update_enters_once_under_crashes_refusals_and_late_acceptances(
    harness, headers, monkeypatch
):
    generator, request_verdict = random.Random(0), sampled_submission.request_verdict
    monkeypatch.setattr(
        SamplingRule, "is_divisor_allowed", lambda _, divisor, __: divisor == 1 or generator.random() < 0.7
    )
    late_digests = []

    async def refuse_after_acceptance(router, request, *arguments):
        """This is what a member sees if a delayed duplicate of its refused request is accepted."""
        verdict = await request_verdict(router, request, *arguments)
        if request.sample_divisor > 1 and generator.random() < 0.3:
            late_digests.append(request.digest)
            raise SampleRefusedError("refused")
        return verdict

    async def crash_servers():
        for node in harness.cluster.nodes:
            await asyncio.sleep(3)
            for server in (servers := harness.cluster.get_node_servers(node)):
                server.kill(loses_power=True)
            await asyncio.sleep(1)
            for server in servers:
                server.start()

    monkeypatch.setattr(sampled_submission, "request_verdict", refuse_after_acceptance)
    (_, divisors), _ = await asyncio.gather(run_training(harness, headers, task_count=4), crash_servers())
    assert late_digests
    assert len(headers) > len(divisors) + len(late_digests)


@pytest.fixture
def assigned_quarter(monkeypatch):
    """The trimmed norm, which a model of constants would need at version 0, reads all blocks."""
    monkeypatch.setattr(SamplingRule, "assign_sampling", lambda *_: Sampling(4, 1))
    monkeypatch.setattr(task_state, "_MAX_TRIMMED_NORM_FRACTION", 0)


@pytest.mark.usefixtures("assigned_quarter")
@pytest.mark.parametrize("is_refused", [False, True])
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_all_blocks_are_encoded_only_after_a_refusal(harness, headers, monkeypatch, is_refused):
    monkeypatch.setattr(
        SamplingRule, "is_divisor_allowed", lambda _, divisor, __: divisor == 1 or not is_refused
    )
    monkeypatch.setattr(pending_update, "encode_change", spy := mock.Mock(wraps=pending_update.encode_change))
    await run_training(harness, headers, client_count=1, task_count=1)
    assert [call.args[3].divisor for call in spy.call_args_list] == ([4, 1] if is_refused else [4])


K956_MARK = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K956: only the sample is judged"
)


@pytest.mark.usefixtures("assigned_quarter", "headers")
@pytest.mark.parametrize("is_in_sample", [True, pytest.param(False, marks=K956_MARK)])
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_an_update_with_one_huge_value_is_refused(harness, monkeypatch, is_in_sample):
    monkeypatch.setattr(SamplingRule, "is_divisor_allowed", lambda *_: True)
    block_index = list_sampled_indexes("weight", 4, Sampling(4, 1 if is_in_sample else 2))[0]
    for name in (ROTATED_UPLOADS, SAMPLED_UPLOADS):
        await harness.cluster.router.call_leader(EnableFeature(name))
    async with harness.create_client(create_texts(TASK_RECORD_COUNT)) as client:
        task = await anext(client.iter_tasks(TASK_RECORD_COUNT))
        await task.load_model()
        await harness.train_task(task)
        (delta := create_delta(task.update_id))["weight"].flat[256 * block_index] = 1e6
        with pytest.raises(InputError, match="the norm of its deltas"):
            await task.submit(delta)


@pytest.mark.usefixtures("assigned_quarter")
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_arrays_that_change_before_a_refusal_are_not_sent(harness, headers, monkeypatch):
    def refuse_sample(_, divisor, __):
        delta["weight"] *= 2 if divisor > 1 else 1
        return divisor == 1

    monkeypatch.setattr(SamplingRule, "is_divisor_allowed", refuse_sample)
    for name in (ROTATED_UPLOADS, SAMPLED_UPLOADS):
        await harness.cluster.router.call_leader(EnableFeature(name))
    async with harness.create_client(create_texts(TASK_RECORD_COUNT)) as client:
        async for task in client.iter_tasks(TASK_RECORD_COUNT):
            await task.load_model()
            await harness.train_task(task)
            with pytest.raises(InputError, match="changed before the update was encoded"):
                await task.submit(delta := create_delta(task.update_id))
            break
    assert [header.sampling.divisor for header in headers.values()] == [4]


@pytest.fixture
def new_sampled_run(monkeypatch):
    create_options, encodings = (
        cluster.ClusterOptions,
        {"upload_encoding": "sampled", "download_encoding": "differences"},
    )
    monkeypatch.setattr(cluster, "ClusterOptions", lambda **options: create_options(**options | encodings))
    monkeypatch.setattr(differences, "_MAX_COARSE_SHARE", 0.1)
    monkeypatch.setattr(differences, "_MIN_COARSE_UPDATE_COUNT", 1)


@pytest.mark.usefixtures("new_sampled_run")
@simulate(aggregation=Aggregation.MEAN, node_count=1)
async def test_a_collective_downloads_differences_of_one_bit(harness, headers):
    await run_training(harness, headers, task_count=1)
    router, block_count = harness.cluster.router, math.ceil(math.prod(SHAPES["weight"]) / 256)
    [difference] = (await router.call_leader(GetModelVersion())).differences
    assert 36 * block_count < difference.byte_count < 68 * block_count
    exact, downloaded = [
        (await fetch_model(router, None, is_exact=is_exact)).tensors for is_exact in (True, False)
    ]
    error, progress = downloaded["weight"] - exact["weight"], exact["weight"] - 1
    assert 0 < np.linalg.norm(error) < np.linalg.norm(progress)
