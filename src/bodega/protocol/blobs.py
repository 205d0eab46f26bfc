"""Names and receipts of the blobs in the update store."""

import enum
import re
from typing import NamedTuple

import msgspec

from bodega.protocol.errors import InputError

_match_blob_name = re.compile(r"(update|model)\.(0|[1-9][0-9]{0,14})\.([A-Za-z0-9_-]{1,64})").fullmatch


class BlobKind(enum.StrEnum):
    UPDATE = "update"
    MODEL = "model"


class ParsedBlobName(NamedTuple):
    kind: BlobKind
    number: int  # An update's session id, or a model's version.


class BlobReceipt(msgspec.Struct, frozen=True):
    store: str
    mac: bytes


def format_update_blob_name(session_id: int, update_id: str) -> str:
    return f"update.{session_id}.{update_id}"


def format_model_blob_name(version: int, digest: bytes) -> str:
    """The digest keeps apart what two competing aggregators write for one version."""
    return f"model.{version}.{digest.hex()}"


def parse_blob_name(blob_name: str, digest: bytes) -> ParsedBlobName:
    match = _match_blob_name(blob_name)
    if match is None or (match[1] == BlobKind.MODEL and match[3] != digest.hex()):
        raise InputError(
            f"blob_name={blob_name!r} is neither update.SESSION_ID.UPDATE_ID nor model.VERSION.DIGEST"
        )
    return ParsedBlobName(BlobKind(match[1]), int(match[2]))
