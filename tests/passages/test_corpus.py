import json
import random
from contextlib import closing

import numpy as np
import pytest

from bodega import Texts
from bodega.client.passages.documents import DocumentTable
from bodega.protocol.errors import InputError
from tests.passages.corpora import compute_tags, list_passages, open_passage_corpus
from tests.passages.texts import create_documents, create_sentence
from tests.sources.corpus_support import FakeTagger, collect_tags, open_corpus, write_json_lines

DOCUMENTS = [*create_documents(0, 300, 1, 12), "", "\ufeff  Cafe\u0301 first.\r\n\r\nThen more.\r\n"]
FIRST, SECOND = (create_sentence(random.Random(seed)) for seed in (1, 2))


def check_corpus(corpus, documents):
    passages = list_passages(documents)
    with closing(corpus):
        assert collect_tags(corpus) == compute_tags(passages).tobytes()
        order = np.random.default_rng(0).permutation(len(passages))
        assert corpus.read_records(order).texts == [passages[index].text for index in order]
        assert corpus.count_distinct_records() == len({passage.identity for passage in passages})


def read_segment_row(tmp_path, row, start, length, **options):
    with closing(open_passage_corpus([row], tmp_path, **options)) as corpus:
        collect_tags(corpus)
        return corpus.read_segments(np.array([start]), np.array([length])).rows[0]


def test_sequence_has_a_tag_per_passage(tmp_path):
    check_corpus(open_passage_corpus(Texts(DOCUMENTS), tmp_path), DOCUMENTS)


def test_restart_tags_nothing_and_an_edit_little(tmp_path):
    path = write_json_lines(tmp_path / "data.jsonl", DOCUMENTS)
    check_corpus(open_passage_corpus(path, tmp_path / "state"), DOCUMENTS)
    check_corpus(corpus := open_passage_corpus(path, tmp_path / "state", tagger := FakeTagger()), DOCUMENTS)
    assert (tagger.text_count, corpus.cached_record_count) == (0, len(list_passages(DOCUMENTS)))
    edited = [*DOCUMENTS[:100], FIRST, *DOCUMENTS[100:]]
    check_corpus(open_passage_corpus(write_json_lines(path, edited), tmp_path / "state", tagger), edited)
    assert 0 < tagger.text_count < corpus.cached_record_count / 4


def test_equal_passages_in_other_documents_keep_their_own_bounds(tmp_path):
    for documents in ([f"{FIRST} {SECOND}", FIRST], [FIRST, f"{SECOND} {FIRST}"]):
        check_corpus(open_passage_corpus(Texts(documents), tmp_path), documents)


@pytest.mark.parametrize("fraction", [0.001, 0.01, 0.5, 0.999])
def test_damaged_cache_is_rebuilt(tmp_path, fraction):
    path = write_json_lines(tmp_path / "data.jsonl", DOCUMENTS)
    check_corpus(open_passage_corpus(path, tmp_path / "state"), DOCUMENTS)
    (key_path,) = (tmp_path / "state").glob("*/keys-*.log")
    data = bytearray(key_path.read_bytes())
    data[int(fraction * len(data))] ^= 1
    key_path.write_bytes(data)
    check_corpus(open_passage_corpus(path, tmp_path / "state"), DOCUMENTS)


def test_cache_of_a_run_of_records_is_not_used(tmp_path):
    path = write_json_lines(tmp_path / "data.jsonl", DOCUMENTS)
    with closing(open_corpus(path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
    check_corpus(open_passage_corpus(path, tmp_path / "state"), DOCUMENTS)


@pytest.mark.parametrize("has_other_format", [False, True])
def test_text_file_is_one_document(tmp_path, has_other_format):
    (directory := tmp_path / "data").mkdir()
    documents = [FIRST.replace(" ", "\n") + " " + SECOND, SECOND + "\n"]
    for name, document in zip("ab", documents, strict=True):
        (directory / f"{name}.txt").write_text(document)
    if has_other_format:
        write_json_lines(directory / "c.jsonl", [FIRST])
    check_corpus(open_passage_corpus(directory, tmp_path / "state"), documents + [FIRST] * has_other_format)


def test_lines_are_documents_on_request(tmp_path):
    (path := tmp_path / "a.txt").write_text("first line\nsecond line\n")
    check_corpus(open_passage_corpus(path, tmp_path / "state", format="text"), ["first line", "second line"])


def test_table_in_a_text_file_is_refused(tmp_path):
    path = write_json_lines(tmp_path / "a.txt", DOCUMENTS[:3])
    with pytest.raises(InputError, match=r"starts like jsonl.*--format text-file"):
        check_corpus(open_passage_corpus(path, tmp_path / "state"), [])


@pytest.mark.parametrize("text_field", ["messages", ["prompt", "completion"]])
def test_chats_and_pairs_are_refused_with_the_reason(tmp_path, text_field):
    row = {"messages": [{"role": "user", "content": FIRST}], "prompt": FIRST, "completion": SECOND}
    (path := tmp_path / "a.jsonl").write_text(json.dumps(row) + "\n")
    for source in (path, [row]):
        with pytest.raises(InputError, match=r"one field of plain text.*answers from their questions"):
            check_corpus(open_passage_corpus(source, tmp_path / "state", text_field=text_field), [])


def test_segment_has_no_field_with_the_cut_text(tmp_path):
    text = f"{FIRST} {SECOND}"
    kept = {"id": 7, "url": "https://example.org/a/long/path/to/the/page", "labels": ["a"], "last": SECOND}
    copies = {"html": f"<p>{text}</p>", "preview": FIRST[:50].upper(), "padded": "x" * 2000}
    row = {"text": text, **kept, **copies, "words": text.split(), "meta": {"lead": FIRST, "year": 1865}}
    row |= {"input_ids": [1, 2], "array": np.arange(3), "bytes": text.encode(), "parts": [{"text": FIRST}]}
    emptied = dict.fromkeys(copies, "") | {"words": [], "meta": {"lead": "", "year": 1865}}
    assert read_segment_row(tmp_path, row, 1, 1) == {"text": SECOND, **kept, **emptied}
    whole_row = read_segment_row(tmp_path, row, 0, 2)
    assert whole_row == {name: row[name] for name in ["text", *kept, *emptied]}


def test_nested_text_field_is_replaced(tmp_path):
    row = {"page": {"Body": f"{FIRST} {SECOND}"}}
    assert read_segment_row(tmp_path, row, 1, 1, text_field="page.body") == {"page": {"Body": SECOND}}


def test_document_table_equals_a_list():
    table, generator = DocumentTable(), np.random.default_rng(0)
    blocks = [generator.integers(1, 20, size) for size in (1, 0, 50, 7)]
    for counts in blocks:
        table.append_documents(counts)
    counts = np.concatenate(blocks)
    order = generator.permutation(counts.sum())
    documents, ends = np.repeat(np.arange(len(counts)), counts)[order], counts.cumsum()
    np.testing.assert_array_equal(
        table.find_documents(order), [documents, (ends - counts)[documents], ends[documents]]
    )
    assert table.find_segment_bounds(np.arange(ends[-1])).tolist() == [0, *ends]
    assert table.find_segment_bounds([]).tolist() == [0]
