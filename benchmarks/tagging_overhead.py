"""CPU time per record of tagging, against the bare library calls.

A real key service process and a Tagger with one worker exchange batches over loopback TLS. Short rounds
of the product and of the bare calls alternate on one core, so that both see the same noise.

    taskset -c 0 python benchmarks/tagging_overhead.py --scheme ristretto255
"""

import argparse
import asyncio
import ctypes
import hashlib
import json
import os
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from bodega.cluster.initialize import ClusterOptions, initialize_cluster
from bodega.cluster.launcher import start_process, stop_cluster
from bodega.protocol.manifest import TagScheme
from bodega.protocol.topology import ProcessRole
from bodega.tagging.keys import derive_tags
from bodega.tagging.oprf import LANE_COUNT, load_suite
from bodega.tagging.tagger import Tagger, TaggerSettings
from bodega.transport.router import Router
from bodega.transport.tls import create_runtime

RECORD_BYTES = 500
ROUND_RECORD_COUNT = 4 * TaggerSettings().max_batch_records


def describe_bare_calls(scheme):
    """Return the backend's name, and (function, arguments, records per call) for hashing and multiplying."""
    if scheme == TagScheme.SHARED_KEY:
        keyed_state, text = hashlib.blake2b(key=bytes(32), digest_size=16), os.urandom(RECORD_BYTES)

        def hash_text():
            state = keyed_state.copy()
            state.update(text)
            state.digest()

        return "hashlib", (hash_text, (), 1), None
    suite = load_suite(scheme)
    scalar, element = suite.generate_key(), suite.blind_digests(bytes(32)).elements
    product = ctypes.create_string_buffer(32)
    if scheme == TagScheme.RISTRETTO255:
        hash_call = (suite._map_to_element, (product, os.urandom(64)), 1)
        return "libsodium", hash_call, (suite._multiply_element, (product, scalar, element), 1)
    hash_call = (suite.monocypher.elligator_map, (os.urandom(32),), 1)
    if suite._multiply is suite.multiply_with_libsodium:
        arguments = (suite.ffi.new("unsigned char[32]"), scalar, element)
        return "libsodium", hash_call, (suite.lib.crypto_scalarmult, arguments, 1)
    pointer_array = ctypes.c_char_p * LANE_COUNT
    operands = (ctypes.cast(product, ctypes.c_char_p), scalar, element)
    arguments = [pointer_array(*[operand] * LANE_COUNT) for operand in operands]
    return "crypto_mb", hash_call, (suite._multiply.__self__._multiply_lanes, arguments, LANE_COUNT)


def measure_bare_seconds(call):
    if call is None:
        return 0.0
    function, arguments, records_per_call = call
    start_time = time.process_time()
    for _ in range(ROUND_RECORD_COUNT // records_per_call):
        function(*arguments)
    return time.process_time() - start_time


def read_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_derivation_rate():
    record_keys = os.urandom(16 * 65_536)
    start_time = time.process_time()
    for _ in range(500):
        derive_tags(record_keys, bytes(16))
    return 500 * 65_536 / (time.process_time() - start_time)


async def measure_overhead(credentials, server_pids, duration_seconds):
    scheme = credentials.manifest.tags.scheme
    backend, hash_call, multiply_call = describe_bare_calls(scheme)
    texts = [os.urandom(RECORD_BYTES) for _ in range(ROUND_RECORD_COUNT)]
    router = Router(create_runtime(credentials.tls), credentials.topology)
    async with Tagger(credentials, router, worker_count=1) as tagger:
        await tagger.compute_record_keys(texts * 2)  # Starts the worker and connects.
        servers = [psutil.Process(pid) for pid in server_pids]
        workers = [child for child in psutil.Process().children() if child.pid not in server_pids]
        server_seconds, worker_seconds = -read_cpu_seconds(servers), -read_cpu_seconds(workers)
        parent_seconds = hash_seconds = multiply_seconds = 0.0
        record_count = 0
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            start_time = time.process_time()
            await tagger.compute_record_keys(texts)
            parent_seconds += time.process_time() - start_time
            record_count += len(texts)
            hash_seconds += measure_bare_seconds(hash_call)
            multiply_seconds += measure_bare_seconds(multiply_call)
            await asyncio.sleep(0)
        server_seconds += read_cpu_seconds(servers)
        worker_seconds += read_cpu_seconds(workers)
    await router.close()
    seconds_by_name = {
        "client_us": parent_seconds + worker_seconds,
        "client_parent_us": parent_seconds,
        "client_bare_us": hash_seconds + 2 * multiply_seconds,
        "server_us": server_seconds,
        "server_bare_us": multiply_seconds,
    }
    return {"scheme": scheme, "backend": backend, "record_count": record_count} | {
        name: round(seconds * 1e6 / record_count, 2) for name, seconds in seconds_by_name.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scheme", type=TagScheme, choices=TagScheme, default=TagScheme.RISTRETTO255)
    parser.add_argument("--duration-seconds", type=float, default=30.0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        options = ClusterOptions(tag_scheme=arguments.scheme, key_process_count=1)
        cluster = initialize_cluster(Path(directory, "cluster"), options)
        credentials = cluster.add_member("member", Path(directory, "member.toml"))
        try:
            names = credentials.topology.get_process_names(ProcessRole.KEY_SERVICE)
            server_pids = [start_process(cluster, name) for name in names[:1]]
            result = uvloop.run(measure_overhead(credentials, server_pids, arguments.duration_seconds))
        finally:
            stop_cluster(cluster)
    print(json.dumps(result | {"derived_tags_per_second": round(measure_derivation_rate())}))


if __name__ == "__main__":
    main()
