"""Truncations that leave no partial structure."""

import gzip

import pytest

from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.test_formats import read_texts
from tests.sources.test_saved_files import encode_arrow


def test_a_stream_without_its_end_marker_needs_a_declared_format(tmp_path):
    data = encode_arrow("a") + encode_arrow("b")[:-8]
    with pytest.raises(InputError, match=r"no end marker.*--format arrow"):
        read_texts(tmp_path / "a.arrow", data)
    assert read_texts(tmp_path / "a.arrow", data, format="arrow") == ["a", "b"]


@pytest.mark.parametrize("extension", ["gz", "zst", "bz2", "xz"])
def test_a_compressed_file_of_no_bytes_is_truncated(tmp_path, extension):
    (tmp_path / "a.txt").write_text("a")
    (tmp_path / "b.txt.gz").write_bytes(gzip.compress(b""))
    assert list(iter_texts(tmp_path)) == ["a"]
    (tmp_path / f"c.txt.{extension}").touch()
    with pytest.raises(InputError, match=f"{extension}:1: cannot read"):
        list(iter_texts(tmp_path))
