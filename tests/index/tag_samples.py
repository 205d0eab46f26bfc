"""Distinct tags with uniform and degenerate distributions."""

import numpy as np

DISTRIBUTIONS = ["uniform", "sequential_first_word", "equal_first_word", "high_bits"]


def generate_tags(distribution, tag_count, generator):
    """Every distribution except "uniform" includes the all-zero tag."""
    if distribution == "uniform":
        return generator.integers(2**64, size=(tag_count, 2), dtype=np.uint64)
    tags = np.zeros((tag_count, 2), np.uint64)
    sequence = np.arange(tag_count, dtype=np.uint64)
    if distribution == "high_bits":
        tags[:] = (sequence << np.uint64(40))[:, None]
    else:
        tags[:, int(distribution == "equal_first_word")] = sequence
    return tags


def view_unaligned(tags):
    return np.frombuffer(b"x" + tags.tobytes(), np.uint64, offset=1).reshape(-1, 2)


def list_keys(tags):
    return list(map(tuple, tags.tolist()))
