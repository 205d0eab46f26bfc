"""Throughput and peak memory of the record sources and the tag cache, without the cost of the OPRF.

Usage: python benchmarks/sources_throughput.py SCRATCH_DIRECTORY [--records N] [--formats jsonl,csv] [--keep]

Each measurement runs in a new process and prints one JSON line.
"""

import argparse
import asyncio
import csv
import gzip
import io
import json
import multiprocessing
import os
import resource
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import psutil

from bodega.client.sources.options import SourceOptions
from bodega.client.tag_cache.cached_corpus import CachedCorpus
from bodega.protocol.manifest import TagManifest, TagScheme
from bodega.tagging.keys import compute_digests

FORMATS = "jsonl,jsonl.gz,jsonl.zst,parquet,arrow,csv,tsv,txt"
MANIFEST = TagManifest(TagScheme.SHARED_KEY, bytes(32), "18.0.0", bytes(32), bytes(16))
GROUP_ROW_COUNT = 100_000
READ_SAMPLE_COUNT = 2**18


class RandomTagger:
    def __init__(self) -> None:
        self.text_count = 0
        self._random = np.random.default_rng(0)

    def hash_texts(self, texts: list[bytes]) -> bytes:
        return compute_digests(texts)

    async def compute_keys_from_hashes(self, hashes: bytes) -> bytes:
        self.text_count += len(hashes) // 32
        return self._random.bytes(len(hashes) // 2)


def iter_row_groups(record_count: int) -> Iterator[list[dict[str, Any]]]:
    """Yield rows with distinct texts of about 100 bytes, a tenth of them not ASCII."""
    random = np.random.default_rng(0)
    words = np.array([random.bytes(3).hex() for _ in range(5000)])
    sentences = [" ".join(row) for row in words[random.integers(len(words), size=(GROUP_ROW_COUNT, 13))]]
    sentences[::10] = [f"café, {sentence}" for sentence in sentences[::10]]
    for start in range(0, record_count, GROUP_ROW_COUNT):
        indexes = range(start, min(start + GROUP_ROW_COUNT, record_count))
        yield [{"id": i, "text": f"{i} {sentence}"} for i, sentence in zip(indexes, sentences, strict=False)]


def write_source(path: Path, extension: str, record_count: int) -> None:
    import pyarrow.parquet

    groups = iter_row_groups(record_count)
    if extension in ("parquet", "arrow"):
        schema = pyarrow.schema({"id": pyarrow.int64(), "text": pyarrow.string()})
        create_writer = pyarrow.parquet.ParquetWriter if extension == "parquet" else pyarrow.ipc.new_file
        with create_writer(path, schema) as writer:
            for rows in groups:
                writer.write_table(pyarrow.Table.from_pylist(rows, schema))
        return
    with gzip.open(path, "wb", 1) if extension.endswith("gz") else pyarrow.output_stream(path) as stream:
        for index, rows in enumerate(groups):
            if extension.startswith("jsonl"):
                stream.write(msgspec.json.Encoder().encode_lines(rows))
            elif extension == "txt":
                stream.write("".join(row["text"] + "\n" for row in rows).encode())
            else:
                buffer = io.StringIO()
                table = [["id", "text"]] * (index == 0) + [row.values() for row in rows]
                csv.writer(buffer, "excel" if extension == "csv" else "excel-tab").writerows(table)
                stream.write(buffer.getvalue().encode())


def measure_run(path: Path, state_directory: Path, run_name: str) -> None:
    idle_bytes = psutil.Process().memory_info().rss
    result: dict[str, Any] = {"source": path.name, "run": run_name}
    tagger = RandomTagger()
    start_time, start_cpu = time.perf_counter(), time.process_time()
    with closing(CachedCorpus(path, SourceOptions(), tagger, MANIFEST, state_directory)) as corpus:

        async def consume_tags() -> None:
            async for _ in corpus.iter_tags():
                result.setdefault("first_window_seconds", time.perf_counter() - start_time)

        asyncio.run(consume_tags())
        result["seconds"] = time.perf_counter() - start_time
        result["cpu_seconds"] = time.process_time() - start_cpu
        result["records_per_second"] = round(corpus.tagged_record_count / result["seconds"])
        result["tagged_texts"] = tagger.text_count
        if run_name == "restart":
            result |= measure_reads(corpus)
            start_time = time.perf_counter()
            corpus.count_distinct_records()
            result["distinct_count_seconds"] = time.perf_counter() - start_time
    result["idle_mb"] = idle_bytes // 10**6
    result["peak_mb"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024 // 10**6
    print(
        json.dumps(
            {key: round(value, 3) if isinstance(value, float) else value for key, value in result.items()}
        )
    )


def measure_reads(corpus: CachedCorpus) -> dict[str, float]:
    random = np.random.default_rng(1)
    corpus.read_records(np.arange(1))
    result = {}
    for batch_size in (32, 256, 4096):
        batches = random.integers(
            corpus.tagged_record_count, size=(READ_SAMPLE_COUNT // batch_size, batch_size)
        )
        start_time = time.perf_counter()
        for indexes in batches:
            corpus.read_records(indexes)
        result[f"read_{batch_size}_us"] = (time.perf_counter() - start_time) * 1e6 / READ_SAMPLE_COUNT
    return result


def run_in_process(function: Callable[..., None], *arguments: Any) -> None:
    process = multiprocessing.get_context("spawn").Process(target=function, args=arguments)
    process.start()
    process.join()
    if process.exitcode:
        raise SystemExit(f"{function.__name__} exited with code {process.exitcode}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch_directory", type=Path)
    parser.add_argument("--records", type=int, default=10_000_000)
    parser.add_argument("--formats", default=FORMATS)
    parser.add_argument("--keep", action="store_true", help="keep the generated files for the next run")
    arguments = parser.parse_args()
    arguments.scratch_directory.mkdir(parents=True, exist_ok=True)
    for extension in arguments.formats.split(","):
        path = arguments.scratch_directory / f"{arguments.records}.{extension}"
        state_directory = path.with_name(path.name + ".state")
        if not path.exists():
            run_in_process(write_source, path, extension, arguments.records)
        shutil.rmtree(state_directory, ignore_errors=True)
        run_in_process(measure_run, path, state_directory, "first")
        run_in_process(measure_run, path, state_directory, "restart")
        if extension == "jsonl":
            os.utime(path)
            run_in_process(measure_run, path, state_directory, "touched")
        if not arguments.keep:
            path.unlink()
            shutil.rmtree(state_directory)


if __name__ == "__main__":
    main()
