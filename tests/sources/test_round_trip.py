"""Random tables in every format and dialect give exactly their records, or a refusal before any wrong one."""

import bz2
import csv
import gzip
import io
import json
import lzma
import random

import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources import parsing
from bodega.client.sources.compression import zstd
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.test_formats import encode_table

SEEDS = range(150)
TEMPLATES = [
    *("Entry {}", "{}", "caf\u00e9 {} \U0001f600", " padded {} ", "NA", "it's {}", "a\u2028b {}"),
    *(
        '"Opening {}',
        'closing {}."',
        '"Whole quotation {}."',
        'a "word" in {}',
        '"Yes," said {}',
        '5" disk {}',
    ),
    *("a, {}", "a; {}", "a|{}", "a\t{}", "Title {}\nBody", "one, {}\ntwo, three", "a {}\r\n\r\nb"),
    *("C:\\new\\{}", "\\alpha {}"),
]
HEADERS = [("id", "text"), ("text", "id"), ("id", "text", "owner")]
COMPRESSORS = {"": bytes, ".gz": gzip.compress, ".bz2": bz2.compress, ".zst": zstd.compress}
COMPRESSORS[".xz"] = lambda data: lzma.compress(data, preset=0)


@pytest.fixture(autouse=True)
def skip_timestamp_wait(monkeypatch):
    """No file changes after it is written, and the wait would be most of the time."""
    monkeypatch.setattr(parsing, "compute_tick_wait_seconds", lambda _: 0.0)


def create_rows(generator, excluded_characters=""):
    templates = [template for template in TEMPLATES if set(template).isdisjoint(excluded_characters)]
    templates = generator.sample(templates, generator.randint(1, 6))
    texts = [generator.choice(templates).format(index) for index in range(generator.randint(1, 30))]
    texts.insert(generator.randint(0, len(texts)), "A plain text")
    header = generator.choice(HEADERS)
    return [
        {name: text if name == "text" else str(index) for name in header} for index, text in enumerate(texts)
    ]


def write_file(generator, path, data):
    extension = generator.choice(list(COMPRESSORS))
    path = path.with_name(path.name + extension)
    path.write_bytes(COMPRESSORS[extension](data))
    return path


def read_or_refuse(path, rows, **options):
    """Check the records that are read, and return the refusal's message if there is one."""
    expected_texts, texts = [row["text"] for row in rows], []
    try:
        texts.extend(iter_texts(path, SourceOptions(**options)))
        message = None
    except InputError as error:
        expected_texts, message = expected_texts[: len(texts)], str(error)
    assert texts == expected_texts
    return message


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize("delimiter", ",;\t|")
def test_a_quoted_table_is_refused_only_if_it_has_another_reading(tmp_path, delimiter, quoting):
    for generator in map(random.Random, SEEDS):
        rows, buffer = create_rows(generator), io.StringIO()
        terminator, extension = generator.choice(["\n", "\r\n"]), generator.choice(["csv", "tsv"])
        writer = csv.writer(buffer, delimiter=delimiter, quoting=quoting, lineterminator=terminator)
        writer.writerows([rows[0], *map(dict.values, rows)])
        content, encoding = buffer.getvalue(), generator.choice(["utf-8", "utf-8-sig", "utf-16"])
        path = write_file(generator, tmp_path / f"a.{extension}", content.encode(encoding))
        if message := read_or_refuse(path, rows, encoding=encoding):
            is_unquoted_table = len({line.count(delimiter) for line in content.split("\n")[:-1]}) == 1
            assert quoting == csv.QUOTE_MINIMAL
            assert is_unquoted_table
            assert message.endswith(f"otherwise pass --format {extension}")
            assert not read_or_refuse(path, rows, encoding=encoding, format=extension)


@pytest.mark.parametrize(("name", "source_format"), [("a.csv", None), ("a.tsv", None), ("a.txt", "tsv")])
@pytest.mark.parametrize("delimiter", ",;\t|")
def test_an_unquoted_table_is_never_merged_or_stripped(tmp_path, delimiter, name, source_format):
    for generator in map(random.Random, SEEDS):
        rows = create_rows(generator, delimiter + "\n\\")
        if delimiter in ",;":  # Without a bare quotation mark, whole quotations are valid RFC 4180.
            rows.append(rows[0] | {"text": 'a "word"'})
        content = "".join(delimiter.join(values) + "\n" for values in [rows[0], *map(dict.values, rows)])
        path = write_file(generator, tmp_path / name, content.encode())
        if message := read_or_refuse(path, rows, format=source_format, skip_invalid=True):
            assert "--format tsv-unquoted" in message
            assert not read_or_refuse(path, rows, format="tsv-unquoted")


def test_an_escaped_table_is_never_read_literally(tmp_path):
    escapes = str.maketrans({"\\": "\\\\", "\n": "\\n", "\r": "\\r", "\t": "\\t"})
    for generator in map(random.Random, SEEDS):
        rows = create_rows(generator)
        lines = ["\t".join(value.translate(escapes) for value in row.values()) for row in rows]
        path = write_file(generator, tmp_path / "a.tsv", "\n".join(["\t".join(rows[0]), *lines]).encode())
        assert not read_or_refuse(path, rows) or not set("".join(lines)).isdisjoint('\\"')


def create_columns(rows):
    return pyarrow.Table.from_pylist(rows).to_pydict()


JSON_LAYOUTS = {
    "lines": lambda rows: rows,
    "array": lambda rows: [rows],
    "column lists": lambda rows: [create_columns(rows)],
    "column objects": lambda rows: [
        {name: dict(enumerate(column)) for name, column in create_columns(rows).items()}
    ],
    "column labels": lambda rows: [{name: {f"r{row['id']}": row[name] for row in rows} for name in rows[0]}],
    "column chunks": lambda rows: [{name: {row["id"]: row[name]} for name in row} for row in rows],
}


@pytest.mark.parametrize("layout", JSON_LAYOUTS)
def test_json_is_read_by_rows_and_refused_by_columns(tmp_path, layout):
    for generator in map(random.Random, SEEDS):
        rows = create_rows(generator)
        encoder = json.JSONEncoder(ensure_ascii=generator.random() < 0.5, indent=generator.choice([None, 2]))
        content = "\n".join(map(encoder.encode, JSON_LAYOUTS[layout](rows)))
        path = write_file(generator, tmp_path / generator.choice(["a.json", "a.jsonl"]), content.encode())
        message = read_or_refuse(path, rows, skip_invalid=True)
        assert "stored by columns" in message if layout.startswith("column") else message is None


@pytest.mark.parametrize(
    ("name", "create_writer"),
    [
        ("a.parquet", pyarrow.parquet.ParquetWriter),
        ("a.arrow", pyarrow.ipc.new_file),
        ("a.arrows", pyarrow.ipc.new_stream),
    ],
)
def test_columnar_texts_are_read_in_every_string_type(tmp_path, name, create_writer):
    for generator in map(random.Random, SEEDS):
        texts = [row["text"] for row in create_rows(generator)]
        columns = [
            *(pyarrow.array(texts, alias) for alias in ("string", "large_string", "binary")),
            pyarrow.array(texts).dictionary_encode(),
            pyarrow.array(list(map(json.dumps, texts)), pyarrow.json_()),
        ]
        table = pyarrow.table({"text": generator.choice(columns)})
        (tmp_path / name).write_bytes(encode_table(create_writer, table))
        assert not read_or_refuse(tmp_path / name, [{"text": text} for text in texts])
