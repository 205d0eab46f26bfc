"""Models and updates as safetensors bytes.

The safetensors library copies every tensor, or needs a whole file. So the header is written and parsed
here, and tensors and bytes are views of each other. An update may also have the dtypes of quantization.py.
"""

import array
import functools
import importlib
import itertools
import math
import mmap
import sys
from collections.abc import Collection, Iterable, Mapping
from typing import Annotated, Any, NamedTuple, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from bodega.protocol.errors import InputError
from bodega.protocol.model.quantization import BLOCK_DTYPES, compute_block_norm, count_blocks
from bodega.protocol.model.rotated_blocks import MAX_SCALE, is_rotated
from bodega.protocol.model.sampled_blocks import SAMPLE_DIVISORS, UNSAMPLED, Sampling
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.stores.buffers import BlobData, BufferList, wrap_buffer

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
RUNNING_MEAN_SUFFIXES = ("running_mean", "moving_mean")
CONSTANT_INTEGER_SUFFIX = "position_ids"  # Of a Transformers buffer that no training changes.
FLOAT_DTYPE_NAMES = ("F64", "F32", "F16", "BF16")
# Each holds any difference of two values of the narrower dtype.
WIDE_INTEGER_NAMES = {f"{kind}{bit_count}": f"I{2 * bit_count}" for kind in "IU" for bit_count in (8, 16, 32)}

_SAFETENSORS_DTYPE_NAMES = {numpy_name: name for name, numpy_name in DTYPE_NAMES.items()}
_BLOCK_DTYPE_NAMES = {dtype: name for name, dtype in BLOCK_DTYPES.items()}
_METADATA_KEY = "__metadata__"
_LENGTH_BYTES = 8
MAX_HEADER_BYTES = 16 * 2**20
_MAX_COPIED_TENSOR_BYTES = 2048
_BLOCK_BYTES = 2**20
_MAX_JOINED_PART_BYTES = 2**16
# Below this, a sum of squares in F32 may have lost its terms to underflow.
_MIN_F32_SQUARE_SUM = 1e-25

_Size: TypeAlias = Annotated[int, msgspec.Meta(ge=0, lt=2**40)]
_SmallNumber: TypeAlias = Annotated[str, msgspec.Meta(pattern="^[0-9]{1,4}$")]


class HeaderEntry(msgspec.Struct, gc=False):
    dtype: str
    shape: Annotated[list[_Size], msgspec.Meta(max_length=32)]
    data_offsets: tuple[_Size, _Size]  # From the end of the header.


class Header(NamedTuple):
    data_start: int  # The offset of the tensor bytes.
    entries: dict[str, HeaderEntry]  # They cover those bytes in order, without gap or overlap.
    buffer_names: frozenset[str]  # The tensors of an update that hold values instead of deltas.
    rotation_seed: bytes = b""  # Of an update's rotated blocks.
    sampling: Sampling = UNSAMPLED


class UpdateRules(NamedTuple):
    checks_constants: bool  # An integer tensor that is known to be constant needs a delta of 0.
    allows_rotation: bool
    allows_sampling: bool = True


ACCEPTED_UPDATE_RULES = UpdateRules(checks_constants=False, allows_rotation=True)


class _Metadata(msgspec.Struct):
    buffers: str = ""  # A JSON list of tensor names; safetensors allows only strings here.
    rotation_seed: Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{2}){1,32}$")] = ""
    sample_divisor: _SmallNumber = "1"
    sample_offset: _SmallNumber = "0"


_decode_metadata = msgspec.json.Decoder(_Metadata | None).decode
_decode_header = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_decode_header_entry = msgspec.json.Decoder(HeaderEntry).decode


@functools.cache
def get_dtype(name: str) -> np.dtype[Any]:
    if name in BLOCK_DTYPES:
        return BLOCK_DTYPES[name]
    if name == "BF16":
        importlib.import_module("ml_dtypes")  # Registers bfloat16. It takes 0.5 s, so only on demand.
    return np.dtype(DTYPE_NAMES[name])


def sort_tensor_names(schema: Mapping[str, TensorSpec]) -> list[str]:
    """Return the order in a file. Wide types come first, which aligns every tensor."""
    return sorted(schema, key=lambda name: (-get_dtype(schema[name].dtype).alignment, name))


def encode_header(schema: Mapping[str, TensorSpec], metadata: dict[str, str] | None = None) -> bytes:
    """Return the bytes that precede the tensors, which follow in the order of `sort_tensor_names`."""
    entries: dict[str, object] = {_METADATA_KEY: metadata} if metadata else {}
    offset = 0
    for name in sort_tensor_names(schema):
        spec = schema[name]
        end_offset = offset + math.prod(spec.shape) * get_dtype(spec.dtype).itemsize
        entries[name] = HeaderEntry(spec.dtype, spec.shape, (offset, end_offset))
        offset = end_offset
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % 8)
    return len(header).to_bytes(_LENGTH_BYTES, "little") + header


def encode_metadata_prefix(metadata: Mapping[str, str]) -> bytes:
    """Return the start of a header with `metadata`. Its length keeps the tensors behind it aligned."""
    prefix = msgspec.json.encode({_METADATA_KEY: metadata})[:-1]
    return prefix + b" " * (-len(prefix) % 8)


def insert_metadata_prefix(data: TensorBuffer, prefix: bytes) -> bytes:
    """Return the bytes that replace the length and the opening brace of `data`, which has no metadata."""
    header_length = int.from_bytes(data[:_LENGTH_BYTES], "little") + len(prefix)
    return header_length.to_bytes(_LENGTH_BYTES, "little") + prefix + b","


def view_bytes(tensor: NDArray[Any]) -> memoryview:
    """Copies only a tensor that is big-endian or not contiguous."""
    if tensor.dtype.byteorder == ">":
        tensor = tensor.astype(tensor.dtype.newbyteorder("<"))
    return np.asarray(tensor).ravel().view(np.uint8).data


def list_buffers(tensors: Iterable[NDArray[Any]]) -> list[bytes | memoryview]:
    """Return the tensors' bytes. Adjacent small tensors are copied into one buffer, which is cheaper."""
    buffers: list[bytes | memoryview] = []
    for is_small, group in itertools.groupby(
        tensors, lambda tensor: tensor.nbytes <= _MAX_COPIED_TENSOR_BYTES
    ):
        views = map(view_bytes, group)
        buffers += [b"".join(map(bytes, views))] if is_small else views
    return buffers


@functools.lru_cache
def _find_dtype_name(dtype: np.dtype[Any]) -> str | None:
    """Cached, because NumPy computes `dtype.name` in Python."""
    return _SAFETENSORS_DTYPE_NAMES.get(dtype.name) or _BLOCK_DTYPE_NAMES.get(dtype)


def describe_tensors(tensors: Mapping[str, NDArray[Any]]) -> dict[str, TensorSpec]:
    if not isinstance(tensors, Mapping):
        raise InputError(f"expected a dict of tensor names to NumPy arrays, got {type(tensors).__name__}")
    schema = {}
    specs: dict[tuple[str, tuple[int, ...]], TensorSpec] = {}  # Sharing them avoids garbage collections.
    for name, tensor in tensors.items():
        if not isinstance(name, str) or name == _METADATA_KEY:
            raise InputError(f"{name!r} is not a valid tensor name")
        if not isinstance(tensor, np.ndarray | np.generic):
            raise InputError(f"tensor {name!r} has type {type(tensor).__name__}, expected numpy.ndarray")
        if (dtype_name := _find_dtype_name(tensor.dtype)) is None:
            raise InputError(
                f"tensor {name!r} has dtype {tensor.dtype}, expected one of {', '.join(DTYPE_NAMES.values())}"
            )
        if (key := (dtype_name, tensor.shape)) not in specs:
            specs[key] = TensorSpec(dtype_name, list(tensor.shape))
        schema[name] = specs[key]
    return schema


def view_file(tensors: Mapping[str, NDArray[Any]], metadata: dict[str, str] | None = None) -> BufferList:
    """Return a safetensors file that shares memory with the large `tensors`."""
    schema = describe_tensors(tensors)
    return BufferList(
        [encode_header(schema, metadata), *list_buffers(tensors[name] for name in sort_tensor_names(schema))]
    )


def view_update(
    delta: Mapping[str, NDArray[Any]],
    salt: bytes,
    buffer_names: Collection[str] = (),
    rotation_seed: bytes = b"",
    sampling: Sampling = UNSAMPLED,
) -> BufferList:
    """The secret `salt` keeps the update's digest from being an unkeyed hash of its records."""
    metadata = {"salt": salt.hex()}
    if rotation_seed:
        metadata["rotation_seed"] = rotation_seed.hex()
    if sampling != UNSAMPLED:
        metadata |= {"sample_divisor": str(sampling.divisor), "sample_offset": str(sampling.offset)}
    if buffer_names:
        metadata["buffers"] = msgspec.json.encode(sorted(buffer_names)).decode()
    return view_file(delta, metadata)


def encode_tensors(tensors: Mapping[str, NDArray[Any]], metadata: dict[str, str] | None = None) -> bytes:
    return bytes(view_file(tensors, metadata))


def encode_update(
    delta: Mapping[str, NDArray[Any]], salt: bytes, buffer_names: Collection[str] = ()
) -> bytes:
    return bytes(view_update(delta, salt, buffer_names))


def view_tensors(data: TensorBuffer, header: Header | None = None) -> Tensors:
    """Return arrays that share memory with `data`. `header` saves parsing it again."""
    data_start, entries, *_ = header or parse_header(data, len(data), is_update=False)
    return {name: _view_tensor(data, data_start, name, entry) for name, entry in entries.items()}


def decode_tensors(data: TensorBuffer, header: Header | None = None) -> Tensors:
    """Return writable copies."""
    return {name: tensor.copy() for name, tensor in view_tensors(data, header).items()}


def read_schema(data: TensorBuffer) -> dict[str, TensorSpec]:
    entries = parse_header(data, len(data), is_update=False).entries
    return {name: TensorSpec(entry.dtype, entry.shape) for name, entry in entries.items()}


def read_metadata(data: TensorBuffer) -> dict[str, str]:
    header = _decode_header(data[_LENGTH_BYTES : parse_header(data, len(data), is_update=False).data_start])
    metadata = msgspec.json.decode(header.get(_METADATA_KEY, b"null")) or {}
    if not isinstance(metadata, dict):
        raise InputError(f"not safetensors data: {_METADATA_KEY} is not a JSON object")
    return {key: value for key, value in metadata.items() if isinstance(value, str)}


def read_buffer_names(data: TensorBuffer) -> frozenset[str]:
    return parse_header(data, len(data)).buffer_names


def count_tensor_bytes(schema: Mapping[str, TensorSpec]) -> int:
    return sum(math.prod(spec.shape) * get_dtype(spec.dtype).itemsize for spec in schema.values())


def _view_tensor(data: TensorBuffer, data_start: int, name: str, entry: HeaderEntry) -> NDArray[Any]:
    try:
        return np.ndarray(entry.shape, get_dtype(entry.dtype), data, data_start + entry.data_offsets[0])
    except ValueError as error:
        raise InputError(f"tensor {name[:200]!r} has invalid shape {entry.shape}: {error}") from error


def read_header_length(
    prefix: TensorBuffer, byte_count: int, max_header_bytes: int = MAX_HEADER_BYTES
) -> int:
    """Return the offset of the tensor bytes in a file of `byte_count` bytes that starts with `prefix`."""
    data_start = _LENGTH_BYTES + int.from_bytes(prefix[:_LENGTH_BYTES], "little")
    if data_start > min(byte_count, max_header_bytes):
        raise InputError(f"not safetensors data: a header of {data_start} bytes in {byte_count} bytes")
    return data_start


def parse_header(
    prefix: TensorBuffer, byte_count: int, max_header_bytes: int = MAX_HEADER_BYTES, *, is_update: bool = True
) -> Header:
    """`prefix` contains at least the header of a file of `byte_count` bytes.

    Without `is_update`, the metadata is not interpreted: a user's model may have any keys.
    """
    data_start = read_header_length(prefix, byte_count, max_header_bytes)
    try:
        raw_entries = _decode_header(prefix[_LENGTH_BYTES:data_start])
        raw_metadata = raw_entries.pop(_METADATA_KEY, b"null")
        metadata = (_decode_metadata(raw_metadata) if is_update else None) or _Metadata()
        buffer_names: frozenset[str] = frozenset()
        if metadata.buffers:
            buffer_names = msgspec.json.decode(metadata.buffers, type=frozenset[str])
        entries = {name: _decode_header_entry(raw_entry) for name, raw_entry in raw_entries.items()}
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"not safetensors data: invalid header: {str(error)[:200]}") from error
    offset = 0
    entries = dict(sorted(entries.items(), key=lambda item: item[1].data_offsets))
    for name, entry in entries.items():
        if entry.dtype not in DTYPE_NAMES and entry.dtype not in BLOCK_DTYPES:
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
    if data_start + offset != byte_count:
        raise InputError(f"not safetensors data: found {byte_count} bytes, expected {data_start + offset}")
    sample_divisor, sample_offset = sampling = Sampling(
        int(metadata.sample_divisor), int(metadata.sample_offset)
    )
    if sample_divisor not in SAMPLE_DIVISORS or sample_offset >= sample_divisor:
        raise InputError(
            f"the update has {sample_divisor=} and {sample_offset=}, expected one of {SAMPLE_DIVISORS} and a "
            "smaller offset"
        )
    return Header(data_start, entries, buffer_names, bytes.fromhex(metadata.rotation_seed), sampling)


def read_update_header(update: BlobData) -> Header:
    data = wrap_buffer(update)
    data_start = read_header_length(data.read_range(0, _LENGTH_BYTES), len(data))
    return parse_header(data.read_range(0, data_start), len(data))


def view_update_tensors(update: BlobData, header: Header) -> Tensors:
    """Return arrays that share memory with `update`; not to be changed."""
    data, tensors = wrap_buffer(update), Tensors()
    for name, entry in header.entries.items():
        start, stop = entry.data_offsets
        buffer = data.read_range(header.data_start + start, stop - start)
        tensors[name] = np.ndarray(entry.shape, get_dtype(entry.dtype), buffer)
    return tensors


class UpdateValidator:
    """Takes an update of `byte_count` bytes in pieces, and keeps only its header in memory.

    Sampling multiplies the expected square of the rotated blocks' norm by the divisor. `norm` applies that
    factor to the other deltas too, so dividing it by the divisor's root estimates the unsampled norm.
    """

    def __init__(
        self, schema: Mapping[str, TensorSpec], byte_count: int, rules: UpdateRules = ACCEPTED_UPDATE_RULES
    ) -> None:
        # L2 norms of the values so far: of the floats' deltas, the buffers and the integers' deltas.
        self.norm = self.buffer_norm = self.integer_norm = 0.0
        self._buffer_names: frozenset[str] = frozenset()
        self._sample_divisor = 1
        self._schema = schema
        self._byte_count = byte_count
        self._rules = rules
        self._data_start = 0  # Until the header is complete.
        self._offset = 0  # In the update, of the first byte of `_remainder`.
        self._remainder = b""  # The start of the header, or of one element.
        # The unread tensors, last first. A store has thousands of validators, so the strings are interned.
        self._unread_names: list[str] = []
        self._unread_dtypes: list[str] = []
        self._unread_stop_offsets = array.array("Q")

    @property
    def retained_byte_count(self) -> int:
        parts = self._unread_names, self._unread_dtypes, self._unread_stop_offsets, self._buffer_names
        return len(self._remainder) + sum(map(sys.getsizeof, parts))

    @property
    def norms(self) -> tuple[float, ...]:
        return self.norm, self.buffer_norm, self.integer_norm

    def check_bytes(self, piece: bytes | memoryview) -> None:
        """Raise InputError unless the update can have exactly the schema's tensors, with finite values."""
        data = memoryview(self._remainder + piece if self._remainder else piece)
        if not self._data_start and not self._check_header(data):
            self._remainder = bytes(data)
            return
        base = self._data_start - self._offset
        consumed_count = len(data)
        start = max(0, base)  # The tensors are contiguous.
        may_combine = True
        while self._unread_names:
            if may_combine and (tensor_count := self._count_similar_tensors(len(data) - base)) > 1:
                stop = base + self._unread_stop_offsets[-tensor_count]
                try:
                    self._add_values(
                        self._unread_names[-1],
                        np.frombuffer(data[start:stop], get_dtype(self._unread_dtypes[-1])),
                    )
                except InputError:
                    may_combine = False  # Check them one by one, so that the error names the right tensor.
                else:
                    self._remove_tensors(tensor_count)
                    start = stop
                continue
            stop, dtype = base + self._unread_stop_offsets[-1], get_dtype(self._unread_dtypes[-1])
            count = (min(stop, len(data)) - start) // dtype.itemsize
            if dtype.kind != "b":
                self._add_values(self._unread_names[-1], np.frombuffer(data, dtype, count, start))
            if stop > len(data):
                consumed_count = start + count * dtype.itemsize
                break
            self._remove_tensors(1)
            start = stop
        self._remainder = bytes(data[consumed_count:])
        self._offset += consumed_count

    def _count_similar_tensors(self, max_stop_offset: int) -> int:
        """Return how many of the next tensors are complete float deltas of one dtype, which need one norm."""
        dtype_name, count = self._unread_dtypes[-1], 0
        if dtype_name in FLOAT_DTYPE_NAMES or dtype_name in BLOCK_DTYPES:
            for index in reversed(range(len(self._unread_names))):
                if (
                    self._unread_dtypes[index] != dtype_name
                    or self._unread_stop_offsets[index] > max_stop_offset
                    or self._unread_names[index] in self._buffer_names
                ):
                    break
                count += 1
        return count

    def _remove_tensors(self, count: int) -> None:
        del self._unread_names[-count:], self._unread_dtypes[-count:], self._unread_stop_offsets[-count:]

    def _check_header(self, data: memoryview) -> bool:
        """Return whether `data` contains all of it."""
        if len(data) < min(8, self._byte_count) or len(data) < read_header_length(data, self._byte_count):
            return False
        self._data_start, entries, self._buffer_names, rotation_seed, sampling = parse_header(
            data, self._byte_count
        )
        if sampling != UNSAMPLED and not self._rules.allows_sampling:
            raise InputError("the update is sampled, which needs a mean run and cluster version 6")
        self._sample_divisor = sampling.divisor
        if any(is_rotated(get_dtype(name)) for name in {entry.dtype for entry in entries.values()}):
            if not self._rules.allows_rotation:
                raise InputError("the update has rotated blocks, which need a mean run")
            if not rotation_seed:
                raise InputError("the update has rotated blocks, but its metadata has no rotation_seed")
        if unknown_names := self._buffer_names - entries.keys():
            raise InputError(
                f"the update marks {min(unknown_names)[:200]!r} as a buffer, but has no such tensor"
            )
        _check_entries(self._schema, entries, self._buffer_names, sampling.divisor)
        self._unread_names = list(map(sys.intern, reversed(entries)))
        self._unread_dtypes = [sys.intern(entry.dtype) for entry in reversed(entries.values())]
        self._unread_stop_offsets.extend(entry.data_offsets[1] for entry in reversed(entries.values()))
        self._buffer_names = frozenset(map(sys.intern, self._buffer_names))
        return True

    def _add_values(self, name: str, values: NDArray[Any]) -> None:
        if values.dtype.kind in "iu":
            if self._rules.checks_constants and name.endswith(CONSTANT_INTEGER_SUFFIX) and values.any():
                raise InputError(
                    f"the update changes tensor {name!r}, which is a constant; its delta must be 0. Check "
                    "that the trainer neither overwrites it nor submits its value as a delta"
                )
            # An unsigned difference has wrapped around.
            differences = values.view(f"<i{values.itemsize}").astype(np.float32)
            self.integer_norm = math.hypot(self.integer_norm, _compute_norm(differences))
            return
        norm = compute_block_norm(values) if values.dtype.names else _compute_norm(values)
        if math.isnan(norm) and is_rotated(values.dtype):
            raise InputError(
                f"tensor {name!r} of the update has a value that is not finite (NaN or infinity), or a block "
                f"whose scale exceeds {MAX_SCALE:.3g} in magnitude, or is negative with dtype R1"
            )
        if math.isnan(norm):
            raise InputError(
                f"tensor {name!r} of the update has a value that is not finite (NaN or infinity)"
            )
        if name in self._buffer_names:
            self.buffer_norm = math.hypot(self.buffer_norm, norm)
        else:
            factor = 1.0 if is_rotated(values.dtype) else math.sqrt(self._sample_divisor)
            self.norm = math.hypot(self.norm, factor * norm)


def _compute_norm(values: NDArray[Any]) -> float:
    """Return NaN if a value is not finite."""
    # A finite sum of squares proves that every value is finite. einsum, unlike dot, starts no threads.
    if values.itemsize == 2:
        values = values.astype(np.float32)
    with np.errstate(all="ignore"):
        square_sum = float(np.einsum("i,i->", values, values))
        if _MIN_F32_SQUARE_SUM <= square_sum < math.inf:
            return math.sqrt(square_sum)
        scale = max(float(values.max(initial=0)), -float(values.min(initial=0)))
        if not math.isfinite(scale):
            return math.nan
        return scale and scale * math.sqrt(np.square(values.astype(np.float64) / scale).sum())


def validate_update(schema: Mapping[str, TensorSpec], data: BlobData) -> tuple[float, float]:
    """Return `norm` and `buffer_norm` of a whole update, or raise InputError."""
    buffers = wrap_buffer(data)
    validator = UpdateValidator(schema, len(buffers))
    pending = bytearray()  # Small parts are joined, so that adjacent tensors need one norm.
    for part in buffers.iter_parts():
        is_large = len(part) > _MAX_JOINED_PART_BYTES
        if is_large or len(pending) >= _BLOCK_BYTES:
            validator.check_bytes(memoryview(pending))
            pending = bytearray()
        if is_large:
            for offset in range(0, len(part), _BLOCK_BYTES):
                validator.check_bytes(part[offset : offset + _BLOCK_BYTES])
        else:
            pending += part
    validator.check_bytes(memoryview(pending))
    return validator.norm, validator.buffer_norm


def _check_entries(
    schema: Mapping[str, TensorSpec],
    entries: Mapping[str, HeaderEntry],
    buffer_names: frozenset[str],
    sample_divisor: int,
) -> None:
    if entries.keys() != schema.keys():
        raise InputError(
            f"the update's tensor names differ from the model's: missing {_list_extra_names(schema, entries)}"
            f", unexpected {_list_extra_names(entries, schema)}"
        )
    for name, entry in entries.items():
        spec = schema[name]
        if spec.is_buffer not in (None, name in buffer_names):
            raise InputError(
                f"tensor {name!r} is {'a' if spec.is_buffer else 'no'} buffer of the run's initial model, "
                f"but the update {'does not list' if spec.is_buffer else 'lists'} it under buffers"
            )
        if entry.dtype in BLOCK_DTYPES:
            if spec.dtype not in FLOAT_DTYPE_NAMES or name in buffer_names:
                raise InputError(
                    f"tensor {name!r} has dtype {entry.dtype}, which only the delta of a float may have"
                )
            spec = TensorSpec(entry.dtype, [count_blocks(math.prod(spec.shape), entry.dtype, sample_divisor)])
        if entry.shape != spec.shape:
            raise InputError(
                f"tensor {name!r} of the update has shape {tuple(entry.shape)}, "
                f"but the model's has shape {tuple(spec.shape)}"
            )
        if not is_valid_delta(entry, spec):
            raise InputError(
                f"tensor {name!r} of the update has dtype {entry.dtype}, "
                f"but the model's has dtype {spec.dtype}"
            )
    if buffer_names:
        check_undeclared_buffers(schema, buffer_names)


def is_valid_delta(delta: HeaderEntry | TensorSpec, spec: TensorSpec) -> bool:
    """Return whether `delta` has the shape of `spec`, and a dtype that the protocol allows for it."""
    other_dtype = "BF16" if spec.dtype == "F32" else WIDE_INTEGER_NAMES.get(spec.dtype)
    return delta.shape == spec.shape and delta.dtype in (spec.dtype, other_dtype)


def check_undeclared_buffers(schema: Mapping[str, TensorSpec], buffer_names: frozenset[str]) -> None:
    float_names = {name for name, spec in schema.items() if spec.dtype in FLOAT_DTYPE_NAMES}
    undeclared_names = [name for name in float_names if schema[name].is_buffer is None]
    if undeclared_names and float_names <= buffer_names:
        raise InputError(
            "the update lists every floating-point tensor as a buffer, although the initial model does not "
            f"declare {min(undeclared_names)!r}; list only statistics, not trained weights"
        )


def _list_extra_names(tensors: Mapping[str, object], other_tensors: Mapping[str, object]) -> list[str]:
    return [name[:200] for name in tensors if name not in other_tensors][:10]


def find_buffer_names(names: Iterable[str]) -> frozenset[str]:
    """Return the running statistics of normalization layers, as PyTorch and Keras name them."""
    suffixes = (*RUNNING_MEAN_SUFFIXES, "running_var", "moving_variance")
    return frozenset(name for name in names if name.endswith(suffixes))
