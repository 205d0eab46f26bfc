"""Divides a model into fixed slices. The concatenation of a version's slices is its safetensors file."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from bodega.protocol.errors import InvariantError
from bodega.protocol.model.encodings import encode_rounded_slice
from bodega.protocol.run.manifest import TensorSpec
from bodega.protocol.stores.buffers import BufferList
from bodega.protocol.tensors import (
    TensorBuffer,
    Tensors,
    count_tensor_bytes,
    encode_header,
    get_dtype,
    list_buffers,
    sort_tensor_names,
)

# These are part of the stored format: a slice of one version is computed from that of the previous one.
MIN_SLICE_BYTES = 8 * 2**20
MAX_SLICE_BYTES = 64 * 2**20  # Bounds an aggregator's memory.
_PREFERRED_SLICE_COUNT = 256  # Keeps a version's entry in the ledger small.


class TensorRange(NamedTuple):
    """Elements of a flattened tensor."""

    name: str
    start: int
    stop: int


class ModelLayout:
    def __init__(self, schema: Mapping[str, TensorSpec]) -> None:
        self.schema = schema
        self.slices: list[list[TensorRange]] = [[]]
        self.header = encode_header(schema)
        # A power of two, which every element size divides. Wide types come first, so no element is split.
        slice_bytes = MIN_SLICE_BYTES
        while slice_bytes < min(MAX_SLICE_BYTES, count_tensor_bytes(schema) / _PREFERRED_SLICE_COUNT):
            slice_bytes *= 2
        self.slice_byte_count = free_byte_count = slice_bytes
        for name in sort_tensor_names(schema):
            element_count, item_size = math.prod(schema[name].shape), get_dtype(schema[name].dtype).itemsize
            start = 0
            while element_count - start > free_byte_count // item_size:
                if stop_count := free_byte_count // item_size:
                    self.slices[-1].append(TensorRange(name, start, start + stop_count))
                self.slices.append([])
                start, free_byte_count = start + stop_count, slice_bytes
            self.slices[-1].append(TensorRange(name, start, element_count))
            free_byte_count -= (element_count - start) * item_size

    def encode_slice(self, index: int, values: Tensors) -> BufferList:
        """Return the blob of a slice. It may share memory with `values`, which has an array per range."""
        parts: list[bytes | memoryview] = [] if index else [self.header]
        for name, start, stop in self.slices[index]:
            if values[name].size != stop - start or values[name].dtype != get_dtype(self.schema[name].dtype):
                raise InvariantError(
                    f"slice {index} of {name!r} has {values[name].size} values of {values[name].dtype}, "
                    f"expected {stop - start} of {self.schema[name].dtype}"
                )
        return BufferList(parts + list_buffers(values[part.name] for part in self.slices[index]))

    def encode_rounded_slice(self, index: int, values: Tensors, rounded_names: Collection[str]) -> BufferList:
        tensors = {part.name: values[part.name] for part in self.slices[index]}
        return encode_rounded_slice(b"" if index else self.header, tensors, rounded_names)

    def view_slice(self, index: int, data: TensorBuffer) -> Tensors:
        """Return flat arrays that share memory with the blob of a slice."""
        values = {}
        offset = 0 if index else len(self.header)
        for name, start, stop in self.slices[index]:
            values[name] = np.ndarray(stop - start, get_dtype(self.schema[name].dtype), data, offset)
            offset += values[name].nbytes
        if offset != len(data):
            raise InvariantError(f"slice {index} has {len(data)} bytes, expected {offset}")
        return values

    def select_slice(self, index: int, tensors: Tensors) -> Tensors:
        """Return flat views of whole `tensors`."""
        return {name: tensors[name].reshape(-1)[start:stop] for name, start, stop in self.slices[index]}
