"""The servers' cost of one download and one upload of a model: Bodega and Flower, in turn on the same cores.

    python benchmarks/peers/model_cycle.py --repeats 3
    python benchmarks/peers/model_cycle.py --parameters 20000000 --sessions 16 --task-seconds 5

It needs the `flower` extra. Other options go to `bodega bench --scenario model`. Flower runs FedAvg over TLS
with its default F32 transfers, and stores nothing. Each run prints one line of JSON.
"""

import argparse
import json
import multiprocessing
import os
import resource
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import flwr
import numpy as np

PROCESSES = multiprocessing.get_context("spawn")


class IncrementingClient(flwr.client.NumPyClient):
    def fit(self, parameters, config):
        return [values + 1 for values in parameters], 1, {}


def run_flower_client(address, certificate):
    client = IncrementingClient().to_client()
    flwr.client.start_client(
        server_address=address, client=client, root_certificates=certificate, max_retries=20
    )


def create_certificate():
    """Return a self-signed certificate for the loopback address, and its key."""
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out certificate -subj /CN=flower"
    command += " -addext subjectAltName=IP:127.0.0.1"
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
        return Path(directory, "certificate").read_bytes(), Path(directory, "key").read_bytes()


def measure_flower(parameter_count, client_count, round_count):
    """This process is the server. An additional first round, in which the clients connect, is not counted."""
    certificate, key = create_certificate()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    samples, violations = [], []

    def record_round(round_number, tensors, config):
        samples.append((time.process_time(), time.monotonic()))
        if round_number > round_count:
            violations.extend(not np.allclose(values, round_number) for values in tensors)

    tensors = np.array_split(np.zeros(parameter_count, np.float32), max(1, parameter_count // 10**6))
    strategy = flwr.server.strategy.FedAvg(
        fraction_evaluate=0,
        min_fit_clients=client_count,
        min_available_clients=client_count,
        accept_failures=False,
        evaluate_fn=record_round,
        initial_parameters=flwr.common.ndarrays_to_parameters(tensors),
    )
    for _ in range(client_count):
        PROCESSES.Process(target=run_flower_client, args=(address, certificate), daemon=True).start()
    flwr.server.start_server(
        server_address=address,
        config=flwr.server.ServerConfig(round_count + 1),
        strategy=strategy,
        certificates=(certificate, certificate, key),
    )
    cpu_seconds, seconds = np.subtract(samples[round_count + 1], samples[1])
    total_count = parameter_count * client_count * round_count
    return {
        "violation_count": sum(violations),
        "server_cpu_ms_per_million_parameters": cpu_seconds * 1e9 / total_count,
        "parameters_per_second": total_count / seconds,
        "largest_server_mebibytes": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--parameters", type=int, default=12_000_000)
    parser.add_argument("--flower-clients", type=int, default=16, help="each is a process")
    parser.add_argument("--flower-rounds", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=1)
    arguments, bench_options = parser.parse_known_args()
    os.environ["FLWR_TELEMETRY_ENABLED"] = "0"  # For the child processes, which run Flower.
    command = [sys.executable, "-m", "bodega", "bench", "--scenario", "model", "--json"]
    command += ["--parameters", str(arguments.parameters), *bench_options]
    for _ in range(arguments.repeats):
        print(json.dumps({"system": "bodega", **json.loads(subprocess.check_output(command))}), flush=True)
        with ProcessPoolExecutor(1, PROCESSES) as pool:
            shape = arguments.parameters, arguments.flower_clients, arguments.flower_rounds
            figures = pool.submit(measure_flower, *shape).result()
        print(json.dumps({"system": "flower", **figures}), flush=True)
        if figures["violation_count"]:
            sys.exit("Flower's model is not the mean of its clients' models")


if __name__ == "__main__":
    main()
