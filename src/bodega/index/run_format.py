"""The layout of a run, and the kernels that encode and decode it.

A tag's *key* is a seeded hash that is bijective for a given second word, so the key and the second
word identify the tag, and keys are uniform whatever the tags are. The top 32 bits of the key, its
*prefix*, scaled to the run's bucket count, select a *bucket*. A run file is:

    header    64 bytes
    lines     64 bytes per bucket, and a final line that ends the last bucket:
              index of the bucket's first entry (4), checksum of the line (4), Bloom filter (56)
    buckets   entries in any order, then their checksum (4)
    padding   16 bytes, so that kernels can read whole words

An entry is the low bytes of the key (the bucket implies the others), the second word of the tag
(DONE only) and the value. REGISTRANTS has one entry per registrant of a tag.
Checksums are salted with the run and the bucket, so they also detect a
misplaced write. In memory, an entry is a row of three words: key, second word, value.

Kernels take sizes and addresses as int64, and a record of `LAYOUT_DTYPE` that describes the run.
"""

from typing import Any

import numpy as np
import numpy.typing as npt

from bodega.index.filter_line import LINE_BYTES, add_to_line, probe_line
from bodega.index.kernel import (
    WordArray,
    compile_inner_kernel,
    compile_kernel,
    fold_product,
    load_word,
    mix_word,
    prefetch,
    store_word,
)
from bodega.index.manifest import IndexKind, RunDescriptor
from bodega.index.registrant_values import LATER_FLAG, MAX_LATER_COUNT, SHARED_VALUE, combine_value

HEADER_BYTES = 64
CHECKSUM_BYTES = 4
PADDING_BYTES = 16
PREFIX_COUNT = 2**32
MAX_ENTRY_COUNT = 2**32 - 1

LOW_HALF = np.uint64(2**32 - 1)
_HALF_BITS = np.uint64(32)
_CHECKSUM_STEP = np.uint64(0x9E3779B97F4A7C15)
_CHECKSUM_KEY = np.uint64(0xC2B2AE3D27D4EB4F)

LayoutArray = npt.NDArray[np.void]
LAYOUT_DTYPE = np.dtype(
    [(name, np.uint64) for name in ("salt", "key_shift", "key_mask", "value_mask")]
    + [
        (name, np.int64)
        for name in (
            *("is_exact", "entry_count", "bucket_count", "key_bytes", "value_offset", "entry_bytes"),
            # Set while the run is open. The first `loaded_line_count` lines have a verified copy.
            *("lines_address", "buckets_address", "filter_address", "loaded_line_count"),
            *("buffered_descriptor", "direct_descriptor"),
        )
    ],
    align=True,
)


def get_key_shift(kind: IndexKind) -> int:
    """Return how many low bits of a key are dropped."""
    return 0 if kind is IndexKind.DONE else 8


def compute_layout(kind: IndexKind, seed: int, descriptor: RunDescriptor) -> LayoutArray:
    """Return an array with the one record that describes the run."""
    prefix_bits = ((PREFIX_COUNT - 1) // descriptor.bucket_count).bit_length()
    key_bytes = (prefix_bits + 32 - get_key_shift(kind) + 7) // 8
    value_offset = key_bytes + (8 if kind is IndexKind.DONE else 0)
    layout = np.zeros(1, LAYOUT_DTYPE)
    layout["salt"] = (seed + (descriptor.number << 32)) % 2**64
    layout["key_shift"] = get_key_shift(kind)
    layout["key_mask"] = 2 ** (8 * key_bytes) - 1
    layout["value_mask"] = 2 ** (8 * descriptor.value_bytes) - 1
    layout["is_exact"] = kind is IndexKind.DONE
    layout["entry_count"] = descriptor.entry_count
    layout["bucket_count"] = descriptor.bucket_count
    layout["key_bytes"] = key_bytes
    layout["value_offset"] = value_offset
    layout["entry_bytes"] = value_offset + descriptor.value_bytes
    return layout


def compute_line_offset(line: int) -> int:
    return HEADER_BYTES + line * LINE_BYTES


def compute_bucket_offset(layout: LayoutArray, bucket: int, first_entry: int) -> int:
    """Return the file offset of `bucket`, which `first_entry` entries precede."""
    lines_end = compute_line_offset(int(layout["bucket_count"][0]) + 1)
    return lines_end + first_entry * int(layout["entry_bytes"][0]) + bucket * CHECKSUM_BYTES


def compute_first_prefix(bucket: int, bucket_count: int) -> int:
    return -(-bucket * PREFIX_COUNT // bucket_count)


@compile_kernel
def compute_key(first_word: Any, second_word: Any, seed: Any, key_shift: Any) -> Any:
    return mix_word(first_word ^ mix_word(second_word ^ seed)) >> key_shift << key_shift


@compile_kernel
def compute_bucket(key: Any, bucket_count: Any) -> Any:
    return np.int64(((key >> _HALF_BITS) * np.uint64(bucket_count)) >> _HALF_BITS)


@compile_kernel
def compute_checksum(address: Any, size: Any, salt: Any) -> Any:
    """Return 32 bits. Reads, but ignores, up to 16 bytes beyond `size`."""
    position_key = mix_word(salt)
    total = np.uint64(size)
    end = address + (size & -16)
    while address < end:
        position_key += _CHECKSUM_STEP
        total += fold_product(
            load_word(address) ^ position_key, load_word(address + 8) ^ position_key ^ _CHECKSUM_KEY
        )
        address += 16
    tail_mask = (np.uint64(1) << np.uint64(8 * (size & 7))) - np.uint64(1)
    first_word = load_word(address) if size & 8 else np.uint64(0)
    second_word = load_word(address + (size & 8)) & tail_mask
    return mix_word(mix_word(mix_word(total + position_key) ^ first_word) ^ second_word) & LOW_HALF


@compile_kernel
def compute_line_header(address: Any, line: Any, first_entry: Any, salt: Any) -> Any:
    total = mix_word(salt + np.uint64(line)) + first_entry
    for offset in range(8, LINE_BYTES, 8):
        total = fold_product(total ^ load_word(address + offset), _CHECKSUM_KEY)
    return first_entry | (total << _HALF_BITS)


@compile_kernel
def is_line_valid(address: Any, line: Any, salt: Any) -> Any:
    header = load_word(address)
    return header == compute_line_header(address, line, header & LOW_HALF, salt)


@compile_kernel
def is_bucket_valid(address: Any, size: Any, bucket: Any, salt: Any) -> Any:
    """`size` excludes the checksum."""
    return compute_checksum(address, size, salt + np.uint64(bucket)) == load_word(address + size) & LOW_HALF


@compile_kernel
def find_invalid_line(layout: LayoutArray, lines: WordArray, first_line: int) -> int:
    """Return the number of the first damaged line, or -1. The entry indexes of valid lines are in order."""
    run: Any = layout[0]
    previous_entry = np.uint64(0)
    for index in range(len(lines)):
        first_entry = lines[index, 0] & LOW_HALF
        address = np.int64(lines.ctypes.data) + index * LINE_BYTES
        is_ordered = previous_entry <= first_entry <= np.uint64(run.entry_count)
        if not (is_ordered and is_line_valid(address, first_line + index, run.salt)):
            return first_line + index
        previous_entry = first_entry
    return -1


@compile_inner_kernel
def _encode_registrants(
    run: Any, entries: WordArray, rows: Any, address: Any, scratch: Any, last_heads: Any
) -> Any:
    """Write the `rows` of one bucket, combined as registrant_values.py states. Return the end address.

    `scratch` needs 5 items per row. `last_heads` has an item per registrant, and persists between calls.
    """
    slot: Any
    index: Any
    slot_count = 2
    while slot_count < 2 * len(rows):
        slot_count *= 2
    # A hash table of the first entry of each key, and a linked list of the key's other entries.
    next_indexes, slots = scratch[: len(rows)], scratch[len(rows) : len(rows) + slot_count]
    for slot in range(slot_count):
        slots[slot] = -1
    for index in range(len(rows)):
        key = entries[rows[index], 0]
        slot = np.int64(key >> run.key_shift) & (slot_count - 1)
        while slots[slot] >= 0 and entries[rows[slots[slot]], 0] != key:
            slot = (slot + 1) & (slot_count - 1)
        next_indexes[index], slots[slot] = slots[slot], index
    for slot in range(slot_count):
        index = np.int64(slots[slot])
        if index < 0:
            continue
        head, start_address, first_value = rows[index] + 1, address, np.uint64(0)
        stored_key = (entries[rows[index], 0] >> run.key_shift) & run.key_mask
        while index >= 0:
            value, index = entries[rows[index], 2], np.int64(next_indexes[index])
            if value < LATER_FLAG:
                first_value = combine_value(first_value, value)
            elif last_heads[value - np.uint64(LATER_FLAG)] != head:
                last_heads[value - np.uint64(LATER_FLAG)] = head
                store_word(address, stored_key)
                store_word(address + run.value_offset, value)
                address += run.entry_bytes
        if first_value == SHARED_VALUE or address - start_address > MAX_LATER_COUNT * run.entry_bytes:
            address, first_value = start_address, np.uint64(SHARED_VALUE)
        if first_value != 0:
            store_word(address, stored_key)
            store_word(address + run.value_offset, first_value)
            address += run.entry_bytes
    return address


@compile_kernel
def encode_buckets(
    layout: LayoutArray,
    entries: WordArray,
    first_bucket: int,
    first_entry: int,
    lines: WordArray,
    data: npt.NDArray[np.uint8],
) -> int:
    """Encode `len(lines) - 1` buckets, skipping the entries of others. Return the next entry index.

    The extra line gets the form of a final line. Fastest if `entries` is roughly ordered by key.
    """
    run: Any = layout[0]
    bucket_count = len(lines) - 1
    # Counting sort of the entry indexes. Entries of other buckets sort last.
    ends = np.empty(bucket_count + 2, np.uint32)
    for bucket in range(bucket_count + 2):
        ends[bucket] = 0
    order = np.empty(len(entries), np.uint32)
    run_bucket_count, last_slot = run.bucket_count, np.uint64(bucket_count)
    for index in range(len(entries)):
        slot = min(np.uint64(compute_bucket(entries[index, 0], run_bucket_count) - first_bucket), last_slot)
        ends[slot + np.uint64(1)] += 1
    max_bucket_size = 0
    for bucket in range(bucket_count):
        max_bucket_size = max(max_bucket_size, ends[bucket + 1])
        ends[bucket + 1] += ends[bucket]
    for index in range(len(entries)):
        slot = min(np.uint64(compute_bucket(entries[index, 0], run_bucket_count) - first_bucket), last_slot)
        order[ends[slot]] = index
        ends[slot] += 1

    is_exact, key_shift, key_mask, key_bytes = run.is_exact, run.key_shift, run.key_mask, run.key_bytes
    value_offset, entry_bytes = run.value_offset, run.entry_bytes
    scratch = np.empty(5 * max_bucket_size, np.int32)
    last_heads = np.zeros(0 if is_exact else LATER_FLAG, np.uint32)
    address = np.int64(data.ctypes.data)
    position = np.int64(0)
    next_entry = np.int64(first_entry)
    for bucket in range(bucket_count + 1):
        line_address = np.int64(lines.ctypes.data) + bucket * LINE_BYTES
        for word in range(8):
            lines[bucket, word] = 0
        start_entry, start_address, start_position, may_repeat = next_entry, address, position, False
        end = np.int64(ends[bucket]) if bucket < bucket_count else position
        while position < end:
            prefetch(entries, np.int64(order[np.uint64(min(position + 32, np.int64(len(order) - 1)))]))
            row = order[position]
            position += 1
            key, value = entries[row, 0], entries[row, 2]
            stored_key = (key >> key_shift) & key_mask
            # The filter that is being built shows that most buckets have no repeated key.
            may_repeat |= not is_exact and probe_line(line_address, key)
            add_to_line(line_address, key)
            # Each store overwrites the surplus bytes of the one before.
            store_word(address, stored_key)
            store_word(address + key_bytes, entries[row, 1])
            store_word(address + value_offset, value)
            address += entry_bytes
        if may_repeat:
            rows = order[start_position:end]
            address = _encode_registrants(run, entries, rows, start_address, scratch, last_heads)
        next_entry += (address - start_address) // max(1, entry_bytes)
        line = first_bucket + bucket
        lines[bucket, 0] = compute_line_header(line_address, line, np.uint64(start_entry), run.salt)
        checksum = compute_checksum(start_address, address - start_address, run.salt + np.uint64(line))
        store_word(address, checksum)
        address += CHECKSUM_BYTES
    return next_entry  # type: ignore[return-value]


@compile_kernel
def decode_buckets(
    layout: LayoutArray, lines: WordArray, first_bucket: int, data: npt.NDArray[np.uint8], entries: WordArray
) -> int:
    """Decode `len(lines) - 1` buckets into `entries`. Return the first damaged bucket, or -1."""
    run: Any = layout[0]
    key_shift, key_mask, key_bytes, value_mask = run.key_shift, run.key_mask, run.key_bytes, run.value_mask
    value_offset, entry_bytes = run.value_offset, run.entry_bytes
    second_word_mask = ~np.uint64(0) if run.is_exact else np.uint64(0)
    address = np.int64(data.ctypes.data)
    row = np.uint64(0)
    for index in range(len(lines) - 1):
        bucket = first_bucket + index
        size = np.int64((lines[index + 1, 0] - lines[index, 0]) & LOW_HALF) * entry_bytes
        if not is_bucket_valid(address, size, bucket, run.salt):
            return bucket
        first_prefix = ((bucket << 32) + run.bucket_count - 1) // run.bucket_count
        base = np.uint64(first_prefix) << _HALF_BITS >> key_shift
        end = address + size
        while address < end:
            entries[row, 0] = (base + ((load_word(address) - base) & key_mask)) << key_shift
            entries[row, 1] = load_word(address + key_bytes) & second_word_mask
            entries[row, 2] = load_word(address + value_offset) & value_mask
            address += entry_bytes
            row += np.uint64(1)
        address += CHECKSUM_BYTES
    return -1
