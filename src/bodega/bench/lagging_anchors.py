"""Makes each download of the model scenario cost what it costs a member that is one round behind.

A few sessions stand for all members there, so a session trains many tasks per round and rarely needs a step.
For a slice that needs none, this downloads and hashes as many bytes as a step has, and applies a step of
zeros, which takes the same arithmetic, verification and write as any other.
"""

import functools
from collections.abc import AsyncGenerator, Callable, Mapping
from types import MappingProxyType

import numpy as np

from bodega.client.model_cache import ModelCache
from bodega.client.models.anchor_cache import AnchorCache, SlicePlan
from bodega.client.models.anchor_slices import EncodedVersion
from bodega.codec.differences import Array, Difference, Segment, create_anchor, encode_step
from bodega.codec.rotation import Selection
from bodega.protocol.blobs import BlobKind, BlobLocation
from bodega.protocol.digests import hash_blob
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.anchors import Anchor
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.transport.blobs import ByteRange


class ZeroStep(Difference):
    def _decode_values(
        self, segment: Segment, value_index: int, output: Array, base: Array | None, selection: Selection
    ) -> None:
        """The result is discarded, because the step would turn each -0 of the anchor into +0."""
        super()._decode_values(segment, value_index, np.empty_like(output), base, selection)


class LaggingAnchorCache(AnchorCache):
    # By slice index. Empty for a download that was running when `discard_downloads` changed the class.
    _substitute_ranges: Mapping[int, list[ByteRange]] = MappingProxyType({})

    async def download_version(
        self, version: ModelVersion, anchor: Anchor, is_in_memory: bool = False
    ) -> EncodedVersion:
        self._substitute_ranges = {
            index: _repeat_blob(
                difference.locate_blob(version.version, BlobKind.DIFFERENCE),
                difference.byte_count,
                len(_create_zero_step(part.byte_count)),
            )
            for index, (difference, part) in enumerate(zip(version.differences, anchor.slices, strict=True))
        }
        return await super().download_version(version, anchor, is_in_memory)

    async def follow_anchors(self) -> None:
        """Each download already includes a step."""

    def _plan_slices(
        self, anchor: Anchor, buffer: memoryview, record_progress: Callable[[], None]
    ) -> list[SlicePlan]:
        return [
            plan._replace(steps=self._substitute_ranges.get(plan.slice_index, []))
            if plan.steps == []
            else plan
            for plan in super()._plan_slices(anchor, buffer, record_progress)
        ]

    async def _take_steps(self, chunks: AsyncGenerator[BlobChunk, None], plan: SlicePlan) -> list[memoryview]:
        if not (substitute := self._substitute_ranges.get(plan.slice_index)) or plan.steps != substitute:
            return await super()._take_steps(chunks, plan)
        byte_count = 0
        while byte_count < sum(part.stop for part in substitute):
            hash_blob(data := (await anext(chunks)).data)
            byte_count += len(data)
        return [_create_zero_step(plan.whole.stop)]

    def _get_step_type(self, plan: SlicePlan) -> type[Difference]:
        return ZeroStep if plan.steps == self._substitute_ranges.get(plan.slice_index) else Difference


def discard_downloads(models: ModelCache, task_model: object) -> None:
    """Each task stands for that of another member, whose previous download is one round old."""
    if models.model is task_model:  # Otherwise a prefetch has already made the next download.
        models.model = None
    models._anchors.__class__ = LaggingAnchorCache  # A second cache would overwrite the file of this one.


def _repeat_blob(location: BlobLocation, blob_byte_count: int, byte_count: int) -> list[ByteRange]:
    """Return ranges of `byte_count` bytes in all. A difference of one bit is smaller than a step."""
    starts = range(0, byte_count, blob_byte_count)
    return [ByteRange(location, 0, min(blob_byte_count, byte_count - start)) for start in starts]


@functools.cache
def _create_zero_step(anchor_byte_count: int) -> memoryview:
    element_count = (anchor_byte_count - len(create_anchor(0, {}, ()))) // 2
    tensors = {"zeros": np.zeros(element_count, np.float32)}
    return memoryview(encode_step(create_anchor(0, tensors, tensors), tensors, tensors, 0))
