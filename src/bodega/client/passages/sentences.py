"""Kernels that find the gaps at which sentences end (docs/protocol.md, "Sentences").

A false end after punctuation only divides a sentence, equally in every document, whereas a missed end changes
the tag of the next sentence. So those rules prefer false ends, and do not read letter case.
"""

import numpy as np
import numpy.typing as npt

from bodega.client.passages.characters import (
    CLOSING,
    COMMA,
    DASH,
    DIGIT,
    FULL_STOP,
    IS_CURRENCY,
    IS_THAI,
    IS_UNSPACED,
    IS_WIDE,
    LETTER,
    LINE_BREAK,
    MARK,
    OPENING,
    SPACE,
    SYMBOL,
    TERMINATOR,
    WAS_CAPITAL,
    WAS_SMALL,
    Characters,
    Indexes,
)
from bodega.client.passages.decoding import (
    find_gap_start,
    get_class,
    get_code_point,
    has_white_space,
    is_bracket,
    is_significant,
    is_white_space,
    list_nonzero_indexes,
    skip_gap,
)
from bodega.runtime.kernel_compiler import compile_inner_kernel, compile_kernel

# The kind of end in the gap before a significant character.
NO_END = 0
WEAK_END = 1  # After a probable abbreviation or a label: the text before it belongs with the following text.
STRONG_END = 2
LINE_END = 3

NON_FINAL_WORDS = ("mr", "mrs", "mme", "mlle", "messrs", "prof", "eg", "ie", "cf", "viz", "vs")
ABBREVIATIONS = (
    *("dr", "ms", "st", "jr", "sr", "sra", "rev", "hon", "gen", "col", "capt", "lt", "sgt", "gov", "sen"),
    *("mt", "ave", "rd", "inc", "ltd", "co", "corp", "no", "nr", "fig", "vol", "pp", "al", "ca", "us", "tel"),
)
MAX_LABEL_LENGTH = 4  # Of one with letters, such as "(viii)".

_MAX_WORD_LENGTH = 7
_NON_FINAL_KEYS = np.array([int.from_bytes(word.encode()) for word in NON_FINAL_WORDS])
_ABBREVIATION_KEYS = np.array([int.from_bytes(word.encode()) for word in ABBREVIATIONS])
_NUMBER_SIGN, _COLON, _GREATER_THAN_SIGN = b"#:>"
_DAGGER, _DOUBLE_DAGGER, _FIRST_PICTOGRAPH = 0x2020, 0x2021, 0x2500


@compile_inner_kernel
def _contains_key(keys: npt.NDArray[np.int64], key: int) -> bool:
    index = 0
    while index < len(keys) and keys[index] != key:
        index += 1
    return index < len(keys)


@compile_inner_kernel
def _classify_full_stop(characters: Characters, stop_index: int) -> int:
    """Return the kind of end that a full stop is after the word that ends at `stop_index`."""
    start, length, digit_count, key = stop_index, 0, 0, 0
    while start and length <= _MAX_WORD_LENGTH:
        character = characters[start - 1]
        if is_significant(character):
            if character & IS_UNSPACED:
                return STRONG_END
            key |= min(get_code_point(character), 0x7F) << 8 * length
            length += 1
            digit_count += get_class(character) == DIGIT
        elif not (get_class(character) == FULL_STOP and start > 1 and is_significant(characters[start - 2])):
            break
        start -= 1
    while start and is_white_space(characters[start - 1]):
        start -= 1
    if start > 1 and get_class(characters[start - 1]) == DASH and get_class(characters[start - 2]) <= MARK:
        return STRONG_END  # The last syllable of a hyphenated word.
    if _contains_key(_NON_FINAL_KEYS, key):
        return NO_END
    is_weak = length == 1 or length == digit_count == 2 or _contains_key(_ABBREVIATION_KEYS, key)
    return WEAK_END if is_weak else STRONG_END


@compile_inner_kernel
def _classify_gap(characters: Characters, start: int, end: int) -> int:
    neighbour_flags = characters[start - 1] | characters[end]
    following, last_stop_index, has_colon = get_code_point(characters[end]), -1, False
    is_footnote = following in (_DAGGER, _DOUBLE_DAGGER) or (
        get_class(characters[end]) == DIGIT and (following > 0x7F or get_class(characters[start - 1]) <= MARK)
    )
    is_footnote = is_footnote and not has_white_space(characters, start, end)
    for index in range(start, end):
        character_class = get_class(characters[index])
        if character_class == TERMINATOR or (neighbour_flags & IS_THAI and is_white_space(characters[index])):
            return STRONG_END
        if character_class == COMMA:
            last_stop_index = -1
            has_colon |= get_code_point(characters[index]) == _COLON
        elif character_class == FULL_STOP and (index + 1 < end or neighbour_flags & IS_WIDE or is_footnote):
            last_stop_index = index
    if last_stop_index == start and get_class(characters[start + 1]) != FULL_STOP:
        return _classify_full_stop(characters, start)
    if last_stop_index >= 0:
        return STRONG_END
    is_introduction = has_colon and (neighbour_flags & IS_WIDE or has_white_space(characters, start, end))
    return WEAK_END if is_introduction else NO_END


@compile_inner_kernel
def _measure_line(characters: Characters, start: int) -> tuple[int, int, bool]:
    """Return the index of the next line break, the width until then, and whether it has a letter or digit."""
    line = characters[start:]
    length = mark_count = text_count = 0
    while length < len(line) and get_class(line[np.uint32(length)]) != LINE_BREAK:
        length += 1
    for index in range(length):
        mark_count += get_class(line[index]) == MARK
        text_count += get_class(line[index]) <= DIGIT
    return start + length, length - mark_count, text_count > 0


@compile_inner_kernel
def _skip_spaces(characters: Characters, index: int) -> int:
    while index < len(characters) and get_class(characters[index]) == SPACE:
        index += 1
    return index


@compile_inner_kernel
def _follows_heading(
    characters: Characters, ends: npt.NDArray[np.uint8], line_start: int, heading_width: int
) -> bool:
    """Return whether the line's first word would have fitted on lines of `heading_width`, with a margin.

    The line is measured only until its sentence ends, so no wrapping of one sentence can satisfy this.
    """
    width, word_width = 0, 0
    for index in range(_skip_spaces(characters, line_start), len(characters)):
        character = characters[index]
        if get_class(character) == LINE_BREAK or ends[index] >= STRONG_END:
            break
        if not word_width and width and (get_class(character) == SPACE or character & IS_UNSPACED):
            word_width = width
        width += get_class(character) != MARK
        if word_width and is_significant(character) and 4 * (heading_width + 1 + word_width) < 3 * width:
            return True
    return False


@compile_inner_kernel
def _starts_with_number_sign(characters: Characters, line_start: int) -> bool:
    index = _skip_spaces(characters, line_start)
    if index == len(characters):
        return False
    return get_code_point(characters[index]) == _NUMBER_SIGN and not is_significant(characters[index])


@compile_inner_kernel
def _unite_bits(values: Indexes) -> int:
    union = 0
    for index in range(len(values)):
        union |= values[index]
    return union


@compile_inner_kernel
def _mark_line_ends(characters: Characters, ends: npt.NDArray[np.uint8]) -> None:
    start = following = 0
    sentence_width = sentence_flags = 0  # Of the lines that have a part of the current sentence.
    end, width, has_text = _measure_line(characters, start)
    while end < len(characters):
        next_end, next_width, next_has_text = _measure_line(characters, end + 1)
        following = skip_gap(characters, max(end, following))
        if following == len(characters):
            return
        if _unite_bits(ends[start:end]) != NO_END:
            sentence_width = sentence_flags = 0
        sentence_width = max(sentence_width, width)
        sentence_flags |= _unite_bits(characters[start:end])
        if not has_text:
            ends[following] = LINE_END
        elif next_has_text and ends[following] == NO_END:
            is_continued = get_class(characters[end - 1]) == DASH or (
                sentence_flags & WAS_CAPITAL != 0 and characters[following] & WAS_SMALL != 0
            )
            is_shorter = 4 * sentence_width < 3 * next_width  # A cheap necessary condition.
            if (
                is_shorter
                and not is_continued
                and _follows_heading(characters, ends, end + 1, sentence_width)
            ):
                ends[following] = LINE_END
            if _starts_with_number_sign(characters, start) and not _starts_with_number_sign(
                characters, end + 1
            ):
                ends[following] = LINE_END
        start = end + 1
        end, width, has_text = next_end, next_width, next_has_text


@compile_inner_kernel
def _mark_label(characters: Characters, ends: npt.NDArray[np.uint8], sentence_start: int) -> int:
    """End a sentence after a footnote mark, bullet or item number. Return the next one's start, or 0."""
    gap_start = find_gap_start(characters, sentence_start)
    is_attached = gap_start > 0 and not (
        has_white_space(characters, gap_start, sentence_start) or characters[gap_start - 1] & IS_WIDE
    )
    index, length, has_letter, has_digit = sentence_start, 0, False, False
    while index < len(characters) and not (has_letter and length > MAX_LABEL_LENGTH):
        last = characters[index]
        length += 1
        has_letter |= get_class(last) == LETTER
        has_digit |= get_class(last) == DIGIT
        start, index = index + 1, skip_gap(characters, index + 1)
        if index == len(characters) or ends[index] or (has_letter and length > MAX_LABEL_LENGTH):
            break
        if not has_white_space(characters, start, index):
            continue
        following_class = get_class(characters[index])
        is_pictograph = get_code_point(last) >= _FIRST_PICTOGRAPH and not last & IS_CURRENCY
        is_bullet = not (has_letter or has_digit) and (
            following_class == LETTER or is_pictograph or get_code_point(last) == _GREATER_THAN_SIGN
        )
        if is_attached and not has_letter:
            ends[index] = STRONG_END
        elif following_class <= DIGIT and (is_bullet or is_bracket(characters[start], CLOSING)):
            ends[index] = WEAK_END
        if ends[index] or has_letter or has_digit:
            return index if ends[index] else 0
    return 0


@compile_kernel
def _list_irregular_gaps(characters: Characters) -> Indexes:
    """Return the start of each inner gap that is more than a space between words. The loop is vectorized."""
    is_irregular = np.zeros(len(characters), np.bool_)
    for index in range(len(characters) - 2):
        previous, character, following = characters[index], characters[index + 1], characters[index + 2]
        is_word_space = is_white_space(character) & is_significant(following)
        is_word_space &= (previous | following) & IS_THAI == 0
        is_gap_start = is_significant(previous) & (get_class(character) > SYMBOL)
        is_irregular[index + 1] = is_gap_start > is_word_space
    return list_nonzero_indexes(is_irregular)


@compile_kernel
def find_sentence_ends(characters: Characters) -> npt.NDArray[np.uint8]:
    """Return, at the index of each significant character but the first, the kind of end before it."""
    ends = np.zeros(len(characters) + 1, np.uint8)
    first = skip_gap(characters, 0)
    for start in _list_irregular_gaps(characters):
        end = skip_gap(characters, start)
        if end < len(characters):
            ends[end] = _classify_gap(characters, start, end)
    _mark_line_ends(characters, ends)
    ends[first] = STRONG_END
    for index in list_nonzero_indexes(ends):
        start = _mark_label(characters, ends, index)
        while start:
            start = _mark_label(characters, ends, start)
    ends[first] = NO_END
    return ends


@compile_inner_kernel
def find_boundary(characters: Characters, start: int, end: int, is_line_end: bool) -> int:
    """Return the index in the gap at which the next passage's text starts. It affects no identity."""
    index = end
    if is_line_end:
        while index > start and get_class(characters[index - 1]) != LINE_BREAK:
            index -= 1
        return index
    # Opening marks and dashes go with the next passage, and so does other punctuation that touches it.
    touches_next = has_white_space(characters, start, end)
    for position in range(end - 1, start - 1, -1):
        character_class = get_class(characters[position])
        if is_white_space(characters[position]):
            touches_next = False
        elif touches_next or character_class == DASH or (character_class == OPENING and position > start):
            index = position
        else:
            break
    return index
