"""Decides whether a failed authentication or a protocol mismatch is one peer's failure, or the caller's."""

import collections
from collections.abc import Callable

from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    FormatVersionError,
    RequestRefusedError,
    TagKeyMismatchError,
)
from bodega.protocol.topology import ProcessInfo, ProcessRole
from bodega.runtime.network import Network, ProtocolFactory

# A load balancer may choose the same server several times in a row.
_FAILURES_PER_BALANCED_PEER = 8


class PeerAuthenticationError(RequestRefusedError):
    """One address has an expired certificate, or belongs to another node, cluster or run."""


class PeerVersionError(RequestRefusedError):
    """One address speaks another version of the wire protocol."""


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
        self._last_error_types: dict[ProcessRole, dict[str, type[Exception]]] = collections.defaultdict(dict)
        # Like `_failure_counts`, but since the last connection that brought a response.
        self._version_mismatch_counts: dict[ProcessRole, collections.Counter[str]] = {}

    async def connect(self, process: ProcessInfo, protocol_factory: ProtocolFactory) -> None:
        failure_counts = self._failure_counts[process.role]
        last_error_types = self._last_error_types[process.role]
        try:
            await self._network.connect(process, protocol_factory)
        except (AccessDeniedError, TagKeyMismatchError) as error:
            failure_counts[process.address] += 1
            last_error_types[process.address] = type(error)
            if self._have_all_peers_failed(process.role, failure_counts) or (
                isinstance(error, TagKeyMismatchError) and self._has_run_ended(process.role)
            ):
                raise
            raise PeerAuthenticationError(str(error)) from error
        except OSError as error:
            last_error_types[process.address] = type(error)
            del failure_counts[process.address]  # It may be restarting with a new certificate.
            raise
        failure_counts.clear()
        last_error_types.clear()

    def classify_version_error(self, process: ProcessInfo, error: FormatVersionError) -> BodegaError:
        """Count the mismatch. Return `error` if it is permanent, and otherwise a refusal by `process`."""
        mismatch_counts = self._version_mismatch_counts.setdefault(process.role, collections.Counter())
        mismatch_counts[process.address] += 1
        if self._have_all_peers_failed(process.role, mismatch_counts):
            return error
        return PeerVersionError(f"{process.name}: {error}")

    def record_version_match(self, process: ProcessInfo) -> None:
        self._version_mismatch_counts.pop(process.role, None)

    def _has_run_ended(self, role: ProcessRole) -> bool:
        """Whether most peers serve another run and the rest fail. Credentials may name removed servers."""
        addresses = {peer.address for peer in self._list_peers(role)} if self._list_peers else set()
        error_types = [self._last_error_types[role].get(address) for address in addresses]
        mismatch_count = error_types.count(TagKeyMismatchError)
        # If every address has a mismatch, `_have_all_peers_failed` decides, which allows for load balancers.
        return None not in error_types and len(addresses) / 2 < mismatch_count < len(addresses)

    def _have_all_peers_failed(self, role: ProcessRole, failure_counts: collections.Counter[str]) -> bool:
        if self._list_peers is None:
            return False
        peer_counts = collections.Counter(peer.address for peer in self._list_peers(role))
        return all(
            failure_counts[address] >= (_FAILURES_PER_BALANCED_PEER * count if count > 1 else 1)
            for address, count in peer_counts.items()
        )
