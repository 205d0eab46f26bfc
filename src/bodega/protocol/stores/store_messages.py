"""Requests that read from an update store.

A blob is addressed by its name and its digest together. Other bytes under the same name are
another blob, so no upload can replace or shadow a copy that has a receipt.
"""

from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.errors import ErrorBody
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES, MAX_BLOB_RANGE_BYTES
from bodega.protocol.request import MEMBERS, NODES, OPERATORS, Count, Digest, Request
from bodega.protocol.stores.buffers import Payload

MAX_BATCH_BLOBS = 4096
MAX_BATCH_BYTES = 4 * 2**20
MAX_BATCH_READS = 32
MAX_HOLDER_COUNT = 8

BlobName: TypeAlias = Annotated[str, msgspec.Meta(max_length=128)]
BlobKey: TypeAlias = tuple[BlobName, Digest]
_BlobKeys: TypeAlias = Annotated[list[BlobKey], msgspec.Meta(max_length=MAX_BATCH_BLOBS)]


class BlobChunk(msgspec.Struct):
    byte_count: int  # Of the whole blob.
    data: Payload


class ReadChunk(Request[BlobChunk]):
    """Read up to the next multiple of MAX_BLOB_CHUNK_BYTES. A member may read only models."""

    roles = MEMBERS | NODES | OPERATORS
    blob_name: BlobName
    digest: Digest
    offset: Count
    max_byte_count: Count = MAX_BLOB_CHUNK_BYTES
    # The receipt stores of a model's blob. With them, a store that lacks the blob fetches and caches the
    # chunk, from cluster version 6 on.
    holders: Annotated[tuple[BlobName, ...], msgspec.Meta(max_length=MAX_HOLDER_COUNT)] | None = None


class BlobRange(BlobChunk):
    norms: tuple[float, ...]  # Of an update, from the store's validation of the whole blob.


class ReadRange(Request[BlobRange]):
    """Read across chunk boundaries, and bypass the chunk cache."""

    roles = NODES
    blob_name: BlobName
    digest: Digest
    offset: Count
    max_byte_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_BLOB_RANGE_BYTES)]


class BlobParts(msgspec.Struct):
    data: Payload  # Of all successful reads, in order.
    # For each read its error, or the size of its blob, its number of bytes in `data` and any `norms`.
    parts: list[ErrorBody | tuple[int, int, tuple[float, ...]]]


class ReadChunks(Request[BlobParts]):
    """Reads of at most MAX_BLOB_RANGE_BYTES in all, on a bulk connection whose ticket allows batches."""

    roles = MEMBERS | NODES
    reads: Annotated[list[ReadChunk], msgspec.Meta(max_length=MAX_BATCH_READS)]


class ReadRanges(Request[BlobParts]):
    """The same for a server's reads, which the store passes to one thread."""

    roles = NODES
    reads: Annotated[list[ReadRange], msgspec.Meta(max_length=MAX_BATCH_READS)]


class ReadBlobs(Request[list[bytes | None]]):
    """Read single-chunk blobs. None for one that is absent, larger, or past MAX_BATCH_BYTES in total."""

    roles = NODES
    keys: _BlobKeys


class CheckBlob(Request[tuple[bool, bytes]]):
    """Return whether the store holds a durable copy, and the incarnation that its receipt would name."""

    roles = NODES
    key: BlobKey


class HashBlob(Request[bytes]):
    """Read the store's copy from its disk, and return its digest. From cluster version 6 on."""

    roles = OPERATORS
    key: BlobKey


class FindBlobs(Request[list[bool]]):
    """Return for each key whether the store holds a durable copy."""

    roles = NODES | OPERATORS
    keys: _BlobKeys
    includes_unreadable: bool = False  # Also True for a key that may be in a file with a read error.
