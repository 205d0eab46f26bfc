"""Requests to aggregators."""

import enum

import msgspec

from bodega.protocol.blobs import UploadedBlob
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.request import NODES, OPERATORS, Count, Digest, Request
from bodega.protocol.stores.store_messages import BlobChunk


class AnchorAction(enum.StrEnum):
    """What a version of a run with DIFFERENCE_DOWNLOADS does with the anchor of its base."""

    CREATE = "create"  # Start a new chain.
    ADVANCE = "advance"
    LOG = "log"  # Advance, and store only the step. For a logged version.
    KEEP = "keep"


class DifferenceBlobs(msgspec.Struct):
    difference: UploadedBlob
    anchor: UploadedBlob | None  # None with AnchorAction.KEEP, and without receipts with LOG.
    step: UploadedBlob | None  # Only with AnchorAction.ADVANCE and LOG.


class FoldedSlice(msgspec.Struct):
    weights: UploadedBlob
    state: UploadedBlob | None
    rounded: UploadedBlob | None
    differences: DifferenceBlobs | None = None  # Also None if the base's anchor is lost.
    round_state: UploadedBlob | None = None  # A new one.
    keeps_round_state: bool = False  # That of the base version.
    is_cached: bool = False  # Otherwise the version after a logged one needs a replay of this slice.


class FoldSlice(Request[FoldedSlice]):
    """Compute and upload one slice of the version after `base`, or of version 0 if there is none.

    The result depends on the request alone, so any aggregator may answer it, and any number of times.
    """

    roles = NODES
    base: ModelVersion | None
    updates: list[AcceptedUpdate]
    slice_index: Count
    anchor_action: AnchorAction | None = None
    is_logged: bool = False  # Then `weights` has no receipts, and no state is stored.
    attempt_id: int = 0  # Unless it is 0, an owner answers an equal request with its earlier result.

    @property
    def last_update_number(self) -> int:
        if self.updates:
            return self.updates[-1].update_number
        return self.base.last_update_number if self.base else 0


class PrepareSlices(Request[None]):
    """Keep only these slices of `base` in memory, and start adding `updates`. From cluster version 6.

    The version after `base` will probably begin with those updates. No result depends on this request.
    """

    roles = NODES
    base: ModelVersion
    updates: list[AcceptedUpdate]
    slice_indexes: list[Count]


class ListInitialSlices(Request[list[int]]):
    """Return the indexes of the slices of version 0 that this aggregator has. From cluster version 6."""

    roles = NODES


class ListCachedSlices(Request[dict[int, bytes]]):
    """Return the digests of the weights in this aggregator's memory, by slice index. From version 6."""

    roles = OPERATORS


class ReadCachedSlice(Request[BlobChunk]):
    """Read MAX_BLOB_CHUNK_BYTES of those weights, or raise NotFoundError. From cluster version 6."""

    roles = OPERATORS
    slice_index: Count
    digest: Digest
    offset: Count


class VersionAttempt(msgspec.Struct, frozen=True):
    """What a new active aggregator needs to repeat its predecessor's FoldSlice requests."""

    attempt_id: int
    last_update_number: int


class OwnerState(msgspec.Struct):
    slice_indexes: list[Count]  # Of the slices that it has in memory or is loading.
    attempt: VersionAttempt | None  # Of its last FoldSlice, if that had the same base.


class GetOwnerState(Request[OwnerState]):
    """Return what this aggregator has for the version after `base_version`. From cluster version 6."""

    roles = NODES
    base_version: int  # -1 before version 0.


class CheckActivity(Request[bool]):
    """Return whether this aggregator publishes versions, and has made progress. Before cluster version 6."""

    roles = NODES
