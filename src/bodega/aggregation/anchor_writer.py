"""Writes the blobs from which tasks download one slice of a version as a difference."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

import numpy as np

from bodega.aggregation.fold_metrics import Stage, StageTimer
from bodega.aggregation.slice_cache import AnchorSlice
from bodega.codec import differences
from bodega.protocol.blobs import BlobKind, UploadedBlob
from bodega.protocol.digests import hash_blob
from bodega.protocol.errors import CorruptionError, NotFoundError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.aggregator_messages import AnchorAction, DifferenceBlobs, FoldSlice
from bodega.protocol.model.slices import ModelLayout
from bodega.protocol.run.manifest import RunManifest
from bodega.protocol.stores.buffers import BlobData
from bodega.protocol.tensors import Tensors
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import BlobReader

logger = logging.getLogger(__name__)


class AnchorWriter:
    def __init__(self, reader: BlobReader, layout: ModelLayout, manifest: RunManifest) -> None:
        self._reader = reader
        self._layout = layout
        self._manifest = manifest
        self._encoded_names = differences.find_encoded_names(layout.schema, manifest.model_metadata)

    async def write_blobs(
        self,
        request: FoldSlice,
        model: Tensors,
        base_anchor: AnchorSlice | None,
        upload_slice: Callable[[BlobKind, BlobData], Awaitable[UploadedBlob]],
        timer: StageTimer,
    ) -> tuple[DifferenceBlobs | None, AnchorSlice | None]:
        """Return the blobs and the anchor of the new slice `model`, or neither if `base_anchor` is lost."""
        index, action, names = request.slice_index, request.anchor_action, self._encoded_names
        tensors = {part.name: model[part.name] for part in self._layout.slices[index]}
        contents: dict[BlobKind, BlobData] = {}
        with timer.measure_stage(Stage.ENCODING):
            if action == AnchorAction.CREATE or request.base is None:
                anchor = await asyncio.to_thread(differences.create_anchor, index, tensors, names)
            elif base_anchor is None:
                return None, None
            elif action == AnchorAction.KEEP:
                anchor = base_anchor.data
            else:
                version = request.base.version + 1
                step, anchor = await asyncio.to_thread(
                    self._advance_anchor, base_anchor.data, tensors, version
                )
                contents[BlobKind.STEP] = step
        if action != AnchorAction.KEEP:
            contents[BlobKind.ANCHOR] = anchor
        uploads = {kind: asyncio.ensure_future(upload_slice(kind, data)) for kind, data in contents.items()}
        try:
            header = b"" if index else self._layout.header
            bit_count = differences.choose_version_bit_count(
                self._layout.schema, self._manifest, request.updates
            )
            with timer.measure_stage(Stage.ENCODING):
                difference = await asyncio.to_thread(
                    differences.encode_version, anchor, tensors, names, header, bit_count
                )
            difference_blob = await upload_slice(BlobKind.DIFFERENCE, difference)
            blobs = {kind: await upload for kind, upload in uploads.items()}
        finally:
            cancel_futures(uploads.values())
        anchor_blob = blobs.get(BlobKind.ANCHOR)
        return (
            DifferenceBlobs(difference_blob, anchor_blob, blobs.get(BlobKind.STEP)),
            AnchorSlice(anchor_blob.digest, anchor) if anchor_blob else base_anchor,
        )

    async def read_anchor(
        self, base: ModelVersion, index: int, cached: AnchorSlice | None
    ) -> AnchorSlice | None:
        """Return None if `base` has no anchor, or no store has it."""
        if base.anchor is None:
            return None
        digest = base.anchor.slices[index].digest
        if cached and cached.digest == digest:
            return cached
        try:
            data, *steps = [
                await self._reader.read_blob(part) for part, _ in base.anchor.list_slice_blobs(index)
            ]
            if steps:
                data = await asyncio.to_thread(_apply_steps, data, steps, digest)
            return AnchorSlice(digest, data)
        except (NotFoundError, CorruptionError) as error:
            logger.warning("cannot read the anchor of model version %d: %s", base.version, error)
            return None

    def _advance_anchor(self, anchor: memoryview, tensors: Tensors, version: int) -> tuple[bytes, memoryview]:
        """Return the step and the next anchor. A concurrent request may be reading `anchor`."""
        step = differences.encode_step(anchor, tensors, self._encoded_names, version)
        differences.apply_step(next_anchor := np.array(anchor).data, step)
        return step, next_anchor


def _apply_steps(anchor: memoryview, steps: list[memoryview], digest: bytes) -> memoryview:
    next_anchor = np.array(anchor).data
    for step in steps:
        differences.apply_step(next_anchor, step)
    if hash_blob(next_anchor) != digest:
        raise CorruptionError(
            f"{len(steps)} steps do not lead to the anchor slice with digest {digest.hex()}"
        )
    return next_anchor
