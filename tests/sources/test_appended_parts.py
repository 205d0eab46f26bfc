"""A concatenated file gives the records of its parts, or is refused at the line where a part begins."""

import gzip
import json

import pytest

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import ScanProgress, SourcePosition
from bodega.client.sources.source import open_source
from bodega.client.sources.whole_source import read_rows
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from tests.sources.test_formats import read_texts

TEXTS = ["first", "second, with a comma", "third", "fourth"]
PARTS = {
    "a.csv": ["text,id\n", "first,1\n", '"second, with a comma",2\n', "", "third,3\n", "\nfourth,4\n", ""],
    "last.csv": ["id,text\n1,first\n", '"2,0","second, with a comma"\n', "", "3,third\n4,fourth\n"],
    "single.csv": ["", "text\nfirst\n", '"second, with a comma"\n', "", "third\nfourth\n", ""],
    "a.tsv": ["text\tid\n", *(f"{text}\t1\r\n" for text in TEXTS)],
    "a.txt": ["", "first\n", "second, with a comma\n", "", "third\r\nfourth\r\n", ""],
    "a.jsonl": [*(json.dumps({"text": text}) + "\n" for text in TEXTS), ""],
}


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("name", PARTS)
def test_the_byte_order_mark_of_each_part_is_removed(tmp_path, name, encoding):
    parts = [part.encode(encoding) for part in PARTS[name]]
    options = {"encoding": encoding.removesuffix("-sig")}
    assert read_texts(tmp_path / name, b"".join(parts), **options) == TEXTS
    assert read_texts(tmp_path / f"{name}.gz", b"".join(map(gzip.compress, parts)), **options) == TEXTS


@pytest.mark.parametrize("name", ["a.csv", "a.txt"])
def test_a_utf8_part_is_refused_in_another_encoding(tmp_path, name):
    data = "body\ncafé\n".encode("cp1252")
    options = {"encoding": "cp1252", **({"text_field": "body"} if name == "a.csv" else {})}
    assert read_texts(tmp_path / name, data, **options)[-1] == "café"
    with pytest.raises(InputError, match=r":3: a byte-order mark starts a UTF-8 part"):
        read_texts(tmp_path / name, data + "thé\n".encode("utf-8-sig"), **options)


def test_a_mark_inside_a_value_is_text(tmp_path):
    data = 'text,id\n"\ufeffa\n\ufeffb",1\nc\ufeffd,2\n'.encode()
    assert read_texts(tmp_path / "a.csv", data) == ["a\n\ufeffb", "c\ufeffd"]
    assert read_rows(tmp_path / "a.csv", SourceOptions())[0]["text"] == "\ufeffa\n\ufeffb"


def read_texts_of_earlier_run(path, content, **options):
    path.write_text(content)
    source = open_source(path, SourceOptions(**options), Normalization.LINES, identity_version=2)
    blocks = source.iter_blocks(SourcePosition(0, 0), ScanProgress())
    return [text.decode() for block in blocks for text in block.texts]


@pytest.mark.parametrize(
    ("name", "content"), [("a.csv", "text,id\na,1\n\ufeffb,2\nc,3\n"), ("a.txt", "\na\n\ufeff\ufeffb\nc\n")]
)
def test_an_earlier_run_gives_no_record_a_second_tag(tmp_path, name, content):
    with pytest.raises(InputError, match=r":3: the record follows a byte-order mark"):
        read_texts_of_earlier_run(tmp_path / name, content)
    assert read_texts_of_earlier_run(tmp_path / name, content, skip_invalid=True) == ["a", "c"]


@pytest.mark.parametrize(
    ("name", "content"), [("a.csv", "\ufeffid,text\n1,a\n\ufeff2,b\n"), ("a.txt", "\ufeffa\n\ufeffb\n")]
)
def test_an_earlier_run_accepts_marks_that_never_changed_a_tag(tmp_path, name, content):
    assert read_texts_of_earlier_run(tmp_path / name, content) == ["a", "b"]


@pytest.mark.parametrize("options", [{}, {"skip_invalid": True, "format": "csv"}])
@pytest.mark.parametrize(
    "header", ["text,id", '\ufeff"Text","ID"', "id, text", "id;text", "text\tid", "text,year,id"]
)
def test_a_different_second_header_is_always_refused(tmp_path, header, options):
    with pytest.raises(InputError, match=r"a\.csv:3: the row is a header that differs"):
        read_texts(tmp_path / "a.csv", f"id,text\n1,a\n{header}\nb,2\n".encode(), **options)


@pytest.mark.parametrize(
    "content",
    [
        "id,text\n1,a\nkey,body\n2,b\n",
        "id,text\n1,a\nReview_Text,stars\nb,2\n",
        "source,text\nweb,a\nsource,content\nweb,b\n",
        "source,text\nweb,a\n\ufefforigin,sentence\nweb,b\n",
        pytest.param(
            "source,text\nweb,a\norigin,wording\nweb,b\n",
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K596: a valid row"),
        ),
    ],
)
def test_a_second_header_without_the_text_field_is_refused(tmp_path, content):
    with pytest.raises(InputError, match=r"a\.csv:3: the row could be a second header"):
        read_texts(tmp_path / "a.csv", content.encode())
    assert len(read_texts(tmp_path / "a.csv", content.encode(), format="csv")) == 3


@pytest.mark.parametrize(
    "content",
    [
        "id,text\n1,a\nNA,Thanks\nNA,content\n",
        "text,stars\na,1\nBoring,unknown\nstory,2\n",
        "id,text\n10,a\nface,Hello\nbeef,body\n",
        "kind,text\nreview,a\nreview,Great\ncomment,Thanks\n",
    ],
)
def test_rows_of_single_words_are_records(tmp_path, content):
    assert len(read_texts(tmp_path / "a.csv", content.encode())) == 3


@pytest.mark.parametrize("header", ["id,text", "ID,Text", '\ufeff"id","text"', "\ufeffsep=,\nid,text"])
def test_a_repeated_header_is_an_invalid_record(tmp_path, header):
    path, data = tmp_path / "a.csv", f"id,text\n1,a\n{header}\n2,b\n".encode()
    with pytest.raises(InputError, match=r"a\.csv:3: the row"):
        read_texts(path, data)
    assert read_texts(path, data, skip_invalid=True) == ["a", "b"]


@pytest.mark.parametrize(
    ("content", "texts"),
    [
        ("text\na\ntext\n", ["a", "text"]),
        ("id,text\n1,a\n\ufefftext,year\n", ["a", "year"]),
        ("id,text\n1,a\ntext,year\n", ["a", "year"]),
        ("id,text\n1,a\nnumber,text\n", ["a", "text"]),
        ("source,text\nweb,a\ntext,label\nb,news\ntext,topic\n", ["a", "label", "news", "topic"]),
        ("key,text,year\nx,a,1900\ntext,title,year\n", ["a", "title"]),
    ],
)
def test_a_possible_header_is_a_record_only_if_the_format_is_declared(tmp_path, content, texts):
    with pytest.raises(InputError, match=r"a\.csv:3: the row could be a second header.*--format csv"):
        read_texts(tmp_path / "a.csv", content.encode())
    assert read_texts(tmp_path / "a.csv", content.encode(), format="csv") == texts


def test_values_that_equal_column_names_are_records(tmp_path):
    data = "id,type,text\n1,text,hello\n2,text,id\n\ufeff3,text,text\n,text,last\n".encode()
    assert read_texts(tmp_path / "a.csv", data) == ["hello", "id", "text", "last"]
    data = b"type,text\nimage,a cat\ntext,hello\ntext,text\ntext,two words\n"
    assert read_texts(tmp_path / "a.csv", data) == ["a cat", "hello", "text", "two words"]


@pytest.mark.parametrize(
    ("name", "content", "source_format", "text"),
    [
        ("a.txt", "\na\ufeffb\n", "text", "a\ufeffb"),
        ("a.txt", "\na\ufeff", "text", "a\ufeff"),
        ("a.csv", "text\na\ufefftext\n", "csv", "a\ufefftext"),
        ("a.csv", "id,text\n1,a\ufeff", "csv", "a\ufeff"),
    ],
)
def test_a_mark_inside_a_line_is_text_only_if_the_format_is_declared(
    tmp_path, name, content, source_format, text
):
    with pytest.raises(InputError, match=f":2: a byte-order mark inside.*trained.*--format {source_format}"):
        read_texts(tmp_path / name, content.encode(), skip_invalid=True)
    assert read_texts_of_earlier_run(tmp_path / name, content, format=source_format) == [text]


def test_a_mark_inside_quotation_marks_is_no_boundary(tmp_path):
    assert read_texts(tmp_path / "a.csv", 'text\n"a,\ufeffb"\n'.encode()) == ["a,\ufeffb"]


def test_joined_rows_are_refused_with_their_cause(tmp_path):
    with pytest.raises(InputError, match=r":2: a byte-order mark inside"):
        read_texts(tmp_path / "a.csv", "id,text\n1,a\ufefftext,id\nb,2\n".encode(), skip_invalid=True)
    with pytest.raises(InputError, match=r":1: .*end each part with a line break"):
        read_texts(tmp_path / "a.jsonl", '{"text": "a"}\ufeff{"text": "b"}'.encode())


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("template", ['{"text": "%s"}\n', '{\n "text": "%s"\n}', '[{"text": "%s"}]'])
def test_json_parts_with_marks_give_their_records(tmp_path, template, encoding):
    parts = ["", template % "a", "", template % "b", template % "c", "", ""]
    data = b"".join(part.encode(encoding) for part in parts)
    assert read_texts(tmp_path / "a.json", data, encoding=encoding.removesuffix("-sig")) == ["a", "b", "c"]
