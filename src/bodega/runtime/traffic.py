"""How many bytes cross a machine's link and a process's disk. A trial adds them to its own."""

import psutil


class TrafficCounters:
    def count_link_bytes(self, is_inbound: bool) -> dict[str, int]:
        """Return the total of each interface. One packet may cross several, as with a tunnel."""
        counters = psutil.net_io_counters(pernic=True)
        return {n: c.bytes_recv if is_inbound else c.bytes_sent for n, c in counters.items() if n != "lo"}

    def count_disk_bytes(self) -> dict[str, int]:
        """Return this process's total in each direction. A throttle limits each by itself."""
        if not hasattr(psutil.Process, "io_counters"):  # The kernel has no I/O accounting.
            return {}
        counters = psutil.Process().io_counters()
        return {"read": counters.read_bytes, "write": counters.write_bytes}
