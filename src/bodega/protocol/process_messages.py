"""Requests that every server process answers by itself."""

from typing import Annotated, Any

import msgspec

from bodega.protocol.identity import Role
from bodega.protocol.latency import LatencyHistogram
from bodega.protocol.limits import MAX_SERVER_FRAME_BYTES
from bodega.protocol.request import EVERYONE, NODES, OPERATORS, Count, Request, WaitSeconds
from bodega.protocol.topology import Topology
from bodega.protocol.versions import CLUSTER_VERSION_4, LATEST_CLUSTER_VERSION, UNREPORTED_RELEASE

MIN_PARTITION_SECONDS = 10.0  # A shorter silence may be an election, a restart or a busy host.


class GetTopology(Request[Topology]):
    roles = EVERYONE | {Role.APPLICANT}


class OfferTopology(Request[None]):
    """The receiver adopts `topology` if its own has a lower version."""

    roles = NODES | OPERATORS
    topology: Topology


class RequestCredit(Request[None]):
    """Answered when the process has room for a bulk request whose encoding has `byte_count` bytes."""

    roles = EVERYONE
    byte_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_SERVER_FRAME_BYTES)]
    shard: Count | None = None  # That of the bulk request, so that a gateway routes both alike.


class GroupStatus(msgspec.Struct):
    replica: dict[str, Any]  # The fields of raft's ReplicaStatus.
    metrics: dict[str, float]


class ProcessStatus(msgspec.Struct):
    pid: int
    cpu_seconds: float
    free_disk_bytes: int
    topology_version: int
    metrics: dict[str, float]  # A name that ends in _total is a counter; the others are gauges.
    groups: dict[str, GroupStatus] = {}
    start_refusals: dict[str, str] = {}  # By process name; see ReportStartRefusal.
    claim_latency: LatencyHistogram | None = None
    topology_digest: int = 0
    uptime_seconds: float = 0.0
    silent_peers: list[str] = []  # They have failed every ping of this process for MIN_PARTITION_SECONDS.
    release: str = UNREPORTED_RELEASE
    max_cluster_version: int = CLUSTER_VERSION_4  # The latest that its release can run.
    cluster_version: int = CLUSTER_VERSION_4  # The latest that it has learned from the ledger.
    is_drained: bool = False
    drain_sequence: int = 0  # Of the last SetDrained.
    # From the ledger's leader, by failed process: the seconds until a spare gets its data.
    replacement_delays: dict[str, float] = {}


class GetProcessStatus(Request[ProcessStatus], omit_defaults=True):
    roles = NODES | OPERATORS
    includes_resource_usage: bool = False  # Counting a gateway's descriptors is too slow for every poll.
    # From the ledger's leader to its successors: for how long each failed process has been failing.
    failure_seconds: dict[str, float] | None = None


class GetNodeSettings(Request[dict[str, dict[str, Any]]]):
    """Return the `[settings.*]` of the process's configuration file."""

    roles = OPERATORS


class PinClusterVersion(Request[None]):
    """Record durably that only a release that supports `version` may start on this process's files."""

    roles = OPERATORS
    version: Annotated[int, msgspec.Meta(le=LATEST_CLUSTER_VERSION)]


class SetDrained(Request[None]):
    """A drained process is used only if no other can do its work. A restart ends the drain.

    A gateway only records it, so that no later drain counts on that gateway.
    """

    roles = OPERATORS
    is_drained: bool
    # One more than the status's `drain_sequence`. The first request with a number applies, and a later one
    # with another `is_drained` gets ConflictError.
    sequence: Count


class DeliverRaftPayload(Request[None]):
    """Sent as a notification."""

    roles = NODES
    payload: bytes


class StateDigest(msgspec.Struct):
    applied_index: int
    digest: bytes


class GetStateDigest(Request[StateDigest]):
    """Read and hash one replica's whole state. Fails with CorruptionError if it is damaged.

    The state is the one at log index `at_index` if the replica gets there during the wait.
    """

    roles = OPERATORS
    group: str
    at_index: Count = 0
    wait_seconds: WaitSeconds = 0.0


class ForceRecovery(Request[None]):
    """Let a restarted replica vote without hearing from `ignored_peers`. It may lose committed entries."""

    roles = OPERATORS
    group: str
    ignored_peers: list[str]
    # Then no history that comes back replaces this one, and the logs may end before the marks.
    accepts_data_loss: bool = False
