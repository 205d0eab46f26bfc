"""Spreads the slices of one version over all aggregators.

Each takes the slices whose index maps to it, which it has cached, and then any that are left. A slice
whose aggregator fails or falls far behind is computed again elsewhere; both results are the same.
"""

import asyncio
import logging
from collections.abc import Callable

from bodega.aggregation.slice_worker import SliceWorker
from bodega.protocol.aggregator_messages import AnchorAction, FoldedSlice, FoldSlice
from bodega.protocol.errors import BodegaError
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.runtime.tasks import cancel_futures
from bodega.transport.router import Router

logger = logging.getLogger(__name__)

_CALL_TIMEOUT_SECONDS = 3600.0  # A slow call is overtaken long before that.
_SLOW_SLICE_RATIO = 3.0  # To the slowest finished slice.
_EXCLUSION_SECONDS = 30.0  # Of an aggregator that has failed or was overtaken.


class SliceScheduler:
    def __init__(self, name: str, router: Router, worker: SliceWorker, min_timeout_seconds: float) -> None:
        self._name = name
        self._router = router
        self._worker = worker
        self._min_timeout_seconds = min_timeout_seconds
        self._exclusion_ends: dict[str, float] = {}

    async def fold_slices(
        self,
        base: ModelVersion | None,
        updates: list[AcceptedUpdate],
        anchor_action: AnchorAction | None,
        peers: list[str],
        on_progress: Callable[[], None],
    ) -> list[FoldedSlice]:
        """Raise the errors of this process's own worker."""
        slice_count = len(self._worker.layout.slices)
        if slice_count == 1:
            return [await self._worker.fold_slice(FoldSlice(base, updates, 0, anchor_action))]
        loop = asyncio.get_running_loop()
        silent_peers = self._router.list_silent_peers(self._min_timeout_seconds)
        peers = [peer for peer in peers if peer not in silent_peers]
        names = [self._name, *(peer for peer in peers if self._exclusion_ends.get(peer, 0.0) <= loop.time())]
        unassigned_indexes = list(range(slice_count))
        calls: dict[asyncio.Future[FoldedSlice], tuple[str, int, float]] = {}  # Name, index and start time.
        results: dict[int, FoldedSlice] = {}
        max_seconds = 0.0

        def assign_slice(name: str) -> None:
            own_indexes = (index for index in unassigned_indexes if names[index % len(names)] == name)
            unassigned_indexes.remove(index := next(own_indexes, unassigned_indexes[-1]))
            request = FoldSlice(base, updates, index, anchor_action)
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

    def _start_call(self, name: str, request: FoldSlice) -> asyncio.Future[FoldedSlice]:
        if name == self._name:
            return asyncio.create_task(self._worker.fold_slice(request))
        return self._router.start_call(name, request, _CALL_TIMEOUT_SECONDS)
