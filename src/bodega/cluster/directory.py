"""The operator's directory.

cluster.toml               The plan, the certificate authority and the operator's identity.
run-parameters             The fixed fields of cluster.toml; see bodega.protocol.run_parameters.
members.toml               Every member that was ever added.
backup-locations, ...      Lists of backups and of related runs; see run_records.py.
initial-model.safetensors  For aggregator nodes that are added later.
nodes/<node>/              One machine's share; see bodega.node.layout.
"""

import contextlib
import fcntl
import logging
import os
import socket
import time
from collections.abc import AsyncIterator, Callable, Collection, Iterator, Mapping
from pathlib import Path

import msgspec

from bodega.cluster.access.roster import Member, Roster
from bodega.cluster.planning.machines import Machine
from bodega.cluster.planning.plan import OPERATOR, ClusterPlan, plan_credentials
from bodega.node import layout
from bodega.node.parameter_record import RECORD_FILE_NAME, read_record
from bodega.node.supervisor import LocalProcess
from bodega.protocol.config import Credentials
from bodega.protocol.errors import InputError, RequestRefusedError
from bodega.protocol.identity import Peer, Role, TlsIdentity
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from bodega.protocol.run_parameters import check_run_parameters, compute_run_parameters
from bodega.protocol.run_settings import (
    RunSettings,
)
from bodega.protocol.topology import ProcessInfo, Topology, is_loopback_host
from bodega.runtime.config_file import create_config_file, read_config_file, write_config_file
from bodega.runtime.paths import is_directory, match_paths, path_exists
from bodega.transport.certificates import (
    CertificateAuthority,
    get_validity_seconds,
    issue_identity,
    read_expiry_time,
)
from bodega.transport.router import Router
from bodega.transport.tls import TlsNetwork, bind_to_run, create_network_runtime, split_address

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


def _is_unused_loopback_address(address: str) -> bool:
    host, port = split_address(address)
    if is_loopback_host(host):
        try:
            socket.create_connection((host, port), CALL_TIMEOUT_SECONDS).close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
    return False


class ClusterDirectory:
    """Holds no absolute path in its files, so it may be moved. Safe for concurrent commands."""

    is_directory = True  # False for access/operator_file.py.

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve()
        self.config_path = self.path / layout.CLUSTER_CONFIG_FILE_NAME
        self._members_path = self.path / "members.toml"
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

    @property
    def nodes_path(self) -> Path:
        return self.path / "nodes"

    def get_node_directory(self, node: str) -> Path:
        return self.nodes_path / node

    def is_local(self, process: ProcessInfo) -> bool:
        """Tell whether `process` runs on this host, out of this directory."""
        host, _ = split_address(process.address)
        return is_loopback_host(host) and is_directory(self.get_node_directory(process.node))

    def get_local_process(self, process: ProcessInfo) -> LocalProcess:
        return LocalProcess(self.get_node_directory(process.node), process.name)

    def is_stopped(self) -> bool:
        """Tell whether the whole cluster is on this host, and none of its processes runs."""
        processes = self.read_topology().processes.values()
        return all(self.is_local(p) and self.get_local_process(p).read_pid() is None for p in processes)

    def is_stopped_or_lost(self) -> bool:
        """Like `is_stopped`, but node directories may be missing.

        Such a node may have been moved and run from another path, so its ports must refuse connections.
        """
        topology = self.read_topology()
        return self.is_directory and all(
            not self.get_local_process(p).read_pid()
            if self.is_local(p)
            else _is_unused_loopback_address(p.address)
            for p in topology.processes.values()
        )

    def is_idle(self, topology: Topology) -> bool:
        """Tell whether the cluster is on this host, but nothing runs from this directory.

        Any registry that answers then belongs to another copy, which has the same ports and certificates.
        """
        processes = list(filter(self.is_local, topology.processes.values()))
        return bool(processes) and not any(self.get_local_process(p).read_pid() for p in processes)

    def list_audit_directories(self) -> list[Path]:
        """One node's failed data disk must not fail every command, and no audit runs on it."""
        paths = []
        for node_directory in match_paths(self.nodes_path, "*"):
            pattern = layout.get_audit_directory(node_directory, "*")
            with contextlib.suppress(OSError):
                paths += match_paths(pattern.parent, pattern.name)
        return paths

    def is_audit_running(self) -> bool:
        """Tell whether another command runs the processes on a temporary copy of their state."""
        if not self.list_audit_directories():
            return False
        descriptor = os.open(self.nodes_path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)  # The start lock.
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
        return False

    def check_no_audit(self) -> None:
        if self.is_audit_running():
            raise RequestRefusedError(
                f"`bodega audit` is checking the stopped cluster in {self.path}; wait until it ends"
            )

    def check_started(self) -> None:
        """Fail at once where a call to the ledger could only time out, or would reach an audit's copy."""
        self.check_no_audit()
        if self.is_stopped():
            raise RequestRefusedError(f"the cluster is not running; run `bodega up {self.path} --detach`")

    def list_local_processes(self) -> list[ProcessInfo]:
        return [process for process in self.read_topology().processes.values() if self.is_local(process)]

    def list_node_directories(self) -> list[Path]:
        """Return every node directory that is present, whether or not its node is local or a member."""
        self._check_initialized()
        directories = sorted(match_paths(self.nodes_path, "*"))
        return [directory for directory in directories if path_exists(layout.get_config_path(directory))]

    @contextlib.asynccontextmanager
    async def connect_as_operator(self) -> AsyncIterator[Router]:
        """Yield a router, and afterwards remember any newer topology that it has learned."""
        self._renew_own_certificate()
        credentials = self.read_operator_credentials()
        network = TlsNetwork(bind_to_run(credentials), Role.OPERATOR)
        # The timeouts of the commands are shorter than the failover to a second name server.
        await network.resolver.wait_for_name_server(
            split_address(process.address)[0] for process in credentials.topology.processes.values()
        )
        router = Router(create_network_runtime(network), credentials.topology)
        try:
            yield router
        finally:
            await router.close()
            is_newer = router.topology.version > credentials.topology.version
            if is_newer and not self.is_audit_running() and not self.is_idle(router.topology):
                self.cache_topology(router.topology, credentials.manifest.run_id)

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

    def read_roster(self) -> Roster:
        self._check_initialized()
        return read_config_file(self._members_path, Roster)

    def write_roster(self, roster: Roster) -> None:
        write_config_file(self._members_path, roster)

    def list_members(self) -> list[Member]:
        return self.read_roster().members

    def update_roster(self, change: Callable[[Roster], Roster]) -> None:
        """Nothing is locked or written if `change` has no effect."""
        if (roster := self.read_roster()) != change(roster):
            with self.lock_files():
                self.write_roster(change(self.read_roster()))

    def merge_roster(self, names: Mapping[int, str], revocation_ids: Collection[int]) -> None:
        self.update_roster(lambda roster: roster.merge_members(names, revocation_ids))

    def add_member(self, name: str, output_path: str | os.PathLike[str]) -> Credentials:
        """Write a new member's credentials. The name of a revoked member may be used again."""
        with self.record_new_members([name]) as (member,):
            return self._write_credentials(member, Path(output_path))

    @contextlib.contextmanager
    def record_new_members(self, names: list[str]) -> Iterator[list[Member]]:
        """Add the members to members.toml, and take them out again if the block raises InputError.

        They are listed first, so that no crash leaves credentials that cannot be revoked.
        """
        with self.lock_files():
            roster = self.read_roster()
            self.write_roster(new_roster := roster.add_members(names))
            try:
                yield new_roster.members[len(roster.members) :]
            except InputError:
                self.write_roster(roster)
                raise

    def renew_member(self, name: str, output_path: str | os.PathLike[str]) -> Credentials:
        """Write credentials with a new certificate for the same member. The old ones stay valid."""
        member = self.get_member(name)
        if member.revoked:
            raise InputError(f"member {name!r} has been revoked; `bodega member add` admits it again")
        return self._write_credentials(member, Path(output_path))

    def get_member(self, name: str) -> Member:
        member = self.read_roster().find_member(name)
        if member is None:
            raise InputError(f"the cluster in {self.path} has no member {name!r}")
        return member

    def issue_member_identity(self, member: Peer) -> TlsIdentity:
        return issue_identity(self.read_config().authority, member)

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

    def _write_credentials(self, member: Member, output_path: Path) -> Credentials:
        tls = self.issue_member_identity(self.read_roster().find_current_key(member, Role.MEMBER))
        credentials = plan_credentials(self.read_config().plan, member.name, tls)
        create_config_file(output_path, credentials)
        return credentials
