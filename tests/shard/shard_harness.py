"""A shard leader and a follower on a scripted log, fed by a scripted ledger."""

import asyncio
import contextlib
import random
import types
from unittest import mock

import numpy as np

from bodega.index.resources import IndexResources
from bodega.protocol.config import NodeConfig
from bodega.protocol.errors import NotLeaderError, OutcomeUnknownError
from bodega.protocol.history import START_MARK
from bodega.protocol.identity import Peer, Role
from bodega.protocol.ledger_messages import (
    EventBatch,
    FeedReply,
    SessionExpired,
    SessionOpened,
    UpdateAccepted,
)
from bodega.protocol.shard_messages import ClaimTags, LookUpTags, RegisterTags, WaitUntilSaved
from bodega.protocol.topology import Topology
from bodega.protocol.versions import LATEST_CLUSTER_VERSION
from bodega.runtime.disk import Disk
from bodega.runtime.environment import Runtime
from bodega.runtime.waiting import ChangeSignal
from bodega.shard import feed_subscription
from bodega.shard.memory_budget import MemoryBudget
from bodega.shard.service import ShardService
from bodega.transport.service import ServiceContext

RECEIPT_KEY = b"k" * 32
SHARD_COUNT = 2


def create_tags(numbers):
    """Return one tag of shard 0 per number."""
    numbers = np.array(list(numbers), np.uint64)
    return np.column_stack([numbers * np.uint64(0x9E3779B97F4A7C15), numbers]).tobytes()


def create_member(member_number):
    return Peer(Role.MEMBER, f"member-{member_number}", member_number)


class AdjustableDisk(Disk):
    free_bytes = 2**40

    def get_free_bytes(self, directory):
        return self.free_bytes


class ScriptedLedger:
    def __init__(self):
        self.topology = Topology(1, {}, {})  # It stands in for the router.
        self.events = []
        self.update_count = 0
        self.topology = types.SimpleNamespace(version=1, replicas={"ledger": []})
        self.health = types.SimpleNamespace(is_suspect=bool)
        self._signal = ChangeSignal()

    def append_event(self, event):
        self.events.append(event)
        self._signal.notify_waiters()

    async def call_leader(self, request, timeout_seconds, hedge_delay_seconds=None):
        """Unlike the real ledger, end the wait for any event."""
        position = request.cursors[0].read_position if request.cursors else len(self.events)
        await self._signal.wait_until(lambda: len(self.events) > position, request.wait_seconds)
        events = [event for event in self.events[position:] if event is not None]
        return FeedReply(len(self.events), START_MARK, {0: EventBatch(len(self.events), events)})


class ScriptedLeadership:
    """Commits each proposal in the next loop iteration, unless commits are paused."""

    def __init__(self, harness):
        self.harness = harness
        self.pending = []
        self.is_paused = False
        self.has_ended = False

    @property
    def next_index(self):
        if self.has_ended:
            raise NotLeaderError("the term has ended")
        return len(self.harness.log) + sum(command is not None for command, _ in self.pending) + 1

    def propose_command(self, command):
        if self.has_ended:
            raise NotLeaderError("the term has ended")
        loop = asyncio.get_running_loop()
        self.pending.append((command, loop.create_future()))
        loop.call_soon(self.commit_pending)
        return self.pending[-1][1]

    def confirm_leadership(self):
        return self.propose_command(None)

    def resume_commits(self):
        self.is_paused = False
        self.commit_pending()

    def commit_pending(self):
        while self.pending and not self.is_paused:
            command, future = self.pending.pop(0)
            results = [None]
            if command is not None:
                self.harness.log.append(command)
                results = [
                    replica.apply_command(len(self.harness.log), command) for replica in self.harness.replicas
                ]
            if not future.done():
                future.set_result(results[0])

    def end_term(self):
        self.has_ended = True
        for _, future in self.pending:
            if not future.done():
                future.set_exception(OutcomeUnknownError("the term has ended"))
        self.pending = []


class ShardHarness:
    def __init__(self, directory, cluster_version=LATEST_CLUSTER_VERSION, **settings):
        self.directory = directory
        self.ledger = ScriptedLedger()
        self.disk = AdjustableDisk()
        self.budget = MemoryBudget(2**32)
        self.log = []
        self.members = {}
        settings = {
            "batch_interval_seconds": 0.0,
            "readiness_timeout_seconds": 30.0,
            **settings,
        }
        manifest = types.SimpleNamespace(shard_count=SHARD_COUNT, initial_cluster_version=cluster_version)
        config = NodeConfig(
            1, "node", manifest, None, None, receipt_key=RECEIPT_KEY, settings={"shard": settings}
        )
        runtime = Runtime(None, self.disk, random.Random(1))
        self.context = ServiceContext("registry", config, runtime, self.ledger, directory, directory)

    async def __aenter__(self):
        self._interval_patch = mock.patch.object(feed_subscription, "_MIN_READ_INTERVAL_SECONDS", 0.0)
        self._interval_patch.start()
        self.subscription = feed_subscription.FeedSubscription(self.context, lambda: 0)
        self._subscription_task = asyncio.create_task(self.subscription.run())
        self.replicas = [await self.open_replica(name) for name in ("first", "second")]
        await self.start_term()
        return self

    async def __aexit__(self, *_):
        await self.end_term()
        self._subscription_task.cancel()
        self._interval_patch.stop()
        for replica in self.replicas:
            await replica.close()

    @property
    def leader(self):
        return self.replicas[0]

    async def open_replica(self, name):
        """Open the replica in directory `name`, and replay the log past its checkpoint."""
        (self.directory / name).mkdir(exist_ok=True)
        replica = await ShardService.open(
            self.context,
            0,
            self.directory / name,
            self.subscription,
            self.budget,
            IndexResources(self.context.scheduler),
        )
        for index in range(replica.applied_index, len(self.log)):
            replica.apply_command(index + 1, self.log[index])
        return replica

    async def start_term(self):
        self.leadership = ScriptedLeadership(self)
        self._leader_task = asyncio.create_task(self.leader.run_leader(self.leadership))
        self._min_rebuild_count = 0
        await asyncio.sleep(0)
        table = self.leader._leader.claim_table
        needs_rebuild = table.needs_rebuild
        table.needs_rebuild = lambda: self._is_rebuild_requested() or needs_rebuild()

    async def end_term(self):
        self.leadership.end_term()
        self._leader_task.cancel()
        with contextlib.suppress(asyncio.CancelledError, NotLeaderError):
            await self._leader_task

    async def change_leader(self):
        await self.end_term()
        self.replicas.reverse()
        await self.start_term()

    async def start_claim_table_rebuild(self):
        """Return once a rebuild has begun that this call or the table itself requested."""
        await self.wait_until_saved()
        table = self.leader._leader.claim_table
        self._min_rebuild_count = self._get_rebuild_count() + 1
        table._rebuild_signal.notify_waiters()
        assert await table._rebuild_signal.wait_until(lambda: not self._is_rebuild_requested(), 60)

    def _get_rebuild_count(self):
        return self.leader._counters["claim_table_compactions_total"]

    def _is_rebuild_requested(self):
        return self._get_rebuild_count() < self._min_rebuild_count

    async def send_request(self, request, member_number=1):
        return await self.leader.handle_request(create_member(member_number), request)

    async def wait_until_saved(self):
        position = len(self.ledger.events)
        assert (await self.send_request(WaitUntilSaved(0, position, 30.0))).ledger_position >= position

    async def open_session(self, member_number=1):
        session_id = len(self.ledger.events) + 1
        self.members[session_id] = member_number
        self.ledger.append_event(SessionOpened(session_id, member_number))
        await self.wait_until_saved()
        return session_id

    async def accept_update(self, session_id, *ranges):
        self.ledger.update_count += 1
        encoded_ranges = np.array(ranges, "<u4").tobytes()
        self.ledger.append_event(UpdateAccepted(session_id, self.ledger.update_count, encoded_ranges))
        await self.wait_until_saved()

    async def expire_session(self, session_id):
        self.ledger.append_event(SessionExpired(session_id))
        await self.wait_until_saved()

    async def claim_tags(self, session_id, numbers):
        request = ClaimTags(0, session_id, create_tags(numbers))
        result = await self.send_request(request, self.members.get(session_id, 1))
        return types.SimpleNamespace(
            states=list(result.states),
            offsets=np.frombuffer(result.offsets, "<u4").tolist(),
            claim_ids=np.frombuffer(result.claim_ids, "<u8").tolist(),
            receipt=result.receipt,
        )

    async def lookup_tags(self, numbers):
        return list((await self.send_request(LookUpTags(0, create_tags(numbers)))).states)

    async def register_tags(self, member_number, numbers):
        return list((await self.send_request(RegisterTags(0, create_tags(numbers)), member_number)).sharing)


def run_scenario(directory, scenario, **settings):
    async def run():
        async with ShardHarness(directory, **settings) as harness:
            await scenario(harness)

    asyncio.run(run())


async def wait_until(predicate):
    async with asyncio.timeout(60):
        while not predicate():
            await asyncio.sleep(0.001)


async def run_ready_tasks():
    for _ in range(20):
        await asyncio.sleep(0)
