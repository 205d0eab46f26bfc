"""The size of a run, and the directory that `prepare` writes for all machines."""

import subprocess
from pathlib import Path
from unittest import mock

import msgspec
from safetensors.numpy import save_file

from bodega.bench.model import scale_third_copy_delay
from bodega.bench.model_deltas import StandInModel
from bodega.bench.options import ModelOptions
from bodega.client.models.model_files import write_model_file
from bodega.cluster import initialize
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.machines import (
    LOOPBACK_HOST,
    SERVER_ROLES,
    Machine,
    MachinesFile,
    assign_consecutive_ports,
)
from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.tensors import view_file
from bodega.protocol.topology import ProcessRole
from bodega.runtime.config_file import create_config_file
from bodega.transport.service import INITIAL_MODEL_FILE_NAME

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


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """The fields are the options of `prepare`, whose help describes them."""

    previous_python: str | None
    phases: list[Phase]
    parameter_count: int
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
        return ModelOptions(self.parameter_count)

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

    def write_missing_models(self, nodes: list[str]) -> None:
        """Give the aggregators on `nodes` the initial model, which `prepare_run` leaves out."""
        servers = {part.name for part in self.plan.list_machines() if ProcessRole.AGGREGATOR in part.roles}
        paths = [
            self.cluster.get_node_directory(node) / INITIAL_MODEL_FILE_NAME for node in servers & {*nodes}
        ]
        if missing_paths := [path for path in paths if not path.exists()]:
            data = view_file(self.plan.create_model().create_initial_weights())
            for path in missing_paths:
                write_model_file(path, data)


def prepare_run(path: Path, plan: Plan) -> RunDirectory:
    """Create the cluster. That of a rehearsal is created by the previous release."""
    path.mkdir(parents=True)
    (path / "plan.json").write_bytes(msgspec.json.encode(plan))
    machines = plan.list_machines()
    first_port = machines[0].base_port
    if machines[0].host == LOOPBACK_HOST:
        first_port = reserve_port_range(sum(machine.count_ports() for machine in machines))
    delay_seconds = scale_third_copy_delay(plan.compute_task_seconds(plan.load_fraction))
    settings = {"store": {"third_copy_delay_seconds": delay_seconds}}
    machines = assign_consecutive_ports(machines, first_port)
    save_file(plan.create_model().create_initial_weights(), model_path := path / "model.safetensors")
    if plan.is_rehearsal:
        create_config_file(path / "machines.toml", MachinesFile(machines, settings))
        command = [plan.previous_python, "-P", "-m", "bodega", "init", path / "cluster"]
        command += ["--machines", path / "machines.toml", "--model", model_path]
        # The operator later enables the features that replace these encodings.
        command += ["--upload-encoding=int4", "--download-encoding=bf16"]
        subprocess.run([*command, f"--lease-seconds={plan.lease_seconds}"], check=True)
    else:
        options = initialize.ClusterOptions(
            lease_seconds=plan.lease_seconds, model_path=model_path, settings=settings, machines=machines
        )
        # Each server generates its copy of the model, so that the directory is small enough to distribute.
        with mock.patch.object(initialize, "write_model_file"):
            initialize.initialize_cluster(path / "cluster", options)
    model_path.unlink()
    return RunDirectory(path)
