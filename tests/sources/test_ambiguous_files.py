"""A file with two readings is refused with advice that works. One with a single reading is read."""

import csv
import io
import json
from contextlib import closing

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from bodega.protocol.errors import InputError
from tests.sources.corpus_support import collect_tags, open_corpus
from tests.sources.test_formats import read_texts

CHAT = [{"content": "Hi", "role": "user"}, {"content": "Yes?", "role": "assistant"}]


@pytest.mark.parametrize(
    ("document", "text_field"),
    [
        ({"text": ["a", "b"]}, "text"),
        ({"text": {"first": "a", "second": "b"}}, "text"),
        ({"messages": [CHAT, CHAT]}, "messages"),
        ({"messages": {"0": CHAT}}, "messages"),
        ({"columns": ["text"], "index": [0, 1], "data": [["a"], ["b"]]}, "data"),
    ],
)
def test_an_object_of_columns_is_one_record_only_inside_an_array(tmp_path, document, text_field):
    with pytest.raises(InputError, match=r"stored by columns.*put it in a JSON array"):
        read_texts(tmp_path / "a.json", json.dumps(document).encode(), text_field=text_field)
    (text,) = read_texts(tmp_path / "a.json", json.dumps([document]).encode(), text_field=text_field)
    assert json.loads(text) == document[text_field]


@pytest.mark.parametrize(
    "document",
    [
        {"text": CHAT},
        {"text": CHAT, "tags": ["a", "b"]},
        {"text": [{"speaker": "A"}, {"speaker": "B"}]},
        {"id": 1, "text": ["Hi", "Yes?"]},
        {"id": 1, "text": {"en": "yes", "fr": "oui"}},
    ],
)
def test_a_single_structured_record_is_read(tmp_path, document):
    (text,) = read_texts(tmp_path / "a.json", json.dumps(document).encode())
    assert json.loads(text) == document["text"]


@pytest.mark.parametrize(
    "data",
    [
        b'id|text|owner\n1|"Go|x\n2|on|y\n3|now."|z\n',
        b'id;text\n1;"Go; do\n2;on\n3;now."\n4;end\n',
        b'title|text\n"Go|x\non|y\nend|now."\nlast|z\n',
        b'id,text\n1,"Go\n2,now."\n3,end\n',
        b'text\n"Go\nnow."\na "word"\n',
    ],
)
def test_rows_between_two_quotation_marks_are_not_merged(tmp_path, data):
    with pytest.raises(InputError, match=":2: a quoted value spans lines"):
        read_texts(tmp_path / "a.csv", data, skip_invalid=True)


def test_a_format_that_the_extension_requires_does_not_settle_the_dialect(tmp_path):
    data = b'n\ttext\n1\t"Go\n2\tnow."\n'
    with pytest.raises(InputError, match=r"give the file the extension \.tsv and pass --format tsv$"):
        read_texts(tmp_path / "a.txt", data, format="tsv")
    assert read_texts(tmp_path / "a.tsv", data, format="tsv") == ["Go\n2\tnow."]


@pytest.mark.parametrize(
    ("data", "expected_texts"),
    [
        (b'id,text\n1,"a"\n2,b\n', ["a", "b"]),
        (b'text\r\n"a\nb"\r\nc\r\n', ["a\nb", "c"]),
        (b'id,text\n1,"a\nb, c"\n2,"d\ne, f"\n', ["a\nb, c", "d\ne, f"]),
        (b'id,text\n1,5" disk\n2,"a, b"\n3,"c"\n', ['5" disk', "a, b", "c"]),
        (b'id\ttext\n1\t"a, b"\n2\tc d\n3\t""\n', ["a, b", "c d", ""]),
        (b'id\ttext\n1\t"a"\n2\t"b"\n', ["a", "b"]),
        (b"id\ttext\n1\t\\new\n2\t\\alpha\n", ["\\new", "\\alpha"]),
        (b"id,text\n1,\\new\n", ["\\new"]),
        (b'id,text\n1,"a\nb, c"\n' + b"2,x\n" * 5000 + b'3,"d, e"\n', ["a\nb, c", *"x" * 5000, "d, e"]),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_a_table_that_shows_its_dialect_is_read(tmp_path, data, expected_texts):
    assert read_texts(tmp_path / "a.csv", data) == expected_texts


@pytest.mark.parametrize("text", [b'"Go."', b'"Go," he said.'])
def test_a_refusal_names_escapes_beside_quotation_marks(tmp_path, text):
    with pytest.raises(InputError, match=r"tsv-unquoted.*could start an escape"):
        read_texts(tmp_path / "a.tsv", b"id\ttext\n1\t" + text + b"\n2\ta\\nb c\n")


@pytest.mark.parametrize(("value", "spelling"), [(True, "true"), (4.0, "4"), (1e-07, "0.0000001")])
def test_a_typed_column_among_several_fields_matches_json_or_is_refused(tmp_path, value, spelling):
    def read_table(cells, **options):
        content = "q,a\n" + "".join(f"x,{cell}\n" for cell in cells)
        return read_texts(tmp_path / "a.csv", content.encode(), text_field=["q", "a"], **options)

    with pytest.raises(InputError, match=f":3: column 'a' .* write it as '{spelling}'.* pass --format csv"):
        read_table(["", value])
    row = json.dumps({"q": "x", "a": value}).encode()
    assert read_table([spelling]) == read_texts(tmp_path / "a.jsonl", row, text_field=["q", "a"])
    assert read_table([value], format="csv") == read_table([value, "007"])[:1] == [f'["x","{value}"]']


@pytest.mark.parametrize("width", [16, 32])
@pytest.mark.parametrize(("file_order", "option_order"), [("be", "le"), ("le", "be")])
def test_a_byte_order_mark_of_the_other_order_is_refused(tmp_path, width, file_order, option_order):
    data = "\ufeffa\nb\n".encode(f"utf-{width}-{file_order}")
    with pytest.raises(InputError, match=f"pass --encoding utf-{width}$"):
        read_texts(tmp_path / "a.txt", data, encoding=f"utf-{width}-{option_order}")
    for encoding in (f"utf-{width}", f"utf-{width}-{file_order}"):
        assert read_texts(tmp_path / "a.txt", data, encoding=encoding) == ["a", "b"]


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_columns_with_one_name_all_reach_the_trainer(tmp_path, name):
    (tmp_path / "a.csv").write_text("text,label,label\na,b,c\n")
    table = pyarrow.table([["a"], ["b"], ["c"]], names=["text", "label", "label"])
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    with closing(open_corpus(tmp_path / name, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        assert corpus.read_records(np.array([0])).rows == [
            {"text": "a", "label (column 2)": "b", "label": "c"}
        ]


def test_both_contents_of_a_byte_identical_file_can_be_read(tmp_path):
    unquoted_texts, quoted_text = ['"It begins here', 'and ends here"'], "It begins here\nand ends here"
    buffer = io.StringIO()
    csv.writer(buffer, lineterminator="\n").writerows([["text"], [quoted_text]])
    assert buffer.getvalue() == "\n".join(["text", *unquoted_texts, ""])
    path, data = tmp_path / "a.csv", buffer.getvalue().encode()
    with pytest.raises(InputError, match=r"a\.csv:2: a quoted value spans lines.*tsv-unquoted.*--format csv"):
        read_texts(path, data)
    assert read_texts(path, data, format="csv") == [quoted_text]
    assert read_texts(path, data, format="tsv-unquoted") == unquoted_texts


@pytest.mark.parametrize(
    ("texts", "terminator"),
    [
        (["one\ntwo", "three"], "\r\n"),
        (["one\ntwo", "three\nfour"], "\n"),
        (["one\ntwo", "three", "four, five"], "\n"),
        (["one\ntwo\nthree, four", "five"], "\n"),
        (['one\n"two"', "three"], "\n"),
    ],
)
def test_one_column_of_multiline_texts_is_read_if_its_writer_evidently_quotes(tmp_path, texts, terminator):
    buffer = io.StringIO()
    csv.writer(buffer, lineterminator=terminator).writerows([["text"], *([text] for text in texts)])
    assert read_texts(tmp_path / "a.csv", buffer.getvalue().encode()) == texts
