"""Which processes exist and which of them hold each group and blob. The ledger keeps the newest copy."""

import enum
import functools
import hashlib
import ipaddress
from collections import Counter
from collections.abc import Iterable

import msgspec
import xxhash

from bodega.protocol.blobs import RETAINED_COPY_COUNT, BlobLocation
from bodega.protocol.versions import CLUSTER_VERSION_4, CLUSTER_VERSION_5

LEDGER_GROUP = "ledger"
BLOB_REPLICA_COUNT = 3
# With two zones, no Raft group survives the loss of either, and requiring both would stop uploads when the
# smaller one is lost. Stores still put a blob in both while they can.
_MIN_INDEPENDENT_ZONE_COUNT = 3


class ProcessRole(enum.StrEnum):
    REGISTRY = "registry"
    STORE = "store"
    AGGREGATOR = "aggregator"
    KEY_SERVICE = "key-service"
    GATEWAY = "gateway"


class ProcessInfo(msgspec.Struct, frozen=True):
    name: str
    node: str  # Also the DNS name in the node's certificate.
    role: ProcessRole
    address: str  # host:port
    http_address: str = ""  # Health, metrics and the dashboard; empty for none.
    zone: str = ""
    member_address: str = ""  # Where members connect instead of `address`, such as a load balancer.

    @property
    def machine_host(self) -> str:
        """Equal for the processes of one machine, such as all nodes of a local cluster."""
        host = self.address.rpartition(":")[0].strip("[]")
        return "localhost" if is_loopback_host(host) else host

    def describe_for_members(self) -> "ProcessInfo":
        return msgspec.structs.replace(self, address=self.member_address) if self.member_address else self


class Topology(msgspec.Struct, frozen=True, dict=True):
    version: int
    processes: dict[str, ProcessInfo]
    # Group name -> the processes that should be its voters, the preferred leader first.
    replicas: dict[str, list[str]]
    # Group name -> processes that keep their replica until the group has committed their removal.
    retiring_replicas: dict[str, list[str]] = {}
    # Stores that get no new blobs, and serve their old ones until those have been copied.
    retiring_stores: list[str] = []
    # Registries and stores that are given no data until they respond: new ones, and long dead ones.
    inactive_processes: list[str] = []
    # Processes that leave the topology as soon as their data has moved.
    retiring_processes: list[str] = []
    # Nodes that have left. Their certificates are refused unless a node of that name is added again.
    removed_nodes: list[str] = []

    @functools.cached_property
    def digest(self) -> int:
        """Identifies the content. A version does not, because a restored ledger uses it again."""
        return _compute_digest(self)

    def get_process_names(self, role: ProcessRole) -> list[str]:
        return [process.name for process in self.processes.values() if process.role == role]

    def count_host_processes(self, process_name: str, role: ProcessRole) -> int:
        """Count those of `role` on the machine of `process_name`. The nodes of a local cluster share one."""
        hosts = {name: process.machine_host for name, process in self.processes.items()}
        return max(1, sum(hosts[name] == hosts.get(process_name) for name in self.get_process_names(role)))

    @functools.cached_property
    def node_zones(self) -> dict[str, str]:
        return {process.node: process.zone for process in self.processes.values()}

    @functools.cached_property
    def node_stores(self) -> dict[str, list[str]]:
        """The stores of each node that has any."""
        stores: dict[str, list[str]] = {}
        for name in self.get_process_names(ProcessRole.STORE):
            stores.setdefault(self.processes[name].node, []).append(name)
        return stores

    def list_member_gateways(self) -> list[ProcessInfo]:
        """Credentials from before gateways list none. The upgrade gives gateways the stores' addresses."""
        names = self.get_process_names(ProcessRole.GATEWAY) or self.get_process_names(ProcessRole.STORE)
        return [
            msgspec.structs.replace(self.processes[name].describe_for_members(), role=ProcessRole.GATEWAY)
            for name in names
        ]

    def get_group_hosts(self, group: str) -> list[str]:
        return self.replicas[group] + self.retiring_replicas.get(group, [])

    @functools.cached_property
    def active_stores(self) -> list[str]:
        """The stores that take new blobs."""
        return [
            name for name in self.get_process_names(ProcessRole.STORE) if name not in self.retiring_stores
        ]

    @functools.cached_property
    def lost_stores(self) -> frozenset[str]:
        """The stores that take no new blobs because they do not answer. They may return."""
        return frozenset(self.retiring_stores).difference(self.retiring_processes)

    def rank_stores(self, placement_key: str) -> list[str]:
        """Order the active stores by rendezvous hashing."""
        return sorted(
            self.active_stores, key=lambda store: hashlib.sha256(f"{store}/{placement_key}".encode()).digest()
        )

    def get_blob_stores(self, blob_name: str, receipt_stores: Iterable[str] = ()) -> list[str]:
        """Return the stores that should keep a blob: active `receipt_stores`, then others across zones."""
        chosen = [self.processes[store] for store in receipt_stores if store in self._failure_domains]
        if len(chosen) >= BLOB_REPLICA_COUNT and self.is_blob_quorum(store.name for store in chosen):
            # Every store asks about every blob, so a ranking would cost the square of their number.
            return [store.name for store in chosen]
        candidates = [self.processes[store] for store in self.rank_stores(blob_name)]
        # The receipts may be from before the cluster had a second zone.
        while (len(chosen) < BLOB_REPLICA_COUNT or not self.is_blob_quorum(s.name for s in chosen)) and (
            candidates := [store for store in candidates if all(store.node != other.node for other in chosen)]
        ):
            chosen.append(
                min(candidates, key=lambda store: sum(store.zone == other.zone for other in chosen))
            )
        return [store.name for store in chosen]

    def get_retaining_stores(self, location: BlobLocation) -> list[str]:
        """Return the stores that should keep a slice of a retained version."""
        stores = self.get_blob_stores(location.name, location.receipt_stores)
        return stores[:RETAINED_COPY_COUNT] if self.is_blob_quorum(stores[:RETAINED_COPY_COUNT]) else stores

    def is_blob_quorum(self, stores: Iterable[str]) -> bool:
        """Tell whether copies on `stores` survive the loss of one zone, or of a minority of the nodes."""
        domains = self._failure_domains
        node_domains = {self.processes[store].node: domains[store] for store in stores if store in domains}
        return len(node_domains) >= self.blob_quorum_size and len({*node_domains.values()}) >= min(
            2, self.blob_quorum_size
        )

    @property
    def has_independent_zones(self) -> bool:
        """Tell whether the stores, active or inactive, are in three zones or more."""
        names = set(self.get_process_names(ProcessRole.STORE)).difference(self.retiring_processes)
        return len({self.processes[name].zone for name in names}) >= _MIN_INDEPENDENT_ZONE_COUNT

    @functools.cached_property
    def requires_two_zones(self) -> bool:
        """A zone of dead stores still counts. While a cluster grows from one zone, two must be active."""
        return (
            self.has_independent_zones and len({self.processes[name].zone for name in self.active_stores}) > 1
        )

    @functools.cached_property
    def _failure_domains(self) -> dict[str, str]:
        stores = [self.processes[store] for store in self.active_stores]
        return {store.name: store.zone if self.requires_two_zones else store.node for store in stores}

    @functools.cached_property
    def blob_quorum_size(self) -> int:
        """Three nodes if the ledger survives the loss of two, and that loss or a zone's leaves three."""
        node_domains = {self.processes[store].node: domain for store, domain in self._failure_domains.items()}
        node_counts = Counter(node_domains.values())
        minority_count = (len(self.replicas.get(LEDGER_GROUP, ())) - 1) // 2
        voters = (
            self.processes[name] for name in self.replicas.get(LEDGER_GROUP, ()) if name in self.processes
        )
        voter_counts = Counter(voter.zone for voter in voters)
        zones = {self.processes[store].node: self.processes[store].zone for store in self.active_stores}
        zone_sizes = [
            size for zone, size in Counter(zones.values()).items() if voter_counts[zone] <= minority_count
        ]
        remaining_count = len(node_domains) - max([minority_count, *node_counts.values(), *zone_sizes])
        if minority_count >= 2 and remaining_count >= BLOB_REPLICA_COUNT:
            return BLOB_REPLICA_COUNT
        return 2 if len(node_counts) > 1 else 1


class Membership(msgspec.Struct, frozen=True, dict=True):
    """The servers that belong to the cluster, and the members that no longer do."""

    topology: Topology
    revoked_members: list[int] = []  # Revocation ids; see revocations.py.

    @functools.cached_property
    def revoked_ids(self) -> frozenset[int]:
        return frozenset(self.revoked_members)


class ControlState(Membership, frozen=True, kw_only=True):
    """What every server process follows from the ledger. `LiveState.get_control_state` builds it."""

    cluster_version: int = CLUSTER_VERSION_4
    enabled_features: tuple[str, ...] = ()  # Required of members in addition to those in the manifest.
    limits: dict[str, int] = {}  # See `RunSettings.get_limits`.
    is_paused: bool = False  # Registries then refuse claims.
    is_finished: bool = False

    @property
    def digest(self) -> int:
        """Before cluster version 6, it equals that of release 0.6.0, whose last field is `is_paused`."""
        later_values = msgspec.structs.astuple(self)[2:]
        if self.cluster_version <= CLUSTER_VERSION_5:
            later_values = later_values[:4]
        return _compute_digest((self.topology.digest, self.revoked_members, *later_values))


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _compute_digest(value: object) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(value, order="deterministic")) % 2**53


def format_shard_group(shard: int) -> str:
    return f"shard-{shard}"


def parse_shard_group(group: str) -> int:
    return int(group.removeprefix("shard-"))
