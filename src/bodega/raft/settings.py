"""Tunables of the Raft layer. Timeouts count ticks, so a paused process does not see them expire."""

import msgspec

from bodega.protocol.timeouts import ELECTION_TIMEOUT_SECONDS

KIB = 1 << 10
MIB = 1 << 20
MAX_PAYLOAD_BYTES = 8 * MIB
MAX_COMMAND_BYTES = 4 * MIB


class RaftSettings(msgspec.Struct, frozen=True, kw_only=True):
    tick_seconds: float = 0.1
    heartbeat_ticks: int = 2
    election_ticks: int = round(ELECTION_TIMEOUT_SECONDS / tick_seconds)
    # A replica whose log write takes this long does not become leader. A leader hands over once its write
    # has taken this much longer than the group's load explains.
    disk_stall_ticks: int = 10
    # The preferred leader gets leadership after it has been caught up for this long.
    preferred_leader_ticks: int = 30
    # For a follower that is silent for this long, the log is kept only while it is smaller than a snapshot.
    follower_retention_ticks: int = 3000

    # Followers that a majority does not need get their entries in batches this far apart, or once a commit
    # has taken `hedge_seconds`. With 0 every follower gets them at once; see journal/raft-cost.md.
    max_deferral_ticks: int = 5
    hedge_seconds: float = 0.005  # Up to 8 times as long while hedges do not speed up the commits.

    max_append_bytes: int = 1 * MIB
    max_in_flight_bytes: int = 8 * MIB
    # Proposals are refused while this many bytes are uncommitted or unapplied.
    max_uncommitted_bytes: int = 32 * MIB
    # Bytes applied per event loop iteration.
    max_apply_bytes: int = 1 * MIB
    # The most durable entries that a replica keeps in memory; older ones are read back from the segments.
    entry_cache_bytes: int = 8 * MIB

    segment_bytes: int = 16 * MIB
    # A restart reads every frame, so these two bound its time for a log of small commands.
    segment_frame_count: int = 4096
    min_retained_entry_count: int = 16384
    # Compacted segments kept for reuse: overwriting needs no allocation, so a sync costs less.
    spare_segment_count: int = 4
    # Log kept although a checkpoint covers it: always, and for a follower that is catching up.
    min_retained_log_bytes: int = 64 * MIB
    max_retained_log_bytes: int = 16384 * MIB

    snapshot_chunk_bytes: int = 512 * KIB
    snapshot_bytes_per_second: int = 256 * MIB
    snapshot_retry_seconds: float = 1.0

    # Delay before another attempt after a full disk or a stopped replica.
    retry_seconds: float = 1.0
