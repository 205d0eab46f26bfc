"""The steady load of one worker: sessions that claim records and submit what they win, without training."""

import asyncio
import collections
import random
import time
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.bench.answers import AnswerLog
from bodega.bench.options import BenchOptions
from bodega.bench.workload import IdArray, RecordStream, compute_tags
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, create_fake_model
from bodega.client.session import Session
from bodega.protocol.config import Credentials
from bodega.protocol.errors import BodegaError, SessionExpiredError
from bodega.protocol.ledger_messages import Rejection
from bodega.protocol.limits import MAX_CLAIM_TAGS, MAX_REGISTER_TAGS
from bodega.protocol.records.tags import TagArray
from bodega.protocol.shard_messages import RegisterTags, Sharing, TagState, WaitUntilSaved
from bodega.protocol.tensors import encode_update
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_RECORDS_PER_SHARD_VISIT = 50_000  # A client walks its corpus shard by shard.
_MAX_SUBMISSIONS_PER_SESSION = 2
_RETRY_DELAY_SECONDS = 0.05
_SAVE_WAIT_SECONDS = 5.0
_TIMER_ERROR_SECONDS = 0.0005  # The event loop rounds to milliseconds.


class LoadConfig(msgspec.Struct):
    options: BenchOptions
    members: list[Credentials]  # One session each.
    first_stream_number: int
    padding_byte_count: int = 0  # Of the model's second tensor, if any. It only enlarges the updates.


class LoadPhase(msgspec.Struct):
    start_time: float  # CLOCK_MONOTONIC.
    duration_seconds: float
    claims_per_second: float | None = None  # Of this worker, in Poisson arrivals. None is a closed loop.
    max_session_count: int | None = None  # Of this worker. The other sessions only renew their leases.


class PhaseResult(msgspec.Struct):
    settled_record_count: int = 0  # Records that their client knows to be done.
    newly_done_count: int = 0  # Those of them that it submitted itself.
    claim_count: int = 0
    update_count: int = 0
    end_time: float = 0.0
    cpu_seconds: float = 0.0
    claim_start_times: list[
        float
    ] = []  # When each claim was due, which in an open loop may precede its sending.
    claim_latencies: list[float] = []
    # The start time and the latency of each submission, and of each repeated claim of contested records.
    other_waits: list[tuple[float, float]] = []


def create_padded_model(padding_byte_count: int) -> dict[str, Any]:
    padding = {"padding": np.zeros(padding_byte_count // 8, np.int64)} if padding_byte_count else {}
    return {**create_fake_model(), **padding}


class _Grant(NamedTuple):
    shard: int
    offsets: npt.NDArray[np.uint32]
    record_ids: IdArray


class _Schedule:
    """Gives each claim's start time to whichever session is free, so a slow reply delays no arrival."""

    def __init__(self, phase: LoadPhase, generator: random.Random) -> None:
        self._phase = phase
        self._generator = generator
        self._arrival_time = phase.start_time + self._draw_interval()  # The next one.
        # Only that one is drawn ahead, so that a new rate applies at once however many sessions are free.
        self._free_sessions: collections.deque[asyncio.Future[float | None]] = collections.deque()

    async def wait_for_arrival(self) -> float | None:
        """Return when the next claim was due, or None if the phase is over."""
        phase = self._phase
        if phase.claims_per_second is None:
            if (delay_seconds := phase.start_time - time.monotonic()) > 0:
                await asyncio.sleep(delay_seconds)
            return now if (now := time.monotonic()) < phase.start_time + phase.duration_seconds else None
        arrival: asyncio.Future[float | None] = asyncio.get_running_loop().create_future()
        self._free_sessions.append(arrival)
        if len(self._free_sessions) == 1:
            self._release_arrivals()
        return await arrival

    def _release_arrivals(self) -> None:
        end_time = self._phase.start_time + self._phase.duration_seconds
        while self._free_sessions:
            if (now := time.monotonic()) + _TIMER_ERROR_SECONDS < self._arrival_time < end_time:
                asyncio.get_running_loop().call_later(self._arrival_time - now, self._release_arrivals)
                return
            if not (arrival := self._free_sessions.popleft()).cancelled():
                arrival.set_result(min(self._arrival_time, now) if self._arrival_time < end_time else None)
                self._arrival_time += self._draw_interval()

    def _draw_interval(self) -> float:
        return self._generator.expovariate(rate) if (rate := self._phase.claims_per_second) else 0.0


class _LoadSession:
    def __init__(
        self, config: LoadConfig, credentials: Credentials, stream_number: int, log: AnswerLog
    ) -> None:
        options, self._padding_byte_count = config.options, config.padding_byte_count
        self.router = MemberRouter(create_runtime(bind_to_run(credentials)), credentials.topology)
        self._test_tag = credentials.manifest.tags.test_tag
        self.session = self._create_session()
        self._options = options
        self._log = log
        self._shard_count = credentials.manifest.shard_count
        hit_fraction = options.preload_hit_fraction if options.preload_count >= self._shard_count else 0.0
        self._hit_count = int(hit_fraction * options.claim_size)  # Preloaded records per claim.
        other_count = options.claim_size - self._hit_count
        shared_count = max(0.0, options.shared_fraction * options.claim_size - self._hit_count)
        shared_fraction = shared_count / max(other_count, 1)
        self._stream = RecordStream(stream_number, self._shard_count, shared_fraction, options.seed)
        self._drawn_count = stream_number * _RECORDS_PER_SHARD_VISIT
        # Each client has an order of its own. Otherwise all would go from a slow shard to the same next one.
        self._shard_order = self.router.runtime.random.sample(range(self._shard_count), self._shard_count)
        self._current_shard = -1
        self._next_offsets = [0] * self._shard_count
        self._batches: collections.deque[tuple[int, IdArray, TagArray]] = collections.deque()
        self._grants: collections.deque[_Grant] = collections.deque()
        self._granted_count = 0  # Of `_grants`.
        self._contested_ids: dict[int, list[IdArray]] = {}  # By shard. Includes records lost to an expiry.
        self._update_count = 0
        self._submission_slots = asyncio.Semaphore(_MAX_SUBMISSIONS_PER_SESSION)

    async def run_phase(self, schedule: _Schedule, result: PhaseResult) -> None:
        """Claim until the schedule ends, then settle every record that was asked about."""
        while True:
            # An expiry must not cancel a submission: the ledger may have accepted it before.
            async with asyncio.TaskGroup() as submissions:
                await self._run_session(schedule, submissions, result)
            if not self.session.has_ended:
                return
            await self._replace_session()

    def shuffle_shards(self) -> None:
        self.router.runtime.random.shuffle(self._shard_order)

    def _create_session(self) -> Session:
        return Session(self.router, self._test_tag, is_waiting=lambda: True)

    async def _replace_session(self) -> None:
        if not isinstance(cause := await self.session.wait_until_ended(), SessionExpiredError):
            raise cause
        self._log.add_violations("healthy_session_expired", 1)
        await self.session.close()
        self.session = self._create_session()
        self._next_offsets = [0] * self._shard_count
        await self.session.open()

    async def _run_session(
        self, schedule: _Schedule, submissions: asyncio.TaskGroup, result: PhaseResult
    ) -> None:
        """Return early if the session ends. Every grant is submitted even then, and so gets a verdict."""
        # A smaller first update keeps thousands of sessions from submitting at the same time.
        min_record_count = self.router.runtime.random.randint(1, self._options.update_size)
        while not self.session.has_ended:
            if not self._batches:
                await self._prepare_batches(result)
            if (start_time := await schedule.wait_for_arrival()) is None:
                break
            send_time = time.monotonic()
            await self._claim_records(*self._batches.popleft(), result)
            if time.monotonic() - send_time > self._options.client.stall_seconds:
                # A client then turns to the next shard. Otherwise all would gather at the slowest one.
                self._drawn_count += -self._drawn_count % _RECORDS_PER_SHARD_VISIT
            result.claim_start_times.append(start_time)
            result.claim_latencies.append(time.monotonic() - start_time)
            if self._granted_count >= min_record_count:
                await self._start_submissions(min_record_count, submissions, result)
                min_record_count = self._options.update_size
        await self._start_submissions(1, submissions, result)
        while self._contested_ids and not self.session.has_ended:
            await asyncio.sleep(_RETRY_DELAY_SECONDS)
            for shard in list(self._contested_ids):
                await self._retry_contested_records(shard, result)
            await self._start_submissions(1, submissions, result)

    async def _prepare_batches(self, result: PhaseResult) -> None:
        claim_size = self._options.claim_size
        shard = self._shard_order[self._drawn_count // _RECORDS_PER_SHARD_VISIT % self._shard_count]
        if shard != self._current_shard:
            self._current_shard = shard
            if shard in self._contested_ids:  # Since the previous visit.
                await self._retry_contested_records(shard, result)
        batch_count = MAX_REGISTER_TAGS // claim_size if self._options.register else 1
        record_ids = np.concatenate([self._draw_claim_ids(shard) for _ in range(batch_count)])
        tags = compute_tags(record_ids, self._shard_count)
        self._drawn_count += len(record_ids)
        if self._options.register:
            sharing = (await self.router.call_leader(RegisterTags(shard, tags.tobytes()))).sharing
            is_done = np.frombuffer(sharing, np.uint8) == Sharing.DONE.value
            self._log.record_done(record_ids[is_done], time.monotonic())
        for start in range(0, len(record_ids), claim_size):
            self._batches.append(
                (shard, record_ids[start : start + claim_size], tags[start : start + claim_size])
            )

    def _draw_claim_ids(self, shard: int) -> IdArray:
        record_ids = self._stream.draw_record_ids(shard, self._options.claim_size - self._hit_count)
        if not self._hit_count:
            return record_ids
        preloaded_ids = self._stream.draw_preloaded_ids(shard, self._hit_count, self._options.preload_count)
        return np.concatenate([record_ids, preloaded_ids])

    async def _retry_contested_records(self, shard: int, result: PhaseResult) -> None:
        contested_ids = np.concatenate(self._contested_ids.pop(shard))
        for start in range(0, len(contested_ids), MAX_CLAIM_TAGS):
            record_ids = contested_ids[start : start + MAX_CLAIM_TAGS]
            send_time = time.monotonic()
            await self._claim_records(shard, record_ids, compute_tags(record_ids, self._shard_count), result)
            result.other_waits.append((send_time, time.monotonic() - send_time))

    async def _claim_records(
        self, shard: int, record_ids: IdArray, tags: TagArray, result: PhaseResult
    ) -> None:
        send_time = time.monotonic()
        try:
            outcome = await self.session.claim(shard, tags)
        except SessionExpiredError:
            self._schedule_retry(shard, record_ids)
            return
        self._log.record_claim(record_ids, outcome.states, send_time, time.monotonic())
        result.claim_count += 1
        result.settled_record_count += int(np.count_nonzero(outcome.states == TagState.DONE.value))
        won_ids = record_ids[outcome.states == TagState.WON.value]
        # A popular record may be drawn again while this session holds it. It then waits like a contested one.
        # A retry may also name one record twice, which repeats its offset.
        is_new = np.zeros(len(won_ids), np.bool_)
        is_new[np.unique(outcome.offsets, return_index=True)[1]] = True
        is_new &= outcome.offsets >= self._next_offsets[shard]
        if new_count := int(np.count_nonzero(is_new)):
            self._grants.append(_Grant(shard, outcome.offsets[is_new], won_ids[is_new]))
            self._granted_count += new_count
            self._next_offsets[shard] += new_count
        self._schedule_retry(shard, record_ids[outcome.states == TagState.CONTESTED.value])
        self._schedule_retry(shard, won_ids[~is_new])

    def _schedule_retry(self, shard: int, record_ids: IdArray) -> None:
        if len(record_ids):
            self._contested_ids.setdefault(shard, []).append(record_ids)

    async def _start_submissions(
        self, min_record_count: int, tasks: asyncio.TaskGroup, result: PhaseResult
    ) -> None:
        while self._granted_count >= min_record_count:
            await self._submission_slots.acquire()
            tasks.create_task(self._submit_update(self._take_grants(), result))

    def _take_grants(self) -> list[_Grant]:
        missing_count = min(self._options.update_size, self._granted_count)
        self._granted_count -= missing_count
        grants = []
        while missing_count:
            shard, offsets, record_ids = self._grants.popleft()
            if len(offsets) > missing_count:
                self._grants.appendleft(_Grant(shard, offsets[missing_count:], record_ids[missing_count:]))
            grants.append(_Grant(shard, offsets[:missing_count], record_ids[:missing_count]))
            missing_count -= len(grants[-1].offsets)
        return grants

    async def _submit_update(self, grants: list[_Grant], result: PhaseResult) -> None:
        record_ids = np.concatenate([grant.record_ids for grant in grants])
        offsets = {
            shard: np.concatenate([grant.offsets for grant in grants if grant.shard == shard])
            for shard in {grant.shard for grant in grants}
        }
        delta = create_padded_model(self._padding_byte_count)
        delta[FAKE_TENSOR_NAME].view(np.uint64)[:2] = len(record_ids), record_ids.sum()
        update = encode_update(delta, self.router.runtime.random.randbytes(16))
        self._update_count += 1
        send_time = time.monotonic()
        try:
            verdict = await self.session.submit(f"update-{self._update_count}", 0, offsets, update)
        finally:
            self._submission_slots.release()
        result.other_waits.append((send_time, time.monotonic() - send_time))
        if verdict.rejection == Rejection.SESSION_EXPIRED:
            self._log.record_rejection(record_ids)
            for grant in grants:
                self._schedule_retry(grant.shard, grant.record_ids)
            return
        if not verdict.accepted:
            raise BodegaError(f"an update of a healthy session was rejected: {verdict.rejection}")
        self._log.record_acceptance(record_ids, send_time)
        for shard in offsets:
            request = WaitUntilSaved(shard, verdict.ledger_position, _SAVE_WAIT_SECONDS)
            while (await self.router.call_leader(request)).ledger_position < verdict.ledger_position:
                pass
        result.settled_record_count += len(record_ids)
        result.newly_done_count += len(record_ids)
        result.update_count += 1


class SteadyLoad:
    """A worker class; see workers.py. Each session has its own member, connections and record stream."""

    def __init__(self, config: LoadConfig) -> None:
        self._log = AnswerLog()
        self._generator = random.Random(f"{config.options.seed} {config.first_stream_number}")
        self._sessions = [
            _LoadSession(config, credentials, stream_number, self._log)
            for stream_number, credentials in enumerate(config.members, config.first_stream_number)
        ]

    async def __aenter__(self) -> Self:
        await asyncio.gather(*(load.session.open() for load in self._sessions))
        return self

    async def __aexit__(self, *_: Any) -> None:
        await asyncio.gather(*(load.session.close() for load in self._sessions))
        await asyncio.gather(*(load.router.close() for load in self._sessions))

    async def run_phase(self, phase: LoadPhase) -> PhaseResult:
        schedule = _Schedule(phase, self._generator)
        result = PhaseResult()
        start_cpu_seconds = time.process_time()
        async with asyncio.TaskGroup() as tasks:
            for load in self._sessions[: phase.max_session_count]:
                tasks.create_task(load.run_phase(schedule, result))
        result.end_time = time.monotonic()
        result.cpu_seconds = time.process_time() - start_cpu_seconds
        return result

    async def get_answer_log(self) -> AnswerLog:
        return self._log
