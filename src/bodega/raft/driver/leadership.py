"""The `Leadership` that a state machine gets: proposals and reads as futures.

Those of one event loop iteration share a message, and those that arrive during a log write share the next.
"""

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
_MAX_HEDGE_FACTOR = 8  # Of `hedge_seconds`.


class TermLeadership:
    def __init__(self, group: str, core: RaftCore, leader: Leader, request_flush: Callable[[], None]) -> None:
        self.leader = leader
        self._group = group
        self._core = core
        self._request_flush = request_flush
        self._loop = asyncio.get_running_loop()
        self._proposals: deque[tuple[int, asyncio.Future[Any]]] = deque()
        self._reads: deque[tuple[int, int, asyncio.Future[None]]] = deque()  # Sequence, index, future.
        # The timer that ends the deferral, unless this index is committed and this sequence confirmed first.
        self._hedge: tuple[asyncio.TimerHandle, int, int] | None = None
        self._sent_hedge: tuple[int, int] | None = None  # The same two values, until both are reached.
        self._hedge_factor = 1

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
        self._request_flush()
        return future

    def confirm_leadership(self) -> asyncio.Future[None]:
        self._check_term()
        future = self._loop.create_future()
        self._reads.append((self.leader.request_read(), self._core.log.last_index, future))
        self._request_flush()
        return future

    def _check_term(self) -> None:
        if self._core.leader is not self.leader:
            raise self._build_not_leader_error()

    def _build_not_leader_error(self) -> NotLeaderError:
        message = f"{self._core.name} no longer leads group {self._group} in term {self.leader.term}"
        return NotLeaderError(message, leader=self._core.leader_name)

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

    def update_hedge_timer(self) -> None:
        core, leader = self._core, self.leader
        if self._sent_hedge is not None:
            self._adjust_hedge_factor(*self._sent_hedge)
        if self._hedge is not None:
            timer, index, sequence = self._hedge
            if core.commit_index < index or leader.confirmed_read_sequence < sequence:
                return
            timer.cancel()
            self._hedge = None
        if leader.is_deferral_delaying():
            timer = self._loop.call_later(self._hedge_factor * core.settings.hedge_seconds, self._send_hedge)
            self._hedge = timer, core.log.last_index, leader.read_sequence

    def _adjust_hedge_factor(self, index: int, sequence: int) -> None:
        """Under load every commit is late, and a hedge that does not speed one up only adds to the load."""
        if self._core.commit_index >= index and self.leader.confirmed_read_sequence >= sequence:
            self._sent_hedge = None
            if self.leader.has_undeferred_majority(index, sequence):
                self._hedge_factor = min(2 * self._hedge_factor, _MAX_HEDGE_FACTOR)
            else:
                self._hedge_factor = max(self._hedge_factor // 2, 1)

    def _send_hedge(self) -> None:
        if self._hedge is not None and self._sent_hedge is None:
            self._sent_hedge = self._hedge[1:]
        self._hedge = None
        self.leader.end_deferral()
        self._request_flush()

    def end_term(self) -> None:
        if self._hedge is not None:
            self._hedge[0].cancel()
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
