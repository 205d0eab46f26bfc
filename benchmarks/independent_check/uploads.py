"""Encodes and decodes an update's rotated tensor, as docs/protocol.md describes. Uses no product code."""

import functools
import hashlib
import json
import zlib

import numpy as np
from workload import COPIES_NAME, COPY_COUNT, WEIGHT_COUNT, summarize_copies

HADAMARD = np.float32([[(-1) ** (row & column).bit_count() for column in range(256)] for row in range(256)])
OUTER_PLANE_COUNT = 1021
FIRST_BLOCK = zlib.crc32(COPIES_NAME.encode())
TWO_BIT_STEP = 0.9957


def unpack_signs(data: np.ndarray) -> np.ndarray:
    """Return -1 for each set bit, and 1 for each other."""
    return 1 - 2 * np.unpackbits(data, axis=-1, bitorder="little").view(np.int8)


def generate_rotation(seed: bytes) -> tuple[np.ndarray, np.ndarray]:
    """Return the symmetric matrix that all blocks share, and the planes of outer signs."""
    data = hashlib.shake_128(seed).digest((1 + OUTER_PLANE_COUNT) * 32)
    signs = unpack_signs(np.frombuffer(data, np.uint8)).reshape(-1, 256)
    return HADAMARD * signs[0] @ HADAMARD, signs[1:]


def list_plane_indexes(block_count: int) -> np.ndarray:
    return (FIRST_BLOCK + np.arange(block_count)) % OUTER_PLANE_COUNT


@functools.cache
def compute_quantized_moments(weight_delta: bytes, seed: bytes) -> tuple[np.ndarray, np.ndarray]:
    """Return each weight's mean and standard deviation, if its copies are quantized to 2 bits with `seed`.

    All blocks hold the same values, so one block per outer plane is enough.
    """
    block = np.resize(np.frombuffer(weight_delta, np.float32), 256).astype(float)
    matrix, outer_signs = generate_rotation(seed)
    rotated = outer_signs * block @ matrix
    steps = TWO_BIT_STEP * np.sqrt(np.square(rotated).mean(axis=1, keepdims=True))
    levels = 2 * np.floor(rotated / steps).clip(-2, 1) + 1
    scales = block @ block / (levels * rotated).sum(axis=1, keepdims=True)
    block_counts = np.bincount(list_plane_indexes(COPY_COUNT * WEIGHT_COUNT // 256))
    copies = (levels @ matrix * outer_signs * scales).reshape(-1, WEIGHT_COUNT)
    fractions = block_counts.repeat(256 // WEIGHT_COUNT) / COPY_COUNT
    means = fractions @ copies
    return means, np.sqrt(fractions @ np.square(copies - means))


def decode_blocks(data: bytes, bit_count: int, seed: bytes) -> np.ndarray:
    blocks = np.frombuffer(data, [("scale", "<f4"), ("planes", "u1", (bit_count, 32))])
    matrix, outer_signs = generate_rotation(seed)
    terms = [-(2**plane) * unpack_signs(blocks["planes"][:, plane]) for plane in range(bit_count)]
    scales = blocks["scale"][:, None]
    levels = np.where(scales < 0, sum(terms[:-1]), sum(terms))
    scales = np.where((scales < 0) & (terms[-1] < 0), 0, abs(scales))  # The last plane may be a mask.
    return levels @ matrix * outer_signs[list_plane_indexes(len(blocks))] * scales


def summarize_upload(data: bytes) -> dict[str, bytes]:
    """Return the copies' summary, each weight's standard deviation, and the seed. Empty in a `sum` run."""
    header_stop = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:header_stop])
    if (tensor := header.get(COPIES_NAME)) is None:
        return {}
    seed = bytes.fromhex(header["__metadata__"]["rotation_seed"])
    values = decode_blocks(
        data[header_stop:][slice(*tensor["data_offsets"])], int(tensor["dtype"].removeprefix("R")), seed
    )
    deviations = values.reshape(-1, WEIGHT_COUNT).std(axis=0)
    return {"copies": summarize_copies(values).tobytes(), "deviations": deviations.tobytes(), "seed": seed}
