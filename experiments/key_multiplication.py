"""Times three ways to multiply by the tag key, with IFMA (journal/oprf-roofline.md).

python experiments/key_multiplication.py

`decode`, `multiply` and `encode` together evaluate an element in RFC 9497's encoding, and `ladder` a u
coordinate. `split` takes 2^128 P from the client beside P, which halves the doublings. It leaves out the
check that the two belong together.
"""

import os
import statistics
import time

import numpy as np

from bodega.tagging import x25519
from bodega.tagging.kernel import edwards, field, stages
from bodega.tagging.kernel.library import Kernel, convert_to_columns
from bodega.tagging.kernel.object_code import compile_object_code
from bodega.tagging.kernel.targets import IFMA
from bodega.tagging.oprf import GROUP_ORDER

ELEMENT_COUNT = 240
REPEAT_COUNT = 1000


def multiply_split(count, products, points, shifted_points, scalar):
    function = count.function
    tables = [function.allocate_array(4 * edwards.TABLE_SIZE) for _ in range(2)]

    def multiply_column(products, *point_arrays):
        def add_windows(total, index):
            for half, table in enumerate(tables):
                window = scalar.view_as_uniform().load_bits((index + 32 * half) * 4, 4)
                addend = edwards.select_multiple(stages._load_table(table, 4), window)
                total = stages._add_to_completed(total, addend)
            return total

        def double_and_add(index, total):
            total = field.repeat(4, lambda _, p: edwards.double_point(edwards.extend_point(p)), total, True)
            return add_windows(total, 30 - index)

        for table, array in zip(tables, point_arrays, strict=True):
            stages._tabulate_multiples(table, stages._load_point(array))
        top = add_windows(stages._make_identity(function), stages.Index(function, "31"))
        products.store_elements(edwards.extend_point(field.repeat(31, double_and_add, top, True)))

    stages._map_columns(count, multiply_column, products, points, shifted_points)


def main():
    stages.STAGES |= {multiply_split: 1}
    kernel = Kernel(IFMA, compile_object_code(IFMA))
    points = kernel.map_to_points(convert_to_columns(os.urandom(64 * ELEMENT_COUNT), 8))
    encodings, key, output = kernel.encode_points(points), os.urandom(32), np.empty_like(points)
    shift_windows = (2**128 + 2**256 - 1) * pow(2, -1, GROUP_ORDER) % GROUP_ORDER
    shifted_points = kernel.multiply_points(points, shift_windows.to_bytes(32, "little"))
    scalars = x25519._clamp_scalars(key * ELEMENT_COUNT)
    functions = {
        "decode": lambda: kernel.decode_points(encodings),
        "multiply": lambda: kernel.multiply_points(points, key),
        "encode": lambda: kernel.encode_doubled_points(points),
        "ladder": lambda: kernel.compute_signed_products(encodings, scalars),
        "split": lambda: kernel._run_stage(
            multiply_split, ELEMENT_COUNT, output, points, shifted_points, np.frombuffer(key, np.uint64)
        ),
    }
    assert np.array_equal(*(kernel.encode_points(functions[name]()) for name in ("multiply", "split")))
    times = {name: [] for name in functions}
    for _ in range(REPEAT_COUNT):
        for name, function in functions.items():
            start_time = time.thread_time()
            function()
            times[name].append((time.thread_time() - start_time) * 1e6 / ELEMENT_COUNT)
    for name, values in times.items():
        print(f"{name}: best {min(values):.2f}, median {statistics.median(values):.2f} us per element")


if __name__ == "__main__":
    main()
