"""A replica of a shard, as a Raft state machine and as a request handler."""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, Self, get_args

import msgspec

from bodega.index.resources import IndexResources
from bodega.index.tag_index import IndexSettings
from bodega.protocol.errors import (
    BodegaError,
    ConflictError,
    HistoryLostError,
    InputError,
    NotLeaderError,
    RequestRefusedError,
)
from bodega.protocol.gateway_messages import ShardCursor, ShardEvents
from bodega.protocol.identity import Peer
from bodega.protocol.records.attestations import AttestTags
from bodega.protocol.records.takeover_messages import CountTakeovers
from bodega.protocol.request import GroupRequest
from bodega.protocol.run.backup_messages import ReadDoneTags
from bodega.protocol.shard_messages import (
    ClaimTags,
    CountDoneTags,
    FilterPage,
    ListFreedTags,
    LookUpTags,
    ReadOverflowFilter,
    RegisterTags,
    WaitUntilSaved,
)
from bodega.protocol.topology import format_shard_group
from bodega.raft.interface import Leadership
from bodega.runtime.tasks import unwrap_exception_group
from bodega.shard.attestations import attest_tags
from bodega.shard.done_export import read_done_tags
from bodega.shard.exclusion_requests import ExclusionHandler, ExclusionRequest
from bodega.shard.feed_subscription import FeedSubscription
from bodega.shard.leader import ShardLeader
from bodega.shard.memory_budget import MemoryBudget, ReplicaMemory, ReplicaRole
from bodega.shard.settings import ShardSettings
from bodega.shard.state import EventEffects, decode_command
from bodega.shard.storage import ShardStorage, derive_index_seed
from bodega.shard.takeovers import TakeoverSamples
from bodega.transport.health import CHECK_INTERVAL_SECONDS
from bodega.transport.service import ServiceContext

REQUEST_TYPES: tuple[type[GroupRequest[Any]], ...] = (
    ClaimTags,
    LookUpTags,
    RegisterTags,
    ListFreedTags,
    ReadOverflowFilter,
    WaitUntilSaved,
    CountDoneTags,
    CountTakeovers,
    AttestTags,
    ReadDoneTags,
    *get_args(ExclusionRequest),
)

_CHECKPOINT_SCRUB_STEP_COUNT = (
    360  # Steps of the index's scrub per read of the checkpoint: an hour by default.
)
_WARM_UP_METRIC_NAMES = ("unloaded_filter_count", "pending_prefetch_bytes")
_COUNTER_NAMES = (
    "claim_requests_total",
    "won_tags_total",
    "contested_tags_total",
    "done_answers_total",
    "unread_tags_total",
    "registered_tags_total",
    "refused_requests_total",
    "claim_table_compactions_total",
    "holder_cache_read_tags_total",
)


class ShardService:
    def __init__(
        self,
        context: ServiceContext,
        shard: int,
        settings: ShardSettings,
        storage: ShardStorage,
        subscription: FeedSubscription,
        budget: MemoryBudget,
    ) -> None:
        self._context = context
        self._shard = shard
        self._settings = settings
        self._storage = storage
        self._subscription = subscription
        self._leader: ShardLeader | None = None
        self._exclusion_handler: ExclusionHandler | None = None
        self._preparation_count = 0  # A cancelled `prepare_leader` may end after the next one has begun.
        self._budget = budget
        self._memory = ReplicaMemory(storage, self._get_role, self._get_holder_cache_bytes)
        budget.replicas.append(self._memory)
        budget.divide_memory()
        self._takeovers = TakeoverSamples()
        self._counters = collections.Counter(dict.fromkeys(_COUNTER_NAMES, 0))

    @classmethod
    async def open(
        cls,
        context: ServiceContext,
        shard: int,
        directory: Path,
        subscription: FeedSubscription,
        budget: MemoryBudget,
        resources: IndexResources,
    ) -> Self:
        config = context.config
        settings = config.get_settings("shard", ShardSettings)
        storage = await ShardStorage.open(
            directory,
            context.runtime.disk,
            settings,
            config.get_settings("index", IndexSettings),
            derive_index_seed(config.receipt_key, shard),
            resources,
        )
        storage.checkpoint_factor += settings.checkpoint_spread * context.runtime.random.uniform(-1, 1)
        return cls(context, shard, settings, storage, subscription, budget)

    def _get_role(self) -> ReplicaRole:
        if self._leader is not None or self._preparation_count:
            return ReplicaRole.LEADER
        voters = self._context.router.topology.replicas.get(format_shard_group(self._shard), [])
        return ReplicaRole.SUCCESSOR if self._context.process_name in voters[:2] else ReplicaRole.FOLLOWER

    def _get_holder_cache_bytes(self) -> int:
        return self._leader.holder_cache.memory_bytes if self._leader else 0

    @property
    def applied_index(self) -> int:
        return self._storage.state.progress.applied_index

    @property
    def ledger_position(self) -> int:
        return self._storage.state.progress.ledger_position

    @property
    def is_leading(self) -> bool:
        return self._leader is not None

    def collect_events(self, cursor: ShardCursor | None) -> ShardEvents:
        position, freed_position = self.ledger_position, self._storage.expiry_log.stop_position
        if cursor is None or self._leader is None:
            return ShardEvents(position, freed_position, position, [], [])
        outcomes = self._leader.outcomes
        ended = outcomes.read_ended_claims(cursor.ledger_position, cursor.claim_ids)
        return ShardEvents(
            *(position, freed_position, ended.start_position, ended.expired_ids, ended.done_ids),
            reduced_positions=outcomes.find_reduced_positions(ended.reduced_ids),
        )

    def record_demand(self, claim_ids: list[int]) -> None:
        if self._leader is not None and claim_ids:
            self._leader.demand.record_claims(claim_ids)

    def find_demanded_sessions(self, session_ids: set[int]) -> dict[int, int]:
        return self._leader.demand.find_sessions(session_ids) if self._leader else {}

    def read_sharing_hints(self, position: int) -> tuple[bytes, int]:
        """Also return the next position."""
        if self._leader is None:
            return b"", 0
        return self._leader.sharing_hints.read_hints(position), self._leader.sharing_hints.position

    def apply_command(self, index: int, command: bytes) -> BodegaError | None:
        effects = self._storage.state.apply_command(index, decode_command(command))
        if isinstance(effects, EventEffects):
            self._takeovers.record_expiries(effects.expired_sessions)
            self._storage.expiry_log.record_events(
                list(effects.expired_sessions.values()), self._storage.state.progress.freed_tag_count
            )
            if self._leader is not None:
                self._leader.apply_effects(effects)
                if effects.expired_sessions:
                    self._context.groups_changed.notify_waiters()
            return None
        return effects

    def is_checkpoint_due(self, log_byte_count: int) -> bool:
        return self._storage.is_checkpoint_due(log_byte_count)

    async def save_checkpoint(self) -> int:
        self._budget.divide_memory()
        await self._memory.successor_table.resize_table(self._context.runtime.random)
        return await self._storage.save_checkpoint()

    async def export_snapshot(self, directory: Path) -> int:
        return await self._storage.export_snapshot(directory)

    async def verify_snapshot(self, directory: Path) -> None:
        """The sender has verified every file in `export_snapshot`, and each chunk has a checksum."""

    async def run_maintenance(self) -> None:
        step_seconds = self._context.config.get_settings("index", IndexSettings).scrub_interval_seconds
        with unwrap_exception_group():
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._storage.done.run_maintenance())
                tasks.create_task(self._storage.registrants.run_maintenance())
                tasks.create_task(self._storage.scrub_checkpoint(_CHECKPOINT_SCRUB_STEP_COUNT * step_seconds))

    @contextlib.asynccontextmanager
    async def prepare_leader(self) -> AsyncIterator[None]:
        indexes = self._storage.done, self._storage.registrants
        self._preparation_count += 1
        try:
            self._budget.divide_memory()
            for index in indexes:
                await index.enable_lookups(includes_memtable=index is self._storage.registrants)
            while any(index.get_metrics()[name] for index in indexes for name in _WARM_UP_METRIC_NAMES):
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            yield
        finally:
            self._preparation_count -= 1
            self._budget.divide_memory()
            if self._leader is None:
                for index in indexes:
                    index.disable_lookups()

    async def run_leader(self, leadership: Leadership) -> None:
        self._leader = ShardLeader(
            self._context,
            self._shard,
            msgspec.structs.replace(self._settings, checkpoint_log_bytes=self._storage.checkpoint_bytes),
            self._storage,
            leadership,
            self._counters,
            self._subscription,
            lambda: self._budget.estimate_takeover_read_bytes() >= self._settings.max_takeover_read_bytes,
        )
        self._exclusion_handler = ExclusionHandler(
            self._leader,
            leadership,
            self._storage,
            self._shard,
            self._context.config.manifest.shard_count,
        )
        self._leader.claim_table.adopt_table(self._memory.successor_table.take_table())
        self._budget.divide_memory()
        self._context.groups_changed.notify_waiters()
        try:
            with unwrap_exception_group():
                await self._leader.run()
        finally:
            self._leader = self._exclusion_handler = None
            self._budget.divide_memory()
            self._context.groups_changed.notify_waiters()

    async def close(self) -> None:
        self._budget.replicas.remove(self._memory)
        self._budget.divide_memory()
        await self._storage.close()

    async def handle_request(self, peer: Peer, request: GroupRequest[Any]) -> Any:
        leader = self._leader
        if leader is None:
            raise NotLeaderError(f"{self._context.process_name} does not lead shard {self._shard}")
        if leader.feed.inconsistency is not None and not isinstance(request, CountDoneTags):
            raise RequestRefusedError(
                f"shard {self._shard} and the ledger hold data from different times, as after the restore of "
                f"a copy of a running cluster: {leader.feed.inconsistency}",
                retry_after_seconds=5.0,
            )
        if not leader.is_ready:
            await leader.wait_until_ready()
        match request:
            case ClaimTags():
                return await leader.claim_tags(peer, request)
            case RegisterTags():
                return await leader.register_tags(peer, request)
            case LookUpTags():
                return await leader.lookup_tags(request)
            case ListFreedTags():
                return await leader.holder_notices.list_freed_tags(request)
            case ReadOverflowFilter():
                return FilterPage(b"")
            case WaitUntilSaved():
                return await leader.wait_until_saved(request)
            case CountDoneTags():
                await leader.save_read_events()
                return await self._storage.count_done_tags(request)
            case AttestTags():
                return await attest_tags(self._context, leader, self._storage, peer, request)
            case ReadDoneTags():
                return await read_done_tags(leader, self._storage, request)
            case CountTakeovers():

                async def lookup_states(tags: bytes) -> bytes:
                    return (await leader.lookup_tags(LookUpTags(self._shard, tags))).states

                return await self._takeovers.count_takeovers(request.session_ids, lookup_states)
        if isinstance(request, ExclusionRequest) and self._exclusion_handler:
            return await self._exclusion_handler.handle_request(peer, request)
        raise InputError(f"a shard does not handle {type(request).__name__}")

    def get_metrics(self) -> dict[str, float]:
        storage = self._storage
        state = storage.state
        feed = self._leader.feed if self._leader else None
        return {
            "done_tag_count": state.progress.done_tag_count,
            "released_tags_total": state.progress.freed_tag_count,
            "registered_tag_count": state.progress.registered_tag_count,
            "ledger_position": state.progress.ledger_position,
            "read_ledger_position": feed.read_position if feed else state.progress.ledger_position,
            "has_read_ledger": int(feed is not None and feed.has_caught_up),
            "is_ahead_of_ledger": int(isinstance(feed and feed.inconsistency, HistoryLostError)),
            "is_behind_ledger": int(isinstance(feed and feed.inconsistency, ConflictError)),
            "lost_tag_count": state.progress.lost_tag_count,
            "exclusion_count": state.exclusions.entry_count,
            "excluded_registered_tag_count": state.exclusions.registered_tag_count,
            "open_claim_tag_count": state.open_tag_count,
            "open_claim_count": len(state.claim_owners),
            "session_count": len(state.sessions),
            "claim_table_bytes": self._leader.claim_table.memory_bytes if self._leader else 0,
            "done_cache_bytes": self._leader.done_cache.memory_bytes if self._leader else 0,
            "holder_cache_bytes": self._get_holder_cache_bytes(),
            "missing_filter_bytes": self._memory.count_missing_filter_bytes(),
            **self._counters,
            **{f"done_index_{name}": value for name, value in storage.done.get_metrics().items()},
            **{
                f"registrants_index_{name}": value
                for name, value in storage.registrants.get_metrics().items()
            },
        }

    async def compute_state_digest(self) -> tuple[int, bytes]:
        return await self._storage.compute_state_digest()
