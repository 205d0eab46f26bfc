import os

import numpy as np
import pytest

from bodega.client.models.model_files import choose_output_file, write_exported_model
from bodega.cluster.planning.initial_model import load_initial_model
from bodega.protocol.tensors import encode_tensors
from bodega.runtime.temporary_files import open_output_file


def test_overlapping_writers_each_publish_a_whole_file(tmp_path):
    path = tmp_path / "model"
    with open_output_file(path) as first:
        os.write(first, b"first ")
        with open_output_file(path) as second:
            os.write(second, b"the second writer")
        assert path.read_bytes() == b"the second writer"
        with pytest.raises(TimeoutError), open_output_file(path):
            raise TimeoutError
        os.write(first, b"writer")
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"first writer"]


TENSORS = {"weight": np.ones(3, np.float32)}


def export_model(path):
    write_exported_model(choose_output_file(path, {}), TENSORS, {})


def test_export_replaces_a_symbolic_link_and_leaves_its_target(tmp_path):
    (target := tmp_path / "blob").write_bytes(data := encode_tensors({"base": np.zeros(2, np.float32)}))
    (link := tmp_path / "model.safetensors").symlink_to(target)
    export_model(link)
    assert target.read_bytes() == data
    assert load_initial_model(link).schema.keys() == TENSORS.keys()


def test_export_follows_the_umask_and_keeps_an_existing_mode(tmp_path):
    path, original_umask = tmp_path / "model", os.umask(0o027)
    try:
        export_model(path)
        assert path.stat().st_mode & 0o777 == 0o640
        for mode in (0o664, 0o600):
            path.chmod(mode)
            export_model(path)
            assert path.stat().st_mode & 0o777 == mode
        path.chmod(0o644)
        with open_output_file(path):
            pass
        assert path.stat().st_mode & 0o777 == 0o600
    finally:
        os.umask(original_umask)


@pytest.mark.parametrize("metadata", [{"buffers": "none"}, {"rotation_seed": "42 degrees"}])
def test_model_may_have_the_metadata_keys_of_an_update(tmp_path, metadata):
    (path := tmp_path / "model").write_bytes(encode_tensors(TENSORS, metadata))
    assert load_initial_model(path).schema.keys() == TENSORS.keys()
    assert choose_output_file(path, {}) == path
