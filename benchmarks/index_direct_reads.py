"""The floor for a cold lookup: random O_DIRECT reads of 4 KiB, in batches of 250.

taskset -c 0 python -m benchmarks.index_direct_reads /data/index/done-00000009.run
"""

import os
import time

import click
import numpy as np

from benchmarks.index_cpu import print_results
from bodega.index.direct_reader import DirectReader

READ_BYTES = 4096
READS_PER_BATCH = 250
BATCH_COUNT = 400


@click.command(help=__doc__)
@click.argument("path", type=click.Path(exists=True, dir_okay=False))
def main(path):
    descriptors = np.full(READS_PER_BATCH, os.open(path, os.O_RDONLY | os.O_DIRECT))
    sizes = np.full(READS_PER_BATCH, READ_BYTES)
    reader = DirectReader()
    generator, page_count = np.random.default_rng(), os.path.getsize(path) // READ_BYTES
    start, cpu_start = time.perf_counter(), time.process_time()
    for _ in range(BATCH_COUNT):
        reader.read_ranges(
            descriptors, generator.integers(page_count, size=READS_PER_BATCH) * READ_BYTES, sizes
        )
    read_count = BATCH_COUNT * READS_PER_BATCH
    print_results(
        {
            "reads_per_second": read_count / (time.perf_counter() - start),
            "cpu_ns_per_read": (time.process_time() - cpu_start) / read_count * 1e9,
        }
    )


if __name__ == "__main__":
    main()
