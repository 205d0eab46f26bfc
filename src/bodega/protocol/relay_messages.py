"""The request with which a process that is cut off from the ledger's leader asks it through a follower."""

from typing import TypeAlias

from bodega.protocol import ledger_messages as messages
from bodega.protocol.identity import SERVER_ROLES
from bodega.protocol.request import Request

# A store refuses uploads without the answers to these.
AdmissionRequest: TypeAlias = messages.GetBlobRetention | messages.GetSessionOwner
RelayableRequest: TypeAlias = (
    AdmissionRequest
    | messages.AcquireAggregatorLease
    | messages.GetModelVersion
    | messages.GetAggregationState
    | messages.ListUpdates
    | messages.PublishModelVersion
    | messages.ReportAggregationProgress
    | messages.WatchControlState
)


class RelayLedgerRequest(Request[bytes]):
    """Return the leader's response in MessagePack. Refused unless the leader is one of `failed_replicas`.

    A registry without a replica of the ledger relays only WatchControlState, to whichever replica leads.
    """

    roles = frozenset(SERVER_ROLES)  # The follower also checks the roles of `request`.
    request: RelayableRequest
    failed_replicas: list[str]

    @property
    def wait_seconds(self) -> float:
        return getattr(self.request, "wait_seconds", 0.0)
