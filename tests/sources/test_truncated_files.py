"""Truncations that leave no partial structure."""

import gzip
import subprocess

import pytest

from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.test_formats import read_texts
from tests.sources.test_saved_files import encode_arrow


@pytest.mark.parametrize("source_format", [None, "arrow"])
def test_a_stream_is_refused_until_it_has_its_end_marker(tmp_path, source_format):
    path, data = tmp_path / "a.arrow", encode_arrow("a") + encode_arrow("b")[:-8]
    with pytest.raises(InputError, match="no end marker") as refusal:
        read_texts(path, data, format=source_format)
    command = str(refusal.value).rpartition(": ")[2].replace("FILE", path.name)
    subprocess.run(["sh", "-c", command], cwd=tmp_path, check=True)
    assert list(iter_texts(path)) == ["a", "b"]


@pytest.mark.parametrize("extension", ["gz", "zst", "bz2", "xz"])
def test_a_compressed_file_of_no_bytes_is_truncated(tmp_path, extension):
    (tmp_path / "a.txt").write_text("a")
    (tmp_path / "b.txt.gz").write_bytes(gzip.compress(b""))
    assert list(iter_texts(tmp_path)) == ["a"]
    (tmp_path / f"c.txt.{extension}").touch()
    with pytest.raises(InputError, match=f"{extension}:1: cannot read"):
        list(iter_texts(tmp_path))
