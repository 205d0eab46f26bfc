import asyncio
import random
from unittest import mock

from bodega.protocol.errors import RequestRefusedError, UnreachableError
from bodega.protocol.ledger_messages import CountAcceptedUpdates
from bodega.runtime.environment import Runtime
from bodega.transport.member_router import MemberRouter


def test_search_for_a_route_leaves_a_dead_gateway_whose_idle_connection_is_half_open(create_cluster):
    async def run_scenario():
        router = MemberRouter(Runtime(None, None, random.Random(1)), create_cluster().read_topology())
        first_link, dead_link, working_link = router.gateways.links
        # After a power loss, nothing closes the bulk connection, while new connections are refused.
        dead_link.channels = {True: mock.Mock(), False: mock.Mock(transport=None)}
        outcomes = {first_link: [UnreachableError("")], dead_link: [RequestRefusedError("")]}

        async def call_link(link, _request, slack_seconds):
            if link is working_link:
                return 7
            assert outcomes[link], f"{link.process.name} was asked again"
            raise outcomes[link].pop()

        router._start_gateway_call = call_link
        assert await router.call_gateway(CountAcceptedUpdates()) == 7
        dead_link.channels = {}
        await router.close()

    asyncio.run(run_scenario())
