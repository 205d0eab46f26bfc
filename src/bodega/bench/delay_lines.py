"""Delays Ethernet frames between pairs of TAP devices, because not every kernel has `netem`."""

import collections
import contextlib
import fcntl
import math
import multiprocessing
import os
import select
import struct
import time
from collections.abc import Iterator

# From linux/if_tun.h. With a virtio header and offloads, one frame carries up to 64 KiB of a TCP stream.
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_TAP_FLAGS = 0x0002 | 0x1000 | 0x4000  # IFF_TAP, IFF_NO_PI and IFF_VNET_HDR.
_OFFLOAD_FLAGS = 0x01 | 0x02  # TUN_F_CSUM and TUN_F_TSO4.
_MAX_FRAME_BYTES = 2**17


def open_tap_device(name: str) -> int:
    """Create the device in the calling thread's network namespace. It exists until the descriptor closes."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _TAP_FLAGS))
    fcntl.ioctl(descriptor, _TUNSETOFFLOAD, _OFFLOAD_FLAGS)
    return descriptor


@contextlib.contextmanager
def run_delay_line(descriptors: tuple[int, int], delay_seconds: float) -> Iterator[None]:
    """Pass each frame of one device to the other after `delay_seconds`, in a process of its own."""
    process = multiprocessing.get_context("fork").Process(
        target=_forward_frames, args=(descriptors, delay_seconds), daemon=True
    )
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def _forward_frames(descriptors: tuple[int, int], delay_seconds: float) -> None:
    destinations = dict(zip(descriptors, reversed(descriptors), strict=True))
    frames: collections.deque[tuple[float, int, bytes]] = collections.deque()
    while True:
        timeout_seconds = max(0.0, frames[0][0] - time.monotonic()) if frames else None
        for source in select.select(descriptors, [], [], timeout_seconds)[0]:
            frames.append(
                (time.monotonic() + delay_seconds, destinations[source], os.read(source, _MAX_FRAME_BYTES))
            )
        while (frames[0][0] if frames else math.inf) <= time.monotonic():
            os.write(*frames.popleft()[1:])
