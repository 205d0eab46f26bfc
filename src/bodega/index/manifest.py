"""The tunables of an index and the description of its files."""

import enum
from typing import Annotated

import msgspec

FORMAT_VERSION = 1


class IndexKind(enum.Enum):
    DONE = "done"  # Exact tags. The caller adds a tag at most once.
    REGISTRANTS = "holders"  # 56-bit fingerprints. See registrant_values.py.

    @property
    def max_value(self) -> int:
        return 2**17 - 1 if self is IndexKind.REGISTRANTS else 2**63 - 1


class IndexSettings(msgspec.Struct, frozen=True):
    # Tier 0 holds the runs with fewer than `tier_base_entry_count` entries, and each further tier
    # runs that are `merge_fan_in` times larger. A tier is merged when it has `merge_fan_in` runs.
    # From `large_run_entry_count` on, both numbers are 2.
    merge_fan_in: Annotated[int, msgspec.Meta(ge=2)] = 8
    tier_base_entry_count: Annotated[int, msgspec.Meta(ge=1)] = 2**20
    # A flush waits for merges while the index has more runs than this.
    max_run_count: int = 40
    # Entries that a flush, merge or scrub handles per call into a worker thread.
    step_entry_count: int = 2**17
    # A flush, merge or prefetch waits for the scheduler for up to three times this, times a step's duration.
    step_pause_ratio: float = 1.0
    # Bounds the dirty pages that an fsync of the Raft log may have to wait for.
    sync_interval_bytes: int = 32 * 2**20
    # Unless an index caches its buckets, those of a run of this size are written past the page cache, and
    # leave it once they are merged. That leaves the cache to leaders, and saves a copy and page faults.
    eviction_entry_count: int = 2**19
    scrub_interval_seconds: float = 10.0  # Between steps: one pass over a billion entries per day.
    # Entries per 64-byte filter line. Every run adds its false positives to a lookup, so small
    # runs, which cost little memory, get the more accurate filter.
    small_run_bucket_size: int = 32
    large_run_bucket_size: int = 48
    large_run_entry_count: int = 2**26
    # Filter bytes read per step. `enable_lookups` waits for one step; maintenance does the rest.
    filter_step_bytes: int = 16 * 2**20
    # A lookup waits for the filters if that takes fewer bytes than this per line that it would read instead.
    sequential_bytes_per_read: int = 32 * 2**10
    prefetch_step_bytes: int = 2**20  # The reads of lookups queue behind one step.
    # Lookups that read the disk at once. More only lengthen the queue that the Raft log's writes wait in.
    max_read_batch_count: int = 4
    # Read uncached buckets with O_DIRECT and Linux AIO, which saves about a quarter of their CPU time.
    # Off because such reads never warm the page cache, and not every file system supports them. Turn
    # it on when the runs are many times larger than the RAM. It also turns the prefetch of buckets off.
    # See journal/index-cold-reads.md.
    direct_reads: bool = False


class RunDescriptor(msgspec.Struct, frozen=True):
    number: int
    entry_count: int
    bucket_count: int
    value_bytes: int


class IndexManifest(msgspec.Struct, frozen=True):
    format_version: int
    kind: IndexKind
    seed: int
    generation: int  # Increases with each flush.
    runs: tuple[RunDescriptor, ...]

    @property
    def file_names(self) -> list[str]:
        return [format_run_name(self.kind, run.number) for run in self.runs]


def format_run_name(kind: IndexKind, number: int) -> str:
    return f"{kind.value}-{number:08d}.run"
