"""What a model costs one member beside its trainer's weights: memory, disk, bytes written and CPU time.

    python benchmarks/member_model.py --parameters 1073741824 --tensors 1

There is no cluster, so the disk holds only the member's files. The client's own download and encoding run
against a stub of the stores, in which every slice has the same random anchor, steps and difference. Each task
is one round later than the last, and its version is downloaded before that one's submission, as in a
large run. Each load is compared with the reference decoding.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import json
import os
import tempfile
import threading
import time
from pathlib import Path
from unittest import mock

import numpy as np
import psutil

from bodega.client.models import anchor_cache
from bodega.client.models.model_copy import fetch_version
from bodega.client.training.update_encoding import WeightChange, encode_change
from bodega.codec import differences
from bodega.protocol.digests import hash_blob
from bodega.protocol.ledger_messages import ModelSlice, ModelVersion
from bodega.protocol.limits import MAX_BLOB_CHUNK_BYTES
from bodega.protocol.model.anchors import Anchor, AnchorStep, StoredSlice
from bodega.protocol.model.sampled_blocks import Sampling
from bodega.protocol.run.features import ROTATED_UPLOADS
from bodega.protocol.run.manifest import Aggregation, Encoding, TensorSpec
from bodega.protocol.stores.store_messages import BlobChunk
from bodega.protocol.tensors import encode_header
from bodega.transport.chunk_window import ChunkWindow

SLICE_VALUE_COUNT = 2**24
MANIFEST = mock.Mock(
    aggregation=Aggregation.MEAN,
    required_features=(ROTATED_UPLOADS,),
    rotated_upload_encoding=Encoding.ROTATED2,
    model_metadata={},
    has_fixed_buffers=False,
)


class StubReader(contextlib.nullcontext):
    def __init__(self, blobs, *_, **__):
        super().__init__(self)
        self.set_held_blobs = self.record_progress = lambda *_: None
        self.direct_keys, self.window, self._blobs = set(), ChunkWindow(), blobs

    def iter_stream(self, blob):
        return self.iter_chunks([blob])

    async def iter_chunks(self, ranges):
        for location, start, stop in ranges:
            for offset in range(start, stop, MAX_BLOB_CHUNK_BYTES):
                yield BlobChunk(stop, self._blobs[location.digest][offset : offset + MAX_BLOB_CHUNK_BYTES])


def create_versions(blobs, schema, slice_count, arguments):
    """Return each version, with the digest of the values of one of its slices."""

    def store_blob(data):
        blobs[digest := hash_blob(data)] = memoryview(bytes(data))
        return StoredSlice(digest, len(data), ())

    random, header, versions = np.random.default_rng(0), encode_header(schema), []
    tensors = {"values": random.standard_normal(SLICE_VALUE_COUNT, np.float32)}
    anchor, steps = differences.create_anchor(0, tensors, tensors), ()
    for number in range(arguments.tasks + 1):
        if number:
            tensors["values"] += random.standard_normal(SLICE_VALUE_COUNT, np.float32) / 100
            step = differences.encode_step(anchor, tensors, tensors, number)
            steps = (
                AnchorStep(number, (hash_blob(anchor),) * slice_count, (store_blob(step),) * slice_count),
            )
            differences.apply_step(anchor, step)
        first, other = (
            differences.encode_version(anchor, tensors, tensors, part, arguments.bits)
            for part in (header, b"")
        )
        sizes = [4 * SLICE_VALUE_COUNT + (0 if index else len(header)) for index in range(slice_count)]
        version = ModelVersion(
            number,
            bytes(32),
            number,
            slices=tuple(ModelSlice(bytes(32), size, ()) for size in sizes),
            anchor=Anchor(number, (store_blob(anchor),) * slice_count, steps),
            differences=(store_blob(first), *[store_blob(other)] * (slice_count - 1)),
        )
        versions.append((version, hash_blob(differences.decode_version(anchor, other))))
    return versions


def read_anonymous_bytes():
    return 1024 * int(Path("/proc/self/status").read_text().partition("RssAnon:")[2].split()[0])


def count_file_bytes(directory):
    """Count the open and the mapped files of `directory`, including the unlinked ones."""
    sizes = {}
    for path in Path("/proc/self/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(path).startswith(str(directory)):
                status = path.stat()
                sizes[status.st_ino] = 512 * status.st_blocks
    return sum(sizes.values())


def record_peaks(peaks, directory, has_ended):
    while not has_ended.wait(0.02):
        peaks["memory"] = max(peaks["memory"], read_anonymous_bytes())
        peaks["disk"] = max(peaks["disk"], count_file_bytes(directory))


async def run_tasks(versions, directory, arguments):
    """Return the wall and CPU seconds of each phase, and the bytes that each task wrote."""
    times, written_counts = collections.defaultdict(list), []

    @contextlib.contextmanager
    def measure_phase(name):
        start_times = np.array([time.monotonic(), time.process_time()])
        yield
        times[name].append([time.monotonic(), time.process_time()] - start_times)

    anchors, sampling = anchor_cache.AnchorCache(None, directory), Sampling(arguments.divisor, 0)
    model = await fetch_version(None, directory, versions[0][0], anchors=anchors)
    for (_, expected_digest), (next_version, _) in itertools.pairwise(versions):
        start_count = psutil.Process().io_counters().write_chars
        with measure_phase("load"):
            weights = model.create_arrays()
        [*_, last] = weights.values()
        if (
            last.size >= SLICE_VALUE_COUNT
            and hash_blob(last[-SLICE_VALUE_COUNT:].view("u1").data) != expected_digest
        ):
            raise RuntimeError(f"version {model.version} was decoded incorrectly")
        with measure_phase("change_weights"):
            for name in weights:
                weights[name] *= np.float32(1.001)
        with measure_phase("download"):
            next_model = await fetch_version(None, directory, next_version, anchors=anchors)
        for name, change in (
            ("encode_weights", WeightChange({}, None, False, weights=weights)),
            ("encode_delta", WeightChange(weights, None, False)),
        ):
            with measure_phase(name):
                encode_change(change, model, MANIFEST, sampling, directory)
        written_counts.append(psutil.Process().io_counters().write_chars - start_count)
        model = next_model
        del weights, last, change
    return {name: np.median(values, axis=0) for name, values in times.items()}, max(written_counts)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--parameters", type=int, default=2**28, help=f"a multiple of {SLICE_VALUE_COUNT}")
    parser.add_argument("--tensors", type=int, default=4, help="a power of two")
    parser.add_argument("--tasks", type=int, default=4)
    parser.add_argument("--bits", type=int, default=1, help="of a version's difference")
    parser.add_argument("--divisor", type=int, default=32, help="of the update's sample")
    arguments, blobs = parser.parse_args(), {}
    count = arguments.parameters
    schema = {
        f"{index:06}": TensorSpec("F32", [count // arguments.tensors]) for index in range(arguments.tensors)
    }
    versions = create_versions(blobs, schema, count // SLICE_VALUE_COUNT, arguments)
    anchor_cache.VersionReader = lambda *_, **__: StubReader(blobs)
    stub_bytes, peaks, has_ended = sum(map(len, blobs.values())), collections.Counter(), threading.Event()
    with tempfile.TemporaryDirectory() as directory:
        threading.Thread(target=record_peaks, args=(peaks, directory, has_ended), daemon=True).start()
        times, written_count = asyncio.run(run_tasks(versions, Path(directory), arguments))
        has_ended.set()
    figures = {
        "mebibytes_beside_weights": (peaks["memory"] - stub_bytes - 4 * count) // 2**20,
        "disk_bytes_per_parameter": round(peaks["disk"] / count, 2),
        "written_bytes_per_parameter": round(written_count / count, 2),
        "seconds": {name: round(wall, 2) for name, (wall, _) in times.items()},
        "cpu_ms_per_million_parameters": {
            name: round(cpu / count * 1e9, 2) for name, (_, cpu) in times.items()
        },
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
