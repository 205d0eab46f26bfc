"""A file that is replaced after the source was opened, and before it is parsed."""

import gzip
import json
from contextlib import closing

import numpy as np
import pytest

from bodega.protocol.errors import InputError
from tests.sources.corpus_support import check_corpus, open_corpus

pytestmark = pytest.mark.parametrize("name", ["a.jsonl", "a.jsonl.gz"])
TEXTS = [f"original {index}" for index in range(1000)]


def write_texts(path, texts):
    data = "".join(json.dumps({"text": text}) + "\n" for text in texts).encode()
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(gzip.compress(data) if path.suffix == ".gz" else data)


def test_a_rewritten_file_is_not_cut_at_its_starting_length(tmp_path, name):
    write_texts(tmp_path / name, TEXTS)
    with closing(open_corpus(tmp_path / name, tmp_path / "state")) as corpus:
        texts = [f"inserted {index}" for index in range(300)] + TEXTS
        write_texts(tmp_path / name, texts)
        check_corpus(corpus, texts)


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
