"""Key service processes and taggers in one event loop, on loopback TLS."""

import asyncio
import contextlib

from bodega.protocol.access.key_messages import EvaluateElements
from bodega.protocol.config import CONFIG_FORMAT_VERSION, Credentials, NodeConfig
from bodega.protocol.identity import Peer, Role
from bodega.protocol.run.manifest import Aggregation, Normalization, RunManifest, TagScheme
from bodega.protocol.topology import ProcessRole, Topology
from bodega.tagging import ristretto255
from bodega.tagging.kernel.library import convert_to_bytes, load_kernel
from bodega.tagging.kernel.targets import GROUP_SIZE
from bodega.tagging.key_service import KeyService
from bodega.tagging.keys import (
    compute_digests,
    compute_local_record_keys,
    create_tag_manifest,
    generate_tag_key,
)
from bodega.tagging.tagger import Tagger
from bodega.transport.certificates import issue_identity
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router
from bodega.transport.service import ServiceContext
from tests.transport.loopback import AUTHORITY, MEMBER, create_peer_runtime, describe_process, serve_handlers


class KeyCluster:
    def __init__(self, directory, scheme=TagScheme.RISTRETTO255, process_count=2):
        self.directory = directory
        self.scheme = scheme
        self.tag_key = generate_tag_key(scheme)
        self.manifest = RunManifest(
            "run", 1, create_tag_manifest(scheme, self.tag_key, Normalization.LINES), Aggregation.SUM
        )
        names = [f"key-{number + 1}" for number in range(process_count)]
        processes = {name: describe_process(name, ProcessRole.KEY_SERVICE) for name in names}
        processes["gateway"] = describe_process("gateway", ProcessRole.GATEWAY)  # It never runs.
        self.topology = Topology(1, processes, {})

    def compute_expected_keys(self, texts):
        return compute_local_record_keys(self.scheme, self.tag_key, texts)

    def create_service(self, name="key-1", tag_key=None, **settings):
        peer = Peer(Role.KEY_SERVICE, self.topology.processes[name].node)
        config = NodeConfig(
            CONFIG_FORMAT_VERSION,
            peer.name,
            self.manifest,
            self.topology,
            issue_identity(AUTHORITY, peer),
            tag_key=self.tag_key if tag_key is None else tag_key,
            settings={"key_service": settings},
        )
        runtime = create_peer_runtime(peer)
        data_directory = self.directory / name
        data_directory.mkdir(exist_ok=True)
        router = Router(runtime, self.topology)
        return KeyService(ServiceContext(name, config, runtime, router, self.directory, data_directory))

    @contextlib.asynccontextmanager
    async def run_service(self, name="key-1", **settings):
        service = self.create_service(name, **settings)
        task = asyncio.create_task(service.run())
        try:
            async with serve_handlers(
                self.topology.processes[name], service.get_handlers(), Role.KEY_SERVICE
            ) as server:
                server.credits = service._context.credits
                yield service
        finally:
            task.cancel()
            await asyncio.wait([task])

    def serve_handler(self, name, handler):
        return serve_handlers(self.topology.processes[name], {EvaluateElements: handler}, Role.KEY_SERVICE)

    def create_credentials(self):
        return Credentials(
            CONFIG_FORMAT_VERSION,
            MEMBER.name,
            self.manifest,
            self.topology,
            issue_identity(AUTHORITY, MEMBER),
            shared_tag_key=self.tag_key if self.scheme == TagScheme.SHARED_KEY else b"",
        )

    @contextlib.asynccontextmanager
    async def open_router(self, peer=MEMBER):
        router = MemberRouter(create_peer_runtime(peer), self.topology)
        try:
            yield router
        finally:
            await router.close()

    @contextlib.asynccontextmanager
    async def open_tagger(self, worker_count=0):
        credentials = self.create_credentials()
        async with (
            self.open_router() as router,
            Tagger(credentials, router, worker_count) as tagger,
        ):
            yield tagger


def evaluate_batch(suite, tag_key, elements, as_coordinates):
    return (suite.evaluate_coordinates if as_coordinates else suite.evaluate_elements)(tag_key, elements)


def compute_unblinded_elements(texts, as_coordinates=False):
    kernel = load_kernel()
    digests = compute_digests(texts + texts[-1:] * (-len(texts) % GROUP_SIZE))
    points = ristretto255.hash_to_points(kernel, ristretto255.convert_inputs(digests, 32))
    encodings = kernel.encode_coordinates(points)[0] if as_coordinates else kernel.encode_points(points)
    return convert_to_bytes(encodings)[: 32 * len(texts)]


def create_texts(count):
    return [f"record {index}".encode() for index in range(count)]
