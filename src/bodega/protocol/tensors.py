"""Models and updates as safetensors bytes.

The safetensors library writes them. Its readers copy every tensor or need a file of their own, so
the header is parsed here and tensors are views of the caller's buffer.
"""

import functools
import importlib
import math
import mmap
from collections.abc import Callable, Mapping
from typing import Annotated, Any, TypeAlias

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from bodega.protocol.errors import InputError
from bodega.protocol.manifest import TensorSpec

Tensors: TypeAlias = dict[str, NDArray[Any]]
TensorBuffer: TypeAlias = bytes | bytearray | memoryview | mmap.mmap

# The safetensors name of each dtype -> its NumPy name.
DTYPE_NAMES: Mapping[str, str] = {
    **{f"F{bit_count}": f"float{bit_count}" for bit_count in (64, 32, 16)},
    "BF16": "bfloat16",
    **{f"I{bit_count}": f"int{bit_count}" for bit_count in (64, 32, 16, 8)},
    **{f"U{bit_count}": f"uint{bit_count}" for bit_count in (64, 32, 16, 8)},
    "BOOL": "bool",
}
FLOAT_DTYPE_NAMES = ("F64", "F32", "F16", "BF16")

_NUMPY_DTYPE_NAMES = tuple(DTYPE_NAMES.values())
_METADATA_KEY = "__metadata__"
_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 16 * 2**20
_FINITE_CHECK_ELEMENTS = 2**18

_Size: TypeAlias = Annotated[int, msgspec.Meta(ge=0, lt=2**40)]


class _HeaderEntry(msgspec.Struct):
    dtype: str
    shape: Annotated[list[_Size], msgspec.Meta(max_length=32)]
    data_offsets: tuple[_Size, _Size]


_decode_header = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_decode_header_entry = msgspec.json.Decoder(_HeaderEntry).decode


@functools.cache
def get_dtype(name: str) -> np.dtype[Any]:
    if name == "BF16":
        importlib.import_module("ml_dtypes")  # Registers bfloat16. It takes 0.5 s, so only on demand.
    return np.dtype(DTYPE_NAMES[name])


def encode_tensors(tensors: Mapping[str, NDArray[Any]], metadata: dict[str, str] | None = None) -> bytes:
    if not isinstance(tensors, Mapping):
        raise InputError(f"expected a dict of tensor names to NumPy arrays, got {type(tensors).__name__}")
    contiguous_tensors = {}
    for name, tensor in tensors.items():
        if not isinstance(name, str) or name == _METADATA_KEY:
            raise InputError(f"{name!r} is not a valid tensor name")
        if not isinstance(tensor, np.ndarray | np.generic):
            raise InputError(f"tensor {name!r} has type {type(tensor).__name__}, expected numpy.ndarray")
        if tensor.dtype.name not in _NUMPY_DTYPE_NAMES:
            raise InputError(
                f"tensor {name!r} has dtype {tensor.dtype}, expected one of {', '.join(_NUMPY_DTYPE_NAMES)}"
            )
        contiguous_tensors[name] = np.asarray(tensor, order="C")  # The library ignores strides.
    return safetensors.numpy.save(contiguous_tensors, metadata)


def encode_update(delta: Mapping[str, NDArray[Any]], salt: bytes) -> bytes:
    """The secret `salt` keeps the update's digest from being an unkeyed hash of its records."""
    return encode_tensors(delta, {"salt": salt.hex()})


def view_tensors(data: TensorBuffer) -> Tensors:
    """Return arrays that share memory with `data`."""
    data_start, entries = _parse_header(data)
    return {name: _view_tensor(data, data_start, name, entry) for name, entry in entries.items()}


def decode_tensors(data: TensorBuffer) -> Tensors:
    """Return writable copies."""
    return {name: tensor.copy() for name, tensor in view_tensors(data).items()}


def read_schema(data: TensorBuffer) -> dict[str, TensorSpec]:
    return {name: TensorSpec(entry.dtype, entry.shape) for name, entry in _parse_header(data)[1].items()}


def count_tensor_bytes(schema: Mapping[str, TensorSpec]) -> int:
    return sum(math.prod(spec.shape) * get_dtype(spec.dtype).itemsize for spec in schema.values())


def validate_update(
    schema: Mapping[str, TensorSpec], data: TensorBuffer, on_read: Callable[[int], None] = lambda _: None
) -> None:
    """Raise InputError unless `data` has exactly the tensors of `schema`, with finite values.

    `on_read` gets the size of each block of `data` that has been read.
    """
    data_start, entries = _parse_header(data)
    if entries.keys() != schema.keys():
        raise InputError(
            f"the update's tensor names differ from the model's: missing {_list_extra_names(schema, entries)}"
            f", unexpected {_list_extra_names(entries, schema)}"
        )
    for name, entry in entries.items():
        spec = schema[name]
        if entry.shape != spec.shape:
            raise InputError(
                f"tensor {name!r} of the update has shape {tuple(entry.shape)}, "
                f"but the model's has shape {tuple(spec.shape)}"
            )
        if entry.dtype != spec.dtype:
            raise InputError(
                f"tensor {name!r} of the update has dtype {entry.dtype}, "
                f"but the model's has dtype {spec.dtype}"
            )
        if entry.dtype in FLOAT_DTYPE_NAMES and not _is_finite(
            _view_tensor(data, data_start, name, entry), on_read
        ):
            raise InputError(
                f"tensor {name!r} of the update has a value that is not finite (NaN or infinity)"
            )


def _list_extra_names(tensors: Mapping[str, object], other_tensors: Mapping[str, object]) -> list[str]:
    return [name[:200] for name in tensors if name not in other_tensors][:10]


def _is_finite(tensor: NDArray[Any], on_read: Callable[[int], None]) -> bool:
    """Compare bit patterns: np.isfinite has no SIMD loop for the 16-bit types."""
    bits = tensor.reshape(-1).view(f"<u{tensor.itemsize}")
    exponent_mask = np.array(np.inf, tensor.dtype).view(bits.dtype)
    for start in range(0, bits.size, _FINITE_CHECK_ELEMENTS):
        block = bits[start : start + _FINITE_CHECK_ELEMENTS]
        if (block & exponent_mask).max() == exponent_mask:
            return False
        on_read(block.nbytes)
    return True


def _view_tensor(data: TensorBuffer, data_start: int, name: str, entry: _HeaderEntry) -> NDArray[Any]:
    try:
        return np.ndarray(entry.shape, get_dtype(entry.dtype), data, data_start + entry.data_offsets[0])
    except ValueError as error:
        raise InputError(f"tensor {name[:200]!r} has invalid shape {entry.shape}: {error}") from error


def _parse_header(data: TensorBuffer) -> tuple[int, dict[str, _HeaderEntry]]:
    """Return the offset of the tensor bytes, and entries that cover them without gap or overlap."""
    data_start = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES], "little")
    if data_start > min(len(data), _MAX_HEADER_BYTES):
        raise InputError(f"not safetensors data: a header of {data_start} bytes in {len(data)} bytes")
    try:
        entries = {
            name: _decode_header_entry(raw_entry)
            for name, raw_entry in _decode_header(data[_LENGTH_BYTES:data_start]).items()
            if name != _METADATA_KEY
        }
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"not safetensors data: invalid header: {str(error)[:200]}") from error
    offset = 0
    for name, entry in sorted(entries.items(), key=lambda item: item[1].data_offsets):
        if entry.dtype not in DTYPE_NAMES:
            raise InputError(
                f"tensor {name[:200]!r} has dtype {entry.dtype[:20]}, "
                f"expected one of {', '.join(DTYPE_NAMES)}"
            )
        expected_offsets = (offset, offset + math.prod(entry.shape) * get_dtype(entry.dtype).itemsize)
        if entry.data_offsets != expected_offsets:
            raise InputError(
                f"not safetensors data: tensor {name[:200]!r} has data_offsets {entry.data_offsets}, "
                f"expected {expected_offsets}"
            )
        offset = expected_offsets[1]
    if data_start + offset != len(data):
        raise InputError(f"not safetensors data: found {len(data)} bytes, expected {data_start + offset}")
    return data_start, entries
