"""The table that folds and classifies each code point (docs/protocol.md, "Passages").

A *character* is a 32-bit integer: a folded code point, its class and its flags.
"""

import functools
import sys
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import numpy.typing as npt
import unicodedata2
import xxhash

from bodega.protocol.errors import TagKeyMismatchError
from bodega.tagging.normalization import WHITE_SPACE

Characters: TypeAlias = npt.NDArray[np.int32]
Indexes: TypeAlias = npt.NDArray[Any]

CODE_POINT_MASK = 2**21 - 1
IS_WIDE = 1 << 21  # An East Asian letter, which counts as two.
IS_UNSPACED = 1 << 22  # A letter of a script that has no spaces between words.
IS_THAI = 1 << 23  # A Thai or Lao letter or mark. In these scripts a space ends a sentence.
IS_CURRENCY = 1 << 24
WAS_CAPITAL = 1 << 25  # This and the following are the case before folding.
WAS_SMALL = 1 << 26
CLASS_SHIFT = 27

# The classes up to SYMBOL are *significant*. A maximal run of the other ones is a *gap*.
LETTER, MARK, DIGIT, SYMBOL = range(4)
SPACE, LINE_BREAK, FULL_STOP, TERMINATOR, COMMA, DASH, OPENING, CLOSING, PUNCTUATION = range(4, 13)
# In the table only: the low bits index `expansions`, which has the count of characters and then those.
EXPANSION = 13

_TABLE_DIGEST = "25dcdcbd2d4c1164"
_FOLDED_DECOMPOSITION_TAGS = frozenset(
    f"<{name}>"
    for name in "compat wide narrow small vertical noBreak initial medial final isolated".split()  # noqa: SIM905
)
# unicodedata2 has no case folding. Python's is that of Unicode 14 in every supported version, apart from
# these capitals of Unicode 16.
_LATER_CAPITALS = frozenset(map(chr, [0x1C89, 0xA7CB, 0xA7CC, 0xA7DA, 0xA7DC, *range(0x10D50, 0x10D66)]))
_IGNORED_RANGES = (
    (0x034F, 0x034F),  # The combining grapheme joiner.
    (0x0640, 0x0640),  # The Arabic tatweel.
    (0x180B, 0x180F),  # This and the following are variation selectors and tags.
    (0xFE00, 0xFE0F),
    (0xE0000, 0xE0FFF),
)
_THAI_RANGE = range(0x0E00, 0x0F00)
_UNSPACED_RANGES = (_THAI_RANGE, range(0x1000, 0x10A0), range(0x1780, 0x1800))
_IDEOGRAPHIC_PLANES = range(0x20000, 0x40000)
_COMPATIBILITY_IDEOGRAPHS = range(0x2F800, 0x2FA1E)

_REPLACEMENTS = {
    "\u2029": "\n\n",
    "\u0130": "i",  # This and the following are the Turkish counterparts of i and I.
    "\u0131": "i",
    "\u060c": ",",
    "\u061b": ";",
    "\u066a": "%",
    "\u066b": ".",
    "\u066c": ",",
    "\u3001": ",",
    "\u2044": "/",
    "\u00b4": "'",
    "\u02bc": "'",
    "`": "'",
    "\u2033": "\u2033",  # A double prime stays one symbol, as which a double quotation mark can be read.
}
# These two groups differ from "'" and "-" only in the table, until decoding.py has read their neighbours.
_DOUBLE_QUOTES = '"\u00ab\u00bb\u201c\u201d\u201e\u201f\u2e42\u300c\u300d\u301d\u301e\u301f'
_LONG_DASHES = "\u2014\u2015\u2e3a\u2e3b"
_OTHER_QUOTES = "\u201a\u300e\u300f"
_MINUS_SIGN = "\u2212"
_CLASSES_BY_CHARACTER = {
    **dict.fromkeys(WHITE_SPACE, SPACE),
    **dict.fromkeys("\n\v\r\x85\u2028", LINE_BREAK),
    ".": FULL_STOP,
    **dict.fromkeys(
        "!?\u0589\u061f\u06d4\u0964\u0965\u0e5a\u0e5b\u0f0d\u0f0e\u104b\u1362\u1367\u166e\u17d4\u17d5\u1803"
        "\u203d\u3002",
        TERMINATOR,
    ),
    **dict.fromkeys(",;:", COMMA),
    **dict.fromkeys("\u00a1\u00bf", OPENING),
    **dict.fromkeys(
        f"%&/@\\\u00a7\u00b6\u0609\u060a\u2020\u2021\u2030\u2031\u2032\u2033{_MINUS_SIGN}", SYMBOL
    ),
}
_CLASSES_BY_CATEGORY = {
    **dict.fromkeys(["Mn", "Mc", "Me"], MARK),
    **dict.fromkeys(["Nd", "Nl", "No"], DIGIT),
    **dict.fromkeys(["Sm", "Sc", "Sk", "So"], SYMBOL),
    **dict.fromkeys(["Ps", "Pi"], OPENING),
    **dict.fromkeys(["Pe", "Pf"], CLOSING),
    **dict.fromkeys(["Pc", "Po"], PUNCTUATION),
    "Pd": DASH,
}
_CASE_FLAGS_BY_CATEGORY = {"Lu": WAS_CAPITAL, "Lt": WAS_CAPITAL, "Ll": WAS_SMALL}


class CharacterTable(NamedTuple):
    characters: Characters  # By code point.
    expansions: Characters


def fold_code_point(text: str) -> str:
    """Return the code points, possibly none, that replace the single one in `text`."""
    if text in _REPLACEMENTS:
        return _REPLACEMENTS[text]
    if decomposition := unicodedata2.decomposition(text).split():
        has_tag = decomposition[0].startswith("<")
        if not has_tag or decomposition[0] in _FOLDED_DECOMPOSITION_TAGS:
            return "".join(fold_code_point(chr(int(digits, 16))) for digits in decomposition[has_tag:])
    if (folded := text.casefold()) != text and text not in _LATER_CAPITALS:
        return "".join(map(fold_code_point, folded))
    category = unicodedata2.category(text)
    if category == "Nd":
        return str(unicodedata2.decimal(text))
    return "" if category in ("Cc", "Cf") and text not in WHITE_SPACE else text


def _encode_character(text: str) -> int:
    code_point, category = ord(text), unicodedata2.category(text)
    character_class = _CLASSES_BY_CHARACTER.get(text, _CLASSES_BY_CATEGORY.get(category, LETTER))
    flags = IS_CURRENCY if category == "Sc" else 0
    if character_class <= MARK and code_point in _THAI_RANGE:
        flags |= IS_THAI
    if character_class == LETTER and unicodedata2.east_asian_width(text) == "W":
        flags |= IS_WIDE | IS_UNSPACED
    elif character_class == LETTER and any(code_point in block for block in _UNSPACED_RANGES):
        flags |= IS_UNSPACED
    elif character_class == DASH or text == _MINUS_SIGN:
        code_point = ord("\u2014" if text in _LONG_DASHES else "-")
    elif text in _DOUBLE_QUOTES:
        code_point = ord('"')
    elif category in ("Pi", "Pf") or text in _OTHER_QUOTES:
        code_point = ord("'")
    return character_class << CLASS_SHIFT | flags | code_point


@functools.cache
def load_character_table() -> CharacterTable:
    """Raise TagKeyMismatchError if this interpreter would give any passage another identity."""
    characters = np.arange(sys.maxunicode + 1, dtype=np.int32)  # Letters, unless they are replaced below.
    characters[_IDEOGRAPHIC_PLANES.start : _IDEOGRAPHIC_PLANES.stop] |= IS_WIDE | IS_UNSPACED
    expansions = [0]
    for code_point in (*range(_IDEOGRAPHIC_PLANES.start), *_COMPATIBILITY_IDEOGRAPHS):
        category = unicodedata2.category(text := chr(code_point))
        if category in ("Cn", "Co", "Cs"):
            continue
        case_flag = _CASE_FLAGS_BY_CATEGORY.get(category, 0)
        folded = [_encode_character(part) | case_flag for part in fold_code_point(text)]
        if len(folded) == 1:
            characters[code_point] = folded[0]
        else:
            characters[code_point] = EXPANSION << CLASS_SHIFT | len(expansions)
            expansions += [len(folded), *folded]
    for first, last in _IGNORED_RANGES:
        characters[first : last + 1] = EXPANSION << CLASS_SHIFT
    table = CharacterTable(characters, np.array(expansions, np.int32))
    digest = xxhash.xxh3_64_hexdigest(np.concatenate(table).astype("<i4").tobytes())
    if digest != _TABLE_DIGEST:
        raise TagKeyMismatchError(
            f"the character table of passages has the digest {digest} with Python {sys.version.split()[0]} "
            f"and unicodedata2 {unicodedata2.unidata_version}, expected {_TABLE_DIGEST}; install the "
            "versions that this bodega release declares"
        )
    return table
