"""Finds the passages of an excerpt whose tags depend on text outside it."""

import numpy as np
import numpy.typing as npt

from bodega.client.passages.corpus import PassageCorpus
from bodega.client.passages.splitting import split_documents

EDGE_NOTICE = (
    "A sentence matches only where another document also starts and ends a sentence with it; an edited "
    "sentence, or a part of a longer one, does not."
)

# No document has these private-use letters, so an identity that includes one of them differs.
_PREFIX, _SUFFIX = ("\ue000" * 60 + ".\n\n").encode(), (" " + "\ue001" * 60 + ".").encode()
_READ_PASSAGE_COUNT = 2**16


def find_edge_passages(document: bytes, identities: list[bytes]) -> list[bool]:
    """Return for each passage whether it gets another identity between two other sentences."""
    embedded_identities = set(split_documents([_PREFIX + document + _SUFFIX]).identities)
    return [identity not in embedded_identities for identity in identities]


def list_edge_indexes(corpus: PassageCorpus) -> npt.NDArray[np.intp]:
    """Return the indexes of those passages in a tagged corpus. Blocks."""
    is_edge = bytearray()
    while len(is_edge) < (passage_count := corpus.documents.passage_count):
        indexes = np.arange(len(is_edge), min(len(is_edge) + _READ_PASSAGE_COUNT, passage_count))
        for document in corpus.iter_split_documents(corpus.documents.find_documents(indexes)):
            is_edge.extend(find_edge_passages(document.text, document.identities))
    return np.flatnonzero(np.frombuffer(is_edge, np.bool_))
