"""Requests between aggregators."""

import msgspec

from bodega.protocol.blobs import UploadedBlob
from bodega.protocol.ledger_messages import AcceptedUpdate, ModelVersion
from bodega.protocol.request import NODES, Count, Request


class FoldedSlice(msgspec.Struct):
    weights: UploadedBlob
    state: UploadedBlob | None
    rounded: UploadedBlob | None


class FoldSlice(Request[FoldedSlice]):
    """Compute and upload one slice of the version after `base`, or of version 0 if there is none.

    The result depends on the request alone, so any aggregator may answer it, and any number of times.
    """

    roles = NODES
    base: ModelVersion | None
    updates: list[AcceptedUpdate]
    slice_index: Count


class CheckActivity(Request[bool]):
    """Return whether this aggregator publishes versions, and has recently made progress."""

    roles = NODES
