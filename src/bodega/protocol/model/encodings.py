"""Which tensors a run's encodings apply to, and the rounded copy of a model slice that tasks download.

A rounded slice is a sequence of segments. Each is a uint32, then bytes. The uint32 is twice their number,
plus 1 if they are BF16 values that stand for F32 ones. Decoding gives a slice of the model's own layout.
"""

import math
import struct
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from bodega.protocol.errors import InputError
from bodega.protocol.model.model_metadata import has_lora_tensors, list_buffer_names
from bodega.protocol.model.quantization import count_blocks
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS
from bodega.protocol.run.features import DIFFERENCE_DOWNLOADS, ROTATED_UPLOADS, SAMPLED_UPLOADS
from bodega.protocol.run.manifest import Aggregation, Encoding, RunManifest, TensorSpec
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.tensors import count_tensor_bytes, get_dtype, view_bytes
from bodega.protocol.versions import CLUSTER_VERSION_6

MIN_ENCODED_ELEMENTS = 4096  # Biases and normalization layers are sensitive, and have few of the bytes.
ROTATED_BIT_COUNTS = {Encoding.ROTATED1: 1, Encoding.ROTATED2: 2, Encoding.ROTATED3: 3, Encoding.ROTATED4: 4}
# A value of --upload-encoding. The manifest stores it as rotated2 and a feature.
SAMPLED = "sampled"
UPLOAD_OPTIONS = (*map(str, Encoding), SAMPLED)
# A value of --download-encoding. The manifest stores it as bf16 and a feature.
DIFFERENCES = "differences"

_MAX_EXACT_MODEL_BYTES = 2**20  # The default encodings of a smaller model are exact.
_DTYPE_NAMES = {Encoding.BF16: "BF16", Encoding.INT8: "Q8", Encoding.INT4: "Q4"} | {
    encoding: f"R{bit_count}" for encoding, bit_count in ROTATED_BIT_COUNTS.items()
}
_SEGMENT_HEADER = struct.Struct("<I")
_MAX_BF16 = float.fromhex("0x1.fep127")
_DECODED_PIECE_ELEMENTS = 2**17


def choose_encodings(
    schema: Mapping[str, TensorSpec], aggregation: Aggregation, upload: str | None, download: str | None
) -> tuple[str, str]:
    """Fill in the defaults of a new run (journal/update-encodings.md), and check the operator's choice."""
    is_lossy = aggregation == Aggregation.MEAN and count_tensor_bytes(schema) > _MAX_EXACT_MODEL_BYTES
    # Samples of LoRA updates exceed the limit on the loss (journal/sampled-uploads.md).
    lossy_upload = Encoding.ROTATED2 if has_lora_tensors(schema) else SAMPLED
    upload = upload or (lossy_upload if is_lossy else Encoding.EXACT)
    download = download or (DIFFERENCES if is_lossy else Encoding.EXACT)
    if upload not in UPLOAD_OPTIONS:
        raise InputError(f"--upload-encoding is {upload!r}, expected one of {', '.join(UPLOAD_OPTIONS)}")
    if download not in (Encoding.EXACT, Encoding.BF16, DIFFERENCES):
        raise InputError(f"--download-encoding is {download}, expected exact, bf16 or {DIFFERENCES}")
    if aggregation == Aggregation.SUM and {upload, download} != {Encoding.EXACT}:
        raise InputError(
            "--aggregation sum is exact, so --upload-encoding and --download-encoding must be exact"
        )
    return upload, download


def replace_upload_option(manifest: RunManifest, option: str) -> RunManifest:
    """Return the manifest of a new run with --upload-encoding. Cluster version 5 has no sampling."""
    encoding = Encoding.ROTATED2 if option == SAMPLED else Encoding(option)
    is_sampled = option == SAMPLED and manifest.initial_cluster_version >= CLUSTER_VERSION_6
    if encoding not in ROTATED_BIT_COUNTS:
        return msgspec.structs.replace(manifest, upload_encoding=encoding)
    return msgspec.structs.replace(
        manifest,
        upload_encoding=Encoding.INT4,
        rotated_upload_encoding=encoding,
        required_features=(
            *manifest.required_features,
            ROTATED_UPLOADS,
            *([SAMPLED_UPLOADS] if is_sampled else []),
        ),
    )


def get_upload_encoding(manifest: RunManifest, enabled_features: Collection[str] = ()) -> Encoding:
    """Return the encoding that members use."""
    has_feature = ROTATED_UPLOADS in (*manifest.required_features, *enabled_features)
    is_mean = manifest.aggregation == Aggregation.MEAN
    return manifest.rotated_upload_encoding if has_feature and is_mean else manifest.upload_encoding


def get_upload_option(manifest: RunManifest, enabled_features: Collection[str] = ()) -> str:
    has_feature = SAMPLED_UPLOADS in (*manifest.required_features, *enabled_features)
    return SAMPLED if has_feature else get_upload_encoding(manifest, enabled_features)


def replace_download_option(manifest: RunManifest, option: str) -> RunManifest:
    """Return the manifest of a new run with --download-encoding."""
    has_feature = option == DIFFERENCES
    return msgspec.structs.replace(
        manifest,
        download_encoding=Encoding.BF16 if option == DIFFERENCES else Encoding(option),
        required_features=manifest.required_features + ((DIFFERENCE_DOWNLOADS,) if has_feature else ()),
    )


def get_download_option(manifest: RunManifest, enabled_features: Collection[str] = ()) -> str:
    has_feature = DIFFERENCE_DOWNLOADS in (*manifest.required_features, *enabled_features)
    return DIFFERENCES if has_feature else manifest.download_encoding


def is_encoded(spec: TensorSpec, encoding: Encoding) -> bool:
    """Return whether `encoding` applies to a tensor that is not a buffer."""
    dtype_names = ("F32",) if encoding == Encoding.BF16 else ("F32", "F16", "BF16")
    # An adapter of low rank, or one for many experts, consists of small matrices.
    is_rotated_matrix = encoding in ROTATED_BIT_COUNTS and len(spec.shape) > 1
    min_element_count = ROTATED_BLOCK_ELEMENTS if is_rotated_matrix else MIN_ENCODED_ELEMENTS
    return (
        encoding != Encoding.EXACT
        and spec.dtype in dtype_names
        and math.prod(spec.shape) >= min_element_count
    )


def describe_upload(spec: TensorSpec, encoding: Encoding) -> TensorSpec:
    """Return the dtype and shape with which the delta of a tensor is uploaded, unless it is a buffer."""
    if not is_encoded(spec, encoding):
        return spec
    dtype_name = _DTYPE_NAMES[encoding]
    shape = spec.shape if encoding == Encoding.BF16 else [count_blocks(math.prod(spec.shape), dtype_name)]
    return TensorSpec(dtype_name, shape)


def find_rotated_bit_counts(
    schema: Mapping[str, TensorSpec], manifest: RunManifest, encoding: Encoding
) -> dict[str, int]:
    """Return the bits per value of each tensor whose delta is uploaded as rotated blocks."""
    if encoding not in ROTATED_BIT_COUNTS:
        return {}
    buffer_names = set(list_buffer_names(schema, manifest.model_metadata))
    return {
        name: ROTATED_BIT_COUNTS[encoding]
        for name, spec in schema.items()
        if name not in buffer_names and is_encoded(spec, encoding)
    }


def find_rounded_names(schema: Mapping[str, TensorSpec], manifest: RunManifest) -> frozenset[str]:
    """Return the tensors that tasks download as BF16."""
    names = (name for name, spec in schema.items() if is_encoded(spec, manifest.download_encoding))
    return frozenset(names).difference(list_buffer_names(schema, manifest.model_metadata))


def encode_rounded_slice(
    header: bytes, tensors: Mapping[str, NDArray[Any]], rounded_names: Collection[str]
) -> BufferList:
    """`tensors` are in the order of the slice."""
    parts: list[bytes | memoryview] = [_SEGMENT_HEADER.pack(2 * len(header)), header]
    for name, values in tensors.items():
        data = view_bytes(round_to_bf16(values) if name in rounded_names else values)
        parts += (_SEGMENT_HEADER.pack(2 * len(data) + (name in rounded_names)), data)
    return BufferList(parts)


def decode_rounded_slice(data: memoryview, random: np.random.Generator) -> Iterator[memoryview]:
    """Yield the bytes of the slice in pieces.

    A nonzero BF16 value becomes a random F32 value that rounds to it. If all weights began at BF16 values, a
    trainer with BF16 autocast would not see its own steps until they reached half a unit in the last place.
    """
    noise = random.integers(1 - 2**15, 2**15, 2 * _DECODED_PIECE_ELEMENTS, np.int16)
    while data:
        byte_count, is_rounded = divmod(_SEGMENT_HEADER.unpack_from(data)[0], 2)
        segment, data = data[_SEGMENT_HEADER.size :][:byte_count], data[_SEGMENT_HEADER.size + byte_count :]
        if not is_rounded:
            yield segment
            continue
        values = np.frombuffer(segment, "<u2")
        for start in range(0, len(values), _DECODED_PIECE_ELEMENTS):
            rounded = values[start : start + _DECODED_PIECE_ELEMENTS]
            piece = rounded.astype("<i4")
            piece <<= 16
            piece += noise[random.integers(_DECODED_PIECE_ELEMENTS) :][: piece.size] * (rounded & 0x7FFF != 0)
            yield view_bytes(piece)


def round_to_bf16(values: NDArray[Any]) -> NDArray[Any]:
    """The largest finite values would round to infinity."""
    if values.dtype == get_dtype("BF16"):
        return values
    rounded: NDArray[Any] = values.clip(-_MAX_BF16, _MAX_BF16).astype(get_dtype("BF16"))
    return rounded
