"""The sizes of updates and model versions, as stores and aggregators derive them from the schema."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from bodega.protocol.model.anchors import MAX_STEP_COUNT
from bodega.protocol.model.encodings import describe_upload
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest, TensorSpec
from bodega.protocol.stores.store_messages import MAX_BATCH_BLOBS, MAX_BATCH_BYTES
from bodega.protocol.tensors import WIDE_INTEGER_NAMES, count_tensor_bytes

_HEADER_BYTES_PER_TENSOR = 128
_MAX_METADATA_BYTES = 4096
_MAX_BATCHED_UPDATE_BYTES = 2**18


def estimate_update_bytes(schema: Mapping[str, TensorSpec], encoding: Encoding = Encoding.EXACT) -> int:
    schema = {name: describe_upload(spec, encoding) for name, spec in schema.items()}
    return count_tensor_bytes(schema) + _HEADER_BYTES_PER_TENSOR * (len(schema) + 1) + sum(map(len, schema))


def estimate_version_bytes(schema: Mapping[str, TensorSpec], manifest: RunManifest) -> int:
    encodings = {Encoding.EXACT, manifest.download_encoding}
    if manifest.download_encoding == Encoding.BF16:  # Or an anchor of that size, a step and a difference.
        encodings |= {Encoding.ROTATED2, Encoding.ROTATED3}
    weight_byte_count = sum(estimate_update_bytes(schema, encoding) for encoding in encodings)
    return weight_byte_count + _count_state_bytes(schema, manifest.aggregation)


class RetainedBytes(NamedTuple):
    """Of one copy."""

    newest: int  # Of the newest checkpoint, with its state, and of what tasks download.
    state: int  # The part of that which a member alone may not need.
    weights: int  # Of each older version.

    def count_bytes(self, version_count: int) -> int:
        return self.newest + (version_count - 1) * self.weights


def estimate_retained_bytes(schema: Mapping[str, TensorSpec], manifest: RunManifest) -> RetainedBytes:
    byte_count = estimate_version_bytes(schema, manifest)
    if manifest.download_encoding == Encoding.BF16:
        byte_count += (MAX_STEP_COUNT - 1) * estimate_update_bytes(schema, Encoding.ROTATED2)
    return RetainedBytes(
        byte_count, _count_state_bytes(schema, manifest.aggregation), count_tensor_bytes(schema)
    )


def compute_max_update_bytes(schema: Mapping[str, TensorSpec]) -> int:
    """Limit the header, because the aggregator sizes its batches by the estimate."""
    schema = {
        name: TensorSpec(WIDE_INTEGER_NAMES.get(spec.dtype, spec.dtype), spec.shape)
        for name, spec in schema.items()
    }
    tensor_byte_count = count_tensor_bytes(schema)
    return tensor_byte_count + 8 * (estimate_update_bytes(schema) - tensor_byte_count) + _MAX_METADATA_BYTES


def compute_batch_size(update_byte_count: int) -> int:
    """Return how many updates to fetch with one ReadBlobs, or 1 if they are too large for it."""
    if update_byte_count > _MAX_BATCHED_UPDATE_BYTES:
        return 1
    return min(MAX_BATCH_BLOBS, MAX_BATCH_BYTES // update_byte_count)


def _count_state_bytes(schema: Mapping[str, TensorSpec], aggregation: Aggregation) -> int:
    """Return an upper bound."""
    byte_count = 0
    for spec in schema.values():
        element_bytes = 4 if spec.dtype in ("F16", "BF16") else 0
        if aggregation == Aggregation.MEAN:
            element_bytes += 16 if spec.dtype == "F64" else 8
        byte_count += element_bytes * math.prod(spec.shape)
    return byte_count
