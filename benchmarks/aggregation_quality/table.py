"""Runs the rows of docs/performance/model-quality.md with the default encodings, and prints JSON lines."""

import argparse
import json

import simulate
from encoded_run import EncodedRun

ROWS = [
    "--problem least-squares --members 256",
    "--problem batch-norm --members 32",
    "--problem batch-norm --members 256",
    "--problem batch-norm --members 256 --task-records 64",
    "--problem batch-norm --members 256 --scenario together",
    "--problem recurrent --members 32",
    "--problem recurrent --members 256 --task-records 64 --records 65536",
    "--problem recurrent --members 256 --task-records 64",
    "--problem recurrent --members 256 --task-records 32 --records 32768",
    "--problem recurrent --members 256 --task-records 32",
    "--problem text --members 1 --records 8192",
    "--problem text --members 4",
    "--problem text --members 32",
    "--problem text --members 256",
    "--problem text --members 4000 --task-records 8 --records 128000",
    "--problem text --members 256 --scenario spread",
    "--problem text --members 32 --outlier 1e30",
    "--problem text --members 256 --prefetch 0.2",
    "--problem text --members 256 --prefetch 0.5",
    "--problem text --members 256 --prefetch 1",
    "--problem text --members 256 --prefetch 1 --records 262144",
    "--problem text --members 256 --prefetch 1 --records 524288",
    "--problem text --members 5 --scenario long --records 32768",
    "--problem text --members 5 --scenario long --records 8192",
    "--problem text --members 5 --scenario long --records 16384 --long-fraction 0.25",
    "--problem text --members 5 --scenario long --records 32768 --long-fraction 0.125",
    "--problem text --members 2 --records 16384",
    "--problem text --members 4 --records 2048",
    "--problem text --members 64 --records 49152",
]


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to simulate.py.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--rows", type=int, nargs="+", default=range(len(ROWS)), help="indexes, from 0")
    arguments, common_options = parser.parse_known_args()
    for index in arguments.rows:
        for seed in arguments.seeds:
            options = [*ROWS[index].split(), "--seed", str(seed), *common_options]
            result = simulate.measure_losses(simulate.parse_arguments(options), EncodedRun)
            print(json.dumps({"row": ROWS[index], "seed": seed} | result), flush=True)


if __name__ == "__main__":
    main()
