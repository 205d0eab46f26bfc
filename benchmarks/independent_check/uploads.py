"""Decodes the rotated tensor of an update, as docs/protocol.md describes it. Uses no product code."""

import hashlib
import json
import zlib

import numpy as np
from workload import COPIES_NAME, WEIGHT_COUNT, summarize_copies

HADAMARD = np.float32([[(-1) ** (row & column).bit_count() for column in range(256)] for row in range(256)])


def unpack_signs(data: np.ndarray) -> np.ndarray:
    """Return -1 for each set bit, and 1 for each other."""
    return 1 - 2 * np.unpackbits(data, axis=-1, bitorder="little").view(np.int8)


def decode_blocks(data: bytes, bit_count: int, seed: bytes, first_block: int) -> np.ndarray:
    blocks = np.frombuffer(data, [("scale", "<f4"), ("planes", "u1", (bit_count, 32))])
    signs = unpack_signs(np.frombuffer(hashlib.shake_128(seed).digest(1022 * 32), np.uint8)).reshape(-1, 256)
    terms = [-(2**plane) * unpack_signs(blocks["planes"][:, plane]) for plane in range(bit_count)]
    scales = blocks["scale"][:, None]
    levels = np.where(scales < 0, sum(terms[:-1]), sum(terms))
    scales = np.where((scales < 0) & (terms[-1] < 0), 0, abs(scales))  # The last plane may be a mask.
    outer_signs = signs[1 + (first_block + np.arange(len(blocks))) % 1021]
    return levels @ (HADAMARD * signs[0] @ HADAMARD) * outer_signs * scales


def summarize_upload(data: bytes) -> dict[str, bytes]:
    """Return the summary of the copies, and each weight's standard deviation. Empty in a `sum` run."""
    header_stop = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:header_stop])
    if (tensor := header.get(COPIES_NAME)) is None:
        return {}
    values = decode_blocks(
        data[header_stop:][slice(*tensor["data_offsets"])],
        int(tensor["dtype"].removeprefix("R")),
        bytes.fromhex(header["__metadata__"]["rotation_seed"]),
        zlib.crc32(COPIES_NAME.encode()),
    )
    deviations = values.reshape(-1, WEIGHT_COUNT).std(axis=0)
    return {"copies": summarize_copies(values).tobytes(), "deviations": deviations.tobytes()}
