"""A file that is replaced after the source was opened, and before it is parsed."""

import gzip
import json
import time
from contextlib import closing

import numpy as np
import pytest

from bodega.protocol.errors import InputError
from tests.sources.corpus_support import check_corpus, open_corpus

parametrize_name = pytest.mark.parametrize("name", ["a.jsonl", "a.jsonl.gz"])
TEXTS = [f"original {index}" for index in range(1000)]


def write_texts(path, texts):
    data = "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(gzip.compress(data) if path.suffix == ".gz" else data)


@parametrize_name
def test_a_rewritten_file_is_not_cut_at_its_starting_length(tmp_path, name):
    write_texts(tmp_path / name, TEXTS)
    with closing(open_corpus(tmp_path / name, tmp_path / "state")) as corpus:
        texts = [f"inserted {index}" for index in range(300)] + TEXTS
        write_texts(tmp_path / name, texts)
        check_corpus(corpus, texts)


@parametrize_name
def test_a_rollback_withdraws_the_replacement_and_does_not_reuse_its_index(tmp_path, name):
    current, replacement_texts = tmp_path / "current", list(map(str.upper, TEXTS[:500]))
    write_texts(current / name, TEXTS)
    with closing(open_corpus(current, tmp_path / "state")) as corpus:
        original = current.rename(tmp_path / "original")
        write_texts(current / name, replacement_texts)
        check_corpus(corpus, replacement_texts)
        batch = corpus.read_records(np.arange(1))
        current.rename(tmp_path / "withdrawn")
        original.rename(current)
        with pytest.raises(InputError, match="the file has changed"):
            batch.check_records(slice(1))
    with closing(open_corpus(current, tmp_path / "state")) as corpus:
        check_corpus(corpus, TEXTS)


@pytest.mark.parametrize("age_seconds", [0, 86_400])
@pytest.mark.parametrize("text", ["the final version", "final"])
@pytest.mark.parametrize(("name", "compress"), [("a.txt", bytes), ("a.txt.gz", gzip.compress)])
def test_a_rewritten_text_file_is_read_whole(tmp_path, monkeypatch, name, compress, text, age_seconds):
    (path := tmp_path / name).write_bytes(compress(b"a first draft"))
    get_time_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: get_time_ns() + age_seconds * 10**9)
    with closing(open_corpus(path, tmp_path / "state", format="text-file")) as corpus:
        path.write_bytes(compress(text.encode()))
        check_corpus(corpus, [text])
        (batch := corpus.read_records(np.arange(1))).check_records(slice(1))
        path.write_bytes(compress(f"{text}, extended".encode()))
        with pytest.raises(InputError, match="the file has changed"):
            batch.check_records(slice(1))


def test_a_half_written_text_file_waits_for_the_next_run(tmp_path):
    paths = [tmp_path / "a.txt", tmp_path / "b.txt"]
    paths[0].write_text("complete")
    paths[1].write_text("the first third")
    with closing(open_corpus(tmp_path / "*.txt", tmp_path / "state", format="text-file")) as corpus:
        paths[1].write_text("the first third, the second third")
        check_corpus(corpus, ["complete"])
