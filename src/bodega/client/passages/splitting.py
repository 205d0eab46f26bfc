"""Splits documents into passages. docs/protocol.md specifies the rules, which never change in a run."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from bodega.client.passages.characters import load_character_table
from bodega.tagging.normalization import normalize_text


class SplitDocuments(NamedTuple):
    passage_counts: npt.NDArray[np.int64]  # At least 1 per document.
    offsets: npt.NDArray[np.int32]  # Of each passage's first byte in its document.
    identities: list[bytes]  # What is tagged.


class Passage(NamedTuple):
    text: str
    identity: bytes


def split_documents(documents: Sequence[bytes]) -> SplitDocuments:
    """Each document must be valid UTF-8 in NFC. This releases the GIL."""
    from bodega.client.passages import identities  # It loads Numba, which a run of records does not need.

    document_ends = np.cumsum(np.fromiter(map(len, documents), np.int64, len(documents)))
    text = np.frombuffer(b"".join(documents), np.uint8)
    passage_counts, offsets, output = identities.split_documents(text, document_ends, *load_character_table())
    terminator = bytes([identities.IDENTITY_TERMINATOR])
    return SplitDocuments(passage_counts, offsets, output.tobytes().split(terminator)[:-1])


def split_text(text: str) -> list[Passage]:
    """Return the passages of one document. Their texts, concatenated, are `text` in NFC."""
    document = normalize_text(text).encode()
    _, offsets, identities = split_documents([document])
    starts = offsets.tolist()
    return [
        Passage(document[start:end].decode(), identity)
        for start, end, identity in zip(starts, [*starts[1:], len(document)], identities, strict=True)
    ]
