"""The outage scenario's load processes: victims that hold claims, and busy production clients."""

import asyncio
import functools
import gc
import itertools
import logging
import time
import types
from collections.abc import AsyncIterator
from typing import Any, Self

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.bench.member_link import MemberLink
from bodega.bench.workload import IdArray, compute_tags
from bodega.client.async_client import AsyncClient
from bodega.client.session import Session
from bodega.client.settings import ClientSettings
from bodega.protocol.config import Credentials
from bodega.protocol.gateway_messages import RecordNotices
from bodega.protocol.limits import MAX_CLAIM_TAGS
from bodega.protocol.records.tags import TagArray, decode_tags
from bodega.protocol.request import GroupRequest, Request, ResponseT
from bodega.protocol.shard_messages import ClaimResult, ClaimTags, RegisterTags, TagState
from bodega.protocol.topology import Topology
from bodega.runtime.environment import Runtime
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_ROUND_TRIP_SECONDS = 0.08  # Added to each claim and each poll of a survivor.
_OWN_RECORD_COUNT = 3000  # Of a survivor. They fill its hot queue, so it does not ask for the shared ones.
_TASK_RECORD_COUNT = 100
_JOINING_MEMBER_COUNT = 16  # At a time in one process.
_MIN_FILTERED_BYTES = 2**12
_FIRST_OWN_ID = 2**56
BLOCK_SHIFT = 32  # Victim i claims the records from the id `i << BLOCK_SHIFT` on.


class OutagePlan(msgspec.Struct, frozen=True):
    """Of a victim's records, the first `shared_count` are also those of the next victims, which vanish too.

    The first `waiting_count` are queued at the survivors that have the same index, or the previous ones.
    """

    victim_count: int
    record_count: int
    shared_count: int
    waiting_count: int
    dead_holder_count: int
    live_holder_count: int

    def list_claimed_ids(self, victim: int) -> IdArray:
        return self._list_ids(range(victim, victim + 1), self.record_count)

    def list_mirrored_ids(self, victim: int) -> IdArray:
        return self._list_ids(range(victim + 1 - self.dead_holder_count, victim), self.shared_count)

    def list_waiting_ids(self, survivors: range) -> IdArray:
        victims = range(survivors.start, survivors.stop - 1 + self.live_holder_count)
        return self._list_ids(victims, self.waiting_count)

    def _list_ids(self, victims: range, count: int) -> IdArray:
        blocks = np.unique(np.array(victims, np.int64) % self.victim_count) << BLOCK_SHIFT
        return (blocks[:, None] + np.arange(count)).ravel().astype(np.uint64)


class OutageConfig(msgspec.Struct):
    plan: OutagePlan
    victims: dict[int, Credentials]  # By index, as are the survivors.
    survivors: dict[int, Credentials]
    settings: ClientSettings


class OutageLog(msgspec.Struct):
    wins: list[tuple[float, int, bytes]] = []  # Each answer to a survivor: its time, session id and won tags.
    claimed_tag_count: int = 0  # By survivors, including lost races.
    notice_bytes: int = 0
    lost_lease_count: int = 0
    lost_victim_tag_count: int = 0  # Tags that a victim should have won.


class _DistantRouter(MemberRouter):
    def __init__(self, log: OutageLog, corpus: "_IdCorpus", runtime: Runtime, topology: Topology) -> None:
        super().__init__(runtime, topology)
        self._log = log
        self._corpus = corpus

    async def call_leader(
        self, request: GroupRequest[ResponseT], *arguments: Any, **options: Any
    ) -> ResponseT:
        if isinstance(request, ClaimTags):
            await asyncio.sleep(_ROUND_TRIP_SECONDS)
        result = await super().call_leader(request, *arguments, **options)
        if isinstance(request, ClaimTags) and isinstance(result, ClaimResult):
            tags, is_won = decode_tags(request.tags), np.frombuffer(result.states, np.uint8) == TagState.WON
            self._log.wins.append((time.monotonic(), request.session_id, tags[is_won].tobytes()))
            self._log.claimed_tag_count += len(tags)
        return result

    async def call_gateway(self, request: Request[ResponseT], *arguments: Any, **options: Any) -> ResponseT:
        reply = await super().call_gateway(request, *arguments, **options)
        if isinstance(reply, RecordNotices):
            for shard, freed in reply.freed_tags.items():
                self._log.notice_bytes += len(freed.fingerprints)
                freed.fingerprints = self._corpus.filter_fingerprints(shard, freed.fingerprints)
            await asyncio.sleep(_ROUND_TRIP_SECONDS)
        return reply


class _IdCorpus:
    def __init__(self, record_ids: IdArray, shard_count: int) -> None:
        self._record_ids = record_ids
        self._shard_count = shard_count
        self._suffixes: list[npt.NDArray[np.uint16]] = []  # By shard: the low half of each fingerprint.

    async def iter_tags(self) -> AsyncIterator[TagArray]:
        yield compute_tags(self._record_ids, self._shard_count)

    def read_records(self, record_indexes: npt.NDArray[np.integer[Any]]) -> Any:
        texts = list(map(str, self._record_ids[record_indexes].tolist()))
        return types.SimpleNamespace(texts=texts, rows=(), check_records=lambda indexes: None)

    def filter_fingerprints(self, shard: int, data: bytes) -> bytes:
        """Drop most foreign ones cheaply. A real member has its own core for the search."""
        if len(data) < _MIN_FILTERED_BYTES:
            return data
        if not self._suffixes:
            parts = _split_by_shard(self._record_ids, self._shard_count)
            self._suffixes = [compute_tags(ids, self._shard_count)[:, 0].astype(np.uint16) for ids in parts]
        is_known = np.zeros(2**16, np.bool_)
        is_known[self._suffixes[shard]] = True
        fingerprints = np.frombuffer(data, "<u4")
        return fingerprints.compress(is_known.take(fingerprints & 0xFFFF)).tobytes()

    def count_distinct_records(self) -> int:
        return len(self._record_ids)

    def close(self) -> None:
        pass


class OutageWorker:
    """A worker class; see workers.py."""

    def __init__(self, config: OutageConfig) -> None:
        self._config = config
        self._log = OutageLog()
        self._victims: list[tuple[MemberLink, MemberRouter, Session]] = []
        self._clients: list[AsyncClient] = []
        self._open_tasks: list[object] = []  # The survivors' tasks and their iterators.
        self._join_slots = asyncio.Semaphore(_JOINING_MEMBER_COUNT)

    async def __aenter__(self) -> Self:
        logging.getLogger("bodega").setLevel(logging.ERROR)  # The victims report an outage.
        gc.set_threshold(200_000, 20, 1000)  # A real client's heap holds one client, and has no long pauses.
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*(client.close() for client in self._clients))

    async def start_victims(self) -> None:
        await asyncio.gather(*(self._start_victim(*item) for item in self._config.victims.items()))

    async def start_survivors(self) -> None:
        await asyncio.gather(*(self._start_survivor(*item) for item in self._config.survivors.items()))

    async def kill_victims(self) -> None:
        async def kill_victim(link: MemberLink, router: MemberRouter, session: Session) -> None:
            link.cut()
            await session.close()  # It ends the renewals, and its request cannot pass the link.
            await router.close()

        await asyncio.gather(*itertools.starmap(kill_victim, self._victims))

    async def take_log(self) -> OutageLog:
        """Return the wins since the previous call, and the totals."""
        log = msgspec.structs.replace(self._log)
        self._log.wins = []
        log.lost_lease_count = sum(client.get_statistics().lost_session_count for client in self._clients)
        return log

    async def _start_victim(self, index: int, credentials: Credentials) -> None:
        plan, shard_count = self._config.plan, credentials.manifest.shard_count

        async def claim_records(shard: int, claimed_ids: IdArray, mirrored_ids: IdArray) -> None:
            tags = compute_tags(np.concatenate([claimed_ids, mirrored_ids]), shard_count)
            for start in range(0, len(tags), MAX_CLAIM_TAGS):
                await router.call_leader(RegisterTags(shard, tags[start : start + MAX_CLAIM_TAGS].tobytes()))
            for start in range(0, len(claimed_ids), MAX_CLAIM_TAGS):
                outcome = await session.claim(shard, tags[: len(claimed_ids)][start : start + MAX_CLAIM_TAGS])
                self._log.lost_victim_tag_count += len(outcome.states) - len(outcome.offsets)

        async with self._join_slots:
            runtime = create_runtime(bind_to_run(credentials))
            link, router = MemberLink(runtime.network), MemberRouter(runtime, credentials.topology)
            session = Session(router, credentials.manifest.tags.test_tag, is_waiting=lambda: True)
            await session.open()
            self._victims.append((link, router, session))
            parts = [
                _split_by_shard(ids, shard_count)
                for ids in (plan.list_claimed_ids(index), plan.list_mirrored_ids(index))
            ]
            await asyncio.gather(*map(claim_records, range(shard_count), *parts))

    async def _start_survivor(self, index: int, credentials: Credentials) -> None:
        own_ids = np.arange(_OWN_RECORD_COUNT, dtype=np.uint64) + np.uint64(_FIRST_OWN_ID + (index << 32))
        record_ids = np.concatenate([own_ids, self._config.plan.list_waiting_ids(range(index, index + 1))])
        corpus = _IdCorpus(record_ids, credentials.manifest.shard_count)
        async with self._join_slots:
            client = AsyncClient.from_parts(
                credentials,
                corpus,
                create_runtime(bind_to_run(credentials)),
                settings=self._config.settings,
                create_router=functools.partial(_DistantRouter, self._log, corpus),
            )
            await client.__aenter__()
            self._clients.append(client)
            while client.get_statistics().registered_record_count < len(record_ids):
                await asyncio.sleep(0.1)
            tasks = client.iter_tasks(_TASK_RECORD_COUNT)
            self._open_tasks += [tasks, await anext(tasks)]  # Its trainer stays busy with this task.


def _split_by_shard(record_ids: IdArray, shard_count: int) -> list[IdArray]:
    shards = (record_ids % np.uint64(shard_count)).astype(np.uint16)
    stops = np.bincount(shards, minlength=shard_count).cumsum()
    return np.split(record_ids[shards.argsort(kind="stable")], stops[:-1])
