"""Tunables of the tag cache."""

import msgspec


class TagCacheSettings(msgspec.Struct, frozen=True):
    # A chunk is the unit of key reuse. Changing these four values invalidates the cached keys.
    min_chunk_records: int = 256
    chunk_boundary_modulus: int = 1024
    max_chunk_records: int = 4096
    max_chunk_bytes: int = 2 * 2**20
    # A window is whole chunks, tagged in one call. It ends with the chunk that reaches either limit.
    max_window_records: int = 32_768
    max_window_bytes: int = 8 * 2**20
    max_concurrent_windows: int = 4
    distinct_count_partition_records: int = 2**20
