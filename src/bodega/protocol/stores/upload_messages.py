"""The requests that bring a blob to one store, and from there to a second."""

from typing import Annotated, TypeAlias

import msgspec

from bodega.protocol.blobs import BlobReceipt
from bodega.protocol.ledger_messages import AcceptUpdate, Verdict
from bodega.protocol.limits import MAX_BLOB_RANGE_BYTES
from bodega.protocol.request import MEMBERS, NODES, Count, Digest, Request
from bodega.protocol.stores.buffers import Payload
from bodega.protocol.stores.store_messages import MAX_BATCH_BLOBS, BlobName

MAX_SUSPECT_COUNT = 8

Norms: TypeAlias = tuple[float, ...]  # Of an update, as in a BlobReceipt.


class UploadProgress(msgspec.Struct):
    next_offset: int  # Continue from here. It falls back to 0 if the store lost the partial upload.
    receipts: list[BlobReceipt] = []  # Once the blob is validated and durable on a quorum, unless `verdict`.
    replica: str = ""  # The store that gets the second copy. The upload can continue there.
    verdict: Verdict | None = None

    @property
    def is_finished(self) -> bool:
        return bool(self.receipts) or self.verdict is not None


class UploadChunk(Request[UploadProgress]):
    """Every chunk but the last has MAX_BLOB_CHUNK_BYTES. One that is not at `next_offset` is ignored.

    A sender that has a bulk connection to the store may put several consecutive chunks into `data`.
    The empty chunk at `byte_count` asks for the progress. Once the blob is complete, the store waits up to
    2 s for the second copy. A member may upload updates of its own unexpired sessions, and a node models.
    """

    roles = MEMBERS | NODES
    is_bulk = True
    blob_name: BlobName
    digest: Digest
    byte_count: Count  # Of the whole blob.
    offset: Count
    data: Annotated[Payload, msgspec.Meta(max_length=MAX_BLOB_RANGE_BYTES)]
    # The store adds the receipts and asks the ledger. If that takes over 0.5 s, it returns the receipts.
    acceptance: AcceptUpdate | None = None
    # Stores that the uploader suspects. They and their zones are the last choice for the second copy.
    suspects: Annotated[tuple[BlobName, ...], msgspec.Meta(max_length=MAX_SUSPECT_COUNT)] = ()


class ReplicateChunks(Request[list[UploadProgress | str]]):
    """Chunks from the store that got them. Return each one's progress, or why it was refused.

    The receiver makes no further copy, and returns only its own receipt.
    """

    roles = NODES
    is_bulk = True
    # With the number of the blob's member; 0 for a model.
    chunks: Annotated[list[tuple[Count, UploadChunk]], msgspec.Meta(max_length=MAX_BATCH_BLOBS)]
    # From cluster version 6, the sender validates for the receiver, which only checks the digest. There is
    # one item per chunk, which is ignored unless that chunk ends its blob.
    norms: list[Norms] | msgspec.UnsetType = msgspec.UNSET
