"""One direction of a rate-limited link. Its connections get equal shares, as TCP's flows do."""

import asyncio
import collections
from collections.abc import Callable, Hashable

from bodega.simulation.deterministic.scheduler import ProcessLoop, Scheduler

_Segment = tuple[int, Callable[[], None]]  # Its size, and what to call once it has been transmitted.


class SharedLink:
    """The connection with the fewest transmitted bytes sends its next segment."""

    def __init__(self, scheduler: Scheduler, get_bytes_per_second: Callable[[], float]) -> None:
        self.byte_count = 0
        self._scheduler = scheduler
        self._loop = ProcessLoop(scheduler, "link")
        self._loop.callback_seconds = 0.0
        self._get_bytes_per_second = get_bytes_per_second
        self._queues: dict[Hashable, collections.deque[_Segment]] = {}  # By connection.
        self._virtual_times: dict[Hashable, int] = {}  # In bytes, of the connections in `_queues`.
        self._virtual_time = 0

    def queue_segment(self, connection: Hashable, byte_count: int, on_sent: Callable[[], None]) -> None:
        was_idle = not self._queues
        self._queues.setdefault(connection, collections.deque()).append((byte_count, on_sent))
        self._virtual_times.setdefault(connection, self._virtual_time)
        if was_idle:
            self._start_segment()

    def _start_segment(self) -> None:
        times, queues = self._virtual_times, self._queues
        connection = min(queues, key=lambda connection: times[connection] + queues[connection][0][0])
        self._virtual_time = max(self._virtual_time, times[connection])
        end_time = self._scheduler.now + queues[connection][0][0] / self._get_bytes_per_second()
        handle = asyncio.Handle(self._finish_segment, (connection,), self._loop)
        self._scheduler.schedule_handle(end_time, self._loop, handle)

    def _finish_segment(self, connection: Hashable) -> None:
        byte_count, on_sent = self._queues[connection].popleft()
        self.byte_count += byte_count
        self._virtual_times[connection] += byte_count
        if not self._queues[connection]:
            del self._queues[connection], self._virtual_times[connection]
        if self._queues:
            self._start_segment()
        on_sent()
