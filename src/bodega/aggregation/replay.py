"""Computes a slice of a logged version from its checkpoint and updates (journal/model-checkpoints.md).

It needs only the ledger and the stores, so an aggregator and the operator's export share it.
"""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable, Sequence

from bodega.aggregation.folding import SliceUpdate, UpdateAccumulator, list_weights
from bodega.aggregation.round_state import StoredState, join_state, split_state
from bodega.aggregation.slice_cache import SliceState
from bodega.aggregation.slice_loader import get_slice_digests, load_slice
from bodega.aggregation.update_reader import UpdateReader
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, LogSegment, ModelVersion
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import Tensors
from bodega.runtime.tasks import cancel_futures
from bodega.transport.accepted_updates import list_updates
from bodega.transport.blobs import compute_digest
from bodega.transport.router import Router
from bodega.transport.tensors import TensorReader


def has_round_end(updates: Sequence[AcceptedUpdate]) -> bool:
    return any(update.weight is None or update.weight.ends_round for update in updates)


def compute_split_version(
    accumulator: UpdateAccumulator, reusable_state: StoredState | None
) -> tuple[Tensors, StoredState]:
    """`reusable_state` is that of the base version, unless a round has ended since."""
    weights, state = accumulator.compute_version()
    return weights, split_state(weights, state, accumulator.get_step_factors(), reusable_state)


class SliceReplayer:
    def __init__(
        self, router: Router, reader: TensorReader, layout: ModelLayout, is_node: bool = True
    ) -> None:
        self._router = router
        self._reader = reader
        self._layout = layout
        self._update_reader = UpdateReader(reader, layout, Aggregation.MEAN, is_node)
        self._listing_lock = asyncio.Lock()
        self._listed_version: ModelVersion | None = None
        self._update_lists: list[list[AcceptedUpdate]] = []  # Of each logged version up to that one.

    async def replay_slice(
        self,
        segment: LogSegment,
        version: ModelVersion,
        index: int,
        on_progress: Callable[[], None] = lambda: None,
    ) -> SliceState:
        """`version` is a logged version of `segment`. Raise CorruptionError unless its digest results."""
        update_lists = await self._list_updates(segment, version)
        load = asyncio.create_task(load_slice(self._reader, self._layout, segment.checkpoint, index))
        # One stream for all versions, so that the reads overlap the load and the arithmetic.
        batches = self._update_reader.iter_batches([*itertools.chain(*update_lists)], index, on_progress)
        try:
            async with contextlib.aclosing(batches):
                remainder = list(await anext(batches, []))
                state = await load
                for updates in update_lists:
                    state.model, state.stored = await _replay_version(state, updates, batches, remainder)
        finally:
            cancel_futures([load])
        digest = await compute_digest(self._layout.encode_slice(index, state.model))
        if digest != version.slices[index].digest:
            raise CorruptionError(
                f"replaying slice {index} of model version {version.version} from version "
                f"{segment.checkpoint.version} gives digest {digest.hex()}, expected "
                f"{version.slices[index].digest.hex()}"
            )
        return SliceState(version.version, get_slice_digests(version, index), state.model, state.stored)

    async def _list_updates(self, segment: LogSegment, version: ModelVersion) -> list[list[AcceptedUpdate]]:
        async with self._listing_lock:
            if version != self._listed_version:
                start = segment.checkpoint.last_update_number
                updates = await list_updates(self._router, start, version.last_update_number - start)
                stops = (cut - start for cut in segment.cuts if cut <= version.last_update_number)
                self._update_lists = [updates[slice(*pair)] for pair in itertools.pairwise((0, *stops))]
                self._listed_version = version
            return self._update_lists


async def _replay_version(
    base: SliceState,
    updates: list[AcceptedUpdate],
    batches: AsyncIterator[list[SliceUpdate]],
    remainder: list[SliceUpdate],
) -> tuple[Tensors, StoredState]:
    """Take `updates` from `remainder` and then from `batches`. Leave the rest of the last one there."""
    weights = list_weights(updates, Aggregation.MEAN)
    accumulator = await asyncio.to_thread(UpdateAccumulator, base.model, join_state(base.stored))
    while weights:
        remainder += [] if remainder else await anext(batches)
        batch = remainder[: len(weights)]
        await asyncio.to_thread(accumulator.add_updates, batch, weights[: len(batch)])
        del remainder[: len(batch)]
        weights = weights[len(batch) :]
    reusable_state = None if has_round_end(updates) else base.stored
    return await asyncio.to_thread(compute_split_version, accumulator, reusable_state)
