"""Revocation. The operator's directory records it first, so that no outage can lose it."""

import asyncio
import contextlib
import itertools
import logging
import shlex
import time
from collections.abc import Collection
from pathlib import Path

import msgspec

from bodega.cluster.access.roster import Roster
from bodega.cluster.access.roster_exchange import (
    LEDGER_TIMEOUT_SECONDS,
    exchange_roster,
    get_tolerated_errors,
    pull_roster,
)
from bodega.cluster.directory import ClusterDirectory
from bodega.cluster.planning.initial_commands import plan_initial_commands
from bodega.node.control import load_control_state
from bodega.node.layout import get_config_path, get_control_path
from bodega.node.supervisor import update_node_config
from bodega.protocol.access.access_messages import (
    MAX_REVOCATION_IDS_PER_MESSAGE,
    ApplyRevocationIds,
    GetLedgerTime,
)
from bodega.protocol.config import Credentials, NodeConfig
from bodega.protocol.errors import (
    InputError,
    OutcomeUnknownError,
    RetryableError,
)
from bodega.protocol.identity import Role
from bodega.runtime.config_file import read_config_file, write_config_file
from bodega.transport.key_bindings import read_member_number
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

OUTAGE_TIMEOUT_SECONDS = 15.0  # It outlasts an election.


def record_revocation(cluster: ClusterDirectory, name: str, is_unlisted: bool = False) -> None:
    """Revoke the members with `name` that members.toml lists, there only."""
    cluster.update_roster(
        lambda roster: (roster.add_unlisted_name(name) if is_unlisted else roster).start_revocation(name)
    )


def record_credentials_revocation(cluster: ClusterDirectory, credentials: Credentials) -> None:
    """Like `record_revocation`, for a member that neither members.toml nor the ledger may know."""
    number = read_member_number(cluster.read_config().authority.certificate, credentials.tls.certificate)
    cluster.merge_roster({}, [number])


async def commit_revocation(cluster: ClusterDirectory, name: str | None) -> None:
    """Give the ledger the revocations of members.toml, and revoke every key that `name` has had.

    In an outage, every process that responds gets them at once, and the ledger is awaited for a limited time.
    """
    outage_errors: tuple[type[Exception], ...] = (RetryableError, *get_tolerated_errors(cluster))
    try:
        await _send_revocation(cluster, name, LEDGER_TIMEOUT_SECONDS)
    except outage_errors:
        revoke_without_ledger(cluster, name)
        process_names = await _send_revocations_to_processes(cluster)
        try:
            await _send_revocation(cluster, name, OUTAGE_TIMEOUT_SECONDS)
        except outage_errors as error:
            if name is not None and not _is_revocable_without_ledger(cluster, name):
                raise OutcomeUnknownError(
                    f"the revocation is not complete, because the ledger does not answer ({error}). Nothing "
                    f"has recorded it, since the members.toml of {cluster.path} lacks {name!r}. If that name "
                    "is right, pass --unlisted, or repeat this command when the cluster serves again"
                ) from error
            raise create_undelivered_error(cluster, f"does not answer ({error})", process_names) from error


def _is_revocable_without_ledger(cluster: ClusterDirectory, name: str) -> bool:
    """An operator's file lists no members without the ledger, so it cannot check `name`."""
    return not cluster.is_directory or cluster.read_roster().find_member(name) is not None


def revoke_without_ledger(cluster: ClusterDirectory, name: str | None) -> bool:
    """Write the revocations to each node directory that is present. Their processes apply them at once.

    A failed disk may have caused the outage, so such a node is skipped. Return False if one was.
    """
    if name is not None and _is_revocable_without_ledger(cluster, name):
        cluster.update_roster(lambda roster: roster.revoke_past_keys(Role.MEMBER, name, time.time()))
    is_complete = True
    for directory in cluster.list_node_directories():
        try:
            write_revocations_to_nodes(cluster, [directory])
        except (OSError, InputError) as error:
            logger.warning(
                "node %s lacks the revocation until it reaches the ledger: %s", directory.name, error
            )
            is_complete = False
    return is_complete


async def _send_revocations_to_processes(cluster: ClusterDirectory) -> list[str]:
    """Return the names of the processes that have saved all revocations of the roster."""
    revocation_ids = cluster.read_roster().list_revocation_ids()
    requests = [
        ApplyRevocationIds(revocation_ids[start : start + MAX_REVOCATION_IDS_PER_MESSAGE])
        for start in range(0, len(revocation_ids), MAX_REVOCATION_IDS_PER_MESSAGE)
    ]

    async def send_requests(router: Router, process_name: str) -> bool:
        """They are concurrent, so that a process whose disk hangs still applies every one."""
        calls = (router.call_process(process_name, request) for request in requests)
        return not any(await asyncio.gather(*calls, return_exceptions=True))

    async with cluster.connect_as_operator() as router:
        names = sorted(router.topology.processes) if requests else []
        results = await asyncio.gather(*(send_requests(router, name) for name in names))
    return list(itertools.compress(names, results))


def create_undelivered_error(
    cluster: ClusterDirectory, ledger_problem: str, process_names: Collection[str] = ()
) -> OutcomeUnknownError:
    """`process_names` have confirmed the revocation."""
    message = f"the revocation is not complete, because the ledger {ledger_problem}. "
    if process_names:
        missing_names = sorted(set(cluster.read_topology().processes).difference(process_names))
        message += f"{len(process_names)} processes have saved it"
        message += f", but not {', '.join(missing_names)}. " if missing_names else ". "
    if not cluster.is_directory:
        return OutcomeUnknownError(f"{message}When the cluster serves again, repeat this command")
    return OutcomeUnknownError(
        f"{message}{cluster.path} and the nodes in it have recorded it, but only for a member that "
        "members.toml lists. When the cluster serves again, repeat this command, or for such a member run "
        f"`bodega member revoke {shlex.quote(str(cluster.path))} --resend`"
    )


async def _send_revocation(cluster: ClusterDirectory, name: str | None, timeout_seconds: float) -> None:
    if name is not None:
        cluster.check_started()
        async with cluster.connect_as_operator() as router:
            await pull_roster(cluster, router, timeout_seconds)
            unix_time = await router.call_leader(GetLedgerTime(), timeout_seconds)
        check_member_listed(cluster, name)
        cluster.update_roster(
            lambda roster: roster.start_revocation(name).revoke_past_keys(Role.MEMBER, name, unix_time)
        )
    await exchange_roster(cluster, timeout_seconds)


def check_member_listed(cluster: ClusterDirectory, name: str) -> None:
    if cluster.read_roster().find_member(name) is None:
        raise InputError(
            f"the cluster in {cluster.path} has no member {name!r}; pass --unlisted for one that a lost "
            "ledger or directory has added"
        )


def read_cached_roster(cluster: ClusterDirectory) -> Roster:
    """Return members.toml with the revocations that the node directories on this host have saved."""
    return cluster.read_roster().merge_members({}, read_node_revocation_ids(cluster))


def read_node_revocation_ids(cluster: ClusterDirectory) -> set[int]:
    revocation_ids: set[int] = set()
    for directory in cluster.list_node_directories() if cluster.is_directory else ():
        with contextlib.suppress(InputError):  # Every node's configuration has them.
            revocation_ids.update(read_config_file(get_config_path(directory), NodeConfig).revoked_members)
    topology = cluster.read_topology()
    for process in topology.processes.values() if cluster.is_directory else ():
        path = get_control_path(cluster.get_node_directory(process.node), process.name)
        revocation_ids.update(load_control_state(path, topology).revoked_members)
    return revocation_ids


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
