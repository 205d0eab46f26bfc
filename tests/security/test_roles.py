"""Every request from every role, through a server's own check on TLS connections."""

import asyncio
import importlib
import pkgutil

import msgspec
import pytest

from bodega import protocol
from bodega.protocol.errors import AccessDeniedError, InputError
from bodega.protocol.identity import Peer, Role
from bodega.protocol.request import Request
from bodega.transport.channel import Channel
from bodega.transport.server import ServerConnection
from tests.transport.loopback import create_peer_runtime, describe_process, serve_handlers

# A request that is opened to one of these roles must be added here too.
EXPECTED_NAMES = {
    Role.APPLICANT: "DescribeRun EnrollMember GetTopology Ping",
    Role.METRICS_OPERATOR: "DescribeRun GetProcessStatus GetTopology Ping RenewCertificate",
    Role.KEY_SERVICE: """GetRunParameters GetTopology Ping RelayLedgerRequest RenewCertificate
        ReportStartRefusal RequestCredit WatchControlState""",
    Role.READ_ONLY_OPERATOR: """CountAcceptedUpdates CountExclusions CountTakeovers DescribeCluster
        DescribeRun FindBlobs GetAccessRecords GetAggregationState GetCurves GetExclusionPolicies
        GetAccounts GetLedgerSummary GetLedgerTime GetModelVersion GetProcessStatus GetRunParameters
        GetSteering ListCachedSlices ReadCachedSlice
        GetTopology IssueBulkTicket ListChanges ListMemberNames ListModelVersions ListUpdates Ping ReadChunk
        RenewCertificate RequestCredit WatchControlState""",
}


def list_subclasses(base):
    return [found for subclass in base.__subclasses__() for found in (subclass, *list_subclasses(subclass))]


def create_requests():
    """Return one request of each type, by name. A request of settings has a change."""
    for module in pkgutil.walk_packages(protocol.__path__, "bodega.protocol."):
        importlib.import_module(module.name)
    requests = {}
    for request_type in list_subclasses(Request):
        if request_type.__module__.startswith("bodega.") and "__orig_bases__" in vars(request_type):
            fields = msgspec.structs.fields(request_type)
            values = {field.name: b"" for field in fields if field.required}
            values |= {field.name: {"name": 1} for field in fields if field.name == "changes"}
            requests[request_type.__name__] = request_type(**values)
    return requests


@pytest.mark.parametrize("role", Role)
def test_a_server_admits_only_the_requests_of_the_callers_role(role, monkeypatch):
    def report_admission(connection, request):
        raise InputError("admitted")

    async def list_admitted_names():
        process, names = describe_process("server"), set()
        async with serve_handlers(process, {}) as server:
            server.decode_request = lambda body: requests[msgspec.msgpack.decode(body)["type"]]
            channel = Channel(create_peer_runtime(Peer(role, "caller", 1)).network, process)
            for name, request in requests.items():
                with pytest.raises((AccessDeniedError, InputError), match=r"admitted|may not send") as error:
                    await channel.start_call(request)
                if not isinstance(error.value, AccessDeniedError):
                    names.add(name)
            channel.close(InputError("closed"))
        return names

    monkeypatch.setattr(ServerConnection, "_check_node", report_admission)  # It follows the role's check.
    requests = create_requests()
    expected_names = {name for name, request in requests.items() if role in request.roles}
    if role in EXPECTED_NAMES:
        expected_names = set(EXPECTED_NAMES[role].split())
    assert asyncio.run(list_admitted_names()) == expected_names
