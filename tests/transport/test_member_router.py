import asyncio
import random
from unittest import mock

from msgspec.structs import replace

from bodega.protocol.errors import RequestRefusedError, UnreachableError
from bodega.protocol.ledger_messages import CountAcceptedUpdates
from bodega.protocol.process_messages import GetTopology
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


def test_member_that_knows_only_removed_gateways_learns_their_successors(create_cluster):
    async def run_scenario():
        old_topology = create_cluster().read_topology()
        processes = {
            name: replace(process, address=f"{name}.example:7400")
            for name, process in old_topology.processes.items()
        }
        new_topology = replace(old_topology, version=old_topology.version + 1, processes=processes)
        router = MemberRouter(Runtime(None, None, random.Random(1)), old_topology)
        removed_links = list(router.gateways.links)

        async def call_link(link, request, slack_seconds=0.0):
            if isinstance(request, GetTopology):
                return new_topology
            if link in removed_links:
                raise UnreachableError("")
            return 7

        router._start_gateway_call = call_link
        assert await asyncio.wait_for(router.call_gateway(CountAcceptedUpdates()), 10) == 7
        await router.close()

    asyncio.run(run_scenario())
