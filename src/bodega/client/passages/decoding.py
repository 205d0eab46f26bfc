"""Kernels that turn UTF-8 into folded characters, and the accessors of those."""

import numpy as np
import numpy.typing as npt

from bodega.client.passages.characters import (
    CLASS_SHIFT,
    CLOSING,
    CODE_POINT_MASK,
    COMMA,
    DASH,
    DIGIT,
    EXPANSION,
    FULL_STOP,
    IS_WIDE,
    LINE_BREAK,
    MARK,
    SPACE,
    SYMBOL,
    Characters,
    Indexes,
)
from bodega.runtime.kernel_compiler import compile_inner_kernel, compile_kernel

_CARRIAGE_RETURN, _LINE_FEED = (LINE_BREAK << CLASS_SHIFT | code_point for code_point in b"\r\n")
_ASTERISK, _NUMBER_SIGN, _EXCLAMATION_MARK, _EQUALS_SIGN = b"*#!="
_APOSTROPHE, _DOUBLE_QUOTE, _HYPHEN, _SMALL_I, _SMALL_S = b"'\"-is"
_NOT_SIGN, _DOT_ABOVE, _LONG_DASH, _PRIME, _DOUBLE_PRIME = 0xAC, 0x0307, 0x2014, 0x2032, 0x2033
_GRADE_LETTERS = tuple(b"abcdfo")
_MAX_GRADE_LENGTH = 3


@compile_inner_kernel
def get_class(character: int) -> int:
    return character >> CLASS_SHIFT


@compile_inner_kernel
def get_code_point(character: int) -> int:
    return character & CODE_POINT_MASK


@compile_inner_kernel
def get_length(character: int) -> int:
    return 2 if character & IS_WIDE else 1


@compile_inner_kernel
def is_significant(character: int) -> bool:
    return get_class(character) <= SYMBOL


@compile_inner_kernel
def is_white_space(character: int) -> bool:
    return (get_class(character) == SPACE) | (get_class(character) == LINE_BREAK)


@compile_inner_kernel
def is_bracket(character: int, character_class: int) -> bool:
    """`character_class` is OPENING or CLOSING. Quotation marks do not count, since their style varies."""
    is_quote = get_code_point(character) in (_APOSTROPHE, _DOUBLE_QUOTE)
    return get_class(character) == character_class and not is_quote


@compile_inner_kernel
def skip_gap(characters: Characters, index: int) -> int:
    """Return the index of the first significant character from `index`, or `len(characters)`."""
    while index < len(characters) and not is_significant(characters[index]):
        index += 1
    return index


@compile_inner_kernel
def find_gap_start(characters: Characters, index: int) -> int:
    while index and not is_significant(characters[index - 1]):
        index -= 1
    return index


@compile_inner_kernel
def has_class(characters: Characters, start: int, end: int, character_class: int) -> bool:
    while start < end and get_class(characters[start]) != character_class:
        start += 1
    return start < end


@compile_inner_kernel
def has_white_space(characters: Characters, start: int, end: int) -> bool:
    return has_class(characters, start, end, SPACE) or has_class(characters, start, end, LINE_BREAK)


@compile_kernel
def list_nonzero_indexes(values: Indexes) -> Indexes:
    """Like `np.flatnonzero`, in one pass without a branch."""
    indexes, count = np.empty(len(values) + 1, np.int32), 0
    for index in range(len(values)):
        indexes[np.uint32(count)] = index
        count += values[index] != 0
    return indexes[:count]


@compile_inner_kernel
def _decode_text(
    text: npt.NDArray[np.uint8],
    table: Characters,
    expansions: Characters,
    output: Characters,
    offsets: Indexes,
) -> int:
    """Return the count of characters, or -1 if `output` is too small."""
    count = offset = 0
    while offset < len(text):
        start, code_point = offset, np.int64(text[offset])
        offset += 1
        if code_point >= 0xC0:
            continuation_count = 1 + (code_point >= 0xE0) + (code_point >= 0xF0)
            code_point &= 0x3F >> continuation_count
            for _ in range(continuation_count):
                code_point = code_point << 6 | text[offset] & 0x3F
                offset += 1
        character = table[code_point]
        if get_class(character) == EXPANSION:
            first = get_code_point(character) + 1
            if count + expansions[first - 1] + len(text) - offset > len(output):
                return -1
            for index in range(first, first + expansions[first - 1]):
                output[count], offsets[count] = expansions[index], start
                count += 1
            continue
        if code_point == _DOT_ABOVE and count and get_code_point(output[count - 1]) == _SMALL_I:
            continue
        while character == _LINE_FEED and count and output[count - 1] == _CARRIAGE_RETURN:
            count -= 1
            start = offsets[count]
        output[count], offsets[count] = character, start
        count += 1
    return count


@compile_inner_kernel
def _follows_grade(characters: Characters, index: int) -> bool:
    """Return whether the word before `index` repeats one of `_GRADE_LETTERS`, as `B` and `AAA` do."""
    letter, start = get_code_point(characters[index - 1]), index - 1
    while start and index - start < _MAX_GRADE_LENGTH and get_code_point(characters[start - 1]) == letter:
        start -= 1
    return letter in _GRADE_LETTERS and not (start and is_significant(characters[start - 1]))


@compile_inner_kernel
def _get_quote(characters: Characters, index: int) -> int:
    """Return the character for the quotation mark at `index`: a prime in `12'` and `12"`, else `'`."""
    character: int = characters[index]
    if not index or get_class(characters[index - 1]) != DIGIT:
        return get_class(character) << CLASS_SHIFT | _APOSTROPHE
    following = get_code_point(characters[index + 1]) if index + 1 < len(characters) else 0
    if get_code_point(character) == _DOUBLE_QUOTE or following == _APOSTROPHE:
        return SYMBOL << CLASS_SHIFT | _DOUBLE_PRIME
    return character if following == _SMALL_S else SYMBOL << CLASS_SHIFT | _PRIME


@compile_inner_kernel
def _is_operator(characters: Characters, index: int) -> bool:
    """Return whether the character at `index` is a symbol, as in `a * b`, `C#`, `!=` and `BBB-`."""
    code_point = get_code_point(characters[index])
    previous = characters[index - 1] if index else _LINE_FEED
    following = characters[index + 1] if index + 1 < len(characters) else _LINE_FEED
    if code_point == _EXCLAMATION_MARK:
        return get_code_point(following) == _EQUALS_SIGN
    if code_point == _HYPHEN and get_class(previous) <= MARK:
        is_trailing = get_class(following) in (COMMA, FULL_STOP) or is_bracket(following, CLOSING)
        return is_trailing or (get_class(following) != DASH and _follows_grade(characters, index))
    if code_point in (_HYPHEN, _LONG_DASH):
        return get_class(previous) == DIGIT and get_class(following) in (SPACE, COMMA, FULL_STOP)
    if code_point == _NUMBER_SIGN:
        return min(get_class(previous), get_class(following)) <= DIGIT
    if get_code_point(following) == _EQUALS_SIGN or (is_significant(previous) and is_significant(following)):
        return True
    start = index
    while start and get_class(characters[start - 1]) == SPACE:
        start -= 1
    if not (0 < start < index and is_white_space(following)):
        return False
    return is_significant(characters[start - 1]) or get_class(characters[start - 1]) == CLOSING


@compile_kernel
def decode_characters(
    text: npt.NDArray[np.uint8], table: Characters, expansions: Characters
) -> tuple[Characters, Indexes]:
    """Return the characters of `text`, which must be valid UTF-8, and the byte offset of each."""
    capacity, count = len(text), -1
    while count < 0:
        characters, offsets = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
        count = _decode_text(text, table, expansions, characters, offsets)
        capacity *= 2
    characters = characters[:count]
    for index in range(count):
        code_point = get_code_point(characters[index])
        if code_point == _NOT_SIGN and 0 < index < count - 1:  # OCR reads a hyphen at a line's end as this.
            if get_class(characters[index - 1]) <= MARK and get_class(characters[index + 1]) == LINE_BREAK:
                characters[index] = DASH << CLASS_SHIFT | _HYPHEN
            continue
        if code_point in (_APOSTROPHE, _DOUBLE_QUOTE):
            characters[index] = _get_quote(characters, index)
        elif code_point in (_ASTERISK, _NUMBER_SIGN, _EXCLAMATION_MARK, _HYPHEN, _LONG_DASH):
            character_class = SYMBOL if _is_operator(characters, index) else get_class(characters[index])
            characters[index] = character_class << CLASS_SHIFT | (
                _HYPHEN if code_point == _LONG_DASH else code_point
            )
    return characters, offsets[:count]
