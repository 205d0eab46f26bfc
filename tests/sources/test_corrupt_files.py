"""A damaged file raises InputError, and releases no record that its checksum would have rejected."""

import functools
import gzip
import multiprocessing
import random
import threading
from concurrent.futures import ProcessPoolExecutor

import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources.compression import zstd
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import ScanProgress, SourcePosition
from bodega.client.sources.source import iter_texts, open_source
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from tests.sources.test_formats import encode_table, read_texts

COMPRESSORS = {
    "a.txt.gz": lambda data: gzip.compress(data, 1),
    "a.txt.zst": lambda data: zstd.compress(data, options={zstd.CompressionParameter.checksum_flag: 1}),
}


@pytest.mark.parametrize("name", COMPRESSORS)
def test_a_checksum_is_verified_before_the_first_record(tmp_path, name):
    data = bytearray(COMPRESSORS[name](random.Random(0).randbytes(2**21).hex("\n", 50).encode()))
    data[-6 if name.endswith("gz") else -1] ^= 1
    (tmp_path / name).write_bytes(data)
    with pytest.raises(InputError, match=r":1: .*check"):
        next(iter_texts(tmp_path / name))


def test_verification_ends_when_the_scan_is_stopped(tmp_path):
    (tmp_path / "a.txt.gz").write_bytes(gzip.compress(b"a\n")[:-1])
    source, stop = open_source(tmp_path / "a.txt.gz", SourceOptions(), Normalization.EXACT), threading.Event()
    stop.set()
    assert not list(source.iter_blocks(SourcePosition(), ScanProgress(stop=stop)))


WRITERS = {
    "arrow": pyarrow.ipc.new_file,
    "arrows": pyarrow.ipc.new_stream,
    "parquet": functools.partial(pyarrow.parquet.ParquetWriter, compression="none", store_schema=False),
}


def count_refused_bit_flips(directory, extension, mask):
    texts = pyarrow.array(["first", "second", "third"])
    table = pyarrow.table(
        {"text": texts, "kind": texts.dictionary_encode(), "parts": [["a"], [], ["b", "c"]]}
    )
    data = encode_table(WRITERS[extension], table)
    for offset, byte in enumerate(data):
        (directory / f"{offset}.{extension}").write_bytes(
            data[:offset] + bytes([byte ^ mask]) + data[offset + 1 :]
        )
    refused_count = 0
    for path in directory.iterdir():
        try:
            list(iter_texts(path))
        except InputError:
            refused_count += 1
    return refused_count


@pytest.mark.parametrize("mask", [4, 8])
@pytest.mark.parametrize("extension", WRITERS)
def test_no_flipped_bit_in_a_columnar_file_crashes_the_process(tmp_path, extension, mask):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        assert executor.submit(count_refused_bit_flips, tmp_path, extension, mask).result() > 100


def test_arrow_text_that_is_not_utf8_can_be_skipped(tmp_path):
    table = pyarrow.table({"text": pyarrow.array([b"a", b"\xe9"]).view(pyarrow.string())})
    data = encode_table(pyarrow.ipc.new_file, table)
    assert read_texts(tmp_path / "a.arrow", data, skip_invalid=True) == ["a"]


LATIN_TEXTS = pyarrow.array([b"x", b"\xe9"]).view(pyarrow.string())
DATES_WITH_TIMES = pyarrow.array([0, 1_700_000_000_123]).view(pyarrow.date64())


@pytest.mark.parametrize(
    ("column", "expected_texts"),
    [
        (pyarrow.ListArray.from_arrays([0, 1, 2], LATIN_TEXTS), ["a"]),
        (pyarrow.DictionaryArray.from_arrays([0, 1], LATIN_TEXTS), ["a"]),
        (pyarrow.array([b"x", b"\xe9"], pyarrow.binary_view()).view(pyarrow.string_view()), ["a"]),
        (pyarrow.StructArray.from_arrays([DATES_WITH_TIMES], ["day"]), ["a", "b"]),
        (pyarrow.array([1, 12345], pyarrow.decimal128(9, 0)).view(pyarrow.decimal128(3, 0)), ["a", "b"]),
    ],
)
def test_an_invalid_arrow_value_is_not_a_corrupt_file(tmp_path, column, expected_texts):
    data = encode_table(pyarrow.ipc.new_stream, pyarrow.table({"text": ["a", "b"], "other": column}))
    assert read_texts(tmp_path / "a.arrows", data, skip_invalid=True) == expected_texts
