"""The requests that a read-only operator may send. The servers refuse every type that is not listed here."""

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
        "ListChanges",
        "ListMemberNames",
        "ListModelVersions",
        "ListUpdates",
        "ReadChunk",
        "WatchControlState",
    }
)
# Without `changes`, these only return the current values.
SETTING_REQUEST_NAMES = frozenset({"ChangeRunSettings", "SetNormLimits"})


def is_permitted_read(peer: Peer, request: Request[Any]) -> bool:
    name = type(request).__name__
    return peer.role == Role.READ_ONLY_OPERATOR and (
        name in READ_REQUEST_NAMES
        or (name in SETTING_REQUEST_NAMES and not getattr(request, "changes", True))
    )
