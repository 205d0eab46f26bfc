"""Revocation. The operator's directory records it first, so that no outage can lose it."""

import contextlib
import shlex
from pathlib import Path

import msgspec

from bodega.cluster.directory import ClusterDirectory, Member
from bodega.node.control import load_control_state
from bodega.node.layout import get_config_path, get_control_path
from bodega.node.status_poll import StatusPoll
from bodega.node.supervisor import update_node_config
from bodega.protocol.config import Credentials, NodeConfig
from bodega.protocol.errors import (
    AccessDeniedError,
    ConflictError,
    InputError,
    OutcomeUnknownError,
    RetryableError,
)
from bodega.protocol.ledger_messages import GetLedgerSummary, RevokeMember, WatchControlState
from bodega.protocol.topology import LEDGER_GROUP
from bodega.runtime.config_file import read_config_file
from bodega.transport.certificates import read_member_number
from bodega.transport.router import Router

_LEDGER_TIMEOUT_SECONDS = 5.0


async def revoke_member(cluster: ClusterDirectory, name: str) -> bool:
    """Return whether the ledger has the revocation.

    If not, it is written to every node directory that is present. That covers a cluster on this host;
    for any other, OutcomeUnknownError is raised.
    """
    revoked_numbers = set(cluster.list_revoked_numbers())
    cluster.mark_member_revoked(name)
    try:
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            revoked_numbers.update(await fetch_revocations(router))
            summary = await router.call_leader(GetLedgerSummary(), _LEDGER_TIMEOUT_SECONDS)
        cluster.record_ledger_members(revoked_numbers, summary.members)
        # A members.toml from a backup may lack members. The ledger knows the names of the connected ones.
        cluster.mark_member_revoked(name, [Member(s.member_number, s.member_name) for s in summary.sessions])
        member = cluster.get_member(name)  # Raises InputError for an unknown name.
        is_repeated = revoked_numbers.issuperset(cluster.list_revoked_numbers())
        await deliver_revocations(cluster)
        unnamed_members = [m for m in cluster.list_members() if m.is_unnamed and not m.revoked]
        if is_repeated and unnamed_members and not member.is_unnamed:
            raise InputError(
                f"the member {name!r} in members.toml was revoked earlier. The file lacks the names of "
                f"{len(unnamed_members)} members; if one has the same name, repeat this command "
                "while it has a session, or revoke it by its name in `bodega member list` or by --credentials"
            )
    except RetryableError as error:
        await _defer_revocation(cluster, cluster.get_member(name).name, error)
        return False
    return True


async def revoke_credentials(cluster: ClusterDirectory, credentials: Credentials) -> bool:
    """Like `revoke_member`, for a member that neither members.toml nor the ledger may know."""
    number = read_member_number(cluster.read_config().authority.certificate, credentials.tls.certificate)
    cluster.record_revocations([number])
    try:
        cluster.check_started()
        await deliver_revocations(cluster)
    except RetryableError as error:
        await _defer_revocation(cluster, credentials.name, error)
        return False
    return True


async def _defer_revocation(cluster: ClusterDirectory, name: str, error: RetryableError) -> None:
    write_revocations_to_nodes(cluster)
    if cluster.is_stopped():
        async with cluster.connect_as_operator() as router:
            await (poll := StatusPoll()).ask_processes(
                router, router.topology.processes, _LEDGER_TIMEOUT_SECONDS
            )
            if poll.statuses and cluster.is_stopped():
                raise ConflictError(
                    f"the revocation of {name!r} is recorded only in {cluster.path}, and another copy of "
                    "this directory serves; repeat the command on that copy"
                )
    if not all(map(cluster.is_local, cluster.read_topology().processes.values())):
        raise OutcomeUnknownError(
            f"the revocation of {name!r} is recorded but not yet in effect ({error}); "
            f"run `bodega member revoke {shlex.quote(str(cluster.path))} --resend` "
            "when the cluster serves again"
        ) from error


async def deliver_revocations(cluster: ClusterDirectory) -> None:
    """Send the ledger every recorded revocation that it lacks, and record those that only it has."""
    async with cluster.connect_as_operator() as router:
        cluster.record_ledger_members(known_numbers := await fetch_revocations(router))
        for number in sorted(set(cluster.list_revoked_numbers()) - set(known_numbers)):
            await router.call_leader(RevokeMember(number), _LEDGER_TIMEOUT_SECONDS)


async def fetch_revocations(router: Router) -> list[int]:
    control = await router.call_leader(WatchControlState(-1), _LEDGER_TIMEOUT_SECONDS)
    return control.revoked_members if control else []


async def collect_revocations(cluster: ClusterDirectory) -> bool:
    """Complete members.toml from the node directories that are present, and from the ledger if it answers.

    Return False if the file may still lack a revocation.
    """
    for directory in cluster.list_node_directories():
        with contextlib.suppress(InputError):  # Every node's configuration has them.
            cluster.record_revocations(
                read_config_file(get_config_path(directory), NodeConfig).revoked_members
            )
    topology = cluster.read_topology()
    for process in topology.processes.values():
        path = get_control_path(cluster.get_node_directory(process.node), process.name)
        cluster.record_revocations(load_control_state(path, topology).revoked_members)
    with contextlib.suppress(RetryableError, AccessDeniedError):  # Another run may have its addresses.
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            cluster.record_ledger_members(await fetch_revocations(router))
    is_ledger_local = all(
        cluster.is_local(topology.processes[name]) for name in topology.replicas[LEDGER_GROUP]
    )
    return is_ledger_local or cluster.is_members_file_confirmed()


def write_revocations_to_nodes(cluster: ClusterDirectory, directories: list[Path] | None = None) -> None:
    """`directories` are by default all node directories that are present."""

    def add_revocations(config: NodeConfig) -> NodeConfig:
        numbers = sorted({*config.revoked_members, *cluster.list_revoked_numbers()})
        return msgspec.structs.replace(config, revoked_members=numbers)

    with cluster.lock_files():
        for directory in directories or cluster.list_node_directories():
            update_node_config(directory, add_revocations)
