"""Makes one simulated connection deliver its bytes slowly, in TLS records, as TCP does."""

import collections

_RECORD_BYTES = 2**14


class ReceiveThrottle:
    def __init__(self, transport, bytes_per_second):
        self.bytes_per_second = bytes_per_second
        self.resume_time = 0.0  # Nothing is delivered before it.
        self.byte_count = 0
        self._loop = transport.endpoint.loop
        self._records = collections.deque()
        self._deliver_bytes, transport.receive_frame = transport.receive_frame, self._queue_frame

    def _queue_frame(self, frame):
        was_idle = not self._records
        self._records += (frame[i : i + _RECORD_BYTES] for i in range(0, len(frame), _RECORD_BYTES))
        if was_idle:
            self._schedule_record()

    def _schedule_record(self):
        if self._records:
            self._loop.call_later(len(self._records[0]) / self.bytes_per_second, self._deliver_record)

    def _deliver_record(self):
        if self._loop.time() < self.resume_time:
            self._loop.call_later(0.1, self._deliver_record)
            return
        self.byte_count += len(record := self._records.popleft())
        self._schedule_record()
        self._deliver_bytes(record)
