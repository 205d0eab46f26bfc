"""Files that change during a run."""

import gzip
import json
import os
from contextlib import closing

import numpy as np
import pytest

from bodega.protocol.errors import InputError
from tests.sources.corpus_support import collect_tags, open_corpus

TEXTS = [f"entry {index}" for index in range(30)]
ENCODERS = {
    "a.jsonl": lambda texts: "".join(json.dumps({"text": text}) + "\n" for text in texts).encode(),
    "a.json": lambda texts: json.dumps([{"text": text} for text in texts]).encode(),
    "a.csv": lambda texts: "\n".join(["text", *texts, ""]).encode(),
    "a.txt.gz": lambda texts: gzip.compress("\n".join(texts).encode()),
}


def replace_file(path, texts):
    path.with_name(".new").write_bytes(ENCODERS[path.name](texts))
    path.with_name(".new").replace(path)


@pytest.mark.parametrize("name", ENCODERS)
def test_a_withdrawn_record_is_refused_even_after_it_was_read_ahead(tmp_path, name):
    replace_file(tmp_path / name, TEXTS)
    with closing(open_corpus(tmp_path / name, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        batch = corpus.read_records(np.array([29, 0, 1]))
        replace_file(tmp_path / name, [*TEXTS, "appended"])
        batch.check_records(slice(3))
        replace_file(tmp_path / name, TEXTS[:-1])
        batch.check_records(slice(1, 3))
        with pytest.raises(InputError, match=r":3[01]: the file has changed"):
            batch.check_records(slice(1))
        (tmp_path / name).unlink()
        with pytest.raises(InputError, match="cannot reopen"):
            batch.check_records(slice(1, 3))


@pytest.mark.parametrize("pattern", ["data", "d*/*"])
def test_added_and_extended_files_are_named(tmp_path, caplog, monkeypatch, pattern):
    (tmp_path / "data").mkdir()
    monkeypatch.chdir(tmp_path)
    replace_file(tmp_path / "data/a.csv", TEXTS)
    with closing(open_corpus(pattern, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        os.chdir("data")
        corpus.warn_of_unread_data()
        assert not caplog.messages
        replace_file(tmp_path / "data/a.jsonl", TEXTS)
        replace_file(tmp_path / "data/a.csv", [*TEXTS, "appended"])
        corpus.warn_of_unread_data()
    added_message, changed_message = caplog.messages
    assert added_message.endswith("a.jsonl")
    assert "were added" in added_message
    assert changed_message.endswith("a.csv")


def test_a_file_that_was_rewritten_before_it_was_read_is_not_called_unread(tmp_path, caplog):
    replace_file(tmp_path / "a.csv", TEXTS)
    with closing(open_corpus(str(tmp_path / "a.csv"), tmp_path / "state")) as corpus:
        replace_file(tmp_path / "a.csv", ["inserted", *TEXTS])
        collect_tags(corpus)
        assert corpus.tagged_record_count == len(TEXTS) + 1
        corpus.warn_of_unread_data()
    assert "may have records that have not been read" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K807: the length and the end are unchanged")
def test_an_edit_of_equal_length_counts_as_unread_data(tmp_path):
    replace_file(path := tmp_path / "a.csv", ["old", "x" * 5000])
    with closing(open_corpus(path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        replace_file(path, ["new", "x" * 5000])
        assert corpus.has_unread_data()
