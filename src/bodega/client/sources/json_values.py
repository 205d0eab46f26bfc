"""JSON that is not divided by lines: arrays of objects, or indented objects, one after another.

A record's line is its position among them. The standard library's decoder finds where each one ends, in
bytes read as Latin-1 so that its indexes are byte offsets. Memory is bounded by the longest record.
"""

import codecs
import json
import re
from collections.abc import Callable, Iterator

import numpy as np

from bodega.client.sources.identity import InvalidRecordError
from bodega.client.sources.payloads import (
    BLOCK_BYTES,
    MAX_RECORD_BYTES,
    OVERSIZED_REASON,
    PayloadBlock,
    decode_json,
)
from bodega.client.sources.streams import InvalidFileError

# An array that starts with an object or a line break, or an object whose first line has no member.
VALUES_START = re.compile(rb"(?:\xef\xbb\xbf)*\s*(?:\[[ \t]*[{\]\r\n]|\{[ \t]*[\r\n]\s*\")")

_PARTIAL_TOKEN = re.compile(r"[-+.\w\\]*")
_skip_white_space = re.compile(r"[ \t\r\n]*(?:\xef\xbb\xbf[ \t\r\n]*)*").match  # And byte-order marks.
_decode_value = json.JSONDecoder(strict=False, parse_int=len).raw_decode  # `int` refuses long numbers.
_SPEAKERS = ("assistant", "bot", "gpt", "human", "model", "system", "tool", "user")
_CONVERSATIONS_REASON = (
    "the file has several arrays of messages, and each message would be a record; write each conversation as "
    'an object such as {"messages": [...]}, or, if each message is a record, write one per line'
)


class _Scanner:
    def __init__(self, data: bytes, read_bytes: Callable[[int], bytes]) -> None:
        self._read_bytes = read_bytes
        self._text = data.decode("latin-1")
        self._index = 0
        self._text_offset = 0  # Of `_text` in the stream.
        self.is_truncated = False  # The stream has ended inside a value.

    def _read_more(self) -> bool:
        rest = self._text[self._index :]
        data = self._read_bytes(max(BLOCK_BYTES, len(rest)))
        self._text, self._text_offset = rest + data.decode("latin-1"), self._text_offset + self._index
        self._index = 0
        return bool(data)

    def peek_character(self) -> str:
        """Move to the next character that is not white space. Return "" at the end."""
        while True:
            self._index = _skip_white_space(self._text, self._index).end()  # type: ignore[union-attr]
            if self._index + len(codecs.BOM_UTF8) <= len(self._text) or not self._read_more():
                return self._text[self._index : self._index + 1]

    def skip_character(self, expected: str) -> bool:
        is_found = self.peek_character() == expected
        self._index += is_found
        return is_found

    def read_value(self, line: int) -> tuple[int, bytes]:
        """Return the next value's offset and bytes."""
        self.peek_character()
        has_more = True
        while True:
            try:
                end = _decode_value(self._text, self._index)[1]
                # The end of the buffer may have cut a number after its digits, "." or "e+".
                if end + 2 < len(self._text) or not has_more:
                    start, self._index = self._index, end
                    return self._text_offset + start, self._text[start:end].encode("latin-1")
            except (json.JSONDecodeError, RecursionError) as error:
                reason = f"invalid JSON in record {line} ({getattr(error, 'msg', error)})"
                if not has_more:
                    self.is_truncated = isinstance(error, json.JSONDecodeError) and _is_at_end(error)
                    raise InvalidFileError(line, reason) from None
                if len(self._text) - self._index > MAX_RECORD_BYTES:
                    raise InvalidFileError(line, f"{reason}, or {OVERSIZED_REASON}") from None
            has_more = self._read_more()


def _is_at_end(error: json.JSONDecodeError) -> bool:
    """Whether the error is in the last token, so that more bytes could resolve it."""
    return error.msg.startswith("Unterminated string") or bool(_PARTIAL_TOKEN.fullmatch(error.doc, error.pos))


def _is_message(payload: bytes) -> bool:
    try:
        value = decode_json(payload)
    except InvalidRecordError:
        return False  # It is reported with the other invalid records.
    return isinstance(value, dict) and str(value.get("role", value.get("from"))).lower() in _SPEAKERS


def read_json_values(
    data: bytes, read_bytes: Callable[[int], bytes], has_grown: Callable[[], bool]
) -> Iterator[PayloadBlock]:
    """`data` is the start of the UTF-8 stream, and matches VALUES_START."""
    scanner = _Scanner(data, read_bytes)
    is_array = scanner.skip_character("[")
    payloads: list[bytes] = []
    offsets: list[int] = []
    line = array_start_line = 0
    last_payload = b""

    def create_block() -> PayloadBlock:
        lines = np.arange(line - len(payloads) + 1, line + 1, dtype=np.int64)
        return PayloadBlock(payloads, lines, np.array(offsets, np.int64))

    while True:
        if scanner.skip_character("]" if is_array else ""):
            if not scanner.skip_character("["):
                break
            if not array_start_line and _is_message(last_payload):
                raise InvalidFileError(1, _CONVERSATIONS_REASON)
            array_start_line = line
            continue
        if is_array and line > array_start_line and not scanner.skip_character(","):
            if not scanner.peek_character() and has_grown():
                break
            raise InvalidFileError(line + 1, f"invalid JSON: expected ',' or ']' after record {line}")
        try:
            offset, payload = scanner.read_value(line + 1)
        except InvalidFileError:
            if scanner.is_truncated and has_grown():
                break
            raise
        line += 1
        payloads.append(last_payload := payload)
        offsets.append(offset)
        if offset + len(payload) - offsets[0] >= BLOCK_BYTES:
            yield create_block()
            payloads, offsets = [], []
    if is_array and not scanner.is_truncated and scanner.peek_character():
        raise InvalidFileError(
            line + 1, "data follows the JSON array; expected only arrays, or one object per line"
        )
    yield create_block()
