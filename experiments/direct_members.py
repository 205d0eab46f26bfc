"""The cheapest design without gateways, in the crowd scenario (journal/gateways.md).

    PYTHONPATH=. python -m experiments.direct_members [SESSIONS]

Each member connects on demand to the leaders and stores that it needs, and holds one merged long poll per
registry process. To run against unchanged servers, it borrows a gateway's certificate and names itself in
each frame. There is no fair queue and no failover, so the result is a lower bound on this design's cost.
"""

import asyncio
import collections
import contextlib
import json
import sys

import msgspec
import numpy as np

from bodega.bench import crowd
from bodega.bench.crowd_clients import CrowdConfig, CrowdWorker
from bodega.bench.options import BenchOptions
from bodega.bench.testbed import Testbed
from bodega.cli.options import enable_progress_log
from bodega.client import async_client
from bodega.protocol.errors import NotLeaderError, RetryableError
from bodega.protocol.gateway_messages import RecordNotices, WatchGroups, WatchRecords
from bodega.protocol.identity import Peer, Role
from bodega.protocol.shard_messages import ListFreedTags
from bodega.protocol.topology import ProcessRole, format_shard_group
from bodega.runtime.waiting import ChangeSignal
from bodega.transport.certificates import issue_identity
from bodega.transport.channel import FutureCall
from bodega.transport.framing import FrameKind, encode_prefix
from bodega.transport.member_router import MemberRouter
from bodega.transport.router import Router

POLL_SECONDS = 15.0  # The longest that P4 allows for freed tags.


class DirectRouter(MemberRouter):
    def __init__(self, runtime, topology):
        super().__init__(runtime, topology)
        number = runtime.random.randrange(1, 2**40)
        self._prefix = encode_prefix(Peer(Role.MEMBER, f"member-{number}", number))
        self._watch = None
        self._claims = collections.defaultdict(dict)  # By process, then by shard.
        self._notices = RecordNotices(0)
        self._changed = ChangeSignal()

    def start_call(self, process_name, request, timeout_seconds):
        if Role.MEMBER not in request.roles or self._is_closed:
            return Router.start_call(self, process_name, request, timeout_seconds)
        channel = self.get_channel(process_name)
        call = FutureCall(channel.loop, request)
        channel.start_encoded_call(
            call, FrameKind.FORWARDED_REQUEST, self._prefix, msgspec.msgpack.encode(request)
        )
        report_outcome = self.runtime.observe_call(request)
        call.future.add_done_callback(lambda reply: reply.cancelled() or report_outcome(reply.exception()))
        return call.future

    async def call_gateway(self, request, link_index=0):
        if isinstance(request, WatchRecords):
            return await self._watch_records(request)
        while True:
            try:
                return await self.start_call(self._get_leader(request.group), request, 5.0)
            except RetryableError as error:
                if isinstance(error, NotLeaderError) and error.leader:
                    self._leaders[request.group] = error.leader
                await asyncio.sleep(error.retry_after_seconds or 0.1)

    def _get_leader(self, group):
        return self._leaders.get(group) or self.topology.replicas[group][0]

    async def _watch_records(self, request):
        if self._watch is None:
            for name in self.topology.get_process_names(ProcessRole.REGISTRY):
                self.start_background_task(self._follow_process(name))
        self._watch, self._claims = request, collections.defaultdict(dict)
        for shard, claim_ids in request.claims:
            self._claims[self._get_leader(format_shard_group(shard))][shard] = claim_ids
        self._changed.notify_waiters()
        notices = self._notices = RecordNotices(0)
        await self._changed.wait_until(
            lambda: self._watch is not request or notices.ended_claim_ids or notices.freed_tags,
            request.wait_seconds,
        )
        return RecordNotices(0, dict(notices.ended_claim_ids), dict(notices.freed_tags))

    async def _follow_process(self, name):
        terms = {}
        while True:
            claims = self._claims[name]
            poll = self.start_call(name, WatchGroups(terms, claims, POLL_SECONDS), 5.0)
            poll.add_done_callback(lambda _: self._changed.notify_waiters())
            await self._changed.wait_until(lambda: poll.done() or self._claims[name] != claims)  # noqa: B023
            if poll.cancel() or poll.exception():
                await asyncio.sleep(0.5)
                continue
            terms = poll.result().terms
            positions = np.frombuffer(self._watch.freed_positions, "<u8").tolist()
            for shard, events in poll.result().shards.items():
                if positions and events.freed_position > positions[shard]:
                    with contextlib.suppress(RetryableError):
                        freed = await self.start_call(name, ListFreedTags(shard, positions[shard]), 30.0)
                        self._notices.freed_tags[shard] = freed
                if claim_ids := events.expired_claim_ids + events.done_claim_ids:
                    self._notices.ended_claim_ids[shard] = claim_ids
            self._changed.notify_waiters()
            await asyncio.sleep(0.05)  # Lets the watcher drop the ended claims.


class DirectWorker(CrowdWorker):
    def __init__(self, config: CrowdConfig) -> None:
        async_client.MemberRouter = DirectRouter
        super().__init__(config)


def main():
    create_members = Testbed.create_members

    def create_direct_members(testbed, member_count):
        tls = issue_identity(testbed.cluster.read_config().authority, Peer(Role.GATEWAY, "member"))
        return [msgspec.structs.replace(member, tls=tls) for member in create_members(testbed, member_count)]

    DirectWorker.__module__ = __spec__.name  # The load processes import it by this name.
    Testbed.create_members, crowd.CrowdWorker = create_direct_members, DirectWorker
    enable_progress_log()
    options = BenchOptions(session_count=int(sys.argv[1]) if len(sys.argv) > 1 else None)
    print(json.dumps(asyncio.run(crowd.run_crowd(options))))


if __name__ == "__main__":
    main()
