"""Downloads through the relay and through an HTTP cache, from real processes."""

import asyncio
import contextlib
import os
import subprocess
from pathlib import Path
from unittest import mock

import aiohttp
import numpy as np
import pytest
from aiohttp import web

from bodega.client.models.model_copy import fetch_model
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import launch_cluster, stop_cluster
from bodega.cluster.planning.ports import reserve_port_range
from bodega.node.http import serve_application
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import AccessDeniedError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import GetModelVersion
from bodega.protocol.process_messages import GetProcessStatus
from bodega.protocol.stores.cache_messages import STORE_HEADER, GetCacheKeys
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.tensors import encode_tensors
from bodega.transport import cache_reader
from bodega.transport.blobs import download_blob
from bodega.transport.bulk.channels import BulkChannel
from bodega.transport.cache_objects import decrypt_chunk
from bodega.transport.certificates import issue_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime
from tests.programs import require_program
from tests.transport.loopback import MEMBER
from tests.waiting import wait_until

WEIGHTS = np.arange(900_000, dtype=np.float32)
CHUNK_COUNT = 4
GATEWAY, STORE = "server-1-gateway", "server-1-store"


@pytest.fixture(scope="module")
def config(tmp_path_factory):
    directory = tmp_path_factory.mktemp("http-cache")
    (model_path := directory / "model.safetensors").write_bytes(encode_tensors({"weights": WEIGHTS}))
    options = ClusterOptions(
        node_count=1,
        shard_count=1,
        registry_process_count=1,
        tag_scheme="shared-key",
        model_path=model_path,
        settings={"gateway": {"serves_http_caches": True}},
    )
    cluster = initialize_cluster(directory / "cluster", options)
    try:
        asyncio.run(launch_cluster(cluster))
        yield cluster.read_config()
    finally:
        stop_cluster(cluster)


@contextlib.asynccontextmanager
async def open_router(config, peer=MEMBER):
    router_type = MemberRouter if peer.role == Role.MEMBER else Router
    router = router_type(create_runtime(issue_identity(config.authority, peer)), config.plan.topology)
    try:
        yield router
    finally:
        await router.close()


async def measure_download(config, metric):
    """Download and check the model as a new member. Return the increase of the gateway's `metric`."""
    async with (
        open_router(config) as member,
        open_router(config, Peer(Role.OPERATOR, "operator")) as operator,
    ):
        initial_status = await operator.call_process(GATEWAY, GetProcessStatus())
        version = await member.call_leader(GetModelVersion(wait_seconds=30))
        assert (await download_blob(member, *version.blob_locations[0])).endswith(WEIGHTS.tobytes())
        status = await operator.call_process(GATEWAY, GetProcessStatus())
    return status.metrics[metric] - initial_status.metrics[metric]


async def measure_bulk_download(config):
    """Return how many bulk connections the gateway handed over, and the bytes that the member got on them."""
    frame_sizes, receive_data = [], BulkChannel.data_received

    def record_frame(channel, data):
        frame_sizes.append(len(data))
        receive_data(channel, data)

    with mock.patch.object(BulkChannel, "data_received", record_frame):
        return await measure_download(config, "handed_over_connections_total"), sum(frame_sizes)


@contextlib.asynccontextmanager
async def serve_cache(config, monkeypatch):
    """Yield the cache's objects by path, and its session with the gateway."""

    async def serve_object(request):
        if request.path not in objects:
            async with session.get(
                request.path, headers={STORE_HEADER: request.headers[STORE_HEADER]}
            ) as reply:
                assert "immutable" in reply.headers["Cache-Control"]
                objects[request.path] = await reply.read()
        return web.Response(body=objects[request.path])

    objects, application = {}, web.Application()
    application.router.add_get("/{path:.*}", serve_object)
    async with (
        aiohttp.ClientSession(f"http://{config.plan.topology.processes[GATEWAY].address}") as session,
        serve_application(application, "127.0.0.1:0") as port,
    ):
        monkeypatch.setenv("BODEGA_MODEL_CACHE_URL", f"http://127.0.0.1:{port}")
        yield objects, session


def test_member_without_a_cache_downloads_on_a_bulk_connection(config):
    connection_count, byte_count = asyncio.run(measure_bulk_download(config))
    assert connection_count == 1
    assert byte_count > WEIGHTS.nbytes - 2**20


def test_cache_holds_only_ciphertext_and_cannot_change_a_download(config, monkeypatch, caplog):
    async def run_scenario():
        async with serve_cache(config, monkeypatch) as (objects, _):
            assert [await measure_download(config, "cache_objects_total") for _ in range(2)] == [
                CHUNK_COUNT,
                0,
            ]
            assert not any(WEIGHTS[5000:5008].tobytes() in body for body in objects.values())
            paths = sorted(objects)
            objects[paths[1]] = objects[paths[2]]
            assert await measure_download(config, "cache_objects_total") == 0
            assert "failed authentication" in caplog.text
        assert min(await measure_bulk_download(config)) > 0  # The cache has stopped.

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_exact", [False, True])
@pytest.mark.parametrize(
    "forge_chunk",
    [
        lambda chunk: BlobChunk(chunk.byte_count, bytes(len(chunk.data))),
        lambda chunk: BlobChunk(chunk.byte_count, chunk.data[:-1]),
        lambda chunk: BlobChunk(2**60, chunk.data),
    ],
    ids=["zeros", "truncated", "wrong_size"],
)
def test_forged_objects_that_authenticate_do_not_fail_a_download(config, monkeypatch, forge_chunk, is_exact):
    def decrypt_forged_chunk(*arguments):
        forged_chunks.append(forge_chunk(decrypt_chunk(*arguments)))
        return forged_chunks[-1]

    async def fetch_digest():
        async with open_router(config) as member:
            return hash_blob((await fetch_model(member, None, is_exact=is_exact)).data)

    async def run_scenario():
        expected_digest = await fetch_digest()
        async with serve_cache(config, monkeypatch):
            assert await fetch_digest() == expected_digest

    forged_chunks = []
    monkeypatch.setattr(cache_reader, "decrypt_chunk", decrypt_forged_chunk)
    asyncio.run(run_scenario())
    assert forged_chunks


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({"Content-Encoding": "br"}, 404),  # A server that decompresses answers 400 without Brotli.
        ({"Long": "a" * 2000}, 400),
        ({f"Header-{index}": "a" for index in range(60)}, 400),
    ],
)
def test_origin_limits_headers_and_ignores_bodies(config, monkeypatch, headers, expected_status):
    async def run_scenario():
        async with (
            serve_cache(config, monkeypatch) as (_, session),
            session.get("/", headers=headers, data=b"not compressed") as reply,
        ):
            assert reply.status == expected_status

    asyncio.run(run_scenario())


def test_objects_need_a_token_that_members_get_only_for_models(config, monkeypatch):
    async def run_scenario():
        async with serve_cache(config, monkeypatch) as (objects, session), open_router(config) as member:
            await measure_download(config, "cache_objects_total")
            prefix, token, _ = min(objects).rsplit("/", 2)
            for path in (f"{prefix}/{'0' * 64}/0", f"{prefix}/{token}/{CHUNK_COUNT}", "/"):
                async with session.get(path, headers={STORE_HEADER: STORE}) as reply:
                    assert (reply.status, reply.headers["Cache-Control"]) == (404, "no-store")
            with pytest.raises(AccessDeniedError, match="only models"):
                await member.call_process(STORE, GetCacheKeys("update.1.a", bytes(32)))

    asyncio.run(run_scenario())


@require_program("nginx")
def test_nginx_fetches_each_chunk_once(config, monkeypatch, tmp_path):
    async def run_scenario():
        await wait_until((tmp_path / "nginx.pid").exists)
        assert [await measure_download(config, "cache_objects_total") for _ in range(2)] == [CHUNK_COUNT, 0]
        assert await measure_bulk_download(config) == (0, 0)

    address, config_path = f"127.0.0.1:{reserve_port_range(1)}", tmp_path / "nginx.conf"
    text = (Path(__file__).parents[2] / "deploy/nginx-cache.conf").read_text().replace("8080", address)
    text = text.replace("gateway.example.org:7400", config.plan.topology.processes[GATEWAY].address)
    config_path.write_text(text if os.geteuid() else f"user root;\n{text}")  # Only root may enter tmp_path.
    monkeypatch.setenv("BODEGA_MODEL_CACHE_URL", f"http://{address}")
    with subprocess.Popen(["nginx", "-p", tmp_path, "-e", "stderr", "-c", config_path]) as nginx:
        try:
            asyncio.run(run_scenario())
        finally:
            nginx.terminate()
