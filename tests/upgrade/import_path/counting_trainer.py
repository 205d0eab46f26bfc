"""A trainer for members of either release. A record's text is the index of the value that it increments."""

import time
from pathlib import Path

import numpy as np

SLOW_MARKER_NAME = "train-slowly"  # In the working directory.


def count_records(weights, batches):
    delta = np.zeros_like(weights["counts"])
    for batch in batches:
        np.add.at(delta, list(map(int, batch.texts)), 1)
        if Path(SLOW_MARKER_NAME).exists():
            time.sleep(0.01 * len(batch))
    return {"counts": delta}
