"""How much disk space each kind of write must leave free.

Only the publication of a version frees updates, so every other write leaves room for the next version.
"""

from collections.abc import Callable

from bodega.protocol.config import NodeConfig
from bodega.protocol.model.blob_sizes import estimate_update_bytes, estimate_version_bytes
from bodega.protocol.model.encodings import get_upload_encoding
from bodega.protocol.topology import Topology
from bodega.store.settings import StoreSettings
from bodega.store.version_share import MIN_COPY_COUNT, compute_version_share


class SpaceLimits:
    """The limits, in ascending order. The topology decides this disk's share of a version."""

    def __init__(self, config: NodeConfig, get_topology: Callable[[], Topology]) -> None:
        self.update_byte_count = estimate_update_bytes(
            config.model_schema, get_upload_encoding(config.manifest)
        )
        self._version_byte_count = estimate_version_bytes(config.model_schema, config.manifest)
        self._min_free_bytes = config.get_settings("store", StoreSettings).min_free_bytes
        self._get_topology = get_topology
        self._node = config.name
        self._version_share: tuple[Topology | None, float] = None, 0.0

    @property
    def model_bytes(self) -> int:
        """For the next version, and for a lost copy of the newest one."""
        return self._min_free_bytes // 4

    @property
    def repair_bytes(self) -> int:
        """For any other lost copy, for the replica of a new update, and for an admitted blob's chunks."""
        return self._min_free_bytes // 2 + self._version_share_bytes

    @property
    def update_bytes(self) -> int:
        return max(
            self._min_free_bytes + min(self._version_byte_count, self._version_share_bytes),
            self.repair_bytes + self.update_byte_count,
        )

    @property
    def third_copy_bytes(self) -> int:
        return self.update_bytes + self._copy_count * self.update_byte_count

    @property
    def retention_bytes(self) -> int:
        """Below this, the ledger stops raising the number of retained versions.

        Further versions may be retained before the ledger has the report.
        """
        return self.third_copy_bytes + self._min_free_bytes // 4 + self._version_share_bytes

    @property
    def _version_share_bytes(self) -> int:
        if (topology := self._get_topology()) is not self._version_share[0]:
            self._version_share = topology, compute_version_share(topology, self._node)
        return round(self._version_share[1] * self._version_byte_count)

    @property
    def _copy_count(self) -> int:
        return max(MIN_COPY_COUNT, self._get_topology().blob_quorum_size)


def compute_upload_reserve_bytes(config: NodeConfig) -> int:
    """Return the free space with which a store accepts updates and all of their copies."""
    return SpaceLimits(config, lambda: config.topology).third_copy_bytes
