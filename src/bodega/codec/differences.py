"""Anchors, and the quantized differences from them that tasks download (journal/difference-downloads.md).

An *anchor* approximates the model's encoded tensors with 16 bits per value: F16 for an F16 tensor, and
otherwise BF16. One slice of it is a uint64 with the slice's index, then those values in the slice's order.

A *difference* turns an anchor slice into the slice of a version, or into that of the next anchor. It is an
8-byte seed, then segments. A segment has a `_SEGMENT_HEADER`, and one of three payloads:
- with type 0, `count` bytes that are not in the anchor;
- with another type and a bit count of 0, `count` exact values, which replace as many of the anchor;
- otherwise the rotated blocks of `count` values. Each is added to the anchor's value in F32, and the sum is
  rounded to the nearest finite value of the type. Blocks are numbered through the whole difference.

Wide blocks (see `find_wide_blocks`) are exact, so the error of a large value does not reach small ones.
A weight that has always been 0 is 0 in every anchor and version.
The functions block in proportion to a slice's size, and are deterministic.
"""

import bisect
import itertools
import statistics
import struct
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from bodega.codec.rotation import (
    Selection,
    decode_blocks,
    encode_blocks,
    find_wide_blocks,
    round_values,
    shift_selection,
)
from bodega.protocol.ledger_messages import AcceptedUpdate
from bodega.protocol.model.encodings import describe_upload
from bodega.protocol.model.model_metadata import has_lora_tensors, list_buffer_names
from bodega.protocol.model.rotated_blocks import ROTATED_BLOCK_ELEMENTS, ROTATED_DTYPES, count_rotated_blocks
from bodega.protocol.run.features import SAMPLED_UPLOADS
from bodega.protocol.run.manifest import Encoding, RunManifest, TensorSpec
from bodega.protocol.tensors import Tensors, get_dtype, view_bytes

Array: TypeAlias = NDArray[Any]
RangeReader: TypeAlias = Callable[[int, int], memoryview]  # Gets a start offset and a stop offset.
AnchorReader: TypeAlias = Callable[[int, int, Selection], memoryview]

STEP_BIT_COUNT = 2  # Of the difference between two anchors.
VERSION_BIT_COUNT = 3  # Of the difference between an anchor and a version.

_COARSE_VERSION_BIT_COUNT = 1
_MAX_COARSE_SHARE = 0.01
# A version holds a sixteenth of the running tasks' updates. A small share alone may be a small member's.
_MIN_COARSE_UPDATE_COUNT = 6
_MIN_MASKED_BIT_COUNT = 2
_ANCHOR_HEADER = struct.Struct("<Q")
_SEED_BYTES = 8
_VERSION_SEED = b"\xff" * _SEED_BYTES
_SEGMENT_HEADER = struct.Struct("<BBxxI")  # The type, the bit count and `count`.
_SEGMENT_DTYPE_NAMES = ("U8", "F32", "BF16", "F16")  # Resolving BF16 imports ml_dtypes, which is slow.
_BYTE, _F32, _F16 = map(get_dtype, ("U8", "F32", "F16"))
_MAX_SAFE_SCALE = 2.0**80  # A decoded value is then too small to make a finite F32 value overflow.
_PIECE_ELEMENTS = 2**17  # Keeps the F32 values in the L2 cache.
_MAX_GAP_BLOCK_COUNT = 2  # So few blocks between two exact ranges are exact too, which saves two segments.


class Segment(NamedTuple):
    """The offsets are in bytes."""

    dtype: np.dtype[Any]
    payload_dtype: np.dtype[Any]  # Rotated blocks, or `dtype` for exact values.
    element_count: int
    payload_offset: int  # In the difference.
    anchor_offset: int  # In the anchor slice.
    anchor_stop: int  # Equals `anchor_offset` if the values are not in the anchor.
    output_offset: int  # In the version's slice.
    start: int  # The number of its first block, times ROTATED_BLOCK_ELEMENTS.


def find_encoded_names(schema: Mapping[str, TensorSpec], model_metadata: Mapping[str, str]) -> frozenset[str]:
    """Return the tensors that anchors contain. Each version's difference has the others exactly."""
    names = (name for name, spec in schema.items() if describe_upload(spec, Encoding.ROTATED2) != spec)
    return frozenset(names).difference(list_buffer_names(schema, model_metadata))


def choose_version_bit_count(
    schema: Mapping[str, TensorSpec], manifest: RunManifest, updates: Sequence[AcceptedUpdate]
) -> int:
    """Return the bits per value of the difference of the version that adds `updates`.

    A large collective's links are its limit, so it gets one bit (journal/sampled-uploads.md). LoRA does not,
    because its loss is more sensitive to noise. Members of release 0.6.0, which lack
    SAMPLED_UPLOADS, would take a change of the bit count for progress when they rebase an update.
    """
    shares = [update.weight.nominal_share for update in updates if update.weight]
    is_large = len(shares) >= _MIN_COARSE_UPDATE_COUNT and statistics.fmean(shares) <= _MAX_COARSE_SHARE
    is_coarse = is_large and SAMPLED_UPLOADS in manifest.required_features and not has_lora_tensors(schema)
    return _COARSE_VERSION_BIT_COUNT if is_coarse else VERSION_BIT_COUNT


def create_anchor(slice_index: int, tensors: Tensors, encoded_names: Collection[str]) -> memoryview:
    """Return the anchor slice that is nearest to `tensors`, which are flat and in the slice's order."""
    arrays = _list_encoded_arrays(_merge_tensors(tensors, encoded_names))
    anchor = np.empty(_ANCHOR_HEADER.size + 2 * sum(values.size for values in arrays), np.uint8).data
    _ANCHOR_HEADER.pack_into(anchor, 0, slice_index)
    for values, target in zip(arrays, _iter_anchor_arrays(anchor, arrays), strict=True):
        round_values(values, target)
    return anchor


def encode_step(
    anchor: memoryview,
    tensors: Tensors,
    encoded_names: Collection[str],
    version: int,
    bit_count: int = STEP_BIT_COUNT,
) -> bytes:
    """Return the difference with which `apply_step` moves `anchor` toward `tensors`.

    The target is rounded to 16 bits first, so the anchor of a constant tensor stays constant. `version` seeds
    the rotation, because with a fixed one the coordinates that the quantizer clips would fall further behind.
    """
    arrays = _list_encoded_arrays(_merge_tensors(tensors, encoded_names))
    pairs = (
        (round_values(values, np.empty_like(base)), base)
        for values, base in zip(arrays, _iter_anchor_arrays(anchor, arrays), strict=True)
    )
    return _encode_segments(pairs, version.to_bytes(_SEED_BYTES, "little"), bit_count, is_unbiased=False)


def encode_version(
    anchor: memoryview,
    tensors: Tensors,
    encoded_names: Collection[str],
    header: bytes = b"",
    bit_count: int = VERSION_BIT_COUNT,
) -> bytes:
    """Return the difference that `decode_version` turns into `header` and an approximation of `tensors`.

    The seed is fixed, so a constant tensor decodes to the same values at one `bit_count`. The scale is
    unbiased, because the one with the least error shrinks the difference, and every task would start behind.
    """
    arrays = _merge_tensors(tensors, encoded_names)
    bases = _iter_anchor_arrays(anchor, _list_encoded_arrays(arrays))
    pairs = [(values, next(bases) if is_encoded else None) for values, is_encoded in arrays]
    return _encode_segments(
        [(np.frombuffer(header, _BYTE), None), *pairs], _VERSION_SEED, bit_count, is_unbiased=True
    )


def apply_step(anchor: memoryview, step: bytes | memoryview) -> None:
    """Turn the writable `anchor` into the next one."""
    Difference(step).advance_range(anchor, 0)


def decode_version(anchor: memoryview, difference: bytes | memoryview) -> memoryview:
    """Return the bytes of the version's slice."""
    decoder = Difference(difference)
    output = np.empty(decoder.output_byte_count, np.uint8).data
    decoder.decode_range(output, 0, lambda start, stop, _: anchor[start:stop])
    return output


class Difference:
    """Decodes any range of whole values of a slice. A range with a selection must be in one tensor."""

    def __init__(self, data: bytes | memoryview, read_range: RangeReader | None = None) -> None:
        """With `read_range`, which returns parts of `data` from a copy of it, `data` is not retained."""
        self._seed = bytes(data[:_SEED_BYTES])
        self._segments = list(_iter_segments(data))
        self._read_range = read_range or (lambda start, stop: memoryview(data)[start:stop])
        self.output_byte_count = sum(part.element_count * part.dtype.itemsize for part in self._segments)

    def advance_range(self, anchor_part: memoryview, offset: int, selection: Selection = None) -> None:
        """Apply this step to the writable `anchor_part`, which starts at `offset` of the anchor slice."""
        stop = offset + len(anchor_part)
        first_index = bisect.bisect_right(self._segments, offset, key=lambda part: part.anchor_stop)
        for index in range(first_index, len(self._segments)):
            if (segment := self._segments[index]).anchor_offset >= stop:
                break
            first = max(offset, segment.anchor_offset)
            data = anchor_part[first - offset : min(stop, segment.anchor_stop) - offset]
            values = np.frombuffer(data, segment.dtype)
            part_selection = shift_selection(selection, (first - offset) // 2)
            self._decode_values(segment, (first - segment.anchor_offset) // 2, values, values, part_selection)

    def decode_range(
        self, output: memoryview, offset: int, read_anchor: AnchorReader, selection: Selection = None
    ) -> None:
        """Fill `output` from `offset` of the version's slice. `read_anchor` is called at most once."""
        stop = offset + len(output)
        parts: list[tuple[Segment, int, Array, int]] = []  # With a first index and an anchor offset.
        first_index = bisect.bisect_right(self._segments, offset, key=lambda part: part.output_offset) - 1
        for index in range(max(0, first_index), len(self._segments)):
            if (segment := self._segments[index]).output_offset >= stop:
                break
            first, item_size = max(offset, segment.output_offset), segment.dtype.itemsize
            data = output[first - offset : segment.output_offset + segment.element_count * item_size - offset]
            values = np.frombuffer(data, segment.dtype)
            value_index = (first - segment.output_offset) // item_size
            if segment.payload_dtype.names:
                if not parts:  # The anchor's range starts here.
                    selection = shift_selection(selection, (first - offset) // item_size)
                parts.append((segment, value_index, values, segment.anchor_offset + 2 * value_index))
            else:
                self._decode_values(segment, value_index, values, None, None)
        if not parts:
            return
        anchor_start, (*_, last_values, last_offset) = parts[0][-1], parts[-1]
        anchor = read_anchor(anchor_start, last_offset + 2 * last_values.size, selection)
        for segment, value_index, values, anchor_offset in parts:
            dtype = _get_anchor_dtype(segment.dtype)
            base = np.frombuffer(anchor, dtype, values.size, anchor_offset - anchor_start)
            part_selection = shift_selection(selection, (anchor_offset - anchor_start) // 2)
            self._decode_values(segment, value_index, values, base, part_selection)

    def _decode_values(
        self, segment: Segment, value_index: int, output: Array, base: Array | None, selection: Selection
    ) -> None:
        first, stop, dtype = value_index, value_index + output.size, segment.payload_dtype
        if dtype.names:
            first, stop = first // ROTATED_BLOCK_ELEMENTS, count_rotated_blocks(stop)
        offsets = (segment.payload_offset + index * dtype.itemsize for index in (first, stop))
        payload = np.frombuffer(self._read_range(*offsets), dtype)
        if dtype.names:
            decode_blocks(
                payload, self._seed, output, base=base, start=segment.start + value_index, selection=selection
            )
        else:
            output[:] = payload


def _merge_tensors(tensors: Tensors, encoded_names: Collection[str]) -> list[tuple[Array, bool]]:
    """Return each array and whether it is encoded. Small encoded tensors are joined at block boundaries.

    A segment costs as much time as 30,000 values. No block has two tensors, whose scales may differ.
    """
    groups: list[tuple[list[Array], bool]] = []
    element_count = 0  # Of the last group.
    for name, values in tensors.items():
        is_encoded = name in encoded_names
        fits = not element_count % ROTATED_BLOCK_ELEMENTS and element_count + values.size <= _PIECE_ELEMENTS
        if not (fits and is_encoded and groups and groups[-1][1] and groups[-1][0][0].dtype == values.dtype):
            groups.append(([], is_encoded))
            element_count = 0
        groups[-1][0].append(values)
        element_count += values.size
    return [(np.concatenate(parts) if parts[1:] else parts[0], is_encoded) for parts, is_encoded in groups]


def _list_encoded_arrays(arrays: list[tuple[Array, bool]]) -> list[Array]:
    return [values for values, is_encoded in arrays if is_encoded]


def _encode_segments(
    pairs: Iterable[tuple[Array, Array | None]], seed: bytes, bit_count: int, is_unbiased: bool
) -> bytes:
    """Each pair has values, and the anchor's values or None."""
    parts: list[bytes | memoryview] = [seed]
    exact_parts: list[memoryview] = []
    start = 0

    def end_exact_segment() -> None:
        if byte_count := sum(map(len, exact_parts)):
            parts.extend((_SEGMENT_HEADER.pack(0, 0, byte_count), *exact_parts))
        exact_parts.clear()

    for values, base, is_wide in _split_wide_ranges(pairs):
        if base is None:
            exact_parts.append(view_bytes(values))
            continue
        end_exact_segment()
        # In dense training, many nonzero values equal their 16-bit anchor, so only zeros need a mask.
        needs_mask_bit = bit_count < _MIN_MASKED_BIT_COUNT and _has_zeros(values)
        segment_bit_count = _MIN_MASKED_BIT_COUNT if needs_mask_bit else bit_count
        blocks = encode_blocks(
            values,
            segment_bit_count,
            seed,
            is_unbiased=is_unbiased,
            base=base,
            start=start,
            masks_only_zeros=True,
        )
        type_index = list(map(get_dtype, _SEGMENT_DTYPE_NAMES)).index(values.dtype)
        if not is_wide and abs(blocks["scale"]).max(initial=0) <= _MAX_SAFE_SCALE:  # False for a NaN.
            parts += (
                _SEGMENT_HEADER.pack(type_index, segment_bit_count, values.size),
                blocks.view(np.uint8).data,
            )
            start += count_rotated_blocks(values.size) * ROTATED_BLOCK_ELEMENTS
        else:
            parts += (_SEGMENT_HEADER.pack(type_index, 0, values.size), view_bytes(values))
    end_exact_segment()
    return b"".join(parts)


def _has_zeros(values: Array) -> bool:
    """Compare the bits of both zeros, because NumPy would convert 16-bit floats one by one."""
    bits = values.view(f"<i{values.itemsize}")
    return bool(bits.size) and (
        bits.min() == np.iinfo(bits.dtype).min or not bits.view(f"<u{bits.itemsize}").min()
    )


def _split_wide_ranges(
    pairs: Iterable[tuple[Array, Array | None]],
) -> Iterator[tuple[Array, Array | None, bool]]:
    """Split each pair at block boundaries, and add to each part whether it is a range of wide blocks."""
    for values, base in pairs:
        if base is None or not (indexes := np.flatnonzero(find_wide_blocks(values, base))).size:
            yield values, base, False
            continue
        groups = np.split(indexes, np.flatnonzero(np.diff(indexes) > _MAX_GAP_BLOCK_COUNT + 1) + 1)
        offsets = (ROTATED_BLOCK_ELEMENTS * index for group in groups for index in (group[0], group[-1] + 1))
        for index, (start, stop) in enumerate(itertools.pairwise([0, *offsets, values.size])):
            if start < stop:
                yield values[start:stop], base[start:stop], index % 2 == 1


def _iter_segments(difference: bytes | memoryview) -> Iterator[Segment]:
    offset, anchor_offset, output_offset, start = _SEED_BYTES, _ANCHOR_HEADER.size, 0, 0
    while offset < len(difference):
        type_index, bit_count, count = _SEGMENT_HEADER.unpack_from(difference, offset)
        dtype = get_dtype(_SEGMENT_DTYPE_NAMES[type_index])
        block_count = count_rotated_blocks(count) if bit_count else 0
        offset += _SEGMENT_HEADER.size
        payload_dtype = ROTATED_DTYPES[bit_count] if bit_count else dtype
        anchor_stop = anchor_offset + (2 * count if type_index else 0)
        yield Segment(dtype, payload_dtype, count, offset, anchor_offset, anchor_stop, output_offset, start)
        offset += (block_count or count) * payload_dtype.itemsize
        anchor_offset = anchor_stop
        output_offset += count * dtype.itemsize
        start += block_count * ROTATED_BLOCK_ELEMENTS


def _iter_anchor_arrays(anchor: memoryview, arrays: list[Array]) -> Iterator[Array]:
    offset = _ANCHOR_HEADER.size
    for values in arrays:
        yield np.frombuffer(anchor, _get_anchor_dtype(values.dtype), values.size, offset)
        offset += 2 * values.size


def _get_anchor_dtype(dtype: np.dtype[Any]) -> np.dtype[Any]:
    return _F16 if dtype == _F16 else get_dtype("BF16")
