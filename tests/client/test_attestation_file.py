"""The comparison of a model file with a version's digest."""

import numpy as np
import pytest

from bodega.client.attestation_file import _has_model
from bodega.protocol.digests import hash_blob
from bodega.protocol.model.slices import MIN_SLICE_BYTES
from bodega.protocol.tensors import encode_tensors


@pytest.mark.parametrize("is_sliced", [True, False])
def test_large_export_with_metadata_matches_only_its_own_digest(tmp_path, is_sliced):
    tensors = {"weight": np.arange(MIN_SLICE_BYTES // 4 + 5, dtype=np.float32)}
    stored_file, path = encode_tensors(tensors), tmp_path / "model.safetensors"
    slice_digests = hash_blob(stored_file[:-20]) + hash_blob(stored_file[-20:])
    digest = hash_blob(slice_digests if is_sliced else stored_file)
    path.write_bytes(encode_tensors(tensors, {"format": "pt"}))
    assert _has_model(path, digest)
    tensors["weight"][-1] += 1
    path.write_bytes(encode_tensors(tensors))
    assert not _has_model(path, digest)
