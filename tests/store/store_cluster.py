"""Real stores and aggregators on loopback TLS, around an in-memory ledger."""

import asyncio
import concurrent.futures
import contextlib
import shutil

import msgspec
import numpy as np
import pytest

from bodega.aggregation.aggregator import Aggregator
from bodega.ledger.leader.downloads import ModelDownloads
from bodega.protocol import ledger_messages as messages
from bodega.protocol.blobs import format_update_blob_name
from bodega.protocol.config import CONFIG_FORMAT_VERSION, NodeConfig
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.process_messages import GetTopology
from bodega.protocol.receipts import is_valid_blob_receipt
from bodega.protocol.run.manifest import Aggregation, RunManifest, TagManifest, TagScheme
from bodega.protocol.stores.store_messages import FindBlobs
from bodega.protocol.stores.upload_messages import UploadChunk
from bodega.protocol.tensors import decode_tensors, encode_tensors, encode_update, read_schema
from bodega.protocol.topology import LEDGER_GROUP, ProcessRole, Topology
from bodega.runtime.waiting import ChangeSignal
from bodega.store.service import StoreService
from bodega.transport.router import Router
from bodega.transport.service import INITIAL_MODEL_FILE_NAME, ServiceContext
from bodega.transport.tensors import download_model
from bodega.transport.uploads import upload_blob
from tests.transport.loopback import MEMBER, create_peer_runtime, describe_process, serve_handlers
from tests.waiting import wait_until

SMALL_ELEMENT_COUNT = 128
LARGE_ELEMENT_COUNT = 300_000  # Three chunks.
SESSION_ID = 1
RECEIPT_KEY = b"r" * 32
TIMEOUT_SECONDS = 60

both_sizes = pytest.mark.parametrize("element_count", [SMALL_ELEMENT_COUNT, LARGE_ELEMENT_COUNT])


def create_chunk(name, data, offset=0):
    chunk = data[offset : offset + MAX_BLOB_CHUNK_BYTES]
    return UploadChunk(name, hash_blob(data), len(data), offset, chunk)


async def send_chunks(cluster, name, data, store="store-0"):
    for offset in range(0, len(data), MAX_BLOB_CHUNK_BYTES):
        progress = await cluster.member.call_process(store, create_chunk(name, data, offset))
    while not progress.receipts:
        progress = await cluster.member.call_process(store, create_chunk(name, data, len(data)))
    return progress.receipts


class FakeLedger:
    def __init__(self, topology):
        self.topology = topology
        self.owners = {SESSION_ID: MEMBER.member_number}
        self.updates = []
        self.versions = []
        self.retained_models = []
        self.downloads = ModelDownloads()
        self.challenge = b""
        self.retention_count = 0
        self.before_publish = None  # An async callable.
        self.changed = ChangeSignal()

    def get_handlers(self):
        return {
            GetTopology: self.get_topology,
            messages.GetSessionOwner: self.get_owner,
            messages.GetBlobRetention: self.get_retention,
            messages.ListUpdates: self.list_updates,
            messages.GetModelVersion: self.get_model,
            messages.GetAggregationState: self.get_aggregation_state,
            messages.PublishModelVersion: self.publish_model,
        }

    @property
    def model(self):
        return self.versions[-1] if self.versions else None

    def accept_update(self, update_id, digest, session_id=SESSION_ID, receipt_stores=()):
        number = len(self.updates) + 1
        update = messages.AcceptedUpdate(
            number, session_id, update_id, 1, 0, 1, digest, receipt_stores=receipt_stores
        )
        self.updates.append(update)
        self.changed.notify_waiters()
        return update.blob_key

    async def get_topology(self, peer, request):
        return self.topology

    async def get_owner(self, peer, request):
        if request.session_id not in self.owners:
            raise SessionExpiredError(f"session {request.session_id} has expired")
        return self.owners[request.session_id]

    async def get_retention(self, peer, request):
        self.retention_count += 1
        expired_ids = [session_id for session_id in request.session_ids if session_id not in self.owners]
        versions = self.downloads.exchange_versions(request.downloaded_versions)
        retained_versions = [model.version for model in self.retained_models]
        models = [model for model in self.retained_models if model.version > request.after_version]
        return messages.BlobRetention(
            self.model,
            len(self.updates),
            expired_ids,
            {},
            versions,
            retained_versions,
            models,
            challenge=self.challenge,
        )

    async def list_updates(self, peer, request):
        start = request.after_update_number
        await self.changed.wait_until(lambda: len(self.updates) > start, request.wait_seconds)
        return self.updates[start : start + request.max_count]

    async def get_model(self, peer, request):
        return self.model

    async def get_aggregation_state(self, peer, request):
        await self.changed.wait_until(
            lambda: not self.model or self.model.last_update_number < len(self.updates), request.wait_seconds
        )
        return messages.AggregationState(self.model, len(self.updates))

    async def publish_model(self, peer, request):
        for location, receipts in zip(request.model.blob_locations, request.blob_receipts, strict=True):
            assert all(is_valid_blob_receipt(RECEIPT_KEY, location.key, receipt) for receipt in receipts)
            assert self.topology.is_blob_quorum(receipt.store for receipt in receipts)
        if self.before_publish:
            await self.before_publish()
        if request.model.version == len(self.versions):
            self.versions.append(request.model)
        return self.model


class StoreCluster:
    def __init__(self, directory, element_count, dtype, store_count, store_settings):
        self._executor = None
        self._replace_executor()
        self.directory = directory
        self.stores = [f"store-{number}" for number in range(store_count)]
        processes = [
            describe_process("ledger"),
            *(describe_process(s, ProcessRole.STORE) for s in self.stores),
        ]
        topology = Topology(1, {process.name: process for process in processes}, {LEDGER_GROUP: ["ledger"]})
        self.ledger = FakeLedger(topology)
        self.random = np.random.default_rng(0)
        self.initial_weights = np.arange(element_count, dtype=dtype)
        model = encode_tensors({"weights": self.initial_weights})
        (directory / INITIAL_MODEL_FILE_NAME).write_bytes(model)
        tags = TagManifest(TagScheme.SHARED_KEY, b"", "", b"", b"")
        self.config = NodeConfig(
            CONFIG_FORMAT_VERSION,
            "node",
            RunManifest("run", 1, tags, Aggregation.SUM),
            topology,
            TlsIdentity("", "", ""),
            model_schema=read_schema(model),
            receipt_key=RECEIPT_KEY,
            settings={
                "store": {
                    "collection_interval_seconds": 0.03,
                    "min_free_bytes": 2**20,
                    "third_copy_delay_seconds": 0.1,
                    "confirmed_third_copy_delay_seconds": 0.1,
                    **store_settings,
                },
                "aggregator": {"min_publication_interval_seconds": 0.02, "takeover_seconds": 0.2},
            },
        )
        self.services = {}
        self.routers = []
        self.running = {name: asyncio.Event() for name in self.stores}  # Clear one to pause its handlers.
        self._stacks = {}
        self.member = self.create_router(MEMBER)
        self.node = self.create_router(Peer(Role.NODE, "observer"))

    def create_router(self, peer):
        self.routers.append(Router(create_peer_runtime(peer), self.ledger.topology))
        return self.routers[-1]

    async def start_store(self, name, disk=None):
        context = self._create_context(name, disk)
        service = StoreService(context)

        def wrap_handler(handler):
            async def handle_request(peer, request):
                await self.running[name].wait()
                return await handler(peer, request)

            return handle_request

        self.running[name].set()
        stack = self._start_service(context, service)
        handlers = {kind: wrap_handler(handler) for kind, handler in service.get_handlers().items()}
        await stack.enter_async_context(serve_handlers(self.ledger.topology.processes[name], handlers))
        await wait_until(lambda: self.get_metric(name, "is_synchronized"))

    async def restart_store(self, name, disk=None):
        await self.stop_process(name)
        await self.start_store(name, disk)

    def start_aggregator(self, name="aggregator"):
        context = self._create_context(name, None)
        self._start_service(context, Aggregator(context))

    async def stop_process(self, name, wipe=False):
        await self._stacks.pop(name).aclose()
        if wipe:  # A real process's worker threads would have ended with it.
            await asyncio.to_thread(self._replace_executor().shutdown)
            shutil.rmtree(self.directory / name)

    def _replace_executor(self):
        previous, self._executor = self._executor, concurrent.futures.ThreadPoolExecutor()
        asyncio.get_running_loop().set_default_executor(self._executor)
        return previous

    def change_topology(self, **changes):
        topology = self.ledger.topology
        self.ledger.topology = msgspec.structs.replace(topology, version=topology.version + 1, **changes)
        for router in self.routers:
            router.update_topology(self.ledger.topology)

    def get_metric(self, name, metric):
        return self.services[name].get_metrics()[metric]

    def list_files(self, store):
        return sorted((self.directory / store / "blobs").iterdir())

    def create_update(self):
        delta = self.random.integers(-(2**63), 2**63, self.initial_weights.size)
        return delta, encode_update({"weights": delta}, self.random.bytes(16))

    async def submit_update(self, update_id, session_id=SESSION_ID):
        """Upload and accept a random update. Return its delta and its key."""
        delta, data = self.create_update()
        blob = await upload_blob(self.member, format_update_blob_name(session_id, update_id), data)
        return delta, self.ledger.accept_update(update_id, blob.digest, session_id, blob.receipt_stores)

    async def find_stores(self, key):
        stores = [store for store in self.stores if store in self._stacks]
        return [store for store in stores if await self.node.call_process(store, FindBlobs([key])) == [True]]

    async def wait_for_stores(self, key, expected_stores):
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while await self.find_stores(key) != sorted(expected_stores):
                await asyncio.sleep(0.02)

    async def wait_for_collection(self):
        """Wait until the stores have made several passes over the ledger's current state."""
        expected_count = self.ledger.retention_count + 5 * len(self.stores)
        await wait_until(lambda: self.ledger.retention_count >= expected_count)

    async def fetch_final_weights(self):
        ledger = self.ledger
        await wait_until(lambda: ledger.model and ledger.model.last_update_number == len(ledger.updates))
        return decode_tensors(await download_model(self.member, ledger.model))["weights"]

    async def close(self):
        for name in list(self._stacks):
            await self.stop_process(name)
        for router in self.routers:
            await router.close()

    def _create_context(self, name, disk):
        router = self.create_router(Peer(Role.NODE, name))
        router.runtime.disk = disk or router.runtime.disk
        (self.directory / name).mkdir(exist_ok=True)
        return ServiceContext(
            name, self.config, router.runtime, router, self.directory, self.directory / name
        )

    def _start_service(self, context, service):
        task = asyncio.create_task(service.run())

        async def stop_service():
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task
            await context.router.close()

        self.services[context.process_name] = service
        self._stacks[context.process_name] = stack = contextlib.AsyncExitStack()
        stack.push_async_callback(stop_service)
        return stack


def run_scenario(
    directory, scenario, element_count=SMALL_ELEMENT_COUNT, store_count=3, dtype=np.int64, **store_settings
):
    async def run_cluster():
        cluster = StoreCluster(directory, element_count, dtype, store_count, store_settings)
        async with serve_handlers(cluster.ledger.topology.processes["ledger"], cluster.ledger.get_handlers()):
            try:
                async with asyncio.timeout(2 * TIMEOUT_SECONDS):
                    for store in cluster.stores:
                        await cluster.start_store(store)
                    await scenario(cluster)
            finally:
                await cluster.close()

    asyncio.run(run_cluster())
