"""A call that waits in the queue of a store with a hung disk."""

import asyncio
import contextlib

import pytest

from bodega.protocol.errors import OutcomeUnknownError
from bodega.protocol.health_messages import Defect, HealthReport
from bodega.protocol.identity import Peer, Role
from bodega.protocol.process_messages import RequestCredit
from bodega.protocol.topology import ProcessRole, Topology
from bodega.transport.router import Router
from tests.transport.loopback import create_peer_runtime, describe_process, serve_handlers
from tests.waiting import wait_until


def test_call_leaves_a_hung_store_only_once_another_store_has_recovered():
    async def run_scenario():
        stores = {name: describe_process(name, ProcessRole.STORE) for name in ("hung", "other")}
        router = Router(
            create_peer_runtime(Peer(Role.NODE, "caller")), Topology(1, stores, {}), is_server=True
        )
        async with serve_handlers(stores["hung"], {}) as server, contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(router.close)
            server.publish_report(HealthReport((Defect.SLOW_DISK,)))
            buffer = server.node_credits.buffer
            buffer.add_running_item(object(), buffer.capacity)
            for name in stores:
                router.health.record_defects(name, (Defect.SLOW_DISK,))
            call = router.start_call("hung", RequestCredit(2**20), 1.5)
            await wait_until(lambda: call.done() or router.has_queued_call(RequestCredit, 2.0))
            assert not call.done()
            router.health.record_defects("other", ())
            with pytest.raises(OutcomeUnknownError, match="reports a defect"):
                await asyncio.wait_for(call, 10)

    asyncio.run(run_scenario())
