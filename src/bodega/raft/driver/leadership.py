"""The `Leadership` that a state machine gets: proposals and reads as futures, and their batching."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any

from bodega.protocol.errors import (
    BodegaError,
    InputError,
    NotLeaderError,
    OutcomeUnknownError,
    RequestRefusedError,
)
from bodega.raft.consensus.core import RaftCore
from bodega.raft.consensus.leader import Leader
from bodega.raft.settings import MAX_COMMAND_BYTES

_RETRY_AFTER_SECONDS = 0.02


class TermLeadership:
    def __init__(self, group: str, core: RaftCore, leader: Leader, request_flush: Callable[[], None]) -> None:
        self.leader = leader
        self._group = group
        self._core = core
        self._request_flush = request_flush
        self._loop = asyncio.get_running_loop()
        self._proposals: deque[tuple[int, asyncio.Future[Any]]] = deque()
        self._reads: deque[tuple[int, int, asyncio.Future[None]]] = deque()  # Sequence, index, future.
        self._batch_handle: asyncio.Handle | None = None
        self._batch_time = 0.0
        self._is_batch_delayed = False
        self._batch_read_count = 0
        self._was_batch_shared = False

    @property
    def next_index(self) -> int:
        self._check_term()
        return self._core.log.last_index + 1

    def propose_command(self, command: bytes) -> asyncio.Future[Any]:
        self._check_term()
        core, log = self._core, self._core.log
        if len(command) > MAX_COMMAND_BYTES:
            raise InputError(f"a command of {len(command)} bytes exceeds {MAX_COMMAND_BYTES=}")
        if self.leader.transfer_target is not None:
            raise RequestRefusedError(
                f"leadership of group {self._group} is moving to {self.leader.transfer_target}",
                retry_after_seconds=_RETRY_AFTER_SECONDS,
            )
        if (pending_bytes := log.count_bytes(core.applied_index, log.last_index)) >= (
            core.settings.max_uncommitted_bytes
        ):
            raise RequestRefusedError(
                f"group {self._group} has {pending_bytes=} waiting for a majority of its disks",
                retry_after_seconds=_RETRY_AFTER_SECONDS,
            )
        self.leader.append_command(command)
        future = self._loop.create_future()
        self._proposals.append((log.last_index, future))
        self._schedule_batch()
        return future

    def confirm_leadership(self) -> asyncio.Future[None]:
        self._check_term()
        future = self._loop.create_future()
        self._batch_read_count += 1
        self._reads.append((self.leader.request_read(), self._core.log.last_index, future))
        self._schedule_batch()
        return future

    def start_replication(self) -> None:
        if self._batch_handle is not None:
            self._batch_handle.cancel()
            self._start_batch()

    def resign_leadership(self) -> None:
        self._check_term()
        self._core.resign_leadership()
        self._request_flush()

    def _check_term(self) -> None:
        if self._core.leader is not self.leader:
            raise self._build_not_leader_error()

    def _build_not_leader_error(self) -> NotLeaderError:
        message = f"{self._core.name} no longer leads group {self._group} in term {self.leader.term}"
        return NotLeaderError(message, leader=self._core.leader_name)

    def _schedule_batch(self) -> None:
        """Start a batch at once for a lone caller; with concurrent callers, once per interval or size."""
        log, settings = self._core.log, self._core.settings
        is_full = log.count_bytes(self.leader.batched_index, log.last_index) >= settings.batch_bytes
        if self._batch_handle is not None:
            if not (is_full and self._is_batch_delayed):
                return
            self._batch_handle.cancel()
        is_concurrent = self._was_batch_shared or len(self._proposals) + len(self._reads) > 1
        delay_seconds = self._batch_time + settings.batch_interval_seconds - self._loop.time()
        self._is_batch_delayed = is_concurrent and delay_seconds > 0 and not is_full
        if self._is_batch_delayed:
            self._batch_handle = self._loop.call_later(delay_seconds, self._start_batch)
        else:
            self._batch_handle = self._loop.call_soon(self._start_batch)

    def _start_batch(self) -> None:
        self._batch_handle = None
        self._batch_time = self._loop.time()
        request_count = self._batch_read_count + self._core.log.last_index - self.leader.batched_index
        self._was_batch_shared, self._batch_read_count = request_count > 1, 0
        if self._core.leader is self.leader:
            self.leader.start_batch()
            self._request_flush()

    def resolve_proposal(self, index: int, result: Any) -> None:
        if self._proposals and self._proposals[0][0] == index:
            future = self._proposals.popleft()[1]
            if not future.done():
                future.set_result(result)

    def resolve_reads(self) -> None:
        reads, confirmed_sequence = self._reads, self.leader.confirmed_read_sequence
        while reads and reads[0][0] <= confirmed_sequence and reads[0][1] <= self._core.applied_index:
            future = reads.popleft()[2]
            if not future.done():
                future.set_result(None)

    def end_term(self) -> None:
        if self._batch_handle is not None:
            self._batch_handle.cancel()
        for index, future in self._proposals:
            message = f"term {self.leader.term} of group {self._group} ended before {index=} was applied"
            _fail_future(future, OutcomeUnknownError(message, leader=self._core.leader_name))
        for _, _, future in self._reads:
            _fail_future(future, self._build_not_leader_error())
        self._proposals.clear()
        self._reads.clear()


def _fail_future(future: asyncio.Future[Any], error: BodegaError) -> None:
    if not future.done():
        future.set_exception(error)
        future.exception()  # The caller may ignore the future, so suppress asyncio's warning.
