"""A payload is one serialized record: a JSON value, or a MessagePack map for every other format.

Tagging and training decode the same bytes with the same decoder, so they see the same text.
"""

import json
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any

import msgspec
import numpy as np
import numpy.typing as npt

from bodega.client.sources.byte_order_marks import BYTE_ORDER_MARK, describe_inner_mark
from bodega.client.sources.identity import (
    InvalidRecordError,
    decode_identities,
    encode_columns,
    encode_identities,
)
from bodega.protocol.run.manifest import Normalization
from bodega.tagging.normalization import normalize_texts

MAX_RECORD_BYTES = 16 * 2**20
BLOCK_BYTES = 2**20
OVERSIZED_REASON = f"the record exceeds the limit of {MAX_RECORD_BYTES} bytes"
UNDECODABLE_REASON = "the bytes are invalid in the selected encoding; pass the file's encoding as --encoding"
ZERO_FILLED_LENGTH = 128  # A sector of 512 bytes in UTF-32. Shorter runs may be text or padding.
ZERO_FILLED_REASON = (
    f"the line has {ZERO_FILLED_LENGTH} or more consecutive NUL characters, as after a crash or an "
    "unfinished download; copy the file again, or, if they are text, write JSON Lines with \\u0000 for each"
)

_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_ESCAPED_CHARACTER = re.compile(r'["\\\x00-\x1f]')  # msgspec refuses these in the name of a field.


@dataclass
class PayloadBlock:
    """Consecutive records of one file."""

    payloads: list[bytes] = field(default_factory=list)
    lines: list[int] | npt.NDArray[np.int64] = field(default_factory=list)  # From 1, ascending.
    offsets: npt.NDArray[np.int64] | None = None  # In the decompressed UTF-8 stream.
    rejections: list[tuple[int, str]] = field(default_factory=list)  # Line and reason.
    fraction_read: float | None = None  # By default, the position in the file.
    read_offset: int = 0  # The stored bytes read so far, or 0 if the file is not read sequentially.


class PayloadDecoder:
    """Rows whose selected fields are top-level strings are decoded in bulk, skipping their other fields."""

    def __init__(self, paths: Sequence[str], *, is_json: bool) -> None:
        self._paths = paths
        self._is_json = is_json
        names = {f"field_{index}": path for index, path in enumerate(paths)}
        self._getters = list(map(attrgetter, names))
        decoder_type = msgspec.json.Decoder if is_json else msgspec.msgpack.Decoder
        self._decode_strings = None
        if not _ESCAPED_CHARACTER.search("".join(paths)):
            record_type = msgspec.defstruct("Record", [(name, str) for name in names], rename=names, gc=False)
            self._decode_strings = decoder_type(record_type).decode

    def _decode_columns(self, payloads: Sequence[bytes]) -> list[Iterable[str]] | None:
        if self._decode_strings is None:
            return None
        try:
            records = list(map(self._decode_strings, payloads))
        except _DECODE_ERRORS:
            return None
        return [map(get_value, records) for get_value in self._getters]

    def decode_identities(self, payloads: Sequence[bytes], normalization: Normalization) -> list[bytes]:
        """Return the bytes to tag, or raise InvalidRecordError."""
        if columns := self._decode_columns(payloads):
            return encode_columns(columns, normalization)
        return encode_identities(list(map(self.decode_row, payloads)), self._paths, normalization)

    def decode_texts(self, payloads: Sequence[bytes]) -> list[str]:
        """Return the texts to train."""
        if len(self._paths) == 1 and (columns := self._decode_columns(payloads)):
            return normalize_texts(columns[0])
        return decode_identities(self.decode_identities(payloads, Normalization.EXACT))

    def decode_row(self, payload: bytes) -> Any:
        if self._is_json:
            return decode_json(payload, "; expected one object per line")
        try:
            return msgspec.msgpack.decode(payload)
        except _DECODE_ERRORS as error:
            raise InvalidRecordError(f"a value cannot be converted ({error})") from None


def decode_json(data: bytes, syntax_hint: str = "") -> Any:
    """Return the value, or raise InvalidRecordError."""
    try:
        return msgspec.json.decode(data)
    except _DECODE_ERRORS:
        pass
    if bytes(ZERO_FILLED_LENGTH) in data:
        raise InvalidRecordError(ZERO_FILLED_REASON)
    # Unlike msgspec, json accepts NaN and Infinity, which json.dumps writes, and raw control characters.
    try:
        return json.loads(data.decode().lstrip(BYTE_ORDER_MARK), strict=False, parse_int=_parse_integer)
    except json.JSONDecodeError as error:
        if error.doc.startswith(BYTE_ORDER_MARK, error.pos):
            syntax_hint = f": {describe_inner_mark(None)}"
        raise InvalidRecordError(
            f"invalid JSON at column {error.pos + 1} ({error.msg}){syntax_hint}"
        ) from None
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"invalid JSON ({error})") from None


def _parse_integer(digits: str) -> int | str:
    """Python refuses to convert more than 4,300 digits. Such a value must not invalidate its record."""
    try:
        return int(digits)
    except ValueError:
        return digits
