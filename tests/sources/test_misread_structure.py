"""Files whose markup or damage would be trained are refused, and each remedy gives the right records."""

import csv
import io
import json
from contextlib import closing

import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources.options import SourceOptions
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from tests.sources.corpus_support import collect_tags, open_corpus
from tests.sources.test_formats import read_texts

CHATS = [
    [{"role": "user", "content": f"Shelf {index}?"}, {"role": "assistant", "content": "Upstairs"}]
    for index in range(3)
]


def encode_table(rows, delimiter=","):
    csv.writer(output := io.StringIO(), delimiter=delimiter).writerows(rows)
    return output.getvalue().encode()


def encode_lines(values):
    return "".join(json.dumps(value) + "\n" for value in values).encode()


@pytest.mark.parametrize("serialize", [json.dumps, repr, lambda chat: json.dumps(chat, indent=2)])
@pytest.mark.parametrize(("extension", "delimiter"), [("csv", ","), ("tsv", "\t")])
def test_serialized_conversations_in_a_table_are_refused(tmp_path, serialize, extension, delimiter):
    path, values = tmp_path / f"chats.{extension}", [serialize(chat) for chat in CHATS]
    data = encode_table([("id", "messages"), *enumerate(values)], delimiter)
    with pytest.raises(InputError, match=rf"'messages' has only serialized lists.*--format {extension}"):
        read_texts(path, data, text_field="messages")
    assert read_texts(path, data, text_field="messages", format=extension) == values


def test_texts_and_unselected_columns_may_contain_lists(tmp_path):
    texts = [json.dumps(CHATS[0]), "[1] is a reference"]
    data = encode_table([("text", "metadata"), *((text, json.dumps(CHATS[1])) for text in texts)])
    assert read_texts(tmp_path / "a.csv", data) == texts


@pytest.mark.parametrize(
    ("source_format", "encode"),
    [
        ("jsonl", lambda texts: encode_lines({"text": text} for text in texts)),
        ("json", lambda texts: json.dumps([{"text": text} for text in texts], indent=2).encode()),
        ("csv", lambda texts: encode_table([("id", "text"), *enumerate(texts)])),
    ],
)
def test_structure_in_a_text_file_is_found_whatever_its_first_record_length(tmp_path, source_format, encode):
    texts = ["word " * 2000 + "end", "short"]
    with pytest.raises(InputError, match=f"pass --format {source_format} to read its text field"):
        read_texts(tmp_path / "a.txt", encode(texts))
    assert read_texts(tmp_path / "a.txt", encode(texts), format=source_format) == texts


@pytest.mark.parametrize("first_line", ["word " * 2000 + "end", "{a brace} in prose", '[{"quoted"}]'])
def test_prose_is_read_as_lines(tmp_path, first_line):
    assert read_texts(tmp_path / "a.txt", f"{first_line}\nnext\n".encode()) == [first_line, "next"]


def test_text_declaration_does_not_apply_to_structured_files_beside_a_text_file(tmp_path):
    (directory := tmp_path / "corpus").mkdir()
    (directory / "rows.jsonl").write_bytes(encode_lines([{"text": "a"}]))
    assert read_texts(directory / "notes.txt", b"b\n", format="text") == ["b"]
    with (
        pytest.raises(InputError, match=r"markup of .*rows\.jsonl"),
        closing(open_corpus([directory], tmp_path / "state", format="text")) as corpus,
    ):
        collect_tags(corpus)
    assert read_texts(directory / "rows.jsonl", b"{}\n", format="text") == ["{}"]


@pytest.mark.parametrize("speaker_key", ["role", "from"])
def test_one_conversation_per_line_is_not_split_into_messages(tmp_path, speaker_key):
    chats = [[{speaker_key: turn["role"], "text": turn["content"]} for turn in chat] for chat in CHATS]
    with pytest.raises(InputError, match="several arrays of messages"):
        read_texts(tmp_path / "a.jsonl", encode_lines(chats))
    data = encode_lines({"messages": chat} for chat in chats)
    assert list(map(json.loads, read_texts(tmp_path / "a.jsonl", data, text_field="messages"))) == chats


def test_concatenated_arrays_of_letters_are_read(tmp_path):
    arrays = [[{"from": "Ada", "text": "a"}], [], [{"from": "Bo", "text": "b"}]]
    assert read_texts(tmp_path / "a.json", encode_lines(arrays)) == ["a", "b"]


def test_zero_filled_sector_in_a_table_is_refused(tmp_path):
    data = encode_table([("text",), *((f"record {index}",) for index in range(300))])
    with pytest.raises(InputError, match="NUL bytes"):
        read_texts(tmp_path / "a.csv", data[:1024] + bytes(512) + data[1536:])


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be", "utf-32-le"])
@pytest.mark.parametrize("name", ["a.csv", "a.tsv"])
def test_wide_rows_appended_to_a_table_are_refused(tmp_path, name, encoding):
    data = b"text\nfirst\n" + "second\nthird\n".encode(encoding)
    with pytest.raises(InputError, match=r"sv:3: the text has NUL bytes"):
        read_texts(tmp_path / name, data, skip_invalid=True)


@pytest.mark.parametrize("encoding", ["cp1252", "latin-1"])
def test_utf8_file_is_refused_under_a_legacy_encoding(tmp_path, encoding):
    texts = [*(f"record {index}" for index in range(1000)), "Crème brûlée"]
    content = "\n".join(texts)
    with pytest.raises(InputError, match="valid UTF-8"):
        read_texts(tmp_path / "a.txt", content.encode(), encoding=encoding)
    assert read_texts(tmp_path / "a.txt", content.encode()) == texts
    assert read_texts(tmp_path / "a.txt", content.encode(encoding), encoding=encoding) == texts
    assert read_texts(tmp_path / "a.txt", b"ascii\n", encoding=encoding) == ["ascii"]


def test_variant_column_is_refused_only_if_it_is_selected(tmp_path):
    table = pyarrow.table({"text": ["a"], "payload": [{"metadata": b"\x01\x00\x00", "value": b"\x05a"}]})
    pyarrow.parquet.write_table(table, output := io.BytesIO())
    with pytest.raises(InputError, match="VARIANT"):
        read_texts(tmp_path / "a.parquet", output.getvalue(), text_field="payload")
    assert read_texts(tmp_path / "a.parquet", output.getvalue()) == ["a"]


def test_index_of_the_previous_parser_does_not_bypass_a_refusal(tmp_path, monkeypatch):
    (path := tmp_path / "a.csv").write_bytes(encode_table([("text",), *((repr(chat),) for chat in CHATS)]))
    with monkeypatch.context() as patch:
        patch.setattr("bodega.client.sources.file_source._PARSER_VERSION", 6)
        patch.setattr("bodega.client.sources.delimited.find_ambiguities", lambda *_: [])
        with closing(open_corpus([path], tmp_path / "state")) as corpus:
            assert collect_tags(corpus)
    with (
        pytest.raises(InputError, match="serialized lists"),
        closing(open_corpus([path], tmp_path / "state")) as corpus,
    ):
        collect_tags(corpus)


@pytest.mark.parametrize("indent", [None, 2])
def test_rows_inside_a_wrapper_object_are_refused(tmp_path, indent):
    path, rows = tmp_path / "a.json", [{"text": "a"}, {"text": "b"}]
    data = json.dumps({"version": 2, "result": {"rows": rows}}, indent=indent).encode()
    with pytest.raises(InputError, match=r"a\.json:1: .*a list of 2 objects.*--format json"):
        read_texts(path, data, text_field="result.rows")
    assert read_texts(path, json.dumps(rows).encode()) == ["a", "b"]
    for texts in (
        read_texts(path, data, text_field="result.rows", format="json"),
        read_texts(tmp_path / "a.jsonl", encode_lines([{"turns": rows}]), text_field="turns"),
    ):
        assert list(map(json.loads, texts)) == [rows]


@pytest.mark.parametrize("line_end", ["\r\n", "\r"])
@pytest.mark.parametrize("delimiter", ",;\t")
def test_header_cell_may_have_a_line_break(tmp_path, delimiter, line_end):
    rows = [('"Call\nnumber"', "text"), ("A 1", "first"), ("A 2", "second")]
    data = "".join(delimiter.join(row) + line_end for row in rows).encode("utf-8-sig")
    assert read_texts(tmp_path / "a.csv", data) == ["first", "second"]


@pytest.mark.parametrize(
    "rows",
    [
        [("id", "type", "text"), ("3fa8", "text", "hello"), ("c01d", "text", "see you")],
        [("id", "type", "text"), ("c01d", "text", "see you"), ("3108", "text", "hi"), ("e5", "text", "bye")],
        [("type", "text"), ("text", "5 more minutes"), ("text", "fine then")],
        [("type", "", "text"), ("text", "", "hello"), ("text", "", "see you")],
    ],
)
def test_a_message_log_has_no_second_header(tmp_path, rows):
    assert read_texts(tmp_path / "a.csv", encode_table(rows)) == [row[-1] for row in rows[1:]]


def test_a_malformed_row_with_a_mark_can_be_skipped(tmp_path):
    data = "id\ttext\n1\ta\n2\tb\ufeff\tc\ufeff\n3\td\n".encode()
    with pytest.raises(InputError, match=":3: the row has 3 fields"):
        read_texts(tmp_path / "a.tsv", data)
    assert read_texts(tmp_path / "a.tsv", data, skip_invalid=True) == ["a", "d"]


@pytest.mark.parametrize("extension", ["jsonl", "parquet"])
def test_serialized_conversations_in_a_typed_file_are_refused(tmp_path, extension):
    path, values = tmp_path / f"a.{extension}", list(map(json.dumps, CHATS))
    rows = [{"messages": value, "text": value} for value in values]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), output := io.BytesIO())
    data = encode_lines(rows) if extension == "jsonl" else output.getvalue()
    with pytest.raises(InputError, match=rf":1: .*messages as strings.*--format {extension}"):
        read_texts(path, data, text_field="messages")
    assert read_texts(path, data, text_field="messages", format=extension) == values
    assert read_texts(path, data) == values


def test_a_legacy_file_that_is_valid_utf8_by_chance_has_a_remedy(tmp_path):
    data = "位\n".encode("gbk")
    with pytest.raises(InputError, match="iconv -f gbk -t utf-8"):
        read_texts(tmp_path / "a.txt", data, encoding="gbk")
    assert read_texts(tmp_path / "a.txt", data.decode("gbk").encode()) == ["位"]


def test_a_dotted_path_to_a_variant_is_refused(tmp_path):
    variant = {"metadata": b"\x01\x00\x00", "value": b"\x05a"}
    table = pyarrow.table({"item": [{"title": "a", "body": variant, "parts": [variant]}]})
    pyarrow.parquet.write_table(table, output := io.BytesIO())
    for text_field in ("item.body", "item.body.value", "item.parts.0"):
        with pytest.raises(InputError, match="VARIANT"):
            read_texts(tmp_path / "a.parquet", output.getvalue(), text_field=text_field)
    assert read_texts(tmp_path / "a.parquet", output.getvalue(), text_field="item.title") == ["a"]


@pytest.mark.parametrize(
    ("content", "kind"),
    [(r"{\rtf1\ansi\ansicpg1252" + "\nA note.}", "RTF"), ('<HTML lang="en">\n<p>A note.</p>', "HTML")],
)
def test_a_document_with_the_extension_of_plain_text_is_refused(tmp_path, content, kind):
    with pytest.raises(InputError, match=f"the file is {kind}; extract"):
        read_texts(tmp_path / "a.txt", content.encode())
    assert read_texts(tmp_path / "a.txt", b"<html> starts a page.\n") == ["<html> starts a page."]


def test_a_line_of_spaces_is_a_value_in_a_table_of_one_column(tmp_path):
    """The csv module and pandas write such a value without quotation marks."""
    assert read_texts(tmp_path / "a.csv", b'text\na\n   \n\n""\nb\n') == ["a", "   ", "", "b"]


def test_page_breaks_and_other_blank_lines_are_not_records(tmp_path):
    assert read_texts(tmp_path / "a.txt", "a\n\f\n\xa0\n\u3000 \nb\r\n\x1a".encode()) == ["a", "b"]


@pytest.mark.parametrize("field", ["text", "note"])
@pytest.mark.parametrize("encode", [encode_lines, lambda rows: json.dumps(rows).encode()])
def test_zero_filled_sector_in_json_is_invalid(tmp_path, encode, field):
    rows = [{"text": "a@b"}, {"text": "c", field: "d" + "@" * 512 + "e"}, {"text": "\0" * 512}]
    data = encode(rows).replace(b"@", b"\0")
    with pytest.raises(InputError, match=r":2: .*consecutive NUL"):
        read_texts(tmp_path / "a.json", data)
    assert read_texts(tmp_path / "a.json", data, skip_invalid=True) == ["a\0b", "\0" * 512]


@pytest.mark.parametrize(("extension", "delimiter"), [("csv", ","), ("tsv", "\t")])
def test_unquoted_format_does_not_apply_to_a_table_that_quotes(tmp_path, extension, delimiter):
    options, texts = SourceOptions(format="tsv-unquoted"), ['"Stop," he said.', '"Go"', 'a 5" nail']
    for name in ("a.tsv", "b.tsv"):
        (tmp_path / name).write_text("id\ttext\n" + "".join(f"1\t{text}\n" for text in texts))
    assert list(iter_texts(tmp_path, options)) == texts * 2
    (path := tmp_path / f"c.{extension}").write_bytes(encode_table([("id", "text"), (1, 'a "b"')], delimiter))
    with pytest.raises(InputError, match=rf"c\.{extension}:2: .*command of its own"):
        list(iter_texts(tmp_path, options))
    assert list(iter_texts(path)) == ['a "b"']
    assert list(iter_texts(path, options)) == ['"a ""b"""']
