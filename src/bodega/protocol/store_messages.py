"""Requests to an update store.

A blob is addressed by its name and its SHA-256 digest together. Other bytes under the same name are
another blob, so no upload can replace or shadow a copy that has a receipt.
"""

from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.request import MEMBERS, NODES, OPERATORS, Count, Digest, Request

MAX_BATCH_BLOBS = 4096
MAX_BATCH_BYTES = 4 * 2**20

BlobName: TypeAlias = Annotated[str, msgspec.Meta(max_length=128)]
BlobKey: TypeAlias = tuple[BlobName, Digest]
_BlobKeys: TypeAlias = Annotated[list[BlobKey], msgspec.Meta(max_length=MAX_BATCH_BLOBS)]


class UploadProgress(msgspec.Struct):
    next_offset: int  # Continue from here. It falls back to 0 if the store lost the partial upload.
    receipts: list[BlobReceipt] = []  # Set once the whole blob is validated and durable on a quorum.
    replica: str = ""  # The store that gets the second copy. The upload can continue there.


class UploadChunk(Request[UploadProgress]):
    """Every chunk but the last has MAX_BLOB_CHUNK_BYTES. One that is not at `next_offset` is ignored.

    The empty chunk at `byte_count` asks for the progress; once the blob is complete, it waits up to 0.5 s
    for the receipts. A member may upload updates of its own unexpired sessions; a node may upload models.
    """

    roles = MEMBERS | NODES
    blob_name: BlobName
    digest: Digest
    byte_count: Count  # Of the whole blob.
    offset: Count
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_BLOB_CHUNK_BYTES)]


class ReplicateChunk(Request[UploadProgress]):
    """Like UploadChunk, from the store that got it. The receiver makes no further copy."""

    roles = NODES
    member_number: Count  # 0 for a model.
    chunk: UploadChunk


class ReplicateBlobs(Request[list[BlobReceipt | str]]):
    """ReplicateChunk for a batch of single-chunk blobs. Return each one's receipt, or why it was refused."""

    roles = NODES
    blobs: Annotated[list[tuple[Count, UploadChunk]], msgspec.Meta(max_length=MAX_BATCH_BLOBS)]


class PingStore(Request[None]):
    """Answered at once, even while the disk is slow."""

    roles = MEMBERS | NODES | OPERATORS


class BlobChunk(msgspec.Struct):
    byte_count: int  # Of the whole blob.
    data: bytes


class ReadChunk(Request[BlobChunk]):
    """Read up to the next multiple of MAX_BLOB_CHUNK_BYTES. A member may read only models."""

    roles = MEMBERS | NODES | OPERATORS
    blob_name: BlobName
    digest: Digest
    offset: Count
    max_byte_count: Count = MAX_BLOB_CHUNK_BYTES


class ReadBlobs(Request[list[bytes | None]]):
    """Read single-chunk blobs. None for one that is absent, larger, or past MAX_BATCH_BYTES in total."""

    roles = NODES
    keys: _BlobKeys


class CheckBlob(Request[tuple[bool, bytes]]):
    """Return whether the store holds a durable copy, and the incarnation that its receipt would name."""

    roles = NODES
    key: BlobKey


class FindBlobs(Request[list[bool]]):
    """Return for each key whether the store holds a durable copy."""

    roles = NODES | OPERATORS
    keys: _BlobKeys
