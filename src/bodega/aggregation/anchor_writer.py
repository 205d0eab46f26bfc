"""Writes the blobs from which tasks download one slice of a version as a difference."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

import numpy as np

from bodega.codec import differences
from bodega.protocol.aggregator_messages import AnchorAction, DifferenceBlobs, FoldSlice
from bodega.protocol.blobs import BlobKind, UploadedBlob
from bodega.protocol.buffers import BlobData
from bodega.protocol.errors import CorruptionError, NotFoundError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.manifest import RunManifest
from bodega.protocol.slices import ModelLayout
from bodega.protocol.tensors import Tensors
from bodega.runtime.tasks import cancel_futures
from bodega.transport.blobs import BlobReader

logger = logging.getLogger(__name__)


class AnchorWriter:
    def __init__(
        self, reader: BlobReader, layout: ModelLayout, manifest: RunManifest, max_cache_bytes: int
    ) -> None:
        self._max_cache_bytes = max_cache_bytes
        self._reader = reader
        self._layout = layout
        self._manifest = manifest
        self._encoded_names = differences.find_encoded_names(layout.schema, manifest.model_metadata)
        self._cache: dict[int, tuple[bytes, memoryview]] = {}  # The digest and the bytes, by slice index.

    async def write_blobs(
        self,
        request: FoldSlice,
        model: Tensors,
        upload_slice: Callable[[BlobKind, BlobData], Awaitable[UploadedBlob]],
    ) -> DifferenceBlobs | None:
        """`model` is the new version's slice. Return None if no store has the base version's anchor."""
        index, action, names = request.slice_index, request.anchor_action, self._encoded_names
        tensors = {part.name: model[part.name] for part in self._layout.slices[index]}
        contents: dict[BlobKind, BlobData] = {}
        if action == AnchorAction.CREATE or request.base is None:
            anchor = await asyncio.to_thread(differences.create_anchor, index, tensors, names)
        elif (base_anchor := await self._read_anchor(request.base, index)) is None:
            return None
        elif action == AnchorAction.KEEP:
            anchor = base_anchor
        else:
            version = request.base.version + 1
            step, anchor = await asyncio.to_thread(self._advance_anchor, base_anchor, tensors, version)
            contents[BlobKind.STEP] = step
        if action != AnchorAction.KEEP:
            contents[BlobKind.ANCHOR] = anchor
        uploads = {kind: asyncio.ensure_future(upload_slice(kind, data)) for kind, data in contents.items()}
        try:
            header = b"" if index else self._layout.header
            bit_count = differences.choose_version_bit_count(
                self._layout.schema, self._manifest, request.updates
            )
            difference = await asyncio.to_thread(
                differences.encode_version, anchor, tensors, names, header, bit_count
            )
            difference_blob = await upload_slice(BlobKind.DIFFERENCE, difference)
            blobs = {kind: await upload for kind, upload in uploads.items()}
        finally:
            cancel_futures(uploads.values())
        if anchor_blob := blobs.get(BlobKind.ANCHOR):
            self._cache_anchor(index, anchor_blob.digest, anchor)
        return DifferenceBlobs(difference_blob, anchor_blob, blobs.get(BlobKind.STEP))

    def _advance_anchor(self, anchor: memoryview, tensors: Tensors, version: int) -> tuple[bytes, memoryview]:
        """Return the step and the next anchor. A concurrent request may be reading `anchor`."""
        step = differences.encode_step(anchor, tensors, self._encoded_names, version)
        differences.apply_step(next_anchor := np.array(anchor).data, step)
        return step, next_anchor

    async def _read_anchor(self, base: ModelVersion, index: int) -> memoryview | None:
        if base.anchor is None:
            return None
        location = base.anchor.slices[index].locate_blob(base.anchor.version, BlobKind.ANCHOR)
        digest, anchor = self._cache.get(index, (None, None))
        if digest != location.digest:
            try:
                anchor = await self._reader.read_blob(location)
            except (NotFoundError, CorruptionError) as error:
                logger.warning("cannot read the anchor of model version %d: %s", base.version, error)
                return None
            self._cache_anchor(index, location.digest, anchor)
        return anchor

    def _cache_anchor(self, index: int, digest: bytes, anchor: memoryview) -> None:
        self._cache.pop(index, None)
        if len(anchor) + sum(len(cached) for _, cached in self._cache.values()) <= self._max_cache_bytes:
            self._cache[index] = digest, anchor
