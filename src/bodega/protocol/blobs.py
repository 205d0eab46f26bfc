"""Names and receipts of the blobs in the update store."""

import enum
import functools
import re
from typing import Annotated, NamedTuple

import msgspec

from bodega.protocol.errors import InputError

SHA256_BYTES = 32  # The length of the digests that releases before 0.3.0 wrote.
RETAINED_COPY_COUNT = 2  # That the stores restore of a superseded model version in the history.

_match_blob_name = re.compile(
    r"(update|model|rounded|state|anchor|step|difference)\.(0|[1-9][0-9]{0,14})\.([A-Za-z0-9_-]{1,66})"
).fullmatch


class BlobKind(enum.StrEnum):
    UPDATE = "update"
    MODEL = "model"  # A slice of a version's exact weights. Before release 0.3.0, also one of its state.
    ROUNDED = "rounded"  # The same slice as tasks download it.
    STATE = "state"
    # Tasks download the following instead of ROUNDED in a run with DIFFERENCE_DOWNLOADS; see anchors.py.
    ANCHOR = "anchor"
    STEP = "step"
    DIFFERENCE = "difference"


DIFFERENCE_KINDS = frozenset({BlobKind.ANCHOR, BlobKind.STEP, BlobKind.DIFFERENCE})


class ParsedBlobName(msgspec.Struct, frozen=True):
    kind: BlobKind
    session_id: int | None = None  # None for a model.
    model_version: int = 0

    @property
    def download_name(self) -> str:
        """The same for all slices that one download reads."""
        return f"{self.kind}.{self.model_version}"


class BlobReceipt(msgspec.Struct, frozen=True):
    """Vouches that `store` holds a durable, validated copy of a blob. `mac` covers every other field."""

    store: str
    # Changes whenever the store may have lost a copy; see ledger/leader/incarnations.py.
    incarnation: Annotated[bytes, msgspec.Meta(max_length=32)]
    # L2 norms of an update's floating-point deltas, and of the tensors that it marks as buffers.
    norm: float
    buffer_norm: float
    mac: bytes
    integer_norm: float = 0.0  # Of the deltas of its integer tensors.


class UploadedBlob(msgspec.Struct, frozen=True):
    digest: bytes
    byte_count: int
    receipts: list[BlobReceipt]

    @property
    def receipt_stores(self) -> tuple[str, ...]:
        return tuple(receipt.store for receipt in self.receipts)


class BlobLocation(NamedTuple):
    name: str
    digest: bytes
    receipt_stores: tuple[
        str, ...
    ] = ()  # The stores whose receipts the ledger took. Its format 1 records none.

    @property
    def key(self) -> tuple[str, bytes]:
        return self.name, self.digest


def format_update_blob_name(session_id: int, update_id: str) -> str:
    return f"update.{session_id}.{update_id}"


def format_model_blob_name(version: int, digest: bytes, kind: BlobKind = BlobKind.MODEL) -> str:
    """The digest keeps apart what two competing aggregators write for one version."""
    return f"{kind}.{version}.{digest.hex()}"


@functools.lru_cache(maxsize=2**13)  # Every read of a download parses its name.
def parse_blob_name(blob_name: str, digest: bytes) -> ParsedBlobName:
    match = _match_blob_name(blob_name)
    if match is None or (match[1] != BlobKind.UPDATE and match[3] != digest.hex()):
        raise InputError(
            f"blob_name={blob_name!r} is neither update.SESSION_ID.UPDATE_ID nor KIND.VERSION.DIGEST"
        )
    kind, number = BlobKind(match[1]), int(match[2])
    return ParsedBlobName(kind, number) if kind == BlobKind.UPDATE else ParsedBlobName(kind, None, number)
