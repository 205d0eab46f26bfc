"""Which rows are one record: several fields, paths, structures and the run's normalization."""

import csv
import json
import random
from contextlib import closing

import msgspec
import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from bodega.client.sources.identity import InvalidRecordError, encode_identities, encode_row
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.sequence_source import Texts
from bodega.client.sources.source import iter_texts
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from tests.sources.corpus_support import (
    MANIFEST,
    FakeTagger,
    collect_tags,
    compute_expected_tags,
    open_corpus,
    write_json_lines,
)

LINES_MANIFEST = msgspec.structs.replace(MANIFEST, normalization=Normalization.LINES)


def write_rows(path, rows):
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_struct_array(pyarrow.array(rows)), path)
    elif path.suffix == ".csv":
        with path.open("w", newline="") as file:
            writer = csv.DictWriter(file, sorted(rows[0]))
            writer.writeheader()
            writer.writerows(rows)
    elif path.suffix == ".json":
        path.write_text(json.dumps(rows, indent=2))
    else:
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def list_identities(source, tmp_path, text_field):
    tagger = FakeTagger()
    state_directory = tmp_path / f"state-{len(list(tmp_path.iterdir()))}"
    with closing(
        open_corpus(source, state_directory, tagger, LINES_MANIFEST, text_field=text_field)
    ) as corpus:
        collect_tags(corpus)
    return {text for call in tagger.calls for text in call}


@pytest.mark.parametrize(
    ("value", "expected_json"),
    [
        ({"b": 'e\u0301"\\\x01\n\x7f\u2028.\r\n', "a": None}, '{"b":"\u00e9\\"\\\\\\u0001\\n\x7f\u2028."}'),
        ({"\U0001f600": 1, "\uffff": 2, "Z": 3}, '{"Z":3,"\uffff":2,"\U0001f600":1}'),
        (
            [2.0, -0.0, 1e-7, 1e22, 0.25, 2**70],
            "[2,0,0.0000001,10000000000000000000000,0.25,1180591620717411303424]",
        ),
        ([None, float("nan"), True, "1", 1, b"x", [], {}], '[null,null,true,"1",1,"x",[],{}]'),
        ((np.str_("a"), np.float32(0.5), np.arange(2)), '["a",0.5,[0,1]]'),
    ],
)
def test_the_canonical_encoding_is_that_of_the_protocol(value, expected_json):
    assert encode_row({"field": value}, ["field"], Normalization.LINES) == b"\xff" + expected_json.encode()


@pytest.mark.parametrize("extension", ["jsonl", "json", "csv", "parquet", "sequence"])
def test_several_fields_keep_their_boundaries_in_every_format(tmp_path, extension):
    values = [("ab", "c", 1), ("a", "bc", 1), ("bc", "a", 1), ("a", "bc", 2), (" x\r\ny", None, 3)]
    rows = [{"score": score, "answer": answer, "Ask": ask} for ask, answer, score in values]
    source = rows if extension == "sequence" else write_rows(tmp_path / f"a.{extension}", rows)
    assert list_identities(source, tmp_path, ["ask", "answer", "score"]) == {
        b'\xff["ab","c","1"]',
        b'\xff["a","bc","1"]',
        b'\xff["bc","a","1"]',
        b'\xff["a","bc","2"]',
        b'\xff["x\\ny","","3"]',
    }


@pytest.mark.parametrize("extension", ["jsonl", "json", "parquet"])
def test_conversations_ignore_key_order_and_the_nulls_that_parquet_adds(tmp_path, extension):
    first = [{"from": "human", "value": "Hi "}, {"from": "tool", "value": "3", "name": "add"}]
    second = [{"value": "Hi", "from": "human"}, {"name": "add", "value": "3", "from": "tool"}]
    path = write_rows(tmp_path / f"a.{extension}", [{"turns": turns} for turns in (first, second, first[:1])])
    assert list_identities(path, tmp_path, "turns") == {
        b'\xff[{"from":"human","value":"Hi"},{"from":"tool","name":"add","value":"3"}]',
        b'\xff[{"from":"human","value":"Hi"}]',
    }
    assert list_identities(path, tmp_path, "turns.0.value") == {b"Hi"}


def test_a_parquet_map_is_an_object(tmp_path):
    column = pyarrow.array([[("fr", "oui"), ("en", "yes")]], pyarrow.map_(pyarrow.string(), pyarrow.string()))
    pyarrow.parquet.write_table(pyarrow.table({"pair": column}), tmp_path / "a.parquet")
    assert list_identities(tmp_path / "a.parquet", tmp_path, "pair") == {b'\xff{"en":"yes","fr":"oui"}'}
    assert list_identities(tmp_path / "a.parquet", tmp_path, "pair.fr") == {b"oui"}


@pytest.mark.parametrize(
    "row",
    [
        {"a": {"b": {"c": "x"}}},
        {"a.b.c": "x"},
        {"a.b": {"c": "x"}},
        {"a": {"b.c": "x"}},
        {"A": {"b": {"C ": "x"}}},
    ],
)
def test_a_dotted_path_to_a_string_has_the_identity_of_the_string(tmp_path, row):
    assert list_identities(write_rows(tmp_path / "a.jsonl", [row]), tmp_path, "a.b.c") == {b"x"}


def test_a_field_name_may_contain_a_quotation_mark(tmp_path):
    assert list_identities(write_rows(tmp_path / "a.csv", [{'5" disk': "x"}]), tmp_path, '5" disk') == {b"x"}


def create_nested_list(depth):
    return [create_nested_list(depth - 1)] if depth else []


@pytest.mark.parametrize(
    ("row", "paths", "message"),
    [
        ({"a": "x"}, ["a", "b"], "'b' is not among the fields"),
        ({"a": None, "b": None}, ["a", "b"], "are null"),
        ({"a": "x"}, ["a.b"], "selects 'b' in a str"),
        ({"a": ["x"]}, ["a.1"], "selects '1' in a list"),
        ({"a": 1.5}, ["a"], "is float"),
        ({"a": ["\ud800"]}, ["a"], "lone surrogate"),
        ({"a": b"\xe9"}, ["a"], "not UTF-8"),
        ({"a": {"k": 1, " k": 2}}, ["a"], "two keys"),
        ({"a": [{1, 2}]}, ["a"], "contains a set"),
        ({"a": create_nested_list(200)}, ["a"], "nested more than"),
    ],
)
def test_an_unusable_selection_is_explained(row, paths, message):
    with pytest.raises(InvalidRecordError, match=message):
        encode_row(row, paths, Normalization.LINES)


def test_a_structure_never_gets_the_cached_keys_of_plain_texts(tmp_path):
    """Joined with 0xFF, the texts "" and '["a"]' are the bytes of the structure ["a"]."""
    for rows, expected_count in [([{"text": ""}, {"text": '["a"]'}], 2), ([{"text": ["a"]}], 1)]:
        tagger = FakeTagger()
        with closing(open_corpus(rows, tmp_path, tagger)) as corpus:
            collect_tags(corpus)
        assert tagger.text_count == expected_count


@pytest.mark.parametrize("is_file", [True, False])
def test_normalization_changes_the_tags_but_not_what_is_trained(tmp_path, is_file):
    texts = ["one\r\n  two\r\n", "one\n  two", "one two"]
    source = write_json_lines(tmp_path / "a.jsonl", texts) if is_file else Texts(texts)
    for normalization, identities in {
        "exact": texts,
        "lines": [texts[1], texts[1], texts[2]],
        "whitespace": [texts[2]] * 3,
    }.items():
        manifest = msgspec.structs.replace(MANIFEST, normalization=Normalization(normalization))
        with closing(open_corpus(source, tmp_path / "state", manifest=manifest)) as corpus:
            assert collect_tags(corpus) == compute_expected_tags(identities)
            assert corpus.read_records(np.arange(3)).texts == texts
        assert list(iter_texts(source, normalization=normalization)) == identities


def test_a_structured_record_is_trained_as_json_and_keeps_its_row(tmp_path):
    rows = [{"q": " Why?\r\n", "a": "So.", "id": 7}]
    path = write_rows(tmp_path / "a.jsonl", rows)
    with closing(open_corpus(path, tmp_path, manifest=LINES_MANIFEST, text_field=("q", "a"))) as corpus:
        collect_tags(corpus)
        batch = corpus.read_records(np.array([0]))
    assert (json.loads(batch.texts[0]), batch.rows) == ([" Why?\r\n", "So."], rows)


@pytest.mark.parametrize("text_field", [[], ["a", "a"], ["a", 1], {"a"}])
def test_invalid_field_lists_are_refused(text_field):
    with pytest.raises(InputError, match="text_field"):
        SourceOptions(text_field=text_field)


@pytest.mark.parametrize("normalization", Normalization)
def test_bulk_encoding_agrees_with_the_encoding_of_each_row(normalization):
    generator = random.Random(3)

    def create_text():
        return "".join(generator.choices('a \r\n"e\u0301', k=generator.randrange(4)))

    def create_message():
        keys = generator.sample(["role", "content", "name", " padded"], generator.randrange(3))
        return {key: generator.choice([create_text()] * 9 + [None, 1.0]) for key in keys}

    for _ in range(300):
        rows = [
            {"a": create_text(), "b": create_text(), "chat": [create_message() for _ in range(index)]}
            for index in range(3)
        ]
        for paths in (["a"], ["b", "a"], ["chat"], ["a", "chat"]):
            expected = [encode_row(row, paths, normalization) for row in rows]
            assert encode_identities(rows, paths, normalization) == expected
