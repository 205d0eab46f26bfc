"""A payload is one serialized record: a line of JSON, or a MessagePack map for every other format.

Tagging and training decode the same bytes with the same decoder, so they see the same text.
"""

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.tagging.normalization import normalize_text

MAX_RECORD_BYTES = 16 * 2**20
BLOCK_BYTES = 2**20
BLOCK_ROW_COUNT = 4096
OVERSIZED_REASON = f"the record exceeds the limit of {MAX_RECORD_BYTES} bytes"
UNDECODABLE_REASON = "the bytes are invalid in the selected encoding; pass the file's encoding as --encoding"

_get_text = attrgetter("text")


class InvalidRecordError(Exception):
    """One record is unusable. The caller adds its file and line."""


@dataclass
class PayloadBlock:
    """Consecutive records of one file."""

    payloads: list[bytes] = field(default_factory=list)
    lines: list[int] | npt.NDArray[np.int64] = field(default_factory=list)  # From 1, ascending.
    offsets: npt.NDArray[np.int64] | None = None  # In the decompressed UTF-8 stream.
    rejections: list[tuple[int, str]] = field(default_factory=list)  # Line and reason.
    fraction_read: float | None = None  # By default, the position in the file.


def find_text_field(field_names: Iterable[Any], text_field: str) -> str:
    """Return the field named `text_field`, or else the only one that differs in case or padding."""
    names = [name for name in field_names if isinstance(name, str)]
    folded_field = text_field.strip().casefold()
    matches = [name for name in names if name == text_field] or [
        name for name in names if name.strip().casefold() == folded_field
    ]
    if len(matches) > 1:
        raise InvalidRecordError(f"text_field={text_field!r} matches {len(matches)} fields")
    if not matches:
        listed_names = [name[:40] for name in names[:20]]
        raise InvalidRecordError(
            f"text_field={text_field!r} is not among the fields {listed_names}; select one with --text-field"
        )
    return matches[0]


def extract_text(row: object, text_field: str) -> str:
    if not isinstance(row, Mapping):
        raise InvalidRecordError(f"expected an object with field {text_field!r}, got {type(row).__name__}")
    text = row[text_field if text_field in row else find_text_field(row, text_field)]
    if not isinstance(text, str):
        type_name = "null" if text is None else type(text).__name__
        raise InvalidRecordError(f"field {text_field!r} is {type_name}, expected a string")
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise InvalidRecordError(
            f"field {text_field!r} has a lone surrogate at index {error.start}"
        ) from None
    return text


def normalize_texts(texts: Iterable[str]) -> list[str]:
    return [text if text.isascii() else normalize_text(text) for text in texts]


class PayloadDecoder:
    def __init__(self, text_field: str, *, is_json: bool) -> None:
        self._text_field = text_field
        self._is_json = is_json
        record_type = msgspec.defstruct("Record", [("text", str)], rename={"text": text_field}, gc=False)
        decoder_type = msgspec.json.Decoder if is_json else msgspec.msgpack.Decoder
        self._decode_record = decoder_type(record_type).decode

    def decode_texts(self, payloads: Sequence[bytes]) -> list[str]:
        """Return the texts before normalization, or raise InvalidRecordError."""
        try:
            return list(map(_get_text, map(self._decode_record, payloads)))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return list(map(self.decode_text, payloads))

    def decode_text(self, payload: bytes) -> str:
        try:
            text: str = _get_text(self._decode_record(payload))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return extract_text(self.decode_row(payload), self._text_field)
        return text

    def decode_row(self, payload: bytes) -> Any:
        if not self._is_json:
            return msgspec.msgpack.decode(payload)
        # Unlike msgspec, json accepts NaN and Infinity, which json.dumps writes, and raw control characters.
        try:
            return json.loads(payload.decode("utf-8-sig"), strict=False)
        except json.JSONDecodeError as error:
            raise InvalidRecordError(
                f"invalid JSON at column {error.pos + 1} ({error.msg}); expected one object per line"
            ) from None
        except (ValueError, RecursionError) as error:
            raise InvalidRecordError(f"invalid JSON ({error})") from None
