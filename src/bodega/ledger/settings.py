"""Tunables of the ledger."""

import msgspec


class LedgerSettings(msgspec.Struct, frozen=True):
    tick_seconds: float = 0.1  # How often ledger time advances; renewals wait for the next tick.
    max_sessions_per_member: int = 4096
    checkpoint_log_bytes: int = 2 * 2**20
    cached_update_count: int = 32_768  # Saved updates that stay in memory, for the stores to list.
    segment_update_count: int = 65_536  # Fixed for a replica once it has written a segment.
    scrub_interval_seconds: float = 6 * 3600.0
