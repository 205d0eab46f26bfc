"""What a server process reports about its own health, and the requests that check a peer."""

import enum
from typing import Annotated

import msgspec

from bodega.protocol.identity import Role
from bodega.protocol.request import GATEWAYS, NODES, Request


class Defect(enum.StrEnum):
    """Why a process that still answers should be used only if no other can do its work."""

    SLOW_DISK = "slow_disk"  # Like the next one, it applies to every process of the node.
    PACKET_LOSS = "packet_loss"  # The node has failed a trial of any resource.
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
    """What a trial measures, the quickest first. Except for DELAY, a higher value is better."""

    CPU = "cpu"  # In cores, up to 4.
    DELAY = "delay"  # The mean seconds for which a small request stalls, as after a lost packet or a pause.
    DISK = "disk"  # In bytes per second.
    LINK = "link"  # In bytes sent per second. It includes the CPU time that a transfer needs.
    INBOUND_LINK = "inbound_link"  # The same for received bytes.


LINK_RESOURCES = (Resource.LINK, Resource.INBOUND_LINK)


class TrialLength(enum.IntEnum):
    SCREENING = 0  # It is cheap, and can only acquit.
    SHORT = 1  # For the first verdict, which is urgent.
    LONG = 2  # While the node is avoided.


_UNITS = {
    Resource.CPU: "core_count",
    Resource.LINK: "bytes_per_second",
    Resource.INBOUND_LINK: "bytes_per_second",
    Resource.DISK: "bytes_per_second",
    Resource.DELAY: "seconds",
}
# The names under which a slow node reports its own value and that of its peers.
SLOWDOWN_METRICS = {
    resource: (f"slow_{resource}_{unit}", f"reference_{resource}_{unit}") for resource, unit in _UNITS.items()
}
TRIAL_TRANSFER_BYTES = 2**17
TRIAL_WRITE_BYTES = 2**20


class ReportLag(Request[None]):
    """Ask a process for a trial of its node. This and the next five need cluster version 6."""

    roles = NODES | GATEWAYS


class MeasureResource(Request[float]):
    """Return the result of a trial of the receiver's node, in which the caller's node takes no part."""

    roles = NODES | GATEWAYS
    resource: Resource
    length: TrialLength
    target_rate: float = 0.0  # A trial of a link or disk ends early only once it has reached this, too.


class GetCpuSeconds(Request[float]):
    """Return at once the CPU time that the process has used or has waited for."""

    roles = NODES | GATEWAYS


class TransferBytes(Request[bytes]):
    """The reply has TRIAL_TRANSFER_BYTES if `data` is empty, and is empty otherwise."""

    roles = NODES
    data: bytes


class WriteBytes(Request[None]):
    """Make a store write TRIAL_WRITE_BYTES to a temporary file, and sync it."""

    roles = NODES


class AvoidNode(Request[None]):
    """To each process of the caller's node: report a defect for the next `seconds`."""

    roles = NODES | GATEWAYS
    seconds: Annotated[float, msgspec.Meta(ge=0, le=3600)]


class FindLeaders(Request[dict[str, str]]):
    """Return the leader of each of `groups` whose heartbeats this registry process still receives."""

    roles = GATEWAYS
    groups: list[str]
