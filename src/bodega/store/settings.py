"""Tunables of the update store ([settings.store])."""

import msgspec


class StoreSettings(msgspec.Struct, frozen=True):
    member_quota_bytes: int = 0  # 0 for 8 GiB, or four updates if that is more.
    min_free_bytes: int = 2**30  # What updates leave free beside the next version; see space_limits.py.
    # New updates are refused while this much is accepted but not yet aggregated.
    max_pending_update_count: int = 200_000
    max_pending_bytes: int = 0  # 0 for 64 GiB, or 64 updates if that is more.
    chunk_cache_bytes: int = 0  # For downloads. 0 for this store's share of an eighth of the machine's RAM.
    segment_bytes: int = 16 * 2**20
    commit_interval_seconds: float = 0.03  # The longest delay between fsyncs of the log.
    upload_memory_bytes: int = 256 * 2**20  # For unfinished uploads: 20 KiB each, and 25 bytes per tensor.
    partial_timeout_seconds: float = 300.0
    collection_interval_seconds: float = 1.0
    # A blob that was accepted with two copies gets a third if it is still needed after this long.
    third_copy_delay_seconds: float = 10.0
    # The delay for an update of several chunks, for as long as its receipt stores confirm their copies.
    # 300 saves up to one of its three copies. It is off because two disks that fail together would lose more
    # updates; turn it on if the links between stores limit the run (journal/store-disk-path.md).
    confirmed_third_copy_delay_seconds: float = 0.0
    # A superseded model version is kept this long, and for as long as members keep downloading it.
    model_retention_seconds: float = 5.0
    scrub_interval_seconds: float = 30.0  # Between passes, which skip most old files; see scrub_schedule.py.
    scrub_bytes_per_second: int = 32 * 2**20
