"""Models with many bytes or many tensors."""

import mmap

import numpy as np
import psutil
import pytest
from safetensors.numpy import save_file

from bodega.client.models.model_files import map_file
from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.codec.trimmed_norm import estimate_trimmed_norm
from bodega.protocol.digests import hash_blob
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.stores import buffers
from bodega.protocol.tensors import encode_header


@pytest.fixture(autouse=True)
def unmap_pages_early(monkeypatch):
    monkeypatch.setattr(buffers, "_MAX_MAPPED_BYTES", 2**20)


def test_a_pass_over_a_mapped_model_leaves_little_of_it_resident(tmp_path):
    with (path := tmp_path / "model.safetensors").open("wb") as file:
        file.truncate(file.write(encode_header({"weights": TensorSpec("F32", [2**23])})) + 2**25)
    model = load_initial_model(path)
    assert hash_blob(model.data) == hash_blob(path.read_bytes())
    [mapping] = [item for item in psutil.Process().memory_maps() if item.path == str(path)]
    assert mapping.rss < 2**23


def test_a_pass_keeps_the_changes_to_a_private_mapping():
    values = np.frombuffer(mmap.mmap(-1, 2**22, mmap.MAP_PRIVATE), np.uint8)
    values[:] = 1
    assert hash_blob(values.data) == hash_blob(b"\x01" * 2**22)
    assert values.all()


def test_a_large_schema_is_compressed(tmp_path):
    tensors = {f"layers.{index}": np.ones(index % 7 + 1, np.float32) for index in range(1025)}
    save_file(tensors, path := tmp_path / "model.safetensors")
    options = ClusterOptions(node_count=1, model_path=path)
    cluster = initialize_cluster(tmp_path / "cluster", options)
    assert "layers.1024" not in cluster.config_path.read_text()
    shapes = {name: tuple(spec.shape) for name, spec in cluster.read_config().plan.model_schema.items()}
    assert shapes == {name: tensor.shape for name, tensor in tensors.items()}


def test_sampling_the_norm_of_a_mapped_model_leaves_little_of_it_resident(tmp_path):
    (path := tmp_path / "model").write_bytes(bytes(2**25))
    tensors = list(np.frombuffer(map_file(path), np.float32).reshape(8, -1))
    assert estimate_trimmed_norm(tensors) == 0
    (mapping,) = (mapping for mapping in psutil.Process().memory_maps() if mapping.path == str(path))
    assert mapping.rss < 2**23
