"""The latency of claims in the simulator, while one of nine servers is slow or dead.

Each line has the mean, the 99th percentile and the maximum in ms, from 10 s after the fault, then the maximum
before that, and the number of elections. See journal/slow-registries.md.
"""

import argparse
import concurrent.futures
import itertools

import numpy as np

from tests.simulation.slow_servers import FAULTS, VICTIMS, measure_claims


def format_run(fault: str, victim: str, arguments: argparse.Namespace) -> str:
    result = measure_claims(
        FAULTS[fault], victim, arguments.seconds, arguments.period, arguments.loses_site, arguments.seed
    )
    late = 1000 * result.list_latencies(10.0)
    return (
        f"{fault:14} {victim:9} {late.mean():6.0f} {np.percentile(late, 99):6.0f} {late.max():6.0f} "
        f"{1000 * result.list_latencies(0.0, 10.0).max():6.0f} {result.election_count:4} "
        f"lost leases: {result.lost_lease_count}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--victims", nargs="+", choices=VICTIMS, default=VICTIMS)
    parser.add_argument("--seconds", type=float, default=40.0)
    parser.add_argument("--period", type=float, help="the fault ends and returns after this many seconds")
    parser.add_argument("--loses-site", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    if arguments.loses_site and "dead" in arguments.faults:  # Some groups would have no majority.
        arguments.faults.remove("dead")
    faults, victims = zip(*itertools.product(arguments.faults, arguments.victims), strict=True)
    with concurrent.futures.ProcessPoolExecutor(8) as pool:
        for line in pool.map(format_run, faults, victims, itertools.repeat(arguments)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
