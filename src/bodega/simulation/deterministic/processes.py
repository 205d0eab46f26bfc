"""Simulated processes: a production server or client on its own loop, endpoint and disk."""

import asyncio
import collections
import dataclasses
import hashlib
import random
import shutil
import traceback
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any, cast

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.client.async_client import AsyncClient
from bodega.client.corpus import Corpus
from bodega.client.fake_training import TrainingHooks, run_fake_training
from bodega.client.settings import ClientSettings
from bodega.node import layout
from bodega.node.server import ServerProcess
from bodega.protocol.config import Credentials, NodeConfig
from bodega.protocol.identity import Peer
from bodega.protocol.records.tags import TAG_BYTES, TagArray, compute_shards, decode_tags
from bodega.protocol.request import Request
from bodega.protocol.shard_messages import ClaimTags, LookUpTags
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.runtime.environment import CallObserver, Runtime
from bodega.simulation.deterministic.disk import FaultyDisk
from bodega.simulation.deterministic.local_settings import vary_settings
from bodega.simulation.deterministic.network import Endpoint, VirtualNetwork
from bodega.simulation.deterministic.passages import MemoryPassageCorpus
from bodega.simulation.deterministic.processor import SimulatedProcessor, SimulatedTrafficCounters
from bodega.simulation.deterministic.replica_probe import probe_replica
from bodega.simulation.deterministic.scheduler import ProcessLoop
from bodega.simulation.history.calls import Call, RecordedRequest
from bodega.simulation.history.mean_model import check_tiled_tensor
from bodega.transport.call_times import ENCODED_TIMES
from bodega.transport.framing import HEADER, FrameKind, split_prefix

_MAX_CLOCK_OFFSET_SECONDS = 1e5
_MAX_CLOCK_DRIFT = 0.002
_TAG_WINDOW_SIZE = 64
_PROBE_INTERVAL_SECONDS = 0.5


class SimulatedProcess:
    """Survives kills: each start gets a new loop and endpoint."""

    def __init__(self, network: VirtualNetwork, name: str, peer: Peer) -> None:
        self.name = name
        self.peer = peer
        self.endpoint: Endpoint | None = None  # None unless running or paused.
        self.main_task: asyncio.Task[None] | None = None
        self.killed_loops: list[ProcessLoop] = []
        self._network = network
        self._scheduler = network.scheduler

    def run_main(self, endpoint: Endpoint, generator: random.Random) -> Coroutine[Any, Any, None]:
        raise NotImplementedError

    def start(self) -> None:
        if self.endpoint is not None:
            return
        generator = self._scheduler.random
        clock_rate = 1 + generator.uniform(-_MAX_CLOCK_DRIFT, _MAX_CLOCK_DRIFT)
        loop = ProcessLoop(
            self._scheduler, self.name, generator.uniform(0, _MAX_CLOCK_OFFSET_SECONDS), clock_rate
        )
        self.endpoint = Endpoint(self._network, loop, self.peer)
        self.main_task = loop.create_task(
            self.run_main(self.endpoint, random.Random(generator.getrandbits(64)))
        )

        def report_crash(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()) and not loop.is_dead:
                self._scheduler.failures.append(
                    f"{self.name} crashed: {''.join(traceback.format_exception(error))}"
                )

        self.main_task.add_done_callback(report_crash)

    def kill(self, loses_power: bool = False) -> None:
        """Cut the process off at once. It is then cancelled, only to release its files."""
        if self.endpoint is not None and self.main_task is not None:
            loop = self.endpoint.loop
            loop.is_dead, loop.thread_stall_end = True, 0.0
            self.endpoint.disconnect_all(is_silent=loses_power)
            loop.resume()
            loop.call_soon(self.main_task.cancel)
            self.killed_loops.append(loop)
            self.endpoint = self.main_task = None

    def set_paused(self, is_paused: bool) -> None:
        if self.endpoint is not None:
            (self.endpoint.loop.pause if is_paused else self.endpoint.loop.resume)()


class SimulatedServer(SimulatedProcess):
    """A kill moves on to a copy of the directory, so that the dead process's cleanup changes nothing."""

    def __init__(
        self,
        network: VirtualNetwork,
        name: str,
        peer: Peer,
        config: NodeConfig,
        directory: Path,
        observe_server: Callable[[ServerProcess], None],
    ) -> None:
        super().__init__(network, name, peer)
        self.config = config
        self.directory = directory
        self.disk = FaultyDisk(config.manifest.initial_cluster_version >= CLUSTER_VERSION_6)
        self.server: ServerProcess | None = None
        self.settings_generator: random.Random | None = None  # If set, each start has other local settings.
        self._observe_server = observe_server

    async def run_main(self, endpoint: Endpoint, generator: random.Random) -> None:
        if not endpoint.loop.is_dead:
            self.disk.mount_directory(self.directory)
            runtime = Runtime(endpoint, self.disk, generator, get_unix_time=endpoint.loop.time)
            runtime.processor = SimulatedProcessor(endpoint.loop)
            runtime.traffic = SimulatedTrafficCounters(endpoint)
            config = self.config
            if self.settings_generator is not None:
                config = vary_settings(config, self.settings_generator)
            self.server = ServerProcess(self.directory, config, self.name, runtime)
            self._observe_server(self.server)
            await self.server.run()

    def clear_disk_faults(self) -> None:
        self.disk.is_full = self.disk.fails_next_sync = False
        self.disk.sync_seconds, self.disk.throttle = 0.0, None
        self.disk.observe_operation = None

    @property
    def data_directory(self) -> Path:
        return layout.get_data_directory(self.directory, self.name)

    def kill(self, loses_power: bool = False) -> None:
        if self.endpoint is None:
            return
        old_directory, main_task = self.directory, self.main_task
        self.directory = old_directory.with_name(f"{self.name}.{len(self.killed_loops)}")
        generator = self._scheduler.random if loses_power else None
        self.disk.observe_operation = None
        self.disk = self.disk.copy_after_crash(old_directory, self.directory, generator)
        self.server = None
        super().kill(loses_power)
        if main_task is not None:
            main_task.add_done_callback(lambda _: shutil.rmtree(old_directory, ignore_errors=True))


@dataclasses.dataclass
class Recording:
    history: list[Call] = dataclasses.field(default_factory=list)
    trained_texts: dict[str, list[str]] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(list)
    )

    def record_duplicate(self, frame: bytes, send_time: float) -> None:
        """A copy of a forwarded claim can win records at any later time, and nobody reads its answer."""
        if HEADER.unpack_from(frame)[2] != FrameKind.FORWARDED_REQUEST:
            return
        prefix, body = split_prefix(memoryview(frame)[HEADER.size + ENCODED_TIMES.size :])
        if msgspec.msgpack.decode(body)["type"] == ClaimTags.__name__:
            member = msgspec.msgpack.decode(prefix, type=Peer)
            self.history.append(Call(member.name, msgspec.msgpack.decode(body, type=ClaimTags), send_time))


@dataclasses.dataclass
class ClientProfile:
    texts: list[str]
    records_per_update: int = 20
    batch_size: int = 4
    delay_seconds_per_record: float = 0.05
    settings: ClientSettings = dataclasses.field(default_factory=ClientSettings)
    document_lengths: list[int] | None = None  # If set, `texts` are the passages of these documents.


class SimulatedClient(SimulatedProcess):
    def __init__(
        self,
        network: VirtualNetwork,
        peer: Peer,
        credentials: Credentials,
        profile: ClientProfile,
        recording: Recording,
    ) -> None:
        super().__init__(network, peer.name, peer)
        self.profile = profile
        self._credentials = credentials
        self._recording = recording

    @property
    def has_settled(self) -> bool:
        return self.main_task is not None and self.main_task.done()

    def create_runtime(self, endpoint: Endpoint, generator: random.Random) -> Runtime:
        def observe_call(request: Request[Any]) -> Callable[[object], None]:
            if endpoint.loop.is_dead or not isinstance(request, RecordedRequest):
                return lambda outcome: None
            call = Call(self.name, request, self._scheduler.now)
            self._recording.history.append(call)
            return lambda outcome: (
                None if endpoint.loop.is_dead else call.set_outcome(self._scheduler.now, outcome)
            )

        return Runtime(endpoint, FaultyDisk(), generator, observe_call)

    async def run_main(self, endpoint: Endpoint, generator: random.Random) -> None:
        profile, trained_texts = self.profile, self._recording.trained_texts
        runtime = self.create_runtime(endpoint, generator)
        corpus: Corpus = MemoryCorpus(profile.texts)
        if profile.document_lengths:
            corpus = MemoryPassageCorpus(corpus, profile.document_lengths)
        async with AsyncClient.from_parts(
            self._credentials, corpus, runtime, settings=profile.settings
        ) as client:
            await run_fake_training(
                client,
                records_per_update=profile.records_per_update,
                batch_size=profile.batch_size,
                delay_seconds_per_record=profile.delay_seconds_per_record,
                hooks=TrainingHooks(
                    on_model=check_tiled_tensor,
                    on_batch=lambda task, batch: trained_texts[task.update_id].extend(
                        batch._list_tagged_texts()
                    ),
                ),
            )


class SimulatedProber(SimulatedClient):
    """Looks tags up on every replica, so that one that wrongly believes it leads gets to answer."""

    async def run_main(self, endpoint: Endpoint, generator: random.Random) -> None:
        topology = self._credentials.topology
        observe_call = cast(CallObserver, self.create_runtime(endpoint, generator).observe_call)
        tags = compute_simulated_tags(self.profile.texts)
        shards = compute_shards(tags, self._credentials.manifest.shard_count)

        async def probe_repeatedly(name: str, request: LookUpTags) -> None:
            while True:
                await asyncio.sleep(generator.uniform(0, 2 * _PROBE_INTERVAL_SECONDS))
                await probe_replica(endpoint, observe_call, topology.processes[name], request)

        async with asyncio.TaskGroup() as tasks:
            for shard in range(self._credentials.manifest.shard_count):
                request = LookUpTags(shard, tags[shards == shard].tobytes())
                for name in topology.replicas[request.group]:
                    tasks.create_task(probe_repeatedly(name, request))


def compute_simulated_tags(texts: list[str]) -> TagArray:
    digests = (
        hashlib.blake2b(text.encode(), key=b"simulation", digest_size=TAG_BYTES).digest() for text in texts
    )
    return decode_tags(b"".join(digests))


@dataclasses.dataclass
class MemoryCorpus:
    texts: list[str]

    @property
    def rows(self) -> list[dict[str, Any]]:
        return [{"text": text} for text in self.texts]

    async def iter_tags(self) -> AsyncIterator[TagArray]:
        for start in range(0, len(self.texts), _TAG_WINDOW_SIZE):
            yield await asyncio.to_thread(
                compute_simulated_tags, self.texts[start : start + _TAG_WINDOW_SIZE]
            )

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> "MemoryCorpus":
        return MemoryCorpus([self.texts[index] for index in record_indexes])

    def check_records(self, selection: slice) -> None:
        """The texts never change."""

    def count_distinct_records(self) -> int:
        return len(set(self.texts))

    def close(self) -> None:
        pass
