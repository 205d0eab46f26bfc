"""cluster.toml: the plan and the authority, with what commands have learned from the ledger since."""

import contextlib
import fcntl
import logging
import os
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import OPERATOR, ClusterPlan, plan_credentials
from bodega.node import layout
from bodega.node.parameter_record import RECORD_FILE_NAME, read_record
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError
from bodega.protocol.identity import TlsIdentity
from bodega.protocol.run.run_parameters import check_run_parameters, compute_run_parameters
from bodega.protocol.run.run_settings import (
    RunSettings,
)
from bodega.protocol.topology import Topology
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.runtime.paths import path_exists
from bodega.transport.certificates import (
    CertificateAuthority,
    get_validity_seconds,
    issue_identity,
    read_expiry_time,
)

logger = logging.getLogger(__name__)


class ClusterConfig(msgspec.Struct, frozen=True):
    format_version: int
    plan: ClusterPlan
    authority: CertificateAuthority
    operator_tls: TlsIdentity
    machines: dict[str, Machine]  # Every machine that was ever described, by name.


def _merge_plan(config: ClusterConfig, learned_plan: ClusterPlan) -> ClusterConfig:
    """Take the topology and cluster version of `learned_plan`, if they are newer and of the same run."""
    if learned_plan.manifest.run_id != (plan := config.plan).manifest.run_id:
        return config
    plan = msgspec.structs.replace(
        plan,
        topology=max(plan.topology, learned_plan.topology, key=lambda topology: topology.version),
        pinned_cluster_version=max(plan.pinned_cluster_version, learned_plan.pinned_cluster_version),
    )
    format_version = max(config.format_version, plan.config_format_version)
    return msgspec.structs.replace(config, format_version=format_version, plan=plan)


class ClusterFile:
    is_directory = True  # False for access/operator_file.py.

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve()
        self.config_path = self.path / layout.CLUSTER_CONFIG_FILE_NAME
        self._unsaved_plan: ClusterPlan | None = None
        self._unsaved_tls: TlsIdentity | None = None

    def read_config(self) -> ClusterConfig:
        config = self._read_stored_config()
        if self._unsaved_tls and self._unsaved_tls.ca_certificate == config.authority.certificate:
            config = msgspec.structs.replace(config, operator_tls=self._unsaved_tls)
        return _merge_plan(config, self._unsaved_plan) if self._unsaved_plan else config

    def _read_stored_config(self) -> ClusterConfig:
        self._check_initialized()
        config = read_config_file(self.config_path, ClusterConfig)
        if record := read_record(self.path):
            parameters = compute_run_parameters(config.plan)
            check_run_parameters(self.config_path, parameters, record, str(self.path / RECORD_FILE_NAME))
        return config

    def write_config(self, config: ClusterConfig) -> None:
        write_config_file(self.config_path, config)

    def read_topology(self) -> Topology:
        return self.read_config().plan.topology

    def read_operator_credentials(self) -> Credentials:
        config = self.read_config()
        return plan_credentials(config.plan, OPERATOR.name, config.operator_tls)

    def save_topology(self, topology: Topology) -> None:
        """Remember `topology` if it is newer than the stored one."""
        self._save_plan(msgspec.structs.replace(self.read_config().plan, topology=topology))

    def cache_topology(self, topology: Topology, run_id: str) -> None:
        """`run_id` is the run that reported `topology`. The file may belong to another one by now."""
        if (plan := self.read_config().plan).manifest.run_id == run_id:
            self._cache_plan(msgspec.structs.replace(plan, topology=topology))

    def save_cluster_version(self, version: int) -> None:
        """An earlier release then refuses cluster.toml, and the files of each added or replaced node."""
        self._save_plan(msgspec.structs.replace(self.read_config().plan, pinned_cluster_version=version))

    def cache_cluster_version(self, version: int) -> None:
        """`version` is the ledger's, which another copy of the directory may have finalized."""
        if version > (plan := self.read_config().plan).known_cluster_version:
            self._cache_plan(msgspec.structs.replace(plan, pinned_cluster_version=version))

    def _save_plan(self, learned_plan: ClusterPlan) -> None:
        with self.lock_files():
            config = self._read_stored_config()
            if (merged_config := _merge_plan(config, learned_plan)) != config:
                self.write_config(merged_config)

    def _cache_plan(self, learned_plan: ClusterPlan) -> None:
        """The ledger has the same data, so a file that cannot be written fails no command."""
        try:
            self._save_plan(learned_plan)
        except InputError as error:
            logger.warning("%s; it lacks the cluster's newest addresses or version", error)
        config = self.read_config()
        if (merged_config := _merge_plan(config, learned_plan)) != config:
            self._unsaved_plan = merged_config.plan

    def save_run_settings(self, settings: RunSettings) -> None:
        with self.lock_files():
            config = self.read_config()
            plan = msgspec.structs.replace(config.plan, run_settings=settings)
            self.write_config(msgspec.structs.replace(config, plan=plan))

    def save_enabled_feature(self, name: str) -> None:
        with self.lock_files():
            config = self.read_config()
            features = tuple(sorted({*config.plan.enabled_features, name}))
            plan = msgspec.structs.replace(config.plan, enabled_features=features)
            self.write_config(msgspec.structs.replace(config, plan=plan))

    def save_machines(self, machines: list[Machine]) -> None:
        with self.lock_files():
            config = self.read_config()
            all_machines = config.machines | {machine.name: machine for machine in machines}
            self.write_config(msgspec.structs.replace(config, machines=all_machines))

    @contextlib.contextmanager
    def lock_files(self) -> Iterator[None]:
        """Exclude other commands from changing cluster.toml and members.toml. Not reentrant."""
        self._check_initialized()
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def _renew_own_certificate(self) -> None:
        remaining_seconds = read_expiry_time(self.read_config().operator_tls).timestamp() - time.time()
        if self.is_directory and remaining_seconds < get_validity_seconds() / 2:
            with self.lock_files():
                config = self.read_config()
                tls = issue_identity(config.authority, OPERATOR)
                try:
                    self.write_config(msgspec.structs.replace(config, operator_tls=tls))
                    self._unsaved_tls = None
                except InputError:  # The directory may be a read-only copy.
                    self._unsaved_tls = tls

    def _check_initialized(self) -> None:
        if not path_exists(self.config_path):
            raise InputError(
                f"{self.path} is not a cluster directory: it has no {self.config_path.name}; "
                "create one with `bodega init`"
            )
