"""Decides whether a failed authentication is one peer's failure, or the caller's."""

import collections
from collections.abc import Callable

from bodega.protocol.errors import AccessDeniedError, RequestRefusedError, TagKeyMismatchError
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.runtime.network import Network, ProtocolFactory

# A load balancer may choose the same server several times in a row.
_FAILURES_PER_BALANCED_PEER = 8


class PeerAuthenticationError(RequestRefusedError):
    """One address has an expired certificate, or belongs to another node, cluster or run."""


class PeerConnector:
    """`list_peers` returns the peers of a role, with the addresses that the caller uses.

    Once all of them have failed authentication, the caller's credentials must be the cause, and `connect`
    raises that permanent error. A server passes None: it keeps running until its peers are repaired.
    """

    def __init__(
        self, network: Network, list_peers: Callable[[ProcessRole], list[ProcessInfo]] | None
    ) -> None:
        self._network = network
        self._list_peers = list_peers
        # By role and address, since the last successful connection to a peer of that role.
        self._failure_counts: dict[ProcessRole, collections.Counter[str]] = collections.defaultdict(
            collections.Counter
        )

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        failure_counts = self._failure_counts[process.role]
        try:
            await self._network.connect(process, protocol_factory)
        except (AccessDeniedError, TagKeyMismatchError) as error:
            failure_counts[process.address] += 1
            if self._have_all_peers_failed(process.role):
                raise
            raise PeerAuthenticationError(str(error)) from error
        except OSError:
            del failure_counts[process.address]  # It may be restarting with a new certificate.
            raise
        failure_counts.clear()

    def _have_all_peers_failed(self, role: ProcessRole) -> bool:
        if self._list_peers is None:
            return False
        peer_counts = collections.Counter(peer.address for peer in self._list_peers(role))
        return all(
            self._failure_counts[role][address] >= (_FAILURES_PER_BALANCED_PEER * count if count > 1 else 1)
            for address, count in peer_counts.items()
        )
