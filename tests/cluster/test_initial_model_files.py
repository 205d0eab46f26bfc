import json

import numpy as np
import pytest
import safetensors.numpy

from bodega.cluster.planning.initial_model import load_initial_model
from bodega.protocol.errors import InputError
from bodega.protocol.limits import MAX_MODEL_BYTES
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import encode_header

TENSORS = {"a": np.arange(3, dtype=np.float16), "b": np.ones((2, 2), np.float32), "c": np.array([7])}
FIRST, SECOND = (f"model-0000{number}-of-00002.safetensors" for number in (1, 2))
INDEX = "model.safetensors.index.json"


def write_shards(directory, weight_map=None):
    safetensors.numpy.save_file({"a": TENSORS["a"]}, directory / FIRST)
    safetensors.numpy.save_file({name: TENSORS[name] for name in "bc"}, directory / SECOND)
    index = {
        "metadata": {"total_size": 30},
        "weight_map": weight_map or {"a": FIRST, "b": SECOND, "c": SECOND},
    }
    (directory / INDEX).write_text(json.dumps(index))


@pytest.mark.parametrize("name", [".", INDEX])
def test_shards_become_one_file(tmp_path, name):
    write_shards(tmp_path)
    tensors = safetensors.numpy.load(bytes(load_initial_model(tmp_path / name).data))
    np.testing.assert_equal(tensors, TENSORS)


@pytest.mark.parametrize(
    ("name", "weight_map", "message"),
    [
        (FIRST, None, "one shard of several"),
        (INDEX, {"a": "absent.safetensors"}, "No such file.*absent.safetensors"),
        (INDEX, {"a": FIRST, "d": FIRST}, "lacks 'd'"),
        (INDEX, {"a": FIRST, "b": SECOND}, "has 'c', but the index does not"),
        (INDEX, {"a": INDEX}, "not safetensors"),
        (INDEX, {"a": 1}, "not an index"),
    ],
)
def test_incomplete_model_is_refused(tmp_path, name, weight_map, message):
    write_shards(tmp_path, weight_map)
    with pytest.raises(InputError, match=message):
        load_initial_model(tmp_path / name)


def test_single_file_takes_precedence_over_shards_as_in_transformers(tmp_path, caplog):
    write_shards(tmp_path)
    safetensors.numpy.save_file({"single": np.zeros(1)}, tmp_path / "model.safetensors")
    assert list(load_initial_model(tmp_path).schema) == ["single"]
    assert "also has shards" in caplog.text


def test_model_past_the_limit_is_refused_without_being_read(tmp_path):
    header = encode_header({"weights": TensorSpec("U8", [MAX_MODEL_BYTES + 1])})
    with (tmp_path / "model.safetensors").open("wb") as file:
        file.write(header)
        file.truncate(len(header) + MAX_MODEL_BYTES + 1)  # Sparse.
    with pytest.raises(InputError, match=f"the limit is {MAX_MODEL_BYTES}"):
        load_initial_model(tmp_path)
