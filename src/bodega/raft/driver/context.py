"""What the parts of one replica's driver share."""

import random
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.raft.interface import StateMachineOpener
from bodega.raft.messages import AnyMessage
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk


@dataclass(slots=True)
class SnapshotLink:
    """The snapshots that a process receives from one peer. They share a connection."""

    transfer_count: int = 0
    chunk_count: int = 0  # Received so far.


@dataclass(frozen=True, slots=True)
class ReplicaContext:
    name: str
    group: str
    directory: ReplicaDirectory
    disk: Disk
    random: random.Random
    settings: RaftSettings
    open_state_machine: StateMachineOpener
    send_message: Callable[[str, AnyMessage], None]  # Takes the peer first.
    # Schedules one call of the replica's `flush`.
    request_flush: Callable[[], None]
    snapshot_links: defaultdict[str, SnapshotLink] = field(default_factory=lambda: defaultdict(SnapshotLink))
    get_cluster_version: Callable[[], int] = lambda: LATEST_CLUSTER_VERSION
