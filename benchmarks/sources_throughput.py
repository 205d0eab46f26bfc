"""CPU time and peak memory of the record sources and the tag cache, with SHA-256 but without the OPRF.

Usage: python benchmarks/sources_throughput.py SCRATCH_DIRECTORY [--records 1000,2000000] [--kinds jsonl,csv]

Each measurement runs in a new process, checks every tag and a sample of the texts, and prints one JSON line.
"""

import argparse
import asyncio
import bz2
import csv
import gzip
import hashlib
import io
import json
import lzma
import multiprocessing
import resource
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from bodega.client.sources.compression import zstd
from bodega.client.sources.options import SourceOptions
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.protocol.run.manifest import Normalization, TagManifest, TagScheme
from bodega.tagging.keys import compute_digests, derive_tags

KINDS = "jsonl,json,jsonl.gz,jsonl.zst,jsonl.xz,jsonl.bz2,parquet,arrow,csv,tsv,txt,pairs.jsonl,chat.jsonl"
TEXT_FIELDS = {"pairs.jsonl": ["prompt", "text"], "chat.jsonl": "messages"}
OPENERS: dict[str, Callable[..., Any]] = {
    ".gz": lambda path: gzip.open(path, "wb", 1),  # noqa: SIM115 - closed by `write_source`.
    ".bz2": lambda path: bz2.open(path, "wb", 1),  # noqa: SIM115
    ".xz": lambda path: lzma.open(path, "wb", preset=0),  # noqa: SIM115
    ".zst": lambda path: zstd.open(path, "wb"),
}
RUN_SALT = bytes(16)
GROUP_ROW_COUNT = 10_000
READ_SAMPLE_COUNT = 2**17


class HashTagger:
    def hash_texts(self, texts: list[bytes]) -> bytes:
        return compute_digests(texts)

    async def compute_keys_from_hashes(self, hashes: bytes) -> bytes:
        return np.frombuffer(hashes, "V16")[::2].tobytes()


def iter_texts(record_count: int) -> Iterator[str]:
    """Yield distinct texts of about 100 bytes, a tenth of them not ASCII."""
    random = np.random.default_rng(0)
    words = np.array([random.bytes(3).hex() for _ in range(5000)])
    sentences = [" ".join(row) for row in words[random.integers(len(words), size=(GROUP_ROW_COUNT, 13))]]
    sentences[::10] = [f"café, {sentence}" for sentence in sentences[::10]]
    return (f"{index} {sentences[index % GROUP_ROW_COUNT]}" for index in range(record_count))


def create_row(kind: str, index: int, text: str) -> dict[str, Any]:
    if kind == "chat.jsonl":
        return {"messages": [{"content": "Go on.", "role": "user"}, {"content": text, "role": "assistant"}]}
    return {"prompt": "Go on.", "text": text} if kind == "pairs.jsonl" else {"id": index, "text": text}


def encode_expected_record(kind: str, text: str) -> bytes:
    if kind not in TEXT_FIELDS:
        return text.encode()
    row = create_row(kind, 0, text)
    return b"\xff" + msgspec.json.encode(row.get("messages") or list(row.values()))


def write_source(path: Path, kind: str, record_count: int) -> None:
    import pyarrow.parquet

    all_rows = (create_row(kind, index, text) for index, text in enumerate(iter_texts(record_count)))
    groups = iter(lambda: list(islice(all_rows, 10 * GROUP_ROW_COUNT)), [])
    if kind in ("parquet", "arrow"):
        schema = pyarrow.schema({"id": pyarrow.int64(), "text": pyarrow.string()})
        create_writer = pyarrow.parquet.ParquetWriter if kind == "parquet" else pyarrow.ipc.new_file
        with create_writer(path, schema) as writer:
            for rows in groups:
                writer.write_table(pyarrow.Table.from_pylist(rows, schema))
        return
    with OPENERS[path.suffix](path) if path.suffix in OPENERS else path.open("wb") as stream:
        for index, rows in enumerate(groups):
            if "jsonl" in kind:
                stream.write(msgspec.json.Encoder().encode_lines(rows))
            elif kind == "json":
                stream.write((b"," if index else b"[") + msgspec.json.format(msgspec.json.encode(rows))[1:-1])
            elif kind == "txt":
                stream.write("".join(row["text"] + "\n" for row in rows).encode())
            else:
                buffer = io.StringIO()
                table = [["id", "text"]] * (index == 0) + [row.values() for row in rows]
                csv.writer(buffer, "excel" if kind == "csv" else "excel-tab").writerows(table)
                stream.write(buffer.getvalue().encode())
        stream.write(b"]" * (kind == "json"))


def measure_run(path: Path, kind: str, record_count: int, normalization: Normalization, name: str) -> None:
    manifest = TagManifest(TagScheme.SHARED_KEY, bytes(32), "18.0.0", RUN_SALT, bytes(16), normalization)
    options = SourceOptions(TEXT_FIELDS.get(kind, "text"))
    result: dict[str, Any] = {"kind": kind, "records": record_count, "run": name}
    tag_hash = hashlib.sha256()
    start_time, start_cpu = time.perf_counter(), time.process_time()
    with closing(CachedCorpus(path, options, HashTagger(), manifest, path.parent / "state")) as corpus:

        async def consume_tags() -> None:
            async for tags in corpus.iter_tags():
                result.setdefault("first_window_ms", (time.perf_counter() - start_time) * 1e3)
                tag_hash.update(tags.tobytes())

        asyncio.run(consume_tags())
        result["ms"] = (time.perf_counter() - start_time) * 1e3
        result["scan_us"] = (time.process_time() - start_cpu) * 1e6 / record_count
        sample = np.random.default_rng(1).permutation(min(record_count, READ_SAMPLE_COUNT))
        indexes = sample * (record_count // len(sample))
        start_cpu = time.process_time()
        for batch_indexes in np.array_split(indexes, -(-len(indexes) // 4096)):
            texts = corpus.read_records(batch_indexes).texts
        result["random_read_us"] = (time.process_time() - start_cpu) * 1e6 / len(indexes)
    result["peak_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    check_answers(
        kind, record_count, tag_hash.digest(), dict(zip(batch_indexes.tolist(), texts, strict=True))
    )
    print(
        json.dumps({key: round(value, 2) if type(value) is float else value for key, value in result.items()})
    )


def check_answers(kind: str, record_count: int, tag_digest: bytes, texts_by_index: dict[int, str]) -> None:
    keys = bytearray()
    for index, text in enumerate(iter_texts(record_count)):
        record = encode_expected_record(kind, text)
        keys += hashlib.sha256(record).digest()[:16]
        if index in texts_by_index and texts_by_index[index].encode() != record.removeprefix(b"\xff"):
            raise SystemExit(f"record {index} of {kind} was read as {texts_by_index[index]!r}")
    if hashlib.sha256(derive_tags(bytes(keys), RUN_SALT).tobytes()).digest() != tag_digest:
        raise SystemExit(f"the tags of {kind} are wrong")


def run_in_process(function: Callable[..., None], *arguments: Any) -> None:
    process = multiprocessing.get_context("spawn").Process(target=function, args=arguments)
    process.start()
    process.join()
    if process.exitcode:
        raise SystemExit(f"{function.__name__} exited with code {process.exitcode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--records", default="1000,2000000")
    parser.add_argument("--kinds", default=KINDS)
    parser.add_argument("--normalization", type=Normalization, default=Normalization.LINES)
    arguments = parser.parse_args()
    for kind in arguments.kinds.split(","):
        for record_count in map(int, arguments.records.split(",")):
            path = arguments.scratch_directory / f"{kind}-{record_count}" / f"source.{kind}"
            path.parent.mkdir(parents=True)
            try:
                run_in_process(write_source, path, kind, record_count)
                for name in ("first", "restart"):
                    run_in_process(measure_run, path, kind, record_count, arguments.normalization, name)
            finally:
                shutil.rmtree(path.parent)


if __name__ == "__main__":
    main()
