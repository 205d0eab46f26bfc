"""Revocation. The operator's directory records it first, so that no outage can lose it."""

import contextlib
import enum
import functools
import shlex
import time
from pathlib import Path

import msgspec

from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    LEDGER_UNAVAILABLE_ERRORS,
    exchange_roster,
    get_tolerated_errors,
    pull_roster,
)
from bodega.cluster.access.stored_ledger import (
    StoredLedger,
    has_local_majority,
    is_ledger_complete,
    read_stored_ledgers,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.initial_commands import plan_initial_commands
from bodega.node.control import load_control_state
from bodega.node.layout import get_config_path, get_control_path
from bodega.node.status_poll import StatusPoll
from bodega.node.supervisor import update_node_config
from bodega.protocol.access_messages import GetLedgerTime
from bodega.protocol.config import Credentials, NodeConfig
from bodega.protocol.errors import (
    BodegaError,
    ConflictError,
    InputError,
    OutcomeUnknownError,
)
from bodega.protocol.identity import Role
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.transport.key_bindings import read_member_number


class RevocationResult(enum.Enum):
    DEFERRED = enum.auto()  # It is in every node's configuration, and the ledger's leader will commit it.
    COMPLETE = enum.auto()


async def revoke_member(cluster: ClusterDirectory, name: str, is_unlisted: bool = False) -> RevocationResult:
    """Without the ledger, write the revocation to every node directory that is present.

    That covers a cluster on this host; for any other, OutcomeUnknownError is raised.
    """
    unix_time: float | None = None  # The end of the revoked epochs.

    def start_revocation(roster: Roster) -> Roster:
        roster = (roster.add_unlisted_name(name) if is_unlisted else roster).start_revocation(name)
        return (
            roster.revoke_past_keys(Role.MEMBER, name, unix_time)
            if unix_time is not None and roster.find_member(name)
            else roster
        )

    cluster.update_roster(start_revocation)
    try:
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            await pull_roster(cluster, router)
            unix_time = await router.call_leader(GetLedgerTime(), LEDGER_TIMEOUT_SECONDS)
        if cluster.read_roster().find_member(name) is None:
            raise InputError(
                f"the cluster in {cluster.path} has no member {name!r}; pass --unlisted for one that a lost "
                "ledger or directory has added"
            )
        cluster.update_roster(start_revocation)
        await exchange_roster(cluster)
    except get_tolerated_errors(cluster) as error:
        if unix_time is None:
            await merge_stopped_ledger(cluster)
            unix_time = time.time()
            cluster.update_roster(start_revocation)
        await _defer_revocation(cluster, cluster.get_member(name).name, error)
        return RevocationResult.DEFERRED
    return RevocationResult.COMPLETE


async def revoke_credentials(cluster: ClusterDirectory, credentials: Credentials) -> RevocationResult:
    """Like `revoke_member`, for a member that neither members.toml nor the ledger may know."""
    number = read_member_number(cluster.read_config().authority.certificate, credentials.tls.certificate)
    cluster.merge_roster({}, [number])
    try:
        await exchange_roster(cluster)
    except get_tolerated_errors(cluster) as error:
        await _defer_revocation(cluster, credentials.name, error)
        return RevocationResult.DEFERRED
    return RevocationResult.COMPLETE


async def _defer_revocation(cluster: ClusterDirectory, name: str, error: BodegaError) -> None:
    write_revocations_to_nodes(cluster)
    if cluster.is_stopped():
        async with cluster.connect_as_operator() as router:
            await (poll := StatusPoll()).ask_processes(
                router, router.topology.processes, LEDGER_TIMEOUT_SECONDS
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


async def collect_revocations(cluster: ClusterDirectory) -> bool:
    """Complete members.toml from the node directories that are present, and from the ledger if it answers.

    Return False if the file may still lack a revocation. No directory can show by itself that it is
    current: it may be a restored disk, or another copy may have been used.
    """
    for directory in cluster.list_node_directories():
        with contextlib.suppress(InputError):  # Every node's configuration has them.
            cluster.merge_roster({}, read_config_file(get_config_path(directory), NodeConfig).revoked_members)
    topology = cluster.read_topology()
    for process in topology.processes.values():
        path = get_control_path(cluster.get_node_directory(process.node), process.name)
        cluster.merge_roster({}, load_control_state(path, topology).revoked_members)
    with contextlib.suppress(*LEDGER_UNAVAILABLE_ERRORS):
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            await pull_roster(cluster, router)
            await router.refresh_topology()  # Another copy of the directory may have changed the nodes too.
        return True
    return has_all_ledger_entries(cluster, await _merge_stored_ledgers(cluster))


def has_all_ledger_entries(cluster: ClusterDirectory, replicas: list[StoredLedger]) -> bool:
    """Like `is_ledger_complete`, but a stopped cluster may lack the directories of a minority of voters."""
    is_complete = has_local_majority if cluster.is_stopped_or_lost() else is_ledger_complete
    return is_complete(cluster, replicas)


async def merge_stopped_ledger(cluster: ClusterDirectory) -> None:
    """Add the named operators' changes to members.toml, if this host's nodes are all stopped or lost."""
    if cluster.is_idle(cluster.read_topology()):
        await merge_local_ledger(cluster)


async def merge_local_ledger(cluster: ClusterDirectory) -> None:
    """Like `merge_stopped_ledger`, but the replicas may be running, for a ledger that has no leader."""
    if cluster.list_local_processes():
        await _merge_stored_ledgers(cluster)


async def _merge_stored_ledgers(cluster: ClusterDirectory) -> list[StoredLedger]:
    replicas = await read_stored_ledgers(cluster)  # Named operators' changes bypass members.toml.
    for replica in replicas:
        cluster.update_roster(functools.partial(Roster.merge_roster, other=replica.roster))
    return replicas


def write_roster_to_nodes(cluster: ClusterDirectory) -> None:
    """Update the commands with which the ledger starts. They have no effect if it has started before."""
    with cluster.lock_files():
        commands = plan_initial_commands(cluster.read_config().plan, cluster.read_roster())
        for path in map(get_config_path, cluster.list_node_directories()):
            if (config := read_config_file(path, NodeConfig)).initial_commands not in ((), commands):
                write_config_file(path, msgspec.structs.replace(config, initial_commands=commands))


def write_revocations_to_nodes(cluster: ClusterDirectory, directories: list[Path] | None = None) -> None:
    """`directories` are by default all node directories that are present."""

    def add_revocations(config: NodeConfig) -> NodeConfig:
        numbers = sorted({*config.revoked_members, *cluster.read_roster().list_revocation_ids()})
        return msgspec.structs.replace(config, revoked_members=numbers)

    with cluster.lock_files():
        for directory in directories or cluster.list_node_directories():
            update_node_config(directory, add_revocations)
