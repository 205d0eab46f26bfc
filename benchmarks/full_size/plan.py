"""The size of a run, and the directory that `prepare` writes for all machines."""

import subprocess
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec
from safetensors.numpy import save_file

from bodega.aggregation.initial_model import list_share_indexes
from bodega.bench.model import scale_third_copy_delay
from bodega.bench.model_deltas import StandInModel
from bodega.bench.options import ModelOptions
from bodega.bench.preload import preload_node
from bodega.cluster import initialize
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning import initial_model
from bodega.cluster.planning.initial_copies import write_share
from bodega.cluster.planning.machines import (
    LOOPBACK_HOST,
    SERVER_ROLES,
    Machine,
    MachinesFile,
    assign_consecutive_ports,
)
from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import create_config_file

TARGET_PARAMETERS_PER_SECOND = 4000 * 168e6 / 600
SITES = ("a", "b", "c")
LOST_SITE = SITES[0]


class Phase(msgspec.Struct, frozen=True):
    name: str
    seconds: float
    load_fraction: float
    # These happen at its start.
    has_vanishing_members: bool = False
    joining_record_count: int = 0
    extra_trainer_count: int = 0  # Stand-ins that add to the load until its end.
    skips_downloads: bool = False  # The stand-ins only upload, so that a round ends sooner.


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The fields are the options of `prepare`, whose help describes them."""

    previous_python: str | None
    phases: list[Phase]
    parameter_count: int
    task_record_count: int
    preload_count: int
    settings: dict[str, dict[str, Any]]
    audit_seconds: float
    load_fraction: float
    previous_load_fraction: float
    member_count: int
    trainer_count: int
    corpus_task_count: int
    production_trainer_count: int
    kill_interval_seconds: float
    join_interval_seconds: float
    phase_seconds: float
    lease_seconds: float
    timeout_seconds: float
    registry_process_count: int
    store_count: int
    worker_count: int
    server_hosts: list[str]
    load_hosts: list[str]

    @property
    def is_rehearsal(self) -> bool:
        return self.previous_python is not None

    @property
    def first_load_fraction(self) -> float:
        return self.previous_load_fraction if self.is_rehearsal else self.phases[0].load_fraction

    @property
    def model_options(self) -> ModelOptions:
        return ModelOptions(self.parameter_count, task_record_count=self.task_record_count)

    @property
    def shard_count(self) -> int:
        return len(self.server_hosts) * self.registry_process_count

    def create_model(self) -> StandInModel:
        return StandInModel(self.parameter_count, self.model_options.get_tensor_count(), seed=0)

    def compute_task_seconds(self, load_fraction: float) -> float:
        """Return the task duration at which all members make `load_fraction` of the target's load."""
        return self.member_count * self.parameter_count / (load_fraction * TARGET_PARAMETERS_PER_SECOND)

    def compute_cycle_seconds(self, load_fraction: float) -> float:
        """Return the mean interval between a trainer's tasks, with which it stands for passive members."""
        return self.compute_task_seconds(load_fraction) * self.trainer_count / self.member_count

    def list_machines(self) -> list[Machine]:
        """Return the nodes in the order of their upgrade. The key nodes run on load hosts."""
        roles = (*SERVER_ROLES, ProcessRole.AGGREGATOR)
        servers = [
            Machine(
                f"server-{index + 1}",
                host,
                SITES[index * len(SITES) // len(self.server_hosts)],
                roles,
                self.registry_process_count,
                self.store_count,
            )
            for index, host in enumerate(self.server_hosts)
        ]
        key_nodes = [
            Machine(
                f"key-{index + 1}",
                self.load_hosts[index * len(self.load_hosts) // len(SITES)],
                site,
                (ProcessRole.KEY_SERVICE,),
                1,
            )
            for index, site in enumerate(SITES[:2])
        ]
        return servers + key_nodes


class RunDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.plan = msgspec.json.decode((path / "plan.json").read_bytes(), type=Plan)
        self.cluster = ClusterDirectory(path / "cluster")

    async def fill_servers(self, nodes: list[str]) -> None:
        """Write the shares of the initial model and the preloaded tags, which `prepare_run` leaves out."""
        servers = [part.name for part in self.plan.list_machines() if ProcessRole.AGGREGATOR in part.roles]
        if self.plan.is_rehearsal or not (local_servers := [node for node in nodes if node in servers]):
            return
        cluster_plan = self.cluster.read_config().plan
        layout, digest = ModelLayout(cluster_plan.model_schema), cluster_plan.manifest.initial_model_digest
        weights = self.plan.create_model().create_initial_weights()
        for node in local_servers:
            directory = self.cluster.get_node_directory(node)
            indexes = list_share_indexes(len(layout.slices), sorted(servers), node)
            write_share(directory, digest, layout, weights, indexes)
            if self.plan.preload_count:
                await preload_node(directory, self.plan.preload_count, self.plan.preload_count)


def prepare_run(path: Path, plan: Plan) -> RunDirectory:
    """Create the cluster. That of a rehearsal is created by the previous release."""
    path.mkdir(parents=True)
    (path / "plan.json").write_bytes(msgspec.json.encode(plan))
    machines = plan.list_machines()
    first_port = machines[0].base_port
    if machines[0].host == LOOPBACK_HOST:
        first_port = reserve_port_range(sum(machine.count_ports() for machine in machines))
    delay_seconds = scale_third_copy_delay(plan.compute_task_seconds(plan.load_fraction))
    settings = initialize.merge_settings(
        {"store": {"third_copy_delay_seconds": delay_seconds}}, plan.settings
    )
    machines = assign_consecutive_ports(machines, first_port)
    weights, model_path = plan.create_model().create_initial_weights(), path / "model.safetensors"
    if plan.is_rehearsal:
        save_file(weights, model_path)
        create_config_file(path / "machines.toml", MachinesFile(machines, settings))
        command = [plan.previous_python, "-P", "-m", "bodega", "init", path / "cluster"]
        command += ["--machines", path / "machines.toml", "--model", model_path]
        # The operator later enables the features that replace these encodings.
        command += ["--upload-encoding=int4", "--download-encoding=bf16"]
        subprocess.run([*command, f"--lease-seconds={plan.lease_seconds}"], check=True)
        model_path.unlink()
    else:
        options = initialize.ClusterOptions(
            shard_count=plan.shard_count,
            lease_seconds=plan.lease_seconds,
            progress_timeout_seconds=plan.timeout_seconds,  # The passive members' tasks never progress.
            model_path=model_path,
            settings=settings,
            machines=machines,
        )
        # Each server generates its share of the model, so no disk needs room for the whole.
        with (
            mock.patch.object(initial_model, "_read_model", return_value=(weights, {})),
            mock.patch.object(initialize, "write_model_file"),
        ):
            initialize.initialize_cluster(path / "cluster", options)
    return RunDirectory(path)
