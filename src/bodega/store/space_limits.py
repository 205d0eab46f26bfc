"""How much disk space each kind of write must leave free.

Only the publication of a version frees updates, so every other write leaves room for the next version.
"""

from typing import NamedTuple

from bodega.protocol.blob_sizes import estimate_update_bytes, estimate_version_bytes
from bodega.protocol.config import NodeConfig
from bodega.store.settings import StoreSettings

_QUORUM_COPY_COUNT = 2  # Both copies of a blob may go to stores that share a disk.


class SpaceLimits(NamedTuple):
    """In ascending order."""

    model_bytes: int  # For the next version, and for a lost copy of the newest one.
    repair_bytes: int  # For any other lost copy, and for the next chunk of a blob that was admitted.
    update_bytes: int
    third_copy_bytes: int
    retention_bytes: int  # Below this, the ledger stops raising the number of retained versions.


def compute_space_limits(
    settings: StoreSettings, update_byte_count: int, version_byte_count: int
) -> SpaceLimits:
    repair_bytes = settings.min_free_bytes // 2 + _QUORUM_COPY_COUNT * version_byte_count
    update_bytes = max(settings.min_free_bytes + version_byte_count, repair_bytes + update_byte_count)
    third_copy_bytes = update_bytes + _QUORUM_COPY_COUNT * update_byte_count
    # Further versions may be retained before the ledger has the report.
    retention_bytes = (
        third_copy_bytes + settings.min_free_bytes // 4 + _QUORUM_COPY_COUNT * version_byte_count
    )
    return SpaceLimits(
        settings.min_free_bytes // 4, repair_bytes, update_bytes, third_copy_bytes, retention_bytes
    )


def compute_upload_reserve_bytes(config: NodeConfig) -> int:
    """Return the free space with which a store accepts updates and all of their copies."""
    return compute_space_limits(
        config.get_settings("store", StoreSettings),
        estimate_update_bytes(config.model_schema, config.manifest.upload_encoding),
        estimate_version_bytes(config.model_schema, config.manifest),
    ).third_copy_bytes
