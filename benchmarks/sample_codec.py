"""CPU-ms per million parameters of sampling, validating and folding an update, by divisor, without I/O.

`batch fold` adds UPDATE_COUNT updates to a slice in one call, and `eager fold` adds one per call. The totals
exceed the processor's caches.
"""

import argparse
import collections
import time

import numpy as np

from bodega.codec.deltas import rotate_delta
from bodega.codec.rotation import BlockRange, add_rotated_updates
from bodega.codec.sampling import sample_update
from bodega.protocol.model.rotated_blocks import compute_tensor_start
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS, Sampling
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.tensors import read_update_header, validate_update, view_update

NAME, SEED, BIT_COUNT, UPDATE_COUNT = "weight", b"seed", 2, 32


def measure_costs(update, totals, divisor):
    slice_size, seconds = totals.shape[1], collections.Counter()

    def run_step(step, function, *arguments):
        start_time = time.process_time()
        result = function(*arguments)
        seconds[step] += time.process_time() - start_time
        return result

    offsets = [index % divisor for index in range(UPDATE_COUNT)]
    samples = [
        run_step("sample", sample_update, update, Sampling(divisor, offset), b"") for offset in offsets
    ]
    for sample in samples:
        run_step("validate", validate_update, {NAME: TensorSpec("F32", [slice_size])}, sample)
    data = np.frombuffer(b"".join(map(bytes, samples)), np.uint8)
    ends = np.cumsum(list(map(len, samples)))
    starts = (ends - [len(sample) - read_update_header(sample).data_start for sample in samples]).tolist()
    ranges = np.array([BlockRange(0, BIT_COUNT, 0, slice_size, 0, compute_tensor_start(NAME), divisor)])
    seeds, factors = [bytes([index]) for index in range(UPDATE_COUNT)], [0.01] * UPDATE_COUNT
    for total in totals:
        run_step("batch fold", add_rotated_updates, total, ranges, data, starts, seeds, factors, offsets)
    for start, seed, offset in zip(starts, seeds, offsets, strict=True):
        for total in totals:
            run_step(
                "eager fold", add_rotated_updates, total, ranges, data, [start], [seed], [0.01], [offset]
            )
    return {
        step: round(value * 1e9 / UPDATE_COUNT / (totals.size if "fold" in step else slice_size), 4)
        for step, value in seconds.items()
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--slice-values", type=int, default=2**24)
    parser.add_argument("--total-values", type=int, default=2**26)
    parser.add_argument("--divisors", type=int, nargs="+", default=SAMPLE_DIVISORS)
    arguments = parser.parse_args()
    delta = np.random.default_rng(0).standard_normal(arguments.slice_values, np.float32)
    update = view_update({NAME: rotate_delta(NAME, delta, BIT_COUNT, SEED)}, b"", (), SEED)
    totals = np.ones((arguments.total_values // len(delta), len(delta)), np.float32)
    measure_costs(update, totals, max(SAMPLE_DIVISORS))  # Loads the kernels.
    for divisor in arguments.divisors:
        print(f"{divisor=}", measure_costs(update, totals, divisor), flush=True)


if __name__ == "__main__":
    main()
