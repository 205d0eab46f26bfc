"""Tunables of the tag cache."""

import msgspec


class TagCacheSettings(msgspec.Struct, frozen=True):
    # A chunk is the unit of key reuse. A record weighs 1, plus 1 per 512 bytes of text.
    # Changing these three values makes the cached keys unusable.
    min_chunk_weight: int = 256
    chunk_boundary_modulus: int = 1024
    max_chunk_weight: int = 4096
    # A window is whole chunks, tagged in one call. It ends with the chunk that reaches either limit.
    max_window_records: int = 32_768
    max_window_bytes: int = 8 * 2**20
    max_concurrent_windows: int = 4
    # Another client's lock on a chunk is passed over after this time without a heartbeat.
    # It doubles with each attempt.
    peer_timeout_seconds: float = 20.0
    max_resident_entries: int = 2**21  # 32 bytes each.
    distinct_count_partition_records: int = 2**20
