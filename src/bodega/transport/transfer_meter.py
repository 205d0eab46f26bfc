"""Counts the blob bytes that cross between two nodes, by purpose and by whether they leave their zone.

The process that requests or relays a transfer counts it, so a sum over all processes has each byte once.
"""

import enum
import threading
from collections.abc import Callable

from bodega.protocol.topology import ProcessInfo, Topology


class TransferPurpose(enum.StrEnum):
    UPDATE_REPLICA = "update_replica"  # Includes third copies and repairs.
    MODEL_REPLICA = "model_replica"  # The same for the blobs of a version.
    FOLD_READ = "fold_read"
    CACHE_FILL = "cache_fill"
    RELAYED_DOWNLOAD = "relayed_download"
    RELAYED_UPLOAD = "relayed_upload"


# By purpose, and by whether the bytes leave their zone.
METRIC_NAMES = {
    (purpose, leaves_zone): f"{purpose}_bytes_{'between_zones' if leaves_zone else 'within_zone'}_total"
    for purpose in TransferPurpose
    for leaves_zone in (False, True)
}


def get_replica_purpose(blob_name: str) -> TransferPurpose:
    is_update = blob_name.startswith("update.")
    return TransferPurpose.UPDATE_REPLICA if is_update else TransferPurpose.MODEL_REPLICA


class TransferMeter:
    def __init__(self, get_topology: Callable[[], Topology]) -> None:
        self.own_process: ProcessInfo | None = None  # Without it, as on a member, nothing is counted.
        self.observe_bytes: Callable[[int], None] = lambda _: None
        self._get_topology = get_topology
        self._lock = threading.Lock()
        self._byte_counts = dict.fromkeys(METRIC_NAMES, 0)

    def record_bytes(self, purpose: TransferPurpose, store: str, byte_count: int) -> None:
        """Count bytes to or from `store`, in any thread."""
        own_process, process = self.own_process, self._get_topology().processes.get(store)
        if own_process is not None and process is not None and process.node != own_process.node:
            with self._lock:
                self._byte_counts[purpose, process.zone != own_process.zone] += byte_count
            self.observe_bytes(byte_count)

    def record_relayed_bytes(self, store: str, is_download: bool, byte_count: int) -> None:
        purpose = TransferPurpose.RELAYED_DOWNLOAD if is_download else TransferPurpose.RELAYED_UPLOAD
        self.record_bytes(purpose, store, byte_count)

    def get_metrics(self) -> dict[str, float]:
        return {METRIC_NAMES[key]: count for key, count in self._byte_counts.items() if count}
