"""What a server process reports about its own health, and the requests that check a peer."""

import enum

import msgspec

from bodega.protocol.identity import Role
from bodega.protocol.request import GATEWAYS, NODES, Request


class Defect(enum.StrEnum):
    """Why a process that still answers should be used only if no other can do its work."""

    SLOW_DISK = "slow_disk"  # Like the next one, it applies to every process of the node.
    PACKET_LOSS = "packet_loss"
    # A gateway is cut off from a leader or from all stores, or any other process is drained. A drain has
    # no value of its own, because clients cannot decode an unknown one.
    NO_ROUTE = "no_route"


class HealthReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """Also the body of a HEALTH frame, which a process sends to its peers after each change."""

    defects: tuple[Defect, ...] = ()
    suspects: tuple[str, ...] = ()  # From a gateway: the stores to avoid.
    # Of a gateway, within 256 or a quarter. With a defect, it is exact in the answer to a member's ping.
    connection_count: int = 0


class Ping(Request[HealthReport]):
    """Every process answers it at once."""

    roles = frozenset(Role)


class GetSyncSeconds(Request[float]):
    """Return the longest of the recent probes of the process's disk, the running one included."""

    roles = NODES


class FindLeaders(Request[dict[str, str]]):
    """Return the leader of each of `groups` whose heartbeats this registry process still receives."""

    roles = GATEWAYS
    groups: list[str]
