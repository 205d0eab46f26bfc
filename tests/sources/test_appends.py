"""A file that another program is appending to."""

import bz2
import gzip
import json
from contextlib import closing

import numpy as np
import pytest

from bodega.client.sources import parsing
from bodega.client.sources.identity import decode_identities
from bodega.client.sources.options import SourceOptions
from bodega.client.sources.records import ScanProgress, SourcePosition
from bodega.client.sources.source import open_source
from bodega.protocol.errors import InputError
from bodega.protocol.run.manifest import Normalization
from tests.sources.corpus_support import collect_tags, open_corpus
from tests.sources.test_saved_files import encode_arrow

TEXTS = [f"entr\u00e9e, {index}" for index in range(4)]
RECORD_ENCODERS = {
    "a.txt": lambda text: f"{text}\n".encode(),
    "a.jsonl": lambda text: json.dumps({"text": text}).encode() + b"\n",
    "a.json": lambda text: json.dumps({"text": text, "n": -1.5e-9, "ok": True}, indent=1).encode() + b"\n",
    "a.csv": lambda text: f'"{text}","two\nlines"\n'.encode(),
    "a.txt.gz": lambda text: gzip.compress(f"{text}\n".encode()),
    "a.jsonl.bz2": lambda text: bz2.compress(json.dumps({"text": text}).encode() + b"\n"),
    "a.arrows": encode_arrow,
}
# The bytes after a record that is already complete: a line's LF, or the marker at the end of a stream.
TERMINATOR_LENGTHS = {"a.txt.gz": 0, "a.jsonl.bz2": 0, "a.arrows": 8}


def encode_file(name, texts):
    return b"text,note\n" * (name == "a.csv") + b"".join(map(RECORD_ENCODERS[name], texts))


def append_bytes(path, data):
    with path.open("ab") as file:
        file.write(data)


@pytest.mark.parametrize("name", RECORD_ENCODERS)
def test_only_the_records_that_were_complete_at_the_start_are_read(tmp_path, name):
    data, sources = encode_file(name, TEXTS), {}
    second_end, third_end = (len(encode_file(name, TEXTS[:count])) for count in (2, 3))
    for length in range(second_end, third_end + 1):
        (path := tmp_path / f"{length}{name}").write_bytes(data[:length])
        sources[length] = open_source(path, SourceOptions(), Normalization.EXACT)
        append_bytes(path, data[length:-3])
    for length, source in sources.items():
        blocks = source.iter_blocks(SourcePosition(), ScanProgress())
        expected_count = 2 + (length >= third_end - TERMINATOR_LENGTHS.get(name, 1))
        assert decode_identities(text for block in blocks for text in block.texts) == TEXTS[:expected_count]


@pytest.mark.parametrize("name", RECORD_ENCODERS)
def test_a_partial_append_does_not_withdraw_records(tmp_path, name):
    (path := tmp_path / name).write_bytes(encode_file(name, TEXTS))
    with closing(open_corpus(path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        batch = corpus.read_records(np.arange(len(TEXTS)))
        for part in np.array_split(np.frombuffer(RECORD_ENCODERS[name]("appended"), np.uint8), 5):
            append_bytes(path, part.tobytes())
            batch.check_records(slice(None))


def test_an_extended_last_line_is_withdrawn(tmp_path):
    (path := tmp_path / "a.txt").write_bytes(b"first\nsec")
    with closing(open_corpus(path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        batch = corpus.read_records(np.arange(2))
        path.touch()
        batch.check_records(slice(2))
        append_bytes(path, b"ond\n")
        batch.check_records(slice(1))
        with pytest.raises(InputError, match=":2: the file has changed"):
            batch.check_records(slice(2))


@pytest.mark.parametrize("name", ["a.txt", "a.csv"])
def test_repeated_appends_cost_one_parse_and_do_not_hide_an_edit(tmp_path, monkeypatch, name):
    data = encode_file(name, [f"entry {index:04} " + "x" * 1000 for index in range(5000)])
    (path := tmp_path / name).write_bytes(data)
    with closing(open_corpus(path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        calls, parse_file = [], parsing._parse_file
        monkeypatch.setattr(parsing, "_parse_file", lambda *args: calls.append(args) or parse_file(*args))
        for index in range(0, 5000, 500):
            append_bytes(path, RECORD_ENCODERS[name]("appended"))
            corpus.read_records(np.array([index])).check_records(slice(1))
        assert len(calls) == 1
        for index in (1025, 1035, 2500, 4998):
            with path.open("r+b") as file:
                file.seek(data.index(b"entry %04d" % index))
                file.write(b"ENTRY")
            append_bytes(path, RECORD_ENCODERS[name]("appended"))
            with pytest.raises(InputError, match="the file has changed"):
                corpus.read_records(np.array([index])).check_records(slice(1))


def test_records_that_an_insertion_moves_are_still_present(tmp_path):
    (path := tmp_path / "a.txt.gz").write_bytes(gzip.compress(b"a\nb"))
    with closing(open_corpus(path, tmp_path / "state")) as corpus:
        collect_tags(corpus)
        path.write_bytes(gzip.compress(b"inserted\na\nb"))
        corpus.read_records(np.arange(2)).check_records(slice(2))
