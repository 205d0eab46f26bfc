"""Clients that race for records, die and pause. They run the real client's claimer and watcher."""

import asyncio
import contextlib
import enum
import functools
import math
import time
from collections.abc import AsyncIterator, Iterable
from typing import Any, Self

import msgspec
import numpy as np

from bodega.bench.contention import (
    Answer,
    ContentionLog,
    LeaseRecord,
    Outcome,
    compute_contended_tags,
    get_record_indexes,
)
from bodega.bench.options import BenchOptions
from bodega.bench.population import count_workers, open_sessions
from bodega.bench.testbed import Testbed
from bodega.bench.workers import Worker, start_workers
from bodega.client.fake_trainer import FAKE_TENSOR_NAME, create_fake_model
from bodega.client.pipeline.backlog import Backlog, Stage, create_entries, split_by_shard
from bodega.client.pipeline.claimer import Claimer
from bodega.client.pipeline.minimum_size import MinimumSize
from bodega.client.pipeline.record_queue import BlockStore, Entries
from bodega.client.pipeline.training_pace import TrainingPace
from bodega.client.pipeline.watcher import ClaimWatcher
from bodega.client.session import ClaimOutcome, Session
from bodega.protocol.config import Credentials
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.ledger_messages import OpenSession, RenewSession
from bodega.protocol.records.offset_ranges import encode_offset_ranges
from bodega.protocol.records.tags import TagArray
from bodega.protocol.request import Request, ResponseT
from bodega.protocol.shard_messages import TagState
from bodega.protocol.tensors import encode_update
from bodega.transport.member_router import MemberRouter
from bodega.transport.tls import bind_to_run, create_runtime

_POLL_SECONDS = 0.2
_TIMEOUT_SECONDS = 180.0  # Of each wait, in addition to the lease.


class Operation(enum.Enum):
    CLAIM = "claim"  # Ask for `records` until each is in the hot queue, contested or done.
    TRAIN = "train"  # Ask for `records`, and submit what is won until all of the client's are done.
    KILL = "kill"
    PAUSE = "pause"  # Until `seconds` after the lease's deadline, which may be negative.
    SLEEP = "sleep"


class Action(msgspec.Struct):
    client: int
    operation: Operation
    first_index: int = 0
    record_count: int = 0
    seconds: float = 0.0
    first_own_index: int | None = None  # Of as many other records, which alternate with `records`.


class ClientState(msgspec.Struct, array_like=True):
    held_record_count: int
    lease_deadline: float
    is_claiming: bool


class ContenderConfig(msgspec.Struct):
    options: BenchOptions
    members: dict[int, Credentials]  # By client number.


class _SuspendableRouter(MemberRouter):
    """Sends nothing while `is_running` is clear, and records when the lease was last renewed."""

    def __init__(self, credentials: Credentials) -> None:
        super().__init__(create_runtime(bind_to_run(credentials)), credentials.topology)
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.requested_renewal_time = self.confirmed_renewal_time = -math.inf

    async def call_gateway(
        self, request: Request[ResponseT], link_index: int = 0, *, slack_seconds: float = 0.0
    ) -> ResponseT:
        await self.is_running.wait()
        renewal_time = time.monotonic() if type(request) in (OpenSession, RenewSession) else -math.inf
        self.requested_renewal_time = max(self.requested_renewal_time, renewal_time)
        response = await super().call_gateway(request, link_index, slack_seconds=slack_seconds)
        self.confirmed_renewal_time = max(self.confirmed_renewal_time, renewal_time)
        return response


class _Contender(Session):
    def __init__(self, options: BenchOptions, credentials: Credentials, log: ContentionLog) -> None:
        self.router = _SuspendableRouter(credentials)
        self._backlog = Backlog(
            credentials.manifest.shard_count, BlockStore(None, 2**62), self.router.runtime.random
        )
        super().__init__(
            self.router,
            credentials.manifest.tags.test_tag,
            is_waiting=lambda: True,
            on_change=self._backlog.changed.notify_waiters,
        )
        self._log = log
        self._lease_seconds = credentials.manifest.lease_seconds
        # These clients do not register, so that all of them ask in the same order.
        settings = msgspec.structs.replace(options.client, unique_first=False)
        self._backlog.is_shared_claimable = True  # Unread tags are queued as shared.
        self._watcher = ClaimWatcher(self.router, self._backlog, uses_sharing_hints=False)
        minimum_size = MinimumSize(0, self._backlog, self._watcher, self.router.runtime.random, lambda: 1)
        self._claimer = Claimer(
            self, self.router, self._backlog, self._watcher, settings, minimum_size, TrainingPace()
        )
        self._claimer.max_update_records = options.update_size
        self._update_count = 0
        self._missed_deadline: float | None = None  # Set if the client was silent past it.
        self._pipeline = asyncio.gather(self._watcher.run(), self._claimer.run())

    async def claim(
        self,
        shard: int,
        tags: TagArray,
        timeout_seconds: float | None = None,
        skip_disk_reads: bool = False,
        slack_seconds: float = 0.0,
        report_takeovers: bool = False,
    ) -> ClaimOutcome:
        """Every claim of these scenarios is urgent."""
        send_time = time.monotonic()
        outcome = await super().claim(shard, tags, timeout_seconds, skip_disk_reads, 0.0, report_takeovers)
        indexes = get_record_indexes(tags)
        for state in np.flatnonzero(np.bincount(outcome.states)).tolist():
            if state != TagState.UNREAD:
                self._record_answer(Outcome(state), send_time, indexes[outcome.states == state])
        return outcome

    def get_state(self) -> ClientState:
        deadline = self.router.requested_renewal_time + self._lease_seconds
        is_alive = self._missed_deadline is None
        return ClientState(
            len(self._claimer.hot_queue) * is_alive,
            self._missed_deadline or deadline,
            is_alive and self._is_claiming(),
        )

    def get_lease_record(self) -> LeaseRecord:
        return LeaseRecord(
            self.router.confirmed_renewal_time + self._lease_seconds,
            self.get_state().lease_deadline,
            self.has_ended and self._missed_deadline is None,
        )

    async def run_actions(self, actions: list[Action]) -> None:
        for action in actions:
            shard_count, own_entries = self._backlog.shard_count, {}
            if action.first_own_index is not None:
                own_entries = dict(_create_entries(action.first_own_index, action.record_count, shard_count))
            for shard, entries in _create_entries(action.first_index, action.record_count, shard_count):
                if action.first_own_index is not None:
                    parts = entries, own_entries.pop(shard, entries[:0])
                    positions = np.concatenate([np.linspace(0, 1, len(part)) for part in parts])
                    entries = np.concatenate(parts).take(positions.argsort())
                self._backlog.append_entries(Stage.UNIQUE, shard, entries)
            for shard, entries in own_entries.items():
                self._backlog.append_entries(Stage.UNIQUE, shard, entries)
            match action.operation:
                case Operation.CLAIM:
                    await self._claim_backlog()
                case Operation.TRAIN:
                    await self._train_backlog()
                case Operation.KILL:
                    self._missed_deadline = self.get_state().lease_deadline
                    await self.stop()
                case Operation.PAUSE:
                    await self._pause(action.seconds)
                case Operation.SLEEP:
                    await asyncio.sleep(action.seconds)

    async def stop(self) -> None:
        """Drop the connections without closing the session, as the kernel does for a killed process."""
        self.router.is_running.clear()
        self._pipeline.cancel()
        await asyncio.gather(self._pipeline, return_exceptions=True)
        await self.router.close()

    def _is_claiming(self) -> bool:
        """Unlike `Claimer.is_progressing`, this includes shards that are slow to answer."""
        return bool(self._claimer.calls.calls or any(self._backlog.total_counts))

    async def _pause(self, seconds_after_deadline: float) -> None:
        self.router.is_running.clear()
        deadline = self.get_state().lease_deadline
        if seconds_after_deadline > 0:
            self._missed_deadline = deadline
        else:
            deadline = self.get_lease_record().confirmed_deadline
        await asyncio.sleep(deadline + seconds_after_deadline - time.monotonic())
        self.router.is_running.set()

    async def _take_entries(self, max_count: int) -> list[Entries]:
        """Empty the hot queue as a trainer does, until there is nothing more to win for now."""
        claimer, chunks, count = self._claimer, [], 0
        while count < max_count:
            await self._backlog.changed.wait_until(
                lambda: claimer.hot_queue or not self._is_claiming() or self.has_ended
            )
            if not claimer.hot_queue:
                break
            chunks.append(claimer.take_entries(max_count - count))
            count += len(chunks[-1])
        return chunks

    async def _claim_backlog(self) -> None:
        for entries in await self._take_entries(2**32):
            self._claimer.hot_queue.append_entries(entries)

    async def _train_backlog(self) -> None:
        claimer, watcher = self._claimer, self._watcher
        while True:
            if chunks := await self._take_entries(claimer.max_update_records):
                await self._submit_entries(np.concatenate(chunks))
            elif self.has_ended or not watcher.record_count:
                return
            else:
                watcher.set_client_idle(True)
                await self._backlog.changed.wait_until(lambda: self._is_claiming() or self.has_ended)
                watcher.set_client_idle(False)

    async def _submit_entries(self, entries: Entries) -> None:
        indexes = get_record_indexes(entries["tag"])
        delta = create_fake_model()
        delta[FAKE_TENSOR_NAME].view(np.uint64)[:2] = len(indexes), indexes.sum()
        update = encode_update(delta, self.router.runtime.random.randbytes(16))
        offsets = {s: part["offset"] for s, part in split_by_shard(entries, self._backlog.shard_count)}
        self._update_count += 1
        send_time = time.monotonic()
        if (await self.submit(f"update-{self._update_count}", 0, offsets, update)).accepted:
            self._record_answer(Outcome.ACCEPTED, send_time, indexes)

    def _record_answer(self, outcome: Outcome, send_time: float, indexes: Any) -> None:
        ranges = encode_offset_ranges(indexes)
        self._log.answers.append(Answer(outcome, self.session_id, send_time, time.monotonic(), ranges))


@functools.lru_cache(maxsize=2)
def _create_entries(first_index: int, record_count: int, shard_count: int) -> list[tuple[int, Entries]]:
    tags = compute_contended_tags(first_index, record_count, shard_count)
    return list(split_by_shard(create_entries(tags, 0), shard_count))


class ContenderWorker:
    """A worker class; see workers.py."""

    def __init__(self, config: ContenderConfig) -> None:
        self._log = ContentionLog()
        self._clients = {
            number: _Contender(config.options, credentials, self._log)
            for number, credentials in config.members.items()
        }

    async def __aenter__(self) -> Self:
        self._connecting = asyncio.create_task(self._connect_clients())  # While other workers start.
        return self

    async def _connect_clients(self) -> None:
        await open_sessions([(client, client.router) for client in self._clients.values()], [])

    async def __aexit__(self, *_: object) -> None:
        self._connecting.cancel()
        await asyncio.gather(*(client.stop() for client in self._clients.values()))

    async def run_actions(self, actions: dict[int, list[Action]]) -> None:
        await self._connecting
        async with asyncio.TaskGroup() as tasks:
            for number, client_actions in actions.items():
                tasks.create_task(self._clients[number].run_actions(client_actions))

    async def get_states(self) -> dict[int, ClientState]:
        return {number: client.get_state() for number, client in self._clients.items()}

    async def get_log(self) -> ContentionLog:
        self._log.leases = {c.session_id: c.get_lease_record() for c in self._clients.values()}
        return self._log


class ContenderPool:
    """Clients 0 to n - 1, spread over worker processes. Calls to one pool must not overlap."""

    def __init__(self, workers: list[Worker], lease_seconds: float) -> None:
        self._workers = workers
        self._timeout_seconds = lease_seconds + _TIMEOUT_SECONDS

    async def run_actions(self, actions: Iterable[Action]) -> None:
        """Clients act concurrently, each in the order of its actions."""
        plans: list[dict[int, list[Action]]] = [{} for _ in self._workers]
        for action in actions:
            plans[action.client % len(plans)].setdefault(action.client, []).append(action)
        calls = (
            worker.call_method(ContenderWorker.run_actions, plan)
            for worker, plan in zip(self._workers, plans, strict=True)
        )
        try:
            async with asyncio.timeout(self._timeout_seconds):
                await asyncio.gather(*calls)
        except TimeoutError:
            raise OutcomeUnknownError(f"clients are still busy after {self._timeout_seconds:g} s") from None

    async def fetch_states(self) -> dict[int, ClientState]:
        parts = await asyncio.gather(*(w.call_method(ContenderWorker.get_states) for w in self._workers))
        return {number: state for part in parts for number, state in part.items()}

    async def fetch_logs(self) -> list[ContentionLog]:
        return await asyncio.gather(*(w.call_method(ContenderWorker.get_log) for w in self._workers))

    async def kill_clients(self, clients: Iterable[int]) -> float:
        """Return the time of the first expiry."""
        actions = [Action(client, Operation.KILL) for client in clients]
        await self.run_actions(actions)
        states = await self.fetch_states()
        return min(states[action.client].lease_deadline for action in actions)

    async def wait_until_held(self, record_count: int) -> None:
        """Wait until live clients hold `record_count` records and none is claiming, or for the timeout."""
        deadline = time.monotonic() + self._timeout_seconds
        while time.monotonic() < deadline:
            states = (await self.fetch_states()).values()
            held_count = sum(state.held_record_count for state in states)
            if held_count >= record_count and not any(state.is_claiming for state in states):
                return
            await asyncio.sleep(_POLL_SECONDS)


@contextlib.asynccontextmanager
async def start_contenders(
    testbed: Testbed, options: BenchOptions, client_count: int, max_worker_count: int | None = None
) -> AsyncIterator[ContenderPool]:
    worker_count = count_workers(testbed, options, client_count)
    worker_count = min(worker_count, max_worker_count or worker_count)
    members = list(enumerate(testbed.create_members(client_count)))
    configs = [ContenderConfig(options, dict(members[i::worker_count])) for i in range(worker_count)]
    async with start_workers(ContenderWorker, configs, options.choose_client_cpus()) as workers:
        yield ContenderPool(workers, options.lease_seconds)
