"""A connection ends when either end's certificate expires, over TLS on loopback."""

import asyncio
import datetime
import time

import pytest

from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Ping
from bodega.protocol.identity import Peer, Role
from bodega.transport.certificates import issue_identity, read_expiry_time
from bodega.transport.channel import Channel
from bodega.transport.tls import create_runtime
from tests.transport.loopback import AUTHORITY, MEMBER, describe_process, serve_handlers


@pytest.mark.parametrize("caller", [MEMBER, Peer(Role.NODE, "server-1"), Peer(Role.GATEWAY, "server-1")])
@pytest.mark.parametrize("caller_validity_days", [100, 1000])  # The callee's is valid for two years.
def test_connection_ends_at_the_earlier_expiry(monkeypatch, caller, caller_validity_days):
    identity = issue_identity(AUTHORITY, caller, datetime.timedelta(days=caller_validity_days))
    default_identity = issue_identity(AUTHORITY, Peer(Role.NODE, "p"))
    expiry_time = min(map(read_expiry_time, (identity, default_identity))).timestamp()

    async def run_scenario():
        process = describe_process("p")
        async with serve_handlers(process, {}):
            channel = Channel(create_runtime(identity).network, process)
            try:
                monkeypatch.setattr(time, "time", lambda: expiry_time - 3600)
                await channel.start_call(Ping())
                monkeypatch.setattr(time, "time", lambda: expiry_time + 3600)
                with pytest.raises(OutcomeUnknownError, match="certificate expired"):
                    await channel.start_call(Ping())
                assert channel.is_closed
            finally:
                channel.close(OutcomeUnknownError("closed"))

    asyncio.run(run_scenario())
