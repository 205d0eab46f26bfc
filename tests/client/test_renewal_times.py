"""Renewals reach a gateway together, without being late or more frequent."""

import asyncio
import random
from types import SimpleNamespace

import numpy as np
import pytest

from bodega.client.connection.lease import LeaseState, renew_lease
from bodega.protocol.errors import SessionExpiredError
from bodega.protocol.ledger_messages import Lease
from tests.gateway.test_queues import run_in_virtual_time


@pytest.mark.parametrize("seed", range(8))
def test_renewals_are_sent_shortly_before_the_end_of_a_batch_interval(seed):
    clock_offset_seconds, send_times = random.Random(seed).uniform(0, 10), []

    async def renew_five_times():
        loop = asyncio.get_running_loop()
        start_time = loop.time()

        async def answer_renewal(*_, slack_seconds):
            assert slack_seconds == 1.0
            send_times.append(loop.time() - start_time)
            if len(send_times) == 5:
                raise SessionExpiredError("expired")
            await asyncio.sleep(0.3)
            return Lease(1, 30.0, ledger_time_ms=round(1000 * send_times[-1]))

        runtime = SimpleNamespace(get_unix_time=lambda: clock_offset_seconds + loop.time() - start_time)
        lease = LeaseState(loop.time)
        lease.start_lease(Lease(1, 30.0), start_time)
        router = SimpleNamespace(call_leader=answer_renewal, runtime=runtime)
        await renew_lease(router, lease, 0.2, lambda: True, lambda: None)

    run_in_virtual_time(renew_five_times())
    assert 5.59 <= send_times[0] <= 6.11
    assert np.diff(send_times) == pytest.approx(6.0, abs=0.01)
    assert (np.array(send_times) + clock_offset_seconds) % 0.5 == pytest.approx(0.3, abs=0.01)


def test_unanswered_renewals_back_off_and_go_on_until_the_lease_ends():
    """At one per second, the attempts of 4,000 members are more than the ledger's leader can answer."""
    send_times = []

    async def renew_without_answers():
        loop = asyncio.get_running_loop()
        start_time = loop.time()

        async def hold_renewal(*_, slack_seconds):
            send_times.append(loop.time() - start_time)
            await asyncio.Event().wait()

        lease = LeaseState(loop.time)
        lease.start_lease(Lease(1, 30.0), start_time)
        router = SimpleNamespace(call_leader=hold_renewal, runtime=SimpleNamespace(get_unix_time=loop.time))
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(renew_lease(router, lease, 0.2, lambda: True, lambda: None), 60)

    run_in_virtual_time(renew_without_answers())
    intervals = np.diff(send_times)
    assert intervals[0] <= 1.5
    assert intervals.max() == pytest.approx(3.6, abs=0.01)
    assert len(send_times) <= 20
