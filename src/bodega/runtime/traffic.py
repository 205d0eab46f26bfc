"""How many bytes cross a machine's link and a node's disk. A trial adds them to its own."""

import psutil

from bodega.runtime.process_group import ProcessGroup


class TrafficCounters:
    def __init__(self, processes: ProcessGroup | None = None) -> None:
        self._processes = processes or ProcessGroup()

    def count_link_bytes(self, is_inbound: bool) -> dict[str, int]:
        """Return the total of each interface. One packet may cross several, as with a tunnel."""
        counters = psutil.net_io_counters(pernic=True)
        return {n: c.bytes_recv if is_inbound else c.bytes_sent for n, c in counters.items() if n != "lo"}

    def count_disk_bytes(self) -> dict[str, int]:
        """Return the processes' total in each direction. A throttle limits each by itself."""
        if not hasattr(psutil.Process, "io_counters"):  # The kernel has no I/O accounting.
            return {}
        sum_values = self._processes.sum_values
        return {
            "read": round(sum_values(lambda pid: psutil.Process(pid).io_counters().read_bytes)),
            "write": round(sum_values(lambda pid: psutil.Process(pid).io_counters().write_bytes)),
        }
