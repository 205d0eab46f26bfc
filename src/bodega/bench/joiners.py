"""Clients that register large corpora. In each request a sixth is done, a sixth shared and the rest new."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Iterator
from typing import Self

import msgspec
import numpy as np

from bodega.bench.answers import AnswerLog
from bodega.bench.options import BenchOptions
from bodega.bench.workload import IdArray, compute_tags
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, create_fake_model
from bodega.client.session import Session
from bodega.protocol.config import Credentials
from bodega.protocol.errors import RetryableError
from bodega.protocol.shard_messages import RegisterResult, RegisterTags, Sharing, TagState, WaitUntilSaved
from bodega.protocol.tensors import encode_update
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_FIRST_ID = 2**63  # Above the ids of the background load.
_CORPUS_ID_COUNT = 2**44
_DONE_CORPUS, _SHARED_CORPUS, _FIRST_NEW_CORPUS = range(3)
_KNOWN_PART_COUNT = 6
_AGGRESSIVE_CALLS_PER_SHARD = 100
_PRELOADED_REQUESTS_PER_UPDATE = 20
_SAVE_WAIT_SECONDS = 5.0


class JoinerConfig(msgspec.Struct):
    options: BenchOptions
    members: dict[int, Credentials]  # By joiner number.
    tag_count: int  # Of each corpus.


class JoinPlan(msgspec.Struct):
    joiners: list[int]
    end_time: float = math.inf
    ignores_retry_delays: bool = False  # And keeps a hundred calls in flight per shard.


class JoinResult(msgspec.Struct):
    tag_count: int = 0
    wrong_answer_count: int = 0
    false_shared_count: int = 0  # Allowed: the index of registrants stores fingerprints.
    refusal_count: int = 0


class _Joiner:
    def __init__(self, number: int, config: JoinerConfig) -> None:
        credentials = config.members[number]
        self.router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
        self.session = Session(self.router, credentials.manifest.tags.test_tag, is_waiting=lambda: True)
        self._corpus = _FIRST_NEW_CORPUS + number
        self._shard_count = credentials.manifest.shard_count
        self._request_size = size = config.options.client.register_tag_count
        self._known_count = known_count = size // _KNOWN_PART_COUNT
        self._request_count = math.ceil(config.tag_count / self._shard_count / size)  # Per shard.
        self._request_numbers = [iter(range(self._request_count)) for _ in range(self._shard_count)]
        self._order = np.random.default_rng(number).permutation(size)
        kinds = np.array([Sharing.DONE, Sharing.SHARED, Sharing.UNIQUE], np.uint8)
        self._expected = kinds.repeat([known_count, known_count, size - 2 * known_count])[self._order]

    async def preload_shard(self, shard: int, log: AnswerLog) -> None:
        for first_number in range(0, self._request_count, _PRELOADED_REQUESTS_PER_UPDATE):
            record_ids, offsets = [], []
            for number in range(self._request_count)[first_number:][:_PRELOADED_REQUESTS_PER_UPDATE]:
                shared_ids = self._create_ids(_SHARED_CORPUS, shard, number, self._known_count)
                record_ids.append(self._create_ids(_DONE_CORPUS, shard, number, self._known_count))
                _, outcome = await asyncio.gather(
                    self.router.call_leader(self._create_request(shard, shared_ids)),
                    self.session.claim(shard, compute_tags(record_ids[-1], self._shard_count)),
                )
                log.unique_won_count += int(np.count_nonzero(outcome.states == TagState.WON.value))
                offsets.append(outcome.offsets)
            ids, delta = np.concatenate(record_ids), create_fake_model()
            delta[FAKE_TENSOR_NAME].view(np.uint64)[:2] = len(ids), ids.sum()
            verdict = await self.session.submit(
                f"update-{shard}-{first_number}",
                0,
                {shard: np.concatenate(offsets)},
                encode_update(delta, self.router.runtime.random.randbytes(16)),
            )
            log.record_acceptance(ids, time.monotonic())
            request = WaitUntilSaved(shard, verdict.ledger_position, _SAVE_WAIT_SECONDS)
            while (await self.router.call_leader(request)).ledger_position < verdict.ledger_position:
                pass

    async def register_corpus(self, plan: JoinPlan) -> JoinResult:
        """Keep one call in flight per shard, as the client does."""
        result = JoinResult()
        call_count = _AGGRESSIVE_CALLS_PER_SHARD if plan.ignores_retry_delays else 1
        with contextlib.suppress(TimeoutError):
            timeout_seconds = plan.end_time - time.monotonic() if plan.end_time < math.inf else None
            async with asyncio.timeout(timeout_seconds), asyncio.TaskGroup() as tasks:
                for _, shard in itertools.product(range(call_count), range(self._shard_count)):
                    tasks.create_task(self._register_shard(shard, plan, result))
        return result

    async def _register_shard(self, shard: int, plan: JoinPlan, result: JoinResult) -> None:
        for request in self._iter_requests(shard):
            if plan.ignores_retry_delays:
                reply = await self._call_without_delays(request, result)
            else:
                reply = await self.router.call_leader(request)
            sharing = np.frombuffer(reply.sharing, np.uint8)
            is_false_shared = (sharing == Sharing.SHARED.value) & (self._expected == Sharing.UNIQUE.value)
            result.tag_count += len(sharing)
            result.false_shared_count += int(np.count_nonzero(is_false_shared))
            result.wrong_answer_count += int(np.count_nonzero((sharing != self._expected) & ~is_false_shared))

    async def _call_without_delays(self, request: RegisterTags, result: JoinResult) -> RegisterResult:
        while True:
            try:
                return await self.router.gateways.current.get_channel(is_bulk=True).start_call(request)
            except RetryableError:
                result.refusal_count += 1

    def _iter_requests(self, shard: int) -> Iterator[RegisterTags]:
        known_count = self._known_count
        for number in self._request_numbers[shard]:
            parts = (
                self._create_ids(_DONE_CORPUS, shard, number, known_count),
                self._create_ids(_SHARED_CORPUS, shard, number, known_count),
                self._create_ids(self._corpus, shard, number, self._request_size - 2 * known_count),
            )
            yield self._create_request(shard, np.concatenate(parts)[self._order])

    def _create_request(self, shard: int, record_ids: IdArray) -> RegisterTags:
        return RegisterTags(shard, compute_tags(record_ids, self._shard_count).tobytes())

    def _create_ids(self, corpus: int, shard: int, request_number: int, count: int) -> IdArray:
        first_row = (_FIRST_ID + corpus * _CORPUS_ID_COUNT) // self._shard_count + request_number * count
        rows = np.uint64(first_row) + np.arange(count, dtype=np.uint64)
        return rows * np.uint64(self._shard_count) + np.uint64(shard)


class JoinerWorker:
    """A worker class; see workers.py."""

    def __init__(self, config: JoinerConfig) -> None:
        self._joiners = {number: _Joiner(number, config) for number in config.members}
        self._shard_count = next(iter(config.members.values())).manifest.shard_count

    async def __aenter__(self) -> Self:
        await asyncio.gather(*(joiner.session.open() for joiner in self._joiners.values()))
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*(joiner.router.close() for joiner in self._joiners.values()))

    async def preload_index(self, joiner: int) -> AnswerLog:
        """Make the known third of every corpus done or registered."""
        log = AnswerLog()
        await asyncio.gather(*(self._joiners[joiner].preload_shard(s, log) for s in range(self._shard_count)))
        return log

    async def register_corpora(self, plan: JoinPlan) -> list[JoinResult]:
        joiners = [self._joiners[number] for number in plan.joiners if number in self._joiners]
        return await asyncio.gather(*(joiner.register_corpus(plan) for joiner in joiners))
