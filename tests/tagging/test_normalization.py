import random
import re
import sys

import pytest

from bodega.protocol.run.manifest import Normalization
from bodega.tagging.normalization import WHITE_SPACE, encode_test_record, normalize_text, normalize_texts


@pytest.mark.parametrize(
    ("text", "expected_lines", "expected_whitespace"),
    [
        ("if x:\r\n    y\r\n", "if x:\n    y", "if x: y"),
        ("\u3000a\rb\r\r\nc\xa0", "a\nb\n\nc", "a b c"),
        (" cafe\u0301 \u2003au\u2028lait", "caf\u00e9 \u2003au\u2028lait", "caf\u00e9 au lait"),
        ("\x1fa \t\x1c\ufeff", "\x1fa \t\x1c\ufeff", "\x1fa \x1c\ufeff"),
        ("a\u200bb", "a\u200bb", "a\u200bb"),
        (" \n", "", ""),
    ],
)
def test_each_normalization_gives_its_form(text, expected_lines, expected_whitespace):
    assert normalize_text(text, Normalization.EXACT) == text.replace("e\u0301", "\u00e9")
    assert normalize_text(text, Normalization.LINES) == expected_lines
    assert normalize_text(text, Normalization.WHITESPACE) == expected_whitespace


def test_white_space_is_that_of_python_without_the_information_separators():
    python_white_space = set(filter(str.isspace, map(chr, range(sys.maxunicode + 1))))
    assert python_white_space == {*WHITE_SPACE, *"\x1c\x1d\x1e\x1f"}
    assert len(WHITE_SPACE) == 25


def test_fast_paths_agree_with_the_definitions():
    generator = random.Random(5)
    alphabets = ["ab \t\r\n\v\f\x1c\x1f", f"ab\u0301\x1d\x1e{WHITE_SPACE}"]
    texts = [
        "".join(generator.choices(alphabet, k=size % 9)) for alphabet in alphabets for size in range(999)
    ]
    composed = normalize_texts(texts)
    expected_lines = [re.sub("\r\n?", "\n", text).strip(WHITE_SPACE) for text in composed]
    expected_whitespace = [re.sub(f"[{WHITE_SPACE}]+", " ", text) for text in expected_lines]
    assert normalize_texts(texts, Normalization.LINES) == expected_lines
    assert normalize_texts(texts, Normalization.WHITESPACE) == expected_whitespace


def test_the_test_record_tells_the_normalizations_apart():
    assert len(set(map(encode_test_record, Normalization))) == len(Normalization)
