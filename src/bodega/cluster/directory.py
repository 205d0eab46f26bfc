"""The operator's directory.

cluster.toml               The plan, the certificate authority and the operator's identity.
members.toml               Every member that was ever added.
members.signature          Identifies the members.toml that commands wrote, as opposed to a restored one.
initial-model.safetensors  For aggregator nodes that are added later.
nodes/<node>/              One machine's share; see bodega.node.layout.
"""

import contextlib
import fcntl
import os
import secrets
import unicodedata
from collections.abc import AsyncIterator, Collection, Iterable, Iterator
from pathlib import Path

import msgspec

from bodega.cluster.machines import Machine, is_loopback_host
from bodega.cluster.planning import OPERATOR, ClusterPlan, plan_credentials
from bodega.node import layout
from bodega.node.supervisor import LocalProcess
from bodega.protocol.config import CONFIG_FORMAT_VERSION, Credentials
from bodega.protocol.errors import InputError, QuotaExceededError, RequestRefusedError
from bodega.protocol.identity import Peer, Role, TlsIdentity, get_registrant_value
from bodega.protocol.limits import MAX_MEMBER_COUNT
from bodega.protocol.topology import ProcessInfo, Topology
from bodega.runtime.config_file import create_config_file, read_config_file, write_config_file
from bodega.runtime.disk import Disk
from bodega.transport.certificates import CertificateAuthority, issue_identity
from bodega.transport.router import Router
from bodega.transport.tls import TlsNetwork, bind_to_run, create_network_runtime, split_address

MAX_MEMBER_NAME_LENGTH = 256
MAX_MEMBER_NUMBER = 10**12 - 1


class ClusterConfig(msgspec.Struct, frozen=True):
    format_version: int
    plan: ClusterPlan
    authority: CertificateAuthority
    operator_tls: TlsIdentity
    machines: dict[str, Machine]  # Every machine that was ever described, by name.
    max_member_number: int = MAX_MEMBER_COUNT  # The default is all that servers of release 0.1.0 can store.


class Member(msgspec.Struct, frozen=True):
    number: int
    name: str
    revoked: bool = False

    @property
    def is_unnamed(self) -> bool:
        return self.name == format_placeholder_name(self.number)


class _MembersFile(msgspec.Struct):
    format_version: int
    members: list[Member]


class ClusterDirectory:
    """Holds no absolute path in its files, so it may be moved. Safe for concurrent commands."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve()
        self.config_path = self.path / "cluster.toml"
        self._members_path = self.path / "members.toml"
        self._signature_path = self.path / "members.signature"

    def read_config(self) -> ClusterConfig:
        self._check_initialized()
        return read_config_file(self.config_path, ClusterConfig)

    def read_topology(self) -> Topology:
        return self.read_config().plan.topology

    def read_operator_credentials(self) -> Credentials:
        config = self.read_config()
        return plan_credentials(config.plan, OPERATOR.name, config.operator_tls)

    def save_topology(self, topology: Topology) -> None:
        """Remember `topology` if it is newer than the stored one."""
        with self.lock_files():
            config = self.read_config()
            if topology.version > config.plan.topology.version:
                plan = msgspec.structs.replace(config.plan, topology=topology)
                write_config_file(self.config_path, msgspec.structs.replace(config, plan=plan))

    def save_machines(self, machines: list[Machine]) -> None:
        with self.lock_files():
            config = self.read_config()
            all_machines = config.machines | {machine.name: machine for machine in machines}
            write_config_file(self.config_path, msgspec.structs.replace(config, machines=all_machines))

    @property
    def nodes_path(self) -> Path:
        return self.path / "nodes"

    def get_node_directory(self, node: str) -> Path:
        return self.nodes_path / node

    def is_local(self, process: ProcessInfo) -> bool:
        """Tell whether `process` runs on this host, out of this directory."""
        host, _ = split_address(process.address)
        return is_loopback_host(host) and self.get_node_directory(process.node).is_dir()

    def get_local_process(self, process: ProcessInfo) -> LocalProcess:
        return LocalProcess(self.get_node_directory(process.node), process.name)

    def is_stopped(self) -> bool:
        """Tell whether the whole cluster is on this host, and none of its processes runs."""
        processes = self.read_topology().processes.values()
        return all(self.is_local(p) and self.get_local_process(p).read_pid() is None for p in processes)

    def is_idle(self, topology: Topology) -> bool:
        """Tell whether the cluster is on this host, but nothing runs from this directory.

        Any registry that answers then belongs to another copy, which has the same ports and certificates.
        """
        processes = list(filter(self.is_local, topology.processes.values()))
        return bool(processes) and not any(self.get_local_process(p).read_pid() for p in processes)

    def is_audit_running(self) -> bool:
        """Tell whether another command runs the processes on a temporary copy of their state."""
        if not any(self.nodes_path.glob(str(layout.get_audit_directory(Path("*"), "*")))):
            return False
        descriptor = os.open(self.nodes_path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)  # The start lock.
        except BlockingIOError:
            return True
        finally:
            os.close(descriptor)
        return False

    def check_started(self) -> None:
        """Fail at once where a call to the ledger could only time out, or would reach an audit's copy."""
        if self.is_audit_running():
            raise RequestRefusedError(
                f"`bodega audit` is checking the stopped cluster in {self.path}; wait until it ends"
            )
        if self.is_stopped():
            raise RequestRefusedError(f"the cluster is not running; run `bodega up {self.path} --detach`")

    def list_local_processes(self) -> list[ProcessInfo]:
        return [process for process in self.read_topology().processes.values() if self.is_local(process)]

    def list_node_directories(self) -> list[Path]:
        """Return every node directory that is present, whether or not its node is local or a member."""
        self._check_initialized()
        directories = sorted(self.nodes_path.glob("*"))
        return [directory for directory in directories if layout.get_config_path(directory).exists()]

    @contextlib.asynccontextmanager
    async def connect_as_operator(self) -> AsyncIterator[Router]:
        """Yield a router, and afterwards remember any newer topology that it has learned."""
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
                self.save_topology(router.topology)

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

    def list_members(self) -> list[Member]:
        self._check_initialized()
        return read_config_file(self._members_path, _MembersFile).members

    def list_revoked_numbers(self) -> list[int]:
        return [member.number for member in self.list_members() if member.revoked]

    def write_members(self, members: list[Member], *, is_confirmed: bool = False) -> None:
        """`is_confirmed` says that `members` has the ledger's revocations."""
        is_confirmed = is_confirmed or not self.config_path.exists() or self.is_members_file_confirmed()
        write_config_file(self._members_path, _MembersFile(CONFIG_FORMAT_VERSION, members))
        if is_confirmed:
            with contextlib.suppress(OSError):  # The file stays unconfirmed.
                Disk().replace_file(self._signature_path, self._compute_members_signature())

    def is_members_file_confirmed(self) -> bool:
        """Whether only commands have written members.toml since `init` or the ledger's last answer."""
        try:
            return self._signature_path.read_bytes() == self._compute_members_signature()
        except OSError:
            return False

    def _compute_members_signature(self) -> bytes:
        """No copy or archive restores a file's ctime."""
        status = self._members_path.stat()
        return b"%d %d %d" % (status.st_ino, status.st_size, status.st_ctime_ns)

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
            members, max_number = self.list_members(), self.read_config().max_member_number
            if len(members) + len(names) > MAX_MEMBER_COUNT:
                raise QuotaExceededError(f"a run can have at most {MAX_MEMBER_COUNT} members")
            used_names = {_normalize_name(member.name) for member in members if not member.revoked}
            used_values = {get_registrant_value(member.number) for member in members}
            new_members = []
            for name in names:
                _validate_member_name(name)
                if _normalize_name(name) in used_names:
                    raise InputError(
                        f"member {name!r} already exists; `bodega member renew` gives it new credentials"
                    )
                used_names.add(_normalize_name(name))
                new_members.append(Member(_choose_member_number(used_values, max_number), name))
            self.write_members([*members, *new_members])
            try:
                yield new_members
            except InputError:
                self.write_members(members)
                raise

    def renew_member(self, name: str, output_path: str | os.PathLike[str]) -> Credentials:
        """Write credentials with a new certificate for the same member. The old ones stay valid."""
        member = self.get_member(name)
        if member.revoked:
            raise InputError(f"member {name!r} has been revoked; `bodega member add` admits it again")
        return self._write_credentials(member, Path(output_path))

    def mark_member_revoked(self, name: str, connected_members: Iterable[Member] = ()) -> None:
        """Record the revocation of each listed or connected member of that name, if there is one.

        bodega.cluster.revocation delivers it to the servers.
        """
        with self.lock_files():
            members = {member.number: member for member in self.list_members()}
            for member in [*members.values(), *connected_members]:
                if _has_name(member, name):
                    members[member.number] = msgspec.structs.replace(member, revoked=True)
            self.write_members(list(members.values()))

    def record_revocations(self, numbers: Iterable[int]) -> None:
        """Add revocations that the servers have. A members.toml from a backup may lack some."""
        if missing_numbers := set(numbers) - set(self.list_revoked_numbers()):
            with self.lock_files():
                self.write_members(add_revocations(self.list_members(), missing_numbers))

    def record_ledger_members(
        self, revoked_numbers: Collection[int], seen_numbers: Collection[int] = ()
    ) -> None:
        """Confirm members.toml with the ledger's answer. New members avoid the numbers that it lists."""
        listed_members = self.list_members()
        if (
            {member.number for member in listed_members if member.revoked}.issuperset(revoked_numbers)
            and {member.number for member in listed_members}.issuperset(seen_numbers)
            and self.is_members_file_confirmed()
        ):
            return
        with self.lock_files():
            members = add_revocations(self.list_members(), revoked_numbers)
            unlisted_numbers = sorted(set(seen_numbers) - {member.number for member in members})
            members += [Member(number, format_placeholder_name(number)) for number in unlisted_numbers]
            self.write_members(members, is_confirmed=True)

    def get_member(self, name: str) -> Member:
        member = _find_member(self.list_members(), name)
        if member is None:
            raise InputError(f"the cluster in {self.path} has no member {name!r}")
        return member

    def _check_initialized(self) -> None:
        if not self.config_path.exists():
            raise InputError(
                f"{self.path} is not a cluster directory: it has no {self.config_path.name}; "
                "create one with `bodega init`"
            )

    def _write_credentials(self, member: Member, output_path: Path) -> Credentials:
        config = self.read_config()
        tls = issue_identity(config.authority, Peer(Role.MEMBER, member.name, member.number))
        credentials = plan_credentials(config.plan, member.name, tls)
        create_config_file(output_path, credentials)
        return credentials


def format_placeholder_name(number: int) -> str:
    """The ledger keeps a member's name only while it has a session."""
    return f"member {number}"


def add_revocations(listed_members: list[Member], numbers: Iterable[int]) -> list[Member]:
    members = {member.number: member for member in listed_members}
    for number in sorted(numbers):
        name = members[number].name if number in members else format_placeholder_name(number)
        members[number] = Member(number, name, revoked=True)
    return list(members.values())


def _find_member(members: list[Member], name: str) -> Member | None:
    return next((member for member in reversed(members) if _has_name(member, name)), None)


def _has_name(member: Member, name: str) -> bool:
    return _normalize_name(member.name) == _normalize_name(name)


def _normalize_name(name: str) -> str:
    return unicodedata.normalize("NFC", name)


def _choose_member_number(used_values: set[int], max_number: int) -> int:
    """Numbers are random, because a members.toml from a backup lacks the numbers issued since."""
    while get_registrant_value(number := 1 + secrets.randbelow(max_number)) in used_values:
        pass
    used_values.add(get_registrant_value(number))
    return number


def _validate_member_name(name: str) -> None:
    if not name.strip() or len(name) > MAX_MEMBER_NAME_LENGTH:
        raise InputError(f"a member's name must have 1 to {MAX_MEMBER_NAME_LENGTH} characters, not all blank")
    if any(unicodedata.category(character) in ("Cc", "Cs", "Zl", "Zp") for character in name):
        raise InputError(f"member name {name!r} has a control character or is not valid Unicode")
