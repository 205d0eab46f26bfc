import os

import pytest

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
