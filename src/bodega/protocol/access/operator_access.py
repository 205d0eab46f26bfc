"""The requests that read-only and metrics operators may send, besides those that name their role."""

from typing import Any

from bodega.protocol.identity import Peer, Role
from bodega.protocol.request import Request

# None of them changes state, or returns a tag. A store serves this role only models, as it does a member.
READ_REQUEST_NAMES = frozenset(
    {
        "CountAcceptedUpdates",
        "CountExclusions",
        "CountTakeovers",
        "DescribeCluster",
        "DescribeRun",
        "FindBlobs",
        "GetAccessRecords",
        "GetAccounts",
        "GetAggregationState",
        "GetCurves",
        "GetExclusionPolicies",
        "GetLedgerSummary",
        "GetLedgerTime",
        "GetModelVersion",
        "GetProcessStatus",
        "GetRunParameters",
        "GetSteering",
        "GetTopology",
        "IssueBulkTicket",
        "ListCachedSlices",
        "ListChanges",
        "ListMemberNames",
        "ListModelVersions",
        "ListUpdates",
        "ReadCachedSlice",
        "ReadChunk",
        "WatchControlState",
    }
)
# Without `changes`, these only return the current values.
SETTING_REQUEST_NAMES = frozenset({"ChangeRunSettings", "SetNormLimits"})
# A scrape, and what keeps the exporter's addresses, certificate and run current.
METRICS_REQUEST_NAMES = frozenset({"DescribeRun", "GetProcessStatus", "GetTopology", "RenewCertificate"})


def is_permitted_read(peer: Peer, request: Request[Any]) -> bool:
    name = type(request).__name__
    if peer.role == Role.METRICS_OPERATOR:
        return name in METRICS_REQUEST_NAMES
    return peer.role == Role.READ_ONLY_OPERATOR and (
        name in READ_REQUEST_NAMES
        or (name in SETTING_REQUEST_NAMES and not getattr(request, "changes", True))
    )
