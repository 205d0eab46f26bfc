"""Builds a cluster's topology and each party's configuration. No I/O, so the simulator uses it too."""

import collections
from typing import Any

import msgspec

from bodega.cluster.planning.machines import Machine, validate_machines
from bodega.node.placement import count_shard_processes, place_replicas
from bodega.protocol.config import (
    CONFIG_FORMAT_VERSION,
    CONFIG_FORMAT_VERSIONS,
    Credentials,
    NodeConfig,
)
from bodega.protocol.errors import InputError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.model.outliers import NormLimits
from bodega.protocol.records.exclusions import ExclusionPolicy
from bodega.protocol.run.manifest import RunManifest, TensorSpec
from bodega.protocol.run.run_settings import (
    RunSettings,
)
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole, Topology, format_shard_group

OPERATOR = Peer(Role.OPERATOR, "operator")

# The elections of more shards keep a process too busy to finish them (journal/shard-count.md).
MAX_SHARDS_PER_PROCESS = 512


class ClusterPlan(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the operator knows about a run. Each node and member gets only its own part."""

    manifest: RunManifest
    topology: Topology  # The newest that the operator has seen; the ledger's is authoritative.
    model_schema: dict[str, TensorSpec]
    receipt_key: bytes
    fake_trainer_seed: bytes
    shared_tag_key: bytes = b""  # Only with the shared-key scheme.
    settings: dict[str, dict[str, Any]] = {}
    requires_run_id: bool = False  # See NodeConfig.
    run_settings: RunSettings | None = None  # After this directory's last change; the next run inherits them.
    pinned_cluster_version: int = 0  # Set when the finalization of an upgrade starts.
    enabled_features: tuple[str, ...] = ()  # Through this directory; the next run inherits their encodings.
    exclusion_policies: tuple[ExclusionPolicy, ...] = ()  # Inherited from the previous run.
    norm_limits: NormLimits | None = None  # Likewise. None selects the defaults.

    @property
    def known_cluster_version(self) -> int:
        return max(self.manifest.initial_cluster_version, self.pinned_cluster_version)

    @property
    def config_format_version(self) -> int:
        return CONFIG_FORMAT_VERSIONS[self.known_cluster_version]

    def __repr__(self) -> str:
        return f"ClusterPlan(run_id={self.manifest.run_id!r})"


def plan_topology(machines: list[Machine], shard_count: int | None = None) -> Topology:
    validate_machines(machines)
    return place_groups(
        [process for machine in machines for process in machine.describe_processes()], shard_count
    )


def place_groups(processes: list[ProcessInfo], shard_count: int | None) -> Topology:
    """Place `shard_count` shards, by default one per process that may hold them, and the ledger."""
    for role in (ProcessRole.REGISTRY, ProcessRole.STORE, ProcessRole.AGGREGATOR):
        if not any(process.role == role for process in processes):
            raise InputError(f"no machine has the role {role}")
    registries = [process for process in processes if process.role == ProcessRole.REGISTRY]
    groups = [LEDGER_GROUP, *map(format_shard_group, range(shard_count or count_shard_processes(registries)))]
    replicas = place_replicas({group: [] for group in groups}, registries)
    replica_counts = collections.Counter(name for group in groups[1:] for name in replicas[group])
    if (replica_count := max(replica_counts.values())) > MAX_SHARDS_PER_PROCESS:
        raise InputError(
            f"with {shard_count=}, a registry process would hold {replica_count} shards, and the limit is "
            f"{MAX_SHARDS_PER_PROCESS}; choose fewer shards or more registry processes"
        )
    return Topology(1, {process.name: process for process in processes}, replicas)


def describe_node_peer(topology: Topology, node: str) -> Peer:
    """Return the identity in node.toml. Only a node that holds data or aggregates gets a node's rights."""
    roles = {process.role for process in topology.processes.values() if process.node == node}
    if roles == {ProcessRole.GATEWAY}:
        return Peer(Role.GATEWAY, node)
    return Peer(Role.KEY_SERVICE if ProcessRole.KEY_SERVICE in roles else Role.NODE, node)


def has_gateway(topology: Topology, node: str) -> bool:
    return any(
        topology.processes[name].node == node for name in topology.get_process_names(ProcessRole.GATEWAY)
    )


def plan_node_config(plan: ClusterPlan, machine: Machine, tls: TlsIdentity, tag_key: bytes) -> NodeConfig:
    """Give `machine` only the secrets that its roles need."""
    roles = set(machine.roles)
    limits = plan.run_settings.get_limits() if plan.run_settings else {}
    return NodeConfig(
        plan.config_format_version,
        machine.name,
        plan.manifest,
        plan.topology,
        tls,
        model_schema={} if ProcessRole.KEY_SERVICE in roles else plan.model_schema,
        receipt_key=plan.receipt_key if roles & {ProcessRole.REGISTRY, ProcessRole.STORE} else b"",
        tag_key=tag_key if ProcessRole.KEY_SERVICE in roles else b"",
        listen_host=machine.listen_host,
        settings=plan.settings,
        requires_run_id=plan.requires_run_id,
        exclusion_policies=plan.exclusion_policies if ProcessRole.REGISTRY in roles else (),
        initial_limits=limits if ProcessRole.KEY_SERVICE in roles else {},
    )


def plan_gateway_config(plan: ClusterPlan, machine: Machine, tls: TlsIdentity) -> NodeConfig:
    return NodeConfig(
        plan.config_format_version,
        machine.name,
        plan.manifest,
        plan.topology,
        tls,
        listen_host=machine.listen_host,
        settings={section: values for section, values in plan.settings.items() if section == "gateway"},
        is_gateway=True,
        requires_run_id=plan.requires_run_id,
    )


def plan_credentials(plan: ClusterPlan, name: str, tls: TlsIdentity) -> Credentials:
    return Credentials(
        CONFIG_FORMAT_VERSION,
        name,
        plan.manifest,
        plan.topology,
        tls,
        plan.fake_trainer_seed,
        plan.shared_tag_key,
    )
