"""Kernels that turn sentences into passages and their identities (docs/protocol.md, "Passages")."""

import numpy as np
import numpy.typing as npt

from bodega.client.passages.characters import (
    COMMA,
    DASH,
    DIGIT,
    FULL_STOP,
    IS_UNSPACED,
    IS_WIDE,
    LETTER,
    OPENING,
    SYMBOL,
    Characters,
    Indexes,
)
from bodega.client.passages.decoding import (
    decode_characters,
    find_gap_start,
    get_class,
    get_code_point,
    get_length,
    has_class,
    is_bracket,
    is_significant,
    is_white_space,
    skip_gap,
)
from bodega.client.passages.sentences import LINE_END, WEAK_END, find_boundary, find_sentence_ends
from bodega.runtime.kernel_compiler import compile_inner_kernel, compile_kernel

# These are lengths of folded text, in which a wide letter counts as two. They are part of every tag.
MIN_IDENTITY_LENGTH = 40
MAX_UNCUT_LENGTH = 512
CUT_RADIUS = 64
CUT_HASH_CHARACTER_COUNT = 12

CONTEXT_SEPARATOR = 0x1F  # Folded text has no control characters.
IDENTITY_TERMINATOR = 0xFF  # UTF-8 never has this byte.

_FNV_OFFSET_BASIS, _FNV_PRIME = 0x811C9DC5, 0x01000193
_SPACE, _HYPHEN, _APOSTROPHE, _FULL_STOP, _PARENTHESIS = b" -'.("


@compile_inner_kernel
def _fold_gap(
    characters: Characters, start: int, end: int, is_sentence_start: bool, folded: Characters, count: int
) -> int:
    """Append the characters of the gap that belong to a number or a formula. Return the new `count`."""
    following = characters[end]
    if not is_sentence_start and min(get_class(characters[start - 1]), get_class(following)) >= DIGIT:
        are_digits = get_class(characters[start - 1]) == get_class(following) == DIGIT
        initial_count = count
        for index in range(start, end):
            code_point = get_code_point(characters[index])
            if is_white_space(characters[index]):
                if are_digits and get_class(characters[index - 1]) == COMMA:
                    folded[count] = _SPACE
                    count += 1
            elif code_point not in (_HYPHEN, _APOSTROPHE) or code_point != get_code_point(
                characters[index - 1]
            ):
                folded[count] = code_point
                count += 1
        if are_digits and count == initial_count:
            folded[count] = _SPACE
            count += 1
        return count
    has_point = (
        get_class(following) == DIGIT
        and get_class(characters[end - 1]) == FULL_STOP
        and not (end > 1 and (get_class(characters[end - 2]) == FULL_STOP or characters[end - 2] & IS_WIDE))
    )
    if not is_sentence_start and get_class(following) == DIGIT and is_bracket(characters[end - 1], OPENING):
        folded[count] = _PARENTHESIS  # In accounts, this makes the number negative.
        count += 1
    if get_class(following) >= DIGIT or not is_sentence_start:
        # At the start of a sentence, a dash before a space is a bullet.
        sign_start = max(start, end - 1 - has_point) if is_sentence_start else start
        if has_class(characters, sign_start, end, DASH):
            folded[count] = _HYPHEN
            count += 1
    if has_point:
        folded[count] = _FULL_STOP
        count += 1
    return count


@compile_inner_kernel
def _fold_characters(
    characters: Characters,
    ends: npt.NDArray[np.uint8],
    folded: Characters,
    origins: Indexes,
    sentence_starts: Indexes,
) -> int:
    """Return the count of folded characters.

    `origins` gets the index in `characters` of each folded character, or of the significant one after it.
    """
    first = skip_gap(characters, 0)
    sentence_starts[0], sentence_count, count, last_class = 0, 1, 0, LETTER
    for index in range(len(characters)):
        character = characters[index]
        # Bitwise operators avoid a mispredicted branch at every space between two words.
        is_formula = is_significant(character) & ((get_class(character) >= DIGIT) | (last_class == SYMBOL))
        if is_formula | (ends[index] != 0):
            if ends[index]:
                sentence_starts[sentence_count] = count
                sentence_count += 1
            gap_start = find_gap_start(characters, index)
            if is_formula and gap_start < index:
                gap_count = count
                count = _fold_gap(characters, gap_start, index, index == first or ends[index], folded, count)
                origins[gap_count:count] = index
        folded[np.uint32(count)], origins[np.uint32(count)] = character, index
        count += is_significant(character)
        last_class += (get_class(character) - last_class) * is_significant(character)
    sentence_starts[sentence_count] = count
    return count


@compile_inner_kernel
def _is_word_start(characters: Characters, index: int) -> bool:
    if characters[index] & IS_UNSPACED:
        return True
    start, space_count = find_gap_start(characters, index), 0
    for position in range(start, index):
        space_count += is_white_space(characters[position])
    if get_class(characters[index]) == LETTER:
        return space_count > 0 and not has_class(characters, start, index, DASH)
    return 0 < space_count == index - start


@compile_kernel
def _find_cuts(characters: Characters, folded: Characters, origins: Indexes, length: int) -> Indexes:
    """Return the word starts of a long sentence whose hash is lower than every other within `CUT_RADIUS`."""
    candidates = np.empty((len(folded), 3), np.int64)  # Index, length of the preceding text, hash.
    candidate_count = position = 0
    for index in range(len(folded)):
        is_inside = CUT_RADIUS <= position <= length - CUT_RADIUS
        if is_inside and origins[index + 1] != origins[index] and _is_word_start(characters, origins[index]):
            value = _FNV_OFFSET_BASIS
            for character in folded[index : index + CUT_HASH_CHARACTER_COUNT]:
                value = (value ^ get_code_point(character)) * _FNV_PRIME & 0xFFFFFFFF
            candidates[candidate_count, 0], candidates[candidate_count, 1] = index, position
            candidates[candidate_count, 2] = value
            candidate_count += 1
        position += get_length(folded[index])
    indexes, positions, hashes = candidates[:, 0], candidates[:, 1], candidates[:, 2]
    is_cut = np.ones(candidate_count, np.bool_)
    for candidate in range(candidate_count):
        for step in (-1, 1):
            other = candidate + step
            while (
                is_cut[candidate]
                and 0 <= other < candidate_count
                and abs(positions[other] - positions[candidate]) <= CUT_RADIUS
            ):
                is_cut[candidate] = hashes[candidate] < hashes[other]
                other += step
    return indexes[:candidate_count][is_cut]


@compile_inner_kernel
def _measure_text(folded: Characters) -> int:
    length = 0
    for index in range(len(folded)):
        length += get_length(folded[index])
    return length


@compile_inner_kernel
def _find_context(folded: Characters, start: int, end: int, is_forward: bool) -> tuple[int, int]:
    """Extend the range to `MIN_IDENTITY_LENGTH`, in the other direction where the document ends."""
    length = _measure_text(folded[start : min(end, start + MIN_IDENTITY_LENGTH)])
    while length < MIN_IDENTITY_LENGTH and end - start < len(folded):
        if end < len(folded) and (is_forward or not start):
            length += get_length(folded[end])
            end += 1
        else:
            start -= 1
            length += get_length(folded[start])
    return start, end


@compile_inner_kernel
def _encode_text(folded: Characters, output: npt.NDArray[np.uint8], offset: int) -> int:
    for index in range(len(folded)):
        code_point = get_code_point(folded[index])
        if code_point < 0x80:
            output[np.uint64(offset)] = code_point
            offset += 1
            continue
        continuation_count = 1 + (code_point >= 0x800) + (code_point >= 0x10000)
        output[offset] = 0xFF80 >> continuation_count | code_point >> 6 * continuation_count
        for shift in range(continuation_count):
            output[offset + continuation_count - shift] = 0x80 | code_point >> 6 * shift & 0x3F
        offset += 1 + continuation_count
    return offset


@compile_kernel
def _ensure_capacity(array: Indexes, capacity: int) -> Indexes:
    if capacity <= len(array):
        return array
    larger = np.empty(2 * capacity, array.dtype)
    larger[: len(array)] = array
    return larger


@compile_kernel
def _find_passage_starts(
    characters: Characters, folded: Characters, origins: Indexes, sentence_starts: Indexes
) -> Indexes:
    """Return the index in `folded` of each passage, followed by `len(folded)`."""
    starts = np.empty(len(sentence_starts) + 2 * len(folded) // CUT_RADIUS, np.int32)
    count = 0
    for sentence in range(len(sentence_starts) - 1):
        start, end = sentence_starts[sentence], sentence_starts[sentence + 1]
        starts[count] = start
        count += 1
        length = _measure_text(folded[start:end])
        if length > MAX_UNCUT_LENGTH:
            for cut in _find_cuts(characters, folded[start:end], origins[start:end], length):
                starts[count] = start + cut
                count += 1
    starts[count] = len(folded)
    return starts[: count + 1]


@compile_kernel
def split_documents(
    text: npt.NDArray[np.uint8], document_ends: Indexes, table: Characters, expansions: Characters
) -> tuple[Indexes, Indexes, npt.NDArray[np.uint8]]:
    """Return each document's passage count, each passage's byte offset in its document, and the identities.

    `text` is the concatenated documents. `IDENTITY_TERMINATOR` follows each identity.
    """
    passage_counts = np.empty(len(document_ends), np.int64)
    passage_offsets, output = np.empty(len(text) // 32 + 1, np.int32), np.empty(len(text) + 1, np.uint8)
    passage_count = output_count = 0
    for document in range(len(document_ends)):
        document_start = document_ends[document - 1] if document else 0
        characters, offsets = decode_characters(
            text[document_start : document_ends[document]], table, expansions
        )
        ends = find_sentence_ends(characters)
        folded, origins = np.empty(len(characters) + 1, np.int32), np.empty(len(characters) + 1, np.int32)
        sentence_starts = np.empty(np.count_nonzero(ends) + 2, np.int32)
        count = _fold_characters(characters, ends, folded, origins, sentence_starts)
        folded, origins[count] = folded[:count], len(characters)
        starts = _find_passage_starts(characters, folded, origins, sentence_starts)
        passage_counts[document] = len(starts) - 1
        passage_offsets = _ensure_capacity(passage_offsets, passage_count + len(starts))
        for passage in range(len(starts) - 1):
            start, end = starts[passage], starts[passage + 1]
            passage_offsets[passage_count] = 0
            if passage:
                origin = origins[start]
                gap_start = find_gap_start(characters, origin)
                boundary = find_boundary(characters, gap_start, origin, ends[origin] == LINE_END)
                passage_offsets[passage_count] = offsets[boundary]
            passage_count += 1
            context_start, context_end = _find_context(folded, start, end, ends[origins[end]] == WEAK_END)
            output = _ensure_capacity(output, output_count + 4 * (context_end - context_start) + 3)
            if context_end - context_start > end - start:
                output_count = _encode_text(folded[context_start:start], output, output_count)
                output[output_count] = CONTEXT_SEPARATOR
                output_count = _encode_text(folded[start:end], output, output_count + 1)
                output[output_count] = CONTEXT_SEPARATOR
                output_count = _encode_text(folded[end:context_end], output, output_count + 1)
            else:
                output_count = _encode_text(folded[start:end], output, output_count)
            output[output_count] = IDENTITY_TERMINATOR
            output_count += 1
    return passage_counts, passage_offsets[:passage_count], output[:output_count]
