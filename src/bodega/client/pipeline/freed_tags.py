"""The unasked part of the cold queue: finds the queued records whose holder's session has expired."""

from collections.abc import Callable

import numpy as np
import numpy.typing as npt

from bodega.client.pipeline.record_queue import Entries
from bodega.protocol.tags import FINGERPRINT_DTYPE, compute_fingerprints

_PREFIX_BITS = 21


def create_fingerprint_matcher(data: bytes | bytearray) -> Callable[[Entries], npt.NDArray[np.bool_]]:
    """Return a function that tells which entries have one of the fingerprints, of which there are some."""
    fingerprints = np.sort(np.frombuffer(data, FINGERPRINT_DTYPE))
    prefix_shift = 8 * FINGERPRINT_DTYPE.itemsize - _PREFIX_BITS
    has_prefix = np.zeros(2**_PREFIX_BITS, np.bool_)  # Spares most entries the binary search.
    has_prefix[fingerprints >> prefix_shift] = True

    def match_entries(entries: Entries) -> npt.NDArray[np.bool_]:
        values = compute_fingerprints(entries["tag"])
        is_match = has_prefix.take(values >> prefix_shift)
        candidates = values[is_match]
        is_match[is_match.nonzero()] = (
            fingerprints.take(fingerprints.searchsorted(candidates), mode="clip") == candidates
        )
        return is_match

    return match_entries
