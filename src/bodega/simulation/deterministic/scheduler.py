"""Virtual time, and one asyncio event loop per simulated process."""

import asyncio
import collections
import contextvars
import heapq
import itertools
import random
from collections.abc import Callable, Coroutine
from typing import Any, cast

from bodega.protocol.errors import InvariantError

_MAX_CALLBACKS_PER_INSTANT = 1_000_000
_MEAN_THREAD_SECONDS = 0.0005
_SLOW_THREAD_PROBABILITY = 0.01
_MAX_SLOW_THREAD_SECONDS = 0.2


class Scheduler:
    """Runs the callbacks of every loop in one order: by time, then by when they were scheduled."""

    def __init__(self, generator: random.Random) -> None:
        self.random = generator
        self.now = 0.0
        self.callback_count = 0
        self.failures: list[str] = []
        self.step_check: Callable[[], None] | None = None  # Runs once, after the current callback.
        self.callback_seconds = 0.0  # The CPU time of one callback, on loops that are created from now on.
        # An entry without a handle runs the first callback of the loop's backlog.
        self._queue: list[tuple[float, int, ProcessLoop, asyncio.Handle | None]] = []
        self._sequence_numbers = itertools.count()
        # Scheduled for `now` at `now`, so they follow the entries of `_queue` that are due.
        self.ready_handles: collections.deque[tuple[ProcessLoop, asyncio.Handle | None]] = collections.deque()

    def schedule_handle(self, time: float, loop: "ProcessLoop", handle: asyncio.Handle | None) -> None:
        if time > self.now:
            heapq.heappush(self._queue, (time, next(self._sequence_numbers), loop, handle))
        else:
            self.ready_handles.append((loop, handle))

    def run_until_done(self, future: asyncio.Future[Any]) -> None:
        instant_start_count, queue, ready_handles = self.callback_count, self._queue, self.ready_handles
        try:
            while not future.done():
                time = self.now
                if ready_handles and (not queue or queue[0][0] > time):
                    loop, handle = ready_handles.popleft()
                else:
                    time, _, loop, handle = heapq.heappop(queue)
                if handle is not None and handle._cancelled:
                    continue
                if time > self.now:
                    self.now, instant_start_count = time, self.callback_count
                elif self.callback_count - instant_start_count > _MAX_CALLBACKS_PER_INSTANT:
                    raise InvariantError(f"{loop.name} spins without waiting: {handle}")
                if handle := loop.take_runnable_handle(handle):
                    self.callback_count += 1
                    asyncio._set_running_loop(loop)
                    handle._run()
                    if check := self.step_check:
                        self.step_check = None
                        check()
        finally:
            asyncio._set_running_loop(None)


class _Future(asyncio.Future[Any]):
    """asyncio keeps futures in sets, whose order would otherwise depend on memory addresses."""

    _sequence_number = 0  # Assigned on first use, since most futures are never hashed.

    def __hash__(self) -> int:
        if not self._sequence_number:
            self._sequence_number = next(cast(ProcessLoop, self.get_loop()).future_numbers)
        return self._sequence_number


class _Task(_Future, asyncio.Task[Any]):
    pass


class ProcessLoop(asyncio.BaseEventLoop):
    """A loop with its own skewed clock and one core. Worker threads are delayed calls, each one atomic."""

    def __init__(
        self, scheduler: Scheduler, name: str, clock_offset: float = 0.0, clock_rate: float = 1.0
    ) -> None:
        super().__init__()
        self.name = name
        self.callback_seconds = scheduler.callback_seconds
        self.frame_seconds = self.byte_seconds = 0.0  # The CPU time of receiving a frame, and per byte of it.
        self.core_fraction = 1.0  # The part of `callback_seconds` in which the process has a core.
        self.cpu_seconds = 0.0
        self.thread_stall_end = 0.0  # No worker thread finishes before this scheduler time.
        self.is_dead = False  # It only releases its resources, so its errors do not count.
        self.tasks: dict[asyncio.Task[Any], None] = {}
        self.future_numbers = itertools.count(1)
        self._is_paused = False
        self._busy_end = self._disk_busy_end = 0.0  # In scheduler time.
        self._backlog: collections.deque[asyncio.Handle] = collections.deque()  # Due while busy or paused.
        self._is_backlog_scheduled = False
        self._scheduler = scheduler
        self._clock_offset = clock_offset
        self._clock_rate = clock_rate

    def __del__(self) -> None:
        """There is no selector to close."""

    @property
    def is_impaired(self) -> bool:
        is_slowed = self.callback_seconds > self._scheduler.callback_seconds
        return self._is_paused or is_slowed or self._scheduler.now < self.thread_stall_end

    def charge_frame(self, byte_count: int) -> None:
        """Add the CPU time of a received frame to the running callback."""
        self._busy_end += (seconds := self.frame_seconds + byte_count * self.byte_seconds)
        self.cpu_seconds += seconds

    def pause(self) -> None:
        self._is_paused = True

    def resume(self) -> None:
        self._is_paused = False
        self._schedule_backlog()

    def take_runnable_handle(self, due_handle: asyncio.Handle | None) -> asyncio.Handle | None:
        """Return the callback to run now, if any, and charge its CPU time. Callbacks keep their order."""
        now, handle = self._scheduler.now, None
        if due_handle is None:
            self._is_backlog_scheduled = False
        elif self._backlog or self._is_paused or now < self._busy_end:
            self._backlog.append(due_handle)
        else:
            self._charge_callback(now)
            return due_handle
        if not (self._is_paused or self._is_backlog_scheduled) and now >= self._busy_end:
            handle = self._backlog.popleft()
            self._charge_callback(now)
        self._schedule_backlog()
        return None if handle is None or handle.cancelled() else handle

    def _charge_callback(self, now: float) -> None:
        self._busy_end = now + self.callback_seconds
        self.cpu_seconds += self.core_fraction * self.callback_seconds

    def _schedule_backlog(self) -> None:
        if self._backlog and not (self._is_paused or self._is_backlog_scheduled):
            self._is_backlog_scheduled = True
            self._scheduler.schedule_handle(self._busy_end, self, None)

    def occupy_disk(self, seconds: float) -> float:
        """Delay the calling worker thread, behind the earlier operations of the disk. Return the delay."""
        self._disk_busy_end = max(self._disk_busy_end, self._scheduler.now) + seconds
        return self._disk_busy_end - self._scheduler.now

    def occupy_shared_disk(self, seconds: float, busy_end: float) -> float:
        """Like `occupy_disk`, if other processes occupy the disk until `busy_end`. Return its new value."""
        self._disk_busy_end = max(self._disk_busy_end, busy_end)
        self.occupy_disk(seconds)
        return self._disk_busy_end

    def call_at_scheduler_time(self, time: float, callback: Callable[..., object], *args: Any) -> None:
        self._scheduler.schedule_handle(time, self, asyncio.Handle(callback, args, self))

    def time(self) -> float:
        return self._clock_offset + self._scheduler.now * self._clock_rate

    def is_running(self) -> bool:
        return True

    def set_debug(self, enabled: bool) -> None:
        """Debug mode would read the real clock."""
        self._debug = False

    def call_soon(  # type: ignore[override]
        self, callback: Callable[..., object], *args: Any, context: contextvars.Context | None = None
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, args, self, context)
        self._scheduler.ready_handles.append((self, handle))
        return handle

    call_soon_threadsafe = call_soon  # type: ignore[assignment]

    def call_at(  # type: ignore[override]
        self,
        when: float,
        callback: Callable[..., object],
        *args: Any,
        context: contextvars.Context | None = None,
    ) -> asyncio.TimerHandle:
        handle = asyncio.TimerHandle(when, callback, args, self, context)
        # The margin keeps rounding from firing a timer just before `when` on this loop's clock.
        self._scheduler.schedule_handle((when - self._clock_offset) / self._clock_rate + 1e-7, self, handle)
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        return _Future(loop=self)

    def create_task(self, coro: Coroutine[Any, Any, Any], **options: Any) -> asyncio.Task[Any]:  # type: ignore[override, unused-ignore]
        task = _Task(coro, loop=self, **options)
        self.tasks[task] = None
        task.add_done_callback(self.tasks.pop)
        return task

    def run_in_executor(self, executor: Any, func: Callable[..., Any], *args: Any) -> asyncio.Future[Any]:  # type: ignore[override]
        future = self.create_future()

        def call_function() -> None:
            if self._scheduler.now < self.thread_stall_end:
                self.call_at_scheduler_time(self.thread_stall_end, call_function)
                return
            set_outcome: Callable[[Any], None]
            disk_busy_end = self._disk_busy_end
            try:  # A real thread also goes on after its future is cancelled.
                set_outcome, outcome = future.set_result, func(*args)
            except Exception as error:
                set_outcome, outcome = future.set_exception, error
            delay_seconds = self._draw_thread_delay()
            if self._disk_busy_end > disk_busy_end:
                delay_seconds += self._disk_busy_end - self._scheduler.now
            self.call_later(delay_seconds, lambda: None if future.done() else set_outcome(outcome))

        self.call_later(self._draw_thread_delay(), call_function)
        return future

    def _draw_thread_delay(self) -> float:
        generator = self._scheduler.random
        if generator.random() < _SLOW_THREAD_PROBABILITY:
            return generator.uniform(0, _MAX_SLOW_THREAD_SECONDS)
        return generator.expovariate(1 / _MEAN_THREAD_SECONDS)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        # Reports from finalizers come whenever the garbage collector runs, so they are not reproducible.
        if "handle" in context and not self.is_dead:
            self._scheduler.failures.append(
                f"{self.name}: {context['message']}: {context.get('exception')!r}"
            )
