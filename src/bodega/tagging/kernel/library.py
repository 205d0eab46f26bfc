"""The compiled stages, on NumPy arrays. Calls release the GIL, and may run in several threads at once.

An array has one column per value and a multiple of GROUP_SIZE columns. 32 bytes take 4 rows, and a point
takes one row per limb of its four extended coordinates.
"""

import ctypes
import functools
from collections.abc import Callable
from typing import NamedTuple, TypeAlias

import llvmlite.binding as llvm
import numpy as np
import numpy.typing as npt

from bodega.protocol.errors import InvariantError
from bodega.tagging.kernel import sha512, stages
from bodega.tagging.kernel.field import ENCODING_WORD_COUNT
from bodega.tagging.kernel.object_code import create_target_machine, load_object_code
from bodega.tagging.kernel.targets import GROUP_SIZE, Target, choose_target

Words: TypeAlias = npt.NDArray[np.uint64]

_ROUND_CONSTANTS = np.array(sha512.ROUND_CONSTANTS, np.uint64)
_INITIAL_STATE = np.array(sha512.INITIAL_STATE, np.uint64)
_SHA512_BLOCK_BYTES = 128


class ByteColumns(NamedTuple):
    """One string of bytes per column, as SHA-512 reads it: in big-endian words, padded with zeros."""

    words: Words
    byte_count: int


def convert_to_columns(batch: bytes, word_count: int = ENCODING_WORD_COUNT) -> Words:
    """Transpose a batch of little-endian values, and repeat the last one up to a multiple of GROUP_SIZE."""
    rows = np.frombuffer(batch, "<u8").reshape(-1, word_count)
    columns = np.empty((word_count, len(rows) + -len(rows) % GROUP_SIZE), np.uint64)
    columns[:, : len(rows)] = rows.T
    columns[:, len(rows) :] = rows[-1:].T
    return columns


def convert_to_bytes(columns: Words) -> bytes:
    return columns.T.astype("<u8", order="C").tobytes()


class Kernel:
    def __init__(self, target: Target, object_code: bytes) -> None:
        self.target = target
        self._point_row_count = 4 * target.limb_count
        self._table_shape = (
            target.base_window_count,
            3 * target.limb_count,
            2 ** (target.base_window_bits - 1),
        )
        empty_module = llvm.parse_assembly("", llvm.create_context())
        # The code reaches its constants by 32-bit offsets. llvmlite's memory manager maps all sections in one
        # range. LLVM's own maps each separately, and aborts the process if they are over 2 GiB apart.
        self._engine = llvm.create_mcjit_compiler(empty_module, create_target_machine(target), use_lmm=True)
        self._engine.add_object_file(llvm.ObjectFileRef.from_data(object_code))
        self._engine.finalize_object()
        self._functions = {
            stage: ctypes.CFUNCTYPE(None)(self._engine.get_function_address(stage.__name__))
            for stage in stages.STAGES
        }

    def decode_points(self, encodings: Words) -> tuple[Words, Words]:
        """Return the points, and 1 for each valid encoding of an element other than the identity."""
        count = _count_columns((encodings, ENCODING_WORD_COUNT))
        points, validity = _allocate(self._point_row_count, count), _allocate(1, count)
        self._run_stage(stages.decode_points, count, points, validity, encodings)
        return points, validity[0]

    def encode_points(self, points: Words) -> Words:
        count = _count_columns((points, self._point_row_count))
        return self._run_stage(stages.encode_points, count, _allocate(ENCODING_WORD_COUNT, count), points)

    def encode_doubled_points(self, points: Words) -> Words:
        count = _count_columns((points, self._point_row_count))
        encodings, scratch = _allocate(ENCODING_WORD_COUNT, count), self._allocate_scratch(count)
        return self._run_stage(stages.encode_doubled_points, count, encodings, scratch, points)

    def map_to_points(self, uniform_words: Words) -> Words:
        count = _count_columns((uniform_words, 2 * ENCODING_WORD_COUNT))
        points = _allocate(self._point_row_count, count)
        return self._run_stage(stages.map_to_points, count, points, uniform_words)

    def multiply_points(self, points: Words, scalar_windows: bytes) -> Words:
        count = _count_columns((points, self._point_row_count))
        scalar = np.frombuffer(scalar_windows, "<u8").reshape(ENCODING_WORD_COUNT)
        return self._run_stage(stages.multiply_points, count, _allocate(*points.shape), points, scalar)

    def tabulate_base(self, multiples: Words) -> Words:
        """Return the tables of `add_base_multiples`, from the encodings of their points, table by table."""
        points, _ = self.decode_points(multiples)
        count, row_count = points.shape[1], 3 * self.target.limb_count
        addends = self._run_stage(stages.prepare_addends, count, _allocate(row_count, count), points)
        window_count, _, table_size = self._table_shape
        tables = addends[:, : window_count * table_size].reshape(row_count, window_count, table_size)
        aligned_tables = _allocate(window_count * row_count, table_size).reshape(self._table_shape)
        aligned_tables[:] = tables.swapaxes(0, 1)
        return aligned_tables

    def add_base_multiples(self, points: Words, scalar_windows: Words, tables: Words) -> Words:
        scalar_row_count = self.target.base_scalar_word_count
        count = _count_columns((points, self._point_row_count), (scalar_windows, scalar_row_count))
        tables = tables.reshape(self._table_shape)
        sums = _allocate(*points.shape)
        return self._run_stage(stages.add_base_multiples, count, sums, points, scalar_windows, tables)

    def combine_points(self, points: Words, coefficient_windows: Words) -> Words:
        count = _count_columns((points, self._point_row_count), (coefficient_windows, 1))
        sums = _allocate(self._point_row_count, GROUP_SIZE)
        return self._run_stage(stages.combine_points, count, sums, points, coefficient_windows)

    def encode_coordinates(self, points: Words) -> tuple[Words, Words]:
        count = _count_columns((points, self._point_row_count))
        outputs = _allocate(ENCODING_WORD_COUNT, count), _allocate(self.target.limb_count, count)
        self._run_stage(stages.encode_coordinates, count, *outputs, self._allocate_scratch(count), points)
        return outputs

    def multiply_coordinates(self, coordinates: Words, scalars: Words) -> Words:
        states = self._run_ladders(coordinates, scalars)
        return self._run_stage(stages.encode_products, states.shape[1], _allocate(*coordinates.shape), states)

    def compute_signed_products(self, coordinates: Words, scalars: Words) -> tuple[Words, Words]:
        """Return the products, and 1 for each valid coordinate."""
        states = self._run_ladders(coordinates, scalars)
        count = states.shape[1]
        products, validity = _allocate(ENCODING_WORD_COUNT, count), _allocate(1, count)
        scratch = self._allocate_scratch(count)
        self._run_stage(
            stages.encode_signed_products, count, products, validity, scratch, states, coordinates
        )
        return products, validity[0]

    def decode_signed_products(self, products: Words, v_values: Words) -> tuple[Words, Words]:
        count = _count_columns((products, ENCODING_WORD_COUNT), (v_values, self.target.limb_count))
        points, validity = _allocate(self._point_row_count, count), _allocate(1, count)
        self._run_stage(stages.decode_signed_products, count, points, validity, products, v_values)
        return points, validity[0]

    def map_to_coordinates(self, hashes: Words) -> Words:
        count = _count_columns((hashes, ENCODING_WORD_COUNT))
        return self._run_stage(stages.map_to_coordinates, count, _allocate(*hashes.shape), hashes)

    def compute_sha512(self, *parts: ByteColumns | bytes) -> ByteColumns:
        """Hash messages that are each a concatenation of `parts`. A `bytes` part is common to all."""
        template, variable_parts = b"", []
        for part in parts:
            if not isinstance(part, bytes):
                variable_parts.append((len(template), part.words))
            template += part if isinstance(part, bytes) else bytes(part.byte_count)
        length = len(template)
        template += b"\x80" + bytes(-(length + 17) % _SHA512_BLOCK_BYTES) + (8 * length).to_bytes(16)
        first_offset, first_words = variable_parts[0]
        common_bytes = first_offset - first_offset % _SHA512_BLOCK_BYTES
        common_states = self._compress_blocks(
            _INITIAL_STATE, _repeat_words(template[:common_bytes], GROUP_SIZE)
        )
        blocks = _repeat_words(template[common_bytes:], first_words.shape[1])
        for offset, words in variable_parts:
            row, shift = divmod(8 * (offset - common_bytes), 64)
            blocks[row : row + len(words)] |= words >> np.uint64(shift)
            if shift:
                blocks[row + 1 : row + 1 + len(words)] |= words << np.uint64(64 - shift)
        return ByteColumns(self._compress_blocks(common_states[:, 0], blocks), 8 * len(_INITIAL_STATE))

    def _compress_blocks(self, initial_state: Words, blocks: Words) -> Words:
        states = np.repeat(initial_state[:, None], blocks.shape[1], axis=1)
        for start in range(0, len(blocks), sha512.BLOCK_WORD_COUNT):
            block = blocks[start : start + sha512.BLOCK_WORD_COUNT]
            count = _count_columns((block, sha512.BLOCK_WORD_COUNT))
            self._run_stage(stages.compress_blocks, count, states, states, block, _ROUND_CONSTANTS)
        return states

    def _run_ladders(self, coordinates: Words, scalars: Words) -> Words:
        """The scalars must be even."""
        count = _count_columns((coordinates, ENCODING_WORD_COUNT), (scalars, ENCODING_WORD_COUNT))
        swaps = scalars ^ scalars >> np.uint64(1)
        swaps[:-1] ^= scalars[1:] << np.uint64(63)
        states = _allocate(self._point_row_count, count)
        return self._run_stage(stages.run_ladders, count, states, coordinates, swaps)

    def _allocate_scratch(self, count: int) -> Words:
        return _allocate(stages.SCRATCH_ELEMENT_COUNT * self.target.limb_count, count)

    def _run_stage(self, stage: Callable[..., None], count: int, *arrays: Words) -> Words:
        """Return the first array, which is an output."""
        contiguous_arrays = [np.ascontiguousarray(array, np.uint64) for array in arrays]
        pointers = [ctypes.c_void_p(array.ctypes.data) for array in contiguous_arrays]
        self._functions[stage](ctypes.c_int64(count), *pointers)
        return contiguous_arrays[0]


def load_kernel() -> Kernel:
    return _load_target_kernel(choose_target())


@functools.cache
def _load_target_kernel(target: Target) -> Kernel:
    return Kernel(target, load_object_code(target))


def _allocate(row_count: int, column_count: int) -> Words:
    """Align the array, so that no vector spans two cache lines."""
    words = np.empty(row_count * column_count + 8, np.uint64)
    start = -words.ctypes.data % 64 // 8
    return words[start : start + row_count * column_count].reshape(row_count, column_count)


def _repeat_words(data: bytes, column_count: int) -> Words:
    return np.repeat(np.frombuffer(data, ">u8").astype(np.uint64)[:, None], column_count, axis=1)


def _count_columns(*arrays_and_row_counts: tuple[Words, int]) -> int:
    """The compiled code checks no bounds, so every input's shape is checked here."""
    count: int = arrays_and_row_counts[0][0].shape[-1]
    for array, row_count in arrays_and_row_counts:
        if array.shape != (row_count, count) or not count or count % GROUP_SIZE:
            raise InvariantError(f"shape={array.shape}, expected {row_count} rows of {GROUP_SIZE}n columns")
    return count
