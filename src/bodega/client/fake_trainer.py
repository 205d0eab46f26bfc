"""A model whose final value proves which records were trained, without trusting the registry.

Each record adds one secret-seeded integer vector, so under sum aggregation the model equals the sum over
the distinct records exactly (modulo 2**64) if and only if each was trained once.
"""

import hashlib
import itertools
from collections.abc import Iterable

import numpy as np

from bodega.protocol.tensors import Tensors
from bodega.tagging.normalization import normalize_text

FAKE_TENSOR_NAME = "record_sum"
# The simulator's F64 model may also have this F32 tensor, which is large enough for the lossy encodings.
TILED_TENSOR_NAME = "tiled_record_sum"
FAKE_TENSOR_LENGTH = 128
FLOAT_DELTA_SCALE = 2.0**-40  # For an F64 model. It is exact, and keeps deltas below the limit on outliers.

_CHUNK_RECORD_COUNT = 1024
_HASH_WORD_COUNT = 8


def create_fake_model() -> Tensors:
    return {FAKE_TENSOR_NAME: np.zeros(FAKE_TENSOR_LENGTH, np.int64)}


def compute_fake_delta(seed: bytes, texts: Iterable[str]) -> Tensors:
    """Return the sum of the vectors of `texts` after NFC. A repeated text counts each time."""
    keyed_hash = hashlib.blake2b(key=hashlib.blake2b(seed).digest())
    # Each word of a record's keyed hash is expanded to 16 elements by an odd multiplier and a shift.
    multipliers = np.frombuffer(hashlib.shake_256(seed).digest(8 * FAKE_TENSOR_LENGTH), "<u8") | np.uint64(1)
    multipliers = multipliers.reshape(-1, _HASH_WORD_COUNT)
    total = np.zeros(multipliers.shape, np.uint64)
    text_iterator = iter(texts)
    while chunk := list(itertools.islice(text_iterator, _CHUNK_RECORD_COUNT)):
        digests = []
        for text in chunk:
            record_hash = keyed_hash.copy()
            record_hash.update(normalize_text(text).encode())
            digests.append(record_hash.digest())
        words = np.frombuffer(b"".join(digests), "<u8").reshape(-1, 1, _HASH_WORD_COUNT)
        total += ((words * multipliers) >> np.uint64(40)).sum(axis=0)
    return {FAKE_TENSOR_NAME: total.reshape(-1).astype(np.int64)}
