"""Sends each slice of a version to its owner, which has the slice in memory (journal/slice-owners.md).

An idle aggregator takes over the remaining slices of an owner that falls far behind. A slice whose aggregator
fails or stalls is computed again elsewhere; both results are the same.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable

import msgspec

from bodega.aggregation.slice_owners import assign_owners
from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.aggregator_messages import FoldedSlice, FoldSlice, PrepareSlices
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 3600.0  # A slow call is overtaken long before that.
_SLOW_SLICE_RATIO = 3.0  # To the slowest finished slice.
_SLOW_OWNER_RATIO = 2.0  # To the fastest owner. Another aggregator must first load the slices.
_EXCLUSION_SECONDS = 30.0  # Of an aggregator that has failed or was overtaken.


class SliceScheduler:
    def __init__(self, name: str, router: Router, worker: SliceWorker, min_timeout_seconds: float) -> None:
        self._name = name
        self._router = router
        self._worker = worker
        self._min_timeout_seconds = min_timeout_seconds
        self._exclusion_ends: dict[str, float] = {}
        self._preparing_names: set[str] = set()  # A slow peer gets no further request until it has replied.

    def prepare_slices(self, base: ModelVersion, updates: list[AcceptedUpdate], peers: list[str]) -> None:
        """Let the owners add the first `updates` of the version after `base`, without waiting for them."""
        names = self._list_usable_names(peers)
        owners = assign_owners(len(self._worker.layout.slices), frozenset(names))
        for name in names:
            request = PrepareSlices(
                base, updates, [index for index, owner in enumerate(owners) if owner == name]
            )
            if name == self._name:
                self._worker.prepare_slices(request)
            elif name not in self._preparing_names:
                self._preparing_names.add(name)
                self._router.start_background_task(self._send_preparation(name, request))

    async def fold_slices(
        self, first_request: FoldSlice, peers: list[str], on_progress: Callable[[], None]
    ) -> list[FoldedSlice]:
        """Send `first_request` with each slice index. Raise the errors of this process's own worker."""
        slice_count = len(self._worker.layout.slices)
        if slice_count == 1:
            return [await self._worker.fold_slice(first_request)]
        loop = asyncio.get_running_loop()
        names, version_start_time = self._list_usable_names(peers), loop.time()
        unassigned_indexes = list(range(slice_count))
        calls: dict[asyncio.Future[FoldedSlice], tuple[str, int, float]] = {}  # Name, index and start time.
        results: dict[int, FoldedSlice] = {}
        max_seconds, stealing_time = 0.0, math.inf

        def assign_slice(name: str) -> None:
            nonlocal stealing_time
            owners = assign_owners(slice_count, frozenset(names))
            index = next((index for index in unassigned_indexes if owners[index] == name), None)
            if index is None and all(call[0] != name for call in calls.values()):
                seconds = max(
                    self._min_timeout_seconds, _SLOW_OWNER_RATIO * (loop.time() - version_start_time)
                )
                stealing_time = min(stealing_time, version_start_time + seconds)
            if index is None and loop.time() >= stealing_time:
                index = unassigned_indexes[-1]
            if index is not None:
                unassigned_indexes.remove(index)
                request = msgspec.structs.replace(first_request, slice_index=index)
                calls[self._start_call(name, request)] = name, index, loop.time()

        def exclude_peer(name: str, reason: object) -> None:
            logger.warning("continuing without aggregator %s: %s", name, reason)
            self._exclusion_ends[name] = loop.time() + _EXCLUSION_SECONDS
            names.remove(name)
            for call in [call for call in calls if calls[call][0] == name]:
                unassigned_indexes.append(calls.pop(call)[1])
                cancel_futures([call])

        try:
            while len(results) < slice_count:
                for slot in range(self._worker.slot_count):
                    for name in names:
                        if unassigned_indexes and sum(call[0] == name for call in calls.values()) <= slot:
                            assign_slice(name)
                await asyncio.wait(
                    calls, timeout=self._min_timeout_seconds / 4, return_when="FIRST_COMPLETED"
                )
                for name in self._router.list_silent_peers(self._min_timeout_seconds):
                    if name in names:
                        exclude_peer(name, "it answers no ping")
                for call, (name, index, start_time) in list(calls.items()):
                    seconds = loop.time() - start_time
                    if call not in calls:
                        continue
                    if not call.done():
                        timeout_seconds = max(self._min_timeout_seconds, _SLOW_SLICE_RATIO * max_seconds)
                        # A peer is given up only once this process has nothing else to do.
                        is_idle = all(other[0] != self._name for other in calls.values())
                        if is_idle and not unassigned_indexes and seconds > timeout_seconds:
                            exclude_peer(name, f"slice {index} has taken {seconds:.1f} s")
                    elif name != self._name and isinstance(call.exception(), BodegaError):
                        exclude_peer(name, call.exception())
                    else:
                        results[index] = call.result()
                        del calls[call]
                        max_seconds = max(max_seconds, seconds)
                        on_progress()
        finally:
            cancel_futures(calls)
        return [results[index] for index in range(slice_count)]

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

    async def _send_preparation(self, name: str, request: PrepareSlices) -> None:
        with contextlib.suppress(BodegaError):
            await self._router.call_process(name, request)
        self._preparing_names.remove(name)

    def _start_call(self, name: str, request: FoldSlice) -> asyncio.Future[FoldedSlice]:
        if name == self._name:
            return asyncio.create_task(self._worker.fold_slice(request))
        return self._router.start_call(name, request, _CALL_TIMEOUT_SECONDS)
