"""A member opens no further connections because its own event loop, or a handshake, is slow."""

import asyncio
import itertools

from bodega.protocol.health_messages import Ping
from bodega.protocol.limits import CALL_TIMEOUT_SECONDS
from tests.transport.test_gateway_links import CUT_OFF, check_deployment

ITERATION_SECONDS = 0.3


def start_loop_lag(loop):
    """Make each iteration of `loop` take ITERATION_SECONDS, until the returned task is cancelled."""

    async def occupy_loop():
        while True:
            loop.frame_seconds = ITERATION_SECONDS
            loop.charge_frame(0)
            loop.frame_seconds = 0.0
            await asyncio.sleep(0)

    return asyncio.create_task(occupy_loop())


def test_member_with_a_lagging_event_loop_opens_further_connections_only_afterwards():
    async def run_scenario(deployment):
        await deployment.router.call_gateway(Ping())
        lag = start_loop_lag(deployment.loop)
        for _ in range(20):
            await deployment.router.call_gateway(Ping())
        assert deployment.dial_count == 1
        lag.cancel()
        await deployment.open_standbys()

    check_deployment(run_scenario)


def test_member_with_a_lagging_event_loop_leaves_a_silent_gateway():
    async def run_scenario(deployment):
        await deployment.router.call_gateway(Ping())
        lag, silent_link = start_loop_lag(deployment.loop), deployment.links.current
        deployment.drop_connections(silent_link.channels.values())
        await asyncio.wait_for(deployment.router.call_gateway(Ping()), 3 * CALL_TIMEOUT_SECONDS)
        assert deployment.links.current is not silent_link
        lag.cancel()

    check_deployment(run_scenario)


def test_member_with_a_lagging_event_loop_leaves_a_cut_off_gateway_behind_a_load_balancer():
    async def run_scenario(deployment):
        deployment.backend_indexes = itertools.chain([0] * 3, itertools.repeat(1))
        await deployment.open_standbys()
        lag = start_loop_lag(deployment.loop)
        for index in range(60):
            if index == 5:
                deployment.servers[0].publish_report(CUT_OFF)
            await deployment.router.call_gateway(Ping())
        assert not deployment.links.current.report.defects
        lag.cancel()

    check_deployment(run_scenario, is_balanced=True)


def test_call_to_another_gateway_has_separate_timeouts_for_tcp_and_tls(monkeypatch):
    async def run_scenario(deployment):
        async def connect_slowly(*arguments):
            await asyncio.sleep(deployment.connect_seconds)
            await connect(*arguments)

        await deployment.router.call_gateway(Ping())
        deployment.connect_seconds, connect = 0.7, deployment._endpoint.connect
        monkeypatch.setattr(deployment._endpoint, "connect", connect_slowly)
        await deployment.router._start_gateway_call(deployment.links.get_link(1), Ping())

    check_deployment(run_scenario)
