"""What the parts of one replica's driver share."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from bodega.raft.interface import StateMachineOpener
from bodega.raft.messages import AnyMessage
from bodega.raft.settings import RaftSettings
from bodega.raft.storage import ReplicaDirectory
from bodega.runtime.disk import Disk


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
