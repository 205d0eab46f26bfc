"""Encoding only a sample, in pieces, must give the bytes of a sample of the whole encoding."""

import numpy as np
import pytest

from bodega.client.models import spool
from bodega.client.models.model import PIECE_ELEMENTS, Model
from bodega.client.training.tensor_rotation import rotate_tensors
from bodega.codec.deltas import rotate_delta
from bodega.codec.sampling import list_sampled_indexes, sample_blocks
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.sampled_blocks import UNSAMPLED, Sampling
from bodega.protocol.tensors import encode_tensors, get_dtype
from bodega.runtime import parallel

SIZES = {"small": 9000, "medium": 50_001, "large": 4 * PIECE_ELEMENTS + 300}


def create_tensors(seed, dtype_name="F32"):
    random = np.random.default_rng(seed)
    return {
        name: random.standard_normal(size, np.float32).astype(get_dtype(dtype_name))
        for name, size in SIZES.items()
    }


@pytest.mark.parametrize("sampling", [UNSAMPLED, Sampling(2, 1), Sampling(32, 7)])
@pytest.mark.parametrize("dtype_name", ["F32", "BF16"])
def test_pieces_equal_the_whole_encoding(sampling, dtype_name, tmp_path, monkeypatch):
    monkeypatch.setattr(parallel, "_MIN_BYTES_PER_THREAD", 2**20)
    monkeypatch.setattr(spool, "_MAX_UPDATE_MEMORY_BYTES", 2**19)
    weights, initial = create_tensors(0, dtype_name), create_tensors(1, dtype_name)
    base = Model(ModelVersion(0, b"", 0), memoryview(encode_tensors(initial)))
    blocks = rotate_tensors(weights, dict.fromkeys(SIZES, 2), b"seed", base, sampling, tmp_path)
    for name, values in weights.items():
        expected = sample_blocks(name, rotate_delta(name, values, 2, b"seed", initial[name]), sampling)
        assert blocks[name].tobytes() == expected.tobytes(), name


@pytest.mark.parametrize("name", SIZES)
@pytest.mark.parametrize(("value", "is_valid"), [(np.nan, False), (-np.inf, False), (1e25, True)])
def test_a_value_that_is_not_finite_invalidates_a_sample_that_omits_it(name, value, is_valid):
    delta, sampling = create_tensors(0), Sampling(32, 0)
    block_index = (list_sampled_indexes(name, 32, sampling)[0] + 1) % 32
    delta[name][256 * block_index] = value
    blocks = rotate_tensors(delta, {name: 2}, b"seed", None, sampling, None)
    assert np.isfinite(blocks[name]["scale"]).all() == is_valid
