"""Decodes the int4 tensor of an uploaded update, as docs/protocol.md describes it. Uses no product code."""

import json

import numpy as np
from workload import COPIES_NAME, WEIGHT_COUNT, summarize_copies

BLOCK_DTYPE = np.dtype([("scale", "<f4"), ("codes", "i1", 64)])


def summarize_upload(data: bytes) -> dict[str, bytes]:
    """Return the summary of the copies, and each weight's extremes. Empty for an update of a `sum` run."""
    header_stop = 8 + int.from_bytes(data[:8], "little")
    tensor = json.loads(data[8:header_stop]).get(COPIES_NAME)
    if tensor is None or tensor["dtype"] != "Q4":
        return {}
    blocks = np.frombuffer(data, BLOCK_DTYPE, tensor["shape"][0], header_stop + tensor["data_offsets"][0])
    codes = np.hstack([((blocks["codes"] & 15) ^ 8) - 8, blocks["codes"] >> 4])
    values = codes * blocks["scale"][:, None]
    extremes = np.stack([values.min(axis=0), values.max(axis=0)]).reshape(-1, WEIGHT_COUNT)
    return {"copies": summarize_copies(values).tobytes(), "extremes": extremes.tobytes()}
