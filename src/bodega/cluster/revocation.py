"""Revocation. The operator's directory records it first, so that no outage can lose it."""

import functools

import msgspec

from bodega.cluster.directory import ClusterDirectory
from bodega.node.supervisor import update_node_config
from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.ledger_messages import RevokeMember, WatchControlState

_LEDGER_TIMEOUT_SECONDS = 5.0


async def revoke_member(cluster: ClusterDirectory, name: str) -> bool:
    """Return whether the ledger has the revocation.

    If not, it is written to every node directory that is present. That covers a cluster on this host;
    for any other, OutcomeUnknownError is raised.
    """
    cluster.mark_member_revoked(name)
    try:
        await deliver_revocations(cluster)
    except OutcomeUnknownError as error:
        with cluster.lock_files():
            numbers = cluster.list_revoked_numbers()
            for directory in cluster.list_node_directories():
                update_node_config(
                    directory, functools.partial(msgspec.structs.replace, revoked_members=numbers)
                )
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
