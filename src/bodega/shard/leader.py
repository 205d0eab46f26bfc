"""What the leader of a shard does during one term: answers members and follows the ledger.

A request is evaluated in one event-loop step against the end of the log. Its reply then waits until
every earlier proposal is applied and a majority has confirmed the term.
"""

import asyncio
import collections
import functools
import logging
import math
from collections.abc import Callable
from typing import Any, cast

import numpy as np
import numpy.typing as npt

from bodega.index.direct_reader import IntegerArray
from bodega.index.kernel import WordArray
from bodega.index.registrant_values import LATER_FLAG, SEVERAL_VALUE
from bodega.protocol import limits
from bodega.protocol.errors import (
    AccessDeniedError,
    BodegaError,
    HistoryLostError,
    InputError,
    NotLeaderError,
    QuotaExceededError,
    RequestRefusedError,
    RetryableError,
    SessionExpiredError,
)
from bodega.protocol.history import HistoryMark
from bodega.protocol.identity import Peer, get_registrant_value
from bodega.protocol.receipts import sign_claims
from bodega.protocol.records.tags import TAG_BYTES, TagArray, decode_tags
from bodega.protocol.shard_messages import (
    ClaimReceipt,
    ClaimResult,
    ClaimTags,
    LookupResult,
    LookUpTags,
    RegisterResult,
    RegisterTags,
    SavedPosition,
    TagState,
    WaitUntilSaved,
)
from bodega.protocol.versions import CLUSTER_VERSION_6
from bodega.raft.interface import Leadership
from bodega.runtime.waiting import ChangeSignal
from bodega.shard.batching import ClaimBatcher, DoneLookup, PendingClaim, fail_claim
from bodega.shard.claim_kernels import DONE_VALUE, find_foreign_tag
from bodega.shard.claim_outcomes import ClaimOutcomes
from bodega.shard.claim_table import ClaimTable, SessionTail
from bodega.shard.demand import SessionDemand
from bodega.shard.done_cache import DoneCache
from bodega.shard.feed import ShardFeed
from bodega.shard.feed_subscription import FeedSubscription
from bodega.shard.holder_cache import HolderCache
from bodega.shard.holder_notices import HolderNotices
from bodega.shard.registration import LargeJoiners, RegistrationBatcher, classify_tags, finish_lookup
from bodega.shard.settings import ShardSettings
from bodega.shard.sharing_hints import SharingHints
from bodega.shard.state import AddHolder, AddRegistrant, EventEffects, GrantTags, encode_command
from bodega.shard.storage import ShardStorage
from bodega.transport.call_times import check_call_expiry, get_call_times
from bodega.transport.service import ServiceContext

logger = logging.getLogger(__name__)

_MAX_GRANTED_COUNT = 2**32 - 1 - limits.MAX_CLAIM_TAGS
_DISK_CHECK_SECONDS = 1.0
_DONE_CACHE_DIVISOR = 4  # Of `checkpoint_log_bytes`, which the memory budget bounds.
_REFUSAL_RETRY_SECONDS = 1.0
_LOAD_TIMEOUT_FACTOR = 4  # By default, this stays below a call's timeout of 5 s.


class ShardLeader:
    def __init__(
        self,
        context: ServiceContext,
        shard: int,
        settings: ShardSettings,
        storage: ShardStorage,
        leadership: Leadership,
        counters: collections.Counter[str],
        subscription: FeedSubscription,
        needs_holder_cache: Callable[[], bool],
    ) -> None:
        self._context = context
        self._shard = shard
        self._settings = settings
        self._storage = storage
        self._state = storage.state
        self._leadership = leadership
        self._counters = counters
        self._subscription = subscription
        seed = context.runtime.random.getrandbits(64)
        self.claim_table = ClaimTable(seed, self._state, storage.done, settings, counters)
        self.done_cache = DoneCache(storage.done, seed, settings.checkpoint_log_bytes // _DONE_CACHE_DIVISOR)
        self.outcomes = ClaimOutcomes(self._state)
        self.holder_cache = HolderCache(
            storage, self.claim_table, leadership, settings, counters, needs_holder_cache
        )
        self.holder_notices = HolderNotices(
            storage.expiry_log, storage.registrants, self.holder_cache, self.claim_table, leadership
        )
        self.demand = SessionDemand(self._state)
        self.sharing_hints = SharingHints(shard)
        self._registrations = RegistrationBatcher(storage.done, storage.registrants)
        self._large_joiners = LargeJoiners()
        self._batcher = ClaimBatcher(settings)
        self._last_commit: asyncio.Future[Any] | None = None  # Of the batch that is being evaluated.
        self.is_ready = False
        self._has_ended = False
        self._progress_signal = ChangeSignal()  # Readiness, the ledger position and the end of the term.
        self.feed = ShardFeed(shard, self._state.progress, leadership, self.claim_table.has_claims)
        self._free_disk_bytes = 0
        self._disk_check_time = -math.inf

    @property
    def history_mark(self) -> HistoryMark:
        """At or after every ledger event that an answer can reflect."""
        return self.feed.mark

    async def run(self) -> None:
        try:
            start_time = asyncio.get_running_loop().time()
            await self._load_tags()
            logger.info(
                "shard %d serves after loading %d claimed or recent tags in %.2f s",
                *(self._shard, self.claim_table.row_count, asyncio.get_running_loop().time() - start_time),
            )
            self.is_ready = True
            self._progress_signal.notify_waiters()
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._batcher.run(self._evaluate_claims))
                tasks.create_task(self.claim_table.run_rebuilds())
                tasks.create_task(self.holder_cache.run())
                with self._subscription.subscribe_feed(self.feed):
                    await self.feed.confirm_refusals()
        finally:
            self.is_ready = False
            self._has_ended = True
            self._batcher.close()
            self._registrations.start_batch()
            self.holder_notices.close()
            self.holder_cache.close()
            self.claim_table.close()
            self.done_cache.close()
            self._progress_signal.notify_waiters()
            self._storage.done.disable_lookups()
            self._storage.registrants.disable_lookups()

    async def _load_tags(self) -> None:
        """Large shards queue: their loads together would delay heartbeats beyond the election timeout."""
        done, registrants = self._storage.done, self._storage.registrants
        tag_count = self._state.open_tag_count + done.unflushed_tag_count + registrants.unflushed_tag_count
        async with asyncio.TaskGroup() as reads:  # A read may hang, so the next shard does not wait for it.
            self._context.leader_loads.add_item(admitted := asyncio.Event(), None, tag_count)
            try:
                await admitted.wait()
                for index in (done, registrants):
                    index.start_lookups(includes_memtable=index is registrants)
                    reads.create_task(index.load_small_filters())
                async with asyncio.TaskGroup() as tasks:
                    tasks.create_task(registrants.hash_memtable())
                    await self.claim_table.restore_claims()  # Nothing is applied: only this leader proposes.
            finally:
                self._context.leader_loads.remove_item(admitted)

    def apply_effects(self, effects: EventEffects) -> None:
        self.claim_table.apply_effects(effects)
        self.outcomes.apply_effects(effects)
        self.holder_cache.record_expiries(effects.expired_sessions)
        self.holder_notices.remove_old_batches()
        self._storage.expiry_log.update_freed_set()  # Otherwise one claim would sort all of them.
        self.feed.expiring_session_ids.difference_update(effects.expired_sessions)
        self._progress_signal.notify_waiters()

    async def wait_until_ready(self) -> None:
        """The oldest claims of a backlog wait here, and a refusal would put them at its end."""
        await self._progress_signal.wait_until(
            lambda: self.is_ready or self._has_ended,
            _LOAD_TIMEOUT_FACTOR * self._settings.readiness_timeout_seconds,
        )
        self._check_term()
        if not self.is_ready:
            raise RequestRefusedError(
                f"shard {self._shard} is loading its open claims", retry_after_seconds=0.25
            )

    async def claim_tags(self, peer: Peer, request: ClaimTags) -> ClaimResult:
        _check_tag_count(request.tags, limits.MAX_CLAIM_TAGS)
        if request.session_id > self._state.progress.ledger_position:
            await self._wait_for_session(request.session_id)
        done, lookup = self._storage.done, None
        while True:
            self._check_term()
            check_call_expiry()
            if result := await self._batcher.submit_claim(peer.member_number, request, lookup):
                return result
            tags = decode_tags(request.tags)
            lookup = DoneLookup(await done.lookup_values(tags), done.flushed_chunk_count)
            self.done_cache.add_tags(tags, lookup.values)

    async def lookup_tags(self, request: LookUpTags) -> LookupResult:
        tags = self.decode_own_tags(request.tags, limits.MAX_CLAIM_TAGS)
        done_values = await self._storage.done.lookup_values(tags, is_bulk=True)
        self._check_term()
        state_array = self.claim_table.lookup_states(tags, done_values)
        if self._state.exclusions.entry_count:
            excluded_state = TagState.EXCLUDED if request.report_exclusions else TagState.DONE
            state_array[self._find_excluded_indexes(tags, state_array)] = excluded_state.value
        states = state_array.tobytes()
        await self._leadership.confirm_leadership()
        self._counters["done_answers_total"] += states.count(TagState.DONE)
        return LookupResult(states)

    async def register_tags(self, peer: Peer, request: RegisterTags) -> RegisterResult:
        tags = self.decode_own_tags(request.tags, limits.MAX_REGISTER_TAGS)
        member_count = self._context.scheduler.count_bulk_members()
        has_slack = get_call_times().has_slack
        batch, rows = await self._registrations.wait_for_batch(tags, has_slack, member_count)
        check_call_expiry()
        done_lookup, registrants_lookup = batch.get_lookups(rows)
        may_sweep = has_slack and len(request.tags) > limits.MAX_UNCREDITED_BYTES
        if may_sweep:
            self._large_joiners.record_request(peer.member_number)
            member_count = min(member_count, len(self._large_joiners))
        done_values = await finish_lookup(self._storage.done, tags, done_lookup, may_sweep, member_count)
        self._check_term()
        states = self.claim_table.lookup_states(tags, done_values)
        ledger_position, excluded_indexes = self._state.progress.ledger_position, None
        if self._state.exclusions.entry_count:
            excluded_indexes = self._find_excluded_indexes(tags, states)
            states[excluded_indexes] = TagState.DONE.value
        undone_rows = (states != TagState.DONE.value).nonzero()[0]
        undone_tags, lookup = tags.take(undone_rows, axis=0), registrants_lookup.select_rows(undone_rows)
        registrants = await finish_lookup(
            self._storage.registrants, undone_tags, lookup, may_sweep, member_count
        )
        self._check_term()
        self.feed.join_round()
        registrant_value = get_registrant_value(peer.member_number)
        sharing, new_tags, previous = classify_tags(states, undone_tags, registrants, registrant_value)
        self.holder_cache.record_registration(undone_tags, registrants, registrant_value)
        if len(new_tags):
            self.check_disk_space()
            commit = self._propose_registration(peer.member_number, new_tags, previous)
            start_time = (loop := asyncio.get_running_loop()).time()
            await commit
            self._context.credits.record_commit(len(request.tags), loop.time() - start_time)
            shared_rows = ((previous != 0) & (previous != SEVERAL_VALUE)).nonzero()[0]
            self.sharing_hints.add_hints(new_tags.take(shared_rows, axis=0), previous.take(shared_rows))
        else:
            await self._leadership.confirm_leadership()
        self._counters["registered_tags_total"] += len(tags)
        self._counters["done_answers_total"] += len(tags) - len(undone_tags)
        if excluded_indexes is not None and request.report_exclusions:
            sharing = _mark_excluded_tags(sharing, excluded_indexes)
        return RegisterResult(sharing, self.history_mark, ledger_position)

    def _propose_registration(
        self, member_number: int, tags: TagArray, previous_registrants: WordArray
    ) -> asyncio.Future[Any]:
        is_first = previous_registrants == 0
        first_tags, later_tags = tags, tags[:0]
        if not is_first.all():
            first_tags, later_tags = tags.compress(is_first, axis=0), tags.compress(~is_first, axis=0)
        # A client sorts its tags, so its duplicates are adjacent.
        is_repeat = (first_tags[1:, 0] == first_tags[:-1, 0]) & (first_tags[1:, 1] == first_tags[:-1, 1])
        first_seen_count = len(first_tags) - int(np.count_nonzero(is_repeat))
        value = get_registrant_value(member_number)
        command: AddHolder | AddRegistrant
        if self._context.cluster_version >= CLUSTER_VERSION_6:
            command = AddHolder(
                member_number, cast(bytes, first_tags.data), cast(bytes, later_tags.data), first_seen_count
            )
            chunks = [(first_tags, value), (later_tags, LATER_FLAG | value)]
        else:
            command = AddRegistrant(member_number, cast(bytes, tags.data), first_seen_count)
            chunks = [(tags, value)]
        commit = self._leadership.propose_command(encode_command(command))
        for chunk in chunks:  # Otherwise two registrations that race would both be answered UNIQUE.
            self._storage.registrants.add_proposed_tags(*chunk)
        return commit

    async def wait_until_saved(self, request: WaitUntilSaved) -> SavedPosition:
        await self._wait_for_position(request.ledger_position, request.wait_seconds)
        return SavedPosition(self._state.progress.ledger_position)

    async def save_read_events(self) -> None:
        await self._wait_for_position(self.feed.read_position, None)

    async def _evaluate_claims(self, claims: list[PendingClaim]) -> None:
        tags = decode_tags(b"".join([claim.request.tags for claim in claims]))
        has_foreign_tags = self._find_foreign_tag(tags) >= 0
        await self.claim_table.wait_for_capacity(len(tags))
        done_values, unread_indexes = await self.done_cache.probe_values(tags)

        # From here on is one event-loop step, in which `done_values` is current.
        known_values = self.claim_table.compute_known_values(tags, done_values)
        if len(unread_indexes):  # The claim table answers for a claimed or recently done tag.
            states = self.claim_table.lookup_states(tags[unread_indexes], done_values[unread_indexes])
            unread_indexes = np.unique(unread_indexes[states == TagState.UNCLAIMED.value])
        self.feed.join_round()
        self._last_commit = None
        outcomes: list[ClaimResult | BodegaError | None] = []
        stop = 0
        for claim in claims:
            start, stop = stop, stop + len(claim.request.tags) // TAG_BYTES
            values, skipped_indexes = known_values[start:stop], unread_indexes
            if len(unread_indexes):
                skipped_indexes = unread_indexes[slice(*unread_indexes.searchsorted([start, stop]))] - start
            try:
                if has_foreign_tags:
                    self._check_own_tags(tags[start:stop])
                if (
                    claim.lookup
                    and claim.lookup.flushed_chunk_count == self._storage.done.flushed_chunk_count
                ):
                    values[claim.lookup.values != 0] = DONE_VALUE
                    skipped_indexes = skipped_indexes[:0]
                if len(skipped_indexes) and not claim.request.skip_disk_reads:
                    _answer_claim(claim, None)
                    outcomes.append(None)
                else:
                    outcomes.append(self._evaluate_claim(claim, tags[start:stop], values, skipped_indexes))
            except (InputError, QuotaExceededError, RetryableError) as error:
                fail_claim(claim, error)
                outcomes.append(error)
            except (SessionExpiredError, HistoryLostError) as error:
                outcomes.append(error)
        if not any(outcomes):
            return
        barrier = self._last_commit or asyncio.ensure_future(self._leadership.confirm_leadership())
        barrier.add_done_callback(functools.partial(_answer_claims, claims, outcomes))

    def _evaluate_claim(
        self, claim: PendingClaim, tags: TagArray, known_values: WordArray, skipped_indexes: IntegerArray
    ) -> ClaimResult:
        session_id = claim.request.session_id
        claim_id = self._leadership.next_index
        if session_id not in self._state.sessions or session_id in self.feed.expiring_session_ids:
            raise SessionExpiredError(f"session {session_id} has expired")
        tail = self.claim_table.get_session_tail(session_id)
        if tail.member_number != claim.member_number:
            raise AccessDeniedError(f"session {session_id} belongs to another member")
        if claim.request.granted_count > tail.granted_count:  # Other tags would get the lost offsets.
            raise HistoryLostError(
                f"shard {self._shard} has lost claims of session {session_id}: it was restored from an older "
                "copy, or recovered with data loss"
            )

        def propose_grant(new_tags: memoryview) -> None:
            self._check_grant_allowed(tail)
            self._last_commit = self._leadership.propose_command(
                encode_command(GrantTags(session_id, cast(bytes, new_tags)))
            )

        excluded_indexes = None
        if self._state.exclusions.entry_count:
            excluded_indexes = self._block_excluded_tags(tags, known_values)
        decision = self.claim_table.claim_tags(
            tail, claim_id, tags, known_values, skipped_indexes, propose_grant
        )
        if excluded_indexes is not None and claim.request.report_exclusions:
            decision.states = _mark_excluded_tags(decision.states, excluded_indexes)
        contested_count = len(decision.claim_ids) // 8
        self._counters["claim_requests_total"] += 1
        self._counters["won_tags_total"] += decision.new_tag_count
        self._counters["contested_tags_total"] += contested_count
        self._counters["done_answers_total"] += decision.states.count(TagState.DONE)
        self._counters["unread_tags_total"] += len(skipped_indexes)
        mac = sign_claims(self._context.config.receipt_key, session_id, self._shard, tail.granted_count)
        takeover_offsets = None
        if claim.request.report_takeovers:
            won_tags = tags[np.frombuffer(decision.states, np.uint8) == TagState.WON.value]
            was_freed = self._storage.expiry_log.update_freed_set().match_tags(won_tags)
            takeover_offsets = np.frombuffer(decision.offsets, "<u4")[was_freed].tobytes()
        return ClaimResult(
            decision.states,
            decision.offsets,
            decision.claim_ids,
            ClaimReceipt(tail.granted_count, mac),
            self._state.progress.ledger_position,
            mark=self.history_mark,
            takeover_offsets=takeover_offsets,
        )

    def _find_excluded_indexes(self, tags: TagArray, states: npt.NDArray[np.uint8]) -> IntegerArray:
        """An exclusion changes the answer only for an unclaimed tag."""
        indexes = self._state.exclusions.find_excluded_indexes(tags)
        return indexes.compress(states[indexes] == TagState.UNCLAIMED.value)

    def _block_excluded_tags(self, tags: TagArray, known_values: WordArray) -> IntegerArray | None:
        """Make the claim kernel skip the excluded tags that are unclaimed, and return their indexes."""
        if not len(indexes := self._state.exclusions.find_excluded_indexes(tags)):
            return None
        states = self.claim_table.lookup_states(tags[indexes], known_values[indexes])
        indexes = indexes.compress(states == TagState.UNCLAIMED.value)
        known_values[indexes] = DONE_VALUE
        return indexes

    async def _wait_for_position(self, ledger_position: int, timeout_seconds: float | None) -> None:
        if self._state.progress.ledger_position < ledger_position:
            with self.feed.suspend_delays():
                if self.feed.read_position < ledger_position:
                    self._subscription.request_read()
                else:
                    self.feed.propose_due_events()
                await self._progress_signal.wait_until(
                    lambda: self._state.progress.ledger_position >= ledger_position or self._has_ended,
                    timeout_seconds,
                )
        self._check_term()

    async def _wait_for_session(self, session_id: int) -> None:
        await self._wait_for_position(session_id, self._settings.readiness_timeout_seconds)
        if session_id > (position := self._state.progress.ledger_position):
            raise RequestRefusedError(
                f"shard {self._shard} is at ledger position {position}, before session {session_id} opened"
            )

    def decode_own_tags(self, data: bytes, max_tag_count: int) -> TagArray:
        _check_tag_count(data, max_tag_count)
        tags = decode_tags(data)
        self._check_own_tags(tags)
        return tags

    def _check_own_tags(self, tags: TagArray) -> None:
        if (index := self._find_foreign_tag(tags)) >= 0:
            raise InputError(f"the tag at index {index} does not belong to shard {self._shard}")

    def _find_foreign_tag(self, tags: TagArray) -> int:
        return find_foreign_tag(tags, self._shard, self._context.config.manifest.shard_count)

    def _check_term(self) -> None:
        if self._has_ended:
            raise NotLeaderError(f"this replica no longer leads shard {self._shard}")

    def _check_grant_allowed(self, tail: SessionTail) -> None:
        self.check_disk_space()
        if tail.granted_count > _MAX_GRANTED_COUNT:
            raise QuotaExceededError(f"the session has used {tail.granted_count} offsets; open a new session")
        limit = self._context.get_limit("max_open_tags_per_member") or self._settings.max_open_tags_per_member
        if (cost := self.claim_table.member_costs[tail.member_number]) >= limit:
            raise self._create_refusal(
                f"the member holds {cost} open claims on shard {self._shard}, and max_open_tags_per_member "
                f"is {limit}; submit an update or close a session"
            )

    def check_disk_space(self) -> None:
        if (now := asyncio.get_running_loop().time()) - self._disk_check_time >= _DISK_CHECK_SECONDS:
            self._free_disk_bytes, self._disk_check_time = self._storage.get_free_bytes(), now
        if self._free_disk_bytes < self._settings.min_free_disk_bytes:
            raise self._create_refusal(
                f"{self._context.process_name} is low on disk space: {self._free_disk_bytes} bytes are free, "
                f"and min_free_disk_bytes is {self._settings.min_free_disk_bytes}"
            )

    def _create_refusal(self, message: str) -> BodegaError:
        self._counters["refused_requests_total"] += 1
        return RequestRefusedError(message, retry_after_seconds=_REFUSAL_RETRY_SECONDS)


def _check_tag_count(data: bytes, max_tag_count: int) -> None:
    if len(data) % TAG_BYTES or len(data) > max_tag_count * TAG_BYTES:
        tag_count = len(decode_tags(data))  # Raises for a truncated tag.
        raise InputError(f"request has {tag_count} tags, which exceeds the limit of {max_tag_count}")


def _mark_excluded_tags(answers: bytes, indexes: IntegerArray) -> bytes:
    """Replace DONE at `indexes`, but not UNREAD. TagState and Sharing have the same values for this."""
    array = np.frombuffer(answers, np.uint8).copy()
    array[indexes[array[indexes] == TagState.DONE.value]] = TagState.EXCLUDED.value
    return array.tobytes()


def _answer_claims(
    claims: list[PendingClaim], outcomes: list[ClaimResult | BodegaError | None], barrier: asyncio.Future[Any]
) -> None:
    failure = barrier.exception()
    for claim, outcome in zip(claims, outcomes, strict=True):
        if failure is not None:
            fail_claim(claim, failure)
        elif isinstance(outcome, BodegaError):
            fail_claim(claim, outcome)
        else:
            _answer_claim(claim, outcome)


def _answer_claim(claim: PendingClaim, result: ClaimResult | None) -> None:
    if not claim.reply.done():
        claim.reply.set_result(result)
