"""Revocation. The operator's directory records it first, so that no outage can lose it."""

import msgspec

from bodega.cluster.directory import ClusterDirectory, Member
from bodega.node.supervisor import update_node_config
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import OutcomeUnknownError, RetryableError
from bodega.protocol.ledger_messages import GetLedgerSummary, RevokeMember, WatchControlState

_LEDGER_TIMEOUT_SECONDS = 5.0


async def revoke_member(cluster: ClusterDirectory, name: str) -> bool:
    """Return whether the ledger has the revocation.

    If not, it is written to every node directory that is present. That covers a cluster on this host;
    for any other, OutcomeUnknownError is raised.
    """
    cluster.mark_member_revoked(name)
    try:
        cluster.check_started()
        cluster.mark_member_revoked(name, await _fetch_connected_members(cluster))
        cluster.get_member(name)  # Raises InputError for an unknown name.
        await deliver_revocations(cluster)
    except RetryableError as error:
        cluster.get_member(name)
        write_revocations_to_nodes(cluster)
        if not all(map(cluster.is_local, cluster.read_topology().processes.values())):
            raise OutcomeUnknownError(
                f"the revocation of {name!r} is recorded but not yet in effect ({error}); "
                "repeat this command when the cluster serves again"
            ) from error
        return False
    return True


async def deliver_revocations(cluster: ClusterDirectory) -> None:
    """Send the ledger every recorded revocation that it lacks."""
    if revoked_numbers := cluster.list_revoked_numbers():
        async with cluster.connect_as_operator() as router:
            control = await router.call_leader(WatchControlState(-1), _LEDGER_TIMEOUT_SECONDS)
            for number in sorted(set(revoked_numbers) - set(control.revoked_members if control else ())):
                await router.call_leader(RevokeMember(number), _LEDGER_TIMEOUT_SECONDS)


async def _fetch_connected_members(cluster: ClusterDirectory) -> list[Member]:
    """Return the members with an open session. A members.toml from a backup may lack some."""
    async with cluster.connect_as_operator() as router:
        summary = await router.call_leader(GetLedgerSummary(), _LEDGER_TIMEOUT_SECONDS)
    return [Member(session.member_number, session.member_name) for session in summary.sessions]


def write_revocations_to_nodes(cluster: ClusterDirectory) -> None:
    def add_revocations(config: NodeConfig) -> NodeConfig:
        numbers = sorted({*config.revoked_members, *cluster.list_revoked_numbers()})
        return msgspec.structs.replace(config, revoked_members=numbers)

    with cluster.lock_files():
        for directory in cluster.list_node_directories():
            update_node_config(directory, add_revocations)
