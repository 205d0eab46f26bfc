"""The request with which a process that is cut off from the ledger's leader asks it through a follower."""

from typing import TypeAlias

from bodega.protocol import ledger_messages as messages
from bodega.protocol.identity import SERVER_ROLES
from bodega.protocol.request import Request

# Not GetBlobRetention: a store that is cut off from the leader should refuse uploads.
RelayableRequest: TypeAlias = (
    messages.GetModelVersion
    | messages.GetAggregationState
    | messages.ListUpdates
    | messages.PublishModelVersion
    | messages.ReportAggregationProgress
    | messages.WatchControlState
)


class RelayLedgerRequest(Request[bytes]):
    """Return the leader's response in MessagePack. Refused unless the leader is one of `failed_replicas`."""

    roles = frozenset(SERVER_ROLES)  # The follower also checks the roles of `request`.
    request: RelayableRequest
    failed_replicas: list[str]

    @property
    def wait_seconds(self) -> float:
        return getattr(self.request, "wait_seconds", 0.0)
