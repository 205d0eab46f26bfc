"""How much disk space each kind of write must leave free (journal/disk-reserve.md).

Only the publication of a checkpoint frees updates, so every other write leaves room for the next one. That
reserve also covers an outage, unless the disk is *undersized*: too small for that reserve and the versions.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from bodega.protocol.config import NodeConfig
from bodega.protocol.limits import MIN_RETAINED_COUNT, MIN_UNDERSIZED_RETAINED_COUNT
from bodega.protocol.model.blob_sizes import (
    estimate_retained_bytes,
    estimate_update_bytes,
    estimate_version_bytes,
)
from bodega.protocol.model.encodings import get_upload_encoding
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.topology import ProcessRole, Topology
from bodega.store.settings import StoreSettings
from bodega.store.version_share import MIN_COPY_COUNT, compute_healthy_share, compute_version_share

_UPDATE_ROOM_FRACTION = 0.25  # Of a checkpoint. With 4,000 members, that holds the updates of five versions.


class StoreUsage(NamedTuple):
    free_byte_count: int  # Of the disk, which the stores of a host share.
    stored_byte_count: int
    retained_byte_count: int  # Of those, for the newest version and the retained ones.
    unpublished_byte_count: int  # For the next version.
    retained_count: int  # Of versions, with the newest checkpoint.


class _Shares(NamedTuple):
    outage: float
    healthy: float
    restored: float  # Like `healthy`, once the lost stores have returned.
    store_count: int  # On this host.


class SpaceLimits:
    """The limits, ascending except for `healing_bytes`. The topology decides this disk's share."""

    def __init__(self, config: NodeConfig, get_topology: Callable[[], Topology]) -> None:
        self.max_update_bytes = self.update_byte_count = estimate_update_bytes(
            config.model_schema, get_upload_encoding(config.manifest)
        )
        self.is_undersized = False
        self.missing_quota_bytes = 0  # For this disk's share of the retained versions and the next one.
        self._version_limit_bytes = math.inf
        self._was_large_enough = False
        self._version_byte_count = estimate_version_bytes(config.model_schema, config.manifest)
        self._retained_bytes = estimate_retained_bytes(config.model_schema, config.manifest)
        slice_fraction = 1 / len(ModelLayout(config.model_schema).slices)
        self._blob_bytes = slice_fraction * max(self._retained_bytes.state, self._retained_bytes.weights)
        self._min_free_bytes = config.get_settings("store", StoreSettings).min_free_bytes
        self._get_topology = get_topology
        self._node = config.name
        self._cached_shares: tuple[Topology | None, _Shares] = None, _Shares(0.0, 0.0, 0.0, 1)
        self._unused_quota_bytes = 0

    def record_update_size(self, byte_count: int) -> None:
        """A sampled update has as little as a thirty-second of `max_update_bytes`."""
        self.update_byte_count = min(byte_count, self.max_update_bytes)

    def record_usage(self, usage: StoreUsage) -> None:
        """An undersized disk has a quota for versions, and reserves what they do not use yet.

        So a store that has few slices of the newest version reserves more than its share, and updates
        cannot take the room that the stores with many slices lack. If the larger quota after an outage
        exceeds the disk, the earlier one stays: no checkpoint fits then, but logged versions can continue.
        """
        shares, version_bytes = self._shares, self._version_byte_count
        capacity_bytes = usage.free_byte_count + shares.store_count * usage.stored_byte_count
        unretained_bytes = capacity_bytes - shares.store_count * usage.retained_byte_count
        self._record_size_class(usage, unretained_bytes)
        copy_bytes = self._retained_bytes.count_bytes(
            max(usage.retained_count, MIN_UNDERSIZED_RETAINED_COUNT)
        )
        required_bytes = shares.healthy * (version_bytes + copy_bytes) + 2 * self.update_byte_count
        share = shares.healthy if capacity_bytes >= self._min_free_bytes + required_bytes else shares.restored
        self._record_version_limit(capacity_bytes, share, copy_bytes)
        min_bytes = round(share * version_bytes)
        if self.has_version_limit and shares.store_count == 1:
            # A store may exceed the limit by a blob. The others reserve that, so this one accepts updates.
            min_bytes = min(
                min_bytes, unretained_bytes - self._count_unusable_bytes(0) - self.update_byte_count
            )
        quota_bytes = round(share * (version_bytes + copy_bytes))
        unused_bytes = max(min_bytes, quota_bytes - shares.store_count * usage.retained_byte_count)
        self._unused_quota_bytes = max(0, unused_bytes - usage.unpublished_byte_count)

    def _record_size_class(self, usage: StoreUsage, unretained_bytes: int) -> None:
        """A disk is also undersized while the copies that it took in an outage displace its reserve.

        On a shared disk, a store with many blobs overestimates the capacity. The ledger would then retain
        more versions for ever, so only this store's own bytes count to prove that the disk is large enough.
        """
        shares = self._shares
        store_count = shares.store_count if self._was_large_enough else 1
        capacity_bytes = usage.free_byte_count + store_count * usage.stored_byte_count
        required_bytes = self._outage_bytes + shares.healthy * self._retained_bytes.count_bytes(
            MIN_RETAINED_COUNT
        )
        self._was_large_enough = capacity_bytes >= self._min_free_bytes + required_bytes
        has_reserve = unretained_bytes >= self._count_unusable_bytes(self._outage_bytes)
        self.is_undersized = not (self._was_large_enough and has_reserve)

    def _record_version_limit(self, capacity_bytes: int, share: float, copy_bytes: int) -> None:
        """Limit the fraction of a version that an undersized disk takes, so that it keeps its reserve.

        Nothing moves published copies, so stores that lacked their reserve after an outage would refuse
        updates for ever. `copy_bytes` is the size of one copy of all retained versions.
        """
        shares = self._shares
        usable_bytes = capacity_bytes - self._count_unusable_bytes(round(share * self._version_byte_count))
        can_exceed_share = share < min(shares.store_count, self._copy_count)
        # Blobs are indivisible, so a disk that holds only a part of them may waste the room of one.
        required_bytes = share * copy_bytes + can_exceed_share * self._blob_bytes
        self.missing_quota_bytes = max(0, round(required_bytes) - usable_bytes)
        self._version_limit_bytes = math.inf
        if self.is_undersized and can_exceed_share:
            fraction = max(share, usable_bytes / copy_bytes)
            self._version_limit_bytes = fraction * self._version_byte_count / shares.store_count

    @property
    def has_version_limit(self) -> bool:
        return self._version_limit_bytes < math.inf

    def exceeds_version_limit(self, stored_byte_count: int, new_byte_count: int) -> bool:
        """A store always takes its share, even if the last blob exceeds the limit."""
        shares = self._shares
        has_share = shares.store_count * stored_byte_count >= shares.restored * self._version_byte_count
        return has_share and stored_byte_count + new_byte_count > self._version_limit_bytes

    def lacks_space(self, usage: StoreUsage, byte_count: int) -> bool:
        """Return whether an update would be refused if each store of the host had `byte_count` more."""
        free_byte_count = usage.free_byte_count - self._shares.store_count * byte_count
        return free_byte_count < self.update_bytes + self.update_byte_count

    def count_version_free_bytes(self, usage: StoreUsage) -> int:
        free_byte_count = max(0, usage.free_byte_count - self.model_bytes) // self._shares.store_count
        return round(min(free_byte_count + usage.unpublished_byte_count, self._version_limit_bytes))

    @property
    def model_bytes(self) -> int:
        """For the next version, and for a lost copy of the newest one."""
        return self._min_free_bytes // 4

    @property
    def repair_bytes(self) -> int:
        """For any other lost copy, for the replica of a new update, and for an admitted blob's chunks."""
        return self._min_free_bytes // 2 + self.reserve_bytes

    @property
    def update_bytes(self) -> int:
        return self._compute_update_limit(self.reserve_bytes)

    @property
    def healing_bytes(self) -> int:
        """For the third copy that a lost store had. New updates keep a part of a version's share."""
        room_bytes = round(_UPDATE_ROOM_FRACTION * self.healthy_reserve_bytes)
        return self.update_bytes + room_bytes + self.update_byte_count

    @property
    def third_copy_bytes(self) -> int:
        return self._compute_update_limit(self._outage_bytes) + self._copy_count * self.update_byte_count

    @property
    def retention_bytes(self) -> int:
        """Below this, the ledger stops raising the number of retained versions, and keeps no closed segment.

        Further versions may be retained before the ledger has the report.
        """
        return self.third_copy_bytes + self._min_free_bytes // 4 + self._outage_bytes

    @property
    def reserve_bytes(self) -> int:
        return min(self._outage_bytes, self._unused_quota_bytes) if self.is_undersized else self._outage_bytes

    @property
    def healthy_reserve_bytes(self) -> int:
        """The disk's share of the next version while every store is up."""
        return round(self._shares.healthy * self._version_byte_count)

    def _count_unusable_bytes(self, reserve_bytes: int) -> int:
        """Return the space that retained versions must leave, so that the store accepts an update."""
        return self._compute_update_limit(reserve_bytes) + self.update_byte_count

    def _compute_update_limit(self, reserve_bytes: int) -> int:
        return max(
            self._min_free_bytes + min(self._version_byte_count, reserve_bytes),
            self._min_free_bytes // 2 + reserve_bytes + self.update_byte_count,
        )

    @property
    def _outage_bytes(self) -> int:
        return round(self._shares.outage * self._version_byte_count)

    @property
    def _shares(self) -> _Shares:
        if (topology := self._get_topology()) is not self._cached_shares[0]:
            node, stores = self._node, topology.node_stores.get(self._node) or [""]
            retiring_stores = [name for name in topology.retiring_stores if name not in topology.lost_stores]
            restored_topology = msgspec.structs.replace(topology, retiring_stores=retiring_stores)
            self._cached_shares = (
                topology,
                _Shares(
                    compute_version_share(topology, node),
                    share := compute_healthy_share(topology, node),
                    min(share, compute_healthy_share(restored_topology, node)),
                    topology.count_host_processes(stores[0], ProcessRole.STORE),
                ),
            )
        return self._cached_shares[1]

    @property
    def _copy_count(self) -> int:
        return max(MIN_COPY_COUNT, self._get_topology().blob_quorum_size)


def compute_upload_reserve_bytes(config: NodeConfig) -> int:
    """Return the free space with which a store accepts updates and all of their copies."""
    return SpaceLimits(config, lambda: config.topology).third_copy_bytes
