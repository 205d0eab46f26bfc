"""Measures a process's disk and its links to other servers, so that `bodega status` can name a slow node."""

import asyncio
import collections
import contextlib
import os
import socket
import struct
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TypeAlias

from bodega.node.server import ServerProcess
from bodega.protocol.identity import Role

_INTERVAL_SECONDS = 4.0
_SAMPLE_COUNT = 3
_MIN_SEGMENT_COUNT = 50  # Fewer give no meaningful fraction.
_TCP_INFO = struct.Struct("100xI52xI")  # Linux's tcp_info: tcpi_total_retrans and tcpi_data_segs_out.

_SegmentCounts: TypeAlias = dict[asyncio.Transport, tuple[int, ...]]  # Retransmitted; sent, those included.


async def run_host_probe(server: ServerProcess) -> None:
    """Keep `server.host_metrics` up to date until cancelled. They cover `_SAMPLE_COUNT` intervals."""
    sync_samples: collections.deque[float] = collections.deque(maxlen=_SAMPLE_COUNT)
    tcp_samples: collections.deque[_SegmentCounts] = collections.deque(maxlen=_SAMPLE_COUNT + 1)
    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        with contextlib.suppress(OSError):  # The service itself reports a full or failing disk.
            sync_samples.append(await asyncio.to_thread(_measure_sync_seconds, server.context.data_directory))
            if len(sync_samples) == _SAMPLE_COUNT:
                server.host_metrics["disk_sync_seconds"] = min(sync_samples)  # One slow sync is normal.
        tcp_samples.append(read_segment_counts(_list_server_transports(server)))
        resent_count, sent_count = (
            sum(
                counts[field] - tcp_samples[0].get(key, (0, 0))[field]
                for key, counts in tcp_samples[-1].items()
            )
            for field in range(2)
        )
        server.host_metrics["tcp_retransmitted_fraction"] = resent_count / max(sent_count, _MIN_SEGMENT_COUNT)


def read_segment_counts(transports: Iterable[asyncio.Transport]) -> _SegmentCounts:
    counts = {}
    for transport in transports:
        with contextlib.suppress(OSError, struct.error):
            if tcp_socket := transport.get_extra_info("socket"):
                info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                counts[transport] = _TCP_INFO.unpack(info)
    return counts


def _list_server_transports(server: ServerProcess) -> list[asyncio.Transport]:
    """The machine's own counters would not do: local traffic dilutes them, and members' links raise them."""
    node = server.info.node
    outgoing = [channel for channel in server.context.router.list_channels() if channel.process.node != node]
    incoming = [
        connection
        for connection in server.rpc_server.connections
        if connection.peer.role in (Role.NODE, Role.GATEWAY) and connection.peer.name != node
    ]
    return [c.transport for c in (*outgoing, *incoming) if c.transport and not c.transport.is_closing()]


def _measure_sync_seconds(directory: Path) -> float:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as probe_file:
        start_time = time.monotonic()
        probe_file.write(bytes(512))
        os.fsync(probe_file.fileno())
        return time.monotonic() - start_time
