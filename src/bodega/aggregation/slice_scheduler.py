"""Sends each slice of a version to its owner, which has the slice in memory (journal/slice-owners.md).

A slice's *holder* has computed it last. The two differ after an owner has become slow or has returned. Both
then get the slice, so the new owner loads it while the holder serves. Their results are the same.

A move costs a load. So slices leave an owner once its delays have cost as much, and return only after a
checkpoint, when no replay is needed. The time of a load is no delay: the next owner would need it too.
"""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import logging
import math
import statistics
from collections.abc import Callable

import msgspec

from bodega.aggregation.slice_owners import assign_owners, reassign_owners
from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.model.aggregator_messages import (
    FoldedSlice,
    FoldSlice,
    GetOwnerState,
    OwnerState,
    PrepareSlices,
    VersionAttempt,
)
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 3600.0  # A slow call is overtaken long before that.
_SLOW_OWNER_RATIO = 2.0  # To the median owner. It doubles while fewer than half have finished.
_COLD_SLICE_WEIGHT = 3  # A slice that must be loaded first counts as this many.
_EXCLUSION_SECONDS = 30.0  # An aggregator that has failed or was slow owns no slice for this long.
# Each relapse multiplies the time for a slow one, because each move costs a load and a second fold.
_RELAPSE_FACTOR, _MAX_SLOW_SECONDS = 4, 3600.0
_LOAD_BYTES_PER_SECOND = 100e6  # Of one aggregator, to estimate the cost of a move.
_REPLAY_SECONDS_PER_UPDATE = 0.01  # Each is a short read. On busy servers it took 0.02 to 0.05 s.
_REPLAY_BYTE_RATIO = 3  # Of the longest replay to the load of a checkpoint.
_MIN_LOAD_BYTES_PER_SECOND = 10e6  # Below this, a load counts as stuck.
_SLOW_SECONDS_PER_MOVE_SECOND = 50  # The least time until slices return, so that moves take under 4% of it.

_NO_HOLDER = ""

_Call = asyncio.Task[FoldedSlice | BodegaError]


@dataclasses.dataclass
class _VersionFold:
    first_request: FoldSlice
    start_time: float
    end_time: float = math.inf
    results: dict[int, FoldedSlice] = dataclasses.field(default_factory=dict)  # By slice index.
    own_errors: dict[int, BodegaError] = dataclasses.field(default_factory=dict)
    started: set[tuple[str, int]] = dataclasses.field(default_factory=set)  # Name and slice index.
    slow_names: set[str] = dataclasses.field(default_factory=set)
    delay_seconds: dict[str, float] = dataclasses.field(
        default_factory=dict
    )  # With that of earlier versions.
    # By name: since when it has had slices without a pause, and the weight of those that it has started.
    busy_times: dict[str, float] = dataclasses.field(default_factory=dict)
    loads: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    cold_counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    references: dict[str, tuple[float, int]] = dataclasses.field(default_factory=dict)  # Seconds and load.


class SliceScheduler:
    def __init__(
        self,
        name: str,
        router: Router,
        worker: SliceWorker,
        min_timeout_seconds: float,
        version_byte_count: int,
    ) -> None:
        self._name = name
        self._router = router
        self._worker = worker
        self._slice_count = len(worker.layout.slices)
        self._min_timeout_seconds = min_timeout_seconds
        self._slice_byte_count = version_byte_count / self._slice_count
        self._slice_load_seconds = self._slice_byte_count / _LOAD_BYTES_PER_SECOND
        self._move_seconds = (
            0.0  # For the others to load one aggregator's slices of the current base version.
        )
        self._delay_seconds: dict[str, float] = {}  # What each one's consecutive late versions have cost.
        self._exclusion_ends: dict[str, float] = {}  # After a failure. Such an aggregator gets no call.
        self._slow_ends: dict[str, float] = {}
        self._slow_seconds: dict[str, float] = {}  # The length of each one's last such period.
        self._late_pairs: set[tuple[str, int]] = set()  # New owners that were late with that slice.
        self._owners: tuple[str, ...] = ()  # By slice index.
        self._holders: list[str] = []
        self._calls: dict[_Call, str] = {}  # With those that an earlier version has not waited for.
        self._last_version_seconds = 0.0
        self._preparing_names: set[str] = set()  # A slow peer gets no further request until it has replied.

    @property
    def has_silent_owner(self) -> bool:
        return any(name in self._owners for name in self._router.list_silent_peers(self._min_timeout_seconds))

    async def adopt_owners(self, base: ModelVersion | None, peers: list[str]) -> VersionAttempt | None:
        """Leave each slice where it is in memory, and return the attempt that most owners have worked on.

        A peer that does not answer is assumed to hold its default slices, until it answers no ping either.
        """
        if self._slice_count == 1:
            return None
        request = GetOwnerState(base.version if base else -1)
        states: dict[str, OwnerState] = {self._name: self._worker.get_owner_state(request.base_version)}

        async def fetch_state(name: str) -> None:
            with contextlib.suppress(BodegaError):
                states[name] = await self._router.call_process(name, request, self._min_timeout_seconds / 2)

        await asyncio.gather(*map(fetch_state, peers))
        default_owners = assign_owners(self._slice_count, frozenset([self._name, *peers]))
        holders = {index: name for name in sorted(states) for index in states[name].slice_indexes}
        self._holders = [
            default_owner
            if (
                index in states[default_owner].slice_indexes
                if default_owner in states
                else index not in holders
            )
            else holders.get(index, _NO_HOLDER)
            for index, default_owner in enumerate(default_owners)
        ]
        self._owners = tuple(
            holder or default_owner
            for holder, default_owner in zip(self._holders, default_owners, strict=True)
        )
        attempts = collections.Counter(
            states[name].attempt for name in sorted(states) if states[name].attempt
        )
        return max(attempts, key=attempts.__getitem__, default=None)

    def prepare_slices(self, base: ModelVersion, updates: list[AcceptedUpdate], peers: list[str]) -> None:
        """Let the owners add the first `updates` of the version after `base`, without waiting for them."""
        for name, indexes in self._assign_slices(base, peers).items():
            request = PrepareSlices(base, updates, indexes)
            if name == self._name:
                self._worker.prepare_slices(request)
            elif name not in self._preparing_names:
                self._preparing_names.add(name)
                self._router.start_background_task(self._send_preparation(name, request))

    async def fold_slices(
        self,
        first_request: FoldSlice,
        peers: list[str],
        on_progress: Callable[[], None],
        results: dict[int, FoldedSlice],
    ) -> list[FoldedSlice]:
        """Send `first_request` for each slice that `results` lacks. Raise this process's own errors."""
        if self._slice_count == 1:
            return [await self._worker.fold_slice(first_request)]
        loop = asyncio.get_running_loop()
        fold = _VersionFold(first_request, loop.time(), results=dict(results))
        try:
            while len(fold.results) < self._slice_count:
                assignment = self._assign_slices(
                    first_request.base, peers, may_return=not fold.busy_times and not fold.results
                )
                self._raise_own_error(fold, assignment)
                self._start_calls(fold, assignment)
                result_count, calls = len(fold.results), list(self._calls)
                await asyncio.wait(
                    calls, timeout=self._min_timeout_seconds / 4, return_when="FIRST_COMPLETED"
                )
                for call in calls:
                    if call.done() and not call.cancelled():
                        call.result()  # Only a defect of the program raises here.
                if len(fold.results) > result_count:
                    on_progress()
                self._find_slow_owners(fold, assignment)
                for name in self._router.list_silent_peers(self._min_timeout_seconds):
                    if name in assignment:
                        self._exclude_peer(fold, name, "it answers no ping")
        except BaseException:
            cancel_futures(self._calls)
            raise
        fold.end_time, self._delay_seconds = loop.time(), fold.delay_seconds
        self._last_version_seconds = fold.end_time - fold.start_time
        return [fold.results[index] for index in range(self._slice_count)]

    def _assign_slices(
        self, base: ModelVersion | None, peers: list[str], may_return: bool = True
    ) -> dict[str, list[int]]:
        """Return the slices that each usable aggregator holds, followed by the others that it owns.

        Without `may_return`, a slice that stays with a fast owner is not also given to another.
        """
        names, now = self._list_usable_names(peers), asyncio.get_running_loop().time()
        default_owners, is_logged = (
            assign_owners(self._slice_count, frozenset([self._name, *peers])),
            base and base.is_logged,
        )
        moved_count = math.ceil(self._slice_count / len(names) / max(1, len(names) - 1))  # To each other one.
        load_seconds = self._slice_load_seconds
        if base and is_logged:
            update_count = base.last_update_number - base.checkpoint.last_update_number
            load_seconds = max(2 * load_seconds, update_count * _REPLAY_SECONDS_PER_UPDATE)
        self._move_seconds = moved_count * load_seconds
        for name in filter(self.is_reported, names):
            # A report prolongs an exclusion. It begins one only if the move costs less than a late version.
            if self._move_seconds < self._min_timeout_seconds or self._slow_ends.get(name, 0.0) > now:
                self._mark_slow(name, now)
        candidates = frozenset([name for name in names if self._slow_ends.get(name, 0.0) <= now] or names)
        owners = reassign_owners(
            default_owners, self._owners or default_owners, candidates, may_return and not is_logged
        )
        self._owners, self._holders = owners, self._holders or list(owners)
        assignment: dict[str, list[int]] = {name: [] for name in names}
        for index, holder in enumerate(self._holders):
            if holder in assignment:
                assignment[holder].append(index)
        for index, owner in enumerate(owners):
            if self._holders[index] != owner:
                assignment[owner].append(index)
        return assignment

    def is_reported(self, name: str) -> bool:
        health = self._router.health
        return health.is_reported(name) or (name == self._name and bool(health.own_report.defects))

    def _list_usable_names(self, peers: list[str]) -> list[str]:
        now = asyncio.get_running_loop().time()
        silent_peers = self._router.list_silent_peers(self._min_timeout_seconds)
        return [
            self._name,
            *(
                peer
                for peer in peers
                if peer not in silent_peers and self._exclusion_ends.get(peer, 0.0) <= now
            ),
        ]

    def _raise_own_error(self, fold: _VersionFold, assignment: dict[str, list[int]]) -> None:
        """A holder may still deliver a slice that this process cannot load."""
        for index, error in fold.own_errors.items():
            others = (indexes for name, indexes in assignment.items() if name != self._name)
            if index not in fold.results and not any(index in indexes for indexes in others):
                raise error

    def _start_calls(self, fold: _VersionFold, assignment: dict[str, list[int]]) -> None:
        call_counts = collections.Counter(self._calls.values())
        for name, indexes in assignment.items():
            indexes = [index for index in indexes if index not in fold.results]
            if indexes:
                fold.busy_times.setdefault(name, asyncio.get_running_loop().time())
            new_indexes = [index for index in indexes if (name, index) not in fold.started]
            for index in new_indexes[: max(0, self._worker.slot_count - call_counts[name])]:
                fold.started.add((name, index))
                fold.loads[name] += self._weigh_slice(name, index)
                fold.cold_counts[name] += self._holders[index] != name
                request = msgspec.structs.replace(fold.first_request, slice_index=index)
                call = self._router.start_background_task(self._fold_slice(name, request))
                self._calls[call] = name
                call.add_done_callback(functools.partial(self._record_outcome, fold, index))

    def _weigh_slice(self, name: str, index: int) -> int:
        return 1 if self._holders[index] == name else _COLD_SLICE_WEIGHT

    async def _fold_slice(self, name: str, request: FoldSlice) -> FoldedSlice | BodegaError:
        try:
            if name == self._name:
                return await self._worker.fold_slice(request)
            return await self._router.call_process(name, request, _CALL_TIMEOUT_SECONDS)
        except BodegaError as error:
            return error

    def _record_outcome(self, fold: _VersionFold, index: int, call: _Call) -> None:
        name, now = self._calls.pop(call), asyncio.get_running_loop().time()
        if call.cancelled() or call.exception() is not None:
            return
        outcome = call.result()
        if index in fold.results:
            if name == self._owners[index] != self._holders[index]:
                is_in_time = now - fold.start_time <= _SLOW_OWNER_RATIO * (fold.end_time - fold.start_time)
                self._judge_new_owner(name, index, is_in_time and isinstance(outcome, FoldedSlice), now)
        elif isinstance(outcome, FoldedSlice):
            fold.results[index], self._holders[index] = outcome, name
            self._late_pairs.discard((name, index))
        elif name == self._name:
            fold.own_errors[index] = outcome
        else:
            self._exclude_peer(fold, name, outcome)

    def _judge_new_owner(self, name: str, index: int, is_in_time: bool, now: float) -> None:
        """It has finished after the holder. It may be late once, because it had to load the slice."""
        if is_in_time:
            self._holders[index] = name
            self._late_pairs.discard((name, index))
        elif (name, index) in self._late_pairs:
            self._mark_slow(name, now)
        elif self._slow_ends.get(name, 0.0) <= now:
            self._late_pairs.add((name, index))

    def _exclude_peer(self, fold: _VersionFold, name: str, reason: object) -> None:
        logger.warning("continuing without aggregator %s: %s", name, reason)
        self._exclusion_ends[name] = asyncio.get_running_loop().time() + _EXCLUSION_SECONDS
        fold.busy_times.pop(name, None)
        fold.started = {pair for pair in fold.started if pair[0] != name}
        cancel_futures([call for call in self._calls if self._calls[call] == name])

    def _find_slow_owners(self, fold: _VersionFold, assignment: dict[str, list[int]]) -> None:
        """Compare the aggregators for which `fold` still waits with those that have finished."""
        now, busy_loads = asyncio.get_running_loop().time(), {}
        for name, indexes in assignment.items():
            indexes = [index for index in indexes if index not in fold.results]
            if indexes and name in fold.busy_times:
                new_indexes = (index for index in indexes if (name, index) not in fold.started)
                busy_loads[name] = fold.loads[name] + sum(self._weigh_slice(name, i) for i in new_indexes)
            elif name in fold.busy_times:
                seconds, load = now - fold.busy_times.pop(name), fold.loads.pop(name, 0)
                fold.cold_counts.pop(name, 0)
                if load and name not in self._calls.values():
                    fold.references.setdefault(name, (seconds, load))
        ratio = _SLOW_OWNER_RATIO * (1 if len(fold.references) >= len(busy_loads) else 2)
        base, slot_count = fold.first_request.base, self._worker.slot_count
        slice_seconds = [seconds / math.ceil(load / slot_count) for seconds, load in fold.references.values()]
        repeat_seconds = statistics.median(slice_seconds or [0.0])
        max_load_seconds = self._slice_byte_count / _MIN_LOAD_BYTES_PER_SECOND
        max_load_seconds *= _REPLAY_BYTE_RATIO if base and base.is_logged else 1
        for name, load in busy_loads.items():
            expected = [
                seconds * max(1, load / other_load) for seconds, other_load in fold.references.values()
            ]
            if not expected and len(busy_loads) < len(assignment):  # The other aggregators have no slice.
                expected = [max(self._last_version_seconds, _EXCLUSION_SECONDS)]
            max_seconds = max(self._min_timeout_seconds, ratio * statistics.median(expected or [math.inf]))
            max_seconds += fold.cold_counts[name] * max_load_seconds
            if (seconds := now - fold.busy_times[name]) <= max_seconds:
                continue
            fold.delay_seconds[name] = self._delay_seconds.get(name, 0.0) + seconds - max_seconds
            # The new owners would also repeat the fold, and a checkpoint's upload.
            is_cheaper = fold.delay_seconds[name] > self._move_seconds + repeat_seconds
            if is_cheaper and name not in fold.slow_names:
                logger.warning("moving the slices of aggregator %s, which has taken %.1f s", name, seconds)
                fold.slow_names.add(name)
        for name in sorted(fold.slow_names & busy_loads.keys()):
            self._mark_slow(name, now)

    def _mark_slow(self, name: str, now: float) -> None:
        if (end_time := self._slow_ends.get(name, -math.inf)) <= now:
            is_relapse = now - end_time < _MAX_SLOW_SECONDS
            seconds = _RELAPSE_FACTOR * self._slow_seconds[name] if is_relapse else _EXCLUSION_SECONDS
            seconds = max(seconds, _SLOW_SECONDS_PER_MOVE_SECOND * self._move_seconds)
            self._slow_seconds[name] = min(seconds, _MAX_SLOW_SECONDS)
        self._slow_ends[name] = now + self._slow_seconds[name]
        self._late_pairs = {pair for pair in self._late_pairs if pair[0] != name}

    async def _send_preparation(self, name: str, request: PrepareSlices) -> None:
        with contextlib.suppress(BodegaError):
            await self._router.call_process(name, request)
        self._preparing_names.remove(name)
