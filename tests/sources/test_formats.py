"""The same text is read from every format and every way of saving it; a bad record names its location."""

import csv
import datetime
import gzip
import io
import json
import random
import unicodedata
from contextlib import closing

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.payloads import MAX_RECORD_BYTES
from bodega.client.sources.sequence_source import Texts
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.corpus_support import check_corpus, collect_tags, open_corpus, write_json_lines

TEXTS = [
    "café, s'il",
    "NA",
    "007",
    "",
    " x ",
    'a "b"',
    "a\nb",
    "a\r\nb",
    "a\rb",
    "a\u2028b",
    "a\x01b",
    "a\tb;c",
    "NA",
]
ROWS = [{"id": str(index), "text": unicodedata.normalize("NFD", text)} for index, text in enumerate(TEXTS)]


def encode_json_lines(separator="\n", ensure_ascii=False):
    return "".join(json.dumps(row, ensure_ascii=ensure_ascii) + separator for row in ROWS)


def encode_delimited(header=("id", "text"), **dialect):
    buffer = io.StringIO()
    csv.writer(buffer, **dialect).writerows([header, *(row.values() for row in ROWS)])
    return buffer.getvalue()


def encode_table(create_writer, table=None):
    table = pyarrow.Table.from_pylist(ROWS) if table is None else table
    sink = io.BytesIO()
    with create_writer(sink, table.schema) as writer:
        writer.write_table(table, 5)
    return sink.getvalue()


def compress_in_two_frames(data, compress):
    return bytes(compress(data[:100])) + bytes(compress(data[100:]))


def read_texts(path, data, **options):
    path.write_bytes(data)
    return list(iter_texts(path, SourceOptions(**options)))


JSON_LINES = encode_json_lines().encode()
SAVED_FILES = {
    "plain.jsonl": (JSON_LINES, "utf-8"),
    "escaped.ndjson": (encode_json_lines(ensure_ascii=True).encode(), "utf-8"),
    "bom-crlf-blank.JSONL": (encode_json_lines("\r\n\r\n \n").encode("utf-8-sig"), "utf-8"),
    "unterminated.jsonl": (JSON_LINES[:-1], "utf-8"),
    "wide.jsonl": (encode_json_lines().encode("utf-16"), "utf-16"),
    "a.jsonl.gz": (compress_in_two_frames(JSON_LINES, lambda data: gzip.compress(data, mtime=0)), "utf-8"),
    "a.jsonl.zst": (compress_in_two_frames(JSON_LINES, pyarrow.Codec("zstd").compress), "utf-8"),
    "comma.csv": (encode_delimited().encode(), "utf-8"),
    "excel.csv": (
        encode_delimited(("id", "TEXT"), delimiter=";").encode("utf-8-sig") + b";\r\n\r\n",
        "utf-8",
    ),
    "declared.csv": (b"sep=:\r\n" + encode_delimited(delimiter=":", quoting=csv.QUOTE_ALL).encode(), "utf-8"),
    "excel.tsv": (encode_delimited(delimiter="\t").encode("utf-16"), "utf-16"),
    "a.csv.gz": (gzip.compress(encode_delimited().encode()), "utf-8"),
    "a.parquet": (encode_table(pyarrow.parquet.ParquetWriter), "utf-8"),
    "file.arrow": (encode_table(pyarrow.ipc.new_file), "utf-8"),
    "stream.arrow": (encode_table(pyarrow.ipc.new_stream), "utf-8"),
}


@pytest.mark.parametrize("name", SAVED_FILES)
def test_every_saved_form_gives_the_same_tags_texts_and_rows(tmp_path, name):
    data, encoding = SAVED_FILES[name]
    (tmp_path / name).write_bytes(data)
    with closing(open_corpus(tmp_path / name, tmp_path / "state", encoding=encoding)) as corpus:
        check_corpus(corpus, TEXTS)
        assert corpus.read_records(np.array([2, 0])).rows == [ROWS[2], ROWS[0]]


def test_one_batch_can_mix_formats(tmp_path):
    names = [name for name, (_, encoding) in SAVED_FILES.items() if encoding == "utf-8"]
    for name in names:
        (tmp_path / name).write_bytes(SAVED_FILES[name][0])
    with closing(open_corpus(tmp_path, tmp_path / "state")) as corpus:
        check_corpus(corpus, TEXTS * len(names))
        assert corpus.read_records(np.arange(len(TEXTS) * len(names))).rows == ROWS * len(names)


@pytest.mark.parametrize(
    ("name", "data", "options", "expected_texts"),
    [
        ("a.jsonl", b'{"text":"a\rb\0\xe2\x80\xa8"}\n', {}, ["a\rb\0\u2028"]),
        ("a.jsonl", b'{"text":"a","score":NaN}\n\xef\xbb\xbf{"Text":"b"}', {}, ["a", "b"]),
        (
            "a.jsonl",
            b'{"text":1,"body text":"caf\xe9"}',
            {"text_field": "body text", "encoding": "cp1252"},
            ["café"],
        ),
        ("a.jsonl", b"", {}, []),
        ("a.jsonl", b"\xef\xbb\xbf\r\n", {}, []),
        ("a.csv", b"", {}, []),
        ("a.csv", b"text\na\rb\r\rc\n\rd\r\ne\r", {}, ["a\rb\r\rc", "\rd", "e"]),
        ("a.csv", b"id,text\r\r\n1,a\r\r\n2,b\r\r\n", {}, ["a", "b"]),
        ("a.csv", b'text\n\n""\ntext\n"a,b"\n', {"format": "csv"}, ["", "text", "a,b"]),
        ("a.csv", b'id, text\r1, NA\r2, "a, b"\r', {}, ["NA", "a, b"]),
        ("a.csv", b"text\n" + b"x" * 200_000, {}, ["x" * 200_000]),
        ("a.tsv", b'id\ttext\n1\t"a" b\n2\t"c"\n', {"format": "tsv-unquoted"}, ['"a" b', '"c"']),
        ("a.txt", b"\xef\xbb\xbfa\r\n\r\n b \n \nc\xe2\x80\xa8d\re", {}, ["a", " b ", "c\u2028d", "e"]),
        ("a.md", b"\xef\xbb\xbfa\r\n\nb\n", {"format": "text-file"}, ["a\r\n\nb\n"]),
        ("a.md", b"", {"format": "text-file"}, []),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_unusual_but_valid_files(tmp_path, name, data, options, expected_texts):
    assert read_texts(tmp_path / name, data, **options) == expected_texts


def surround_json(line):
    return b'{"text":"a"}\n\n' + line + b'\n{"text":"b"}\n'


@pytest.mark.parametrize(
    ("name", "data", "message"),
    [
        ("a.jsonl", surround_json(b'{"text":"x"'), "invalid JSON"),
        ("a.jsonl", surround_json(b'{"text":"x"}{"text":"y"}'), "invalid JSON"),
        ("a.jsonl", surround_json(b'{"body":"x"}'), "not among the fields"),
        ("a.jsonl", surround_json(b'{"text":7}'), "is int"),
        ("a.jsonl", surround_json(b'{"text":null}'), "is null"),
        ("a.jsonl", surround_json(b'["x"]'), "expected an object"),
        ("a.jsonl", surround_json(b'{"text":"\\ud800"}'), "lone surrogate"),
        ("a.jsonl", surround_json(b'{"text":"\\udc00 x"}'), "lone surrogate"),
        ("a.jsonl", surround_json(b'{"text":"\xe9"}'), "--encoding"),
        ("a.jsonl", surround_json(b'{"text":"x","title":"\xe9"}'), "--encoding"),
        ("a.jsonl", surround_json(b'{"text":"x","a":' + b"[" * 100_000), "invalid JSON"),
        ("a.csv", b"id,text\n1,a\n2,x,y\n3,b\n", "has 3 fields"),
        ("a.csv", b"id,text\n1,a\n2\n3,b\n", "has 1 fields"),
        ("a.csv", b"id,text\n1,a\nid,text\n3,b\n", "repeats the header"),
        ("a.csv", b"text,id\na,1\n\xef\xbb\xbftext,id\nb,3\n", "repeats the header"),
        ("a.csv", b'id,text\n1,a\n2,"x\n\xe9"\n3,b\n', "--encoding"),
        ("a.txt", b"a\n\n\xe9\nb\n", "--encoding"),
        (
            "a.parquet",
            encode_table(pyarrow.parquet.ParquetWriter, pyarrow.table({"text": ["a", "b", None]})),
            "is null",
        ),
    ],
    ids=lambda value: repr(value)[:40],
)
def test_invalid_record_names_its_line_or_is_skipped_and_counted(tmp_path, name, data, message):
    with pytest.raises(InputError, match=f"{name}:3: .*{message}"):
        read_texts(tmp_path / name, data)
    with closing(open_corpus(tmp_path / name, tmp_path / "state", skip_invalid=True)) as corpus:
        check_corpus(corpus, ["a", "b"])
        assert corpus.invalid_record_count == 1


@pytest.mark.parametrize(("name", "template"), [("a.jsonl", b'{"text":"%s"}\n'), ("a.txt", b"%s\n")])
@pytest.mark.parametrize("excess_bytes", [1, 3 * 2**20])
def test_oversized_record_is_rejected_whole(tmp_path, name, template, excess_bytes):
    data = b"".join(template % text for text in [b"a", b"x" * (MAX_RECORD_BYTES + excess_bytes), b"b"])
    with pytest.raises(InputError, match=f"{name}:2: .*limit of {MAX_RECORD_BYTES}"):
        read_texts(tmp_path / name, data)
    with closing(open_corpus(tmp_path / name, tmp_path / "state", skip_invalid=True)) as corpus:
        check_corpus(corpus, ["a", "b"])
        assert corpus.locate_records([1]) == [(str(tmp_path / name), 3)]


@pytest.mark.parametrize(
    ("name", "data", "options", "message"),
    [
        ("a.csv", b'id,text\n1,a\n2,"open\n3,b\n', {}, ":3: invalid quoting"),
        ("a.tsv", b'id\ttext\n1\t"a" b\n', {}, ":2: .*tsv-unquoted"),
        ("a.csv", b"Title\nid,text\n1,a\n", {}, ":1: the first row must be a header"),
        ("a.csv", b"text,text\na,b\n", {}, ":1: .*matches 2 fields"),
        ("a.txt", "a\n".encode("utf-16"), {}, ":1: .*--encoding utf-16"),
        ("a.txt", "é\n".encode("utf-8-sig"), {"encoding": "latin-1"}, ":1: .*--encoding utf-8"),
        ("a.jsonl.gz", SAVED_FILES["a.jsonl.gz"][0][:-20], {}, ":1: cannot read"),
        ("a.jsonl.zst", SAVED_FILES["a.jsonl.zst"][0][:-20], {}, ":1: cannot read"),
        ("a.parquet", SAVED_FILES["a.parquet"][0][:-20], {}, ":1: .*Parquet"),
        ("a.parquet", SAVED_FILES["a.parquet"][0], {"text_field": "body"}, ":1: .*not among the fields"),
        ("a.arrow", b"not an Arrow file", {}, ":1: "),
        ("a.bin", b"", {}, " has an unknown extension"),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_invalid_file_is_an_error_even_with_skip_invalid(tmp_path, name, data, options, message):
    with pytest.raises(InputError, match=name + message):
        read_texts(tmp_path / name, data, skip_invalid=True, **options)


@pytest.mark.parametrize("options", [{"format": "xml"}, {"encoding": "utf-9"}, {"encoding": "hex"}])
def test_invalid_option_is_named(options):
    with pytest.raises(InputError, match=f"{next(iter(options))}="):
        SourceOptions(**options)


def test_other_arrow_types_reach_the_trainer(tmp_path):
    table = pyarrow.table(
        {
            "Text": pyarrow.array(["a"], pyarrow.large_string()).dictionary_encode(),
            "time": pyarrow.array([1], pyarrow.timestamp("ns")),
            "nested": [{"ids": [1, 2], "data": b"\xff", "day": datetime.date(2020, 1, 2)}],
        }
    )
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    with closing(open_corpus(tmp_path / "a.parquet", tmp_path / "state")) as corpus:
        collect_tags(corpus)
        nested = {"ids": [1, 2], "data": b"\xff", "day": "2020-01-02"}
        expected_row = {"text": "a", "time": "1970-01-01 00:00:00.000000001", "nested": nested}
        assert corpus.read_records(np.array([0])).rows == [expected_row]


def test_directories_and_globs_expand_in_order(tmp_path, caplog):
    (tmp_path / "data/b").mkdir(parents=True)
    for name in ("c.jsonl", "a[1].jsonl", "b/x.jsonl", ".hidden.jsonl", "notes.md"):
        write_json_lines(tmp_path / "data" / name, [name])
    (tmp_path / "data/b/loop").symlink_to(tmp_path / "data")
    assert list(iter_texts(tmp_path / "data")) == ["a[1].jsonl", "b/x.jsonl", "c.jsonl"]
    assert "notes.md" in caplog.text
    assert list(
        iter_texts([f"{tmp_path}/data/c*", tmp_path / "data/a[1].jsonl", f"{tmp_path}/data/c.jsonl"])
    ) == [
        "c.jsonl",
        "a[1].jsonl",
    ]


class BatchedDataset:
    def __len__(self):
        return len(ROWS)

    def __getitem__(self, index):
        raise AssertionError("rows must be read in batches")

    def __getitems__(self, indexes):
        return [ROWS[index] for index in indexes]


@pytest.mark.parametrize("source", [ROWS, Texts([row["text"] for row in ROWS]), BatchedDataset()])
def test_sequences_give_the_same_tags_as_files(tmp_path, source):
    with closing(open_corpus(source, tmp_path)) as corpus:
        check_corpus(corpus, TEXTS)
        assert corpus.read_records(np.array([2])).rows[0]["text"] == "007"


@pytest.mark.parametrize(
    ("source", "message"),
    [
        (["a plain text"], "does not exist"),
        ({"train": ROWS}, "one split"),
        (iter(ROWS), "expected paths or a sequence"),
        (["a.jsonl", ROWS[0]], "mixes paths with records"),
        ([ROWS[0], {"text": "\ud800"}], "<list>:2: .*lone surrogate"),
        (Texts(["a", None]), "<Texts>:2: .*is null"),
    ],
)
def test_invalid_source_is_explained(source, message):
    with pytest.raises(InputError, match=message):
        list(iter_texts(source))


@pytest.mark.parametrize("terminator", ["\n", "\r\n"])
@pytest.mark.parametrize("delimiter", ",;\t")
def test_random_texts_survive_the_csv_writer(tmp_path, terminator, delimiter):
    generator = random.Random(0)
    texts = [
        "".join(generator.choices('a é,;\t"\r\n\\\u2028', k=generator.randrange(6))) for _ in range(3000)
    ]
    buffer = io.StringIO()
    writer = csv.writer(buffer, delimiter=delimiter, lineterminator=terminator)
    writer.writerows([("text", "id"), *((text, "1") for text in texts)])
    assert read_texts(tmp_path / "a.csv", buffer.getvalue().encode()) == texts
