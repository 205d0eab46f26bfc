"""Computes a slice of a logged version from its checkpoint and updates (journal/model-checkpoints.md).

It needs only the ledger and the stores, so an aggregator and the operator's export share it.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Sequence

from bodega.aggregation.folding import UpdateAccumulator, list_weights
from bodega.aggregation.round_state import StoredState, join_state, split_state
from bodega.aggregation.slice_cache import SliceState
from bodega.aggregation.slice_loader import get_slice_digests, load_slice
from bodega.aggregation.update_reader import UpdateReader
from bodega.protocol.errors import CorruptionError
from bodega.protocol.ledger_messages import AcceptedUpdate, LogSegment, ModelVersion
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.manifest import Aggregation
from bodega.protocol.tensors import Tensors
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
        state = await load_slice(self._reader, self._layout, segment.checkpoint, index)
        for updates in update_lists:
            state.model, state.stored = await self._replay_version(state, updates, index, on_progress)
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
        self, base: SliceState, updates: list[AcceptedUpdate], index: int, on_progress: Callable[[], None]
    ) -> tuple[Tensors, StoredState]:
        weights = iter(list_weights(updates, Aggregation.MEAN))
        accumulator = await asyncio.to_thread(UpdateAccumulator, base.model, join_state(base.stored))
        async with contextlib.aclosing(
            self._update_reader.iter_batches(updates, index, on_progress)
        ) as batches:
            async for batch in batches:
                batch_weights = list(itertools.islice(weights, len(batch)))
                await asyncio.to_thread(accumulator.add_updates, batch, batch_weights)
        reusable_state = None if has_round_end(updates) else base.stored
        return await asyncio.to_thread(compute_split_version, accumulator, reusable_state)
