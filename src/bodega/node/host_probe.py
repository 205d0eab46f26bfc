"""Measures the disk and the network of a process's machine, so that `bodega status` can name a slow node."""

import asyncio
import collections
import contextlib
import os
import tempfile
import time
from pathlib import Path

_INTERVAL_SECONDS = 4.0
_SAMPLE_COUNT = 3
_MIN_SEGMENT_COUNT = 50  # Fewer give no meaningful fraction.
_TCP_COUNTERS_PATH = Path("/proc/net/snmp")


async def run_host_probe(directory: Path, metrics: dict[str, float]) -> None:
    """Keep `metrics` up to date until cancelled. They describe the last `_SAMPLE_COUNT` intervals."""
    sync_samples: collections.deque[float] = collections.deque(maxlen=_SAMPLE_COUNT)
    tcp_samples: collections.deque[tuple[int, int]] = collections.deque(maxlen=_SAMPLE_COUNT + 1)
    while True:
        await asyncio.sleep(_INTERVAL_SECONDS)
        with contextlib.suppress(OSError):  # The service itself reports a full or failing disk.
            sync_samples.append(await asyncio.to_thread(measure_sync_seconds, directory))
            if len(sync_samples) == _SAMPLE_COUNT:
                metrics["disk_sync_seconds"] = min(sync_samples)  # One slow sync is normal under load.
        with contextlib.suppress(OSError):
            tcp_samples.append(parse_tcp_counters(_TCP_COUNTERS_PATH.read_text()))
            sent_count, resent_count = (
                new - old for old, new in zip(tcp_samples[0], tcp_samples[-1], strict=True)
            )
            metrics["tcp_retransmitted_fraction"] = resent_count / max(sent_count, _MIN_SEGMENT_COUNT)


def measure_sync_seconds(directory: Path) -> float:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as probe_file:
        start_time = time.monotonic()
        probe_file.write(bytes(512))
        os.fsync(probe_file.fileno())
        return time.monotonic() - start_time


def parse_tcp_counters(text: str) -> tuple[int, int]:
    """Return how many TCP segments the machine has sent, and how many it has retransmitted."""
    names, values = (line.split() for line in text.splitlines() if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")]), int(values[names.index("RetransSegs")])
