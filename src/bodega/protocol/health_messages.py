"""What a server process reports about its own health, and the requests that check a peer."""

import enum
from typing import Annotated

import msgspec

from bodega.protocol.identity import Role
from bodega.protocol.request import GATEWAYS, NODES, Request


class Defect(enum.StrEnum):
    """Why a process that still answers should be used only if no other can do its work."""

    SLOW_DISK = "slow_disk"  # Like the next one, it applies to every process of the node.
    PACKET_LOSS = "packet_loss"  # Also reported after AvoidNode, whatever the cause.
    # A gateway is cut off from a leader or from all stores, or any other process is drained. A drain has
    # no value of its own, because clients cannot decode an unknown one.
    NO_ROUTE = "no_route"


class HealthReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """Also the body of a HEALTH frame, which a process sends to its peers after each change."""

    defects: tuple[Defect, ...] = ()
    suspects: tuple[str, ...] = ()  # From a gateway: the stores to avoid.
    # Of a gateway, within 256 or a quarter. With a defect, it is exact in the answer to a member's ping.
    connection_count: int = 0
    # A store makes members' transfers wait for their turn, or any store of a gateway does. The cluster is
    # then overloaded, so repeating a slow read elsewhere only adds load.
    is_pacing: bool = False


class Ping(Request[HealthReport]):
    """Every process answers it at once."""

    roles = frozenset(Role)


class GetSyncSeconds(Request[float]):
    """Return the longest of the recent probes of the process's disk, the running one included."""

    roles = NODES


class Resource(enum.StrEnum):
    LINK = "link"  # Includes the CPU time that a transfer needs.
    DISK = "disk"


class Slowdown(msgspec.Struct, frozen=True):
    resource: Resource
    bytes_per_second: float
    reference_bytes_per_second: float


# The names under which a store reports the two rates of its node's Slowdown.
SLOWDOWN_METRICS = {
    resource: (f"slow_{resource}_bytes_per_second", f"reference_{resource}_bytes_per_second")
    for resource in Resource
}


class ReportLag(Request[None]):
    """Tell a store that a call to its node is overdue. This and the next five need cluster version 6."""

    roles = NODES
    store: str  # The one to test, on the same node.


class CompareStores(Request[Slowdown | None]):
    """Time the same work at two other stores. Return None unless `reference` is `min_ratio` times as fast."""

    roles = NODES
    store: str
    reference: str
    step_counts: dict[Resource, int]  # In MiB. The first resource that is slow ends the comparison.
    min_ratio: float
    timeout_seconds: float  # Of each measurement.


class EchoBytes(Request[bytes]):
    roles = NODES
    data: bytes


class WriteBytes(Request[float]):
    """Write 1 MiB to a temporary file, and sync it. Return the seconds that it took."""

    roles = NODES


class AvoidNode(Request[None]):
    """From a store to each process of its node: report a defect for the next `seconds`."""

    roles = NODES
    seconds: Annotated[float, msgspec.Meta(ge=0, le=3600)]


class GetRelayedByteCount(Request[int]):
    """Return how many of members' blob bytes a gateway has relayed to or from other nodes since its start."""

    roles = NODES


class FindLeaders(Request[dict[str, str]]):
    """Return the leader of each of `groups` whose heartbeats this registry process still receives."""

    roles = GATEWAYS
    groups: list[str]
