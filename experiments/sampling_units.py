"""Held-out loss by what an update samples (journal/sampled-uploads.md). Blocks with assigned offsets won.

It takes the arguments of benchmarks/aggregation_quality/encodings_quality.py, whose directory must be on
PYTHONPATH. A variant is `UNIT-DIVISOR-OFFSETS/DOWNLOAD`, such as `256-16-assigned/exact`. UNIT is a number of
consecutive values, which are then encoded with 2 bits, or `rotated` for single rotated coordinates with one
bit. OFFSETS is `assigned`, in the order of acceptance, or `random`. `exact/exact` is the baseline.
"""

import encodings_quality
import numpy as np
import simulate
from encoded_run import EncodedRun

from bodega.codec.rotation import decode_blocks, encode_blocks
from bodega.codec.sampling import list_sampled_indexes
from bodega.protocol.model.encodings import is_encoded
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS
from bodega.protocol.model.sampled_blocks import Sampling
from bodega.protocol.run.manifest import Encoding

_INDEXES = np.arange(ROTATED_BLOCK_ELEMENTS)
HADAMARD = np.where(np.bitwise_count(_INDEXES[:, None] & _INDEXES) % 2, -1, 1).astype(np.float32) / 16


def sample_units(name, values, unit_size, sampling, random):
    units, seed = np.pad(values, (0, -values.size % unit_size)).reshape(-1, unit_size), random.bytes(8)
    indexes, decoded = list_sampled_indexes(name, len(units), sampling), np.zeros_like(units)
    blocks = encode_blocks(units[indexes], 2, seed, is_unbiased=True)
    decoded[indexes] = decode_blocks(blocks, seed, np.empty_like(units[indexes]), factor=sampling.divisor)
    return decoded.ravel()[: values.size]


def sample_coordinates(values, sampling, random):
    rows = np.pad(values, (0, -values.size % ROTATED_BLOCK_ELEMENTS)).reshape(-1, ROTATED_BLOCK_ELEMENTS)
    signs = random.choice(np.float32([-1, 1]), rows.shape)
    rotated = (rows * signs) @ HADAMARD
    scales = np.square(rotated).sum(1, keepdims=True) / (np.abs(rotated).sum(1, keepdims=True) + 1e-30)
    factors = np.float32(sampling.divisor) * (_INDEXES % sampling.divisor == sampling.offset)
    return (((np.sign(rotated) * scales * factors) @ HADAMARD) * signs).ravel()[: values.size]


class UnitRun(EncodedRun):
    def __init__(self, problem, rows, arguments, variant):
        upload, download = variant.split("/")
        super().__init__(problem, rows, arguments, f"exact/{download}")
        self.options = upload.split("-")

    def upload_delta(self, delta, update):
        norms = simulate.compute_norms(delta, self.problem.buffer_names)
        if self.options == ["exact"]:
            return delta, norms
        unit, divisor, offsets = self.options
        random = np.random.default_rng([self.arguments.seed, update.update_number])
        number = update.update_number if offsets == "assigned" else int(random.integers(2**32))
        sampling = Sampling(int(divisor), number % int(divisor))
        for name, values in delta.items():
            if is_encoded(self.schema[name], Encoding.ROTATED2) and unit == "rotated":
                delta[name] = sample_coordinates(values, sampling, random)
            elif is_encoded(self.schema[name], Encoding.ROTATED2):
                delta[name] = sample_units(name, values, int(unit), sampling, random)
        return delta, norms


if __name__ == "__main__":
    encodings_quality.main(UnitRun)
