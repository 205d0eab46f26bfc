"""Which replicas a server asks while the presumed leader is silent, and how often."""

import asyncio
import random

import pytest

from bodega.protocol.errors import NotLeaderError, OutcomeUnknownError
from bodega.protocol.ledger_messages import GetLedgerSummary
from bodega.protocol.topology import LEDGER_GROUP, ProcessInfo, ProcessRole, Topology
from bodega.runtime.environment import Runtime
from bodega.transport.retry import MAX_BACKOFF_SECONDS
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


class LeaderlessRouter(Router):
    """Every replica refuses after 1 ms, but not before `first_reply_time`."""

    call_count = 0
    first_reply_time = 0.0

    def start_call(self, process_name, request, timeout_seconds, *, slack_seconds=0.0):
        async def refuse_call():
            await asyncio.sleep(max(0.0, self.first_reply_time - asyncio.get_running_loop().time()) + 0.001)
            raise NotLeaderError(f"{process_name} knows no leader")

        self.call_count += 1
        return asyncio.create_task(refuse_call())


def create_router(router_type):
    processes = {name: ProcessInfo(name, name, ProcessRole.REGISTRY, f"{name}:1") for name in "abc"}
    topology = Topology(1, processes, {LEDGER_GROUP: list(processes)})
    return router_type(Runtime(None, None, random.Random(0)), topology)


def test_hedges_pass_a_replica_that_redirects_to_the_silent_one():
    async def call_leader():
        return await create_router(ScriptedRouter).call_leader(GetLedgerSummary(), 3 * HEDGE_DELAY_SECONDS)

    assert run_in_virtual_time(call_leader()) == "c"


@pytest.mark.parametrize("hedge_count", [0, 1, 2])
def test_retries_back_off_after_concurrent_attempts_have_failed(hedge_count):
    timeout_seconds = 10.0

    async def count_calls():
        router = create_router(LeaderlessRouter)
        router.first_reply_time = (
            asyncio.get_running_loop().time() + (hedge_count + 0.5) * HEDGE_DELAY_SECONDS
        )
        with pytest.raises(OutcomeUnknownError):
            await router.call_leader(GetLedgerSummary(), timeout_seconds)
        return router.call_count

    assert run_in_virtual_time(count_calls()) <= 2 * timeout_seconds / MAX_BACKOFF_SECONDS
