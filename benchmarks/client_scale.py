"""Measures one client through the public API, with a trainer that does nothing.

It starts a temporary local cluster with the shared-key scheme and generates a JSON Lines file. Each run
is a new process and a new cluster. With --cold the first run also tags; otherwise the cache is filled first.
"""

import argparse
import asyncio
import json
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
import types
from pathlib import Path

import psutil


def parse_cpus(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def write_records(path, record_count, text_length):
    with path.open("w") as file:
        for start in range(0, record_count, 100_000):
            indexes = range(start, min(start + 100_000, record_count))
            file.write("".join(f'{{"text":"{index:x<{text_length}}"}}\n' for index in indexes))


async def fill_cache(directory):
    from bodega.client.opening import load_credentials, open_member_corpus
    from bodega.client.sources.options import SourceOptions

    credentials = load_credentials(directory / "member.toml")
    source = [directory / "records.jsonl"]
    async with open_member_corpus(credentials, source, SourceOptions(), directory / "state", 0) as member:
        async for _ in member.corpus.iter_tags():
            pass


def measure_client(directory, arguments):
    """Runs in its own process, so that the times include Python's start and the imports."""
    start_time = float(os.environ["START_TIME"])
    import bodega

    bodega.Client  # noqa: B018 - imports the client.
    import_cpu_seconds = time.process_time()

    if arguments.skip_reads:
        from bodega.client.tag_cache.cached_corpus import CachedCorpus

        CachedCorpus.read_records = lambda _, indexes: types.SimpleNamespace(
            texts=["x"] * len(indexes), check_records=lambda _: None
        )
    milestones = {}
    settings = bodega.ClientSettings(**json.loads(arguments.settings))
    source = [directory / "records.jsonl"]
    with bodega.Client(directory / "member.toml", source, directory / "state", settings=settings) as client:
        for task in client.iter_tasks(arguments.records_per_update):
            weights = task.load_model()
            for batch in task.iter_batches(arguments.batch_size):
                if batch.texts and not milestones:
                    milestones["first_step_seconds"] = time.time() - start_time
            (task.submit if arguments.blocking_submit else task.submit_in_background)(weights)
            statistics = client.get_statistics()
            if not statistics.is_tagging:
                milestones.setdefault("all_tags_read_seconds", time.time() - start_time)
                if statistics.registered_record_count == statistics.record_count:
                    milestones.setdefault("all_registered_seconds", time.time() - start_time)
        seconds = time.time() - start_time
        statistics = client.get_statistics()
        renewal_bytes = sum(child.memory_info().rss for child in psutil.Process().children())
    if statistics.trained_record_count != arguments.records:
        raise SystemExit(f"expected {arguments.records} trained records: {statistics}")
    usage = resource.getrusage(resource.RUSAGE_SELF)
    peak_kib = next(line for line in Path("/proc/self/status").read_text().splitlines() if "VmHWM" in line)
    figures = milestones | {
        "seconds": seconds,
        "records_per_second": arguments.records / seconds,
        "records_per_cpu_second": arguments.records / (usage.ru_utime + usage.ru_stime),
        "import_cpu_seconds": import_cpu_seconds,
        "peak_resident_mib": int(peak_kib.split()[1]) / 1024,
        "renewal_process_mib": renewal_bytes / 2**20,
        "records_per_update": arguments.records / statistics.accepted_update_count,
        "cached_record_count": statistics.cached_record_count,
    }
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}), flush=True)


def run_benchmark(directory, arguments):
    from bodega.cluster import launcher
    from bodega.cluster.access.tag_keys import generate_key_file
    from bodega.cluster.initialize import ClusterOptions, initialize_cluster
    from bodega.protocol.run.manifest import TagScheme
    from bodega.runtime.config_file import write_config_file

    if not (directory / "key.toml").exists():
        write_records(directory / "records.jsonl", arguments.records, arguments.text_length)
        write_config_file(directory / "key.toml", generate_key_file(TagScheme.SHARED_KEY))
    options = ClusterOptions(
        node_count=arguments.nodes,
        registry_process_count=arguments.registry_processes,
        shard_count=arguments.shards,
        tag_key_path=directory / "key.toml",
    )
    for _ in range(arguments.runs):
        cluster = initialize_cluster(directory / "cluster", options)
        try:
            cluster.add_member("member", directory / "member.toml")
            if not arguments.cold and not (directory / "state").exists():
                asyncio.run(fill_cache(directory))
            launcher.start_cluster(cluster, cpus=arguments.server_cpus)
            asyncio.run(launcher.wait_until_serving(cluster))
            subprocess.run(
                [sys.executable, *sys.argv, "--measure", "--directory", directory],
                env=os.environ | {"START_TIME": str(time.time())},
                preexec_fn=lambda: os.sched_setaffinity(0, arguments.client_cpus),
                check=True,
            )
        finally:
            launcher.stop_cluster(cluster)
            shutil.rmtree(cluster.path)
            (directory / "member.toml").unlink(missing_ok=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=5_000_000)
    parser.add_argument("--text-length", type=int, default=64)
    parser.add_argument("--records-per-update", type=int, default=10_000)
    parser.add_argument("--batch-size", type=int, default=32)
    parser.add_argument("--blocking-submit", action="store_true", help="do not overlap submissions")
    parser.add_argument("--settings", default="{}", help="ClientSettings as JSON")
    parser.add_argument("--skip-reads", action="store_true", help="measure without reading the texts")
    parser.add_argument("--cold", action="store_true")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--registry-processes", type=int, default=1)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--client-cpus", type=parse_cpus, default="0")
    parser.add_argument("--server-cpus", type=parse_cpus, default="1-3")
    parser.add_argument("--directory", type=Path, help="keep the records and the cache here for later runs")
    parser.add_argument("--measure", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.measure:
        measure_client(arguments.directory, arguments)
    elif arguments.directory:
        arguments.directory.mkdir(exist_ok=True)
        run_benchmark(arguments.directory, arguments)
    else:
        with tempfile.TemporaryDirectory() as directory:
            run_benchmark(Path(directory), arguments)


if __name__ == "__main__":
    main()
