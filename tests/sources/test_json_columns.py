"""The JSON type of Parquet and Arrow, in new runs and in those that tagged it unparsed."""

import datetime
import json
from contextlib import closing

import numpy as np
import pyarrow
import pyarrow.feather
import pyarrow.parquet
import pytest

from bodega.protocol.errors import InputError, TagKeyMismatchError
from bodega.protocol.run.manifest import IDENTITY_VERSION, MAX_IDENTITY_VERSION
from bodega.tagging.normalization import check_unicode_version
from tests.sources.corpus_support import MANIFEST, FakeTagger, check_corpus, collect_tags, open_corpus

CURRENT_MANIFEST = MANIFEST.replace_identity_version(IDENTITY_VERSION)
MESSAGES = [{"role": "user", "content": "Hi"}, {"role": "assistant", "tool_calls": [{"n": 1.0}]}]
ROW = {
    "messages": MESSAGES,
    "document": {"body": "a", "day": "2020-01-02", "extra": MESSAGES[0]},
    "by_name": [["k", MESSAGES[0]]],
    "absent": None,
}


@pytest.fixture(params=["a.parquet", "a.arrow"])
def path(request, tmp_path):
    values = pyarrow.array(list(map(json.dumps, MESSAGES)), pyarrow.json_())
    members = [pyarrow.array(["a"]), pyarrow.array([datetime.date(2020, 1, 2)]), values[:1]]
    columns = {
        "messages": pyarrow.ListArray.from_arrays([0, 2], values),
        "document": pyarrow.StructArray.from_arrays(members, list(ROW["document"])),
        "by_name": pyarrow.MapArray.from_arrays([0, 1], pyarrow.array(["k"]), values[:1]),
        "absent": pyarrow.array([None], pyarrow.json_()),
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "a.parquet", store_schema=False)
    pyarrow.feather.write_feather(pyarrow.table(columns), tmp_path / "a.arrow")
    return tmp_path / request.param


@pytest.mark.parametrize("text_field", ["messages", "document", "messages.0.content"])
def test_json_values_are_tagged_and_trained_as_in_json_lines(path, tmp_path, text_field):
    (tmp_path / "a.jsonl").write_text(json.dumps(ROW))
    results = []
    for source in (path, tmp_path / "a.jsonl"):
        with closing(
            open_corpus(source, tmp_path, manifest=CURRENT_MANIFEST, text_field=text_field)
        ) as corpus:
            tags, batch = collect_tags(corpus), corpus.read_records(np.array([0]))
            results.append((tags, batch.texts, batch.rows))
    assert results[0] == results[1]


def test_an_earlier_run_refuses_a_record_whose_tag_would_change_even_if_cached(path, tmp_path):
    with closing(open_corpus(path, tmp_path, manifest=CURRENT_MANIFEST, text_field="messages")) as corpus:
        collect_tags(corpus)
    with (
        closing(open_corpus(path, tmp_path, text_field="messages", skip_invalid=False)) as corpus,
        pytest.raises(InputError, match="train the file in a new run"),
    ):
        collect_tags(corpus)


def test_other_records_keep_their_tags_and_cached_keys(path, tmp_path):
    tagger = FakeTagger()
    for manifest in (MANIFEST, CURRENT_MANIFEST):
        with closing(open_corpus(path, tmp_path, tagger, manifest, text_field="document.body")) as corpus:
            check_corpus(corpus, ["a"])
    assert tagger.text_count == 1


def test_an_unknown_identity_version_is_refused():
    check_unicode_version(MANIFEST)
    check_unicode_version(CURRENT_MANIFEST)
    with pytest.raises(TagKeyMismatchError, match="knows identity versions up to"):
        check_unicode_version(MANIFEST.replace_identity_version(MAX_IDENTITY_VERSION + 1))


@pytest.mark.parametrize("value", [f'{{"hash": {2**100}}}', '{"title": "\\ud83d"}', ""])
def test_unconvertible_json_invalidates_a_record_only_in_a_selected_column(tmp_path, value):
    table = pyarrow.table({"text": ["a", "b"], "other": pyarrow.array(["[1]", value], pyarrow.json_())})
    pyarrow.parquet.write_table(table, path := tmp_path / "a.parquet")
    with closing(open_corpus(path, tmp_path, manifest=CURRENT_MANIFEST)) as corpus:
        collect_tags(corpus)
        assert [row["other"] for row in corpus.read_records(np.arange(2)).rows] == [[1], value]
    corpus = open_corpus(path, tmp_path, manifest=CURRENT_MANIFEST, text_field="other", skip_invalid=False)
    with closing(corpus), pytest.raises(InputError, match=":2: "):
        collect_tags(corpus)
