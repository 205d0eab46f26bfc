"""Which replicas a server asks while the presumed leader is silent."""

import asyncio
import random

from bodega.protocol.errors import NotLeaderError
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole, Topology
from bodega.runtime.environment import Runtime
from bodega.transport.router import HEDGE_DELAY_SECONDS, Router
from tests.virtual_time import run_in_virtual_time


class ScriptedRouter(Router):
    """a is silent, b redirects to a, and c answers with its name."""

    def start_call(self, process_name, request, timeout_seconds, *, slack_seconds=0.0):
        reply = asyncio.get_running_loop().create_future()
        if process_name == "b":
            reply.set_exception(NotLeaderError("b follows a", leader="a"))
        elif process_name == "c":
            reply.set_result(process_name)
        return reply


def test_hedges_pass_a_replica_that_redirects_to_the_silent_one():
    async def call_leader():
        processes = {name: ProcessInfo(name, name, ProcessRole.REGISTRY, f"{name}:1") for name in "abc"}
        topology = Topology(1, processes, {LEDGER_GROUP: list(processes)})
        router = ScriptedRouter(Runtime(None, None, random.Random(0)), topology)
        return await router.call_leader(GetLedgerSummary(), 3 * HEDGE_DELAY_SECONDS)

    assert run_in_virtual_time(call_leader()) == "c"
