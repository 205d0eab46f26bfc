"""The two times that every request carries: when its answer is needed, and when its caller gives up.

Both are relative on the wire, so no clocks are compared. They decide only the order of work, never safety.
"""

import asyncio
import contextlib
import contextvars
import math
import struct
from collections.abc import Callable
from typing import NamedTuple

from bodega.protocol.errors import InputError, RequestRefusedError

ENCODED_TIMES = struct.Struct("<II")  # The slack and the timeout, in milliseconds.
_MAX_SECONDS = 4_000_000.0


class CallTimes(NamedTuple):
    """On the event loop clock of the process that received the request."""

    needed_time: float  # An earlier answer gains the caller nothing. The arrival time if it is urgent.
    expiry_time: float  # The caller has given up by then.
    has_slack: bool = False  # Whether `needed_time` was after the arrival.


current_call_times = contextvars.ContextVar("current_call_times", default=CallTimes(-math.inf, math.inf))  # noqa: B039
# Sends a PROGRESS frame about the request that this task handles, which restarts its caller's timeout.
current_progress_reporter: contextvars.ContextVar[Callable[[], None]] = contextvars.ContextVar(
    "current_progress_reporter", default=lambda: None
)
# `CreditPool.suspend_request` for the bulk request that this task handles.
current_request_suspender: contextvars.ContextVar[
    Callable[[], contextlib.AbstractAsyncContextManager[None]]
] = contextvars.ContextVar("current_request_suspender", default=contextlib.nullcontext)


def get_call_times() -> CallTimes:
    """Return the times of the request that this task handles. Other work is urgent and never expires."""
    return current_call_times.get()


def check_call_expiry() -> None:
    """Drop the request that this task handles if its caller has given up. Call it only before proposing."""
    if (late_seconds := asyncio.get_running_loop().time() - get_call_times().expiry_time) > 0:
        raise RequestRefusedError(f"the request's timeout ended {late_seconds:.3f} s ago")


def encode_times(slack_seconds: float, timeout_seconds: float) -> bytes:
    return ENCODED_TIMES.pack(
        int(1000 * min(max(slack_seconds, 0.0), _MAX_SECONDS)),
        math.ceil(1000 * min(max(timeout_seconds, 0.0), _MAX_SECONDS)),
    )


def decode_times(body: memoryview) -> tuple[float, float]:
    """Return `slack_seconds` and `timeout_seconds` from the start of a request frame's body."""
    if len(body) < ENCODED_TIMES.size:
        raise InputError(f"malformed request: {len(body)} bytes cannot hold its slack and timeout")
    slack_milliseconds, timeout_milliseconds = ENCODED_TIMES.unpack_from(body)
    return slack_milliseconds / 1000, timeout_milliseconds / 1000
