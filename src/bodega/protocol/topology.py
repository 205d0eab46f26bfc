"""Which processes exist and which of them hold each group and blob. The ledger keeps the newest copy."""

import enum
import functools
import hashlib
import operator

import msgspec

LEDGER_GROUP = "ledger"
BLOB_REPLICA_COUNT = 3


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

    def get_process_names(self, role: ProcessRole) -> list[str]:
        return [process.name for process in self.processes.values() if process.role == role]

    def list_member_gateways(self) -> list[ProcessInfo]:
        """Credentials from before gateways list none. The upgrade gives gateways the stores' addresses."""
        names = self.get_process_names(ProcessRole.GATEWAY) or self.get_process_names(ProcessRole.STORE)
        return [
            msgspec.structs.replace(self.processes[name].describe_for_members(), role=ProcessRole.GATEWAY)
            for name in names
        ]

    def get_group_hosts(self, group: str) -> list[str]:
        return self.replicas[group] + self.retiring_replicas.get(group, [])

    def get_blob_stores(self, blob_name: str) -> list[str]:
        """Return the stores that should hold a blob, by rendezvous hashing. A node has one store."""
        suffix = blob_name.encode()
        ranks = [(hashlib.sha256(prefix + suffix).digest(), store) for prefix, store in self._store_prefixes]
        ranks.sort(key=operator.itemgetter(0))
        return [store for _, store in ranks[:BLOB_REPLICA_COUNT]]

    @functools.cached_property
    def _store_prefixes(self) -> list[tuple[bytes, str]]:
        stores = self.get_process_names(ProcessRole.STORE)
        return [(f"{store}/".encode(), store) for store in stores if store not in self.retiring_stores]


class ControlState(msgspec.Struct, frozen=True):
    """What every server process follows from the ledger."""

    topology: Topology
    revoked_members: list[int] = []

    @property
    def version(self) -> int:
        return self.topology.version + len(self.revoked_members)  # Both only grow.


def format_shard_group(shard: int) -> str:
    return f"shard-{shard}"


def parse_shard_group(group: str) -> int:
    return int(group.removeprefix("shard-"))
