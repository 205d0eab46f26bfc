"""`bodega bench --scenario model`, with the members' downloads going through nginx or not.

    python benchmarks/cached_downloads.py [--no-cache]

nginx has the configuration in deploy/. Its figures include the warm-up and the members' first anchors.
`download_bytes_per_parameter` has only the bytes that members get from the cluster itself.
"""

import argparse
import collections
import contextlib
import json
import os
import subprocess
import tempfile
from pathlib import Path

import psutil
import uvloop
from safetensors.numpy import save_file

from bodega.bench.crowd_check import find_violations
from bodega.bench.model import check_model, measure_members
from bodega.bench.model_deltas import StandInModel
from bodega.bench.options import BenchOptions, ModelOptions
from bodega.bench.testbed import start_testbed
from bodega.cluster.planning.ports import reserve_port_range
from bodega.protocol.topology import ProcessRole

CONFIG_PATH = Path(__file__).parents[1] / "deploy/nginx-cache.conf"
LOG_SETTINGS = "log_format sizes '$upstream_cache_status $body_bytes_sent'; access_log sizes.log sizes;"
REPORTED_SUFFIXES = ("cpu_ms_per_million_parameters", "bytes_per_parameter", "seconds_per_task")


@contextlib.contextmanager
def serve_cache(topology, directory, figures):
    """Load processes that start in this context use the cache. Its figures are added at the end."""
    address = f"127.0.0.1:{reserve_port_range(1)}"
    gateways = [topology.processes[name] for name in topology.get_process_names(ProcessRole.GATEWAY)]
    servers = " ".join(f"server {gateway.address};" for gateway in gateways)
    text = CONFIG_PATH.read_text().replace("8080", address).replace("access_log off;", LOG_SETTINGS)
    text = text.replace("server gateway.example.org:7400;", servers)
    config_path = directory / "nginx.conf"
    config_path.write_text(
        text if os.geteuid() else f"user root;\n{text}"
    )  # Only root may enter `directory`.
    os.environ["BODEGA_MODEL_CACHE_URL"] = f"http://{address}"
    with subprocess.Popen(["nginx", "-p", directory, "-e", "stderr", "-c", config_path]) as nginx:
        try:
            yield
            cpu_seconds = sum(sum(child.cpu_times()[:2]) for child in psutil.Process(nginx.pid).children())
        finally:
            nginx.terminate()
    byte_counts = collections.Counter()
    for status, byte_count in map(str.split, (directory / "sizes.log").read_text().splitlines()):
        byte_counts[status] += int(byte_count)
    figures["cache_megabytes_by_status"] = {status: count // 10**6 for status, count in byte_counts.items()}
    figures["cache_cpu_ms_per_megabyte"] = round(cpu_seconds / byte_counts.total() * 1e9, 2)


async def run_benchmark(arguments, directory):
    shape = ModelOptions(arguments.parameters, active_member_count=arguments.active_members, round_count=0)
    options = BenchOptions(
        duration_seconds=arguments.duration,
        session_count=arguments.sessions,
        model=shape,
        settings={"gateway": {"serves_http_caches": True}},
    )
    model, figures = StandInModel(shape.parameter_count, shape.get_tensor_count(), 0), {}
    save_file(model.create_initial_weights(), model_path := directory / "model.safetensors")
    async with start_testbed(options, flush_when_idle=False, model_path=model_path) as testbed:
        cache = serve_cache(testbed.router.topology, directory, figures)
        with cache if arguments.cache else contextlib.nullcontext():
            results, logs = await measure_members(testbed, options, str(directory))
        violations = await find_violations(testbed, [log.records for log in logs])
        violations |= await check_model(testbed, model, logs)
    figures |= {name: round(value, 3) for name, value in results.items() if name.endswith(REPORTED_SUFFIXES)}
    return {"violations": violations, "updates_per_version": round(results["updates_per_version"]), **figures}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cache", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--parameters", type=int, default=12_000_000)
    parser.add_argument("--sessions", type=int, default=1100)
    parser.add_argument("--active-members", type=int, default=16)
    parser.add_argument("--duration", type=float, default=10.0)
    with tempfile.TemporaryDirectory() as directory:
        figures = uvloop.run(run_benchmark(parser.parse_args(), Path(directory)))
    print(json.dumps(figures))
    raise SystemExit(bool(figures["violations"]))


if __name__ == "__main__":
    main()
