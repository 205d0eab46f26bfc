"""The receiver's side of flow control: which bulk bytes may be sent, and which request runs next.

A sender asks for credit before it sends a bulk request (channel.py), and the reply to `RequestCredit` is the
grant. A gateway passes both on like any other call, so the queue is at the process that does the work, sees
all members, and holds a few bytes per waiting request. A bulk request passes three fair queues:

1. `buffer` bounds the bytes that are granted or received, and not answered yet.
2. `bulk_queue` bounds the bytes whose handlers have started.
3. The process's scheduler chooses the moment at which the handler starts.

Under overload, a store's `pacer` comes before them, and also holds downloads.

Small bulk requests need no credit, and wait only in `small_queue`. Callers get PROGRESS frames while they
wait, so only at a process whose disk hangs does waiting end in a timeout and a retry. A request without
credit is still served: the credit may have expired on a slow link, or have come from a previous leader.
"""

import asyncio
import collections
import contextlib
import dataclasses
import math
from collections.abc import AsyncIterator, Callable, Hashable
from typing import Any, Protocol, TypeAlias

from bodega.protocol.errors import RequestRefusedError
from bodega.protocol.identity import Peer
from bodega.protocol.limits import CREDIT_SECONDS, MAX_UNCREDITED_BYTES
from bodega.protocol.request import Request
from bodega.protocol.timeouts import REFUSAL_RETRY_SECONDS
from bodega.runtime.fair_queue import FairQueue
from bodega.runtime.scheduler import Scheduler, Step
from bodega.transport.framing import CONNECTION_CALL_ID, Frame, FrameKind, encode_frame
from bodega.transport.pacer import Pacer

REQUEST_COST_BYTES = 8192  # The fixed work of a request, as a number of bytes that cause as much.

_BUFFER_BYTES = 32 * 2**20
_RESERVE_BUFFER_BYTES = 8 * 2**20
_RUNNING_BYTES = 16 * 2**20
_MIN_RUNNING_BYTES = 2**18
_MAX_COMMIT_SECONDS = 0.3  # Well below the second after which a leader with a stalled disk steps down.
_MAX_SENDER_FRACTION = 0.25  # Of the buffer, for the credits that one sender has not used yet.
_MAX_UNCREDITED_FRACTION = 0.5  # Of the buffer. The rest is left to the senders that ask for credit.
# Beyond this many queued bytes that came without credit, a sender may have only one such request.
_MAX_QUEUED_UNCREDITED_BYTES = 256 * 2**20
_CHECK_INTERVAL_SECONDS = 0.25
_REPORTS_PER_TIMEOUT = 3

CallQueue: TypeAlias = "FairQueue[QueuedCall]"


class CallerConnection(Protocol):
    """The part of a server's connection that flow control uses."""

    loop: asyncio.AbstractEventLoop
    transport: asyncio.Transport | None
    receive_time: float

    def send_frame(self, kind: FrameKind, call_id: int, body: object) -> None: ...

    def finish_call(self, byte_count: int, reply_frame: Frame | None) -> None: ...


@dataclasses.dataclass(eq=False, slots=True)
class QueuedCall:
    """A request that waits for its handler to start, or a request for credit."""

    connection: CallerConnection
    call_id: int
    frame_byte_count: int  # For `finish_call`.
    sender: Hashable  # A member's number, or the name of a node.
    byte_count: int  # Of the encoded request, or of the one that the credit is for.
    is_urgent: bool
    timeout_seconds: float
    start_handler: "Callable[[QueuedCall], None] | None" = None  # None once it has started or ended.
    queue: "CallQueue | None" = None
    credit: "QueuedCall | None" = None  # The item of `buffer` that covers this request.
    expiry_time: float = math.inf  # Of a granted credit.
    step: Step | None = None  # In the scheduler.
    suspended_task: asyncio.Task[Any] | None = None  # Its handler, inside `suspend_request`.

    @property
    def cost(self) -> int:
        return self.byte_count + REQUEST_COST_BYTES


@dataclasses.dataclass(slots=True)
class _Account:
    """The credits of one sender that are not used yet."""

    cost: int = 0  # Of those in `buffer`, queued or granted.
    granted: dict[QueuedCall, None] = dataclasses.field(default_factory=dict)
    deferred: dict[QueuedCall, None] = dataclasses.field(default_factory=dict)  # Beyond the sender's limit.


@dataclasses.dataclass(slots=True)
class _WaitingCalls:
    """Of one connection."""

    report_time: float  # Of the last PROGRESS frame.
    min_timeout_seconds: float = math.inf
    calls: dict[int, QueuedCall] = dataclasses.field(default_factory=dict)


class CreditPool:
    """One per process. A service may set the `capacity` of each queue."""

    def __init__(self) -> None:
        self.scheduler = Scheduler()
        self.pacer = Pacer()
        self.estimate_link_bytes: Callable[[Peer, Request[Any]], int] = lambda *_: 0  # For `pacer`.
        self.count_unsent_bytes: Callable[[], int] = lambda: 0  # Of the replies in write buffers.
        self.buffer: CallQueue = FairQueue(_BUFFER_BYTES, self._grant_credit)
        # Replaces `buffer` for small or urgent requests while suspended requests may fill that.
        self._reserve_buffer: CallQueue = FairQueue(_RESERVE_BUFFER_BYTES, self._grant_credit)
        self.bulk_queue: CallQueue = FairQueue(_RUNNING_BYTES, self._schedule_call)
        self.small_queue = self.create_queue(_RUNNING_BYTES)
        self.max_suspended_bytes = 0  # Suspended requests beyond this keep their share of `buffer`.
        self.is_stalled = False  # Then waiting calls get no PROGRESS frames, and time out at their callers.
        self._suspended_byte_count = 0
        self._accounts: dict[Hashable, _Account] = collections.defaultdict(_Account)
        self._granted: dict[QueuedCall, None] = {}  # In the order of expiry.
        self._waiting: dict[CallerConnection, _WaitingCalls] = {}
        self._uncredited_bytes: collections.Counter[Hashable] = collections.Counter()  # By sender.
        self._uncredited_byte_count = 0
        self._counters = dict.fromkeys(
            ("credits_total", "expired_credits_total", "overload_refusals_total"), 0
        )
        self._check_timer: asyncio.TimerHandle | None = None

    def create_queue(self, capacity: int, min_charge: int = 0) -> CallQueue:
        """Return a queue for `add_request` whose handlers start without waiting for the scheduler."""
        return FairQueue(capacity, self._start_call, min_charge)

    def pace_call(self, call: QueuedCall, byte_count: int, resume_call: Callable[[], None]) -> None:
        """Hold `call` until `pacer` grants its sender `byte_count` bytes."""

        def start_call() -> None:
            self._remove_waiting_call(call)
            resume_call()

        if self._add_waiting_call(call):
            self.pacer.add_item(call, call.sender, byte_count, start_call)

    def request_credit(self, credit: QueuedCall) -> None:
        if self._add_waiting_call(credit):
            account = self._accounts[credit.sender]
            account.deferred[credit] = None
            self._queue_deferred_credits(account)

    def add_request(self, call: QueuedCall, queue: "CallQueue | None" = None) -> None:
        """Start `call` in its turn, after which `finish_request` is due. Without `queue` it is bulk."""
        if queue is None:
            call.credit = self._use_credit(call)
        if call.credit is None:
            self._check_uncredited_bytes(call.sender)
            self._count_uncredited_bytes(call.sender, call.byte_count)
        if queue is None:
            is_small = call.credit is None and call.byte_count <= MAX_UNCREDITED_BYTES
            queue = self.small_queue if is_small else self.bulk_queue
            has_room = self._uncredited_byte_count <= _MAX_UNCREDITED_FRACTION * self.buffer.capacity
            if call.credit is None and not is_small and has_room:
                self.buffer.add_running_item(call, call.byte_count)
        if self._add_waiting_call(call):
            call.queue = queue
            queue.add_item(call, call.sender, call.cost, call.is_urgent)
        else:
            self.finish_request(call)

    def finish_request(self, call: QueuedCall) -> None:
        step, call.step, call.start_handler = call.step, None, None
        if step is not None:
            self.scheduler.cancel_step(step)
        if call.queue is not None:
            call.queue.remove_item(call)
        if call.credit is None:
            self._count_uncredited_bytes(call.sender, -call.byte_count)
        self._release_buffer(call.credit or call)

    @contextlib.asynccontextmanager
    async def suspend_request(self, call: QueuedCall) -> AsyncIterator[None]:
        """Let other requests use the capacity of a running one while it waits, and queue it again afterwards.

        Meanwhile its caller gets PROGRESS frames, and can cancel its handler.
        """
        if call.connection.transport is None or not self._add_waiting_call(call):
            raise RequestRefusedError(
                f"the connection has closed, or has another call with id {call.call_id}"
            )
        for queue in (self.small_queue, self.bulk_queue):
            queue.remove_item(call)
        moved_bytes = call.byte_count if self._suspended_byte_count < self.max_suspended_bytes else 0
        self._suspended_byte_count += moved_bytes
        if moved_bytes:
            self._release_buffer(call.credit or call)
        is_resumed = asyncio.Event()
        call.queue, call.suspended_task = self.bulk_queue, asyncio.current_task()
        call.start_handler = lambda _: is_resumed.set()
        try:
            yield
            self.bulk_queue.add_item(call, call.sender, call.cost)
            await is_resumed.wait()
        finally:
            self._suspended_byte_count -= moved_bytes
            call.suspended_task = call.start_handler = None
            if not is_resumed.is_set():
                self._remove_waiting_call(call)

    def record_commit(self, byte_count: int, seconds: float) -> None:
        """Size `bulk_queue` like a congestion window, from how long a bulk request took to replicate.

        A saturated disk or link leaves the event loop idle, so the scheduler does not notice it.
        """
        queue = self.bulk_queue
        if seconds > _MAX_COMMIT_SECONDS:
            queue.capacity = max(
                _MIN_RUNNING_BYTES, min(queue.capacity, queue.running_cost) - byte_count // 2
            )
        elif queue.queued_cost:
            queue.capacity = min(_RUNNING_BYTES, queue.capacity + byte_count // 4)

    def cancel_call(self, connection: CallerConnection, call_id: int) -> None:
        """Drop a call whose caller has given up, unless its handler is running."""
        if (waiting := self._waiting.get(connection)) and (call := waiting.calls.get(call_id)):
            if call.suspended_task is not None:
                call.suspended_task.cancel()
                return
            self._remove_waiting_call(call)
            connection.finish_call(call.frame_byte_count, None)
            if self.pacer.remove_item(call):
                return
            if call.queue is None:
                self._drop_credit(call)
            else:
                self.finish_request(call)

    def cancel_connection(self, connection: CallerConnection) -> None:
        if waiting := self._waiting.get(connection):
            for call_id in reversed(list(waiting.calls)):
                self.cancel_call(connection, call_id)
        for credit in [credit for credit in self._granted if credit.connection is connection]:
            self._drop_credit(credit)

    def get_metrics(self) -> dict[str, float]:
        return {
            "credited_bytes": self.buffer.running_cost + self._reserve_buffer.running_cost,
            "requested_credit_bytes": self.buffer.queued_cost + self._reserve_buffer.queued_cost,
            "uncredited_bytes": self._uncredited_byte_count,
            "suspended_bytes": self._suspended_byte_count,
            **self._counters,
            **self.scheduler.get_metrics(),
        }

    def _queue_deferred_credits(self, account: _Account) -> None:
        while account.deferred and account.cost < _MAX_SENDER_FRACTION * self.buffer.capacity:
            credit = next(iter(account.deferred))
            del account.deferred[credit]
            account.cost += credit.cost
            may_be_suspended = credit.byte_count > MAX_UNCREDITED_BYTES and not credit.is_urgent
            buffer = (
                self._reserve_buffer if self._suspended_byte_count and not may_be_suspended else self.buffer
            )
            buffer.add_item(credit, credit.sender, credit.cost, credit.is_urgent)

    def _grant_credit(self, credit: QueuedCall) -> None:
        connection = credit.connection
        self._remove_waiting_call(credit)
        self._granted[credit] = self._accounts[credit.sender].granted[credit] = None
        self._counters["credits_total"] += 1
        credit.expiry_time = connection.loop.time() + CREDIT_SECONDS
        connection.finish_call(
            credit.frame_byte_count, encode_frame(FrameKind.RESPONSE, credit.call_id, None)
        )

    def _use_credit(self, call: QueuedCall) -> QueuedCall | None:
        for credit in self._accounts[call.sender].granted:
            if credit.byte_count == call.byte_count:
                self._settle_credit(credit)
                return credit
        return None

    def _release_buffer(self, call: QueuedCall) -> None:
        self.buffer.remove_item(call)
        if self._reserve_buffer.running_cost:
            self._reserve_buffer.remove_item(call)

    def _drop_credit(self, credit: QueuedCall) -> None:
        self._release_buffer(credit)
        self._settle_credit(credit)

    def _settle_credit(self, credit: QueuedCall) -> None:
        account = self._accounts[credit.sender]
        if credit in account.deferred:
            del account.deferred[credit]
            return
        self._granted.pop(credit, None)
        account.granted.pop(credit, None)
        account.cost -= credit.cost
        self._queue_deferred_credits(account)

    def _check_uncredited_bytes(self, sender: Hashable) -> None:
        if self._uncredited_byte_count > _MAX_QUEUED_UNCREDITED_BYTES and self._uncredited_bytes[sender]:
            self._counters["overload_refusals_total"] += 1
            message = f"the process holds {self._uncredited_byte_count} bytes of requests without credit"
            raise RequestRefusedError(message, retry_after_seconds=REFUSAL_RETRY_SECONDS)

    def _count_uncredited_bytes(self, sender: Hashable, byte_count: int) -> None:
        self._uncredited_bytes[sender] += byte_count
        self._uncredited_byte_count += byte_count

    def _schedule_call(self, call: QueuedCall) -> None:
        call.step = lambda: self._start_call(call)
        self.scheduler.add_step(call.step, call.cost, call.sender, call.is_urgent)

    def _start_call(self, call: QueuedCall) -> None:
        if (start_handler := call.start_handler) is not None:
            call.start_handler = None
            self._remove_waiting_call(call)
            start_handler(call)

    def _add_waiting_call(self, call: QueuedCall) -> bool:
        """Return False for a second call with the id of a waiting one. That gets no reply of its own."""
        connection = call.connection
        if (waiting := self._waiting.get(connection)) is None:
            waiting = self._waiting[connection] = _WaitingCalls(connection.receive_time)
        if waiting.calls.setdefault(call.call_id, call) is not call:
            connection.finish_call(call.frame_byte_count, None)
            return False
        waiting.min_timeout_seconds = min(waiting.min_timeout_seconds, call.timeout_seconds)
        if self._check_timer is None:
            self._check_timer = connection.loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_calls)
        return True

    def _remove_waiting_call(self, call: QueuedCall) -> None:
        calls = self._waiting[call.connection].calls
        del calls[call.call_id]
        if not calls:
            del self._waiting[call.connection]

    def _check_calls(self) -> None:
        """One timer serves all calls."""
        loop = asyncio.get_running_loop()
        now = loop.time()
        while self._granted and (credit := next(iter(self._granted))).expiry_time <= now:
            self._counters["expired_credits_total"] += 1
            self._drop_credit(credit)
        for connection, waiting in () if self.is_stalled else self._waiting.items():
            interval_seconds = waiting.min_timeout_seconds / _REPORTS_PER_TIMEOUT
            if now + _CHECK_INTERVAL_SECONDS >= waiting.report_time + interval_seconds:
                waiting.report_time = now
                waiting.min_timeout_seconds = min(call.timeout_seconds for call in waiting.calls.values())
                self.scheduler.record_bulk_members(
                    c.sender for c in waiting.calls.values() if c.queue in (None, self.bulk_queue)
                )
                connection.send_frame(FrameKind.PROGRESS, CONNECTION_CALL_ID, list(waiting.calls))
        has_calls = self._waiting or self._granted
        self._check_timer = loop.call_later(_CHECK_INTERVAL_SECONDS, self._check_calls) if has_calls else None
