"""Builds a segment's row from its document's, without the fields that would bring the cut text back."""

import functools
import itertools
from collections.abc import Mapping
from typing import Any

from bodega.client.passages.splitting import split_documents
from bodega.client.sources.identity import select_values
from bodega.tagging.normalization import normalize_text

# A longer string is emptied whenever text is cut, since searching for its parts would take quadratic time.
MAX_SEARCHED_LENGTH = 1024
# A string is searched in windows of folded bytes, which finds every overlap of their sum or more.
_WINDOW_BYTES, _WINDOW_STEP_BYTES = 24, 8
_OMITTED = object()


class DocumentRow:
    """`identities` are those of the document's passages."""

    def __init__(self, row: Mapping[str, Any], text_path: str, identities: list[bytes]) -> None:
        self._row, self._text_path, self._identities = row, text_path, identities
        self._text_value = select_values(row, [text_path])[0]
        self._overlaps: dict[str, tuple[int, int]] = {}

    def create_segment_row(self, text: str, passages: range) -> dict[str, Any]:
        """Lists of numbers, arrays and bytes are left out of every row, so that rows have equal keys."""
        is_text_placed = False

        def convert_value(value: Any) -> Any:
            nonlocal is_text_placed
            if value is self._text_value:
                is_text_placed = True
                return text
            if isinstance(value, str):
                return "" if self._has_cut_text(value, passages) else value
            if isinstance(value, Mapping):
                members = ((name, convert_value(member)) for name, member in value.items())
                return {name: member for name, member in members if member is not _OMITTED}
            if isinstance(value, list | tuple) and all(isinstance(element, str) for element in value):
                return [] if self._has_cut_text(" ".join(value), passages) else value
            is_sequence = isinstance(value, list | tuple | set | bytes | bytearray | memoryview)
            return _OMITTED if is_sequence or getattr(value, "ndim", 0) > 0 else value

        row: dict[str, Any] = convert_value(self._row)
        return row if is_text_placed else row | {self._text_path: text}

    def _has_cut_text(self, value: str, passages: range) -> bool:
        if len(passages) == len(self._identities):
            return False
        if len(value) > MAX_SEARCHED_LENGTH:
            return True
        if value not in self._overlaps:
            self._overlaps[value] = self._find_overlap(value)
        start, end = self._overlaps[value]
        offsets = self._folded_document[1]
        return start < end and (start < offsets[passages.start] or end > offsets[passages.stop])

    def _find_overlap(self, value: str) -> tuple[int, int]:
        """Return the smallest range of the folded document that has every match of a window of `value`."""
        document = self._folded_document[0]
        folded = b"".join(
            _list_own_texts(split_documents([normalize_text(value).encode(errors="replace")])[2])
        )
        start, end = len(document), 0
        for offset in range(0, len(folded) - _WINDOW_BYTES + 1, _WINDOW_STEP_BYTES):
            window = folded[offset : offset + _WINDOW_BYTES]
            if (index := document.find(window)) >= 0:
                start, end = min(start, index), max(end, document.rfind(window) + _WINDOW_BYTES)
        return start, end

    @functools.cached_property
    def _folded_document(self) -> tuple[bytes, list[int]]:
        """The folded text, and the offset of each passage in it."""
        texts = _list_own_texts(self._identities)
        return b"".join(texts), [0, *itertools.accumulate(map(len, texts))]


def _list_own_texts(identities: list[bytes]) -> list[bytes]:
    """Remove the context from the identities of short passages."""
    return [parts[len(parts) // 2] for parts in (identity.split(b"\x1f") for identity in identities)]
