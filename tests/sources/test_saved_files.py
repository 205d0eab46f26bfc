"""Files and directories as other programs write them are read right, or refused with the cause."""

import bz2
import gzip
import io
import json
import lzma
import random
import tarfile
from contextlib import closing

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources import columnar, json_lines, json_values
from bodega.client.sources.compression import zstd
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import BLOCK_BYTES
from bodega.client.sources.sequence_source import Texts
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.corpus_support import FakeTagger, check_corpus, collect_tags, open_corpus
from tests.sources.test_formats import encode_table, read_texts

POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"0" * 64 + b"\nsize 9\n"


def encode_parquet(*texts, **options):
    table = pyarrow.table({"text": texts})
    return encode_table(lambda sink, schema: pyarrow.parquet.ParquetWriter(sink, schema, **options), table)


def encode_arrow(*texts, create_writer=pyarrow.ipc.new_stream):
    return encode_table(create_writer, pyarrow.table({"text": texts}))


def encode_tar():
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode="w") as archive:
        archive.addfile(tarfile.TarInfo("letter.txt"))
    return buffer.getvalue()


def compress_with_long_window(data):
    compressor = zstd.ZstdCompressor(options={zstd.CompressionParameter.window_log: 30})
    return compressor.compress(data) + compressor.flush()


def write_tree(directory, files):
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(
            content if isinstance(content, bytes) else json.dumps(content).encode()
        )


@pytest.mark.parametrize(
    ("name", "data", "options"),
    [
        ("a.json", b'\xef\xbb\xbf [{"text":"a"},\r\n{"n":NaN,"text":"b"}]\r\n', {}),
        ("a.json", '[\n{"text":"a"},{"text":"b"}]'.encode("utf-16"), {"encoding": "utf-16"}),
        ("a.json", b'{\n  "text": "a"\n}\n{\n  "text": "b"\n}\n', {}),
        ("a.json", b'[{"text":"a"},null,{"text":"x","n":"\xe9"},{"text":"b"}]', {"skip_invalid": True}),
        ("a.jsonl", b'{"text":"a","n":' + b"9" * 5000 + b',"x":NaN}\n{"text":"b"}', {}),
        ("a.json.gz", gzip.compress(b'[{"text":"a"},{"text":"b"}]'), {}),
        ("a.txt.bz2", bz2.compress(b"a\n") + bz2.compress(b"b\n"), {}),
        ("a.csv.xz", lzma.compress(b"text\na\n") + bytes(8) + lzma.compress(b"b\n") + bytes(4), {}),
        ("a.txt.zst", compress_with_long_window(b"a\nb\n"), {}),
        ("a.txt", "a\nb".encode("utf-16-be"), {"encoding": "utf-16-be"}),
        ("a.txt", b"n\ttext\n1\ta\n2\tb\n", {"format": "tsv"}),
        ("a.parquet", encode_parquet(b"a", b"b"), {}),
        ("a.arrows", encode_arrow("a") + encode_arrow(b"b"), {}),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else repr(value)[:24],
)
def test_file_is_read(tmp_path, name, data, options):
    (tmp_path / name).write_bytes(data)
    with closing(open_corpus(tmp_path / name, tmp_path / "state", **options)) as corpus:
        check_corpus(corpus, ["a", "b"])
        assert len(corpus.read_records(np.arange(2)).rows) == 2


@pytest.mark.parametrize(
    ("name", "data", "options", "message"),
    [
        ("a.json", b'[{"text":"a"},{"text":"b"}', {}, "expected ',' or ']' after record 2"),
        ("a.json", b'[{"text":"a"},{"text":"b', {}, "invalid JSON in record 2"),
        ("a.json", b'[{"text": "a"}]{"text": "b"}', {}, "data follows the JSON array"),
        (
            "a.json",
            b'{\n "data": [\n{"text":"a"},\n{"text":"b"}\n]\n}',
            {},
            r"not among the fields \['data'\]",
        ),
        ("a.jsonl", b'{"text":"a"}\r{"text":"b"}\r', {}, "carriage return"),
        ("a.jsonl", b'{"body":"a"}\n{"body":"b"}\n', {}, "--text-field; the file has no valid record"),
        ("a.jsonl", '{"text":"a"}\n'.encode("utf-16-le"), {}, "NUL bytes"),
        ("a.csv", "text\na\n".encode("utf-16-be"), {}, "NUL bytes"),
        ("a.txt", "\u4e66\u9986\n".encode("utf-16-be"), {}, "NUL bytes"),
        ("a.txt", b"a\n" * 9000 + bytes(100), {}, ":9001: .*NUL bytes"),
        ("a.csv", b'id,text\n1,"a \\"b\\" c"\n', {}, "follows a backslash"),
        ("a.csv", b'id,text\n1,"a \\", b"\n', {}, "follows a backslash"),
        ("a.tsv", b'text\tn\n"Go,\t1\nhe said.\t2\nNow."\t3\n', {}, ":2: .*tsv-unquoted"),
        ("a.tsv", b'n\ttext\n1\t"Go\n2\tnow."\n' + b"3\tx\n" * 2000, {}, ":2: .*tsv-unquoted"),
        ("a.txt", b'n;"Text"\r\n1;a\r\n', {}, "--format csv"),
        ("a.txt", b"n\tsentence\n1\ta\n2\tb\n", {}, "--format tsv"),
        ("a.txt.gz", gzip.compress(b'{"text":"a"}\n'), {}, "--format jsonl"),
        ("a.txt", b"a\n", {"text_field": "body"}, "omit --text-field"),
        ("a.parquet", encode_parquet("a"), {"encoding": "cp1252"}, "omit --encoding"),
        *[(name, POINTER, {}, "Git LFS") for name in ("a.txt", "a.parquet", "a.jsonl.gz")],
        ("a.md", POINTER, {"format": "text-file"}, "Git LFS"),
        ("a.zip", b"", {"format": "text-file"}, "zip archive"),
        ("a.gz", gzip.compress(encode_tar()), {"format": "text-file"}, "tar or zip archive"),
        ("a.txt.bz2", bz2.compress(b"a\n") + b"X" + bz2.compress(b"b\n")[1:], {}, "cannot read"),
        ("a.txt.xz", lzma.compress(b"a\n")[:-4], {}, "truncated"),
        ("a.parquet", encode_parquet("a") + encode_parquet("b"), {}, "concatenated"),
        ("a.arrow", encode_arrow("a", create_writer=pyarrow.ipc.new_file) * 2, {}, "concatenated"),
        ("a.arrows", encode_arrow("a") + encode_arrow("b")[:40], {}, ":2: "),
        ("a.feather", b"FEA1" + bytes(40), {}, "version 1"),
        (
            "a.parquet",
            encode_parquet("harbour", compression="none", write_page_checksum=True).replace(b"harb", b"herb"),
            {},
            "checksum",
        ),
    ],
    ids=lambda value: "" if isinstance(value, bytes) else repr(value)[:24],
)
def test_file_is_refused_even_with_skip_invalid(tmp_path, name, data, options, message):
    with pytest.raises(InputError, match=message):
        read_texts(tmp_path / name, data, skip_invalid=True, **options)


def test_an_ambiguous_file_is_read_with_a_format_or_with_evidence(tmp_path):
    table = b'n\ttext\n1\t"Go\n2\tnow."\n'
    assert read_texts(tmp_path / "a.tsv", table, format="tsv") == ["Go\n2\tnow."]
    assert read_texts(tmp_path / "a.tsv", table, format="tsv-unquoted") == ['"Go', 'now."']
    assert read_texts(tmp_path / "a.tsv", table + b'3\t"a\nb"\n') == ["Go\n2\tnow.", "a\nb"]
    assert read_texts(tmp_path / "a.txt", b"n\ttext\n1\ta\n", format="text") == ["n\ttext", "1\ta"]
    assert read_texts(tmp_path / "a.txt", b"\tFirst, a text.\n\tThen.\n") == ["\tFirst, a text.", "\tThen."]


@pytest.mark.parametrize("block_bytes", [2, 3, 7, 64])
def test_a_json_array_may_be_cut_anywhere(tmp_path, monkeypatch, block_bytes):
    generator = random.Random(block_bytes)
    texts = ["".join(generator.choices('a\u00e9\U0001f600"\\]},\n', k=index % 9)) for index in range(200)]
    values = [value for text in texts for value in ({"text": text}, 1.5e300)]
    (tmp_path / "a.json").write_text(json.dumps(values, ensure_ascii=False), "utf-8")
    monkeypatch.setattr(json_lines, "BLOCK_BYTES", block_bytes)
    monkeypatch.setattr(json_values, "BLOCK_BYTES", block_bytes)
    with closing(open_corpus(tmp_path / "a.json", tmp_path / "state", skip_invalid=True)) as corpus:
        check_corpus(corpus, texts)
        assert corpus.invalid_record_count == len(texts)


def test_dates_at_any_depth_become_strings(tmp_path):
    time_type = pyarrow.timestamp("ns")
    event_type = pyarrow.struct([("times", pyarrow.list_(time_type)), ("day", pyarrow.date32())])
    columns = {
        "text": ["a"],
        "events": pyarrow.array([[{"times": [5], "day": 3_000_000}]], pyarrow.large_list(event_type)),
        "by_name": pyarrow.array([[("k", 5)]], pyarrow.map_(pyarrow.string(), time_type)),
        "pair": pyarrow.array([[5, None]], pyarrow.list_(time_type, 2)),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "a.parquet")
    with closing(open_corpus(tmp_path / "a.parquet", tmp_path / "state")) as corpus:
        collect_tags(corpus)
        (row,) = corpus.read_records(np.array([0])).rows
    time = "1970-01-01 00:00:00.000000005"
    assert (row["events"][0]["times"], row["by_name"], row["pair"]) == ([time], [["k", time]], [time, None])


@pytest.mark.parametrize("name", ["a.parquet", "a.arrow"])
@pytest.mark.parametrize(("text_bytes", "expected_row_count"), [(BLOCK_BYTES // 10, 9), (1, 256)])
def test_slices_are_sized_by_decoded_bytes(tmp_path, monkeypatch, name, text_bytes, expected_row_count):
    table = pyarrow.table({"text": pyarrow.DictionaryArray.from_arrays([0] * 600, ["x" * text_bytes])})
    if name == "a.parquet":
        pyarrow.parquet.write_table(table, tmp_path / name, store_schema=False)
    else:
        with pyarrow.ipc.new_file(tmp_path / name, table.schema) as writer:
            writer.write_table(table)
    row_counts, convert_rows = [], columnar._ColumnarReader._convert_rows
    monkeypatch.setattr(
        columnar._ColumnarReader,
        "_convert_rows",
        lambda reader, rows: row_counts.append(rows.num_rows) or convert_rows(reader, rows),
    )
    assert sum(len(text) == text_bytes for text in iter_texts(tmp_path / name)) == 600
    assert max(row_counts) == expected_row_count


def create_dataset(prefix, text):
    return {
        f"{prefix}state.json": {"_data_files": [{"filename": "data-00000-of-00001.arrow"}]},
        f"{prefix}dataset_info.json": {"splits": {"train": {}, "test": {}}},
        f"{prefix}data-00000-of-00001.arrow": encode_arrow(text),
        f"{prefix}data-00001-of-00002.arrow": encode_arrow("old shard"),
        f"{prefix}cache-1.arrow": encode_arrow("mapped"),
    }


JOB_OUTPUT = {
    "_year=1/part-0-tid-1-a.parquet": encode_parquet("a"),
    "_year=1/_started_1": b"",
    "_year=1/_committed_1": b"",
    "_year=1/_started_2": b"",
    "_year=1/part-0-tid-2-a.parquet": encode_parquet("aborted"),
    "_temporary/0/part-1.parquet": encode_parquet("uncommitted"),
    "_staging/part-1.parquet": encode_parquet("staged"),
}
DATASET_CACHE = {
    "dataset_info.json": {"splits": {"train": {}}},
    "letters-train.arrow": encode_arrow("a"),
    "cache-1.arrow": encode_arrow("mapped"),
}
SPLITS = create_dataset("train/", "a") | create_dataset("test/", "held out")


@pytest.mark.parametrize(
    ("files", "patterns"),
    [
        (create_dataset("", "a"), ["", "*", "*.arrow"]),
        (SPLITS | {"dataset_dict.json": {"splits": ["train"]}}, ["", "**/*.arrow"]),
        (SPLITS | {"dataset_dict.json": {"splits": ["train", "test"]}}, ["train", "tr*/*"]),
        (DATASET_CACHE, ["", "*.arrow"]),
        (JOB_OUTPUT, ["", "*", "**/*.parquet"]),
        ({"_posts/a.txt": b"a", "empty.jsonl": b""}, [""]),
    ],
)
def test_only_the_data_of_a_directory_is_read(tmp_path, files, patterns):
    write_tree(tmp_path, files)
    for pattern in patterns:
        assert list(iter_texts(tmp_path / pattern)) == ["a"]


@pytest.mark.parametrize(
    ("files", "message"),
    [
        (SPLITS | {"dataset_dict.json": {"splits": ["train", "test"]}}, "splits train, test"),
        (DATASET_CACHE | {"dataset_info.json": {"splits": {"train": {}, "dev": {}}}}, "splits train, dev"),
        (
            create_dataset("", "a") | {"state.json": {"_data_files": [{"filename": "x"}]}},
            "x, which is missing",
        ),
        (create_dataset("", "a") | {"state.json": b"{"}, "not the metadata"),
        ({"_delta_log/0.json": {}, "part-0.parquet": encode_parquet("a")}, "Delta Lake"),
        ({"metadata/v1.metadata.json": {}, "data/0.parquet": encode_parquet("a")}, "Iceberg"),
        ({"a.jsonl": b"\n", "b.csv": b"text\n"}, "has no valid record"),
        ({"a.txt": b"a\n" * 5000, "b.txt": POINTER}, "Git LFS"),
    ],
)
def test_a_directory_is_refused_before_any_record_is_tagged(tmp_path, files, message):
    write_tree(tmp_path / "data", files)

    class UnusedTagger(FakeTagger):
        async def compute_record_keys(self, texts):
            raise AssertionError("a record was tagged")

    with (
        pytest.raises(InputError, match=message),
        closing(
            open_corpus(tmp_path / "data", tmp_path / "state", UnusedTagger(), skip_invalid=True)
        ) as corpus,
    ):
        collect_tags(corpus)


@pytest.mark.parametrize(
    ("source", "options", "message"),
    [
        ([], {}, "no valid record"),
        ([{"text": None}], {"skip_invalid": True}, "no valid record .*is null"),
        ([{"text": "a"}], {"format": "csv"}, "only to files"),
        (Texts(["a"]), {"text_field": ["a", "b"]}, "several fields"),
    ],
)
def test_a_sequence_is_refused(tmp_path, source, options, message):
    with (
        pytest.raises(InputError, match=message),
        closing(open_corpus(source, tmp_path, **options)) as corpus,
    ):
        collect_tags(corpus)


def test_a_binary_file_among_documents_can_be_skipped(tmp_path):
    write_tree(tmp_path, {"a.md": b"a", "b.ico": b"\0\0\1\0"})
    with pytest.raises(InputError, match=r"b\.ico:1: .*NUL bytes"):
        list(iter_texts(tmp_path, SourceOptions(format="text-file")))
    assert list(iter_texts(tmp_path, SourceOptions(format="text-file", skip_invalid=True))) == ["a"]


@pytest.mark.parametrize("state_name", ["data/state", "data", "."])
def test_the_state_directory_is_never_a_source(tmp_path, state_name):
    write_tree(tmp_path, {"data/a.md": b"a"})
    for _ in range(2):
        with closing(open_corpus(tmp_path / "data", tmp_path / state_name, format="text-file")) as corpus:
            check_corpus(corpus, ["a"])


def test_documents_keep_their_locations_across_blocks_and_resumed_scans(tmp_path):
    files = {f"{index:04}.md": b"\xff" if index % 400 == 7 else b"%d" % index for index in range(1500)}
    write_tree(tmp_path / "data", files)
    for last_text in (b"1499", b"edited"):
        write_tree(tmp_path / "data", {"1499.md": last_text})
        valid_files = {
            name: data for name, data in (files | {"1499.md": last_text}).items() if data != b"\xff"
        }
        options = {"format": "text-file", "skip_invalid": True}
        with closing(open_corpus(tmp_path / "data", tmp_path / "state", **options)) as corpus:
            check_corpus(corpus, [data.decode() for data in valid_files.values()])
            locations = corpus.locate_records(np.arange(len(valid_files)))
            assert locations == [(str(tmp_path / "data" / name), 1) for name in valid_files]
            assert corpus.invalid_record_count == 4
