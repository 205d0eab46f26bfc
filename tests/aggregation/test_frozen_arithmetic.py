"""A replay must give the bits that an earlier release has published, on any processor."""

import hashlib

import msgspec
import numpy as np

from bodega.aggregation.folding import UpdateAccumulator
from bodega.aggregation.replay import compute_split_version
from bodega.aggregation.round_state import StoredState, join_state
from bodega.protocol.model.quantization import QuantizedRange
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, ROTATED_DTYPES
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.tensors import get_dtype
from tests.aggregation.test_folding import create_rounds

BLOCK_COUNT = 32
ELEMENT_COUNT = BLOCK_COUNT * ROTATED_BLOCK_ELEMENTS
DTYPE_NAMES = ("F32", "BF16", "F16", "F64", "I32")
# Cluster version 6. Other bits need a new cluster version, and a second digest here.
EXPECTED_DIGEST = "973be38691d0f94083c4a7a5ead7454d2f5aa038c07648e7a4362dab6ce96b42"


def create_bytes(label, byte_count):
    return hashlib.shake_128(label.encode()).digest(byte_count)


def create_values(label, dtype_name):
    integers = np.frombuffer(create_bytes(label, 2 * ELEMENT_COUNT), "<i2")
    return (integers if dtype_name == "I32" else integers / 30_011).astype(get_dtype(dtype_name))


def create_delta(number, name):
    """Updates are exact, rotated and sampled in turn."""
    if number % 3 == 0 or name == "I32":
        return create_values(f"{number} {name}", name)
    sampling = UNSAMPLED if number % 3 == 1 else Sampling(4, number % 4)
    blocks = np.zeros(BLOCK_COUNT // sampling.divisor, ROTATED_DTYPES[2])
    blocks["scale"] = 1e-4
    blocks["planes"].flat = list(create_bytes(f"{number} {name}", blocks["planes"].size))
    return QuantizedRange(blocks, 0, ELEMENT_COUNT, create_bytes(str(number), 8), sampling)


def test_the_versions_of_fixed_updates_keep_their_bits():
    model = {name: create_values(name, name) for name in DTYPE_NAMES}
    stored, hasher = StoredState({}, {}), hashlib.sha256()
    weights = [
        msgspec.structs.replace(weight, lookahead_factor=1 - weight.round_progress)
        for weight in create_rounds([0.125] * 8, round_count=3)
    ]
    for start in range(0, len(weights), 3):
        accumulator = UpdateAccumulator(model, join_state(stored))
        for number, weight in enumerate(version_weights := weights[start : start + 3], start):
            accumulator.add_update({name: create_delta(number, name) for name in DTYPE_NAMES}, weight)
        ends_round = any(weight.ends_round for weight in version_weights)
        model, stored = compute_split_version(accumulator, None if ends_round else stored)
        for name in DTYPE_NAMES:
            hasher.update(model[name].tobytes())
    assert hasher.hexdigest() == EXPECTED_DIGEST
