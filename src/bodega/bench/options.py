"""What the user chooses about a benchmark run."""

import os

import msgspec

from bodega.client.settings import ClientSettings
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Aggregation

_MAX_WORKER_COUNT = 6
_MAX_DEFAULT_TENSOR_COUNT = 300  # As many as a transformer of 8 billion parameters has.
_RECORDS_PER_PARAMETER = 15_000 / 168e6  # Of a task at the target size.


class ModelOptions(msgspec.Struct, frozen=True):
    """Of the model scenario."""

    parameter_count: int = 12_000_000
    tensor_count: int | None = None  # Default: one per million parameters, up to a limit.
    active_member_count: int = 64  # The other sessions only keep a task open.
    task_seconds: float = 0.25  # Of the median member.
    link_megabits: tuple[float, float] | None = None  # Each member's upload and download per second.
    overlaps_uploads: bool = False
    auto_mark: bool = True  # False as with the PyTorch connector, whose tasks' ends are not predicted.
    round_count: float = 1.0  # The measurement lasts for at least this many updates per session.
    task_record_count: int | None = None  # Default: in proportion to `parameter_count`.

    @property
    def records_per_task(self) -> int:
        default_count = min(max(100, round(self.parameter_count * _RECORDS_PER_PARAMETER)), 15_000)
        return self.task_record_count or default_count

    def get_tensor_count(self) -> int:
        return self.tensor_count or min(max(1, self.parameter_count // 10**6), _MAX_DEFAULT_TENSOR_COUNT)


class OutageOptions(msgspec.Struct, frozen=True):
    """Of the outage scenario."""

    survivor_count: int | None = None  # Default: half of the sessions.
    waiting_record_count: int = 300  # Of a victim's records, those that survivors have too.
    live_holder_count: int = 1  # Of each of those.
    dead_holder_count: int = 2  # Of each shared record.
    kills_server: bool = False


class BenchOptions(msgspec.Struct, frozen=True):
    claim_size: int = 1000
    update_size: int = 10_000
    shared_fraction: float = 1 / 3
    register: bool = False
    duration_seconds: float = 12.0
    session_count: int | None = None  # Default: the scenario's own.
    server_count: int | None = None  # Default: the scenario's own.
    zone_count: int | None = None  # Default: the scenario's own.
    load_fraction: float = 0.8  # Of the sustained peak rate, while the failover scenario injects a fault.
    server_cpus: list[int] | None = None  # Default: not pinned.
    client_cpus: list[int] | None = None  # Default: the CPUs that `server_cpus` leaves, if any.
    shard_count: int | None = None  # Default: one per registry process.
    registry_process_count: int | None = None  # Per node, unless `server_cpus` decides it.
    directory: str | None = None  # Where to create the cluster. Default: the temporary directory.
    settings: dict[str, dict[str, object]] = {}  # Overrides of the servers' settings.
    client: ClientSettings = ClientSettings()  # Of the clients that race, take over or join.
    lease_seconds: float = 30.0
    aggregation: Aggregation = Aggregation.SUM
    crowd_shape: str = "large-corpora"  # A key of CROWD_SHAPES.
    mirror_load: str = "equal"  # A key of MIRROR_LOADS.
    record_count: int | None = None  # Of each member of the crowd. Default: the shape's.
    model: ModelOptions = ModelOptions()
    outage: OutageOptions = OutageOptions()
    cases: tuple[str, ...] = ()  # Of the slow-server scenario; see `parse_case`. Default: its own list.
    name_prefix: str = "bodega"  # Of the network namespaces and cgroups of the slow-server scenario.
    seed: int = 0
    preload_count: int = 0  # Tags that are done before the cluster starts.
    preload_hit_fraction: float = 0.25  # Of the occurrences; they replace those of shared records.
    preload_directory: str | None = None  # Keeps the preloaded runs for later clusters on its file system.

    def choose_client_cpus(self) -> list[int] | None:
        if self.client_cpus is not None or self.server_cpus is None:
            return self.client_cpus
        return sorted(os.sched_getaffinity(0) - set(self.server_cpus)) or None

    def choose_worker_count(self, max_count: int = _MAX_WORKER_COUNT) -> int:
        if self.client_cpus is not None:
            return len(self.client_cpus)
        cpu_count = len(self.choose_client_cpus() or ()) or len(os.sched_getaffinity(0)) // 2
        return min(max(1, cpu_count), max_count)


def parse_cpu_list(text: str) -> list[int]:
    """Parse a list such as `0-5,8`, whose CPUs must be online."""
    cpus: set[int] = set()
    cpu_count = os.cpu_count() or 1
    for part in text.split(","):
        first, separator, last = part.strip().partition("-")
        last = last if separator else first
        if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last) < cpu_count):
            raise InputError(f"{text!r} is not a list of CPUs from 0 to {cpu_count - 1}, such as 0-1,3")
        cpus.update(range(int(first), int(last) + 1))
    return sorted(cpus)
