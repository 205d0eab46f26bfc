"""The weights of one model version. A large one is read in pieces, so only a trainer's arrays use memory."""

import functools
import math
import mmap
import tempfile
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

import numpy as np
import numpy.typing as npt

from bodega.client.models.anchor_slices import EncodedVersion
from bodega.client.models.buffer_pool import BufferPool
from bodega.client.models.file_pool import ModelFile
from bodega.client.models.spool import map_allocated_file
from bodega.client.state_directory import open_unlinked_file
from bodega.codec.deltas import has_large_outliers
from bodega.codec.rotation import Selection, sum_squares
from bodega.protocol.errors import InputError
from bodega.protocol.ledger_messages import ModelVersion
from bodega.protocol.model.encodings import is_encoded
from bodega.protocol.run.manifest import Encoding, TensorSpec
from bodega.protocol.tensors import (
    Header,
    TensorBuffer,
    Tensors,
    decode_tensors,
    get_dtype,
    parse_header,
    read_header_length,
    view_tensors,
)
from bodega.runtime.memory_limit import read_memory_limit
from bodega.runtime.parallel import call_in_threads

Array: TypeAlias = npt.NDArray[Any]
ResultT = TypeVar("ResultT")

# The values of a tensor that one kernel call gets. A multiple of the largest group of a sample.
PIECE_ELEMENTS = 2**20

_LENGTH_BYTES = 8
_WINDOW_BYTES = 2**19  # Small tensors are decoded together, since a call costs as much as 100,000 values.
_MAX_WINDOWED_BYTES = _WINDOW_BYTES // 4


class DamagedModelError(InputError):
    """A file from which a model is decoded has changed, or cannot be read."""


class Model:
    """The methods block, and may be called from several threads."""

    def __init__(self, published: ModelVersion, data: memoryview, file: ModelFile | None = None) -> None:
        self.data = data  # In the safetensors format; not to be changed.
        self._file = file
        self._initialize(published, parse_header(data, len(data)), len(data))

    def _initialize(self, published: ModelVersion, header: Header, byte_count: int) -> None:
        self.version = published.version
        self.last_update_number = published.last_update_number
        self.has_anchor = published.anchor is not None
        self.byte_count = byte_count
        self.is_damaged = False
        self.schema = {name: TensorSpec(entry.dtype, entry.shape) for name, entry in header.entries.items()}
        self._header = header
        self._created_arrays: list[dict[str, weakref.ref[Array]]] = []  # One item per call.
        # These are by piece.
        self._outlier_flags: dict[tuple[str, int], bool] = {}
        self._square_sums: dict[tuple[str, int], float] = {}

    @functools.cached_property
    def _views(self) -> Tensors:
        return view_tensors(self.data, self._header)

    @property
    def tensors(self) -> Mapping[str, Array]:
        """Not to be changed. A lookup may decode the tensor, so a pass over all should use `read_values`."""
        return self._views

    def read_values(self, name: str, start: int, stop: int) -> Array:
        """Return a slice of the flattened tensor; not to be changed."""
        return self._views[name].reshape(-1)[start:stop]

    def count_values(self, name: str) -> int:
        return math.prod(self.schema[name].shape)

    def iter_pieces(self, names: Iterable[str]) -> Iterator[tuple[str, int]]:
        """Yield the tensor name and the first index of each piece."""
        return (
            (name, start) for name in names for start in range(0, self.count_values(name), PIECE_ELEMENTS)
        )

    def read_piece(self, name: str, start: int, selection: Selection = None) -> Array:
        """Only the selected values need to be valid."""
        return self.read_values(name, start, start + PIECE_ELEMENTS)

    @functools.cached_property
    def quantizable_schema(self) -> dict[str, TensorSpec]:
        """`schema` without the tensors whose deltas must be exact. The first access may read all weights."""
        names = [name for name, spec in self.schema.items() if is_encoded(spec, Encoding.ROTATED2)]
        flags = self._map_pieces(has_large_outliers, names, self._outlier_flags)
        exact_names = {name for (name, _), flag in flags.items() if flag}
        return {name: self.schema[name] for name in names if name not in exact_names}

    def compute_square_sum(self, names: Iterable[str]) -> float:
        return sum(self._map_pieces(sum_squares, names, self._square_sums).values())

    def _map_pieces(
        self,
        function: Callable[[Array], ResultT],
        names: Iterable[str],
        cache: dict[tuple[str, int], ResultT],
    ) -> dict[tuple[str, int], ResultT]:
        def compute_result(piece: tuple[str, int]) -> None:
            cache[piece] = function(self.read_piece(*piece))

        pieces = list(self.iter_pieces(names))
        if new_pieces := [piece for piece in pieces if piece not in cache]:
            call_in_threads(compute_result, new_pieces, self.byte_count * len(new_pieces) // len(pieces))
        return {piece: cache[piece] for piece in pieces}

    def create_arrays(self) -> Tensors:
        """Return new writable arrays."""
        arrays = self._copy_tensors()
        self._created_arrays = [
            *(part for part in self._created_arrays if any(item() is not None for item in part.values())),
            {name: weakref.ref(array) for name, array in arrays.items()},
        ]
        return arrays

    def _copy_tensors(self) -> Tensors:
        """The arrays of a file get their own memory page by page, when written."""
        if self._file is None:
            return decode_tensors(self.data, self._header)
        return view_tensors(self._file.create_mapping(mmap.ACCESS_COPY), self._header)

    def list_created_arrays(self, name: str) -> list[Array]:
        """Return those of tensor `name` that a trainer still has."""
        return [array for part in self._created_arrays if (array := part[name]()) is not None]


class EncodedModel(Model):
    """Each read decodes its values from an anchor and a difference, and may raise DamagedModelError."""

    def __init__(
        self, published: ModelVersion, encoded: EncodedVersion, directory: Path | None, buffers: BufferPool
    ) -> None:
        self._encoded = encoded
        self._directory = directory
        self._buffers = buffers
        self._window = -1, np.empty(0, np.uint8)  # The index and the bytes of the last one.
        encoded.decode_range(length := np.empty(_LENGTH_BYTES, np.uint8), 0)
        encoded.decode_range(prefix := np.empty(read_header_length(length.data, len(encoded)), np.uint8), 0)
        self._initialize(published, parse_header(prefix.data, len(encoded)), len(encoded))

    @property
    def data(self) -> memoryview:  # type: ignore[override]
        self._decode_range(data := np.empty(self.byte_count, np.uint8), 0)
        return data.data

    @property
    def tensors(self) -> Mapping[str, Array]:
        return _DecodedTensors(self)

    def read_values(self, name: str, start: int, stop: int) -> Array:
        values = np.empty(min(stop, self.count_values(name)) - start, get_dtype(self.schema[name].dtype))
        call_in_threads(
            lambda index: self._decode_piece(name, start + index, values[index : index + PIECE_ELEMENTS]),
            range(0, values.size, PIECE_ELEMENTS),
            values.nbytes,
        )
        return values

    def read_piece(self, name: str, start: int, selection: Selection = None) -> Array:
        values = np.empty(
            min(PIECE_ELEMENTS, self.count_values(name) - start), get_dtype(self.schema[name].dtype)
        )
        self._decode_piece(name, start, values, selection)
        return values

    def _copy_tensors(self) -> Tensors:
        """A model that is large for this machine's memory gets a file, whose pages the kernel can evict."""
        if 2 * self.byte_count > (memory_bytes := read_memory_limit()):
            try:
                with open_unlinked_file(self._directory) as file:
                    self._decode_tensors(map_allocated_file(file, self.byte_count))
                    return view_tensors(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY), self._header)
            except OSError as error:
                if self.byte_count > memory_bytes:
                    raise InputError(
                        f"load_model needs {self.byte_count:,} bytes, which fit neither the {memory_bytes:,} "
                        f"bytes of memory nor {self._directory or tempfile.gettempdir()}: {error}"
                    ) from error
        # One allocation gets huge pages, whose faults cost a fraction of those of small ones.
        return self._decode_tensors(self._buffers.acquire_buffer(self.byte_count))

    def _decode_tensors(self, buffer: TensorBuffer) -> Tensors:
        arrays = view_tensors(buffer, self._header)

        def decode_piece(piece: tuple[str, int]) -> None:
            name, start = piece
            self._decode_piece(name, start, arrays[name].reshape(-1)[start : start + PIECE_ELEMENTS])

        call_in_threads(decode_piece, self.iter_pieces(self.schema), self.byte_count)
        return arrays

    def _decode_piece(self, name: str, start: int, values: Array, selection: Selection = None) -> None:
        """Also record what a submission needs to know of them, while the values are in the CPU's cache."""
        offset = (
            self._header.data_start + self._header.entries[name].data_offsets[0] + start * values.itemsize
        )
        if self.count_values(name) * values.itemsize > _MAX_WINDOWED_BYTES:
            self._decode_range(values, offset, selection)
        else:
            self._copy_from_windows(values.view(np.uint8), offset)
        is_whole = selection is None and values.size == min(PIECE_ELEMENTS, self.count_values(name) - start)
        is_new = is_whole and not start % PIECE_ELEMENTS and (name, start) not in self._square_sums
        if is_new and is_encoded(self.schema[name], Encoding.ROTATED2):
            square_sum = sum_squares(values)
            self._outlier_flags[name, start] = has_large_outliers(values, square_sum)
            self._square_sums[name, start] = square_sum

    def _copy_from_windows(self, output: Array, offset: int) -> None:
        while len(output):
            (index, start), (window_index, window) = divmod(offset, _WINDOW_BYTES), self._window
            if index != window_index:
                window = np.empty(min(_WINDOW_BYTES, self.byte_count - index * _WINDOW_BYTES), np.uint8)
                self._decode_range(window, index * _WINDOW_BYTES)
                self._window = index, window
            part = window[start : start + len(output)]
            output[: len(part)] = part
            output, offset = output[len(part) :], offset + len(part)

    def _decode_range(self, output: Array, offset: int, selection: Selection = None) -> None:
        try:
            self._encoded.decode_range(output, offset, selection)
        except OSError as error:
            self.is_damaged = True
            location = self._directory or tempfile.gettempdir()
            raise DamagedModelError(
                f"cannot read model version {self.version} from {location}: {error}"
            ) from error


class ModelTensor:
    """Stands for one tensor of a model without holding its values. NumPy reads all of them at each use."""

    def __init__(self, model: Model, name: str) -> None:
        self.size = model.count_values(name)
        self._model = model
        self._name = name

    def __array__(self, dtype: object = None, copy: bool | None = None) -> Array:
        return self._model.tensors[self._name].copy() if copy else self._model.tensors[self._name]

    def __getitem__(self, indexes: slice) -> Array:
        """Return values of the flattened tensor; not to be changed."""
        start, stop, step = indexes.indices(self.size)
        return self._model.read_values(self._name, start, stop)[::step]


class _DecodedTensors(Mapping[str, Array]):
    def __init__(self, model: Model) -> None:
        self._model = model

    def __getitem__(self, name: str) -> Array:
        model = self._model
        return model.read_values(name, 0, model.count_values(name)).reshape(model.schema[name].shape)

    def __iter__(self) -> Iterator[str]:
        return iter(self._model.schema)

    def __len__(self) -> int:
        return len(self._model.schema)
