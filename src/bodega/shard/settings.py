"""Tunables of a shard: the `[settings.shard]` section of a node's configuration."""

import msgspec


class ShardSettings(msgspec.Struct, frozen=True):
    # Per shard. A claim counts with all of its tags, and at least 16, until it ends.
    max_open_tags_per_member: int = 8_000_000
    min_free_disk_bytes: int = 512 * 2**20  # Below this, new claims and registrations are refused.
    # For all replicas of a registry process together; see memory_budget.py. With 0, the registry processes of
    # a machine share two thirds of its RAM.
    memory_bytes: int = 0
    # Bounds the log that a restart replays. A replica saves earlier if its share of `memory_bytes` is full.
    checkpoint_log_bytes: int = 32 * 2**20
    # Each replica varies both sizes by up to this fraction. All shards grow at the same rate, so otherwise
    # they all flush and merge at once, which starves the event loops (journal/scale-latency.md).
    checkpoint_spread: float = 0.3
    # A checkpoint frees the memtables after this long without a new entry, and a merge's inputs within it.
    idle_checkpoint_seconds: float = 60.0
    slice_tag_count: int = 16_384  # Claim table work between two yields to the event loop.
    readiness_timeout_seconds: float = 1.0  # Wait for an unknown session; 4 times this for a claim table.

    # Concurrent claims form one batch per interval, or sooner once it is full. Slow rounds double it at most.
    batch_interval_seconds: float = 0.008

    # Freed tags are listed for this long. Those beyond the newest `max_retained_freed_tags` stay only for as
    # long as a live member needs to read them; see expiry_log.py.
    freed_tag_retention_seconds: float = 120.0
    max_retained_freed_tags: int = 2**24
    # If an expiry of all open claims could make a process read this much of its indexes, its leaders read the
    # registrants of new claims at this interval instead; see holder_cache.py.
    max_takeover_read_bytes: int = 4 * 2**30
    holder_read_interval_seconds: float = 10.0
