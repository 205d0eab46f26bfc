"""The load's log stays complete when a session expires."""

import asyncio
import time

from bodega.bench.load import LoadConfig, LoadPhase, SteadyLoad
from bodega.bench.options import BenchOptions
from bodega.bench.steady import find_violations
from bodega.bench.testbed import start_testbed
from bodega.client.session import Session
from bodega.protocol.ledger_messages import CloseSession


class ExpiringSession(Session):
    """The first instance to get a verdict expires before it returns that verdict."""

    has_injected_expiry = False

    async def submit(self, *arguments):
        verdict = await super().submit(*arguments)
        if not ExpiringSession.has_injected_expiry:
            ExpiringSession.has_injected_expiry = True
            assert verdict.accepted
            await self._router.call_leader(CloseSession(self.session_id))
            await self.wait_until_ended()
            await asyncio.sleep(0.1)
        return verdict


def test_expiry_with_an_accepted_update_in_flight_is_the_only_violation(tmp_path, monkeypatch):
    monkeypatch.setattr("bodega.bench.load.Session", ExpiringSession)
    monkeypatch.setattr(ExpiringSession, "has_injected_expiry", False)
    options = BenchOptions(
        server_count=1,
        claim_size=30,
        update_size=100,
        shard_count=1,
        registry_process_count=1,
        directory=str(tmp_path),
    )

    async def check_load():
        async with (
            start_testbed(options) as testbed,
            SteadyLoad(LoadConfig(options, testbed.create_members(3), 0)) as load,
        ):
            await load.run_phase(LoadPhase(time.monotonic(), 1.0))
            log = await load.get_answer_log()
            assert await find_violations(testbed, [log]) == {"healthy_session_expired": 1}

            log.unique_accepted_count -= 1
            expected_kinds = [
                "healthy_session_expired",
                "never_accepted",
                "done_tag_count_differs",
                "model_differs",
            ]
            assert await find_violations(testbed, [log]) == dict.fromkeys(expected_kinds, 1)

    asyncio.run(check_load())
