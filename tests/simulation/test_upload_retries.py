"""How many round trips an update needs after its first store has stopped answering."""

import asyncio

import pytest

from bodega.client.connection.submission import request_verdict
from bodega.protocol import limits
from bodega.transport import uploads
from tests.simulation.test_store_scenarios import SHAPE, check_scenario

REQUEST_NAMES = ("RequestCredit", "UploadChunk", "AcceptUpdate", "GetTopology")


@pytest.mark.parametrize(
    ("lost_name", "expected_names"),
    [
        ("RequestCredit", ["UploadChunk", "RequestCredit", "UploadChunk"]),
        ("UploadChunk", ["UploadChunk", "AcceptUpdate", "RequestCredit", "UploadChunk"]),
    ],
)
def test_retry_asks_one_store_once_and_the_ledger_only_if_the_chunk_was_sent(
    monkeypatch, lost_name, expected_names
):
    async def scenario(cluster, member):
        request, data = await member.prepare_submission(["text"])
        for module in (limits, uploads):  # The update needs credit, and a query does not.
            monkeypatch.setattr(module, "MAX_UNCREDITED_BYTES", len(data) - 1)
        await asyncio.sleep(1)
        sent_names = []

        def drop_first_request(source, destination, frame):
            name = next((name for name in REQUEST_NAMES if name.encode() in frame), None)
            if name is None or source != member.name:
                return True
            sent_names.append(name)
            return name != lost_name or sent_names.count(name) > 1

        cluster.network.filter_frame = drop_first_request
        assert (await request_verdict(member.router, request, data)).accepted
        assert sent_names[sent_names.index(lost_name) + 1 :] == expected_names

    check_scenario(scenario, SHAPE)
